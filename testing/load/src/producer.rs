//! Writes a stream: creates it, pipelines its appends until each is acknowledged, and closes it.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use http::Uri;
use tokio::task::spawn_local;
use tokio::time::sleep_until;

use crate::check::Wrong;
use crate::nodes::{Node, Route};
use crate::protocol::{self, Failure};
use crate::stream::{Append, Stream};
use crate::worker::Worker;
use crate::{ClientKind, Setback, Workload, batching};

/// One stock producer in this many speaks HTTP/1.1.
const HTTP1_ONE_IN: u64 = 4;

pub async fn create(worker: &Worker, stream: &Stream) -> Result<(), Wrong> {
    let began = Instant::now();
    let request = || protocol::create(worker.uri(stream), worker.framing());
    let create = async |node| worker.in_time(worker.send(node, request())).await;
    let reply = worker.retry_until_done("a create", stream.entry_node, create).await?;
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
    stream.pending().known.close_sent = true;
    let close = async |node| worker.send(node, protocol::close(worker.uri(stream))).await;
    let reply = worker.retry_until_done("a close", stream.entry_node, close).await?;
    let (position, _) = protocol::position(&reply)?;
    if !position.closed {
        return Err(Wrong::Protocol("the answer to a close does not say closed".into()));
    }
    position.check(stream.known(), stream.known())?;
    stream.pending().known.close_acknowledged = true;
    Ok(())
}

/// Makes `records` more appends due. A stream has a task only while it has appends outstanding.
pub fn schedule(worker: &Rc<Worker>, stream: &Arc<Stream>, records: u32, due: Instant) {
    let mut pending = stream.pending();
    (0..records).for_each(|_| pending.schedule(due, stream.tailers, worker.client_kind));
    if std::mem::replace(&mut pending.has_producer, true) {
        stream.more_due.notify_one();
    } else {
        let (worker, stream) = (worker.clone(), stream.clone());
        spawn_local(async move { worker.judge(&stream, produce(&worker, &stream).await) });
    }
}

/// Makes one attempt at the record whose last attempt failed, or else at a new one.
pub async fn try_once(worker: &Worker, stream: &Stream, due: Instant) -> Result<(), Wrong> {
    let began = Instant::now();
    let append = stream.pending().retake_or_schedule(due);
    let attempt = Attempt { append, node: stream.entry_node };
    let outcome = attempt.make(worker, stream, worker.uri(stream)).await;
    worker.note_unavailable(began.elapsed());
    outcome.or_else(|failed| worker.absorb(failed.failure, 0).map(drop))
}

