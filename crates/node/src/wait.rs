//! Waiting for a condition on a value in a `watch` channel.

use freshet_host::watch;

/// Calls `test` on the value now and after each change, and returns its first `Some`.
pub(crate) async fn until<T, R>(
    value: &watch::Sender<T>,
    mut test: impl FnMut(&T) -> Option<R>,
) -> R {
    let mut changes = value.subscribe();
    loop {
        if let Some(found) = test(&changes.borrow_and_update()) {
            return found;
        }
        changes.changed().await;
    }
}
