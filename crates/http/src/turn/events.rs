//! A response of server-sent events, from its first chunk until the stream or the token ends, or the node shuts down.
//!
//! The protocol recommends an end about once a minute. But a client that has stalled would not come back after
//! it, and its stream, which may get a TTL at any time, would expire.
//!
//! A response ends cleanly only between events. If it ended within one, the protocol's npm client would deliver that
//! part, and then the whole event again.

use freshet_core::stream::{Chunk, Refusal};
use freshet_door::Door;
use freshet_node::{RefusedStreams, Tail};

use super::readers::ReaderState;
use super::{Request, TurnWork, Wait, Work};
use crate::error::ApiError;
use crate::response::ResponseBuilder;
use crate::streams::{EventWriter, SSE_COMMENT};
use crate::timing::TOKEN_END_GRACE;

/// A larger buffer for frames is not kept for the next.
const KEPT_FRAME_BYTES: usize = 256 << 10;

pub(super) struct EventState {
    /// `None` while a detour has it.
    writer: Option<EventWriter>,
    /// Whether the node has known of every revocation at some time after the writer's chunk was read.
    is_cleared: bool,
    /// Whether the token has ended while the client was not reading. [`Reader::due`](super::Reader::due) is then the
    /// end of its grace.
    is_cut_off: bool,
}

impl TurnWork {
    fn events(&mut self, index: usize) -> &mut EventState {
        let ReaderState::Events(state) = &mut self.reader(index).state else {
            unreachable!("it has events")
        };
        state
    }

    /// Responds, once the reader has its first chunk.
    pub(super) fn open_events(&mut self, door: &mut Door, index: usize, first: Chunk) {
        let (host, access) =
            (self.node.host().clone(), self.request(index).envelope.access.clone());
        let reader = self.reader(index);
        let (read, context) = (reader.read.clone(), reader.context.clone());
        let mut tail = reader.tail.take().expect("it has just read");
        let opening = async move {
            let (writer, response) = read.open_events(first, &mut tail, &host, &context).await?;
            access.check_current().await.map(|()| (writer, response, tail))
        };
        self.step(door, index, opening, Self::send_head);
    }

    fn send_head(
        &mut self,
        door: &mut Door,
        index: usize,
        opened: Result<(EventWriter, ResponseBuilder, Box<Tail>), ApiError>,
    ) {
        let (writer, response, tail) = match opened {
            Ok(opened) => opened,
            Err(error) => return self.refuse_reader(door, index, error),
        };
        let request = self.requests[index].as_mut().expect("only open requests are worked on");
        let Work::Read(reader) = &mut request.work else { unreachable!("it is a read") };
        let timeline = std::mem::take(&mut reader.timeline);
        let response = request.envelope.seal(
            Ok(response),
            || RefusedStreams::None,
            timeline,
            &self.node,
            door.now(),
        );
        door.send_head(request.id, response.unbuffered().head(), None);
        reader.context.note_sent(0);
        let state = EventState { writer: Some(writer), is_cleared: true, is_cut_off: false };
        (reader.state, reader.tail) = (ReaderState::Events(state.into()), Some(tail));
        reader.due = Some(door.now() + reader.read.longest_silence());
        self.set_deadline(door, index);
        self.send_events(door, index);
    }

    pub(super) fn take_chunk_for_events(
        &mut self,
        door: &mut Door,
        index: usize,
        mut chunk: Chunk,
    ) {
        let reader = self.reader(index);
        let ReaderState::Events(state) = &mut reader.state else { unreachable!("it has events") };
        state.is_cleared = false;
        if let Some(writer) = state.writer.as_mut().filter(|writer| !writer.needs_tail_for(&chunk))
        {
            return match writer.take(&chunk, &reader.context) {
                Ok(()) => self.send_events(door, index),
                Err(refusal) => self.end_events_for(door, index, &refusal),
            };
        }
        let (mut writer, context) =
            (state.writer.take().expect("no detour is under way"), reader.context.clone());
        self.stop_waiting(index);
        let mut tail = self.reader(index).tail.take().expect("it has just read");
        let preparing = async move {
            let prepared = writer.prepare(&mut chunk, &mut tail).await;
            (prepared.and_then(|()| writer.take(&chunk, &context)), writer, tail)
        };
        self.step(door, index, preparing, |this, door, index, (taken, writer, tail)| {
            this.events(index).writer = Some(writer);
            this.reader(index).tail = Some(tail);
            match taken {
                Ok(()) => this.send_events(door, index),
                Err(refusal) => this.end_events_for(door, index, &refusal),
            }
        });
    }

