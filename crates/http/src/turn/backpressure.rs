//! Holds a tenant's busy connections back while its part of the queue is nearly full.
//!
//! The door would otherwise go on reading, and the queue would have to refuse. That costs CPU, and a stock producer
//! drops its records at a 429. Quiet connections are still read, and so are all in a storm of retries.
//!
//! The connections are read again one by one, as room comes free. So the queue stays full, and can sort a producer's
//! appends that have waited in different sockets.

use std::collections::VecDeque;

use freshet_admission::Tenant;
use freshet_door::{Door, HeldConnection};

use super::port_queue::UNHINDERED;
use super::{QueuedCount, Request};

/// How many connections are read again in one turn, for room that has come free.
const RELEASED_PER_TURN: usize = 4;

/// The connections that one door holds back, oldest first.
#[derive(Default)]
pub(super) struct Backpressure(VecDeque<(Tenant, QueuedCount, HeldConnection)>);

impl Backpressure {
    /// Call it for a request of a busy connection that is joining the queue.
    pub fn apply(&mut self, door: &mut Door, request: &Request) {
        let tenant = request.envelope.requester.tenant;
        if !door.admission().requests.admits(tenant, UNHINDERED) {
            self.0.extend(
                door.hold_back(request.id).map(|held| (tenant, request.queued.share(), held)),
            );
        }
    }

    /// Reads connections again. One with nothing left in the queue needs no room, since others may hold that for ever.
    pub fn relieve(&mut self, door: &mut Door) {
        let (mut released, mut last) = (0, None);
        for _ in 0..self.0.len() {
            let (tenant, queued, held) = self.0.pop_front().expect("they have been counted");
            let standing = || {
                (
                    tenant,
                    door.admission().requests.admits(tenant, UNHINDERED),
                    door.has_storm(tenant),
                )
            };
            let (_, has_room, has_storm) = *last
                .insert(last.filter(|it: &(Tenant, _, _)| it.0 == tenant).unwrap_or_else(standing));
            if has_room && released < RELEASED_PER_TURN || has_storm || queued.is_zero() {
                released += 1;
                door.read_again(held);
            } else {
                self.0.push_back((tenant, queued, held));
            }
        }
    }
}
