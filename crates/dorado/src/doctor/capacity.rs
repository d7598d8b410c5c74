//! The check of the whole network's space. This peer may have room while the network refuses writes.

use dorado_client::{ClientError, NetworkHealth};

use super::finding::{Finding, format_size};

const CHECK_NAME: &str = "capacity";
/// A network that is full sooner gets a warning.
const MIN_TIME_UNTIL_FULL_S: u64 = 14 * 86_400;
pub const FULL_NETWORK_ADVICE: &str = "The operator must add peers, raise their --storage-limit, or \
    let old readings expire with `dorado network retention`.";

/// Returns the free space, and when writes will be refused.
pub fn describe_forecast(health: &NetworkHealth) -> String {
    let forecast = match health.full_in_s {
        _ if health.full_range_count > 0 => "refusing writes".into(),
        None => "not growing".into(),
        Some(seconds) => {
            let growth = format_size(health.growth_bytes_per_hour.unsigned_abs());
            format!("growing by {growth} an hour, refusing writes in {}", format_duration(seconds))
        }
    };
    format!("{} free, {forecast}", format_size(health.free_bytes))
}

fn format_duration(seconds: u64) -> String {
    match seconds {
        ..120 => format!("{seconds} seconds"),
        120..7200 => format!("{} minutes", seconds / 60),
        7200..172_800 => format!("{} hours", seconds / 3600),
        _ => format!("{} days", seconds / 86_400),
    }
}

/// Returns the problem of a network with full ranges.
pub fn describe_refusal(health: &NetworkHealth) -> Option<String> {
    let NetworkHealth { full_range_count, range_count, .. } = *health;
    (full_range_count > 0).then(|| {
        format!(
            "the network refuses writes in {full_range_count} of its {range_count} ranges, because \
             their holders are full"
        )
    })
}

pub fn check_capacity(health: &Result<NetworkHealth, ClientError>) -> Finding {
    let unknown_advice = "Repeat the check, or run `dorado network health`.";
    let health = match health {
        Ok(health) => health,
        Err(error) => {
            return Finding::warning(CHECK_NAME, format!("it is unknown: {error}"), unknown_advice);
        }
    };
    let summary = format!("the network has {}", describe_forecast(health));
    if let Some(refusal) = describe_refusal(health) {
        Finding::problem(CHECK_NAME, refusal, FULL_NETWORK_ADVICE)
    } else if health.full_in_s.is_some_and(|seconds| seconds < MIN_TIME_UNTIL_FULL_S) {
        Finding::warning(CHECK_NAME, summary, FULL_NETWORK_ADVICE)
    } else if !health.complete {
        Finding::warning(CHECK_NAME, summary + ", but some peers did not answer", unknown_advice)
    } else {
        Finding::ok(CHECK_NAME, summary)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check_first_line(full_in_s: Option<u64>, full_range_count: u64) -> String {
        let health = NetworkHealth {
            complete: true,
            free_bytes: 5000,
            growth_bytes_per_hour: 1000,
            range_count: 9,
            full_in_s,
            full_range_count,
            ..NetworkHealth::default()
        };
        check_capacity(&Ok(health)).to_string().lines().next().unwrap().to_owned()
    }

    #[test]
    fn a_full_range_is_a_problem_and_a_near_refusal_a_warning() {
        assert!(check_first_line(None, 0).starts_with("ok "));
        assert!(check_first_line(Some(MIN_TIME_UNTIL_FULL_S), 0).starts_with("ok "));
        assert_eq!(
            check_first_line(Some(18_000), 0),
            "warning capacity: the network has 5.0 kB free, growing by 1.0 kB an hour, refusing writes in 5 hours"
        );
        let line = check_first_line(Some(0), 1);
        assert!(line.starts_with("PROBLEM capacity: the network refuses writes in 1 of its 9"));
    }
}
