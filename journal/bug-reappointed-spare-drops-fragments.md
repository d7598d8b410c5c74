# A reappointed spare drops the last copy of its fragments

**Found by** a developer (a model), with a new scenario for `unavailable clear`. No release had it.

**How it showed.** A spare was cut off and delisted. Then 5 holders and their spares were lost, so its fragments were the tenth. After it
returned, the values stayed unavailable in 16 of 20 seeds.

**Cause.** The leader appointed the returning peer as the spare of another slot. The peer still remembered that its fragments were only
copies, so it dropped them as it mirrored the new slot. That had been true only while their holder lived.

**Fix.** A peer forgets this whenever it becomes the spare of a slot that it was not the spare of just before. It then hands the other
fragments off, as a former holder does.

**Test.** `key_is_not_cleared_while_a_delisted_spare_with_its_fragment_is_silent`, which ends by reading every value.
