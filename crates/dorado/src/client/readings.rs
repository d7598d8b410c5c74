//! `dorado readings`: a question about one, several or all stations, which the peer answers.

use std::process::ExitCode;

use dorado_client::{Client, ReadingsQuery, Timestamp};
use dorado_readings::{limits::RowLimits, time::parse_time_zone};

use super::{
    bounds::{PeriodFlags, parse_station},
    follow::follow_readings,
    retry::retry_while_overloaded,
    scan::{Format, OutputFlags, export_records},
    selection::SelectedScan,
    station::RegionFlags,
};
use crate::create_usage_error;

/// The arguments of `readings`.
#[derive(Debug, clap::Args)]
pub struct ReadingsArguments {
    /// A station. Repeat it for several [default: all]
    #[arg(long = "station", value_name = "STATION", value_parser = parse_station)]
    stations: Vec<String>,
    #[command(flatten)]
    region: RegionFlags,
    #[command(flatten)]
    period: PeriodFlags,
    /// Only each station's last reading of the period
    #[arg(long, conflicts_with = "statistics")]
    latest: bool,
    /// Only these fields, by their stored or common names [default: all]
    #[arg(long = "field", value_name = "NAME", value_delimiter = ',')]
    fields: Vec<String>,
    /// Convert to these units, and give the fields their common names
    #[arg(long, value_parser = ["metric", "us"])]
    units: Option<String>,
    /// Return these statistics of each numeric field instead of the readings
    #[arg(long = "aggregate", value_name = "STATISTIC", value_delimiter = ',', requires = "every")]
    #[arg(value_parser = ["mean", "min", "max"])]
    statistics: Vec<String>,
    /// The period of one row of statistics
    #[arg(long, value_parser = ["hour", "day"], requires = "statistics")]
    every: Option<String>,
    /// The zone in which hours and days begin, such as Europe/Berlin [default: UTC]
    #[arg(long, value_name = "ZONE", requires = "statistics", allow_hyphen_values = true)]
    #[arg(value_parser = |text: &str| parse_time_zone(text).map(|_| text.to_owned()))]
    time_zone: Option<String>,
    /// Print JSON lines, and go on printing readings as they are stored
    #[arg(long, short, conflicts_with_all = ["statistics", "until", "output"])]
    follow: bool,
    #[command(flatten)]
    output: OutputFlags,
}

/// Writes the answer as a table.
pub async fn run_readings(arguments: ReadingsArguments) -> anyhow::Result<ExitCode> {
    let ReadingsArguments { stations, latest, fields, units, statistics, every, time_zone, .. } =
        arguments;
    let period = arguments.period.create_period(Timestamp::now())?;
    let query = ReadingsQuery {
        stations,
        region: arguments.region.create_query()?,
        since: period.since,
        until: period.until,
        latest,
        fields,
        units,
        statistics,
        every,
        time_zone,
        keys_only: false,
    };
    if arguments.follow {
        if arguments.output.format.is_some_and(|format| format != Format::Jsonl) {
            return Err(create_usage_error(
                "--follow requires --format jsonl, as later rows may have other columns",
            ));
        }
        return follow_readings(&arguments.output.target, ReadingsQuery { until: None, ..query })
            .await;
    }
    let start_scan = async |client: Client| {
        SelectedScan::from_response(retry_while_overloaded(|| client.query_readings(&query)).await)
    };
    let limits = RowLimits::for_question(!query.statistics.is_empty());
    export_records(&arguments.output, Format::Table, false, limits, start_scan).await
}
