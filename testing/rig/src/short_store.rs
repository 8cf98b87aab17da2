//! A store that takes 30 to 150 ms, fails 1% of PUTs, and can be made short of capacity.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_host::{Host, Instant};
use freshet_storage::keys::WalKeys;
use freshet_storage::{ListedObject, Put, Store, StoreError, Tag, Tagged, keys};
use parking_lot::Mutex;

use crate::Rig;

pub struct ShortStore {
    objects: Arc<dyn Store>,
    host: Host,
    pub limits: Arc<Mutex<Limits>>,
    pub traffic: Arc<Mutex<Traffic>>,
}

#[derive(Clone, Copy, Default)]
pub struct Limits {
    /// The bandwidth, shared equally by all transfers, abandoned ones too.
    pub bytes_per_s: Option<f64>,
    pub log_puts_per_s: Option<u32>,
    /// The store then serves one request at a time, abandoned ones too, and has no other latency.
    pub requests_per_s: Option<u32>,
    /// How long the GETs of one in eight WAL objects are stuck before they are served.
    pub log_gets_stuck_for: Option<Duration>,
    /// A GET of over 2 MiB gets no answer if its WAL key's index is a multiple of this.
    pub large_log_gets_stuck_at: Option<usize>,
    /// What each request takes beyond the usual, however few there are.
    pub extra_latency: Duration,
    /// How long the uploads of runs are stuck before they are served.
    pub run_puts_stuck_for: Option<Duration>,
    /// Whether the blanks before those uploads are stuck too.
    pub sticks_blanks: bool,
    /// A PUT of more than so many bytes gets no answer, as on a path that drops large packets.
    pub puts_stuck_beyond: Option<usize>,
    pub slow_partition: Option<SlowPartition>,
    pub listings_take: Option<Duration>,
    /// One in so many PUTs to WALs is throttled, whatever their rate.
    pub throttles_one_in: Option<u64>,
}

/// A sixteenth of all keys, whose PUTs and GETs each wait for a random time.
#[derive(Clone, Copy)]
pub struct SlowPartition {
    /// Chooses the keys.
    pub salt: u64,
    pub shortest: Duration,
    pub longest: Duration,
}

#[derive(Clone, Copy, Default)]
pub struct Traffic {
    pub log_puts: u32,
    pub log_bytes: usize,
    pub log_bytes_read: usize,
    transfers: u32,
    /// When the requests so far will have been served, one at a time.
    served_at: Instant,
    /// When the log's PUTs so far will have been paid for at their allowed rate.
    log_paid_at: Instant,
}

impl ShortStore {
    pub fn install(rig: &mut Rig) -> Arc<Self> {
        let (limits, traffic) = Default::default();
        let store =
            Arc::new(Self { objects: rig.store.clone(), host: rig.host.clone(), limits, traffic });
        rig.store = store.clone();
        store
    }

    async fn serve(&self, bytes: usize) {
        const STEP: Duration = Duration::from_millis(2);
        if let Some(wait) = self.take_turn() {
            return self.host.sleep(wait).await;
        }
        let (host, limits, traffic) =
            (self.host.clone(), self.limits.clone(), self.traffic.clone());
        let (done, transferred) = tokio::sync::oneshot::channel();
        self.host.detach(async move {
            traffic.lock().transfers += 1;
            let mut left = bytes as f64;
            while let Some(per_s) = { limits.lock().bytes_per_s }.filter(|_| left > 0.0) {
                host.sleep(STEP).await;
                left -= per_s * STEP.as_secs_f64() / f64::from(traffic.lock().transfers);
            }
            traffic.lock().transfers -= 1;
            let _ = done.send(());
        });
        let _ = transferred.await;
        let latency = Duration::from_millis(30) + self.host.part_of(Duration::from_millis(120));
        let extra = self.limits.lock().extra_latency;
        self.host.sleep(latency + extra).await;
    }

