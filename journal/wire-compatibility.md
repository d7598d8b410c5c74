# Changing the wire format without splitting the network

## Problem

Each peer accepted exactly one wire version, and postcard has no field names or lengths, so any change to a message made
old and new peers refuse each other. Volunteers cannot all upgrade on one day. The encoding also carries pages and
fragments without a copy, and the same structs are stored and signed, with pinned encodings.

## Options for added fields

Only the last was built. The costs of the others are from their formats, not measured.

| Option | Verdict |
| --- | --- |
| A self-describing format, such as CBOR or Protocol Buffers | Every field of every row gets a header, and every nested struct a length. Descriptors would need a second encoding beside the signed one. |
| Ignore trailing bytes, and default missing ones | Free, but only the outermost struct can grow, and a truncated message decodes. |
| A list of extensions in every struct | The only option in which an old peer passes unknown fields on. It costs a byte for each struct in each row, and a line wherever one is built. A struct that lacks the list today could never get it. |
| Encode for the negotiated version | A request is encoded once for 14 holders, before their connections exist. |
| Added fields in a list in front of the value | Chosen. One byte for each message, nothing for each row, and any struct can grow without preparation. |

The list names a field by its tag and its index among the fields with that tag. That works because both ends visit the
same structs in the same order. The encoder already made a measuring pass, which now also collects the list, so there is
still one pass that copies and one buffer. The price is that an old peer drops an added field from a struct that it passes
on, such as a gossiped peer record, so such a field can only be a hint until all peers know it.

## Options for the negotiation

ALPN is the usual way, but when it fails, the alert does not say what the other end speaks. A first frame with the versions
would cost a round trip before any newer frame. Certificates already named one version, so they now name all, and each end
takes the highest common one.

## Evidence

The test `rolling_upgrade` restarts 14 peers one by one as a release with a higher version, a field in every request, a
field in the response with pages, and a new request. It checks every scan against the acknowledged writes. The newer release
is the production peer behind a translating layer, not a second build.
