//! A dispatcher's memory limit, and the records that count against it until they are settled.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use freshet_core::{Headers, Offset, Record, StreamName};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};

use super::failures::ProducerFailures;
use crate::Error;

pub struct ProducerBuffer {
    /// The capacity.
    pub bytes: u32,
    /// Has a permit for each free byte.
    pub room: Semaphore,
}

impl ProducerBuffer {
    pub fn new(bytes: u32) -> Self {
        Self { bytes, room: Semaphore::new(bytes as usize) }
    }
}

/// What a producer and its clones know of their own records, in a buffer that others may share.
pub struct OwnRecords {
    buffer: Arc<ProducerBuffer>,
    /// Each unsettled record holds one of [`Self::TICKETS`] permits, so a flush waits for them all.
    tickets: Semaphore,
    pub failures: Mutex<ProducerFailures>,
}

impl OwnRecords {
    /// More records than fit in any buffer.
    const TICKETS: u32 = 1 << 24;

    pub fn new(buffer: Arc<ProducerBuffer>) -> Arc<Self> {
        let tickets = Semaphore::new(Self::TICKETS as usize);
        Arc::new(Self { buffer, tickets, failures: Mutex::default() })
    }

    /// Waits for room for one more record. One that is larger than the buffer takes all of it.
    pub async fn reserve(self: &Arc<Self>, bytes: u32) -> BufferPermit {
        let bytes = bytes.min(self.buffer.bytes);
        let ticket = self.tickets.acquire().await.expect("never closed");
        self.buffer.room.acquire_many(bytes).await.expect("never closed").forget();
        ticket.forget();
        BufferPermit { owner: self.clone(), bytes }
    }

    pub async fn flush(&self) -> Result<(), Error> {
        let _all = self.tickets.acquire_many(Self::TICKETS).await;
        self.failures.lock().check_all()
    }
}

/// A record's share of the buffer and its ticket, which are freed when this is dropped.
pub struct BufferPermit {
    pub owner: Arc<OwnRecords>,
    bytes: u32,
}

impl Drop for BufferPermit {
    fn drop(&mut self) {
        self.owner.buffer.room.add_permits(self.bytes as usize);
        self.owner.tickets.add_permits(1);
    }
}

pub struct QueuedRecord {
    pub headers: Headers<'static>,
    pub body: Bytes,
    pub waiter: ReceiptSender,
}

impl QueuedRecord {
    pub fn record(&self) -> Record<'_> {
        Record { headers: self.headers.borrowed(), body: &self.body }
    }
}

/// The other end of a record's [`crate::Receipt`].
pub struct ReceiptSender {
    /// `None` once the record is settled.
    pub reply: Option<oneshot::Sender<Result<Range<Offset>, Error>>>,
    pub permit: BufferPermit,
    pub name: StreamName,
}

impl ReceiptSender {
    /// Resolves the receipt, and frees the record's share of the buffer.
    pub fn settle(mut self, result: Result<Range<Offset>, Error>) {
        self.reply_once(result);
    }

    fn reply_once(&mut self, result: Result<Range<Offset>, Error>) {
        let Some(reply) = self.reply.take() else { return };
        if let Err(error) = &result {
            self.permit.owner.failures.lock().add(&self.name, error);
        }
        _ = reply.send(result);
    }
}

/// A record that is dropped unsettled, as when the dispatcher's runtime stops, has failed too.
impl Drop for ReceiptSender {
    fn drop(&mut self) {
        self.reply_once(Err(Error::UNKNOWN));
    }
}
