//! The one queue, in which a decoded request waits until it may begin. It is a data structure without I/O, clocks or locks.
//!
//! The door always reads, so it sees every request's arrival and its cancellation. What it cannot begin at once waits here:
//!
//! | Level | Holds | Order |
//! |---|---|---|
//! | Tenant | A lane for each owner | Tenants take turns, each for an equal [cost](QueueEntry::cost). |
//! | Lane | Lines, and the *window* of requests that have begun and not ended | A tenant's lanes take turns. A lane whose window is full is passed, so a paused owner holds up no other. |
//! | Line | One producer's requests | Lines are served oldest first, and a line's requests by their counters. |
//!
//! A lane keeps the lines of [quiet clients](QueueEntry::is_quiet) apart from the others, and serves both kinds in turn. So
//! a client that sends little passes its own tenant's flood.
//!
//! A producer's request that is cancelled or refused leaves a *vacancy* in its line. The line keeps its place, and the
//! requests behind the vacancy wait for the retry. Otherwise, once the queue is longer than its clients' timeout, every
//! request would be cancelled before its turn, and every later request of that producer would begin in vain.
//!
//! A retry may go to another node, or have no producer. So while a lane's clients are giving up, most of its turns go to
//! its *newest* lines. The oldest requests would be answered just after their clients had left.

mod line;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::HashMap;
use freshet_admission::Tenant;
use freshet_host::Instant;
use slab::Slab;

pub use self::line::LineStanding;
use self::line::{Line, Waiting};

/// The cost that a tenant may begin in one turn, before the next tenant does.
const TENANT_QUANTUM: i64 = 256;
/// For how many turns of its lines a cancellation makes a lane favour the newest, and the most that it saves up.
const HASTY_TURNS_PER_CANCELLATION: u32 = 8;
const MAX_HASTY_TURNS: u32 = 1 << 14;
/// One in so many of those turns still goes to the oldest line, so that clients that wait are served too.
const OLDEST_EVERY: u32 = 8;
/// The most lines that hold nothing but a vacancy. No pool is charged for them, and each takes about 150 bytes.
const MAX_VACANT_LINES: usize = 1 << 18;

#[derive(Clone, Copy, Debug)]
pub struct QueueLimits {
    /// How many requests of one tenant may have begun at one owner, and not have ended.
    pub window: usize,
    /// The highest cost of a request that counts as [small](Queue::cost_of_small).
    pub small_cost: u32,
    /// After waiting so long for an owner that serves nothing, a request begins despite the full window, so that it gets
    /// the relay's refusal in time.
    pub overdue_after: Duration,
    /// For how long after its turn has come a line waits for the retry that fills its vacancy.
    pub keeps_place_for: Duration,
    /// How long a line waits after that retry has come, for the retries that were sent with it.
    pub gathers_for: Duration,
}

/// What the queue must know of a request.
#[derive(Clone, Copy, Debug)]
pub struct QueueEntry {
    pub tenant: Tenant,
    /// Names the stream's owner. A line stays in the lane of its first request, even if its stream moves.
    pub owner: u64,
    /// A keyed hash that names the line. It must cover the tenant.
    pub line: u64,
    /// The producer's counter. Requests without one keep the order of their arrival, and leave no vacancy.
    pub counter: Option<u64>,
    /// Whether the request's connection has few others in the queue.
    pub is_quiet: bool,
    /// An estimate of its [CPU time](freshet_admission::cost).
    pub cost: u32,
}

/// Where a request waits. It is harmless once the request has left.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct QueuePlace {
    line: u32,
    counter: u64,
    serial: u64,
}

/// A place in a window. It must be given to [`Queue::end`].
#[derive(Debug)]
#[must_use]
pub struct WindowPlace {
    lane: u32,
    cost: u32,
}

