//! What one worker does from start to end: open streams, write them on schedule, wait until
//! everything is delivered, and read it all back.
//!
//! A worker has a fixed row of seats, each holding one stream at a time. In a steady load a
//! stream keeps its seat; a conversation hands it to a successor when it has run its length; in a
//! load of creates, every arrival brings a successor.

use std::cell::{Cell, RefCell};
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::task::{JoinHandle, spawn_local};
use tokio::time::{sleep, sleep_until, timeout};

use crate::arrivals::Arrivals;
use crate::check::Wrong;
use crate::reader::Reader;
use crate::stream::Stream;
use crate::surge::Surge;
use crate::worker::Worker;
use crate::{Crowd, Share, Workload, producer};

const LOOK_AGAIN: Duration = Duration::from_millis(20);
const CONVERSATION_RECORDS: RangeInclusive<u64> = 1..=96;

/// The part of a load that falls to one worker.
pub enum Part {
    Streams(Share),
    /// A share of the crowd's readers. The first share also writes the stream.
    Crowd(Crowd, Arc<Stream>, Share),
}

struct Seat {
    stream: Arc<Stream>,
    tailers: Vec<JoinHandle<()>>,
    /// The length at which a conversation asks for a successor.
    leaves_at: Option<u64>,
}

pub struct Script {
    worker: Rc<Worker>,
    seats: RefCell<Vec<Seat>>,
    /// Conversations that have left their seats.
    ended: RefCell<Vec<Arc<Stream>>>,
    successions_under_way: Cell<usize>,
}

impl Script {
    /// Plays a part. `ready` is called once the streams exist and the tailers are attached.
    pub async fn play(worker: Rc<Worker>, part: Part, ready: impl FnOnce()) {
        let (seats, ended, successions_under_way) = Default::default();
        let script = Rc::new(Self { worker, seats, ended, successions_under_way });
        let (plan, shared) = (script.worker.plan(), &script.worker.shared);
        let arrivals = match part {
            Part::Streams(share) => {
                let seats = stream::iter(share.of(plan.streams)).map(|rank| {
                    let tailers = Share { index: rank, count: plan.streams }.of(plan.tailers);
                    script.open(
                        Arc::new(Stream::new(plan, rank, tailers.count() as u32)),
                        Share::WHOLE,
                    )
                });
                script
                    .seats
                    .replace(seats.buffered(script.worker.setup_concurrency()).collect().await);
                Arrivals::zipf(plan, share)
            }
            Part::Crowd(crowd, stream, share) => {
                script.seats.replace(vec![script.open(stream, share).await]);
                Arrivals::new(plan.seed, (share.index == 0).then_some(crowd.appends_per_s), 1)
            }
        };
        ready();
        let start = *shared.start.wait().await;
        shared.stopped.run_until_cancelled(script.write(arrivals, start)).await;
        shared.stopped.cancelled().await;
        // The crowd's readers must not leave while its writer may still make a record due.
        shared.all_stopped.wait().await;
        if plan.workload == Workload::Surge {
            script.resend_failed().await;
        }
        script.settle().await;
        if plan.workload != Workload::Bare {
            script.read_back().await;
        }
    }

    /// Creates a stream and attaches a share of its tailers.
    async fn open(&self, stream: Arc<Stream>, share: Share) -> Seat {
        let (worker, mut tailers) = (&self.worker, Vec::new());
        let opening = async {
            if worker.plan().workload == Workload::Bare {
                return Ok(());
            }
            producer::create(worker, &stream).await?;
            let ordinals = share.of(stream.tailers.into());
            let mut attaching = stream::iter(ordinals)
                .map(|_| Reader::attach(worker, &stream))
                .buffer_unordered(worker.setup_concurrency());
            while let Some(reader) = attaching.next().await {
                tailers.push(spawn_local(reader?.tail()));
            }
            Ok(())
        };
        worker.judge(&stream, opening.await);
        let is_conversation = worker.plan().workload == Workload::Conversations;
        let leaves_at = is_conversation.then(|| rand::random_range(CONVERSATION_RECORDS));
        Seat { stream, tailers, leaves_at }
    }

