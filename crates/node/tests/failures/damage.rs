//! A damaged run or stream object: compaction goes on around it, and its loss can be accepted.

mod kept_streams;
mod lifetimes;
mod orphans;
mod unreadable;

use std::time::Duration;

use freshet_core::cluster::{Command, Damage, Plan, Shard};
use freshet_core::codec::Versioned;
use freshet_core::stream::fork::Fork;
use freshet_core::stream::{Answer, Append, Op, Refusal};
use freshet_core::{Bodies, LogPosition, LogicalTime, Seq, StreamName};
use freshet_meta::{Database, Wanted};
use freshet_node::{Node, StreamOutcome};
use freshet_rig::backups::Vault;
use freshet_rig::restored_streams::{restore, select};
use freshet_rig::{Rig, SKIPPED, create, history, name, read_all, soon, stamped};
use freshet_storage::Put;
use freshet_storage::lsm::{Manifest, Table, TableSizes};
use futures::future::join_all;

/// One node, and streams that are all in one shard, in the order of their names.
struct Scene {
    rig: Rig,
    node: Node,
    names: Vec<StreamName>,
}

/// Which block of a table to damage. Each stream's row and each record has a block of its own.
#[derive(Clone, Copy)]
enum Block {
    FirstRecord,
    FirstRow,
    Index,
}

impl Scene {
    async fn new(configure: impl FnOnce(&mut freshet_node::NodeConfig)) -> Self {
        let mut rig = Rig::new();
        let [directory_block_bytes, record_block_bytes, stream_block_bytes] = [1; 3];
        let object_bytes = 1 << 20;
        rig.config.tuning.sizes = TableSizes {
            directory_block_bytes,
            record_block_bytes,
            stream_block_bytes,
            object_bytes,
            ..TableSizes::default()
        };
        rig.config.reclaim_within = Duration::from_secs(60);
        rig.config.sweep_every = Duration::from_secs(20);
        configure(&mut rig.config);
        let node = rig.start(1).await.remove(0);
        let shard = |name: &_| node.map().shard_of(node.seed().hash(name)).id();
        let names = (0..).map(name).filter(|other| shard(other) == shard(&name(0)));
        let mut names = Vec::from_iter(names.take(4));
        names.sort();
        Self { rig, node, names }
    }

    /// Three runs, each with a record of every stream. Returns the table of the second.
    async fn with_three_runs() -> (Self, Table) {
        let this = Self::new(|_| {}).await;
        let middle = this.add_three_runs().await;
        (this, middle)
    }

    async fn add_three_runs(&self) -> Table {
        join_all(self.names.iter().map(|name| create(&self.node, name))).await;
        self.add_run(&[0, 1, 2, 3], "old").await;
        let middle = self.add_run(&[0, 1, 2, 3], "middle").await;
        self.add_run(&[0, 1, 2, 3], "new").await;
        middle
    }

    async fn append(&self, stream: usize, body: &str) -> Seq {
        let bodies = Bodies::one(body.as_bytes()).unwrap();
        let append = Op::Append(Append { bodies, ..Append::default() });
        match self.node.call(self.names[stream].clone(), append).await {
            Ok(Answer::Appended(ack)) => ack.records.unwrap().start,
            other => panic!("{other:?}"),
        }
    }

    async fn delete(&self, stream: usize) {
        let deleted = self.node.call(self.names[stream].clone(), Op::Delete).await;
        assert!(deleted.unwrap().is_deletion());
    }

    async fn fork(&self, stream: usize, source: usize) {
        let fork = Fork::of(self.names[source].clone());
        let created = self.node.fork(self.names[stream].clone(), fork).await;
        assert!(matches!(created, Ok(Answer::Created(_))), "{created:?}");
    }

    async fn add_run(&self, streams: &[usize], body: &str) -> Table {
        let bodies = streams.iter().map(|&it| (it, format!("{body}-{it}")));
        join_all(bodies.map(async |(stream, body)| self.append(stream, &body).await)).await;
        self.newest_table().await
    }

    async fn newest_table(&self) -> Table {
        self.rig.until_trimmed().await;
        self.manifest().await.tables().last().unwrap().clone()
    }

