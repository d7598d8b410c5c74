//! The flags of `dorado import`.

use std::path::PathBuf;

use anyhow::{Context, bail};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use dorado_readings::time::{DateOrder, TimeFormat, TimeOptions, parse_time_zone};
use dorado_tables::import::{
    DecimalMark, Encoding, FileKind, HourFraction, ImportOptions, MarkedRows, Parentheses,
    RepeatedHour,
};
use jiff::tz::TimeZone;

use crate::client::{Target, bounds::parse_station};

const DATE_ORDERS: &[(&str, DateOrder)] =
    &[("dmy", DateOrder::Dmy), ("mdy", DateOrder::Mdy), ("ymd", DateOrder::Ymd)];
const REPEATED_HOURS: &[(&str, RepeatedHour)] = &[
    ("earlier", RepeatedHour::Earlier),
    ("later", RepeatedHour::Later),
    ("file-order", RepeatedHour::FileOrder),
];
const HOUR_FRACTIONS: &[(&str, HourFraction)] =
    &[("decimal", HourFraction::Decimal), ("minutes", HourFraction::Minutes)];
const PARENTHESES: &[(&str, Parentheses)] =
    &[("negative", Parentheses::Negative), ("text", Parentheses::Text)];
const FILE_KINDS: &[(&str, FileKind)] = &[("export", FileKind::Export), ("other", FileKind::Other)];
const MARKED_ROWS: &[(&str, MarkedRows)] =
    &[("comment", MarkedRows::Comment), ("data", MarkedRows::Data)];

/// The arguments of `import`.
#[derive(Debug, clap::Args)]
pub struct ImportArguments {
    /// CSV, JSON Lines or Parquet files. CSV and JSON Lines may be compressed
    #[arg(value_name = "FILE", required = true)]
    pub files: Vec<PathBuf>,
    /// Replace a stored value that differs from the row, instead of rejecting the row
    #[arg(long)]
    pub overwrite: bool,
    /// Replace a stored value that has too few fragments to be read, even if it may differ from the row
    #[arg(long)]
    pub overwrite_unavailable: bool,
    /// Check every row, also against the store, and write nothing
    #[arg(long)]
    pub dry_run: bool,
    /// List the rejected and repeated rows in FILE, as JSON lines [default: a temporary file, if
    /// there are more than 10]
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
    #[command(flatten)]
    pub target: Target,
    #[command(flatten)]
    pub file_flags: FileFlags,
}

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "What a file may not say")]
pub struct FileFlags {
    /// The station of every row
    #[arg(long, value_parser = parse_station, conflicts_with = "station_column")]
    station: Option<String>,
    /// The column that has the station
    #[arg(long, value_name = "NAME")]
    station_column: Option<String>,
    /// The column that has the time, or several, as in `date,time` or `year,month,day,hour`
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    time_column: Vec<String>,
    /// The zone of times without an offset: UTC, a name such as Europe/Berlin, +01:00 or UTC+1
    #[arg(long, alias = "timezone", value_name = "ZONE", allow_hyphen_values = true)]
    #[arg(value_parser = parse_time_zone)]
    time_zone: Option<TimeZone>,
    /// The order of a date such as 07/01/27
    #[arg(long, value_name = "ORDER", value_parser = create_choice_parser(DATE_ORDERS))]
    date_order: Option<DateOrder>,
    /// unix, unix-ms, spreadsheet, or a strptime pattern such as %Y%m%d%H
    #[arg(long, value_name = "FORMAT", value_parser = parse_time_format)]
    time_format: Option<TimeFormat>,
    /// Whether the hour 15.25 is 15:15 (decimal) or 15:25 (minutes)
    #[arg(long, value_name = "CHOICE", value_parser = create_choice_parser(HOUR_FRACTIONS))]
    #[arg(conflicts_with = "time_format")]
    hour_fraction: Option<HourFraction>,
    /// Which instant a local time means when the clocks were set back
    #[arg(long, value_name = "CHOICE", value_parser = create_choice_parser(REPEATED_HOURS))]
    repeated_hour: Option<RepeatedHour>,
    /// The names of the first columns of a CSV file that has no header
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    columns: Vec<String>,
    /// Columns that are not imported
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    ignore_column: Vec<String>,
    /// The units of columns, as in `outTemp=degC,barometer=hPa`
    #[arg(long, value_name = "NAME=UNIT", value_delimiter = ',', value_parser = parse_unit)]
    unit: Vec<(String, String)>,
    /// A further spelling of a missing value, in every column or in one. May be repeated
    #[arg(long, value_name = "[NAME=]TEXT", allow_hyphen_values = true)]
    missing: Vec<String>,
    /// A number such as -999 that is a measurement, in every column or in one. May be repeated
    #[arg(long, value_name = "[NAME=]NUMBER", allow_hyphen_values = true)]
    not_missing: Vec<String>,
    /// Whether (1.5) is -1.5, or text
    #[arg(long, value_name = "CHOICE", value_parser = create_choice_parser(PARENTHESES))]
    parentheses: Option<Parentheses>,
    /// The separator of a CSV file: one ASCII character, `tab`, or `space` for aligned columns
    #[arg(long, value_name = "CHARACTER", value_parser = parse_separator)]
    separator: Option<u8>,
    /// The decimal mark of a CSV file or of one column: point or comma, as in `comma,rain=point`
    #[arg(long, value_name = "[NAME=]MARK", value_delimiter = ',')]
    #[arg(value_parser = parse_decimal_mark)]
    decimal_mark: Vec<(Option<String>, DecimalMark)>,
    /// The encoding of a file without a byte order mark, such as windows-1252 [default: utf-8]
    #[arg(long, value_name = "NAME", value_parser = parse_encoding)]
    encoding: Option<&'static Encoding>,
    /// Take the columns that a CSV row lacks at its end as missing values
    #[arg(long)]
    allow_short_rows: bool,
    /// Whether a text file is an export of `dorado scan`, which is restored as it is, or another file
    #[arg(long, value_name = "CHOICE", value_parser = create_choice_parser(FILE_KINDS))]
    file_kind: Option<FileKind>,
    /// Whether a CSV row that has a time and starts like `#4` is a comment, or data
    #[arg(long, value_name = "CHOICE", value_parser = create_choice_parser(MARKED_ROWS))]
    marked_rows: Option<MarkedRows>,
}

