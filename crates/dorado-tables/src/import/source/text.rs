//! Decompresses and decodes a text file, and normalizes its lines.

use std::io::{self, BufRead, Read};

use anyhow::bail;
use bzip2::bufread::MultiBzDecoder;
use encoding_rs::Encoding;
use encoding_rs_io::DecodeReaderBytesBuilder;
use flate2::bufread::MultiGzDecoder;
use liblzma::bufread::XzDecoder;

/// DOS ends a file with this byte.
const END_OF_FILE: u8 = 0x1a;

pub fn decompress_file(mut file: impl BufRead + 'static) -> anyhow::Result<Box<dyn Read>> {
    Ok(match file.fill_buf()? {
        [0x1f, 0x8b, ..] => Box::new(MultiGzDecoder::new(file)),
        [b'B', b'Z', b'h', b'1'..=b'9', ..] => Box::new(MultiBzDecoder::new(file)),
        [0xfd, b'7', b'z', b'X', b'Z', 0, ..] => Box::new(XzDecoder::new_multi_decoder(file)),
        [0x28, 0xb5, 0x2f, 0xfd, ..] => Box::new(zstd::Decoder::with_buffer(file)?),
        [0x04, 0x22, 0x4d, 0x18, ..] => bail!("file is compressed with LZ4: run `lz4 -d` first"),
        [b'P', b'K', 3, 4, ..] | [0xd0, 0xcf, 0x11, 0xe0, ..] => {
            bail!("file is a spreadsheet or a ZIP archive: save it as CSV, or extract it")
        }
        _ => Box::new(file),
    })
}

/// Returns `bytes` in UTF-8, with LF after every line.
pub fn open_text(bytes: impl Read, encoding: Option<&'static Encoding>) -> impl Read {
    let text = (DecodeReaderBytesBuilder::new().encoding(encoding))
        .bom_override(true)
        .utf8_passthru(true)
        .strip_bom(true)
        .build(bytes);
    LineReader { text: text.chain(&b"\n"[..]), previous_byte: 0 }
}

/// Ends every line with LF, so that lines are counted alike in every file.
///
/// A power cut leaves a run of NUL bytes in place of the last writes. One of them is kept, because the
/// rows on both sides of it may be incomplete.
struct LineReader<R> {
    text: R,
    /// The last byte that was not removed as padding.
    previous_byte: u8,
}

impl<R: Read> Read for LineReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            let length = self.text.read(buffer)?;
            let is_clean = self.previous_byte != b'\r'
                && [b'\r', 0, END_OF_FILE].iter().all(|byte| !buffer[..length].contains(byte));
            if is_clean || length == 0 {
                self.previous_byte = buffer[..length].last().copied().unwrap_or(self.previous_byte);
                return Ok(length);
            }
            let mut kept_length = 0;
            for index in 0..length {
                let byte = buffer[index];
                if matches!((self.previous_byte, byte), (b'\r' | b'\n' | 0, END_OF_FILE) | (0, 0)) {
                    continue;
                }
                buffer[kept_length] = if byte == b'\r' { b'\n' } else { byte };
                kept_length += usize::from((self.previous_byte, byte) != (b'\r', b'\n'));
                self.previous_byte = byte;
            }
            if kept_length > 0 {
                return Ok(kept_length);
            }
        }
    }
}