/// A request whose turn has come.
#[derive(Debug)]
pub struct Begun<T> {
    pub ticket: T,
    pub cost: u32,
    /// Since when it has waited for an owner that has served nothing. `None` if the window has had room all the while.
    /// The rest of its wait was for CPU, here or at the owner.
    pub stalled_since: Option<Instant>,
    pub window: WindowPlace,
}

/// `T` is a ticket by which the caller finds a request.
pub struct Queue<T> {
    limits: QueueLimits,
    tenants: HashMap<Tenant, TenantTurns>,
    /// The keys of `tenants`, in the order of their turns.
    rota: VecDeque<Tenant>,
    lanes: Slab<OwnerLane>,
    lane_ids: HashMap<(Tenant, u64), u32>,
    /// The lanes whose state is [`LaneState::Full`].
    full_lanes: Vec<u32>,
    lines: Slab<Line<T>>,
    line_ids: HashMap<u64, u32>,
    /// The lines whose turn has come in vain, each with the end of its wait.
    passed: VecDeque<(Instant, u32)>,
    /// The passed lines whose retry has come, each with the time at which it goes to the front of its lane.
    returned: VecDeque<(Instant, u32)>,
    /// Buffers of lines that have ended, so that a request which begins at once allocates nothing.
    spare: Vec<VecDeque<Waiting<T>>>,
    waiting: usize,
    cost_of_small: u64,
    vacant_lines: usize,
    next_serial: u64,
}

/// A tenant that has a lane to serve.
struct TenantTurns {
    /// The cost that it may still begin. A dear request leaves a debt.
    credit: i64,
    lanes: VecDeque<u32>,
}

struct OwnerLane {
    tenant: Tenant,
    owner: u64,
    /// The lines of quiet clients, and those of the others. Each is in the order of their turns.
    lines: [VecDeque<u32>; 2],
    /// The index in `lines` that is served next.
    next_kind: usize,
    /// Also counts the lines that are passed or have returned.
    line_count: usize,
    waiting: usize,
    in_window: usize,
    /// The number of turns for which the newest lines are favoured.
    hasty_turns: u32,
    turns: u32,
    /// When a request last found the window full.
    full_at: Option<Instant>,
    /// When the owner last served a request.
    served_at: Instant,
    state: LaneState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum LaneState {
    /// It has no line to serve.
    Idle,
    /// It is among its tenant's [`TenantTurns::lanes`].
    Due,
    /// Its next request waits for room in the window, or until it is overdue at this time.
    Full(Instant),
}

impl QueueLimits {
    fn if_small(self, cost: u32) -> u64 {
        if cost <= self.small_cost { cost.into() } else { 0 }
    }
}

impl OwnerLane {
    /// Puts the line that is served next at the front, in place of the one whose turn is over.
    fn end_turn(&mut self, kind: usize, is_empty: bool) {
        let lines = &mut self.lines[kind];
        let served = lines.pop_front().expect("the line at the front has had the turn");
        self.hasty_turns = self.hasty_turns.saturating_sub(1);
        self.turns = self.turns.wrapping_add(1);
        if self.hasty_turns > 0 && !self.turns.is_multiple_of(OLDEST_EVERY) && !lines.is_empty() {
            lines.rotate_right(1);
        }
        // An empty line is dropped or passed when it is next looked at.
        if is_empty { lines.push_front(served) } else { lines.push_back(served) }
    }
}

impl<T> Queue<T> {
    pub fn new(limits: QueueLimits) -> Self {
        Self {
            limits,
            tenants: HashMap::default(),
            rota: VecDeque::new(),
            lanes: Slab::new(),
            lane_ids: HashMap::default(),
            full_lanes: Vec::new(),
            lines: Slab::new(),
            line_ids: HashMap::default(),
            passed: VecDeque::new(),
            returned: VecDeque::new(),
            spare: Vec::new(),
            waiting: 0,
            cost_of_small: 0,
            vacant_lines: 0,
            next_serial: 0,
        }
    }

    /// The number of requests that wait.
    pub fn len(&self) -> usize {
        self.waiting
    }

