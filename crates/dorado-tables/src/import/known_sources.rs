//! Sources that the start of a file identifies, each with what its format defines.

use std::path::Path;

use dorado_readings::time::TimeFormat;
use jiff::tz::{Offset, TimeZone};

use super::{ImportOptions, source::read_text_start};

const MAX_SIGNATURE_LINE_COUNT: usize = 80;

pub struct KnownSource {
    pub name: &'static str,
    /// A line starts with one of these in any letter case, after [`normalize_line`].
    signatures: &'static [&'static str],
    time_pattern: Option<&'static str>,
    zone: SourceZone,
    /// Values of `--missing`, separated by spaces.
    missing_values: &'static str,
    /// Values of `--unit`, separated by spaces.
    units: &'static str,
    /// The rows from the signature to the end of the header, if their number is fixed.
    pub header_row_count: usize,
}

enum SourceZone {
    Unknown,
    Utc,
    /// The cell with this index, in the line below the signature, has the offset in seconds.
    OffsetCell(usize),
}

const DEFAULTS: KnownSource = KnownSource {
    name: "",
    signatures: &[],
    time_pattern: None,
    zone: SourceZone::Unknown,
    missing_values: "",
    units: "",
    header_row_count: 0,
};

const KNOWN_SOURCES: &[KnownSource] = &[
    KnownSource { name: "TOA5", signatures: &["TOA5"], header_row_count: 4, ..DEFAULTS },
    KnownSource {
        name: "NDBC",
        signatures: &[
            "#YY MM DD hh mm WDIR ",
            "YYYY MM DD hh mm WD WSPD ",
            "YYYY MM DD hh WD WSPD ",
            "YY MM DD hh WD WSPD ",
        ],
        zone: SourceZone::Utc,
        missing_values: "MM WDIR=999 WD=999 WSPD=99 GST=99 WVHT=99 DPD=99 APD=99 MWD=999 PRES=9999 \
                         BAR=9999 ATMP=999 WTMP=999 DEWP=999 VIS=99 TIDE=99",
        ..DEFAULTS
    },
    KnownSource {
        name: "PVGIS",
        signatures: &["time,P,G", "time,G(i),", "time,Gb(i),", "time(UTC),T2m,RH,G(h),"],
        zone: SourceZone::Utc,
        units: "P=W G(i)=W/m2 Gb(i)=W/m2 Gd(i)=W/m2 Gr(i)=W/m2 G(h)=W/m2 Gb(n)=W/m2 Gd(h)=W/m2 \
                IR(h)=W/m2 H_sun=deg T2m=degC RH=% WS10m=m/s WD10m=deg SP=Pa",
        time_pattern: Some("%Y%m%d:%H%M"),
        ..DEFAULTS
    },
    KnownSource {
        name: "Open-Meteo",
        signatures: &["latitude,longitude,elevation,utc_offset_seconds,timezone,"],
        zone: SourceZone::OffsetCell(3),
        ..DEFAULTS
    },
];

/// Returns the source of a file that starts with `text`, and the line below its signature.
pub fn identify_source(text: &str) -> Option<(&'static KnownSource, String)> {
    let lines = text.lines().take(MAX_SIGNATURE_LINE_COUNT).map(normalize_line);
    let lines = Vec::from_iter(lines.filter(|line| line.contains(char::is_alphanumeric)));
    lines.array_windows().find_map(|[line, next_line]| {
        let first_cell = next_line.split(',').next().unwrap_or_default();
        let source = KNOWN_SOURCES.iter().find(|source| {
            // A program that has respelled the times may also have changed their zone.
            source.signatures.iter().any(|signature| line.starts_with(&signature.to_lowercase()))
                && (source.time_pattern)
                    .is_none_or(|pattern| jiff::fmt::strtime::parse(pattern, first_cell).is_ok())
        })?;
        Some((source, next_line.clone()))
    })
}

/// Returns `line` in lower case, with commas as separators, single spaces, and no quotes.
fn normalize_line(line: &str) -> String {
    let line = line.to_lowercase().replace('"', "");
    let cells = line.split([',', ';', '\t']);
    Vec::from_iter(cells.map(|cell| Vec::from_iter(cell.split_whitespace()).join(" "))).join(",")
}

/// Returns `flags` with the definitions of the file's source. A flag takes precedence, except that
/// the source's zone counts as an offset in the file.
pub fn apply_known_source(
    path: &Path,
    flags: &ImportOptions,
) -> anyhow::Result<(Option<&'static KnownSource>, ImportOptions)> {
    let (text, mut options) = (read_text_start(path, flags)?, flags.clone());
    let Some((source, next_line)) =
        identify_source(&text).filter(|_| flags.column_names.is_empty())
    else {
        return Ok((None, options));
    };
    if let (Some(pattern), TimeFormat::Automatic) = (source.time_pattern, &flags.time.format) {
        options.time.format = TimeFormat::Pattern(pattern.into());
    }
    let offset = match source.zone {
        SourceZone::Unknown => None,
        SourceZone::Utc => Some(Offset::UTC),
        SourceZone::OffsetCell(index) => (next_line.split(',').nth(index))
            .and_then(|cell| Offset::from_seconds(cell.parse().ok()?).ok()),
    };
    options.time.time_zone = offset.map(TimeZone::fixed).or(options.time.time_zone);
    options.missing_values.extend(source.missing_values.split_whitespace().map(String::from));
    options.units.extend(list_pairs(source.units).map(|(name, unit)| (name.into(), unit.into())));
    Ok((Some(source), options))
}

impl KnownSource {
    /// Returns true if the source defines the column `name`, which a file of it may lack.
    pub fn defines_column(&self, name: &str) -> bool {
        list_pairs(self.units).chain(list_pairs(self.missing_values)).any(|pair| pair.0 == name)
    }
}

fn list_pairs(text: &str) -> impl Iterator<Item = (&str, &str)> {
    text.split_whitespace().filter_map(|pair| pair.split_once('='))
}
