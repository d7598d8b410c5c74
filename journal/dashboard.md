# The dashboard and the OpenAPI description

## What an idle peer pays

The page needs history, other peers' loads and live fragment counts. Keeping any of them would cost every one of 40,000
peers for the few that are watched. So the peer keeps nothing: the page holds the history, and names the peers to
probe. It picks the 64 lowest ids, a stable sample, so that an open page does not dial the whole routing table.

## Live fragments

| Source | Verdict |
| --- | --- |
| A survey of every held range on each poll | About 110 ranges times 14 calls every 2 s at the design size. Not built. |
| The descriptor and the failure detector | Free, but a replaced holder stays listed as filling until all 14 have settled. In a storm that counts too few, and would call readable data at risk. |
| That estimate, and a survey of the 16 weakest (kept) | Free while calm, and bounded in a storm. |

## What the screenshots changed

60 peers with 2 Mbit/s links, calm and after 8 to 28 were killed.

- A storm was invisible on the ring: gossip removes a dead peer within a poll, so the colour for a suspected peer never
  appeared. The page now remembers who disappeared.
- The page gave up on a scan after 10 s without a byte, and blamed the peer, which was working. It now waits 60 s and
  asks for smaller pages.
- The page's own rescan took 1.2 of the 2 Mbit/s in a storm, ahead of repair. It no longer rescans while a held range is
  degraded.
- After 28 of 60 were killed, one scan of 8,640 readings kept the reader's uplink full of foreground traffic for about
  two minutes, 22 MB in all, and sent no line for over 60 s. I suspect the requests for single fragments, but did not
  trace it. It is open.
- On a mocked table of a 40,000-peer network, this peer's bar vanished under its neighbours', and the peer count had
  five digits from a sample of 768.

A first design for the plot cancelled a large scan after 48 MB. That is a stream without a summary, after which no
period may be called empty. The page scans backwards in pages instead, each with its own summary.

Two screenshot runs hung in Chromium's capture on a heavily loaded machine. The one run since `--disable-gpu` did not.

## OpenAPI

axum cannot list its routes, so a test cannot compare the router with the description. The router is therefore built from
the description: a handler is bound by operation id, and the path, method and accepted parameter names come from its
annotation. A handler without an annotation, or the reverse, fails every test at start-up. The annotation's response
type is not tied to the handler's, so a test validates a real response of each operation. The successful responses of
`loss-declaration` and `clear` need a lost range, and only their refusals are checked.
