# The upload spool

## The problem

WeeWX in RapidFire mode sends each reading once, and consoles retry once or not at all. Every outage of a home link left a permanent gap. A refusal
also took 4 s, and WeeWX drops the packets that arrive while it waits.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| When to write to disk | Before every upload | Not built. That is an fsync every 2.5 s on an SD card, for a rare case. |
| | After the refusal | Not built. A restart during the 4 s of waiting would lose the reading. |
| | After 0.5 s, or at once while others wait | Chosen. |
| The form | A file for each upload | Not built. A day of RapidFire would take 140 MB in blocks of 4 KB. |
| | The peer's store | Not built. A full or failed store is one cause of refusals, and salvage erases rows. |
| | An append-only file for each credential | Chosen. One station's unavailable range blocks no other's replay. |
| Progress | An offset on disk | Not built. A write of the same bytes to the same key is harmless, so a restart replays the file from its start. |

An upload with `dateutc=now` has no identity. An equal upload within 30 s of one that got no 200 is taken for its retry. That would merge the equal
readings of a calm night in RapidFire mode, which never retries, so it does not apply to `realtime=1`.
