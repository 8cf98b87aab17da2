//! Keeps the characters of a text stream whole, since a client decodes each event by itself.
//!
//! A character that several records share is sent with the record that completes it. That depends
//! only on the stream, so a reader that reconnects between those records still gets it once.
//! A CRLF counts as a character too, but is sent with its CR, which may be a line break by itself.
//! In both cases the event's offset has a [`OffsetMark`].

use std::borrow::Cow;

use bytes::Bytes;
use encoding_rs::{Encoding, UTF_8};
use freshet_core::stream::{Chunk, ContentType, Info, Refusal};
use freshet_core::{MAX_HELD_BYTES, OffsetMark, Seq};
use freshet_node::Tail;

/// The charset of a text stream. Events are UTF-8 by their standard, whatever their stream is in.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Charset {
    Utf8,
    /// Each byte is a character, so any record can be converted by itself.
    SingleByte(&'static Encoding),
    /// A reader that begins in the middle cannot tell where a character does. So the events are in base64.
    Other,
}

impl Charset {
    /// `None` unless the type is one of text.
    pub fn of(content_type: &ContentType) -> Option<Self> {
        content_type.is_text().then(|| Self::named_in(content_type.as_str()).unwrap_or(Self::Utf8))
    }

    fn named_in(content_type: &str) -> Option<Self> {
        let parsed: mime::Mime =
            content_type.contains(';').then_some(content_type)?.parse().ok()?;
        let label = parsed.get_param(mime::CHARSET)?.as_str();
        // Python spells two of the standard's labels as `latin-1` and `utf_8`.
        let encoding = Encoding::for_label(label.as_bytes())
            .or_else(|| Encoding::for_label(label.replace(['-', '_'], "").as_bytes()));
        Some(match encoding {
            Some(encoding) if encoding == UTF_8 => Self::Utf8,
            Some(encoding) if encoding.is_single_byte() => Self::SingleByte(encoding),
            _ => Self::Other,
        })
    }

    /// The most bytes that [`Self::to_utf8`] makes of one.
    pub fn growth_in_utf8(self) -> usize {
        if matches!(self, Self::SingleByte(_)) { "€".len() } else { 1 }
    }

    pub fn to_utf8(self, text: Bytes) -> Bytes {
        let Self::SingleByte(encoding) = self else { return text };
        match encoding.decode_without_bom_handling(&text).0 {
            Cow::Borrowed(_) => text,
            Cow::Owned(converted) => converted.into(),
        }
    }
}

/// What lies between a reader of text and the boundary before its next record.
pub enum UnfinishedCharacter {
    None,
    /// The reader has had a CR, so an LF that follows is no new line break.
    Cr,
    /// The first bytes of a character, which begin this many records back.
    Held {
        bytes: Vec<u8>,
        records: u8,
    },
    /// The reader has had no record yet, and keeps the mark that it came with.
    Unread(OffsetMark),
}

impl UnfinishedCharacter {
    /// Whether a plain read of `chunk`, which is in UTF-8, may leave its reader within a character or a CRLF.
    pub fn may_end(chunk: &Chunk) -> bool {
        let last = chunk.spans.last().and_then(|span| span.bodies.records().last());
        let last = last.and_then(|record| last_character(record.body).utf8_chunks().last());
        !chunk.is_final()
            && last.is_some_and(|it| !it.invalid().is_empty() || it.valid().ends_with('\r'))
    }

    pub fn mark(&self) -> OffsetMark {
        match *self {
            Self::None => OffsetMark::AtBoundary,
            Self::Cr => OffsetMark::AfterCr,
            Self::Held { records, .. } => OffsetMark::Held { records },
            Self::Unread(mark) => mark,
        }
    }

    /// What a reader lacks whose offset at the start of `chunk` has this `mark`. Fails if those bytes are gone.
    /// `tail` is behind `chunk` afterwards, if it was before.
    pub async fn before(
        chunk: &Chunk,
        mark: OffsetMark,
        charset: Charset,
        tail: &mut Tail,
    ) -> Result<Self, Refusal> {
        let from = mark.first_needed(chunk.start);
        let (found, gap) = match mark {
            OffsetMark::AtBoundary => return Ok(Self::None),
            OffsetMark::AfterCr => return Ok(Self::Cr),
            OffsetMark::Held { .. } | OffsetMark::Unspecified => {
                Self::read_back(from, chunk.start, &chunk.info, charset, tail).await?
            }
        };
        tail.continue_at(chunk.end());
        match (found, gap) {
            (Self::None, Some(gap)) if mark != OffsetMark::Unspecified => Err(gap),
            // The mark may have stood for a CR, which the reader does not lack. The next byte tells.
            (Self::None, Some(gap)) => match first_byte(chunk) {
                Some(byte) if is_continuation(byte) => Err(gap),
                None if has_no_news(chunk) => Ok(Self::Unread(mark)),
                _ => Ok(Self::None),
            },
            (found, _) => Ok(found),
        }
    }

