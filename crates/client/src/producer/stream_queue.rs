//! One stream's unsettled records: what may be sent next, and what each answer means.
//!
//! A queue lasts only while it has records, and each gets a producer epoch above all before it. So
//! counters can start at 0 every time, and a producer needs nothing about a stream that is idle.
//!
//! Every append names the last deletion of its stream's name, which is the queue's *opening*. So no copy of
//! it reaches a later stream, or brings an erased one back. The opening is looked up, or remembered.

use std::collections::VecDeque;

use freshet_core::stream::{Answer, Refusal};
use freshet_core::{Bodies, LogicalTime};

use super::buffer::{QueuedRecord, ReceiptSender};
use crate::Error;
use crate::batch::ItemAttempts;

/// The most appends in flight to one stream. A stream remembers the record numbers of this many of
/// a producer's appends, so a retry is told its original numbers.
const WINDOW: usize = 32;
/// The size at which an append takes no more records, until one has been too large.
const APPEND_BYTES: usize = 256 << 10;
/// The most look-ups for one queue, whose name may be deleted again and again.
const MAX_LOOK_UPS: u8 = 2;

pub struct StreamQueue {
    pub epoch: u64,
    pub last_deletion: Option<LogicalTime>,
    /// Once the client has deleted the stream: the records since, which get a queue when this one is empty.
    pub after_deletion: Option<Vec<QueuedRecord>>,
    opening: OpeningState,
    look_ups: u8,
    /// The size at which an append takes no more records.
    append_bytes: usize,
    /// The appends before this counter are the halves of one that was too large, so either may be refused too.
    halves_end: u64,
    /// The records that are not yet part of an append.
    records: Vec<QueuedRecord>,
    /// The appends from the oldest that is not settled, whose counter is `front`.
    appends: VecDeque<PendingAppend>,
    front: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum OpeningState {
    /// No record is sent before the look-up has been answered.
    Due,
    Sent,
    /// If the producer `creates`, the name may have no stream yet, and every append offers to make one.
    LookedUp {
        creates: bool,
    },
    Remembered,
    /// An append with the opening has been acknowledged, or the caller has given it. It is never renewed.
    Confirmed,
}

/// How a queue gets its opening.
pub enum FirstOpening {
    LookUp,
    Remembered(LogicalTime),
    Given(LogicalTime),
}

/// What an answer has shown of a queue's opening.
#[derive(Debug, PartialEq)]
pub enum OpeningNews {
    None,
    /// It was looked up, and has now stored a record.
    WorthRemembering(LogicalTime),
    /// It was out of date before any record could have been stored with it. See [`StreamQueue::open_again`].
    Outdated,
    /// The oldest append is too large for a proxy or a node, and has several records. See [`StreamQueue::halve`].
    TooLarge,
    /// The queue has failed, and is empty.
    Failed,
}

/// An append that has a counter. Its records never change, since the stream deduplicates by
/// counter.
struct PendingAppend {
    bodies: Bodies,
    waiters: Vec<ReceiptSender>,
    state: AppendState,
    /// Whether an attempt, in any call, may have stored it.
    in_doubt: bool,
}

enum AppendState {
    /// In flight. `leading` says that every earlier append had been acknowledged when it was sent.
    Sent {
        leading: bool,
    },
    /// Refused for arriving before its predecessor. It is sent again once that is acknowledged.
    OutOfOrder,
    /// Waiting for the next call that has room.
    Due,
    Stored,
    /// Failed. This takes effect only at the front, since an earlier append may yet succeed.
    Failed(Error),
}

impl StreamQueue {
    pub fn new(epoch: u64, opening: FirstOpening) -> Self {
        let (opening, last_deletion) = match opening {
            FirstOpening::LookUp => (OpeningState::Due, None),
            FirstOpening::Remembered(time) => (OpeningState::Remembered, Some(time)),
            FirstOpening::Given(time) => (OpeningState::Confirmed, Some(time)),
        };
        Self {
            epoch,
            last_deletion,
            after_deletion: None,
            opening,
            look_ups: 0,
            append_bytes: APPEND_BYTES,
            halves_end: 0,
            records: Vec::with_capacity(1),
            appends: VecDeque::with_capacity(1),
            front: 0,
        }
    }

