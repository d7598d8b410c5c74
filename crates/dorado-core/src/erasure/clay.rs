//! The Clay (14, 10, 13) code: any 10 fragments decode, and a quarter of each of 13 repairs one.
//!
//! The 14 fragments and 2 virtual fragments of zeros are the 16 nodes of a 4 by 4 grid. A fragment
//! has 256 sub-chunks, one per layer, and a layer's index has one base-4 digit per grid row. The
//! node that its row's digit selects is unpaired in that layer. Any other sub-chunk `C` has the
//! partner `C'` found by swapping its column with that digit. The uncoupled sub-chunks
//! `U = C + 2 C'` of each layer (`U = C` if unpaired) form a Reed-Solomon 12+4 codeword. Any two of
//! `C`, `C'`, `U` and `U'` determine the other two, because neither 2 nor 1 + 2 * 2 is zero.
//!
//! Decoding visits the layers by their count of unpaired erased nodes. An erased partner of a
//! present node lies in a layer with a lower count, so it is already recovered, and each layer
//! has at most 4 unknowns. Repair uses the 64 layers in which the lost node is unpaired. They
//! contain all partners of the other 3 rows, so only the lost node's row is unknown, and its 4
//! uncoupled sub-chunks yield 4 lost sub-chunks per layer.
//!
//! The construction is from Vajha et al., "Clay Codes", FAST 2018. It is a stored format.

use std::sync::LazyLock;

use rusty_erasure::{Coder, DecodePlan, Matrix, gf};

use super::FragmentSlices;
use crate::quorum::{DATA_FRAGMENT_COUNT, SLOT_COUNT};

/// The number of sub-chunks in a fragment, whose length must be a positive multiple of it.
pub const LAYER_COUNT: usize = 256;
/// A share is this many times shorter than its fragment.
pub const GRID_WIDTH: usize = 4;
/// Sub-chunks shorter than this are processed byte by byte.
pub const BLOCK_BYTES: usize = 16;

const GRID_SIZE: usize = 16;
const SOURCE_COUNT: usize = GRID_SIZE - GRID_WIDTH;
/// The SIMD kernels process the tail of a buffer byte by byte unless it is padded to this length.
const VECTOR_BYTES: usize = 64;

static LAYER_CODER: LazyLock<Coder> = LazyLock::new(|| {
    rusty_erasure::compat::reed_solomon_erasure_matrix(SOURCE_COUNT, GRID_WIDTH)
        .and_then(rusty_erasure::coder)
        .expect("12+4 is a valid code")
});

/// A 1+1 code whose parity is its data divided by 1 + 2 * 2, which gives a SIMD kernel for that.
static DETERMINANT_DIVIDER: LazyLock<Coder> = LazyLock::new(|| {
    Matrix::from_bytes(2, 1, vec![1, gf::inv(1 ^ gf::mul(2, 2))])
        .and_then(rusty_erasure::coder)
        .expect("1+1 is a valid code")
});

/// Returns the node of fragment `index`. Nodes 0 and 1 are virtual, and the last row is parity.
fn get_node(index: usize) -> usize {
    index + SOURCE_COUNT - DATA_FRAGMENT_COUNT
}

/// Returns the bit offset, in a layer index, of the digit of the row of `node`.
fn get_digit_shift(node: usize) -> usize {
    node / GRID_WIDTH * 2
}

/// Returns the node and layer of a sub-chunk's partner. An unpaired sub-chunk is its own partner.
fn get_partner(node: usize, layer: usize) -> (usize, usize) {
    let shift = get_digit_shift(node);
    let difference = (node ^ (layer >> shift)) % GRID_WIDTH;
    (node ^ difference, layer ^ (difference << shift))
}

fn is_unpaired(node: usize, layer: usize) -> bool {
    get_partner(node, layer).0 == node
}

/// Splits ascending `layers` into runs whose sub-chunks of `node`, and their partners, are adjacent.
fn split_runs(node: usize, layers: &[usize]) -> impl Iterator<Item = &[usize]> {
    let shift = get_digit_shift(node);
    layers.chunk_by(move |&layer, &next| layer + 1 == next && layer >> shift == next >> shift)
}

/// Multiplies by 2 in GF(2^8). Unlike a table lookup, this is vectorized by the compiler.
#[inline(always)]
fn double_byte(byte: u8) -> u8 {
    (byte << 1) ^ ((byte as i8 >> 7) as u8 & 0x1d)
}

/// Divides by 2 in GF(2^8).
#[inline(always)]
fn halve_byte(byte: u8) -> u8 {
    (byte >> 1) ^ ((byte & 1).wrapping_neg() & 0x8e)
}

/// Returns `U` from `C` and `C'`, or equally `C` from `U` and `C'`.
#[inline(always)]
fn add_partner(byte: u8, partner: u8) -> u8 {
    byte ^ double_byte(partner)
}

