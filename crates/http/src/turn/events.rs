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

use super::request::{EventState, OpenRequest, ReaderState, RequestWork, Wait};
use super::table::RequestTable;
use crate::error::ApiError;
use crate::response::ResponseBuilder;
use crate::streams::{EventWriter, SSE_COMMENT};
use crate::timing::TOKEN_END_GRACE;

/// A larger buffer for frames is not kept for the next.
const KEPT_FRAME_BYTES: usize = 256 << 10;

/// Responds, once the reader has its first chunk.
pub(super) fn open_events(table: &mut RequestTable, door: &mut Door, index: usize, first: Chunk) {
    let (host, access) = (table.node.host().clone(), table.request(index).envelope.access.clone());
    let reader = table.reader(index);
    let (read, context) = (reader.read.clone(), reader.context.clone());
    let mut tail = reader.tail.take().expect("it has just read");
    let opening = async move {
        let (writer, response) = read.open_events(first, &mut tail, &host, &context).await?;
        access.check_current().await.map(|()| (writer, response, tail))
    };
    table.step(door, index, opening, send_head);
}

fn send_head(
    table: &mut RequestTable,
    door: &mut Door,
    index: usize,
    opened: Result<(EventWriter, ResponseBuilder, Box<Tail>), ApiError>,
) {
    let (writer, response, tail) = match opened {
        Ok(opened) => opened,
        Err(error) => return table.refuse_reader(door, index, error),
    };
    let request = table.requests[index].as_mut().expect("only open requests are worked on");
    let RequestWork::Read(reader) = &mut request.work else { unreachable!("it is a read") };
    let timeline = std::mem::take(&mut reader.timeline);
    let response = request.envelope.seal(
        Ok(response),
        || RefusedStreams::None,
        timeline,
        &table.node,
        door.now(),
    );
    door.send_head(request.id, response.unbuffered().head(), None);
    reader.context.note_sent(0);
    let state = EventState { writer: Some(writer), is_cleared: true, is_cut_off: false };
    (reader.state, reader.tail) = (ReaderState::Events(state.into()), Some(tail));
    reader.due = Some(door.now() + reader.read.longest_silence());
    table.set_deadline(door, index);
    send_events(table, door, index);
}

pub(super) fn take_chunk_for_events(
    table: &mut RequestTable,
    door: &mut Door,
    index: usize,
    mut chunk: Chunk,
) {
    let reader = table.reader(index);
    let ReaderState::Events(state) = &mut reader.state else { unreachable!("it has events") };
    state.is_cleared = false;
    if let Some(writer) = state.writer.as_mut().filter(|writer| !writer.needs_tail_for(&chunk)) {
        return match writer.take(&chunk, &reader.context) {
            Ok(()) => send_events(table, door, index),
            Err(refusal) => end_events_for(table, door, index, &refusal),
        };
    }
    let (mut writer, context) =
        (state.writer.take().expect("no detour is under way"), reader.context.clone());
    table.stop_waiting(index);
    let mut tail = table.reader(index).tail.take().expect("it has just read");
    let preparing = async move {
        let prepared = writer.prepare(&mut chunk, &mut tail).await;
        (prepared.and_then(|()| writer.take(&chunk, &context)), writer, tail)
    };
    table.step(door, index, preparing, |table, door, index, (taken, writer, tail)| {
        table.events(index).writer = Some(writer);
        table.reader(index).tail = Some(tail);
        match taken {
            Ok(()) => send_events(table, door, index),
            Err(refusal) => end_events_for(table, door, index, &refusal),
        }
    });
}

