//! A stream that the load is using, and what its one writer knows of it.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use freshet_core::StreamName;
use freshet_core::stream::Chunk;
use tokio::time::Instant;

use super::observed::Timed;
use crate::Content;
use crate::check::{self, Known, Position, Wrong};

/// How a stream's requests travel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Via {
    /// In batch calls and `/v1/tail`, to the owner.
    Batch,
    /// In the protocol's own calls, to this node. SSE goes to the next.
    Stock(usize),
}

/// A record that has become due.
#[derive(Clone, Copy)]
pub struct Due {
    pub number: u64,
    pub closes: bool,
    pub timed: Timed,
    pub at: Instant,
}

/// A stream's appends that are not acknowledged.
#[derive(Default)]
pub struct Pipeline {
    pub unsent: VecDeque<Due>,
    pub in_flight: usize,
    /// Those in flight that have failed before. They hold back the unsent ones, which would only find a gap.
    pub failed: usize,
}

pub struct Entity {
    pub name: StreamName,
    pub content: Content,
    pub via: Via,
    /// The number of the first record that this load appends, whose producer's counter is 0.
    pub first: u64,
    pub known: Cell<Known>,
    pub ttl: Cell<Option<Duration>>,
    pub pipeline: RefCell<Pipeline>,
    /// If the stream is tailed, when each record was due that its tailer has not had yet.
    pub undelivered: RefCell<Option<VecDeque<Instant>>>,
}

impl Entity {
    pub fn new(name: StreamName, content: Content, via: Via, records: u64) -> Rc<Self> {
        let known = Known { sent: records, acknowledged: records, ..Known::default() }.into();
        let (ttl, pipeline, undelivered) = Default::default();
        Rc::new(Self { name, content, via, first: records, known, ttl, pipeline, undelivered })
    }

    /// Takes the next record that may be sent.
    pub fn take_unsent(&self) -> Option<Due> {
        // An earlier round may have written to this stream. The protocol refuses an append that
        // overtakes the first of a producer's new epoch, so that first one goes alone.
        let begins_epoch = self.first > 0 && self.known.get().acknowledged == self.first;
        // As in the Rust producer, and in npm's.
        let window = match self.via {
            _ if begins_epoch => 1,
            Via::Batch => 32,
            Via::Stock(_) => 5,
        };
        let pipeline = &mut *self.pipeline.borrow_mut();
        let may_send = pipeline.failed == 0 && pipeline.in_flight < window;
        pipeline.unsent.pop_front_if(|_| may_send).inspect(|_| pipeline.in_flight += 1)
    }

    /// The number of the record that the tailer is to get next.
    pub fn next_delivery(&self) -> u64 {
        self.known.get().sent - self.undelivered.borrow().as_ref().map_or(0, VecDeque::len) as u64
    }

    /// Describes the stream's tail, with what shows whether the stream may have expired while the tail was stuck.
    pub fn describe_tail(&self) -> String {
        let undelivered = self.undelivered.borrow();
        let lag = undelivered.iter().flatten().next().map(Instant::elapsed).unwrap_or_default();
        format!("a tail that is {lag:.1?} behind, of a stream with the TTL {:?},", self.ttl.get())
    }

    /// Checks that a chunk has the right records from number `from` on. Returns where it leaves its reader.
    pub fn check_chunk(&self, from: u64, chunk: &Chunk) -> Result<Position, Wrong> {
        if chunk.start.0 != from {
            return Err(Wrong::Protocol(format!("a read from {from} began at {}", chunk.start)));
        }
        let next = chunk.end().0;
        check::separate_records(self.content, from..next, chunk.bodies())?;
        Ok(Position { next, up_to_date: chunk.is_up_to_date(), closed: chunk.is_final() })
    }
}
