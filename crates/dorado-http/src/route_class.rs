//! The class of each route decides who may call it, which memory it uses, and which headers it obeys.
//!
//! The match has no default, so a new class cannot be served before it has all three.

/// The authority that a route requires.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// Any valid token.
    Reader,
    /// A credential that may write some keys.
    Writer,
    /// This peer's API token, or an operator's credential.
    Operator,
}

/// The memory that a request is charged to. A token without the [`Role`] of a budget uses `Reads`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Budget {
    Reads,
    /// For [`Role::Writer`].
    Writes,
    /// For [`Role::Operator`].
    Surveys,
    /// For [`Role::Operator`].
    Admin,
}

/// What a request that is not a `GET` does with `If-Match` and `If-None-Match`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Conditions {
    /// The handler parses them.
    Obeyed,
    Refused,
    /// The route has no effect, so no header is checked.
    Irrelevant,
}

/// The routes that have the same [`RouteRules`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RouteClass {
    Get,
    Put,
    Delete,
    Locate,
    Scan,
    Readings,
    Digest,
    Stations,
    UpdateStation,
    RemoveStation,
    Ranges,
    Unavailable,
    Batch,
    Bases,
    Status,
    Overview,
    Metrics,
    Description,
    Admin,
    /// The errors for a wrong path, a wrong method and a connection beyond the limit.
    Unknown,
}

#[derive(Clone, Copy, Debug)]
pub struct RouteRules {
    /// The value of the label `operation` in metrics.
    pub metric_label: &'static str,
    pub role: Role,
    pub budget: Budget,
    /// What a request holds besides its body and its records.
    pub base_bytes: usize,
    pub conditions: Conditions,
}

/// The memory of the calls to the holders of one range.
const QUORUM_BYTES: usize = 32 << 10;
/// The memory of a page of ranges, keys or peers.
const REPORT_BYTES: usize = 256 << 10;
/// The memory of the calls of an admin request, or of its body.
const ADMIN_BYTES: usize = 128 << 10;

impl RouteClass {
    pub fn get_rules(self) -> RouteRules {
        use Budget::{Admin, Reads, Surveys, Writes};
        use Conditions::{Irrelevant, Obeyed, Refused};
        use Role::{Operator, Reader, Writer};
        let (metric_label, role, budget, base_bytes, conditions) = match self {
            RouteClass::Get => ("get", Reader, Reads, QUORUM_BYTES, Irrelevant),
            RouteClass::Put => ("put", Writer, Writes, 0, Obeyed),
            RouteClass::Delete => ("delete", Writer, Writes, 0, Obeyed),
            RouteClass::Locate => ("locate", Reader, Reads, QUORUM_BYTES, Irrelevant),
            RouteClass::Scan => ("scan", Reader, Reads, QUORUM_BYTES, Irrelevant),
            RouteClass::Readings => ("readings", Reader, Reads, QUORUM_BYTES, Irrelevant),
            RouteClass::Digest => ("digest", Reader, Reads, REPORT_BYTES, Irrelevant),
            // It reserves its page, and holds these bytes while it waits for that.
            RouteClass::Stations => ("stations", Reader, Reads, QUORUM_BYTES, Irrelevant),
            RouteClass::UpdateStation => ("put", Writer, Writes, 0, Refused),
            RouteClass::RemoveStation => ("delete", Writer, Writes, 0, Refused),
            RouteClass::Ranges => ("ranges", Reader, Surveys, 2 * REPORT_BYTES, Irrelevant),
            RouteClass::Unavailable => {
                ("unavailable", Reader, Surveys, 2 * REPORT_BYTES, Irrelevant)
            }
            RouteClass::Batch => ("batch", Writer, Writes, 0, Refused),
            RouteClass::Bases => ("bases", Reader, Writes, 0, Irrelevant),
            RouteClass::Status => ("status", Reader, Admin, 0, Irrelevant),
            RouteClass::Overview => ("overview", Reader, Reads, REPORT_BYTES, Irrelevant),
            RouteClass::Metrics => ("metrics", Reader, Admin, 0, Irrelevant),
            RouteClass::Description => ("openapi", Reader, Reads, REPORT_BYTES, Irrelevant),
            RouteClass::Admin => ("admin", Operator, Admin, ADMIN_BYTES, Refused),
            RouteClass::Unknown => ("unknown", Reader, Admin, 0, Irrelevant),
        };
        RouteRules { metric_label, role, budget, base_bytes, conditions }
    }
}

/// The roles that a token has besides [`Role::Reader`]. A peer's API token may be a reader's credential.
#[derive(Clone, Copy, Debug, Default)]
pub struct Roles {
    pub is_writer: bool,
    pub is_operator: bool,
}
