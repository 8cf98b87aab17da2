//! What Freshet asks of an object store.

use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_core::Timestamp;

use crate::Tag;
use crate::keys;

/// The most keys in one call of [`Store::delete`], which is what S3 accepts in one request. The
/// clients of other stores split a call into their own smaller batches.
pub const KEYS_PER_DELETE: usize = 1000;

/// The most keys that S3 lists in one answer.
pub(crate) const KEYS_PER_LIST: usize = 1000;

/// An object store, such as S3. Each call is one attempt, without retries. A write that fails may
/// have taken effect, or may take effect later.
#[async_trait]
pub trait Store: Send + Sync + 'static {
    /// Writes an object, and returns its tag.
    async fn put(&self, key: &str, body: Vec<Bytes>, mode: Put) -> Result<Tag, StoreError>;

    /// Reads an object, or a range of its bytes. A range that reaches past the end is cut short.
    async fn get_tagged(&self, key: &str, range: Option<Range<u64>>) -> Result<Tagged, StoreError>;

    /// Like [`Self::get_tagged`], for a caller that needs only the bytes.
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, StoreError> {
        Ok(self.get_tagged(key, range).await?.body)
    }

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

    /// The first keys in `folder` that follow `after`, all from one answer of the store, and so from one bucket.
    /// A store whose other listings may join several answers must implement this, and a wrapper must pass it on.
    async fn list_one_page(&self, folder: &str, after: &str) -> Result<ListedPage, StoreError> {
        ListedPage::of_unpaged(self, folder, after).await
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

    /// Searches one page of `folder` for an object that has been deleted or replaced, and whose bytes the bucket
    /// still keeps, as it does with versioning or soft deletion.
    async fn find_old_version(
        &self,
        _folder: &str,
        _from: VersionCursor,
    ) -> Result<VersionSearch, StoreError> {
        Ok(VersionSearch::Ended(None))
    }

    /// Whether the store is a directory on this machine.
    fn is_local(&self) -> bool {
        false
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

/// What a PUT demands of its key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Put {
    IfAbsent,
    Overwrite,
    /// The key must exist, and its object must have this tag.
    IfMatch(Tag),
}

impl Put {
    /// Whether a store must take the PUT, given the tag of the key's object, if it has one.
    pub fn allows(&self, current: Option<&Tag>) -> bool {
        match self {
            Self::IfAbsent => current.is_none(),
            Self::Overwrite => true,
            Self::IfMatch(tag) => current == Some(tag),
        }
    }
}

/// The answer to a GET. All of it describes one write to the key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tagged {
    /// The bytes that were asked for.
    pub body: Bytes,
    /// The size in bytes of the whole object.
    pub size: u64,
    pub tag: Tag,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ListedObject {
    pub key: String,
    pub bytes: u64,
    /// By the store's own clock, and perhaps only to the second. `None` if the store does not say.
    pub written_at: Option<Timestamp>,
}

/// One answer to a listing. A store may cut it short anywhere.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListedPage {
    /// In order. Only the last page may have none.
    pub keys: Vec<String>,
    pub is_last: bool,
}

impl ListedPage {
    /// A page of a store that gives any listing in one answer.
    pub(super) async fn of_unpaged(
        store: &(impl Store + ?Sized),
        folder: &str,
        after: &str,
    ) -> Result<Self, StoreError> {
        let listed = store.list_first(folder, after..keys::END, KEYS_PER_LIST).await?;
        let keys = Vec::from_iter(listed.into_iter().map(|object| object.key));
        Ok(Self { is_last: keys.len() < KEYS_PER_LIST, keys })
    }
}

/// Why one attempt at a request did not succeed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// A conditional write was refused. This does not say what the key holds: a conflict with a
    /// concurrent write is reported in the same way, and so is a key that [`Put::IfMatch`] finds missing.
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
    /// A bulk delete has removed some of its objects, but perhaps not those that are `left`.
    #[error("{} keys were not deleted: {cause}", left.len())]
    PartlyDeleted { left: Vec<String>, cause: Box<StoreError> },
    #[error("{0}")]
    Failed(String),
}

impl StoreError {
    /// Whether the attempt failed, as opposed to learning that its object exists or does not.
    pub fn is_failure(&self) -> bool {
        !matches!(self, Self::Exists | Self::NotFound)
    }
}

/// Where a search for old versions goes on. The default is its beginning.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct VersionCursor {
    /// The number of the listing, for a provider that needs several.
    pub(super) listing: usize,
    /// The parameters that ask for the page.
    pub(super) page: Vec<(&'static str, String)>,
}

/// The outcome of one page of a search for old versions.
#[derive(Debug, PartialEq, Eq)]
pub enum VersionSearch {
    /// With the key of an old version, if there is any.
    Ended(Option<String>),
    GoesOn(VersionCursor),
}
