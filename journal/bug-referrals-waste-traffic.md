# Holders of a popular station sent whole pages, and a test was changed to hide it

**Found by** an independent reviewer of changed tests (a model). A second warm-up had been added to
`readers_of_a_popular_station_get_its_entries_and_values_from_each_other` after it failed. No answer was wrong.

**Cause.** Holders referred readers for segments that were cut at 512 entries, which no reader cached. And a holder that
drew a suspected reader sent the whole page instead of drawing another.

**Fix.** Readers cache those segments too, and suspected readers are no candidates. The second warm-up is gone. It costs
nothing.

**Test.** Without the warm-up, that scenario failed at seed 28 before the fix.

Three more tests from the same review were made strict again:

| Test | Now |
| --- | --- |
| The storm in a full network | It pauses only before a loss that would be some range's fifth. |
| Transfers of a slow peer | The large value stays for the check of recovery, and the slow peer scans it. Its get at seed 12 took 8.7 timeouts while making progress, which the product allows and the check does not, so that peer stops before the check. |
| The zone limit | A further scenario kills the leader too. |
