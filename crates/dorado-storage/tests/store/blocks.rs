//! Pages that are built from whole blocks, against those that are built row by row.

use std::ops::ControlFlow;

use dorado_core::{
    Direction, HashInterval, KeyInterval, SlotSet,
    packed_block::PackedBlock,
    packing::encode,
    page::{PAGE_BYTES, Page, PageBuilder, PageContent, PageQuery},
};
use dorado_storage::{MemoryFileSystem, Row, RowView, ScanVisitor, StoreOptions};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::harness::{Rows, TestStore, create_key, create_row, read_all_rows};

const KEY_COUNT: u64 = 1500;

struct Visitor<'a> {
    builder: PageBuilder<'a>,
    accepts_blocks: bool,
    block_count: usize,
}

impl ScanVisitor for Visitor<'_> {
    fn accepts_blocks(&self) -> bool {
        self.accepts_blocks
    }

    fn take_block(&mut self, block: &PackedBlock, last_key: &[u8]) -> bool {
        let is_taken = block.fragment_index == 0 && self.builder.push_block(block, last_key);
        self.block_count += usize::from(is_taken);
        is_taken
    }

    fn visit_row(&mut self, row: &RowView) -> ControlFlow<()> {
        if let Some(entry) = &row.entry {
            let has_fragment = row.fragments.first().is_some_and(|info| info.index == 0);
            self.builder
                .push_entry(row.key, entry, |output| has_fragment && row.read_fragment(0, output));
        }
        if self.builder.is_full() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }
}

/// Returns the page, its span of keys, and the number of blocks that were taken whole.
fn build_page(
    test: &TestStore,
    (query, content): (&PageQuery, &PageContent),
    accepts_blocks: bool,
) -> (Page, Option<KeyInterval>, usize) {
    let builder = PageBuilder::new(query, content);
    let mut visitor = Visitor { builder, accepts_blocks, block_count: 0 };
    test.store.scan_blocks(&query.interval, query.direction, &mut visitor).unwrap();
    let span = visitor.builder.get_key_span();
    (visitor.builder.finish(), span, visitor.block_count)
}

/// Returns consecutive keys of one station. Most batches have only rows that a block can pack.
fn generate_batch(random: &mut StdRng, has_segment_ends: bool) -> Rows {
    let (first, step) = (random.random_range(0..KEY_COUNT), *[7, 7, 7, 14].choose(random).unwrap());
    let irregular_share = *[0.0, 0.0, 0.0, 0.1, 1.0].choose(random).unwrap();
    let row_count = *[1, 10, 200].choose(random).unwrap();
    let mut generate_row = || {
        let number = random.random::<u64>() | u64::from(!has_segment_ends);
        let mut row = create_row(number, *[0, 3, 25, 25].choose(random).unwrap());
        row.fragments[0].info.index = 0;
        match random.random_bool(irregular_share).then(|| random.random_range(0..4)) {
            Some(0) => row = Row::default(),
            Some(1) => row.fragments.clear(),
            Some(2) => row.fragments[0].info.index = 1,
            Some(_) => (row.entry, row.fragments[0].info.counter) = (None, 0),
            None => {}
        }
        row
    };
    let numbers = (first..KEY_COUNT).step_by(step).take(row_count);
    numbers.map(|number| (create_key(number), generate_row())).collect()
}

fn generate_query(random: &mut StdRng) -> PageQuery {
    let mut generate_key = || create_key(random.random_range(0..KEY_COUNT));
    let (start, end) = (generate_key(), generate_key());
    let mut generate_limit = |maximum: u32| match random.random_bool(0.2) {
        true => random.random_range(1..maximum),
        false => PAGE_BYTES as u32,
    };
    PageQuery {
        entry_limit: generate_limit(300),
        value_limit: generate_limit(300),
        byte_limit: generate_limit(60_000) as usize,
        interval: KeyInterval { end: (start < end).then_some(end), start },
        hashes: HashInterval::ALL,
        direction: if random.random_bool(0.6) { Direction::Forward } else { Direction::Reverse },
        reads_values: random.random_bool(0.8),
    }
}

#[test]
fn page_from_blocks_equals_page_from_rows() {
    let mut total_block_count = 0;
    for seed in 0..24 {
        let random = &mut StdRng::seed_from_u64(seed);
        let options = StoreOptions {
            table_bytes: 8192,
            block_bytes: *[100, 400, 4096].choose(random).unwrap(),
            ..StoreOptions::for_simulation()
        };
        let test = TestStore::open(&MemoryFileSystem::new(), &options).unwrap();
        let mut expected_rows = Rows::new();
        for _ in 0..40 {
            let rows = generate_batch(random, seed % 4 != 0);
            expected_rows.extend(rows.clone());
            test.write_rows(rows).unwrap();
            test.runtime.run_until_idle();
            let query = generate_query(random);
            let mut content =
                PageContent { listed_parts: SlotSet::ALL, known_segments: Vec::new() };
            for _ in 0..2 {
                let (expected, expected_span, _) = build_page(&test, (&query, &content), false);
                let (page, span, block_count) = build_page(&test, (&query, &content), true);
                assert!(encode(&page) == encode(&expected), "seed {seed}: {query:?}");
                assert_eq!(span, expected_span, "seed {seed}");
                total_block_count += block_count;
                content.known_segments.extend(page.segments.iter().step_by(2).map(|s| s.digest));
            }
        }
        expected_rows.retain(|_, row| *row != Row::default());
        assert!(read_all_rows(&test.store).unwrap() == expected_rows, "seed {seed}");
    }
    assert!(total_block_count > 5000, "only {total_block_count} blocks were taken whole");
}

#[test]
fn rows_that_a_block_shadows_do_not_split_it() {
    let options = StoreOptions { table_bytes: 1 << 20, ..StoreOptions::for_simulation() };
    let test = TestStore::open(&MemoryFileSystem::new(), &options).unwrap();
    let create_rows = |count, seed: u64| {
        (0..count).map(move |number| (create_key(number), create_row(14 * (seed + number), 25)))
    };
    let query = PageQuery {
        interval: KeyInterval::default(),
        hashes: HashInterval::ALL,
        direction: Direction::Forward,
        entry_limit: u32::MAX,
        value_limit: u32::MAX,
        byte_limit: PAGE_BYTES,
        reads_values: true,
    };
    // The older run is too small for its garbage to start a compaction.
    for rows in [create_rows(60, 1000), create_rows(400, 1)] {
        test.write_rows(rows).unwrap();
        test.runtime.run_until_idle();
    }
    let (_, _, block_count) = build_page(&test, (&query, &PageContent::default()), true);
    assert!(block_count >= 400 / 5, "{block_count} blocks of at most 5 rows were taken whole");
}
