# Simulator: mutations and timed faults

## Problem

Seeds that pass prove little unless they fail when a rule is broken. Several rules matter only after
a chain of events. A seal, for example, matters only if a writer has chosen a version, its key is
deleted, three epochs purge the tombstone, and the writer is still retrying.

## Choices

- **Mutations are substitutions in a copy of the tree.** Feature flags would put broken code in the
  product. The price is that an edit can remove the text, so a missing text is an error.
- **Four faults are timed by the protocol.** They read decoded requests, and wait for a purge, a
  proposal or a replacement. They assert nothing and mix with the other faults. Whether independent
  faults alone would catch the same mutations was not measured.
- **The descriptor checker reads proposals.** A merge of epochs 5 and 9 has epoch 10, so a rival
  successor with epoch 6 overlaps no descriptor of its own epoch. Only the proposal names the parents.
- **35% of the seeds fill and delete stations, and run longer.** Seeds 600 to 999 had 3,920 purges,
  759 merges, 42 interrupted merges and 27 declared losses, at 1.7 s per seed on a busy machine.

In two runs on different commits, each of 10 mutations was caught within the first 44 seeds. In a third,
with 11 mutations, the last was caught at seed 63.

## Wrong guesses

- The first mutation for "an unsynced holder answers" removed the role check from every request. It
  was caught, but it also broke Paxos and Sync, so it said little about reads. The second lowered the
  role that a reader asks for, which the holder raises again. A scenario that still passed showed
  that. The third changes the holder's check for reads alone.
- The first storm scenario made an existing holder slow. Without the limit on concurrent repairs, its
  peak grew only from 70 to 84 calls for 4 times the keys, and it passed. A backlog forms at a slow
  *receiver*. With one, the peak grows from 101 to 909 calls without the limit, and from 54 to 70
  with it.
- Three kinds of scenario assumed that a peer without a slot stays without one. It was given a slot
  in the meantime, so they now keep it out of placement.

## An unfinished run

Near bd50a4c8, the run was stopped for lack of CPU after 14 of the 76 mutations, and all 14 were caught: five by seeds at 23a1acc5 (the last at seed 39), and nine by their tests at ccea93c2.
Each mutation rebuilds the simulator, which took 2 to 6 minutes on a machine at load 300. The other 62 have only passed `--check`.
