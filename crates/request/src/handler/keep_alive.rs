//! The keep-alives of a response that is silent nearly all of the time, and of which a node has very many.
//!
//! This is the body's outermost layer, and it polls the inner ones only when they have asked for that. So a
//! keep-alive touches none of their memory. `journal/decisions/live-views.md` has what that saves.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::{Context, Poll, Wake, Waker, ready};
use std::time::Duration;

use bytes::Bytes;
use freshet_node::Node;
use futures::stream::BoxStream;
use futures::task::AtomicWaker;
use futures::{Stream, StreamExt};
use tokio::time::{Instant, Sleep, sleep};

use crate::timing::{KEEP_ALIVE_TICK, TAIL_KEEP_ALIVE_INTERVAL};

/// Lines of JSON, with an empty one after each silence.
pub(super) struct KeptAliveLines {
    lines: BoxStream<'static, Bytes>,
    wake: Arc<LinesWake>,
    silence: Pin<Box<Sleep>>,
    node: Node,
}

struct LinesWake {
    is_due: AtomicBool,
    door: AtomicWaker,
}

impl Wake for LinesWake {
    fn wake(self: Arc<Self>) {
        self.is_due.store(true, SeqCst);
        self.door.wake();
    }
}

impl KeptAliveLines {
    pub fn new(lines: BoxStream<'static, Bytes>, node: Node) -> Self {
        let wake = Arc::new(LinesWake { is_due: true.into(), door: AtomicWaker::new() });
        Self { lines, wake, silence: Box::pin(sleep(longest_silence(&node))), node }
    }
}

/// The keep-alives of all responses fall on the same ticks, so that they share the door's turns and its writes.
fn longest_silence(node: &Node) -> Duration {
    let due = node.host().uptime() + TAIL_KEEP_ALIVE_INTERVAL;
    let past_tick = due.as_nanos() % KEEP_ALIVE_TICK.as_nanos();
    TAIL_KEEP_ALIVE_INTERVAL - Duration::from_nanos(past_tick as u64)
}

impl Stream for KeptAliveLines {
    type Item = Bytes;

    fn poll_next(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Bytes>> {
        let Self { lines, wake, silence, node } = self.get_mut();
        wake.door.register(context.waker());
        let line = if wake.is_due.swap(false, SeqCst)
            && let Poll::Ready(line) =
                lines.poll_next_unpin(&mut Context::from_waker(&Waker::from(wake.clone())))
        {
            wake.is_due.store(true, SeqCst);
            line
        } else {
            ready!(silence.as_mut().poll(context));
            // A node that is cut off from the owners would otherwise let a stale response pass for a quiet one.
            node.is_ready().then(|| Bytes::from_static(b"\n"))
        };
        silence.as_mut().reset(Instant::now() + longest_silence(node));
        Poll::Ready(line)
    }
}
