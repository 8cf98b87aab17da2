//! When to tell a refused client to come back.
//!
//! A refusal costs a good part of what a request does. If every client came back after a second,
//! refusing them again would take the time that is needed to work off their backlog, and an overload
//! would outlast its cause. So each refusal is given the next free place in a schedule that the node
//! can afford, and the more clients are waiting, the later they are asked back.

use std::time::Duration;

use tokio::time::Instant;

/// How far ahead the schedule may reach when an overload begins. A client that is refused twice is
/// then still answered within 10 s.
const FIRST_HORIZON: Duration = Duration::from_secs(3);
/// The longer an overload lasts, the more clients are waiting. So the schedule may reach ahead by
/// this fraction of the time for which it has not been empty.
const AGE_PER_HORIZON: u32 = 3;
pub(super) const LONGEST_RETRY_AFTER: Duration = Duration::from_secs(20);

pub(super) struct RetrySchedule {
    /// When the schedule was last empty.
    begun: Instant,
    /// The time of the last place that was given out.
    last: Instant,
}

impl RetrySchedule {
    pub fn new() -> Self {
        Self { begun: Instant::now(), last: Instant::now() }
    }

    /// Takes the place that is `spacing` after the last, and returns the whole seconds until then.
    pub fn next(&mut self, spacing: Duration) -> u32 {
        let now = Instant::now();
        if self.last < now {
            (self.begun, self.last) = (now, now);
        }
        let horizon =
            ((now - self.begun) / AGE_PER_HORIZON).clamp(FIRST_HORIZON, LONGEST_RETRY_AFTER);
        self.last = (self.last + spacing).min(now + horizon);
        ((self.last - now).as_secs_f32().ceil() as u32).max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_crowd_is_asked_back_later_than_a_few_and_the_schedule_empties_again() {
        let (mut schedule, spacing) = (RetrySchedule::new(), Duration::from_millis(500));
        assert_eq!([(); 8].map(|()| schedule.next(spacing)), [1, 1, 2, 2, 3, 3, 3, 3]);
        tokio::time::advance(LONGEST_RETRY_AFTER).await;
        assert_eq!(schedule.next(spacing), 1);
    }

    #[tokio::test(start_paused = true)]
    async fn the_longer_an_overload_lasts_the_later_its_clients_are_asked_back() {
        let (mut schedule, mut seconds) = (RetrySchedule::new(), Vec::new());
        for _ in 0..100 {
            seconds.push(schedule.next(Duration::from_secs(2)));
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        assert_eq!([5, 30, 99].map(|second| seconds[second]), [3, 10, 20]);
    }
}
