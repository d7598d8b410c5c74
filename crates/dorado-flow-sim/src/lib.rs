//! A flow-level simulator of repair under churn and storms.
//!
//! Data is only sizes and bit masks, so 40,000 peers with 20 TB fit in one process. The choice of
//! failed slots, the repair plan, the return grace, the budget of spares, candidate ranking and
//! rebalancing come from `dorado-core`. Detection, batches and links are models of the peer's.
//! A run is a function of its [`Config`] and seed.

mod batch;
mod churn;
mod config;
pub mod durability;
mod job;
mod leader;
mod link;
mod range;
mod report;
mod simulation;
mod spares;

pub use config::{CandidateRanking, Config, ConfigError, SharedOrder};
pub use report::{CalmReport, LevelSums, Report, StormReport};
pub use simulation::run_simulation;
