//! The dates of input that has been read, and waits to be decoded. A pipelined request does, until those before it are answered.

use std::collections::VecDeque;

use freshet_host::Instant;

/// The bytes of any further reads get the last of these dates.
const MOST_DATES: usize = 32;

#[derive(Default)]
pub(crate) struct WaitingInput {
    bytes: usize,
    /// Each read's earliest arrival, and how many of its bytes are left. The oldest is first.
    reads: VecDeque<(Instant, usize)>,
}

impl WaitingInput {
    pub fn earliest_arrival(&self) -> Option<Instant> {
        self.reads.front().map(|&(since, _)| since)
    }

    /// Notes that so many `bytes` wait now. Any new ones have this `earliest_arrival`.
    pub fn update(&mut self, bytes: usize, earliest_arrival: Instant) {
        let before = std::mem::replace(&mut self.bytes, bytes);
        if bytes == 0 {
            self.reads = VecDeque::new();
        } else if bytes <= before {
            self.remove(before - bytes);
        } else if let Some((_, last)) = self.reads.get_mut(MOST_DATES - 1) {
            *last += bytes - before;
        } else {
            self.reads.push_back((earliest_arrival, bytes - before));
        }
    }

    fn remove(&mut self, mut decoded: usize) {
        while let Some((_, left)) = self.reads.pop_front_if(|&mut (_, left)| left <= decoded) {
            decoded -= left;
        }
        self.reads.front_mut().into_iter().for_each(|(_, left)| *left -= decoded);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_client_that_always_has_three_requests_waiting_is_dated_neither_late_nor_long_ago() {
        let second = |number| Instant(Duration::from_secs(number));
        let mut waiting = WaitingInput::default();
        (0..3).for_each(|sent| waiting.update(100 * (sent as usize + 1), second(sent)));
        for next in 0..50u64 {
            assert_eq!(waiting.earliest_arrival(), Some(second(next)));
            waiting.update(200, second(next + 3));
            waiting.update(300, second(next + 3));
        }
    }
}