    /// Sends the frames of the writer's chunk, as far as the token, the tenant's limit and the client allow. After the
    /// last, the reader waits for its next chunk.
    pub(super) fn send_events(&mut self, door: &mut Door, index: usize) {
        loop {
            let request = self.requests[index].as_mut().expect("only open requests are worked on");
            let Request { id, envelope, meter, wait, work: Work::Read(reader), .. } =
                &mut **request
            else {
                return;
            };
            let ReaderState::Events(state) = &mut reader.state else { return };
            let Some(writer) = state.writer.as_mut().filter(|_| !matches!(wait, Wait::Detour(_)))
            else {
                return;
            };
            // A tail that is out of the set goes on buffering updates, and reads again if those become too many.
            if !door.has_room(*id) {
                return self.stop_waiting(index);
            }
            if !writer.has_frames() {
                return match writer.has_ended() || state.is_cut_off {
                    true => self.end_events(door, index),
                    false if door.is_shutting_down() => {
                        self.end_events_for(door, index, &Refusal::Unavailable)
                    }
                    false => self.wait_for_chunk(index),
                };
            }
            if !state.is_cleared && !envelope.access.knows_revocations() {
                let access = envelope.access.clone();
                return self
                    .pause_events(index, async move { access.check_current().await.is_ok() });
            }
            state.is_cleared = true;
            if !writer.is_within_event() && envelope.access.check_unexpired().is_err() {
                return self.end_events(door, index);
            }
            if let Some(meter) = meter.as_ref().filter(|meter| meter.is_in_debt()).cloned() {
                return self.pause_events(index, async move {
                    meter.repay().await;
                    true
                });
            }
            self.send_frame(door, index);
        }
    }

    /// Sends the next frame once `wait` has ended, unless that says that the response may not go on.
    fn pause_events(&mut self, index: usize, wait: impl Future<Output = bool> + Send + 'static) {
        self.stop_waiting(index);
        self.detour(index, wait, |this, door, index, may_go_on| {
            let is_within_event =
                this.events(index).writer.as_ref().is_some_and(EventWriter::is_within_event);
            let is_valid = this.request(index).envelope.access.check_unexpired().is_ok();
            if !(is_within_event || may_go_on && is_valid) {
                return this.end_events(door, index);
            }
            this.events(index).is_cleared = true;
            this.send_frame(door, index);
            this.send_events(door, index);
        });
    }

    fn send_frame(&mut self, door: &mut Door, index: usize) {
        let mut frame = std::mem::take(&mut self.frame);
        self.events(index).writer.iter_mut().for_each(|writer| writer.write_frame(&mut frame));
        self.request(index).send(door, &frame);
        frame.clear();
        frame.shrink_to(KEPT_FRAME_BYTES);
        self.frame = frame;
    }

    /// Looks whether the token has ended, a comment is due, or the node is shutting down.
    pub(super) fn wake_events(&mut self, door: &mut Door, index: usize) {
        let (now, id) = (door.now(), self.request(index).id);
        let is_due = self.reader(index).due.is_some_and(|due| due <= now);
        let writer = self.events(index).writer.as_ref();
        let (has_frames, is_within_event) =
            writer.map_or((false, false), |it| (it.has_frames(), it.is_within_event()));
        if self.events(index).is_cut_off {
            if is_due {
                self.remove(index);
                door.reset(id);
            }
        } else if self.request(index).envelope.access.check_unexpired().is_err() {
            if !is_within_event && door.has_room(id) {
                return self.end_events(door, index);
            }
            // The client has a short time to take the rest, but its tail no longer keeps the stream from expiring.
            self.stop_waiting(index);
            self.events(index).is_cut_off = true;
            let reader = self.reader(index);
            (reader.tail, reader.due) = (None, Some(now + TOKEN_END_GRACE));
            door.set_deadline(id, now + TOKEN_END_GRACE);
            self.send_events(door, index);
        } else if door.is_shutting_down() && !has_frames {
            self.end_events_for(door, index, &Refusal::Unavailable);
        } else {
            if is_due {
                if !is_within_event && door.has_room(id) {
                    self.request(index).send(door, SSE_COMMENT);
                }
                let reader = self.reader(index);
                reader.due = Some(now + reader.read.longest_silence());
            }
            self.set_deadline(door, index);
        }
    }

    /// A refusal just ends the response: the client reconnects, and then gets the refusal's status. If the cause is this
    /// node, a stand-in keeps the stream from expiring until the client has read that end.
    pub(super) fn end_events_for(&mut self, door: &mut Door, index: usize, refusal: &Refusal) {
        if *refusal == Refusal::Unavailable {
            let request = self.requests[index].as_ref().expect("only open requests are worked on");
            let Work::Read(reader) = &request.work else { unreachable!("it is a read") };
            let stand_in = self.node.stand_in_for_reader(&request.name);
            reader.context.keep_for(&request.envelope.access, stand_in);
        }
        self.end_events(door, index);
    }

    fn end_events(&mut self, door: &mut Door, index: usize) {
        door.finish(self.remove(index).id);
    }
}

impl Request {
    fn send(&self, door: &mut Door, frame: &[u8]) {
        self.meter.iter().for_each(|meter| meter.note_sent(frame.len()));
        door.send(self.id, frame);
    }
}
