# The stored form of a reading

Uploads and imports need one form that keeps every field and its unit in about 250 B, and that Rust, Python and a
browser all read quickly. The options were compared on paper, and only the last was built.

| Option | Why not |
| --- | --- |
| The upload's query string | Imports have no such form, and the units are implicit. |
| A fixed schema in SI units | Drops the fields that it does not know, and a conversion changes the digits that the station sent. |
| `{"fields": {...}, "units": {...}}` | Has each name twice. A reader that ignores `units` puts Fahrenheit and Celsius in one column. |
| CBOR, or a dictionary of names | Smaller, but `dorado get` and a browser cannot show it, and a dictionary is shared state. At this size an entry already outweighs its 26 B fragment. |
| Flat JSON with `name[unit]` | Chosen. 12 Weather Underground fields are 256 B. |

The encoding is canonical (sorted labels, shortest numbers), so "is this row already stored?" is a comparison of bytes.
That is what lets an import resume without a checkpoint, and makes a repeated upload harmless.

## Two uploads for one second

A plain put would let the second acknowledged upload erase the first, and a logger that sends both live packets and
archive records can do that. Deriving the milliseconds from a hash of the contents needs no read, but gives every
reading a false time. The listener instead reads before it writes, and moves a different reading 1 ms later. That costs
one more round trip for each upload. Without compare-and-set it covers only uploads through one peer.

## Found while testing

- WeeWX sends `humidity=081`. The rule that keeps `007` as text therefore does not apply to uploads or to fields with a unit.
- The first check for reserved names ran before the unit was split off. A parameter named `time[s]` was stored in a form
  that the decoder then refused. The check now runs on the finished label.
