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
- Text in an export's form has [its own entry](import-literal-marks.md).

**Wrong guesses.** The spike rule first covered integers, and refused a visibility of 9999 beside 8000. The footer rule
first skipped a final `ERR`.

**What the tests found.** WeeWX 5.5.2 wrote a database in each unit system, and the reader passed on its first run. The
property test in `spellings.rs` generates a table and its spelling, and computes the required flags without the importer.
It found three faults, and then passed 20,000 cases. CI runs 1,000.

| Found by | Fault |
| --- | --- |
| Property test | An aligned row of units that starts with `%` was a comment, so every field lost its unit. |
| Property test | An aligned row that starts with the missing value `--` needed `--marked-rows`. |
| Property test | `08.08.2027` needed `--date-order`. My first fix also accepted a file with both `13/02` and `02/13`. |
| A trial of a spelling that the generator had excluded | `"a", "b"` kept its quotes, so numbers were stored as text. |
| Respelled Open-Meteo files | A row between `utc_offset_seconds` and its value hid the offset. With another separator, the source was not identified. |
| Files written in the layouts of public archives | Only the first site's offset above the header counted, and `All times are UTC` did not. |
| The data files of pvlib | Since monthly rows are accepted, the list `month,year` above PVGIS's typical year was taken for the header. |

**What cannot be told apart.** Each has a test that is expected to fail.

- 999.9 hPa between 1004.1 and 1001.6 is ordinary weather. Refusing it would refuse most years of most barometers.
- A rain gauge writes two equal rows for the two 02:00. So does a logger that repeats one and loses the other. Refusing
  both would refuse nearly every hourly file of a gauge, after the user has stated that its order is right.
- `Wind Dir` is one name and `vent neig` is two, at the same positions. Only names in a list of quantities are separated.

**False refusals of the spike rule.** A year of one home barometer (mbirth/pywws-data-falkensee) was cut into daily and
monthly files, at intervals of about 9 minutes to 6 hours. 55 files had a measured 999.9, and none was refused.

**Unmeasured.** The cost of reading every converted file twice.
