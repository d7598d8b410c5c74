//! Exact percentiles, in which a failed request takes infinite time, and grouped error messages.

use std::{collections::BTreeMap, fmt, time::Duration};

use serde::{Deserialize, Serialize};

/// The latencies of one class of requests.
#[derive(Clone, Debug, Default)]
pub struct Latencies {
    /// Infinite for a failure.
    samples_ms: Vec<f64>,
}

/// Nearest-rank percentiles. A percentile is infinite if it falls on a failure, and NaN if there is
/// no sample. JSON has null for both.
#[derive(Clone, Debug, Serialize)]
pub struct Percentiles {
    /// The number of requests.
    pub count: usize,
    /// The requests that failed or were incomplete.
    pub failure_count: usize,
    /// The share of requests that succeeded.
    pub success_rate: f64,
    /// The median.
    pub p50_ms: f64,
    /// The 90th percentile.
    pub p90_ms: f64,
    /// The 99th percentile.
    pub p99_ms: f64,
    /// The 99.9th percentile.
    pub p999_ms: f64,
    /// The maximum.
    pub max_ms: f64,
}

impl FromIterator<Option<Duration>> for Latencies {
    fn from_iter<I: IntoIterator<Item = Option<Duration>>>(samples: I) -> Latencies {
        let mut latencies = Latencies::default();
        samples.into_iter().for_each(|latency| latencies.record(latency));
        latencies
    }
}

impl Latencies {
    /// Adds one request. `latency` is `None` for a failure.
    pub fn record(&mut self, latency: Option<Duration>) {
        self.samples_ms.push(latency.map_or(f64::INFINITY, |latency| latency.as_secs_f64() * 1e3));
    }

    /// Returns the percentiles of the requests so far.
    pub fn compute_percentiles(&self) -> Percentiles {
        let mut samples_ms = self.samples_ms.clone();
        samples_ms.sort_unstable_by(f64::total_cmp);
        let count = samples_ms.len();
        let success_count = samples_ms.partition_point(|sample| sample.is_finite());
        let get_percentile = |per_mille: usize| {
            (count * per_mille).div_ceil(1000).checked_sub(1).map_or(f64::NAN, |i| samples_ms[i])
        };
        Percentiles {
            count,
            failure_count: count - success_count,
            success_rate: success_count as f64 / count as f64,
            p50_ms: get_percentile(500),
            p90_ms: get_percentile(900),
            p99_ms: get_percentile(990),
            p999_ms: get_percentile(999),
            max_ms: get_percentile(1000),
        }
    }
}

/// Writes a table of percentiles. Rows without a request are left out.
pub fn write_percentile_table(
    output: &mut fmt::Formatter<'_>,
    rows: &[(&str, &Percentiles)],
) -> fmt::Result {
    writeln!(
        output,
        "{:<26}{:>9}{:>8}{:>10}{:>10}{:>10}{:>10}{:>10}{:>10}",
        "latency (ms)", "count", "failed", "success", "p50", "p90", "p99", "p99.9", "max"
    )?;
    for (name, row) in rows.iter().filter(|(_, row)| row.count > 0) {
        let success_percent = row.success_rate * 100.0;
        write!(
            output,
            "{name:<26}{:>9}{:>8}{success_percent:>9.3}%",
            row.count, row.failure_count
        )?;
        for latency_ms in [row.p50_ms, row.p90_ms, row.p99_ms, row.p999_ms, row.max_ms] {
            write!(output, "{latency_ms:>10.2}")?;
        }
        writeln!(output)?;
    }
    Ok(())
}

/// The number of groups beyond which a new kind of message joins the group `other`.
const MAX_GROUP_COUNT: usize = 100;

/// Counts of messages by group, with the first message of each.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct MessageGroups {
    groups: BTreeMap<String, MessageGroup>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct MessageGroup {
    count: u64,
    example: String,
}

impl MessageGroups {
    /// Adds `message` to the group `name`.
    pub fn record_in_group(&mut self, name: String, message: &str) {
        let has_capacity = self.groups.len() < MAX_GROUP_COUNT || self.groups.contains_key(&name);
        let name = if has_capacity { name } else { "other".to_owned() };
        let create_group = || MessageGroup { count: 0, example: message.to_owned() };
        self.groups.entry(name).or_insert_with(create_group).count += 1;
    }

    /// Adds `message` to the group of messages that differ only in words that contain a digit:
    /// counts, addresses, keys and peer ids.
    pub fn record(&mut self, message: &str) {
        let words: Vec<&str> = message
            .split_whitespace()
            .map(|word| if word.contains(|c: char| c.is_ascii_digit()) { "#" } else { word })
            .collect();
        self.record_in_group(words.join(" "), message);
    }

    /// Adds the messages of `other`.
    pub fn merge(&mut self, other: &MessageGroups) {
        for (name, group) in &other.groups {
            let create_group = || MessageGroup { count: 0, ..group.clone() };
            self.groups.entry(name.clone()).or_insert_with(create_group).count += group.count;
        }
    }

    /// Returns the number of messages.
    pub fn count_messages(&self) -> u64 {
        self.groups.values().map(|group| group.count).sum()
    }

    /// Returns the names of the groups.
    #[cfg(test)]
    pub fn list_groups(&self) -> Vec<&str> {
        self.groups.keys().map(String::as_str).collect()
    }
}

/// Writes each nonempty section under its title, with the largest group first.
pub fn write_message_sections(
    output: &mut fmt::Formatter<'_>,
    sections: &[(&str, &MessageGroups)],
) -> fmt::Result {
    for (title, section) in sections.iter().filter(|(_, section)| !section.groups.is_empty()) {
        writeln!(output, "\n{title} (count, first example):")?;
        let mut groups: Vec<&MessageGroup> = section.groups.values().collect();
        groups.sort_by_key(|group| std::cmp::Reverse(group.count));
        for MessageGroup { count, example } in groups {
            writeln!(output, "{count:>9}  {example}")?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failures_count_as_infinite_time() {
        let mut latencies = Latencies::default();
        (1..=99).for_each(|ms| latencies.record(Some(Duration::from_millis(ms))));
        latencies.record(None);
        let percentiles = latencies.compute_percentiles();
        assert_eq!((percentiles.p50_ms, percentiles.p99_ms), (50.0, 99.0));
        assert_eq!((percentiles.max_ms, percentiles.success_rate), (f64::INFINITY, 0.99));
        latencies.record(None);
        assert_eq!(latencies.compute_percentiles().p99_ms, f64::INFINITY);
    }

    #[test]
    fn messages_that_differ_in_numbers_share_a_group() {
        let mut groups = MessageGroups::default();
        for message in ["9 of 14 holders", "11 of 14 holders", "connection reset"] {
            groups.record(message);
        }
        assert_eq!(groups.list_groups(), ["# of # holders", "connection reset"]);
        assert_eq!(groups.count_messages(), 3);
    }
}
