//! A producer's memory limit, and the records that count against it until they are settled.

use std::sync::Arc;

use bytes::Bytes;
use freshet_core::{Headers, Record, Seq};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};

use crate::Error;

pub struct ProducerBuffer {
    /// The capacity.
    pub bytes: u32,
    /// Has a permit for each free byte.
    pub room: Semaphore,
    /// The first failure since the last flush.
    pub first_error: Mutex<Option<Error>>,
}

impl ProducerBuffer {
    pub fn first_error(&self) -> Option<Error> {
        self.first_error.lock().clone()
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
    pub reply: oneshot::Sender<Result<Seq, Error>>,
    pub permit: BufferPermit,
}

impl ReceiptSender {
    /// Resolves the receipt, and frees the record's share of the buffer.
    pub fn settle(self, result: Result<Seq, Error>) {
        if let Err(error) = &result {
            self.permit.buffer.first_error.lock().get_or_insert_with(|| error.clone());
        }
        _ = self.reply.send(result);
    }
}
