# A late batch of `import` or `delete-range` replaced newer readings

Found by an independent tester (a model), on real peers.

## Symptom

A peer's machine slept with a batch in its socket buffer. The command sent the batch to another peer, and exited with 0. The user
imported corrected readings. The machine woke, and its copy of the batch deleted or reverted all of them.

## Cause

The commands took a repeated write for harmless. But a write gets its version when a peer runs it, so the late copy was the newest.

## Fix

Each write of these commands names its base: the state of the key that the command has read. It is a
guarded write, so it is refused if the key has changed, and its version is below that of
any later write if only its commit is late. After a conflict the command reads the key again. It repeats the write if it finds its
own value, and otherwise reports the key.

## Rejected designs

- "Only if absent" for imports. A late batch would undo a later delete. The base therefore names the tombstone, or the purge
  counter of a key without an entry. A scan shows neither, hence `POST /v1/bases`.
- A deadline in the batch. It depends on a clock that counts the time of a suspension.

## Cost

A guarded delete takes one more round trip. Both commands need a peer of this release as their coordinator, and fail without writing
on an older one. An import's request for bases replaces its scan of keys.

## Tests

`late_batches.rs` holds back a command's first batch in a proxy, and delivers it later. The `late_` scenarios in `guarded_writes.rs`
cover late commits and purges. They fail with the mutation `ignore_write_base`, which restores the old behaviour.
