//! Keeps the characters of a text stream whole, since a client decodes each event by itself.
//!
//! A character that several records share is sent with the record that completes it. That depends
//! only on the stream, so a reader that reconnects between those records still gets it once.

use bytes::Bytes;
use freshet_core::Seq;
use freshet_core::stream::{Chunk, Refusal};
use freshet_node::Tail;

/// The most bytes that an unfinished character of UTF-8 has.
const MAX_BYTES: usize = 3;

/// The first bytes of a character, whose last byte is in a later record.
#[derive(Default)]
pub struct UnfinishedCharacter(Vec<u8>);

impl UnfinishedCharacter {
    pub fn may_precede(chunk: &Chunk) -> bool {
        chunk.bodies().flatten().next().is_some_and(|&byte| is_continuation(byte))
    }

    pub fn may_end(chunk: &Chunk) -> bool {
        let last = chunk.spans.last().and_then(|span| span.bodies.records().last());
        let last = last.and_then(|record| last_character(record.body).utf8_chunks().last());
        !chunk.is_final() && last.is_some_and(|it| !it.invalid().is_empty())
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

    /// The characters that `text` completes. The rest is held back, unless the stream ends here.
    pub fn whole_characters(&mut self, mut text: Bytes, is_final: bool) -> Bytes {
        if !self.0.is_empty() {
            text = [&std::mem::take(&mut self.0), &text[..]].concat().into();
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
