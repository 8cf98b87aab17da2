//! Reads what the nodes, the store and the generator have used so far, and what they hold now.

use std::collections::BTreeMap;
use std::ops::AddAssign;

use anyhow::Result;
use freshet_fake_s3::StoreControl;
use freshet_harness::{Admin, procfs};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::time::Instant;

use crate::bench::target::Target;

/// What only grows. Times are in seconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Counter {
    Seconds,
    NodeCpu,
    GeneratorCpu,
    StoreCpu,
    Gets,
    /// The nodes' own counts of their GETs: for heads and filters, for records and listings, and for compactions.
    LoadGets,
    ReplayGets,
    CompactionGets,
    BytesRead,
    BytesWritten,
    CrossZoneBytes,
}

/// What rises and falls. All but the store's are sums over the nodes, unless they are the most of any.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Level {
    MostResidentBytes,
    MostLogLag,
    Writers,
    Shards,
    Runs,
    WarmStreams,
    CompactionsDue,
    UncheckpointedBytes,
    StoredBytes,
}

/// How much each counter has grown.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage(BTreeMap<Counter, f64>);

impl Usage {
    pub fn get(&self, counter: Counter) -> f64 {
        self.0.get(&counter).copied().unwrap_or_default()
    }

    pub fn per_s(&self, counter: Counter) -> f64 {
        self.get(counter) / self.get(Counter::Seconds)
    }

    pub fn add(&mut self, counter: Counter, amount: f64) {
        *self.0.entry(counter).or_default() += amount;
    }
}

impl AddAssign for Usage {
    fn add_assign(&mut self, other: Self) {
        other.0.into_iter().for_each(|(counter, amount)| self.add(counter, amount));
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Levels(BTreeMap<Level, f64>);

impl Levels {
    pub fn get(&self, level: Level) -> f64 {
        self.0.get(&level).copied().unwrap_or_default()
    }

    fn include(&mut self, level: Level, amount: f64) {
        let is_most = matches!(level, Level::MostResidentBytes | Level::MostLogLag);
        let so_far = self.get(level);
        self.0.insert(level, if is_most { so_far.max(amount) } else { so_far + amount });
    }
}

#[derive(Default)]
pub struct Reading {
    /// Each with the node that it is of, if any.
    counters: BTreeMap<(Counter, Option<usize>), f64>,
    pub levels: Levels,
}

impl Reading {
    pub fn level(&self, level: Level) -> f64 {
        self.levels.get(level)
    }

    /// A counter that has fallen is that of a new process, and counts from zero.
    pub fn since(&self, earlier: &Self) -> Usage {
        let mut usage = Usage::default();
        for (key, &now) in &self.counters {
            let before = earlier.counters.get(key).copied().filter(|&before| before <= now);
            usage.add(key.0, now - before.unwrap_or_default());
        }
        usage
    }
}

pub struct Meter {
    origin: Instant,
    admin: Admin,
    store: Option<StoreControl>,
    /// The latest of every counter, which stands in while its node does not answer.
    latest: BTreeMap<(Counter, Option<usize>), f64>,
}

impl Meter {
    pub fn new(target: &Target) -> Result<Self> {
        let admin = Admin::with_token(target.admin_token.clone())?;
        let store = target.store_url.as_deref().map(StoreControl::new).transpose()?;
        Ok(Self { origin: Instant::now(), admin, store, latest: BTreeMap::new() })
    }

    pub async fn read(&mut self, target: &Target, store_pid: Option<u32>) -> Result<Reading> {
        let cpu_s = |pids: &[u32]| procfs::cpu_time(pids).map(|time| time.as_secs_f64());
        let mut levels = Levels::default();
        let mut own = vec![
            (Counter::Seconds, self.origin.elapsed().as_secs_f64()),
            (Counter::GeneratorCpu, cpu_s(&[std::process::id()])?),
            (Counter::StoreCpu, cpu_s(store_pid.as_slice())?),
        ];
        if let Some(store) = &self.store {
            let stats = store.stats().await?;
            own.push((Counter::Gets, stats.get as f64));
            own.push((Counter::BytesRead, stats.bytes_out as f64));
            own.push((Counter::BytesWritten, stats.bytes_in as f64));
            levels.include(Level::StoredBytes, stats.bytes_stored as f64);
        }
        self.latest.extend(own.into_iter().map(|(counter, value)| ((counter, None), value)));
        let nodes = join_all((0..target.admin_urls.len()).map(|node| self.ask(target, node))).await;
        for (node, answer) in nodes.into_iter().enumerate() {
            let Ok((stats, cpu_s, resident_bytes)) = answer else { continue };
            let stat = |path| stats.pointer(path).and_then(Value::as_f64).unwrap_or_default();
            let counters = [
                (Counter::NodeCpu, cpu_s),
                (Counter::LoadGets, stat("/store_gets/load")),
                (Counter::ReplayGets, stat("/store_gets/replay")),
                (Counter::CompactionGets, stat("/store_gets/compaction")),
                (Counter::CrossZoneBytes, stat("/cross_zone_bytes")),
            ];
            self.latest.extend(counters.map(|(counter, value)| ((counter, Some(node)), value)));
            for (level, amount) in [
                (Level::MostResidentBytes, resident_bytes),
                (Level::MostLogLag, stat("/log_lag_s")),
                (Level::Writers, stat("/shards").min(1.0)),
                (Level::Shards, stat("/shards")),
                (Level::Runs, stat("/runs")),
                (Level::WarmStreams, stat("/warm_streams")),
                (Level::CompactionsDue, stat("/merges_due")),
                (Level::UncheckpointedBytes, stat("/unchecked_bytes")),
            ] {
                levels.include(level, amount);
            }
        }
        Ok(Reading { counters: self.latest.clone(), levels })
    }

    /// A node's `/stats`, its CPU time and its resident memory. On another machine, that time is in whole seconds.
    async fn ask(&self, target: &Target, node: usize) -> Result<(Value, f64, f64)> {
        let url = &target.admin_urls[node];
        let (cpu_s, resident_bytes) = if let Some(&pid) = target.pids.get(node) {
            (procfs::cpu_time(&[pid])?.as_secs_f64(), procfs::resident_bytes(pid)? as f64)
        } else {
            let names = ["process_cpu_seconds_total", "process_resident_memory_bytes"];
            self.admin.metrics(url, names).await?.into()
        };
        Ok((self.admin.get(url, "/stats").await?, cpu_s, resident_bytes))
    }
}
