# `declare-lost` discarded healthy ranges behind a stale descriptor

Found by an independent tester (a model).

## How it showed

The selected peer had cached descriptors whose holders had all left, and a round trip of 1.3 s. The command discarded up
to 3,000 of 4,000 keys.

## Cause

The search for a successor gave up after 1.1 s, and returned the same as after finding none.

## Fix

A listing now only suggests that a range is lost. `operator/range_evidence.rs` surveys it again. Unless 6 intact holders
are at its epoch, which excludes a working successor, it asks every peer around the range for a newer descriptor.

Each peer that does not answer is named in a `CheckPeers` request to up to 48 other peers. It counts as stopped only if
none of them reaches it, and its host tells a majority that it is absent (`CallError::Absent`). The proposal fails if
the remaining ones could be a quorum, or could be the 4 peers to which a successor is published.

## What was considered, and what remains

A longer timeout would only have moved the limit. A listing through such a peer can still show a stale descriptor as
lost, but nothing is discarded on that.

The first version surveyed and confirmed each lost range's neighbours again, and repeated its checks of peers. In random
runs of the simulator a proposal then took more than 8 timeouts. It now reuses both results.

## Cost

A new request, which 3 peers must know. A declaration takes several more round trips. The new commands send `force`, so
a peer of the previous release refuses them.

## Test

`loss_evidence::slow_peer_declares_no_range_whose_cached_holders_have_left`.
