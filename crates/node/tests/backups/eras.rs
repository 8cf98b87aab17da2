//! A copy of a cluster accepts the offsets from before it was taken, and none that its original gave out later.

use std::time::Duration;

use bytes::Bytes;
use freshet_core::Offset;
use freshet_core::cluster::Command;
use freshet_core::stream::fork::Fork;
use freshet_core::stream::{Create, Expiry, Op, Refusal, Settings};
use freshet_node::{Adoption, Fatal, LazyLineage, Mismatch, Node, RebuildError};
use freshet_rig::backups::Vault;
use freshet_rig::faults::Faults;
use freshet_rig::feed::{last_position, refuses_position};
use freshet_rig::log_stores::ZONES;
use freshet_rig::rebuild::{REPLACE, lose_and_rebuild, try_rebuild};
use freshet_rig::restored_streams::{end_of, restore, select};
use freshet_rig::snapshots::snapshot;
use freshet_rig::{Rig, append, create, name, read_all};
use freshet_storage::Put;
use freshet_storage::markers::BucketLineage;
use futures::future::join_all;

const STREAMS: usize = 20;

/// An original that has gone on after it was copied. No node of either runs.
struct Parted {
    original: Rig,
    copy: Rig,
    shared: Vec<Offset>,
    later: Vec<Offset>,
    later_position: String,
}

/// Appends `body` to every stream, and returns their ends.
async fn append_to_all(node: &Node, counter: u64, body: &str) -> Vec<Offset> {
    join_all((0..STREAMS).map(async |stream| {
        append(node, &name(stream), counter, body).await;
        end_of(node, name(stream)).await
    }))
    .await
}

/// A rig whose bucket is a directory in the folder of its SQLite file.
fn folder() -> Rig {
    let mut rig = Rig::new();
    rig.config.bucket_name = "./bucket".to_owned();
    rig.config.bucket_lineage = LazyLineage::new(|| Some(BucketLineage(1)));
    rig
}

impl Parted {
    /// Without log buckets, the copy has its records only in a WAL.
    async fn from(mut original: Rig) -> Self {
        original.config.checkpoint_every = Duration::from_secs(3600);
        let node = original.start(1).await.remove(0);
        join_all((0..STREAMS).map(async |stream| create(&node, &name(stream)).await)).await;
        let shared = append_to_all(&node, 0, "shared").await;
        if !original.config.log_stores.is_empty() {
            node.drain().await;
        }
        drop(node);
        let mut copy = original.copy().await;
        let lineage = original.config.bucket_lineage.get().map(|_| BucketLineage(2));
        copy.config.bucket_lineage = LazyLineage::new(move || lineage);
        let node = original.start(1).await.remove(0);
        let later = append_to_all(&node, 1, "the original's").await;
        let later_position = last_position(&node).await;
        Self { original, copy, shared, later, later_position }
    }

    async fn with_another_name() -> Self {
        let mut this = Self::from(Rig::new()).await;
        this.copy.config.bucket_name = "copy".to_owned();
        this
    }

    /// An adopted copy that lacks its runs, and those objects.
    async fn without_runs() -> (Self, Vec<(String, Bytes)>) {
        let mut this = Self::from(Rig::new()).await;
        let node = this.copy.start(1).await.remove(0);
        this.copy.until_replayed(&node).await;
        node.drain().await;
        drop(node);
        this.copy = this.copy.copy().await;
        this.copy.config.bucket_name = "copy".to_owned();
        this.copy.adopt_with_database_of(&this.copy).await.unwrap();
        let (keys, store) = (this.copy.keys("runs/").await, &this.copy.store);
        let read = async |key: &String| (key.clone(), store.get(key, None).await.unwrap());
        let runs = join_all(keys.iter().map(read)).await;
        store.delete(&keys).await.unwrap();
        (this, runs)
    }

