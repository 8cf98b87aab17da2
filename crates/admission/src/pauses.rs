//! The pauses with which an overloaded node has whole producers wait in their clients, in turn.
//!
//! A long overload shuffles the appends that a producer has in flight: one is refused and comes back behind its
//! successors, or the node runs out of memory in which to keep their order. Nearly all are then refused for a gap,
//! and come back just as shuffled. Only the client has the memory to sort them, and only if it stops sending.
//! Clients that give up need long pauses too, since refusing a large backlog every few seconds takes all of the CPU.
//!
//! So once an overload has outlasted a burst, its tenant gets a *horizon*, and each refused producer a random time
//! within that. The horizon covers the present queue, and then as long as the overload has lasted, up to a minute.
//! Each refusal lengthens it.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use freshet_host::{Host, Instant};
use parking_lot::Mutex;

use crate::Tenant;
use crate::timing::{
    LONGEST_BURST, LONGEST_PAUSE_FOR_UNSEEN, LONGEST_PRODUCER_PAUSE, OVERLOAD_FORGOTTEN_AFTER,
    RECONNECTION_TIME, SHORTEST_PRODUCER_PAUSE,
};

/// The horizon grows by this many times the CPU time of a refused append. The appends that come back then take
/// the inverse of it, as a part of the tenant's CPU.
const SPREAD: u32 = 4;
/// The most producers that are remembered, in about 4 MB. The others' appends are refused one by one.
const MOST_PAUSED: usize = 1 << 16;

/// One append of an idempotent producer.
#[derive(Clone, Copy)]
pub struct ProducerAppend<P> {
    pub tenant: Tenant,
    /// Whatever tells the producer and its stream from all others.
    pub producer: P,
    pub counter: u64,
}

impl<P: Hash> ProducerAppend<P> {
    fn key(&self) -> u64 {
        BuildHasherDefault::<DefaultHasher>::new().hash_one((self.tenant.slot(), &self.producer))
    }
}

/// What the length of a pause depends on.
#[derive(Clone, Copy)]
pub struct Overload {
    /// How long it would have taken to serve the refused request.
    pub cpu_time: Duration,
    /// For how long the oldest work of its tenant has waited, or zero if that is not long.
    pub queue: Duration,
    /// For how long its tenant's backlog may have been growing. Most of that backlog is still unseen.
    pub lasted: Duration,
}

pub struct ProducerPauses {
    host: Host,
    /// Whether `state` has any horizon. It lets the usual append skip that lock.
    is_in_use: AtomicBool,
    state: Mutex<PauseTable>,
}

#[derive(Default)]
struct PauseTable {
    /// From when to when each tenant's queue has been seen to be long.
    long_queues: BTreeMap<Tenant, Range<Instant>>,
    /// When a connection of each tenant was last closed because its client had cancelled its backlog.
    abandonments: BTreeMap<Tenant, Instant>,
    horizons: BTreeMap<Tenant, Instant>,
    producers: BTreeMap<u64, ProducerPause>,
    next_sweep: Instant,
}

#[derive(Clone, Copy)]
struct ProducerPause {
    /// The lowest counter that has been refused. No later append can be stored before it comes again.
    refused: u64,
    until: Instant,
}

impl PauseTable {
    /// The length of the tenant's horizon after one more refusal. There is none while the overload may be a burst.
    fn next_horizon(&self, tenant: Tenant, overload: Overload, now: Instant) -> Option<Duration> {
        let left = self.horizons.get(&tenant).map_or(Duration::ZERO, |&end| end - now);
        let length = (left + overload.cpu_time * SPREAD)
            .max(overload.queue + overload.lasted.min(LONGEST_PAUSE_FOR_UNSEEN));
        (!left.is_zero() || overload.lasted >= LONGEST_BURST)
            .then(|| length.min(LONGEST_PRODUCER_PAUSE))
    }

    fn sweep(&mut self, now: Instant) {
        if now >= self.next_sweep {
            self.next_sweep = now + SHORTEST_PRODUCER_PAUSE;
            self.horizons.retain(|_, horizon| *horizon > now);
            self.producers.retain(|_, pause| pause.until > now);
        }
    }
}

