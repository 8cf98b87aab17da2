//! Keeps the characters of a text stream whole, since a client decodes each event by itself.
//!
//! A character that several records share is sent with the record that completes it. That depends
//! only on the stream, so a reader that reconnects between those records still gets it once.
//! A CRLF counts as a character too, but is sent with its CR, which may be a line break by itself.

use bytes::Bytes;
use encoding_rs::{Encoding, UTF_8};
use freshet_core::Seq;
use freshet_core::stream::{Chunk, ContentType, Refusal};
use freshet_node::Tail;

/// The most bytes that an unfinished character of UTF-8 has.
const MAX_BYTES: usize = 3;

/// The charset that a type of text names, unless that is UTF-8.
pub fn other_charset(content_type: &ContentType) -> Option<String> {
    if !content_type.is_text() || !content_type.as_str().contains(';') {
        return None;
    }
    let parsed: mime::Mime = content_type.as_str().parse().ok()?;
    let charset = parsed.get_param(mime::CHARSET)?.as_str();
    (Encoding::for_label(charset.as_bytes()) != Some(UTF_8)).then(|| charset.to_owned())
}

/// Whether the ASCII of the events' framing can stand between text in this charset, as it cannot in UTF-16.
pub fn fits_in_events(charset: &str) -> bool {
    Encoding::for_label(charset.as_bytes()).is_none_or(Encoding::is_ascii_compatible)
}

/// The first bytes of a character, whose last byte is in a later record.
#[derive(Default)]
pub struct UnfinishedCharacter(Vec<u8>);

impl UnfinishedCharacter {
    pub fn may_precede(chunk: &Chunk) -> bool {
        chunk.bodies().flatten().next().is_some_and(|&byte| is_continuation(byte) || byte == b'\n')
    }

    pub fn may_end(chunk: &Chunk) -> bool {
        let last = chunk.spans.last().and_then(|span| span.bodies.records().last());
        let last = last.and_then(|record| last_character(record.body).utf8_chunks().last());
        !chunk.is_final()
            && last.is_some_and(|it| !it.invalid().is_empty() || it.valid().ends_with('\r'))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Reads what the records before `chunk` have left unfinished, and puts `tail` behind `chunk` again.
    pub async fn before(chunk: &Chunk, tail: &mut Tail) -> Result<Self, Refusal> {
        let mut unfinished = Self::default();
        let mut from = Seq(chunk.start.0.saturating_sub(MAX_BYTES as u64)).max(chunk.info.first);
        while from < chunk.start {
            tail.continue_at(from);
            from = match tail.next().await {
                Ok(earlier) => {
                    for (body, _) in earlier.bodies().zip(earlier.start.0..chunk.start.0) {
                        let end = last_character(body);
                        unfinished.whole_characters(Bytes::copy_from_slice(end), false);
                    }
                    earlier.end()
                }
                Err(Refusal::Trimmed { first: next } | Refusal::Lost { next, .. }) => next,
                Err(refusal) => return Err(refusal),
            };
        }
        tail.continue_at(chunk.end());
        Ok(unfinished)
    }

    /// What a reader of events lacks, up to the end of `text`.
    pub fn continued_by(self, text: Bytes) -> Bytes {
        match &self.0[..] {
            b"" => text,
            b"\r" => text.slice(usize::from(text.starts_with(b"\n"))..),
            held => [held, &text].concat().into(),
        }
    }

    /// The characters that `text` completes. The rest is held back, unless the stream ends here.
    pub fn whole_characters(&mut self, text: Bytes, is_final: bool) -> Bytes {
        if text.is_empty() && !is_final {
            return text;
        }
        let mut text = std::mem::take(self).continued_by(text);
        if !is_final && text.ends_with(b"\r") {
            self.0.push(b'\r');
        }
        let mut last_bytes = text.len().saturating_sub(MAX_BYTES)..text.len();
        if !is_final
            && let Some(start) = last_bytes.rfind(|&place| !is_continuation(text[place]))
            && str::from_utf8(&text[start..]).is_err_and(|error| error.error_len().is_none())
        {
            self.0 = text.split_off(start).to_vec();
        }
        text
    }
}

/// As much of a text's end as holds its last character.
fn last_character(text: &[u8]) -> &[u8] {
    &text[text.len().saturating_sub(MAX_BYTES + 1)..]
}

fn is_continuation(byte: u8) -> bool {
    byte & 0b1100_0000 == 0b1000_0000
}
