//! The [queue](freshet_door::queue) that all doors of the clients' port share.
//!
//! A producer's requests may come over several connections, and so through several doors. They meet here, as tickets,
//! while each request stays at its own door. A door locks the queue once in a turn. It hands in what has arrived, been
//! cancelled and ended, and takes out as much as it can begin in one turn. The tickets of other doors that it meets on
//! the way are passed to those.

use std::hash::{Hash, Hasher};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::task::{Context, Waker};

use freshet_admission::{Admission, Priority, Tenant, cost};
use freshet_core::stream::{Outcome, Refusal};
use freshet_door::queue::{
    Begun, LineStanding, Queue, QueueEntry, QueueLimits, QueuePlace, WindowPlace,
};
use freshet_host::Instant;
use freshet_node::Node;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use siphasher::sip::SipHasher13;

use super::retry_after::RetryAfter;
use crate::timing::{GATHER_RETRIES_FOR, KEEP_PLACE_FOR, OWNER_WINDOW_WAIT};

/// The [cost] of the requests that a door begins in one turn. The thread's other tasks then
/// do the rest of their work, so requests begin only as fast as the node finishes them.
pub const COST_PER_TURN: u32 = 6400;
/// A larger body has waited at the door for its memory, and is not refused for that again.
pub(super) const ADMITTED_BODY_BYTES: usize = 64 << 10;
/// The window at one owner, for each request thread. It is what a thread can begin in two slow writes to the store.
const WINDOW_PER_THREAD: usize = 16 << 10;
/// With more requests than this for each thread waiting for CPU, a tenant's further changes wait in the door's backlog. It
/// is about a second's work. Any less, and a failover would make the readers on those changes' connections wait too.
const BACKLOG_BEGINS_AT: usize = 64 << 10;
/// From then on they leave it only to keep so many waiting. A request that has waited for long is in no cache any more,
/// and the queue's gaps scatter all later allocations.
const BACKLOG_REFILLS_TO: usize = 2 << 10;
/// In one of so many turns they leave it however many wait, since those may be readers or a gateway's changes, which never
/// join it. The backlog then still has almost half of the node.
const REFILL_ANYWAY_EVERY: u32 = 6;
/// A connection with fewer requests in the queue counts as quiet.
const QUIET_BELOW: u32 = 64;

/// npm's producer has at most so many appends open, and drops its records at a 429.
const STOCK_WINDOW: u64 = 5;

/// How far a tenant may fill the pool for requests with any of them.
const AMPLE: Priority = Priority::fraction(11, 16);
/// Beyond this, its further changes wait in the door's backlog. It leaves room for its readers and other requests.
const WAITING: Priority = Priority::fraction(13, 16);
/// The same while the queue is short.
const BESIDE_OTHERS: Priority = Priority::fraction(29, 32);
/// Beyond this, even a change that has found room, or that others wait for, is refused.
const URGENT: Priority = Priority::fraction(15, 16);
/// The queue is short while its small requests cost less than storing this part of the pool. If the pool is full all the
/// same, batch calls or large bodies hold it, and would keep the backlog waiting for ever.
const SHORT_QUEUE_DIVISOR: usize = 3;

pub struct PortQueue {
    admission: Arc<Admission>,
    cost_per_turn: u32,
    threads: usize,
    /// Its key is secret, so no client can put its requests into another's line.
    hasher: SipHasher13,
    state: Mutex<QueueState>,
}

struct QueueState {
    /// Each ticket comes with the number of its door.
    queue: Queue<(usize, Ticket)>,
    doors: Vec<PassedTickets>,
    retry_after: RetryAfter,
}

/// The requests of one door whose turn has come.
#[derive(Default)]
struct PassedTickets {
    begun: Vec<Begun<(usize, Ticket)>>,
    cost: u32,
    door: Option<Waker>,
}

