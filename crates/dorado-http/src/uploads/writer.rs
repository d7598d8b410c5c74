//! Writes an uploaded reading once, however often it is attempted, and replaces no other reading.

use bytes::Bytes;
use dorado_client::{DEFAULT_TIMEOUT, Timestamp};
use dorado_core::{Key, ValueHash, reading_key::MAX_READINGS_PER_TIME, register::get_base};
use dorado_node::{Condition, Node, RequestError, Write, WriteBase, WriteRequest};
use dorado_readings::create_reading_key;
use futures::{FutureExt, future::join};
use serde::{Deserialize, Serialize};

use super::key_selection::{Attempt, MIN_COUNTER, UploadHistory, get_value_hash, select_key_index};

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

impl Upload {
    /// Returns the keys at which it may be stored.
    fn list_keys(&self) -> Vec<Key> {
        let create_key = |offset_ms| {
            let time = Timestamp::from_millisecond(self.unix_time_ms + offset_ms).ok()?;
            create_reading_key(&self.station, time).ok().map(Key::from)
        };
        (0..MAX_READINGS_PER_TIME).map_while(create_key).collect()
    }
}

/// Why an upload is not acknowledged.
#[derive(Clone, Debug, thiserror::Error)]
pub enum UploadError {
    #[error(transparent)]
    Request(#[from] RequestError),
    #[error("station has {MAX_READINGS_PER_TIME} other readings at this time; check its clock")]
    NoFreeKey,
    /// The field is the first free key, in milliseconds after the upload's time.
    #[error(
        "the reading may have been stored and deleted, so it is set aside; see `dorado doctor`"
    )]
    Undecided(usize),
    #[error("the upload waits until witnesses show that the spool is not from a backup")]
    Unconfirmed,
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
            UploadError::NoFreeKey | UploadError::Undecided(_) => true,
            UploadError::Unconfirmed | UploadError::Unrecorded(_) => false,
        }
    }
}

/// Writes at the upload's time, or at the first later millisecond that has no other reading.
///
/// A logger's archive record and its live packet can have the same second, and both are
/// acknowledged. A repeated upload finds its own bytes, and so is stored once. A write can take effect only
/// after a successful `record_attempt`, whose last argument is the `last_attempt` of the next call.
pub async fn write_upload<F: Future<Output = Result<(), UploadError>>>(
    node: &Node,
    upload: &Upload,
    history: UploadHistory,
    record_attempt: impl Fn(Attempt) -> F,
) -> Result<(), UploadError> {
    let node = node.authorize(&upload.token).map_err(RequestError::from)?;
    let keys = upload.list_keys();
    let value = Bytes::from(upload.value.clone());
    let value_hash = ValueHash::from_value(&value);
    let is_new = history.last_attempt.is_none() && !history.is_restored;
    // A competing write can take each key, and the first write can be for the wrong one.
    for write_index in 0..=keys.len() {
        let read_keys = async {
            let bases = node.read_bases(&keys, DEFAULT_TIMEOUT).await?;
            let key_index = select_key_index(&bases, value_hash, &history)?;
            Ok::<_, UploadError>((key_index, bases[key_index]))
        };
        let selection = read_keys.shared();
        let (key_index, condition) = match is_new {
            // The first key is nearly always free, so its write starts before the read has shown that.
            true if write_index == 0 && !keys.is_empty() => (0, Condition::IsAbsentOrEqual),
            true => (selection.clone().await?.0, Condition::IsAbsentOrEqual),
            // An earlier attempt may take effect, and be deleted, between the read and the write.
            false => {
                let (key_index, base) = selection.clone().await?;
                match get_value_hash(&base) {
                    Some(_) => (key_index, create_confirming_condition()),
                    None => (key_index, Condition::HasBase(base.version)),
                }
            }
        };
        let mut record_result = Ok(());
        let approve = {
            let (selection, record_result) = (selection.clone(), &mut record_result);
            let (history, record_attempt) = (&history, &record_attempt);
            move |min_counter| async move {
                let selected = selection.await.ok().filter(|(index, _)| *index == key_index);
                let Some((_, base)) = selected else { return false };
                let attempt = history.create_attempt(key_index, &base, min_counter);
                *record_result = record_attempt(attempt).await;
                record_result.is_ok()
            }
        };
        let write = Write { key: keys[key_index].clone(), value: Some(value.clone()) };
        let write = node.write_upload(WriteRequest { write, condition }, approve, DEFAULT_TIMEOUT);
        let (selected, result) = join(selection.clone(), write).await;
        let (_, base) = selected?;
        record_result?;
        let Some(receipt) = ignore_failed_condition(result)? else { continue };
        // Two peers choose different keys only if the lower one has had another value.
        let may_have_duplicate = (key_index > 0 || receipt.version.counter > MIN_COUNTER)
            && !upload.is_arrival_time
            && (get_value_hash(&base).is_none() || !is_new);
        if may_have_duplicate {
            remove_duplicates(&node, &keys, &value).await?;
        }
        return Ok(());
    }
    Err(RequestError::Unavailable("write refused: its keys have competing writes".into()).into())
}

