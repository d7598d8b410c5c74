# Import as profile, schema and conversion

**Problem.** The converter inferred conventions on demand, with up to six further passes, and stopped at the first
ambiguity. It ignored offsets above the header and in unnamed columns, so times were an hour off with exit code 0.

**Design.** `profile.rs` collects evidence in one pass. `schema.rs` is a pure function of that and the flags. The
converter applies the schema, and collects one ambiguity for each column and flag. `known_sources.rs` has TOA5, NDBC,
PVGIS and Open-Meteo as data. `source/weewx.rs` reads WeeWX's database, with the units of `weewx.units` 5.5.2.

The schema does not list the ambiguities itself, because an open convention matters only if a cell depends on it.
Sentinels and numeric times are still judged during conversion, and the dialect from the first rows.

**Decisions.**

- A lone `min` below an unknown name is refused. Taking it for minutes would misread a minimum.
- `190105200` is a Unix time and day 52 of 1901, just as `202618800` has two meanings. Alone, both are refused.
- A second, equal `02:00` is a reading only if the station has had equal consecutive readings before.
- Text in an export's form is still restored. Released exports have the same bytes, so converting would drop their
  stored -9999. A fix needs a mark in new exports, and `--file-kind` for old ones.

**Wrong guesses.** The spike rule first covered integers, and refused a visibility of 9999 beside 8000. The footer rule
first skipped a final `ERR`.

**What remains.**

- The WeeWX reader has never been run. It needs a test, and a database that WeeWX wrote.
- Known sources, zones above the header, passkeys, monthly rows and the list of ambiguities have no test in the project.
- A seeded property test over spellings, and a comparison of respelled files with the previous release.
- Every converted file is now read twice. That cost and the false refusals of the spike rule are unmeasured.
- Aligned names are separated only if each is in a list of quantities.
