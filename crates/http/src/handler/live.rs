//! How long a live response lasts: for as long as its connection and its token, whether or not its client reads.
//!
//! A response ends by itself when its token does, but it is polled only while its client takes more. So a task
//! beside it watches the token too.

use freshet_door::RequestHandle;
use freshet_host::{Task, ThreadPool};

use crate::auth::Access;
use crate::timing::TOKEN_END_GRACE;

/// A live response, from its head until its last piece has been given to the door.
pub(super) struct LiveResponse {
    pub access: Access,
    _hold: TokenHold,
}

/// Keeps something for a client until this is dropped or the token ends.
enum TokenHold {
    WithoutToken { _kept: Box<dyn Send + Sync> },
    Watched { _watcher: Task<()> },
}

impl LiveResponse {
    /// `kept` is dropped when the token ends.
    pub fn begin(
        request: &RequestHandle,
        access: &Access,
        kept: impl Send + Sync + 'static,
    ) -> Self {
        let _hold = if access.has_token() {
            let (invalidated, cut) = (access.invalidated(), request.clone());
            let watch = async move {
                invalidated.await;
                drop(kept);
                cut.admission().host.sleep(TOKEN_END_GRACE).await;
                cut.reset();
            };
            TokenHold::Watched {
                _watcher: request.admission().host.spawn(ThreadPool::Requests, watch),
            }
        } else {
            TokenHold::WithoutToken { _kept: Box::new(kept) }
        };
        Self { access: access.clone(), _hold }
    }
}
