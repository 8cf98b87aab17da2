//! The requests of one producer, in the order of their counters.

use std::collections::VecDeque;

use freshet_host::Instant;

/// The most buffers that are kept for later lines, and the most requests that such a buffer has room for.
const MAX_SPARE_BUFFERS: usize = 1024;
const MAX_SPARE_CAPACITY: usize = 8;

pub(super) struct Waiting<T> {
    pub ticket: T,
    pub counter: u64,
    /// Orders the requests of equal counters by their arrival.
    pub serial: u64,
    pub cost: u32,
    pub arrived: Instant,
}

pub(super) struct Line<T> {
    pub key: u64,
    pub lane: u32,
    /// The index of its list in the lane.
    pub kind: usize,
    /// Set while the line is in no list of its lane, and waits for a retry.
    pub passed_until: Option<Instant>,
    requests: VecDeque<Waiting<T>>,
    has_counters: bool,
    /// The lowest and the highest counter that have been cancelled or refused, and have not come again. All between
    /// them that are not here count as missing too.
    vacancy: Option<(u64, u64)>,
    /// Whether a request of this line has been refused. Its client has then sent the next ones without knowing.
    pub has_refusal: bool,
    /// How many more requests begin in the present turn. A turn is for those that were there when it began, so that
    /// a line which never runs empty cannot keep its lane for ever.
    turn_left: usize,
}

impl<T> Line<T> {
    pub fn new(
        key: u64,
        lane: u32,
        kind: usize,
        has_counters: bool,
        requests: VecDeque<Waiting<T>>,
    ) -> Self {
        Self {
            key,
            lane,
            kind,
            passed_until: None,
            requests,
            has_counters,
            vacancy: None,
            has_refusal: false,
            turn_left: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn has_vacancy(&self) -> bool {
        self.vacancy.is_some()
    }

    pub fn standing_of(&self, counter: u64) -> LineStanding {
        if let Some((lowest, _)) = self.vacancy.filter(|&(lowest, _)| lowest < counter) {
            LineStanding::BehindVacancy { by: counter - lowest }
        } else if self.requests.back().is_some_and(|last| last.counter > counter) {
            LineStanding::Awaited
        } else {
            LineStanding::Last
        }
    }

    pub fn has_any_before(&self, counter: u64) -> bool {
        self.requests.front().is_some_and(|first| first.counter < counter)
    }

    pub fn insert(&mut self, request: Waiting<T>) {
        if self.requests.capacity() == 0 {
            self.requests.reserve_exact(1);
        }
        let index = self.requests.partition_point(|it| it.counter <= request.counter);
        let counter = request.counter;
        if self.requests.is_empty() && !self.has_refusal {
            // Its client has cancelled all that it had here, and has gone on since. So another node has had the retries.
            self.vacancy.take_if(|&mut (_, highest)| highest < counter);
        }
        self.requests.insert(index, request);
        if let Some((_, highest)) = self.vacancy.filter(|&(lowest, _)| lowest == counter) {
            let mut filled = counter;
            for later in self.requests.range(index..) {
                if later.counter - filled > 1 {
                    break;
                }
                filled = later.counter;
            }
            self.vacancy = (filled < highest).then(|| (filled + 1, highest));
        }
    }

    pub fn remove(&mut self, counter: u64, serial: u64) -> Option<Waiting<T>> {
        let index =
            self.requests.binary_search_by_key(&(counter, serial), |it| (it.counter, it.serial));
        self.requests.remove(index.ok()?)
    }

    /// Does nothing if the retry is here already, having overtaken the cancellation on another connection.
    pub fn leave_vacancy(&mut self, counter: u64) {
        let has_retry = self.requests.binary_search_by_key(&counter, |it| it.counter).is_ok();
        if self.has_counters && !has_retry {
            let (lowest, highest) = self.vacancy.unwrap_or((counter, counter));
            self.vacancy = Some((lowest.min(counter), highest.max(counter)));
        }
    }

    pub fn give_up_vacancy(&mut self) {
        self.vacancy = None;
    }

    pub fn pass(&mut self, until: Instant) {
        (self.passed_until, self.turn_left) = (Some(until), 0);
    }

    /// The first request, unless it is behind the vacancy.
    pub fn next(&self) -> Option<&Waiting<T>> {
        self.requests
            .front()
            .filter(|it| self.vacancy.is_none_or(|(lowest, _)| it.counter < lowest))
    }

    /// Takes [`Self::next`], and says whether that ends the line's turn.
    pub fn take_next(&mut self) -> (Waiting<T>, bool) {
        if self.turn_left == 0 {
            self.turn_left = self.requests.len();
        }
        self.turn_left -= 1;
        (self.requests.pop_front().expect("the line has a next request"), self.turn_left == 0)
    }

    pub fn recycle_into(self, spare: &mut Vec<VecDeque<Waiting<T>>>) {
        if spare.len() < MAX_SPARE_BUFFERS && self.requests.capacity() <= MAX_SPARE_CAPACITY {
            spare.push(self.requests);
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LineStanding {
    /// It could not begin before the retry of an earlier request has come, whose counter is lower `by` so much.
    BehindVacancy {
        by: u64,
    },
    /// Later requests of its producer hold their memory until it has come.
    Awaited,
    Last,
}