impl From<FileFlags> for ImportOptions {
    fn from(flags: FileFlags) -> ImportOptions {
        ImportOptions {
            station: flags.station,
            station_column: flags.station_column,
            time_columns: flags.time_column,
            time: TimeOptions {
                format: flags.time_format.unwrap_or_default(),
                date_order: flags.date_order,
                time_zone: flags.time_zone,
                zone_label: None,
            },
            repeated_hour: flags.repeated_hour,
            hour_fraction: flags.hour_fraction,
            column_names: flags.columns,
            ignored_columns: flags.ignore_column,
            units: flags.unit,
            missing_values: flags.missing,
            valid_numbers: flags.not_missing,
            parentheses: flags.parentheses,
            separator: flags.separator,
            decimal_mark: (flags.decimal_mark.iter().rev())
                .find_map(|(name, mark)| name.is_none().then_some(*mark)),
            column_decimal_marks: (flags.decimal_mark.into_iter().rev())
                .filter_map(|(name, mark)| Some((name?, mark)))
                .collect(),
            encoding: flags.encoding,
            allows_short_rows: flags.allow_short_rows,
            file_kind: flags.file_kind,
            marked_rows: flags.marked_rows,
        }
    }
}

fn create_choice_parser<T: Copy + Send + Sync>(
    choices: &'static [(&'static str, T)],
) -> impl TypedValueParser<Value = T> {
    PossibleValuesParser::new(choices.iter().map(|(name, _)| *name)).map(|name| {
        choices.iter().find(|(other, _)| *other == name).expect("clap has checked the name").1
    })
}

fn parse_time_format(text: &str) -> anyhow::Result<TimeFormat> {
    Ok(match text {
        "unix" => TimeFormat::UnixSeconds,
        "unix-ms" => TimeFormat::UnixMilliseconds,
        "spreadsheet" => TimeFormat::SpreadsheetDays,
        _ if text.contains('%') => TimeFormat::Pattern(text.into()),
        _ => bail!("expected unix, unix-ms, spreadsheet or a pattern with %"),
    })
}

fn parse_unit(text: &str) -> anyhow::Result<(String, String)> {
    let (name, unit) = text.rsplit_once('=').context("expected NAME=UNIT")?;
    Ok((name.into(), unit.into()))
}

fn parse_decimal_mark(text: &str) -> anyhow::Result<(Option<String>, DecimalMark)> {
    let (name, mark) =
        text.rsplit_once('=').map_or((None, text), |(name, mark)| (Some(name.into()), mark));
    match mark {
        "point" => Ok((name, DecimalMark::Point)),
        "comma" => Ok((name, DecimalMark::Comma)),
        _ => bail!("expected point, comma, NAME=point or NAME=comma"),
    }
}

fn parse_separator(text: &str) -> anyhow::Result<u8> {
    match text.as_bytes() {
        b"tab" | b"\\t" => Ok(b'\t'),
        b"space" => Ok(b' '),
        [separator] => Ok(*separator),
        _ => bail!("expected one ASCII character, `tab` or `space`"),
    }
}

fn parse_encoding(name: &str) -> anyhow::Result<&'static Encoding> {
    Encoding::for_label_no_replacement(name.as_bytes()).context("no encoding has this name")
}