    pub fn push(&mut self, record: QueuedRecord) {
        self.records.push(record);
    }

    pub fn is_empty(&self) -> bool {
        self.records.is_empty() && self.appends.is_empty()
    }

    pub fn has_something_to_send(&self) -> bool {
        self.opening == OpeningState::Due
            || self.first_due().is_some()
            || !self.records.is_empty() && self.has_room()
    }

    /// Whether an append that is sent now is to create the stream, if there is none.
    pub fn creates(&self) -> bool {
        self.opening == OpeningState::LookedUp { creates: true }
    }

    /// Whether the look-up is to be sent now.
    pub fn begin_look_up(&mut self) -> bool {
        let is_due = self.opening == OpeningState::Due;
        if is_due {
            self.opening = OpeningState::Sent;
            self.look_ups += 1;
        }
        is_due
    }

    pub fn finish_look_up(&mut self, attempts: ItemAttempts, creates: bool) {
        self.opening = OpeningState::LookedUp { creates };
        match attempts.result() {
            Ok(Answer::LookedUp { last_deletion }) => self.last_deletion = Some(last_deletion),
            Ok(_) => self.fail_all(&Refusal::Unavailable.into()),
            Err(error) => self.fail_all(&error),
        }
    }

    /// Starts afresh under a new epoch, in which the stream refuses the appends that are still in flight.
    pub fn open_again(&mut self, epoch: u64) {
        self.appends.iter_mut().for_each(|append| append.state = AppendState::Due);
        (self.epoch, self.opening, self.last_deletion) = (epoch, OpeningState::Due, None);
    }

    /// Cuts every append in two, and makes later ones smaller. Their counters change, so they take a new epoch. No
    /// append of the old one can be stored any more, since the oldest never has been.
    pub fn halve(&mut self, epoch: u64) {
        let oldest = self.appends.front().expect("it was too large");
        self.append_bytes = self.append_bytes.min(oldest.bodies.bytes() as usize / 2).max(1);
        for PendingAppend { bodies, mut waiters, .. } in std::mem::take(&mut self.appends) {
            let second = waiters.split_off(waiters.len() / 2);
            let mut records = bodies.records();
            for waiters in [waiters, second].into_iter().filter(|it| !it.is_empty()) {
                let own = Vec::from_iter(records.by_ref().take(waiters.len()));
                let bodies = Bodies::from_records(own.into_iter()).expect("they have fitted");
                let state = AppendState::Due;
                self.appends.push_back(PendingAppend { bodies, waiters, state, in_doubt: false });
            }
        }
        (self.epoch, self.front, self.halves_end) = (epoch, 0, 2);
    }

    /// How many appends may be in flight. One that is sent behind a refused append waits at the owner for seconds.
    fn window(&self) -> usize {
        if self.front < self.halves_end { 1 } else { WINDOW }
    }

    fn first_due(&self) -> Option<usize> {
        self.last_deletion?;
        self.appends
            .iter()
            .take(self.window())
            .position(|append| matches!(append.state, AppendState::Due))
    }

    fn has_room(&self) -> bool {
        let is_unimpeded = |append: &PendingAppend| {
            matches!(append.state, AppendState::Sent { .. } | AppendState::Stored)
        };
        self.last_deletion.is_some()
            && self.appends.len() < self.window()
            && self.appends.iter().all(is_unimpeded)
    }

    /// The counter and the records of the append that is to be sent now, if any may be.
    pub fn next_append(&mut self) -> Option<(u64, Bodies)> {
        let index = self.first_due().or_else(|| self.join_records())?;
        let append = &mut self.appends[index];
        append.state = AppendState::Sent { leading: index == 0 };
        Some((self.front + index as u64, append.bodies.clone()))
    }

