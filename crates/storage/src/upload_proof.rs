//! Proves that new runs, stream objects and packs are in the cluster's bucket.
//!
//! If the store's address leads to two buckets at once, all requests for one key can go to the wrong
//! bucket, and be answered just as the right one would. Only a listing shows several keys in one answer.
//! A page of a listing is *trusted* to be the right bucket's if it has one of these:
//!
//! - an object that has been committed, or that this node has proved before;
//! - the cluster's claim;
//! - most of the last keys of a trusted page.
//!
//! Usually the page that begins just before the new object is trusted. Otherwise listings begin ever
//! further back, as far as the claim, and each works its way to the object in overlapping pages.
//!
//! A page is one answer of the store, since the next answer may be the other bucket's. A store may end every
//! answer at the same key, as Azure may between its partitions. No page can overlap that boundary, and to wait
//! for one would stop all checkpoints of a sound bucket. So a page that merely follows a trusted one counts once
//! many more listings agree. A single answer of the right bucket that lacks the object fails the proof.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use freshet_core::{HashRange, HashSeed};
use freshet_host::Backoff;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;

use crate::lsm::{Manifest, RunReader, Scan};
use crate::{ListedPage, ReadError, RetryingStore, keys, timing};

/// How many keys a page has in common with the one before.
const OVERLAP_KEYS: usize = 32;
/// How many times a listing is repeated if its pages do not overlap: in turn, and each time at once. Repeats at once
/// fall out of step with an address that alternates between two buckets.
const REPEATS_IN_TURN: usize = 4;
const REPEATS_AT_ONCE: usize = 4;
/// The most keys that a node remembers to be in the bucket. It forgets the older half beyond that.
const MOST_REMEMBERED: usize = 4096;
const MOST_PROOFS_AT_ONCE: usize = 32;
/// How many of the streams on one page are looked up. Each costs a cold read.
const LOOKUPS_PER_PAGE: usize = 2;

type ListedKeys = BTreeSet<String>;

/// What shows that a page is the right bucket's.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum PageTrust {
    Untrusted,
    /// It follows a trusted page, but the pages in between do not all overlap.
    Adjoining,
    Trusted,
}

/// The objects that the committed manifests of some shards refer to.
pub struct CommittedObjects {
    pub run_reader: Arc<RunReader>,
    pub seed: HashSeed,
    pub manifests: Vec<Arc<Manifest>>,
}

impl CommittedObjects {
    /// Whether any of the `listed` keys is found to be of such an object. Only a few stream objects are
    /// looked up, and none of the new `uploads`.
    async fn has_any(&self, listed: &ListedKeys, uploads: &ListedKeys) -> bool {
        let runs = BTreeSet::from_iter(listed.iter().filter_map(|key| keys::parse_run_object(key)));
        if self.manifests.iter().any(|it| it.tables().any(|table| runs.contains(&table.object))) {
            return true;
        }
        let hashes_of = |key: &String| match keys::parse_stream_hash(key) {
            Some(hash) => Some((hash, hash)),
            None => keys::parse_pack(key).map(|(shard, _)| (shard.start, shard.last)),
        };
        let with_shard = |(start, last)| {
            let hashes = HashRange { start, last };
            self.manifests.iter().find_map(|it| Some((it, it.range.overlap(hashes)?)))
        };
        let hashes = BTreeSet::from_iter(listed.difference(uploads).filter_map(hashes_of));
        let owned = hashes.into_iter().filter_map(with_shard);
        for (manifest, hashes) in Vec::from_iter(owned.take(LOOKUPS_PER_PAGE)) {
            if self.refers_to_any(manifest, hashes, listed).await == Ok(true) {
                return true;
            }
        }
        false
    }

