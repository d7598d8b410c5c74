# Commands returned to a replaced enrolment credential

**Found by** an independent tester (a model). After a volunteer's credential was revoked and replaced with `--credential-file`, the next `login add` took
the enrolment code's again, and uploads got 401. `import` used either credential at random, and so either rate.

**Cause.** `login add` preferred the enrolment code. `import` probed all tokens at once, and took the first answer.

**Fix.** The logins have the newest credential: a new enrolment code updates them. Commands try those of the logins and then the code's, in order, and skip
one that the peer refuses. `login add` fails if it knows that all are refused.

**Test.** `replacement_of_an_enrolment_credential_stays_in_effect`.
