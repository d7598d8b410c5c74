# Compressing messages

## Problem

Readings compress well, and slots 0 to 9 hold them as they are. Pages and spare updates crossed home uplinks uncompressed.

## Options

| Option | Verdict |
| --- | --- |
| In the page and the spare update | Each message type needs its own variant, and reads were being divided into blocks at the same time. |
| One zstd stream for each connection | It would also find repetition between messages, but costs a megabyte for each connection, and a cancelled response would break the stream. |
| Each message, in the transport | Built. It covers every message, and the limits count the bytes that cross the link. |

A header flag would have touched every frame. Instead a payload is compressed if it starts with zstd's magic number, and a message that
starts so by chance is always compressed. The receiver allocates the stated length, which is at most the message limit.

Peers without an upload limit do not compress, because on their links CPU time is the scarcer of the two. The simulator has its own
transport, so its figures include no compression.

## Measurement

A lead, from one `field` run of `weather` with 21 peers for 20 s: pages, blocks and writes had about 78 MB before compression, and the
foreground frames 31.6 MB. Its 52 scans took 0.49 s at the median and 0.92 s at most. No run without compression was made, so its gain in
time is not known.
