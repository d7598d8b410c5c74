# `declare-lost` discarded a range that full holders still had

**Found by** an independent tester (a model).

**How it showed.** 5 holders had full disks, one restarted and one lost its disk. `declare-lost` counted 8 voters and discarded 3,000 keys,
which would have returned with free space.

**Cause.** A holder without space for a descriptor refuses its survey as `UnknownRange`, and the command took that for "has nothing".

**Fix.** The command asks each such holder for stranded entries. One that has postponed an adoption refuses that, and so counts as running with
its data. `accept-restore` makes the same check.

**Rejected.** Another refusal of the survey would end the repeated adoption, which `UnknownRange` triggers. Counting every `UnknownRange` as data
would block the remainder of a declared range for ever, because an emptied holder never adopts a descriptor that is partly superseded.

**Cost.** One call to each such holder.

**Test.** `loss_evidence::holder_that_has_postponed_an_adoption_counts_as_having_its_data`.
