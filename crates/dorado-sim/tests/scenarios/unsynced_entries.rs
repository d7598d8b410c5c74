//! Reads that arrive while the holders sync an accepted entry.

use dorado_sim::Slowness;
use futures::future::join;

use crate::fixture::*;

/// A sync takes between half and one and a half of this.
const COMMIT_LATENCY: Duration = Duration::from_secs(1);
/// Exceeds the time in which an accept reaches the holders.
const DELIVERY_TIME: Duration = Duration::from_millis(60);

/// Starts a put of `key`, and runs `read` once the holders have its accept. Returns the version of the
/// put, the output of `read`, and its duration.
async fn read_during_sync<T>(
    cluster: &Cluster,
    (holders, writer): (&[usize], usize),
    key: &str,
    read: impl Future<Output = T>,
) -> (Version, T, Duration) {
    let accepts = record_requests(cluster, |_, request| {
        matches!(request, Request::Range(_, RangeRequest::CommitEntries(_))).then_some(())
    });
    let timed_read = async {
        while accepts.lock().is_empty() {
            cluster.sleep(Duration::from_millis(1)).await;
        }
        // No earlier: a slow sync of the first round could still be waiting, and take the entry along.
        cluster.set_slowness(
            holders,
            Slowness { commit_latency: COMMIT_LATENCY, ..Default::default() },
        );
        cluster.sleep(DELIVERY_TIME).await;
        let start = cluster.get_time();
        (read.await, cluster.get_time() - start)
    };
    let (version, (output, duration)) = join(put_value(cluster, writer, key), timed_read).await;
    cluster.set_slowness(holders, Slowness::default());
    (version, output, duration)
}

#[test]
fn scan_does_not_wait_for_the_sync_of_an_append() {
    run_on_range(16, async |cluster, holders, outsiders| {
        put_value(cluster, outsiders[0], KEY).await;
        let scan = scan_all(cluster, outsiders[1]);
        let (_, keys, duration) =
            read_during_sync(cluster, (holders, outsiders[0]), "key/appended", scan).await;
        assert_eq!(keys, [Key::from(KEY)]);
        assert!(duration < COMMIT_LATENCY / 4, "{duration:?}");
        assert_eq!(scan_all(cluster, outsiders[1]).await.len(), 2);
    });
}

#[test]
fn get_waits_for_the_sync_of_an_overwrite() {
    run_on_range(16, async |cluster, holders, outsiders| {
        put_value(cluster, outsiders[0], KEY).await;
        let get = get_version(cluster, outsiders[1]);
        let (version, result, duration) =
            read_during_sync(cluster, (holders, outsiders[0]), KEY, get).await;
        assert_eq!(result.unwrap(), Some(version));
        assert!(duration > COMMIT_LATENCY / 4, "{duration:?}");
    });
}