/// Sets `output[i]` to `operation(left[i], right[i])` for every index of `output`.
// Inlining this into the callers doubled the time of encoding and decoding.
#[inline(never)]
fn combine_bytes(output: &mut [u8], left: &[u8], right: &[u8], operation: impl Fn(u8, u8) -> u8) {
    let length = output.len();
    let left = &left[..length];
    let right = &right[..length];
    let Some(last_offset) = length.checked_sub(BLOCK_BYTES) else {
        return (0..length).for_each(|i| output[i] = operation(left[i], right[i]));
    };
    // The last block overlaps the one before it, which avoids a scalar loop over the remainder.
    for block_index in 0..length.div_ceil(BLOCK_BYTES) {
        let offset = last_offset.min(block_index * BLOCK_BYTES);
        let left = &left[offset..][..BLOCK_BYTES];
        let right = &right[offset..][..BLOCK_BYTES];
        let block: [u8; BLOCK_BYTES] = std::array::from_fn(|i| operation(left[i], right[i]));
        output[offset..][..BLOCK_BYTES].copy_from_slice(&block);
    }
}

/// The uncoupled sub-chunks of a batch of layers, contiguous for each node.
struct LayerSolver {
    uncoupled: [Vec<u8>; GRID_SIZE],
    is_known: [bool; GRID_SIZE],
    plan: DecodePlan,
    sub_chunk_bytes: usize,
}

impl LayerSolver {
    /// Returns `None` if fewer than 12 nodes are known.
    fn new(is_known: [bool; GRID_SIZE], sub_chunk_bytes: usize) -> Option<Self> {
        let unknown_nodes: Vec<_> = (0..GRID_SIZE).filter(|&node| !is_known[node]).collect();
        let plan = LAYER_CODER.decode_plan(&is_known, &unknown_nodes).ok()?;
        Some(Self { uncoupled: Default::default(), is_known, plan, sub_chunk_bytes })
    }

    /// Fills `uncoupled` for `layers`. `get_stored(node, layer)` returns the stored bytes from
    /// that sub-chunk onward.
    fn solve_layers<'a>(
        &mut self,
        layers: &[usize],
        get_stored: impl Fn(usize, usize) -> &'a [u8],
    ) {
        let mut sources = [None; GRID_SIZE];
        let mut targets = Vec::with_capacity(GRID_WIDTH);
        for (node, buffer) in self.uncoupled.iter_mut().enumerate() {
            buffer.resize((layers.len() * self.sub_chunk_bytes).next_multiple_of(VECTOR_BYTES), 0);
            if !self.is_known[node] {
                targets.push(&mut buffer[..]);
                continue;
            }
            let mut remaining = &mut buffer[..];
            for run in split_runs(node, layers) {
                let layer = run[0];
                let output;
                (output, remaining) = remaining.split_at_mut(run.len() * self.sub_chunk_bytes);
                let stored = &get_stored(node, layer)[..output.len()];
                let (partner, partner_layer) = get_partner(node, layer);
                if partner == node {
                    output.copy_from_slice(stored);
                } else {
                    let partner_stored = get_stored(partner, partner_layer);
                    combine_bytes(output, stored, partner_stored, add_partner);
                }
            }
            sources[node] = Some(&buffer[..]);
        }
        LAYER_CODER
            .recover_with(&self.plan, &sources, &mut targets)
            .expect("the plan matches the known nodes");
    }

    /// Returns the uncoupled bytes of `node` from sub-chunk `batch_index` of the batch onward.
    fn get_uncoupled(&self, node: usize, batch_index: usize) -> &[u8] {
        &self.uncoupled[node][batch_index * self.sub_chunk_bytes..]
    }
}

fn get_sub_chunk_bytes(length: usize) -> Option<usize> {
    (length > 0 && length.is_multiple_of(LAYER_COUNT)).then_some(length / LAYER_COUNT)
}

