//! Text as people save it: in UTF-8, or in whatever its byte order mark says.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;

use encoding_rs::{Decoder, DecoderResult, UTF_8};

/// The file's text, in UTF-8 and without a mark.
pub fn read(path: &Path) -> io::Result<Vec<u8>> {
    decoded(BufReader::new(File::open(path)?)).bytes().collect()
}

/// The input's text, in UTF-8 and without a mark, as soon as it arrives. A malformed character is an
/// error, and is never replaced.
pub fn decoded(input: impl BufRead) -> impl BufRead {
    BufReader::new(DecodingReader { input, decoder: Ok(Some(UTF_8.new_decoder())) })
}

struct DecodingReader<R> {
    input: R,
    /// `None` after the input's end, and an error after a malformed character.
    decoder: Result<Option<Decoder>, &'static str>,
}

impl<R: BufRead> Read for DecodingReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while let Some(decoder) =
            self.decoder.as_mut().map_err(|advice| io::Error::other(*advice))?
        {
            let bytes = self.input.fill_buf()?;
            let is_last = bytes.is_empty();
            let (result, read, written) =
                decoder.decode_to_utf8_without_replacement(bytes, buffer, is_last);
            self.input.consume(read);
            match result {
                DecoderResult::Malformed(..) => self.decoder = Err("save it as UTF-8"),
                DecoderResult::InputEmpty if is_last => self.decoder = Ok(None),
                DecoderResult::InputEmpty => {}
                DecoderResult::OutputFull => assert!(written > 0, "the buffer holds a character"),
            }
            if written > 0 {
                return Ok(written);
            }
        }
        Ok(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_marked_file_reads_like_a_clean_one() {
        let (file, text) = (tempfile::NamedTempFile::new().unwrap(), "é😀\r\n".repeat(5000));
        let marked = format!("\u{feff}{text}");
        let wide = |order: fn(u16) -> [u8; 2]| marked.encode_utf16().flat_map(order).collect();
        let saved: [Vec<u8>; _] = [
            text.clone().into(),
            marked.clone().into(),
            wide(u16::to_le_bytes),
            wide(u16::to_be_bytes),
        ];
        for bytes in saved {
            std::fs::write(&file, bytes).unwrap();
            assert_eq!(read(file.path()).unwrap(), text.as_bytes());
        }
    }

    #[test]
    fn the_text_before_a_malformed_character_is_read_and_then_the_cause_is_named() {
        let mut lines = decoded(&b"1\ncaf\xe9\n"[..]).lines();
        assert_eq!(lines.next().unwrap().unwrap(), "1");
        assert!(lines.next().unwrap().unwrap_err().to_string().contains("UTF-8"));
    }
}
