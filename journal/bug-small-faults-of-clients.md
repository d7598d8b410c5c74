# Small faults of questions and clients

Independent testers (models) saw or read these.

| Fault | Outcome | Test |
| --- | --- | --- |
| `readings` with 1,000 stations got 431. | The Rust client asks in groups of 4 KB and joins the answers, as Python does. A higher limit would not help behind a proxy. | `client_asks_about_more_stations_than_fit_in_a_url` |
| Statistics between a gap's bounds gave part of an hour as complete. | The bounds select buckets, which are computed from the station's whole period. | `bounds_within_a_bucket_select_all_of_it` |
| A new client selected a peer that had lost the network. | Such a peer still knew 15 of 16 peers, but counted its range as unreadable. Both clients prefer a peer without one. If all have one, a command waits for each probe, up to 3 s. | `test_new_client_prefers_a_peer_without_unreadable_ranges` |
| `doctor` predicted a full disk in a young network. | A minute's growth was multiplied by 60. It is now that of the last hour, as the manual says. Peers that left within that hour are not counted, so churn lowers it. | `growth_of_a_young_network_is_not_extrapolated` |
| After `pd.concat` of separate calls, a bare `humidity` is only the part without a unit. | Open. The first call cannot know the second, and plain frames have no hook. Naming every such column `humidity[?]` would break `frame["UV"]` in every program, and a list of quantities `frame["temperature"]` for stations without units. | Expected to fail |

The manual had false statements too: the counter example read an absent key, `credential` and `network list` take no `--api`, `unavailable clear` needs no root key, Python repeats a write after `backlogged`,
and a restore can bring expired readings back.