/// With the base of an unwritten key, a write confirms the key's equal value and keeps its version.
fn create_confirming_condition() -> Condition {
    Condition::HasBase(get_base(None, &Default::default()))
}

fn ignore_failed_condition<T>(result: Result<T, RequestError>) -> Result<Option<T>, RequestError> {
    match result {
        Err(RequestError::ConditionFailed { .. }) => Ok(None),
        result => result.map(Some),
    }
}

/// Deletes the uploads of `value` at `keys` that follow its first copy.
///
/// No condition spans two keys. So a delete between the reads of two peers with one upload makes them write at
/// different keys. Each reads again after its write, and the later one sees both copies.
async fn remove_duplicates(node: &Node, keys: &[Key], value: &Bytes) -> Result<(), RequestError> {
    let bases = node.read_bases(keys, DEFAULT_TIMEOUT).await?;
    let value_hash = Some(ValueHash::from_value(value));
    let mut copies = keys.iter().zip(bases).filter(|(_, base)| get_value_hash(base) == value_hash);
    let Some((first_key, _)) = copies.next() else { return Ok(()) };
    for (key, base) in copies.filter(|(_, base)| base.entry.is_some_and(|entry| entry.is_upload()))
    {
        // The first copy may be unacknowledged, and have too few fragments.
        let write = Write { key: first_key.clone(), value: Some(value.clone()) };
        let request = WriteRequest { write, condition: create_confirming_condition() };
        let result = node.write_upload(request, async |_| true, DEFAULT_TIMEOUT).await;
        if ignore_failed_condition(result)?.is_none() {
            break;
        }
        let write = Write { key: key.clone(), value: None };
        let request = WriteRequest { write, condition: Condition::HasVersion(base.version) };
        ignore_failed_condition(node.write(request, DEFAULT_TIMEOUT).await)?;
    }
    Ok(())
}

/// Returns the milliseconds after the time of `upload` at which the network has no other reading. A key with
/// its value is first, and then `preferred_offset_ms`. Those after the upload's own keys are last, and unchecked.
pub async fn list_free_offsets(
    node: &Node,
    upload: &Upload,
    preferred_offset_ms: usize,
) -> Result<impl Iterator<Item = usize> + use<>, RequestError> {
    let bases = node.read_bases(&upload.list_keys(), DEFAULT_TIMEOUT).await?;
    let value_hash = ValueHash::from_value(upload.value.as_bytes());
    let is_free = |base: &WriteBase| get_value_hash(base).is_none_or(|hash| hash == value_hash);
    let mut offsets_ms = Vec::from_iter((0..bases.len()).filter(|index| is_free(&bases[*index])));
    offsets_ms.sort_by_key(|index| {
        (get_value_hash(&bases[*index]).is_none(), *index != preferred_offset_ms)
    });
    Ok(offsets_ms.into_iter().chain(bases.len()..))
}
