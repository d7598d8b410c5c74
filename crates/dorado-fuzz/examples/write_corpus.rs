//! Writes the seeds of every target to `<output_directory>/<target>/`, and libFuzzer's dictionary to
//! `<output_directory>/dictionary`.

use std::{fs, io, path::PathBuf};

fn main() -> io::Result<()> {
    let argument = std::env::args_os().nth(1);
    let output_directory = argument
        .map(PathBuf::from)
        .ok_or_else(|| io::Error::other("usage: write_corpus <output_directory>"))?;
    for target in dorado_fuzz::TARGETS {
        let directory = output_directory.join(target.name);
        fs::create_dir_all(&directory)?;
        for (index, seed) in (target.build_seeds)().iter().enumerate() {
            fs::write(directory.join(format!("seed-{index}")), seed)?;
        }
    }
    let format_word = |word: &&str| format!("\"{}\"\n", word.as_bytes().escape_ascii());
    fs::write(
        output_directory.join("dictionary"),
        String::from_iter(dorado_fuzz::DICTIONARY.iter().map(format_word)),
    )
}
