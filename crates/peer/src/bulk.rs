//! A link's *bulk* messages, which are sent one at a time and in slices.
//!
//! One that exceeds the peer's window begins only once the peer has
//! [made room for it](freshet_membership::receive_memory).
//!
//! One stream's updates keep their order, whatever their sizes. A tail that saw a gap would have to read
//! again, and by then the records may have been deleted or trimmed.

use std::collections::VecDeque;

use bytes::Bytes;
use freshet_admission::MemoryPermit;
use freshet_core::StreamName;

/// Urgent messages overtake another one by at most this many times its size, so that it cannot starve.
const MAX_OVERTAKING_RATIO: usize = 4;

#[derive(Default)]
pub(super) struct BulkMessage {
    /// What is left to send.
    pub bytes: Bytes,
    /// Held until the last slice is taken. A call has none: it counts against memory until it is answered.
    pub memory: Option<MemoryPermit>,
    /// The stream, if this is an update.
    pub stream: Option<StreamName>,
    /// For an update, how many bytes of the link's ordered messages must have been taken before it begins.
    pub after_ordered_bytes: u64,
    /// The stream's next small updates, which join the ordered messages once this one has been sent.
    pub followers: Vec<Vec<u8>>,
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
    /// The size of all messages' followers.
    follower_bytes: usize,
    /// Where the followers that were last released end among the ordered messages.
    followers_end: u64,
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

    pub fn follower_bytes(&self) -> usize {
        self.follower_bytes
    }

    /// The last of the stream's updates that has yet to be sent.
    fn last_update(&mut self, stream: &StreamName) -> Option<&mut BulkMessage> {
        let mut messages = self.current.iter_mut().chain(&mut self.urgent);
        messages.rfind(|message| message.stream.as_ref() == Some(stream))
    }

    pub fn has_update(&mut self, stream: &StreamName) -> bool {
        self.last_update(stream).is_some()
    }

    /// Holds a small update back behind the stream's last large one, which must exist.
    pub fn push_follower(&mut self, stream: &StreamName, update: Vec<u8>) {
        self.follower_bytes += update.len();
        let leader = self.last_update(stream).expect("the stream has a large update");
        leader.memory.iter_mut().for_each(|memory| memory.resize(memory.bytes() + update.len()));
        leader.followers.push(update);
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
    pub fn begin_next(&mut self, window_bytes: usize, taken_ordered_bytes: u64) -> Option<usize> {
        if self.current.is_some() {
            return None;
        }
        let message = self.pop(taken_ordered_bytes)?;
        let bytes = message.bytes.len();
        self.current = Some(message);
        self.awaits_room = bytes > window_bytes;
        self.awaits_room.then_some(bytes)
    }

    fn pop(&mut self, taken_ordered_bytes: u64) -> Option<BulkMessage> {
        let overtaken_bytes = self.ordinary.front().map(|message| message.bytes.len());
        if overtaken_bytes.is_none_or(|it| self.overtaking_bytes < MAX_OVERTAKING_RATIO * it)
            && !self.urgent.is_empty()
        {
            let is_due = |message: &mut BulkMessage| {
                message.after_ordered_bytes.max(self.followers_end) <= taken_ordered_bytes
            };
            let message = self.urgent.pop_front_if(is_due)?;
            self.urgent_bytes -= message.bytes.len();
            self.overtaking_bytes += overtaken_bytes.map_or(0, |_| message.bytes.len());
            return Some(message);
        }
        self.overtaking_bytes = 0;
        self.ordinary.pop_front()
    }

    /// Lets no urgent message begin until so many bytes of the ordered messages have been taken.
    pub fn delay_updates_until(&mut self, followers_end: u64) {
        self.followers_end = followers_end;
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
        Some((slice, bytes_left))
    }

    /// Ends the message whose last slice has been taken, if any, and returns its followers.
    pub fn finish(&mut self) -> Vec<Vec<u8>> {
        let sent = self.current.take_if(|message| message.bytes.is_empty());
        let followers = sent.map(|message| message.followers).unwrap_or_default();
        self.follower_bytes -= followers.iter().map(Vec::len).sum::<usize>();
        followers
    }
}