    /// Makes a new append of as many waiting records as fit, and returns its place in `appends`.
    fn join_records(&mut self) -> Option<usize> {
        if self.records.is_empty() || !self.has_room() {
            return None;
        }
        let mut bytes = 0;
        let fits = |queued: &&QueuedRecord| {
            let had_room = bytes < self.append_bytes;
            bytes += queued.record().size();
            had_room && bytes <= Bodies::MAX_APPEND_BYTES
        };
        let count = self.records.iter().take(Bodies::MAX_APPEND_RECORDS).take_while(fits).count();
        let bodies = Bodies::from_records(self.records[..count].iter().map(QueuedRecord::record))
            .expect("records are checked when they are taken");
        let waiters = self.records.drain(..count).map(|queued| queued.waiter).collect();
        self.appends.push_back(PendingAppend {
            bodies,
            waiters,
            state: AppendState::Due,
            in_doubt: false,
        });
        Some(self.appends.len() - 1)
    }

    /// Takes the result of the append with this counter. Once the oldest append has failed, all
    /// later records fail too, and the queue is empty.
    pub fn answer(&mut self, counter: u64, attempts: ItemAttempts) -> OpeningNews {
        let mut news = OpeningNews::None;
        let append = &mut self.appends[(counter - self.front) as usize];
        append.in_doubt |= attempts.in_doubt;
        append.state = match attempts.last {
            Ok(Answer::Appended(ack)) => {
                let first = ack.records.as_ref().map(|it| it.start).ok_or(Error::UNKNOWN);
                let offsets_of = |seq| ack.offset(seq)..ack.offset(seq + 1);
                for (waiter, place) in append.waiters.drain(..).zip(0..) {
                    waiter.settle(first.clone().map(|first| offsets_of(first + place)));
                }
                if let OpeningState::LookedUp { .. } = self.opening {
                    news = OpeningNews::WorthRemembering(self.last_deletion.expect("it was sent"));
                }
                self.opening = OpeningState::Confirmed;
                AppendState::Stored
            }
            Ok(_) => AppendState::Failed(Error::UNKNOWN),
            Err(Error::Refused(Refusal::ProducerGap { .. } | Refusal::EpochStartsLate)) => {
                match append.state {
                    // Only a later stream of the same name can have forgotten what it acknowledged.
                    AppendState::Sent { leading: true } => {
                        AppendState::Failed(Refusal::NotFound.into())
                    }
                    _ => AppendState::OutOfOrder,
                }
            }
            Err(error) => AppendState::Failed(error),
        };
        while self
            .appends
            .pop_front_if(|append| matches!(append.state, AppendState::Stored))
            .is_some()
        {
            self.front += 1;
        }
        let is_out_of_order =
            |append: &PendingAppend| matches!(append.state, AppendState::OutOfOrder);
        if self.appends.front().is_some_and(is_out_of_order) {
            // An append that is in flight may be refused too, and any that was sent behind it would then hold a call
            // up for as long as an owner waits for a predecessor.
            let is_in_flight = |it: &PendingAppend| matches!(it.state, AppendState::Sent { .. });
            let in_reach = self.appends.iter_mut().take_while(|append| !is_in_flight(append));
            let out_of_order = in_reach.filter(|append| is_out_of_order(append));
            out_of_order.for_each(|append| append.state = AppendState::Due);
        }
        if let Some(PendingAppend { state: AppendState::Failed(error), in_doubt, bodies, .. }) =
            self.appends.front()
        {
            let error = if *in_doubt { Error::UNKNOWN } else { error.clone() };
            if matches!(error, Error::Rejected { status: 413, .. }) && bodies.count() > 1 {
                return OpeningNews::TooLarge;
            }
            // The oldest append is then the first of its epoch, without which a stream stores no later one.
            let may_be_outdated = self.opening == OpeningState::Remembered || self.creates();
            if may_be_outdated && error == Refusal::NotFound.into() && self.look_ups < MAX_LOOK_UPS
            {
                return OpeningNews::Outdated;
            }
            self.fail_all(&error);
            return OpeningNews::Failed;
        }
        news
    }

