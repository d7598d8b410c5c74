# Compressed pages did not count in a holder's backlog

Found by an independent tester (a model).

## How it showed

160 clients scanned text values through 16 peers with 8 Mbit/s up. No holder refused a scan, the backlog read 0, and admitted scans
waited for many times their timeout. With random values, the holders shed the load. No test saw it, because loopback never compresses.

## Cause

A page's charge was attached to its buffer. The transport compressed the page into another buffer and dropped the first, and with it the
charge, before the page entered the send queue.

## Fix

The transport passes its encoder to the handler, which attaches the charge to the result. The backlog so counts the bytes that wait for the uplink.

| Option | Verdict |
| --- | --- |
| The compressed payload keeps the original alive | It holds up to twice the charged memory, and counts a page that shrinks tenfold as ten times its time on the uplink. |
| A response type with a charge that can be resized | The same effect as the fix, but every handler and the simulator's networks would change. |

## Cost

A response is compressed before its commit is awaited, and not after it.

## Tests

`charge_of_a_compressed_response_lasts_until_it_leaves_the_send_queue` of the transport. The simulator's network now copies each response
through the same encoder, so the scenarios of `load_shedding` depend on the order too.