    fn shard(&self) -> Shard {
        self.node.map().shard_of(self.node.seed().hash(&self.names[0])).clone()
    }

    async fn manifest(&self) -> Manifest {
        let snapshot = self.rig.database.metadata_snapshot(&Wanted::Everything).await.unwrap();
        Manifest::from_rows(self.shard().range, &snapshot.tables).unwrap()
    }

    async fn flip_bit(&self, key: &str, at: u64) {
        let mut bytes = self.rig.store.get(key, None).await.unwrap().to_vec();
        bytes[at as usize] ^= 1;
        self.rig.store.put(key, vec![bytes.into()], Put::Overwrite).await.unwrap();
    }

    /// The node is replaced as well, since it has a sound copy in memory.
    async fn damage(self, table: &Table, block: Block) -> Self {
        let at = match block {
            Block::FirstRecord => 0,
            Block::FirstRow => table.directory,
            Block::Index => table.index.offset,
        };
        self.flip_bit(&table.object_key(), table.offset + u64::from(at)).await;
        let this = self.restart().await;
        let is_live = this.manifest().await.tables().any(|it| it.object == table.object);
        assert!(is_live, "the table was compacted away before it was damaged");
        this
    }

    async fn restart(self) -> Self {
        drop(self.node);
        Self { node: self.rig.start(1).await.remove(0), ..self }
    }

    async fn until_reported(&self, key: &str) {
        let names_it = |damage: Box<_>| matches!(*damage, Damage::Found(why) if why.contains(key));
        self.rig.until("a report", async || self.shard().damage.is_some_and(names_it)).await;
    }

    async fn until_sound(&self) {
        self.rig.until("a sound shard", async || self.shard().damage.is_none()).await;
        self.rig
            .until("no garbage", async || self.rig.verify().await.unreferenced.is_empty())
            .await;
        assert_eq!(self.rig.verify().await.problems, [""; 0]);
    }

    async fn accept_loss(&self) {
        let before = self.shard().epoch;
        self.node.propose(Command::AcceptLoss(self.shard().id())).await.unwrap();
        self.rig.until("a new epoch", async || self.shard().epoch > before).await;
        self.until_sound().await;
    }

    async fn is_stored(&self, body: &str) -> bool {
        let mut objects = Vec::new();
        for key in self.rig.keys("runs/").await {
            objects.extend(self.rig.store.get(&key, None).await.unwrap_or_default());
        }
        objects.windows(body.len()).any(|bytes| bytes == body.as_bytes())
    }

    async fn history(&self, stream: usize) -> Vec<String> {
        history(&self.node, &self.names[stream]).await
    }
}

