# A forced declaration failed if its timeout was short

**Found by** seed 39 of the simulator.

**How it showed.** 17 of 31 peers had lost power or stopped. The simulated operator declared over 50 ranges lost, one at a time, with `force`. Two proposals were refused, because peers that had been silent for ten minutes "could not be checked by enough peers". The second refusal came after the deadline for the recovery.

**Cause.** An observer reports a peer as silent only once its transport has failed a call, which takes the silence timeout. It forgets that failure after 5 failure timeouts. Each of the two checks waits for half the request's timeout. With a request timeout of 3 s and a silence timeout of 5 s, both ended before the first call failed. The outcome then depended on how many observers had happened to probe that peer recently.

**Wrong guesses.** Three recent changes to the checks were suspected: the count of absent witnesses, the batching of checks, and the state `Absent`. A log of each observer's answer showed that the answers were counted correctly, and that the fault was in the wait.

**Fix.** If the first check leaves a peer undetermined, the second starts no earlier than 2 failure timeouts after the start of the first. The rule for what counts as silent is unchanged.

**Cost.** A request with a short timeout can take up to 2 failure timeouts longer for each check.

**Tests.** `forced_declaration_succeeds_with_a_timeout_below_the_silence_timeout`, and seed 39 in `seeds_0_to_40_pass`.
The scenario's first four forms passed without the fix, because gossip had told the observers of the deaths. It now delays gossip, and fails on 20 of 20 seeds without the fix.
