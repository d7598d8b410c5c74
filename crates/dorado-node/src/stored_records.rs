//! Pins the encoding of every metadata record.
//!
//! `tests/formats/metadata-<version>/` has the bytes that a release wrote. They never change: a
//! new encoding needs a new metadata version, a migration from these bytes, and a new directory.
//! `UPDATE_STORED_RECORDS=1` writes the files of a version that is not released yet.

use std::{net::SocketAddr, sync::Arc};

use dorado_core::{
    Activity, Contact, Descriptor, HashInterval, Incarnation, KeyInterval, PeerId, Rectangle, Slot,
    archive::{Archive, HolderEvidence},
    descriptor::EarlierHolder,
    descriptor_versions::decode_signed_descriptor,
    loss::ClosedLoss,
    packing,
    paxos::{Acceptor, Ballot, Decree, Proposal, handle_accept, handle_prepare},
    purge::PurgeCounters,
    region::{Region, SyncedMark},
    retention::RetentionPolicy,
};
use dorado_net::{RootKey, Subject};
use dorado_storage::{LogPosition, Rollback};

use crate::{
    holder::regions::{
        History, Lineage,
        metadata::get_region_record_name,
        migration::{METADATA_VERSION, decode_archive, decode_region},
    },
    ring::{FormerHolders, SavedPosition, SavedState, SavedWitnesses},
    rpc::messages::PositionOrigin,
};

const LAST_RELEASED_VERSION: u32 = 3;

fn get_pinned_path(version: u32, file_name: &str) -> String {
    format!("{}/tests/formats/metadata-{version}/{file_name}", env!("CARGO_MANIFEST_DIR"))
}

fn read_pinned(version: u32, file_name: &str) -> Vec<u8> {
    std::fs::read(get_pinned_path(version, file_name)).expect("the file is committed")
}

/// Checks that `value` has the encoding in `file_name` of metadata `version`, and that those bytes decode.
#[track_caller]
fn assert_pinned<T: serde::Serialize + serde::de::DeserializeOwned>(
    version: u32,
    file_name: &str,
    value: &T,
) {
    if version > LAST_RELEASED_VERSION && std::env::var_os("UPDATE_STORED_RECORDS").is_some() {
        std::fs::write(get_pinned_path(version, file_name), packing::encode(value))
            .expect("the source tree is writable");
    }
    let pinned = read_pinned(version, file_name);
    assert_eq!(packing::encode(value), pinned, "the encoding of {file_name} has changed");
    let decoded: T = packing::decode(&pinned).expect("the pinned bytes decode");
    assert_eq!(packing::encode(&decoded), pinned, "{file_name} decodes to another value");
}

/// Checks that `region` has the encoding in `file_name`, and that the file of each version migrates to it.
#[track_caller]
fn assert_region_pinned(file_name: &str, region: (Rectangle, Region)) {
    assert_pinned(METADATA_VERSION, file_name, &region);
    for version in 2..=METADATA_VERSION {
        let migrated = decode_region(version, b"region/", &read_pinned(version, file_name));
        assert_eq!(migrated.expect("the pinned bytes decode"), region);
    }
}

/// Even indexes have an IPv4 address, and odd ones an IPv6 address.
fn create_contact(index: u8) -> Contact {
    let address = match index % 2 {
        0 => SocketAddr::from(([192, 0, 2, index], 7400)),
        _ => SocketAddr::from(([0x2001, 0xdb8, 0, 0, 0, 0, 0, index.into()], 7401)),
    };
    Contact { id: PeerId([index; 16]), address }
}

/// Returns a descriptor in which no two fields have the same value.
fn create_descriptor(start: &str, end: Option<&str>, activity: Activity) -> Arc<Descriptor> {
    let create_slot = |index: usize| Slot {
        contact: create_contact(index as u8),
        incarnation: Incarnation(u64::MAX - index as u64),
        entry_epoch: 200 + index as u64,
        synced_epoch: (index > 0).then_some(100 + index as u64),
    };
    Arc::new(Descriptor {
        spares: Vec::new(),
        cutoffs: Default::default(),
        interval: KeyInterval { start: start.into(), end: end.map(Into::into) },
        hashes: HashInterval::from_start(1 << 63, 2),
        epoch: 300,
        slots: std::array::from_fn(create_slot),
        earlier_holders: vec![EarlierHolder { contact: create_contact(20), slot_index: 3 }],
        counters: PurgeCounters { floor: 9, sealed: 8, purged: 7 },
        floor_epoch: 250,
        is_merging: activity == Activity::Hot,
        activity,
        has_open_loss: false,
        closed_losses: Vec::new(),
    })
}

