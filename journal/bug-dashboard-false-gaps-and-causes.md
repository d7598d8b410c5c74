# The dashboard showed false gaps, and named two false causes

**Found by** an independent tester (a model).

| Symptom | Cause | Fix |
| --- | --- | --- |
| A period with up to 3 readings had gaps between regular readings. | Below 4 readings, the page assumed an interval of 5 minutes. | Below 16, it reads the keys of 16 readings on each side of the period. A station with 2 or 3 readings in all has its shortest interval. |
| A registered station without readings was "No such station". | Only its keys were checked. | The list of stations decides, which includes the registry. The result also names a retention policy's expiry time. |
| A token that ends in `”` gave "Peer unreachable". | `fetch` throws for such a header, as it does for a refused connection. | Characters that no token can have are removed at its ends, and named inside it. |

**Cost.** Two scans of 16 keys for a period with few readings. A station with a single reading still gets 5 minutes, as
nothing shows its rate.

**Tests.** `test_gaps_between_few_readings_follow_the_rate_of_the_station`, `test_registered_station_without_readings_exists`,
`test_characters_copied_after_the_token_are_ignored` and `test_invalid_character_in_the_token_is_named`. Each failed before the fix.