    /// The number of the tenant's requests that wait for CPU, and not for room in a window.
    pub fn len_of_due(&self, tenant: Tenant) -> usize {
        let lanes = self.tenants.get(&tenant).into_iter().flat_map(|turns| &turns.lanes);
        lanes.map(|&id| self.lanes[id as usize].waiting).sum()
    }

    /// The sum of the costs of the small requests that wait, or have begun and not ended.
    pub fn cost_of_small(&self) -> u64 {
        self.cost_of_small
    }

    pub fn is_empty(&self) -> bool {
        self.waiting == 0
    }

    /// Adds a request that has arrived `now`.
    pub fn push(&mut self, entry: QueueEntry, ticket: T, now: Instant) -> QueuePlace {
        let id = self.line_for(entry);
        let (counter, serial) = (entry.counter.unwrap_or(0), self.next_serial);
        let line = &mut self.lines[id as usize];
        self.vacant_lines -= usize::from(line.is_empty());
        line.insert(Waiting { ticket, counter, serial, cost: entry.cost, arrived: now });
        if line.passed_until.is_some() && line.next().is_some() {
            line.passed_until = None;
            self.returned.push_back((now + self.limits.gathers_for, id));
        }
        self.lanes[line.lane as usize].waiting += 1;
        self.next_serial += 1;
        self.waiting += 1;
        self.cost_of_small += self.limits.if_small(entry.cost);
        QueuePlace { line: id, counter, serial }
    }

    /// Removes a request whose client has given up, and keeps its place for the retry. Gives `None` if it has begun.
    pub fn cancel(&mut self, place: QueuePlace) -> Option<T> {
        let line = self.lines.get_mut(place.line as usize)?;
        let Waiting { ticket, cost, .. } = line.remove(place.counter, place.serial)?;
        self.waiting -= 1;
        self.cost_of_small -= self.limits.if_small(cost);
        let lane = &mut self.lanes[line.lane as usize];
        lane.waiting -= 1;
        lane.hasty_turns = (lane.hasty_turns + HASTY_TURNS_PER_CANCELLATION).min(MAX_HASTY_TURNS);
        self.vacant_lines += usize::from(line.is_empty());
        if self.vacant_lines <= MAX_VACANT_LINES {
            line.leave_vacancy(place.counter);
        }
        Some(ticket)
    }

    /// Keeps a place for the retry of a request that has been refused, and was never in the queue.
    pub fn note_refusal(&mut self, entry: QueueEntry) {
        if let Some(counter) = entry.counter.filter(|_| self.vacant_lines < MAX_VACANT_LINES) {
            let id = self.line_for(entry);
            let line = &mut self.lines[id as usize];
            line.has_refusal = true;
            line.leave_vacancy(counter);
        }
    }

    /// How the request would stand in its line, which tells whether it is worth scarce memory.
    pub fn standing(&self, entry: &QueueEntry) -> LineStanding {
        let line = self.line_ids.get(&entry.line).map(|&id| &self.lines[id as usize]);
        line.zip(entry.counter)
            .map_or(LineStanding::Last, |(line, counter)| line.standing_of(counter))
    }

    /// Whether an earlier request of the same producer waits here.
    pub fn has_predecessor_of(&self, entry: &QueueEntry) -> bool {
        let line = self.line_ids.get(&entry.line).map(|&id| &self.lines[id as usize]);
        line.zip(entry.counter).is_some_and(|(line, counter)| line.has_any_before(counter))
    }

    /// Takes the next request that may begin. Call [`Self::advance`] first.
    pub fn pop(&mut self, now: Instant) -> Option<Begun<T>> {
        loop {
            let &tenant = self.rota.front()?;
            let turns = self.tenants.get_mut(&tenant).expect("the rota lists the tenants");
            let Some(&lane) = turns.lanes.front() else {
                self.tenants.remove(&tenant);
                self.rota.pop_front();
                continue;
            };
            if turns.credit <= 0 {
                turns.credit = if self.rota.len() == 1 { 0 } else { turns.credit } + TENANT_QUANTUM;
                self.rota.rotate_left(1);
                continue;
            }
            let begun = self.pop_from(lane, now);
            let turns = self.tenants.get_mut(&tenant).expect("the rota lists the tenants");
            let Some(begun) = begun else {
                turns.lanes.pop_front();
                self.drop_lane_if_unused(lane);
                continue;
            };
            turns.lanes.rotate_left(1);
            turns.credit -= i64::from(begun.cost);
            return Some(begun);
        }
    }

