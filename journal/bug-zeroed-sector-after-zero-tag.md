# A zeroed sector dropped the last frame without a report

Found by an independent tester (a model), by reading the code after one peer had reported nothing in an earlier run. [That peer probably had another cause](promise-audit.md#wrong-guesses).

A [small commit takes one sync](one-sync-per-commit.md) if any damage to its frame is evident. That rule forgot a header that crosses a sector
boundary. If the bytes before the boundary are zeros, and the next sector is zeroed, the frame looks like the end of the log. The first byte
is a random tag's, so it is 1 in 131,000 zeroed last sectors. The peer then had an old disk without knowing it.

Such a frame now syncs the mark too. By calculation that adds a sync to 6% of the small commits.

Test: `last_page::tests::zeroed_sector_is_detected_in_every_frame_that_takes_one_sync`.
