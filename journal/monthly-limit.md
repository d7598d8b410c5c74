# A monthly traffic limit, and forwarding

## Problem

Volunteers on metered links could cap their rate but not their month, and gave up their feed to another weather
service when they pointed their console at Dorado.

## Monthly limit

None of the rejected options was built.

| Option | Why not |
| --- | --- |
| Lower the rate limit to the month's mean | 200 GB is 0.6 Mbit/s. A holder that slow delays its ranges' writes and repairs all month. |
| Exit at the limit | The service manager restarts the peer, and the owner's own uploads are lost instead of spooled. |
| Report the store as full while ahead of the pace | Leaders would move every slot away, which is the most expensive thing that a peer can do. Only its answers to probes say so now. |
| Count the frames that the metrics count | A small message has more bytes of TLS, TCP and acknowledgements than of its own. |
| Save the totals every minute | A crash forgets up to 900 MB at the default rates. The file is written up to 16 MB ahead instead. |

The peer goes through four modes. Going offline drops the whole transport behind a switch, so no path of the
transport (handshakes, relaying, QUIC) needs a check of its own, and the rest of the peer sees a partition, which the
simulator already covers. The poll interval is the remaining bytes at 1 GB/s, so an idle peer wakes 4 times a second.

A peer with a limit of 60 MB among 30 others, under 25 puts of 100 KB a second with scans, withdrew at 19 MB and ended at 25 MB after three
kills and three restarts. All 3,809 acknowledged values were right. Each kill added 1.9 MB that was never sent. So small a limit is left mostly unused,
because a third of it is set aside for the traffic during the handoff.

A machine without a clock battery can start in an earlier month. The saved month followed that clock, so its correction looked like a new month,
and reset the totals. The month now follows an earlier clock only after an hour of uptime. Never following it would let one fast clock prevent every reset.

## Forwarding

The HTTP client resolves names on the runtime's blocking threads, of which a peer has 4 for its disk. A hung resolver
would have stalled the store, so the forwarder has a runtime of its own. It sends before the write and whatever its
result, because the volunteer's old feed must not depend on this network. The cost is that a console's retry after a 503
is forwarded again.

A new login of a station inherits its omitted fields and its URL. Otherwise changing a password would publish the indoor fields.
