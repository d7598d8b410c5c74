# A full network loses values once its repair reserve is used up

This is open. [The work on the reserve](repair-reserve.md) recorded it: among 24 full peers, fragments stayed missing from the fifth
departure on.

**Cause.** Repair has no space. Clients may fill 70% of each storage limit, and repair 87.5%.

**Why no fix removes it.** A larger reserve only moves the point. Of 32 full peers, 14 remain in the test. Ten fragments of each value
need 32 × 0.7 × 10 / 14 = 16 storage limits, which is more than they have. No fix was attempted.

**Test.** The scenario `full_network_keeps_its_values_while_its_peers_depart_one_by_one` is expected to fail.
