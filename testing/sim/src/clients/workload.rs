//! What clients do: a bit of everything, to few streams, so that they get in each other's way.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use freshet_core::stream::fork::Fork;
use freshet_core::stream::{
    Answer, Append, ContentType, Create, Op, Outcome, ProducerId, Refusal, Settings, Stamp,
};
use freshet_core::{LogicalTime, StreamName, Timestamp};
use futures::future::join_all;

use super::Clients;
use super::occasional::OccasionalProducers;
use super::stream::{Habit, Stream};
use crate::cluster::{Cluster, Server};
use crate::world::executor::{self, sleep, timeout};
use crate::world::{Machine, dice};

pub struct Workload {
    pub clients: Clients,
    pub cluster: Arc<Cluster>,
    pub streams: Vec<Stream>,
    /// The longest rest between a client's requests.
    pub rest_ms: u64,
    pub occasional: OccasionalProducers,
    pub over: AtomicBool,
}

impl Workload {
    /// Runs so many clients of each kind until the workload is over.
    pub async fn run(self: Arc<Self>, dabblers: usize, producers: usize, tailers: usize) {
        let client = |number| {
            let this = self.clone();
            executor::Process::WORLD.ask(async move {
                while !this.over.load(Relaxed) {
                    sleep(dice::millis(1..this.rest_ms)).await;
                    match number {
                        _ if number < dabblers => this.dabble().await,
                        _ if number < dabblers + producers => this.produce().await,
                        _ => this.follow().await,
                    }
                }
            })
        };
        join_all((0..dabblers + producers + tailers).map(client)).await;
    }

    /// The first streams are hot, and the last are left alone long enough to go cold.
    fn stream(&self) -> &Stream {
        &self.streams[dice::scale(1..self.streams.len() as u64 + 1) as usize - 1]
    }

    pub(super) async fn call(&self, stream: &Stream, op: Op) -> Outcome {
        self.call_pinned(stream, op, None).await
    }

    pub(super) async fn call_pinned(
        &self,
        stream: &Stream,
        op: Op,
        last_deletion: Option<LogicalTime>,
    ) -> Outcome {
        let call = async move |clients: Clients, server, name| {
            clients.call_pinned(&server, &name, op, last_deletion).await
        };
        let error = self.cluster.plan.clock_error().max(self.cluster.lag_since_rebuild());
        let slowest_clock = Timestamp(Machine::ORIGIN.0 - error.as_millis() as u64);
        let asked = slowest_clock + executor::now();
        let outcome = self.send(stream, call).await;
        if let Some(chunk) = outcome.as_ref().ok().and_then(Answer::chunk) {
            let fastest_clock = Machine::ORIGIN + self.cluster.plan.clock_error();
            let replayed = self.cluster.audit.last_replay().map(|at| fastest_clock + at);
            stream.check_ages(chunk, asked, replayed, &self.clients.transcript.lock());
        }
        outcome
    }

    async fn fork(&self, stream: &Stream, source: &Stream) {
        let fork = Fork {
            offset: dice::percent(60).then(|| source.somewhere()),
            expiry: Some(stream.expiry()),
            retention: stream.retention,
            bodies: self.clients.bodies(dice::within(0..3)),
            closed: stream.habit == Habit::Churned && dice::percent(5),
            ..Fork::of(source.name.clone())
        };
        let call = async |clients: Clients, server, name| clients.fork(&server, &name, fork).await;
        let _ = self.send(stream, call).await;
    }

