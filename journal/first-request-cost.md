# The cost of a first request between two peers

## Problem

Among 1,000 peers, most requests are the first between their coordinator and a holder. Each end of the handshake verified three Ed25519 signatures with ring, and a
holder verified two more for the writer's credential: 8 for one call, and 112 for a cold write. In a collapsed run, curve arithmetic was a third of all CPU time, and
verification alone 19%.

The figures are leads: shares of a `perf` profile of 188 peers on 6 saturated cores of a shared machine, with `--max-connections 96`, through random peers.

## Changes

| Change | Gain by itself |
| --- | --- |
| Verify with ed25519-dalek, which iroh already links, and which uses AVX2 | The handshake's verifications fell from about 19% to 4.5% with both changes. |
| Remember valid signatures of certificates and credentials | It removes up to 2 of a handshake's 3 verifications at each end, and 1 of a credential's 2. |