/// Sends a stream's appends until none is outstanding.
///
/// Failed appends go out again together, in order and ahead of new ones. Retrying each on its
/// own would shuffle them, and waiting for each in turn would never catch up on a busy stream.
pub async fn produce(worker: &Worker, stream: &Stream) -> Result<(), Wrong> {
    if let Some(producer) = &worker.producer {
        return Box::pin(batching::produce(worker, producer, stream)).await;
    }
    let client_kind = worker.client_kind;
    let pipeline = client_kind.window(worker.plan().pipeline);
    let uri = worker.uri(stream);
    let mut node = stream.entry_node;
    let mut window = pipeline;
    let mut in_flight = FuturesUnordered::new();
    let mut to_resend = BTreeSet::from_iter(stream.pending().unacknowledged());
    let mut paused_until: Option<Instant> = None;
    let mut stall = Stall::begin();
    loop {
        while paused_until.is_none() && in_flight.len() < window {
            let new = || stream.pending().next_to_send(Instant::now());
            let Some(append) = to_resend.pop_first().or_else(new) else { break };
            let (attempt, uri) = (Attempt { append, node }, uri.clone());
            in_flight.push(async move { (attempt, attempt.make(worker, stream, uri).await) });
        }
        let lingering = || stream.pending().lingers_until().filter(|_| in_flight.len() < window);
        let wake_at = paused_until.or_else(lingering);
        if in_flight.is_empty() && wake_at.is_none() {
            stream.pending().has_producer = false;
            return Ok(());
        }

        let pause = OptionFuture::from(wake_at.map(|end| sleep_until(end.into())));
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
            stall.note(worker, stream);
            stall = Stall::begin();
            window = pipeline.min(window + 1);
            continue;
        };
        stall.excuse(lost_at_ejected_node);
        stall.note(worker, stream);

        let setback = failure.setback();
        if attempt.node == node && setback != Some(Setback::Overtook) {
            node = client_kind.another(node, worker.nodes.count());
        }
        let pause = worker.absorb(failure, stall.pauses)?;
        if paused_until.is_none() {
            paused_until = Some(Instant::now() + pause);
            stall.pauses += 1;
        }
        to_resend.insert(attempt.append);
        match setback {
            // The rest wait at the same node, and would hold up every retry that is sent elsewhere.
            Some(Setback::TimedOut) => {
                in_flight.clear();
                to_resend.extend(stream.pending().unacknowledged());
            }
            // Slow start, as in TCP: the window doubles with each round of acknowledgements.
            Some(Setback::Throttled) if client_kind != ClientKind::Patient => window = 1,
            // npm's producer waits for the earlier appends before it sends this one again.
            Some(Setback::Overtook) if client_kind == ClientKind::Stock => window = 1,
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

    /// Enters its length so far in the tally.
    fn note(&self, worker: &Worker, stream: &Stream) {
        let (now, entry_node) = (Instant::now(), stream.entry_node % worker.nodes.count());
        worker.note_unavailable((now - self.since).saturating_sub(self.excused));
        worker.note_second(now, |second| second.note_away(entry_node, now - self.since));
    }
}

/// One request to append.
#[derive(Clone, Copy)]
struct Attempt {
    append: Append,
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
        worker.note_second(sent, |second| {
            second.attempts += self.append.count;
            second.offered += u64::from(!worker.client_kind.queues());
        });
        let failure = match worker.in_time(self.send(worker, stream, uri, node.clone())).await {
            Ok(stream_epoch) => {
                worker.acknowledge(stream, self.append, sent, stream_epoch);
                return Ok(());
            }
            Err(failure) => failure,
        };
        let now = Instant::now();
        if worker.client_kind == ClientKind::Stock
            && failure.setback().is_some_and(Setback::is_refusal)
        {
            let lost = stream.pending().lose_from(self.append);
            worker.note_second(now, |second| second.lost += lost);
            worker.tally().lost += lost;
        }
        if failure.setback() == Some(Setback::Throttled) {
            worker.note_second(now, |second| second.refused.record(now - sent));
        }
        let lost = if worker.nodes.is_ejected(&node) { now - sent } else { Duration::ZERO };
        Err(Failed { failure, lost_at_ejected_node: lost })
    }

    /// Returns the stream epoch that the acknowledgement states.
    async fn send(
        self,
        worker: &Worker,
        stream: &Stream,
        uri: Uri,
        node: Rc<Node>,
    ) -> Result<Option<u64>, Failure> {
        let Append { counter, first, .. } = self.append;
        let (before, framing) = (stream.known(), worker.framing());
        let body = framing.body(stream.content, self.append.records());
        let request = protocol::append(uri, counter, framing, body);
        // The key's lower half has chosen the stream's node.
        let is_http1 = (stream.content.key() >> 32).is_multiple_of(HTTP1_ONE_IN);
        let route = if worker.client_kind == ClientKind::Stock && is_http1 {
            Route::Http1
        } else {
            Route::Usual
        };
        let sent = Instant::now();
        let mut reply = match worker.send_to(node, route, request).await {
            Err(Failure::Retry { setback: Setback::Overtook, .. })
                if first <= before.acknowledged =>
            {
                let claim = format!("append {counter} was told of a gap after an acknowledged one");
                return Err(Wrong::Protocol(claim).into());
            }
            outcome => outcome?,
        };
        reply.whole_body().await?;
        let timing = reply.headers.get("server-timing").and_then(|value| value.to_str().ok());
        if let Some(timing) = timing.filter(|_| worker.shared.measures(sent)) {
            worker.tally().steps.record(sent.elapsed(), timing);
        }
        let ack = protocol::ack(&reply);
        if worker.plan().workload != Workload::Bare {
            ack.check(self.append.records(), before, stream.known())?;
        }
        Ok(ack.stream_epoch)
    }
}
