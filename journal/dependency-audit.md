# What the code assumes of its dependencies

## Problem

The simulator checks the peer against a model of the disk, the network and the clock. It cannot show
that Linux and the libraries behave like that model, and it runs none of the HTTP, TLS, file import or
command code. So each assumption was read against the source of the locked version, by a reader who
had not written the code. The statements about Linux rest on its documented behavior: no real device
was made to fail.

## Mismatches

Each test failed before its fix, unless the table says otherwise.

| Assumption | Fact | Effect | Fix and test |
| --- | --- | --- | --- |
| Corruption arrives as wrong bytes, and any error of a read is transient. | A bad sector is a permanent `EIO`. So is any failed checksum on btrfs and ZFS. | The scrub kept an unreadable fragment for ever and the holder reported it as present, so repair never renewed the loss budget. A compaction over a bad block would restart the store in a loop. | See [below](#bad-sectors). `device_errors` in the store's tests |
| A handler runs to its end. | hyper 1.13 drops it when the client's stream ends, unless `half_close` is set. | A console that closed right after sending lost its reading. A dropped upload also released its key while its write went on, which could then replace the next upload's acknowledged reading. | The upload listener sets `half_close`. `upload_is_stored_although_its_client_closes_after_sending` |
| A damaged Parquet file is refused. | parquet 60 compares page checksums only with its `crc` feature. | A file in which 1.5 had become 98.5 was imported without an error. | The feature is on. `test_import_refuses_a_page_that_fails_its_checksum` |
| Any documented setting of QUIC is safe. | With `ack_frequency_config`, noq 1.7 writes an `ACK_FREQUENCY` frame without checking that the packet has room, and panics. | A peer behind a NAT aborted, in 2 of 45 runs of `nat-faults` that kept their logs. | The setting is removed, and with it the saving of one acknowledgement for 10 packets. See [below](#intermittent-test-failures). |
| An exported file is durable once it is renamed. | A rename is durable after a sync of its directory. `tempfile` makes none. | Export, `delete-range` and a power loss could leave no copy. | The directory is synced. No test: checked with `strace`. |
| A full disk is `ENOSPC`. | A quota is `EDQUOT`, and `statvfs` does not show a user's. | A store at its quota failed again after each open, while creating its reserve file. | Both errors are tolerated alike. `store_opens_and_reads_at_its_disk_quota`. A write beyond a quota still fails the store, so the manual says to set `--storage-limit` below it. |
| An upload takes at most 16 KiB of memory. | hyper buffers about 400 KB of headers. | 512 connections could hold 200 MB without a login. | `max_header_size` is 32 KiB, and 128 KiB for the API. `unfinished_headers_over_the_limit_are_refused` |
| A client that sends nothing for 2 s has finished. | Two lost segments, or a busy machine, take longer. | A refused request got a reset instead of its error. | Only the total of 30 s remains. `client_that_pauses_within_a_refused_body_receives_the_error` |
| `network init` waits for its timeout. | Each probe got a third of the failure timeout. | One slow peer of 14 failed it with "knows 13 peers". With more peers, a zone could be left out. | Each probe gets the request's timeout. `first_descriptor_includes_a_peer_with_a_long_round_trip`, which was written after the fix |
| A process's sockets close within 20 ms of its record lock. | The lock goes with the descriptor table, and sockets in deferred work. | `cluster down` could return while ports were in use. Never observed. | It waits for the ports. |

### Bad sectors

`EIO` is also what a disconnected USB disk returns, and a store that reports damage is erased. Options:

| Option | Outcome |
| --- | --- |
| Every `EIO` is damage | A loose cable erases a store. |
| Count failures across scrub passes | The count is lost when the store restarts, which a failed compaction causes. It also cannot tell a long outage from a bad sector. |
| Retry after a delay | The store has no clock, and its readers block the peer's thread. |
| Retry after a directory sync that succeeds | Chosen. It has no state, and the sync shows that the device worked between the two failures. |

Only reads of tables and segments use it. An unreadable manifest stops the start with its error.

## Assumptions that hold

| Subject | Assumption | Checked in |
| --- | --- | --- |
| Failed `fdatasync` | The pages may be marked clean, so a retry proves nothing. The store fails, and recovery writes the last frame again from verified bytes. | `log.rs`, `recovery.rs` |
| Names | Each new segment, table, manifest, key, login, ledger entry and signed descriptor has its directory synced before anything depends on it. So has a removed login. | `dorado-storage`, `dorado/src/files.rs`, `network/` |
| Killed process | Its unsynced frames are visible to the next one, which syncs them before it answers. | `recovery.rs` |
| Locks | Closing any descriptor of a file releases a record lock. A peer opens `peer.lock` once. | `data_directory.rs` |
| Cancelled put or batch | It equals a coordinator's crash: the outcome is unknown, and no lock is held across an await. The write queue runs in its own task. | `client/write.rs`, `write_queue.rs` |
| Cancelled scan | Dropping the body closes each channel, and each reading task selects on that. Permits are guards. | `client/scan.rs`, `page_budget.rs` |
| Cancelled range task | An epoch change aborts it at any await. Each change to the store is one synchronous batch that checks the epoch, and a handoff deletes only after the receiver's durable answer. | `range/`, `holder/transaction.rs` |
| Broken peer connection | A handler has its own task, and its answer is queued by a guard. | `receiver.rs`, `connection.rs` |
| `select!` and `timeout` | The losing branch is an accept, a `watch`, a `Notify` with a stored permit, a signal, or a call or handshake that may be abandoned. `Round::next_event` keeps its calls outside the future. | Each use in `dorado`, `dorado-http`, `dorado-net` and `dorado-client` |
| QUIC reads | `read_chunk` is polled through a new future each time. | noq documents it as cancel-safe. |
| QUIC close | It discards unsent data. An end closes only after the other has declared that it awaits no answer. | `driver.rs`, `nat/stream.rs` |
| QUIC idle timeout | iroh sends keep-alives by default, so the pool alone ends idle connections. | iroh 1.7, `endpoint/quic.rs` |
| TLS writes | Without a buffer limit, `write_vectored` takes everything, also across the key update that AES-GCM needs. | rustls 0.23, `send_plaintext` |
| Idle HTTP connections | `pool_idle_timeout` is documented to need a timer. Without one, an expired connection is still skipped at checkout; it is only closed later. | hyper-util 0.1, `pool.rs` |
| postcard | A declared length does not reserve more elements than the input has bytes. Trailing bytes are refused on the wire, and covered by the checksum in the manifest. | postcard 2, `size_hint` |
| CSV | The reader accepts an unclosed quote and has no limit on a row. The import adds both checks. | `source/csv.rs` |
| Erasure code and CRC | Kernels are chosen at run time. No answer depends on them, because each decoded value is checked against its hash. | rusty_erasure 0.4, crc-fast 1.10 |
| Suspend | The monotonic clock stops. No guarantee uses a clock, silence is counted in ticks, and a jump of the wall clock closes the connections and renews the port mapping. A peer with `--advertise` finds its dead connections by their errors. | `liveness.rs`, `nat/reachability.rs` |
| File descriptors | 640 peers, 4,160 API and 576 upload connections and 24 files fit in the unit's 8,192. Below that, an accept retries, a dial counts as a local refusal, and the store reopens. | `dorado.service`, `listener.rs`, `tls.rs` |

## Limits that remain

- **A restored snapshot of a machine's memory** repeats an incarnation, its ballots and the state of
  `rand`'s generator, which is not reseeded. Reseeding would leave the ballots, so the guarantees name it
  as an assumption instead.
- **A torn write is assumed to leave the other bytes of its sector alone.** Flash that does not is a
  corrupt disk, and counts toward the loss budget.
- **Reads block the peer's thread**, so a disk that stalls for the failure timeout makes its peer a suspect.
- **Exported Parquet has no page checksums.** The library cannot write them.
- **An upload that takes effect after its 503** can replace another with the same time. That needs a
  compare-and-set, which the protocol lacks.

## Intermittent test failures

The suites ran repeatedly at low priority on a machine with 32 cores and a load of 50 to 140, and
pinned to 2 of its cores.

| Suite | Before | After |
| --- | --- | --- |
| HTTP API, 32 cores | 9 of 15 runs failed | 0 of 25 |
| HTTP API, 2 cores | 0 of 6 | |
| End to end, 32 and 2 cores | 0 of 3, and 0 of 2 | 0 of 6 on 32 |
| Transport, client | 0 of 15 on 32 cores, and 0 of 6 on 2 | |
| Python, 32 and 2 cores | | 0 of 5, and 0 of 3 |

All 17 failed tests had one of two causes, and both were in the product: the 2 s limit on a pause in a
refused body (8), and the probes of `network init` (9). The test of the refused body passed 100 times
when it ran alone, so the first guess, a race in hyper's handling of an unread body, was wrong. It
failed only among the suite's hundreds of threads.

Repeating the suites after later changes found two more, both in the product too:

| Failure | Cause | After the fix |
| --- | --- | --- |
| `up_continues_after_an_earlier_up_was_killed`, in 1 of 36 runs | The first peer had saved the addresses of peers that `state.json` did not record yet. It waited for one of them, and `cluster up` waited for it before starting them. | They start together. `up_continues_if_the_only_recorded_peer_remembers_others` sets up that state. |
| The NAT test, in 5 of 65 runs | Two were the panic in noq. Two without logs each had one peer that stopped answering. In the fifth, one pair of cone NATs was not punched within 90 s, and its cause is unknown. | 0 of 150 runs failed. |

## Review of the fast paths

Packed blocks, whole-segment decoding, the segment cache, read-ahead, divided listings, relays and the
batched commit wakeups were read against the four promises, and no violation was found. Each block's
checksum is verified before it is offered, each decoded value is hashed, and a cached segment counts only
for a holder that sends its digest.

`dorado-bench linearizability` has too few keys to fill a block or a segment. So a separate script kept
72,000 keys of 0 B to 44 KB on 18 peers, overwrote and deleted them, and compared each scan with the versions
that were acknowledged before it and started before its end. Its scans ran in both directions, with limits and
without values, while peers were killed in pairs. In four runs of 70 to 80 s, three of them with the read
cache, 4,223 scans returned 25 million rows and none was wrong. With its lower bound raised by one version,
the script reported wrong answers at once.
