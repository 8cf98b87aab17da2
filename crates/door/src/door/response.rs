//! Sends responses, and charges what their clients have not taken yet to the pool for responses.

use bytes::Bytes;
use http::StatusCode;

use super::{Door, PendingNews};
use crate::framing::ResponseHead;
use crate::request::{Stage, Unsent};
use crate::timers::Timer;
use crate::timing::MEASURE_PROGRESS_EVERY;
use crate::{Notice, RequestId, priority};

/// What a blocked response is charged besides its bytes.
const BLOCKED_RESPONSE_BYTES: usize = 2 << 10;
/// A connection that has been given this much in small pieces is written before the turn's end. Otherwise its further
/// responses would count as blocked.
const WRITE_EARLY_FROM_BYTES: usize = 48 << 10;
const SMALL_PIECE_BYTES: usize = 16 << 10;
/// What a response's head counts as among those bytes.
const HEAD_BYTES: usize = 256;
/// A connection with no more blocked responses than this has them measured whenever it is touched.
const FEW_BLOCKED: usize = 8;

impl Door {
    /// Sends a whole response. The rest of the request's body is discarded.
    pub fn respond(&mut self, request: RequestId, head: &ResponseHead, body: &[u8]) {
        if !self.begin_response(request, head, Some(body.len() as u64)) {
            return;
        }
        if !body.is_empty() {
            let (open, connection) = self.at(request.index);
            connection.framing.send_copy(open.stream, body, true);
        }
        self.note_sent(request, body.len(), true);
    }

    /// Like [`Self::respond`], and takes the pieces of the body instead of copying them.
    pub fn respond_shared(
        &mut self,
        request: RequestId,
        head: &ResponseHead,
        pieces: &mut [Bytes],
    ) {
        let bytes: usize = pieces.iter().map(Bytes::len).sum();
        if !self.begin_response(request, head, Some(bytes as u64)) {
            return;
        }
        let (open, connection) = self.at(request.index);
        let mut left = bytes;
        for piece in pieces.iter_mut().filter(|it| !it.is_empty()) {
            left -= piece.len();
            connection.framing.send(open.stream, std::mem::take(piece), left == 0);
        }
        self.note_sent(request, bytes, true);
    }

    /// Begins a response that is sent in parts, and ended with [`Self::finish`]. With no length it is a live one, whose
    /// connection is never idle: a reader that has stalled must go on keeping its stream's TTL from running. TCP's
    /// probes end the connection of a client that is gone, and a lack of memory evicts one that has stalled.
    pub fn send_head(&mut self, request: RequestId, head: &ResponseHead, length: Option<u64>) {
        if self.begin_response(request, head, length) {
            let (open, connection) = self.at(request.index);
            open.is_live = length.is_none();
            connection.live_responses += u32::from(open.is_live);
            self.note_sent(request, 0, false);
        }
    }

    /// Sends a copy of `bytes`. What the client does not take waits, and may be evicted.
    pub fn send(&mut self, request: RequestId, bytes: &[u8]) {
        if let Some((open, connection)) = self.open(request).filter(|_| !bytes.is_empty()) {
            connection.framing.send_copy(open.stream, bytes, false);
            self.note_sent(request, bytes.len(), false);
        }
    }

    /// Like [`Self::send`], and does not copy a large piece.
    pub fn send_shared(&mut self, request: RequestId, bytes: Bytes) {
        if let Some((open, connection)) = self.open(request).filter(|_| !bytes.is_empty()) {
            let size = bytes.len();
            connection.framing.send(open.stream, bytes, false);
            self.note_sent(request, size, false);
        }
    }

    pub fn finish(&mut self, request: RequestId) {
        if let Some((open, connection)) = self.open(request) {
            connection.framing.send_copy(open.stream, &[], true);
            self.note_sent(request, 0, true);
        }
    }

    /// Whether more may be sent. If earlier bytes still wait for the client, [`Notice::Room`] follows once.
    pub fn has_room(&mut self, request: RequestId) -> bool {
        self.open(request).is_some_and(|(open, _)| {
            open.wants_room = open.unsent.is_some();
            !open.wants_room
        })
    }

