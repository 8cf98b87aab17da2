//! What Freshet asks of an object store.

use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_core::Timestamp;

/// The most keys in one call of [`Store::delete`], which is what S3 accepts in one request. The
/// clients of other stores split a call into their own smaller batches.
pub const KEYS_PER_DELETE: usize = 1000;

/// An object store, such as S3. Each call is one attempt, without retries. A write that fails may
/// have taken effect, or may take effect later.
#[async_trait]
pub trait Store: Send + Sync + 'static {
    async fn put(&self, key: &str, body: Vec<Bytes>, mode: Put) -> Result<(), StoreError>;

    /// Reads an object, or a range of its bytes. A range that reaches past the end is cut short.
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, StoreError>;

    /// The objects in `folder` whose keys lie strictly between the ends of `keys`, in order.
    async fn list(&self, folder: &str, keys: Range<&str>) -> Result<Vec<ListedObject>, StoreError>;

    /// The first `limit` of those objects. A store that may hold millions must not list the rest.
    async fn list_first(
        &self,
        folder: &str,
        keys: Range<&str>,
        limit: usize,
    ) -> Result<Vec<ListedObject>, StoreError> {
        let mut listed = self.list(folder, keys).await?;
        listed.truncate(limit);
        Ok(listed)
    }

    /// Deletes the objects. A key that is absent is no error.
    async fn delete(&self, keys: &[String]) -> Result<(), StoreError>;

    /// When the object was written, to the second and by the store's own clock, if it has one.
    async fn written_at(&self, _key: &str) -> Result<Option<Timestamp>, StoreError> {
        Ok(None)
    }

    /// What the store's own clock shows, to the second, if it has one. This only asks whether `key` exists,
    /// and takes the `Date` of the answer.
    async fn date(&self, _key: &str) -> Result<Option<Timestamp>, StoreError> {
        Ok(None)
    }

    /// Makes every deletion so far durable, whichever process made it. Only a directory can show an
    /// object as absent before that.
    async fn sync_deletions(&self) -> Result<(), StoreError> {
        Ok(())
    }

    /// The free space as last measured. This makes no request.
    fn space(&self) -> Space {
        Space { free_bytes: u64::MAX, is_low: false }
    }
}

/// The free space in a store. Only a directory has a limit.
#[derive(Clone, Copy, Debug)]
pub struct Space {
    pub free_bytes: u64,
    /// Whether appends must be refused, to keep the remaining space for deletions and recovery.
    pub is_low: bool,
}

/// What a PUT does if the key exists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Put {
    IfAbsent,
    Overwrite,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ListedObject {
    pub key: String,
    pub bytes: u64,
}

/// Why one attempt at a request did not succeed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// A conditional write was refused. This does not prove that the object exists: S3 clients
    /// report a conflict with a concurrent write in the same way.
    #[error("the object exists already")]
    Exists,
    #[error("the object does not exist")]
    NotFound,
    /// The store asks for fewer requests, with 503 or 429.
    #[error("{0}")]
    Throttled(String),
    /// The store will not serve this request, with 403 for instance. That may be about the object or
    /// about the node's credentials, and one attempt cannot tell which.
    #[error("{0}")]
    Denied(String),
    /// The answer to a listing says that the bucket itself does not exist.
    #[error("{0}")]
    NoBucket(String),
    #[error("{0}")]
    Failed(String),
}

impl StoreError {
    /// Whether the attempt failed, as opposed to learning that its object exists or does not.
    pub fn is_failure(&self) -> bool {
        !matches!(self, Self::Exists | Self::NotFound)
    }
}
