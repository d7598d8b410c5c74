# The ring stayed green, and the key distribution was wrong

**Found by** an independent tester (a model). The distribution gave 100% to a station with 13% of the data. With 5 of 18
ranges unreadable the ring stayed green. The network card listed 8 of 14 unreadable ranges as if they were all. On 20
peers I saw 70% for a station with 13%, and 25% for the key of the readiness probe.

**Cause.** The page took the peers' positions for a sample of the data. In a young network every peer takes its position
in the first data, and no peer relocates while the loads are even. The ring's angles were quantiles of those positions,
so every range after the last position shrank to one dot. The ring and the health line also knew only the ranges held
by that peer. The census lists 8 intervals of a kind, which neither the page nor `dorado network health` said.

**Fix.** The census has a sample of 64 ranges with their bytes, and the distribution is drawn from it. The ring's scale
counts ranges as well as peers. The ring and the health line show the network's unreadable and lost ranges. The page
and the command say when a list is cut, and the list of releases counts the rest.

| Source of the distribution | Verdict |
| --- | --- |
| The held ranges | Free, but in a large network they are one neighbourhood. |
| `/v1/ranges` | 14 calls for each range, from each open page. Not built. |
| The 64 ranges with the lowest hashes, in the census (kept) | No further request. Exact up to 64 ranges. Beyond, a share of 13% has a standard error of about 4 points, by calculation. |

**Cost.** A census reply grows by about 70 bytes for each range of its peers, up to about 4.5 KB with usual keys. `/v1/network`
has `sampled_ranges`. A range's bytes are not split by station, so a small network has columns that span several.

**Tests.** `python/tests/test_dashboard_ring.py`, whose tests all failed before the fix, and `truncated_list_of_ranges_is_reported`.
