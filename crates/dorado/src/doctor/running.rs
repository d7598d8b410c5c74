//! Checks of what a running peer reports.

use std::{
    net::SocketAddr,
    time::{Duration, SystemTime},
};

use dorado_client::{Diagnosis, PeerProbe, Status, UploadRefusal};
use dorado_core::quorum::SLOT_COUNT;
use dorado_net::REVOKED_REASON;

use super::{
    finding::{Finding, format_size},
    machine::{FULL_DISK_ADVICE, MIN_FREE_BYTES},
};

/// 2026-01-01, which is before this program was written.
const MIN_UNIX_TIME: Duration = Duration::from_secs(1_767_225_600);
const MAX_CLOCK_OFFSET_S: f64 = 60.0;
/// Consoles upload more often, so the cause of an older refusal is gone.
const MAX_REFUSAL_AGE_S: u64 = 3600;
/// A store with less than this fraction of its size free is full. It matters for small limits.
const MIN_FREE_DIVISOR: u64 = 16;

/// Returns the findings in the order in which one may cause the next.
pub fn check_running_peer(status: &Status, diagnosis: &Diagnosis) -> Vec<Finding> {
    let mut findings = vec![check_store(status, diagnosis), check_space(status, diagnosis)];
    match check_connections(&diagnosis.probes) {
        Ok(finding) => {
            findings.extend([finding, check_reachability(status, diagnosis), check_network(status)])
        }
        Err(finding) => findings.push(finding),
    }
    findings.extend(check_clock(&diagnosis.probes));
    findings.extend(diagnosis.last_upload_refusal.as_ref().and_then(check_upload_refusal));
    findings
}

/// It is only a warning, because anyone who can reach the listener can cause a refusal.
fn check_upload_refusal(refusal: &UploadRefusal) -> Option<Finding> {
    let UploadRefusal { age_s, status, cause } = refusal;
    let advice = match status {
        401 | 429 => {
            "Compare the console's settings with `dorado login list`. `dorado login add` sets a new \
             password, or replaces a revoked credential. The log has the other refusals."
        }
        503 => "Resolve the other findings. The log has the other refusals.",
        _ => "Check the console's protocol and clock. The log has the other refusals.",
    };
    let summary = format!("an upload got status {status}, {age_s} s ago: {cause}");
    (*age_s <= MAX_REFUSAL_AGE_S).then(|| Finding::warning("uploads", summary, advice))
}

fn check_store(status: &Status, diagnosis: &Diagnosis) -> Finding {
    let cause = status.last_store_failure.as_deref().unwrap_or("see the log");
    if cause.starts_with("store is full") {
        let advice = "It had no space for its own records. Raise --storage-limit, or free space on \
                      the disk, whichever the cause names.";
        let report = if diagnosis.store_failed { Finding::problem } else { Finding::warning };
        report("store", format!("it had to be reopened: {cause}"), advice)
    } else if diagnosis.store_failed {
        let advice = "The peer keeps trying to reopen it, and holds no data meanwhile. Check that \
                      the disk is mounted and writable, and look for disk errors in `dmesg`.";
        Finding::problem("store", format!("it has failed: {cause}"), advice)
    } else if status.last_store_failure.is_some() {
        let advice = "Repair restores whatever was lost. If this recurs, replace the disk.";
        Finding::warning("store", format!("it was reopened after a failure: {cause}"), advice)
    } else {
        let [size, spare_size] = [status.stored_bytes, status.spare_bytes].map(format_size);
        let mut summary = format!("{size} of fragments in {} ranges", status.range_count);
        if status.spare_count > 0 {
            summary += &format!(", and {spare_size} as a spare of {} more", status.spare_count);
        }
        Finding::ok("store", summary)
    }
}

fn check_space(status: &Status, diagnosis: &Diagnosis) -> Finding {
    let Diagnosis { limit_free_bytes, writable_bytes, .. } = *diagnosis;
    let [used, free] = [status.disk_bytes, writable_bytes].map(format_size);
    let summary = format!("{used} are used, and {free} more may be");
    let min_limit_free_bytes = MIN_FREE_BYTES.min(status.disk_bytes / MIN_FREE_DIVISOR);
    if limit_free_bytes.is_some_and(|bytes| bytes < min_limit_free_bytes) {
        let advice = "The peer refuses clients' fragments, keeps the remaining space for repair, and \
                      its ranges move to peers that have space. To hold more, raise \
                      --storage-limit and restart it.";
        Finding::problem("space", format!("the storage limit is reached: {summary}"), advice)
    } else if writable_bytes < MIN_FREE_BYTES.min(limit_free_bytes.unwrap_or(u64::MAX)) {
        Finding::problem("space", format!("the disk is full: {summary}"), FULL_DISK_ADVICE)
    } else {
        Finding::ok("space", summary)
    }
}

