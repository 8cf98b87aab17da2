//! Short streams share packs. A pack is rewritten only for its own dead records, and no fault loses its live ones.

use std::time::Duration;

use freshet_core::cluster::{Command, Plan, Shard};
use freshet_core::stream::fork::Fork;
use freshet_core::stream::{Append, Expiry, Op, Refusal};
use freshet_core::{Bodies, NodeEpoch, ObjectId, Seq, StreamName};
use freshet_host::Event;
use freshet_node::Node;
use freshet_rig::backups::Vault;
use freshet_rig::erasure::purge;
use freshet_rig::rebuild::lose_and_rebuild;
use freshet_rig::{Rig, create, history, name, plan_shard, read_all, soon};
use freshet_storage::{Put, backup, keys};
use futures::future::join_all;

const RECLAIM_WITHIN: Duration = Duration::from_secs(48);

const STREAMS: usize = 40;

/// Streams of one shard, in the order of their names, each with two records that do not compress.
struct Packed {
    rig: Rig,
    nodes: Vec<Node>,
    streams: Vec<(StreamName, Vec<Vec<u8>>)>,
}

impl Packed {
    /// About ten lasting streams fill a pack.
    async fn new(nodes: usize, expiry: Expiry) -> Self {
        let mut rig = Rig::new();
        (rig.config.reclaim_within, rig.config.keep_deleted) = (RECLAIM_WITHIN, Duration::ZERO);
        rig.config.stream_object_bytes = 11_000;
        let mut this = Self { nodes: rig.start(nodes).await, rig, streams: Vec::new() };
        let mut names = Vec::from_iter(this.names_in_the_shard().take(STREAMS));
        names.sort();
        this.streams =
            names.into_iter().map(|name| (name, vec![this.noise(), this.noise()])).collect();
        join_all(this.streams.iter().map(|(name, records)| this.store(name, records, expiry)))
            .await;
        this.rig.until("packs", async || !this.packs().await.is_empty()).await;
        this.rig.host.sleep(Duration::from_secs(1)).await;
        this
    }

    fn node(&self) -> &Node {
        &self.nodes[0]
    }

    fn shard_of(&self, name: &StreamName) -> Shard {
        self.node().map().shard_of(self.node().seed().hash(name)).clone()
    }

    fn names_in_the_shard(&self) -> impl Iterator<Item = StreamName> {
        (0..).map(name).filter(|other| self.shard_of(other).id() == self.shard_of(&name(0)).id())
    }

    fn noise(&self) -> Vec<u8> {
        Vec::from_iter((0..64).flat_map(|_| self.rig.host.random().to_le_bytes()))
    }

    async fn store(&self, name: &StreamName, records: &[Vec<u8>], expiry: Expiry) {
        let bodies = Bodies::new(records).unwrap();
        let append = Append { bodies, or_create: Some(expiry), ..Append::default() };
        self.node().call(name.clone(), Op::Append(append)).await.unwrap();
    }

    /// Returns one of the stream's records.
    async fn delete(&mut self, stream: usize) -> Vec<u8> {
        let (name, mut records) = self.streams.remove(stream);
        self.node().call(name, Op::Delete).await.unwrap();
        records.remove(0)
    }

    async fn packs(&self) -> Vec<String> {
        self.rig.keys(keys::PACKS).await
    }

    async fn keys_holding(&self, record: &[u8]) -> Vec<String> {
        let mut holding = Vec::new();
        for key in self.rig.keys("").await {
            let object = self.rig.store.get(&key, None).await.unwrap_or_default();
            holding.extend(object.windows(16).any(|it| it == &record[200..216]).then_some(key));
        }
        holding
    }

    async fn flip_a_bit_of(&self, record: &[u8]) {
        let holders = self.keys_holding(record).await;
        let key = holders.iter().find(|key| key.starts_with(keys::PACKS)).unwrap();
        let mut pack = self.rig.store.get(key, None).await.unwrap().to_vec();
        let at = pack.windows(16).position(|it| it == &record[200..216]).unwrap();
        pack[at] ^= 1;
        self.rig.store.put(key, vec![pack.into()], Put::Overwrite).await.unwrap();
    }

    async fn restart(&mut self) {
        self.nodes.clear();
        self.nodes = self.rig.start(1).await;
    }

    async fn split(&self) {
        let before = self.shard_of(&name(0)).range;
        plan_shard(self.node(), &name(0), Plan::Split).await;
        self.rig.until("the split", async || self.shard_of(&name(0)).range != before).await;
    }

