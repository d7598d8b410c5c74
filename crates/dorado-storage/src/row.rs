//! Rows as callers read them.

use bytes::Bytes;
use dorado_core::{Entry, FragmentInfo, packing::append_short};

use crate::{
    Sequence,
    body::{Payload, decode_compact, decode_fragments},
    codec::compute_checksum,
    engine::Engine,
    error::Result,
};

/// A fragment of a [`Row`].
#[derive(Clone, Debug, PartialEq)]
pub struct Fragment {
    /// The fragment's metadata. Its `length` must equal the length of the data.
    pub info: FragmentInfo,
    /// `Some` supplies new data. `None` keeps the data stored under this key, write id and index.
    pub data: Option<Bytes>,
}

/// Everything that a peer stores for one key.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Row {
    /// The highest entry that the peer has for the key.
    pub entry: Option<Entry>,
    /// The fragments, which reads return in the same order.
    pub fragments: Vec<Fragment>,
}

/// A borrowed row.
pub struct RowView<'a> {
    /// The key of the row.
    pub key: &'a [u8],
    /// The entry of the row.
    pub entry: Option<Entry>,
    /// The metadata of the row's fragments.
    pub fragments: &'a [FragmentInfo],
    /// The batch that last wrote this row, while the row is in memory, or else 0.
    pub sequence: Sequence,
    data: RowData<'a>,
    engine: &'a Engine,
}

#[derive(Clone, Copy)]
enum RowData<'a> {
    /// The data of the only fragment.
    Compact(&'a [u8]),
    Body(&'a [u8]),
}

impl RowView<'_> {
    /// Appends the data of `fragments[position]`. Returns false, appending nothing, if it is
    /// unreadable or fails its checksum.
    #[inline]
    pub fn read_fragment(&self, position: usize, output: &mut Vec<u8>) -> bool {
        match self.data {
            RowData::Compact(data) => {
                if position == 0 {
                    append_short(output, data);
                }
                position == 0
            }
            RowData::Body(body) => self.read_from_body(body, position, output).unwrap_or(false),
        }
    }

    /// Returns the data of `fragments[position]`, or `None` if it is corrupt. An error that may
    /// pass is returned as such, so that a caller never discards a fragment because of one.
    pub fn verify_fragment(&self, position: usize) -> Result<Option<Vec<u8>>> {
        let mut data = Vec::new();
        let is_intact = match self.data {
            RowData::Compact(_) => self.read_fragment(position, &mut data),
            RowData::Body(body) => self.read_from_body(body, position, &mut data)?,
        };
        Ok(is_intact.then_some(data))
    }

    fn read_from_body(&self, body: &[u8], position: usize, output: &mut Vec<u8>) -> Result<bool> {
        let mut positions = 0..;
        let mut selected = None;
        let result = decode_fragments(body, |info, payload| {
            if positions.next() == Some(position) {
                selected = Some((payload, info.length));
            }
        });
        match result.ok().and(selected) {
            None => Ok(false),
            Some((Payload::Inline(data), _)) => {
                output.extend_from_slice(data);
                Ok(true)
            }
            Some((Payload::Logged(location), length)) => {
                let start = output.len();
                let result = self.engine.read_logged(location, length, output);
                let is_intact =
                    result.is_ok() && compute_checksum(&output[start..]) == location.checksum;
                if !is_intact {
                    output.truncate(start);
                }
                match result {
                    Ok(()) | Err(crate::StoreError::Damaged(_)) => Ok(is_intact),
                    Err(error) => Err(error),
                }
            }
        }
    }

    /// Returns the owned row, with `data: None` in every fragment.
    pub fn to_row(&self) -> Row {
        let fragments = self.fragments.iter().map(|&info| Fragment { info, data: None }).collect();
        Row { entry: self.entry, fragments }
    }
}

/// An encoded row, borrowed from a memtable or a block.
#[derive(Clone, Copy)]
pub(crate) struct RawRow<'a> {
    pub key: &'a [u8],
    pub body: &'a [u8],
    pub sequence: Sequence,
}

impl RawRow<'_> {
    /// Decodes the row for `reader`. `scratch` is reused so that a scan does not allocate per row.
    #[inline(always)]
    pub fn pass_view<T>(
        self,
        engine: &Engine,
        scratch: &mut Vec<FragmentInfo>,
        reader: impl FnOnce(&RowView<'_>) -> T,
    ) -> Result<T> {
        let RawRow { key, body, sequence } = self;
        let compact_info;
        let (entry, fragments, data) = if let Some((entry, info, data)) = decode_compact(body) {
            compact_info = [info];
            (Some(entry), &compact_info[..], RowData::Compact(data))
        } else {
            scratch.clear();
            let entry = decode_fragments(body, |info, _| scratch.push(info))?;
            (entry, &scratch[..], RowData::Body(body))
        };
        Ok(reader(&RowView { key, entry, fragments, sequence, data, engine }))
    }
}
