//! Creates, appends and the other small operations: gathered into a call for each owner, or sent alone by a stock client.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use freshet_core::batch::Item;
use freshet_core::stream::{Answer, Append, ContentType, Expiry, Op, Outcome, ProducerId, Stamp};
use freshet_core::{Bodies, StreamName};
use http::Request;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::calls::{self, is_passing, unexpected};
use super::context::{Caller, Context};
use super::entity::{Due, Entity, Via};
use super::observed::Timed;
use crate::Setback;
use crate::check::{Ack, Known, Wrong};
use crate::content::Framing;
use crate::protocol;

/// How long items are gathered, and the most in one call. Both are as in the Rust producer.
pub const LINGER: Duration = Duration::from_millis(5);
pub const ITEMS_PER_CALL: usize = 1024;
/// Beyond this many calls to one owner, items wait and go in fuller calls.
const CALLS_IN_FLIGHT: usize = 128;

/// An append of one record that is in flight.
struct Record {
    entity: Rc<Entity>,
    due: Due,
    /// What was known before it was sent.
    before: Known,
    has_failed: bool,
}

impl Record {
    fn note_failure(&mut self) {
        self.entity.pipeline.borrow_mut().failed += usize::from(!self.has_failed);
        self.has_failed = true;
    }

    fn stock_request(&self, epoch: u64) -> Request<Bytes> {
        let Self { entity, due: Due { number, closes, .. }, .. } = self;
        let uri = protocol::stream_uri(entity.name.as_str());
        let body = Framing::Json.body(entity.content, *number..number + 1);
        let request = protocol::append(uri, number - entity.first, Framing::Json, body);
        let request = protocol::in_producer_epoch(request, epoch);
        if *closes { protocol::closing(request) } else { request }
    }
}

enum Queued {
    Record(Record),
    Other { item: Box<Item>, due: Instant, outcome: oneshot::Sender<Outcome> },
}

impl Queued {
    fn name_and_due(&self) -> (&StreamName, Instant) {
        match self {
            Self::Record(record) => (&record.entity.name, record.due.at),
            Self::Other { item, due, .. } => (&item.name, *due),
        }
    }

    fn item(&self, producer: &ProducerId, epoch: u64, scratch: &mut Vec<u8>) -> Item {
        let Record { entity, due: Due { number, closes, .. }, .. } = match self {
            Self::Record(record) => record,
            Self::Other { item, .. } => return Item::clone(item),
        };
        scratch.clear();
        entity.content.write(*number, scratch);
        let append = Append {
            content_type: ContentType::JSON,
            bodies: Bodies::one(scratch).expect("a small record"),
            stamp: Some(Stamp {
                producer: producer.clone(),
                epoch,
                counter: number - entity.first,
            }),
            close: *closes,
            ..Append::default()
        };
        Item { name: entity.name.clone(), op: Op::Append(append) }
    }
}

/// What is on its way to one owner.
#[derive(Default)]
struct Lane {
    queue: RefCell<VecDeque<Queued>>,
    /// What is to be sent again, in no order.
    failed: RefCell<Vec<Queued>>,
    calls: Cell<usize>,
}

/// One producer. A call is answered when all of its items are, so cold streams get a writer of their own.
pub struct Writer {
    context: Rc<Context>,
    /// By [`Context::owner_of`].
    lanes: Vec<Lane>,
}

impl Writer {
    pub fn new(context: &Rc<Context>) -> Rc<Self> {
        let lanes = (0..=context.node_count()).map(|_| Lane::default()).collect();
        Rc::new(Self { context: context.clone(), lanes })
    }

    /// Sends a stream's next record, without waiting for the earlier ones.
    pub fn append(self: &Rc<Self>, entity: &Rc<Entity>, timed: Timed, due: Instant, closes: bool) {
        let before = entity.known.get();
        entity.known.set(Known { sent: before.sent + 1, close_sent: closes, ..before });
        let is_tailed = entity.undelivered.borrow_mut().as_mut().map(|it| it.push_back(due));
        self.context.outstanding.update(|count| count + 1 + u64::from(is_tailed.is_some()));
        let due = Due { number: before.sent, closes, timed, at: due };
        entity.pipeline.borrow_mut().unsent.push_back(due);
        self.send_unsent(entity);
    }

    fn send_unsent(self: &Rc<Self>, entity: &Rc<Entity>) {
        while let Some(due) = entity.take_unsent() {
            let before = entity.known.get();
            let record = Record { entity: entity.clone(), due, before, has_failed: false };
            match entity.via {
                Via::Batch => {
                    self.lane_of(&entity.name).queue.borrow_mut().push_back(Queued::Record(record))
                }
                Via::Stock(node) => {
                    self.context.spawn(entity.name.clone(), self.clone().send_alone(record, node));
                }
            }
        }
    }

    async fn send_alone(self: Rc<Self>, mut record: Record, mut node: usize) -> Result<(), Wrong> {
        loop {
            let request = record.stock_request(self.context.traffic().round.index);
            let failure = match self.context.send(Caller::Stock, node, request).await {
                Ok(reply) => {
                    return self.acknowledge(&record, protocol::ack(&reply), Instant::now());
                }
                Err(failure) => failure,
            };
            record.note_failure();
            self.context.pause_after(failure, record.due.at).await?;
            node += 1;
        }
    }

