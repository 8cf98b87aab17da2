//! A producer: takes records for any number of streams, and stores each once and in order.

mod dispatcher;
mod stream_queue;
mod window;

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use freshet_core::batch::check_record;
use freshet_core::stream::{ContentType, Expiry, Retention};
use freshet_core::{Seq, StreamName};
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc, oneshot};

use self::dispatcher::Dispatcher;
use crate::{Client, Error};

/// What a waiting record costs besides its bytes, if it has a stream to itself.
const RECORD_OVERHEAD_BYTES: usize = 1024;

#[derive(Clone, Debug)]
pub struct ProducerConfig {
    pub content_type: ContentType,
    /// Create the streams that do not exist, with this expiry.
    pub or_create: Option<Expiry>,
    /// For the streams that it creates.
    pub retention: Option<Retention>,
    /// How long a record waits for others to share its request.
    pub linger: Duration,
    /// How many calls may be in flight to one node. Records queue behind them, and then go together.
    pub max_in_flight: usize,
    /// A call that takes longer shows a backlog at its node, and fewer are then kept in flight. It
    /// should be well above an append's usual latency.
    pub slow_call: Duration,
    /// How much may be unacknowledged before [`Producer::append`] waits.
    pub buffer_bytes: u32,
    /// Once a record has failed, fail every later one until [`Producer::flush`] has reported it,
    /// so that none is stored behind a hole.
    pub halt_on_failure: bool,
}

impl ProducerConfig {
    /// For streams of this type, which must exist.
    pub fn of(content_type: ContentType) -> Self {
        let (linger, buffer_bytes) = (Duration::from_millis(5), 64 << 20);
        Self {
            content_type,
            or_create: None,
            retention: None,
            linger,
            max_in_flight: 32,
            slow_call: Duration::from_millis(500),
            buffer_bytes,
            halt_on_failure: false,
        }
    }

    /// Creates a stream with its first record.
    pub fn or_create(self, expiry: Expiry) -> Self {
        Self { or_create: Some(expiry), ..self }
    }
}

/// Cheap to clone. When the last clone is dropped, what it has taken is still sent.
#[derive(Clone)]
pub struct Producer {
    /// Bounded by the buffer, in which each record has room before it is sent here.
    records: mpsc::UnboundedSender<(StreamName, QueuedRecord)>,
    buffer: Arc<ProducerBuffer>,
    json: bool,
}

impl Producer {
    pub(crate) fn start(client: Client, config: ProducerConfig) -> Self {
        let bytes = config.buffer_bytes.max(1);
        let room = Semaphore::new(bytes as usize);
        let buffer = Arc::new(ProducerBuffer { bytes, room, first_error: Mutex::new(None) });
        let (records, inbox) = mpsc::unbounded_channel();
        let json = config.content_type.is_json();
        tokio::spawn(Dispatcher::new(client, config).run(inbox));
        Self { records, buffer, json }
    }

    /// Queues a record behind the earlier ones of its stream, waiting only for room to do so.
    ///
    /// If a record fails, so do those that are queued behind it then. Later ones start afresh.
    pub async fn append(
        &self,
        name: &StreamName,
        record: impl Into<Bytes>,
    ) -> Result<Receipt, Error> {
        let body = record.into();
        check_record(&body, self.json)?;
        let bytes = ((body.len() + RECORD_OVERHEAD_BYTES) as u32).min(self.buffer.bytes);
        self.buffer.room.acquire_many(bytes).await.expect("never closed").forget();
        let (reply, receipt) = oneshot::channel();
        let room = BufferPermit { buffer: self.buffer.clone(), bytes };
        _ = self
            .records
            .send((name.clone(), QueuedRecord { body, waiter: ReceiptSender { reply, room } }));
        Ok(Receipt(receipt))
    }

    /// Waits until every record so far is settled, and reports the first failure since the last
    /// flush. New records wait meanwhile.
    pub async fn flush(&self) -> Result<(), Error> {
        let _all = self.buffer.room.acquire_many(self.buffer.bytes).await;
        self.buffer.first_error.lock().take().map_or(Ok(()), Err)
    }
}

/// Resolves to a record's number once it is durable. Dropping it changes nothing.
pub struct Receipt(oneshot::Receiver<Result<Seq, Error>>);

impl Future for Receipt {
    type Output = Result<Seq, Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.0.poll_unpin(context).map(|reply| reply.unwrap_or(Err(Error::UNKNOWN)))
    }
}

struct ProducerBuffer {
    bytes: u32,
    room: Semaphore,
    first_error: Mutex<Option<Error>>,
}

impl ProducerBuffer {
    fn first_error(&self) -> Option<Error> {
        self.first_error.lock().clone()
    }
}

/// A record's share of the buffer.
struct BufferPermit {
    buffer: Arc<ProducerBuffer>,
    bytes: u32,
}

impl Drop for BufferPermit {
    fn drop(&mut self) {
        self.buffer.room.add_permits(self.bytes as usize);
    }
}

struct QueuedRecord {
    body: Bytes,
    waiter: ReceiptSender,
}

struct ReceiptSender {
    reply: oneshot::Sender<Result<Seq, Error>>,
    room: BufferPermit,
}

impl ReceiptSender {
    fn settle(self, result: Result<Seq, Error>) {
        if let Err(error) = &result {
            self.room.buffer.first_error.lock().get_or_insert_with(|| error.clone());
        }
        _ = self.reply.send(result);
    }
}
