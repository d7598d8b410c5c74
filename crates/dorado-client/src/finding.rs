//! The result of one check.

use std::fmt;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Whether a finding makes the peer unhealthy. Only a problem does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// The check passed.
    Ok,
    /// The peer works, but its owner may want to act.
    Warning,
    /// The peer is not healthy.
    Problem,
}

/// What one check found, and what to do about it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Finding {
    /// Whether it makes the peer unhealthy.
    pub severity: Severity,
    /// The check, such as `space`.
    pub check_name: String,
    /// What it found.
    pub summary: String,
    /// What to do, or null if it passed.
    pub advice: Option<String>,
}

impl Finding {
    /// Returns the result of a check that passed.
    pub fn ok(check_name: &'static str, summary: impl Into<String>) -> Finding {
        Finding {
            severity: Severity::Ok,
            check_name: check_name.into(),
            summary: summary.into(),
            advice: None,
        }
    }

    /// Returns a finding that leaves the peer healthy.
    pub fn warning(
        check_name: &'static str,
        summary: impl Into<String>,
        advice: impl Into<String>,
    ) -> Finding {
        let advice = Some(advice.into());
        Finding { severity: Severity::Warning, advice, ..Finding::ok(check_name, summary) }
    }

    /// Returns a finding that makes it unhealthy.
    pub fn problem(
        check_name: &'static str,
        summary: impl Into<String>,
        advice: impl Into<String>,
    ) -> Finding {
        Finding { severity: Severity::Problem, ..Finding::warning(check_name, summary, advice) }
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let label = match self.severity {
            Severity::Ok => "ok",
            Severity::Warning => "warning",
            Severity::Problem => "PROBLEM",
        };
        writeln!(output, "{label:<8}{}: {}", self.check_name, self.summary)?;
        self.advice.iter().try_for_each(|advice| writeln!(output, "{:8}{advice}", ""))
    }
}