impl ProducerPauses {
    pub(crate) fn new(host: &Host) -> Self {
        Self { host: host.clone(), is_in_use: false.into(), state: Mutex::default() }
    }

    /// Notes that the tenant's oldest work has `waited` for long, and returns for how long its overload has lasted.
    pub(crate) fn note_long_queue(&self, tenant: Tenant, waited: Duration) -> Duration {
        let (now, mut state) = (self.host.now(), self.state.lock());
        let arrived = Instant(now.0.saturating_sub(waited));
        let seen = state.long_queues.entry(tenant).or_insert(arrived..now);
        let goes_on = arrived < seen.end + OVERLOAD_FORGOTTEN_AFTER;
        *seen = if goes_on { seen.start } else { arrived }..now;
        now - seen.start
    }

    /// Notes that a connection is being closed because its client has cancelled most of its backlog.
    pub fn note_abandonment(&self, tenant: Tenant) {
        self.state.lock().abandonments.insert(tenant, self.host.now());
    }

    /// Whether a connection that is new now is likely to replace such a one.
    pub fn follows_abandonment(&self, tenant: Tenant) -> bool {
        let last = self.state.lock().abandonments.get(&tenant).copied();
        last.is_some_and(|last| self.host.now() - last < RECONNECTION_TIME)
    }

    /// Notes that an `append` is refused, and returns for how long its producer is to pause. That is `None` while the
    /// overload may be a mere burst.
    pub fn pause(
        &self,
        append: &ProducerAppend<impl Hash>,
        overload: Overload,
    ) -> Option<Duration> {
        let drawn = self.draw(append.tenant, overload)?;
        let (now, key, mut state) = (self.host.now(), append.key(), self.state.lock());
        let new = ProducerPause { refused: append.counter, until: now + drawn };
        let current = state.producers.remove(&key).filter(|it| it.until > now).unwrap_or(new);
        if state.producers.len() < MOST_PAUSED {
            let refused = current.refused.min(append.counter);
            state.producers.insert(key, ProducerPause { refused, ..current });
        }
        Some(current.until - now)
    }

    /// The same for a request that is refused before anything else is known of it.
    pub fn draw(&self, tenant: Tenant, overload: Overload) -> Option<Duration> {
        let (now, mut state) = (self.host.now(), self.state.lock());
        let horizon = state.next_horizon(tenant, overload, now)?;
        state.horizons.insert(tenant, now + horizon);
        self.is_in_use.store(true, Relaxed);
        // A producer that came back before the present queue has gone would meet its own earlier appends.
        let shortest = overload.queue.max(SHORTEST_PRODUCER_PAUSE).min(LONGEST_PRODUCER_PAUSE);
        let spread = horizon.saturating_sub(shortest);
        Some(shortest + spread * (self.host.random() % 1024) as u32 / 1024)
    }

    /// Whether a refusal would now come with a pause.
    pub(crate) fn are_due(&self, tenant: Tenant, overload: Overload) -> bool {
        self.state.lock().next_horizon(tenant, overload, self.host.now()).is_some()
    }

    /// Whether paused producers of the tenant may still come back.
    pub fn expects_producers(&self, tenant: Tenant) -> bool {
        self.is_in_use.load(Relaxed)
            && self.state.lock().horizons.get(&tenant).is_some_and(|&end| end > self.host.now())
    }

    /// Whether an earlier append of the producer has been refused, and its pause still lasts. If the refused append
    /// itself comes early, that ends the pause.
    pub fn is_behind_refusal(&self, append: &ProducerAppend<impl Hash>) -> bool {
        if !self.is_in_use.load(Relaxed) {
            return false;
        }
        let (now, key, mut state) = (self.host.now(), append.key(), self.state.lock());
        state.sweep(now);
        self.is_in_use.store(!state.horizons.is_empty(), Relaxed);
        let Some(&ProducerPause { refused, until }) = state.producers.get(&key) else {
            return false;
        };
        if append.counter == refused {
            state.producers.remove(&key);
        }
        append.counter > refused && now < until
    }
}
