//! Tracks whether a stream with a TTL has tailing readers, and since when it has had none.
//!
//! Readers come and go without a log entry each. A timer for each tailed stream notices that they
//! have stayed away, and has that logged. Streams without a TTL never get here.
//!
//! Readers that are there when the shard changes hands get a *grace*. The new owner does not know
//! which streams they had, so it notes the end of the grace on the tables that hold any, and commits
//! that. Later owners leave it as it is.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use freshet_core::stream::{Change, Op, StreamUsage, TailState, Use};
use freshet_core::{NameHash, StreamName, Timestamp};
use freshet_host::{Host, Instant};
use freshet_meta::Commit;
use parking_lot::Mutex;

use crate::owner::Owner;
use crate::owner::serve::stream::ResidentStream;
use crate::owner::shards::owned::OwnedShard;
use crate::peer::Caller;
use crate::peer::wire::CallKind;

/// How long readers count as present after a handoff or a broken link has cut them off from the
/// owner. It is the longest that a handoff is promised to take.
pub(crate) const RECONNECT_GRACE: Duration = Duration::from_secs(10);
/// A new owner commits the grace after serving the shard for this long. Relays have then followed
/// their streams again, so they lose nothing if the next failover outlasts the grace.
const COMMIT_GRACE_AFTER: Duration = Duration::from_secs(2);
const TICK: Duration = Duration::from_millis(250);

/// What a stream keeps in memory for as long as its log says that it is tailed.
pub(crate) struct TailPresence {
    /// When a reader last left, or when the grace for those that were cut off ends.
    until: Timestamp,
    /// The stream's entry in [`PresenceTimers`].
    next_check: Instant,
}

/// How the stream is being used, given that `errand` has just come for it.
pub(crate) fn usage(stream: &mut ResidentStream, kind: &CallKind, now: Timestamp) -> StreamUsage {
    let call = match kind {
        // This reader has been connected to its relay all along, however long it was cut off.
        CallKind::Follow(read) if read.stream == Some(stream.head.id) => {
            return StreamUsage { call: Use::Tail, tailed: TailState::Now };
        }
        CallKind::Follow(_) => Use::Tail,
        CallKind::Do(Op::Inspect) | CallKind::Fork(_) | CallKind::Unfollow => Use::None,
        CallKind::Do(_) => Use::Once,
    };
    StreamUsage { call, tailed: stream.tailed(now) }
}

impl ResidentStream {
    /// Takes a relay off the followers, now that its last reader has left.
    pub fn unfollow(&mut self, relay: &Caller, now: Timestamp) {
        self.followers.retain(|other| other != relay);
        self.count_as_tailed_until(now);
    }

    fn tailed(&mut self, now: Timestamp) -> TailState {
        if self.followers.iter().any(Caller::is_gone) {
            self.count_as_tailed_until(now + RECONNECT_GRACE);
            self.followers.retain(|map_watcher| !map_watcher.is_gone());
        }
        match &self.presence {
            _ if !self.followers.is_empty() => TailState::Now,
            Some(presence) => TailState::Until(presence.until),
            None => TailState::No,
        }
    }

    fn count_as_tailed_until(&mut self, time: Timestamp) {
        if let Some(presence) = &mut self.presence {
            presence.until = presence.until.max(time);
        }
    }
}

/// When to look again at each stream that has a [`TailPresence`].
#[derive(Default)]
pub(crate) struct PresenceTimers(Mutex<BTreeSet<(Instant, StreamName)>>);

impl PresenceTimers {
    /// Starts or stops tracking the stream, as its head now says. It counts as tailed `until` then.
    pub fn track(&self, stream: &mut ResidentStream, until: Timestamp, host: &Host) {
        match stream.head.ttl().filter(|_| stream.head.is_tailed()) {
            None => stream.presence = None,
            Some(_) if stream.presence.is_some() => {}
            Some(ttl) => {
                let next_check = host.now() + ttl.linger();
                stream.presence = Some(Box::new(TailPresence { until, next_check }));
                self.0.lock().insert((next_check, stream.name.clone()));
            }
        }
    }

    /// Runs for as long as the owner does.
    pub async fn run(owner: Arc<Owner>) {
        let (host, timers) = (&owner.context.host, &owner.presence_timers);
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
        let (host, hash) = (&owner.context.host, owner.context.hash(&name));
        let mut stripe = owner.streams.lock(hash);
        let epoch = stripe.holdings.find(hash)?.epoch;
        let stream = stripe.find(&name, owner.context.hasher.key(&name, hash))?;
        let ttl = stream.head.ttl().filter(|_| stream.head.is_tailed());
        // A deletion ends the tracking without a word to the timers.
        stream.presence.take_if(|_| ttl.is_none());
        let presence = stream.presence.as_mut().filter(|presence| presence.next_check == due)?;
        presence.next_check = host.now() + ttl?.linger();
        self.0.lock().insert((presence.next_check, name.clone()));

        let is_deserted = stream.tailed(host.wall()) != TailState::Now;
        drop(stripe);
        is_deserted.then(|| owner.expire(name, epoch))
    }
}

impl Owner {
    /// Commits the graces that have begun here: those that are due, and those of `leaving` shards.
    pub(crate) async fn commit_graces(self: &Arc<Self>, leaving: &[NameHash]) {
        let now = self.context.host.now();
        let is_due = |owned: &&OwnedShard| {
            let is_leaving = leaving.contains(&owned.id());
            owned.uncommitted_grace.is_some_and(|at| is_leaving || now - at >= COMMIT_GRACE_AFTER)
        };
        let due = Vec::from_iter(self.holdings().shards.iter().filter(is_due).map(OwnedShard::id));
        if due.is_empty() {
            return;
        }
        // The entries of the readers that have come back must be durable first.
        self.log.flush().await;
        let mut turn = self.take_turn().await;
        let mut add = Vec::new();
        for owned in self.holdings().shards.iter().filter(|it| due.contains(&it.id())) {
            let tables =
                owned.manifest.tables().filter(|it| matches!(it.tailed, TailState::Until(_)));
            add.extend(tables.map(|table| table.row(owned.id())));
        }
        turn.commit(Commit { add, ..Commit::default() }).await;
        self.change_holdings(|holdings| {
            due.iter().for_each(|&id| holdings.get_mut(id).uncommitted_grace = None)
        });
    }

    /// Logs the departures that closed shards have yet to log. Otherwise the next owner would take
    /// those readers for cut off, and wait for them.
    pub(crate) fn log_departures(&self) {
        let tracked = self.presence_timers.0.lock();
        let names = Vec::from_iter(tracked.iter().map(|(_, name)| name.clone()));
        drop(tracked);
        for name in names {
            let (hash, now) = (self.context.hash(&name), self.context.host.wall());
            let mut stripe = self.streams.lock(hash);
            if stripe.holdings.find(hash).is_some_and(|owned| !owned.open)
                && let Some(stream) = stripe.find(&name, self.context.hasher.key(&name, hash))
                && stream.head.ttl().is_some()
                && stream.head.is_tailed()
                && let tailed @ TailState::Until(left) = stream.tailed(now)
            {
                let change = Change::Tailed { at: left.min(now), tailed };
                self.log_change(stream, &mut self.log.open(), stream.head.id, change);
            }
        }
    }
}
