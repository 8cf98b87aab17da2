//! A cluster under load, which notes down each harm that a scenario does to it.

use std::collections::BTreeMap;
use std::fs;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use freshet_checker::Micros;
use freshet_fake_s3::{self as fake_s3, LOG_BUCKETS, StoreControl};
use freshet_harness::{Cluster, ClusterOptions, ClusterView, Direction, Link};
use futures::TryStreamExt;
use object_store::{ObjectMeta, ObjectStore};
use tokio::time::sleep;

use super::Size;
use super::clients::{Clients, Mix};
use super::judge::judge;
use super::report::Report;
use super::story::{QUIET, Story};

pub struct Trial {
    pub size: Size,
    pub cluster: Cluster,
    pub clients: Clients,
    pub story: Story,
    /// The nodes that are hurt just now, each with its place in the story.
    harms: BTreeMap<usize, (Harm, usize)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    Kill,
    Pause,
    Cut(Link, Direction),
}

impl Trial {
    pub async fn start(options: ClusterOptions, size: Size, mix: Mix) -> Result<Self> {
        let mut cluster = Cluster::start(options).await?;
        cluster.wait_balanced().await?;
        let clients = Clients::start(&cluster.state().urls(), "chaos", mix).await?;
        // Creating the streams leaves checkpoints and compactions to do, and maybe shards to move.
        sleep(size.seconds(1, 15)).await;
        cluster.wait_balanced().await?;
        Ok(Self { size, cluster, clients, story: Story::default(), harms: BTreeMap::new() })
    }

    pub fn nodes(&self) -> std::ops::Range<usize> {
        0..self.cluster.state().nodes.len()
    }

    pub fn store(&self) -> StoreControl {
        self.cluster.store_control().expect("a trial has the lab's store").clone()
    }

    pub fn phase(&mut self, name: impl Into<String>) {
        self.story.phases.push((name.into(), self.clients.now()));
    }

    /// The phase that the others are measured against.
    pub async fn be_quiet(&mut self) {
        self.phase(QUIET);
        sleep(self.size.seconds(3, 10)).await;
    }

    /// Suspends the promises about time, until [`Self::end_excuse`].
    pub fn excuse(&mut self) {
        self.story.excused.push(self.clients.now()..Micros::MAX);
    }

    pub fn end_excuse(&mut self) {
        let now = self.clients.now();
        self.story.excused.iter_mut().for_each(|excused| excused.end = excused.end.min(now));
    }

    pub async fn hurt(&mut self, node: usize, harm: Harm) -> Result<()> {
        self.count_as_hurt(node, harm);
        match harm {
            Harm::Kill => self.cluster.kill(node).await,
            Harm::Pause => self.cluster.pause(node),
            Harm::Cut(link, direction) => self.cluster.cut(node, link, direction),
        }
    }

    pub async fn hurt_all(&mut self, harm: Harm) -> Result<()> {
        for node in self.nodes() {
            self.hurt(node, harm).await?;
        }
        Ok(())
    }

    /// For a harm that will come about by itself, so that it is mended like any other.
    pub fn count_as_hurt(&mut self, node: usize, harm: Harm) {
        let place = self.harms.get(&node).map_or(self.story.hurt.len(), |&(_, place)| place);
        if self.harms.insert(node, (harm, place)).is_none() {
            self.story.hurt.push((node, self.clients.now()..Micros::MAX));
        }
    }

    /// Gives the nodes that are well time to take over, and waits until they have.
    pub async fn endure(&mut self, at_least: Duration) -> Result<()> {
        sleep(at_least).await;
        self.cluster.wait_balanced().await
    }

    /// Restarts, resumes and reconnects every node that is hurt, and waits until no shard moves.
    pub async fn mend(&mut self) -> Result<()> {
        self.revive().await?;
        self.cluster.wait_balanced().await
    }

