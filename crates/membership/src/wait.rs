//! Ways to wait: for a condition on a value in a `watch` channel, and for an answer across a pause.

use std::pin::pin;
use std::time::Duration;

use freshet_host::{Host, watch};

const PATIENCE_STEPS: u32 = 5;

/// Calls `test` on the value now and after each change, and returns its first `Some`.
pub async fn until<T, R>(value: &watch::Sender<T>, mut test: impl FnMut(&T) -> Option<R>) -> R {
    let mut changes = value.subscribe();
    loop {
        if let Some(found) = test(&changes.borrow_and_update()) {
            return found;
        }
        changes.changed().await;
    }
}

/// Like [`Host::timeout`], but a pause of this process or thread uses up only a small part of the `patience`. An
/// answer that takes several exchanges gets no further during a pause, and would be given up on waking.
pub async fn while_awake<T>(
    host: &Host,
    patience: Duration,
    work: impl Future<Output = T>,
) -> Option<T> {
    let mut work = pin!(work);
    for _ in 0..PATIENCE_STEPS {
        if let Some(done) = host.timeout(patience / PATIENCE_STEPS, &mut work).await {
            return Some(done);
        }
    }
    None
}
