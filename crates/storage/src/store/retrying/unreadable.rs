//! Tells an object that the store refuses to serve from a store that refuses this node everything.
//!
//! An archived object answers 403, and so does every object once the node's credentials have expired.
//! So a denied GET is followed by a *control*: a GET of an object that is known to be sound. Only an
//! object that is denied again and again, with an answered control after each denial, is unreadable.
//! Nothing is remembered, so the next read of an object that has been repaired succeeds.

use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use freshet_core::Generation;
use freshet_host::Backoff;

use super::congestion::StoreRequest;
use super::{ReadError, RetryingStore, Unreadable};
use crate::{Store, StoreError, Tagged, keys};

/// How many denials in a row make an object unreadable. While new credentials spread through a
/// store, it may deny requests at random. At worst, when it denies half, one read in 4^8 is
/// misjudged.
const DENIALS_BEFORE_UNREADABLE: u32 = 8;

impl RetryingStore {
    /// Reads an object, or returns `None` if it is absent. Fails with [`ReadError::Unreadable`] if
    /// only this object is denied, and with [`ReadError::Unavailable`] once `patience` has run out.
    pub(super) async fn get_or_diagnose(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        request: StoreRequest,
        patience: Duration,
    ) -> Result<Option<Tagged>, ReadError> {
        // Patience runs from the first failure, so that time in this node's own queue does not
        // count.
        let first_failure = OnceLock::new();
        let is_late =
            || self.host.now() - *first_failure.get_or_init(|| self.host.now()) >= patience;
        let get = async |key: &str, range: Option<Range<u64>>, request| {
            let gives_up = |error: &_| matches!(error, StoreError::Denied(_)) || is_late();
            let call = |store| get_if_present(store, key.to_owned(), range.clone());
            self.retry(key, request, gives_up, call).await
        };
        let unavailable = |error| ReadError::Unavailable(format!("{key}: {error}"));
        let mut backoff = Backoff::new(&self.host, "a request to the store");
        let mut denials = 0;
        loop {
            let error = match get(key, range.clone(), request).await {
                Err(StoreError::Denied(error)) => error,
                found => return found.map_err(unavailable),
            };
            match get(&keys::claim(Generation(1)), None, StoreRequest::GetUpTo(0)).await {
                Ok(_) => denials += 1,
                Err(error) if is_late() => return Err(unavailable(error)),
                Err(error) => {
                    denials = 0;
                    backoff.wait(error).await;
                }
            }
            if denials == DENIALS_BEFORE_UNREADABLE {
                return Err(Unreadable { key: key.to_owned(), error }.into());
            }
        }
    }
}

pub(super) async fn get_if_present(
    store: Arc<dyn Store>,
    key: String,
    range: Option<Range<u64>>,
) -> Result<Option<Tagged>, StoreError> {
    match store.get_tagged(&key, range).await {
        Err(StoreError::NotFound) => Ok(None),
        found => found.map(Some),
    }
}
