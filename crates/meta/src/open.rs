//! Opening a database by its URL.

use std::sync::Arc;

use crate::{Database, OpenError, Postgres, Sqlite};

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
