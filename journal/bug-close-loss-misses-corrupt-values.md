# `close-loss` said that no loss was open while a value was corrupt

**Found by** an independent tester (a model), with real processes.

**How it showed.** One bit was flipped in 5 fragments of a value. Scans stayed incomplete, but `close-loss` printed "No loss is open" and exited with 0.

**Cause.** A holder counts a corrupt fragment as stored until its scrub. The command skipped ranges with 14 complete holders, and so did the peer that closes the loss.

**Fix.** With a key, the command always reads that range. Without one, it reads every range before it says that no loss is open. The first attempt changed
only the command, which then listed the key and deleted nothing. The peer now examines every listed key.

**Cost.** Without a key and without a known loss, the command reads every value of the network. `doctor` reads no values, so it still learns of corruption from the scrub.

**Test.** `close_loss_finds_a_corrupt_value_before_the_scrub` failed before the fix.
