//! Opening the store that `--store` names.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use freshet_metrics::Metered;
use freshet_storage::{Cloud, Directory, Store};

use crate::aws;

/// How often a directory's free space is measured.
const MAINTAIN_EVERY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq)]
pub enum Access {
    ReadOnly,
    ReadWrite,
}

/// Opens `s3://bucket/prefix` or a directory. Its background tasks run on the current runtime.
pub async fn open(location: &str, access: Access) -> anyhow::Result<Arc<dyn Store>> {
    let store = match location.split_once("://") {
        Some(("s3", path)) => s3(path).await,
        Some(("file", path)) => directory(path, access).await,
        None => directory(location, access).await,
        Some(_) => bail!("give --store as s3://bucket/prefix or as a directory, not as {location}"),
    };
    store.context("cannot use --store")
}

async fn s3(path: &str) -> anyhow::Result<Arc<dyn Store>> {
    Ok(Arc::new(Metered(Cloud::s3(aws::client_settings().await, path)?)))
}

async fn directory(path: &str, access: Access) -> anyhow::Result<Arc<dyn Store>> {
    let directory = Directory::new(path)?;
    if access == Access::ReadWrite {
        // On a full disk, this makes the room that SQLite needs to open its file.
        maintain(&directory).await;
        tokio::spawn(keep_maintaining(directory.clone()));
    }
    Ok(Arc::new(Metered(directory)))
}

async fn keep_maintaining(directory: Directory) {
    loop {
        tokio::time::sleep(MAINTAIN_EVERY).await;
        maintain(&directory).await;
    }
}

async fn maintain(directory: &Directory) {
    static WARNED: std::sync::Once = std::sync::Once::new();
    if let Err(error) = directory.maintain().await {
        WARNED.call_once(|| tracing::warn!(%error, "cannot look after the store's directory"));
    }
}
