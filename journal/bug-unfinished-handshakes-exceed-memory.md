# Unfinished TLS handshakes exceeded the memory limit

Found by an independent tester (a model).

4,000 clients without a token each sent 64 KB of a TLS handshake to the API, and raised a peer with a limit of 128 MB to 315 MB. rustls buffers a
handshake message of up to that length, and no budget counted it.

A handshake may now read 8 KiB, which is half of what a plain connection may buffer. The API asks for no client certificate, so a real handshake takes about 2 KB.
Fewer concurrent handshakes would bound it too, but would let a few silent clients block all others.

After its handshake, a connection can still hold an incomplete record or handshake message. Only the limit on connections bounds those.

The test is `test_oversized_handshake_ends_its_connection` in the Python tests.
