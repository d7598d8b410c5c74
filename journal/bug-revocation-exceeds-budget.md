# `revoke invitation` removed 6 holders of a range at once

Found by an independent tester (a model).

## How it showed

The command exited with 0, and left the range with 8 voters.

## Cause

Nothing examined the ranges.

## Fix

Before it revokes a peer or an invitation, the command has the selected peer survey every range. It refuses if one would
lose a holder and keep fewer than 12 complete ones. A holder's invitation comes from its TLS handshake, and one without
a connection may have any. `--force` skips the check.

## What was considered, and what remains

The check and the revocation are separate requests, so concurrent commands do not see each other.

## Cost

The command takes two surveys of each range. An urgent revocation needs `--force`.

## Test

`operator_mistakes::invitation_of_six_holders_is_revoked_only_by_force_and_doctor_then_keeps_their_data`.
