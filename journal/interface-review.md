# Review of the commands, the clients and the file formats

A model that had not written this code read `dorado-readings`, `dorado-tables`, `dorado-client`, the station, upload and
admin routes, the commands and the Python package, and then ran the examples of their pages.

## Faults

| Fault | How it was found | Now |
| --- | --- | --- |
| The README's `cargo run --release -- demo` failed, as a second package had a default binary | Running it | CI checks that only one has |
| The Python client gave up 3 s after its timeout, even on a transfer with progress. A put of 16 MiB needs 9 s of a home uplink. | Comparing it with the Rust client | It probes the peer too |
| `48.137` was imported as 48137 beside an integer | An audit | [An error](readings-files.md#a-point-with-two-meanings) |
| `unavailable list --last 1d` listed keys of any time, and its output feeds `unavailable clear` | Reading the callers of `create_parameters` | It requires `--station` |
| `--since` after `--until` gave an empty, complete scan | Comparing with Python | A usage error |
| A period in Python included keys such as `8812/notes` | Comparing with the commands | The same bounds |
| `network init` and `declare-lost` ignored `--cluster` when they chose the root key | Four copies of one pair of flags | One `OnlineNetwork` |
| `credential --station` accepted names too long for any reading's key | Two parsers | One |

Most came from logic that exists twice, in two commands or in two languages.

## Duplicates that stay

| Code | Reason |
| --- | --- |
| Three decoders of a reading | Two are fast paths with [measured](python-columns.md) [gains](readings-files.md), and property tests compare them with the third. |
| Finding a peer, in Rust and in Python | The package installs without the binary. |
| The defaults of `Status` fields | The benchmarks read the baseline commit's peers. |
