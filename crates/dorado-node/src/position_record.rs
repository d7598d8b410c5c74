//! A witness on the peer's own machine: a file on another device than the store, with the position that
//! the peer shows to its witnesses. It reveals a snapshot of the data device if no other peer can.
//!
//! It only ever has a position that was durable, so an old record is as harmless as a slow witness, and a
//! missing or torn one proves nothing. It is therefore never synced, and no commit waits for it.
//! `journal/machine-state.md` has the alternatives.

use std::sync::Arc;

use dorado_core::{PeerId, packing};
use dorado_storage::{File, LogPosition};

use crate::{
    holder::RegionStore,
    peer::Peer,
    ring::{LocalStore, SavedPosition},
    rpc::messages::ShownPosition,
};

const FORMAT_VERSION: u8 = 1;
/// The version, the length of the encoded [`SavedPosition`], that position, and zeros.
const BODY_BYTES: usize = 96;
const RECORD_BYTES: usize = BODY_BYTES + blake3::OUT_LEN;

fn encode_record(saved: &SavedPosition) -> Vec<u8> {
    let position = packing::encode(saved);
    let mut record = [&[FORMAT_VERSION, position.len() as u8], &position[..]].concat();
    record.resize(BODY_BYTES, 0);
    record.extend(blake3::hash(&record).as_bytes());
    record
}

fn decode_record(record: &[u8; RECORD_BYTES]) -> Option<SavedPosition> {
    let (body, hash) = record.split_at(BODY_BYTES);
    let [FORMAT_VERSION, length, position @ ..] = body else { return None };
    let position = position.get(..usize::from(*length)).filter(|_| blake3::hash(body) == *hash)?;
    packing::decode(position).ok()
}

/// Flags `regions`, which have just been loaded, if their store lacks the position in `file`.
pub fn check_position_record(file: &dyn File, peer_id: PeerId, regions: &RegionStore) {
    let mut record = [0; RECORD_BYTES];
    let saved = file.read_at(0, &mut record).ok().and_then(|()| decode_record(&record));
    // A data directory that was erased has a new peer id.
    if let Some(saved) = saved.filter(|saved| saved.origin.peer_id == peer_id) {
        regions.check_earlier_position(saved.into(), false);
    }
}

/// Overwrites `file` whenever `peer` shows another position.
pub async fn run_position_recorder(peer: Arc<Peer>, file: Option<Arc<dyn File>>) {
    let Some(file) = file else { return };
    let (runtime, regions) = (&peer.rpc.runtime, &peer.holder.regions);
    let (mut recorded, mut has_warned) = (None, false);
    loop {
        runtime.sleep(peer.rpc.timing.gossip_interval).await;
        let ShownPosition { lineage_id, incarnation, position, origin } =
            regions.get_position_with_origin();
        // A process that has not counted in a quorum leaves the record of the last one that has.
        let Some(origin) = origin.filter(|_| position != LogPosition::default()) else { continue };
        let saved = SavedPosition { origin, lineage_id, incarnation, position };
        if recorded == Some(saved) {
            continue;
        }
        let file = file.clone();
        match runtime.run_blocking(move || file.write_at(0, &encode_record(&saved))).await {
            Ok(()) => recorded = Some(saved),
            Err(_) if has_warned => {}
            Err(error) => {
                has_warned = true;
                tracing::warn!("cannot write the position record: {error}");
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use dorado_core::Incarnation;

    use super::*;
    use crate::rpc::messages::PositionOrigin;

    fn create_position(number: u64) -> SavedPosition {
        let incarnation = Incarnation(number);
        let (peer_id, refuted_by) = (PeerId([9; 16]), Some(incarnation));
        let origin = PositionOrigin { peer_id, lineage_rank: number, refuted_by };
        let position = LogPosition { log_file_id: number, offset: number };
        SavedPosition { origin, lineage_id: number, incarnation, position }
    }

    #[test]
    fn record_keeps_its_encoding() {
        let expected = [&[1, 23][..], &[9; 16], &[4, 1, 4, 4, 4, 4, 4], &[0; 71]].concat();
        assert_eq!(encode_record(&create_position(4))[..BODY_BYTES], expected);
    }

    #[test]
    fn longest_record_is_decoded_unless_a_bit_is_flipped() {
        let saved = create_position(u64::MAX);
        let record: [u8; RECORD_BYTES] = encode_record(&saved).try_into().unwrap();
        assert!(decode_record(&record) == Some(saved));
        for index in 0..RECORD_BYTES {
            let mut corrupt = record;
            corrupt[index] ^= 1;
            assert!(decode_record(&corrupt).is_none(), "byte {index}");
        }
    }
}
