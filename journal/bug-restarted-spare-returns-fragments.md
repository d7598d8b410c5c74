# A restarted spare sent every overwritten fragment back to its holder

**Found by** an independent tester (a model), with 28 peers and a few keys that were overwritten continuously. No release had it.

**How it showed.** After a restart of the spares, `fragments_repaired` grew as fast as `fragments_written`, and the holders stored up to
2.4 times the live data. Nothing was lost.

**Cause.** A restarted spare hands off its surplus until it matches its holder without any. It checked that only just after an update,
when each overwrite had added a surplus fragment.

**Fix.** It remembers the match, and checks again before the next update. That equals a repetition of the last update after the handoffs,
which the model's rule already allows.

**Cost.** None. A spare whose handoffs never end between two updates still returns fragments until they do.

**Test.** `restarted_spare_stops_returning_overwritten_fragments` failed before the fix.
