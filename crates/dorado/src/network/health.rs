//! `dorado network health`: the peers, the capacity and the ranges of the whole network.

use std::process::ExitCode;

use dorado_client::{KeyBounds, NetworkHealth};
use dorado_core::{census::MAX_INTERVAL_COUNT, quorum::SLOT_COUNT};
use dorado_tables::export::escape_for_terminal;

use crate::{
    client::{Target, format_interval},
    doctor::{
        UNHEALTHY_EXIT_CODE,
        capacity::{FULL_NETWORK_ADVICE, describe_forecast, describe_refusal},
        finding::format_size,
    },
    terminal::{print_json, write_output},
};

/// The arguments of `network health`.
#[derive(clap::Args)]
pub struct HealthArguments {
    /// Print JSON instead of text
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

/// Prints the report. The exit code is 0 unless it has a problem.
pub async fn run_health(arguments: HealthArguments) -> anyhow::Result<ExitCode> {
    let health = arguments.target.connect().await?.get_network_health().await?;
    let problems = list_problems(&health);
    if arguments.json {
        print_json(&health)?;
    } else {
        let problem_lines: String =
            problems.iter().map(|line| format!("problem: {line}\n")).collect();
        write_output((format_totals(&health) + &problem_lines).as_bytes())?;
    }
    Ok(if problems.is_empty() { ExitCode::SUCCESS } else { ExitCode::from(UNHEALTHY_EXIT_CODE) })
}

fn format_totals(health: &NetworkHealth) -> String {
    let format_version =
        |(version, count): (&String, &u64)| format!("{} on {count}", escape_for_terminal(version));
    let versions: Vec<_> = health.versions.iter().map(format_version).collect();
    let spared_percent =
        (u128::from(health.spared_bytes) * 100).checked_div(health.stored_bytes.into());
    format!(
        "peers     {} live, {} gone, {} with a failed store\n\
         versions  {}\n\
         capacity  {} used, {}\n\
         spares    {}% of {}\n\
         ranges    {}, of which {} degraded, {} unreadable, {} lost, {} full\n",
        health.live_peer_count,
        health.dead_peer_count,
        health.failed_store_count,
        versions.join(", "),
        format_size(health.used_bytes),
        describe_forecast(health),
        spared_percent.unwrap_or(100),
        format_size(health.stored_bytes),
        health.range_count,
        health.degraded_range_count,
        health.unreadable_range_count,
        health.lost_range_count,
        health.full_range_count,
    )
}

fn list_problems(health: &NetworkHealth) -> Vec<String> {
    let format_bounds = |bounds: &KeyBounds| format_interval(&bounds.start, bounds.end.as_deref());
    let mut problems = Vec::new();
    if !health.complete {
        problems.push("some peers did not answer in time, so these totals may be too low".into());
    }
    if health.live_peer_count < SLOT_COUNT as u64 {
        problems.push(format!(
            "a range needs {SLOT_COUNT} peers: start more, or check this peer's connection"
        ));
    }
    problems.extend(describe_refusal(health).map(|text| format!("{text}. {FULL_NETWORK_ADVICE}")));
    problems.extend(health.unreadable_intervals.iter().map(|bounds| {
        let interval = format_bounds(bounds);
        format!(
            "{interval} is unreadable: bring its holders back, or see `dorado network declare-lost`"
        )
    }));
    problems.extend(health.lost_intervals.iter().map(|bounds| {
        let interval = format_bounds(bounds);
        format!(
            "{interval} was declared lost: import a backup, then run `dorado network close-loss`"
        )
    }));
    for (kind, range_count, intervals) in [
        ("unreadable", health.unreadable_range_count, &health.unreadable_intervals),
        ("lost", health.lost_range_count, &health.lost_intervals),
    ] {
        if intervals.len() == MAX_INTERVAL_COUNT && range_count > MAX_INTERVAL_COUNT as u64 {
            problems.push(format!(
                "only the first {MAX_INTERVAL_COUNT} of {range_count} {kind} ranges are listed"
            ));
        }
    }
    problems
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn truncated_list_of_ranges_is_reported() {
        let health = NetworkHealth {
            unreadable_range_count: 14,
            unreadable_intervals: vec![KeyBounds { start: "a".into(), end: None }; 8],
            ..NetworkHealth::default()
        };
        let problems = list_problems(&health);
        assert_eq!(problems.last().unwrap(), "only the first 8 of 14 unreadable ranges are listed");
    }
}
