//! How long a relay gathers changes for an owner before it sends them in one packet.

use std::time::Duration;

use freshet_host::Instant;

use crate::peer::cut_schedule::CutSchedule;

/// The most cuts that are predicted from one forecast.
const MAX_PREDICTED_CUTS: usize = 8;

#[derive(Default)]
pub(super) struct Gathering {
    pub schedule: Option<CutSchedule>,
    round_trip: Option<Duration>,
    timed_ping: Option<(u64, Instant)>,
}

impl Gathering {
    pub fn note_ping(&mut self, number: u64, now: Instant) {
        self.timed_ping = Some((number, now));
    }

    pub fn note_pong(&mut self, number: u64, now: Instant) {
        let Some((_, sent)) = self.timed_ping.take_if(|(timed, _)| *timed == number) else { return };
        let sample = now - sent;
        let smoothed = self.round_trip.unwrap_or(sample);
        self.round_trip = Some((smoothed * 7 + sample.min(smoothed * 2 + Duration::from_millis(1))) / 8);
    }

    pub fn delay(&self, last_packet: Instant, now: Instant) -> Option<Duration> {
        if let Some(fixed) = crate::knob("FIXED") {
            return Some(last_packet + fixed - now).filter(|it| !it.is_zero());
        }
        let mut schedule = self.schedule?;
        if now - last_packet > schedule.interval {
            return None;
        }
        let round_trip = self.round_trip?;
        let lead = round_trip + crate::knob("SLACK")?;
        let second = crate::knob("SECOND");
        let window = crate::knob("WINDOW").is_some();
        for _ in 0..MAX_PREDICTED_CUTS {
            let left = schedule.next_cut - now;
            if left > lead {
                return Some(left - lead);
            }
            if window && left > round_trip / 2 {
                return None;
            }
            if let Some(second) = second && left > round_trip + second {
                return Some(left - round_trip - second);
            }
            schedule.advance();
        }
        None
    }
}