    /// Whether the streams whose hashes are in `range` refer to any of the `listed` objects.
    async fn refers_to_any(
        &self,
        manifest: &Manifest,
        range: HashRange,
        listed: &ListedKeys,
    ) -> Result<bool, ReadError> {
        let mut scan =
            Scan::open(&self.run_reader, self.seed, range, &manifest.runs, false).await?;
        while scan.next().await?.is_some() {
            while let Some(extents) = scan.next_extents().await? {
                if extents.object_keys().any(|key| listed.contains(&key)) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}

/// What one node has learnt from its proofs.
#[derive(Default)]
pub struct UploadProofs {
    /// Keys that are in the cluster's bucket, or were: the newer half and the older half.
    remembered: Mutex<[ListedKeys; 2]>,
    has_failed: AtomicBool,
}

impl UploadProofs {
    /// Whether the latest proof has found an upload missing.
    pub fn has_failed(&self) -> bool {
        self.has_failed.load(Relaxed)
    }

    /// Whether all `uploads` are in the bucket that has the key `claim`.
    pub async fn prove(
        &self,
        bucket: &RetryingStore,
        claim: &str,
        committed: Option<&CommittedObjects>,
        mut uploads: Vec<String>,
    ) -> bool {
        // A directory has no address, and each of its listings reads a whole folder.
        if bucket.is_local() || uploads.is_empty() {
            return true;
        }
        let search = PageSearch {
            proofs: self,
            bucket,
            claim,
            committed,
            uploads: uploads.iter().cloned().collect(),
        };
        uploads.sort();
        // One page often has all of the uploads, so the listings begin one at a time.
        let mut at_once = 1;
        while !uploads.is_empty() {
            let chosen = uploads.iter().step_by(uploads.len().div_ceil(at_once));
            for page in join_all(chosen.map(|key| search.trusted_page_with(key))).await {
                let Some(page) = page else {
                    self.has_failed.store(true, Relaxed);
                    return false;
                };
                self.remember(uploads.extract_if(.., |key| page.contains(key)));
            }
            at_once = MOST_PROOFS_AT_ONCE.min(at_once * 2);
        }
        self.has_failed.store(false, Relaxed);
        true
    }

    fn remember(&self, keys: impl Iterator<Item = String>) {
        let [newer, older] = &mut *self.remembered.lock();
        for key in keys {
            if newer.len() == MOST_REMEMBERED / 2 {
                *older = std::mem::take(newer);
            }
            newer.insert(key);
        }
    }

    fn remembers_any(&self, keys: &ListedKeys) -> bool {
        self.remembered.lock().iter().any(|known| !known.is_disjoint(keys))
    }
}

struct PageSearch<'a> {
    proofs: &'a UploadProofs,
    bucket: &'a RetryingStore,
    claim: &'a str,
    committed: Option<&'a CommittedObjects>,
    uploads: ListedKeys,
}

impl PageSearch<'_> {
    /// Returns `None` if a listing lacks `key`. The upload or the listing has then gone astray, or the
    /// object has been lost.
    async fn trusted_page_with(&self, key: &str) -> Option<ListedKeys> {
        let folder = &key[..=key.find('/').expect("an upload lies in a folder")];
        // A key ends in a serial, so without its last digits it sorts before the writer's last objects.
        let without = |digits: usize| folder.len().max(key.len() - digits);
        // Only a few of those are packs of one shard.
        let near = vec![(folder, &key[..without(if folder == keys::PACKS { 4 } else { 2 })])];
        let lengths = (folder.len()..folder.len() + 6).chain([without(4)]);
        let lengths = BTreeSet::from_iter(lengths.filter(|&length| length < without(2)));
        let far = lengths.into_iter().map(|length| (folder, &key[..length]));
        // The client drops a final slash, and SeaweedFS skips a whole folder whose name it is to start after.
        let before_claims = keys::CLAIMS.trim_end_matches("s/");
        let far = Vec::from_iter(far.chain([("", before_claims)]));

        let mut backoff = Backoff::new(self.bucket.host(), "the proof of an upload");
        // A look-up may queue for long behind other reads, and a listing from further back often needs none.
        let (mut starts, mut patience) = (&near, Some(timing::PROOF_LOOKUP_PATIENCE));
        loop {
            let mut listings = FuturesUnordered::new();
            for (folder, start) in starts {
                listings.push(self.list_and_confirm(key, folder, start, patience));
            }
            while let Some((page, is_trusted)) = listings.next().await {
                if !page.contains(key) {
                    tracing::warn!(
                        key,
                        "an upload is not listed; does --store lead to two buckets?"
                    );
                    return None;
                }
                if is_trusted {
                    return Some(page);
                }
            }
            backoff.wait("no listing shows it beside a known object").await;
            (starts, patience) = (&far, None);
        }
    }

    /// Lists `folder` from `start` on. Returns the page on which `key` belongs, and whether it is trusted.
    /// A page whose look-ups outlast the `patience` is not.
    async fn list_and_confirm(
        &self,
        key: &str,
        folder: &str,
        start: &str,
        patience: Option<Duration>,
    ) -> (ListedKeys, bool) {
        let list = || self.list_up_to(key, folder, start, patience);
        let (mut page, mut trust) = list().await;
        for _ in 0..REPEATS_IN_TURN {
            if trust != PageTrust::Adjoining || !page.contains(key) {
                break;
            }
            let repeats: [_; REPEATS_AT_ONCE] = std::array::from_fn(|_| list());
            for (repeated, its_trust) in join_all(repeats).await {
                page.retain(|key| repeated.contains(key));
                trust = trust.min(its_trust);
            }
        }
        (page, trust != PageTrust::Untrusted)
    }

    /// One listing of `folder`, from `start` to the page on which `key` belongs.
    async fn list_up_to(
        &self,
        key: &str,
        folder: &str,
        start: &str,
        patience: Option<Duration>,
    ) -> (ListedKeys, PageTrust) {
        let mut after = start.to_owned();
        let (mut overlap, mut trust) = (ListedKeys::new(), PageTrust::Untrusted);
        loop {
            let ListedPage { keys, is_last } = self.bucket.list_one_page(folder, &after).await;
            let page = ListedKeys::from_iter(keys);
            if overlap.is_empty() {
                trust = trust.min(PageTrust::Adjoining);
            } else if page.intersection(&overlap).count() <= OVERLAP_KEYS / 2 {
                trust = PageTrust::Untrusted;
            }
            if trust != PageTrust::Trusted && self.has_known_object(&page, patience).await {
                trust = PageTrust::Trusted;
            }
            if is_last || page.last().is_some_and(|last| key <= last.as_str()) {
                return (page, trust);
            }
            let shared = if page.len() >= 2 * OVERLAP_KEYS { OVERLAP_KEYS } else { 0 };
            let mut from_last = page.into_iter().rev();
            overlap = from_last.by_ref().take(shared).collect();
            after = from_last.next().expect("a page is longer than its overlap");
        }
    }

    async fn has_known_object(&self, page: &ListedKeys, patience: Option<Duration>) -> bool {
        if page.contains(self.claim) || self.proofs.remembers_any(page) {
            return true;
        }
        let Some(committed) = self.committed else { return false };
        let look_up = committed.has_any(page, &self.uploads);
        match patience {
            Some(patience) => self.bucket.host().timeout(patience, look_up).await == Some(true),
            None => look_up.await,
        }
    }
}
