//! Discards an HTTP/2 connection's new requests before they are parsed.
//!
//! Even refusing a request takes nearly half as long as serving it. Once clients cancel and repeat their
//! requests faster than that, each is parsed too late for its answer, and the overload feeds itself. No
//! single request can be skipped, because HPACK's state passes from one to the next. But all from some
//! point on can be, if the connection then drains: its `GOAWAY` tells the client that they had no effect
//! (RFC 9113, section 6.8). The requests that were open by then, such as tails, go on.

use bytes::{Bytes, BytesMut};

use super::frame_counter::{CONTINUATION, FrameHeader, HEADER_BYTES, HEADERS, PREFACE};

/// Follows the frames that a client sends, from its first byte.
pub(super) struct FrameFilter {
    /// The part of the next frame's header that has come.
    header: Vec<u8>,
    /// Whether some of that part has been passed on, so that the rest of its frame must be.
    has_passed_header: bool,
    payload_left: usize,
    keeps_frame: bool,
    /// The highest stream whose request has been passed on.
    last_stream: u32,
}

impl FrameFilter {
    pub fn new() -> Self {
        Self {
            header: Vec::new(),
            has_passed_header: false,
            payload_left: PREFACE.len(),
            keeps_frame: true,
            last_stream: 0,
        }
    }

    /// Follows bytes that are passed on whole. None may be after the first call of [`Self::filter`].
    pub fn pass(&mut self, bytes: &[u8]) {
        self.walk(bytes, false, |_| {});
        self.has_passed_header = !self.header.is_empty();
    }

    /// Returns the bytes without the frames of new requests.
    pub fn filter(&mut self, bytes: &[u8]) -> Bytes {
        let mut kept = BytesMut::new();
        self.walk(bytes, true, |part| kept.extend_from_slice(part));
        kept.freeze()
    }

    fn walk(&mut self, mut bytes: &[u8], is_discarding: bool, mut keep: impl FnMut(&[u8])) {
        while !bytes.is_empty() {
            let (payload, rest) = bytes.split_at(self.payload_left.min(bytes.len()));
            self.payload_left -= payload.len();
            if self.keeps_frame {
                keep(payload);
            }
            let (part, rest) = rest.split_at((HEADER_BYTES - self.header.len()).min(rest.len()));
            bytes = rest;
            self.header.extend_from_slice(part);
            if self.has_passed_header {
                keep(part);
            }
            let Ok(header) = self.header[..].try_into() else { continue };
            let frame = FrameHeader::parse(header);
            let has_passed = std::mem::take(&mut self.has_passed_header);
            self.keeps_frame = has_passed || !is_discarding || self.is_of_open_request(&frame);
            if self.keeps_frame && !has_passed {
                keep(&header);
            }
            if self.keeps_frame && frame.kind == HEADERS {
                self.last_stream = self.last_stream.max(frame.stream);
            }
            self.payload_left = frame.payload_bytes;
            self.header.clear();
        }
    }

    /// Whether the frame is for a request that has been passed on, or for the connection. Trailers do
    /// not count, since they could no longer be decoded.
    fn is_of_open_request(&self, frame: &FrameHeader) -> bool {
        match frame.kind {
            HEADERS => false,
            CONTINUATION => self.keeps_frame,
            _ => frame.stream <= self.last_stream,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn frame(kind: u8, stream: u32) -> Vec<u8> {
        [&[0, 0, 2, kind, 0][..], &stream.to_be_bytes(), &[HEADERS; 2]].concat()
    }

    #[test]
    fn a_request_is_kept_whole_if_its_first_byte_has_been_passed_on_and_later_ones_not_at_all() {
        let request = |stream| [HEADERS, CONTINUATION, 0].map(|kind| frame(kind, stream)).concat();
        let rest = [frame(0, 1), frame(6, 0)].concat();
        let sent = [PREFACE, &request(1), &request(3), &rest].concat();
        let wanted = [PREFACE, &request(1), &rest].concat();
        for passed in PREFACE.len() + 1..=PREFACE.len() + request(1).len() {
            for piece in 1..30 {
                let mut filter = FrameFilter::new();
                let mut kept = sent[..passed].to_vec();
                kept.chunks(piece).for_each(|it| filter.pass(it));
                sent[passed..].chunks(piece).for_each(|it| kept.extend(filter.filter(it)));
                assert_eq!(kept, wanted, "{passed} bytes were passed, in pieces of {piece}");
            }
        }
    }
}
