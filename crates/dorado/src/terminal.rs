//! What commands print, and what they ask their user.

use std::{
    io::{self, IsTerminal, Write},
    process::ExitCode,
};

use anyhow::Context;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;

use crate::create_usage_error;

/// Writes to standard output. Returns false if its reader has closed the pipe, as `head` does.
pub fn write_output(bytes: &[u8]) -> anyhow::Result<bool> {
    let mut output = io::stdout().lock();
    match output.write_all(bytes).and_then(|()| output.flush()) {
        Ok(()) => Ok(true),
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(false),
        Err(error) => Err(error).context("cannot write to standard output"),
    }
}

/// Prints the result of a command as indented JSON.
pub fn print_json(result: &impl Serialize) -> anyhow::Result<ExitCode> {
    write_output((serde_json::to_string_pretty(result)? + "\n").as_bytes())?;
    Ok(ExitCode::SUCCESS)
}

/// Prints one item of a list, and returns as [`write_output`] does.
pub fn print_json_line(item: &impl Serialize) -> anyhow::Result<bool> {
    write_output((serde_json::to_string(item)? + "\n").as_bytes())
}

/// Fails unless a user can answer a request for confirmation.
pub fn check_input_is_terminal() -> anyhow::Result<()> {
    match io::stdin().is_terminal() {
        true => Ok(()),
        false => Err(create_usage_error("standard input is not a terminal: pass --yes to confirm")),
    }
}

/// Prints `prompt` on standard error, and returns the next line without surrounding whitespace.
pub fn read_answer(prompt: &str) -> anyhow::Result<String> {
    eprint!("{prompt} ");
    let mut answer = String::new();
    io::stdin().read_line(&mut answer).context("cannot read standard input")?;
    Ok(answer.trim().to_owned())
}

/// Returns a bar on standard error, with an indicatif `template`, that is drawn only on a terminal
/// and disappears when dropped.
pub fn create_progress_bar(length: u64, template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    ProgressBar::new(length)
        .with_style(style.progress_chars("=> "))
        .with_finish(ProgressFinish::AndClear)
}
