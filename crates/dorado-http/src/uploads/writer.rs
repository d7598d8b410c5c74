//! Writes an uploaded reading once, however often it is attempted, and replaces no other reading.

use bytes::Bytes;
use dorado_client::{DEFAULT_TIMEOUT, Timestamp};
use dorado_core::{Key, ValueHash};
use dorado_node::{Condition, Node, RequestError, Write, WriteBase, WriteRequest};
use dorado_readings::create_reading_key;
use serde::{Deserialize, Serialize};

/// Different readings that one station may upload with one time.
const MAX_READINGS_PER_TIME: i64 = 8;

/// An upload, whose time was fixed when it arrived. It has no `Debug`, as `token` is secret.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Upload {
    pub station: String,
    pub token: String,
    pub unix_time_ms: i64,
    /// True if the console sent no time, so that `unix_time_ms` is that of the arrival.
    pub is_arrival_time: bool,
    /// The stored form of the reading.
    pub value: String,
}

/// A write that may have been sent, and so may have taken effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt {
    /// The milliseconds from the upload's time to that of the key.
    pub key_index: usize,
    /// The formatted version of the tombstone that the key had before the write. Any other tombstone
    /// is from a later delete.
    pub tombstone: Option<String>,
}

/// Why an upload is not acknowledged.
#[derive(Clone, Debug, thiserror::Error)]
pub enum UploadError {
    #[error(transparent)]
    Request(#[from] RequestError),
    #[error("station has {MAX_READINGS_PER_TIME} other readings at this time; check its clock")]
    NoFreeKey,
    #[error("the reading's key was deleted after an earlier attempt to write it")]
    Deleted,
    #[error("the upload waits until the spool can record its write: {0}")]
    Unrecorded(String),
}

impl UploadError {
    /// Returns true if no later attempt can succeed. Back-pressure and a full network are not final.
    pub fn is_final(&self) -> bool {
        use RequestError::{Forbidden, InvalidKey, Rejected, ValueTooLarge};
        match self {
            UploadError::Request(error) => {
                matches!(error, InvalidKey(_) | ValueTooLarge(_) | Forbidden(_) | Rejected(_))
            }
            UploadError::NoFreeKey | UploadError::Deleted => true,
            UploadError::Unrecorded(_) => false,
        }
    }
}

/// Writes at the upload's time, or at the first later millisecond that has no other reading.
///
/// A logger's archive record and its live packet can have the same second, and both are
/// acknowledged. A repeated upload finds its own bytes, and so is stored once. Each write follows
/// a successful `record_attempt`, whose last argument is the `last_attempt` of the next call.
pub async fn write_upload<F: Future<Output = Result<(), UploadError>>>(
    node: &Node,
    upload: &Upload,
    last_attempt: Option<Attempt>,
    record_attempt: impl Fn(Attempt) -> F,
) -> Result<(), UploadError> {
    let node = node.authorize(&upload.token).map_err(RequestError::from)?;
    let create_key = |offset_ms| {
        let time = Timestamp::from_millisecond(upload.unix_time_ms + offset_ms).ok()?;
        create_reading_key(&upload.station, time).ok().map(Key::from)
    };
    let keys: Vec<_> = (0..MAX_READINGS_PER_TIME).map_while(create_key).collect();
    let value = Bytes::from(upload.value.clone());
    let read_keys = async || {
        let bases = node.read_bases(&keys, DEFAULT_TIMEOUT).await?;
        let value_hash = ValueHash::from_value(&value);
        Ok::<_, UploadError>((order_key_indexes(&bases, value_hash, last_attempt.as_ref())?, bases))
    };
    let record_index = |key_index, bases: &[WriteBase]| {
        record_attempt(Attempt { key_index, tombstone: format_tombstone(&bases[key_index]) })
    };
    // The first key is nearly always free, so its write starts before the read has shown that.
    let mut read_result = None;
    if let (None, Some(key)) = (&last_attempt, keys.first()) {
        let approval = async {
            let result = read_result.insert(read_keys().await);
            match result {
                Ok((indexes, bases)) if indexes.first() == Some(&0) => {
                    if let Err(error) = record_index(indexes.remove(0), bases).await {
                        *result = Err(error);
                    }
                    result.is_ok()
                }
                _ => false,
            }
        };
        let write = node.write_unless_occupied_if(key.clone(), &value, approval, DEFAULT_TIMEOUT);
        if write.await? == Some(true) {
            return Ok(());
        }
    }
    let (key_indexes, bases) = match read_result {
        Some(result) => result?,
        None => read_keys().await?,
    };
    for key_index in key_indexes {
        record_index(key_index, &bases).await?;
        let key = keys[key_index].clone();
        let is_written = match last_attempt {
            None => node.write_unless_occupied(key, &value, DEFAULT_TIMEOUT).await?,
            Some(_) => repeat_write(&node, key, &value, bases[key_index]).await?,
        };
        if is_written {
            return Ok(());
        }
    }
    Err(UploadError::NoFreeKey)
}

/// Writes after an attempt with an unknown outcome, if `key` still has `base` or already has `value`.
/// Returns false if it has another value. After a delete it fails, and the next attempt reads `key` again.
async fn repeat_write(
    node: &Node,
    key: Key,
    value: &Bytes,
    base: WriteBase,
) -> Result<bool, RequestError> {
    let write = Write { key, value: Some(value.clone()) };
    let request = WriteRequest { write, condition: Condition::HasBase(base.version) };
    match node.write(request, DEFAULT_TIMEOUT).await {
        Err(RequestError::ConditionFailed { current: Some(_) }) => Ok(false),
        result => result.map(|_| true),
    }
}

fn format_tombstone(base: &WriteBase) -> Option<String> {
    base.entry.filter(|entry| entry.is_tombstone).map(|entry| entry.version.to_string())
}

/// Returns the indexes of the `bases` without another value, in the order in which to write them.
fn order_key_indexes(
    bases: &[WriteBase],
    value_hash: ValueHash,
    last_attempt: Option<&Attempt>,
) -> Result<Vec<usize>, UploadError> {
    if let Some(attempt) = last_attempt
        && let Some(tombstone) = bases.get(attempt.key_index).and_then(format_tombstone)
        && Some(tombstone) != attempt.tombstone
    {
        return Err(UploadError::Deleted);
    }
    let get_hash = |index: usize| {
        bases[index].entry.filter(|entry| !entry.is_tombstone).map(|entry| entry.value_hash)
    };
    let mut indexes: Vec<_> = (0..bases.len()).collect();
    indexes.retain(|index| get_hash(*index).is_none_or(|hash| hash == value_hash));
    // A delete may have freed an earlier key than the one that has this reading, or at which
    // `last_attempt` can still take effect.
    let attempted_index = last_attempt.map(|attempt| attempt.key_index);
    indexes.sort_by_key(|index| (get_hash(*index).is_none(), Some(*index) != attempted_index));
    Ok(indexes)
}

#[cfg(test)]
mod tests {
    use dorado_core::{Entry, Version, WriteId};

