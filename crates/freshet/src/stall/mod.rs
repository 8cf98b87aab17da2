//! Ends a one-off command whose stores, or whose database, have answered nothing but failures for a long time.
//!
//! Requests are retried for ever, as a node needs. A command in cron must fail instead, or nobody is
//! told. Each of these commands can be killed at any moment, so it simply exits.

mod database;

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_client::Timestamp;
use freshet_meta::Database;
use freshet_storage::{ListedObject, ListedPage, Put, Space, Store, StoreError, Tag, Tagged};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use self::database::WatchedDatabase;
use crate::timing::{COMMAND_STORE_PATIENCE, PROBE_DATABASE_EVERY};

/// Shared by all of the command's stores, so that a log bucket may be down while the others answer.
static COMMAND: StallWatch = StallWatch::new(exit_on_stall);

/// The store for a one-off command, which exits if all of its stores stall.
pub fn watch(store: Arc<dyn Store>) -> Arc<dyn Store> {
    Arc::new(WatchedStore { store, watch: &COMMAND })
}

/// The database for a one-off command, which exits if that keeps refusing a statement, or is silent.
/// Silence is judged by probes, since the command's own statements may rightly take long.
pub fn watch_database(database: Arc<dyn Database>) -> Arc<dyn Database> {
    let probed = database.clone();
    tokio::spawn(async move { exit("database", &until_stalled(&*probed).await) });
    Arc::new(WatchedDatabase::new(database, |error| exit("database", error)))
}

/// Returns the last error, once no probe has been answered for a long time.
async fn until_stalled(database: &dyn Database) -> String {
    let mut answered = Instant::now();
    loop {
        let error = match timeout(COMMAND_STORE_PATIENCE / 4, database.time()).await {
            Ok(Ok(_)) => None,
            Ok(Err(error)) => Some(error.to_string()),
            Err(_) => Some("timed out".to_owned()),
        };
        match error {
            None => answered = Instant::now(),
            Some(error) if answered.elapsed() >= COMMAND_STORE_PATIENCE => return error,
            Some(_) => {}
        }
        sleep(PROBE_DATABASE_EVERY).await;
    }
}

fn exit_on_stall(error: &StoreError) {
    exit("store", &error.to_string())
}

fn exit(stalled: &str, error: &str) -> ! {
    let waited = humantime::format_duration(COMMAND_STORE_PATIENCE);
    eprintln!(
        "freshet: requests to the {stalled} have failed for {waited}; mend that, and run this again: {error}"
    );
    std::process::exit(1)
}

struct StallWatch {
    /// When the first request failed since the last one was answered.
    failing_since: Mutex<Option<Instant>>,
    on_stall: fn(&StoreError),
}

impl StallWatch {
    const fn new(on_stall: fn(&StoreError)) -> Self {
        Self { failing_since: Mutex::new(None), on_stall }
    }

    fn note<T>(&self, outcome: Result<T, StoreError>) -> Result<T, StoreError> {
        let mut failing_since = self.failing_since.lock();
        match &outcome {
            Err(error) if error.is_failure() => {
                if failing_since.get_or_insert_with(Instant::now).elapsed()
                    >= COMMAND_STORE_PATIENCE
                {
                    (self.on_stall)(error);
                }
            }
            _ => *failing_since = None,
        }
        outcome
    }
}

struct WatchedStore {
    store: Arc<dyn Store>,
    watch: &'static StallWatch,
}

#[async_trait]
impl Store for WatchedStore {
    async fn put(&self, key: &str, body: Vec<Bytes>, mode: Put) -> Result<Tag, StoreError> {
        self.watch.note(self.store.put(key, body, mode).await)
    }

    async fn get_tagged(&self, key: &str, range: Option<Range<u64>>) -> Result<Tagged, StoreError> {
        self.watch.note(self.store.get_tagged(key, range).await)
    }

    async fn list(&self, folder: &str, keys: Range<&str>) -> Result<Vec<ListedObject>, StoreError> {
        self.watch.note(self.store.list(folder, keys).await)
    }

    async fn list_first(
        &self,
        folder: &str,
        keys: Range<&str>,
        limit: usize,
    ) -> Result<Vec<ListedObject>, StoreError> {
        self.watch.note(self.store.list_first(folder, keys, limit).await)
    }

    async fn list_one_page(&self, folder: &str, after: &str) -> Result<ListedPage, StoreError> {
        self.watch.note(self.store.list_one_page(folder, after).await)
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        self.watch.note(self.store.delete(keys).await)
    }

    async fn written_at(&self, key: &str) -> Result<Option<Timestamp>, StoreError> {
        self.watch.note(self.store.written_at(key).await)
    }

    async fn date(&self, key: &str) -> Result<Option<Timestamp>, StoreError> {
        self.watch.note(self.store.date(key).await)
    }

    async fn sync_deletions(&self) -> Result<(), StoreError> {
        self.store.sync_deletions().await
    }

    fn space(&self) -> Space {
        self.store.space()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_command_gives_up_only_after_a_long_time_of_nothing_but_failures() {
        static HAS_STALLED: AtomicBool = AtomicBool::new(false);
        let watch = StallWatch::new(|_| HAS_STALLED.store(true, Relaxed));
        let denied = StoreError::Denied("403".to_owned());
        for error in [&denied, &denied, &StoreError::NotFound, &denied, &denied] {
            _ = watch.note::<()>(Err(error.clone()));
            tokio::time::sleep(COMMAND_STORE_PATIENCE / 2).await;
        }
        assert!(!HAS_STALLED.load(Relaxed));
        _ = watch.note::<()>(Err(denied));
        assert!(HAS_STALLED.load(Relaxed));
    }

    #[tokio::test(start_paused = true)]
    async fn a_command_gives_up_on_a_database_that_never_answers() {
        let silent = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("postgres://freshet@{}/freshet", silent.local_addr().unwrap());
        let database = freshet_meta::open(&url).await.unwrap();
        let began = Instant::now();
        until_stalled(&*database).await;
        assert!((COMMAND_STORE_PATIENCE..2 * COMMAND_STORE_PATIENCE).contains(&began.elapsed()));
    }
}
