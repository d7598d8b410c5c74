//! A copy that the repair of an archive makes confirms no more than its sources do.

use super::{late_returns::return_and_merge, *};

/// 2 spares stay off, so their fragments are repaired after the holders have released the key.
#[test]
fn repaired_archive_of_outdated_spares_replaces_no_import() {
    run_outside_history(build_options(1000), async |cluster| {
        let [spares, holders, added] = declare_loss_with_outdated_spares(cluster).await;
        let import = async |node: Node| {
            let key = Key::from("overwritten");
            let base = node.read_bases(std::slice::from_ref(&key), STEP_TIMEOUT).await?[0].version;
            let write = Write { key, value: Some("after".into()) };
            let request = WriteRequest { write, condition: Condition::HasBase(base) };
            node.with_backup_origin().write(request, STEP_TIMEOUT).await
        };
        cluster.run_request(added[0], "import", import).await.unwrap();
        return_and_merge(cluster, &holders, added[0]).await;
        merge_and_close(cluster, added[0], 1).await;

        let copies = record_requests(cluster, |_, request| match request {
            Request::Peer(PeerRequest::StoreArchive(store)) => {
                store.page.rows.iter().any(|row| *row.key == *b"overwritten").then_some(())
            }
            _ => None,
        });
        start_peers(cluster, &spares[2..]);
        wait_until(cluster, "an archive is repaired", || !copies.lock().is_empty()).await;
        return_and_merge(cluster, &[], added[0]).await;
        assert_values(cluster, added[0], &[("overwritten", Some("after"))]).await;
    });
}