    fn acknowledge(self: &Rc<Self>, record: &Record, ack: Ack, now: Instant) -> Result<(), Wrong> {
        let Record { entity, due, before, has_failed } = record;
        let mut known = entity.known.get();
        ack.check(due.number..due.number + 1, *before, known)?;
        known.acknowledged = known.acknowledged.max(due.number + 1);
        known.stream_epoch = known.stream_epoch.max(ack.stream_epoch.unwrap_or(0));
        known.close_acknowledged |= due.closes;
        entity.known.set(known);
        self.context.time(due.timed, now - due.at);
        self.context.outstanding.update(|count| count - 1);
        let mut pipeline = entity.pipeline.borrow_mut();
        pipeline.in_flight -= 1;
        pipeline.failed -= usize::from(*has_failed);
        drop(pipeline);
        self.send_unsent(entity);
        Ok(())
    }

    fn settle(self: &Rc<Self>, queued: Queued, outcome: Outcome, now: Instant) {
        let record = match queued {
            Queued::Other { outcome: waiter, .. } => return drop(waiter.send(outcome)),
            Queued::Record(record) => record,
        };
        let ack = match outcome {
            Ok(Answer::Appended(ack)) => Ok(Ack {
                duplicate: ack.duplicate,
                first: ack.records.as_ref().map(|it| it.start.0),
                count: ack.records.as_ref().map(|it| it.end.0 - it.start.0),
                next: ack.records.map(|it| it.end.0),
                stream_epoch: Some(ack.epoch.0),
            }),
            other => Err(unexpected("an append", other)),
        };
        let verdict = ack.and_then(|ack| self.acknowledge(&record, ack, now));
        self.context.judge(&record.entity.name, verdict);
    }

    pub async fn create(&self, entity: &Entity, ttl: Option<Duration>) -> Result<(), Wrong> {
        entity.ttl.set(ttl);
        let Via::Stock(node) = entity.via else {
            let expiry = ttl.map_or(Expiry::Never, |ttl| Expiry::Idle { seconds: ttl.as_secs() });
            return match self.call(&entity.name, calls::create(expiry, false)).await {
                // A create that was sent twice finds its own stream.
                Ok(Answer::Created(info) | Answer::Found(info)) if info.next.0 == 0 => Ok(()),
                other => Err(unexpected("a create", other)),
            };
        };
        let attempt = |earlier| {
            let request =
                protocol::create(protocol::stream_uri(entity.name.as_str()), Framing::Json);
            self.context.send(Caller::Stock, node + earlier, protocol::with_ttl(request, ttl))
        };
        let (position, _) = protocol::position(&self.context.retry(attempt).await?)?;
        position.check(Known::default(), Known::default())
    }

    /// Does `op` in a batch call, and repeats it after a passing refusal.
    pub async fn call(&self, name: &StreamName, op: Op) -> Outcome {
        let (outcome, answered) = oneshot::channel();
        let item = Box::new(Item { name: name.clone(), op });
        let queued = Queued::Other { item, due: Instant::now(), outcome };
        self.lane_of(name).queue.borrow_mut().push_back(queued);
        match answered.await {
            Ok(outcome) => outcome,
            Err(_load_has_failed) => std::future::pending().await,
        }
    }

    fn lane_of(&self, name: &StreamName) -> &Lane {
        &self.lanes[self.context.owner_of(name)]
    }

    /// Starts calls with what has been gathered.
    pub fn flush(self: &Rc<Self>) {
        for (owner, Lane { queue, failed, calls }) in self.lanes.iter().enumerate() {
            let (mut queue, mut failed) = (queue.borrow_mut(), failed.take());
            failed.sort_by_key(|queued| queued.name_and_due().1);
            failed.into_iter().rev().for_each(|queued| queue.push_front(queued));
            while !queue.is_empty() && calls.get() < CALLS_IN_FLIGHT {
                calls.update(|count| count + 1);
                let count = queue.len().min(ITEMS_PER_CALL);
                let sending = self.clone().send(owner, queue.drain(..count).collect());
                self.context.spawn("a batch call", sending);
            }
        }
    }

    /// Makes one call. What is to be sent again goes to the front of its present owner's queue.
    async fn send(self: Rc<Self>, owner: usize, mut sent: Vec<Queued>) -> Result<(), Wrong> {
        let context = &*self.context;
        let producer = ProducerId::new(protocol::PRODUCER).expect("a valid ID");
        let (epoch, mut scratch) = (context.traffic().round.index, Vec::new());
        let items = sent.iter().map(|it| it.item(&producer, epoch, &mut scratch)).collect();
        let failure = match calls::call(context, Caller::Producer, owner, items).await {
            Ok(outcomes) => {
                let now = Instant::now();
                for (queued, outcome) in std::mem::take(&mut sent).into_iter().zip(outcomes) {
                    match outcome {
                        Err(refusal) if is_passing(&refusal) => sent.push(queued),
                        outcome => self.settle(queued, outcome, now),
                    }
                }
                Setback::Unavailable.into()
            }
            Err(failure) => failure,
        };
        for queued in &mut sent {
            if let Queued::Record(record) = queued {
                record.note_failure();
            }
        }
        if let Some(oldest) = sent.first() {
            context.pause_after(failure, oldest.name_and_due().1).await?;
        }
        for queued in sent {
            self.lane_of(queued.name_and_due().0).failed.borrow_mut().push(queued);
        }
        self.lanes[owner].calls.update(|count| count - 1);
        Ok(())
    }
}
