use std::time::Duration;

use bytes::Bytes;
use dorado_core::{
    Direction, Entry, HashInterval, Key, KeyInterval, SlotSet, Version, WriteId,
    hedge::HedgePolicy,
    page::{PAGE_BYTES, Page, PageBuilder, PageContent, PageQuery},
    quorum::SLOT_COUNT,
    read_quorum::{PageAnswer, PagePurpose, ReadAction, ReadOptions, ReadQuorum, ReadRule, Tally},
    referral::Referral,
    region::Role,
};

use crate::fixture::*;

fn create_query() -> PageQuery {
    PageQuery {
        interval: KeyInterval::default(),
        hashes: HashInterval::ALL,
        direction: Direction::Forward,
        entry_limit: 100,
        value_limit: 100,
        byte_limit: PAGE_BYTES,
        reads_values: false,
    }
}

/// Returns the rows of one segment, too many to be listed unasked.
fn create_rows(counter: u64) -> Vec<(Key, Entry)> {
    let entry = Entry::new(Version { counter, write_id: WriteId(1) }, Some(b"value"));
    (0..5).map(|index| (format!("key{index}").into(), entry)).collect()
}

fn create_answer(counter: u64, content: &PageContent) -> PageAnswer {
    let query = create_query();
    let mut builder = PageBuilder::new(&query, content);
    create_rows(counter).iter().for_each(|(key, entry)| builder.push_entry(key, entry, |_| false));
    PageAnswer { role: Role::Synced, page: Some(builder.finish()), referral: None }
}

fn start_read(spare_count: usize) -> ReadQuorum {
    start_comparison(spare_count, None)
}

fn start_comparison(spare_count: usize, own_page: Option<Page>) -> ReadQuorum {
    let options = ReadOptions { own_page, ..create_options(spare_count) };
    ReadQuorum::new(create_query(), PagePurpose::Read, options, Duration::ZERO)
}

fn create_options(spare_count: usize) -> ReadOptions {
    ReadOptions {
        connected_slots: SlotSet::EMPTY,
        ranked_slots: (0..SLOT_COUNT).collect(),
        has_single_lister: false,
        hedge: HedgePolicy { spare_count, min_delay: Duration::ZERO, max_delay: FAILURE_TIMEOUT },
        own_page: None,
        cached_segments: Vec::new(),
        accepts_referrals: true,
        suspected: SlotSet::EMPTY,
    }
}

/// Passes each request to `answer_request`. Returns the slots that were asked, and the first other action.
fn run_read(
    read: &mut ReadQuorum,
    answer_request: impl Fn(usize, &PageContent) -> Option<PageAnswer>,
) -> (Vec<usize>, Option<ReadAction>) {
    let mut asked_slots = Vec::new();
    let mut answers = std::collections::VecDeque::new();
    loop {
        match read.poll_action() {
            Some(ReadAction::RequestPage { slot_index, content, .. }) => {
                asked_slots.push(slot_index);
                answers.extend(
                    answer_request(slot_index, &content).map(|answer| (slot_index, answer)),
                );
            }
            Some(action) => return (asked_slots, Some(action)),
            None => match answers.pop_front() {
                Some((slot_index, answer)) => {
                    read.handle_answer(slot_index, answer, Duration::ZERO)
                }
                None => return (asked_slots, None),
            },
        }
    }
}

fn select_range(slots: std::ops::Range<usize>) -> SlotSet {
    SlotSet::from_predicate(|index| slots.contains(&index))
}

#[test]
fn any_ten_of_eleven_answers_finish_in_one_round() {
    for silent in 0..11 {
        let (asked, action) = run_read(&mut start_read(1), |index, content| {
            (index != silent).then(|| create_answer(1, content))
        });
        assert_eq!(asked, Vec::from_iter(0..11));
        let expected = select_range(0..11) - create_slot_set(&[silent]);
        assert!(
            matches!(action, Some(ReadAction::Finish(slots)) if slots == expected),
            "{action:?}"
        );
    }
}

#[test]
fn connected_holders_list_all_entries_although_any_one_is_silent() {
    for (connected_count, silent) in
        (4..SLOT_COUNT).flat_map(|count| (0..count).map(move |index| (count, 13 - index)))
    {
        let connected_slots = select_range(SLOT_COUNT - connected_count..SLOT_COUNT);
        let options = ReadOptions { connected_slots, ..create_options(1) };
        let mut read = ReadQuorum::new(create_query(), PagePurpose::Read, options, Duration::ZERO);
        read.request_all_slots();
        let (asked, action) = run_read(&mut read, |index, content| {
            assert!(connected_slots.contains(index) || content.listed_parts.is_empty(), "{index}");
            (index != silent).then(|| create_answer(1, content))
        });
        assert_eq!(asked.len(), SLOT_COUNT);
        assert!(matches!(action, Some(ReadAction::Finish(_))), "{action:?}");
    }
}

#[test]
fn failed_holder_is_replaced_at_once_and_a_silent_one_after_the_timeout() {
    let answer_request = |index, content: &_| (index > 1).then(|| create_answer(1, content));
    let mut read = start_read(0);
    assert!(run_read(&mut read, answer_request).1.is_none());
    read.handle_failure(0);
    let (asked, action) = run_read(&mut read, answer_request);
    assert!(
        asked.contains(&10) && !asked.contains(&11) && action.is_none(),
        "{asked:?} {action:?}"
    );
    read.handle_timeout();
    let (_, action) = run_read(&mut read, answer_request);
    assert!(
        matches!(action, Some(ReadAction::Finish(slots)) if slots == select_range(2..12)),
        "{action:?}"
    );
    assert!(read.get_overdue_slots().contains(1));
}

