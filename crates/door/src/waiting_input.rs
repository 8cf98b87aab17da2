//! The dates of input that has been read, and waits to be decoded. A pipelined request does, until those before it are answered.

use freshet_host::Instant;

/// It has two dates, so that a client which never stops pipelining does not keep its first for ever.
#[derive(Default)]
pub(crate) struct WaitingInput {
    bytes: usize,
    /// The earliest arrival of its first bytes, and how many those are.
    oldest: Option<(Instant, usize)>,
    /// That of all others.
    newer: Option<Instant>,
}

impl WaitingInput {
    pub fn earliest_arrival(&self) -> Option<Instant> {
        self.oldest.map(|(since, _)| since)
    }

    /// Notes that so many `bytes` wait now. Any new ones have this `earliest_arrival`.
    pub fn update(&mut self, bytes: usize, earliest_arrival: Instant) {
        let before = std::mem::replace(&mut self.bytes, bytes);
        match &mut self.oldest {
            _ if bytes == 0 => *self = Self::default(),
            None => self.oldest = Some((earliest_arrival, bytes)),
            Some(_) if bytes > before => _ = self.newer.get_or_insert(earliest_arrival),
            Some((_, left)) if before - bytes < *left => *left -= before - bytes,
            Some((since, left)) => (*since, *left) = (self.newer.take().unwrap_or(*since), bytes),
        }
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
            let date = waiting.earliest_arrival().unwrap();
            assert!((second(next.saturating_sub(6))..=second(next)).contains(&date), "{next}");
            waiting.update(200, second(next + 3));
            waiting.update(300, second(next + 3));
        }
    }
}
