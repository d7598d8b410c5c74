//! Pins the encoding of every message between peers.
//!
//! The test deserializes samples of each type from a source that agrees to whatever the type asks
//! for, until every variant has occurred. It pins a hash of their bytes and of the names of their
//! fields. After a change that follows `docs/design/wire-compatibility.md`, run
//! `UPDATE_WIRE_FORMAT=1 cargo test -p dorado-node wire_format`.

use std::{collections::BTreeMap, env, fs};

use dorado_core::wire;
use dorado_net::WIRE_VERSION;
use serde::{
    Deserializer, Serialize,
    de::{
        DeserializeOwned, DeserializeSeed, EnumAccess, IntoDeserializer, MapAccess, SeqAccess,
        VariantAccess, Visitor, value::Error,
    },
};

use super::messages::{
    ListMessages, Message, MessageVisitor, PeerRequest, RangeRequest, Refusal, Request,
};

type Names = &'static [&'static str];

/// A field that is invalid unless it is 0 in the first row of a list.
const ZERO_FIELD_NAME: &str = "shared_length";

/// Yields one element for each list, and the variants of each enum in turn.
#[derive(Default)]
struct Sampler {
    hasher: blake3::Hasher,
    /// How often each enum was sampled, by its variants.
    sample_counts: BTreeMap<Names, usize>,
    is_zero_next: bool,
}

/// The elements of a list, tuple or struct, or the entries of a map.
struct Elements<'a> {
    sampler: &'a mut Sampler,
    names: std::vec::IntoIter<&'static str>,
}

impl Sampler {
    fn list_elements(&mut self, names: &[&'static str]) -> Elements<'_> {
        Elements { sampler: self, names: Vec::from(names).into_iter() }
    }
}

macro_rules! sample_primitives {
    ($($method:ident => $visit:ident($value:expr),)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit($value)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Sampler {
    type Error = Error;

    // The integers are large enough for a varint to differ from a byte and from a fixed width.
    sample_primitives! {
        deserialize_bool => visit_bool(true),
        deserialize_u8 => visit_u8(200),
        deserialize_u16 => visit_u16(300),
        deserialize_u32 => visit_u32(70_000),
        deserialize_u128 => visit_u128(1 << 70),
        deserialize_i8 => visit_i8(-100),
        deserialize_i16 => visit_i16(-300),
        deserialize_i32 => visit_i32(-70_000),
        deserialize_i64 => visit_i64(-1 << 40),
        deserialize_f32 => visit_f32(0.5),
        deserialize_f64 => visit_f64(0.25),
        deserialize_str => visit_borrowed_str("text"),
        deserialize_string => visit_borrowed_str("text"),
        deserialize_bytes => visit_borrowed_bytes(b"bytes"),
        deserialize_byte_buf => visit_borrowed_bytes(b"bytes"),
    }

    serde::forward_to_deserialize_any! { char unit unit_struct identifier ignored_any }

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_u64<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_u64(if self.is_zero_next { 0 } else { 1 << 30 })
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_some(self)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(1, visitor)
    }

    fn deserialize_tuple<V: Visitor<'de>>(
        self,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(self.list_elements(&vec![""; length]))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(self.list_elements(&[""]))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        fields: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(self.list_elements(fields))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &'static str,
        variants: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let sample_count = self.sample_counts.entry(variants).or_default();
        let variant = variants[*sample_count % variants.len()];
        *sample_count += 1;
        self.hasher.update(variant.as_bytes());
        visitor.visit_enum(self.list_elements(&[variant]))
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

impl<'de> SeqAccess<'de> for Elements<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        let Some(name) = self.names.next() else { return Ok(None) };
        self.sampler.hasher.update(name.as_bytes());
        self.sampler.is_zero_next = name == ZERO_FIELD_NAME;
        seed.deserialize(&mut *self.sampler).map(Some)
    }
}

impl<'de> MapAccess<'de> for Elements<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(&mut *self.sampler)
    }
}

impl<'de, 'a> EnumAccess<'de> for Elements<'a> {
    type Error = Error;
    type Variant = &'a mut Sampler;

    fn variant_seed<S: DeserializeSeed<'de>>(
        mut self,
        seed: S,
    ) -> Result<(S::Value, &'a mut Sampler), Error> {
        let variant = self.names.next().expect("an enum is sampled with one variant");
        Ok((seed.deserialize(variant.into_deserializer())?, self.sampler))
    }
}

impl<'de> VariantAccess<'de> for &mut Sampler {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: Names, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_struct("", fields, visitor)
    }
}

fn compute_encoding_hash<T: Serialize + DeserializeOwned>() -> String {
    let mut sampler = Sampler::default();
    loop {
        let sample = T::deserialize(&mut sampler).expect("the sampled values are valid");
        sampler.hasher.update(&wire::encode(&sample));
        if sampler.sample_counts.iter().all(|(variants, count)| *count >= variants.len()) {
            return sampler.hasher.finalize().to_hex()[..8].to_owned();
        }
    }
}

/// Appends a line with the hashes of each request and of its response.
impl MessageVisitor for String {
    fn visit_message<M: Message + Serialize + DeserializeOwned>(&mut self, name: &str) {
        let response_hash = compute_encoding_hash::<M::Response>();
        *self += &format!("{name} {} -> {response_hash}\n", compute_encoding_hash::<M>());
    }
}

#[test]
fn messages_have_the_pinned_encodings() {
    let mut current = format!("WIRE_VERSION {WIRE_VERSION}\n");
    current += &format!("Request {}\n", compute_encoding_hash::<Request>());
    current += &format!("Refusal {}\n", compute_encoding_hash::<Refusal>());
    PeerRequest::visit_messages(&mut current);
    RangeRequest::visit_messages(&mut current);
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/formats/messages.txt");
    if env::var_os("UPDATE_WIRE_FORMAT").is_some() {
        fs::write(path, &current).expect("the source tree is writable");
    }
    let pinned = fs::read_to_string(path).expect("the file is committed");
    let changed = Vec::from_iter(current.lines().filter(|line| !pinned.contains(line)));
    assert!(
        current == pinned,
        "the wire format has changed in {changed:?}; if the change follows the rules in \
         docs/design/wire-compatibility.md, run this test with UPDATE_WIRE_FORMAT=1"
    );
}
