//! A producer: takes records for any number of streams, and stores each once and in order.

mod buffer;
mod config;
mod dispatcher;
mod failures;
mod stream_queue;
mod window;

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use freshet_core::batch::check_record;
use freshet_core::{Headers, Record, Seq, StreamName};
use futures::FutureExt;
use tokio::sync::{mpsc, oneshot};

use self::buffer::{BufferPermit, ProducerBuffer, QueuedRecord, ReceiptSender};
pub use self::config::ProducerConfig;
use self::dispatcher::Dispatcher;
use self::failures::ProducerCaller;
use crate::Error;
use crate::cluster::ClusterHandle;

/// The memory charged for a queued record besides its body: enough for a stream queue of its own.
const RECORD_OVERHEAD_BYTES: usize = 1024;

/// Appends records to any number of streams, each exactly once and in order. Cheap to clone.
/// Records that are queued when the last clone is dropped are still sent.
#[derive(Clone)]
pub struct Producer {
    /// The channel to the dispatcher. It is bounded in effect, since each record first takes a
    /// share of the buffer.
    records: mpsc::UnboundedSender<(StreamName, QueuedRecord)>,
    buffer: Arc<ProducerBuffer>,
    json: bool,
}

impl Producer {
    pub(crate) fn start(cluster: ClusterHandle, config: ProducerConfig) -> Self {
        let buffer = Arc::new(ProducerBuffer::new(config.buffer_bytes.max(1)));
        let (records, inbox) = mpsc::unbounded_channel();
        let json = config.content_type.is_json();
        tokio::spawn(Dispatcher::new(cluster, config).run(inbox));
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
        self.append_with_headers(name, Headers::NONE, record).await
    }

    /// Like [`Self::append`], for a record that has headers.
    pub async fn append_with_headers(
        &self,
        name: &StreamName,
        headers: Headers<'static>,
        body: impl Into<Bytes>,
    ) -> Result<Receipt, Error> {
        let body = body.into();
        let record = Record { headers: headers.borrowed(), body: &body };
        check_record(&record, self.json)?;
        let bytes = ((record.size() + RECORD_OVERHEAD_BYTES) as u32).min(self.buffer.bytes);
        self.buffer.room.acquire_many(bytes).await.expect("never closed").forget();
        let (reply, receipt) = oneshot::channel();
        let permit = BufferPermit { buffer: self.buffer.clone(), bytes };
        let waiter =
            ReceiptSender { reply: Some(reply), permit, appender: ProducerCaller::current() };
        _ = self.records.send((name.clone(), QueuedRecord { headers, body, waiter }));
        Ok(Receipt(receipt))
    }

    /// Waits until every record so far is settled. New records wait meanwhile.
    ///
    /// It fails if a record has failed that no flush had reported when this one began, or one that this
    /// task has appended since its own last flush.
    pub async fn flush(&self) -> Result<(), Error> {
        let at_start = self.buffer.unreported.lock().clone();
        let _all = self.buffer.room.acquire_many(self.buffer.bytes).await;
        let at_end = std::mem::take(&mut *self.buffer.unreported.lock());
        let report = self.buffer.unreported_by_caller.lock().take(ProducerCaller::current());
        [at_start.get(), at_end.get()].iter().flatten().for_each(|error| report.add(error));
        report.get().map_or(Ok(()), Err)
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
