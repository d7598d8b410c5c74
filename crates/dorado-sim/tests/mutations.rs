//! The mutations are exact source text, which an edit of the peer can silently outdate.

use std::process::Command;

#[test]
fn every_mutation_matches_the_source_and_names_an_existing_test() {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/mutate.py");
    let output = Command::new("python3").args([script, "--check"]).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}
