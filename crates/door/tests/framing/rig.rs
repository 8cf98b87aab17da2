//! A connection in memory, whose events are kept as plain values, and the means to speak HTTP/2 to it.

use std::io::{self, Write};
use std::time::SystemTime;

use freshet_door::framing::{ClientEvent, Date, Framer, Limits, ResponseHead, WireId, Workspace};
use http::StatusCode;

pub const DATE: &str = "date: Thu, 01 Jan 1970 00:00:00 GMT";

#[derive(Clone, Debug, PartialEq)]
pub enum Seen {
    /// The method and target, and the whole body.
    Request(u32, String, Option<Vec<u8>>),
    Body(u32, Vec<u8>, bool),
    Reset(u32),
    Unblocked(u32),
    Failed,
}

pub fn request(id: u32, line: &str, body: Option<&str>) -> Seen {
    Seen::Request(id, line.into(), body.map(Vec::from))
}

pub struct Server {
    pub connection: Framer,
    workspace: Workspace,
}

impl Server {
    pub fn new() -> Self {
        Self::with(Limits::default())
    }

    pub fn with(limits: Limits) -> Self {
        Self::of(Framer::new(limits, None))
    }

    pub fn of(connection: Framer) -> Self {
        Self { connection, workspace: Workspace::default() }
    }

    /// A connection whose settings have been exchanged.
    pub fn http2(limits: Limits, settings: &[(u16, u32)]) -> Self {
        let mut server = Self::with(limits);
        assert_eq!(server.receive([PREFACE, &self::settings(settings)].concat()), []);
        server.written();
        server
    }

    pub fn receive(&mut self, bytes: impl AsRef<[u8]>) -> Vec<Seen> {
        let mut input = self.connection.receive(&mut self.workspace, bytes.as_ref());
        let mut seen = Vec::new();
        while let Some(event) = self.connection.next_event(&mut input) {
            seen.push(match event {
                ClientEvent::Request { id, head, body } => {
                    let line = format!("{} {}", head.method(), head.path_and_query());
                    Seen::Request(id.0, line, body.map(Vec::from))
                }
                ClientEvent::Body { id, bytes, is_last } => Seen::Body(id.0, bytes.into(), is_last),
                ClientEvent::Reset(id) => Seen::Reset(id.0),
                ClientEvent::Unblocked(id) => Seen::Unblocked(id.0),
                ClientEvent::Failed(_) => Seen::Failed,
            });
        }
        assert!(!self.connection.has_events());
        seen
    }

    /// The events that need no new bytes. The connection must have announced any.
    pub fn events(&mut self) -> Vec<Seen> {
        let has_events = self.connection.has_events();
        let seen = self.receive([]);
        assert!(has_events || seen.is_empty(), "{seen:?}");
        seen
    }

    pub fn begin(&mut self, id: u32, body_bytes: Option<u64>) {
        let (head, date) = (ResponseHead::new(StatusCode::OK), Date::from(SystemTime::UNIX_EPOCH));
        self.connection.respond(WireId(id), &head, body_bytes, &date);
    }

    pub fn answer(&mut self, id: u32, body: impl AsRef<[u8]>) {
        self.begin(id, Some(body.as_ref().len() as u64));
        self.connection.send(WireId(id), body.as_ref().to_vec().into(), true);
    }

    /// All that it has to write, taken by a socket that takes little at a time.
    pub fn written(&mut self) -> Vec<u8> {
        let mut socket = NarrowSocket(Vec::new());
        while self.connection.wants_write() {
            self.connection.write_to(&mut socket).unwrap();
        }
        socket.0
    }

    pub fn text(&mut self) -> String {
        String::from_utf8(self.written()).unwrap()
    }

    pub fn frames(&mut self) -> Vec<Frame> {
        let (written, mut frames) = (self.written(), Vec::new());
        let mut rest = &written[..];
        while let Some(&[a, b, c, kind, flags, d, e, f, g]) = rest.split_off(..9) {
            let payload =
                rest.split_off(..u32::from_be_bytes([0, a, b, c]) as usize).unwrap().into();
            frames.push(Frame { kind, flags, stream: u32::from_be_bytes([d, e, f, g]), payload });
        }
        assert_eq!(rest, [0; 0]);
        frames
    }

    pub fn memory_bytes(&self) -> usize {
        self.connection.held_bytes() + self.connection.unsent_bytes()
    }
}

struct NarrowSocket(Vec<u8>);

impl Write for NarrowSocket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(&bytes[..bytes.len().min(5000)])
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
pub const DATA: u8 = 0;
pub const HEADERS: u8 = 1;
pub const PRIORITY: u8 = 2;
pub const RST_STREAM: u8 = 3;
pub const SETTINGS: u8 = 4;
pub const PING: u8 = 6;
pub const GOAWAY: u8 = 7;
pub const WINDOW_UPDATE: u8 = 8;
pub const CONTINUATION: u8 = 9;
pub const END_STREAM: u8 = 1;
pub const ACK: u8 = 1;
pub const END_HEADERS: u8 = 4;
pub const PADDED: u8 = 8;
pub const INITIAL_WINDOW_SIZE: u16 = 4;
/// `POST /` over `http`, from the static table.
pub const POST: &[u8] = &[0x83, 0x86, 0x84];

#[derive(Debug, PartialEq)]
pub struct Frame {
    pub kind: u8,
    pub flags: u8,
    pub stream: u32,
    pub payload: Vec<u8>,
}

impl Frame {
    pub fn of_number(kind: u8, stream: u32, number: u32) -> Self {
        Self { kind, flags: 0, stream, payload: number.to_be_bytes().into() }
    }
}

pub fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

pub fn settings(settings: &[(u16, u32)]) -> Vec<u8> {
    let pairs =
        settings.iter().flat_map(|(id, it)| [&id.to_be_bytes()[..], &it.to_be_bytes()].concat());
    frame(SETTINGS, 0, 0, &Vec::from_iter(pairs))
}

pub fn window_update(stream: u32, bytes: u32) -> Vec<u8> {
    frame(WINDOW_UPDATE, 0, stream, &bytes.to_be_bytes())
}

pub fn cancel(stream: u32) -> Vec<u8> {
    frame(RST_STREAM, 0, stream, &8u32.to_be_bytes())
}

/// A `POST /` with further headers.
pub fn post(stream: u32, flags: u8, headers: &[(&str, &str)]) -> Vec<u8> {
    let mut block = POST.to_vec();
    for (name, value) in headers {
        block.extend(
            [&[0, name.len() as u8], name.as_bytes(), &[value.len() as u8], value.as_bytes()]
                .concat(),
        );
    }
    frame(HEADERS, END_HEADERS | flags, stream, &block)
}
