# An upload or an import erased an acknowledged reading

The manual admitted both cases. Independent testers (models) showed them on real peers.

## Symptom

- Two different uploads for one time, sent at once through two peers, both got `success`, and one was erased.
- An upload got 503 with its entry on 2 holders, which then went down. Another upload for that time got `success`, and was replaced
  when the 2 holders returned.

Import had the same races.

## Cause

The check was a read before an ordinary put. The read misses a write in flight, and an entry on a few holders. Both writes then
took counter 1, and their random write ids decided.

## Fix

Uploads and imports now make guarded writes. The write id is a ballot, and the pending
fragment is its promise. A put outbids every pending put, and is acknowledged only if nobody has outbid it by the end of its commit.
It learns both from `InspectRows`, which the previous release already serves. So the guarantee holds while holders are being
upgraded, for every upload that a new peer receives.

## Rejected designs

- A holder refuses a second pending fragment. A refused write then blocks its key until garbage collection, which needs all 14
  holders, so an interrupted import could not be resumed. Older holders would not refuse either.
- A ballot without the epoch. A new holder may lack pending fragments, and the model check has a counterexample.
- A second version for a put that was outbid after its commit. A reader may have returned the first. The client reads again instead.

The first test expected exactly one winner without such a read. But every competing put can end with a conflict, and the one
that finds its own value must write it again.

Ballots were random at first. A tester found that 16 identical uploads then kept outbidding each other, since each must write its
value again. A ballot now comes from a hash of the key, the base and the value, so identical puts are one write.
Adding that hash to the outbid ballot was wrong: two puts that outbid each other got the same sum, and mixed their fragments. The
concurrency tests caught it, and the hash is now the low bits of the ballot.

## Cost

A guarded put takes two more round trips, without a disk sync. One that meets a pending put, even an abandoned one, waits about
0.4 s and stores its fragments again. Write ids have 34 random bits instead of 64 for a guarded put, and 63 for an unguarded one.
No peer message or stored format changed.

## Tests

The scenarios in `guarded_writes.rs`, `concurrent_uploads_through_two_peers_are_all_kept`, and the model in
`dorado-model/src/guard.rs`. The mutation `ignore_write_base` restores the old behaviour, and the first two then fail.