    async fn write(self: &Rc<Self>, arrivals: Arrivals, start: Instant) {
        let (worker, plan) = (&self.worker, self.worker.plan());
        let is_surge = plan.workload == Workload::Surge;
        let surge = is_surge.then(|| Surge::new(worker.clone(), self.streams()));
        let (mut due, mut planned) = (start, Duration::ZERO);
        for burst in arrivals {
            let mut speed = worker.shared.speed();
            while speed == 0.0 {
                sleep(LOOK_AGAIN).await;
                (due, speed) = (Instant::now(), worker.shared.speed());
            }
            due += (burst.after_start - planned).div_f64(speed);
            planned = burst.after_start;
            if due > Instant::now() {
                sleep_until(due.into()).await;
            } else {
                tokio::task::consume_budget().await;
            }
            if worker.shared.measures(due) {
                worker.tally().lag.record(due.elapsed());
            }
            if plan.workload != Workload::Creates {
                worker.note_second(due, |second| second.due += u64::from(burst.records));
            }
            if worker.client_kind.queues() {
                worker.note_second(Instant::now(), |it| it.offered += u64::from(burst.records));
            }
            if let Some(surge) = &surge {
                surge.offer(due);
                continue;
            }
            let seat = &mut self.seats.borrow_mut()[burst.seat];
            if plan.workload == Workload::Creates {
                seat.stream = Arc::new(Stream::new(plan, seat.stream.number + plan.streams, 0));
                self.successions_under_way.update(|count| count + 1);
                spawn_local(self.clone().create(seat.stream.clone()));
                continue;
            }
            producer::schedule(worker, &seat.stream, burst.records, due);
            if seat.leaves_at.take_if(|end| seat.stream.pending().scheduled() >= *end).is_some() {
                self.successions_under_way.update(|count| count + 1);
                spawn_local(self.clone().succeed(burst.seat, seat.stream.clone()));
            }
        }
    }

    async fn create(self: Rc<Self>, stream: Arc<Stream>) {
        self.worker.judge(&stream, producer::create(&self.worker, &stream).await);
        self.successions_under_way.update(|count| count - 1);
    }

    /// A conversation goes on until its successor is open, so no append waits for a create.
    async fn succeed(self: Rc<Self>, seat: usize, old: Arc<Stream>) {
        let (worker, plan) = (&self.worker, self.worker.plan());
        let new = Stream::new(plan, old.number + plan.streams, old.tailers);
        let new = self.open(Arc::new(new), Share::WHOLE).await;
        let tailers = std::mem::replace(&mut self.seats.borrow_mut()[seat], new).tailers;
        self.ended.borrow_mut().push(old.clone());

        let ending = async {
            while old.pending().has_producer {
                sleep(LOOK_AGAIN).await;
            }
            producer::close(worker, &old).await?;
            let unaware = |_| Wrong::Stuck("a tailer was never told of the close".into());
            timeout(worker.client_kind.stuck_after(), join_all(tailers)).await.map_err(unaware)?;
            Reader::replay(worker, &old).await
        };
        worker.judge(&old, ending.await);
        worker.tally().conversations += 1;
        self.successions_under_way.update(|count| count - 1);
    }

    fn streams(&self) -> Vec<Arc<Stream>> {
        let (seats, ended) = (self.seats.borrow(), self.ended.borrow());
        seats.iter().map(|seat| &seat.stream).chain(ended.iter()).cloned().collect()
    }

    /// Ends a surge by seeing its failed appends through, so that each stream has a known length.
    async fn resend_failed(&self) {
        let resend = async |stream: Arc<Stream>| {
            while stream.pending().has_producer {
                sleep(LOOK_AGAIN).await;
            }
            self.worker.judge(&stream, producer::produce(&self.worker, &stream).await);
        };
        let at_once = self.worker.setup_concurrency();
        stream::iter(self.streams()).for_each_concurrent(at_once, resend).await;
    }

    /// Waits until every append is acknowledged and delivered, for as long as there is progress.
    async fn settle(&self) {
        let mut owing = self.streams();
        let (mut least_owed, mut last_progress) = (usize::MAX, Instant::now());
        let stuck_after = self.worker.client_kind.stuck_after();
        while !owing.is_empty() && last_progress.elapsed() < stuck_after {
            sleep(LOOK_AGAIN).await;
            owing.retain(|stream| stream.pending().unsettled() > 0);
            let owed = owing.iter().map(|stream| stream.pending().unsettled()).sum();
            if owed < least_owed {
                (least_owed, last_progress) = (owed, Instant::now());
            }
        }
        for stream in owing {
            let debt = stream.pending().oldest_debt();
            self.worker.judge(&stream, debt.map_or(Ok(()), |debt| Err(Wrong::Stuck(debt))));
        }
        while self.successions_under_way.get() > 0 {
            sleep(LOOK_AGAIN).await;
        }
    }

    async fn read_back(&self) {
        let replay = async |stream: Arc<Stream>| {
            self.worker.judge(&stream, Reader::replay(&self.worker, &stream).await);
        };
        let at_once = self.worker.setup_concurrency();
        // Neighbours by name share blocks, which in any other order would be fetched again and again.
        let mut streams = Vec::from_iter(self.streams());
        streams.sort_by_cached_key(|stream| self.worker.plan().stream_name(stream.number));
        stream::iter(streams).for_each_concurrent(at_once, replay).await;
    }
}
