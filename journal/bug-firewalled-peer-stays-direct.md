# Peers behind a site's firewall stayed `direct`

Found by an independent tester (a model).

## How it showed

Four peers with public addresses joined through a peer of their own site, whose firewall admitted no connection to them from outside. They never
took a relay. New peers could not dial them, reported them dead, and failed puts.

## Cause

A helper whose probe had succeeded was kept for good, and it was inside the firewall.

## Fix

Up to 8 other helpers repeat a successful probe, those outside the peer's /16 first. Two that fail three times each make the peer take a relay.
They are asked first in later checks, so a success from inside does not undo that.

Taking a new helper for each probe would not do: helpers may see different addresses of one host, and the result would alternate. One failing helper
is not enough, because a peer with a broken link or an outbound filter would make every relay give up. For the same reason, a failure counts only
if the helper answers other calls without delay.

## Cost

A reachable peer makes up to 8 more probes every 4 minutes, and more in its first two. A relayed peer that has become reachable waits for them once.
A site with only one reachable peer outside it is not noticed.

## Test

`peer_that_only_its_first_helper_can_dial_takes_a_relay`. `firewall_is_detected_with_one_helper_outside_the_site` shows the remaining case, and is expected to fail.
