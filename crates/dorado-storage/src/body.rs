//! The body: the encoding of a row without its key, identical in the log, the memtable and tables.
//!
//! An empty body marks a deleted row. The first byte of any other body selects the layout. The
//! compact layout omits every field of the fragment that the entry determines.

use dorado_core::{
    Entry, FragmentInfo, Version, WriteId,
    packed_rows::{pack_entry, unpack_entry},
    packing::append_short,
};

use crate::{
    StoreError,
    codec::{Reader, write_varint},
    error::Result,
};

/// The row has an entry and one inline fragment of it, whose index is in the low 7 bits.
const COMPACT_FLAG: u8 = 0x80;
const ENTRY_FLAG: u8 = 1;

/// Locates a large fragment in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Location {
    pub log_file_id: u64,
    pub offset: u64,
    pub checksum: u32,
}

/// The data of a fragment, or its location.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Payload<'a> {
    Inline(&'a [u8]),
    Logged(Location),
}

/// A decoded body.
#[derive(Default)]
pub struct Body<'a> {
    pub entry: Option<Entry>,
    pub fragments: Vec<(FragmentInfo, Payload<'a>)>,
}

/// Approximates the size of a row in a log record or a table, before key compression.
pub fn get_row_bytes(key: &[u8], body: &[u8]) -> u64 {
    (key.len() + body.len() + 8) as u64
}

#[inline(always)]
fn get_compact_fragment(entry: &Entry, index: u8) -> FragmentInfo {
    let Version { counter, write_id } = entry.version;
    let length = entry.get_fragment_length() as u32;
    FragmentInfo { write_id, index, counter, stored_epoch: 0, length }
}

fn read_fragment<'a>(reader: &mut Reader<'a>) -> Option<(FragmentInfo, Payload<'a>)> {
    let info = FragmentInfo {
        write_id: WriteId(u64::from_le_bytes(reader.read_array()?)),
        index: reader.read_byte()?,
        counter: reader.read_varint()?,
        stored_epoch: reader.read_varint()?,
        length: reader.read_varint()? as u32,
    };
    let payload = match reader.read_varint()? {
        0 => Payload::Inline(reader.read_bytes(info.length as usize)?),
        log_file_id => Payload::Logged(Location {
            log_file_id,
            offset: reader.read_varint()?,
            checksum: u32::from_le_bytes(reader.read_array()?),
        }),
    };
    Some((info, payload))
}

/// Appends a body with the compact layout.
#[inline(always)]
pub fn append_compact(output: &mut Vec<u8>, entry: &Entry, fragment_index: u8, data: &[u8]) {
    output.push(COMPACT_FLAG | fragment_index);
    pack_entry(entry, output);
    append_short(output, data);
}

/// Decodes `body` without allocating, if it has the compact layout.
#[inline(always)]
pub fn decode_compact(body: &[u8]) -> Option<(Entry, FragmentInfo, &[u8])> {
    let mut reader = Reader(body);
    let index = reader.read_byte()?.checked_sub(COMPACT_FLAG)?;
    let entry = unpack_entry(&mut reader)?;
    Some((entry, get_compact_fragment(&entry, index), reader.0))
}

/// Passes each fragment of `body` to `visitor`, and returns the entry.
pub fn decode_fragments<'a>(
    body: &'a [u8],
    mut visitor: impl FnMut(FragmentInfo, Payload<'a>),
) -> Result<Option<Entry>> {
    if let Some((entry, info, data)) = decode_compact(body) {
        visitor(info, Payload::Inline(data));
        return Ok(Some(entry));
    }
    let describe_error =
        || StoreError::UnknownFormat(format!("a row of {} bytes does not decode", body.len()));
    let mut reader = Reader(body);
    let flags = reader.read_byte().unwrap_or(0);
    if flags > ENTRY_FLAG {
        return Err(describe_error());
    }
    let entry = (flags == ENTRY_FLAG)
        .then(|| unpack_entry(&mut reader).ok_or_else(describe_error))
        .transpose()?;
    while !reader.0.is_empty() {
        let (info, payload) = read_fragment(&mut reader).ok_or_else(describe_error)?;
        visitor(info, payload);
    }
    Ok(entry)
}

/// Returns the location and length of each large fragment of `body`.
pub fn list_locations(body: &[u8]) -> Result<Vec<(Location, u32)>> {
    let mut locations = Vec::new();
    decode_fragments(body, |info, payload| {
        if let Payload::Logged(location) = payload {
            locations.push((location, info.length));
        }
    })?;
    Ok(locations)
}

impl<'a> Body<'a> {
    pub fn decode(body: &'a [u8]) -> Result<Body<'a>> {
        let mut fragments = Vec::new();
        let entry = decode_fragments(body, |info, payload| fragments.push((info, payload)))?;
        Ok(Body { entry, fragments })
    }

    pub fn encode(&self) -> Box<[u8]> {
        let mut output = Vec::with_capacity(96);
        match (&self.entry, &self.fragments[..]) {
            (None, []) => {}
            (Some(entry), [(info, Payload::Inline(data))])
                if !entry.is_tombstone
                    && info.index < COMPACT_FLAG
                    && *info == get_compact_fragment(entry, info.index) =>
            {
                append_compact(&mut output, entry, info.index, data);
            }
            (entry, fragments) => {
                output.push(entry.map_or(0, |_| ENTRY_FLAG));
                entry.iter().for_each(|entry| pack_entry(entry, &mut output));
                fragments.iter().for_each(|fragment| write_fragment(&mut output, fragment));
            }
        }
        output[..].into()
    }
}

fn write_fragment(output: &mut Vec<u8>, (info, payload): &(FragmentInfo, Payload)) {
    output.extend(info.write_id.0.to_le_bytes());
    output.push(info.index);
    write_varint(output, info.counter);
    write_varint(output, info.stored_epoch);
    write_varint(output, info.length.into());
    match payload {
        // Log file ids start at 1.
        Payload::Inline(data) => {
            output.push(0);
            output.extend_from_slice(data);
        }
        Payload::Logged(location) => {
            write_varint(output, location.log_file_id);
            write_varint(output, location.offset);
            output.extend(location.checksum.to_le_bytes());
        }
    }
}
