# An address behind a carrier-grade NAT counted as public

Suspected by an independent tester (a model), from reading the code.

## How it showed

It was not shown on running peers. A public helper at the same provider would reach a peer at its address in
100.64.0.0/10, and the peer would advertise an address that nobody else can dial.

## Cause

`is_private` omitted that range.

## Fix

The range counts as private. A network that lies wholly within it, as on some VPNs, still works, because a helper with a
private address accepts private sources.

## Cost

None.

## Test

`addresses_behind_a_carrier_grade_nat_are_private`.
