//! The routers and links that the peers of a testbed have.

use std::fmt;

use clap::ValueEnum;

/// Of every 7 peers of the `field` setting, 2 are reachable, 4 are behind cone NATs and 1 is behind
/// a symmetric NAT.
const FIELD_ROUTERS: [Router; 7] = [
    Router::None,
    Router::Cone,
    Router::Cone,
    Router::Symmetric,
    Router::None,
    Router::Cone,
    Router::Cone,
];
/// The upload and download rates of every 5 of its peers, in Mbit/s. 5 and 7 are coprime, so each
/// rate occurs with each router.
const FIELD_RATES: [(u32, u32); 5] = [(20, 100), (5, 25), (20, 100), (100, 300), (20, 100)];
const FIELD_LOSS_PER_MILLE: u32 = 2;

/// A home's link to the internet. The round trip between two homes is 80 ms, and each direction of
/// a link buffers 100 ms.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Link {
    pub upload_mbit: u32,
    pub download_mbit: u32,
    /// The share of the home's sent packets that are lost.
    pub loss_per_mille: u32,
}

impl Link {
    /// The link of `--home-links`.
    pub const HOME: Link = Link { upload_mbit: 20, download_mbit: 100, loss_per_mille: 0 };
}

/// The router and the link of a home.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HomeKind {
    pub router: Router,
    /// `None` for a link without a limit or a delay.
    pub link: Option<Link>,
}

/// The upload rate in Mbit/s and the router. The names sort by rate.
impl fmt::Display for HomeKind {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.link.iter().try_for_each(|link| write!(output, "{:>3} ", link.upload_mbit))?;
        output.write_str(&format!("{:?}", self.router).to_lowercase())
    }
}

/// A named network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Setting {
    /// Mixed NATs and link rates with 0.2% loss, and churn with silent departures
    Field,
}

/// What stands between a peer and the internet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Router {
    /// Nothing: the peer has a public address
    None,
    /// A NAT that gives a socket one public port for all destinations
    Cone,
    /// A NAT that draws a new port for each destination
    Symmetric,
    /// A cone NAT that forwards a port on request, by NAT-PMP
    Mapping,
}

/// The flags that put a cluster into network namespaces.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct TestbedOptions {
    /// Run each peer in network namespaces, behind routers of these kinds in turn. Requires
    /// `unshare --net` as root. The first kind must be `none`
    #[arg(long, value_delimiter = ',', value_name = "KINDS", conflicts_with = "attach")]
    pub routers: Vec<Router>,
    /// Give each of them a link of 20 Mbit/s up and 100 down, with a round trip of 80 ms
    #[arg(long, requires = "routers")]
    pub home_links: bool,
    /// Run the peers in network namespaces with this setting's routers and links. Requires
    /// `unshare --net` as root
    #[arg(long, conflicts_with_all = ["attach", "routers"])]
    pub setting: Option<Setting>,
}

impl TestbedOptions {
    /// Returns true for `--setting field`.
    pub fn is_field(&self) -> bool {
        self.setting == Some(Setting::Field)
    }

    /// Returns the kinds of home that the peers have in turn, or none for peers on loopback.
    pub fn list_home_kinds(&self) -> Vec<HomeKind> {
        if !self.is_field() {
            let link = self.home_links.then_some(Link::HOME);
            return self.routers.iter().map(|&router| HomeKind { router, link }).collect();
        }
        let build_kind = |index: usize| {
            let (upload_mbit, download_mbit) = FIELD_RATES[index % FIELD_RATES.len()];
            let link = Link { upload_mbit, download_mbit, loss_per_mille: FIELD_LOSS_PER_MILLE };
            HomeKind { router: FIELD_ROUTERS[index % FIELD_ROUTERS.len()], link: Some(link) }
        };
        (0..FIELD_ROUTERS.len() * FIELD_RATES.len()).map(build_kind).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn field_has_each_link_rate_behind_each_router_in_the_same_proportion() {
        let options = TestbedOptions { setting: Some(Setting::Field), ..Default::default() };
        let kinds = options.list_home_kinds();
        let count_routers = |upload_mbit, download_mbit| {
            let link = Some(Link { upload_mbit, download_mbit, loss_per_mille: 2 });
            [Router::None, Router::Cone, Router::Symmetric].map(|router| {
                kinds.iter().filter(|kind| **kind == HomeKind { router, link }).count()
            })
        };
        assert_eq!(kinds.len(), 35);
        assert_eq!(count_routers(5, 25), [2, 4, 1]);
        assert_eq!(count_routers(20, 100), [6, 12, 3]);
        assert_eq!(count_routers(100, 300), [2, 4, 1]);
    }
}
