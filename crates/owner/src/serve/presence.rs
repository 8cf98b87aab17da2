//! Tracks whether a stream with a TTL has tailing readers, and since when it has had none.
//!
//! Readers come and go without a WAL entry each. A timer for each tailed stream notices that they
//! have stayed away, and has that written to the WAL. Streams without a TTL never get here.
//!
//! Readers that are there when the shard changes owner get a *grace*: a time in which to reconnect.
//! The new owner does not know which streams they had, so it notes the end of the grace on the
//! tables that hold any tailed stream, and commits that. Later owners do not extend it. Only a
//! [`RelayOutage`] does.

use std::collections::BTreeSet;
use std::ops::Range;

use freshet_core::stream::{StreamUsage, TailState, Use};
use freshet_core::{StreamName, Timestamp};
use freshet_host::{Host, Instant};
use freshet_membership::timing::owner::READER_RECONNECT_GRACE;
use freshet_peer::wire::CallKind;
use parking_lot::Mutex;

use super::stream::{ResidentStream, TailPresence};

/// The latest time during which some running node could not reach this one, and a grace after it. That
/// node's readers stay connected to it and wait, so any grace that was running lasts as long.
#[derive(Default)]
pub(crate) struct RelayOutage(Mutex<Range<Timestamp>>);

impl RelayOutage {
    /// Notes that some running node cannot reach this one `now`.
    pub fn note(&self, now: Timestamp) {
        let mut outage = self.0.lock();
        let start = if now < outage.end { outage.start } else { now };
        *outage = start..now + READER_RECONNECT_GRACE;
    }

    /// Like [`ResidentStream::tailed`], but with the readers that the outage may be keeping away.
    fn tailed(&self, stream: &mut ResidentStream, now: Timestamp) -> TailState {
        let tailed = stream.tailed(now);
        if tailed == TailState::Now || stream.grace_end() == Timestamp(0) {
            return tailed;
        }
        let Range { start, end } = self.0.lock().clone();
        if stream.grace_end() < start || end <= now {
            return tailed;
        }
        stream.count_as_tailed_until(end);
        TailState::Now
    }
}

/// How the stream is being used, given that a call of this kind has just arrived for it.
pub(super) fn usage(
    stream: &mut ResidentStream,
    kind: &CallKind,
    outage: &RelayOutage,
    now: Timestamp,
) -> StreamUsage {
    // A relay is renewing its subscription. Its reader was there all along, however long the
    // relay was cut off.
    if matches!(kind, CallKind::Subscribe(read, _) if read.stream == Some(stream.head.id)) {
        return StreamUsage { call: Use::Tail, tailed: TailState::Now, ..StreamUsage::default() };
    }
    let call = kind.stream_use();
    StreamUsage { call, tailed: outage.tailed(stream, now), ..StreamUsage::default() }
}

/// When to check again each stream that has a [`TailPresence`].
#[derive(Default)]
pub(super) struct PresenceTimers(Mutex<BTreeSet<(Instant, StreamName)>>);

impl PresenceTimers {
    /// Starts or stops tracking the stream, according to its head. A stream that was not tracked
    /// counts as tailed until `until`, and has this [`TailPresence::grace_end`].
    pub fn track(
        &self,
        stream: &mut ResidentStream,
        until: Timestamp,
        grace_end: Timestamp,
        host: &Host,
    ) {
        match stream.head.ttl().filter(|_| stream.head.is_tailed()) {
            None => stream.presence = None,
            Some(_) if stream.presence.is_some() => {}
            Some(ttl) => {
                let next_check = host.now() + ttl.linger();
                stream.presence = Some(Box::new(TailPresence { until, grace_end, next_check }));
                self.0.lock().insert((next_check, stream.name.clone()));
            }
        }
    }

    pub fn pop_due(&self, now: Instant) -> Option<(Instant, StreamName)> {
        let mut timers = self.0.lock();
        timers.first().filter(|(due, _)| *due <= now)?;
        timers.pop_first()
    }

    /// Sets the stream's next timer, after the one for `due` has fired. Returns false if that timer
    /// was stale.
    pub fn rearm(&self, stream: &mut ResidentStream, due: Instant, now: Instant) -> bool {
        let Some(ttl) = stream.head.ttl().filter(|_| stream.head.is_tailed()) else {
            // A deletion does not cancel the stream's timer.
            stream.presence = None;
            return false;
        };
        let Some(presence) = stream.presence.as_mut().filter(|it| it.next_check == due) else {
            return false;
        };
        presence.next_check = now + ttl.linger();
        self.0.lock().insert((presence.next_check, stream.name.clone()));
        true
    }

    pub fn tracked_streams(&self) -> Vec<StreamName> {
        self.0.lock().iter().map(|(_, name)| name.clone()).collect()
    }
}