/// A request that is about to join the queue.
pub(super) struct QueueArrival {
    pub ticket: Ticket,
    pub entry: QueueEntry,
    pub need: Need,
}

/// What a request needs to get a place.
#[derive(Clone, Copy)]
pub(super) enum Need {
    Nothing,
    /// The room in the pool for requests that it has found.
    Memory,
    /// Others that wait for it. It has found no memory, and cannot wait for that.
    Successors,
    /// The request has its memory. While that is scarce, it may not hold it far behind a vacancy.
    NoVacancy,
    /// An earlier request of its producer in the queue. The owner has refused it, and `expected` another counter.
    Predecessor {
        expected: u64,
    },
}

/// Why a request has got no place.
pub(super) enum NoPlace {
    QueueFull { retry_after_s: u32 },
    NoPredecessor,
}

/// One door's side of the queue.
pub(super) struct QueueMember {
    port: Arc<PortQueue>,
    door: usize,
    arrivals: Vec<QueueArrival>,
    cancelled: Vec<QueuePlace>,
    refused: Vec<QueueEntry>,
    /// Each with whether its owner has served it.
    ended: Vec<(WindowPlace, bool)>,
    /// An empty buffer for the requests that begin in the next turn.
    pub spare: Vec<Begun<(usize, Ticket)>>,
    alarm: Option<(Instant, BoxFuture<'static, ()>)>,
    /// The queue's state as of the last exchange.
    is_queue_short: bool,
    queue_len: usize,
    turns: u32,
    /// The tenant that has been asked about last in this turn, and its [`Queue::len_of_due`].
    last_asked: Option<(Tenant, usize)>,
}

/// What a door has got from the queue.
pub(super) struct QueueNews {
    /// Where each arrival has been put.
    pub placed: Vec<(Ticket, Result<QueuePlace, NoPlace>)>,
    pub begun: Vec<Begun<(usize, Ticket)>>,
    /// Whether more may be due, for which the next turn should follow at once.
    pub is_turn_full: bool,
}

impl PortQueue {
    pub fn new(node: &Node, cost_per_turn: u32) -> Arc<Self> {
        let queue = Queue::new(QueueLimits {
            window: WINDOW_PER_THREAD * node.config().threads,
            small_cost: cost::REQUEST + cost::of_storing(ADMITTED_BODY_BYTES),
            overdue_after: OWNER_WINDOW_WAIT,
            keeps_place_for: KEEP_PLACE_FOR,
            gathers_for: GATHER_RETRIES_FOR,
        });
        let state = QueueState { queue, doors: Vec::new(), retry_after: RetryAfter::new() }.into();
        Arc::new(Self {
            admission: node.admission().clone(),
            cost_per_turn,
            threads: node.config().threads,
            hasher: SipHasher13::new_with_keys(node.host().random(), node.host().random()),
            state,
        })
    }

    pub(super) fn join(self: &Arc<Self>) -> QueueMember {
        let doors = &mut self.state.lock().doors;
        doors.push(PassedTickets::default());
        let (arrivals, cancelled, refused, ended) = Default::default();
        QueueMember {
            port: self.clone(),
            door: doors.len() - 1,
            arrivals,
            cancelled,
            refused,
            ended,
            spare: Vec::new(),
            alarm: None,
            is_queue_short: true,
            queue_len: 0,
            turns: 0,
            last_asked: None,
        }
    }
}

impl QueueMember {
    pub fn line_of(&self, key: impl Hash) -> u64 {
        let mut hasher = self.port.hasher;
        key.hash(&mut hasher);
        hasher.finish()
    }

    /// Whether the queue wants another change of the tenant, which may be one `from_backlog`.
    pub fn has_room(&mut self, tenant: Tenant, from_backlog: bool) -> bool {
        let most = if from_backlog { BACKLOG_REFILLS_TO } else { BACKLOG_BEGINS_AT };
        let most = most * self.port.threads;
        self.has_memory(tenant)
            && (self.queue_len < most
                || from_backlog && self.turns.is_multiple_of(REFILL_ANYWAY_EVERY)
                || self.len_of_due(tenant) < most)
    }

