# `restore-archive` trusted the status in its file

**Found by** an independent tester (a model).

**How it showed.** It ignored the `mergeable` lines of an export from before `close-loss --skip-merge`, and `discard-archive` then deleted those
writes. Both exited with 0.

**Cause.** The command decided by a status that had changed since the export.

**Fix.** It sends every line with a value to a peer, which applies the rules of a merge to the present state. `discard-archive` also keeps an
`applied` write that the range cannot read.

**Test.** `export_from_an_open_loss_is_restored_after_its_discard_and_undoes_no_delete`.
