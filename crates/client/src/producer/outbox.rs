//! One stream's unsettled records: what may be sent next, and what each answer means.
//!
//! An outbox lasts only while it has records, and each has a producer epoch above all before it. So
//! counters can start at 0 every time, and a producer keeps nothing about a stream that is idle.

use std::collections::VecDeque;

use freshet_core::Bodies;
use freshet_core::stream::{Answer, Refusal};

use super::{Record, Waiter};
use crate::Error;

/// A stream remembers the numbers of this many of a producer's appends, so a retry gets its own.
const WINDOW: usize = 32;
/// An append takes no more records once it has this much.
const APPEND_BYTES: usize = 256 << 10;

pub struct Outbox {
    pub epoch: u64,
    /// Not yet part of an append.
    records: Vec<Record>,
    /// From the oldest append that is not settled, whose counter is `front`.
    appends: VecDeque<Pending>,
    front: u64,
}

/// An append's records are fixed for good, as its counter stands for them.
struct Pending {
    bodies: Bodies,
    waiters: Vec<Waiter>,
    state: State,
}

enum State {
    /// `leading` says that every earlier append had been acknowledged by then.
    Sent {
        leading: bool,
    },
    /// It arrived before its predecessor, and goes again once that is acknowledged.
    Early,
    /// It is to go with the next call that has room.
    Due,
    Stored,
    /// Counts only at the front, since an earlier append may yet succeed.
    Failed(Error),
}

impl Outbox {
    pub fn new(epoch: u64) -> Self {
        Self {
            epoch,
            records: Vec::with_capacity(1),
            appends: VecDeque::with_capacity(1),
            front: 0,
        }
    }

    pub fn push(&mut self, record: Record) {
        self.records.push(record);
    }

    pub fn is_empty(&self) -> bool {
        self.records.is_empty() && self.appends.is_empty()
    }

    pub fn has_something_to_send(&self) -> bool {
        self.first_due().is_some() || !self.records.is_empty() && self.has_room()
    }

    fn first_due(&self) -> Option<usize> {
        self.appends.iter().position(|append| matches!(append.state, State::Due))
    }

    fn has_room(&self) -> bool {
        let well = |append: &Pending| matches!(append.state, State::Sent { .. } | State::Stored);
        self.appends.len() < WINDOW && self.appends.iter().all(well)
    }

    /// The counter and the records of the append that is to be sent now, if any may be.
    pub fn next_append(&mut self) -> Option<(u64, Bodies)> {
        let index = self.first_due().or_else(|| self.join_records())?;
        let append = &mut self.appends[index];
        append.state = State::Sent { leading: index == 0 };
        Some((self.front + index as u64, append.bodies.clone()))
    }

    /// Makes a new append of as many waiting records as fit, and returns its place in `appends`.
    fn join_records(&mut self) -> Option<usize> {
        if self.records.is_empty() || !self.has_room() {
            return None;
        }
        let mut bytes = 0;
        let fits = |record: &&Record| {
            let had_room = bytes < APPEND_BYTES;
            bytes += record.body.len();
            had_room && bytes <= Bodies::MAX_APPEND_BYTES
        };
        let count = self.records.iter().take(Bodies::MAX_APPEND_RECORDS).take_while(fits).count();
        let (bodies, waiters): (Vec<_>, _) =
            self.records.drain(..count).map(|record| (record.body, record.waiter)).unzip();
        let bodies = Bodies::new(&bodies).expect("records are checked when they are taken");
        self.appends.push_back(Pending { bodies, waiters, state: State::Due });
        Some(self.appends.len() - 1)
    }

