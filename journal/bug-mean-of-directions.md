# The mean of 350° and 10° was 180°

**Found by** an independent tester (a model).

**How it showed.** NDBC's `WDIR[degT]`, PVGIS's `WD10m[deg]` and TOA5's `WindDir[Deg]` got an arithmetic mean. A count of 16 points was averaged as degrees.

**Cause.** A direction needed one of four spellings and `dir` in its name, and every other field was linear.

**Fix.** `accumulator.rs` classifies the unit and the name separately. An angle that is not known to be a direction or linear has no mean. A direction without a
unit has one only if its numbers exclude sectors, tens of degrees and radians.

**Cost.** An hour in which a unitless direction in degrees stays within 36° has no mean.

**What remains.** A direction with neither an angular unit nor a known name is linear.

**Tests.** `direction_has_a_mean_only_on_a_known_scale`.
