//! The contract's tests pass sound stores, and catch each way in which a store can break a rule.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_host::{Host, RealMachine};
use freshet_storage::contract::{ContractCheck, StoreRule};
use freshet_storage::{
    DirectoryStore, ListedObject, ObjectStoreBackend, Put, Store, StoreError, Tag, Tagged,
};
use parking_lot::Mutex;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Quirk {
    // These break no rule.
    FailsEveryTenthPutAfterStoringIt,
    ThrottlesRewritesWithinASecond,
    // These do.
    DeniesAbsentObjects,
    CachesAbsence,
    CachesObjects,
    IgnoresConditions,
    IgnoresTags,
    ReplacesMissingKeys,
    RefusesEveryTag,
    ComparesTagBeforeUpload,
    TakesEmptyForAbsent,
    TestsConditionBeforeUpload,
    StoresLoserOfRace,
    RefusesEveryRacer,
    IgnoresRanges,
    FailsRangesPastTheEnd,
    ListsOnePage,
    ListsUnordered,
    ListsLate,
    DeletesOneBatch,
    StopsDeletingAtAbsentKey,
    IgnoresChecksums,
    IsSlow,
}

/// A store in memory with one quirk. An upload takes a millisecond, and another for each 32 KiB.
#[derive(Clone)]
struct QuirkyStore {
    quirk: Quirk,
    corrupts_uploads: bool,
    inner: ObjectStoreBackend,
    host: Host,
    state: Arc<Mutex<QuirkState>>,
}

#[derive(Default)]
struct QuirkState {
    puts: usize,
    written_at: BTreeMap<String, freshet_host::Instant>,
    uploading: BTreeMap<String, usize>,
    cache: BTreeMap<String, Result<Tagged, StoreError>>,
}

impl QuirkyStore {
    fn is_new(&self, key: &str) -> bool {
        let written_at = self.state.lock().written_at.get(key).copied();
        written_at.is_some_and(|at| self.host.now() - at < Duration::from_secs(1))
    }

    /// Lets the time of an upload pass. Returns whether the key has ever had two at once.
    async fn upload(&self, key: &str, bytes: usize) -> bool {
        *self.state.lock().uploading.entry(key.to_owned()).or_default() += 1;
        let base = if self.quirk == Quirk::IsSlow { 700 } else { 1 };
        self.host.sleep(Duration::from_millis(base + bytes as u64 / (32 << 10))).await;
        let mut state = self.state.lock();
        state.puts += 1;
        let is_raced = state.uploading[key] > 1;
        if !is_raced {
            state.uploading.remove(key);
        }
        is_raced
    }
}

#[async_trait]
impl Store for QuirkyStore {
    async fn put(&self, key: &str, body: Vec<Bytes>, mode: Put) -> Result<Tag, StoreError> {
        let before = self.inner.get_tagged(key, None).await.ok();
        let was_allowed = mode.allows(before.as_ref().map(|it| &it.tag));
        let (before, has_tag) = (before.map(|it| it.body), matches!(mode, Put::IfMatch(_)));
        let is_raced = self.upload(key, body.iter().map(Bytes::len).sum()).await;
        if self.corrupts_uploads && self.quirk != Quirk::IgnoresChecksums {
            return Err(StoreError::Denied("400 BadDigest".into()));
        }
        let mode = match self.quirk {
            Quirk::ThrottlesRewritesWithinASecond if self.is_new(key) => {
                return Err(StoreError::Throttled("429".into()));
            }
            Quirk::RefusesEveryRacer if is_raced => return Err(StoreError::Exists),
            Quirk::IgnoresConditions => Put::Overwrite,
            Quirk::TakesEmptyForAbsent if before == Some(Bytes::new()) => Put::Overwrite,
            Quirk::TestsConditionBeforeUpload if !has_tag && was_allowed => Put::Overwrite,
            Quirk::ComparesTagBeforeUpload if has_tag && was_allowed => Put::Overwrite,
            Quirk::IgnoresTags if has_tag && before.is_some() => Put::Overwrite,
            Quirk::ReplacesMissingKeys if has_tag && before.is_none() => Put::Overwrite,
            Quirk::RefusesEveryTag if has_tag => return Err(StoreError::Exists),
            _ => mode,
        };
        let is_tenth = self.state.lock().puts.is_multiple_of(10);
        let stored = self.inner.put(key, body.clone(), mode).await;
        if stored.is_ok() {
            self.state.lock().written_at.insert(key.to_owned(), self.host.now());
        }
        match self.quirk {
            Quirk::StoresLoserOfRace if is_raced => {
                self.inner.put(key, body, Put::Overwrite).await.and(stored)
            }
            Quirk::FailsEveryTenthPutAfterStoringIt if is_tenth => {
                Err(StoreError::Failed("500".into()))
            }
            _ => stored,
        }
    }

    async fn get_tagged(&self, key: &str, range: Option<Range<u64>>) -> Result<Tagged, StoreError> {
        let is_whole = range.is_none();
        let range = range.filter(|_| self.quirk != Quirk::IgnoresRanges);
        let found = self.inner.get_tagged(key, range).await;
        let cache = &mut self.state.lock().cache;
        match (self.quirk, &found) {
            (Quirk::DeniesAbsentObjects, Err(_)) => Err(StoreError::Denied("403".into())),
            (Quirk::FailsRangesPastTheEnd, Ok(found)) if !is_whole && found.body.is_empty() => {
                Err(StoreError::Failed("416".into()))
            }
            (Quirk::CachesAbsence, Err(_)) | (Quirk::CachesObjects, Ok(_)) if is_whole => {
                cache.entry(key.to_owned()).or_insert(found).clone()
            }
            _ => cache.get(key).cloned().unwrap_or(found),
        }
    }

