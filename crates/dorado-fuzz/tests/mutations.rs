//! Runs every target on its seeds and on seeded mutations of them.

#![cfg(test)]

use std::panic::catch_unwind;

use dorado_fuzz::{DICTIONARY, TARGETS, find_target};
use dorado_sim::Random;

/// Varints and fixed-width integers at the limits of their types.
const BOUNDARY_VALUES: &[&[u8]] = &[
    b"\0",
    b"\x7f",
    b"\xff\xff\x03",
    b"\xff\xff\xff\xff",
    b"\xff\xff\xff\xff\x0f",
    b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01",
];

fn mutate_input(input: &mut Vec<u8>, seeds: &[Vec<u8>], random: &mut Random) {
    let start = random.generate_below(input.len());
    let (removed_length, replacement) = match random.generate_below(8) {
        0 | 1 => (1, vec![input.get(start).unwrap_or(&0) ^ (1 << random.generate_below(8))]),
        2 | 3 => (1, vec![random.generate_u64() as u8]),
        4 => (1, random.choose_item(BOUNDARY_VALUES).to_vec()),
        5 => (random.generate_in(1..=16), Vec::new()),
        6 => (0, random.generate_u64().to_le_bytes()[..random.generate_in(1..=8)].to_vec()),
        _ => {
            let mut other = random.choose_item(seeds);
            (input.len(), other.split_off(random.generate_below(other.len())))
        }
    };
    input.splice(start..input.len().min(start + removed_length), replacement);
}

fn run_target(name: &str, mutation_count: usize) {
    let target = find_target(name).unwrap();
    let check_input = |input: &[u8]| {
        catch_unwind(|| (target.check_input)(input))
            .unwrap_or_else(|_| panic!("{name} failed on b\"{}\"", input.escape_ascii()))
    };
    let seeds = (target.build_seeds)();
    let accepted_seed_count = seeds.iter().filter(|seed| check_input(seed)).count();
    let mut random = Random::from_seed(1);
    let mut accepted_count = 0;
    for _ in 0..mutation_count {
        let mut input = random.choose_item(&seeds);
        for _ in 0..random.generate_in(1..=3) {
            mutate_input(&mut input, &seeds, &mut random);
        }
        accepted_count += usize::from(check_input(&input));
    }
    println!("{name}: accepted {accepted_seed_count} of {} seeds", seeds.len());
    println!("{name}: accepted {accepted_count} of {mutation_count} mutations");
    assert!(accepted_seed_count > 0, "{name} accepts none of its seeds");
    assert!((1..mutation_count).contains(&accepted_count), "{name} accepts all or no mutations");
}

macro_rules! define_tests {
    ($($name:ident: $mutation_count:expr,)*) => {
        $(
            #[test]
            fn $name() {
                run_target(stringify!($name), $mutation_count);
            }
        )*

        #[test]
        fn every_target_has_a_test() {
            let names: Vec<_> = TARGETS.iter().map(|target| target.name).collect();
            assert_eq!(names, [$(stringify!($name)),*]);
        }
    };
}

define_tests! {
    rows: 20_000,
    pages: 10_000,
    frames: 5_000,
    identity: 1_000,
    peer_requests: 1_000,
    peer_responses: 200,
    store_damage: 500,
    store_format: 500,
    api_request: 1_000,
    api_session: 30,
    api_response: 1_000,
    transport_messages: 5_000,
    peer_records: 300,
    codes: 1_000,
    texts: 3_000,
    local_files: 1_000,
    import_text: 1_000,
    import_binary: 500,
    exports: 300,
    api_parameters: 500,
    upload_request: 1_000,
    stored_readings: 30,
}

/// Replaces the first number of each parameter, and also its whole value.
#[test]
fn every_parameter_takes_every_word_of_the_dictionary() {
    let target = find_target("api_parameters").unwrap();
    for seed in (target.build_seeds)() {
        let text = str::from_utf8(&seed[1..]).unwrap();
        let value = text.trim().lines().next_back().unwrap();
        let number = value.split(|character: char| !character.is_ascii_digit()).next().unwrap();
        let mut parts = vec![value, number];
        parts.dedup();
        for part in parts.into_iter().filter(|part| !part.is_empty()) {
            for word in DICTIONARY {
                let input = [&seed[..1], text.replacen(part, word, 1).as_bytes()].concat();
                catch_unwind(|| (target.check_input)(&input))
                    .unwrap_or_else(|_| panic!("failed on b\"{}\"", input.escape_ascii()));
            }
        }
    }
}
