# A peer on a full btrfs exited at its upgrade

**Found by** a developer (a model), who upgraded 14 peers of 3119c58 in place, 5 of them on a full btrfs. Those exited with
`cannot write format.json: No space left on device`. The release itself restarted there.

**Cause.** The format version is [raised in place](bug-old-release-changes-directory.md), but btrfs needs a free block even for that.

**Fix.** If that write lacks space, the peer removes `store.reserve`, syncs the file system, and writes again.

**Cost.** Another program can take the released space before the store does.

**Test.** `only_a_write_that_lacks_space_gets_that_of_the_reserve` covers the retry with an injected error. No test mounts a btrfs.