    async fn list(&self, folder: &str, keys: Range<&str>) -> Result<Vec<ListedObject>, StoreError> {
        let mut listed = self.inner.list(folder, keys).await?;
        match self.quirk {
            Quirk::ListsOnePage => listed.truncate(1000),
            Quirk::ListsUnordered => listed.reverse(),
            Quirk::ListsLate => listed.retain(|object| !self.is_new(&object.key)),
            _ => {}
        }
        Ok(listed)
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        let is_present = |key: &&String| self.state.lock().written_at.contains_key(*key);
        let count = match self.quirk {
            Quirk::DeletesOneBatch => keys.len().min(256),
            Quirk::StopsDeletingAtAbsentKey => keys.iter().take_while(is_present).count(),
            _ => keys.len(),
        };
        self.inner.delete(&keys[..count]).await
    }
}

fn host() -> Host {
    Host::new(RealMachine::on_current_runtime())
}

/// Tests every rule, cleans up, and returns the rules that are broken.
async fn broken_rules(store: Arc<dyn Store>, corrupting: Option<Arc<dyn Store>>) -> Vec<StoreRule> {
    let check = ContractCheck::new(store, corrupting, host());
    let mut broken = Vec::new();
    for rule in StoreRule::ALL {
        if let Err(seen) = check.test(rule).await {
            println!("{}: {seen}", rule.name());
            broken.push(rule);
        }
    }
    check.clean_up().await.unwrap();
    broken
}

async fn rules_broken_by(quirk: Quirk) -> Vec<StoreRule> {
    let inner = ObjectStoreBackend::in_memory();
    let store =
        QuirkyStore { quirk, corrupts_uploads: false, inner, host: host(), state: Arc::default() };
    let corrupting = QuirkyStore { corrupts_uploads: true, ..store.clone() };
    broken_rules(Arc::new(store), Some(Arc::new(corrupting))).await
}

#[tokio::test]
async fn memory_and_a_directory_keep_the_contract_and_are_left_as_they_were() {
    let directory = tempfile::tempdir().unwrap();
    let stores: [Arc<dyn Store>; 2] = [
        Arc::new(ObjectStoreBackend::in_memory()),
        Arc::new(DirectoryStore::new(&directory).unwrap()),
    ];
    for store in stores {
        store.put("checks/7", vec!["a node's".into()], Put::IfAbsent).await.unwrap();
        assert_eq!(broken_rules(store.clone(), None).await, []);
        let left = store.list("checks/", "".."~").await.unwrap();
        assert_eq!(Vec::from_iter(left.iter().map(|it| (&*it.key, it.bytes))), [("checks/7", 8)]);
    }
}

#[tokio::test(start_paused = true)]
async fn passing_failures_and_a_limit_on_writes_to_a_key_break_no_rule() {
    assert_eq!(rules_broken_by(Quirk::FailsEveryTenthPutAfterStoringIt).await, []);
    assert_eq!(rules_broken_by(Quirk::ThrottlesRewritesWithinASecond).await, []);
}

#[tokio::test(start_paused = true)]
async fn each_defect_breaks_its_own_rules_and_no_others() {
    use StoreRule::*;
    let defects: [(Quirk, &[StoreRule]); _] = [
        (Quirk::DeniesAbsentObjects, &[Access, ReadAfterWrite, Deletion, Checksums]),
        (Quirk::CachesAbsence, &[ReadAfterWrite]),
        (Quirk::CachesObjects, &[ReadAfterWrite]),
        (Quirk::IgnoresConditions, &[ConditionalWrites, Replacement, Races]),
        (Quirk::IgnoresTags, &[Replacement, Races]),
        (Quirk::ReplacesMissingKeys, &[Replacement]),
        (Quirk::RefusesEveryTag, &[Replacement, Races]),
        (Quirk::ComparesTagBeforeUpload, &[Races]),
        (Quirk::TakesEmptyForAbsent, &[ConditionalWrites]),
        (Quirk::TestsConditionBeforeUpload, &[Races]),
        (Quirk::StoresLoserOfRace, &[Races]),
        (Quirk::RefusesEveryRacer, &[Races]),
        (Quirk::IgnoresRanges, &[Ranges]),
        (Quirk::FailsRangesPastTheEnd, &[Ranges]),
        (Quirk::ListsOnePage, &[Listing]),
        (Quirk::ListsUnordered, &[Listing]),
        (Quirk::ListsLate, &[Listing]),
        (Quirk::DeletesOneBatch, &[Deletion]),
        (Quirk::StopsDeletingAtAbsentKey, &[Deletion]),
        (Quirk::IgnoresChecksums, &[Checksums]),
        (Quirk::IsSlow, &[Latency]),
    ];
    for (defect, rules) in defects {
        assert_eq!(rules_broken_by(defect).await, rules, "{defect:?}");
    }
}
