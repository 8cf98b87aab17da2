//! Opening the store that `--store` names.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, bail};
use freshet_metrics::Metered;
use freshet_storage::{DirectoryStore, ObjectStoreBackend, Store};
use object_store::aws::AmazonS3ConfigKey;

use crate::flags::Locations;
use crate::{aws, bucket_name, timing};

/// Who is opening the store.
#[derive(Clone, Copy, PartialEq)]
pub enum StoreUser {
    /// A one-off command, which leaves the maintenance of a directory to the nodes.
    Command,
    Node,
}

/// A store, and the [name](bucket_name) of its bucket.
type NamedStore = (Arc<dyn Store>, String);

/// Opens `s3://bucket/prefix` or a directory. Its background tasks run on the current runtime.
pub async fn open(locations: &Locations, user: StoreUser) -> anyhow::Result<NamedStore> {
    let Locations { sql, store: location, store_name } = locations;
    let opened = match location.split_once("://") {
        Some(("s3", path)) => s3(path).await,
        Some(("file", path)) => directory(path, sql, user).await,
        None => directory(location, sql, user).await,
        Some(_) => bail!("give --store as s3://bucket/prefix or as a directory, not as {location}"),
    };
    let (store, name) = opened.context("cannot use --store")?;
    Ok((store, store_name.clone().unwrap_or(name)))
}

async fn s3(path: &str) -> anyhow::Result<NamedStore> {
    let settings = aws::client_settings().await;
    let endpoint = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint]
        .iter()
        .find_map(|key| settings.get_config_value(key));
    let name = bucket_name::of_s3(path, endpoint.as_deref());
    Ok((Arc::new(Metered(ObjectStoreBackend::s3(settings, path)?)), name))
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
        tokio::time::sleep(timing::MAINTAIN_DIRECTORY_EVERY).await;
        maintain(&directory).await;
    }
}

async fn maintain(directory: &DirectoryStore) {
    static WARNED: std::sync::Once = std::sync::Once::new();
    if let Err(error) = directory.maintain().await {
        WARNED.call_once(|| tracing::warn!(%error, "cannot look after the store's directory"));
    }
}
