//! The turns of many conditional writers of one key that share a coordinator.

use dorado_node::{Condition, WriteRequest};
use futures::future::join_all;

use crate::fixture::*;

const CLIENT_COUNT: usize = 16;
const WRITE_COUNT: usize = 20 * CLIENT_COUNT;
/// Twice the wait of a client in a queue.
const MAX_LOSS_COUNT: usize = 2 * CLIENT_COUNT;

/// Each winner is a random client, so about an eighth of all waits exceed the limit.
#[test]
#[should_panic(expected = "writes of other clients in a row")]
fn conditional_writers_of_one_peer_win_in_turn() {
    run_on_range(15, async |cluster, _, outsiders| {
        let peer = outsiders[0];
        put_value(cluster, peer, KEY).await;
        let winners = Mutex::new(Vec::new());
        let run_client = async |client| {
            while winners.lock().len() < WRITE_COUNT {
                let Ok(Some(version)) = get_version(cluster, peer).await else { continue };
                let condition = Condition::HasVersion(version);
                let request = WriteRequest { write: build_put(cluster, KEY), condition };
                if cluster.write(peer, request).await.is_ok() {
                    winners.lock().push(client);
                }
            }
        };
        join_all((0..CLIENT_COUNT).map(run_client)).await;
        let winners = winners.into_inner();
        let list_loss_counts =
            |client| winners.split(move |winner| *winner == client).map(<[_]>::len);
        let loss_count = (0..CLIENT_COUNT).flat_map(list_loss_counts).max().unwrap();
        assert!(
            loss_count <= MAX_LOSS_COUNT,
            "a client has lost to {loss_count} writes of other clients in a row"
        );
    });
}
