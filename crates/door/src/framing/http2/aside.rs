//! A connection's further requests, set aside undecoded while they wait in a [backlog](crate::backlog).
//!
//! Such a request takes a sixth of the memory of a decoded one, and no CPU. Only the frames' headers are looked at:
//!
//! | Frames | Are decoded |
//! |---|---|
//! | Those that open requests need: pings, settings, window updates, resets, and the bodies of earlier requests | At once |
//! | All others | In their order, a *piece* of whole frames at a time. HPACK allows no head to overtake another. |
//!
//! A request whose reset has come by the time of its turn is dropped. Its client may have deleted its stream since.

use std::collections::VecDeque;

use super::frame::{self, HEADER_BYTES, Header, MAX_PAYLOAD_BYTES, flag};
use super::{Http2, MAX_BLOCK_BYTES};

/// A piece ends with the frame that makes it this large. Its requests all get their memory at once.
const PIECE_BYTES: usize = 16 << 10;
/// The most frames of one head. They are looked at anew until the last has come.
const MAX_BLOCK_FRAMES: usize = 64;
/// What a piece takes besides its bytes: its entry here, its place in the backlog, and the allocator's rounding.
const PIECE_OVERHEAD_BYTES: usize = 128;

pub struct SetAside {
    /// The highest stream that had begun when the first bytes were set aside.
    last_earlier: u32,
    pieces: VecDeque<Box<[u8]>>,
    piece_bytes: usize,
    /// How many of the first pieces are to be decoded now.
    released: usize,
    /// The start of a frame, or of a head that has several.
    unfinished: Vec<u8>,
    /// Whether all is to be decoded now, and nothing more is set aside.
    pub is_ending: bool,
    /// Whether the rest of the present input has yet to be sorted.
    pub is_new: bool,
    pub news: AsideNews,
}

/// What has been set aside since the last look.
#[derive(Default)]
pub struct AsideNews {
    pub pieces: u32,
    pub requests: u32,
    pub cancellations: u32,
}

impl SetAside {
    /// The connection must be between two frames.
    pub fn new(http2: &Http2) -> Self {
        Self {
            last_earlier: http2.last_stream,
            pieces: VecDeque::new(),
            piece_bytes: 0,
            released: 0,
            unfinished: Vec::new(),
            is_ending: false,
            is_new: true,
            news: AsideNews::default(),
        }
    }

    pub fn held_bytes(&self) -> usize {
        self.piece_bytes + self.pieces.len() * PIECE_OVERHEAD_BYTES + self.unfinished.capacity()
    }

    pub fn release_piece(&mut self) {
        self.released = self.pieces.len().min(self.released + 1);
    }

    pub fn has_released(&self) -> bool {
        self.released > 0 || self.is_ending
    }

    /// Moves the released bytes to the end of `due`.
    pub fn take_released(&mut self, due: &mut Vec<u8>) {
        let count = if self.is_ending { self.pieces.len() } else { self.released };
        for piece in self.pieces.drain(..count) {
            self.piece_bytes -= piece.len();
            due.extend_from_slice(&piece);
        }
        self.released = 0;
        if self.is_ending {
            due.append(&mut self.unfinished);
        }
    }

    /// Sets received bytes aside, except for the frames that go to the end of `due`.
    pub fn sort(
        &mut self,
        bytes: &[u8],
        http2: &mut Http2,
        due: &mut Vec<u8>,
    ) -> Result<(), &'static str> {
        let mut unfinished = std::mem::take(&mut self.unfinished);
        let mut rest = bytes;
        if !unfinished.is_empty() {
            unfinished.extend_from_slice(bytes);
            rest = &unfinished;
        }
        let (all_bytes, mut piece) = (rest.len(), Vec::new());
        while let Some((header, frames)) = next_frames(&mut rest)? {
            if header.kind == frame::RST_STREAM {
                http2.note_early_reset(header.stream);
            }
            if self.may_overtake(header, http2) {
                due.extend_from_slice(frames);
                continue;
            }
            self.news.requests += u32::from(header.kind == frame::HEADERS);
            self.news.cancellations += u32::from(header.kind == frame::RST_STREAM);
            if piece.is_empty() {
                piece.reserve(frames.len() + rest.len().min(PIECE_BYTES + PIECE_BYTES / 8));
            }
            piece.extend_from_slice(frames);
            if piece.len() >= PIECE_BYTES {
                self.add_piece(std::mem::take(&mut piece));
            }
        }
        self.add_piece(piece);
        let is_untouched = rest.len() == all_bytes && !unfinished.is_empty();
        self.unfinished = if is_untouched { unfinished } else { rest.to_vec() };
        Ok(())
    }

    fn add_piece(&mut self, piece: Vec<u8>) {
        if !piece.is_empty() {
            self.piece_bytes += piece.len();
            self.news.pieces += 1;
            self.pieces.push_back(piece.into());
        }
    }

    /// Whether the frame means the same if it is decoded before those that have been set aside.
    fn may_overtake(&self, header: Header, http2: &Http2) -> bool {
        let has_begun = header.stream <= http2.last_stream;
        match header.kind {
            frame::SETTINGS => true,
            // The answer to a dismissal's ping says that no request comes after it.
            frame::PING => !header.has(flag::ACK),
            frame::WINDOW_UPDATE | frame::RST_STREAM => has_begun,
            frame::DATA => header.stream <= self.last_earlier,
            _ => false,
        }
    }
}

/// Takes one frame, or all frames of one head, if they have come whole. The header is that of the first.
fn next_frames<'a>(rest: &mut &'a [u8]) -> Result<Option<(Header, &'a [u8])>, &'static str> {
    let Some(first) = Header::parse(rest) else { return Ok(None) };
    let (mut header, mut end) = (first, 0);
    for _ in 0..MAX_BLOCK_FRAMES {
        let is_in_head = matches!(header.kind, frame::HEADERS | frame::CONTINUATION);
        end += HEADER_BYTES + header.length;
        if header.length > MAX_PAYLOAD_BYTES || end > MAX_BLOCK_BYTES + MAX_PAYLOAD_BYTES {
            break;
        } else if !is_in_head || header.has(flag::END_HEADERS) {
            return Ok(rest.split_off(..end).map(|frames| (first, frames)));
        }
        let Some(next) = rest.get(end..).and_then(Header::parse) else { return Ok(None) };
        header = next;
    }
    Err("a frame or a request's headers are too large")
}