    fn fail_all(&mut self, error: &Error) {
        let sent = self.appends.drain(..).flat_map(|append| append.waiters);
        let unsent = self.records.drain(..).map(|record| record.waiter);
        sent.chain(unsent).for_each(|waiter| waiter.settle(Err(error.clone())));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use freshet_core::stream::Ack;
    use freshet_core::{Seq, StreamEpoch, StreamId, StreamName, StreamTag};
    use futures::FutureExt;
    use tokio::sync::oneshot;

    use freshet_core::{Salt, SaltRange};

    use super::*;
    use crate::producer::Receipt;
    use crate::producer::buffer::{OwnRecords, ProducerBuffer};

    fn push(queue: &mut StreamQueue) -> Receipt {
        let permit =
            OwnRecords::new(Arc::new(ProducerBuffer::new(1))).reserve(1).now_or_never().unwrap();
        let (reply, receipt) = oneshot::channel();
        let waiter =
            ReceiptSender { reply: Some(reply), permit, name: StreamName::new("a").unwrap() };
        queue.push(QueuedRecord { headers: Default::default(), body: "x".into(), waiter });
        Receipt(receipt)
    }

    fn sent(queue: &mut StreamQueue) -> Vec<u64> {
        std::iter::from_fn(|| queue.next_append()).map(|(counter, _)| counter).collect()
    }

    /// A queue with `N` appends of one record in flight.
    fn flying<const N: usize>() -> (StreamQueue, [Receipt; N]) {
        let mut queue = StreamQueue::new(0, FirstOpening::Remembered(LogicalTime::default()));
        let receipts = std::array::from_fn(|counter| {
            let receipt = push(&mut queue);
            assert_eq!(sent(&mut queue), [counter as u64]);
            receipt
        });
        (queue, receipts)
    }

    fn tag() -> StreamTag {
        StreamTag::of(StreamId::default())
    }

    fn stored(at: u64) -> ItemAttempts {
        let (records, epoch) = (Some(Seq(at)..Seq(at + 1)), StreamEpoch(1));
        let ack = Ack {
            records,
            duplicate: false,
            highest_counter: None,
            closed_at: None,
            epoch,
            tag: tag(),
            salts: Default::default(),
        };
        ItemAttempts { last: Ok(Answer::Appended(ack)), in_doubt: false }
    }

    fn refused(error: impl Into<Error>) -> ItemAttempts {
        ItemAttempts { last: Err(error.into()), in_doubt: false }
    }

    fn gap() -> ItemAttempts {
        refused(Refusal::ProducerGap { expected: 0, received: 1 })
    }

    #[test]
    fn an_append_that_goes_again_in_another_call_stays_in_doubt() {
        let (mut queue, [_, second]) = flying::<2>();
        queue.answer(1, ItemAttempts { in_doubt: true, ..gap() });
        queue.answer(0, stored(0));
        assert_eq!(sent(&mut queue), [1]);
        queue.answer(1, refused(Refusal::Unavailable));
        assert_eq!(second.now_or_never(), Some(Err(Error::UNKNOWN)));
    }

    #[test]
    fn an_opening_is_renewed_only_while_no_record_may_have_been_stored_with_it() {
        let gone = || refused(Refusal::NotFound);
        let (mut queue, _) = flying::<2>();
        assert_eq!(queue.answer(0, gone()), OpeningNews::Outdated);
        queue.open_again(1);
        assert!(queue.begin_look_up() && sent(&mut queue).is_empty());

        let (mut queue, _) = flying::<2>();
        assert_eq!(queue.answer(0, ItemAttempts { in_doubt: true, ..gone() }), OpeningNews::Failed);
        let (mut queue, _) = flying::<2>();
        queue.answer(0, stored(0));
        assert_eq!(queue.answer(1, gone()), OpeningNews::Failed);
    }

    #[test]
    fn nothing_is_sent_behind_the_halves_of_an_append_that_was_too_large() {
        let mut queue = StreamQueue::new(0, FirstOpening::Remembered(LogicalTime::default()));
        for counter in 0..2 {
            (0..2).for_each(|_| drop(push(&mut queue)));
            assert_eq!(sent(&mut queue), [counter]);
        }
        queue.halve(1);
        for counter in 0..2 {
            assert_eq!(sent(&mut queue), [counter]);
            queue.answer(counter, stored(counter));
        }
        assert_eq!(sent(&mut queue), [2, 3]);
    }

    #[test]
    fn the_window_moves_only_with_its_oldest_append() {
        let (mut queue, _) = flying::<WINDOW>();
        push(&mut queue);
        queue.answer(1, stored(1));
        assert!(sent(&mut queue).is_empty());
        queue.answer(0, stored(0));
        assert_eq!(sent(&mut queue), [WINDOW as u64]);
    }

    #[test]
    fn appends_that_overtook_go_again_after_their_predecessor_and_before_new_ones() {
        let (mut queue, _) = flying::<3>();
        queue.answer(2, gap());
        queue.answer(1, gap());
        push(&mut queue);
        assert!(sent(&mut queue).is_empty());
        queue.answer(0, stored(0));
        assert_eq!(sent(&mut queue), [1, 2, 3]);
    }

    #[test]
    fn no_append_goes_again_behind_one_whose_answer_is_still_to_come() {
        let (mut queue, _) = flying::<4>();
        queue.answer(3, gap());
        queue.answer(1, gap());
        queue.answer(0, stored(0));
        assert_eq!(sent(&mut queue), [1]);
        queue.answer(2, gap());
        queue.answer(1, stored(1));
        assert_eq!(sent(&mut queue), [2, 3]);
    }

    #[test]
    fn an_append_that_goes_again_takes_in_none_of_the_records_that_came_since() {
        let (mut queue, _) = flying::<2>();
        queue.answer(1, gap());
        push(&mut queue);
        push(&mut queue);
        queue.answer(0, stored(0));
        assert_eq!(queue.next_append(), Some((1, Bodies::new(&["x"]).unwrap())));
        assert_eq!(queue.next_append(), Some((2, Bodies::new(&["x", "x"]).unwrap())));
    }

    #[test]
    fn a_failure_takes_the_later_records_with_it_and_spares_the_earlier() {
        let (mut queue, receipts) = flying::<3>();
        let closed = Error::from(Refusal::Closed { next: Seq(8) });
        queue.answer(1, refused(closed.clone()));
        queue.answer(0, stored(7));
        let results = receipts.map(|receipt| receipt.now_or_never().unwrap());
        assert_eq!(results, [Ok(tag().at(Seq(7))), Err(closed.clone()), Err(closed)]);
        assert!(queue.is_empty());
    }

    /// A fork or a backup that ends before the record has never heard of its writer's salt.
    #[test]
    fn a_receipt_has_the_offsets_that_a_read_gives_though_another_node_wrote_the_record_before() {
        let [earlier, later] = [1, 2].map(Salt::new);
        let only = |seq, salt| SaltRange { first: Seq(seq), last: Seq(seq), salt };
        let answered = || {
            let ((mut queue, [receipt]), mut answer) = (flying::<1>(), stored(7));
            let Ok(Answer::Appended(ack)) = &mut answer.last else { unreachable!() };
            ack.salts = [only(7, earlier), only(8, later)].into_iter().collect();
            queue.answer(0, answer);
            receipt
        };
        let offsets = tag().salted(Some(earlier)).at(Seq(7))..tag().salted(Some(later)).at(Seq(8));
        assert_eq!(answered().now_or_never(), Some(Ok(offsets.start)));
        assert_eq!(answered().offsets().now_or_never(), Some(Ok(offsets)));
    }

    #[test]
    fn a_stream_that_was_replaced_is_not_retried_for_ever() {
        let (mut queue, [_, second]) = flying::<2>();
        queue.answer(0, stored(0));
        queue.answer(1, gap());
        assert_eq!(sent(&mut queue), [1]);
        queue.answer(1, gap());
        assert_eq!(second.now_or_never(), Some(Err(Refusal::NotFound.into())));
    }
}
