use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;

use super::*;

const LIMITS: QueueLimits = QueueLimits {
    window: 4,
    small_cost: 100,
    overdue_after: Duration::from_secs(8),
    keeps_place_for: Duration::from_secs(5),
    gathers_for: Duration::from_millis(20),
};
const WIDE: QueueLimits = QueueLimits { window: usize::MAX, ..LIMITS };

fn at(ms: u64) -> Instant {
    Instant(Duration::from_millis(ms))
}

fn entry(line: u64, counter: u64) -> QueueEntry {
    let tenant = Tenant::DEFAULT;
    QueueEntry { tenant, owner: 0, line, counter: Some(counter), is_quiet: false, cost: 25 }
}

/// The tickets of up to `count` requests that may begin. They stay in their windows.
fn take<T>(queue: &mut Queue<T>, count: usize, now: Instant) -> Vec<T> {
    queue.advance(now);
    std::iter::from_fn(|| queue.pop(now)).take(count).map(|begun| begun.ticket).collect()
}

#[test]
fn lines_are_served_oldest_first_and_each_by_its_counters() {
    let mut queue = Queue::new(WIDE);
    for (line, counter) in [(1, 2), (2, 7), (1, 0), (2, 6), (1, 1)] {
        queue.push(entry(line, counter), (line, counter), at(0));
    }
    assert_eq!(take(&mut queue, 9, at(0)), [(1, 0), (1, 1), (1, 2), (2, 6), (2, 7)]);
}

#[test]
fn a_line_that_never_runs_empty_does_not_keep_its_lane() {
    let mut queue = Queue::new(WIDE);
    queue.push(entry(1, 0), 1, at(0));
    queue.push(entry(1, 1), 1, at(0));
    queue.push(entry(2, 0), 2, at(0));
    let served = (2..5).flat_map(|counter| {
        let served = take(&mut queue, 1, at(0));
        queue.push(entry(1, counter), 1, at(0));
        served
    });
    assert_eq!(Vec::from_iter(served), [1, 1, 2]);
}

#[test]
fn a_retry_takes_the_place_of_its_cancelled_request_and_is_waited_for() {
    let mut queue = Queue::new(WIDE);
    let first = queue.push(entry(1, 0), "first", at(0));
    queue.push(entry(1, 1), "successor", at(0));
    (2..9).for_each(|line| _ = queue.push(entry(line, 0), "other", at(0)));
    assert_eq!(queue.cancel(first), Some("first"));
    assert_eq!(take(&mut queue, 2, at(3000)), ["other"; 2]);
    assert_eq!(queue.standing(&entry(1, 0)), LineStanding::Awaited);
    assert_eq!(queue.standing(&entry(1, 2)), LineStanding::BehindVacancy { by: 2 });
    queue.push(entry(1, 0), "retry", at(3500));
    assert_eq!(take(&mut queue, 3, at(3520)), ["retry", "successor", "other"]);
}

#[test]
fn a_producer_that_has_retried_at_another_node_does_not_wait_for_that_retry_here() {
    let mut queue = Queue::new(WIDE);
    let places = [(1, 0), (1, 1), (2, 0), (2, 1)]
        .map(|(line, counter)| queue.push(entry(line, counter), "cancelled", at(0)));
    places.into_iter().for_each(|place| _ = queue.cancel(place));
    assert!(take(&mut queue, 9, at(3000)).is_empty());
    queue.push(entry(1, 1), "the second of two retries", at(3500));
    queue.push(entry(2, 2), "a later append", at(3500));
    assert_eq!(take(&mut queue, 9, at(3520)), ["a later append"]);
}

#[test]
fn a_line_waits_only_so_long_for_a_refused_request() {
    let mut queue = Queue::new(WIDE);
    queue.note_refusal(entry(1, 0));
    queue.push(entry(1, 1), (), at(0));
    assert_eq!(take(&mut queue, 1, at(10)), []);
    assert_eq!(queue.next_deadline(), Some(at(5010)));
    assert_eq!(take(&mut queue, 1, at(5010)), [()]);
}

#[test]
fn a_line_waits_for_each_of_its_refused_requests_in_whatever_order_they_come_back() {
    let mut queue = Queue::new(WIDE);
    (0..4).for_each(|counter| queue.note_refusal(entry(1, counter)));
    let mut come_back = |counter, ms| {
        queue.push(entry(1, counter), counter, at(ms));
        take(&mut queue, 9, at(ms + 100))
    };
    assert!(come_back(3, 0).is_empty());
    assert_eq!(come_back(0, 100), [0]);
    assert!(come_back(2, 200).is_empty());
    assert_eq!(come_back(1, 300), [1, 2, 3]);
    assert_eq!(come_back(5, 400), [5]);
}

