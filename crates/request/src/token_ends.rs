//! Tells whoever holds many tokens that some may have ended before their time.

use std::sync::LazyLock;

use tokio::sync::watch;

/// One for the process, since a needless look at a token does no harm.
static ENDS: LazyLock<watch::Sender<()>> = LazyLock::new(|| watch::Sender::new(()));

/// Call it after a key has been retired, or a subject's settings have changed.
pub fn signal_token_ends() {
    ENDS.send_replace(());
}

pub fn watch_token_ends() -> watch::Receiver<()> {
    ENDS.subscribe()
}