    /// Notes that the owner has dealt with a request, so that those behind a full window only wait for their turn.
    pub fn note_served(&mut self, window: &WindowPlace, now: Instant) {
        self.lanes[window.lane as usize].served_at = now;
    }

    /// Notes that a request which had begun is over.
    pub fn end(&mut self, WindowPlace { lane: id, cost }: WindowPlace) {
        self.cost_of_small -= self.limits.if_small(cost);
        let lane = &mut self.lanes[id as usize];
        lane.in_window -= 1;
        match lane.state {
            LaneState::Full(_) if lane.in_window < self.limits.window => self.make_due(id),
            LaneState::Full(_) | LaneState::Due => {}
            LaneState::Idle => self.drop_lane_if_unused(id),
        }
    }

    /// Ends the waits that are over by `now`.
    pub fn advance(&mut self, now: Instant) {
        while let Some((until, id)) = self.passed.pop_front_if(|(until, _)| *until <= now) {
            // The line may have returned since, and its number may be another's by now.
            if let Some(line) = self.lines.get_mut(id as usize)
                && line.passed_until.take_if(|own| *own == until).is_some()
            {
                line.give_up_vacancy();
                self.move_to_front(id);
            }
        }
        while let Some((_, id)) = self.returned.pop_front_if(|(at, _)| *at <= now) {
            self.move_to_front(id);
        }
        while let Some(&id) = self.full_lanes.iter().find(|&&id| self.overdue_at(id) <= now) {
            self.make_due(id);
        }
    }

    /// Whether [`Self::pop`] may have a request to give.
    pub fn has_due(&self) -> bool {
        !self.rota.is_empty()
    }

    /// When [`Self::advance`] next has something to do.
    pub fn next_deadline(&self) -> Option<Instant> {
        let of_lines = [self.passed.front(), self.returned.front()].into_iter().flatten();
        let of_lanes = self.full_lanes.iter().map(|&id| self.overdue_at(id));
        of_lines.map(|&(at, _)| at).chain(of_lanes).min()
    }

    fn overdue_at(&self, full_lane: u32) -> Instant {
        match self.lanes[full_lane as usize].state {
            LaneState::Full(at) => at,
            LaneState::Idle | LaneState::Due => unreachable!("only full lanes are listed as such"),
        }
    }

    /// The request's line. A new one is empty, and last in its lane.
    fn line_for(
        &mut self,
        QueueEntry { tenant, owner, line, counter, is_quiet, .. }: QueueEntry,
    ) -> u32 {
        if let Some(&id) = self.line_ids.get(&line) {
            return id;
        }
        let lane_id = *self.lane_ids.entry((tenant, owner)).or_insert_with(|| {
            self.lanes.insert(OwnerLane {
                tenant,
                owner,
                lines: Default::default(),
                next_kind: 0,
                line_count: 0,
                waiting: 0,
                in_window: 0,
                hasty_turns: 0,
                turns: 0,
                full_at: None,
                served_at: Instant::default(),
                state: LaneState::Idle,
            }) as u32
        });
        let (kind, buffer) = (usize::from(!is_quiet), self.spare.pop().unwrap_or_default());
        let id =
            self.lines.insert(Line::new(line, lane_id, kind, counter.is_some(), buffer)) as u32;
        self.line_ids.insert(line, id);
        self.vacant_lines += 1;
        let lane = &mut self.lanes[lane_id as usize];
        lane.line_count += 1;
        lane.lines[kind].push_back(id);
        if lane.state == LaneState::Idle {
            self.make_due(lane_id);
        }
        id
    }

