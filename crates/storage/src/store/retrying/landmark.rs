//! Requests that are confirmed to have reached the right bucket, for commands that run without a node.
//!
//! No answer tells which bucket gave it. So a write is followed by a look for a *landmark*, an object that
//! only the right bucket has, and then by a look for what was written. A swap that covers the write and
//! the second look covers the first too. A node does the same with its claim.
//!
//! Likewise a listing, or a read that finds nothing, is repeated after a look for the landmark.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::Notify;

use super::{Landmark, READS_BEFORE_DAMAGE, RetryingStore};
use crate::{ListedObject, timing};

impl RetryingStore {
    /// Runs `work` with a handle that is tied to the object under `key`, as it is now. Gives the work
    /// up, with `None`, once the bucket does not show that.
    pub async fn with_landmark<F: Future>(
        &self,
        key: String,
        work: impl FnOnce(Self) -> F,
    ) -> Option<F::Output> {
        let body = loop {
            let body = self.get_unconfirmed(&key, 0).await?;
            if self.shows(&key, &body).await {
                break body;
            }
        };
        let landmark = Arc::new(Landmark { key, body, missed: Notify::new() });
        tokio::select! {
            biased;
            () = landmark.missed.notified() => None,
            outcome = Box::pin(work(Self { landmark: Some(landmark.clone()), ..self.clone() })) => Some(outcome),
        }
    }

    /// Whether a write to `key` has reached the landmark's bucket, if this handle has a landmark. Without
    /// a `body`, any object will do. All bytes are compared, since the key may have had an object of the same
    /// size before, such as a damaged copy. A denial says nothing against the write.
    pub(super) async fn confirm_write(&self, key: &str, body: Option<&[Bytes]>) -> bool {
        if !self.look_for_landmark().await {
            return true;
        }
        let bytes = body.map_or(1, |body| body.iter().map(|part| part.len() as u64).sum());
        let limit = body.is_none().then_some(bytes);
        let Ok(found) = Box::pin(self.try_get(key, bytes, limit)).await else { return true };
        found.is_some_and(|found| body.is_none_or(|body| consists_of(&found, body)))
    }

    /// Makes a listing, and a second one if this handle has a landmark. Gives what either has, in order.
    pub(super) async fn confirm_listing<F: Future<Output = Vec<ListedObject>>>(
        &self,
        list: impl Fn() -> F,
    ) -> Vec<ListedObject> {
        let first = list().await;
        if !self.look_for_landmark().await {
            return first;
        }
        let both = first.into_iter().chain(list().await);
        BTreeMap::from_iter(both.map(|it| (it.key.clone(), it))).into_values().collect()
    }

    /// Returns whether this handle has a landmark, once the bucket has shown it. Never returns if the bucket
    /// fails to do so twice.
    pub(crate) async fn look_for_landmark(&self) -> bool {
        let Some(landmark) = &self.landmark else { return false };
        let look = || Box::pin(self.shows(&landmark.key, &landmark.body));
        if !look().await {
            self.host.sleep(timing::SECOND_LOOK_FOR_LANDMARK_AFTER).await;
            if !look().await {
                landmark.missed.notify_one();
                return std::future::pending().await;
            }
        }
        true
    }

    /// A read is repeated if it differs, since a bit may flip on the way.
    async fn shows(&self, key: &str, body: &Bytes) -> bool {
        for _ in 0..READS_BEFORE_DAMAGE {
            match self.get_unconfirmed(key, 0).await {
                Some(found) if found != *body => {}
                found => return found.is_some(),
            }
        }
        false
    }
}

fn consists_of(object: &[u8], parts: &[Bytes]) -> bool {
    let rest = parts.iter().try_fold(object, |rest, part| rest.strip_prefix(&part[..]));
    rest.is_some_and(<[u8]>::is_empty)
}
