# One round trip to connect two relayed peers

## Problem

Half of all pairs in the `field` setting are both behind NATs. Their first call took four round trips through the relay, of
160 ms each: the introduction, the QUIC handshake, the TLS handshake inside the stream, and the call. A cold scan needs
such a connection to most holders, and so does a write after a split.

## Options

| Option | Round trips through the relay | Outcome |
| --- | --- | --- |
| Send the TLS flights with the introduction | 3 | A part of what was built. |
| Also derive the endpoint's key from the peer id, so that QUIC need not wait for the introduction | 2 | Not built. iroh keeps paths for each key, so anyone could disturb the connections of a peer. |
| Use the peer's key for the endpoint, and sign the session's exporter in place of the inner TLS | 3 | Not built. It is a new authentication protocol. |
| Relay a byte stream without QUIC, and replace it when a hole is punched | 2 | Not built. Such a connection fails with its relay. |
| Send the TLS flights with the introduction, and let the target be the QUIC client | 2 | Built. |

A QUIC server may write as soon as it has the client's first packet. It does not know the client then, but the
stream is encrypted by the inner TLS session, whose server it has already verified.

The dialler's nonce also replaced QUIC's Retry and the list of punched addresses that was exempt from it. The
endpoint now accepts only handshakes that this peer has asked for.

## Result

One run of 35 peers in `field`, on a shared machine, so these are leads. A dial between two relayed peers took 168 to 174 ms
at the median and 290 ms at p90, against 480 ms by calculation before. Most first calls ended after 350 ms.
A hole was punched 330 ms after the dial at the median, so the first response of a new pair is relayed.