fn create_ballot(counter: u64) -> Ballot {
    Ballot { counter, peer: PeerId([5; 16]), incarnation: Incarnation(6) }
}

#[test]
fn region_with_a_mark_and_an_accepted_merge_keeps_its_encoding() {
    let left = create_descriptor("a", Some("m"), Activity::Cold);
    let right = create_descriptor("m", None, Activity::Spreading);
    let successors = vec![create_descriptor("a", None, Activity::Hot)];
    let decree = Decree { successors, merged: Some([left.clone(), right]) };
    let mut acceptors = [Acceptor::default()];
    handle_accept(&mut acceptors, &Proposal { ballot: create_ballot(11), decree })
        .expect("nothing is promised");
    handle_prepare(&mut acceptors, create_ballot(12)).expect("the ballot is higher");
    let [acceptor] = acceptors;
    let rectangle = left.get_rectangle();
    let region = Region {
        has_only_copies: false,
        synced_mark: Some(SyncedMark::new(&left, 1)),
        descriptor: left,
        acceptor,
        is_restored: false,
        partial_marks: Vec::new(),
        complete_epoch: 0,
    };
    assert_eq!(get_region_record_name(&rectangle), b"region/\x01a\x06");
    assert_region_pinned("region-with-votes.bin", (rectangle, region));
}

#[test]
fn region_of_a_declared_loss_keeps_its_encoding() {
    let holders = std::array::from_fn(|index| (create_contact(index as u8), Incarnation(1)));
    let descriptor = Arc::new(Descriptor::start_generation(Rectangle::default(), 3, holders));
    assert_pinned(METADATA_VERSION, "signed-descriptor.bin", &descriptor);
    for version in 2..=METADATA_VERSION {
        let decoded = decode_signed_descriptor(&read_pinned(version, "signed-descriptor.bin"));
        assert_eq!(decoded.as_ref(), Ok(&*descriptor));
    }
    let region = Region::adopt_descriptor(descriptor, &Rectangle::default(), []);
    assert_eq!(get_region_record_name(&Rectangle::default()), b"region/\x00\x01");
    assert_region_pinned("region-declared-lost.bin", (Rectangle::default(), region));
}

#[test]
fn spares_and_partial_marks_keep_their_encoding_and_migrate_from_version_3() {
    let mut descriptor = create_descriptor("a", None, Activity::Cold);
    let earlier = descriptor.earlier_holders[0];
    let spare = EarlierHolder { contact: create_contact(21), slot_index: 5 };
    Arc::make_mut(&mut descriptor).spares = vec![spare, earlier];
    let rectangle = descriptor.get_rectangle();
    let mut region = Region::adopt_descriptor(descriptor.clone(), &rectangle, []);
    let mark = SyncedMark { incarnation: Incarnation(4), entry_epoch: 5, settled_counter: 6 };
    let part = KeyInterval { start: "a".into(), end: Some("b".into()) };
    region.partial_marks.push((part.into(), mark));
    let ballot = create_ballot(11);
    let decree = Decree { successors: vec![descriptor.clone()], merged: None };
    handle_accept(std::slice::from_mut(&mut region.acceptor), &Proposal { ballot, decree })
        .unwrap();

    let Descriptor { interval, hashes, epoch, slots, counters, floor_epoch, .. } = &*descriptor;
    let descriptor_v3 = (
        (interval, hashes, epoch, slots, vec![spare, spare, earlier, earlier, earlier]),
        (counters, floor_epoch, false, Activity::Cold, false, Vec::<()>::new()),
    );
    let accepted_v3 = Some((ballot, vec![&descriptor_v3], None::<()>));
    let prefix = (&rectangle, &descriptor_v3, None::<()>, ballot, accepted_v3, false);
    let record = [&packing::encode(&prefix)[..], &[1, 1, b'a', 1, 1, b'b', 1, 4, 5, 6]].concat();
    let expected = (rectangle, region);
    assert_eq!(decode_region(3, b"region/", &record).unwrap(), expected);
    assert_pinned(METADATA_VERSION, "region-with-spares.bin", &expected);
}

#[test]
fn closed_loss_keeps_its_encoding() {
    let interval = KeyInterval { start: "b".into(), end: Some("c".into()) };
    let mut descriptor = create_descriptor("a", None, Activity::Cold);
    Arc::make_mut(&mut descriptor).closed_losses =
        vec![ClosedLoss { interval, unix_time_s: 1_799_334_000 }];
    assert_pinned(METADATA_VERSION, "descriptor-with-closed-loss.bin", &descriptor);
    let migrated = decode_signed_descriptor(&read_pinned(3, "descriptor-with-closed-loss.bin"));
    assert_eq!(migrated.as_ref(), Ok(&*descriptor));
}

