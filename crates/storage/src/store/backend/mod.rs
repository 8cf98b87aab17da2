//! Real stores, through the `object_store` crate: S3, Google Cloud Storage and Azure Blob Storage, or
//! memory for tests.

mod answers;
mod clients;
mod endpoints;
mod errors;
mod express;
mod names;
mod old_versions;
mod single_pages;
mod tags;
mod tokens;
mod uploads;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use bytes::Bytes;
use freshet_core::Timestamp;
use futures::{StreamExt, TryFutureExt, TryStreamExt, future, stream};
use object_store::aws::AmazonS3Builder;
use object_store::azure::MicrosoftAzureBuilder;
use object_store::gcp::GoogleCloudStorageBuilder;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    Attributes, GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, PutOptions,
    PutPayload,
};
use tokio::runtime::Handle;

use self::old_versions::VersionListing;
use self::single_pages::PageLister;
use self::tags::{ETagForm, TagKind};
use self::uploads::{AnswerDate, ObjectUpload};
use crate::{
    ListedObject, ListedPage, Put, Store, StoreError, Tag, Tagged, VersionCursor, VersionSearch,
    keys,
};

/// A [`Store`] on top of an `object_store` client.
#[derive(Clone)]
pub struct ObjectStoreBackend {
    objects: Arc<dyn ObjectStore>,
    /// The runtime on which all requests run, since they share one pool of connections.
    runtime: Handle,
    corrupts_uploads: bool,
    /// Whether listings come in the order of their keys, so that they can be cut short.
    lists_in_order: bool,
    tags: TagKind,
    /// `None` for a kind of bucket that cannot keep versions.
    versions: Option<Arc<VersionListing>>,
    /// `None` in memory, and for S3 Express, whose pages are in no order and which holds only WALs.
    pages: Option<Arc<PageLister>>,
}

impl ObjectStoreBackend {
    pub fn in_memory() -> Self {
        Self::new(InMemory::new())
    }

    /// Opens `path`, which is `bucket` or `bucket/prefix`. `builder` has the endpoint and credentials.
    pub fn s3(builder: AmazonS3Builder, path: &str) -> object_store::Result<Self> {
        let is_express = express::zone_of(clients::split(path).0).is_some();
        let (objects, versions, pages) = clients::s3(builder, path)?;
        let versions = (!is_express).then(|| versions.into());
        Ok(Self {
            lists_in_order: !is_express,
            tags: TagKind::S3ETag(Arc::default()),
            versions,
            pages: (!is_express).then(|| pages.into()),
            ..Self::new(objects)
        })
    }

    /// As [`Self::s3`], for Google Cloud Storage.
    pub fn gcs(builder: GoogleCloudStorageBuilder, path: &str) -> object_store::Result<Self> {
        let (objects, versions, pages) = clients::gcs(builder, path)?;
        Ok(Self {
            tags: TagKind::Generation,
            versions: Some(versions.into()),
            pages: Some(pages.into()),
            ..Self::new(objects)
        })
    }

    /// As [`Self::s3`], for Azure Blob Storage, whose buckets are called containers.
    pub fn azure(builder: MicrosoftAzureBuilder, path: &str) -> object_store::Result<Self> {
        let (objects, versions, pages) = clients::azure(builder, path)?;
        Ok(Self {
            versions: Some(versions.into()),
            pages: Some(pages.into()),
            ..Self::new(objects)
        })
    }

    fn new(objects: impl ObjectStore) -> Self {
        Self {
            objects: Arc::new(objects),
            runtime: Handle::current(),
            corrupts_uploads: false,
            lists_in_order: true,
            tags: TagKind::ETag,
            versions: None,
            pages: None,
        }
    }

    /// A handle that flips a bit in each upload on its way, for [`crate::contract`] to test that the
    /// store verifies checksums.
    pub fn corrupting_uploads(&self) -> Self {
        Self { corrupts_uploads: true, ..self.clone() }
    }

    async fn upload(&self, key: &str, body: PutPayload, mode: PutMode) -> Result<Tag, StoreError> {
        let objects = self.objects.clone();
        let path = Path::from(key);
        let is_replacement = matches!(mode, PutMode::Update(_));
        let mut options = PutOptions::from(mode);
        let upload = ObjectUpload { body: body.clone(), is_corrupted: self.corrupts_uploads };
        options.extensions.insert(upload);
        let put = async move { objects.put_opts(&path, body, options).await };
        match self.run(put.map_err(errors::of_put)).await {
            Ok(stored) => self.tags.of_answer(stored.e_tag, stored.version),
            Err(StoreError::NotFound) if is_replacement => Err(StoreError::Exists),
            Err(error) => Err(error),
        }
    }