    async fn assert_all_at(&self, node: &Node) {
        for (name, records) in &self.streams {
            assert!(read_all(node, name).await.unwrap() == as_text(records), "{name}");
        }
    }

    async fn assert_whole(&mut self) {
        self.restart().await;
        self.assert_all_at(self.node()).await;
        let found = self.rig.verify().await;
        assert_eq!(found.problems, [""; 0]);
        assert!(!found.unreferenced.iter().any(|key| key.starts_with(keys::PACKS)));
    }
}

fn as_text(records: &[Vec<u8>]) -> Vec<String> {
    records.iter().map(|record| String::from_utf8_lossy(record).into()).collect()
}

#[tokio::test(start_paused = true)]
async fn a_deletion_rewrites_only_the_pack_of_its_stream() {
    let mut scene = Packed::new(1, Expiry::Never).await;
    let before = scene.packs().await;
    assert_eq!(before.len(), 4);
    let deleted = scene.delete(15).await;
    scene.rig.host.sleep(RECLAIM_WITHIN).await;
    assert_eq!(scene.keys_holding(&deleted).await, [""; 0]);
    let after = scene.packs().await;
    assert_eq!((after.len(), after.iter().filter(|key| before.contains(key)).count()), (4, 3));
    assert_eq!(scene.rig.keys(keys::STREAMS).await, [""; 0]);
    scene.assert_whole().await;
}

#[tokio::test(start_paused = true)]
async fn streams_that_expire_together_leave_with_their_pack_which_is_never_rewritten() {
    let scene = Packed::new(1, Expiry::Idle { seconds: RECLAIM_WITHIN.as_secs() }).await;
    scene.rig.host.sleep(RECLAIM_WITHIN * 5 / 3).await;
    assert_eq!(scene.packs().await, [""; 0]);
    assert_eq!(scene.keys_holding(&scene.streams[0].1[0]).await, [""; 0]);
    assert_eq!(scene.rig.host.count(Event::PackWritten), 1);
}

#[tokio::test(start_paused = true)]
async fn a_pack_that_meets_deletions_all_day_is_rewritten_once_and_each_leaves_in_time() {
    let mut scene = Packed::new(1, Expiry::Idle { seconds: RECLAIM_WITHIN.as_secs() }).await;
    let mut deleted = Vec::new();
    for step in 0..36 {
        if step < 12 {
            deleted.push(scene.delete(step).await);
        } else if step >= 24 {
            assert_eq!(scene.keys_holding(&deleted[step - 24]).await, [""; 0]);
        }
        scene.rig.host.sleep(RECLAIM_WITHIN / 24).await;
    }
    assert_eq!(scene.rig.host.count(Event::PackRewritten), 1);
}