    async fn assert_told_apart(&self) {
        let node = self.copy.start(1).await.remove(0);
        let own = append_to_all(&node, 1, "the copy's").await;
        drop(node);
        let node = self.copy.start(1).await.remove(0);
        let refused = Some(Refusal::OtherStream);
        for (offsets, refusal) in [(&self.shared, None), (&own, None), (&self.later, refused)] {
            for (stream, &offset) in offsets.iter().enumerate() {
                assert_eq!(node.call(name(stream), Op::read(offset.into())).await.err(), refusal);
            }
        }
        assert_eq!(read_all(&node, &name(0)).await.unwrap(), ["shared", "the copy's"]);
        assert!(refuses_position(&node, &self.later_position).await);
        assert!(!refuses_position(&node, &last_position(&node).await).await);
        assert_eq!(self.copy.verify().await.problems, [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn an_adopted_copy_refuses_only_the_originals_later_offsets() {
    let parted = Parted::with_another_name().await;
    parted.copy.adopt_with_database_of(&parted.copy).await.unwrap();
    parted.assert_told_apart().await;
}

#[tokio::test(start_paused = true)]
async fn a_bucket_that_is_put_back_under_its_own_name_refuses_only_the_later_offsets() {
    for database in ["rebuilt", "adopted", "put back with its files"] {
        let parted = Parted::from(Rig::new()).await;
        let copy = &parted.copy;
        for key in copy.keys("").await {
            let body = copy.store.get(&key, None).await.unwrap();
            copy.store.put(&key, vec![body], Put::Overwrite).await.unwrap();
        }
        match database {
            "rebuilt" => try_rebuild(copy, REPLACE).await.unwrap(),
            "adopted" => copy.adopt(copy, Adoption::Database).await.unwrap(),
            _ => copy.database.set_lineage(parted.original.pairing().await.lineage),
        }
        parted.assert_told_apart().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_whose_first_node_dies_while_it_ends_the_era_refuses_only_later_offsets() {
    for is_rebuilt in [false, true] {
        let parted = Parted::with_another_name().await;
        let copy = &parted.copy;
        copy.adopt_with_database_of(copy).await.unwrap();
        let faults = Faults::new(copy.store.clone(), copy.database.clone());
        faults.delay_writes(Duration::from_millis(100));
        let node = copy.try_start_with(faults.clone(), faults.clone()).await.unwrap();
        copy.until_replayed(&node).await;
        assert!(node.map().skipped_positions().is_some());
        drop(node);
        if is_rebuilt {
            try_rebuild(copy, REPLACE).await.unwrap();
        }
        parted.assert_told_apart().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_from_a_copy_refuses_only_the_originals_later_offsets_however_often_it_is_run() {
    for parted in [Parted::with_another_name().await, Parted::from(folder()).await] {
        for _ in 0..4 {
            try_rebuild(&parted.copy, REPLACE).await.unwrap();
        }
        parted.assert_told_apart().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_copied_folder_refuses_only_the_originals_later_offsets_even_if_it_is_adopted() {
    for is_adopted in [false, true] {
        let parted = Parted::from(folder()).await;
        if is_adopted {
            parted.copy.adopt(&parted.copy, Adoption::Database).await.unwrap();
        }
        parted.assert_told_apart().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_copied_folder_with_log_buckets_meets_no_later_wal_offset_or_position() {
    let mut original = folder();
    original.config.log_stores = ZONES.map(str::to_owned).to_vec();
    let parted = Parted::from(original).await;
    for _ in 0..2 {
        let refusal = parted.copy.try_start().await.err();
        assert!(matches!(refusal, Some(Fatal::Mismatch(Mismatch::LaterLogBuckets(_)))));
    }
    ZONES.iter().for_each(|zone| parted.copy.log_stores.empty(zone));
    parted.assert_told_apart().await;
}

#[tokio::test(start_paused = true)]
async fn an_original_folder_keeps_its_offsets_and_positions_through_a_rebuild_and_an_adoption() {
    let Parted { original, later, later_position, .. } = Parted::from(folder()).await;
    original.restart_database();
    original.adopt(&original, Adoption::Database).await.unwrap();
    drop(original.start(1).await);
    try_rebuild(&original, REPLACE).await.unwrap();
    let node = original.start(1).await.remove(0);
    assert_eq!(end_of(&node, name(0)).await, later[0]);
    assert!(!refuses_position(&node, &later_position).await);
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_a_rebuild_finishes_refuses_only_the_originals_later_offsets() {
    let mut parted = Parted::from(Rig::new()).await;
    let vault = Vault::of(&parted.copy);
    parted.copy = parted.original.empty_beside();
    vault.restore_into(&vault.take().await, &parted.copy).await.unwrap();
    lose_and_rebuild(&parted.copy).await;
    parted.assert_told_apart().await;
}

#[tokio::test(start_paused = true)]
async fn streams_keep_their_offsets_in_a_backup_during_which_a_copys_first_node_starts() {
    let Parted { copy, shared, .. } = Parted::with_another_name().await;
    copy.adopt_with_database_of(&copy).await.unwrap();
    let vault = Vault::of(&copy);
    let cutting = vault.own_faults.hold("put backup-cuts/");
    let (backup, node) = tokio::join!(vault.take(), async {
        cutting.caught(1).await;
        let copying = vault.own_faults.hold("list streams/");
        drop(cutting);
        copying.caught(1).await;
        let node = copy.start(1).await.remove(0);
        drop(copying);
        node
    });
    assert_eq!(backup.position.era(), node.map().position.era());
    restore(&node, (&vault, &backup), select("streams/", true)).await;
    for (stream, &offset) in shared.iter().enumerate() {
        assert_eq!(node.call(name(stream), Op::read(offset.into())).await.err(), None);
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_whose_runs_arrive_late_keeps_its_offsets() {
    for is_rebuilt in [false, true] {
        let (parted, runs) = Parted::without_runs().await;
        let copy = &parted.copy;
        let node = if is_rebuilt { None } else { copy.try_start().await.ok() };
        match &node {
            Some(node) => assert!(read_all(node, &name(0)).await.is_err()),
            None => assert!(matches!(
                try_rebuild(copy, REPLACE).await,
                Err(RebuildError::DamagedRun(_))
            )),
        }
        copy.host.sleep(Duration::from_secs(10)).await;
        for (key, body) in runs {
            copy.store.put(&key, vec![body], Put::Overwrite).await.unwrap();
        }
        match node {
            Some(node) => {
                let is_sound = async || node.map().shards().iter().all(|it| it.damage.is_none());
                copy.until("the end of the damage", is_sound).await;
            }
            None => try_rebuild(copy, REPLACE).await.unwrap(),
        }
        parted.assert_told_apart().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_lacks_its_runs_is_served_once_their_loss_is_accepted() {
    let copy = Parted::without_runs().await.0.copy;
    let node = copy.try_start().await.unwrap();
    let shard = || node.map().shard_of(node.seed().hash(&name(0))).clone();
    copy.until("a report", async || shard().damage.is_some()).await;
    node.propose(Command::AcceptLoss(shard().id())).await.unwrap();
    copy.until("the salvage", async || shard().damage.is_none()).await;
    create(&node, &name(0)).await;
}

#[tokio::test(start_paused = true)]
async fn a_ttl_counts_from_the_restore_however_old_the_backup_is() {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    let settings = Settings { expiry: Expiry::Idle { seconds: 300 }, ..Settings::default() };
    node.call(name(0), Op::Create(Create { settings, ..Create::default() })).await.unwrap();
    rig.until_trimmed().await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    drop(node);
    rig.host.sleep(Duration::from_secs(3600)).await;

    let (_rig, restored) = vault.restore(&backup).await;
    for (wait, refusal) in [(280, None), (400, Some(Refusal::NotFound))] {
        rig.host.sleep(Duration::from_secs(wait)).await;
        assert_eq!(restored.call(name(0), Op::Inspect).await.err(), refusal);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_begins_an_era_that_no_other_from_its_place_has() {
    let rig = Rig::new();
    let _nodes = rig.start(1).await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    let taken = Vec::from_iter((1..=4096).map(|era| format!("backup-eras/{era}")));
    for key in &taken {
        vault.rig.store.put(key, Vec::new(), Put::Overwrite).await.unwrap();
    }
    let own = format!("backup-eras/{}", vault.restore(&backup).await.1.era().0);
    assert!(!taken.contains(&own) && vault.rig.keys("backup-eras/").await.contains(&own));
}

#[tokio::test(start_paused = true)]
async fn a_restore_begins_a_later_era_than_its_original_has_reached_by_moves() {
    let mut rig = Rig::new();
    let mut node = rig.start(1).await.remove(0);
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    for moves in 1..=4 {
        drop(node);
        (rig, node) = moved(&rig, moves).await;
    }
    let other = rig.empty_beside();
    vault.restore_beside(Some(&Vault::of(&rig).source()), &backup, &other).await.unwrap();
    assert!(other.start(1).await[0].era() > node.era());
}

#[tokio::test(start_paused = true)]
async fn two_copies_that_draw_the_same_era_refuse_each_others_offsets_and_positions() {
    let mut parted = Parted::with_another_name().await;
    // Both copies go on from the moment at which the era was drawn.
    parted.copy.adopt_with_database_of(&parted.copy).await.unwrap();
    let twin = snapshot(&parted.copy).await;
    let node = twin.start(1).await.remove(0);
    parted.later = append_to_all(&node, 1, "the twin's").await;
    parted.later_position = last_position(&node).await;
    let era = node.era();
    drop(node);
    parted.assert_told_apart().await;
    assert_eq!(parted.copy.start(1).await[0].era(), era);
}

async fn moved(rig: &Rig, moves: u32) -> (Rig, Node) {
    let mut rig = rig.copy().await;
    rig.config.bucket_name = format!("moved-{moves}");
    rig.adopt_with_database_of(&rig).await.unwrap();
    let node = rig.start(1).await.remove(0);
    (rig, node)
}

/// The longest chain of forks, after three moves of its bucket. Returns each one's offset from before those.
async fn moved_chain() -> (Rig, Node, Vec<Offset>) {
    let mut rig = Rig::new();
    let mut node = rig.start(1).await.remove(0);
    create(&node, &name(0)).await;
    let mut saved = vec![end_of(&node, name(0)).await];
    for depth in 1..=Fork::MAX_DEPTH.into() {
        node.fork(name(depth), Fork::of(name(depth - 1))).await.unwrap();
        saved.push(end_of(&node, name(depth)).await);
    }
    for moves in 1..=3 {
        drop(node);
        (rig, node) = moved(&rig, moves).await;
    }
    (rig, node, saved)
}

async fn refused_by_deepest(node: &Node, saved: &[Offset]) -> usize {
    let reads = saved.iter().map(|&it| node.call(name(saved.len() - 1), Op::read(it.into())));
    join_all(reads).await.iter().filter(|read| read.is_err()).count()
}

#[tokio::test(start_paused = true)]
async fn the_deepest_fork_accepts_its_ancestors_offsets_after_three_moves() {
    let (_rig, node, saved) = moved_chain().await;
    assert_eq!(refused_by_deepest(&node, &saved).await, 0);
}

#[tokio::test(start_paused = true)]
async fn the_deepest_fork_keeps_those_offsets_when_it_is_restored_by_prefix() {
    let (rig, node, saved) = moved_chain().await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    let target = rig.empty_beside().start(1).await.remove(0);
    drop(node);
    restore(&target, (&vault, &backup), select("streams/", false)).await;
    assert_eq!(read_all(&target, &name(saved.len() - 1)).await, Ok(Vec::new()));
    assert_eq!(refused_by_deepest(&target, &saved).await, 0);
}

/// Whether a stream that expired unseen is back after a move, and after a whole restore.
async fn comes_back(is_idle: bool) -> [bool; 2] {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    let settings = Settings { expiry: Expiry::Idle { seconds: 60 }, ..Settings::default() };
    node.call(name(0), Op::Create(Create { settings, ..Create::default() })).await.unwrap();
    rig.until_trimmed().await;
    drop(node);
    let node = rig.start(1).await.remove(0);
    rig.host.sleep(Duration::from_secs(300)).await;
    if !is_idle {
        create(&node, &name(1)).await;
        rig.until_trimmed().await;
        rig.host.sleep(Duration::from_secs(1)).await;
    }
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    assert_eq!(backup.streams, if is_idle { 1 } else { 2 });
    node.drain().await;
    drop(node);

    let mut moved = rig.copy().await;
    moved.config.bucket_name = "moved".to_owned();
    moved.adopt_with_database_of(&moved).await.unwrap();
    let is_in = async |node: Node| read_all(&node, &name(0)).await != Err(Refusal::NotFound);
    [is_in(moved.start(1).await.remove(0)).await, is_in(vault.restore(&backup).await.1).await]
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_expired_unseen_comes_back_with_no_restore_and_no_move() {
    assert_eq!(comes_back(false).await, [false; 2]);
}

#[tokio::test(start_paused = true)]
async fn a_restore_of_an_idle_cluster_brings_back_no_stream_that_expired_unseen() {
    let [after_a_move, after_a_restore] = comes_back(true).await;
    assert!(!after_a_move);
    assert!(!after_a_restore, "bug 442");
}
