# Open finds in the fixes for silent peers and relays

**Found by** two independent testers (models), on real peers at `d8abb8b`. The causes are from reading. None has a fix or a test yet.

| How it showed | Likely cause | Fix to try |
| --- | --- | --- |
| 3 of 17 peers leave under 3119c58, and 11 return from an upgrade. Reads fail until `accept-restore`. | `unnamed_count` includes the addresses of departed peers. | Leave out addresses with closed ports. |

Seed 39 of the simulator also fails at that commit: a declaration is refused because 4 peers "could not be checked by enough peers".