    /// Takes the result of the append with this counter. After a failure the outbox is empty.
    pub fn answer(&mut self, counter: u64, result: Result<Answer, Error>) {
        let append = &mut self.appends[(counter - self.front) as usize];
        append.state = match result {
            Ok(Answer::Appended(ack)) => {
                let first = ack.records.map(|records| records.start).ok_or(Error::UNKNOWN);
                for (waiter, place) in append.waiters.drain(..).zip(0..) {
                    waiter.settle(first.clone().map(|first| first + place));
                }
                State::Stored
            }
            Ok(_) => State::Failed(Error::UNKNOWN),
            Err(Error::Refused(Refusal::ProducerGap { .. } | Refusal::EpochStartsLate)) => {
                match append.state {
                    // Only a later stream of the same name can have forgotten what it acknowledged.
                    State::Sent { leading: true } => State::Failed(Refusal::NotFound.into()),
                    _ => State::Early,
                }
            }
            Err(error) => State::Failed(error),
        };
        while self.appends.pop_front_if(|append| matches!(append.state, State::Stored)).is_some() {
            self.front += 1;
        }
        let is_early = |append: &Pending| matches!(append.state, State::Early);
        if self.appends.front().is_some_and(is_early) {
            let early = self.appends.iter_mut().filter(|append| is_early(append));
            early.for_each(|append| append.state = State::Due);
        }
        if let Some(Pending { state: State::Failed(error), .. }) = self.appends.front() {
            let error = error.clone();
            let sent = self.appends.drain(..).flat_map(|append| append.waiters);
            let unsent = self.records.drain(..).map(|record| record.waiter);
            sent.chain(unsent).for_each(|waiter| waiter.settle(Err(error.clone())));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use freshet_core::stream::Ack;
    use freshet_core::{Seq, StreamEpoch};
    use futures::FutureExt;
    use tokio::sync::{Semaphore, oneshot};

    use super::*;
    use crate::producer::{Buffer, Receipt, Room};

    fn push(outbox: &mut Outbox) -> Receipt {
        let buffer = Buffer { bytes: 1, room: Semaphore::new(0), first_error: None.into() };
        let (reply, receipt) = oneshot::channel();
        let waiter = Waiter { reply, room: Room { buffer: Arc::new(buffer), bytes: 1 } };
        outbox.push(Record { body: "x".into(), waiter });
        Receipt(receipt)
    }

    fn sent(outbox: &mut Outbox) -> Vec<u64> {
        std::iter::from_fn(|| outbox.next_append()).map(|(counter, _)| counter).collect()
    }

    /// An outbox with `N` appends of one record in flight.
    fn flying<const N: usize>() -> (Outbox, [Receipt; N]) {
        let mut outbox = Outbox::new(0);
        let receipts = std::array::from_fn(|counter| {
            let receipt = push(&mut outbox);
            assert_eq!(sent(&mut outbox), [counter as u64]);
            receipt
        });
        (outbox, receipts)
    }

    fn stored(at: u64) -> Result<Answer, Error> {
        let (records, epoch) = (Some(Seq(at)..Seq(at + 1)), StreamEpoch(1));
        let ack = Ack { records, duplicate: false, highest_counter: None, closed_at: None, epoch };
        Ok(Answer::Appended(ack))
    }

    fn gap() -> Result<Answer, Error> {
        Err(Refusal::ProducerGap { expected: 0, received: 1 }.into())
    }

    #[test]
    fn the_window_moves_only_with_its_oldest_append() {
        let (mut outbox, _) = flying::<WINDOW>();
        push(&mut outbox);
        outbox.answer(1, stored(1));
        assert!(sent(&mut outbox).is_empty());
        outbox.answer(0, stored(0));
        assert_eq!(sent(&mut outbox), [WINDOW as u64]);
    }

    #[test]
    fn appends_that_overtook_go_again_after_their_predecessor_and_before_new_ones() {
        let (mut outbox, _) = flying::<3>();
        outbox.answer(2, gap());
        outbox.answer(1, gap());
        push(&mut outbox);
        assert!(sent(&mut outbox).is_empty());
        outbox.answer(0, stored(0));
        assert_eq!(sent(&mut outbox), [1, 2, 3]);
    }

    #[test]
    fn an_append_that_goes_again_takes_in_none_of_the_records_that_came_since() {
        let (mut outbox, _) = flying::<2>();
        outbox.answer(1, gap());
        push(&mut outbox);
        push(&mut outbox);
        outbox.answer(0, stored(0));
        assert_eq!(outbox.next_append(), Some((1, Bodies::new(&["x"]).unwrap())));
        assert_eq!(outbox.next_append(), Some((2, Bodies::new(&["x", "x"]).unwrap())));
    }

    #[test]
    fn a_failure_takes_the_later_records_with_it_and_spares_the_earlier() {
        let (mut outbox, receipts) = flying::<3>();
        let closed = Error::from(Refusal::Closed { next: Seq(8) });
        outbox.answer(1, Err(closed.clone()));
        outbox.answer(0, stored(7));
        let results = receipts.map(|receipt| receipt.now_or_never().unwrap());
        assert_eq!(results, [Ok(Seq(7)), Err(closed.clone()), Err(closed)]);
        assert!(outbox.is_empty());
    }

    #[test]
    fn a_stream_that_was_replaced_is_not_retried_for_ever() {
        let (mut outbox, [_, second]) = flying::<2>();
        outbox.answer(0, stored(0));
        outbox.answer(1, gap());
        assert_eq!(sent(&mut outbox), [1]);
        outbox.answer(1, gap());
        assert_eq!(second.now_or_never(), Some(Err(Refusal::NotFound.into())));
    }
}
