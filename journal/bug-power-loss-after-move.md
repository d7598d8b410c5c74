# A power loss after a move lost every peer

**Found by** an independent tester (a model).

**How it showed.** 14 peers were moved with `mv`, confirmed and started, and acknowledged a put. After a power loss 4 s
later, their tables and keys were empty files.

**Cause.** Recovery took an end marker as proof that the log was synced, and a manifest as proof that its tables were. That
holds only for files that the store wrote itself.

**Fix.** An open that finds copies, a truncated log or no mark calls `syncfs` before it changes anything. Syncing only the
store's files would leave out `peer.key`, the parent directories, and a network directory that was moved with them.

**Cost.** One `syncfs` after a move or an upgrade from a979d28. It also waits for other programs' data.

**Tests.** `continuity::moved_files_survive_a_power_loss_after_the_first_open` of the store.
