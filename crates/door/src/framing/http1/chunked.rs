//! The chunked transfer coding (RFC 9112, section 7.1). Every line must end in CR LF.

use std::ops::Range;

use crate::framing::events::InputCursor;
use crate::framing::head::{BadHead, is_token, is_value};
use crate::framing::output::{BodyPiece, OutputQueue};

/// The most bytes of chunk extensions and trailers in a request. All of them are ignored.
const MAX_EXTRA_BYTES: usize = 16 << 10;
const MAX_SIZE_DIGITS: usize = 16;

#[derive(Clone, Copy, Default)]
pub struct Chunked {
    next: Next,
    extra_bytes: usize,
}

#[derive(Clone, Copy, Default)]
enum Next {
    #[default]
    Size,
    Data(u64),
    DataEnd,
    Trailer,
}

pub enum ChunkPart {
    Data(Range<usize>),
    Framing,
    End,
    Incomplete,
}

impl Chunked {
    pub fn is_inside_data(self) -> bool {
        matches!(self.next, Next::Data(_))
    }

    /// Takes one line, or up to `window` bytes of data.
    pub fn next(&mut self, input: &mut InputCursor, window: usize) -> Result<ChunkPart, BadHead> {
        if let Next::Data(left) = self.next {
            let bytes = input.take_up_to(left.min(window as u64));
            let left = left - bytes.len() as u64;
            self.next = if left == 0 { Next::DataEnd } else { Next::Data(left) };
            return Ok(ChunkPart::Data(bytes));
        }
        let most = MAX_EXTRA_BYTES + MAX_SIZE_DIGITS + 2;
        let rest = &input.rest()[..input.rest().len().min(most)];
        let Some(end) = memchr::memchr(b'\n', rest) else {
            return if rest.len() < most {
                Ok(ChunkPart::Incomplete)
            } else {
                Err(BadHead::Malformed)
            };
        };
        let line = rest[..end].strip_suffix(b"\r").ok_or(BadHead::Malformed)?;
        input.take_up_to(end as u64 + 1);
        match self.next {
            Next::Size => {
                let digits = line.iter().take_while(|byte| byte.is_ascii_hexdigit()).count();
                let (size, extension) = line.split_at(digits);
                let is_extension = matches!(extension.trim_ascii_start(), [] | [b';', ..]);
                if !(1..=MAX_SIZE_DIGITS).contains(&digits) || !is_extension || !is_value(extension)
                {
                    return Err(BadHead::Malformed);
                }
                self.extra_bytes += extension.len();
                let digits = size.iter().filter_map(|&digit| char::from(digit).to_digit(16));
                let size = digits.fold(0, |size, digit| size << 4 | u64::from(digit));
                self.next = if size == 0 { Next::Trailer } else { Next::Data(size) };
            }
            Next::DataEnd if line.is_empty() => self.next = Next::Size,
            Next::Trailer if line.is_empty() => return Ok(ChunkPart::End),
            Next::Trailer if is_header(line) => self.extra_bytes += line.len(),
            Next::Data(_) | Next::DataEnd | Next::Trailer => return Err(BadHead::Malformed),
        }
        if self.extra_bytes > MAX_EXTRA_BYTES {
            Err(BadHead::Malformed)
        } else {
            Ok(ChunkPart::Framing)
        }
    }
}

fn is_header(line: &[u8]) -> bool {
    is_value(line) && memchr::memchr(b':', line).is_some_and(|colon| is_token(&line[..colon]))
}

/// Takes the body, if all of it has come and it has one chunk at most. Node.js sends such bodies.
pub fn take_single_chunk(input: &mut InputCursor) -> Option<Range<usize>> {
    let (mut chunked, mut ahead, mut data) = (Chunked::default(), *input, None);
    loop {
        match chunked.next(&mut ahead, usize::MAX).ok()? {
            ChunkPart::Data(bytes) if data.is_none() => data = Some(bytes),
            ChunkPart::Framing => {}
            ChunkPart::Data(_) | ChunkPart::Incomplete => return None,
            ChunkPart::End => {
                *input = ahead;
                return Some(data.unwrap_or_default());
            }
        }
    }
}

pub fn encode(piece: BodyPiece, is_last: bool, output: &mut OutputQueue) {
    // An empty chunk would end the body.
    if let Some(highest_bit) = piece.len().checked_ilog2() {
        let digit = |place: u32| b"0123456789abcdef"[piece.len() >> (4 * place) & 15];
        output.tail().extend((0..=highest_bit / 4).rev().map(digit));
        output.copy(b"\r\n");
        output.push(piece);
        output.copy(b"\r\n");
    }
    if is_last {
        output.copy(b"0\r\n\r\n");
    }
}
