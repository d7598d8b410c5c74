//! The digests by which a mirror finds changes.

use crate::{
    fixture::*,
    hotspots::{build_hotspot_options, partition_station},
};

/// Returns the digest of each part of `interval`.
async fn list_digests(
    cluster: &Cluster,
    peer: usize,
    mut interval: KeyInterval,
) -> Vec<Option<[u8; 32]>> {
    let (mut digests, timeout) = (Vec::new(), cluster.get_options().request_timeout);
    loop {
        let rest = interval.clone();
        let request =
            async move |node: dorado_node::Node| Ok(node.compute_digest(rest, timeout).await);
        let part = cluster.run_request(peer, "digest", request).await.unwrap();
        digests.push(part.digest);
        let Some(next_key) = part.next_key else { return digests };
        interval.start = next_key;
    }
}

#[test]
fn digest_changes_with_a_write_to_any_partition() {
    run_script(build_hotspot_options(), async |cluster| {
        let _writers = partition_station(cluster).await;
        cluster.sleep(FAILURE_TIMEOUT).await;
        let mut partitions = cluster.list_ranges();
        partitions.retain(|range| range.is_partition());
        assert!(partitions.len() > 1);
        // The appended keys have 6 digits, so only this test writes to the interval.
        let interval = KeyInterval { start: "b/9".into(), end: Some("d".into()) };
        let mut digests = list_digests(cluster, 0, interval.clone()).await;
        for partition in &partitions {
            let mut keys = (0..).map(|index| format!("b/9-{index}"));
            let key = keys.find(|key| partition.contains_key(key.as_bytes())).unwrap();
            for value in [Some(cluster.generate_value(10)), Some(cluster.generate_value(10)), None]
            {
                cluster.write(1, Write { key: key.as_str().into(), value }).await.unwrap();
                let new_digests = list_digests(cluster, 0, interval.clone()).await;
                assert!(new_digests.iter().all(Option::is_some));
                assert_ne!(std::mem::replace(&mut digests, new_digests), digests);
            }
        }
    });
}

#[test]
fn digest_outlasts_four_stopped_holders_and_is_absent_with_five() {
    run_on_range_without_spares(14, async |cluster, holders, _| {
        put_value(cluster, holders[0], "a").await;
        cluster.sleep(FAILURE_TIMEOUT).await;
        let digests = list_digests(cluster, holders[0], KeyInterval::default()).await;
        assert!(matches!(digests[..], [Some(_)]));
        holders[2..6].iter().for_each(|&peer| cluster.crash_peer(peer, CrashKind::Kill));
        cluster.sleep(2 * FAILURE_TIMEOUT).await;
        assert_eq!(list_digests(cluster, holders[1], KeyInterval::default()).await, digests);
        cluster.crash_peer(holders[6], CrashKind::Kill);
        assert_eq!(list_digests(cluster, holders[1], KeyInterval::default()).await, [None]);
        restart_peers(cluster, &holders[2..7]);
    });
}
