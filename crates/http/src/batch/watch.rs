//! `POST /v1/watch`: one response with several live views and tails.
//!
//! An idle view is a plain value. One that is stale is read in a task of its own, since the door stops polling a
//! response whose client has stalled, and the reads would then hold their memory for as long as the client liked.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use freshet_host::{Task, ThreadPool};
use freshet_node::{LiveView, Node};
use futures::future::OptionFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};

use super::json;
use crate::handler::{EvictableMemory, RequestContext};

/// The response's body. `tails` has their frames, with the only keep-alives, and ends only if the response must.
pub fn frames(
    views: Vec<LiveView>,
    tails: Option<BoxStream<'static, Bytes>>,
    node: &Node,
    context: &Arc<RequestContext>,
) -> BoxStream<'static, Bytes> {
    let views = views.into_iter().map(ViewState::Idle).collect();
    let views = WatchedViews { views, next_turn: 0, node: node.clone(), context: context.clone() };
    stream::unfold(Box::new(WatchResponse { views, tails }), WatchResponse::next_frame).boxed()
}

struct WatchResponse {
    views: WatchedViews,
    tails: Option<BoxStream<'static, Bytes>>,
}

struct WatchedViews {
    views: Box<[ViewState]>,
    /// The view that is looked at first, so that a busy one cannot starve the others.
    next_turn: usize,
    node: Node,
    context: Arc<RequestContext>,
}

enum ViewState {
    Idle(LiveView),
    Reading(Task<EncodedUpdate>),
    /// It has had its error.
    Ended,
}

struct EncodedUpdate {
    bytes: Vec<u8>,
    _memory: Option<Arc<EvictableMemory>>,
    /// `None` if the line is the view's last.
    view: Option<LiveView>,
}

impl WatchResponse {
    /// The next frame, or `None` to end the response. Ending early is safe, since the client asks again.
    async fn next_frame(mut self: Box<Self>) -> Option<(Bytes, Box<Self>)> {
        let Self { views, tails } = &mut *self;
        let context = views.context.clone();
        if tails.is_none() && views.views.iter().all(|view| matches!(view, ViewState::Ended)) {
            return None;
        }
        let has_tails = tails.is_some();
        let frame = tokio::select! {
            biased;
            () = context.shutdown(), if !has_tails => return None,
            Some(frame) = OptionFuture::from(tails.as_mut().map(StreamExt::next)) => frame?,
            line = poll_fn(|context| views.poll_line(context)) => line,
        };
        Some((frame, self))
    }
}

impl WatchedViews {
    fn poll_line(&mut self, context: &mut Context<'_>) -> Poll<Bytes> {
        for turn in self.next_turn..self.next_turn + self.views.len() {
            let index = turn % self.views.len();
            let state = &mut self.views[index];
            if matches!(state, ViewState::Idle(view) if view.poll_stale(context).is_ready())
                && let ViewState::Idle(view) = std::mem::replace(state, ViewState::Ended)
            {
                let reading = read_line(index, view, self.context.clone());
                *state = ViewState::Reading(self.node.host().spawn(ThreadPool::Requests, reading));
            }
            if let ViewState::Reading(task) = state
                && let Poll::Ready(EncodedUpdate { bytes, view, .. }) = task.poll_unpin(context)
            {
                *state = view.map_or(ViewState::Ended, ViewState::Idle);
                self.next_turn = index + 1;
                return Poll::Ready(bytes.into());
            }
        }
        Poll::Pending
    }
}

/// Reads the view's next update. If there is no memory for it, it waits for that, and then lists the view again.
async fn read_line(
    index: usize,
    mut view: LiveView,
    context: Arc<RequestContext>,
) -> EncodedUpdate {
    let mut awaited: Option<Arc<EvictableMemory>> = None;
    loop {
        let update = view.next().await;
        let mut bytes = Vec::new();
        json::write_view_line(index, &update, &mut bytes);
        // Only the length is charged to the client, so the buffer must have no spare capacity.
        bytes.shrink_to_fit();
        if update.is_err() {
            return EncodedUpdate { bytes, _memory: None, view: None };
        }
        let size = bytes.len();
        let memory = awaited.take().filter(|it| it.bytes() >= size);
        if let Some(memory) = memory.or_else(|| context.try_read_ahead(size)) {
            return EncodedUpdate { bytes, _memory: Some(memory), view: Some(view) };
        }
        drop((update, bytes));
        view.start_again();
        // The view may have grown by the time that it is read again.
        awaited = Some(context.read_ahead(size + size / 4).await);
    }
}
