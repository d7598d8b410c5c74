# A value that is closed without a new generation stays deleted

**Problem.** A range keeps its quorum, but a value has 9 fragments. `close-loss` deletes it, and holders that return later adopt the tombstone, although they would complete it. Only a new generation creates archives.
`value_that_a_closure_has_given_up_without_a_new_generation_returns_with_its_holders` is expected to fail.

| Option | Result |
| --- | --- |
| Archive such values under the range's own generation | Not built. A returning holder drops its fragments in Sync, in a handoff or at a commit, and each would need the rule. The first generation archives no purged tombstones, so a merge could not rule out a later delete. |
| `close-loss` first continues the range in a new generation, with the descriptor of a cancellation | Tried in the simulator. The value returned with its holders on 7 of 7 seeds. It also returned by itself if the closure never followed, on the one seed that was run. |

The second needs no new rule of the protocol, and is the fix to build. It was left out, because its effects on every ordinary `close-loss` are untested:

- The command would need `root.key`, and `unavailable clear` would keep the bug.
- Each spare of the range would copy all of its rows to an archive, in a network that has just lost peers.
- A backup from before a new generation undoes the deletes whose tombstones are purged, when it is accepted.
- A mirror takes a network without any known generation for a new one, and keeps out that run's deletes of all keys.
