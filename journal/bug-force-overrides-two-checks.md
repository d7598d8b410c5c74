# A routine `--force` also overrode the check of silent peers

**Found by** a reviewer (a model).

**How it showed.** Every loss of 9 or more holders needs the operator's assertion that the range has not moved to unknown peers. The only way to give it
also counted known, silent holders as lost, so the routine command forked a range during an ordinary partition.

**Fix.** `--force=unknown-peers` gives only that assertion, and the error and the guides name it. A silent peer still stops the command, and is named.

| Other options | Why not |
| --- | --- |
| The confirmation, or `--yes`, gives the assertion | Scripts that were refused during a partition would proceed. |
| A plain `--force` no longer covers silent peers | Scripts that follow the released manual would fail whenever a machine is switched off. |
| `--force` covers only the peers that an earlier run has named | A script that retries defeats it, and one that does not breaks. |

**Test.** `force_for_unknown_peers_counts_no_silent_holder_as_lost`. The simulated operator now uses the narrow assertion too.
