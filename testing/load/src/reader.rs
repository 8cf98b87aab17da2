//! Reads a stream from its start and checks every byte, as a tailer or in a replay.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Instant;

use http::Uri;
use tokio::time::sleep;

use crate::ClientKind;
use crate::check::{self, Known, Position, Wrong};
use crate::protocol::{self, Failure, Mode, Offset};
use crate::sse::Events;
use crate::stream::{CROWDED, Stream};
use crate::worker::Worker;

pub struct Reader {
    worker: Rc<Worker>,
    stream: Arc<Stream>,
    uri: Uri,
    /// Decides which of the eligible nodes to read from.
    choice: usize,
    /// Whether the stream's pending records wait for this reader to get each record.
    is_tailer: bool,
    position: Position,
    offset: Offset,
}

impl Reader {
    fn new(worker: &Rc<Worker>, stream: &Arc<Stream>, is_tailer: bool) -> Self {
        let position = Position { next: 0, up_to_date: false, closed: false };
        let (worker, stream, uri) = (worker.clone(), stream.clone(), worker.uri(stream));
        Self {
            worker,
            stream,
            uri,
            choice: rand::random::<u16>().into(),
            is_tailer,
            position,
            offset: Offset::default(),
        }
    }

    /// Reads all that a stream holds. The checks fail if that is less than was acknowledged.
    pub async fn replay(worker: &Rc<Worker>, stream: &Arc<Stream>) -> Result<(), Wrong> {
        let mut reader = Self::new(worker, stream, false);
        reader.catch_up().await?;
        worker.tally().records_replayed += reader.position.next;
        Ok(())
    }

    /// Makes a tailer and lets it catch up, as stock clients do before they go live.
    pub async fn attach(worker: &Rc<Worker>, stream: &Arc<Stream>) -> Result<Self, Wrong> {
        let mut reader = Self::new(worker, stream, true);
        reader.catch_up().await?;
        Ok(reader)
    }

    /// Follows the stream until it is closed, reconnecting at the last offset whenever need be.
    pub async fn tail(mut self) {
        let sse = rand::random_bool(self.worker.plan().sse_fraction);
        let mode = if sse { Mode::Sse } else { Mode::LongPoll };
        let (client_kind, first_choice) = (self.worker.client_kind, self.choice);
        let mut streak = 0;
        while !self.position.closed {
            let from = self.position.next;
            let outcome = self.read(self.node(), mode).await;
            if outcome.is_ok() || self.position.next > from {
                streak = 0;
            }
            let Err(failure) = outcome else {
                // A balancer sends a node that has come back its share of the new requests.
                if client_kind != ClientKind::Patient {
                    self.choice = first_choice;
                }
                continue;
            };
            match self.worker.absorb(failure, streak) {
                Ok(pause) => sleep(pause).await,
                Err(wrong) => return self.worker.judge(&self.stream, Err(wrong)),
            }
            self.choice = client_kind.another(self.choice, self.worker.nodes.count() - 1);
            streak += 1;
        }
    }

    /// Any node but the one that gets the stream's appends, if there is another.
    fn node(&self) -> usize {
        let others = self.worker.nodes.count().saturating_sub(1).max(1);
        self.stream.entry_node + 1 + self.choice % others
    }

    async fn catch_up(&mut self) -> Result<(), Wrong> {
        let worker = self.worker.clone();
        while !self.position.up_to_date && !self.position.closed {
            let (node, from) = (self.node(), self.position.next);
            worker
                .retry_until_done("a read", node, async |node| self.read(node, Mode::CatchUp).await)
                .await?;
            if self.position == (Position { next: from, up_to_date: false, closed: false }) {
                return Err(Wrong::Protocol(format!("a read at {from} is empty but not the end")));
            }
        }
        Ok(())
    }

    async fn read(&mut self, node: usize, mode: Mode) -> Result<(), Failure> {
        let before = self.stream.known();
        let request = protocol::read_at(&self.uri, self.offset, mode);
        let mut reply = self.worker.send(node, request).await?;
        if mode != Mode::Sse {
            let body = reply.whole_body().await?;
            return Ok(self.advance(&body, protocol::position(&reply)?, before)?);
        }
        // Header values pin the connection's read buffer, which a long-lived reader must let go.
        reply.headers = Default::default();
        let mut events = Events::default();
        while let Some(piece) = reply.next_piece().await? {
            let mut input = &piece[..];
            while let Some(update) = events.next(&mut input) {
                self.advance(&update.data, protocol::control_position(&update.control)?, before)?;
            }
        }
        Ok(())
    }

    fn advance(
        &mut self,
        body: &[u8],
        (to, offset): (Position, Offset),
        before: Known,
    ) -> Result<(), Wrong> {
        let (from, now) = (self.position.next, Instant::now());
        check::records(self.stream.content, self.worker.framing(), from..to.next, body)?;
        to.check(before, self.stream.known())?;
        (self.position, self.offset) = (to, offset);
        if self.is_tailer {
            (from..to.next).for_each(|record| self.note_delivery(record, now));
        }
        Ok(())
    }

    fn note_delivery(&self, record: u64, now: Instant) {
        let delivery = self.stream.pending().deliver(record, now);
        let (shared, mut tally) = (&self.worker.shared, self.worker.tally());
        if !shared.measures(delivery.due) {
            return;
        }
        let latency = now - delivery.due;
        if self.stream.number == CROWDED {
            tally.crowd_delivery.record(latency);
            delivery.spread.into_iter().for_each(|spread| tally.crowd_spread.record(spread));
        } else {
            tally.delivery.record(latency);
            tally.second(shared.unix_second(delivery.due)).delivery.record(latency);
            if let Some(acknowledged) = delivery.acknowledged {
                let longest = &mut tally.second(shared.unix_second(acknowledged)).tail_lag;
                *longest = (now - acknowledged).max(*longest);
            }
        }
    }
}
