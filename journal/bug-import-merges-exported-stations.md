# `--station` merged the stations of a backup

**Found by** an independent tester (a model) as a lead, which a developer confirmed on the real program. The readings of
every exported station were stored under the one name, with exit code 0. With a flag such as `--missing`, each reading
also got a field `station`.

**Cause.** The flag replaced the station of each row, and nothing compared the original stations.

**Fix.** Exports are read with their own stations, and renamed afterwards. A second station in any export of the import
is an error.

**Cost.** A deliberate merge needs `--ignore-column station`. For other files, `--station` still applies to every row,
and a station column is kept as a field.

**Test.** `station_flag_does_not_merge_the_stations_of_exports` in `crates/dorado-tables/tests/files/`.
