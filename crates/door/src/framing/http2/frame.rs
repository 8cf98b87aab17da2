//! HTTP/2's frames and their constants (RFC 9113, sections 4, 6 and 7).

use crate::framing::output::OutputQueue;

pub const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
pub const HEADER_BYTES: usize = 9;
/// The limit with which every connection begins. The server keeps to it in both directions.
pub const MAX_PAYLOAD_BYTES: usize = 1 << 14;
pub const FIRST_WINDOW: u32 = 65_535;
pub const MAX_WINDOW: u32 = (1 << 31) - 1;
pub const MAX_STREAM: u32 = (1 << 31) - 1;

pub const DATA: u8 = 0;
pub const HEADERS: u8 = 1;
pub const PRIORITY: u8 = 2;
pub const RST_STREAM: u8 = 3;
pub const SETTINGS: u8 = 4;
pub const PUSH_PROMISE: u8 = 5;
pub const PING: u8 = 6;
pub const GOAWAY: u8 = 7;
pub const WINDOW_UPDATE: u8 = 8;
pub const CONTINUATION: u8 = 9;

pub mod flag {
    pub const END_STREAM: u8 = 0x1;
    pub const ACK: u8 = 0x1;
    pub const END_HEADERS: u8 = 0x4;
    pub const PADDED: u8 = 0x8;
    pub const PRIORITY: u8 = 0x20;
}

pub mod setting {
    pub const HEADER_TABLE_SIZE: u16 = 1;
    pub const ENABLE_PUSH: u16 = 2;
    pub const MAX_CONCURRENT_STREAMS: u16 = 3;
    pub const INITIAL_WINDOW_SIZE: u16 = 4;
    pub const MAX_FRAME_SIZE: u16 = 5;
    pub const MAX_HEADER_LIST_SIZE: u16 = 6;
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ErrorCode {
    NoError = 0,
    Protocol = 1,
    FlowControl = 3,
    StreamClosed = 5,
    FrameSize = 6,
    RefusedStream = 7,
    Cancel = 8,
    Compression = 9,
    EnhanceYourCalm = 11,
}

#[derive(Clone, Copy)]
pub struct Header {
    pub length: usize,
    pub kind: u8,
    pub flags: u8,
    pub stream: u32,
}

impl Header {
    #[inline]
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let &[a, b, c, kind, flags, ref stream @ ..] = bytes.first_chunk::<HEADER_BYTES>()?;
        let length = u32::from_be_bytes([0, a, b, c]) as usize;
        Some(Self { length, kind, flags, stream: u31(*stream) })
    }

    #[inline]
    pub fn has(self, flag: u8) -> bool {
        self.flags & flag != 0
    }

    #[inline]
    pub fn to_bytes(self) -> [u8; HEADER_BYTES] {
        let ([_, a, b, c], [d, e, f, g]) =
            ((self.length as u32).to_be_bytes(), self.stream.to_be_bytes());
        [a, b, c, self.kind, self.flags, d, e, f, g]
    }
}

/// A stream's number or a window's increment. The highest bit has another use, or none.
pub fn u31(bytes: [u8; 4]) -> u32 {
    u32::from_be_bytes(bytes) & MAX_STREAM
}

pub fn write(kind: u8, flags: u8, stream: u32, payload: &[u8], output: &mut OutputQueue) {
    output.copy(&Header { length: payload.len(), kind, flags, stream }.to_bytes());
    output.copy(payload);
}

/// Writes the block that `encode` appends, in as many frames as it needs.
#[inline]
pub fn write_headers(
    stream: u32,
    is_last: bool,
    output: &mut OutputQueue,
    encode: impl FnOnce(&mut Vec<u8>),
) {
    let text = output.tail();
    let start = text.len();
    text.extend_from_slice(&[0; HEADER_BYTES]);
    encode(text);
    let first_end = text.len().min(start + HEADER_BYTES + MAX_PAYLOAD_BYTES);
    let rest = text.split_off(first_end);
    let ends = |is_whole: bool| if is_whole { flag::END_HEADERS } else { 0 };
    let flags = ends(rest.is_empty()) | if is_last { flag::END_STREAM } else { 0 };
    let header = Header { length: first_end - start - HEADER_BYTES, kind: HEADERS, flags, stream };
    text[start..start + HEADER_BYTES].copy_from_slice(&header.to_bytes());
    let mut parts = rest.chunks(MAX_PAYLOAD_BYTES);
    while let Some(part) = parts.next() {
        write(CONTINUATION, ends(parts.len() == 0), stream, part, output);
    }
}
