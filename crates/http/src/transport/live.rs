//! How long a live response lasts: for as long as its connection and its token, whether or not its client reads.
//!
//! A reader that has stalled must go on keeping its stream's TTL from running, and any stream may get a TTL later.
//! So a connection with a live response is never idle. TCP's probes end the connection of a client that is gone,
//! and a lack of memory evicts one that has stalled.
//!
//! A response ends by itself when its token does, but it is polled only while its socket takes more. So a task
//! beside it watches the token too.

use std::sync::Arc;

use freshet_host::{Task, ThreadPool};

use super::executor::ResetHandle;
use super::state::ConnectionState;
use crate::auth::Access;
use crate::timing::TOKEN_END_GRACE;

/// Keeps something for a client, and its connection from counting as idle, until this is dropped or the token ends.
enum TokenHold {
    WithoutToken { _held: Box<dyn Send + Sync> },
    Watched { _watcher: Task<()> },
}

impl TokenHold {
    /// Holds `kept`, and runs `afterwards` if the token ends first.
    fn new(
        connection: &ConnectionState,
        access: &Access,
        kept: impl Send + Sync + 'static,
        afterwards: impl Future<Output = ()> + Send + 'static,
    ) -> Self {
        let held = (connection.live_responses.clone(), kept);
        if !access.has_token() {
            return Self::WithoutToken { _held: Box::new(held) };
        }
        let invalidated = access.invalidated();
        let watch = async move {
            invalidated.await;
            drop(held);
            afterwards.await;
        };
        Self::Watched { _watcher: connection.admission.host.spawn(ThreadPool::Requests, watch) }
    }
}

/// A live response, from its head until its last byte has been written.
pub(super) struct LiveResponse {
    access: Access,
    _hold: TokenHold,
}

impl LiveResponse {
    /// `reset` is `None` over HTTP/1.1, which can only end a response early by closing its connection.
    /// `kept` is dropped when the token ends.
    pub fn begin(
        connection: &Arc<ConnectionState>,
        reset: Option<ResetHandle>,
        access: &Access,
        kept: impl Send + Sync + 'static,
    ) -> Self {
        let cut_off = {
            let connection = connection.clone();
            async move {
                connection.admission.host.sleep(TOKEN_END_GRACE).await;
                match reset {
                    Some(stream) => stream.reset(),
                    None => connection.hang_up(),
                }
            }
        };
        Self { access: access.clone(), _hold: TokenHold::new(connection, access, kept, cut_off) }
    }

    /// Keeps something beyond the response's end, for as long as its connection and its token last.
    pub fn keep_until_closed(
        &self,
        connection: &ConnectionState,
        kept: impl Send + Sync + 'static,
    ) {
        let hold = TokenHold::new(connection, &self.access, kept, async {});
        connection.hold_until_closed(Box::new(hold));
    }
}
