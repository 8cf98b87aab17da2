//! Real stores, through the `object_store` crate: an S3 bucket, or memory for tests.

use std::error::Error;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future, stream};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{
    ClientConfigKey, GetOptions, ObjectStore, ObjectStoreExt, PutMode, RetryConfig, RetryError,
};
use tokio::runtime::Handle;

use crate::{ListedObject, Put, Store, StoreError, timing};

/// A [`Store`] on top of an `object_store` client.
pub struct ObjectStoreBackend {
    objects: Arc<dyn ObjectStore>,
    /// The runtime on which all requests run, since they share one pool of connections.
    runtime: Handle,
}

impl ObjectStoreBackend {
    pub fn in_memory() -> Self {
        Self::new(InMemory::new())
    }

    /// Opens `path`, which is `bucket` or `bucket/prefix`. `builder` has the endpoint and credentials.
    pub fn s3(mut builder: AmazonS3Builder, path: &str) -> object_store::Result<Self> {
        let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
        if builder.get_config_value(&AmazonS3ConfigKey::Checksum).is_none() {
            // A checksum protects an upload against corruption as well as a signature would, at a
            // tenth of the cost.
            builder =
                builder.with_checksum_algorithm(Checksum::CRC64NVME).with_unsigned_payload(true);
        }
        // `RetryingStore` retries and times out, since it knows what is safe for each request.
        let once = RetryConfig { max_retries: 0, ..RetryConfig::default() };
        let client = AmazonS3ConfigKey::Client;
        let longest = format!("{}s", timing::LONGEST_STORE_REQUEST.as_secs());
        let builder = builder
            .with_bucket_name(bucket)
            .with_retry(once)
            .with_config(client(ClientConfigKey::AllowHttp), "true")
            .with_config(client(ClientConfigKey::Timeout), longest);
        Ok(Self::new(PrefixStore::new(builder.build()?, prefix)))
    }

    fn new(objects: impl ObjectStore) -> Self {
        Self { objects: Arc::new(objects), runtime: Handle::current() }
    }

    async fn run<T: Send + 'static>(
        &self,
        request: impl Future<Output = object_store::Result<T>> + Send + 'static,
    ) -> Result<T, StoreError> {
        struct Abort(tokio::task::AbortHandle);
        impl Drop for Abort {
            fn drop(&mut self) {
                self.0.abort();
            }
        }
        let task = self.runtime.spawn(request);
        let _abandon = Abort(task.abort_handle());
        task.await.map_err(|error| StoreError::Failed(error.to_string()))?.map_err(Into::into)
    }
}

impl From<object_store::Error> for StoreError {
    fn from(error: object_store::Error) -> Self {
        use object_store::Error::{AlreadyExists, NotFound, Precondition};
        match error {
            AlreadyExists { .. } | Precondition { .. } => Self::Exists,
            NotFound { .. } => Self::NotFound,
            other if is_throttling(&other) => Self::Throttled(other.to_string()),
            // S3 answers 403 for an archived object, and 400 if its encryption key is disabled.
            other if has_status(&other, &[400, 401, 403]) => Self::Denied(other.to_string()),
            other => Self::Failed(other.to_string()),
        }
    }
}

fn is_throttling(error: &(dyn Error + 'static)) -> bool {
    has_status(error, &[429, 503])
}

fn has_status(error: &(dyn Error + 'static), wanted: &[u16]) -> bool {
    let causes = std::iter::successors(Some(error), |&error| error.source());
    let mut statuses = causes.filter_map(|cause| cause.downcast_ref::<RetryError>()?.status());
    statuses.any(|status| wanted.contains(&status.as_u16()))
}

#[async_trait]
impl Store for ObjectStoreBackend {
    async fn put(&self, key: &str, body: Vec<Bytes>, mode: Put) -> Result<(), StoreError> {
        let objects = self.objects.clone();
        let path = Path::from(key);
        let mode = if mode == Put::IfAbsent { PutMode::Create } else { PutMode::Overwrite };
        let put =
            async move { objects.put_opts(&path, body.into_iter().collect(), mode.into()).await };
        self.run(put).await.map(drop)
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
                    if !is_throttling(&error)
                        && objects.head(&path).await.is_ok_and(|object| object.size <= start) =>
                {
                    Ok(Bytes::new())
                }
                (found, _) => found?.bytes().await,
            }
        };
        self.run(get).await
    }

    async fn list(&self, folder: &str, keys: Range<&str>) -> Result<Vec<ListedObject>, StoreError> {
        let found = self.objects.list_with_offset(Some(&folder.into()), &keys.start.into());
        let end = keys.end.to_owned();
        let found = found
            .map_ok(|object| ListedObject { key: object.location.into(), bytes: object.size })
            .try_take_while(move |listed| future::ok(listed.key < end));
        let mut found: Vec<_> = self.run(found.try_collect()).await?;
        found.retain(|listed| keys.start < listed.key.as_str() && listed.key.as_str() < keys.end);
        found.sort();
        Ok(found)
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        let paths: Vec<_> = keys.iter().map(|key| Ok(Path::from(key.as_str()))).collect();
        let results = self.objects.delete_stream(stream::iter(paths).boxed());
        let absent = |error: &_| matches!(error, &object_store::Error::NotFound { .. });
        let results =
            results.filter(move |result| future::ready(!result.as_ref().is_err_and(absent)));
        self.run(results.try_for_each(|_| future::ok(()))).await
    }
}
