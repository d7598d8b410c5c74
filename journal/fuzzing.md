# Fuzz targets

## Problem

Dorado decodes bytes from peers, clients, disks and key files, and release builds abort on a panic.
Random bytes rarely pass a decoder's first check: the peer's message types are private, a request
must name an adopted descriptor, and everything on disk has a checksum.

## Decisions

- **One function per target**, run by both `cargo test` and libFuzzer. One libFuzzer binary selects
  the target by an environment variable, so the instrumented build links once.
- **Seeds are built, not checked in.** The peer's seeds are recorded from a simulated cluster through
  joins, writes, a holder's death and splits. That yields 16 message types without exporting any.
- **Peers and stores run on the simulator's executor.** A panic in a background task reaches the
  fuzzer, a hang is a step limit, and timeouts cost no real time. Tokio's paused clock was not used,
  because its feature would be unified into workspace builds of the product.
- **Checksums are bypassed by linearity.** An edit XORs one byte, and cancels its effect on the CRC
  with four bytes at a chosen distance. It needs no knowledge of the formats and no switch in the
  store. The cost is that it changes five bytes, unless the four are the checksum itself.

## What failed

- Requests recorded at later epochs were first prefixed with a recorded publication of descriptors.
  The fuzzed peer is often not a holder of those, and it served 31 of 48 seeds. Addressing every
  seed to the first range gives 45 of 48, with less code.
- With a call latency of 2 ms, 200 mutations of `peer_responses` took 43 s. With 40 ms, all the
  mutation tests together take 6 s on two threads.
- The routing table's convergence test first allowed three rounds of gossip around a ring of 8, and
  failed. The bound was wrong: a table ignores the death of a peer that it does not know, so a false
  death can travel only backwards, one hop per round. The test now allows 8 + 2 rounds.

## First libFuzzer run

About 60 s per target on one core of a busy machine, with overflow checks and no sanitizer.

| Target | Executions | Edges | Result |
| --- | --- | --- | --- |
| `rows` | 1,510,013 | 433 | No failure |
| `pages` | 1,470,758 | 1,050 | No failure |
| `frames` | 1,079,184 | 242 | No failure |
| `identity` | 567,676 | 1,982 | No failure |
| `api_response` | 93,787 | 4,196 | No failure |
| `api_request` | 93,013 | 9,240 | No failure |
| `peer_requests` | 22,005 | 15,951 | No failure |
| `store_damage` | 16,800 | 3,835 | One underflow, after a segment is truncated |
| `store_format` | 3,772 | 4,103 | Four panic sites, and garbage collection that does not end |
| `peer_responses` | 1,127 | 17,664 | One slow input. The endless scan, which seeded mutation found, was excluded |

The two peer targets and `store_format` ran too few inputs to say much about what they did not find.
One `peer_responses` input exceeded libFuzzer's 10 s timeout. It is not a hang: without
instrumentation it ends after 0.8 s of CPU time, which includes the recording of the cluster.

## Second libFuzzer run

After the fixes, without exclusions, on one core per run. The recording had lacked 5 of the 20 message
types. It now adds a large value, a late joiner, three simultaneous deaths, and deletes.

| Target | Seconds | Executions | Result |
| --- | --- | --- | --- |
| `peer_requests` | 60 | 26,599 | No failure |
| `peer_responses` | 60 | 5,571 | No failure |
| `store_damage` | 60 | 25,460 | No failure |
| `store_format` | 60, then 3 runs of 90 | 185,182 | No failure |

## The parsers that are new since c30ed86

| Parser | Target |
| --- | --- |
| Messages of registers, blocks, spares, archives and retention | `peer_requests`, `peer_responses`, `pages`, `rows` |
| Compressed payloads, and the messages of relays | `transport_messages`, `frames` |
| Metadata version 4, and the position record | `peer_records`, `store_format` |
| `If-Match`, and the parameters and bodies of new routes | `api_request` |
| Registry entries, and stored readings in a question | `api_session`, `exports` |
| Credentials with limits, enrolment codes and login options | `codes` |
| Rates, periods, sizes, URLs, regions, times, uploads and the list of volunteers | `texts` |
| The spool, monthly totals, the operator's retention records and `mirror.json` | `local_files` |
| Import and the restore of exports | `import_text`, `import_binary`, `exports` |

