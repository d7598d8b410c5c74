//! Dorado's durable store of entries and fragments: a small log-structured merge tree.
//!
//! A batch goes to the log and to the memtable. The memtable is flushed to a run of tables, and
//! runs are merged in the background. Large fragments stay where the log wrote them, and rows
//! refer to them. The store reaches the disk only through [`FileSystem`] and schedules work only
//! through [`dorado_runtime::Runtime`], so it runs unchanged in the simulator.
//!
//! `docs/design/storage.md` has the recovery rules, and `docs/reference/storage-format.md` the files.

mod bad_sectors;
mod batch;
mod block;
mod body;
mod codec;
mod collection;
mod compaction;
mod continuity;
mod engine;
mod error;
mod file_system;
mod files;
mod frame;
mod last_page;
mod late_reads;
mod log;
mod loss;
mod machine_identity;
mod maintenance;
mod manifest;
mod memory_file_system;
mod memtable;
mod options;
mod policy;
mod quarantine;
mod recovery;
mod replay;
mod reserve;
mod reserving_file_system;
mod restoration;
mod row;
mod salvage;
mod scan;
mod scrub;
mod source;
mod space;
mod state;
mod store;
mod table;
mod table_repair;
mod table_split;
mod table_writer;
mod timed_reads;

pub use batch::WriteBatch;
pub use continuity::{LogPosition, ROLLBACK_RECORD_NAME, Rollback, read_marked_position};
pub use error::StoreError;
pub use file_system::{DirectoryFileSystem, File, FileStamp, FileSystem};
pub use loss::Loss;
pub use machine_identity::{InstallationAge, MachineIdentity, SMBIOS_UUID_PATH};
pub use manifest::verify_manifest;
pub use memory_file_system::MemoryFileSystem;
pub use options::StoreOptions;
pub use quarantine::ReadErrorPolicy;
pub use row::{Fragment, Row, RowView};
pub use scrub::ScrubTarget;
pub use space::SpaceClass;
pub use state::Metadata;
pub use store::{ScanVisitor, Store, StoreUsage};

/// Numbers write batches from 1 in each process. 0 stands for anything that is known durable.
/// The store's own batches take numbers too, so a caller sees gaps.
pub type Sequence = u64;
