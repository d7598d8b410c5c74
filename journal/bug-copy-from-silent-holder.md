# A rebuild waited for minutes for the silent earlier holder

**Found by** an independent tester (a model). A peer that joined after a holder had gone silent took its slot, and had none
of its 560 fragments 120 s later.

**Cause.** A new holder first copies from the earlier holders that it does not suspect. It chose them once, before the pass.
Every batch of 64 KB then waited for its own timeout. A killed process on loopback refuses at once, which hid this.

**Fix.** Each batch leaves out the suspected sources. That alone would not cover a source that is connected and does not
answer, as with a hung disk, because it is never suspected. So the copy also ends when a batch has waited for a failure
timeout and got nothing. The rebuild ranks its sources for each batch already.

**Cost.** If a congested earlier holder lets one batch time out, the rest of the slot is rebuilt, at up to 10 times the
traffic of a copy.

**Test.** In the scenario `new_holder_stops_asking_the_silent_earlier_holder`, 120 fragments took 32 s of virtual time before
the fix, against a limit of 18 s.
