# Evidence from the machine: its identity, and a record on a second device

## Problem

Two faults gave stale reads, and were taken for [indistinguishable](indistinguishable-executions.md) from a restart. A reviewer, a model, showed
that both proofs assumed that a peer sees only its data directory.

- Clones of 4 holders' disks run on other machines beyond a partition, and both sides decide an epoch.
- The data devices of all peers return to snapshots, while the machines keep their other files.

A false alarm on 9 holders of a range stops it until an operator acts. So the evidence must not change in anything that happens to all peers at once.

## The identity of the machine

The header of `store.mark` has checksums of two identifiers. The store is a copy if the first one that both processes know differs. They
fit the padding of release c30ed86, whose zeros decode as unknown, so its directories open without a command. These options were only reasoned about:

| Identifier | Decision |
| --- | --- |
| MAC address, host name, boot id | No. A new interface, container or boot changes them. |
| SMBIOS UUID | First choice. Only root reads it, so the unit passes it with `LoadCredential`. The unit omits that setting where root does not own the file, as in a user namespace, because an unreadable credential could fail the unit. |
| A root command in `ExecStartPre` that copies the UUID | No. Root would write into a directory of the peer's user. |
| Serial number in the device tree | Used on boards without SMBIOS. |
| `/etc/machine-id` | Only if a process lacks the hardware identifier, on a host that systemd has booted, and not on tmpfs or overlayfs. In a container it belongs to the image, so an upgrade of all peers would change it. A stateless system generates it at each boot. |

An identifier that a process cannot read is dropped from the mark. Keeping it would look safer, but `confirm-move` runs without root, and could then never replace it.

Flagged clones still count in the quorum of 9, beside 6 unflagged holders. Those 6 intersect the 9 originals of the other side, so no number of clones forks a range.

## The position record

| Option | Decision |
| --- | --- |
| The store writes its salt and log position there after each commit | The first design, dropped before it was built. A commit would wait for a second device. After a start from the wrong snapshot, the flagged process would move the record past the right disk, which would then be flagged too. An accepted restore would need a sync to lower the record. |
| **The record is one more witness** | Chosen. It has the position that the peer shows to others, with its lineage, and the same comparison reads it at each start. A process that has not counted in a quorum shows none, and a later lineage outranks every old record. |
| A name from the peer id | No. Each erased directory would leave a file, and two copies of one prepared cluster would flag each other. The name is a hash of the store's path, and the contents have the peer id. |
| A record on the store's own file system | Not written. A snapshot includes it, so it would only add wear. |
| `StateDirectory=` under systemd | No. The service and a peer in a terminal would have different records. |

A task overwrites the 128 bytes at most once per gossip interval, and only if the position has changed. It never syncs, so the device gets one page
for each writeback interval of the kernel. A power loss leaves an older, torn or missing record, none of which flags a peer.

## What remains

These are [assumptions](../docs/design/guarantees.md#assumptions), and their two scenarios are still expected to fail.

- A clone whose identifiers equal those of its original, or are unreadable, as for a peer in a container that does not run as root.
- A snapshot that includes the default directory, as of a whole machine, or of a peer in its default location.
- A snapshot that is as recent as the record. That lags by a gossip interval, and after a power loss by the kernel's writeback delay.

A system that generates `/etc/machine-id` at each boot on a persistent file system flags its peer [once](bug-same-machine-counts-as-another.md), unless that can read the hardware identifier.

## Tests

Each of these failed with the two comparisons disabled: the scenarios `rollback_of_every_data_device_is_recognized` and
`device_clones_on_other_machines_do_not_fork_a_range`, the store's `device_clone_is_a_copy_only_if_both_machines_are_known_to_differ`, and the end-to-end tests
`position_records_reveal_a_rollback_of_every_data_directory` and `cluster_on_another_machine_serves_once_its_moves_are_confirmed`.
`position_records_flag_no_peer_after_power_losses_or_an_erased_directory` checks for false alarms.

The test machine has no SMBIOS tables, and the new settings of the unit were checked only with `systemd-analyze verify`.
