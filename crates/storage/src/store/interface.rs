//! What Freshet asks of an object store.

use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;

/// Each call is one attempt. A write that fails may have taken effect, or may take effect later.
#[async_trait]
pub trait Store: Send + Sync + 'static {
    async fn put(&self, key: &str, body: Vec<Bytes>, mode: Put) -> Result<(), StoreError>;

    /// A range that reaches past the end is cut short.
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, StoreError>;

    /// The objects in `folder` whose keys lie strictly between the ends of `keys`, in order.
    async fn list(&self, folder: &str, keys: Range<&str>) -> Result<Vec<ListedObject>, StoreError>;

    /// Keys that are absent are no error.
    async fn delete(&self, keys: &[String]) -> Result<(), StoreError>;

    /// As last measured: it makes no request.
    fn space(&self) -> Space {
        Space { free_bytes: u64::MAX, is_low: false }
    }
}

/// The room that is left in a store. Only a directory's has a limit.
#[derive(Clone, Copy, Debug)]
pub struct Space {
    pub free_bytes: u64,
    /// What is left must be kept for deleting and recovering, so appends are refused.
    pub is_low: bool,
}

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

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// Proves nothing: clients also report a conflict that they gave up on in this way.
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
    #[error("{0}")]
    Failed(String),
}

impl StoreError {
    /// Whether the attempt got no answer about its object.
    pub fn is_failure(&self) -> bool {
        !matches!(self, Self::Exists | Self::NotFound)
    }
}
