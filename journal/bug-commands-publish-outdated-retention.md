# Commands published an outdated retention period

## Symptom

An independent tester (a model) saw `suspend` and `declare-lost` delete 1,000 of 1,000 readings. They published the shorter period of an older
network directory, or that of a `retention set` which had failed. `resume`, `rate` and `spares` shared the code.

## Cause

Each command took the record in the directory for the truth if its serial was above the selected peer's, although no peer had confirmed it.
It then signed with the clock as the serial, which outranked the real policy on every other peer.

## Fix

`PolicyChange` is the only way to a new policy. If the record is the newer source, each station gets the longer of its two periods. A second
peer must confirm the predecessor before anything is recorded. Only `retention set` uses the clock, and the other commands add 1.

| Option for `accept-restore`, if the record has the shorter period | Why not |
| --- | --- |
| Send the record, as before | An older directory deletes readings. |
| Send the longer period | Expired readings return from the backups. |
| Raise the cutoffs once, to the time of the record | With an older directory, old readings could never be imported again. |
| Trust the record if its file is no copy, by inode and birth time | A snapshot of the machine, or a second directory in use, passes that test. |
| **Fail until `retention set` has chosen** | Chosen. It costs one command. |

## Cost

After the loss of every peer, `declare-lost` leaves the period at `forever`, and prints the recorded one. A single peer can no longer get a policy.

## Tests

`no_command_publishes_the_period_of_a_failed_retention_set`, `outdated_directory_and_peers_do_not_outrank_a_longer_period` and
`restore_of_every_peer_brings_no_expired_reading_back`.
