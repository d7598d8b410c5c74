//! The station registry: one entry for each station, and a spatial index.
//!
//! The entry decides where a station is. The index has an empty value in the cell of each entry, and
//! may have others, which a search discards. An update keeps that true wherever it is interrupted:
//!
//! 1. It reads the entry or the base of its absence. A removal also reads the version of the index key.
//! 2. It writes the new index key.
//! 3. It replaces the entry, if that has not been written since. Otherwise it starts again.
//! 4. A removal deletes the index key, if that is unchanged. An update that has read the absence
//!    writes that key after step 1, so the delete fails or precedes it.
//!
//! A move keeps the old index key, because a search that has passed the new cell needs it.

mod batch;
mod search;

use std::time::Duration;

use axum::{Json, response::IntoResponse};
use bytes::Bytes;
use dorado_client::StationDetails;
use dorado_core::{Key, registry_key::format_registry_key};
use dorado_node::{Condition, Node, RequestError, Write, WriteRequest};
use dorado_readings::{check_station, region::Coordinates};
use serde::{Deserialize, Serialize};

pub use self::{
    batch::write_indexed_batch,
    search::{RegionParameters, parse_region, read_entries, search_region},
};
use crate::{
    error::{ApiError, ErrorCode},
    request::{ApiRequest, ApiResult},
    uri::create_parameter_error,
};

const ENTRY_SECTION: &str = "entry";
const ENTRY_VERSION: u32 = 1;
const MEMBER_NAMES: [&str; 4] = ["latitude", "longitude", "elevation", "name"];
const MAX_NAME_BYTES: usize = 256;
/// Parsing a value takes up to 50 times its length. The longest name has 1,536 bytes in JSON.
const MAX_ENTRY_BYTES: usize = 4 << 10;
/// An attempt fails only if another update of the station has succeeded, or a purge has ended its base.
const MAX_ATTEMPT_COUNT: usize = 32;

#[derive(Serialize, Deserialize)]
struct StoredEntry {
    version: u32,
    #[serde(flatten)]
    details: StationDetails,
}

/// Set a station's coordinates, elevation or name
#[utoipa::path(
    post, path = "/v1/registry", operation_id = "update_station",
    params(("station" = String, Query, description = "The station")),
    request_body(description = "The members to change", content = StationDetails),
    responses((status = 200, description = "The whole entry", body = StationDetails)),
)]
pub async fn handle_update(node: Node, mut request: ApiRequest) -> ApiResult {
    let station = parse_station(&request)?;
    let members: serde_json::Map<_, _> = request.read_json("a JSON object").await?;
    if let Some(name) = members.keys().find(|name| !MEMBER_NAMES.contains(&name.as_str())) {
        let message =
            format!("member {name:?} is unknown, expected one of: {}", MEMBER_NAMES.join(", "));
        return Err(ErrorCode::InvalidBody.with_message(message));
    }
    let update: StationDetails = serde_json::from_value(members.into())
        .map_err(|error| ErrorCode::InvalidBody.with_message(error.to_string()))?;
    let merge = |old: StationDetails| {
        Some(StationDetails {
            latitude: update.latitude.or(old.latitude),
            longitude: update.longitude.or(old.longitude),
            elevation: update.elevation.or(old.elevation),
            name: update.name.clone().or(old.name),
        })
    };
    let is_whole = matches!(
        update,
        StationDetails { latitude: Some(_), longitude: Some(_), elevation: Some(_), name: Some(_) }
    );
    Ok(Json(replace_entry(&node, &station, merge, is_whole, request.timeout).await?)
        .into_response())
}

/// Remove a station from the registry. Its readings stay.
#[utoipa::path(
    delete, path = "/v1/registry", operation_id = "remove_station",
    params(("station" = String, Query, description = "The station")),
    responses((status = 200, description = "The entry that it had", body = StationDetails)),
)]
pub async fn handle_remove(node: Node, request: ApiRequest) -> ApiResult {
    let station = parse_station(&request)?;
    Ok(Json(replace_entry(&node, &station, |_| None, true, request.timeout).await?).into_response())
}

fn parse_station(request: &ApiRequest) -> Result<String, ApiError> {
    let [station] = Vec::from_iter(request.query.list_texts("station"))[..] else {
        return Err(create_parameter_error("station", "must be given once"));
    };
    check_station(station)
        .map_err(|error| ErrorCode::InvalidParameter.with_message(error.to_string()))?;
    Ok(station.to_owned())
}

