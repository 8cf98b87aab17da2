//! Ends a storm of retries, in which a tenant's clients cancel and repeat their requests faster than a door can decode them.
//!
//! A door usually reads all that comes. In a storm that reading would itself fall behind the clients' timeout, so that
//! every answer came too late, and the overload would feed itself. So the tenant's HTTP/2 connections then wait in a
//! line of their own, unless they are [patient](ClientConduct::is_patient):
//!
//! - They are read only as fast as the application begins their requests, and the newest first. So what is decoded is
//!   answered in time.
//! - One that has been behind for [`REFUSE_BACKLOG_AFTER`] has all of its unread requests refused by one `GOAWAY`. That
//!   costs next to nothing for each, and tells the client that they have had no effect. Its open requests go on.
//!
//! Clients that wait cancel nothing, and so cause no storm.

use std::collections::{BTreeMap, VecDeque};

use freshet_admission::Tenant;
use freshet_host::Instant;

use crate::timing::{
    CANCELLATIONS_WINDOW, GIVING_UP_REMEMBERED_FOR, PATIENCE_SHOWN_AFTER, REFUSE_BACKLOG_AFTER,
    STORM_OUTLASTS_ITS_SIGNS_BY,
};
use crate::values::ConnectionId;

/// A storm begins when a tenant's clients cancel this many requests in one window, and at least one in so many.
const FEWEST_CANCELLATIONS: u32 = 500;
const REQUESTS_PER_CANCELLATION: u32 = 4;

/// A connection's client gives up if it cancels more than one request in so many, and so many more.
const REQUESTS_PER_EXCUSED_CANCELLATION: u32 = 16;
const EXCUSED_CANCELLATIONS: u32 = 3;

/// What one connection has shown of its client's patience.
pub(crate) struct ClientConduct {
    opened_at: Instant,
    has_promised: bool,
    /// The requests that would excuse the cancellations so far.
    owed_requests: u32,
    gives_up_until: Instant,
}

impl ClientConduct {
    pub fn new(opened_at: Instant) -> Self {
        Self {
            opened_at,
            has_promised: false,
            owed_requests: 0,
            gives_up_until: Instant::default(),
        }
    }

    /// Counts what one read has brought.
    pub fn count(&mut self, requests: u32, cancellations: u32, now: Instant) {
        let owed = cancellations.saturating_mul(REQUESTS_PER_EXCUSED_CANCELLATION);
        self.owed_requests = self.owed_requests.saturating_add(owed).saturating_sub(requests);
        if self.owed_requests > EXCUSED_CANCELLATIONS * REQUESTS_PER_EXCUSED_CANCELLATION {
            (self.owed_requests, self.gives_up_until) = (0, now + GIVING_UP_REMEMBERED_FOR);
        }
    }

    pub fn note_promise(&mut self) {
        self.has_promised = true;
    }

    /// Whether the client has not been giving up, and that says something. The clients that a storm refuses come back on
    /// new connections, which have cancelled nothing yet.
    pub fn is_patient(&self, storm_began: Instant, now: Instant) -> bool {
        now >= self.gives_up_until
            && (self.opened_at <= storm_began
                || self.has_promised
                || now - self.opened_at >= PATIENCE_SHOWN_AFTER)
    }
}

/// The tenants whose clients have lately cancelled requests.
#[derive(Default)]
pub(crate) struct Storms {
    tenants: BTreeMap<Tenant, Weather>,
    /// The tenants that have connections in their lines. They take turns.
    waiting: VecDeque<Tenant>,
}

#[derive(Default)]
struct Weather {
    window_began: Instant,
    requests: u32,
    cancellations: u32,
    stormy_since: Instant,
    stormy_until: Instant,
    /// Oldest first, each with the time at which it joined.
    line: VecDeque<(ConnectionId, Instant)>,
}

impl Weather {
    fn note_sign(&mut self, now: Instant) {
        if now >= self.stormy_until {
            self.stormy_since = now;
        }
        self.stormy_until = now + STORM_OUTLASTS_ITS_SIGNS_BY;
    }
}

impl Storms {
    /// Counts what one read has brought.
    pub fn count(&mut self, tenant: Tenant, requests: u32, cancellations: u32, now: Instant) {
        if cancellations == 0 && !self.tenants.contains_key(&tenant) {
            return;
        }
        let weather = self.tenants.entry(tenant).or_default();
        if now - weather.window_began >= CANCELLATIONS_WINDOW {
            (weather.window_began, weather.requests, weather.cancellations) = (now, 0, 0);
        }
        weather.requests += requests;
        weather.cancellations += cancellations;
        if weather.cancellations
            >= FEWEST_CANCELLATIONS.max(weather.requests / REQUESTS_PER_CANCELLATION)
        {
            weather.note_sign(now);
        } else if weather.cancellations == 0
            && now >= weather.stormy_until
            && weather.line.is_empty()
        {
            self.tenants.remove(&tenant);
        }
    }

    /// A refused request is not cancelled, but comes again all the same.
    pub fn note_refusal(&mut self, tenant: Tenant, now: Instant) {
        self.tenants.entry(tenant).or_default().note_sign(now);
    }

    /// When the tenant's storm began, if it has one.
    pub fn began(&self, tenant: Tenant, now: Instant) -> Option<Instant> {
        self.tenants.get(&tenant).filter(|it| now < it.stormy_until).map(|it| it.stormy_since)
    }

    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn push(&mut self, tenant: Tenant, connection: ConnectionId, now: Instant) {
        let line = &mut self.tenants.entry(tenant).or_default().line;
        if line.is_empty() {
            self.waiting.push_back(tenant);
        }
        line.push_back((connection, now));
    }

    /// A connection that has waited for too long.
    pub fn pop_overdue(&mut self, now: Instant) -> Option<ConnectionId> {
        let is_overdue = |&mut (_, since): &mut _| now - since >= REFUSE_BACKLOG_AFTER;
        (0..self.waiting.len()).find_map(|_| self.pop_in_turn(|line| line.pop_front_if(is_overdue)))
    }

    pub fn pop_newest(&mut self) -> Option<ConnectionId> {
        self.pop_in_turn(VecDeque::pop_back)
    }

    fn pop_in_turn(
        &mut self,
        pop: impl FnOnce(&mut VecDeque<(ConnectionId, Instant)>) -> Option<(ConnectionId, Instant)>,
    ) -> Option<ConnectionId> {
        let tenant = self.waiting.pop_front()?;
        let line = &mut self.tenants.get_mut(&tenant).expect("it has a line").line;
        let popped = pop(line);
        if !line.is_empty() {
            self.waiting.push_back(tenant);
        }
        popped.map(|(connection, _)| connection)
    }
}