/// Returns the absent fragments by index, unverified, and empty vectors for the present ones.
/// Encoding is the case in which the 4 parity fragments are absent. Returns `None` unless `length`
/// is a positive multiple of 256 and at least 10 of `fragments` have that length.
pub fn recover_fragments(
    fragments: &FragmentSlices,
    length: usize,
) -> Option<[Vec<u8>; SLOT_COUNT]> {
    let sub_chunk_bytes = get_sub_chunk_bytes(length)?;
    let get_range = |layer: usize| layer * sub_chunk_bytes..;
    let zeros = vec![0; length];
    let mut present = [Some(&zeros[..]); GRID_SIZE];
    present[get_node(0)..].copy_from_slice(&fragments.map(|f| f.filter(|f| f.len() == length)));
    let erased_nodes: Vec<_> = (0..GRID_SIZE).filter(|&node| present[node].is_none()).collect();
    if erased_nodes.is_empty() {
        return Some(Default::default());
    }
    let mut recovered = present.map(|data| if data.is_none() { zeros.clone() } else { Vec::new() });
    let mut solver = LayerSolver::new(present.map(|data| data.is_some()), sub_chunk_bytes)?;

    let mut batches: [Vec<usize>; GRID_WIDTH + 1] = Default::default();
    let mut batch_indexes = [0; LAYER_COUNT];
    for (layer, batch_index) in batch_indexes.iter_mut().enumerate() {
        let batch = &mut batches[erased_nodes.iter().filter(|&&n| is_unpaired(n, layer)).count()];
        *batch_index = batch.len();
        batch.push(layer);
    }
    let mut quotients: [Vec<u8>; GRID_SIZE] = Default::default();
    for layers in batches.iter().filter(|layers| !layers.is_empty()) {
        let stored: [_; GRID_SIZE] = std::array::from_fn(|n| present[n].unwrap_or(&recovered[n]));
        solver.solve_layers(layers, |node, layer| &stored[node][get_range(layer)]);
        for &node in &erased_nodes {
            quotients[node].resize(solver.uncoupled[node].len(), 0);
            DETERMINANT_DIVIDER
                .encode(&[&solver.uncoupled[node]], &mut [&mut quotients[node]])
                .expect("the buffers have equal lengths");
        }
        for &node in &erased_nodes {
            for run in split_runs(node, layers) {
                let layer = run[0];
                let output = &mut recovered[node][get_range(layer)][..run.len() * sub_chunk_bytes];
                let uncoupled = solver.get_uncoupled(node, batch_indexes[layer]);
                let (partner, partner_layer) = get_partner(node, layer);
                if partner == node {
                    output.copy_from_slice(&uncoupled[..output.len()]);
                } else if let Some(data) = present[partner] {
                    combine_bytes(output, uncoupled, &data[get_range(partner_layer)], add_partner);
                } else {
                    // C = (U + 2 U') / (1 + 2 * 2). Erased partners are in the same batch.
                    let own = &quotients[node][get_range(batch_indexes[layer])];
                    let other = &quotients[partner][get_range(batch_indexes[partner_layer])];
                    combine_bytes(output, own, other, add_partner);
                }
            }
        }
    }
    Some(std::array::from_fn(|index| std::mem::take(&mut recovered[get_node(index)])))
}

/// Appends to `output` the quarter of `fragment` that the repair of `lost_index` needs.
///
/// # Panics
/// If `lost_index` is not below 14, or the length of `fragment` is not a positive multiple of 256.
pub fn compute_share(lost_index: usize, fragment: &[u8], output: &mut Vec<u8>) {
    assert!(lost_index < SLOT_COUNT, "lost_index {lost_index} is not below {SLOT_COUNT}");
    let sub_chunk_bytes = get_sub_chunk_bytes(fragment.len()).expect("256 divides the length");
    let node = get_node(lost_index);
    let runs = fragment.chunks(sub_chunk_bytes << get_digit_shift(node));
    runs.skip(node % GRID_WIDTH).step_by(GRID_WIDTH).for_each(|run| output.extend(run));
}

/// Returns fragment `lost_index`, unverified. Returns `None` unless `lost_index` is below 14,
/// `length` is a positive multiple of 256, and the other 13 `shares` have a quarter of `length`.
pub fn rebuild_fragment(
    lost_index: usize,
    shares: &[&[u8]; SLOT_COUNT],
    length: usize,
) -> Option<Vec<u8>> {
    let sub_chunk_bytes = get_sub_chunk_bytes(length)?;
    let zeros = vec![0; length / GRID_WIDTH];
    let is_valid = |index: usize| index == lost_index || shares[index].len() == zeros.len();
    if lost_index >= SLOT_COUNT || !(0..SLOT_COUNT).all(is_valid) {
        return None;
    }
    let mut node_fractions = [&zeros[..]; GRID_SIZE];
    node_fractions[get_node(0)..].copy_from_slice(shares);
    let lost_node = get_node(lost_index);
    let shift = get_digit_shift(lost_node);
    let get_stored = |node: usize, layer: usize| {
        // A sub-chunk's index in a share is its layer without the digit of the lost node's row.
        let share_index = (layer >> (shift + 2) << shift) | (layer & ((1 << shift) - 1));
        &node_fractions[node][share_index * sub_chunk_bytes..]
    };
    let is_known = std::array::from_fn(|node| get_digit_shift(node) != shift);
    let layers: Vec<_> = (0..LAYER_COUNT).filter(|&layer| is_unpaired(lost_node, layer)).collect();
    let mut solver = LayerSolver::new(is_known, sub_chunk_bytes)?;
    solver.solve_layers(&layers, get_stored);

    let mut fragment = vec![0; length];
    for (run_index, output) in fragment.chunks_mut(sub_chunk_bytes << shift).enumerate() {
        let (partner, partner_layer) = get_partner(lost_node, run_index << shift);
        let batch_index = layers.partition_point(|&other| other < partner_layer);
        let uncoupled = solver.get_uncoupled(partner, batch_index);
        if partner == lost_node {
            output.copy_from_slice(&uncoupled[..output.len()]);
        } else {
            let stored = get_stored(partner, partner_layer);
            combine_bytes(output, uncoupled, stored, |left, right| halve_byte(left ^ right));
        }
    }
    Some(fragment)
}