/// Returns the new entry, or the old one if `change` removes it. A change that `is_whole` keeps nothing of the old
/// one, so it also replaces an unavailable entry, which counts as empty.
async fn replace_entry(
    node: &Node,
    station: &str,
    change: impl Fn(StationDetails) -> Option<StationDetails>,
    is_whole: bool,
    timeout: Duration,
) -> Result<StationDetails, ApiError> {
    let mut has_written_index = false;
    let result =
        write_entry(node, station, change, is_whole, timeout, &mut has_written_index).await;
    // Every other code promises that nothing was written. Another update may rely on the index key.
    result.map_err(|error| match has_written_index {
        true => ApiError {
            retry_after_s: error.retry_after_s,
            ..ErrorCode::Unavailable.with_message(format!(
                "the station's index key was written, but its entry failed: {}",
                error.message
            ))
        },
        false => error,
    })
}

async fn write_entry(
    node: &Node,
    station: &str,
    change: impl Fn(StationDetails) -> Option<StationDetails>,
    is_whole: bool,
    timeout: Duration,
    has_written_index: &mut bool,
) -> Result<StationDetails, ApiError> {
    let key = Key::from(format_registry_key(ENTRY_SECTION, station));
    node.get_scope()?.check_write(&key)?;
    let write = |key: &Key, value, condition| {
        node.write(WriteRequest { write: Write { key: key.clone(), value }, condition }, timeout)
    };
    let find_index_key = |position| format_index_key(position, station);
    for _ in 0..MAX_ATTEMPT_COUNT {
        let (stored, is_unread) = match node.get(key.clone(), timeout).await {
            Err(RequestError::Unavailable(_)) if is_whole => (None, true),
            Err(RequestError::Unavailable(cause)) => {
                return Err(ErrorCode::Unavailable.with_message(format!(
                    "{cause}; if the entry stays unavailable, set all of {}",
                    MEMBER_NAMES.join(", ")
                )));
            }
            result => (result?, false),
        };
        let condition = match &stored {
            Some(record) => Condition::HasVersion(record.version),
            None => match node.read_bases(std::slice::from_ref(&key), timeout).await?[0] {
                base if !is_unread && base.entry.is_some_and(|entry| !entry.is_tombstone) => {
                    continue;
                }
                base => Condition::HasBase(base.version),
            },
        };
        let old =
            stored.as_ref().and_then(|record| decode_entry(&record.value)).unwrap_or_default();
        let new = change(old.clone());
        let new_position = new.as_ref().map(check_details).transpose();
        let new_position =
            new_position.map_err(|cause| ErrorCode::InvalidBody.with_message(cause))?;
        let new_index_key = new_position.flatten().map(find_index_key);
        let old_index = match find_position(&old).map(find_index_key) {
            Some(key) if new.is_none() => node.get(key, timeout).await.ok().flatten(),
            _ => None,
        };
        if let Some(index_key) = &new_index_key {
            write(index_key, Some(Bytes::new()), Condition::Always).await?;
            *has_written_index = true;
        }
        match write(&key, new.clone().map(encode_entry), condition).await {
            Err(RequestError::ConditionFailed { .. }) => continue,
            result => result?,
        };
        if let Some(index) = old_index {
            // A key that remains only costs each search of its cell one get.
            _ = write(&index.key, None, Condition::HasVersion(index.version)).await;
        }
        return Ok(new.unwrap_or(old));
    }
    Err(ErrorCode::Conflict.with_message(format!(
        "the entry of station {station:?} changed during each of {MAX_ATTEMPT_COUNT} attempts"
    )))
}

fn format_index_key(position: Coordinates, station: &str) -> Key {
    format_registry_key(&position.find_cell().to_string(), station).into()
}

/// Returns the position, if `details` has one.
fn check_details(details: &StationDetails) -> Result<Option<Coordinates>, String> {
    if let Some(byte_count) =
        details.name.as_ref().map(String::len).filter(|count| *count > MAX_NAME_BYTES)
    {
        return Err(format!("name has {byte_count} bytes, the limit is {MAX_NAME_BYTES}"));
    }
    match (details.latitude, details.longitude) {
        (Some(latitude), Some(longitude)) => Coordinates::new(latitude, longitude).map(Some),
        (None, None) => Ok(None),
        _ => Err("latitude and longitude require each other".into()),
    }
}

fn find_position(details: &StationDetails) -> Option<Coordinates> {
    check_details(details).ok().flatten()
}

fn encode_entry(details: StationDetails) -> Bytes {
    let entry = StoredEntry { version: ENTRY_VERSION, details };
    serde_json::to_vec(&entry).expect("a struct of numbers and text serializes").into()
}

/// Returns `None` for a value that no update has written. A put can store any.
fn decode_entry(value: &[u8]) -> Option<StationDetails> {
    if value.len() > MAX_ENTRY_BYTES {
        return None;
    }
    let StoredEntry { version, details } = serde_json::from_slice(value).ok()?;
    (version == ENTRY_VERSION && check_details(&details).is_ok()).then_some(details)
}
