//! Real stores, through the `object_store` crate: S3, Google Cloud Storage and Azure Blob Storage, or
//! memory for tests.

mod clients;
mod errors;
mod express;
mod uploads;

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_core::Timestamp;
use futures::{StreamExt, TryFutureExt, TryStreamExt, future, stream};
use object_store::aws::AmazonS3Builder;
use object_store::azure::MicrosoftAzureBuilder;
use object_store::gcp::GoogleCloudStorageBuilder;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{GetOptions, ObjectStore, ObjectStoreExt, PutMode, PutOptions, PutPayload};
use tokio::runtime::Handle;

use self::uploads::{AnswerDate, ObjectUpload};
use crate::{ListedObject, Put, Store, StoreError};

/// A [`Store`] on top of an `object_store` client.
#[derive(Clone)]
pub struct ObjectStoreBackend {
    objects: Arc<dyn ObjectStore>,
    /// The runtime on which all requests run, since they share one pool of connections.
    runtime: Handle,
    corrupts_uploads: bool,
    /// Whether listings come in the order of their keys, so that they can be cut short.
    lists_in_order: bool,
}

impl ObjectStoreBackend {
    pub fn in_memory() -> Self {
        Self::new(InMemory::new())
    }

    /// Opens `path`, which is `bucket` or `bucket/prefix`. `builder` has the endpoint and credentials.
    pub fn s3(builder: AmazonS3Builder, path: &str) -> object_store::Result<Self> {
        let lists_in_order = !express::is_directory_bucket(clients::split(path).0);
        Ok(Self { lists_in_order, ..Self::new(clients::s3(builder, path)?) })
    }

    /// As [`Self::s3`], for Google Cloud Storage.
    pub fn gcs(builder: GoogleCloudStorageBuilder, path: &str) -> object_store::Result<Self> {
        clients::gcs(builder, path).map(Self::new)
    }

    /// As [`Self::s3`], for Azure Blob Storage, whose buckets are called containers.
    pub fn azure(builder: MicrosoftAzureBuilder, path: &str) -> object_store::Result<Self> {
        clients::azure(builder, path).map(Self::new)
    }

    fn new(objects: impl ObjectStore) -> Self {
        Self {
            objects: Arc::new(objects),
            runtime: Handle::current(),
            corrupts_uploads: false,
            lists_in_order: true,
        }
    }

    /// A handle that flips a bit in each upload on its way, for [`crate::contract`] to test that the
    /// store verifies checksums.
    pub fn corrupting_uploads(&self) -> Self {
        Self { corrupts_uploads: true, ..self.clone() }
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

#[async_trait]
impl Store for ObjectStoreBackend {
    async fn put(&self, key: &str, body: Vec<Bytes>, mode: Put) -> Result<(), StoreError> {
        let objects = self.objects.clone();
        let path = Path::from(key);
        let mode = if mode == Put::IfAbsent { PutMode::Create } else { PutMode::Overwrite };
        let body = PutPayload::from_iter(body);
        let mut options = PutOptions::from(mode);
        let upload = ObjectUpload { body: body.clone(), is_corrupted: self.corrupts_uploads };
        options.extensions.insert(upload);
        let put = async move { objects.put_opts(&path, body, options).await };
        self.run(put.map_err(errors::of_put)).await.map(drop)
    }

    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, StoreError> {
        let objects = self.objects.clone();
        let path = Path::from(key);
        let start = range.as_ref().map(|range| range.start);
        let options = GetOptions { range: range.map(Into::into), ..GetOptions::default() };
        let get = async move {
            match (objects.get_opts(&path, options).await, start) {
                // A range that begins past the end fails like an outage, and would be retried for ever.
                (Err(error @ object_store::Error::Generic { .. }), Some(start))
                    if !errors::is_throttling(&error)
                        && objects.head(&path).await.is_ok_and(|object| object.size <= start) =>
                {
                    Ok(Bytes::new())
                }
                (found, _) => found?.bytes().await,
            }
        };
        self.run(get.map_err(errors::of_request)).await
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
            .map_ok(|object| ListedObject { key: object.location.into(), bytes: object.size })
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

    async fn written_at(&self, key: &str) -> Result<Option<Timestamp>, StoreError> {
        let objects = self.objects.clone();
        let path = Path::from(key);
        let head = async move { objects.head(&path).await };
        let object = self.run(head.map_err(errors::of_request)).await?;
        // The client gives the Unix epoch if the store has named no time.
        let millis = u64::try_from(object.last_modified.timestamp_millis()).ok();
        Ok(millis.filter(|&millis| millis > 0).map(Timestamp))
    }

    async fn date(&self, key: &str) -> Result<Option<Timestamp>, StoreError> {
        let objects = self.objects.clone();
        let path = Path::from(key);
        let date = AnswerDate::default();
        let mut options = GetOptions { head: true, ..GetOptions::default() };
        options.extensions.insert(date.clone());
        let head = async move { objects.get_opts(&path, options).await.map(drop) };
        match self.run(head.map_err(errors::of_request)).await {
            Ok(()) | Err(StoreError::NotFound) => Ok(date.0.get().copied()),
            Err(error) => Err(error),
        }
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        let paths: Vec<_> = keys.iter().map(|key| Ok(Path::from(key.as_str()))).collect();
        let results = self.objects.delete_stream(stream::iter(paths).boxed());
        let absent = |error: &_| matches!(error, &object_store::Error::NotFound { .. });
        let results =
            results.filter(move |result| future::ready(!result.as_ref().is_err_and(absent)));
        self.run(results.map_err(errors::of_request).try_for_each(|_| future::ok(()))).await
    }
}