Nine of those targets are new. The command was only a binary, so it became a library with a hidden module `parsers`. `texts` passes values to single flags, because
a whole command line would look names up. The Parquet seeds have no checksum, which would refuse every mutation.

The machine's load was 100 to 1,000, so a run of 10 minutes got between 1% and 55% of a core. The table has the sums of each target's runs. No
parser changed between the last run of its target and bd50a4c8.

| Target | Minutes | CPU seconds | Executions | Edges |
| --- | --- | --- | --- | --- |
| `transport_messages` | 20 | 372 | 3,213,479 | 1,326 |
| `pages` | 20 | 324 | 2,207,577 | 1,533 |
| `local_files` | 20 | 380 | 1,875,006 | 5,158 |
| `codes` | 20 | 371 | 606,694 | 2,634 |
| `texts` | 20 | 366 | 127,744 | 9,774 |
| `rows` | 10 | 16 | 122,622 | 733 |
| `import_text` | 22 | 324 | 79,416 | 11,113 |
| `api_request` | 20 | 368 | 79,239 | 25,777 |
| `frames` | 10 | 10 | 56,593 | 258 |
| `store_format` | 20 | 329 | 38,902 | 6,186 |
| `peer_requests` | 10 | 318 | 30,709 | 22,559 |
| `exports` | 20 | 131 | 19,873 | 10,383 |
| `peer_records` | 20 | 377 | 15,840 | 47,439 |
| `import_binary` | 4 | 22 | 13,026 | 8,436 |
| `peer_responses` | 10 | 309 | 7,954 | 24,714 |
| `api_response` | 10 | 9 | 4,010 | 4,375 |
| `api_session` | 4 | 21 | 448 | 45,448 |

`import_binary` and `api_session` missed the 10 minutes, because their last build took 29. An earlier run of `import_binary` is not counted, as its
seeds still had checksums. These two, `rows`, `frames` and `api_response` had too little CPU time to say much about what they did not find.
No target reaches the new routes' responses in the clients, or the Python package.

| Find | Found by | Fix |
| --- | --- | --- |
| `import` panicked on a quoted cell that ends with a multi-byte character. | Seeded mutation of `import_text`, and libFuzzer's earlier run of `import_binary` | The cell ends after its closing quote. |
| `import` looped for ever on a WeeWX database whose rows are out of order. | Seeded mutation of `import_binary` | Row ids must ascend. |
| A `mirror.json` without chunks gave a complete mirror that fetched nothing. | Writing the property of `local_files` | It is refused. |

## Parameters, request lines and readings

These ran for 10 minutes each on de09b988, with overflow checks. The first two shared one core, and all three shared it with builds. None found a panic, a hang or a violation.

| Target | Executions | Longest input allowed | Slowest input, in CPU time with instrumentation |
| --- | --- | --- | --- |
| `api_parameters` | 65,848 | 4 KB | 74 ms |
| `upload_request` | 191,124 | 70 KB | 12 ms |
| `stored_readings` | 5,486 | 4 KB, which expand to 4 values of 1.1 MB | 460 ms |

An input of `stored_readings` is up to 16 requests, and 14 peers serve them on one thread, so its time says little about one peer. Its corpus, 1,527 inputs with a value,
was therefore replayed on 14 release processes of 0e1d1ad0, while another client asked for `/health` every 5 ms. All 16,669 requests got 200. The peer's main thread used at most
11 ms of CPU during one `/health`, and none took 0.15 s. An earlier replay of 1,401 of these inputs, which did not record the CPU time, had one `/health` of 1.5 s. Its cause is unknown.
