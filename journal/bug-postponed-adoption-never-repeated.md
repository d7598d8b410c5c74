# A former holder that had been full kept a range until its restart

A developer (a model) suspected it from the code, and another reproduced it in the simulator.

**Cause.** A full store postpones the adoption of a descriptor, but the directory records it. The search for a successor then ended
at once, because one was known, and nothing repeated the adoption. Usually another holder shows the descriptor again. Once all those
had gone, the peer never handed off its fragments, and `leave` never ended.

**Fix.** Each search for a successor first offers the known ones to the store.

**Wrong guesses.** The suspicion named the remainder of a split. That shows its parent to the holders, itself included, which repeats the
adoption. Two versions of the scenario passed without the fix, while the holders that had left were still running.

**Cost.** One lookup in the directory for each search.

**Test.** The scenario `former_holder_adopts_a_postponed_descriptor_without_being_shown_it_again` failed on 4 of 4 seeds before the fix.
