//! Names of peers and of their processes.

use std::{fmt, net::SocketAddr, num::ParseIntError, str::FromStr};

use serde::{Deserialize, Serialize};

/// A peer's permanent name: a hash of the public key in its data directory.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PeerId(pub [u8; 16]);

impl fmt::Display for PeerId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:032x}", u128::from_be_bytes(self.0))
    }
}

impl FromStr for PeerId {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<PeerId, ParseIntError> {
        u128::from_str_radix(text, 16).map(|id| PeerId(id.to_be_bytes()))
    }
}

impl fmt::Debug for PeerId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.to_string()[..8])
    }
}

/// One run of a peer's process. It is drawn at random at every start.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Incarnation(pub u64);

/// A peer, and the address at which it was last known to listen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Contact {
    /// The peer. A connection to `address` fails unless this peer answers.
    pub id: PeerId,
    /// Its peer-to-peer address.
    pub address: SocketAddr,
}