#[test]
fn a_full_window_holds_up_no_other_owner_or_tenant_and_no_request_for_ever() {
    let mut queue = Queue::new(LIMITS);
    (0..6).for_each(|line| _ = queue.push(entry(line, 0), "paused", at(0)));
    assert_eq!(take(&mut queue, 9, at(0)), ["paused"; 4]);
    queue.push(QueueEntry { owner: 1, ..entry(10, 0) }, "owner", at(1));
    queue.push(QueueEntry { tenant: Tenant::from_hash(1), ..entry(11, 0) }, "tenant", at(1));
    assert_eq!(take(&mut queue, 9, at(1)), ["owner", "tenant"]);
    assert_eq!(queue.next_deadline(), Some(at(8000)));
    assert_eq!(take(&mut queue, 9, at(8000)), ["paused"; 2]);
}

#[test]
fn a_request_behind_a_full_window_is_overdue_only_if_its_owner_serves_nothing() {
    let mut queue = Queue::new(QueueLimits { window: 1, ..LIMITS });
    (0..3).for_each(|line| _ = queue.push(entry(line, 0), line, at(0)));
    let first = queue.pop(at(0)).unwrap().window;
    queue.note_served(&first, at(7000));
    queue.end(first);
    assert_eq!(take(&mut queue, 2, at(7000)), [1]);
    assert!(take(&mut queue, 1, at(14_999)).is_empty());
    queue.advance(at(15_000));
    assert_eq!(queue.pop(at(15_000)).unwrap().stalled_since, Some(at(7000)));
}

#[test]
fn tenants_get_equal_costs_and_a_quiet_client_passes_its_tenants_flood() {
    let mut queue = Queue::new(WIDE);
    for line in 0..2000 {
        queue.push(entry(line, 0), ("cheap", 25), at(0));
        let dear = QueueEntry { tenant: Tenant::from_hash(1), cost: 1000, ..entry(line + 2000, 0) };
        queue.push(dear, ("dear", 1000), at(0));
    }
    let served = take(&mut queue, 1000, at(0));
    let cost_of = |name| served.iter().filter(|it| it.0 == name).map(|it| it.1).sum::<u32>();
    assert!(cost_of("cheap").abs_diff(cost_of("dear")) <= 1300);
    queue.push(QueueEntry { is_quiet: true, ..entry(9000, 0) }, ("quiet", 25), at(0));
    assert!(take(&mut queue, 3, at(0)).contains(&("quiet", 25)));
}

#[test]
fn most_requests_begin_in_time_although_their_clients_give_up_and_retry_elsewhere() {
    let (mut queue, mut places, mut in_time) = (Queue::new(WIDE), VecDeque::new(), 0);
    // Three requests arrive for each that begins, and each client leaves after three seconds.
    for ms in 0..20_000 {
        places.extend((0..3).map(|it| (ms, queue.push(entry(3 * ms + it, 0), ms, at(ms)))));
        while let Some((_, place)) = places.pop_front_if(|(sent, _)| *sent + 3000 <= ms) {
            queue.cancel(place);
        }
        let begun = take(&mut queue, 1, at(ms));
        in_time += begun.iter().filter(|&&sent| ms >= 10_000 && ms - sent < 2500).count();
    }
    assert!(in_time > 8000, "only {in_time} of 10,000 could be answered in time");
}

#[derive(Clone, Debug)]
enum Step {
    Push(QueueEntry),
    Refuse(QueueEntry),
    Cancel(prop::sample::Index),
    Pop,
    End(prop::sample::Index),
    Wait(u64),
}

fn step() -> impl Strategy<Value = Step> {
    let entry = (0..12u64, 0..6u64, any::<bool>(), 1..600u32).prop_map(
        |(line, counter, is_quiet, cost)| {
            let (tenant, counter) =
                (Tenant::from_hash(line % 2), (line % 4 != 0).then_some(counter));
            QueueEntry { tenant, owner: line % 3, line, counter, is_quiet, cost }
        },
    );
    prop_oneof![
        8 => entry.clone().prop_map(Step::Push),
        1 => entry.prop_map(Step::Refuse),
        2 => any::<prop::sample::Index>().prop_map(Step::Cancel),
        7 => Just(Step::Pop),
        3 => any::<prop::sample::Index>().prop_map(Step::End),
        1 => (0..3000u64).prop_map(Step::Wait),
    ]
}

