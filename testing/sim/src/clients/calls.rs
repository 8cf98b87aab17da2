//! Sends a request through a node, and enters it and its answer in the transcript.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use freshet_checker::Request;
use freshet_core::stream::fork::Fork;
use freshet_core::stream::{Answer, Op, Outcome, Refusal, Start};
use freshet_core::{Bodies, LogicalTime, StreamName};
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{Either, join_all, select};
use parking_lot::Mutex;

use super::records;
use super::transcript::{self, Transcript};
use crate::cluster::Server;
use crate::world::dice;
use crate::world::executor::{self, Process};

#[derive(Clone)]
pub struct Clients {
    pub transcript: Arc<Mutex<Transcript>>,
    serial: Arc<AtomicU64>,
    /// The size of the largest record, in words of eight bytes.
    most_words: u64,
}

impl Clients {
    pub fn new(skew: Duration, most_words: u64) -> Self {
        let transcript = Arc::new(Mutex::new(Transcript::new(skew)));
        Self { transcript, serial: Arc::default(), most_words }
    }

    /// A number that was never drawn before.
    pub fn fresh(&self) -> u64 {
        self.serial.fetch_add(1, Relaxed)
    }

    pub fn bodies(&self, count: u64) -> Bodies {
        let record = |_| (self.fresh(), dice::scale(1..self.most_words + 1) as usize);
        records::pack((0..count).map(record))
    }

    /// Dropping the future hangs up, and leaves the outcome unknown.
    pub async fn call(&self, server: &Server, name: &StreamName, op: Op) -> Outcome {
        self.call_pinned(server, name, op, None).await
    }

    /// Like [`Self::call`], on condition that the name has had no deletion after `last_deletion`.
    pub async fn call_pinned(
        &self,
        server: &Server,
        name: &StreamName,
        op: Op,
        last_deletion: Option<LogicalTime>,
    ) -> Outcome {
        let mut request = self.transcript.lock().request(&op);
        if let Request::Append(append) = &mut request {
            append.is_pinned = last_deletion.is_some();
        }
        let place = self.transcript.lock().note(name, executor::now(), request);
        executor::sleep(dice::millis(0..2)).await;
        let asked = op.clone();
        let outcome =
            serve(server.process, server.clone().call(name.clone(), op, last_deletion.into()))
                .await;
        let outcome = outcome.unwrap_or(UNKNOWN);
        match (asked, &outcome) {
            (Op::Read(read), Ok(Answer::Read(chunk))) => {
                self.transcript.lock().timestamps.check_start(read.from, chunk);
            }
            (Op::Read(read), Ok(Answer::Page(page))) => {
                self.transcript.lock().timestamps.check_page(&read, page);
            }
            (_, Err(Refusal::DeletedSince { .. })) => {
                assert!(last_deletion.is_some(), "a call without a condition has failed it");
            }
            _ => {}
        }
        self.transcript.lock().settle(place, &outcome);
        outcome
    }

    pub async fn fork(&self, server: &Server, name: &StreamName, fork: Fork) -> Outcome {
        let request = self.transcript.lock().fork_request(&fork);
        let place = self.transcript.lock().note(name, executor::now(), request);
        let (node, name) = (server.node.clone(), name.clone());
        let outcome = serve(server.process, async move { node.fork(name, fork).await }).await;
        let outcome = outcome.unwrap_or(UNKNOWN);
        self.transcript.lock().settle(place, &outcome);
        outcome
    }

    /// Submits appends to one node without waiting, as on one connection. They must keep that order.
    pub async fn pipeline(&self, server: &Server, name: &StreamName, appends: Vec<Op>) {
        let note = |op| {
            let mut transcript = self.transcript.lock();
            let request = transcript.request(op);
            transcript.note(name, executor::now(), request)
        };
        let places: Vec<_> = appends.iter().map(note).collect();
        let (node, process, sent_to) = (server.node.clone(), server.process, name.clone());
        let calls = async move {
            let mut calls = Vec::new();
            for op in appends {
                calls.push(node.call(sent_to.clone(), op));
                process.sleep(dice::millis(0..100)).await;
            }
            join_all(calls).await
        };
        let mut firsts = Vec::new();
        for (place, outcome) in
            places.into_iter().zip(serve(process, calls).await.unwrap_or_default())
        {
            self.transcript.lock().settle(place, &outcome);
            if let Ok(Answer::Appended(ack)) = outcome {
                firsts.extend(ack.records.map(|records| records.start));
            }
        }
        assert!(firsts.is_sorted(), "appends to {name} overtook each other: {firsts:?}");
    }

    /// Follows a stream until it ends or `leave` does, and pauses for `dawdle` after each delivery.
    pub async fn tail(
        &self,
        server: &Server,
        name: &StreamName,
        from: Start,
        dawdle: Duration,
        leave: impl Future<Output = ()>,
    ) {
        let request = Request::Tail { reader: self.fresh(), from: transcript::start_of(from) };
        let (begun, mut leave) = (executor::now(), std::pin::pin!(leave));
        let mut start = begun;
        let (node, tailed) = (server.node.clone(), name.clone());
        let opened = serve(server.process, async move { node.tail(tailed, from) });
        let Either::Left((Some(mut tail), _)) = select(opened.boxed(), &mut leave).await else {
            return;
        };
        loop {
            let next = serve(server.process, async move { (tail.next().await, tail) });
            let (outcome, rest) = match select(next.boxed(), &mut leave).await {
                Either::Left((Some((chunk, tail)), _)) => (chunk.map(Answer::Read), Some(tail)),
                Either::Left((None, _)) | Either::Right(_) => (UNKNOWN, None),
            };
            // This speaks of the stream that was tailed, whatever has its name by now.
            start = if matches!(outcome, Err(Refusal::NotFound | Refusal::Gone)) {
                begun
            } else {
                start
            };
            let place = self.transcript.lock().note(name, start, request.clone());
            self.transcript.lock().settle(place, &outcome);
            let (Ok(Answer::Read(chunk)), Some(rest)) = (outcome, rest) else { return };
            if chunk.is_final() {
                return;
            }
            executor::sleep(dawdle).await;
            // A reader that is behind is not waiting for news: it reads, at a pace of its own.
            (tail, start) = (rest, if chunk.is_up_to_date() { start } else { executor::now() });
        }
    }
}

const UNKNOWN: Outcome = Err(Refusal::Unknown);

/// Runs `work` as a request's handler would: inside the node's process, until the client hangs up.
pub(super) async fn serve<T: Send + 'static>(
    process: Process,
    work: impl Future<Output = T> + Send + 'static,
) -> Option<T> {
    let (_connection, hung_up) = oneshot::channel::<()>();
    let handler = async move {
        // A request that has arrived is begun, even if its client has gone.
        match select(std::pin::pin!(work), hung_up).await {
            Either::Left((done, _)) => Some(done),
            Either::Right(_) => None,
        }
    };
    process.ask(handler).await.ok().flatten()
}
