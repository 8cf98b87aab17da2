//! Response bodies.

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures::stream::{BoxStream, StreamExt};
use hyper::body::{Body, Frame, SizeHint};

use super::exchange::{Exchange, Parcel};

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

/// Content on its way to a client. The answer to a request that was not admitted has none.
pub struct Outgoing(pub(super) Option<(Content, Arc<Exchange>)>);

impl Body for Outgoing {
    type Data = Parcel;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Parcel>, Infallible>>> {
        let Some((content, exchange)) = &mut self.0 else { return Poll::Ready(None) };
        let next = match content {
            Content::Whole(bytes) => (!bytes.is_empty()).then(|| std::mem::take(bytes)),
            Content::Live(frames) => ready!(frames.poll_next_unpin(context)),
        };
        Poll::Ready(next.map(|bytes| Ok(Frame::data(exchange.parcel(bytes)))))
    }

    fn is_end_stream(&self) -> bool {
        self.size_hint().exact() == Some(0)
    }

    fn size_hint(&self) -> SizeHint {
        match &self.0 {
            Some((Content::Whole(bytes), _)) => SizeHint::with_exact(bytes.len() as u64),
            Some((Content::Live(_), _)) => SizeHint::default(),
            None => SizeHint::with_exact(0),
        }
    }
}
