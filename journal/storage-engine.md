# A purpose-built storage engine

## Problem

A peer stores up to 7 million rows of about 80 bytes, or fragments of 10 KB, and the most important
query scans 5,000 consecutive rows. A thousand peers must fit on one machine. The simulator must run
the production store, and lose unsynced data under it at any file operation.

## Options

**fjall 3.1.14** was the first plan. It opens real files and starts its own threads, so the simulator
would have tested a substitute for the store. That alone decided it. I measured it afterwards on
2 million rows of the same keys and value sizes, with one worker, a 2 MiB memtable and a 4 MiB cache.
The last three rounds alternate the two engines, on a machine with a load average near 30.

| Median ns per row, forward / reverse | This engine | fjall |
| --- | --- | --- |
| Right after the writes | 53 / 54 | 1,209 / 2,191 |
| Round 1, fjall fully compacted | 58 / 52 | 372 / 409 |
| Round 2 | 47 / 48 | 332 / 348 |
| Round 3 | 52 / 50 | 287 / 296 |
| Disk bytes per row | 59.3 | 65.3 (tables only, compacted) |

The first row is not fjall at its best. Five seconds after the writes, it had flushed almost nothing
and held 828 MB of memory. I did not find out why, and tuned it no further.

**A fragment log with a log-structured merge tree of our own as its index** was chosen.

### The full comparison

The first measurement had no writes and no large fragments, and gave fjall only one worker. Commit
971f5c1 adds `examples/compare_fjall.rs`, which runs one workload on either engine, and fb99376
removes it. Each reading is written twice, as a peer does, with a sync every 200. fjall keeps small
fragments beside their entries, and large ones in a second keyspace with key-value separation.
"Small" is 2 workers, a 4 MiB memtable, a 4 MiB cache and the minimum journal of 64 MiB. Compression
is off, and the data is random. The figures are the range of three alternating rounds on ext4, with a
load average of 42 to 88 on 32 cores, so the rates and the durable write are noisy.

| 2,000,000 fragments of 25 B | This engine | fjall, small | fjall, default |
| --- | --- | --- | --- |
| Scan of 5,000 rows, median (µs) | 207 to 320 | 1,379 to 1,891 | 1,764 to 2,065 |
| Peak resident memory (MB) | 15 | 62 to 94 | 238 to 239 |
| Disk bytes per row, with the journal | 59 to 60 | 160 to 163 | 141 |
| Bytes written per row | 578 to 601 | 1,333 to 1,494 | 363 to 364 |
| CPU per row (µs) | 17.6 to 20.4 | 24.7 to 29.7 | 11.1 to 13.9 |
| Rows written per second | 22,000 to 47,200 | 38,300 to 60,000 | 35,900 to 53,600 |
| Durable write of one reading, median (µs) | 346 to 1,260 | 147 to 3,991 | 176 to 235 |

| 70,000 fragments of 10 KB | This engine | fjall, small | fjall, default |
| --- | --- | --- | --- |
| Scan of 20 rows, median (µs) | 100 to 105 | 147 to 173 | 122 to 192 |
| Peak resident memory (MB) | 12 to 18 | 22 to 27 | 155 |
| Disk bytes per row, with the journal | 10,200 | 10,845 to 10,997 | 12,075 |
| Bytes written per row | 10,871 to 10,994 | 20,975 to 20,991 | 19,853 to 19,856 |
| CPU per row (µs) | 46 to 53 | 93 to 111 | 63 to 72 |
| Rows written per second | 15,000 to 25,600 | 5,100 to 13,000 | 11,200 to 14,100 |
| Durable write of one reading, median (µs) | 329 to 1,443 | 494 to 811 | 365 to 777 |

fjall writes small rows faster. It looks up no old row, which a peer on fjall would have to add, and
here it syncs on the calling thread, while this engine pays two thread switches on a busy machine.
With its default 64 MiB memtable it also compacts less. But that setting takes nearly four times a
whole peer's memory budget of 64 MB, and the small one takes all of it. Scans of small rows, the main
job, are 4 to 10 times slower. Large fragments go through its journal and are written twice.

## Decisions inside it

**The log is also the fragment store.** A 10 KB fragment is written once and needs one sync. It costs
10,194 bytes of disk. The price is garbage collection when fragments die.

**Liveness is counted at write time.** Each write looks up the row that it replaces, which keeping a
fragment's data needs anyway. The alternative, finding dead fragments during compaction, would leave
a deleted 1.7 MB fragment on disk until hundreds of megabytes of small rows were merged. Deleting in
key order still runs at 253,000 rows per second, because lookups reuse the last decoded block.

**An end marker follows every sync.** Without it, corruption of the last commit looks like a torn
write, and an acknowledged batch disappears silently. It costs one unsynced 32-byte write.

**Compaction is incremental.** Merging whole runs needs free space for a second copy of the rows,
which a hard storage limit cannot give. Each step here commits one table and trims its inputs.

**Keys omit a shared suffix as well as a shared prefix.** By calculation, prefix compression alone
gives about 68 bytes per row for timestamps a minute apart, and over 70 for hourly ones. The
measured size with both is 59.1.

**Zeros are written ahead of the log** when frames are under 32 KiB, because a sync of space that is
already written was 2.4 times faster than an append on this disk. I did not measure the engine
without it. It roughly doubles the bytes written to the log.

## What failed

- The first version built each 4 MiB table in one buffer, to reserve its exact size. After 2 million
  rows the process held 59 MB, probably because each blocking thread's allocator arena kept such a
  buffer. Streaming 64 KiB chunks, each admitted separately, brought that to 11 MB.
- The random crash test passed 4,000 seeds, but the suite missed 4 of 10 deliberately removed
  safeguards: both syncs in recovery, the check of fragment data in a torn frame, and the cleanup of
  a flush that runs out of space. A test that crashes at every operation of one workload and then
  loses power again, and a test for that flush, detect those four.
- The goal for scans was 30 ns per row, and the result is 41 to 67 ns on a loaded machine. The
  profile is flat: 22% decodes rows, 21% is the kernel's read path, 14% decodes keys, 12% is
  `memmove`, 8% is the visitor and 5% is checksums. Mapping tables into memory would remove the
  kernel's share, but needs `unsafe` and turns a read error into a signal.
- Deleting all 7 million rows after a reopen left 50 MB resident. I did not find the cause.
