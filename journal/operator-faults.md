# Faults that operators and volunteers met

## A replaced token stayed valid

`network list` found the directory's own token and invitation only by reading their files. `revoke` refuses those, and
advises replacing the file. After that the id was nowhere, so `revoke` refused it as unknown.

| Option | Verdict |
| --- | --- |
| Revoke the old token when the file changes | No command sees the change, and other peers may still run with a copy. |
| Record both at creation | Covers new directories only. |
| Record both whenever a secret is issued, or `revoke` gives that advice | Covers old directories, except with `credential > api-token`, where the shell truncates the file first. |

The last two are used together. The truncation also means that issuing must not require a readable `api-token`.
A token that was replaced under an earlier release cannot be found; the changelog has the step.

## Missing system calls

- `statx`: the standard library already falls back to `fstat`, and stamps already allowed an absent birth time.
- `RENAME_NOREPLACE` and hard links: `peer.key` is written under the directory's lock, so a plain rename suffices.
  The first descriptor and loss declarations keep the exclusive create, because two of them would be two histories.
  So an operator's network directory still cannot be on exFAT.

## Refused uploads

Every failed login must get the same response, so the cause goes only to the log and to the owner's diagnosis. The
console's `ID` is logged only after its password has matched, because owners swap the two fields. `doctor` only warns:
anyone who reaches the port can cause a refusal. It keeps the last refusal, so a scanner can hide a station's. The log
has up to 16 causes a minute.

## Import on an invited peer

Letting the peer's own token write for its logins would have changed the API's authorization. Instead the command reads
the login's credential, which the owner can already read. A file with several stations still needs a run for each, and
`put`, `delete` and `delete-range` still need `--api` with a credential.

## The packaged unit

It comes from the template of `systemd-unit` through `sed`. While this was ported, the template gained two placeholders,
which `sed` left in the unit without an error. A test now fails for that. Whether root can read the SMBIOS UUID is known
only on the target machine, so `postinst` adds that setting as a drop-in.

## Building the packages

`packaging/build.sh amd64` took 34 processor minutes on an overloaded machine, over 10 of them in the last crate with its link-time optimization. The static binary has 45 MB, and the
Debian package 13 MB. The binary resolved `localhost` for a forwarded upload; no DNS name was tried. The Arm build needs a standard library
for Rust 1.95, and only that of 1.94 was available.
