//! Writes a stream: creates it, pipelines its appends until each is acknowledged, and closes it.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use http::Uri;
use tokio::task::spawn_local;
use tokio::time::sleep_until;

use super::check::Wrong;
use super::nodes::Node;
use super::protocol::{self, Failure};
use super::stream::{Sent, Stream};
use super::worker::Worker;
use super::{Manners, Plan, Setback, Workload};

pub async fn create(worker: &Worker, stream: &Stream) -> Result<(), Wrong> {
    let began = Instant::now();
    let request = || protocol::create(worker.uri(stream));
    let create = async |node| worker.in_time(worker.send(node, request())).await;
    let reply = worker.insist("a create", stream.entry_node, create).await?;
    if worker.shared.measures(began) {
        worker.tally().create.record(began.elapsed());
    }
    let (position, _) = protocol::position(&reply)?;
    match position.next {
        0 => Ok(()),
        held => Err(Wrong::Protocol(format!("new, yet holds {held} records: is the seed fresh?"))),
    }
}

/// Closes a stream whose appends are all acknowledged.
pub async fn close(worker: &Worker, stream: &Stream) -> Result<(), Wrong> {
    stream.ledger().known.close_sent = true;
    let close = async |node| worker.send(node, protocol::close(worker.uri(stream))).await;
    let reply = worker.insist("a close", stream.entry_node, close).await?;
    let (position, _) = protocol::position(&reply)?;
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

/// Makes one attempt at the record whose last attempt failed, or else at a new one.
pub async fn try_once(worker: &Worker, stream: &Stream, due: Instant) -> Result<(), Wrong> {
    let counter = stream.ledger().retake_or_schedule(due);
    let attempt = Attempt { counter, node: stream.entry_node };
    match attempt.make(worker, stream, worker.uri(stream)).await {
        Ok(()) => Ok(()),
        Err(failed) => worker.absorb(failed.failure, 0).map(drop),
    }
}

/// Sends a stream's appends until none is outstanding.
///
/// Failed appends go out again together, in order and ahead of new ones. Retrying each on its
/// own would shuffle them, and waiting for each in turn would never catch up on a busy stream.
pub async fn produce(worker: &Worker, stream: &Stream) -> Result<(), Wrong> {
    let Plan { manners, pipeline, .. } = *worker.plan();
    let uri = worker.uri(stream);
    let mut node = stream.entry_node;
    let mut window = pipeline;
    let mut in_flight = FuturesUnordered::new();
    let mut to_resend = BTreeSet::from_iter(stream.ledger().unacknowledged());
    let mut paused_until: Option<Instant> = None;
    let mut stall = Stall::begin();
    loop {
        while paused_until.is_none() && in_flight.len() < window {
            let new = || stream.ledger().next_to_send();
            let Some(counter) = to_resend.pop_first().or_else(new) else { break };
            let (attempt, uri) = (Attempt { counter, node }, uri.clone());
            in_flight.push(async move { (attempt, attempt.make(worker, stream, uri).await) });
        }
        if in_flight.is_empty() && paused_until.is_none() {
            stream.ledger().has_producer = false;
            return Ok(());
        }

        let pause = OptionFuture::from(paused_until.map(|end| sleep_until(end.into())));
        let (attempt, outcome) = tokio::select! {
            biased;
            Some(ended) = in_flight.next() => ended,
            Some(()) = pause => {
                paused_until = None;
                continue;
            }
            () = stream.more_due.notified() => continue,
        };
        let Err(Failed { failure, lost_at_ejected_node }) = outcome else {
            worker.note_unavailable(stall.length());
            stall = Stall::begin();
            window = pipeline.min(window + 1);
            continue;
        };
        stall.excuse(lost_at_ejected_node);
        worker.note_unavailable(stall.length());

        let setback = failure.setback();
        if attempt.node == node && setback != Some(Setback::Overtook) {
            node = manners.another(node, worker.nodes.count());
        }
        let pause = worker.absorb(failure, stall.pauses)?;
        if paused_until.is_none() {
            paused_until = Some(Instant::now() + pause);
            stall.pauses += 1;
        }
        to_resend.insert(attempt.counter);
        match setback {
            // The rest wait at the same node, and would hold up every retry that is sent elsewhere.
            Some(Setback::TimedOut) => {
                in_flight.clear();
                to_resend.extend(stream.ledger().unacknowledged());
            }
            // Slow start, as in TCP: the window doubles with each round of acknowledgements.
            Some(Setback::Throttled) if manners != Manners::Patient => window = 1,
            _ => {}
        }
    }
}

/// The time for which a stream has had appends outstanding and none acknowledged.
struct Stall {
    since: Instant,
    /// The longest single attempt at a node that the balancer then took out of service. That wait
    /// was the client's bad luck, and says nothing about the stream.
    excused: Duration,
    pauses: u32,
}

impl Stall {
    fn begin() -> Self {
        Self { since: Instant::now(), excused: Duration::ZERO, pauses: 0 }
    }

    fn excuse(&mut self, lost: Duration) {
        self.excused = self.excused.max(lost.min(self.since.elapsed()));
    }

    fn length(&self) -> Duration {
        self.since.elapsed().saturating_sub(self.excused)
    }
}

/// One request with one record.
#[derive(Clone, Copy)]
struct Attempt {
    counter: u64,
    node: usize,
}

struct Failed {
    failure: Failure,
    /// How long the attempt took, if its node is now out of service while another is not.
    lost_at_ejected_node: Duration,
}

impl Attempt {
    async fn make(self, worker: &Worker, stream: &Stream, uri: Uri) -> Result<(), Failed> {
        let Some(node) = worker.nodes.pick(self.node) else {
            let failure = Setback::Unsent.into();
            return Err(Failed { failure, lost_at_ejected_node: Duration::ZERO });
        };
        let sent = Instant::now();
        worker.note_second(sent, |second| second.attempts += 1);
        let outcome = worker.in_time(self.append(worker, stream, uri, node.clone())).await;
        let now = Instant::now();
        let Err(failure) = outcome else {
            worker.note_second(now, |second| second.accepted.record(now - sent));
            return Ok(());
        };
        if failure.setback() == Some(Setback::Throttled) {
            worker.note_second(now, |second| second.refused.record(now - sent));
        }
        let lost = if worker.nodes.is_ejected(&node) { now - sent } else { Duration::ZERO };
        Err(Failed { failure, lost_at_ejected_node: lost })
    }

    async fn append(
        self,
        worker: &Worker,
        stream: &Stream,
        uri: Uri,
        node: Rc<Node>,
    ) -> Result<(), Failure> {
        let Self { counter, .. } = self;
        let before = stream.known();
        let request = protocol::append(uri, counter, stream.content.record(counter));
        let mut reply = match worker.send_to(node, request).await {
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

        let Sent { due, first_sent } = stream.ledger().acknowledge(counter, ack.stream_epoch);
        worker.shared.acknowledged.fetch_add(1, Ordering::Relaxed);
        worker.note_second(due, |second| second.ack.record(now - due));
        let mut tally = worker.tally();
        tally.longest_wait = tally.longest_wait.max(now - first_sent);
        if worker.shared.measures(due) {
            tally.ack.record(now - due);
        }
        Ok(())
    }
}
