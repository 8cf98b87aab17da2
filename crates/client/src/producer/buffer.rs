//! A producer's memory limit, and the records that count against it until they are settled.

use std::sync::Arc;

use bytes::Bytes;
use freshet_core::{Headers, Record, Seq};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};

use super::failures::{FailureReport, FailuresByCaller, ProducerCaller};
use crate::Error;

pub struct ProducerBuffer {
    /// The capacity.
    pub bytes: u32,
    /// Has a permit for each free byte.
    pub room: Semaphore,
    /// The failures since the last flush ended. That flush replaces the report and does not empty it,
    /// since other flushes may be waiting for the same records.
    pub unreported: Mutex<FailureReport>,
    pub unreported_by_caller: Mutex<FailuresByCaller>,
}

impl ProducerBuffer {
    pub fn new(bytes: u32) -> Self {
        Self {
            bytes,
            room: Semaphore::new(bytes as usize),
            unreported: Mutex::default(),
            unreported_by_caller: Mutex::default(),
        }
    }
}

/// A record's share of the buffer, which is freed when this is dropped.
pub struct BufferPermit {
    pub buffer: Arc<ProducerBuffer>,
    pub bytes: u32,
}

impl Drop for BufferPermit {
    fn drop(&mut self) {
        self.buffer.room.add_permits(self.bytes as usize);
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
    pub reply: Option<oneshot::Sender<Result<Seq, Error>>>,
    pub permit: BufferPermit,
    pub appender: ProducerCaller,
}

impl ReceiptSender {
    /// Resolves the receipt, and frees the record's share of the buffer.
    pub fn settle(mut self, result: Result<Seq, Error>) {
        self.reply_once(result);
    }

    fn reply_once(&mut self, result: Result<Seq, Error>) {
        let Some(reply) = self.reply.take() else { return };
        if let Err(error) = &result {
            self.permit.buffer.unreported.lock().add(error);
            self.permit.buffer.unreported_by_caller.lock().add(self.appender, error);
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