/// Returns `Err` if this peer is revoked or no other answers. Its view of the network is then worthless.
pub fn check_connections(probes: &[PeerProbe]) -> Result<Finding, Finding> {
    let mut errors = probes.iter().filter_map(|probe| probe.error.as_ref());
    if let Some(error) = errors.find(|error| error.contains(REVOKED_REASON)) {
        return Err(Finding::problem(
            "admission",
            format!("this peer is not admitted: {error}"),
            "Keep the data directory, because the network may need its fragments. If the invitation \
             is revoked, ask the operator for a new one, and restart the peer with it. If the peer \
             itself is, a new peer needs another --data-dir.",
        ));
    }
    let answer_count = probes.iter().filter(|probe| probe.error.is_none()).count();
    if answer_count > 0 {
        let summary = format!("{answer_count} of {} sampled peers answer", probes.len());
        return Ok(Finding::ok("connections", summary));
    }
    let most_specific = probes.iter().max_by_key(|probe| probe.incompatible);
    Err(match most_specific.and_then(|probe| Some((probe.incompatible, probe.error.as_ref()?))) {
        Some((true, error)) => Finding::problem(
            "admission",
            format!("this peer is not admitted: {error}"),
            "For another wire version, install the release that the network runs. For another \
             network, correct --join, or use an invitation of that network with another --data-dir.",
        ),
        Some((false, error)) => Finding::problem(
            "connections",
            format!("none of {} tried peers answers, as in: {error}", probes.len()),
            "Check this machine's internet connection, and that its firewall allows outgoing TCP. \
             The peer keeps trying. If those peers are gone, restart it with --join HOST:PORT of a \
             running peer.",
        ),
        None => Finding::problem(
            "connections",
            "this peer knows no other peer, and has no join address that resolves",
            "To join a network, check DNS, or restart it with --invite CODE or --join HOST:PORT. \
             If it is the first peer of a new network, invite others with `dorado invite`.",
        ),
    })
}

fn check_reachability(status: &Status, diagnosis: &Diagnosis) -> Finding {
    let is_loopback = |text: &str| text.parse().is_ok_and(|x: SocketAddr| x.ip().is_loopback());
    let (address, name) = (&diagnosis.address, "reachability");
    if is_loopback(address) && diagnosis.probes.iter().any(|probe| !is_loopback(&probe.address)) {
        let summary = format!("peers on other machines cannot dial {address}");
        return Finding::problem(name, summary, "Restart the peer with --listen 0.0.0.0:7400.");
    }
    let advice = "forward the port of --listen (7400, TCP and UDP) to this machine on the router, \
                  and allow it in the firewall.";
    match status.reachability.as_str() {
        "direct" => Finding::ok(name, format!("other peers connect to {address}")),
        "mapped" => Finding::ok(name, format!("the router forwards {address} on request")),
        "configured" => {
            Finding::ok(name, format!("it advertises {address}, which is not verified"))
        }
        "relayed" => Finding::warning(
            name,
            format!(
                "it is behind a NAT or a firewall, and {} of its {} connections pass through a relay",
                status.relayed_connection_count, status.open_connection_count
            ),
            format!("It is a full holder anyway. For less latency, {advice}"),
        ),
        _ => Finding::problem(
            name,
            "no peer can connect to it, and it has no relay",
            format!("It keeps looking for a relay, which requires outgoing UDP. Or {advice}"),
        ),
    }
}

fn check_network(status: &Status) -> Finding {
    let peer_count = status.known_peer_count;
    if peer_count < SLOT_COUNT as u64 {
        let summary =
            format!("too few peers: {peer_count} are live, and {SLOT_COUNT} are required");
        let advice = "Each value needs 14 distinct peers. The operator must start or invite more.";
        Finding::problem("network", summary, advice)
    } else if !status.ready {
        let advice =
            "The operator must run `dorado network init`, once. Until then it refuses writes.";
        Finding::problem(
            "network",
            format!("it has {peer_count} peers, but is not initialized"),
            advice,
        )
    } else if status.leaving {
        let summary = format!("this peer is leaving, with {} ranges left", status.region_count);
        let advice = "Finish with `dorado leave`, or stay with `dorado leave --cancel`.";
        Finding::warning("network", summary, advice)
    } else {
        Finding::ok(
            "network",
            format!("it is initialized, and this peer knows {peer_count} live peers"),
        )
    }
}

