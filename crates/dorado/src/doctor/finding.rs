//! The result of one check.

use std::fmt;

use bytesize::ByteSize;

/// Whether a finding makes the peer unhealthy. Only a problem does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Severity {
    Ok,
    Warning,
    Problem,
}

/// What one check found, and what to do about it.
#[derive(Debug)]
pub struct Finding {
    pub severity: Severity,
    check_name: &'static str,
    summary: String,
    advice: Option<String>,
}

impl Finding {
    pub fn ok(check_name: &'static str, summary: impl Into<String>) -> Finding {
        Finding { severity: Severity::Ok, check_name, summary: summary.into(), advice: None }
    }

    pub fn warning(
        check_name: &'static str,
        summary: impl Into<String>,
        advice: impl Into<String>,
    ) -> Finding {
        let advice = Some(advice.into());
        Finding { severity: Severity::Warning, advice, ..Finding::ok(check_name, summary) }
    }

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

/// Returns `bytes` in the decimal units of `--storage-limit`.
pub fn format_size(bytes: u64) -> String {
    ByteSize(bytes).display().si().to_string()
}
