# Punching the hole during the introduction

## Problem

A connection between two peers behind cone NATs started relayed. iroh exchanges addresses only after its handshake, through the relay,
so the hole opened 400 to 900 ms after the dial had ended. A cold reader behind a NAT therefore had its first answers from 10 of 14
holders after 400 ms, counted each of them as slow, prefetched from none, and then received their blocks through relays.

## Options

Times are in one-way delays of 40 ms from the start of the dial. The dial to the relay takes 2 of them.

| Option | First answer | Direct from | Outcome |
| --- | --- | --- | --- |
| Punch after the handshake | 10 | 16 or later | The earlier design |
| Both addresses in the offer and its reply, and the dialler as the QUIC client | 10 | 6 | Not built. A pair that stays relayed would answer at 14. |
| The relay names the target's address, and the target sends its first packet on both paths | 8 | 5 | Built. A pair that stays relayed still answers at 10. |
| Punch the listener's UDP port, and make an ordinary QUIC dial | 8 | 5 | Not built. It needs a second handshake in case the punch fails. |
| Replace iroh and the inner TLS by one QUIC handshake on a socket of our own | 7 | 5 | Not built. It gains 40 ms, and makes us write path validation and migration. |
| Send the introduction in the first packet to the relay | 6 | 3 | Not built. The relay would act for a peer that it has not authenticated, or need a new signed message. |