    async fn wait_for_partition(&self, key: &str) {
        let Some(slow) = self.limits.lock().slow_partition else { return };
        let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one((slow.salt, key));
        if hash.is_multiple_of(16) {
            self.host.sleep(slow.shortest + self.host.part_of(slow.longest - slow.shortest)).await;
        }
    }

    /// How long until one more request has been served, if the store serves one at a time.
    fn take_turn(&self) -> Option<Duration> {
        let per_s = self.limits.lock().requests_per_s?;
        let (now, mut traffic) = (self.host.now(), self.traffic.lock());
        traffic.served_at = traffic.served_at.max(now) + Duration::from_secs(1) / per_s;
        Some(traffic.served_at - now)
    }

    fn admits_log_put(&self, bytes: usize) -> bool {
        let (now, mut traffic) = (self.host.now(), self.traffic.lock());
        traffic.log_puts += 1;
        traffic.log_bytes += bytes;
        let one_in = self.limits.lock().throttles_one_in;
        if one_in.is_some_and(|one_in| self.host.random().is_multiple_of(one_in)) {
            return false;
        }
        let Some(per_s) = self.limits.lock().log_puts_per_s else { return true };
        let has_room = traffic.log_paid_at <= now + Duration::from_millis(250);
        if has_room {
            traffic.log_paid_at = traffic.log_paid_at.max(now) + Duration::from_secs(1) / per_s;
        }
        has_room
    }
}

#[async_trait]
impl Store for ShortStore {
    async fn put(&self, key: &str, body: Vec<Bytes>, mode: Put) -> Result<Tag, StoreError> {
        let bytes = body.iter().map(Bytes::len).sum();
        let is_admitted = !key.starts_with(keys::LOG) || self.admits_log_put(bytes);
        let limits = *self.limits.lock();
        if limits.puts_stuck_beyond.is_some_and(|most| bytes > most) {
            std::future::pending::<()>().await;
        }
        let stuck_for = limits.run_puts_stuck_for.filter(|_| bytes > 0 || limits.sticks_blanks);
        if let Some(stuck_for) = stuck_for.filter(|_| key.starts_with(keys::RUNS)) {
            self.host.sleep(stuck_for).await;
        }
        self.wait_for_partition(key).await;
        self.serve(bytes).await;
        match is_admitted {
            false => Err(StoreError::Throttled("slow down".to_owned())),
            true if self.host.random().is_multiple_of(100) => Err(StoreError::Failed("500".into())),
            true => self.objects.put(key, body, mode).await,
        }
    }

    async fn get_tagged(&self, key: &str, range: Option<Range<u64>>) -> Result<Tagged, StoreError> {
        self.wait_for_partition(key).await;
        let found = self.objects.get_tagged(key, range).await;
        if key.starts_with(keys::LOG) {
            let is_stuck = WalKeys::parse_key(key).is_some_and(|(_, key)| key.index % 8 == 0);
            if let Some(stuck_for) = { self.limits.lock().log_gets_stuck_for }.filter(|_| is_stuck)
            {
                self.host.sleep(stuck_for).await;
            }
            let bytes = found.as_ref().map_or(0, |it| it.body.len());
            let every = self.limits.lock().large_log_gets_stuck_at.filter(|_| bytes > 2 << 20);
            if every
                .zip(WalKeys::parse_key(key))
                .is_some_and(|(every, (_, key))| (key.index as usize).is_multiple_of(every))
            {
                std::future::pending::<()>().await;
            }
            self.traffic.lock().log_bytes_read += bytes;
        }
        self.serve(found.as_ref().map_or(0, |it| it.body.len())).await;
        found
    }

    async fn list(&self, folder: &str, keys: Range<&str>) -> Result<Vec<ListedObject>, StoreError> {
        if let Some(time) = { self.limits.lock().listings_take } {
            self.host.sleep(time).await;
        }
        self.objects.list(folder, keys).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        self.objects.delete(keys).await
    }
}
