//! What the reports of all benchmarks share: the verdict, its publication, and the figures of a load.

pub mod availability;
pub mod breakdown;
pub mod load;

use std::{
    fmt::Display,
    fs::File,
    io::{self, Write},
    process::ExitCode,
};

use anyhow::{Context, Result};
use serde::Serialize;

use crate::statistics::MessageGroups;

/// The exit code of a run that finished but does not count. Errors exit with 1, and usage with 2.
const INVALID_RUN_EXIT_CODE: u8 = 3;

/// The figures of a benchmark, as text and as JSON.
pub trait Report: Display + Serialize {
    /// Adds to `verdict` the reasons why the run does not count.
    fn check_validity(&self, verdict: &mut Verdict);
}

/// The reasons why a run does not count.
#[derive(Debug, Default)]
pub struct Verdict {
    failures: Vec<String>,
}

impl Verdict {
    /// Makes the run invalid for `reason`.
    pub fn reject(&mut self, reason: impl Display) {
        self.failures.push(reason.to_string());
    }

    /// Makes the run invalid for `reason` unless `condition` holds.
    pub fn require(&mut self, condition: bool, reason: impl Display) {
        if !condition {
            self.reject(reason);
        }
    }

    /// Makes the run invalid if there are any of `subject`.
    pub fn require_zero<N: Display + Default + PartialEq>(&mut self, count: N, subject: &str) {
        self.require(count == N::default(), format_args!("{count} {subject}"));
    }

    /// Makes the run invalid if there are any `messages`, each of which is one of `subject`.
    pub fn require_empty(&mut self, messages: &MessageGroups, subject: &str) {
        self.require_zero(messages.count_messages(), subject);
    }

    /// Makes the run invalid if any peer that was not killed does not answer.
    pub fn require_responsive_peers(&mut self, unresponsive_count: usize) {
        self.require_zero(unresponsive_count, "peers that were not killed do not answer");
    }
}

#[derive(Serialize)]
struct JsonReport<'a, R> {
    command: Vec<String>,
    is_valid: bool,
    failures: &'a [String],
    #[serde(flatten)]
    report: &'a R,
}

/// Writes `report` and its verdict to stdout and to `json_file`, and returns the exit code.
pub fn publish_report(report: &impl Report, json_file: Option<File>) -> Result<ExitCode> {
    let mut verdict = Verdict::default();
    report.check_validity(&mut verdict);
    let failures = &verdict.failures;
    let is_valid = failures.is_empty();
    if let Some(mut file) = json_file {
        let command = std::env::args().collect();
        let json =
            serde_json::to_string_pretty(&JsonReport { command, is_valid, failures, report })?;
        writeln!(file, "{json}").context("cannot write the JSON report")?;
    }
    let last_line =
        if is_valid { "VALID".into() } else { format!("INVALID: {}", failures.join("; ")) };
    writeln!(io::stdout(), "{report}\n{last_line}")?;
    Ok(if is_valid { ExitCode::SUCCESS } else { ExitCode::from(INVALID_RUN_EXIT_CODE) })
}