/// Compares this machine's clock with the median of the peers in `probes` that answered.
pub fn check_clock(probes: &[PeerProbe]) -> Option<Finding> {
    let advice = "Stored data is not affected, but readings that this peer dates itself and `--last` \
                  are. Set the clock, as with `timedatectl set-ntp true`. No restart is needed.";
    let mut offsets_s: Vec<f64> = probes.iter().filter_map(|probe| probe.clock_offset_s).collect();
    offsets_s.sort_by(f64::total_cmp);
    let Some(&offset_s) = offsets_s.get(offsets_s.len() / 2) else {
        let is_unset = SystemTime::now() < SystemTime::UNIX_EPOCH + MIN_UNIX_TIME;
        return is_unset.then(|| Finding::problem("clock", "it shows a date before 2026", advice));
    };
    if offset_s.abs() <= MAX_CLOCK_OFFSET_S {
        return Some(Finding::ok("clock", "it agrees with other peers"));
    }
    let distance = match offset_s.abs() {
        seconds if seconds < 2.0 * 3600.0 => format!("{:.0} minutes", seconds / 60.0),
        seconds if seconds < 2.0 * 86_400.0 => format!("{:.0} hours", seconds / 3600.0),
        seconds => format!("{:.0} days", seconds / 86_400.0),
    };
    let direction = if offset_s > 0.0 { "ahead of" } else { "behind" };
    Some(Finding::problem("clock", format!("it is {distance} {direction} other peers"), advice))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the lines other than `ok` for a healthy peer after `change`.
    fn list_complaints(change: impl FnOnce(&mut Status, &mut Diagnosis)) -> Vec<String> {
        let mut status = Status {
            ready: true,
            reachability: "direct".into(),
            known_peer_count: 14,
            disk_bytes: 1_000_000_000,
            ..Status::default()
        };
        let probe = PeerProbe { clock_offset_s: Some(0.2), ..PeerProbe::default() };
        let mut diagnosis =
            Diagnosis { probes: vec![probe; 3], writable_bytes: 1 << 30, ..Diagnosis::default() };
        change(&mut status, &mut diagnosis);
        let findings = check_running_peer(&status, &diagnosis);
        let lines = findings.iter().flat_map(|x| x.to_string().lines().next().map(str::to_owned));
        lines.filter(|line| !line.starts_with("ok")).collect()
    }

    #[test]
    fn a_full_disk_is_distinguished_from_the_storage_limit() {
        let list_for_space = |limit_free_bytes, writable_bytes| {
            list_complaints(|_, x| {
                (x.limit_free_bytes, x.writable_bytes) = (limit_free_bytes, writable_bytes)
            })
        };
        let prefix = "PROBLEM space: the";
        let suffix = "1.0 GB are used, and 0 B more may be";
        assert_eq!(
            list_for_space(Some(0), 0),
            [format!("{prefix} storage limit is reached: {suffix}")]
        );
        assert_eq!(list_for_space(Some(1 << 30), 0), [format!("{prefix} disk is full: {suffix}")]);
        assert_eq!(list_for_space(None, 0), [format!("{prefix} disk is full: {suffix}")]);
    }

    #[test]
    fn a_refused_upload_is_a_warning_for_an_hour() {
        let list_for_age = |age_s| {
            let refusal = UploadRefusal { age_s, status: 400, cause: "body is incomplete".into() };
            list_complaints(|_, diagnosis| diagnosis.last_upload_refusal = Some(refusal))
        };
        let expected_line =
            "warning uploads: an upload got status 400, 5 s ago: body is incomplete";
        assert_eq!(list_for_age(5), [expected_line]);
        assert!(list_for_age(3601).is_empty());
    }

    #[test]
    fn a_reopened_store_is_only_a_warning() {
        let complaints = list_complaints(|status, _| {
            status.last_store_failure = Some("store is damaged".into())
        });
        assert_eq!(
            complaints,
            ["warning store: it was reopened after a failure: store is damaged"]
        );
        let complaints = list_complaints(|_, diagnosis| diagnosis.store_failed = true);
        assert_eq!(complaints, ["PROBLEM store: it has failed: see the log"]);
    }

    #[test]
    fn a_relay_is_a_warning_and_an_unreachable_peer_a_problem() {
        let complaints = list_complaints(|status, _| status.reachability = "relayed".into());
        assert!(complaints[0].starts_with("warning reachability: it is behind a NAT"));
        let complaints = list_complaints(|status, _| status.reachability = "unknown".into());
        assert!(complaints[0].starts_with("PROBLEM reachability: no peer can connect"));
        let complaints = list_complaints(|_, diagnosis| {
            diagnosis.address = "127.0.0.1:7400".into();
            diagnosis.probes[0].address = "192.0.2.1:7400".into();
        });
        assert!(complaints[0].ends_with("cannot dial 127.0.0.1:7400"));
    }

    #[test]
    fn one_other_peer_with_a_wrong_clock_or_a_refusal_is_no_problem() {
        assert!(list_complaints(|_, x| x.probes[0].clock_offset_s = Some(1e9)).is_empty());
        let refusal =
            PeerProbe { error: Some("refused".into()), incompatible: true, ..PeerProbe::default() };
        assert!(list_complaints(|_, diagnosis| diagnosis.probes[0] = refusal).is_empty());
    }
}
