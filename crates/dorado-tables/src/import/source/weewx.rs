//! The table `archive` of WeeWX's SQLite database. Each row names its unit system in `usUnits`.

use std::{fs, path::Path};

use anyhow::{Context, bail, ensure};
use dorado_readings::{Label, Value};
use jiff::Timestamp;
use rusqlite::{Connection, OpenFlags, ffi::SQLITE_READONLY_ROLLBACK, types::Value as SqlValue};

use super::{Cell, RowSink};
use crate::import::row_units::{UNIT_SYSTEMS, find_weewx_units};

/// WeeWX cannot commit during a query, so each one reads only this many rows.
const BATCH_ROW_COUNT: usize = 1000;

pub fn read_rows(path: &Path, sink: &mut dyn RowSink) -> anyhow::Result<()> {
    let connection = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
    let error = connection.execute_batch("PRAGMA schema_version").err();
    let code = error.and_then(|error| Some(error.sqlite_error()?.extended_code.get()));
    if code != Some(SQLITE_READONLY_ROLLBACK) {
        return read_archive(&connection, sink);
    }
    // An import changes no input, so SQLite rolls the interrupted transaction back in a copy.
    let directory = tempfile::tempdir()?;
    let copy_path = directory.path().join("copy");
    copy_with_journal(&path.canonicalize()?, &copy_path)
        .context("cannot copy the SQLite file and its rollback journal to TMPDIR")?;
    read_archive(&Connection::open(copy_path)?, sink)
}

/// Unlike `fs::copy`, it does not make the copy of a read-only file read-only.
fn copy_with_journal(source: &Path, target: &Path) -> anyhow::Result<()> {
    let [source_journal, target_journal] = [source, target].map(|path| {
        let mut name = path.as_os_str().to_owned();
        name.push("-journal");
        name
    });
    let journal = fs::read(&source_journal)?;
    std::io::copy(&mut fs::File::open(source)?, &mut fs::File::create(target)?)?;
    ensure!(
        fs::read(&source_journal).is_ok_and(|later| later == journal),
        "another program has changed them: run the import again"
    );
    Ok(fs::write(target_journal, journal)?)
}

fn read_archive(connection: &Connection, sink: &mut dyn RowSink) -> anyhow::Result<()> {
    let query = format!(
        "SELECT rowid, dateTime, usUnits, * FROM archive WHERE rowid > ? ORDER BY rowid \
         LIMIT {BATCH_ROW_COUNT}"
    );
    let mut statement =
        connection.prepare(&query).context("cannot read the SQLite file as a WeeWX archive")?;
    let column_count = statement.column_count();
    // A column has a header for each of its units, as the system may change between rows.
    let mut headers = vec!["dateTime".to_owned()];
    let mut fields = Vec::new();
    for (index, name) in (3..).zip(read_column_names(connection)?.iter().map(String::as_str)) {
        if !["dateTime", "usUnits"].contains(&name) {
            let header_indices = find_weewx_units(name).map(|unit| {
                let header = Label::new(name, unit).to_string();
                if headers.last() != Some(&header) {
                    headers.push(header);
                }
                headers.len() - 1
            });
            fields.push((index, header_indices));
        }
    }
    sink.set_headers(&headers)?;
    let (mut last_row_id, mut number) = (i64::MIN, 0);
    loop {
        let rows: Vec<Vec<SqlValue>> = statement
            .query_map([last_row_id], |row| (0..column_count).map(|at| row.get(at)).collect())?
            .collect::<Result<_, _>>()?;
        if rows.is_empty() {
            return Ok(());
        }
        for row in &rows {
            number += 1;
            // SQLite does not check the order of a damaged table, whose batches would repeat or omit rows.
            last_row_id = match row[0] {
                SqlValue::Integer(row_id) if row_id > last_row_id => row_id,
                _ => bail!(
                    "SQLite file is damaged: row {number} does not follow rowid {last_row_id}"
                ),
            };
            let Some(system) = UNIT_SYSTEMS.iter().position(|id| row[2] == SqlValue::Integer(*id))
            else {
                let cell = convert_value(&row[2]);
                let reason = format!("usUnits is {:?}, expected 1, 16 or 17", cell.get_text());
                sink.reject_row(number, reason)?;
                continue;
            };
            let seconds = convert_value(&row[1]).get_text().parse().ok();
            let Some(time) = seconds.and_then(|seconds| Timestamp::from_second(seconds).ok())
            else {
                sink.reject_row(number, "dateTime is not a Unix time in whole seconds".into())?;
                continue;
            };
            let mut cells = vec![Cell::Missing; headers.len()];
            cells[0] = Cell::Typed(Value::Text(time.to_string().into()));
            for (index, header_indices) in &fields {
                cells[header_indices[system]] = convert_value(&row[*index]);
            }
            sink.accept_row(number, &cells)?;
        }
    }
}

/// Returns the names of the columns of `*`. The statement's own method panics on one that is not UTF-8.
fn read_column_names(connection: &Connection) -> anyhow::Result<Vec<String>> {
    let mut statement =
        connection.prepare("SELECT name FROM pragma_table_xinfo('archive') WHERE hidden != 1")?;
    let names = statement.query_map([], |row| row.get(0))?.collect::<Result<_, _>>();
    names.context("a column of the table archive has a name that is not UTF-8")
}

fn convert_value(value: &SqlValue) -> Cell<'_> {
    let value = match value {
        SqlValue::Null => None,
        SqlValue::Integer(number) => Some(Value::from_text(&number.to_string(), true).into_owned()),
        SqlValue::Real(number) => Value::from_f64(*number),
        SqlValue::Text(text) => Some(Value::Text(text.into())),
        SqlValue::Blob(bytes) => {
            Some(Value::Text(base64_simd::STANDARD.encode_to_string(bytes).into()))
        }
    };
    value.map_or(Cell::Missing, Cell::Typed)
}