    /// Replaces an object in a store that has accepted no ETag yet, and notes the form that has `worked`. A bare
    /// tag is sent only once the store has refused the object's own tag in quotes.
    async fn replace_in_either_form(
        &self,
        key: &str,
        body: PutPayload,
        tag: &Tag,
        worked: &OnceLock<ETagForm>,
    ) -> Result<Tag, StoreError> {
        let replace = |form: ETagForm| {
            let upload = self.upload(key, body.clone(), PutMode::Update(form.condition(tag)));
            upload.inspect_ok(move |_| _ = worked.set(form))
        };
        match replace(ETagForm::Quoted).await {
            Err(StoreError::Exists) if self.has_tag(key, tag).await? => {
                replace(ETagForm::Bare).await
            }
            outcome => outcome,
        }
    }

    async fn has_tag(&self, key: &str, tag: &Tag) -> Result<bool, StoreError> {
        let (objects, path) = (self.objects.clone(), Path::from(key));
        match self.run(async move { Ok(objects.head(&path).await) }).await? {
            Ok(object) => Ok(self.tags.of_answer(object.e_tag, object.version)? == *tag),
            Err(object_store::Error::NotFound { .. }) => Ok(false),
            Err(error) => Err(errors::of_request(error)),
        }
    }

    async fn run<T: Send + 'static>(
        &self,
        request: impl Future<Output = Result<T, StoreError>> + Send + 'static,
    ) -> Result<T, StoreError> {
        struct Abort(tokio::task::AbortHandle);
        impl Drop for Abort {
            fn drop(&mut self) {
                self.0.abort();
            }
        }
        let task = self.runtime.spawn(request);
        let _abandon = Abort(task.abort_handle());
        task.await.map_err(|error| StoreError::Failed(error.to_string()))?
    }
}

/// The client gives the Unix epoch if the store has named no time.
fn time_of(object: &ObjectMeta) -> Option<Timestamp> {
    let millis = u64::try_from(object.last_modified.timestamp_millis()).ok();
    millis.filter(|&millis| millis > 0).map(Timestamp)
}

#[async_trait]
impl Store for ObjectStoreBackend {
    async fn put(&self, key: &str, body: Vec<Bytes>, mode: Put) -> Result<Tag, StoreError> {
        let body = PutPayload::from_iter(body);
        let mode = match (mode, &self.tags) {
            (Put::IfAbsent, _) => PutMode::Create,
            (Put::Overwrite, _) => PutMode::Overwrite,
            (Put::IfMatch(tag), TagKind::S3ETag(form))
                if form.get().is_none() && tag != Tag::of_no_object() =>
            {
                return self.replace_in_either_form(key, body, &tag, form).await;
            }
            (Put::IfMatch(tag), tags) => PutMode::Update(tags.condition(&tag)),
        };
        self.upload(key, body, mode).await
    }

    async fn get_tagged(&self, key: &str, range: Option<Range<u64>>) -> Result<Tagged, StoreError> {
        let objects = self.objects.clone();
        let path = Path::from(key);
        let start = range.as_ref().map(|range| range.start);
        let options = GetOptions { range: range.map(Into::into), ..GetOptions::default() };
        let get = async move {
            match (objects.get_opts(&path, options).await, start) {
                // A range that begins past the end fails like an outage, and would be retried for ever.
                (Err(error @ object_store::Error::Generic { .. }), Some(start))
                    if !errors::is_throttling(&error) =>
                {
                    let object = objects.head(&path).await.ok().filter(|it| it.size <= start);
                    Ok((object.ok_or(error)?, Attributes::new(), Bytes::new()))
                }
                (Err(error), _) => Err(error),
                (Ok(found), _) => {
                    Ok((found.meta.clone(), found.attributes.clone(), found.bytes().await?))
                }
            }
        };
        let (object, attributes, body) = self.run(get.map_err(errors::of_request)).await?;
        if start.unwrap_or(0) == 0 {
            answers::unless_notice(&attributes, &body)?;
        }
        let tag = self.tags.of_answer(object.e_tag, object.version)?;
        Ok(Tagged { body, size: object.size, tag })
    }

    async fn list(&self, folder: &str, keys: Range<&str>) -> Result<Vec<ListedObject>, StoreError> {
        self.list_first(folder, keys, usize::MAX).await
    }

