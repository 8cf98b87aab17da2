//! One connection to the file, which runs one transaction at a time on a blocking thread.

use std::error::Error;
use std::fs::{DirBuilder, File};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::Instant;

use rusqlite::{Connection, ErrorCode, TransactionBehavior, ffi};
use tokio::sync::Mutex;

use crate::timing::{BUSY_TIMEOUT, SCRUB_BUSY_TIMEOUT, WAL_MODE_RETRY_INTERVAL};
use crate::{Answered, Unavailable};

const SCHEMA_VERSION: u32 = 4;

pub struct SqliteSession(Arc<Mutex<Connection>>);

#[derive(Clone, Copy)]
pub enum TransactionKind {
    Read,
    /// On the disk before it returns, and before any reader sees it.
    Durable,
    /// A crash may undo it.
    Unsynced,
}

impl SqliteSession {
    /// Makes the file and the schema if need be. It blocks.
    pub fn open(path: &Path) -> Result<Self, Box<dyn Error + Send + Sync>> {
        if let Some(folder) = std::path::absolute(path)?.parent() {
            create_folder(folder)?;
        }
        // The file holds the peers' secret. SQLite gives its other files the same mode, and reports any obstacle.
        _ = File::options().write(true).create_new(true).mode(0o600).open(path);
        let mut connection = Connection::open(path)?;
        connection.busy_timeout(BUSY_TIMEOUT)?;
        connection.set_prepared_statement_cache_capacity(32);
        switch_to_wal(&connection)?;
        connection.execute_batch("pragma fullfsync = on")?;
        match transact(&mut connection, TransactionKind::Durable, install)? {
            SCHEMA_VERSION => Ok(Self(Arc::new(Mutex::new(connection)))),
            other => {
                Err(format!("its schema has version {other}; this program needs {SCHEMA_VERSION}"))?
            }
        }
    }

    /// Once begun, the transaction runs to its end even if the call is dropped.
    pub async fn run<T: Send + 'static>(
        &self,
        kind: TransactionKind,
        work: impl FnOnce(&Connection) -> rusqlite::Result<T> + Send + 'static,
    ) -> Answered<T> {
        self.with_connection(move |connection| transact(connection, kind, work)).await
    }

    /// Rewrites the file without its deleted rows, and empties the write-ahead file.
    pub async fn scrub(&self) -> Answered<()> {
        self.with_connection(|connection| {
            // Without this, each attempt that a reader defeats would add the whole database to the write-ahead file.
            empty_write_ahead_file(connection)?;
            connection.execute_batch("pragma temp_store = memory; vacuum")?;
            empty_write_ahead_file(connection)
        })
        .await
    }

    async fn with_connection<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Connection) -> rusqlite::Result<T> + Send + 'static,
    ) -> Answered<T> {
        let mut connection = self.0.clone().lock_owned().await;
        let done = tokio::task::spawn_blocking(move || work(&mut connection));
        done.await.map_err(Unavailable::because)?.map_err(Unavailable::because)
    }
}

fn empty_write_ahead_file(connection: &Connection) -> rusqlite::Result<()> {
    connection.busy_timeout(SCRUB_BUSY_TIMEOUT)?;
    let is_busy = connection.query_one("pragma wal_checkpoint(truncate)", [], |row| row.get(0));
    connection.busy_timeout(BUSY_TIMEOUT)?;
    if is_busy? {
        return Err(rusqlite::Error::SqliteFailure(ffi::Error::new(ffi::SQLITE_BUSY), None));
    }
    Ok(())
}

/// Makes the folder and those above it, durably, and for this user alone.
fn create_folder(folder: &Path) -> std::io::Result<()> {
    let Some(parent) = folder.parent().filter(|_| !folder.is_dir()) else { return Ok(()) };
    create_folder(parent)?;
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    File::open(parent)?.sync_all()
}

/// Puts the file in WAL mode. On a new file that upgrades a read lock, and if two connections do so
/// at once, SQLite fails one without waiting, to avoid a deadlock. So that one tries again.
fn switch_to_wal(connection: &Connection) -> rusqlite::Result<()> {
    let began = Instant::now();
    loop {
        let switched = connection.execute_batch("pragma journal_mode = wal");
        let code = switched.as_ref().err().and_then(rusqlite::Error::sqlite_error_code);
        if code != Some(ErrorCode::DatabaseBusy) || began.elapsed() >= BUSY_TIMEOUT {
            return switched;
        }
        thread::sleep(WAL_MODE_RETRY_INTERVAL);
    }
}

fn transact<T>(
    connection: &mut Connection,
    kind: TransactionKind,
    work: impl FnOnce(&Connection) -> rusqlite::Result<T>,
) -> rusqlite::Result<T> {
    let (behavior, pragma) = match kind {
        TransactionKind::Read => (TransactionBehavior::Deferred, ""),
        TransactionKind::Durable => (TransactionBehavior::Immediate, "pragma synchronous = full"),
        TransactionKind::Unsynced => {
            (TransactionBehavior::Immediate, "pragma synchronous = normal")
        }
    };
    connection.execute_batch(pragma)?;
    let transaction = connection.transaction_with_behavior(behavior)?;
    let result = work(&transaction)?;
    transaction.commit()?;
    Ok(result)
}

/// Returns the version of the schema that is there afterwards.
fn install(sql: &Connection) -> rusqlite::Result<u32> {
    let version = || sql.pragma_query_value(None, "user_version", |row| row.get(0));
    if version()? == 0 {
        sql.execute_batch(include_str!("schema.sql"))?;
        sql.pragma_update(None, "user_version", SCHEMA_VERSION)?;
    }
    version()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn opening_a_new_file_waits_for_another_who_is_making_it() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("db");
        let other = Connection::open(&path).unwrap();
        other.execute_batch("begin immediate").unwrap();
        let opening = thread::spawn(move || SqliteSession::open(&path).map(drop));
        // Nothing shows that it is waiting, so it gets the time to fail.
        thread::sleep(Duration::from_millis(200));
        other.execute_batch("commit").unwrap();
        opening.join().unwrap().unwrap();
    }
}
