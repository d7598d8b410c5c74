# One missed row cost a spare 32 KB

`copy_of_a_peer_that_returns_late_counts_again` failed on 7 of 100 seeds: after one delete, 66 of a slot's 100 fragments were copied.

**Cause.** A holder forgets a changed row when it reads it for its spares. If the epoch ends during that call, a spare that was never
away misses the row too. Each comparison then copied the whole part that differed, which has up to 32 KB.

|Option|Verdict|
|---|---|
|Put the rows back if the call is cancelled|It covers only this race, and not a spare that was away.|
|Compare row by row|The totals of a row are larger than the fragment of a 250 B reading.|
|Compare a single differing part again, in 16 parts|Chosen. It costs one call, and nothing for a new spare, whose parts all differ.|

All 7 seeds then passed.
