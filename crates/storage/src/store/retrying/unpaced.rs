//! The small requests that confirm a batch of the WAL: its receipt, its read-back and the look for the claim.
//!
//! The batch has had its turn in congestion control, so their first attempts wait in no queue. In return
//! their latency [spaces the next batches](super::LogCapacity::confirmation_delay), and it puts off their
//! own hedges: if all of them are slow, they have met a queue, which a hedge would only lengthen.

use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, FutureExt, select};

use super::{RetryingStore, UnpacedKind};

impl RetryingStore {
    /// Makes a `first` attempt outside congestion control. If that gives `None`, or outlasts both `patience`
    /// and twice the current latency of its kind, the request is also `retried` in the ordinary way.
    pub async fn attempt_unpaced<T>(
        &self,
        kind: UnpacedKind,
        patience: Duration,
        first: impl Future<Output = Option<T>>,
        retried: impl Future<Output = T>,
    ) -> T {
        let sent = self.host.now();
        let first = pin!(first.inspect(|answer| {
            if answer.is_some() {
                self.controller.note_unpaced(kind, self.host.now() - sent);
            }
        }));
        let overdue = pin!(async {
            let mut wait = patience;
            while !wait.is_zero() {
                self.host.sleep(wait).await;
                wait = (sent + self.controller.unpaced_latency(kind) * 2) - self.host.now();
            }
        });
        let first = match select(first, overdue).await {
            Either::Left((Some(answer), _)) => return answer,
            Either::Left((None, _)) => return retried.await,
            Either::Right(((), first)) => first,
        };
        match select(first, pin!(retried)).await {
            Either::Left((Some(answer), _)) | Either::Right((answer, _)) => answer,
            Either::Left((None, retried)) => retried.await,
        }
    }
}
