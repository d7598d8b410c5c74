//! The `dashboard` command.

use std::process::ExitCode;

use dorado_http::DASHBOARD_PATH;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

use super::Target;
use crate::terminal::write_output;

const ENCODED_CHARACTERS: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_');

/// Prints the address of the dashboard. The token is in the fragment, which a browser never sends.
pub async fn print_dashboard_address(target: Target) -> anyhow::Result<ExitCode> {
    let client = target.connect().await?;
    let token = utf8_percent_encode(client.get_token(), ENCODED_CHARACTERS);
    let address = format!("{}{DASHBOARD_PATH}#token={token}\n", client.get_url());
    write_output(address.as_bytes()).map(|_| ExitCode::SUCCESS)
}
