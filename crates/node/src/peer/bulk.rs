//! A link's *bulk* messages, which are sent one at a time and in slices.
//!
//! One that exceeds the peer's window begins only once the peer has
//! [made room for it](crate::receive_memory).

use std::collections::VecDeque;

use bytes::Bytes;
use freshet_admission::MemoryPermit;

/// Urgent messages overtake another one by at most this many times its size, so that it cannot starve.
const MAX_OVERTAKING_RATIO: usize = 4;

pub(super) struct BulkMessage {
    /// What is left to send.
    pub bytes: Bytes,
    /// Held until the last slice is taken. A call has none: it counts against memory until it is answered.
    pub _memory: Option<MemoryPermit>,
}

#[derive(Default)]
pub(super) struct BulkQueue {
    current: Option<BulkMessage>,
    /// Whether the peer has yet to answer the request for room for `current`.
    awaits_room: bool,
    urgent: VecDeque<BulkMessage>,
    urgent_bytes: usize,
    ordinary: VecDeque<BulkMessage>,
    /// The size of the urgent messages that have overtaken the first ordinary one.
    overtaking_bytes: usize,
    bytes: usize,
}

impl BulkQueue {
    /// The size of all that is left to send.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The size of the urgent messages that have not begun.
    pub fn urgent_bytes(&self) -> usize {
        self.urgent_bytes
    }

    pub fn awaits_room(&self) -> bool {
        self.awaits_room
    }

    pub fn can_send(&self) -> bool {
        self.bytes > 0 && !self.awaits_room
    }

    pub fn push(&mut self, message: BulkMessage) {
        self.bytes += message.bytes.len();
        self.ordinary.push_back(message);
    }

    pub fn push_urgent(&mut self, message: BulkMessage) {
        self.bytes += message.bytes.len();
        self.urgent_bytes += message.bytes.len();
        self.urgent.push_back(message);
    }

    /// Begins the next message, unless one is under way. Returns its size if the peer must be asked for room.
    pub fn begin_next(&mut self, window_bytes: usize) -> Option<usize> {
        if self.current.is_some() {
            return None;
        }
        let message = self.pop()?;
        let bytes = message.bytes.len();
        self.current = Some(message);
        self.awaits_room = bytes > window_bytes;
        self.awaits_room.then_some(bytes)
    }

    fn pop(&mut self) -> Option<BulkMessage> {
        let overtaken_bytes = self.ordinary.front().map(|message| message.bytes.len());
        if overtaken_bytes.is_none_or(|it| self.overtaking_bytes < MAX_OVERTAKING_RATIO * it)
            && let Some(message) = self.urgent.pop_front()
        {
            self.urgent_bytes -= message.bytes.len();
            self.overtaking_bytes += overtaken_bytes.map_or(0, |_| message.bytes.len());
            return Some(message);
        }
        self.overtaking_bytes = 0;
        self.ordinary.pop_front()
    }

    pub fn note_room_granted(&mut self) {
        self.awaits_room = false;
    }

    /// Takes the next slice of the message that has begun, and says how many of its bytes are left.
    pub fn take_slice(&mut self, max_bytes: usize) -> Option<(Bytes, usize)> {
        let message = self.current.as_mut().filter(|_| !self.awaits_room)?;
        let slice = message.bytes.split_to(message.bytes.len().min(max_bytes));
        let bytes_left = message.bytes.len();
        self.bytes -= slice.len();
        self.current.take_if(|_| bytes_left == 0);
        Some((slice, bytes_left))
    }
}
