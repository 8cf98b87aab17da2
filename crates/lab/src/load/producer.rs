//! Writes a stream: creates it, pipelines its appends until each is acknowledged, and closes it.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use http::Uri;
use tokio::task::spawn_local;
use tokio::time::sleep_until;

use super::check::Wrong;
use super::protocol::{self, Failure};
use super::stream::Stream;
use super::worker::Worker;
use super::{Setback, Workload};

pub async fn create(worker: &Worker, stream: &Stream) -> Result<(), Wrong> {
    let began = Instant::now();
    let create = async |node| worker.send(node, protocol::create(worker.uri(stream))).await;
    let reply = worker.insist("a create", stream.entry_node, create).await?;
    if worker.shared.measures(began) {
        worker.tally().create.record(began.elapsed());
    }
    match protocol::position(&reply)?.next {
        0 => Ok(()),
        held => Err(Wrong::Protocol(format!("new, yet holds {held} records: is the seed fresh?"))),
    }
}

/// Closes a stream whose appends are all acknowledged.
pub async fn close(worker: &Worker, stream: &Stream) -> Result<(), Wrong> {
    stream.ledger().known.close_sent = true;
    let close = async |node| worker.send(node, protocol::close(worker.uri(stream))).await;
    let position = protocol::position(&worker.insist("a close", stream.entry_node, close).await?)?;
    if !position.closed {
        return Err(Wrong::Protocol("the answer to a close does not say closed".into()));
    }
    position.check(stream.known(), stream.known())?;
    stream.ledger().known.close_acknowledged = true;
    Ok(())
}

/// Makes `records` more appends due. A stream has a task only while it has appends outstanding.
pub fn schedule(worker: &Rc<Worker>, stream: &Arc<Stream>, records: u32, due: Instant) {
    let mut ledger = stream.ledger();
    (0..records).for_each(|_| ledger.schedule(due, stream.tailers));
    if std::mem::replace(&mut ledger.has_producer, true) {
        stream.more_due.notify_one();
    } else {
        let (worker, stream) = (worker.clone(), stream.clone());
        spawn_local(async move { worker.judge(&stream, produce(&worker, &stream).await) });
    }
}

#[derive(Clone, Copy)]
struct Attempt {
    counter: u64,
    first_sent: Instant,
    node: usize,
}

/// Failed appends go out again together, in order and ahead of new ones. Retrying each on its
/// own would shuffle them, and waiting for each in turn would never catch up on a busy stream.
async fn produce(worker: &Worker, stream: &Stream) -> Result<(), Wrong> {
    let uri = worker.uri(stream);
    let mut node = stream.entry_node;
    let mut in_flight = FuturesUnordered::new();
    let mut failed = BTreeMap::new();
    let mut paused_until: Option<Instant> = None;
    loop {
        while paused_until.is_none() && in_flight.len() < worker.plan().pipeline {
            let new = || Some((stream.ledger().next_to_send()?, Instant::now()));
            let Some((counter, first_sent)) = failed.pop_first().or_else(new) else { break };
            let (attempt, uri) = (Attempt { counter, first_sent, node }, uri.clone());
            in_flight.push(async move { (attempt, append(worker, stream, uri, attempt).await) });
        }
        if in_flight.is_empty() && paused_until.is_none() {
            stream.ledger().has_producer = false;
            return Ok(());
        }

        let pause = OptionFuture::from(paused_until.map(|end| sleep_until(end.into())));
        tokio::select! {
            biased;
            Some((attempt, outcome)) = in_flight.next() => if let Err(failure) = outcome {
                let overtook = matches!(failure, Failure::Retry { setback: Setback::Overtook, .. });
                if attempt.node == node && !overtook {
                    node += 1;
                }
                paused_until.get_or_insert(Instant::now() + worker.absorb(failure)?);
                failed.insert(attempt.counter, attempt.first_sent);
            },
            Some(()) = pause => paused_until = None,
            () = stream.more_due.notified() => {}
        }
    }
}

async fn append(
    worker: &Worker,
    stream: &Stream,
    uri: Uri,
    Attempt { counter, first_sent, node }: Attempt,
) -> Result<(), Failure> {
    let before = stream.known();
    let request = protocol::append(uri, counter, stream.content.record(counter));
    let mut reply = match worker.send(node, request).await {
        Err(Failure::Retry { setback: Setback::Overtook, .. })
            if counter <= before.acknowledged =>
        {
            let claim = format!("append {counter} was told of a gap after an acknowledged one");
            return Err(Wrong::Protocol(claim).into());
        }
        outcome => outcome?,
    };
    reply.whole_body().await?;
    let (ack, now) = (protocol::ack(&reply), Instant::now());
    if worker.plan().workload != Workload::Bare {
        ack.check(counter, before, stream.known())?;
    }

    let due = stream.ledger().acknowledge(counter, ack.stream_epoch);
    worker.shared.acknowledged.fetch_add(1, Ordering::Relaxed);
    let mut tally = worker.tally();
    tally.longest_unavailable = tally.longest_unavailable.max(now - first_sent);
    if worker.shared.measures(due) {
        tally.ack.record(now - due);
        tally.second(worker.shared.unix_second(due)).ack.record(now - due);
    }
    Ok(())
}