#[test]
fn cutoffs_and_policies_keep_their_encodings() {
    let station_periods_s = [("b".into(), None), ("c".into(), Some(3600))].into();
    let policy = RetentionPolicy {
        serial: 300,
        default_period_s: Some(86_400),
        station_periods_s,
        disables_spares: true,
        station_limits: dorado_core::station_limits::StationLimits {
            default_rate: Some(dorado_core::station_limits::WriteRate {
                byte_count: 10_000_000.try_into().unwrap(),
                period_s: 86_400.try_into().unwrap(),
            }),
            suspended_stations: ["7".into()].into(),
        },
    };
    let mut descriptor = create_descriptor("a", None, Activity::Cold);
    Arc::make_mut(&mut descriptor).cutoffs =
        policy.compute_cutoffs(std::time::Duration::from_secs(1_799_334_000));
    let signed = RootKey::from_seed([1; 32]).sign_policy(policy);
    assert_pinned(METADATA_VERSION, "descriptor-with-cutoffs.bin", &descriptor);
    assert_pinned(METADATA_VERSION, "retention-policy.bin", &signed);
}

#[test]
fn revocations_keep_their_encoding_and_signatures() {
    let key_id = "0102030405060708".parse().expect("the id is hexadecimal");
    let subjects =
        [Subject::Invitation(key_id), Subject::Peer(PeerId([9; 16])), Subject::Credential(key_id)];
    let root_key = RootKey::from_seed([1; 32]);
    assert_pinned(2, "revocations.bin", &subjects.map(|subject| root_key.sign_revocation(subject)));
}

#[test]
fn ring_record_keeps_its_encoding() {
    let addresses = vec![create_contact(0).address, create_contact(1).address];
    let position = "8812/".into();
    let state = SavedState { position, record_version: 300, is_initialized: true, addresses };
    assert_pinned(2, "ring.bin", &state);
}

#[test]
fn lineage_and_rollback_keep_their_encodings() {
    assert_eq!(*packing::encode(&[Rollback::Copied, Rollback::Truncated]), [0, 1]);
    let lineage = Lineage { id: 300, rollback: Some(Rollback::Truncated) };
    assert_eq!(*packing::encode(&lineage), [0xac, 2, 1, 1]);
}

#[test]
fn history_and_witnesses_keep_their_encodings() {
    let position = LogPosition { log_file_id: 2, offset: 3 };
    let mut history = History::default();
    history.start_segment(1, position, Incarnation(4));
    (history.flagged_rank, history.unflagged_rank, history.refuted_by) =
        (5, 6, Some(Incarnation(7)));
    assert_eq!(*packing::encode(&history), [1, 1, 2, 3, 4, 5, 6, 1, 7]);

    let origin = PositionOrigin { peer_id: PeerId([9; 16]), lineage_rank: 4, refuted_by: None };
    let saved = SavedPosition { origin, lineage_id: 5, incarnation: Incarnation(6), position };
    let witnesses = SavedWitnesses { contacts: vec![create_contact(0)], positions: vec![saved] };
    let contact = packing::encode(&create_contact(0));
    let expected = [&[1], &contact[..], &[1], &[9; 16], &[4, 0, 5, 6, 2, 3]].concat();
    assert_eq!(packing::encode(&witnesses), expected);
}

#[test]
fn archive_keeps_its_encoding() {
    let descriptor = create_descriptor("a", Some("m"), Activity::Cold);
    let rectangle = descriptor.get_rectangle();
    let mut archive =
        Archive { generation: 3, rectangle, settled_counter: 300, ..Archive::default() };
    archive.record_release(&KeyInterval::from_key(&"b".into()), 1_799_334_000);
    assert_eq!(decode_archive(b"archive1/", &read_pinned(4, "archive.bin")).unwrap(), archive);

    archive.record_purge(&KeyInterval::from_key(&"c".into()));
    let evidence = HolderEvidence::new(&descriptor, Some((2, 7)));
    let archive = Archive { evidence, next_generation: 5, copy_id: Some(9), ..archive };
    assert_pinned(METADATA_VERSION, "archive-with-evidence.bin", &archive);
}

#[test]
fn former_holders_keep_their_encoding() {
    let interval = KeyInterval { start: "a".into(), end: Some("b".into()) };
    let holders = vec![(create_contact(0), interval)];
    let record = FormerHolders { holders, evicted_interval: Some(KeyInterval::default()) };
    let contact = packing::encode(&create_contact(0));
    let expected = [&[1], &contact[..], &[1, b'a', 1, 1, b'b', 1, 0, 0]].concat();
    assert_eq!(packing::encode(&record), expected);
}