    /// Gives a line that was passed the next turn in its lane.
    fn move_to_front(&mut self, id: u32) {
        let &Line { lane, kind, .. } = &self.lines[id as usize];
        self.lanes[lane as usize].lines[kind].push_front(id);
        self.make_due(lane);
    }

    fn make_due(&mut self, id: u32) {
        let lane = &mut self.lanes[id as usize];
        match std::mem::replace(&mut lane.state, LaneState::Due) {
            LaneState::Due => return,
            LaneState::Full(_) => self.full_lanes.retain(|&full| full != id),
            LaneState::Idle => {}
        }
        let turns = self.tenants.entry(lane.tenant).or_insert_with(|| {
            self.rota.push_back(lane.tenant);
            TenantTurns { credit: TENANT_QUANTUM, lanes: VecDeque::new() }
        });
        turns.lanes.push_back(id);
    }

    /// Takes the lane's next request. If none may begin, the lane is no longer due.
    fn pop_from(&mut self, lane_id: u32, now: Instant) -> Option<Begun<T>> {
        let first_kind = self.lanes[lane_id as usize].next_kind;
        let mut overdue_at = None;
        for kind in [first_kind, 1 - first_kind] {
            let Some((line_id, arrived)) = self.front_line(lane_id, kind, now) else { continue };
            let (lane, line) =
                (&mut self.lanes[lane_id as usize], &mut self.lines[line_id as usize]);
            if lane.in_window >= self.limits.window {
                lane.full_at = Some(now);
                let own = arrived.max(lane.served_at) + self.limits.overdue_after;
                if now < own {
                    overdue_at = Some(own.min(overdue_at.unwrap_or(own)));
                    continue;
                }
            }
            let (Waiting { ticket, cost, .. }, is_turn_over) = line.take_next();
            if is_turn_over || line.is_empty() {
                lane.end_turn(kind, line.is_empty());
            }
            self.vacant_lines += usize::from(line.is_empty());
            self.waiting -= 1;
            lane.waiting -= 1;
            (lane.next_kind, lane.in_window) = (1 - kind, lane.in_window + 1);
            let stalled_since =
                (lane.full_at >= Some(arrived)).then(|| arrived.max(lane.served_at));
            return Some(Begun {
                ticket,
                cost,
                stalled_since,
                window: WindowPlace { lane: lane_id, cost },
            });
        }
        self.lanes[lane_id as usize].state = overdue_at.map_or(LaneState::Idle, LaneState::Full);
        self.full_lanes.extend(overdue_at.map(|_| lane_id));
        None
    }

    /// The first line of this kind that has a request to begin, and when that request arrived. The lines before it
    /// are passed if they have a vacancy, and dropped if not.
    fn front_line(&mut self, lane_id: u32, kind: usize, now: Instant) -> Option<(u32, Instant)> {
        let lane = &mut self.lanes[lane_id as usize];
        loop {
            let &id = lane.lines[kind].front()?;
            let line = &mut self.lines[id as usize];
            if let Some(next) = line.next() {
                return Some((id, next.arrived));
            }
            lane.lines[kind].pop_front();
            if line.has_vacancy() {
                let until = now + self.limits.keeps_place_for;
                line.pass(until);
                self.passed.push_back((until, id));
            } else {
                let line = self.lines.remove(id as usize);
                self.line_ids.remove(&line.key);
                line.recycle_into(&mut self.spare);
                lane.line_count -= 1;
                self.vacant_lines -= 1;
            }
        }
    }

    fn drop_lane_if_unused(&mut self, id: u32) {
        let OwnerLane { tenant, owner, line_count, in_window, state, .. } = self.lanes[id as usize];
        if state == LaneState::Idle && line_count == 0 && in_window == 0 {
            self.lanes.remove(id as usize);
            self.lane_ids.remove(&(tenant, owner));
        }
    }
}
