//! Compressed payloads, and the messages of relays and NAT traversal.
//!
//! An input is a byte that selects the type, and a message. Whatever decodes survives a round trip.

use bytes::Bytes;
use dorado_net::MAX_MESSAGE_BYTES;
use dorado_transport::parsers::{compress_message, decompress_message, reencode_service_message};

use crate::Target;

pub const TARGET: Target = Target { name: "transport_messages", check_input, build_seeds };

const PAYLOAD_TYPE_INDEX: u8 = 5;

fn check_input(input: &[u8]) -> bool {
    let Some((type_index, message)) = input.split_first() else { return false };
    let (type_index, message) = (type_index % 8, Bytes::copy_from_slice(message));
    if type_index >= PAYLOAD_TYPE_INDEX {
        assert_eq!(decompress_message(compress_message(message.clone())).as_ref(), Some(&message));
        let result = decompress_message(message);
        return result.inspect(|message| assert!(message.len() <= MAX_MESSAGE_BYTES)).is_some();
    }
    let Some(encoded) = reencode_service_message(type_index, &message) else { return false };
    assert_eq!(reencode_service_message(type_index, &encoded).as_ref(), Some(&encoded));
    true
}

/// Zeros are a value of every field, so the seeds are each variant with the zeros that it needs.
fn build_seeds() -> Vec<Vec<u8>> {
    let mut seeds = Vec::new();
    for (type_index, variant_index) in (0..PAYLOAD_TYPE_INDEX * 12).map(|n| (n / 12, n % 12)) {
        let mut messages =
            (0..100).map(|length| [vec![0, variant_index], vec![0; length]].concat());
        let is_valid = |message: &Vec<u8>| {
            reencode_service_message(type_index, &message.clone().into()).is_some()
        };
        seeds.extend(messages.find(is_valid).map(|message| [vec![type_index], message].concat()));
    }
    for length in [1024_u64, 200_000] {
        let message = Bytes::from_iter((0..length).map(|index| (index * index % 61 % 7) as u8));
        seeds.push([&[PAYLOAD_TYPE_INDEX], &compress_message(message)[..]].concat());
    }
    seeds
}
