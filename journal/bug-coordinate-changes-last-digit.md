# The registry changed the last digit of a coordinate

**Found by** an independent tester (a model).

**How it showed.** A box omitted the station on its edge, whose latitude was 52.178078198464476.

**Cause.** By default serde_json does not round every float correctly.

**Fix.** The workspace enables its feature `float_roundtrip`.

**What remains.** An entry that an earlier release changed keeps that digit until it is set again.

**Tests.** `registry::coordinates_keep_every_digit`.
