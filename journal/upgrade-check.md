# Upgrades and examples after the wire break

The write path, the read path, the transport and recovery were replaced after c30ed86. The pinned directories in
`crates/dorado/tests/fixtures/` are small, and are opened as copies. So the released binaries wrote new clusters, and the current one
(b6819204) took them over in place. All runs were on loopback, one each, on a machine that was busy with other work.

## Directories and exports

Each release wrote 9,266 live keys into about 15 ranges: readings with quotes, line breaks and formulas in their text, values of 0 bytes
to 3 MiB on both sides of the inline and Clay thresholds, overwrites and 1,000 deletes. The check compares every key, value and version
with the acknowledgements, through 4 peers. It then overwrites and deletes old keys, with a credential of the old release, and compares again.

| Release | Peers | Step | Values and versions | Exports: CSV, JSON Lines and Parquet, of all keys and of one station |
| --- | --- | --- | --- | --- |
| a979d28 | 20 | `confirm-move` | Equal | All 6 import with equal bytes. |
| 3119c58 | 20 | `confirm-move` | Equal | The same |
| c30ed86 | 20 | None | Equal | The same |
| c30ed86 | 40, of which 4 return late on the old release | None | Equal, before and after those were upgraded | |

- Old credentials and station logins worked. Each old binary refused a migrated directory, and changed none of its files.
- Without `confirm-move`, a cluster of 3119c58 answered 503 with the name of that command, and recovered once it was run.
- Text exports of c30ed86 with a stored -999 were refused with the name of `--file-kind export`, and imported unchanged with it.
- The late peers acknowledged no put, and their scans were incomplete.

The run with 40 peers contradicted the upgrade guide twice:

| The guide said | Observed | Now |
| --- | --- | --- |
| Ranges may wait 30 s while peers are absent. | The four scans were complete after 46 s, at a load average of 500. | It says about a minute. |
| `doctor` names the wire version. | The 4 old peers reached each other, so their `doctor` probed only those. It reported too few peers and unreadable ranges, and pointed to the recovery guide. Only the log had the cause. | That is the released binary's behavior. The guide warns of it. |

## The examples of c30ed86's manual

Every shell and Python block of its README, guides and reference ran against the current binary and package, with local addresses and paths, except those that install
(`cargo`, `pip`, `sudo systemctl`). Two need a step that the changelog has:

| Example | Result | Step |
| --- | --- | --- |
| `max(tempf)` in DuckDB, on a new Parquet export | No such column | `max("tempf[degF]")` |
| `network accept-restore` after a restore of every peer | It asks to rule out a partition. | `--force` |

## pandas, DuckDB and R from a URL

The recipes of the guide loaded 3,000 readings over TLS with a reader's credential, in pandas 3.1.2, DuckDB 1.5.5 and R 4.2.2. The stations
`007` and `Köln, Süd` kept their names. With 5 of 14 peers killed, each tool failed with the 503 instead of returning a short table.

Only pandas trusted the private certificate authority in `SSL_CERT_FILE`. R needed `CURL_CA_BUNDLE`, and DuckDB `SET ca_cert_file`, so the
guide names those. DuckDB refused the `httpfs` extension of conda-forge, which is unsigned. It accepted the signature of that in the PyPI package
`duckdb-extension-httpfs`.

## Repeated at bd50a4c8

The directories and the 18 exports of the three releases, and the upgrade of 40 peers with 4 late ones, gave the same results. Two scans returned errors while those 40 peers started, beside a full build.