/// A queue beside a plain account of what has been done to it.
struct Checked {
    queue: Queue<usize>,
    now: Instant,
    places: Vec<QueuePlace>,
    /// By ticket.
    waiting: BTreeMap<usize, (QueueEntry, Instant)>,
    running: Vec<(QueueEntry, WindowPlace)>,
    /// The lines that have ever had a cancellation or a refusal.
    disturbed: BTreeSet<u64>,
}

impl Checked {
    fn in_window_of(&self, entry: &QueueEntry) -> usize {
        let is_beside = |it: &QueueEntry| (it.tenant, it.owner) == (entry.tenant, entry.owner);
        self.running.iter().filter(|it| is_beside(&it.0)).count()
    }

    fn pop(&mut self) -> bool {
        self.queue.advance(self.now);
        let Some(begun) = self.queue.pop(self.now) else {
            for (entry, _) in self.waiting.values() {
                let has_reason = self.disturbed.contains(&entry.line)
                    || self.in_window_of(entry) >= LIMITS.window;
                assert!(has_reason, "{entry:?} could have begun");
            }
            assert!(self.waiting.is_empty() || self.queue.next_deadline().is_some());
            return false;
        };
        let (entry, arrived) = self.waiting.remove(&begun.ticket).expect("it begins only once");
        let mut rest = self.waiting.iter().filter(|(_, it)| it.0.line == entry.line);
        assert!(rest.all(|(&ticket, it)| (it.0.counter, ticket) > (entry.counter, begun.ticket)));
        let is_overdue = self.now - arrived >= LIMITS.overdue_after;
        assert!(self.in_window_of(&entry) < LIMITS.window || is_overdue);
        self.running.push((entry, begun.window));
        true
    }

    fn take(&mut self, step: Step) {
        match step {
            Step::Push(entry) => {
                self.waiting.insert(self.places.len(), (entry, self.now));
                self.places.push(self.queue.push(entry, self.places.len(), self.now));
            }
            Step::Refuse(entry) => {
                self.disturbed.extend(entry.counter.map(|_| entry.line));
                self.queue.note_refusal(entry);
            }
            Step::Cancel(index) if !self.places.is_empty() => {
                let ticket = index.index(self.places.len());
                let waited = self.waiting.remove(&ticket);
                assert_eq!(self.queue.cancel(self.places[ticket]), waited.map(|_| ticket));
                self.disturbed.extend(waited.and_then(|(it, _)| it.counter.map(|_| it.line)));
            }
            Step::End(index) if !self.running.is_empty() => {
                self.queue.end(self.running.swap_remove(index.index(self.running.len())).1);
            }
            Step::Pop => _ = self.pop(),
            Step::Wait(ms) => self.now = self.now + Duration::from_millis(ms),
            Step::Cancel(_) | Step::End(_) => {}
        }
        assert_eq!(self.queue.len(), self.waiting.len());
        let in_lanes = self.queue.lanes.iter().map(|(_, lane)| lane.waiting);
        assert_eq!(in_lanes.sum::<usize>(), self.waiting.len());
        let open = self.waiting.values().map(|it| it.0).chain(self.running.iter().map(|it| it.0));
        let small = open.map(|it| it.cost).filter(|&cost| cost <= LIMITS.small_cost);
        assert_eq!(self.queue.cost_of_small(), small.map(u64::from).sum::<u64>());
        let vacant = self.queue.lines.iter().filter(|(_, line)| line.is_empty());
        assert_eq!(self.queue.vacant_lines, vacant.count());
    }
}

proptest! {
    #[test]
    fn every_request_begins_once_in_its_order_and_its_window_and_nothing_stays_behind(
        steps in prop::collection::vec(step(), 0..300),
    ) {
        let mut checked = Checked {
            queue: Queue::new(LIMITS),
            now: at(0),
            places: Vec::new(),
            waiting: BTreeMap::new(),
            running: Vec::new(),
            disturbed: BTreeSet::new(),
        };
        steps.into_iter().for_each(|step| checked.take(step));
        // No owner answers any more, so only the deadlines can empty the queue.
        loop {
            while checked.pop() {}
            let Some(deadline) = checked.queue.next_deadline() else { break };
            prop_assert!(deadline > checked.now);
            checked.now = deadline;
        }
        prop_assert!(checked.waiting.is_empty());
        let Checked { mut queue, running, .. } = checked;
        running.into_iter().for_each(|(_, window)| queue.end(window));
        prop_assert!(queue.lines.is_empty() && queue.line_ids.is_empty());
        prop_assert!(queue.lanes.is_empty() && queue.lane_ids.is_empty() && queue.tenants.is_empty());
    }
}
