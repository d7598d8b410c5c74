# After a power cut, the offline clients of a relay counted as stopped

**Found by** an independent tester (a model), with homes behind NATs in network namespaces.

**How it showed.** Six holders had a relay each. All peers lost power and started again, but the links of those homes stayed down.
`declare-lost` and `close-loss` succeeded without `--force`, and discarded 50 of 50 keys whose 14 disks were intact.

**Cause.** A relayed peer has its relay's address. Another peer or a closed port at that address counted as evidence, unless an observer
remembered the relay or [two holders shared it](bug-stopped-relay-counts-as-loss.md). Both earlier fixes listed reasons to distrust an
address, so a restart that erased the reason made it trusted again.

**Fix.** The evidence is now positive. A peer counts as stopped only if an observer has dialled it at that address, and it answered itself.
An observer without that memory reports `Absent`, which adds to the majority but proves nothing alone. A restart now removes evidence
instead of doubt. That also ends the known case of a stopped relay with one client. Loopback addresses are exempt.

| Rejected | Reason |
| --- | --- |
| The relay stores its clients | It may have stopped or lost its disk. |
| Another peer at the address never counts | Each emptied peer would need `--force`, and a stopped relay would still mislead. |

**Cost.** Beyond loopback, a stopped peer needs `--force` if every observer has restarted since, or never dialled it. A peer remembers 1,024 listeners.

**Tests.** The scenario `holders_with_a_running_or_stopped_relay_each_count_as_silent` failed without the fix.
`dialler_remembers_the_listener_but_not_its_client` covers the transport.
