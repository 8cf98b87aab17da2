//! The failures of one producer's records, which stay with it for good.

use std::collections::HashMap;

use freshet_core::StreamName;

use crate::Error;

/// A producer that has failed in this many streams halts in all, which bounds its memory.
const MAX_HALTED_STREAMS: usize = 100_000;

#[derive(Default)]
pub struct ProducerFailures {
    /// The error that stands for all failed records: the first, unless a later one may be stored.
    worst: Option<Error>,
    /// The first failure in each stream that has had one.
    halted: HashMap<StreamName, Error>,
}

impl ProducerFailures {
    pub fn add(&mut self, name: &StreamName, error: &Error) {
        if self.worst.is_none() || *error == Error::UNKNOWN {
            self.worst = Some(error.clone());
        }
        if self.halted.len() < MAX_HALTED_STREAMS {
            self.halted.entry(name.clone()).or_insert_with(|| error.clone());
        }
    }

    /// Fails if any record has.
    pub fn check_all(&self) -> Result<(), Error> {
        self.worst.clone().map_or(Ok(()), Err)
    }

    /// Fails if a record for this stream could be stored behind a gap.
    pub fn check_stream(&self, name: &StreamName) -> Result<(), Error> {
        let has_room = self.halted.len() < MAX_HALTED_STREAMS;
        let cause = if has_room { self.halted.get(name) } else { self.worst.as_ref() };
        cause.map_or(Ok(()), |cause| Err(Error::Halted(cause.clone().into())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_producer_that_cannot_remember_another_stream_halts_in_all() {
        let name = |number: usize| StreamName::new(&number.to_string()).unwrap();
        let mut failures = ProducerFailures::default();
        for number in 0..MAX_HALTED_STREAMS {
            assert_eq!(failures.check_stream(&name(number)), Ok(()));
            failures.add(&name(number), &Error::UNKNOWN);
        }
        let last = name(MAX_HALTED_STREAMS);
        failures.add(&last, &Error::UNKNOWN);
        assert_eq!(failures.halted.len(), MAX_HALTED_STREAMS);
        assert_eq!(failures.check_stream(&last), Err(Error::Halted(Error::UNKNOWN.into())));
    }
}
