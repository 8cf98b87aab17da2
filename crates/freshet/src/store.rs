//! Opening the store that `--store` names.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use freshet_metrics::Metered;
use freshet_node::LazyLineage;
use freshet_storage::markers::BucketLineage;
use freshet_storage::{DirectoryStore, ObjectStoreBackend, Store, StoreError, keys};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::azure::{AzureConfigKey, MicrosoftAzureBuilder};
use object_store::gcp::{GoogleCloudStorageBuilder, GoogleConfigKey};
use tokio::time::{Instant, sleep};

use crate::bucket_name::has_bucket_scheme;
use crate::flags::{Locations, refuse_comment};
use crate::{aws, bucket_name, stall, timing};

/// What the names of the backups' own settings begin with, as in `FRESHET_BACKUPS_AWS_REGION`.
const BACKUP_VARIABLES: &str = "FRESHET_BACKUPS_";

/// Who is opening the store.
#[derive(Clone, Copy, PartialEq)]
pub enum StoreUser {
    /// A one-off command, which gives up on a store that keeps failing, and leaves the maintenance of a
    /// directory to the nodes.
    Command,
    Node,
}

/// A store, and the [name](bucket_name) of its bucket.
type NamedStore = (Arc<dyn Store>, String);

/// Opens a cluster's store. Its background tasks run on the current runtime.
pub async fn open(locations: &Locations, user: StoreUser) -> anyhow::Result<NamedStore> {
    let Locations { sql, store: url, store_name, .. } = locations;
    let opened = match StoreUrl::parse(url)? {
        StoreUrl::Remote(provider, path) => checked_bucket(provider, path)
            .await
            .map(|(backend, name)| (Arc::new(Metered(backend)) as Arc<dyn Store>, name)),
        StoreUrl::Directory(path) => directory(path, sql, user).await,
    };
    let (store, name) = opened.context("cannot use --store")?;
    let store = if user == StoreUser::Command { stall::watch(store) } else { store };
    Ok((store, store_name.clone().unwrap_or(name)))
}

/// Opens a bucket for WALs, which may have been emptied. A directory cannot hold those, since a copy of the
/// cluster's own folder would go on using it.
pub async fn open_bucket(url: &str) -> anyhow::Result<ObjectStoreBackend> {
    match StoreUrl::parse(url)? {
        StoreUrl::Remote(provider, path) => Ok(bucket(provider, path).await?.0),
        StoreUrl::Directory(_) => bail!("give a bucket, such as s3://bucket/prefix"),
    }
}

pub async fn open_for_export(url: &str) -> anyhow::Result<ObjectStoreBackend> {
    let backend = open_bucket(url).await?;
    check_prefix(&backend, url.split_once("://").map_or(url, |(_scheme, path)| path)).await?;
    Ok(backend)
}

/// Opens a store for the contract's tests. If it is reached over a network, this also returns a
/// handle that corrupts its uploads.
pub async fn open_for_check(url: &str) -> anyhow::Result<(Arc<dyn Store>, Option<Arc<dyn Store>>)> {
    match StoreUrl::parse(url)? {
        StoreUrl::Remote(provider, path) => {
            let (backend, _name) = checked_bucket(provider, path).await?;
            let corrupting = backend.corrupting_uploads();
            Ok((Arc::new(backend), Some(Arc::new(corrupting))))
        }
        StoreUrl::Directory(path) => Ok((Arc::new(DirectoryStore::new(path)?), None)),
    }
}