    async fn list_first(
        &self,
        folder: &str,
        keys: Range<&str>,
        limit: usize,
    ) -> Result<Vec<ListedObject>, StoreError> {
        let (found, stop_at, most) = if self.lists_in_order {
            let found = self.objects.list_with_offset(Some(&folder.into()), &keys.start.into());
            (found, Some(keys.end.to_owned()), limit)
        } else {
            (self.objects.list(Some(&folder.into())), None, usize::MAX)
        };
        let start = keys.start.to_owned();
        let end = keys.end.to_owned();
        let found = found
            .map_ok(|object| ListedObject {
                written_at: time_of(&object),
                key: object.location.into(),
                bytes: object.size,
            })
            .try_take_while(move |listed| {
                future::ok(stop_at.as_ref().is_none_or(|it| listed.key < *it))
            })
            // Some stores ignore the key to start after, as Azure's emulator does.
            .try_filter(move |listed| future::ready(start < listed.key && listed.key < end))
            .take(most)
            .map_err(errors::of_list);
        let mut found: Vec<_> = self.run(found.try_collect()).await?;
        found.sort();
        found.truncate(limit);
        Ok(found)
    }

    async fn list_one_page(&self, folder: &str, after: &str) -> Result<ListedPage, StoreError> {
        let Some(pages) = self.pages.clone() else {
            return ListedPage::of_unpaged(self, folder, after).await;
        };
        let [folder, after] = [folder, after].map(str::to_owned);
        self.run(async move { pages.list(&folder, &after).await.map_err(errors::of_list) }).await
    }

    async fn written_at(&self, key: &str) -> Result<Option<Timestamp>, StoreError> {
        let objects = self.objects.clone();
        let path = Path::from(key);
        let head = async move {
            match objects.head(&path).await {
                // The answer to a HEAD has no body, so only a GET shows whose 404 this is.
                Err(object_store::Error::NotFound { .. }) => Ok(objects.get(&path).await?.meta),
                found => found,
            }
        };
        Ok(time_of(&self.run(head.map_err(errors::of_request)).await?))
    }

    async fn date(&self, key: &str) -> Result<Option<Timestamp>, StoreError> {
        let objects = self.objects.clone();
        let path = Path::from(key);
        let date = AnswerDate::default();
        let mut options = GetOptions { head: true, ..GetOptions::default() };
        options.extensions.insert(date.clone());
        let head = async move {
            match objects.get_opts(&path, options).await {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => Ok(date.0.get().copied()),
                Err(error) => Err(errors::of_request(error)),
            }
        };
        self.run(head).await
    }

    async fn find_old_version(
        &self,
        folder: &str,
        from: VersionCursor,
    ) -> Result<VersionSearch, StoreError> {
        let Some(versions) = self.versions.clone() else { return Ok(VersionSearch::Ended(None)) };
        let (objects, folder) = (self.objects.clone(), folder.to_owned());
        self.run(async move {
            let failed = |error| StoreError::Failed(format!("cannot list old versions: {error}"));
            if let Some(search) = versions.search(&folder, from).await.map_err(failed)? {
                return Ok(search);
            }
            // A bucket with versioning gives each new object a version.
            let probe = objects.put(&keys::probe(0).into(), PutPayload::new()).await;
            match probe.map_err(errors::of_put)?.version {
                None => Ok(VersionSearch::Ended(None)),
                Some(_) => Err(StoreError::Denied(
                    "the bucket has versioning; allow s3:ListBucketVersions, so that a purge can \
                     look for old versions"
                        .to_owned(),
                )),
            }
        })
        .await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        let paths: Vec<_> = keys.iter().map(|key| Ok(Path::from(key.as_str()))).collect();
        let results = self.objects.delete_stream(stream::iter(paths).boxed());
        let results = results.map(|result| match result.map_err(errors::of_request) {
            Err(StoreError::NotFound) => Ok(None),
            result => result.map(Some),
        });
        let results: Vec<_> = self.run(async { Ok(results.collect().await) }).await?;

        let errors = results.iter().filter_map(|result| result.as_ref().err());
        let Some(cause) = errors.max_by_key(|it| matches!(it, StoreError::Throttled(_))).cloned()
        else {
            return Ok(());
        };
        let left: Vec<_> = if results.len() == keys.len() {
            keys.iter()
                .zip(&results)
                .filter(|(_, it)| it.is_err())
                .map(|(key, _)| key.clone())
                .collect()
        } else {
            // A whole batch has failed, with one error for all of its keys.
            let deleted: BTreeSet<&str> =
                results.iter().flatten().flatten().map(Path::as_ref).collect();
            keys.iter().filter(|key| !deleted.contains(key.as_str())).cloned().collect()
        };
        Err(if left.len() == keys.len() {
            cause
        } else {
            StoreError::PartlyDeleted { left, cause: cause.into() }
        })
    }
}