    /// Sends the head. Returns false if the request is over.
    fn begin_response(
        &mut self,
        request: RequestId,
        head: &ResponseHead,
        length: Option<u64>,
    ) -> bool {
        if !self.is_open(request) {
            return false;
        }
        self.end_upload(request.index);
        let open = &self.requests[request.index()];
        let connection = &mut self.connections[open.connection as usize];
        match (&open.stage, open.arrival.declared_bytes) {
            (Stage::Handler(_), Some(0)) => self.gathering.note_conversation(self.now),
            (_, Some(0)) => {}
            _ => self.gathering.note_write(self.now - open.arrival.received_at),
        }
        // Only a response can announce the close of such a connection, so it makes room before others must evict it.
        if !open.arrival.is_multiplexed
            && (!self
                .mailbox
                .admission
                .connections
                .admits(connection.payer, priority::IDLE_CONNECTION)
                || head.status == StatusCode::TOO_MANY_REQUESTS && open.arrival.has_accept_backlog)
        {
            freshet_metrics::count_eviction();
            connection.framing.dismiss();
        }
        connection.framing.respond(open.stream, head, length, &self.date.1);
        connection.given_bytes += HEAD_BYTES;
        true
    }

    fn note_sent(&mut self, request: RequestId, bytes: usize, is_last: bool) {
        let (index, now) = (request.index, self.now);
        self.work += 1;
        let (open, connection) = self.at(index);
        connection.last_used = now;
        if bytes <= SMALL_PIECE_BYTES {
            connection.given_bytes += bytes;
        }
        if connection.given_bytes >= WRITE_EARLY_FROM_BYTES {
            connection.write(2 * WRITE_EARLY_FROM_BYTES, now);
        }
        let queued_bytes = connection.framing.queued_bytes(open.stream);
        let connection = open.connection;
        self.touch(connection);
        match (queued_bytes, is_last) {
            (0, true) => self.remove_request(index),
            (0, false) if self.requests[index as usize].unsent.is_none() => {}
            (0, false) => self.unblock(request),
            (_, false) => self.charge_unsent(request, bytes, queued_bytes),
            (_, true) => {
                self.charge_unsent(request, bytes, queued_bytes);
                self.timers.clear(Timer::Deadline(index));
                self.requests[index as usize].stage = Stage::Sending;
            }
        }
    }

    fn charge_unsent(&mut self, request: RequestId, bytes: usize, queued_bytes: usize) {
        self.gathering.note_conversation(self.now);
        let pool = &self.mailbox.admission.responses;
        if let Some(unsent) = &mut self.requests[request.index()].unsent {
            unsent.memory.grow(pool, bytes);
            unsent.queued_bytes += bytes;
            return;
        }
        let tenant = self.requests[request.index()].tenant;
        let memory = self
            .handle_at(request.index)
            .hold(pool, pool.charge(tenant, BLOCKED_RESPONSE_BYTES + bytes));
        memory.begin_transfer(self.now);
        let (open, connection) = self.at(request.index);
        open.unsent = Some(Unsent { memory, queued_bytes }.into());
        if !std::mem::replace(&mut open.is_listed, true) {
            connection.blocked.push(request);
        }
    }

    /// Ends the charge for a response of which nothing waits any more, and lets its sender go on.
    pub(crate) fn unblock(&mut self, request: RequestId) {
        let now = self.now;
        let (open, connection) = self.at(request.index);
        if connection.framing.queued_bytes(open.stream) > 0 || open.unsent.take().is_none() {
            return;
        }
        connection.last_used = now;
        match (&open.stage, std::mem::take(&mut open.wants_room)) {
            (Stage::Sending, _) => self.remove_request(request.index),
            (Stage::Application, true) => {
                self.news.push_back(PendingNews::Notice(request, Notice::Room))
            }
            (Stage::Handler(_), true) => self.poll_handler(request),
            (Stage::Application | Stage::Handler(_) | Stage::Gone, _) => {}
        }
    }

    /// Measures the progress of a connection's blocked responses. One that makes none is the first to be evicted.
    pub(super) fn measure_progress(&mut self, index: u32) {
        let (connection, now) = (&mut *self.connections[index as usize], self.now);
        if connection.blocked.len() > FEW_BLOCKED
            && now - connection.measured_at < MEASURE_PROGRESS_EVERY
        {
            return;
        }
        connection.measured_at = now;
        connection.blocked.retain(|id| {
            let request =
                self.requests.get_mut(id.index()).filter(|it| it.generation == id.generation);
            let Some(request) = request else { return false };
            if let Some(unsent) = &mut request.unsent {
                let left = connection.framing.queued_bytes(request.stream);
                let moved = std::mem::replace(&mut unsent.queued_bytes, left).saturating_sub(left);
                if moved > 0 && unsent.memory.note_moved(moved, now) {
                    connection.last_used = now;
                }
            }
            request.is_listed = request.unsent.is_some();
            request.is_listed
        });
    }
}
