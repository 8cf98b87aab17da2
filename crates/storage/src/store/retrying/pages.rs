//! Listing a folder a page at a time, for folders that grow with the bytes stored.

use std::ops::Range;
use std::sync::Arc;

use freshet_core::HashRange;

use super::RetryingStore;
use super::congestion::StoreRequest;
use crate::store::interface::KEYS_PER_LIST;
use crate::{ListedObject, ListedPage, Store, keys};

/// A listing that is under way. It is no snapshot, but it has each object that exists throughout.
pub struct ListingPages {
    bucket: RetryingStore,
    folder: &'static str,
    /// The keys that have yet to be listed lie strictly between these. `None` at the end.
    unlisted: Option<Range<String>>,
}

impl RetryingStore {
    /// Begins a listing of the objects in `folder` whose keys lie strictly between `keys`.
    pub fn pages(&self, folder: &'static str, keys: Range<String>) -> ListingPages {
        ListingPages { bucket: self.clone(), folder, unlisted: Some(keys) }
    }

    pub fn all_pages(&self, folder: &'static str) -> ListingPages {
        self.pages(folder, folder.to_owned()..keys::END.to_owned())
    }

    /// Begins a listing of the objects in `folder` whose names begin with a hash in `range`.
    pub(crate) fn pages_by_hash(&self, folder: &'static str, range: HashRange) -> ListingPages {
        self.pages(
            folder,
            format!("{folder}{}", range.start)..format!("{folder}{}{}", range.last, keys::END),
        )
    }

    /// [`Store::list_one_page`], retrying for ever.
    pub(crate) async fn list_one_page(&self, folder: &str, after: &str) -> ListedPage {
        let call = |store: Arc<dyn Store>| {
            let [folder, after] = [folder, after].map(str::to_owned);
            async move { store.list_one_page(&folder, &after).await }
        };
        self.retry_forever(folder, StoreRequest::Bulk, call).await
    }

    /// [`Store::list_first`], retrying for ever.
    pub(crate) async fn list_page(
        &self,
        folder: &str,
        keys: Range<&str>,
        limit: usize,
    ) -> Vec<ListedObject> {
        let call = |store: Arc<dyn Store>| {
            let [folder, start, end] = [folder, keys.start, keys.end].map(str::to_owned);
            async move { store.list_first(&folder, &start..&end, limit).await }
        };
        self.retry_forever(folder, StoreRequest::Bulk, call).await
    }
}

impl ListingPages {
    pub fn has_ended(&self) -> bool {
        self.unlisted.is_none()
    }

    pub(crate) fn end(&mut self) {
        self.unlisted = None;
    }

    /// The next `limit` objects, in order. There are fewer only at the end.
    pub async fn next(&mut self, limit: usize) -> Vec<ListedObject> {
        let folder = self.folder;
        let mut page = Vec::new();
        while let Some(unlisted) = self.unlisted.clone().filter(|_| page.len() < limit) {
            let asked = KEYS_PER_LIST.min(limit - page.len());
            let list = || self.bucket.list_page(folder, &unlisted.start..&unlisted.end, asked);
            let mut listed = self.bucket.confirm_listing(list).await;
            listed.truncate(asked);
            let last = listed.last().filter(|_| listed.len() == asked);
            self.unlisted = last.map(|last| last.key.clone()..unlisted.end);
            page.extend(listed);
        }
        page
    }
}
