//! The transport's frame decoder. Its output must not depend on how the stream is split, and each
//! message must be exactly the payloads of its frames.

use std::collections::HashMap;

use dorado_net::TrafficClass;
use dorado_transport::frame::{
    CHUNK_BYTES, Decoder, Frame, FrameError, FrameKind, HEADER_BYTES, Header,
};

use crate::Target;

pub const TARGET: Target = Target { name: "frames", check_input, build_seeds };

/// Returns the frames, and either the error or whether input is left incomplete.
fn decode_stream(stream: &[u8], read_bytes: usize) -> (Vec<Frame>, Result<bool, FrameError>) {
    let (mut decoder, mut frames) = (Decoder::default(), Vec::new());
    for mut chunk in stream.chunks(read_bytes) {
        while !chunk.is_empty() {
            match decoder.decode_frame(&mut chunk) {
                Ok(frame) => frames.extend(frame),
                Err(error) => return (frames, Err(error)),
            }
        }
    }
    (frames, Ok(decoder.has_partial_input()))
}

fn check_input(input: &[u8]) -> bool {
    let Some((&split_length, mut stream)) = input.split_first() else { return false };
    let output = decode_stream(stream, usize::MAX);
    assert_eq!(decode_stream(stream, usize::from(split_length) + 1), output);
    let (frames, outcome) = output;
    let mut payloads = HashMap::<_, Vec<u8>>::new();
    for Frame { header, message } in frames {
        let frame = stream.split_off(..header.get_frame_bytes()).expect("the frame was complete");
        assert_eq!(frame[..HEADER_BYTES], header.encode());
        let call = (header.kind, header.call_id);
        payloads.entry(call).or_default().extend_from_slice(&frame[HEADER_BYTES..]);
        assert_eq!(message.is_some(), header.remaining_bytes == 0);
        if let Some(message) = message {
            assert_eq!(payloads.remove(&call), Some(message.into()));
        }
    }
    if let Ok(has_partial_input) = outcome {
        assert_eq!(has_partial_input, !stream.is_empty() || !payloads.is_empty());
    }
    outcome == Ok(false)
}

fn build_frame(kind: FrameKind, call_id: u32, chunk_bytes: usize, remaining_bytes: u32) -> Vec<u8> {
    let class = TrafficClass::Foreground;
    let header = Header { kind, class, chunk_bytes: chunk_bytes as u16, call_id, remaining_bytes };
    header.encode().into_iter().chain((0..chunk_bytes).map(|offset| offset as u8)).collect()
}

fn build_seeds() -> Vec<Vec<u8>> {
    let short_frames = [
        build_frame(FrameKind::Request, 1, 20, 0),
        Header::new_signal(FrameKind::Ping).encode().into(),
        build_frame(FrameKind::Response, 1, 0, 0),
        build_frame(FrameKind::Refusal, 2, 5, 0),
    ]
    .concat();
    let interleaved_frames = [
        build_frame(FrameKind::Request, 3, CHUNK_BYTES, 9),
        short_frames.clone(),
        build_frame(FrameKind::Request, 3, 9, 0),
    ]
    .concat();
    vec![[vec![0], short_frames].concat(), [vec![200], interleaved_frames].concat()]
}
