//! The fields that a descriptor gains without a new encoding.
//!
//! They are encoded as a list of tags with bytes, which leaves out each field that has its default.
//! So adding a field changes no stored, signed or sent descriptor. A release that lacks a field keeps
//! its bytes, also in the successors that it proposes, and does not act on it.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    descriptor::FragmentSource,
    packing::{self, DecodeError},
    retention::Cutoffs,
};

type EncodedFields = BTreeMap<u32, Bytes>;

/// Declares each field with its tag. A tag is never reused, and the type of a field never changes.
macro_rules! define_extensions {
    ($($(#[$doc:meta])+ $tag:literal => $name:ident: $type:ty,)*) => {
        /// The optional fields of a descriptor.
        #[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
        #[serde(into = "EncodedFields", try_from = "EncodedFields")]
        pub struct Extensions {
            $($(#[$doc])+ pub $name: $type,)*
            /// The fields of later releases.
            unknown_fields: EncodedFields,
        }

        impl From<Extensions> for EncodedFields {
            fn from(extensions: Extensions) -> EncodedFields {
                let mut fields = extensions.unknown_fields;
                $(if extensions.$name != <$type>::default() {
                    fields.insert($tag, packing::encode(&extensions.$name));
                })*
                fields
            }
        }

        impl TryFrom<EncodedFields> for Extensions {
            type Error = DecodeError;

            fn try_from(mut fields: EncodedFields) -> Result<Extensions, DecodeError> {
                Ok(Extensions {
                    $($name: match fields.remove(&$tag) {
                        Some(bytes) => packing::decode(&bytes)?,
                        None => Default::default(),
                    },)*
                    unknown_fields: fields,
                })
            }
        }
    };
}

define_extensions! {
    /// The peers that keep a copy of one slot each. None of them holds a slot.
    1 => spares: Vec<FragmentSource>,
    /// The times below which readings have expired. They only rise.
    2 => cutoffs: Cutoffs,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Contact, PeerId};

    #[test]
    fn default_fields_take_one_byte() {
        assert_eq!(*packing::encode(&Extensions::default()), [0]);
    }

    #[test]
    fn field_of_a_later_release_survives_a_change_of_another() {
        let later_field = (1000, Bytes::from("later"));
        let encoded = packing::encode(&EncodedFields::from([later_field.clone()]));
        let mut extensions: Extensions = packing::decode(&encoded).unwrap();
        let contact = Contact { id: PeerId([1; 16]), address: ([192, 0, 2, 1], 7400).into() };
        extensions.spares.push(FragmentSource { contact, slot_index: 3 });

        let encoded = packing::encode(&extensions);
        assert_eq!(packing::decode(&encoded), Ok(extensions));
        let mut fields: EncodedFields = packing::decode(&encoded).unwrap();
        assert_eq!(fields.pop_last(), Some(later_field));
    }
}
