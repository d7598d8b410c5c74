# A duration in a query aborted the peer

**Found by** an independent tester (a model).

**How it showed.** `GET /v1/readings?last=18446744073709551615s+1000ms` with a reader's token aborted each of 14 peers.

**Cause.** humantime 2.4.0, its newest release, carries nanoseconds only above 10^9, and `Duration::new` then overflows. Release builds abort on a panic.

**Fix.** `dorado_core::duration` is the one grammar of the peer, the commands, the benchmarks and the simulator. It uses fundu, with humantime's units and
their lengths. The fuzz target `api_parameters` takes every route's parameters from the OpenAPI description, and its dictionary has the limits of integers.

| Option | Result |
| --- | --- |
| jiff's friendly format, which was already a dependency | By its grammar it refuses `1.5d`, `6M` and `30m 1h`, which the release accepts. A service's saved flags could have stopped a peer. |
| A length limit before humantime | Keeps a parser that panics. |
| fundu | Accepts those and saturates. It takes a bare number for seconds, so `400 000d` was 400 s, and `1.2.3s` was 1.5 s. One check refuses both. |

**Failed attempt.** That check first counted numbers and units, and the test showed that `1.2.3s` passed.

**Cost.** Digits with spaces between them, which humantime joined, are an error.

**Tests.** `duration::tests`, `readings::invalid_question_names_its_parameter` and `every_parameter_takes_every_word_of_the_dictionary`.

**Fuzzing.** Each target ran for 10 minutes under libFuzzer, with overflow checks, and found nothing.

| Target | Inputs | CPU time of the slowest |
| --- | --- | --- |
| `api_parameters` | 166,593 | 66 ms |
| `upload_request` | 352,385 | 5 ms |
| `stored_readings` | 9,043 | 789 ms, for about 12 requests and all 14 instrumented peers on one thread |

libFuzzer lengthens its inputs slowly, and those of `upload_request` stayed under 400 bytes.
