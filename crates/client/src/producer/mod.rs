//! A producer: takes records for any number of streams, and stores each once and in order.

mod buffer;
mod config;
mod dispatcher;
mod failures;
mod openings;
mod stream_queue;
mod window;

use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use freshet_core::batch::check_record;
use freshet_core::{Headers, Offset, Record, StreamName};
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::runtime;
use tokio::sync::{mpsc, oneshot};

use self::buffer::{OwnRecords, ProducerBuffer, QueuedRecord, ReceiptSender};
pub use self::config::ProducerConfig;
use self::dispatcher::{Dispatcher, DispatcherInput};
use crate::Error;
use crate::cluster::ClusterHandle;

/// The memory charged for a queued record besides its body: enough for a stream queue of its own.
const RECORD_OVERHEAD_BYTES: usize = 1024;
/// How many configurations a client keeps a dispatcher for. Each may have its own expiry.
const KEPT_DISPATCHERS: usize = 16;

/// A client's dispatchers, with the most recently used last.
#[derive(Clone, Default)]
pub struct SharedDispatchers(Arc<Mutex<Vec<RunningDispatcher>>>);

struct RunningDispatcher {
    config: ProducerConfig,
    /// A dispatcher stops with its runtime, which must not fail the producers of another.
    runtime: runtime::Id,
    records: mpsc::UnboundedSender<DispatcherInput>,
    buffer: Arc<ProducerBuffer>,
}

impl SharedDispatchers {
    /// A new producer on the dispatcher for `config`, which is started if need be.
    pub fn producer(&self, cluster: &ClusterHandle, config: ProducerConfig) -> Producer {
        let runtime = runtime::Handle::current().id();
        let mut kept = self.0.lock();
        kept.retain(|it| !it.records.is_closed());
        let found = kept.iter().position(|it| it.config == config && it.runtime == runtime);
        let dispatcher = found.map(|place| kept.remove(place)).unwrap_or_else(|| {
            let buffer = Arc::new(ProducerBuffer::new(config.buffer_bytes.max(1)));
            let (records, inbox) = mpsc::unbounded_channel();
            cluster.deletions.listen(records.downgrade());
            tokio::spawn(Dispatcher::new(cluster.clone(), config.clone()).run(inbox));
            RunningDispatcher { config, runtime, records, buffer }
        });
        let own = OwnRecords::new(dispatcher.buffer.clone());
        let producer = Producer {
            records: dispatcher.records.clone(),
            own,
            json: dispatcher.config.content_type.is_json(),
        };
        if kept.len() == KEPT_DISPATCHERS {
            kept.remove(0);
        }
        kept.push(dispatcher);
        producer
    }
}

/// Appends records to any number of streams, each exactly once and in order. A clone is the same
/// producer, with the same failures. Records that are queued when the last clone is dropped are still sent.
#[derive(Clone)]
pub struct Producer {
    /// The channel to the dispatcher. It is bounded in effect, since each record first takes a
    /// share of the buffer.
    records: mpsc::UnboundedSender<DispatcherInput>,
    own: Arc<OwnRecords>,
    json: bool,
}

impl Producer {
    /// Queues a record behind the earlier ones of its stream, waiting only for room to do so.
    ///
    /// If a record fails, so do all of this producer's later records for that stream. A record that
    /// this call refuses was never queued, and stops no other.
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
        let permit = self.own.reserve((record.size() + RECORD_OVERHEAD_BYTES) as u32).await;
        let (reply, receipt) = oneshot::channel();
        let waiter = ReceiptSender { reply: Some(reply), permit, name: name.clone() };
        _ = self.records.send(DispatcherInput::Record(QueuedRecord { headers, body, waiter }));
        Ok(Receipt(receipt))
    }

    /// Waits until this producer's records so far are settled, and fails if any has ever failed. Its
    /// new records wait meanwhile.
    pub async fn flush(&self) -> Result<(), Error> {
        self.own.flush().await
    }
}

/// Resolves to a record's offset, whose `seq` is its number, once it is durable. Dropping it changes nothing.
pub struct Receipt(oneshot::Receiver<Result<Range<Offset>, Error>>);

impl Receipt {
    /// The record's offset, and the offset after the record. The first cannot be turned into the second.
    pub async fn offsets(self) -> Result<Range<Offset>, Error> {
        self.0.await.unwrap_or(Err(Error::UNKNOWN))
    }
}

impl Future for Receipt {
    type Output = Result<Offset, Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.0.poll_unpin(context).map(|reply| Ok(reply.unwrap_or(Err(Error::UNKNOWN))?.start))
    }
}