#[test]
fn holder_with_other_entries_counts_only_once_it_has_listed_them() {
    for newer in 0..10 {
        let mut read = start_read(0);
        let (_, action) = run_read(&mut read, |index, content| {
            Some(create_answer(1 + u64::from(index == newer), content))
        });
        let Some(ReadAction::Finish(slots)) = action else { panic!("{action:?}") };
        let (answers, _) = read.into_answers();
        let merged = answers.merge_pages(slots, &KeyInterval::default(), Direction::Forward);
        assert_eq!(merged.map(|row| row.entry.version.counter).collect::<Vec<_>>(), [2; 5]);
    }
}

#[test]
fn stand_ins_and_pages_for_other_keys_never_complete_a_read() {
    let spoilers: [fn(&mut PageAnswer); 2] = [
        |answer| answer.role = Role::StandIn,
        |answer| answer.page.as_mut().unwrap().coverage.start = "key1".into(),
    ];
    for spoil_answer in spoilers {
        let (_, action) = run_read(&mut start_read(4), |index, content| {
            let mut answer = create_answer(1, content);
            if index < 5 {
                spoil_answer(&mut answer);
            }
            Some(answer)
        });
        assert!(action.is_none(), "{action:?}");
    }
}

#[test]
fn cache_resolves_a_digest_only_with_its_entries_and_supplies_only_values_with_their_hash() {
    let referral = Referral { peer: create_contact(20), forwarding: None };
    for (counter, value, is_resolved, value_count) in
        [(1, "value", true, 5), (1, "VALUE", true, 0), (2, "value", false, 5)]
    {
        let mut read = start_read(0);
        let (_, action) = run_read(&mut read, |_, _| {
            Some(PageAnswer {
                referral: Some(referral.clone()),
                ..create_answer(1, &PageContent::default())
            })
        });
        assert!(
            matches!(&action, Some(ReadAction::FetchSegments(caches, _)) if *caches == [referral.peer])
        );
        read.handle_cached_segment(create_rows(counter), Bytes::from(value.repeat(5)));
        assert_eq!(matches!(read.poll_action(), Some(ReadAction::Finish(_))), is_resolved);
        assert_eq!(read.into_answers().0.index_cached_values().len(), value_count);
    }
}

#[test]
fn sync_uses_stand_ins_only_with_every_reachable_holder_and_at_most_three_restored_ones() {
    let select_quorum = |tally| ReadRule::DEFAULT.select_quorum(PagePurpose::Sync, tally);
    let tally = Tally {
        synced: select_range(0..2),
        stand_ins: select_range(2..6),
        restored: select_range(6..9),
        predecessors: SlotSet::EMPTY,
        unreachable: select_range(9..14),
    };
    assert_eq!(select_quorum(tally), Some(select_range(0..6)));
    assert_eq!(select_quorum(Tally { unreachable: select_range(9..13), ..tally }), None);
    assert_eq!(
        select_quorum(Tally {
            stand_ins: select_range(2..5),
            restored: select_range(5..9),
            ..tally
        }),
        None
    );
    assert_eq!(
        select_quorum(Tally { synced: select_range(0..9), ..Tally::default() }),
        Some(select_range(0..9))
    );
}

#[test]
fn reader_with_its_own_page_is_sent_only_the_entries_that_differ() {
    let listed = PageContent { listed_parts: SlotSet::ALL, known_segments: Vec::new() };
    let mut read = start_comparison(0, create_answer(1, &listed).page);
    let known_page = read.get_known_page();
    let (asked, action) = run_read(&mut read, |index, content| {
        assert!(index == 7 || content.listed_parts.is_empty(), "slot {index} lists entries");
        let mut answer = create_answer(1 + u64::from(index == 7), content);
        let is_known =
            answer.page.take_if(|page| Some(page.compute_digest()) == known_page).is_some();
        assert_eq!(is_known, index != 7);
        Some(answer)
    });
    assert_eq!(asked, [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 7]);
    let Some(ReadAction::Finish(slots)) = action else { panic!("{action:?}") };
    let (answers, _) = read.into_answers();
    let merged = answers.merge_pages(slots, &KeyInterval::default(), Direction::Forward);
    assert_eq!(merged.map(|row| row.entry.version.counter).collect::<Vec<_>>(), [2; 5]);
}

#[test]
fn answer_without_a_page_does_not_count_for_a_reader_that_has_none() {
    let answer_request =
        |_, _: &_| Some(PageAnswer { role: Role::Synced, page: None, referral: None });
    assert!(run_read(&mut start_read(0), answer_request).1.is_none());
}

#[test]
fn sync_copies_from_predecessors_only_with_fewer_than_six_synced_sources() {
    for (synced_count, source_count, expected_count) in
        [(6, 6, Some(6)), (5, 6, Some(9)), (5, 5, None)]
    {
        let tally = Tally {
            synced: select_range(0..synced_count),
            stand_ins: select_range(synced_count..source_count),
            restored: select_range(source_count..6),
            predecessors: select_range(6..9),
            unreachable: select_range(9..14),
        };
        let expected = expected_count.map(|count| select_range(0..count));
        assert_eq!(ReadRule::DEFAULT.select_quorum(PagePurpose::Sync, tally), expected);
    }
}