    async fn send<F: Future<Output = Outcome> + Send + 'static>(
        &self,
        stream: &Stream,
        call: impl FnOnce(Clients, Server, StreamName) -> F,
    ) -> Outcome {
        let Some(server) = self.cluster.any_server() else { return Err(Refusal::Unavailable) };
        let patience =
            if dice::percent(3) { dice::millis(1..200) } else { dice::millis(500..15_000) };
        // Giving up on waiting is not hanging up: a paused node must get to give its stale answer.
        let (clients, name) = (self.clients.clone(), stream.name.clone());
        let hang_up = if dice::percent(80) { Duration::MAX } else { patience };
        let call = call(clients, server, name);
        let call = async move { timeout(hang_up, call).await };
        let outcome = timeout(patience, executor::Process::WORLD.ask(call)).await;
        let outcome = outcome.and_then(Result::ok).flatten().unwrap_or(Err(Refusal::Unknown));
        let tail = match &outcome {
            Ok(Answer::Created(info) | Answer::Found(info)) => Some(info.next),
            Ok(Answer::Read(chunk)) => Some(chunk.info.next),
            Ok(Answer::Appended(ack)) => ack.records.as_ref().map(|records| records.end),
            _ => None,
        };
        tail.into_iter().for_each(|tail| stream.note_tail(tail));
        outcome
    }

    pub(super) fn append(&self, stream: &Stream) -> Append {
        Append {
            bodies: self.clients.bodies(dice::scale(1..5)),
            or_create: dice::percent(if stream.source.is_some() { 2 } else { 50 })
                .then(|| stream.expiry()),
            retention: stream.retention,
            close: stream.habit == Habit::Churned && dice::percent(2),
            ..Append::default()
        }
    }

    async fn dabble(&self) {
        if dice::percent(self.cluster.plan.listings_percent) {
            return self.list().await;
        }
        let stream = self.stream();
        // The other suites draw no die for this, so that their seeds stay as they are.
        if let percent @ 1.. = self.cluster.plan.extensions_percent
            && dice::percent(percent)
        {
            return self.use_an_extension(stream).await;
        }
        if dice::percent(self.cluster.plan.occasional_percent) {
            let fresh = self.clients.fresh();
            let appends = self.occasional.draw(&stream.name, fresh, || self.append(stream));
            join_all(appends.into_iter().map(|append| self.call(stream, Op::Append(append)))).await;
            return;
        }
        let churned = stream.habit == Habit::Churned;
        // Only where numbers never start again do they show the order.
        if matches!(stream.habit, Habit::Kept | Habit::Trimmed)
            && dice::percent(10)
            && let Some(server) = self.cluster.any_server()
        {
            let appends = (0..dice::scale(2..12)).map(|_| Op::Append(self.append(stream)));
            return self.clients.pipeline(&server, &stream.name, appends.collect()).await;
        }
        let source = stream.source.map(|source| &self.streams[source]);
        let op = match dice::below(100) {
            1..8 if let Some(source) = source => return self.fork(stream, source).await,
            0..8 => Op::Create(Create {
                settings: Settings {
                    expiry: stream.expiry(),
                    retention: stream.retention,
                    ..Settings::default()
                },
                bodies: self.clients.bodies(dice::within(0..3)),
                closed: churned && dice::percent(5),
            }),
            8..16 if churned => Op::Delete,
            16..18 if churned => Op::Append(Append { close: true, ..Append::default() }),
            18..24 if stream.habit != Habit::Kept => Op::Trim { before: stream.somewhere() },
            24..27 => {
                Op::Append(Append { if_next: Some(stream.somewhere()), ..self.append(stream) })
            }
            27..30 => {
                let writer_seq = Some(self.clients.fresh().to_be_bytes().to_vec().into());
                Op::Append(Append { writer_seq, ..self.append(stream) })
            }
            30 => {
                let content_type = ContentType::TEXT;
                Op::Append(Append { content_type, or_create: None, ..self.append(stream) })
            }
            31..40 => Op::Inspect,
            40..65 => Op::read(stream.start()),
            _ => Op::Append(self.append(stream)),
        };
        if let (Err(Refusal::NotFound), Some(source)) = (self.call(stream, op).await, source) {
            self.fork(stream, source).await;
        }
    }

    /// One producer's session: several appends at once, each sent until its outcome is known.
    async fn produce(&self) {
        let stream = self.stream();
        let producer = ProducerId::new(&self.clients.fresh().to_string()).expect("a valid ID");
        let (mut epoch, mut sent) = (0, Vec::new());
        for _ in 0..dice::scale(2..60) {
            let known = sent.len();
            for _ in 0..dice::scale(1..8) {
                let stamp = Stamp { producer: producer.clone(), epoch, counter: sent.len() as u64 };
                sent.push(Op::Append(Append { stamp: Some(stamp), ..self.append(stream) }));
            }
            let repeated = dice::percent(20).then(|| &sent[dice::below(sent.len())]);
            let sendings = sent[known..]
                .iter()
                .chain(repeated)
                .map(|op| self.retry_until_done(stream, op, None));
            let stored = join_all(sendings).await.into_iter().all(|stored| stored);
            if self.over.load(Relaxed) {
                return;
            } else if !stored || dice::percent(5) {
                (epoch, sent) = (epoch + 1, Vec::new());
            }
            sleep(dice::millis(1..self.rest_ms)).await;
        }
    }

    pub(super) async fn retry_until_done(
        &self,
        stream: &Stream,
        op: &Op,
        last_deletion: Option<LogicalTime>,
    ) -> bool {
        use Refusal::*;
        for _ in 0..dice::scale(1..12) {
            match self.call_pinned(stream, op.clone(), last_deletion).await {
                Err(
                    Unknown | Unavailable | Overloaded(_) | ProducerGap { .. } | EpochStartsLate,
                ) if !self.over.load(Relaxed) => sleep(dice::millis(1..300)).await,
                outcome => return outcome.is_ok(),
            }
        }
        false
    }

    async fn follow(&self) {
        let (stream, Some(server)) = (self.stream(), self.cluster.any_server()) else { return };
        let until = executor::now() + dice::millis(200..60_000);
        let leave = async {
            while executor::now() < until && !self.over.load(Relaxed) {
                sleep(Duration::from_millis(200)).await;
            }
        };
        let dawdle = dice::millis(0..if dice::percent(20) { 800 } else { 2 });
        self.clients.tail(&server, &stream.name, stream.start(), dawdle, leave).await;
    }
}
