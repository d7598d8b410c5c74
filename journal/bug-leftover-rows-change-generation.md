# Outdated spares were merged as the writes of a later generation

**Found by** a developer (a model), in the trace of a new scenario for another bug.

**How it showed.** A range was declared lost twice. Outdated spares of generation 0 had returned between the declarations, and the holders of generation 1
returned after them. `close-loss` then wrote overwritten values and deleted keys, without any acceptance.

**Cause.** A peer copies its rows to an archive when it adopts a declaration, and deletes the originals later. The spares could not while generation 1 had no
quorum. At the second declaration they archived the same rows again, under generation 1. The holders of that generation confirmed them, because none had a newer entry.

**Fix.** A peer that never had the entries of a generation does not archive a row under it that one of its earlier archives has.
Omitting every row with an earlier ballot was rejected: a survivor of an acceptance has such rows in no archive.

**Test.** `rows_of_outdated_spares_count_as_no_writes_of_the_next_generation`, which fails without the fix.

## A full peer still offered them

**Found by** an independent tester (a model), who read the code. A peer without space for its archive offers its remaining originals as rows of that archive, and that path lacked the filter.

A scenario with a full outdated spare did not show it: leftover rows need no copy, so its adoption was not postponed. That takes a further row of the later generation, which has no space.
`full_peer_offers_no_leftover_row_as_a_write_of_the_next_generation` builds that store, and failed before both paths shared the filter.
