//! The IDs by which nodes' logs and traces know a client's requests.

use std::sync::Arc;

use http::HeaderMap;
use parking_lot::Mutex;

/// Remembers the latest request that the cluster could not serve, wholly or in part. Its clones share that.
///
/// [`crate::Error::Refused`] has no room for an ID, since programs compare it and match it against constants.
#[derive(Clone, Debug, Default)]
pub struct LastRefusal(Arc<Mutex<Option<String>>>);

impl LastRefusal {
    /// What the log of the node that refused calls the request.
    pub fn request_id(&self) -> Option<String> {
        self.0.lock().clone()
    }

    pub(crate) fn note(&self, headers: &HeaderMap) {
        *self.0.lock() = request_id(headers).map(str::to_owned);
    }
}

pub fn request_id(headers: &HeaderMap) -> Option<&str> {
    headers.get("freshet-request-id")?.to_str().ok()
}
