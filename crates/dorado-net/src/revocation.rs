//! Revocations, and the set of them that one peer knows.
//!
//! Each is signed by itself and is permanent, so two sets merge by union. No clock or serial number
//! is involved, and an operator who restores an old backup cannot undo one. A set is divided into
//! buckets with a digest each, so that two peers exchange only the buckets that differ.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    pin::pin,
    sync::Arc,
};

use dorado_core::{PeerId, packing};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use crate::{KeyId, RootKey, RootPublicKey, identity::Signature};

const REVOCATION_PREFIX: &[u8] = b"dorado revocation 1\0";

/// What a revocation applies to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    /// Every peer that this invitation admits.
    Invitation(KeyId),
    /// One peer, whichever invitation admits it.
    Peer(PeerId),
    /// A client's credential.
    Credential(KeyId),
}

impl fmt::Display for Subject {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Subject::Invitation(id) => write!(formatter, "invitation {id}"),
            Subject::Peer(id) => write!(formatter, "peer {id}"),
            Subject::Credential(id) => write!(formatter, "credential {id}"),
        }
    }
}

impl Subject {
    fn encode_message(&self) -> Vec<u8> {
        [REVOCATION_PREFIX, &packing::encode(self)].concat()
    }

    /// Returns the index of the subject's bucket, and its term of that bucket's digest.
    fn compute_hash(&self) -> (u8, u64) {
        let hash = *blake3::hash(&self.encode_message()).as_bytes();
        (hash[31], u64::from_le_bytes(hash.as_chunks().0[0]))
    }
}

/// The root key's statement that a subject is no longer accepted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Revocation {
    /// What is revoked.
    pub subject: Subject,
    signature: Signature,
}

impl RootKey {
    /// Signs the revocation of `subject`.
    pub fn sign_revocation(&self, subject: Subject) -> Revocation {
        Revocation { subject, signature: self.0.sign_bytes(&subject.encode_message()) }
    }
}

impl Revocation {
    /// Returns true if the key of `root` signed this revocation.
    pub fn is_signed_by(&self, root: &RootPublicKey) -> bool {
        self.signature.is_valid(&root.0, &self.subject.encode_message())
    }
}

/// The digest of each bucket that is not empty, by bucket index.
pub type BucketDigests = BTreeMap<u8, u64>;

#[derive(Default)]
struct Bucket {
    revocations: Vec<Revocation>,
    digest: u64,
}

#[derive(Default)]
struct State {
    subjects: BTreeSet<Subject>,
    buckets: BTreeMap<u8, Bucket>,
    digest: u64,
}

/// The revocations that one peer knows. Clones share them: the peer inserts, and its transport
/// refuses and closes connections accordingly.
#[derive(Clone, Default)]
pub struct RevocationSet(Arc<(RwLock<State>, Notify)>);

impl RevocationSet {
    /// Adds a revocation that the caller has verified. Returns true if it is new.
    pub fn insert(&self, revocation: Revocation) -> bool {
        let (bucket_index, hash) = revocation.subject.compute_hash();
        let mut state = self.0.0.write();
        if !state.subjects.insert(revocation.subject) {
            return false;
        }
        let bucket = state.buckets.entry(bucket_index).or_default();
        bucket.revocations.push(revocation);
        bucket.digest ^= hash;
        state.digest ^= hash;
        drop(state);
        self.0.1.notify_waiters();
        true
    }

    /// Returns true if `subject` is revoked.
    pub fn contains(&self, subject: Subject) -> bool {
        self.0.0.read().subjects.contains(&subject)
    }

    /// Returns the number of revocations.
    pub fn get_count(&self) -> usize {
        self.0.0.read().subjects.len()
    }

    /// Returns a value that is equal for equal sets, and 0 for the empty one.
    pub fn get_digest(&self) -> u64 {
        self.0.0.read().digest
    }

    /// Returns the argument of another peer's [`RevocationSet::list_differences`].
    pub fn get_bucket_digests(&self) -> BucketDigests {
        self.0.0.read().buckets.iter().map(|(index, bucket)| (*index, bucket.digest)).collect()
    }

    /// Returns the revocations in the buckets whose digests differ from `other`, in bucket order, up
    /// to the bucket that reaches `target_count`.
    pub fn list_differences(&self, other: &BucketDigests, target_count: usize) -> Vec<Revocation> {
        let mut revocations = Vec::new();
        for (index, bucket) in &self.0.0.read().buckets {
            if revocations.len() < target_count && other.get(index) != Some(&bucket.digest) {
                revocations.extend_from_slice(&bucket.revocations);
            }
        }
        revocations
    }

    /// Returns the first of `subjects` that is revoked.
    pub fn find_revoked(&self, subjects: [Subject; 2]) -> Option<Subject> {
        subjects.into_iter().find(|subject| self.contains(*subject))
    }

    /// Completes once one of `subjects` is revoked, and returns it.
    pub async fn wait_until_revoked(&self, subjects: [Subject; 2]) -> Subject {
        loop {
            let insertion = pin!(self.0.1.notified());
            if let Some(subject) = self.find_revoked(subjects) {
                return subject;
            }
            insertion.await;
        }
    }
}

impl fmt::Debug for RevocationSet {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "RevocationSet({} revocations)", self.get_count())
    }
}
