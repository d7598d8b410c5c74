# Why a seed takes seconds

## Problem

A seed took about 4 core-seconds, and 100,000 are due. The aim was several times faster with the same checks. It was
missed: 800 seeds now take 2.9 core-seconds each, and paired runs showed a gain of at most a quarter. All times are from a machine at load averages of 50 to 200 on 32 cores.

## Where the time goes

A seed delivers about 300,000 messages, at 9 µs each in a small seed and up to 40 µs in a large one. Of 79 seeds, the
slowest 10 took half of the time and the median 3 s. The slow ones have hot phases or station cycles: 50 to 150 ranges with
20 epochs each. Spreading a partition and aligning it for a merge take one epoch for each slot, so that is the work
which those seeds exist to check.

| Calls in 48 seeds | Share |
| --- | --- |
| Surveys | 25% |
| Pages, for reads and Sync | 23% |
| Paxos and publications | 16% |
| Gossip | 8% |

## What was tried

| Change | Share of the profile before | Verdict |
| --- | --- | --- |
| Empty keys point to mapped memory (bafdba4) | `memcmp` 18%, afterwards 14% | Kept. glibc compares with a masked load, which took 94 ns at the dangling pointer of an empty slice and 2 ns elsewhere. |
| No comparison with an empty start, in a survey's write rate (8c02dcc) | 5.6%, afterwards 2.3% | Kept |
| mimalloc, in the simulator alone (8c02dcc) | 12% in glibc's allocator | Kept |
| One search for overlapping descriptors, and no copy of the directory at each sync (8c02dcc) | 6% | Kept, though they gained little |
| Profile-guided optimization | | Rejected: 44.9 and 44.2 s against 51.6 and 51.0 s on equal traces, for two more builds. |
| The test suite's 40 seeds share up to 8 threads | | Kept. They take 51 s, and no less CPU. |

Three alternating runs of 12 seeds took 10.0, 13.9 and 14.5 µs for each message before, and 8.9, 10.6 and 16.6 µs after. The
protocol changed in between, so their traces differ, and the last pair did not run at the same load.

I had expected a few hot functions. After these changes the largest has under 4%, and the executor and the network together about 12%.

## What is left

A factor of several needs fewer messages.

- A restarted holder surveys again at the epoch that names its new incarnation, although it cannot have forgotten a vote
  there. Dropping that survey changes a safety rule, so the model check should come first.
- A limit on a seed's ranges or messages would remove the slow tail. It would also check fewer merges.

## Compiler flags for a campaign

At b6819204, seeds 0 to 23 delivered 555,000 messages each and took 17.6 core-seconds each with the `sim` profile, at a load average
of 600. The aim was 5. It was missed.

The profile is flat: mimalloc has 11%, `memmove` 7%, `memcmp` 4%, and no function of the peer over 1.1%. The slow seeds are no
fault either. Seed 2 restarts peers that hold dozens of ranges with pages of one entry, which gives 2,725 descriptors and 3 million messages.

These builds ran seeds 39 to 42 once, side by side, at load averages of 110 to 250. All gave the same trace hash.

| Build | Allocator | Core-seconds |
| --- | --- | --- |
| `sim` | mimalloc 3 | 149 |
| With the three flags below | mimalloc 2.0 | 114 |
| The same | jemalloc 5.3, with huge pages | 130 |
| The same | tcmalloc, from gperftools | 140 |
| The same | glibc, with huge pages and a larger thread cache | 143 |
| The same | glibc | 181 |

A wrong guess: that an allocator which reuses the last freed block first would miss the cache less often. Huge pages were already in use. The flags
gain 23% together. They were not measured one by one, because each build took 7 to 14 minutes.

```sh
flags="-Ctarget-cpu=native -Cpasses=lower-atomic"
build="cargo build --target x86_64-unknown-linux-gnu --profile sim -p dorado-sim"
simulator=target/x86_64-unknown-linux-gnu/sim/dorado-sim
RUSTFLAGS="$flags -Cprofile-generate=$PWD/target/profiles" $build
seq 3 38 | xargs -P 12 -n 1 timeout 45 $simulator run --threads 1 --seed
llvm-profdata merge -o target/seeds.profdata target/profiles    # of rustc's LLVM version
RUSTFLAGS="$flags -Cprofile-use=$PWD/target/seeds.profdata" $build
seq 9000000 9009999 | xargs -P 24 -n 1 $simulator run --threads 1 --seed
```

`lower-atomic` replaces atomic instructions with plain ones, so **that binary is valid only for `run --threads 1`**. Random seeds
start no thread: only scenarios set bad sectors, which a worker thread reads. The flags are therefore in no profile.
