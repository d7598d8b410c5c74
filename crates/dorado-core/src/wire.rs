//! The encoding of messages between peers, to which later releases can add fields.
//!
//! A message is a list of added fields, then its value in [`packing`]'s encoding. An [`Added`] field
//! takes no bytes in the value, so a release that lacks the field decodes the value unchanged. The
//! list names each by its tag and by how many fields with that tag precede it in the value. Every
//! release that knows a tag visits those fields in the same order, so they may be nested at any
//! depth, also in rows. A message without added fields costs one byte, and its rows cost nothing.

use std::{cell::RefCell, collections::BTreeMap};

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, de::DeserializeOwned, ser};

use crate::packing::{self, DecodeError};

/// A field that older releases neither send nor read. `TAG` identifies it among all added fields
/// of all messages, and is never reused.
///
/// It is `None` if the sender lacks it, or if an older peer has passed its struct on. Encoding it
/// with [`packing::encode`] panics, because a stored record would lose it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Added<const TAG: u32, T>(pub Option<T>);

impl<const TAG: u32, T> Default for Added<TAG, T> {
    fn default() -> Self {
        Added(None)
    }
}

/// The tag of an added field, and its index among the fields with that tag.
type FieldId = (u32, u32);

/// The added fields of the message that is being encoded or decoded.
#[derive(Default)]
struct AddedFields {
    values: BTreeMap<FieldId, Bytes>,
    counts_by_tag: BTreeMap<u32, u32>,
    /// True in the second pass of [`encode`], when `values` has been written.
    is_written: bool,
}

thread_local! {
    /// Serde passes no context to a field.
    static ADDED_FIELDS: RefCell<Option<AddedFields>> = const { RefCell::new(None) };
}

/// Runs `operation` with `fields` as the current message's, and returns their state after it.
fn run_with_fields<T>(fields: AddedFields, operation: impl FnOnce() -> T) -> (T, AddedFields) {
    let outer_fields = ADDED_FIELDS.replace(Some(fields));
    let output = operation();
    (output, ADDED_FIELDS.replace(outer_fields).expect("nested calls restore the fields"))
}

/// Passes the id of the next field with `tag` to `visit`. Fails outside a message.
fn visit_next_field<T>(
    tag: u32,
    visit: impl FnOnce(&mut AddedFields, FieldId) -> T,
) -> Result<T, String> {
    ADDED_FIELDS.with_borrow_mut(|fields| {
        let fields =
            fields.as_mut().ok_or_else(|| format!("the added field {tag} is not in a message"))?;
        let count = fields.counts_by_tag.entry(tag).or_default();
        let id = (tag, *count);
        *count += 1;
        Ok(visit(fields, id))
    })
}

impl<const TAG: u32, T: Serialize> Serialize for Added<TAG, T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let is_written =
            ADDED_FIELDS.with_borrow(|fields| fields.as_ref().is_some_and(|all| all.is_written));
        if !is_written {
            let value = self.0.as_ref().map(encode);
            visit_next_field(TAG, |fields, id| {
                fields.values.extend(value.map(|value| (id, value)))
            })
            .map_err(ser::Error::custom)?;
        }
        serializer.serialize_unit()
    }
}

impl<'de, const TAG: u32, T: DeserializeOwned> Deserialize<'de> for Added<TAG, T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <()>::deserialize(deserializer)?;
        // The pinned-format test deserializes samples outside a message.
        let value = visit_next_field(TAG, |fields, id| fields.values.remove(&id)).ok().flatten();
        value.as_ref().map(decode).transpose().map(Added).map_err(de::Error::custom)
    }
}

/// Encodes a message into one buffer of exactly its length.
pub fn encode<T: Serialize + ?Sized>(message: &T) -> Bytes {
    let (value_length, fields) =
        run_with_fields(AddedFields::default(), || packing::measure_length(message));
    let length = packing::measure_length(&fields.values) + value_length;
    let written = AddedFields { is_written: true, ..AddedFields::default() };
    run_with_fields(written, || packing::encode_with_length(&(&fields.values, message), length)).0
}

