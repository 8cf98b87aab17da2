//! Tracks whether a stream with a TTL has tailing readers, and since when it has had none.
//!
//! Readers come and go without a log entry each. A timer for each tailed stream notices that they
//! have stayed away, and has that logged. Streams without a TTL never get here.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use freshet_core::stream::{Op, Tailed, Usage, Use};
use freshet_core::{StreamName, Timestamp};
use freshet_host::{Host, Instant};
use parking_lot::Mutex;

use super::Owner;
use super::holdings::Holding;
use super::streams::Stream;
use crate::peer::Caller;
use crate::peer::wire::Errand;

/// How long readers count as present after a handoff or a broken link has cut them off from the
/// owner. It is the longest that a handoff is promised to take.
const RECONNECT_GRACE: Duration = Duration::from_secs(10);
const TICK: Duration = Duration::from_millis(250);

/// What a stream keeps in memory for as long as its log says that it is tailed.
pub(super) struct Presence {
    /// When a reader last left, or when the grace for those that were cut off ends.
    until: Timestamp,
    /// The stream's entry in [`PresenceTimers`].
    next_check: Instant,
}

/// How the stream is being used, given that `errand` has just come for it.
pub(super) fn usage(stream: &mut Stream, errand: &Errand, now: Timestamp) -> Usage {
    let call = match errand {
        // This reader has been connected to its relay all along, however long it was cut off.
        Errand::Follow(read) if read.stream == Some(stream.head.id) => {
            return Usage { call: Use::Tail, tailed: Tailed::Now };
        }
        Errand::Follow(_) => Use::Tail,
        Errand::Do(Op::Inspect) | Errand::Fork(_) | Errand::Unfollow => Use::None,
        Errand::Do(_) => Use::Once,
    };
    Usage { call, tailed: stream.tailed(now) }
}

impl Stream {
    /// Takes a relay off the followers, now that its last reader has left.
    pub fn unfollow(&mut self, relay: &Caller, now: Timestamp) {
        self.followers.retain(|other| other != relay);
        self.count_as_tailed_until(now);
    }

    fn tailed(&mut self, now: Timestamp) -> Tailed {
        if self.followers.iter().any(Caller::is_gone) {
            self.count_as_tailed_until(now + RECONNECT_GRACE);
            self.followers.retain(|follower| !follower.is_gone());
        }
        match &self.presence {
            _ if !self.followers.is_empty() => Tailed::Now,
            Some(presence) => Tailed::Until(presence.until),
            None => Tailed::No,
        }
    }

    fn count_as_tailed_until(&mut self, time: Timestamp) {
        if let Some(presence) = &mut self.presence {
            presence.until = presence.until.max(time);
        }
    }
}

/// When to look again at each stream that has a [`Presence`].
#[derive(Default)]
pub(super) struct PresenceTimers(Mutex<BTreeSet<(Instant, StreamName)>>);

impl PresenceTimers {
    /// If the head is tailed, the stream had readers at its last owner. Their grace runs from the
    /// shard's arrival here, and not from this load, which may be much later.
    pub fn track_loaded(&self, stream: &mut Stream, holding: &Holding, host: &Host) {
        self.track(stream, holding.since + RECONNECT_GRACE, host);
    }

    /// Starts or stops tracking the stream, as its head now says.
    pub fn track(&self, stream: &mut Stream, until: Timestamp, host: &Host) {
        match stream.head.ttl().filter(|_| stream.head.is_tailed()) {
            None => stream.presence = None,
            Some(_) if stream.presence.is_some() => {}
            Some(ttl) => {
                let next_check = host.now() + ttl.linger();
                stream.presence = Some(Box::new(Presence { until, next_check }));
                self.0.lock().insert((next_check, stream.name.clone()));
            }
        }
    }

    /// Runs for as long as the owner does.
    pub async fn run(owner: Arc<Owner>) {
        let (host, timers) = (&owner.base.host, &owner.presence_timers);
        loop {
            host.sleep(TICK).await;
            while let Some((due, name)) = timers.pop_due(host.now()) {
                timers.check(&owner, due, name);
            }
        }
    }

    fn pop_due(&self, now: Instant) -> Option<(Instant, StreamName)> {
        let mut timers = self.0.lock();
        timers.first().filter(|(due, _)| *due <= now)?;
        timers.pop_first()
    }

    /// Sets the stream's next timer. If it has no readers, the rules get a chance to log that.
    fn check(&self, owner: &Arc<Owner>, due: Instant, name: StreamName) -> Option<()> {
        let (host, hash) = (&owner.base.host, owner.base.hash(&name));
        let mut stripe = owner.streams.lock(hash);
        let epoch = stripe.holdings.find(hash)?.epoch;
        let stream = stripe.find(&name, owner.base.hasher.key(&name, hash))?;
        let ttl = stream.head.ttl().filter(|_| stream.head.is_tailed());
        // A deletion ends the tracking without a word to the timers.
        stream.presence.take_if(|_| ttl.is_none());
        let presence = stream.presence.as_mut().filter(|presence| presence.next_check == due)?;
        presence.next_check = host.now() + ttl?.linger();
        self.0.lock().insert((presence.next_check, name.clone()));

        let is_deserted = stream.tailed(host.wall()) != Tailed::Now;
        drop(stripe);
        is_deserted.then(|| owner.expire(name, epoch))
    }
}
