//! Poison data, which crashes every node that handles it. A node dies abruptly, as from an abort or
//! an out-of-memory kill, and is restarted as a process supervisor would restart it.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_core::StreamName;
use freshet_core::cluster::{ClusterMap, Command, Job, JobEvent, Plan};
use freshet_core::stream::Refusal;
use freshet_host::Host;
use freshet_node::Node;
use freshet_rig::backups::Vault;
use freshet_rig::faults::{Faults, Hold};
use freshet_rig::short_store::ShortStore;
use freshet_rig::{Rig, SKIPPED, append, create, history, name, read_all, soon};
use freshet_storage::{ListedObject, Put, Store, StoreError, Tag, Tagged};
use futures::future::join_all;
use parking_lot::Mutex;

/// The poison does not compress, so it can be seen in the objects that hold it.
const POISON: &str = "kQ7#xZ2!mW9@";

fn has_poison(object: &[u8]) -> bool {
    object.windows(POISON.len()).any(|bytes| bytes == POISON.as_bytes())
}

/// What crashes a node.
#[derive(Clone, Default)]
enum Trigger {
    #[default]
    Nothing,
    WritingPoisonToARun,
    Reading(String),
    /// As a fault of the decoder would, whichever shard the reader wants.
    ReadingPoisonInAWal,
    /// Nothing crashes a node, but each read and write takes this long.
    Latency(Duration),
}

/// One node's view of the store, which crashes the node when it meets the poison.
struct Tripwire {
    store: Arc<dyn Store>,
    trigger: Arc<Mutex<Trigger>>,
    tripped: AtomicBool,
    host: Host,
}

impl Tripwire {
    async fn crash_if(&self, is_fatal: impl FnOnce(&Trigger) -> bool) {
        let trigger = self.trigger.lock().clone();
        if let Trigger::Latency(latency) = trigger {
            self.host.sleep(latency).await;
        }
        let is_fatal = is_fatal(&trigger);
        if self.tripped.fetch_or(is_fatal, Relaxed) || is_fatal {
            std::future::pending().await
        }
    }
}

#[async_trait]
impl Store for Tripwire {
    async fn put(&self, key: &str, body: Vec<Bytes>, mode: Put) -> Result<Tag, StoreError> {
        let is_poison = key.starts_with("runs/") && has_poison(&body.concat());
        self.crash_if(|it| is_poison && matches!(it, Trigger::WritingPoisonToARun)).await;
        self.store.put(key, body, mode).await
    }

    async fn get_tagged(&self, key: &str, range: Option<Range<u64>>) -> Result<Tagged, StoreError> {
        self.crash_if(|it| matches!(it, Trigger::Reading(fatal) if key.starts_with(fatal))).await;
        let object = self.store.get_tagged(key, range).await?;
        let is_poison = key.starts_with("log/") && has_poison(&object.body);
        if is_poison {
            self.crash_if(|it| matches!(it, Trigger::ReadingPoisonInAWal)).await;
        }
        Ok(object)
    }

    async fn list(&self, folder: &str, keys: Range<&str>) -> Result<Vec<ListedObject>, StoreError> {
        self.store.list(folder, keys).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        self.store.delete(keys).await
    }
}

struct Supervisor {
    rig: Rig,
    trigger: Arc<Mutex<Trigger>>,
    nodes: Vec<(Node, Arc<Tripwire>)>,
    crashes: usize,
    /// The first stream is the one to be poisoned. No other stream is in its shard.
    names: Vec<StreamName>,
}