/// Opens the store that holds backups. It may be in another account or at another endpoint than the
/// cluster's, so if any variable begins with [`BACKUP_VARIABLES`], those alone are its settings.
pub async fn open_for_backups(url: &str) -> anyhow::Result<Arc<dyn Store>> {
    let (provider, path) = match StoreUrl::parse(url)? {
        StoreUrl::Remote(provider, path) => (provider, path),
        StoreUrl::Directory(path) => return Ok(Arc::new(DirectoryStore::new(path)?)),
    };
    let own_setting = |(name, value): (OsString, OsString)| {
        let key = name.to_str()?.strip_prefix(BACKUP_VARIABLES)?.to_lowercase();
        Some((key, value.into_string().ok()?))
    };
    let mut settings = BTreeMap::from_iter(std::env::vars_os().filter_map(own_setting));
    macro_rules! with_settings {
        ($builder:ty) => {
            settings.into_iter().try_fold(<$builder>::new(), |builder, (key, value)| {
                key.parse().map(|key| builder.with_config(key, value))
            })?
        };
    }
    let backend = match provider {
        _ if settings.is_empty() => bucket(provider, path).await?.0,
        CloudProvider::S3 => {
            let profile = settings.remove("aws_profile");
            let mut builder = with_settings!(AmazonS3Builder);
            if let Some(profile) = profile {
                builder = aws::with_profile(builder, profile).await?;
            }
            ObjectStoreBackend::s3(builder, path)?
        }
        CloudProvider::Gcs => {
            ObjectStoreBackend::gcs(with_settings!(GoogleCloudStorageBuilder), path)?
        }
        CloudProvider::Azure => {
            ObjectStoreBackend::azure(with_settings!(MicrosoftAzureBuilder), path)?
        }
    };
    check_prefix(&backend, path).await?;
    Ok(Arc::new(backend))
}

/// The store at `url`, if that is a directory.
pub fn as_directory(url: &str) -> anyhow::Result<Option<DirectoryStore>> {
    match StoreUrl::parse(url)? {
        StoreUrl::Directory(path) => Ok(Some(DirectoryStore::new(path)?)),
        StoreUrl::Remote(..) => Ok(None),
    }
}

/// The lineage of the store at `url`, if that is a directory whose file system keeps the time of its creation.
pub fn lineage(url: &str) -> LazyLineage {
    let url = url.to_owned();
    LazyLineage::new(move || {
        let Ok(StoreUrl::Directory(path)) = StoreUrl::parse(&url) else { return None };
        let created = std::fs::metadata(path).ok()?.created().ok()?;
        Some(BucketLineage(created.duration_since(std::time::UNIX_EPOCH).ok()?.as_nanos() as u64))
    })
}

