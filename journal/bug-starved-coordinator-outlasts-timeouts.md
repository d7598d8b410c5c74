# A starved coordinator outlasts its timeouts

**Open.** 7 of 1,250 fresh seeds ended with `RequestHang`, mostly of writes. Seeds 53000438, 53000617 and 53000694 at 85601667 were traced,
and in each the coordinator had a slow CPU. Seed 53000410, of `propose_loss`, was not explained.

`Operation::run` ends after 8 checks without progress, an eighth of the timeout apart. It counts checks and not time, so that a pause of the process
uses up only one. In seed 53000617 every wake-up was about 3 s late, and a put of 24 bytes with a timeout of 3 s ran for 38 s.
My first guess was that retries at new epochs counted as progress, but those are bounded.

A fix that is not tried yet counts the elapsed time, and forgives only the longest gap. It must apply to clients' requests alone. Hedges would
otherwise add load to a starved network, and maintenance may depend on the longer time.

Test: `put_ends_near_its_timeout_although_its_coordinator_is_starved`, which is expected to fail.
