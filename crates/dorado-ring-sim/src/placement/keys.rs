//! The written keys, as integers in the order of the real ones.

/// A station's rank among the station names in the high half, and a reading's index in the low half.
pub type SimKey = u64;

/// Every key that has been written.
pub struct KeySpace {
    /// The rank of each station's decimal name.
    station_ranks: Vec<u32>,
    /// The number of readings, by the rank of the station.
    pub counts: Vec<u32>,
}

/// Returns the rank of the station of `key`, and its index.
pub fn split_key(key: SimKey) -> (usize, u32) {
    ((key >> 32) as usize, key as u32)
}

/// Returns the inverse of [`split_key`].
pub fn join_key(rank: usize, index: u32) -> SimKey {
    (rank as u64) << 32 | u64::from(index)
}

impl KeySpace {
    /// Returns a key space without readings.
    pub fn new(station_count: usize) -> KeySpace {
        let mut stations: Vec<_> = (0..station_count).collect();
        stations.sort_by_cached_key(|station| format!("{station}/"));
        let mut station_ranks = vec![0; station_count];
        (0..).zip(stations).for_each(|(rank, station)| station_ranks[station] = rank);
        KeySpace { station_ranks, counts: vec![0; station_count] }
    }

    /// Writes the next reading of `station`, and returns its key.
    pub fn append_reading(&mut self, station: u32) -> SimKey {
        let rank = self.station_ranks[station as usize] as usize;
        self.counts[rank] += 1;
        join_key(rank, self.counts[rank] - 1)
    }

    /// Iterates over the keys from `start` on.
    pub fn list_keys(&self, start: SimKey) -> impl Iterator<Item = SimKey> {
        let (first_rank, first_index) = split_key(start);
        (first_rank..self.counts.len()).flat_map(move |rank| {
            let first_index = if rank == first_rank { first_index } else { 0 };
            (first_index..self.counts[rank]).map(move |index| join_key(rank, index))
        })
    }
}
