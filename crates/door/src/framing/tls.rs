//! TLS, through the interface of rustls that keeps no buffers of its own.

use std::sync::Arc;

use rustls::ServerConfig;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, EncodeError, EncryptError, UnbufferedStatus};

use super::output::OutputQueue;

/// The most that is encrypted ahead of the socket.
const SEAL_BYTES: usize = 64 << 10;
const RECORD_BYTES: usize = 16 << 10;
/// More than any cipher adds to a record.
const RECORD_OVERHEAD_BYTES: usize = 64;
/// The most of an unfinished record or handshake message. rustls refuses a message over 64 KiB, but
/// tiny records could make one take six times that.
const MAX_UNFINISHED_BYTES: usize = 80 << 10;
/// An estimate of what rustls allocates for a connection: mostly the expanded keys.
const KEYS_BYTES: usize = 2 << 10;

const BROKEN: &str = "the client has broken the rules of TLS";

pub struct Tls {
    session: UnbufferedServerConnection,
    /// Received bytes that rustls has not finished with.
    unfinished: Vec<u8>,
    /// Records to write.
    pub sealed: OutputQueue,
    has_client_closed: bool,
    /// Whether nothing more is encrypted, because an alert has been.
    has_ended: bool,
}

impl Tls {
    pub fn new(config: Arc<ServerConfig>) -> Self {
        Self {
            session: UnbufferedServerConnection::new(config).expect("fragments have no set size"),
            unfinished: Vec::new(),
            sealed: OutputQueue::default(),
            has_client_closed: false,
            has_ended: false,
        }
    }

    pub fn is_handshaking(&self) -> bool {
        self.session.is_handshaking()
    }

    pub fn has_client_closed(&self) -> bool {
        self.has_client_closed
    }

    pub fn has_ended(&self) -> bool {
        self.has_ended
    }

    pub fn held_bytes(&self) -> usize {
        size_of::<Self>() + KEYS_BYTES + self.unfinished.capacity() + self.sealed.spare_bytes()
    }

    /// Appends the plain text of all whole records to `plain`.
    pub fn open(
        &mut self,
        received: &[u8],
        scratch: &mut Vec<u8>,
        plain: &mut Vec<u8>,
    ) -> Result<(), &'static str> {
        if self.has_ended || self.has_client_closed {
            return Ok(());
        }
        scratch.clear();
        scratch.extend_from_slice(&self.unfinished);
        scratch.extend_from_slice(received);
        let mut start = 0;
        let mut outcome = Ok(());
        // After a failure, only the alert that reports it is still taken.
        while outcome.is_ok() || self.session.wants_write() {
            let UnbufferedStatus { mut discard, state } =
                self.session.process_tls_records(&mut scratch[start..]);
            let mut is_done = false;
            match state {
                Ok(ConnectionState::ReadTraffic(mut traffic)) => {
                    while let Some(Ok(record)) = traffic.next_record() {
                        discard += record.discard;
                        plain.extend_from_slice(record.payload);
                    }
                }
                Ok(ConnectionState::EncodeTlsData(mut data)) => {
                    if let Err(EncodeError::InsufficientSize(size)) = data.encode(&mut []) {
                        let room = grow(self.sealed.tail(), size.required_size);
                        data.encode(room).expect("there is the room that it asked for");
                    }
                }
                Ok(ConnectionState::TransmitTlsData(data)) => data.done(),
                Ok(ConnectionState::PeerClosed | ConnectionState::Closed) => {
                    (self.has_client_closed, is_done) = (true, true);
                }
                Ok(ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_)) => {
                    is_done = true;
                }
                Ok(_) | Err(_) => is_done = std::mem::replace(&mut outcome, Err(BROKEN)).is_err(),
            }
            start += discard;
            if is_done {
                break;
            }
        }
        let unfinished = if self.has_client_closed { &[] } else { &scratch[start..] };
        if outcome.is_err() || unfinished.len() > MAX_UNFINISHED_BYTES {
            (self.has_ended, self.unfinished) = (true, Vec::new());
            return Err(BROKEN);
        }
        self.unfinished = unfinished.to_vec();
        Ok(())
    }

    /// Encrypts the first bytes of `plain`, and takes them from it. If `plain` is empty, it tells the
    /// client that nothing more will come.
    pub fn seal(&mut self, plain: &mut OutputQueue) {
        let bytes = plain.len().min(SEAL_BYTES);
        let mut gathered = Vec::new();
        let first = plain.slices().next().unwrap_or_default();
        let text = first.get(..bytes).unwrap_or_else(|| {
            gathered.reserve_exact(bytes);
            for slice in plain.slices() {
                gathered.extend_from_slice(&slice[..slice.len().min(bytes - gathered.len())]);
                if gathered.len() == bytes {
                    break;
                }
            }
            &gathered
        });
        let written = if self.has_ended { None } else { self.encrypt(text) };
        self.has_ended = written.is_none() || bytes == 0;
        plain.advance(if self.has_ended { plain.len() } else { bytes });
    }

    fn encrypt(&mut self, text: &[u8]) -> Option<()> {
        let mut room = text.len() + (text.len() / RECORD_BYTES + 1) * RECORD_OVERHEAD_BYTES;
        loop {
            let UnbufferedStatus { discard, state } =
                self.session.process_tls_records(&mut self.unfinished);
            let sealed = self.sealed.tail();
            let start = sealed.len();
            let outcome = match state.ok()? {
                // A change of keys comes first.
                ConnectionState::EncodeTlsData(mut data) => {
                    let written = data.encode(grow(sealed, RECORD_BYTES));
                    sealed.truncate(start + written.as_ref().unwrap_or(&0));
                    None
                }
                ConnectionState::TransmitTlsData(data) => {
                    data.done();
                    None
                }
                ConnectionState::WriteTraffic(mut traffic) => Some(match text {
                    [] => traffic.queue_close_notify(grow(sealed, room)),
                    _ => traffic.encrypt(text, grow(sealed, room)),
                }),
                _ => return None,
            };
            self.unfinished.drain(..discard);
            let Some(outcome) = outcome else { continue };
            sealed.truncate(start + outcome.as_ref().unwrap_or(&0));
            match outcome {
                Ok(_) => return Some(()),
                Err(EncryptError::InsufficientSize(size)) => room = size.required_size,
                Err(EncryptError::EncryptExhausted) => return None,
            }
        }
    }
}

/// Lengthens the buffer, and returns the new part.
fn grow(buffer: &mut Vec<u8>, bytes: usize) -> &mut [u8] {
    let start = buffer.len();
    buffer.resize(start + bytes, 0);
    &mut buffer[start..]
}