    /// Like [`Self::before`], for events that begin at a time, near the end, or at an offset of another kind of read.
    /// Their reader has not been promised the bytes before `chunk`, so those may be gone.
    ///
    /// Release 0.3.0 put no mark in an event's ID. So a reader that `follows_event` may lack some bytes all the same,
    /// and its offsets must say so even before its next record comes.
    pub async fn before_unmarked(
        chunk: &Chunk,
        follows_event: bool,
        charset: Charset,
        tail: &mut Tail,
    ) -> Result<Self, Refusal> {
        let continues = |byte| byte == b'\n' || charset == Charset::Utf8 && is_continuation(byte);
        match first_byte(chunk) {
            None if !follows_event => return Ok(Self::Unread(OffsetMark::AtBoundary)),
            Some(byte) if !continues(byte) => return Ok(Self::None),
            None | Some(_) => {}
        }
        let found = Self::at(chunk.start, &chunk.info, charset, tail).await;
        tail.continue_at(chunk.end());
        found
    }

    /// What the records before `boundary` leave unfinished, as far as they are still there.
    pub async fn at(
        boundary: Seq,
        info: &Info,
        charset: Charset,
        tail: &mut Tail,
    ) -> Result<Self, Refusal> {
        let from = OffsetMark::Unspecified.first_needed(boundary);
        Ok(Self::read_back(from, boundary, info, charset, tail).await?.0)
    }

    /// What the records from `from` to `end` leave unfinished, and the refusal for any of them that are gone.
    async fn read_back(
        mut from: Seq,
        end: Seq,
        info: &Info,
        charset: Charset,
        tail: &mut Tail,
    ) -> Result<(Self, Option<Refusal>), Refusal> {
        let (mut found, mut gap) = (Self::None, None);
        while from < end {
            tail.continue_at(from);
            let read = match from < info.first {
                true => Err(Refusal::Trimmed { first: info.first }),
                false => tail.next().await,
            };
            from = match read {
                Ok(earlier) => {
                    if earlier.start > from {
                        gap = Some(Refusal::Trimmed { first: earlier.start });
                    }
                    for (body, _) in earlier.bodies().zip(earlier.start.0..end.0) {
                        let body = last_character(body);
                        found.take(Bytes::copy_from_slice(body), [body].into_iter(), charset);
                    }
                    earlier.end()
                }
                Err(refusal @ (Refusal::Trimmed { first: next } | Refusal::Lost { next, .. })) => {
                    (found, gap) = (Self::None, Some(refusal));
                    next
                }
                Err(refusal) => return Err(refusal),
            };
        }
        Ok((found, gap))
    }

    /// What the reader lacks, up to the end of `text`.
    pub fn continued_by(self, text: Bytes) -> Bytes {
        match self {
            Self::None | Self::Unread(_) => text,
            Self::Cr => text.slice(usize::from(text.starts_with(b"\n"))..),
            Self::Held { bytes, .. } => [&bytes[..], &text].concat().into(),
        }
    }

    /// What a reader that joins bytes lacks, up to the end of `chunk`, whose body is `text`.
    pub fn all_bytes(&mut self, text: Bytes, chunk: &Chunk) -> Bytes {
        if has_no_news(chunk) {
            return text;
        }
        std::mem::replace(self, Self::None).continued_by(text)
    }

    /// The characters that `chunk`, whose body is `text`, completes. The rest is held back, unless the stream ends here.
    pub fn whole_characters(&mut self, text: Bytes, chunk: &Chunk, charset: Charset) -> Bytes {
        if chunk.spans.is_empty() || chunk.is_final() {
            return self.all_bytes(text, chunk);
        }
        self.take(text, chunk.bodies(), charset)
    }

    /// Moves past the `records` that make up `text`, and returns the characters that they complete.
    fn take<'a>(
        &mut self,
        text: Bytes,
        records: impl Iterator<Item = &'a [u8]>,
        charset: Charset,
    ) -> Bytes {
        let earlier_records = if let Self::Held { records, .. } = *self { records } else { 0 };
        let mut text = std::mem::replace(self, Self::None).continued_by(text);
        let held = if charset == Charset::Utf8 { unfinished_bytes(&text) } else { 0 };
        if held > 0 {
            let sizes = Vec::from_iter(records.map(<[u8]>::len));
            let (mut records, mut covered) = (0, 0);
            for size in sizes.into_iter().rev() {
                if covered >= held {
                    break;
                }
                (records, covered) = (records + 1, covered + size);
            }
            if covered < held {
                records += earlier_records;
            }
            *self = Self::Held { bytes: text.split_off(text.len() - held).to_vec(), records };
        } else if text.ends_with(b"\r") {
            *self = Self::Cr;
        }
        text
    }
}

/// Whether the chunk only tells a reader where the stream ends for now.
pub fn has_no_news(chunk: &Chunk) -> bool {
    chunk.spans.is_empty() && !chunk.is_final()
}

/// The number of bytes at the end of a text in UTF-8 that begin a character, and do not finish it.
pub fn unfinished_bytes(text: &[u8]) -> usize {
    let last = &text[text.len().saturating_sub(MAX_HELD_BYTES.into())..];
    let start = last.iter().rposition(|&byte| !is_continuation(byte));
    let character = &last[start.unwrap_or(last.len())..];
    let is_unfinished = str::from_utf8(character).is_err_and(|error| error.error_len().is_none());
    if is_unfinished { character.len() } else { 0 }
}

pub fn first_byte(chunk: &Chunk) -> Option<u8> {
    chunk.bodies().flatten().next().copied()
}

/// As much of a text's end as holds its last character.
fn last_character(text: &[u8]) -> &[u8] {
    &text[text.len().saturating_sub(usize::from(MAX_HELD_BYTES) + 1)..]
}

fn is_continuation(byte: u8) -> bool {
    byte & 0b1100_0000 == 0b1000_0000
}