enum StoreUrl<'a> {
    /// A path that is `bucket` or `bucket/prefix`.
    Remote(CloudProvider, &'a str),
    Directory(&'a str),
}

enum CloudProvider {
    S3,
    Gcs,
    Azure,
}

impl<'a> StoreUrl<'a> {
    fn parse(url: &'a str) -> anyhow::Result<Self> {
        // A prefix with a comment is refused later.
        let place = url.split_once("://").filter(|_| has_bucket_scheme(url));
        let place = place.and_then(|(_, path)| path.split('/').next()).unwrap_or(url);
        if !Path::new(url.trim_start_matches("file://")).exists() {
            refuse_comment(place)?;
        }
        let Some((scheme, path)) = url.split_once("://") else {
            ensure!(
                !has_bucket_scheme(url),
                "give a bucket with two slashes, as in s3://bucket/prefix"
            );
            return Ok(Self::Directory(url));
        };
        // The URL is logged and quoted in errors, so it must hold no secret.
        ensure!(
            !url.contains(['@', '?']),
            "give --store no credentials or options; they go in the AWS_, GOOGLE_ or AZURE_ variables"
        );
        Ok(match scheme {
            "s3" => Self::Remote(CloudProvider::S3, path),
            "gs" => Self::Remote(CloudProvider::Gcs, path),
            "az" => Self::Remote(CloudProvider::Azure, path),
            "file" => Self::Directory(path),
            _ => bail!(
                "give --store as s3://bucket/prefix, the same with gs:// or az://, or a directory, \
                 not as {url}"
            ),
        })
    }
}

async fn checked_bucket(
    provider: CloudProvider,
    path: &str,
) -> anyhow::Result<(ObjectStoreBackend, String)> {
    let (backend, name) = bucket(provider, path).await?;
    check_prefix(&backend, path).await?;
    Ok((backend, name))
}

/// Refuses a new prefix that `object_store` would percent-encode, since no other program would find the objects
/// there. A prefix that has objects already stays in use.
async fn check_prefix(store: &ObjectStoreBackend, path: &str) -> anyhow::Result<()> {
    let stored = object_store::path::Path::from(path);
    if stored.as_ref().contains('%') {
        ensure!(
            !retry(|| store.list_first("", ""..keys::END, 1)).await?.is_empty(),
            "{path:?} would be stored as {:?}; keep to ASCII letters, digits and -_./= in a prefix",
            stored.as_ref()
        );
        tracing::warn!("the objects of {path} are stored under {stored}");
    }
    Ok(())
}

/// Repeats a request after failures that may pass, for as long as a command waits for a store.
pub async fn retry<T, F>(request: impl Fn() -> F) -> Result<T, StoreError>
where
    F: Future<Output = Result<T, StoreError>>,
{
    let mut give_up_at = None;
    loop {
        match request().await {
            Err(
                StoreError::Failed(_) | StoreError::Throttled(_) | StoreError::PartlyDeleted { .. },
            ) if Instant::now()
                < *give_up_at.get_or_insert(Instant::now() + timing::COMMAND_STORE_PATIENCE) =>
            {
                sleep(timing::STORE_RETRY_PAUSE).await;
            }
            outcome => return outcome,
        }
    }
}

/// Opens a bucket with the settings in its provider's environment variables, and names it.
async fn bucket(
    provider: CloudProvider,
    path: &str,
) -> anyhow::Result<(ObjectStoreBackend, String)> {
    match provider {
        CloudProvider::S3 => {
            let settings = aws::client_settings().await;
            let endpoint = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint]
                .iter()
                .find_map(|key| settings.get_config_value(key));
            let name = bucket_name::of_s3(path, endpoint.as_deref());
            Ok((ObjectStoreBackend::s3(settings, path)?, name))
        }
        CloudProvider::Gcs => {
            let settings = GoogleCloudStorageBuilder::from_env();
            let endpoint = settings.get_config_value(&GoogleConfigKey::BaseUrl);
            let name = bucket_name::of_gcs(path, endpoint.as_deref());
            Ok((ObjectStoreBackend::gcs(settings, path)?, name))
        }
        CloudProvider::Azure => {
            let settings = MicrosoftAzureBuilder::from_env();
            let account = settings
                .get_config_value(&AzureConfigKey::AccountName)
                .context("set AZURE_STORAGE_ACCOUNT_NAME to the container's storage account")?;
            let endpoint = settings.get_config_value(&AzureConfigKey::Endpoint);
            let name = bucket_name::of_azure(&account, path, endpoint.as_deref());
            Ok((ObjectStoreBackend::azure(settings, path)?, name))
        }
    }
}

async fn directory(path: &str, sql: &str, user: StoreUser) -> anyhow::Result<NamedStore> {
    let name =
        bucket_name::of_directory(path.as_ref(), freshet_meta::sqlite_path(sql).map(Path::new))?;
    let directory = DirectoryStore::new(path)?;
    if user == StoreUser::Node {
        // On a full disk, this makes the room that SQLite needs to open its file.
        maintain(&directory).await;
        tokio::spawn(keep_maintaining(directory.clone()));
    }
    Ok((Arc::new(Metered(directory)), name))
}

async fn keep_maintaining(directory: DirectoryStore) {
    loop {
        sleep(timing::MAINTAIN_DIRECTORY_EVERY).await;
        maintain(&directory).await;
    }
}

async fn maintain(directory: &DirectoryStore) {
    static WARNED: std::sync::Once = std::sync::Once::new();
    if let Err(error) = directory.maintain().await {
        WARNED.call_once(|| tracing::warn!(%error, "cannot look after the store's directory"));
    }
}
