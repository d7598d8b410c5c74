# One sync for a small commit

## The problem

Each commit synced the log, and then appended its end to `store.mark` and synced that. The second sync [tells a corrupt last frame from a torn one](bug-corrupt-last-frame.md).
An append changes the file's length, so it also commits the file system's journal. A put of 250 B wrote 598 KB to devices.

## Options

| Option | Result |
| --- | --- |
| Overwrite the position in place | Not built. Two pages for each of 28 commits are still 236 KB, and a restore is found by the mark's length. |
| Sync the mark after the reply, or every second | Not built. It leaves a window in which a corrupt frame is dropped silently. |
| Write each frame twice | Not built. It costs two pages too. |
| Take an invalid frame for torn if one of its sectors is zeros | Not built. It misses a sector that was zeroed later. |
| Take every invalid last frame for corrupt | Not built. A power cut under load would flag many holders at once, and 9 stop a range. |
| Do that only for a frame within one page, and sync the mark for the others | Chosen |

One sync cannot record that it has completed. But a frame within one page needs no such record, because it cannot be torn. The mark is still synced whenever the log enters
another page or grows its file, and if only zeros precede the frame in its sector. So a zeroed page or sector ends the log before the durable position, or leaves an invalid frame. The position
is still appended for every commit, so a killed process loses none.

## Measurement

30 peers, each on its own ext4 loop device with blocks of 4 KiB, took 900 puts of 250 B at 22.5 a second, which is the design load. The figure is the sum of
the devices' written sectors, spares and idle work included. The versions alternated on a busy machine, and the count hardly depends on that.

| Version | KB per put |
| --- | --- |
| 03540ec | 599, 598, 597 |
| With this change | 146, 147, 146 |

The floor for 28 syncs is 118 KB. Each run ended by shutting all 30 file systems down during the load, without a flush. No peer counted as restored, and every acknowledged
put was read back. With one bit of each last frame flipped after such a power loss, all 14 peers of another cluster reported it. Fragments of 10 KB still take two syncs.

## Wrong guesses, and the limits

The first version assumed that a zeroed sector always damages the frame that ends in it. An independent tester, a model, put a value of zeros, and then got a 404 for
it after a power loss and a zeroed sector. The rule on preceding zeros came from that, after the measurement above, whose values were random.

The page size was first an option of the store. Seven scenarios then failed, because the simulated disk tears a write at any byte, and peers counted as restored after
a power loss. So the file system now states its atomic unit, and the simulated one states 1 byte unless a test sets another. **The scenarios and seeds therefore still run with two syncs**,
and only `last_page.rs` and the tests with real processes run this path.

A directory states 4 KiB. A real disk that tears a page between two sectors makes its peer count as restored, which loses nothing unless 9 holders of a range do so at once, and then needs
`accept-restore`. No real disk was tested. After a power loss, a log that is replaced by a copy from within its last page is found only by a witness.