/// Sends the frames of the writer's chunk, as far as the token, the tenant's limit and the client allow. After the
/// last, the reader waits for its next chunk.
pub(super) fn send_events(table: &mut RequestTable, door: &mut Door, index: usize) {
    loop {
        let request = table.requests[index].as_mut().expect("only open requests are worked on");
        let OpenRequest { id, envelope, meter, wait, work: RequestWork::Read(reader), .. } =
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
            return table.stop_waiting(index);
        }
        if !writer.has_frames() {
            return match writer.has_ended() || state.is_cut_off {
                true => end_events(table, door, index),
                false if door.is_shutting_down() => {
                    end_events_for(table, door, index, &Refusal::Unavailable)
                }
                false => table.wait_for_chunk(index),
            };
        }
        if !state.is_cleared && !envelope.access.knows_revocations() {
            let access = envelope.access.clone();
            return pause_events(table, index, async move { access.check_current().await.is_ok() });
        }
        state.is_cleared = true;
        if !writer.is_within_event() && envelope.access.check_unexpired().is_err() {
            return end_events(table, door, index);
        }
        if let Some(meter) = meter.as_ref().filter(|meter| meter.is_in_debt()).cloned() {
            return pause_events(table, index, async move {
                meter.repay().await;
                true
            });
        }
        send_frame(table, door, index);
    }
}

/// Sends the next frame once `wait` has ended, unless that says that the response may not go on.
fn pause_events(
    table: &mut RequestTable,
    index: usize,
    wait: impl Future<Output = bool> + Send + 'static,
) {
    table.stop_waiting(index);
    table.detour(index, wait, |table, door, index, may_go_on| {
        let is_within_event =
            table.events(index).writer.as_ref().is_some_and(EventWriter::is_within_event);
        let is_valid = table.request(index).envelope.access.check_unexpired().is_ok();
        if !(is_within_event || may_go_on && is_valid) {
            return end_events(table, door, index);
        }
        table.events(index).is_cleared = true;
        send_frame(table, door, index);
        send_events(table, door, index);
    });
}

fn send_frame(table: &mut RequestTable, door: &mut Door, index: usize) {
    let mut frame = std::mem::take(&mut table.frame);
    table.events(index).writer.iter_mut().for_each(|writer| writer.write_frame(&mut frame));
    table.request(index).send(door, &frame);
    frame.clear();
    frame.shrink_to(KEPT_FRAME_BYTES);
    table.frame = frame;
}

/// Looks whether the token has ended, a comment is due, or the node is shutting down.
pub(super) fn wake_events(table: &mut RequestTable, door: &mut Door, index: usize) {
    let (now, id) = (door.now(), table.request(index).id);
    let is_due = table.reader(index).due.is_some_and(|due| due <= now);
    let writer = table.events(index).writer.as_ref();
    let (has_frames, is_within_event) =
        writer.map_or((false, false), |it| (it.has_frames(), it.is_within_event()));
    if table.events(index).is_cut_off {
        if is_due {
            table.remove(index);
            door.reset(id);
        }
    } else if table.request(index).envelope.access.check_unexpired().is_err() {
        if !is_within_event && door.has_room(id) {
            return end_events(table, door, index);
        }
        // The client has a short time to take the rest, but its tail no longer keeps the stream from expiring.
        table.stop_waiting(index);
        table.events(index).is_cut_off = true;
        let reader = table.reader(index);
        (reader.tail, reader.due) = (None, Some(now + TOKEN_END_GRACE));
        door.set_deadline(id, now + TOKEN_END_GRACE);
        send_events(table, door, index);
    } else if door.is_shutting_down() && !has_frames {
        end_events_for(table, door, index, &Refusal::Unavailable);
    } else {
        if is_due {
            if !is_within_event && door.has_room(id) {
                table.request(index).send(door, SSE_COMMENT);
            }
            let reader = table.reader(index);
            reader.due = Some(now + reader.read.longest_silence());
        }
        table.set_deadline(door, index);
    }
}

/// A refusal just ends the response: the client reconnects, and then gets the refusal's status. If the cause is this
/// node, a stand-in keeps the stream from expiring until the client has read that end.
pub(super) fn end_events_for(
    table: &mut RequestTable,
    door: &mut Door,
    index: usize,
    refusal: &Refusal,
) {
    if *refusal == Refusal::Unavailable {
        let request = table.requests[index].as_ref().expect("only open requests are worked on");
        let RequestWork::Read(reader) = &request.work else { unreachable!("it is a read") };
        let stand_in = table.node.stand_in_for_reader(&request.name);
        reader.context.keep_for(&request.envelope.access, stand_in);
    }
    end_events(table, door, index);
}

fn end_events(table: &mut RequestTable, door: &mut Door, index: usize) {
    door.finish(table.remove(index).id);
}
