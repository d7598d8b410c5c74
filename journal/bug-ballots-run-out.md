# A contended key runs out of ballots while a holder is down (open)

**Found by** an independent tester (a model), in the guarded writes that keep uploads and imports from replacing newer
readings. With 13 of 14 peers, two clients imported the same rows about 42 times each. Every later import of those rows
failed with conflicts, until the holder returned. No data was lost, and plain puts are not affected.

**Cause.** A key can be outbid about 64 times in one epoch, and a put that loses leaves its ballot behind as pending fragments.
Only a new epoch gives new ballots, and garbage collection gets one only while all 14 holders are settled.

**Not fixed yet.** The guarded writes stay, because the race that they close lost acknowledged readings. The fix to try is a
new epoch on the request of a holder whose ballots are nearly used up, whatever the number of holders.

**Test.** `put_succeeds_after_contention_while_a_holder_is_down` is expected to fail.
