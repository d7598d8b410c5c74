# Admission without an online authority

## Problem

A peer must join with no authority online, and must get a new peer id when its data directory is
emptied. Home machines have wrong clocks. Peers of another network or wire version must get a clear
error, without an additional round trip.

## Options

Only the chosen options were built. The others were rejected by reasoning.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Admission | An invitation is an intermediate CA, with which a peer issues its own certificate. | A certificate for each peer from the root: an emptied peer could not restart alone. A shared secret: it cannot keep root-signed messages apart from what any peer can sign. |
| Validity | Certificates are verified at a fixed time in 2001. | The wall clock: a machine that boots in 1970 would reject every peer. |
| Wire version | A DNS name in the certificate, which is issued at every start. | ALPN: on a mismatch rustls sends only an alert, so the dialler cannot name the other version. A preface after the handshake: the first requests would be sent before it is checked. |
| Root signatures | A prefix that no DER certificate starts with. | A second key to store and distribute. |

## Cost

A handshake and its first call take 0.86 to 1.05 ms of CPU for both ends together (three runs of the
`measure` example). Each end verifies three signatures, one of them because of the intermediate. A
handshake costs as much as about 45 unbatched calls, which is why the pool keeps 512 connections.

There is no expiry. `revocation.md` covers revocation.

## The invitation as one word

The first form was two files to copy, one of which wrote every key. A code is the root's public key, the
invitation's certificate and key, and join addresses. The root's own certificate was dropped, as only its
key and name were ever used. Sending just the certificate's signature would save about 270 characters, but
the receiver would have to rebuild the signed bytes, so a library upgrade could void every code.

A code cannot be single-use: nobody is online to count. It names 8 live peers, so that no particular one
is needed.

`--invite CODE` puts a secret where `ps` shows it. Overwriting the arguments in place needs unsafe code and
differs by platform. Saving the code and then executing again would leave it visible during a sync. So the
process executes itself first, with the code in a pipe. An environment variable would have stayed in
`/proc/PID/environ`.
