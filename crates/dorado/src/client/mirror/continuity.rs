//! Checks that the network continues the history that the last run has seen.
//!
//! An operator's machine that returns to a snapshot can initialize emptied peers again, with the same root key and
//! generation. Whatever that network lacks, nobody has deleted. But it has none of the earlier versions, which are
//! random, and its peers have new ids.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
};

use dorado_client::{Client, ClientError, KeyBase, ScanParameters, Timestamp};
use dorado_core::Version;
use dorado_readings::split_reading_key;
use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};

const MAX_SAMPLE_COUNT: usize = 16;

/// What earlier runs have seen. It is empty after an upgrade.
#[derive(Default, Serialize, Deserialize)]
pub struct Continuity {
    /// The versions of a few keys.
    versions: BTreeMap<String, String>,
    /// The holders of one range.
    holder_ids: BTreeSet<String>,
}

/// Keeps the versions of those keys that have the lowest hashes. As they may all expire, it also keeps that of the
/// last reading of those stations that have the lowest hashes, and that of the last key that is no reading.
#[derive(Default)]
pub struct VersionSample {
    by_key_hash: BTreeMap<u64, (String, String)>,
    by_station_hash: BTreeMap<u64, (String, String)>,
}

impl VersionSample {
    pub fn add_version(&mut self, key: &str, version: &str) {
        let hash_name = |name: &str| BuildHasherDefault::<DefaultHasher>::default().hash_one(name);
        let add_to_map = |map: &mut BTreeMap<u64, (String, String)>, hash: u64| {
            if (map.len() < MAX_SAMPLE_COUNT || map.keys().next_back() >= Some(&hash))
                && map.get(&hash).is_none_or(|(other, _)| other.as_str() <= key)
            {
                map.insert(hash, (key.into(), version.into()));
            }
            if map.len() > MAX_SAMPLE_COUNT {
                map.pop_last();
            }
        };
        add_to_map(&mut self.by_key_hash, hash_name(key));
        let station_hash = split_reading_key(key).map_or(0, |(station, _)| hash_name(station));
        add_to_map(&mut self.by_station_hash, station_hash);
    }

    fn list_versions(&self) -> impl Iterator<Item = &(String, String)> {
        self.by_key_hash.values().chain(self.by_station_hash.values())
    }
}

/// Returns true if the retention policy has expired `key`, and `None` if its range cannot be read.
async fn is_key_expired(client: &Client, key: &str) -> Result<Option<bool>, ClientError> {
    let Some((_, time)) = split_reading_key(key) else { return Ok(Some(false)) };
    let parameters = ScanParameters {
        start: Some(key.into()),
        end: Some(format!("{key}0")),
        keys_only: true,
        no_cache: true,
        ..Default::default()
    };
    let mut scan = client.scan(&parameters).await?;
    while scan.read_record().await?.is_some() {}
    let summary = scan.finish().await?;
    let expiry_time = summary.expired_before.and_then(|text| text.parse::<Timestamp>().ok());
    let is_expired = expiry_time.is_some_and(|limit| time < limit);
    Ok((is_expired || summary.complete).then_some(is_expired))
}

/// Returns true if `base` cannot follow `version`: each later write of a key has a higher counter.
fn precedes_version(base: &KeyBase, version: &str) -> bool {
    let [current, earlier] = [&base.base, version]
        .map(|text| Version::parse_digits(text).map(|version| version.counter));
    current < earlier || current == earlier && base.has_value
}

impl Continuity {
    pub fn add_sample(&mut self, sample: &VersionSample) {
        let mut united = VersionSample::default();
        let pairs = sample.list_versions().map(|(key, version)| (key, version));
        self.versions
            .iter()
            .chain(pairs)
            .for_each(|(key, version)| united.add_version(key, version));
        self.versions = united.list_versions().cloned().collect();
    }

    /// Returns true if the sample has room for further keys.
    pub fn is_sample_incomplete(&self) -> bool {
        self.versions.len() < MAX_SAMPLE_COUNT
    }

    pub fn is_sample_empty(&self) -> bool {
        self.versions.is_empty()
    }