    fn len_of_due(&mut self, tenant: Tenant) -> usize {
        self.last_asked.take_if(|(last, _)| *last != tenant);
        let ask = || (tenant, self.port.state.lock().queue.len_of_due(tenant));
        self.last_asked.get_or_insert_with(ask).1
    }

    pub fn has_memory(&self, tenant: Tenant) -> bool {
        let priority = if self.is_queue_short { BESIDE_OTHERS } else { WAITING };
        self.port.admission.requests.admits(tenant, priority)
    }

    pub fn arrive(&mut self, arrival: QueueArrival) {
        self.arrivals.push(arrival);
    }

    pub fn take_arrivals(&mut self) -> Vec<QueueArrival> {
        std::mem::take(&mut self.arrivals)
    }

    pub fn add_arrivals(&mut self, mut later: Vec<QueueArrival>) {
        later.splice(..0, self.arrivals.drain(..));
        self.arrivals = later;
    }

    /// Leaves out the arrivals for which `is_open` fails.
    pub fn retain_arrivals(&mut self, is_open: impl Fn(Ticket) -> bool) {
        self.arrivals.retain(|arrival| is_open(arrival.ticket));
    }

    pub fn cancel(&mut self, place: QueuePlace) {
        self.cancelled.push(place);
    }

    /// Notes a request that has been refused for memory before it could arrive.
    pub fn note_refusal(&mut self, entry: QueueEntry) {
        self.refused.push(entry);
    }

    pub fn end(&mut self, window: WindowPlace) {
        self.ended.push((window, false));
    }

    pub fn end_with(&mut self, window: WindowPlace, outcome: &Outcome) {
        use Refusal::{Overloaded, Unavailable, Unknown};
        self.ended.push((window, !matches!(outcome, Err(Overloaded(_) | Unavailable | Unknown))));
    }

    /// Whether the queue has yet to be told of something.
    pub fn has_news(&self) -> bool {
        !(self.arrivals.is_empty()
            && self.cancelled.is_empty()
            && self.refused.is_empty()
            && self.ended.is_empty())
    }

