//! The formats that have no room for a summary: CSV, Arrow and Parquet.
//!
//! They need their columns before their first row, so the whole table is built in memory. An
//! incomplete answer is then an error, and `Content-Length` reveals a transfer that was cut off.

use std::{io::Write, sync::Arc};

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
    routes::scan::convert_summary,
};

/// The limit of a table's rows, and that of its encoding before compression.
const MAX_TABLE_BYTES: usize = 32 << 20;

type Row = (String, Bytes);

/// Returns the table of `rows`, which stays charged to `account` until it is dropped.
pub async fn encode_table(
    (rows, row_charge): (Vec<Row>, MemoryCharge),
    account: &Arc<MemoryAccount>,
    format: ExportFormat,
    limits: RowLimits,
    is_compressed: bool,
) -> Result<Bytes, ApiError> {
    let permit = acquire_table_permit().await;
    let mut output_charge = account.charge_bytes(MAX_TABLE_BYTES).await;
    let export_rows = move || {
        let _guards = (permit, row_charge);
        let mut output = Vec::new();
        if is_compressed {
            let mut encoder = GzEncoder::new(&mut output, Compression::fast());
            write_rows(rows, format, limits, &mut encoder)?;
            encoder.finish().expect("writing to a Vec succeeds");
        } else {
            write_rows(rows, format, limits, &mut output)?;
        }
        output.shrink_to_fit();
        output_charge.shrink_to(output.len());
        Ok(attach_guard(output.into(), output_charge))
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

fn write_rows(
    rows: Vec<Row>,
    format: ExportFormat,
    limits: RowLimits,
    output: &mut (dyn Write + Send),
) -> Result<(), ApiError> {
    let resources = Resources::InMemory { max_bytes: MAX_TABLE_BYTES };
    let mut exporter = create_limited_exporter(format, limits, resources, output);
    (rows.into_iter().try_for_each(|(key, value)| exporter.add_record(key, value)))
        .and_then(|()| exporter.finish().map(drop))
        .map_err(|_| create_size_error())
}

/// An export into memory fails only for its size.
fn create_size_error() -> ApiError {
    ErrorCode::InvalidParameter.with_message(format!(
        "a table in CSV, Arrow or Parquet has at most {MAX_TABLE_BYTES} bytes: select fewer readings, or \
         use format=json or `dorado readings --output FILE`"
    ))
}
