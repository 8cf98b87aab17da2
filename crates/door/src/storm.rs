//! Ends a storm of retries, in which a tenant's clients cancel and repeat their requests faster than a door can decode them.
//!
//! A door usually reads all that comes. In a storm that reading would itself fall behind the clients' timeout, so that
//! every answer came too late, and the overload would feed itself. So the tenant's HTTP/2 connections then wait in a
//! line of their own:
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

use crate::timing::{CANCELLATIONS_WINDOW, REFUSE_BACKLOG_AFTER, STORM_OUTLASTS_ITS_SIGNS_BY};
use crate::values::ConnectionId;

/// A storm begins when a tenant's clients cancel this many requests in one window, and at least one in so many.
const FEWEST_CANCELLATIONS: u32 = 500;
const REQUESTS_PER_CANCELLATION: u32 = 4;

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
    stormy_until: Instant,
    /// Oldest first, each with the time at which it joined.
    line: VecDeque<(ConnectionId, Instant)>,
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
            weather.stormy_until = now + STORM_OUTLASTS_ITS_SIGNS_BY;
        } else if weather.cancellations == 0
            && now >= weather.stormy_until
            && weather.line.is_empty()
        {
            self.tenants.remove(&tenant);
        }
    }

    /// A refused request is not cancelled, but comes again all the same.
    pub fn note_refusal(&mut self, tenant: Tenant, now: Instant) {
        self.tenants.entry(tenant).or_default().stormy_until = now + STORM_OUTLASTS_ITS_SIGNS_BY;
    }

    pub fn has_storm(&self, tenant: Tenant, now: Instant) -> bool {
        self.tenants.get(&tenant).is_some_and(|it| now < it.stormy_until)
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
