# Remote access

## The problem

No shipped client spoke HTTPS. The commands sent the resolved address as `Host`, so a proxy's default site got the token, and an import failed behind nginx's 1 MiB limit.

## Where TLS listens

| Option | Verdict |
| --- | --- |
| `--api` speaks only TLS | Not built. `doctor`, `leave` and the other local commands connect to the address in `peer.json`, which no public certificate names. They would have to skip verification. |
| A second port | Not built. The peers of a local cluster share their flags, so they would share that port, and the limits on connections would be split again. |
| One port, told apart by the first byte | Chosen. Plain HTTP is accepted only from the peer's own machine. |

The check of `Host` defends against DNS rebinding. With TLS the browser has already checked the name, so `--api-host` is not needed too.

## Clients

The Rust client keeps one resolved address besides its URL. A name with several addresses is then several candidates, as it was, and a retry can avoid the one that failed.

A fixed batch limit below 1 MiB would have avoided the 413, and made every import without a proxy pay for it. The client instead halves its limit after a 413 that is not Dorado's own. That
request never reached the peer, so sending its writes again is safe.

nginx decodes and normalizes the path if `proxy_pass` has one, so `a//../b` would silently become another key. The manual's recipe passes `$request_uri`, and a test writes such a key.

## What was run

The manual's recipes for pandas and R loaded an answer over plain HTTP. That for DuckDB was [run later](upgrade-check.md#pandas-duckdb-and-r-from-a-url), with a signed `httpfs` extension.

openapi-python-client skips a body without a schema, and knows no media type for JSON lines. With a binary schema, and `text/plain` for a scan, its client put, wrote a batch and returned a scan's lines.
It still warns about the two media types that it skips.
