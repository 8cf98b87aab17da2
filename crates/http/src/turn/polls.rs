//! A long-poll, from its first chunk to its response.

use freshet_core::stream::Chunk;
use freshet_door::Door;

use super::request::{PollState, ReaderState};
use super::table::RequestTable;
use crate::streams::has_no_news;

pub(super) fn take_chunk_for_poll(
    table: &mut RequestTable,
    door: &mut Door,
    index: usize,
    chunk: Chunk,
) {
    if !has_no_news(&chunk) || door.is_shutting_down() {
        return answer_poll(table, door, index, chunk);
    }
    let reader = table.reader(index);
    reader.state = ReaderState::Poll(PollState::Waiting(chunk.into()));
    if reader.due.is_none() {
        reader.due = Some(door.now() + reader.read.longest_silence());
        table.set_deadline(door, index);
    }
    table.wait_for_chunk(index);
}

/// Answers a long-poll that has waited in vain for as long as it may. Returns whether it has.
pub(super) fn end_poll_if_due(table: &mut RequestTable, door: &mut Door, index: usize) -> bool {
    let reader = table.reader(index);
    let is_due = door.is_shutting_down() || reader.due.is_some_and(|due| due <= door.now());
    if !is_due || !matches!(reader.state, ReaderState::Poll(PollState::Waiting(_))) {
        return false;
    }
    if let ReaderState::Poll(PollState::Waiting(last)) =
        std::mem::replace(&mut reader.state, ReaderState::New)
    {
        answer_poll(table, door, index, *last);
    }
    true
}

fn answer_poll(table: &mut RequestTable, door: &mut Door, index: usize, chunk: Chunk) {
    table.stop_waiting(index);
    let node = table.node.clone();
    let request = table.request(index);
    let (name, access) = (request.name.clone(), request.envelope.access.clone());
    let reader = table.reader(index);
    (reader.state, reader.due) = (ReaderState::Poll(PollState::Answering), None);
    let (read, context, mut tail) =
        (reader.read.clone(), reader.context.clone(), reader.tail.take());
    tail.iter_mut().filter(|_| !chunk.is_final()).for_each(|tail| tail.expect_reader_back());
    let answering = async move {
        let response = read.answer_poll(chunk, &name, tail.as_deref_mut(), &node, &context).await?;
        // The records may be newer than the token's end.
        access.check_current().await.map(|()| response)
    };
    table.step(door, index, answering, |table, door, index, response| match response {
        Ok(response) => table.respond(door, index, Ok(response)),
        Err(error) => table.refuse_reader(door, index, error),
    });
}
