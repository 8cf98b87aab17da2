//! Writes streams through the Rust client's producer, which does its own routing and retrying.

use std::collections::VecDeque;
use std::time::Instant;

use freshet_client::{Producer, Seq, StreamName};

use crate::check::Wrong;
use crate::stream::Stream;
use crate::worker::Worker;

/// Hands a stream's records to the producer as they become due, until none is outstanding.
pub async fn produce(worker: &Worker, producer: &Producer, stream: &Stream) -> Result<(), Wrong> {
    let name = StreamName::new(&worker.plan().stream_name(stream.number)).expect("a valid name");
    let gave_up = |error| Wrong::Stuck(format!("the Rust client failed a record: {error}"));
    let mut receipts = VecDeque::new();
    let mut stalled_since = Instant::now();
    loop {
        let next = || stream.pending().next_to_send(Instant::now());
        while let Some(append) = next() {
            let sent = Instant::now();
            worker.note_second(sent, |second| second.attempts += 1);
            let receipt = producer.append(&name, stream.content.record(append.first)).await;
            receipts.push_back((append, sent, receipt.map_err(gave_up)?));
        }
        let Some((append, sent, receipt)) = receipts.front_mut() else {
            stream.pending().has_producer = false;
            return Ok(());
        };
        let stored_as = tokio::select! {
            biased;
            stored_as = receipt => stored_as.map_err(gave_up)?.seq,
            () = stream.more_due.notified() => continue,
        };
        if stored_as != Seq(append.first) {
            return Err(Wrong::Protocol(format!("record {} got {stored_as}", append.first)));
        }
        worker.acknowledge(stream, *append, *sent, None);
        worker.note_unavailable(std::mem::replace(&mut stalled_since, Instant::now()).elapsed());
        receipts.pop_front();
    }
}
