//! Opening a database by its URL.

use std::sync::Arc;

use crate::{Database, OpenError, Postgres, Sqlite};

/// What opening a database may do.
#[derive(Clone, Copy, Default)]
pub struct OpenPolicy {
    /// Fail rather than make a SQLite database.
    pub must_exist: bool,
    /// Go without verified TLS beyond loopback, if the URL does not ask for it.
    pub allow_plaintext: bool,
}

/// Opens `postgres://...`, `postgresql://...` or `sqlite:PATH`. No server needs to be up yet.
pub async fn open_with(url: &str, policy: OpenPolicy) -> Result<Arc<dyn Database>, OpenError> {
    if let Some(("postgres" | "postgresql", _)) = url.split_once("://") {
        return Ok(Arc::new(Postgres::new(url, policy.allow_plaintext)?));
    }
    let path = sqlite_path(url).ok_or(OpenError::Scheme)?;
    if policy.must_exist && !std::fs::metadata(path).is_ok_and(|file| file.len() > 0) {
        return Err(OpenError::Sqlite(format!(
            "there is none at {path}. Check that its volume is mounted. To begin a new cluster, run \
             `freshet init`, or `freshet serve` with --create"
        )));
    }
    Ok(Arc::new(Sqlite::open(path).await?))
}

/// [`open_with`] the default policy.
pub async fn open(url: &str) -> Result<Arc<dyn Database>, OpenError> {
    open_with(url, OpenPolicy::default()).await
}

/// The file that a `sqlite:` URL names.
pub fn sqlite_path(url: &str) -> Option<&str> {
    let path = url.strip_prefix("sqlite:").filter(|path| !path.is_empty())?;
    Some(path.strip_prefix("//").unwrap_or(path))
}
