//! How long a relay gathers appends for an owner, to send them in one packet.
//!
//! An append is durable no sooner for arriving long before its WAL batch is cut. So a busy owner
//! announces its schedule, and a relay sends what it has gathered shortly before each cut. From then
//! until the cut it sends each append at once. An estimate that is too cautious thus costs packets,
//! and not latency.
//!
//! An owner with many relays cannot afford those packets. Each of its links carries only a few calls in an interval, so
//! nearly every call would be a packet, and the more so the busier the owner is. Such a *thin* link sends one packet for
//! each cut, and what comes too late for that packet waits for the next.

use std::time::Duration;

use freshet_host::Instant;
use freshet_membership::timing::relay::{MAX_GATHERING_DELAY, TIMER_RESOLUTION};
use freshet_peer::cut_schedule::CutSchedule;
use freshet_peer::wire::CallKind;

/// The most cuts that are predicted from one announcement. An owner that has sent nothing for longer
/// may have changed its schedule.
const MAX_PREDICTED_CUTS: usize = 8;
/// The same for a thin link. After one interval in which no packet reached it, an owner announces nothing for 32 cuts. If
/// its relays stopped gathering then, it would get the most packets just when it is short of CPU.
const MAX_THIN_PREDICTED_CUTS: usize = 48;

/// The links in a cluster of more nodes than this are thin. Below it, the packets cost an owner a few percent of a core.
const THIN_ABOVE_NODES: usize = 16;

/// What a relay knows of the timing of one owner and of the link to it.
#[derive(Clone, Copy, Default)]
pub(super) struct GatheringTimer {
    /// The schedule that the owner has last announced.
    schedule: Option<CutSchedule>,
    is_thin: bool,
    /// The smoothed round-trip time of pings, which includes the queues at both ends.
    round_trip: Option<Duration>,
    /// The number of the ping that is being timed, and when it was sent.
    timed_ping: Option<(u64, Instant)>,
}

impl GatheringTimer {
    pub fn note_cluster_size(&mut self, nodes: usize) {
        self.is_thin = nodes > THIN_ABOVE_NODES;
    }

    /// An owner announces no schedule when it is idle, but also when it is so busy that its cut is late. So a thin link
    /// goes by the last schedule, for as long as that is predicted.
    pub fn note_schedule(&mut self, schedule: Option<CutSchedule>) {
        self.schedule = schedule.or(self.schedule.filter(|_| self.is_thin));
    }

    /// Whether a call may wait for the next packet. Every long-poll begins with a subscription, which seldom has a record to
    /// answer with.
    pub fn may_gather(&self, call: &CallKind) -> bool {
        call.can_wait_for_cut() || self.is_thin && matches!(call, CallKind::Subscribe(..))
    }

    pub fn note_ping(&mut self, number: u64, now: Instant) {
        self.timed_ping = Some((number, now));
    }

    /// Updates the round-trip time as TCP does (RFC 6298), except that one stall raises it little. Returns this
    /// ping's time, if it was being timed.
    pub fn note_pong(&mut self, number: u64, now: Instant) -> Option<Duration> {
        let (_, sent) = self.timed_ping.take_if(|(timed, _)| *timed == number)?;
        let smoothed = self.round_trip.unwrap_or(now - sent);
        let sample = (now - sent).min(smoothed * 2 + TIMER_RESOLUTION);
        self.round_trip = Some((smoothed * 7 + sample) / 8);
        Some(now - sent)
    }

    /// How long an append that is submitted `now` may wait for others. `None` if it must not, or if
    /// the link has been so quiet since `last_packet` that no others are expected.
    pub fn delay(&self, last_packet: Instant, now: Instant) -> Option<Duration> {
        let mut schedule = self.schedule.filter(|it| now - last_packet <= it.interval)?;
        let round_trip = self.round_trip?;
        // The schedule is late by the way here, and the packet needs the way back. Then the owner
        // needs time for the appends of a whole interval, which all of its relays send together.
        let lead = round_trip + TIMER_RESOLUTION + schedule.interval / 8;
        let cuts = if self.is_thin { MAX_THIN_PREDICTED_CUTS } else { MAX_PREDICTED_CUTS };
        for _ in 0..cuts {
            let until_cut = schedule.next_cut - now;
            if until_cut > lead {
                return Some((until_cut - lead).min(MAX_GATHERING_DELAY));
            }
            // The owner's timer fires late too, so an append can catch a cut that is already due.
            if !self.is_thin && now + round_trip / 2 < schedule.next_cut + TIMER_RESOLUTION {
                return None;
            }
            schedule.advance();
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Instant {
        Instant(Duration::from_millis(ms))
    }

    /// The timer of a link whose owner cuts at 1,000 ms, and then about every 16 ms.
    fn timer(round_trip_ms: u64) -> GatheringTimer {
        let interval = Duration::from_millis(16);
        let schedule = Some(CutSchedule { next_cut: at(1000), interval, seed: 1 });
        let mut timer = GatheringTimer { schedule, ..GatheringTimer::default() };
        timer.note_ping(1, at(0));
        timer.note_pong(1, at(round_trip_ms));
        timer
    }

    #[test]
    fn a_distant_owner_is_sent_its_appends_earlier() {
        let delay = |round_trip_ms| timer(round_trip_ms).delay(at(985), at(990));
        assert_eq!(delay(0), Some(Duration::from_millis(7)));
        assert_eq!(delay(4), Some(Duration::from_millis(3)));
        assert_eq!(delay(12), None);
    }

    #[test]
    fn an_append_that_may_just_catch_the_cut_does_not_wait_for_the_next() {
        assert_eq!(timer(0).delay(at(999), at(1000)), None);
        assert!(timer(0).delay(at(999), at(1001)).is_some());
    }

    #[test]
    fn a_thin_link_gathers_for_an_owner_that_is_too_busy_to_answer_pings_or_to_cut_in_time() {
        let [small, large] = [3, 80].map(|nodes| {
            let mut timer = timer(12);
            timer.note_cluster_size(nodes);
            timer.note_schedule(None);
            timer.delay(at(985), at(990))
        });
        assert_eq!(small, None);
        assert!(large.is_some_and(|delay| delay < Duration::from_millis(16)), "{large:?}");
    }

    #[test]
    fn nothing_waits_on_a_quiet_link_or_for_an_old_schedule() {
        assert_eq!(timer(0).delay(at(970), at(990)), None);
        assert!((1200..1300).all(|ms| timer(0).delay(at(ms), at(ms)).is_none()));
        let thin = GatheringTimer { is_thin: true, ..timer(0) };
        assert_eq!(thin.delay(at(970), at(990)), None);
        assert_eq!(thin.delay(at(2000), at(2000)), None);
    }
}