#[tokio::test(start_paused = true)]
async fn runs_stay_few_and_deleted_records_leave_on_both_sides_of_a_damaged_run() {
    let (scene, middle) = Scene::with_three_runs().await;
    let scene = scene.damage(&middle, Block::FirstRow).await;
    scene.delete(1).await;
    for _ in 0..300 {
        scene.append(2, "more").await;
        scene.rig.host.sleep(Duration::from_millis(500)).await;
        assert!(scene.manifest().await.runs.len() <= 10);
    }
    scene.until_reported(&middle.object_key()).await;
    assert!(!scene.is_stored("old-1").await && !scene.is_stored("new-1").await);
    assert!(scene.is_stored("old-2").await);

    let scene = scene.restart().await;
    assert_eq!(read_all(&scene.node, &scene.names[1]).await, Err(Refusal::NotFound));
    assert_eq!(scene.history(3).await, ["old-3", "middle-3", "new-3"]);
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_was_created_in_a_damaged_run_stays_deleted() {
    let scene = Scene::new(|_| {}).await;
    create(&scene.node, &scene.names[0]).await;
    scene.newest_table().await;
    futures::join!(create(&scene.node, &scene.names[1]), scene.append(0, "a"));
    let birth = scene.newest_table().await;
    let scene = scene.damage(&birth, Block::FirstRow).await;
    scene.delete(1).await;
    scene.until_reported(&birth.object_key()).await;

    let scene = scene.restart().await;
    assert_eq!(read_all(&scene.node, &scene.names[1]).await, Err(Refusal::NotFound));
}

#[tokio::test(start_paused = true)]
async fn a_purge_does_not_wait_for_the_next_look_at_damage_that_has_been_repaired() {
    let scene = Scene::new(|config| config.reclaim_within = Duration::from_secs(86_400)).await;
    let middle = scene.add_three_runs().await;
    let scene = scene.damage(&middle, Block::FirstRecord).await;
    assert!(matches!(read_all(&scene.node, &scene.names[0]).await, Err(Refusal::Damaged(_))));
    // The first look fails, and puts the second off for minutes.
    scene.rig.host.sleep(Duration::from_secs(80)).await;
    scene.flip_bit(&middle.object_key(), middle.offset).await;
    freshet_rig::erasure::purge(&scene.rig, &scene.node).await;
}

#[tokio::test(start_paused = true)]
async fn damage_goes_away_once_the_object_is_restored_or_its_streams_are_deleted() {
    for restores in [true, false] {
        let (scene, middle) = Scene::with_three_runs().await;
        let scene = scene.damage(&middle, Block::FirstRecord).await;
        scene.until_reported(&middle.object_key()).await;
        if restores {
            scene.flip_bit(&middle.object_key(), middle.offset).await;
        } else {
            scene.delete(0).await;
        }
        scene.until_sound().await;
        assert_eq!(scene.manifest().await.runs.len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn an_accepted_loss_costs_one_block_and_readers_are_told_of_it() {
    for block in [Block::FirstRecord, Block::FirstRow] {
        let (scene, middle) = Scene::with_three_runs().await;
        let scene = scene.damage(&middle, block).await;
        scene.accept_loss().await;
        assert_eq!(scene.history(0).await, ["old-0", "1 lost", "new-0"]);
        assert_eq!(scene.history(1).await, ["old-1", "middle-1", "new-1"]);
        assert_eq!(scene.append(0, "next").await, Seq(3));
        assert!(!scene.rig.keys("runs/").await.contains(&middle.object_key()));

        scene.delete(1).await;
        scene.rig.until("a later compaction", async || !scene.is_stored("old-1").await).await;
        assert_eq!(scene.history(0).await, ["old-0", "1 lost", "new-0", "next"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_stream_whose_last_rows_are_lost_reuses_no_sequence_number() {
    let (scene, _) = Scene::with_three_runs().await;
    let last = scene.add_run(&[1], "last").await;
    let scene = scene.damage(&last, Block::FirstRow).await;
    scene.accept_loss().await;
    assert!(scene.append(1, "next").await > Seq(3));
    assert_eq!(scene.history(1).await, ["old-1", "middle-1", "new-1", SKIPPED, "next"]);
    // The filter shows that this one had no row in the lost block.
    assert_eq!(scene.append(2, "next").await, Seq(3));
}

/// The shard comes to a node that read the block while it was sound, and never released the shard.
#[tokio::test(start_paused = true)]
async fn a_cached_copy_of_a_lost_row_does_not_cost_an_append_during_the_salvage() {
    let (scene, _) = Scene::with_three_runs().await;
    let last = scene.add_run(&[1], "last").await;
    let scene = scene.restart().await;
    assert_eq!(scene.history(1).await.len(), 4);
    scene.flip_bit(&last.object_key(), last.offset + u64::from(last.directory)).await;

    let before = scene.shard();
    scene.rig.seal(before.owner().unwrap()).await;
    let accept = Command::AcceptLoss(before.id()).to_bytes();
    scene.rig.database.propose(LogPosition(0), accept).await.unwrap();
    scene.rig.until("a new epoch", async || scene.shard().epoch > before.epoch).await;
    let bodies = Bodies::one(b"during").unwrap();
    let append = Op::Append(Append { bodies, ..Append::default() });
    let is_acknowledged = scene.node.call(scene.names[1].clone(), append).await.is_ok();
    scene.rig.until("the salvage", async || scene.shard().damage.is_none()).await;

    let history = scene.restart().await.history(1).await;
    assert_eq!(history.contains(&"during".to_owned()), is_acknowledged, "{history:?}");
}

/// The head is loaded while its row is sound, and the salvage then finds that row damaged.
#[tokio::test(start_paused = true)]
async fn damage_that_arrives_during_a_salvage_costs_no_new_append() {
    for appends_meanwhile in [true, false] {
        let (scene, _) = Scene::with_three_runs().await;
        let last = scene.add_run(&[1], "last").await;
        drop(scene.node);
        let (node, faults) = scene.rig.start_faulty().await;
        let scene = Scene { node, ..scene };
        let before = scene.shard().epoch;
        let marker = faults.hold("put marks/");
        scene.node.propose(Command::AcceptLoss(scene.shard().id())).await.unwrap();
        scene.rig.until("a new epoch", async || scene.shard().epoch > before).await;
        scene.rig.host.sleep(Duration::from_secs(1)).await;
        scene.flip_bit(&last.object_key(), last.offset + u64::from(last.directory)).await;
        drop(marker);
        if !appends_meanwhile {
            scene.node.call(scene.names[1].clone(), Op::Inspect).await.unwrap();
            scene.until_sound().await;
        }
        scene.append(1, "next").await;
        scene.until_sound().await;

        let history = scene.restart().await.history(1).await;
        assert_eq!(history, ["old-1", "middle-1", "new-1", SKIPPED, "next"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_salvage_serves_reads_and_holds_changes_back_across_a_failover_and_a_split() {
    let (scene, _) = Scene::with_three_runs().await;
    drop(scene.node);
    let (node, faults) = scene.rig.start_faulty().await;
    let scene = Scene { node, ..scene };
    let (before, output) = (scene.shard(), faults.hold("put runs/"));
    scene.node.propose(Command::AcceptLoss(before.id())).await.unwrap();
    scene.rig.until("a new epoch", async || scene.shard().epoch > before.epoch).await;
    scene.rig.seal(before.owner().unwrap()).await;
    let is_new = |owner| Some(owner) != before.owner();
    scene.rig.until("a new owner", async || scene.shard().owner().is_some_and(is_new)).await;
    assert_eq!(scene.history(1).await, ["old-1", "middle-1", "new-1"]);

    let whole = scene.shard();
    let split = whole.plan_change(Some(Plan::Split));
    scene.node.propose(Command::ChangePlans(vec![split])).await.unwrap();
    scene.rig.until("a split", async || scene.shard().range != whole.range).await;
    for name in &scene.names {
        assert_eq!(scene.node.call(name.clone(), Op::Delete).await, Err(Refusal::Unavailable));
    }
    drop(output);
    for stream in 0..4 {
        assert_eq!(scene.append(stream, "next").await, Seq(3));
    }
    scene.until_sound().await;
}

#[tokio::test(start_paused = true)]
async fn no_head_in_memory_outlives_a_salvage_that_changes_it() {
    let (scene, _) = Scene::with_three_runs().await;
    let last = scene.add_run(&[1], "last").await;
    // The node is not replaced, so it still has the head, and a sound copy of the run.
    scene.flip_bit(&last.object_key(), last.offset + u64::from(last.directory)).await;
    scene.node.propose(Command::AcceptLoss(scene.shard().id())).await.unwrap();
    soon(async {
        while scene.manifest().await.runs.len() > 1 {
            let _ = scene.node.call(scene.names[1].clone(), Op::Inspect).await;
            scene.rig.host.sleep(Duration::from_millis(1)).await;
        }
    })
    .await;
    scene.until_sound().await;

    scene.append(1, "next").await;
    let history = scene.restart().await.history(1).await;
    assert_eq!(history, ["old-1", "middle-1", "new-1", SKIPPED, "next"]);
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_was_replaced_in_a_lost_table_does_not_come_back() {
    let (scene, _) = Scene::with_three_runs().await;
    let recreate = async {
        create(&scene.node, &scene.names[0]).await;
    };
    futures::join!(scene.delete(0), recreate, scene.append(0, "second life"));
    let replaced = scene.newest_table().await;
    scene.append(0, "goes on").await;
    scene.delete(1).await;
    scene.newest_table().await;
    let scene = scene.damage(&replaced, Block::Index).await;
    scene.accept_loss().await;
    assert_eq!(scene.history(0).await, ["1 lost", "goes on"]);
    assert_eq!(read_all(&scene.node, &scene.names[1]).await, Err(Refusal::NotFound));
}

#[tokio::test(start_paused = true)]
async fn readers_of_forks_get_past_a_source_that_was_lost_whole() {
    let scene = Scene::new(|_| {}).await;
    futures::join!(create(&scene.node, &scene.names[0]), scene.append(0, "a"));
    let birth = scene.newest_table().await;
    scene.fork(1, 0).await;
    let fork_ref = scene.add_run(&[1], "own").await;
    scene.fork(2, 1).await;
    scene.add_run(&[2], "own").await;
    scene.flip_bit(&birth.object_key(), birth.offset + u64::from(birth.directory)).await;
    let scene = scene.damage(&fork_ref, Block::FirstRow).await;
    let read = read_all(&scene.node, &scene.names[2]).await;
    assert!(matches!(read, Err(Refusal::Damaged(_))), "no loss is accepted yet: {read:?}");

    scene.accept_loss().await;
    assert_eq!(read_all(&scene.node, &scene.names[0]).await, Err(Refusal::NotFound));
    assert_eq!(scene.history(1).await, ["1 lost", "own-1"]);
    assert_eq!(scene.history(2).await, ["1 lost", "own-1", "own-2"]);
}

#[tokio::test(start_paused = true)]
async fn a_fork_whose_fork_ref_is_lost_loses_only_what_its_source_has_trimmed() {
    // Seven runs would be due for a compaction, which might replace the one that is to be damaged.
    let scene = Scene::new(|config| config.tuning.compaction_fan_in = 12).await;
    scene.add_three_runs().await;
    scene.delete(1).await;
    scene.newest_table().await;
    scene.fork(1, 0).await;
    let fork_ref = scene.add_run(&[1], "own").await;
    scene.node.call(scene.names[0].clone(), Op::Trim { before: Seq(2) }).await.unwrap();
    scene.add_run(&[0], "later").await;
    let scene = scene.damage(&fork_ref, Block::FirstRow).await;
    scene.accept_loss().await;
    assert_eq!(scene.history(1).await, ["2 lost", "new-0", "own-1"]);
}

#[tokio::test(start_paused = true)]
async fn an_erasure_deletes_a_fork_whose_fork_ref_is_lost() {
    let scene = Scene::new(|config| config.tuning.compaction_fan_in = 12).await;
    create(&scene.node, &scene.names[0]).await;
    scene.add_run(&[0], "old").await;
    scene.fork(1, 0).await;
    let fork_ref = scene.add_run(&[1], "own").await;
    let scene = scene.damage(&fork_ref, Block::FirstRow).await;
    scene.accept_loss().await;
    let streams = scene.node.streams(freshet_admission::Tenant::DEFAULT);
    assert_eq!(streams.erase(scene.names[0].clone(), &|_| true).await.unwrap().kept, []);
    let fork = scene.node.call(scene.names[1].clone(), Op::Inspect).await;
    assert_eq!(fork, Err(Refusal::NotFound), "bug 107");
}

#[tokio::test(start_paused = true)]
async fn a_fork_is_told_of_the_lost_last_records_of_a_source_that_has_been_deleted() {
    let scene = Scene::new(|config| config.tuning.compaction_fan_in = 12).await;
    create(&scene.node, &scene.names[0]).await;
    scene.add_run(&[0], "old").await;
    let last = scene.add_run(&[0], "last").await;
    scene.fork(1, 0).await;
    scene.delete(0).await;
    scene.add_run(&[1], "own").await;
    let scene = scene.damage(&last, Block::FirstRow).await;
    scene.accept_loss().await;
    assert_eq!(scene.history(1).await, ["old-0", "1 lost", "own-1"]);
}

#[tokio::test(start_paused = true)]
async fn a_deleted_source_whose_only_fork_ref_is_lost_frees_its_name() {
    let scene = Scene::new(|config| config.tuning.compaction_fan_in = 12).await;
    create(&scene.node, &scene.names[0]).await;
    scene.add_run(&[0], "old").await;
    scene.fork(1, 0).await;
    let fork_ref = scene.add_run(&[1], "own").await;
    scene.delete(0).await;
    scene.newest_table().await;
    let scene = scene.damage(&fork_ref, Block::FirstRow).await;
    scene.accept_loss().await;
    create(&scene.node, &scene.names[0]).await;
    assert_eq!(scene.history(1).await, ["1 lost", "own-1"]);
    assert!(!scene.is_stored("old-0").await);
}

#[tokio::test(start_paused = true)]
async fn a_damaged_stream_object_holds_up_no_compaction_and_its_loss_can_be_accepted() {
    let scene = Scene::new(|config| config.stream_object_bytes = 0).await;
    create(&scene.node, &scene.names[0]).await;
    join_all(["a", "b", "c"].map(|body| scene.append(0, body))).await;
    scene.rig.until_spilled().await;
    let key = scene.rig.keys("streams/").await.remove(0);
    let bytes = scene.rig.store.get(&key, None).await.unwrap().len();
    scene.flip_bit(&key, bytes as u64 - 1).await;

    for counter in 0..60 {
        scene.add_run(&[0], &counter.to_string()).await;
        assert!(scene.manifest().await.runs.len() <= 8);
    }
    scene.until_reported(&key).await;
    scene.accept_loss().await;
    let history = scene.history(0).await;
    assert!(history[history.len() - 61].ends_with("lost") && history[history.len() - 60] == "0-0");
}

#[tokio::test(start_paused = true)]
async fn a_backup_has_the_forks_whose_references_a_salvage_has_lost() {
    let scene = Scene::new(|_| {}).await;
    futures::join!(create(&scene.node, &scene.names[0]), scene.append(0, "a"));
    scene.newest_table().await;
    scene.fork(1, 0).await;
    let fork_ref = scene.add_run(&[1], "own").await;
    scene.fork(2, 1).await;
    scene.add_run(&[2], "own").await;
    let scene = scene.damage(&fork_ref, Block::FirstRow).await;
    assert!(read_all(&scene.node, &scene.names[0]).await.is_err());
    scene.accept_loss().await;
    let expected = [scene.history(1).await, scene.history(2).await];

    let vault = Vault::of(&scene.rig);
    let (rig, node) = vault.restore(&vault.take().await).await;
    let restored = Scene { rig, node, names: scene.names };
    assert_eq!([restored.history(1).await, restored.history(2).await], expected);
}

#[tokio::test(start_paused = true)]
async fn salvaged_streams_are_brought_back_with_their_lost_numbers() {
    let scene = Scene::new(|_| {}).await;
    futures::join!(create(&scene.node, &scene.names[0]), scene.append(0, "a"));
    let birth = scene.newest_table().await;
    scene.fork(1, 0).await;
    join_all([2, 3].map(|stream| create(&scene.node, &scene.names[stream]))).await;
    scene.add_run(&[1, 2, 3], "old").await;
    let last = scene.add_run(&[2, 3], "lost").await;
    scene.flip_bit(&birth.object_key(), birth.offset + u64::from(birth.directory)).await;
    let scene = scene.damage(&last, Block::Index).await;
    assert!(read_all(&scene.node, &scene.names[2]).await.is_err());
    scene.accept_loss().await;
    scene.append(2, "new-2").await;
    let histories = async |scene: &Scene| join_all([1, 2, 3].map(|it| scene.history(it))).await;
    let expected = histories(&scene).await;
    assert_eq!(expected[1], ["old-2", SKIPPED, "new-2"]);
    let vault = Vault::of(&scene.rig);
    let backup = vault.take().await;

    // They are read from memory, from a recovered WAL, and from compacted runs.
    let mut target = scene.rig.empty_beside();
    target.config.checkpoint_every = Duration::from_secs(30);
    let node = target.start(1).await.remove(0);
    let mut restored = Scene { rig: target, node, names: scene.names.clone() };
    for outcome in [StreamOutcome::Restored, StreamOutcome::RestoredBefore] {
        let outcomes = restore(&restored.node, (&vault, &backup), select("streams/", true)).await;
        for stream in 1..4 {
            assert_eq!(outcomes[&restored.names[stream]], outcome);
        }
        assert_eq!(histories(&restored).await, expected);
        restored = restored.restart().await;
    }
    restored.delete(3).await;
    restored.rig.host.sleep(Duration::from_secs(180)).await;
    assert_eq!(restored.history(2).await, expected[1]);
    assert_eq!(restored.rig.verify().await.problems, [""; 0]);
}

/// The name's last deletion is a tombstone in an older run, or it has had none.
#[tokio::test(start_paused = true)]
async fn a_salvage_that_loses_a_creation_tells_no_producer_that_its_stream_was_deleted() {
    for is_name_reused in [false, true] {
        let scene = Scene::new(|config| config.tuning.compaction_fan_in = 100).await;
        let stream = scene.names[0].clone();
        let call = async |scene: &Scene, op, last_deletion| {
            let calls = scene.node.streams(freshet_admission::Tenant::DEFAULT).ordered_calls();
            calls.call_conditional(stream.clone(), op, Some(last_deletion)).await
        };
        let mut known = LogicalTime::default();
        if is_name_reused {
            create(&scene.node, &stream).await;
            scene.delete(0).await;
            scene.newest_table().await;
            let refused = call(&scene, Op::Inspect, known).await;
            let Err(Refusal::DeletedSince { last_deletion }) = refused else {
                panic!("{refused:?}")
            };
            known = last_deletion;
        }
        create(&scene.node, &stream).await;
        let creation = scene.newest_table().await;
        call(&scene, stamped(0, "first"), known).await.unwrap();
        scene.newest_table().await;
        let scene = scene.damage(&creation, Block::FirstRow).await;
        scene.accept_loss().await;

        call(&scene, stamped(1, "second"), known).await.unwrap();
        if is_name_reused {
            let late = call(&scene, stamped(2, "late"), LogicalTime::default()).await;
            assert_eq!(late, Err(Refusal::DeletedSince { last_deletion: known }));
        }
    }
}

/// The one row with the first stream's deletion and the second's creation is lost.
#[tokio::test(start_paused = true)]
async fn a_late_append_for_a_stream_that_a_salvage_has_forgotten_reaches_no_later_one() {
    let scene = Scene::new(|config| config.tuning.compaction_fan_in = 100).await;
    let stream = scene.names[0].clone();
    let append_late = async |scene: &Scene| {
        let calls = scene.node.streams(freshet_admission::Tenant::DEFAULT).ordered_calls();
        calls
            .call_conditional(stream.clone(), stamped(0, "late"), Some(LogicalTime::default()))
            .await
    };
    futures::join!(create(&scene.node, &stream), scene.delete(0), create(&scene.node, &stream));
    let creation = scene.newest_table().await;
    scene.add_run(&[0], "own").await;
    assert!(matches!(append_late(&scene).await, Err(Refusal::DeletedSince { .. })));
    let scene = scene.damage(&creation, Block::FirstRow).await;
    scene.accept_loss().await;
    _ = append_late(&scene).await;
    assert_eq!(scene.history(0).await, ["own-0"], "bug 126");
}

/// The row that is left has only a trim, and has been through a WAL's recovery.
#[tokio::test(start_paused = true)]
async fn a_salvage_that_loses_a_creation_keeps_the_time_of_the_names_last_deletion() {
    let scene = Scene::new(|config| config.tuning.compaction_fan_in = 100).await;
    let stream = scene.names[0].clone();
    let (first, second) = (create(&scene.node, &stream), create(&scene.node, &stream));
    futures::join!(first, scene.delete(0), second, scene.append(0, "old"));
    let creation = scene.newest_table().await;
    let looked_up = scene.node.call(stream.clone(), Op::LookUp).await.unwrap();
    assert_ne!(looked_up, Answer::LookedUp { last_deletion: LogicalTime::default() });
    scene.node.call(stream.clone(), Op::Trim { before: Seq(1) }).await.unwrap();
    let scene = scene.damage(&creation, Block::FirstRow).await;
    scene.accept_loss().await;
    assert_eq!(scene.node.call(stream, Op::LookUp).await, Ok(looked_up));
}
