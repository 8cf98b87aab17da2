//! Response bodies as hyper sees them. Each chunk is charged to its tenant until it has been
//! written to the socket.

use std::convert::Infallible;
use std::io::IoSlice;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use futures::{FutureExt, StreamExt, stream};
use hyper::body::{Body, Frame, SizeHint};
use tokio::sync::oneshot;

use super::priority::SMALL_BODY_BYTES;
use super::{EvictableMemory, RequestContext};
use crate::response::ResponseBody;
use crate::vectored::VectoredBytes;

/// A response body that charges each of its chunks to the request's tenant.
#[derive(Default)]
pub struct MeteredBody {
    content: ResponseBody,
    /// `None` if the request was not admitted. The body is then empty.
    context: Option<Arc<RequestContext>>,
    /// Resolves when the last large chunk has been written. An HTTP/2 response is kept open until
    /// then, because a response that has ended can no longer be reset to free the chunk.
    written: Option<oneshot::Receiver<Infallible>>,
}

impl MeteredBody {
    pub(super) fn new(content: ResponseBody, context: Arc<RequestContext>) -> Self {
        let content = match (content, context.meter.get()) {
            (ResponseBody::Streaming(frames), Some(meter)) => {
                ResponseBody::Streaming(meter.pace(frames))
            }
            (content @ ResponseBody::Streaming(_), None) => content,
            (content, _) => {
                context.end_tails();
                content
            }
        };
        Self { content, context: Some(context), written: None }
    }

    /// A body of unknown length that never gives a chunk.
    pub(super) fn endless() -> Self {
        Self { content: ResponseBody::Streaming(stream::pending().boxed()), ..Self::default() }
    }

    pub(super) fn was_admitted(&self) -> bool {
        self.context.is_some()
    }

    /// The next chunk, or `None` at the end of the body.
    pub(super) fn poll_chunk(&mut self, task_context: &mut Context<'_>) -> Poll<Option<BodyChunk>> {
        let next = match std::mem::take(&mut self.content) {
            ResponseBody::Full(bytes) => {
                (!bytes.is_empty()).then_some(ChunkBytes::Contiguous(bytes))
            }
            ResponseBody::Vectored(pieces) => Some(ChunkBytes::Vectored(pieces)),
            ResponseBody::Streaming(mut frames) => {
                let frame = frames.poll_next_unpin(task_context);
                self.content = ResponseBody::Streaming(frames);
                ready!(frame).map(ChunkBytes::Contiguous)
            }
        };
        let Some(context) = self.context.clone() else { return Poll::Ready(None) };
        if let Some(bytes) = next {
            return Poll::Ready(Some(self.meter(bytes, context)));
        }
        self.content = ResponseBody::default();
        if let Some(written) = &mut self.written {
            let Err(_) = ready!(written.poll_unpin(task_context));
            self.written = None;
        }
        context.end_tails();
        Poll::Ready(None)
    }

    /// Wraps the next piece of the body, and charges it to the tenant.
    fn meter(&mut self, bytes: ChunkBytes, context: Arc<RequestContext>) -> BodyChunk {
        let size = bytes.as_buf().remaining();
        context.connection().note_use();
        context.meter.get().inspect(|meter| meter.note_sent(size));
        let is_prepaid_in_use = context.has_prepaid_chunk.load(Relaxed);
        let memory = context.hold_response(size, !is_prepaid_in_use);
        if memory.is_none() {
            context.has_prepaid_chunk.store(true, Relaxed);
        }
        let mut _on_written = None;
        if context.is_multiplexed() && size > SMALL_BODY_BYTES {
            let (sender, receiver) = oneshot::channel();
            _on_written = Some(sender);
            self.written = Some(receiver);
        }
        BodyChunk { bytes, memory, context, _on_written }
    }
}

impl Body for MeteredBody {
    type Data = BodyChunk;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        task_context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<BodyChunk>, Infallible>>> {
        self.poll_chunk(task_context).map(|chunk| chunk.map(Frame::data).map(Ok))
    }

    fn is_end_stream(&self) -> bool {
        self.size_hint().exact() == Some(0) && self.written.is_none()
    }

    fn size_hint(&self) -> SizeHint {
        match &self.content {
            ResponseBody::Full(bytes) => SizeHint::with_exact(bytes.len() as u64),
            ResponseBody::Vectored(pieces) => SizeHint::with_exact(pieces.remaining() as u64),
            ResponseBody::Streaming(_) => SizeHint::default(),
        }
    }
}

/// A piece of a response body. It is accounted for until it has been written and is dropped.
pub struct BodyChunk {
    bytes: ChunkBytes,
    /// `None` for a small chunk that the request's own memory covers. A request has one such chunk
    /// at a time.
    memory: Option<Arc<EvictableMemory>>,
    context: Arc<RequestContext>,
    _on_written: Option<oneshot::Sender<Infallible>>,
}

enum ChunkBytes {
    Contiguous(Bytes),
    Vectored(Box<VectoredBytes>),
}

impl ChunkBytes {
    fn as_buf(&self) -> &dyn Buf {
        match self {
            Self::Contiguous(bytes) => bytes,
            Self::Vectored(pieces) => pieces,
        }
    }
}

impl Buf for BodyChunk {
    fn remaining(&self) -> usize {
        self.bytes.as_buf().remaining()
    }

    fn chunk(&self) -> &[u8] {
        self.bytes.as_buf().chunk()
    }

    fn chunks_vectored<'a>(&'a self, slices: &mut [IoSlice<'a>]) -> usize {
        self.bytes.as_buf().chunks_vectored(slices)
    }

    fn advance(&mut self, count: usize) {
        match &mut self.bytes {
            ChunkBytes::Contiguous(bytes) => bytes.advance(count),
            ChunkBytes::Vectored(pieces) => pieces.advance(count),
        }
        self.memory.iter().for_each(|memory| memory.note_progress(count));
    }
}

impl Drop for BodyChunk {
    fn drop(&mut self) {
        if self.memory.is_none() {
            self.context.has_prepaid_chunk.store(false, Relaxed);
        }
    }
}
