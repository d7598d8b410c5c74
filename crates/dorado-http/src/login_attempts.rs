//! Limits how many secrets one address can try at the upload listener.
//!
//! Several consoles can share an address. So a console that repeats a mistyped secret counts once,
//! and one that has logged in before is not refused for the guesses of another.

use std::{
    collections::{HashMap, HashSet},
    hash::{BuildHasher, Hash, RandomState},
    net::{IpAddr, Ipv6Addr},
    time::Duration,
};

use tokio::time::Instant;

/// Different wrong logins of one address in one period.
pub const MAX_GUESS_COUNT: usize = 100;
const PERIOD: Duration = Duration::from_secs(3600);
const MAX_ADDRESS_COUNT: usize = 4096;
const MAX_VALID_COUNT: usize = 65_536;

#[derive(Default)]
pub struct LoginAttempts {
    hasher: RandomState,
    /// The start of each address's period, and the hashes of its wrong logins.
    guesses: HashMap<IpAddr, (Instant, HashSet<u64>)>,
    valid_hashes: HashSet<u64>,
}

impl LoginAttempts {
    /// Records the result of `login`. Returns false if `address` may not learn that result.
    pub fn record_attempt(&mut self, address: IpAddr, login: impl Hash, is_valid: bool) -> bool {
        let address = match address.to_canonical() {
            // One home has a whole /64.
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        };
        let hash = self.hasher.hash_one((address, login));
        if self.valid_hashes.contains(&hash) {
            return true;
        }
        self.guesses.retain(|_, (start, _)| start.elapsed() < PERIOD);
        if self.guesses.get(&address).is_some_and(|(_, hashes)| hashes.len() >= MAX_GUESS_COUNT) {
            return false;
        }
        if is_valid {
            if self.valid_hashes.len() >= MAX_VALID_COUNT {
                self.valid_hashes.clear();
            }
            self.valid_hashes.insert(hash);
            return true;
        }
        if self.guesses.len() >= MAX_ADDRESS_COUNT && !self.guesses.contains_key(&address) {
            let rarest = self.guesses.iter().min_by_key(|(_, (_, hashes))| hashes.len());
            let rarest = *rarest.expect("the map is full").0;
            self.guesses.remove(&rarest);
        }
        let guesses =
            self.guesses.entry(address).or_insert_with(|| (Instant::now(), HashSet::new()));
        guesses.1.insert(hash);
        true
    }
}
