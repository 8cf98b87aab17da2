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
    /// `None` if there is no token.
    _watcher: Option<Task<()>>,
}

impl LiveResponse {
    pub fn begin(request: &RequestHandle, access: &Access) -> Self {
        let _watcher = access.has_token().then(|| {
            let (invalidated, cut) = (access.invalidated(), request.clone());
            request.admission().host.spawn(ThreadPool::Requests, async move {
                invalidated.await;
                cut.admission().host.sleep(TOKEN_END_GRACE).await;
                cut.reset();
            })
        });
        Self { access: access.clone(), _watcher }
    }
}
