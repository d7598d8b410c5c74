# After an interrupted `declare-lost`, `accept-restore` asked for another run for ever

**Found** as an unverified lead, which a developer (a model) reproduced on real peers.

**How it showed.** A declaration was saved but not installed, and its range was still lost. Each `accept-restore` exited with 1 and said "run this command again".

**Cause.** The command cancels pending declarations, which needs a range with 10 synced holders. The failure is right, because the declaration may still
take effect. The advice was written for `declare-lost`.

**Fix.** For a lost range, the error says to start the other holders or to run `declare-lost` again.

**Cost.** None.

**Test.** `acceptance_after_an_interrupted_declaration_names_the_command_that_finishes_it`.
