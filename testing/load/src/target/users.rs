//! What one user or device does, from its arrival to its last answer.

use std::cell::RefCell;
use std::collections::HashMap;
use std::rc::Rc;
use std::time::Duration;

use freshet_core::StreamName;
use freshet_core::stream::{Answer, Op, Refusal};
use futures::future::try_join_all;
use tokio::time::{Instant, sleep_until};

use super::calls::unexpected;
use super::context::Context;
use super::entity::{Entity, Via};
use super::observed::{Counted, Timed};
use super::reads;
use super::tails::Tails;
use super::traffic::{APPENDS_PER_ANSWER, FIRST_APPEND_AFTER, MICROS_BETWEEN_APPENDS};
use super::writes::Writer;
use crate::check::Wrong;

const SHORT_TTL_FRACTION: f64 = 0.1;
/// The part of the answers with a short TTL that are watched until they expire.
const WATCHED_FRACTION: f64 = 0.1;
/// A stream may outlive its TTL by a 16th, and its reader may count for as long. It expires late if it is
/// still there this much after that.
const EXPIRY_MARGIN: Duration = Duration::from_secs(3);
const STREAMS_READ_BACK: usize = 200;

pub struct Users {
    pub context: Rc<Context>,
    pub writer: Rc<Writer>,
    pub cold_writer: Rc<Writer>,
    pub tails: Rc<Tails>,
    /// The histories that have been used, by user.
    histories: RefCell<HashMap<u64, Rc<Entity>>>,
    /// An even sample of the streams that have been written, and how many it was drawn from.
    written: RefCell<(Vec<Rc<Entity>>, usize)>,
}

impl Users {
    pub fn new(context: Rc<Context>) -> Rc<Self> {
        let [writer, cold_writer] = [(); 2].map(|()| Writer::new(&context));
        let (tails, (histories, written)) = (Tails::new(&context), Default::default());
        Rc::new(Self { context, writer, cold_writer, tails, histories, written })
    }

    /// The stream with this name and number, which holds so many records.
    pub fn entity(&self, name: StreamName, stream: u64, records: u64) -> Rc<Entity> {
        let traffic = self.context.traffic();
        let is_stock = rand::random_bool(traffic.stock_fraction);
        let via = if is_stock { Via::Stock(self.context.any_node()) } else { Via::Batch };
        Entity::new(name, traffic.population.content(stream), via, records)
    }

    /// Replays a history, and adds the user's message.
    pub async fn ask(&self, user: u64, due: Instant) -> Result<(), Wrong> {
        let (traffic, start) = (self.context.traffic(), *self.context.common.start.wait().await);
        let has_ramped = traffic.ramp.mul_f64(rand::random()) <= due - start;
        if has_ramped && rand::random_bool(traffic.replay_fraction) {
            self.replay(user, due).await?;
        }
        self.cold_writer.append(&self.history(user).await?, Timed::Append, Instant::now(), false);
        Ok(())
    }

    /// Reads as many of a history's latest messages as it was seeded with.
    pub async fn replay(&self, user: u64, due: Instant) -> Result<(), Wrong> {
        let (_, messages) = self.context.traffic().population.history_of(user);
        reads::replay(&self.context, &*self.history(user).await?, messages).await?;
        self.context.time(Timed::Replay, due.elapsed());
        Ok(())
    }

    async fn history(&self, user: u64) -> Result<Rc<Entity>, Wrong> {
        if let Some(used) = self.histories.borrow().get(&user) {
            return Ok(used.clone());
        }
        let (stream, messages) = self.context.traffic().population.history_of(user);
        let found = self.find_history(stream, messages).await?;
        Ok(self.histories.borrow_mut().entry(user).or_insert(found).clone())
    }

    async fn find_history(&self, stream: u64, seeded: u64) -> Result<Rc<Entity>, Wrong> {
        let name = self.context.traffic().population.idle_name(stream);
        if !self.context.traffic().histories_have_grown {
            return Ok(self.entity(name, stream, seeded));
        }
        match self.cold_writer.call(&name, Op::Inspect).await {
            Ok(Answer::Found(it)) if it.next.0 >= seeded => {
                Ok(self.entity(name, stream, it.next.0))
            }
            other => Err(unexpected("an inspection", other)),
        }
    }

    pub async fn create(&self, entity: &Entity, ttl: Duration, due: Instant) -> Result<(), Wrong> {
        self.writer.create(entity, Some(ttl)).await?;
        self.context.time(Timed::Create, due.elapsed());
        Ok(())
    }