/// Decodes a message, and ignores the added fields that `T` lacks. Fields that use
/// [`packing::deserialize_shared`] are slices of `message`.
pub fn decode<T: DeserializeOwned>(message: &Bytes) -> Result<T, DecodeError> {
    let (fields, value) = split_message(message)?;
    let (result, _) = run_with_fields(fields, || packing::decode_shared(&value));
    result
}

/// Decodes the start of a message's value, and ignores the rest.
pub fn decode_prefix<T: DeserializeOwned>(message: &Bytes) -> Result<T, DecodeError> {
    postcard::from_bytes(&split_message(message)?.1).map_err(DecodeError::new)
}

fn split_message(message: &Bytes) -> Result<(AddedFields, Bytes), DecodeError> {
    let (list, value): (Vec<(FieldId, &[u8])>, _) =
        postcard::take_from_bytes(message).map_err(DecodeError::new)?;
    let values = list.into_iter().map(|(id, field)| (id, message.slice_ref(field))).collect();
    Ok((AddedFields { values, ..AddedFields::default() }, message.slice_ref(value)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Key, packing::Rows};

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct OldRow {
        counter: u64,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct NewRow {
        note: Added<1, Note>,
        counter: u64,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Note {
        text: String,
        weight: Added<2, u32>,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Payload(#[serde(deserialize_with = "packing::deserialize_shared")] Bytes);

    fn create_rows<T>(create_row: impl Fn(u64) -> T) -> (Rows<T>, bool) {
        (
            (0..5).map(|index| (Key::from(&*format!("key{index}")), create_row(index))).collect(),
            true,
        )
    }

    fn create_new_row(counter: u64) -> NewRow {
        let note = Note { text: format!("note {counter}"), weight: Added(Some(7)) };
        NewRow { note: Added((counter % 2 == 1).then_some(note)), counter }
    }

    #[test]
    fn added_fields_in_rows_and_in_added_fields_round_trip() {
        let message = create_rows(create_new_row);
        assert_eq!(decode(&encode(&message)), Ok(message));
    }

    #[test]
    fn older_release_ignores_added_fields_and_passes_the_rest_on() {
        let old: (Rows<OldRow>, bool) = decode(&encode(&create_rows(create_new_row))).unwrap();
        assert_eq!(old, create_rows(|counter| OldRow { counter }));
        let expected = create_rows(|counter| NewRow { note: Added(None), counter });
        assert_eq!(decode(&encode(&old)), Ok(expected));
    }

    #[test]
    fn message_without_added_values_costs_one_byte() {
        let message = encode(&create_rows(|counter| NewRow { note: Added(None), counter }));
        let value = packing::encode(&create_rows(|counter| OldRow { counter }));
        assert_eq!(message, [&[0], &value[..]].concat());
    }

    #[test]
    fn shared_fields_are_not_copied_in_or_after_an_added_field() {
        let create_payload = || Payload(vec![1; 100].into());
        let message = encode(&(Added::<1, _>(Some(create_payload())), create_payload()));
        let (added, payload): (Added<1, Payload>, Payload) = decode(&message).unwrap();
        for Payload(data) in [added.0.unwrap(), payload] {
            assert!(message.as_ptr_range().contains(&data.as_ptr()));
        }
    }

    #[test]
    fn truncated_or_extended_message_is_rejected() {
        let message = encode(&create_rows(create_new_row));
        let truncations = (0..message.len()).map(|length| message.slice(..length));
        for invalid in truncations.chain([[&message[..], &[0]].concat().into()]) {
            assert!(decode::<(Rows<NewRow>, bool)>(&invalid).is_err());
        }
    }

    #[test]
    #[should_panic(expected = "no added field")]
    fn stored_record_cannot_have_an_added_field() {
        packing::encode(&create_new_row(1));
    }
}