    /// Returns true if a key has its earlier version, or else if none contradicts its history and an earlier holder
    /// remains. Returns `None` if only that holder does, because emptied peers may keep their ids. Fails if the
    /// answer depends on holders or expiry times that cannot be found.
    pub async fn check_network(&mut self, client: &Client) -> Result<Option<bool>, ClientError> {
        // One unreadable key would fail a request for all.
        let read_base = async |key: &String| client.read_bases(vec![key.clone()]).await.ok()?.pop();
        let bases = join_all(self.versions.keys().map(read_base));
        let (bases, location) = tokio::join!(bases, client.locate("0"));
        let bases = self.remove_expired_keys(client, bases).await?;
        let holder_ids = location
            .map(|location| location.holders.into_iter().map(|holder| holder.peer_id).collect());
        let has_only_holders = bases.is_empty() && !self.holder_ids.is_empty();
        let is_continued = self.compare_network(bases, holder_ids)?;
        Ok((!is_continued || !has_only_holders).then_some(is_continued))
    }

    /// Returns the `bases` of the remaining keys. An expiry leaves no tombstone, so its base may go back.
    async fn remove_expired_keys(
        &mut self,
        client: &Client,
        bases: Vec<Option<KeyBase>>,
    ) -> Result<Vec<Option<KeyBase>>, ClientError> {
        let checks = bases.iter().zip(&self.versions).map(|(base, (key, version))| async move {
            match base {
                Some(base) if base.base != *version && precedes_version(base, version) => {
                    is_key_expired(client, key).await
                }
                _ => Ok(Some(false)),
            }
        });
        let results = try_join_all(checks).await?;
        let mut remaining_results = results.iter();
        self.versions.retain(|_, _| remaining_results.next() != Some(&Some(true)));
        let pairs = bases.into_iter().zip(results);
        let pairs = pairs.filter(|(_, is_expired)| *is_expired != Some(true));
        Ok(pairs.map(|(base, is_expired)| is_expired.and(base)).collect())
    }

    fn compare_network<E>(
        &mut self,
        bases: Vec<Option<KeyBase>>,
        holder_ids: Result<BTreeSet<String>, E>,
    ) -> Result<bool, E> {
        let mut pairs = (bases.iter().zip(self.versions.values()))
            .filter_map(|(base, version)| Some((base.as_ref()?, version)));
        let (is_continued, holder_ids) =
            if pairs.clone().any(|(base, version)| base.base == *version) {
                (true, holder_ids.ok())
            } else if pairs.any(|(base, version)| precedes_version(base, version)) {
                (false, holder_ids.ok())
            } else if self.holder_ids.is_empty() {
                (true, holder_ids.ok())
            } else {
                let holder_ids = holder_ids?;
                (!holder_ids.is_disjoint(&self.holder_ids), Some(holder_ids))
            };
        let mut bases = bases.into_iter();
        self.versions.retain(|_, version| {
            is_continued && bases.next().flatten().is_none_or(|base| base.base == *version)
        });
        if let Some(holder_ids) = holder_ids {
            self.holder_ids = holder_ids;
        }
        Ok(is_continued)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sample_has_the_last_reading_of_a_small_station() {
        let format_key = |station, year| format!("{station}/{year}-01-01T00:00:00.000Z");
        let (mut sample, mut continuity) = (VersionSample::default(), Continuity::default());
        (1000..9000).for_each(|year| sample.add_version(&format_key("large", year), "1"));
        (2001..=2002).rev().for_each(|year| sample.add_version(&format_key("small", year), "1"));
        continuity.add_sample(&sample);
        assert!(continuity.versions.contains_key(&format_key("small", 2002)));
    }

    #[test]
    fn network_is_continued_only_with_an_earlier_version_or_holder() {
        let format_version = |counter: u64, write_id: u64| format!("{counter:016x}{write_id:016x}");
        for (state, holder_id, expected) in [
            (Some((2, 7, true)), Ok("new"), Ok(true)),
            (Some((2, 7, true)), Err(()), Ok(true)),
            // The key was deleted, or its value was lost and cleared.
            (Some((3, 0, false)), Ok("old"), Ok(true)),
            (Some((2, 8, false)), Ok("old"), Ok(true)),
            (Some((3, 0, false)), Ok("new"), Ok(false)),
            // It was never written, or was imported again.
            (Some((0, 0, false)), Ok("old"), Ok(false)),
            (Some((2, 9, true)), Ok("old"), Ok(false)),
            (None, Ok("old"), Ok(true)),
            (None, Err(()), Err(())),
        ] {
            let versions = [("a".into(), format_version(2, 7))].into();
            let mut continuity = Continuity { versions, holder_ids: ["old".into()].into() };
            let base = state.map(|(counter, write_id, has_value)| KeyBase {
                base: format_version(counter, write_id),
                has_value,
                has_tombstone: false,
            });
            let result =
                continuity.compare_network(vec![base], holder_id.map(|id| [id.into()].into()));
            assert_eq!(result, expected, "{state:?} {holder_id:?}");
        }
    }
}