impl Supervisor {
    /// Starts a cluster with a stream in nearly every shard, each checkpointed with one record.
    async fn start(rig: Rig, nodes: usize) -> Self {
        let trigger = Arc::default();
        let mut this = Self { rig, trigger, nodes: Vec::new(), crashes: 0, names: Vec::new() };
        for _ in 0..nodes {
            this.add_node().await;
        }
        this.rig.until("balance", async || this.nodes.iter().all(|it| it.0.is_balanced())).await;
        let node = this.node();
        let shard = |name: &_| node.map().shard_of(node.seed().hash(name)).id();
        let others = (1..100).map(name).filter(|other| shard(other) != shard(&name(0)));
        this.names = [name(0)].into_iter().chain(others).collect();
        join_all(this.names.iter().map(|name| create(&node, name))).await;
        this.append_to_bystanders(0).await;
        this.rig.until_trimmed().await;
        this
    }

    async fn add_node(&mut self) {
        let (store, trigger) = (self.rig.store.clone(), self.trigger.clone());
        let wire = Arc::new(Tripwire {
            store,
            trigger,
            tripped: false.into(),
            host: self.rig.host.clone(),
        });
        let node = self.rig.try_start_with(wire.clone(), self.rig.database.clone()).await;
        self.nodes.push((node.unwrap(), wire));
    }

    fn node(&self) -> Node {
        self.nodes[0].0.clone()
    }

    fn set(&self, trigger: Trigger) {
        *self.trigger.lock() = trigger;
    }

    async fn restart_all(&mut self) {
        for _ in 0..std::mem::take(&mut self.nodes).len() {
            self.add_node().await;
        }
    }

    async fn split_every_shard(&self) {
        let (node, map) = (self.node(), self.node().map());
        let changes = map.shards().iter().map(|shard| shard.plan_change(Some(Plan::Split)));
        node.propose(Command::ChangePlans(changes.collect())).await.unwrap();
        self.rig.until("the splits", async || node.gauges().shards == 2 * map.shards().len()).await;
    }

    async fn append_to_bystanders(&self, counter: u64) {
        let node = self.node();
        join_all(self.names[1..].iter().map(|name| append(&node, name, counter, "well"))).await;
    }

    async fn supervise_until(&mut self, is_over: impl Fn(&Self) -> bool) {
        soon(async {
            while !is_over(self) {
                self.rig.host.sleep(Duration::from_millis(5)).await;
                let crashed = self.nodes.extract_if(.., |it| it.1.tripped.load(Relaxed)).count();
                self.crashes += crashed;
                for _ in 0..crashed {
                    self.add_node().await;
                }
            }
        })
        .await
    }

    /// Returns the one job that is quarantined, once every other has settled.
    async fn supervise_until_quarantine(&mut self) -> Job {
        let is_quiet = |map: &ClusterMap| {
            let mut shards = map.shards().iter();
            map.jobs().quarantined().next().is_some()
                && shards.all(|it| map.outage(it).is_some() || it.deferred.is_empty())
        };
        self.supervise_until(|this| this.nodes.iter().all(|it| is_quiet(&it.0.map()))).await;
        let calm_until = self.rig.host.now() + Duration::from_secs(10);
        self.supervise_until(|this| this.rig.host.now() > calm_until).await;
        let [job] = Vec::from_iter(self.node().map().jobs().quarantined())[..] else {
            panic!("not one")
        };
        job
    }

    async fn assert_only_the_first_stream_is_refused(&self) {
        let read = read_all(&self.node(), &name(0)).await;
        let says_why = |why: &String| why.contains("quarantined") && why.contains("cluster retry");
        assert!(matches!(&read, Err(Refusal::Damaged(why)) if says_why(why)), "{read:?}");
        self.append_to_bystanders(2).await;
        for name in &self.names[1..] {
            assert_eq!(read_all(&self.node(), name).await.unwrap(), ["well"; 3]);
        }
    }

    async fn retry(&mut self, job: Job) {
        let retries = self.node().map().jobs().retries(job);
        self.node().propose(Command::Jobs(JobEvent::Retried, vec![job])).await.unwrap();
        self.supervise_until(|this| this.node().map().jobs().retries(job) != retries).await;
    }

