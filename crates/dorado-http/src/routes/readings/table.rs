//! The formats that have no room for a summary: CSV, Arrow and Parquet.
//!
//! They need their columns before their first row, so the whole table is built in memory. An
//! incomplete answer is then an error, and `Content-Length` reveals a transfer that was cut off.

use std::{
    io::{self, Write},
    sync::Arc,
};

use bytes::Bytes;
use dorado_node::{MemoryAccount, MemoryCharge, ScanEvent, ScanSummary, attach_guard};
use dorado_readings::limits::RowLimits;
use dorado_tables::export::{ExportFormat, Resources, create_limited_exporter};
use flate2::{Compression, write::GzEncoder};
use futures::{StreamExt, stream::BoxStream};

use super::formats::split_record;
use crate::{
    conversion::{acquire_table_permit, run_conversion},
    error::{ApiError, ErrorCode},
    request_memory::create_overload_error,
    routes::scan::convert_summary,
};

/// The limit of a table's rows, and that of its encoding before compression.
const MAX_TABLE_BYTES: usize = 32 << 20;

type Row = (String, Bytes);

/// A table, which takes over the charge of its rows.
struct ChargedOutput {
    bytes: Vec<u8>,
    charge: MemoryCharge,
    has_lacked_memory: bool,
}

impl Write for ChargedOutput {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if !self.charge.try_grow_to(self.bytes.len() + bytes.len()) {
            self.has_lacked_memory = true;
            return Err(io::ErrorKind::OutOfMemory.into());
        }
        self.bytes.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Returns the table of `rows`, which stays charged to `account` until it is dropped.
///
/// With the permit it never waits for memory, because the tables that wait for the permit may hold it all.
pub async fn encode_table(
    (rows, charge): (Vec<Row>, MemoryCharge),
    account: &Arc<MemoryAccount>,
    format: ExportFormat,
    limits: RowLimits,
    is_compressed: bool,
) -> Result<Bytes, ApiError> {
    let (permit, account) = (acquire_table_permit().await, account.clone());
    let export_rows = move || {
        let _permit = permit;
        let mut output = ChargedOutput { bytes: Vec::new(), charge, has_lacked_memory: false };
        let is_written = if is_compressed {
            let mut encoder = GzEncoder::new(&mut output, Compression::fast());
            write_rows(rows, format, limits, &mut encoder) && encoder.finish().is_ok()
        } else {
            write_rows(rows, format, limits, &mut output)
        };
        let ChargedOutput { mut bytes, mut charge, has_lacked_memory } = output;
        if has_lacked_memory {
            return Err(create_overload_error(&account));
        } else if !is_written {
            return Err(create_size_error());
        }
        bytes.shrink_to_fit();
        charge.shrink_to(bytes.len());
        Ok(attach_guard(bytes.into(), charge))
    };
    run_conversion(MAX_TABLE_BYTES, export_rows).await
}

pub async fn collect_rows(
    mut events: BoxStream<'static, ScanEvent>,
    account: &Arc<MemoryAccount>,
    keys_only: bool,
    allows_losses: bool,
) -> Result<(Vec<Row>, MemoryCharge), ApiError> {
    let (mut rows, mut byte_count) = (Vec::new(), 0);
    let mut charge = account.charge_bytes(0).await;
    loop {
        let records = match events.next().await.expect("an answer ends with its summary") {
            ScanEvent::Records(records) => records,
            ScanEvent::Summary(summary) => {
                return check_summary(summary, allows_losses).map(|()| (rows, charge));
            }
        };
        let row_lengths =
            records.iter().map(|row| size_of::<Row>() + row.key.len() + row.value.len());
        byte_count += row_lengths.sum::<usize>();
        if byte_count > MAX_TABLE_BYTES {
            return Err(create_size_error());
        }
        charge.grow_to(byte_count).await;
        // A copy releases the page, and its charge.
        let new_rows = records.into_iter().map(|record| split_record(record, keys_only));
        rows.extend(new_rows.map(|(key, value)| (key, Bytes::copy_from_slice(&value))));
    }
}

/// Fails if `summary` has something to report, for which a table has no room.
fn check_summary(summary: ScanSummary, allows_losses: bool) -> Result<(), ApiError> {
    if let Some(gap) = summary.missing.first() {
        return Err(ErrorCode::Unavailable.with_message(format!(
            "cannot read {:?}: {}; format=json returns the other rows",
            gap.interval, gap.reason
        )));
    }
    let summary = convert_summary(summary);
    let cause = match (summary.closed_losses.first(), summary.expired_before) {
        _ if allows_losses => return Ok(()),
        (Some(loss), _) => {
            format!("a loss that was closed at {} may have removed readings", loss.closed_at)
        }
        (None, Some(time)) => format!("readings before {time} may have expired"),
        (None, None) => return Ok(()),
    };
    Err(ErrorCode::Rejected.with_message(format!(
        "{cause}, and this format cannot say so: set allow_losses=true, or use format=json"
    )))
}

/// Returns false if the table exceeds its limit, or if `output` fails.
fn write_rows(
    rows: Vec<Row>,
    format: ExportFormat,
    limits: RowLimits,
    output: &mut (dyn Write + Send),
) -> bool {
    let resources = Resources::InMemory { max_bytes: MAX_TABLE_BYTES };
    let mut exporter = create_limited_exporter(format, limits, resources, output);
    (rows.into_iter().try_for_each(|(key, value)| exporter.add_record(key, value)))
        .and_then(|()| exporter.finish().map(drop))
        .is_ok()
}

fn create_size_error() -> ApiError {
    ErrorCode::InvalidParameter.with_message(format!(
        "a table in CSV, Arrow or Parquet has at most {MAX_TABLE_BYTES} bytes: select fewer readings, or \
         use format=json or `dorado readings --output FILE`"
    ))
}
