//! Sends some of a node's clients elsewhere, for its [relief](freshet_core::cluster::relief).
//!
//! The client of a dismissed connection is told by `GOAWAY` or `Connection: close`, and sends its next requests over
//! a new one. The open requests go on, live reads included, since no tail on a node that is well may end early. Connections join their groups in turn, and each group has one
//! token, so nothing is kept or checked for each request.

use std::sync::Arc;

use freshet_admission::Admission;
use freshet_core::cluster::relief::CLIENT_GROUPS;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

/// The two signals on which a connection ends. Both are the connection's own, since waiting on the node's token would
/// share one lock among all readers.
pub(super) struct CloseSignals {
    /// Cancelled when the connection is dismissed, and at shutdown.
    pub closing: CancellationToken,
    /// Cancelled only at shutdown.
    pub shutdown: CancellationToken,
}

impl From<CancellationToken> for CloseSignals {
    /// For a connection that is never dismissed.
    fn from(shutdown: CancellationToken) -> Self {
        Self { closing: shutdown.clone(), shutdown }
    }
}

pub(super) struct ClientGroups {
    shutdown: CancellationToken,
    /// Each group's token, and how many connections have joined in all.
    state: Mutex<([CancellationToken; CLIENT_GROUPS], usize)>,
}

impl ClientGroups {
    pub fn new(shutdown: CancellationToken) -> Self {
        Self { state: (std::array::from_fn(|_| shutdown.child_token()), 0).into(), shutdown }
    }

    pub fn join(&self) -> CloseSignals {
        let (groups, joined) = &mut *self.state.lock();
        *joined += 1;
        let closing = groups[*joined % CLIENT_GROUPS].child_token();
        CloseSignals { closing, shutdown: self.shutdown.child_token() }
    }

    /// Dismisses the next group whenever the node asks for that.
    pub async fn dismiss_on_request(self: Arc<Self>, admission: Arc<Admission>) {
        for group in (0..CLIENT_GROUPS).cycle() {
            admission.dismissals.notified().await;
            let next = self.shutdown.child_token();
            let dismissed = std::mem::replace(&mut self.state.lock().0[group], next);
            dismissed.cancel();
        }
    }
}