    /// Like [`Self::mend`], but waits only until the nodes are ready.
    pub async fn revive(&mut self) -> Result<()> {
        let harms = std::mem::take(&mut self.harms);
        for (&node, &(harm, _)) in &harms {
            self.cluster.heal(node);
            match harm {
                Harm::Kill => self.cluster.spawn(node).await?,
                Harm::Pause => self.cluster.resume(node)?,
                Harm::Cut(..) => {}
            }
        }
        for (&node, &(_, place)) in &harms {
            self.cluster.wait_ready(node).await?;
            self.story.hurt[place].1.end = self.clients.now();
        }
        Ok(())
    }

    /// The view of a node that is well.
    pub async fn view(&self) -> Result<ClusterView> {
        let well = self.nodes().find(|node| !self.harms.contains_key(node));
        self.cluster.view(well.context("every node is hurt")?).await
    }

    pub async fn epoch_of(&self, node: usize) -> Result<u64> {
        self.cluster.view(node).await?.node_epoch.context("the node has not joined")
    }

    /// The node that owns the most streams, and its part of them all.
    pub async fn largest_owner(&self) -> Result<(usize, f64)> {
        let (view, mut shares) = (self.view().await?, Vec::new());
        for node in self.nodes().filter(|node| !self.harms.contains_key(node)) {
            let epoch = Some(self.epoch_of(node).await?);
            let owned = view.ranges()?.into_iter().filter(|(shard, _)| shard.owner == epoch);
            shares.push((node, owned.map(|(_, range)| range.share()).sum::<f64>()));
        }
        shares.into_iter().max_by(|a, b| a.1.total_cmp(&b.1)).context("every node is hurt")
    }

    /// How often a node's log has said `words`, over all its lives.
    pub fn times_said(&self, node: usize, words: &str) -> Result<usize> {
        let log = fs::read(self.cluster.log_dir().join(format!("node-{node}.log")))?;
        Ok(memchr::memmem::find_iter(&log, words).count())
    }

    /// The objects in a folder of the bucket, in the order of their keys.
    pub async fn objects(&self, folder: &str) -> Result<Vec<ObjectMeta>> {
        let bucket = fake_s3::client_builder(&self.cluster.state().store_url).build()?;
        Ok(bucket.list(Some(&folder.into())).try_collect().await?)
    }

    /// The key and size of each slot that is left of a node epoch's log, for each bucket that has any.
    pub async fn log_of(&self, epoch: u64) -> Result<Vec<(StoreControl, Vec<(String, u64)>)>> {
        let log_buckets = (0..LOG_BUCKETS.len()).map(|index| self.store().log_bucket(index));
        let mut logs = Vec::new();
        for bucket in log_buckets.chain([self.store()]) {
            let mut slots = bucket.objects().await?;
            slots.retain(|(key, _)| key.contains(&format!("log/{epoch}-")));
            logs.extend((!slots.is_empty()).then_some((bucket, slots)));
        }
        Ok(logs)
    }

    /// Judges the run, which the scenario has ended with `outcome`. A failed one keeps its logs.
    pub async fn finish(mut self, scenario: &str, outcome: Result<()>) -> Result<Report> {
        let end = self.clients.now();
        let observations = self.clients.finish().await;
        let verified = verify(&self.cluster, self.story.damaged_from.is_some()).await;
        let outcomes = [outcome, verified, self.cluster.ensure_no_crash()];
        let errors = outcomes.into_iter().filter_map(Result::err);
        self.story.failures.extend(errors.map(|error| format!("{error:#}")));
        let report = judge(scenario, &observations, self.story, end);
        if report.has_passed() {
            self.cluster.stop().await?;
        } else {
            observations.save(&self.cluster.log_dir().join("history.jsonl"))?;
            eprintln!("The logs and the history are in {}.", self.cluster.log_dir().display());
        }
        Ok(report)
    }
}

/// The clients have read only some of the streams. This reads the whole bucket.
async fn verify(cluster: &Cluster, is_damaged: bool) -> Result<()> {
    let found = cluster.verify().await?;
    ensure!(found.clean || is_damaged, "`freshet verify` found {:?}", found.problems);
    ensure!(!found.clean || !is_damaged, "`freshet verify` overlooked the damage");
    Ok(())
}