    /// Tells the queue what has happened, and takes the requests that are to begin in this turn.
    pub fn exchange(&mut self, now: Instant, context: &mut Context<'_>) -> QueueNews {
        let mut placed = Vec::with_capacity(self.arrivals.len());
        let pool_bytes = self.port.admission.requests.memory().limit();
        let short_queue = u64::from(cost::of_storing(pool_bytes / SHORT_QUEUE_DIVISOR));
        let mut state = self.port.state.lock();
        let QueueState { queue, doors, retry_after } = &mut *state;
        for (window, is_served) in self.ended.drain(..) {
            if is_served {
                queue.note_served(&window, now);
            }
            queue.end(window);
        }
        self.cancelled.drain(..).for_each(|place| _ = queue.cancel(place));
        self.refused.drain(..).for_each(|entry| queue.note_refusal(entry));
        for QueueArrival { ticket, entry, need } in self.arrivals.drain(..) {
            let admits = |priority| self.port.admission.requests.admits(entry.tenant, priority);
            let is_refused = match need {
                Need::Nothing | Need::Predecessor { .. } => false,
                _ if admits(AMPLE) => false,
                _ => match (need, queue.standing(&entry)) {
                    (_, LineStanding::BehindVacancy { by: STOCK_WINDOW.. }) => true,
                    (Need::NoVacancy, _) => false,
                    (Need::Memory, _) | (_, LineStanding::Awaited) => !admits(URGENT),
                    (_, LineStanding::Last | LineStanding::BehindVacancy { .. }) => true,
                },
            };
            let place = match need {
                _ if is_refused => {
                    queue.note_refusal(entry);
                    Err(NoPlace::QueueFull { retry_after_s: retry_after.refuse(entry.line) })
                }
                Need::Predecessor { expected } if !queue.has_predecessor_of(&entry) => {
                    // Otherwise the producer's later appends would fill the memory that the missing one needs.
                    if !admits(AMPLE) {
                        queue.note_refusal(QueueEntry { counter: Some(expected), ..entry });
                        queue.note_refusal(entry);
                    }
                    Err(NoPlace::NoPredecessor)
                }
                _ => Ok(queue.push(entry, (self.door, ticket), now)),
            };
            placed.push((ticket, place));
        }
        retry_after.advance(now);
        queue.advance(now);
        let mut others = Vec::new();
        // The door whose turn is full goes on from here in its next one.
        let mut full_door = (doors[self.door].cost >= self.port.cost_per_turn).then_some(self.door);
        while full_door.is_none()
            && let Some(begun) = queue.pop(now)
        {
            let (door, passed) = (begun.ticket.0, &mut doors[begun.ticket.0]);
            passed.cost = passed.cost.saturating_add(begun.cost);
            passed.begun.push(begun);
            retry_after.note_begun();
            others.extend(passed.door.take_if(|_| door != self.door));
            full_door = (passed.cost >= self.port.cost_per_turn).then_some(door);
        }
        let own = &mut doors[self.door];
        own.door.get_or_insert_with(|| context.waker().clone());
        own.cost = 0;
        let begun = std::mem::replace(&mut own.begun, std::mem::take(&mut self.spare));
        let deadline = queue.next_deadline();
        self.turns = self.turns.wrapping_add(1);
        (self.queue_len, self.last_asked) = (queue.len(), None);
        self.is_queue_short = queue.cost_of_small() < short_queue;
        self.port.admission.scheduler.note_door_queue(queue.has_due(), now);
        drop(state);
        others.into_iter().for_each(Waker::wake);
        self.wake_at(deadline, now, context);
        QueueNews { placed, begun, is_turn_full: full_door == Some(self.door) }
    }

    fn wake_at(&mut self, deadline: Option<Instant>, now: Instant, context: &mut Context<'_>) {
        if let Some(at) = deadline.filter(|at| self.alarm.as_ref().is_none_or(|(set, _)| at < set))
        {
            self.alarm = Some((at, self.port.admission.host.sleep(at - now)));
        }
        if self.alarm.take_if(|(_, sleep)| sleep.poll_unpin(context).is_ready()).is_some() {
            context.waker().wake_by_ref();
        }
    }
}

/// The number of requests that one connection has in the queue. Each of its requests has a share in it.
#[derive(Default)]
pub struct QueuedCount {
    count: Arc<AtomicU32>,
    is_counted: bool,
}

impl QueuedCount {
    pub(super) fn share(&self) -> Self {
        Self { count: self.count.clone(), is_counted: false }
    }

    /// Counts this request, and returns whether its connection is quiet.
    pub(super) fn enter(&mut self) -> bool {
        self.is_counted = true;
        self.count.fetch_add(1, Relaxed) < QUIET_BELOW
    }

    pub(super) fn leave(&mut self) {
        if std::mem::take(&mut self.is_counted) {
            self.count.fetch_sub(1, Relaxed);
        }
    }
}

impl Drop for QueuedCount {
    fn drop(&mut self) {
        self.leave();
    }
}

/// Names a request of one door to the queue and the relay, which may hold it for longer than the request lasts.
#[derive(Clone, Copy)]
pub(super) struct Ticket {
    pub index: u32,
    pub serial: u32,
}

impl From<Ticket> for u64 {
    fn from(Ticket { index, serial }: Ticket) -> Self {
        Self::from(serial) << 32 | Self::from(index)
    }
}

impl From<u64> for Ticket {
    fn from(number: u64) -> Self {
        Self { index: number as u32, serial: (number >> 32) as u32 }
    }
}
