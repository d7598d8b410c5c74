//! A client for Dorado's HTTP API, and the types and formats that it shares with the server.
//!
//! ```no_run
//! # async fn run_example() -> Result<(), Box<dyn std::error::Error>> {
//! use dorado_client::{Client, ScanParameters};
//!
//! let client = Client::new("127.0.0.1:7401".parse()?, "token");
//! client.put("8812/2027-01-07T15:00:00.000Z", "abc").await?;
//! let mut scan = client.scan(&ScanParameters::from_prefix("8812/")).await?;
//! while let Some(record) = scan.read_record().await? {
//!     println!("{} has {} bytes", record.key, record.size);
//! }
//! assert!(scan.finish().await?.complete);
//! # Ok(())
//! # }
//! ```

mod admin;
mod archive;
mod backlog;
mod body_limit;
mod client;
pub mod codec;
mod conditions;
mod diagnosis;
mod digest;
mod error;
mod exchange;
mod files;
mod health;
mod peers;
mod query;
mod reading;
mod recovery;
mod retention;
mod scan;
mod stations;
mod status;
mod tls;
mod types;
mod url;

pub use admin::*;
pub use archive::*;
pub use backlog::BACKLOGGED_CODE;
pub use client::Client;
pub use conditions::*;
pub use diagnosis::{Diagnosis, PeerProbe, UploadRefusal};
pub use digest::IntervalDigest;
pub use error::ClientError;
pub use files::{ClusterFile, ClusterPeer, PeerFile};
pub use health::{KeyBounds, NetworkHealth, RangeSize};
pub use jiff::Timestamp;
pub use peers::{ListedPeer, PeerPage};
pub use query::ReadingsQuery;
pub use reading::format_reading_key;
pub use recovery::*;
pub use retention::{PolicyReceipt, RetentionPolicy, SignedPolicy, StationRate};
pub use scan::{Scan, ScanParameters};
pub use stations::{RegionQuery, Station, StationDetails, StationPage};
pub use status::Status;
pub use types::*;
pub use url::ApiUrl;
