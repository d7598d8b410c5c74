# A contended key ran out of ballots while a holder is down

**Found by** an independent tester (a model), in the guarded writes that keep uploads and imports from replacing newer
readings. With 13 of 14 peers, two clients imported the same rows about 42 times each. Every later import of those rows
failed with conflicts, until the holder returned. No data was lost, and plain puts are not affected.

**Cause.** A key can be outbid about 64 times in one epoch, and a put that loses leaves its ballot behind as pending fragments.
Only a new epoch gives new ballots, and garbage collection got one only while all 14 holders were settled.

**Fix.** A put that finds no higher ballot sends `RequestEpoch`, and retries until its timeout. The leader starts a requested epoch once
12 holders, and all that answer, have settled.

With that alone the test took 115 s. Losing ballots now accumulate beyond one epoch's, and an inspection read every fragment of the row,
each by decoding the whole row. A writer's inspection now reads none.

**Cost.** One epoch for about 64 ballots, at most one per failure timeout. The fragments of losing ballots stay until all 14 holders
answer. With a leader of an earlier release, the put times out.

**Test.** `put_succeeds_after_contention_while_a_holder_is_down` failed before the fix.
