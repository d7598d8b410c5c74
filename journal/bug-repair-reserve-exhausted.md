# A full network loses values once its repair reserve is used up

[Admission](admission.md) later moved the limit from 15% to 60% of the storage, and the scenario now passes. [The work on the reserve](repair-reserve.md) recorded it: among 24 full peers, fragments stayed missing from the fifth
departure on.

**Cause.** Repair has no space. Clients may fill 70% of each storage limit, and repair 87.5%.

**Attempts.** A developer (a model) built two, and ran the scenario's departures on seeds 0 to 7. Its 32 peers of 500 KB hold 166 to
168 values of 40 KB.

| Rule | The departure that loses the first value | Verdict |
| --- | --- | --- |
| Unchanged | 11 or 12, mean 11.75 | |
| A value that lacks 1, 2 or 3 fragments must leave 30, 20 or 10 KB to more endangered ones | 10 to 12, mean 11.1 | Worse. The cause was not traced. |
| Repair may also use the 2/8 of the headroom that Sync has | 12 or 13, mean 12.4 | Dropped. It gains less than one departure, and takes the space without which no failed holder can be replaced. |

A third was not built: holders delete fragments of complete values, to make space for endangered ones. In seed 0 repair stopped at
372 KB of fragments on each peer. With 11 fragments of each value, perfectly placed, the first loss would come with the 14th departure. But
one or two failures would then destroy any value, which breaks the promise that an acknowledged write survives two.

**Why no fix removes it.** A value survives an arbitrary departure only with 11 fragments. For 168 values those are 7.39 MB, and the 15
peers before the last departure have 7.5 MB for them, their entries, their descriptors and all compaction. A larger reserve would pass this
scenario, and fail the same one with more peers at the start. Only refusing writes beyond the space of 14 peers would remove the fault.

**Test.** The scenario `full_network_keeps_its_values_while_its_peers_depart_one_by_one` is expected to fail.