    /// Acknowledges the poison, and a record of every other stream in the same batch.
    async fn poison_the_log(&self) {
        self.set(Trigger::WritingPoisonToARun);
        let (node, name) = (self.node(), name(0));
        futures::join!(append(&node, &name, 0, POISON), self.append_to_bystanders(1));
    }
}

#[tokio::test(start_paused = true)]
async fn a_log_that_crashes_its_recoverers_costs_one_shard_and_a_retry_loses_nothing() {
    for nodes in [1, 3] {
        let mut cluster = Supervisor::start(Rig::new(), nodes).await;
        cluster.poison_the_log().await;
        let job = cluster.supervise_until_quarantine().await;
        assert!(matches!(job, Job::Adoption(_)), "{job}");
        assert_eq!(cluster.crashes, 7, "the owner, two recoveries, a replay and three retries");
        cluster.assert_only_the_first_stream_is_refused().await;

        cluster.retry(job).await;
        assert_eq!(cluster.supervise_until_quarantine().await, job);
        assert_eq!(cluster.crashes, 8, "a retry is one attempt");

        cluster.set(Trigger::Nothing);
        cluster.retry(job).await;
        assert_eq!(read_all(&cluster.node(), &name(0)).await.unwrap(), [POISON]);
        assert_eq!(cluster.rig.verify().await.problems, [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "bug 467")]
async fn a_batch_that_crashes_every_reader_of_its_wal_costs_at_most_seven_deaths() {
    let mut cluster = Supervisor::start(Rig::new(), 1).await;
    cluster.rig.config.checkpoint_every = Duration::from_secs(3600);
    cluster.restart_all().await;
    append(&cluster.node(), &name(0), 0, POISON).await;
    // The recovery reads only the WAL's end, so it does not meet the poison.
    for counter in 1..100 {
        append(&cluster.node(), &name(0), counter, "well").await;
    }
    cluster.set(Trigger::ReadingPoisonInAWal);
    cluster.restart_all().await;
    let is_quarantined = |map: &ClusterMap| map.shards().iter().all(|it| map.outage(it).is_some());
    cluster.supervise_until(|this| is_quarantined(&this.node().map())).await;
    assert!(cluster.crashes <= 7, "bug 467: {} deaths", cluster.crashes);
}

/// Nodes die during two recoveries and during the first replays, and then no more.
#[tokio::test(start_paused = true)]
async fn an_innocent_log_that_was_deferred_is_served_within_ten_seconds_of_the_last_crash() {
    let mut rig = Rig::new();
    ShortStore::install(&mut rig);
    let mut cluster = Supervisor::start(rig, 1).await;
    cluster.split_every_shard().await;
    cluster.poison_the_log().await;
    cluster.supervise_until(|this| this.crashes == 3).await;
    cluster.set(Trigger::Nothing);
    let is_replaying = |node: Node| {
        let (map, epoch) = (node.map(), node.epoch().unwrap());
        map.shards().iter().any(|shard| map.jobs().is_attempting(epoch, Job::Adoption(shard.id())))
    };
    cluster.supervise_until(|this| is_replaying(this.node())).await;
    cluster.restart_all().await;

    let (node, since) = (cluster.node(), cluster.rig.host.now());
    let is_served = || node.gauges().shards == node.map().shards().len();
    cluster.rig.until("all shards", async || is_served()).await;
    let outage = cluster.rig.host.now() - since;
    assert!(outage < Duration::from_secs(10), "{outage:?}");
    assert_eq!(read_all(&node, &name(0)).await.unwrap(), [POISON]);
}

#[tokio::test(start_paused = true)]
async fn a_log_that_is_damaged_during_its_quarantine_stops_the_shard_and_is_not_cut_short() {
    let mut cluster = Supervisor::start(Rig::new(), 1).await;
    cluster.poison_the_log().await;
    let job = cluster.supervise_until_quarantine().await;
    let node = cluster.node();
    let log = node.map().shard_of(node.seed().hash(&name(0))).deferred[0].wal.clone();
    let slots = freshet_rig::takeover::wal_keys(&cluster.rig, log.node).await;
    let store = cluster.rig.store.clone();
    let objects = join_all(slots.iter().map(|key| store.get(key, None))).await;
    store.delete(&slots).await.unwrap();

    cluster.retry(job).await;
    let read = read_all(&node, &name(0)).await;
    assert!(matches!(&read, Err(Refusal::Damaged(why)) if why.contains("log/")), "{read:?}");

    cluster.set(Trigger::Nothing);
    cluster.rig.host.sleep(Duration::from_secs(30)).await;
    for (key, object) in slots.iter().zip(objects) {
        store.put(key, vec![object.unwrap()], Put::Overwrite).await.unwrap();
    }
    cluster.supervise_until(|_| !node.map().has_stopped(log.node)).await;
    assert_eq!(read_all(&node, &name(0)).await.unwrap(), [POISON]);
}

#[tokio::test(start_paused = true)]
async fn a_shard_whose_deferred_log_is_lost_is_served_once_the_loss_is_accepted() {
    let mut cluster = Supervisor::start(Rig::new(), 1).await;
    cluster.poison_the_log().await;
    let job = cluster.supervise_until_quarantine().await;
    let node = cluster.node();
    let dead = node.map().shard_of(node.seed().hash(&name(0))).deferred[0].wal.node;
    freshet_rig::takeover::lose_wal(&cluster.rig, dead).await;
    cluster.retry(job).await;
    cluster.supervise_until(|_| node.map().has_stopped(dead)).await;

    node.propose(Command::Resume(dead)).await.unwrap();
    cluster.supervise_until(|_| !node.map().has_stopped(dead)).await;
    assert_eq!(history(&node, &name(0)).await, [SKIPPED]);
    cluster.supervise_until(|_| !node.map().kept_logs().contains(&dead)).await;
}

/// Leaves a sound log, and kills so many nodes while the store does not answer their reads of it.
async fn kill_recoverers(rig: &mut Rig, deaths: usize) -> (Job, Vec<StreamName>) {
    rig.config.checkpoint_every = Duration::from_secs(3600);
    let (node, names) = (rig.start(1).await.remove(0), Vec::from_iter((0..64).map(name)));
    join_all(names.iter().map(|name| create(&node, name))).await;
    let job = Job::Recovery(node.epoch().unwrap());
    drop(node);
    for _ in 0..deaths {
        drop(start_hanging_recoverer(rig).await);
    }
    (job, names)
}

async fn start_hanging_recoverer(rig: &Rig) -> (Node, Hold) {
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    let reads = faults.hold("get log/1-");
    let node = rig.try_start_with(faults.clone(), faults).await.unwrap();
    reads.caught(1).await;
    (node, reads)
}

async fn until_all_are_served(rig: &Rig, node: &Node, names: &[StreamName]) -> Duration {
    let since = rig.host.now();
    let reads = || join_all(names.iter().map(|name| read_all(node, name)));
    rig.until("every stream", async || reads().await.iter().all(Result::is_ok)).await;
    rig.host.now() - since
}

#[tokio::test(start_paused = true)]
async fn deaths_from_an_outside_cause_keep_sound_shards_out_for_under_a_minute() {
    let mut rig = Rig::new();
    let (job, names) = kill_recoverers(&mut rig, 7).await;
    let healthy = rig.try_start().await.unwrap();
    rig.until("the quarantine", async || healthy.map().jobs().is_quarantined(job)).await;
    let outage = until_all_are_served(&rig, &healthy, &names).await;
    assert!(outage < Duration::from_secs(40), "{outage:?}");
}

#[tokio::test(start_paused = true)]
async fn an_attempt_that_hangs_names_its_object_and_a_healthy_node_takes_over() {
    let mut rig = Rig::new();
    let (job, names) = kill_recoverers(&mut rig, 3).await;
    let (hung, _reads) = start_hanging_recoverer(&rig).await;
    let says_why = |(overdue, _, why): (Job, _, &str)| {
        overdue == job && why.starts_with("log/1-32/") && why.ends_with("timed out")
    };
    let since = rig.host.now();
    rig.until("the report", async || hung.map().jobs().overdue().any(says_why)).await;
    let healthy = rig.try_start().await.unwrap();
    until_all_are_served(&rig, &healthy, &names).await;
    assert!(rig.host.now() - since < Duration::from_secs(25));
}

#[tokio::test(start_paused = true)]
async fn a_suspect_recovery_that_hangs_is_taken_over_within_ten_seconds() {
    let mut rig = Rig::new();
    let (_, names) = kill_recoverers(&mut rig, 3).await;
    let _hung = start_hanging_recoverer(&rig).await;
    let healthy = rig.try_start().await.unwrap();
    let outage = until_all_are_served(&rig, &healthy, &names).await;
    assert!(outage < Duration::from_secs(10), "{outage:?}");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "bug 67")]
async fn shards_that_were_quarantined_by_chance_are_served_within_ten_seconds() {
    let mut rig = Rig::new();
    let (_, names) = kill_recoverers(&mut rig, 7).await;
    let healthy = rig.try_start().await.unwrap();
    let outage = until_all_are_served(&rig, &healthy, &names).await;
    assert!(outage < Duration::from_secs(10), "bug 67: they were away for {outage:?}");
}

#[tokio::test(start_paused = true)]
async fn a_log_that_cannot_even_be_fenced_is_quarantined_and_retried_without_an_operator() {
    let mut cluster = Supervisor::start(Rig::new(), 3).await;
    let node = cluster.node();
    let owner = node.map().shard_of(node.seed().hash(&name(0))).owner().unwrap();
    drop(node);
    cluster.poison_the_log().await;
    cluster.set(Trigger::Reading(format!("log/{owner}-")));
    cluster.nodes.retain(|(node, _)| node.epoch() != Some(owner));
    assert_eq!(cluster.supervise_until_quarantine().await, Job::Recovery(owner));
    assert_eq!(cluster.crashes, 7);
    assert!(matches!(read_all(&cluster.node(), &name(0)).await, Err(Refusal::Damaged(_))));

    cluster.set(Trigger::Nothing);
    // Two of the nodes only make the wait slow to simulate.
    cluster.nodes.truncate(1);
    cluster.rig.host.sleep(Duration::from_secs(30)).await;
    assert_eq!(read_all(&cluster.node(), &name(0)).await.unwrap(), [POISON]);
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_crashes_its_adopters_is_quarantined_without_those_adopted_beside_it() {
    let mut cluster = Supervisor::start(Rig::new(), 1).await;
    let before = cluster.rig.keys("runs/").await;
    append(&cluster.node(), &name(0), 0, POISON).await;
    cluster.rig.until_trimmed().await;
    let run = cluster.rig.keys("runs/").await.into_iter().find(|key| !before.contains(key));
    cluster.append_to_bystanders(1).await;
    cluster.set(Trigger::Reading(run.unwrap()));
    cluster.restart_all().await;

    let job = cluster.supervise_until_quarantine().await;
    assert!(cluster.crashes <= 7, "{} crashes", cluster.crashes);
    cluster.assert_only_the_first_stream_is_refused().await;
    cluster.set(Trigger::Nothing);
    cluster.retry(job).await;
    assert_eq!(read_all(&cluster.node(), &name(0)).await.unwrap(), [POISON]);
}

#[tokio::test(start_paused = true)]
async fn a_compaction_that_crashes_nodes_is_quarantined_while_its_shard_serves_and_compacts() {
    let mut rig = Rig::new();
    rig.config.tuning.compaction_fan_in = 3;
    let mut cluster = Supervisor::start(rig, 1).await;
    append(&cluster.node(), &name(0), 0, POISON).await;
    cluster.rig.until_trimmed().await;
    cluster.set(Trigger::WritingPoisonToARun);
    append(&cluster.node(), &name(0), 1, "one run too many").await;

    let job = cluster.supervise_until_quarantine().await;
    assert!(matches!(job, Job::Compaction { .. }), "{job}");
    let (node, runs) = (cluster.node(), cluster.node().gauges().runs);
    for counter in 2..30 {
        append(&node, &name(0), counter, "more").await;
        cluster.rig.host.sleep(Duration::from_millis(400)).await;
    }
    assert_eq!(read_all(&node, &name(0)).await.unwrap().len(), 30);
    assert!(node.gauges().runs <= runs + 3);
    assert_eq!((cluster.crashes, cluster.nodes[0].1.tripped.load(Relaxed)), (6, false));

    cluster.set(Trigger::Nothing);
    cluster.retry(job).await;
    cluster.supervise_until(|this| this.node().map().jobs().crashes(job) == 0).await;
}

#[tokio::test(start_paused = true)]
async fn a_salvage_that_crashes_nodes_is_given_up_and_its_shard_takes_changes_again() {
    let mut cluster = Supervisor::start(Rig::new(), 1).await;
    append(&cluster.node(), &name(0), 0, POISON).await;
    cluster.rig.until_trimmed().await;
    cluster.set(Trigger::WritingPoisonToARun);
    let hash = cluster.node().seed().hash(&name(0));
    cluster.node().propose(Command::AcceptLoss(hash)).await.unwrap();

    let job = cluster.supervise_until_quarantine().await;
    assert!(matches!(job, Job::Compaction { .. }), "{job}");
    append(&cluster.node(), &name(0), 1, "more").await;
    assert_eq!(cluster.node().map().shard_of(hash).damage, None);
}

#[tokio::test(start_paused = true)]
async fn nodes_that_die_again_and_again_between_jobs_get_nothing_quarantined() {
    let mut cluster = Supervisor::start(Rig::new(), 2).await;
    for counter in 1..10 {
        cluster.restart_all().await;
        cluster.append_to_bystanders(counter).await;
        let map = cluster.node().map();
        assert!(map.shards().iter().all(|it| !map.jobs().is_suspect(Job::Adoption(it.id()))));
    }
}

#[tokio::test(start_paused = true)]
async fn two_deaths_by_chance_during_a_recovery_still_leave_a_failover_within_ten_seconds() {
    let mut cluster = Supervisor::start(Rig::new(), 1).await;
    cluster.poison_the_log().await;
    cluster.supervise_until(|this| this.crashes == 3).await;
    cluster.set(Trigger::Latency(Duration::from_millis(200)));
    let begun = cluster.rig.host.now();
    cluster.append_to_bystanders(2).await;
    let outage = cluster.rig.host.now() - begun;
    assert!(outage < Duration::from_secs(10), "{outage:?}");
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_replayed_a_long_deferred_log_is_not_thought_to_have_lost_its_own() {
    let mut rig = Rig::new();
    let usual = std::mem::replace(&mut rig.config.checkpoint_every, Duration::from_secs(3600));
    let first = rig.start(1).await.remove(0);
    create(&first, &name(0)).await;
    for counter in 0..100 {
        append(&first, &name(0), counter, "old").await;
    }
    drop(first);
    for _ in 0..2 {
        drop(start_hanging_recoverer(&rig).await);
    }
    rig.config.checkpoint_every = usual;
    let (node, faults) = rig.start_faulty().await;
    until_all_are_served(&rig, &node, &[name(0)]).await;
    let marker = faults.hold("put marks/");
    append(&node, &name(0), 100, "new").await;
    marker.caught(1).await;
    drop(node);

    let vault = Vault::of(&rig);
    let (_restored, node) = vault.restore(&vault.take().await).await;
    assert_eq!(read_all(&node, &name(0)).await.unwrap().len(), 101);
}
