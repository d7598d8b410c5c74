//! The outbox and the decoder, without sockets.

use proptest::{collection::vec, prelude::*, test_runner::RngSeed};

use super::*;
use crate::{
    frame::{CHUNK_BYTES, Decoder, Frame, FrameError, FrameKind, Header},
    outbox::{Chunk, Message, Outbox},
};

fn create_outbox(messages: &[(TrafficClass, usize)]) -> Outbox {
    let mut outbox = Outbox::new(Arc::default(), crate::outbox::TotalLimits::new(None));
    for (index, &(class, length)) in messages.iter().enumerate() {
        let (kind, payload) = (FrameKind::Request, create_payload(index, length));
        outbox.push_message(Message {
            kind,
            class,
            call_id: index as u32,
            payload,
            progress: None,
        });
    }
    outbox
}

fn drain_outbox(mut outbox: Outbox) -> Vec<Chunk> {
    let mut batch = Vec::new();
    TrafficClass::ALL.into_iter().for_each(|class| outbox.add_credit(class, u32::MAX));
    outbox.pop_batch([usize::MAX; _], usize::MAX, &mut batch);
    assert!(outbox.is_empty());
    batch
}

fn encode_chunks(chunks: &[Chunk]) -> Vec<u8> {
    let frames = chunks.iter().map(|chunk| [&chunk.header.encode(), &chunk.payload[..]].concat());
    frames.collect::<Vec<_>>().concat()
}

fn decode_stream(stream: &[u8], read_bytes: usize) -> Result<Vec<Frame>, FrameError> {
    let (mut decoder, mut frames) = (Decoder::default(), Vec::new());
    for mut input in stream.chunks(read_bytes) {
        while let Some(frame) = decoder.decode_frame(&mut input)? {
            frames.push(frame);
        }
    }
    Ok(frames)
}

fn generate_messages() -> impl Strategy<Value = Vec<(TrafficClass, usize)>> {
    let length = prop_oneof![0..3usize, CHUNK_BYTES - 1..CHUNK_BYTES + 2, 0..5 * CHUNK_BYTES];
    vec((prop::sample::select(&TrafficClass::ALL), length), 1..12)
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn every_message_is_decoded_once(messages in generate_messages(), read_bytes in 1..40_000usize) {
        let stream = encode_chunks(&drain_outbox(create_outbox(&messages)));
        let mut frames = decode_stream(&stream, read_bytes).unwrap();
        frames.retain(|frame| frame.message.is_some());
        frames.sort_by_key(|frame| frame.header.call_id);
        prop_assert_eq!(frames.len(), messages.len());
        for (index, (frame, (class, length))) in frames.into_iter().zip(messages).enumerate() {
            prop_assert_eq!(frame.header.class, class);
            prop_assert!(frame.message == Some(create_payload(index, length)));
        }
    }

    #[test]
    fn corrupt_header_gives_one_result_for_any_read_size(
        messages in generate_messages(),
        chunk_index: prop::sample::Index,
        bit_index in 0..96usize,
        read_bytes in 1..100usize,
    ) {
        let chunks = drain_outbox(create_outbox(&messages));
        let offset = encode_chunks(&chunks[..chunk_index.index(chunks.len())]).len();
        let mut stream = encode_chunks(&chunks);
        stream[offset + bit_index / 8] ^= 1 << (bit_index % 8);
        prop_assert!(decode_stream(&stream, read_bytes) == decode_stream(&stream, stream.len()));
    }
}

#[test]
fn header_has_the_documented_layout() {
    let (kind, class) = (FrameKind::Response, Rebalance);
    let header = Header { kind, class, chunk_bytes: 0x0102, call_id: 7, remaining_bytes: 0x0809 };
    assert_eq!(header.encode(), [2, 6, 2, 1, 7, 0, 0, 0, 9, 8, 0, 0]);
}