#[tokio::test(start_paused = true)]
async fn a_purge_waits_for_no_pack_even_if_a_compaction_has_just_spared_it() {
    for is_spared in [false, true] {
        let mut scene = Packed::new(1, Expiry::Never).await;
        // The pack is young once it has been rewritten.
        scene.delete(0).await;
        purge(&scene.rig, scene.node()).await;
        let deleted = scene.delete(0).await;
        if is_spared {
            let count = || scene.rig.host.count(Event::Compacted);
            let before = count();
            scene.rig.until("a compaction", async || count() > before).await;
            assert_eq!(scene.rig.host.count(Event::PackRewritten), 1);
        }
        purge(&scene.rig, scene.node()).await;
        assert_eq!(scene.keys_holding(&deleted).await, [""; 0]);
        scene.assert_whole().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_trim_within_a_block_leaves_the_bucket_and_spares_what_a_fork_has_inherited() {
    let mut scene = Packed::new(1, Expiry::Never).await;
    let fork = StreamName::new("fork").unwrap();
    scene.node().fork(fork.clone(), Fork::of(scene.streams[1].0.clone())).await.unwrap();
    scene.streams.push((fork, scene.streams[1].1.clone()));
    let mut trimmed = Vec::new();
    for (name, records) in &mut scene.streams[..2] {
        scene.nodes[0].call(name.clone(), Op::Trim { before: Seq(1) }).await.unwrap();
        trimmed.push(records.remove(0));
    }
    scene.rig.host.sleep(RECLAIM_WITHIN).await;
    assert_eq!(scene.keys_holding(&trimmed[0]).await, [""; 0]);
    scene.assert_whole().await;

    scene.delete(STREAMS).await;
    scene.rig.host.sleep(RECLAIM_WITHIN).await;
    assert_eq!(scene.keys_holding(&trimmed[1]).await, [""; 0]);
    scene.assert_whole().await;
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_has_grown_is_joined_again_and_its_old_block_leaves_with_it() {
    let mut scene = Packed::new(1, Expiry::Never).await;
    let (grown, later) = (scene.streams[5].0.clone(), scene.noise());
    scene.store(&grown, std::slice::from_ref(&later), Expiry::Never).await;
    scene.streams[5].1.push(later);
    scene.delete(30).await;
    scene.rig.host.sleep(RECLAIM_WITHIN / 2).await;

    scene.nodes.clear();
    let (node, faults) = scene.rig.start_faulty().await;
    scene.nodes.push(node);
    scene.rig.host.sleep(Duration::from_secs(2)).await;
    let gets = || faults.calls("get runs/").len() + faults.calls("get packs/").len();
    let before = gets();
    assert_eq!(read_all(scene.node(), &grown).await.unwrap().len(), 3);
    assert!(gets() - before <= 2, "{} GETs", gets() - before);

    let deleted = scene.delete(5).await;
    scene.rig.host.sleep(RECLAIM_WITHIN).await;
    assert_eq!(scene.keys_holding(&deleted).await, [""; 0]);
    scene.assert_whole().await;
}

#[tokio::test(start_paused = true)]
async fn packs_from_before_a_split_stay_until_both_halves_have_copied_their_blocks() {
    let mut scene = Packed::new(1, Expiry::Never).await;
    let shared = scene.packs().await;
    scene.nodes.clear();
    let (node, faults) = scene.rig.start_faulty().await;
    scene.nodes.push(node);
    let [_, upper] = scene.shard_of(&name(0)).range.halves().unwrap();
    let upper_copies = faults.hold(format!("put packs/{}-", upper.start).leak());
    scene.split().await;
    scene.rig.host.sleep(RECLAIM_WITHIN / 2).await;
    let packs = scene.packs().await;
    assert!(packs.len() > shared.len() && shared.iter().all(|key| packs.contains(key)));

    drop(upper_copies);
    let are_gone = async || !scene.packs().await.iter().any(|key| shared.contains(key));
    scene.rig.until("the deletion of the shared packs", are_gone).await;
    scene.nodes.clear();
    lose_and_rebuild(&scene.rig).await;
    scene.assert_whole().await;
}

#[tokio::test(start_paused = true)]
async fn a_pack_that_its_owner_did_not_live_to_sweep_is_deleted_soon_by_the_next() {
    let mut scene = Packed::new(1, Expiry::Never).await;
    scene.nodes.clear();
    let (node, faults) = scene.rig.start_faulty().await;
    scene.nodes.push(node);
    let deleted = scene.delete(0).await;
    let count = |event| scene.rig.host.count(event);
    let copies = faults.hold("put packs/");
    soon(copies.caught(1)).await;
    let (_deletions, compacted) = (faults.hold("delete"), count(Event::Compacted));
    drop(copies);
    scene.rig.until("the commit", async || count(Event::Compacted) > compacted).await;
    scene.restart().await;
    scene.rig.host.sleep(RECLAIM_WITHIN / 12).await;
    assert_eq!(scene.keys_holding(&deleted).await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_purge_just_after_a_split_removes_the_packs_that_both_halves_had() {
    let mut scene = Packed::new(3, Expiry::Never).await;
    scene.split().await;
    scene.split().await;
    let deleted = scene.delete(7).await;
    purge(&scene.rig, scene.node()).await;
    assert_eq!(scene.keys_holding(&deleted).await, [""; 0]);
    scene.assert_whole().await;
}

#[tokio::test(start_paused = true)]
async fn backups_keep_the_packs_that_any_of_their_shards_needs_and_no_others() {
    let mut scene = Packed::new(1, Expiry::Never).await;
    let vault = Vault::of(&scene.rig);
    scene.split().await;
    for is_rewritten in [false, true] {
        if is_rewritten {
            scene.delete(7).await;
            purge(&scene.rig, scene.node()).await;
        }
        let taken = vault.take().await;
        backup::prune(&vault.backups, |_, _| false).await.unwrap();
        assert_eq!(vault.rig.keys(keys::PACKS).await, scene.packs().await);
        vault.verify(&taken).await.unwrap();
        scene.assert_all_at(&vault.restore(&taken).await.1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_restored_cluster_has_the_packs_of_deleted_streams_that_a_merge_may_still_read() {
    let mut scene = Packed::new(1, Expiry::Never).await;
    for _ in 0..STREAMS {
        scene.delete(0).await;
    }
    scene.nodes.clear();
    let (vault, restored) = (Vault::of(&scene.rig), scene.rig.empty_beside());
    vault.restore_into(&vault.take().await, &restored).await.unwrap();
    assert_eq!(scene.packs().await.len(), 4);
    assert_eq!(restored.keys(keys::PACKS).await, scene.packs().await);
}

#[tokio::test(start_paused = true)]
async fn verify_reports_the_packs_from_before_a_split_once_neither_half_uses_them() {
    let mut scene = Packed::new(1, Expiry::Never).await;
    let shared = scene.packs().await;
    scene.nodes.clear();
    let (node, faults) = scene.rig.start_faulty().await;
    scene.nodes.push(node);
    let reported = async || {
        let unreferenced = scene.rig.verify().await.unreferenced;
        Vec::from_iter(unreferenced.into_iter().filter(|key| shared.contains(key)))
    };
    let copies = faults.hold("put packs/");
    scene.split().await;
    assert_eq!(reported().await, [""; 0]);

    drop(copies);
    let are_gone = async || !scene.packs().await.iter().any(|key| shared.contains(key));
    scene.rig.until("the deletion of the shared packs", are_gone).await;
    let _deletions = faults.hold("delete");
    scene.rig.store.put(&shared[0], vec!["leaked".into()], Put::Overwrite).await.unwrap();
    assert_eq!(reported().await, shared[..1]);
}

#[tokio::test(start_paused = true)]
async fn a_damaged_block_is_never_copied_and_costs_only_its_own_stream() {
    for is_salvaged in [false, true] {
        let mut scene = Packed::new(1, Expiry::Never).await;
        let (damaged, records) = scene.streams.remove(2);
        scene.flip_a_bit_of(&records[0]).await;
        let deleted = scene.delete(3).await;
        scene.rig.until("a report", async || scene.shard_of(&damaged).damage.is_some()).await;
        assert!(matches!(read_all(scene.node(), &damaged).await, Err(Refusal::Damaged { .. })));
        scene.assert_all_at(scene.node()).await;

        if is_salvaged {
            let shard = scene.shard_of(&damaged).id();
            scene.node().propose(Command::AcceptLoss(shard)).await.unwrap();
        } else {
            scene.node().call(damaged.clone(), Op::Delete).await.unwrap();
            create(scene.node(), &damaged).await;
        }
        scene.rig.host.sleep(RECLAIM_WITHIN).await;
        assert!(scene.shard_of(&damaged).damage.is_none());
        assert_eq!(history(scene.node(), &damaged).await, ["2 lost"][..is_salvaged.into()]);
        assert_eq!(scene.keys_holding(&deleted).await, [""; 0]);
        scene.assert_whole().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_purge_that_meets_a_damaged_pack_waits_without_compacting_all_the_time() {
    let mut scene = Packed::new(1, Expiry::Never).await;
    scene.nodes.clear();
    let (node, faults) = scene.rig.start_faulty().await;
    scene.nodes.push(node);
    faults.delay_writes(Duration::from_millis(10));
    scene.flip_a_bit_of(&scene.streams[2].1[0]).await;
    let deleted = scene.delete(3).await;
    let before = scene.rig.host.count(Event::Compacted);
    scene.node().request_purge().await.unwrap();
    scene.rig.host.sleep(Duration::from_secs(10)).await;
    let compactions = scene.rig.host.count(Event::Compacted) - before;
    assert!((1..=2).contains(&compactions), "{compactions}");

    scene.delete(2).await;
    scene.rig.until("the purge", async || scene.node().map().purges().running.is_none()).await;
    assert_eq!(scene.keys_holding(&deleted).await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn the_packs_of_a_split_that_a_rebuild_has_undone_are_reported_and_purged() {
    let mut scene = Packed::new(1, Expiry::Never).await;
    let halves = scene.shard_of(&name(0)).range.halves().unwrap();
    let strays = halves.map(|half| keys::pack(half, ObjectId { node: NodeEpoch(1), serial: 1 }));
    for key in &strays {
        scene.rig.store.put(key, vec!["erased".into()], Put::Overwrite).await.unwrap();
    }
    let unreferenced = scene.rig.verify().await.unreferenced;
    assert!(strays.iter().all(|key| unreferenced.contains(key)));
    purge(&scene.rig, scene.node()).await;
    assert!(!scene.packs().await.iter().any(|key| strays.contains(key)));
    scene.assert_whole().await;
}