    use super::*;

    const VERSION: Version = Version { counter: 2, write_id: WriteId(7) };

    /// Orders keys that are absent (`-`), deleted (`x`) or have a value, for the value `a`.
    fn order_keys(states: &str, last_attempt: Option<Attempt>) -> Option<Vec<usize>> {
        let create_base = |state: u8| {
            let entry = Entry::new(VERSION, Some(&[state][..]).filter(|_| state != b'x'));
            WriteBase { version: VERSION, entry: Some(entry).filter(|_| state != b'-') }
        };
        let bases: Vec<_> = states.bytes().map(create_base).collect();
        order_key_indexes(&bases, ValueHash::from_value(b"a"), last_attempt.as_ref()).ok()
    }

    #[test]
    fn key_with_the_value_comes_first_and_then_that_of_the_last_attempt() {
        let attempt = Some(Attempt { key_index: 2, tombstone: None });
        assert_eq!(order_keys("xb--", None).unwrap(), [0, 2, 3]);
        assert_eq!(order_keys("xb--", attempt.clone()).unwrap(), [2, 0, 3]);
        assert_eq!(order_keys("xb-a", attempt).unwrap(), [3, 2, 0]);
    }

    #[test]
    fn only_a_tombstone_from_before_the_last_attempt_is_replaced() {
        let create_attempt = |tombstone| Some(Attempt { key_index: 0, tombstone });
        assert_eq!(order_keys("x-", create_attempt(Some(VERSION.to_string()))).unwrap(), [0, 1]);
        assert_eq!(order_keys("x-", create_attempt(Some("0".repeat(32)))), None);
        assert_eq!(order_keys("x-", create_attempt(None)), None);
    }
}