#[test]
fn decoder_rejects_each_kind_of_invalid_stream() {
    let create_chunk = |call_id, remaining_bytes: usize| Chunk {
        header: Header {
            kind: FrameKind::Request,
            class: Repair(Risk::Low),
            chunk_bytes: CHUNK_BYTES as u16,
            call_id,
            remaining_bytes: remaining_bytes as u32,
        },
        payload: vec![0; CHUNK_BYTES].into(),
    };
    let get_error = |stream: &[u8]| decode_stream(stream, 1000).unwrap_err();
    assert_eq!(get_error(&[0; 12]), FrameError::UnknownKind(0));
    assert_eq!(get_error(&[4, 7].repeat(6)), FrameError::UnknownClass(7));
    let short_chunk = Header { chunk_bytes: 1, ..create_chunk(0, 1).header };
    assert_eq!(get_error(&short_chunk.encode()), FrameError::InvalidLength(short_chunk));
    let max_remaining_bytes = MAX_MESSAGE_BYTES - CHUNK_BYTES;
    assert_eq!(
        get_error(&create_chunk(0, max_remaining_bytes + 1).header.encode()),
        FrameError::OversizedMessage(MAX_MESSAGE_BYTES as u64 + 1)
    );
    let chunks = [create_chunk(0, 1), create_chunk(0, 0)];
    assert_eq!(get_error(&encode_chunks(&chunks)), FrameError::InconsistentChunk(chunks[1].header));
    let chunks = [0, 1, 2].map(|call_id| create_chunk(call_id, max_remaining_bytes));
    assert_eq!(get_error(&encode_chunks(&chunks)), FrameError::WindowExceeded(Repair(Risk::Low)));
}

#[test]
fn outbox_stays_within_the_window_of_the_decoder() {
    let chunks = drain_outbox(create_outbox(&[(Foreground, MAX_MESSAGE_BYTES - 1); 5]));
    let frames = decode_stream(&encode_chunks(&chunks), 1 << 16).unwrap();
    assert_eq!(frames.iter().filter(|frame| frame.message.is_some()).count(), 5);
}

#[test]
fn higher_classes_go_first_and_lower_ones_get_a_share() {
    let length = 200 * CHUNK_BYTES;
    let messages =
        [(Rebalance, length), (Repair(Risk::Low), length), (Foreground, length), (Control, 10)];
    let chunks = drain_outbox(create_outbox(&messages));
    assert_eq!(chunks[0].header.class, Control);
    let count_chunks = |class| chunks[..181].iter().filter(|it| it.header.class == class).count();
    assert_eq!(TrafficClass::ALL.map(count_chunks), [1, 170, 0, 0, 0, 5, 5]);
}

#[test]
fn short_and_long_messages_of_one_class_alternate() {
    let lengths = [2 * CHUNK_BYTES, 2 * CHUNK_BYTES, CHUNK_BYTES, 10, CHUNK_BYTES];
    let chunks = drain_outbox(create_outbox(&lengths.map(|length| (Foreground, length))));
    let call_ids: Vec<u32> = chunks.iter().map(|chunk| chunk.header.call_id).collect();
    assert_eq!(call_ids, [2, 0, 3, 4, 0, 1, 1]);
}

#[test]
fn only_an_abandoned_response_loses_its_buffer() {
    let messages = [(FrameKind::Response, 1), (FrameKind::Response, 2), (FrameKind::Request, 1)];
    let mut decoder = Decoder::default();
    let [_, lengths] = [1, 0].map(|remaining_bytes| {
        let lengths = messages.map(|(kind, call_id)| {
            let chunk_bytes = if remaining_bytes > 0 { CHUNK_BYTES as u16 } else { 1 };
            let header = Header { kind, class: Foreground, chunk_bytes, call_id, remaining_bytes };
            let input = [&header.encode()[..], &vec![7; chunk_bytes.into()]].concat();
            let frame = decoder.decode_frame(&mut &input[..]).unwrap().unwrap();
            frame.message.map(|message| message.len())
        });
        decoder.discard_responses(|call_id| call_id == 1);
        lengths
    });
    assert_eq!(lengths, [0, CHUNK_BYTES + 1, CHUNK_BYTES + 1].map(Some));
    assert!(!decoder.has_partial_input());
}
