//! The `dorado` command.

fn main() -> std::process::ExitCode {
    dorado::run_command_line()
}
