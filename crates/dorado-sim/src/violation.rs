//! What makes a run fail.

/// The property that a run violated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ViolationKind {
    /// A read or scan returned a version older than one that was visible before it began.
    StaleRead,
    /// A read answered "absent", or a scan omitted a key, and no delete explains it.
    MissingKey,
    /// A read or scan returned bytes that no write supplied under that version.
    WrongValue,
    /// The order of versions contradicts the order of writes in real time.
    VersionOrder,
    /// A write took effect although its condition was false, or was rejected although it was true.
    WrongCondition,
    /// A scan broke its order, bounds, limit, `next_key` or `record_count`.
    MalformedScan,
    /// An acknowledged write had fewer durable fragments than its receipt or promise 1 states.
    NotDurable,
    /// Two different descriptors of one epoch overlap, or a descriptor is invalid.
    InvalidDescriptor,
    /// A client request did not return long after its timeout.
    RequestHang,
    /// A peer's store failed, or did not open, with no injected disk fault to explain it.
    StoreFailure,
    /// The network could not be initialized although no fault was active.
    NoInitialization,
    /// The cluster did not recover in time after the faults stopped.
    NoRecovery,
    /// Maintenance kept sending although nothing changed any more.
    EndlessTraffic,
    /// The run exceeded its step limit, or no task could ever run again.
    NoProgress,
    /// A task panicked.
    Panic,
}

/// A failed check.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{kind:?}: {detail}")]
pub struct Violation {
    /// The violated property.
    pub kind: ViolationKind,
    /// The operations, keys and peers involved.
    pub detail: String,
}

impl ViolationKind {
    /// Returns true for a wrong answer or a broken invariant, and false for a lack of service.
    pub fn is_safety(self) -> bool {
        use ViolationKind::*;
        !matches!(
            self,
            RequestHang
                | StoreFailure
                | NoInitialization
                | NoRecovery
                | EndlessTraffic
                | NoProgress
                | Panic
        )
    }

    /// Returns a violation of this kind.
    pub fn with_detail(self, detail: impl Into<String>) -> Violation {
        Violation { kind: self, detail: detail.into() }
    }
}
