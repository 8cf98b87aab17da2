//! The outcome of a call, for whoever has submitted it.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use freshet_core::StreamTag;
use freshet_core::stream::{Outcome, Refusal};
use futures::FutureExt;
use tokio::sync::oneshot;

pub(super) type OutcomeSender = oneshot::Sender<(Outcome, StreamTag)>;

/// Resolves to a call's outcome. Dropping it cancels the call, unless that has been sent.
pub struct CallFuture {
    receiver: oneshot::Receiver<(Outcome, StreamTag)>,
}

impl CallFuture {
    pub(super) fn channel() -> (OutcomeSender, Self) {
        let (sender, receiver) = oneshot::channel();
        (sender, Self { receiver })
    }

    /// Also gives the tag that makes offsets of the outcome's numbers. An acknowledgement or a refusal
    /// does not name its stream.
    pub fn tagged(&mut self) -> impl Future<Output = (Outcome, StreamTag)> + Send + Unpin {
        (&mut self.receiver).map(|sent| sent.unwrap_or((Err(Refusal::Unknown), StreamTag::ANY)))
    }
}

impl Future for CallFuture {
    type Output = Outcome;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Outcome> {
        Poll::Ready(ready!(self.tagged().poll_unpin(context)).0)
    }
}