    /// Creates an answer's stream, and starts its tailer and its model.
    pub async fn answer(self: Rc<Self>, entity: Rc<Entity>, due: Instant) -> Result<(), Wrong> {
        let is_short = rand::random_bool(SHORT_TTL_FRACTION);
        let traffic = self.context.traffic();
        self.create(&entity, if is_short { traffic.short_ttl } else { traffic.ttl }, due).await?;
        self.tails.follow(&entity);
        self.context.clone().spawn(entity.name.clone(), async move {
            let Some(last_use) = self.write_answer(&entity).await else { return Ok(()) };
            if !is_short {
                self.note_written(entity);
            } else if rand::random_bool(WATCHED_FRACTION) {
                Box::pin(self.watch_expiry(&entity.name, last_use)).await?;
            }
            Ok(())
        });
        Ok(())
    }

    /// Returns when the last append was due, unless the load has stopped before that.
    async fn write_answer(&self, entity: &Rc<Entity>) -> Option<Instant> {
        let gap = Duration::from_micros(rand::random_range(MICROS_BETWEEN_APPENDS));
        let mut due = Instant::now() + FIRST_APPEND_AFTER - gap;
        for left in (0..rand::random_range(APPENDS_PER_ANSWER)).rev() {
            due += gap;
            sleep_until(due).await;
            if self.context.has_stopped.get() {
                return None;
            }
            self.writer.append(entity, Timed::Append, due, left == 0);
        }
        Some(due)
    }

    /// A stream must not expire early. It may be late after a failover, so that is only counted.
    async fn watch_expiry(&self, name: &StreamName, last_use: Instant) -> Result<(), Wrong> {
        let ttl = self.context.traffic().short_ttl;
        sleep_until(last_use + ttl.mul_f64(0.9)).await;
        match self.cold_writer.call(name, Op::Inspect).await {
            Ok(Answer::Found(_)) => {}
            Err(Refusal::NotFound) if last_use.elapsed() >= ttl => {}
            other => return Err(unexpected("an inspection within the TTL", other)),
        }
        sleep_until(last_use + ttl + ttl / 8 + EXPIRY_MARGIN).await;
        match self.cold_writer.call(name, Op::Inspect).await {
            Ok(Answer::Found(_)) => self.context.count(Counted::ExpiredLate, 1),
            Err(Refusal::NotFound) => self.context.count(Counted::Expired, 1),
            other => return Err(unexpected("an inspection after the TTL", other)),
        }
        Ok(())
    }

    pub fn wake(&self, device: Rc<Entity>, due: Instant) {
        self.cold_writer.append(&device, Timed::ColdAppend, due, false);
        self.note_written(device);
    }

    pub async fn delete(&self, name: &StreamName, due: Instant) -> Result<(), Wrong> {
        match self.cold_writer.call(name, Op::Inspect).await {
            Ok(Answer::Found(info)) if info.closed => {}
            other => return Err(unexpected("an inspection before a deletion", other)),
        }
        match self.cold_writer.call(name, Op::Delete).await {
            // A deletion that was sent twice finds nothing.
            Ok(Answer::Deleted | Answer::DeletedForGood(_)) | Err(Refusal::NotFound) => {}
            other => return Err(unexpected("a deletion", other)),
        }
        self.context.time(Timed::Deletion, due.elapsed());
        match self.cold_writer.call(name, Op::Inspect).await {
            Err(Refusal::NotFound) => Ok(()),
            other => Err(unexpected("an inspection after a deletion", other)),
        }
    }

    fn note_written(&self, entity: Rc<Entity>) {
        let (sample, seen) = &mut *self.written.borrow_mut();
        *seen += 1;
        if sample.len() < STREAMS_READ_BACK {
            sample.push(entity);
        } else if let Some(place) = sample.get_mut(rand::random_range(0..*seen)) {
            *place = entity;
        }
    }

    /// Reads a sample of the answers and the woken devices, but no answer that may have expired.
    pub async fn read_back(&self, load_began: Instant) -> Result<(), Wrong> {
        let has_answers = load_began.elapsed() < self.context.traffic().ttl / 2;
        let (sample, _) = self.written.take();
        let kept = sample.iter().filter(|it| has_answers || !it.known.get().close_sent);
        try_join_all(kept.map(|it| reads::replay(&self.context, it, u64::MAX))).await.map(drop)
    }
}
