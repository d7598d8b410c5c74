//! The external sort.

use dorado_tables::import::{Origin, SortedRow, Sorter};
use proptest::{collection::vec, prelude::*, test_runner::RngSeed};

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 64, ..Default::default() })]

    #[test]
    fn rows_are_ordered_by_key_then_origin(
        pairs in vec(("[ab]{1,4}", vec(any::<u8>(), 0..30)), 0..200),
        run_bytes in 1..2000usize,
    ) {
        let mut sorter = Sorter::with_run_bytes(run_bytes).unwrap();
        let mut expected = Vec::new();
        for (number, (key, value)) in (0..).zip(pairs) {
            let origin = Origin { file_index: 0, number };
            sorter.add_row(&key, origin, &value).unwrap();
            expected.push(SortedRow { key, origin, value: value.into() });
        }
        expected.sort();
        let mut rows = sorter.finish().unwrap();
        let rows: Vec<_> = std::iter::from_fn(|| rows.read_row().unwrap()).collect();
        prop_assert_eq!(rows, expected);
    }
}

#[test]
fn second_file_does_not_dilute_the_conflicts_of_the_first() {
    let mut sorter = Sorter::new().unwrap();
    for number in 0..100 {
        let (file_index, key) = if number < 10 { (0, number / 2) } else { (1, number) };
        sorter
            .add_row(&key.to_string(), Origin { file_index, number }, &number.to_le_bytes())
            .unwrap();
    }
    let conflict = dorado_tables::import::find_systematic_conflict(sorter.finish().unwrap());
    assert_eq!(conflict.unwrap().map(|conflict| conflict.row_count), Some(5));
}
