//! Response bodies.

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use futures::FutureExt;
use futures::stream::{BoxStream, StreamExt};
use hyper::body::{Body, Frame, SizeHint};
use tokio::sync::oneshot;

use super::priority::SMALL_BYTES;
use super::{Exchange, Holding};

pub enum Content {
    Whole(Bytes),
    /// Each item goes out as one frame. A connection on which nothing moves for minutes is closed.
    Live(BoxStream<'static, Bytes>),
}

impl Default for Content {
    fn default() -> Self {
        Self::Whole(Bytes::new())
    }
}

/// Content on its way to a client.
#[derive(Default)]
pub struct Outgoing {
    content: Content,
    /// `None` for the answer to a request that was not admitted, which has no content.
    exchange: Option<Arc<Exchange>>,
    /// Resolves when the last large parcel has been written. An HTTP/2 response does not end before
    /// that, because only until it ends can it be reset to free the parcel.
    written: Option<oneshot::Receiver<Infallible>>,
}

impl Outgoing {
    pub(super) fn new(content: Content, exchange: Arc<Exchange>) -> Self {
        if matches!(content, Content::Whole(_)) {
            exchange.end_tails();
        }
        Self { content, exchange: Some(exchange), written: None }
    }

    fn parcel(&mut self, bytes: Bytes, exchange: Arc<Exchange>) -> Parcel {
        exchange.line().note_use();
        let is_prepaid_in_use = exchange.has_prepaid_parcel.load(Relaxed);
        let memory = exchange.hold_response(bytes.len(), !is_prepaid_in_use);
        if memory.is_none() {
            exchange.has_prepaid_parcel.store(true, Relaxed);
        }
        let mut _on_written = None;
        if exchange.is_multiplexed() && bytes.len() > SMALL_BYTES {
            let (sender, receiver) = oneshot::channel();
            (_on_written, self.written) = (Some(sender), Some(receiver));
        }
        Parcel { bytes, memory, exchange, _on_written }
    }
}

impl Body for Outgoing {
    type Data = Parcel;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Parcel>, Infallible>>> {
        let next = match &mut self.content {
            Content::Whole(bytes) => (!bytes.is_empty()).then(|| std::mem::take(bytes)),
            Content::Live(frames) => ready!(frames.poll_next_unpin(context)),
        };
        let Some(exchange) = self.exchange.clone() else { return Poll::Ready(None) };
        if let Some(bytes) = next {
            return Poll::Ready(Some(Ok(Frame::data(self.parcel(bytes, exchange)))));
        }
        self.content = Content::default();
        if let Some(written) = &mut self.written {
            let Err(_) = ready!(written.poll_unpin(context));
            self.written = None;
        }
        exchange.end_tails();
        Poll::Ready(None)
    }

    fn is_end_stream(&self) -> bool {
        self.size_hint().exact() == Some(0) && self.written.is_none()
    }

    fn size_hint(&self) -> SizeHint {
        match &self.content {
            Content::Whole(bytes) => SizeHint::with_exact(bytes.len() as u64),
            Content::Live(_) => SizeHint::default(),
        }
    }
}

/// A piece of a response body. It is accounted for until hyper has written it and drops it.
pub struct Parcel {
    bytes: Bytes,
    /// `None` for the one parcel that its exchange has paid for.
    memory: Option<Arc<Holding>>,
    exchange: Arc<Exchange>,
    _on_written: Option<oneshot::Sender<Infallible>>,
}

impl Buf for Parcel {
    fn remaining(&self) -> usize {
        self.bytes.len()
    }

    fn chunk(&self) -> &[u8] {
        &self.bytes
    }

    fn advance(&mut self, count: usize) {
        self.bytes.advance(count);
        self.memory.iter().for_each(|memory| memory.note_progress(count));
    }
}

impl Drop for Parcel {
    fn drop(&mut self) {
        if self.memory.is_none() {
            self.exchange.has_prepaid_parcel.store(false, Relaxed);
        }
    }
}
