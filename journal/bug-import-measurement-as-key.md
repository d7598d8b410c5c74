# A pressure became the station, and seconds became hours

**Found by** an independent tester (a model), as leads. `Station (hPa)` was chosen over `station_id`, and 10 in `Time (s)` after a date was 10:00.

**Cause.** Headers are matched without their brackets, so their units were ignored.

**Fix.** A column with a known unit is no station, unless `--station-column` names it. A time of day in seconds or minutes is refused.

**Cost.** None.

**Test.** `measurement_is_neither_the_station_nor_the_hour` failed before the fix, at the station.
