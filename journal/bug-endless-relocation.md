# Rebalancing never stopped

An independent reviewer (a model) found it in the simulator. At 3119c58, seed 1140091 decided 5,525 descriptors in 3,459 T without
clients or faults. It has 40 peers and a routing table of 16.

**Cause.** Light peers relocate to a loaded window, and their slots then move. Nothing ensures that this evens out the load.

The small table was the first guess, but 17 of 18 runs with only that setting settled within 500 T. With zones of uneven size too, 10 of 12
were still deciding descriptors after 400 T. The peers of a small zone stay loaded, wherever the others go.

**Fix.** Attempts to relocate cost a credit. A peer starts with enough for 256 T, and gains one attempt for each 1% of the
network's data that is written. So relocations end whatever keeps the loads uneven.

**Cost.** Without writes, only moves and joining peers even out the load after departures.

**Test.** The scenario `relocations_end_in_a_network_that_exceeds_the_routing_table` failed before the fix.
