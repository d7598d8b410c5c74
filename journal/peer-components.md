# Dividing the peer into components

## The problem

`impl Peer` was in 67 of 93 files, with 278 methods and 20 public fields. Any method could lock any state, so the
lock order lived in one comment, and nobody could say what a change to the read path might touch. The planner and
the repair passes were async methods, which only a simulated network could test.

## The cycles, and how each was cut

The intended order, `Rpc` ← `Ring` ← `Holder` ← `Coordinator` and `Maintenance`, had these edges against it:

| Edge | Cut |
| --- | --- |
| The ring learns a descriptor, and the holder must adopt it before the caller goes on | A listener that `Peer` implements. A channel was considered and dropped: `Publish` is followed at once by the request that needs the descriptor, so adoption must be synchronous. |
| A failed call wakes the ranges of that peer; a call to oneself skips the transport | One trait on `Rpc`, also implemented by `Peer`. |
| Gossip carries the log position and the load, and the ring has records in the store | `LocalStore`. The old `Holder` became `RegionStore`, which knows no ring, so this can be a strong reference and its queries cannot fail. |
| A vote or a read asked the maintenance task whether a stand-in had looked for a newer descriptor | The flag moved into the held region. It was a safety condition in a component that should only affect progress, and it was read under another lock than the role that it restricts. |
| A commit checks the range's size, and a traffic period wakes overloaded ranges | The dispatcher calls maintenance after the holder. |
| Sync and repair used the coordinator's page and fragment reads; the operator's requests used maintenance's surveys | A module `quorum` below both, with functions and no state. |
| `FetchFragments` was answered from the store and from the read cache | Two requests. A holder no longer completes a repair from a value that it happens to have read. |

The first plan had a listener for each layer, set after construction. `Arc::new_cyclic` made that unnecessary, once
everything that can fail was moved before it.

The routing table and the directory have some 25 distinct queries. They are lent as read-only views and not wrapped
one by one. The price is that a caller holds the lock while it has the view.

## State machines

| Machine | Who calls it |
| --- | --- |
| `ReadQuorum` | The peer. The model check calls its rule, `ReadRule`, with small quorums. The whole machine would put hedging and listing into the model's states, and neither can affect safety. |
| `Planner` | The peer. Its steps that probe peers or scan rows are outputs, which the leader performs and reports. |
| `RepairPlan` | The peer, and the model of loss rates. |
| `PeerHealth` | The peer. |

The choice of a split for load and of the next step of a merge are still async methods of maintenance. The planner
decides when they run and what follows from them.

## How it was done

A script moved the methods and rewrote their receivers, and the compiler's diagnostics rewrote the imports. Of 115
scenarios, 111 passed at the first run. The other four counted requests, and are in `one-read-path.md`.
