//! `dorado stations`.

use std::{process::ExitCode, time::Duration};

use dorado_client::{Station, StationDetails, Timestamp};
use dorado_tables::export::escape_for_terminal;

use super::{
    Target,
    scan::{INCOMPLETE_EXIT_CODE, report_closed_losses, report_missing_intervals},
    selection::is_connection_error,
    station::RegionFlags,
};
use crate::{terminal::write_output, units::parse_long_duration};

/// The arguments of `stations`.
#[derive(Debug, clap::Args)]
pub struct StationsArguments {
    /// Print a JSON object on each line instead of a table
    #[arg(long)]
    json: bool,
    /// List only the stations whose last reading is older than this, such as 1h
    #[arg(long, value_name = "DURATION", value_parser = parse_long_duration)]
    silent: Option<Duration>,
    #[command(flatten)]
    region: RegionFlags,
    #[command(flatten)]
    target: Target,
}

/// Prints the stations, a page at a time.
pub async fn run_stations(arguments: StationsArguments) -> anyhow::Result<ExitCode> {
    let region = arguments.region.create_query()?;
    let client = arguments.target.connect().await?;
    // The name is last, as only its width varies.
    let format_row =
        |first: &str, last: &str, name: &str| format!("{first:24}  {last:24}  {name}\n");
    let mut text =
        if arguments.json { String::new() } else { format_row("first", "last", "station") };
    let (mut next_key, mut exit_code) = (Some(String::new()), ExitCode::SUCCESS);
    let cutoff_time = arguments.silent.map(|duration| Timestamp::now() - duration);
    // A station without a time has no reading, or is in the page's missing intervals.
    let is_selected = |station: &&Station| {
        let last_time = station.last_time.as_ref().and_then(|time| time.parse::<Timestamp>().ok());
        cutoff_time.is_none_or(|cutoff_time| last_time.is_some_and(|time| time < cutoff_time))
    };
    while let Some(start) = next_key {
        let page = match client.list_stations_in(&region, &start).await {
            Err(error) if is_connection_error(&error) => {
                eprintln!("list is incomplete: {error}");
                return Ok(ExitCode::from(INCOMPLETE_EXIT_CODE));
            }
            result => result?,
        };
        for row @ Station { station, first_time, last_time, details } in
            page.stations.iter().filter(is_selected)
        {
            let [first, last] = [first_time, last_time].map(|time| time.as_deref().unwrap_or("-"));
            text += &match arguments.json {
                true => serde_json::to_string(row)? + "\n",
                false => format_row(
                    first,
                    last,
                    &escape_for_terminal(&describe_station(station, details.as_ref())),
                ),
            };
        }
        let is_output_open = write_output(std::mem::take(&mut text).as_bytes())?;
        report_closed_losses(&page.closed_losses);
        if !page.complete {
            report_missing_intervals("list", &page.missing);
            exit_code = ExitCode::from(INCOMPLETE_EXIT_CODE);
        }
        next_key = page.next_key.filter(|_| is_output_open);
    }
    Ok(exit_code)
}

/// Returns `8812`, or `8812  (Garden, 52.56,13.09, 35 m)` if it is registered.
fn describe_station(station: &str, details: Option<&StationDetails>) -> String {
    let Some(StationDetails { latitude, longitude, elevation, name }) = details else {
        return station.to_owned();
    };
    let position = latitude.zip(*longitude).map(|(north, east)| format!("{north},{east}"));
    let parts = [name.clone(), position, elevation.map(|meters| format!("{meters} m"))];
    format!("{station}  ({})", Vec::from_iter(parts.into_iter().flatten()).join(", "))
}
