//! The pieces of pages that this peer keeps as the mirror of others.

use std::{pin::pin, sync::Arc};

use bytes::Bytes;
use dorado_core::{
    delivery::{Piece, hash_piece},
    mirrors::PIECE_LIFETIME,
};
use dorado_runtime::Runtime;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

/// The bytes of one generation: a slot's part of ten popular stations.
const GENERATION_BYTES: usize = 2 << 20;
/// The map's slot and the allocator's header.
const PIECE_OVERHEAD_BYTES: usize = 96;

/// Two generations. A use moves a piece into the newer one. The older one is dropped when the newer one
/// is full, and after each [`PIECE_LIFETIME`].
#[derive(Default)]
struct Generations {
    newer: FxHashMap<u64, Bytes>,
    older: FxHashMap<u64, Bytes>,
    newer_bytes: usize,
    has_timer: bool,
}

pub struct PieceStore {
    runtime: Arc<dyn Runtime>,
    generations: Mutex<Generations>,
    insertions: Notify,
}

impl Generations {
    fn start_generation(&mut self) {
        self.older = std::mem::take(&mut self.newer);
        self.newer_bytes = 0;
    }

    fn insert_piece(&mut self, hash: u64, data: Bytes) {
        if self.newer_bytes >= GENERATION_BYTES {
            self.start_generation();
        }
        let byte_count = data.len() + PIECE_OVERHEAD_BYTES;
        self.newer_bytes += if self.newer.insert(hash, data).is_none() { byte_count } else { 0 };
    }

    fn find_piece(&mut self, hash: u64) -> Option<Bytes> {
        if let Some(data) = self.older.remove(&hash) {
            self.insert_piece(hash, data);
        }
        self.newer.get(&hash).cloned()
    }
}

impl PieceStore {
    pub fn new(runtime: Arc<dyn Runtime>) -> PieceStore {
        PieceStore { runtime, generations: Mutex::default(), insertions: Notify::new() }
    }

    /// Keeps those of `pieces` that have their data.
    pub fn insert_pieces(self: &Arc<Self>, pieces: &[Piece]) {
        let generations = &mut *self.generations.lock();
        for piece in pieces {
            if let Piece::Data(data) = piece {
                generations.insert_piece(hash_piece(data), data.clone());
            }
        }
        self.insertions.notify_waiters();
        if !std::mem::replace(&mut generations.has_timer, true) {
            self.runtime.spawn(self.clone().expire_pieces());
        }
    }

    /// Returns the hash and the data of each of `pieces`, unless one is lacking.
    pub fn find_pieces(&self, pieces: &[Piece]) -> Option<Vec<(u64, Bytes)>> {
        let generations = &mut *self.generations.lock();
        let find_piece = |piece: &Piece| match piece {
            Piece::Data(data) => Some((hash_piece(data), data.clone())),
            Piece::Hash(hash) => Some((*hash, generations.find_piece(*hash)?)),
        };
        pieces.iter().map(find_piece).collect()
    }

    /// Does the same once no piece is lacking.
    pub async fn wait_for_pieces(&self, pieces: &[Piece]) -> Vec<(u64, Bytes)> {
        loop {
            let insertion = pin!(self.insertions.notified());
            if let Some(found) = self.find_pieces(pieces) {
                return found;
            }
            insertion.await;
        }
    }

    async fn expire_pieces(self: Arc<Self>) {
        loop {
            self.runtime.sleep(PIECE_LIFETIME).await;
            let generations = &mut *self.generations.lock();
            generations.start_generation();
            if generations.older.is_empty() {
                generations.has_timer = false;
                return;
            }
        }
    }
}
