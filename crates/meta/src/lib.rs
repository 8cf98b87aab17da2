//! What lives in SQL: the command log, the manifests and the heartbeats.

mod columns;
mod database;
mod memory;
mod pairing;
mod postgres;
mod sqlite;

use std::sync::Arc;

pub use database::*;
pub use memory::{Backup, MemoryDatabase};
pub use pairing::{BucketClaim, Incarnation, Pairing};
pub use postgres::Postgres;
pub use sqlite::Sqlite;

/// Trying again will not help. No message repeats a URL, since that may hold a password.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("the database's URL must start with postgres://, postgresql:// or sqlite:")]
    Scheme,
    #[error("the PostgreSQL URL is malformed, or has an option that is not supported")]
    Url,
    #[error("cannot set up TLS for PostgreSQL: {0}")]
    Tls(String),
    #[error("cannot open the SQLite database: {0}")]
    Sqlite(String),
}

/// Opens `postgres://...`, `postgresql://...` or `sqlite:PATH`. No server needs to be up yet.
pub async fn open(url: &str) -> Result<Arc<dyn Database>, OpenError> {
    match url.split_once(':') {
        Some(("postgres" | "postgresql", rest)) if rest.starts_with("//") => {
            Ok(Arc::new(Postgres::new(url)?))
        }
        _ => Ok(Arc::new(Sqlite::open(sqlite_path(url).ok_or(OpenError::Scheme)?).await?)),
    }
}

/// As [`open`], but fails rather than make a SQLite database.
pub async fn open_existing(url: &str) -> Result<Arc<dyn Database>, OpenError> {
    match sqlite_path(url) {
        Some(path) if !std::fs::metadata(path).is_ok_and(|file| file.len() > 0) => {
            Err(OpenError::Sqlite(format!("there is none at {path}")))
        }
        _ => open(url).await,
    }
}

/// The file that a `sqlite:` URL names.
pub fn sqlite_path(url: &str) -> Option<&str> {
    let path = url.strip_prefix("sqlite:").filter(|path| !path.is_empty())?;
    Some(path.strip_prefix("//").unwrap_or(path))
}
