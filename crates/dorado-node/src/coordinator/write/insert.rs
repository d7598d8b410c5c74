//! Puts a value unless its key has another, as an upload does.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use dorado_core::{Entry, Key, ValueHash, guard::has_base};

use super::{PendingWrite, guard::Guard};
use crate::{
    RequestError, Write, WriteBase, WriteRequest,
    coordinator::{Coordinator, credentials::Authority},
};

/// Attempts to write one key while other writes compete for it.
const MAX_ATTEMPTS_PER_KEY: u32 = 8;

impl Coordinator {
    /// Returns true once `value` is acknowledged at `key`, or false if the key has another value.
    ///
    /// An equal value is written again, because its write may not have been acknowledged. It fails if
    /// an attempt may have been read and then replaced, because a further one would take effect again.
    /// It also fails if a put with a higher ballot may replace an attempt that has committed.
    pub async fn write_unless_occupied(
        self: &Arc<Self>,
        key: Key,
        value: &Bytes,
        authority: &Arc<Authority>,
        timeout: Duration,
    ) -> Result<bool, RequestError> {
        let value_hash = ValueHash::from_value(value);
        // The version of the first attempt that has sent its commit.
        let mut first_version = None;
        // The base of the last such attempt.
        let mut committed_base = None;
        for _ in 0..MAX_ATTEMPTS_PER_KEY {
            let WriteBase { version: mut base, entry } =
                self.read_bases(std::slice::from_ref(&key), timeout).await?[0];
            match (entry.filter(|entry| !entry.is_tombstone), first_version) {
                // With the same base, the put adopts the entry of its earlier attempt. With the new
                // base, it would outrank a concurrent delete of that entry.
                (Some(entry), _) if entry.value_hash == value_hash => {
                    base = committed_base.unwrap_or(base)
                }
                (Some(_), None) => return Ok(false),
                // The base of an absent key is above each version that a purged tombstone has replaced.
                (None, _) if first_version.is_none_or(|version| base < version) => {}
                _ => break,
            }
            let write = Write { key: key.clone(), value: Some(value.clone()) };
            let request = WriteRequest { write, base: Some(base) };
            let is_earlier_attempt = |entry: &Entry| {
                committed_base == Some(base)
                    && entry.value_hash == value_hash
                    && has_base(entry, &key, base)
            };
            let result = match entry.filter(is_earlier_attempt) {
                // The fragments of a new ballot would block guarded deletes of `entry`.
                Some(entry) => {
                    let mut write = PendingWrite::new(0, request, entry.version.write_id);
                    write.guard = Some(Guard::for_adoption(base, entry));
                    let batch = self.run_batch(vec![write], vec![None], authority, timeout);
                    Box::pin(batch).await.remove(0)
                }
                None => self.write_key(request, authority, timeout).await,
            };
            match result {
                Err(RequestError::Conflict { version }) => {
                    first_version = first_version.or(version);
                    committed_base = version.map(|_| base).or(committed_base);
                }
                // An earlier attempt may still take effect.
                Err(RequestError::Forbidden(_) | RequestError::Rejected(_))
                    if first_version.is_some() =>
                {
                    break;
                }
                result => return result.map(|_| true),
            }
        }
        Err(RequestError::Conflict { version: first_version })
    }
}
