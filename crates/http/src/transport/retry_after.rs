//! When to tell a refused client to come back.
//!
//! A refusal costs a good part of what a request does. If every client came back after a second,
//! refusing them again would take the time that is needed to work off their backlog, and an overload
//! would outlast its cause. So each refusal is given the next free place in a schedule that the node
//! can afford, and the more clients are waiting, the later they are asked back.

use std::time::Duration;

use tokio::time::Instant;

/// Short enough that a client which is refused twice is still answered within 10 s.
pub(super) const LONGEST_RETRY_AFTER: Duration = Duration::from_secs(3);

pub(super) struct RetrySchedule {
    /// The time of the last place that was given out.
    last: Instant,
}

impl RetrySchedule {
    pub fn new() -> Self {
        Self { last: Instant::now() }
    }

    /// Takes the place that is `spacing` after the last, and returns the whole seconds until then.
    pub fn next(&mut self, spacing: Duration) -> u32 {
        let now = Instant::now();
        self.last = (self.last.max(now) + spacing).min(now + LONGEST_RETRY_AFTER);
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
}
