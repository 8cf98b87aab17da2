//! A fork whose reference a salvage has lost gets it back, so that an erasure finds the fork.

use std::time::Duration;

use freshet_admission::Tenant;
use freshet_core::batch::ConditionalItem;
use freshet_core::cluster::Command;
use freshet_core::codec::Versioned;
use freshet_core::erasure::ErasedPage;
use freshet_core::stream::OffsetTerm;
use freshet_core::stream::{Append, Change, Entry, Op, Refusal, Write};
use freshet_core::{Bodies, Era, Seq, StreamName};
use freshet_meta::{Database, Pairing};
use freshet_node::{Node, StreamSelection};
use freshet_rig::backups::Vault;
use freshet_rig::erasure::purge;
use freshet_rig::rebuild::lose_and_rebuild;
use freshet_rig::restored_streams::{restore, restore_through, send};
use freshet_rig::wal::{WalObject, wal_objects};
use freshet_rig::{Rig, create, name, soon};
use freshet_storage::Put;
use freshet_storage::lsm::Table;
use freshet_storage::wal::{Contents, CutSlot, SlotObject, WalHeader, decode_batch, encode_batch};
use futures::future::join_all;

use super::{Block, Scene};

impl Scene {
    /// Stream 0 has a record. No compaction falls due.
    async fn before_a_fork() -> Self {
        let this = Self::new(|config| config.tuning.compaction_fan_in = 100).await;
        create(&this.node, &this.names[0]).await;
        this.add_run(&[0], "old").await;
        this
    }

    /// Forks stream 0 as stream 1, and damages the row with the reference.
    async fn with_damaged_fork_ref() -> Self {
        let this = Self::before_a_fork().await;
        this.fork(1, 0).await;
        let fork_ref = this.add_run(&[1], "own").await;
        this.damage(&fork_ref, Block::FirstRow).await
    }

    /// Stream 2 is a fork of 1, which is one of 0. It names only its source, like the forks of earlier
    /// releases. The table that is returned begins with the reference to it.
    async fn with_a_chain_of_an_earlier_release() -> (Self, Table) {
        let this = Self::before_a_fork().await;
        this.fork(1, 0).await;
        this.add_run(&[1], "own").await;
        this.fork(2, 1).await;
        let this = this.without_newer_links(0).await;
        let fork_ref = this.manifest().await.tables().last().unwrap().clone();
        (this, fork_ref)
    }

    /// Has the WAL recovered [without some links](forget_newer_links_in_wal).
    async fn without_newer_links(self, distant: usize) -> Self {
        let Self { rig, node, names } = self;
        drop(node);
        forget_newer_links_in_wal(&rig, distant).await;
        let this = Self { node: rig.start(1).await.remove(0), rig, names };
        this.rig.until("the recovery", async || !this.is_erased(1).await).await;
        this.await_checkpoint().await;
        this
    }

    /// Begins the era that an upgrade from release 0.1.0 does, but not that upgrade's repair.
    async fn in_era_of_upgrade(self) -> Self {
        let Self { rig, node, names } = self;
        let (epoch, mut map) = (node.epoch().unwrap(), (*node.map()).clone());
        drop(node);
        rig.seal(epoch).await;
        map.apply(Command::Seal(epoch));
        let end = std::mem::replace(&mut map.position, Era::of_upgrade(0).start());
        rig.database.skip_log(end, map.position, map.to_bytes()).await.unwrap();
        let node = rig.start(1).await.remove(0);
        assert!(node.map().position.era().is_of_upgrade());
        Self { rig, node, names }
    }

    /// The fences in a dead node's WAL outlast the test, so it cannot wait for an empty log.
    async fn await_checkpoint(&self) {
        self.rig.host.sleep(10 * self.rig.config.checkpoint_every).await;
    }

    /// Stream 1 is deleted, so a salvage removes it with its only reference.
    async fn lose_middle_fork(self, fork_ref: &Table) -> Self {
        self.delete(1).await;
        self.await_checkpoint().await;
        let this = self.damage(fork_ref, Block::FirstRow).await;
        this.accept_loss().await;
        assert!(this.is_erased(1).await);
        this
    }

    /// Trims stream 0, so that it checks its references and drops those of forks that are gone.
    async fn drop_stale_fork_refs(&self) {
        self.node.call(self.names[0].clone(), Op::Trim { before: Seq(1) }).await.unwrap();
        self.rig.host.sleep(2 * self.rig.config.reclaim_within).await;
    }

    async fn erase(&self, stream: usize) -> Result<ErasedPage, Refusal> {
        self.node.streams(Tenant::DEFAULT).erase(self.names[stream].clone(), &|_| true).await
    }

    async fn is_erased(&self, stream: usize) -> bool {
        self.node.call(self.names[stream].clone(), Op::Inspect).await == Err(Refusal::NotFound)
    }

    /// Every erasure must name this fork of stream 0, and none may delete it for a stranger's sake.
    async fn assert_named_until_erased(&self, fork: usize) {
        for _ in 0..2 {
            let erased = self.erase(0).await.unwrap();
            assert_eq!(erased.kept, []);
            assert_eq!(erased.untraced, [self.names[fork].clone()]);
            assert!(self.is_erased(0).await && !self.is_erased(fork).await);
        }
        let streams = self.node.streams(Tenant::DEFAULT);
        let by_stranger = streams.erase_prefix("stranger/", None, &|_| false).await.unwrap();
        assert_eq!(by_stranger.untraced, [freshet_core::stand_in::unknown_ancestor()]);
        assert_eq!(self.erase(fork).await.unwrap().untraced, []);
        assert!(self.is_erased(fork).await);
        assert_eq!(self.erase(0).await.unwrap(), ErasedPage::default());
    }

    async fn until_repaired(&self) {
        self.rig.until("the repair", async || self.node.map().ref_repair().is_none()).await;
    }
}

/// Removes the copies of lineages, and all but so many `distant` ancestors from the others.
async fn forget_newer_links_in_wal(rig: &Rig, distant: usize) {
    let forget = |batch: &[u8]| {
        let mut entries = decode_batch(batch).unwrap();
        entries.retain(|entry| !matches!(entry.change, Change::ExtendLineage(_)));
        for Entry { change, .. } in &mut entries {
            if let Change::Write(Write { creation: Some(creation), .. }) = change {
                creation
                    .ancestry
                    .lineage
                    .iter_mut()
                    .for_each(|lineage| lineage.distant.truncate(distant));
            }
        }
        encode_batch(&entries)
    };
    for WalObject { key, body, node, slot, .. } in wal_objects(&*rig.store).await {
        let Contents::Batches { durable, landed, rings, batches } =
            Contents::parse(node, slot, &body)
        else {
            unreachable!()
        };
        let (covers, frames) =
            batches.into_iter().map(|(number, it)| (number, forget(&it.unwrap()))).unzip();
        let cut = CutSlot { slot, key: rings.key(slot).unwrap(), durable, landed, rings, covers };
        let object = SlotObject::new(
            node,
            Default::default(),
            cut,
            WalHeader::parse(&body).unwrap().adoptions,
            frames,
        );
        rig.store.put(&key, vec![object.to_bytes()], Put::Overwrite).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn an_erasure_that_is_repeated_through_a_salvage_deletes_the_fork() {
    let scene = Scene::with_damaged_fork_ref().await;
    scene.node.propose(Command::AcceptLoss(scene.shard().id())).await.unwrap();
    scene.rig.until("the erasure", async || scene.erase(0).await.is_ok()).await;
    assert!(scene.is_erased(0).await && scene.is_erased(1).await);
}

#[tokio::test(start_paused = true)]
async fn an_erasure_deletes_a_restored_copy_whose_stand_in_is_lost_even_with_its_creation() {
    for block in [Block::FirstRow, Block::Index] {
        let scene = Scene::before_a_fork().await;
        let (shard, seed) = (scene.shard(), scene.node.seed());
        let stand_in = |name: &StreamName| freshet_core::stand_in::name_for(name, seed);
        let mut others = (0..).map(|number| StreamName::new(&format!("gone/{number}")).unwrap());
        let original = others.find(|it| shard.range.contains(seed.hash(&stand_in(it)))).unwrap();
        create(&scene.node, &original).await;
        let vault = Vault::of(&scene.rig);
        let backup = vault.take().await;
        scene.rig.until_trimmed().await;
        let (prefix, new_prefix) = (original.to_string(), scene.names[1].to_string());
        let selection = StreamSelection { prefix, new_prefix, ..StreamSelection::default() };
        restore(&scene.node, (&vault, &backup), selection).await;
        let link = scene.newest_table().await;
        assert_eq!(*link.first_name, *stand_in(&original).as_str());
        scene.add_run(&[1], "own").await;
        let scene = scene.damage(&link, block).await;
        scene.accept_loss().await;
        assert!(!scene.is_erased(1).await);
        let erased = scene.node.streams(Tenant::DEFAULT).erase(original, &|_| true).await.unwrap();
        assert_eq!(erased.untraced, []);
        assert!(scene.is_erased(1).await && !scene.is_erased(0).await);
    }
}

#[tokio::test(start_paused = true)]
async fn an_erasure_deletes_an_earlier_releases_copy_whose_stand_in_is_lost_after_a_purge() {
    let scene = Scene::before_a_fork().await;
    let (shard, seed, node) = (scene.shard(), scene.node.seed(), &scene.node);
    let stand_in = |name: &StreamName| freshet_core::stand_in::name_for(name, seed);
    let is_in_shard = |name: &StreamName| shard.range.contains(seed.hash(name));
    let mut others = (0..).map(|number| StreamName::new(&format!("gone/{number}")).unwrap());
    let original = others.find(|it| is_in_shard(&stand_in(it)) && !is_in_shard(it)).unwrap();
    let copy = (0..).map(name).find(|it| !is_in_shard(it)).unwrap();
    create(node, &original).await;
    let vault = Vault::of(&scene.rig);
    let backup = vault.take().await;
    let (prefix, new_prefix) = (original.to_string(), copy.to_string());
    let selection = StreamSelection { prefix, new_prefix, ..StreamSelection::default() };
    // Release 0.3.0 gave a copy only its originals, and no names of its ancestors.
    let send = async |mut items: Vec<ConditionalItem>| {
        for term in items.iter_mut().filter_map(|it| it.offsets.as_deref_mut()) {
            if let OffsetTerm::Restores(saved) = term {
                *term = OffsetTerm::CopyOf(saved.originals.clone());
            }
        }
        Ok(send(node, items).await)
    };
    restore_through(send, node, (&vault, &backup), selection).await.unwrap();
    purge(&scene.rig, node).await;

    let manifest = scene.manifest().await;
    let link = manifest.tables().find(|it| *it.first_name == *stand_in(&original).as_str());
    let scene = scene.damage(link.unwrap(), Block::FirstRow).await;
    scene.accept_loss().await;
    scene.node.call(copy.clone(), Op::Inspect).await.unwrap();
    scene.node.streams(Tenant::DEFAULT).erase(original, &|_| true).await.unwrap();
    assert_eq!(scene.node.call(copy, Op::Inspect).await, Err(Refusal::NotFound));
}

#[tokio::test(start_paused = true)]
async fn a_repair_reports_damage_that_no_reader_has_met() {
    let scene = Scene::new(|config| {
        config.tuning.compaction_fan_in = 100;
        config.reclaim_within = Duration::from_secs(24 * 3600);
    })
    .await;
    create(&scene.node, &scene.names[0]).await;
    let table = scene.add_run(&[0], "damaged").await;
    let Scene { rig, node, names } = scene.damage(&table, Block::FirstRow).await;
    drop(node);
    lose_and_rebuild(&rig).await;
    let scene = Scene { node: rig.start(1).await.remove(0), rig, names };
    scene.until_reported(&table.object_key()).await;
    scene.accept_loss().await;
    scene.until_repaired().await;
}

#[tokio::test(start_paused = true)]
async fn a_repair_that_is_cut_short_goes_on_after_a_failover_or_a_rebuild() {
    for is_rebuilt in [false, true] {
        let Scene { rig, node, names } = Scene::with_damaged_fork_ref().await;
        drop(node);
        let (node, faults) = rig.start_faulty().await;
        let scene = Scene { rig, node, names };
        let wal = faults.hold("put log/");
        scene.node.propose(Command::AcceptLoss(scene.shard().id())).await.unwrap();
        scene.rig.until("the salvage", async || scene.node.map().ref_repair().is_some()).await;
        scene.rig.host.sleep(Duration::from_secs(2)).await;
        assert!(scene.node.map().ref_repair().is_some());

        let Scene { rig, node, names } = scene;
        drop((node, wal));
        if is_rebuilt {
            lose_and_rebuild(&rig).await;
        }
        let scene = Scene { node: rig.start(1).await.remove(0), rig, names };
        assert_eq!(scene.erase(0).await.unwrap().deleted, 2);
        assert!(scene.is_erased(1).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_from_before_the_repair_has_the_fork() {
    let Scene { rig, node, names } = Scene::with_damaged_fork_ref().await;
    drop(node);
    let (node, faults) = rig.start_faulty().await;
    let scene = Scene { rig, node, names };
    let _wal = faults.hold("put log/");
    scene.node.propose(Command::AcceptLoss(scene.shard().id())).await.unwrap();
    scene.rig.until("the salvage", async || scene.node.map().ref_repair().is_some()).await;
    scene.rig.host.sleep(Duration::from_secs(2)).await;

    let vault = Vault::of(&scene.rig);
    let backup = vault.take().await;
    assert!(scene.node.map().ref_repair().is_some());
    let (rig, node) = vault.restore(&backup).await;
    assert_eq!(Scene { rig, node, names: scene.names }.history(1).await, ["old-0", "own-1"]);
}

#[tokio::test(start_paused = true)]
async fn a_backup_has_a_fork_that_is_orphaned_between_its_rounds() {
    let scene = Scene::before_a_fork().await;
    create(&scene.node, &scene.names[2]).await;
    scene.add_run(&[2], "old").await;
    let mut fork_refs = Vec::new();
    for source in [2, 0] {
        scene.fork(source + 1, source).await;
        fork_refs.push(scene.add_run(&[source + 1], "own").await);
    }
    let Scene { rig, node, names } = scene;
    drop(node);
    // Each of these buckets has one of the forks as an orphan. The first makes the backup go into a second round.
    let mut buckets = Vec::new();
    for table in fork_refs {
        let rig = rig.copy().await;
        let (node, faults) = rig.start_faulty().await;
        let scene = Scene { rig, node, names: names.clone() };
        scene.flip_bit(&table.object_key(), table.offset + u64::from(table.directory)).await;
        let _wal = faults.hold("put log/");
        scene.node.propose(Command::AcceptLoss(scene.shard().id())).await.unwrap();
        scene.rig.until("the salvage", async || scene.node.map().ref_repair().is_some()).await;
        scene.rig.host.sleep(Duration::from_secs(2)).await;
        buckets.push(scene.rig.copy().await);
    }

    let (rig, node) = back_up_across(&buckets).await;
    assert_eq!(Scene { rig, node, names }.history(1).await, ["old-0", "own-1"]);
}

#[tokio::test(start_paused = true)]
async fn a_backup_has_a_fork_that_is_both_created_and_orphaned_between_its_rounds() {
    let mut scene = Scene::before_a_fork().await;
    create(&scene.node, &scene.names[2]).await;
    scene.add_run(&[2], "old").await;
    // Each of these buckets has one of the forks as an orphan, and the first lacks the other fork.
    let mut buckets = Vec::new();
    for source in [2, 0] {
        scene.fork(source + 1, source).await;
        let table = scene.add_run(&[source + 1], "own").await;
        let Scene { rig: sound, node, names } = scene;
        drop(node);
        let rig = sound.copy().await;
        let (node, faults) = rig.start_faulty().await;
        let damaged = Scene { rig, node, names: names.clone() };
        damaged.flip_bit(&table.object_key(), table.offset + u64::from(table.directory)).await;
        let _wal = faults.hold("put log/");
        damaged.node.propose(Command::AcceptLoss(damaged.shard().id())).await.unwrap();
        damaged.rig.until("the salvage", async || damaged.node.map().ref_repair().is_some()).await;
        damaged.rig.host.sleep(Duration::from_secs(2)).await;
        buckets.push(damaged.rig.copy().await);
        scene = Scene { node: sound.start(1).await.remove(0), rig: sound, names };
    }

    let (rig, node) = back_up_across(&buckets).await;
    assert_eq!(Scene { rig, node, names: scene.names }.history(1).await, ["old-0", "own-1"]);
}

/// Restores a backup whose first round finds the first of two `buckets`, and whose later rounds find the second.
async fn back_up_across(buckets: &[Rig]) -> (Rig, Node) {
    let vault = Vault::of(&buckets[0]);
    let first_round = vault.own_faults.hold("put backup-cuts/");
    let (backup, ()) = tokio::join!(vault.take(), async {
        first_round.caught(1).await;
        let second_round = vault.own_faults.hold("list backup-cuts/");
        drop(first_round);
        soon(second_round.caught(1)).await;
        buckets[0].store.delete(&buckets[0].keys("").await).await.unwrap();
        for key in buckets[1].keys("").await {
            let body = buckets[1].store.get(&key, None).await.unwrap();
            buckets[0].store.put(&key, vec![body], Put::Overwrite).await.unwrap();
        }
    });
    vault.restore(&backup).await
}

#[tokio::test(start_paused = true)]
async fn a_restored_fork_ref_keeps_its_records_through_the_deletion_of_the_source() {
    let scene = Scene::with_damaged_fork_ref().await;
    scene.accept_loss().await;
    scene.until_repaired().await;
    scene.delete(0).await;
    scene.rig.host.sleep(scene.rig.config.reclaim_within).await;
    assert_eq!(scene.history(1).await, ["old-0", "own-1"]);

    scene.delete(1).await;
    scene.rig.until("the source's end", async || scene.is_erased(0).await).await;
}

#[tokio::test(start_paused = true)]
async fn a_fork_ref_that_is_restored_after_a_trim_keeps_the_rest_also_in_a_backup() {
    let scene = Scene::before_a_fork().await;
    scene.add_run(&[0], "new").await;
    scene.fork(1, 0).await;
    let fork_ref = scene.add_run(&[1], "own").await;
    scene.node.call(scene.names[0].clone(), Op::Trim { before: Seq(1) }).await.unwrap();
    scene.add_run(&[0], "later").await;
    let scene = scene.damage(&fork_ref, Block::FirstRow).await;
    scene.accept_loss().await;
    scene.until_repaired().await;
    scene.delete(0).await;
    scene.rig.host.sleep(scene.rig.config.reclaim_within).await;
    assert_eq!(scene.history(1).await, ["1 lost", "new-0", "own-1"]);
    assert_eq!(scene.rig.verify().await.problems, [""; 0]);

    let vault = Vault::of(&scene.rig);
    let (rig, node) = vault.restore(&vault.take().await).await;
    let restored = Scene { rig, node, names: scene.names };
    assert_eq!(restored.history(1).await, ["1 lost", "new-0", "own-1"]);
}

#[tokio::test(start_paused = true)]
async fn an_erasure_deletes_a_fork_whose_source_between_them_went_with_the_lost_fork_ref() {
    let scene = Scene::before_a_fork().await;
    scene.fork(1, 0).await;
    scene.add_run(&[1], "own").await;
    scene.fork(2, 1).await;
    let fork_ref = scene.add_run(&[2], "own").await;
    scene.delete(1).await;
    scene.newest_table().await;
    let scene = scene.damage(&fork_ref, Block::FirstRow).await;
    scene.accept_loss().await;
    assert!(scene.is_erased(1).await);
    assert_eq!(scene.erase(0).await.unwrap().kept, []);
    assert!(scene.is_erased(0).await && scene.is_erased(2).await);
}

#[tokio::test(start_paused = true)]
async fn an_erasure_deletes_an_earlier_releases_fork_whose_source_is_lost_after_the_upgrade() {
    let (Scene { mut rig, node, names }, fork_ref) =
        Scene::with_a_chain_of_an_earlier_release().await;
    // A rebuild begins the same repair as an upgrade.
    drop(node);
    lose_and_rebuild(&rig).await;
    // The run to be damaged must not have come due for a compaction while the rebuild waited.
    rig.config.reclaim_within *= 3;
    let scene = Scene { node: rig.start(1).await.remove(0), rig, names };
    scene.until_repaired().await;
    let scene = scene.lose_middle_fork(&fork_ref).await;
    scene.drop_stale_fork_refs().await;
    assert_eq!(scene.erase(0).await.unwrap().kept, []);
    assert!(scene.is_erased(0).await && scene.is_erased(2).await);
}

#[tokio::test(start_paused = true)]
async fn the_upgrade_of_a_cluster_without_a_snapshot_of_its_map_begins_a_repair() {
    let (Scene { rig, node, names }, fork_ref) = Scene::with_a_chain_of_an_earlier_release().await;
    drop(node);
    let pairing = Pairing { life: None, ..rig.pairing().await };
    rig.database.pair(pairing.claim.generation, &pairing).await.unwrap();
    let scene = Scene { node: rig.start(1).await.remove(0), rig, names };
    scene.until_repaired().await;
    let scene = scene.lose_middle_fork(&fork_ref).await;
    scene.until_repaired().await;
    assert_eq!(scene.history(2).await, ["old-0", "1 lost"]);
}

#[tokio::test(start_paused = true)]
async fn an_erasure_follows_the_reference_to_a_fork_that_was_lost_before_the_upgrade() {
    let (scene, fork_ref) = Scene::with_a_chain_of_an_earlier_release().await;
    let scene = scene.lose_middle_fork(&fork_ref).await;
    assert_eq!(scene.erase(0).await.unwrap().kept, []);
    assert!(scene.is_erased(0).await && scene.is_erased(2).await);
}

#[tokio::test(start_paused = true)]
async fn an_erasure_deletes_a_fork_whose_source_was_lost_before_the_upgrade_and_is_forgotten() {
    let (scene, fork_ref) = Scene::with_a_chain_of_an_earlier_release().await;
    let scene = scene.lose_middle_fork(&fork_ref).await;
    scene.drop_stale_fork_refs().await;
    assert_eq!(scene.erase(0).await.unwrap().kept, []);
    assert!(scene.is_erased(2).await, "bug 107");
}

#[tokio::test(start_paused = true)]
async fn an_erasure_deletes_an_earlier_releases_fork_whose_source_is_lost_with_its_fork_ref() {
    let (scene, fork_ref) = Scene::with_a_chain_of_an_earlier_release().await;
    let first_fork_ref = scene.manifest().await.tables().nth(1).unwrap().clone();
    let at = first_fork_ref.offset + u64::from(first_fork_ref.directory);
    scene.flip_bit(&first_fork_ref.object_key(), at).await;
    let scene = scene.lose_middle_fork(&fork_ref).await;
    assert_eq!(scene.erase(0).await.unwrap().kept, []);
    assert!(scene.is_erased(2).await, "bug 107");
}

/// Nothing that is stored links the two streams any more.
#[tokio::test(start_paused = true)]
async fn an_erasure_names_an_earlier_releases_fork_whose_source_is_lost_with_all_of_its_rows() {
    let (scene, fork_ref) = Scene::with_a_chain_of_an_earlier_release().await;
    let creation = scene.manifest().await.tables().nth(1).unwrap().clone();
    scene.delete(1).await;
    scene.await_checkpoint().await;
    let deletion = scene.manifest().await.tables().last().unwrap().clone();
    for table in [creation, deletion] {
        scene.flip_bit(&table.object_key(), table.offset + u64::from(table.index.offset)).await;
    }
    let scene = scene.damage(&fork_ref, Block::FirstRow).await;
    scene.accept_loss().await;
    scene.assert_named_until_erased(2).await;
}

#[tokio::test(start_paused = true)]
async fn an_erasure_names_an_earlier_releases_fork_that_lost_its_creation_before_the_upgrade() {
    let mut scene = Scene::before_a_fork().await;
    // The run to be damaged must not come due for a compaction during the restarts.
    scene.rig.config.reclaim_within *= 3;
    scene.fork(1, 0).await;
    let creation = scene.newest_table().await;
    scene.append(1, "own").await;
    let scene = scene.without_newer_links(0).await.in_era_of_upgrade().await;
    // A stream from after the upgrade loses its creation too, and is known to be no fork.
    create(&scene.node, &scene.names[2]).await;
    scene.await_checkpoint().await;
    let later = scene.manifest().await.tables().last().unwrap().clone();
    scene.append(2, "own").await;
    scene.await_checkpoint().await;
    scene.flip_bit(&later.object_key(), later.offset + u64::from(later.index.offset)).await;
    let scene = scene.damage(&creation, Block::Index).await;
    scene.accept_loss().await;
    assert!(!scene.is_erased(1).await && !scene.is_erased(2).await);
    scene.assert_named_until_erased(1).await;
}

#[tokio::test(start_paused = true)]
async fn an_erasure_names_such_a_fork_though_the_upgrade_has_begun_no_era() {
    let Scene { mut rig, node, names } = Scene::before_a_fork().await;
    rig.config.reclaim_within *= 3;
    drop(node);
    let pairing = Pairing { life: None, ..rig.pairing().await };
    rig.database.pair(pairing.claim.generation, &pairing).await.unwrap();
    let scene = Scene { node: rig.start(1).await.remove(0), rig, names };
    // The upgrade's repair comes first, as if the row that it has written for the fork were lost too.
    scene.await_checkpoint().await;
    scene.until_repaired().await;
    scene.fork(1, 0).await;
    scene.await_checkpoint().await;
    let creation = scene.manifest().await.tables().last().unwrap().clone();
    scene.append(1, "own").await;
    let scene = scene.without_newer_links(0).await;
    let scene = scene.damage(&creation, Block::Index).await;
    scene.accept_loss().await;
    scene.assert_named_until_erased(1).await;
}

#[tokio::test(start_paused = true)]
async fn the_reference_to_a_lost_fork_goes_with_its_stand_in() {
    let (scene, fork_ref) = Scene::with_a_chain_of_an_earlier_release().await;
    let scene = scene.lose_middle_fork(&fork_ref).await;
    scene.delete(0).await;
    scene.delete(2).await;
    scene.rig.host.sleep(2 * scene.rig.config.reclaim_within).await;
    assert!(scene.is_erased(0).await);
}

/// The source was deleted, so the salvage removes it with its only reference.
#[tokio::test(start_paused = true)]
async fn an_erasure_of_a_lost_sources_name_deletes_its_fork_even_if_the_name_is_in_use_again() {
    for (is_by_prefix, is_reused) in [(false, false), (false, true), (true, false), (true, true)] {
        let scene = Scene::before_a_fork().await;
        scene.fork(1, 0).await;
        let fork_ref = scene.add_run(&[1], "own").await;
        scene.delete(0).await;
        scene.newest_table().await;
        let scene = scene.damage(&fork_ref, Block::FirstRow).await;
        scene.accept_loss().await;
        assert!(scene.is_erased(0).await);
        if is_reused {
            create(&scene.node, &scene.names[0]).await;
        }

        let streams = scene.node.streams(Tenant::DEFAULT);
        let erased = if is_by_prefix {
            let plan = streams.plan_erasure(scene.names[0].as_str(), None).await.unwrap();
            let roots = plan.streams.into_iter().filter(|root| root.name == scene.names[0]);
            streams.erase_roots(roots.collect(), None, &|_| true).await
        } else {
            scene.erase(0).await
        };
        assert_eq!(erased.unwrap().deleted, 1 + u64::from(is_reused));
        assert!(scene.is_erased(0).await && scene.is_erased(1).await);
        assert_eq!(streams.plan_erasure("_freshet/lost/", None).await.unwrap().streams, []);
    }
}

#[tokio::test(start_paused = true)]
async fn a_stand_in_goes_with_its_last_fork() {
    let scene = Scene::before_a_fork().await;
    scene.fork(1, 0).await;
    let fork_ref = scene.add_run(&[1], "own").await;
    scene.delete(0).await;
    scene.newest_table().await;
    let scene = scene.damage(&fork_ref, Block::FirstRow).await;
    scene.accept_loss().await;
    let streams = scene.node.streams(Tenant::DEFAULT);
    let stand_ins = async || streams.plan_erasure("_freshet/", None).await.unwrap().streams.len();
    assert_eq!(stand_ins().await, 1);
    scene.delete(1).await;
    scene.rig.host.sleep(scene.rig.config.reclaim_within).await;
    assert_eq!(stand_ins().await, 0);
}

#[tokio::test(start_paused = true)]
async fn an_erasure_of_a_long_prefix_deletes_the_fork_of_a_lost_source() {
    let mut scene = Scene::new(|config| config.tuning.compaction_fan_in = 100).await;
    let shard = scene.shard();
    // No hash, with which a long stand-in's name ends, begins with this letter.
    let mut long = (0..).map(|number| StreamName::new(&format!("{number:g>500}")).unwrap());
    scene.names[0] = long.find(|it| shard.range.contains(scene.node.seed().hash(it))).unwrap();
    create(&scene.node, &scene.names[0]).await;
    scene.add_run(&[0], "old").await;
    scene.fork(1, 0).await;
    let fork_ref = scene.add_run(&[1], "own").await;
    scene.delete(0).await;
    scene.newest_table().await;
    let scene = scene.damage(&fork_ref, Block::FirstRow).await;
    scene.accept_loss().await;

    let streams = scene.node.streams(Tenant::DEFAULT);
    let plan = async |bytes| {
        streams.plan_erasure(&scene.names[0].as_str()[..bytes], None).await.unwrap().streams
    };
    assert_eq!(plan(482).await.len(), 1);
    streams.erase_roots(plan(483).await, None, &|_| true).await.unwrap();
    assert!(scene.is_erased(1).await, "bug 107");
}

#[tokio::test(start_paused = true)]
async fn a_long_prefix_finds_a_stand_in_by_the_whole_name_of_its_source() {
    let mut scene = Scene::new(|config| config.tuning.compaction_fan_in = 100).await;
    let shard = scene.shard();
    // The name is cut within a character.
    let stem = format!("g{}", "é".repeat(252));
    let mut long = (0..).map(|number| StreamName::new(&format!("{stem}{number:07}")).unwrap());
    scene.names[0] = long.find(|it| shard.range.contains(scene.node.seed().hash(it))).unwrap();
    create(&scene.node, &scene.names[0]).await;
    scene.add_run(&[0], "old").await;
    scene.fork(1, 0).await;
    let fork_ref = scene.add_run(&[1], "own").await;
    scene.delete(0).await;
    scene.newest_table().await;
    let scene = scene.damage(&fork_ref, Block::FirstRow).await;
    scene.accept_loss().await;

    let (streams, source) = (scene.node.streams(Tenant::DEFAULT), &scene.names[0]);
    let plan = async |prefix: &str, after| {
        let roots = streams.plan_erasure(prefix, after).await.unwrap().streams;
        Vec::from_iter(roots.into_iter().map(|root| root.name))
    };
    for prefix in [&stem, source.as_str()] {
        assert_eq!(plan(prefix, StreamName::new(&stem).ok()).await, std::slice::from_ref(source));
        assert_eq!(plan(prefix, Some(source.clone())).await, []);
    }
    let with_hash = format!("{}{}", &stem[..481], scene.node.seed().hash(source));
    for other in [format!("{stem}x"), with_hash] {
        assert_eq!(plan(&other, None).await, []);
    }
}

/// Stream 2 is a fork of 1, which is one of 0. Stream 1 loses its creation, and 0 its reference to that.
/// Its other row has no copy of its lineage.
async fn lose_creation_of_middle_fork() -> Scene {
    let scene = Scene::before_a_fork().await;
    scene.fork(1, 0).await;
    let creation = scene.newest_table().await;
    scene.fork(2, 1).await;
    scene.append(2, "own-2").await;
    let scene = scene.without_newer_links(1).await;
    let scene = scene.damage(&creation, Block::Index).await;
    scene.accept_loss().await;
    scene.until_repaired().await;
    scene
}

#[tokio::test(start_paused = true)]
async fn an_erasure_deletes_a_fork_that_has_lost_its_creation_and_the_forks_that_tell_of_it() {
    let scene = lose_creation_of_middle_fork().await;
    assert_eq!(scene.erase(0).await.unwrap().deleted, 3);
    assert!(scene.is_erased(0).await && scene.is_erased(1).await && scene.is_erased(2).await);
}

#[tokio::test(start_paused = true)]
async fn an_erasure_deletes_a_fork_that_has_lost_its_creation_together_with_its_fork_ref() {
    let scene = Scene::before_a_fork().await;
    scene.fork(1, 0).await;
    let creation = scene.newest_table().await;
    scene.add_run(&[1], "own").await;
    let scene = scene.damage(&creation, Block::Index).await;
    scene.accept_loss().await;
    assert_eq!(scene.erase(0).await.unwrap().kept, []);
    assert!(scene.is_erased(1).await, "bug 107");
}

#[tokio::test(start_paused = true)]
async fn an_erasure_deletes_a_fork_that_has_lost_its_creation_together_with_all_of_its_source() {
    let scene = Scene::before_a_fork().await;
    scene.fork(1, 0).await;
    scene.fork(2, 1).await;
    let creations = scene.newest_table().await;
    scene.add_run(&[2], "own").await;
    let scene = scene.damage(&creations, Block::Index).await;
    scene.accept_loss().await;
    assert_eq!(scene.erase(0).await.unwrap().kept, []);
    assert!(scene.is_erased(2).await);
}

/// A chain of forks with names of 500 bytes loses all of their creations. Only the last has a later row.
async fn lose_creations_of_chain(forks: usize) -> Scene {
    let mut scene = Scene::new(|config| config.tuning.compaction_fan_in = 100).await;
    let shard = scene.shard();
    let long = (0..).map(|number| StreamName::new(&format!("{number:g>500}")).unwrap());
    let in_shard = long.filter(|it| shard.range.contains(scene.node.seed().hash(it)));
    scene.names = in_shard.take(forks + 1).collect();
    create(&scene.node, &scene.names[0]).await;
    scene.add_run(&[0], "old").await;
    for fork in 1..=forks {
        scene.fork(fork, fork - 1).await;
    }
    let creations = scene.newest_table().await;
    let earlier = Vec::from_iter(scene.manifest().await.tables().skip(1).cloned());
    for table in earlier.iter().filter(|it| it.object != creations.object) {
        scene.flip_bit(&table.object_key(), table.offset + u64::from(table.index.offset)).await;
    }
    scene.add_run(&[forks], "own").await;
    let scene = scene.damage(&creations, Block::Index).await;
    scene.accept_loss().await;
    scene
}

#[tokio::test(start_paused = true)]
async fn an_erasure_deletes_a_fork_that_has_lost_its_creation_together_with_two_ancestors() {
    let scene = lose_creations_of_chain(3).await;
    assert_eq!(scene.erase(0).await.unwrap().kept, []);
    assert!(scene.is_erased(0).await);
    assert!(scene.is_erased(3).await, "bug 107");
}

/// With names this long, a head has room for 16 ancestors.
#[tokio::test(start_paused = true)]
async fn an_erasure_names_a_fork_that_has_lost_more_ancestors_than_its_head_names() {
    lose_creations_of_chain(18).await.assert_named_until_erased(18).await;
}

#[tokio::test(start_paused = true)]
async fn an_erasure_deletes_an_earlier_releases_fork_that_loses_its_creation_after_the_upgrade() {
    let scene = Scene::before_a_fork().await;
    scene.fork(1, 0).await;
    let creation = scene.newest_table().await;
    scene.append(1, "own").await;
    let Scene { mut rig, node, names } = scene.without_newer_links(0).await;
    // A rebuild begins the same repair as an upgrade.
    drop(node);
    lose_and_rebuild(&rig).await;
    // The run to be damaged must not have come due for a compaction while the rebuild waited.
    rig.config.reclaim_within *= 3;
    let scene = Scene { node: rig.start(1).await.remove(0), rig, names };
    scene.until_repaired().await;
    scene.await_checkpoint().await;
    let scene = scene.damage(&creation, Block::Index).await;
    scene.accept_loss().await;
    assert_eq!(scene.erase(0).await.unwrap().kept, []);
    assert!(scene.is_erased(1).await);
}

#[tokio::test(start_paused = true)]
async fn a_fork_that_has_lost_its_creation_inherits_what_it_did_before() {
    let scene = Scene::before_a_fork().await;
    scene.add_run(&[0], "new").await;
    scene.node.call(scene.names[0].clone(), Op::Trim { before: Seq(1) }).await.unwrap();
    scene.newest_table().await;
    scene.fork(1, 0).await;
    let creation = scene.newest_table().await;
    scene.add_run(&[1], "own").await;
    let scene = scene.damage(&creation, Block::Index).await;
    scene.accept_loss().await;
    scene.until_repaired().await;
    scene.delete(0).await;
    scene.rig.host.sleep(2 * scene.rig.config.reclaim_within).await;
    assert_eq!(scene.history(1).await, ["new-0", "own-1"]);
    assert_eq!(scene.rig.verify().await.problems, [""; 0]);

    let vault = Vault::of(&scene.rig);
    let (rig, node) = vault.restore(&vault.take().await).await;
    assert_eq!(Scene { rig, node, names: scene.names }.history(1).await, ["new-0", "own-1"]);
}

#[tokio::test(start_paused = true)]
async fn a_fork_keeps_what_it_inherits_through_one_that_has_lost_its_creation() {
    let scene = lose_creation_of_middle_fork().await;
    scene.delete(0).await;
    scene.rig.host.sleep(2 * scene.rig.config.reclaim_within).await;
    assert_eq!(scene.history(2).await, ["old-0", "own-2"]);
    let vault = Vault::of(&scene.rig);
    let (rig, node) = vault.restore(&vault.take().await).await;
    let restored = Scene { rig, node, names: scene.names.clone() };
    assert_eq!(restored.history(2).await, ["old-0", "own-2"]);

    join_all([1, 2].map(|stream| scene.delete(stream))).await;
    scene.rig.host.sleep(2 * scene.rig.config.reclaim_within).await;
    assert!(scene.is_erased(0).await);
}

#[tokio::test(start_paused = true)]
async fn an_erasure_spares_the_fork_of_another_lost_stream_with_the_name_of_a_lost_fork() {
    let (scene, fork_ref) = Scene::with_a_chain_of_an_earlier_release().await;
    let scene = scene.lose_middle_fork(&fork_ref).await;
    scene.until_repaired().await;
    create(&scene.node, &scene.names[1]).await;
    scene.await_checkpoint().await;
    scene.fork(3, 1).await;
    scene.append(3, "unrelated").await;
    scene.await_checkpoint().await;
    let fork_ref = scene.manifest().await.tables().last().unwrap().clone();
    let scene = scene.lose_middle_fork(&fork_ref).await;

    assert_eq!(scene.erase(0).await.unwrap().kept, []);
    assert!(scene.is_erased(0).await && scene.is_erased(2).await);
    assert_eq!(scene.history(3).await, ["unrelated"]);
}

#[tokio::test(start_paused = true)]
async fn the_reference_to_a_lost_fork_is_not_dropped_before_the_repair_has_made_its_stand_in() {
    let (scene, fork_ref) = Scene::with_a_chain_of_an_earlier_release().await;
    scene.delete(1).await;
    scene.await_checkpoint().await;
    let Scene { rig, node, names } = scene.damage(&fork_ref, Block::FirstRow).await;
    drop(node);
    let (node, faults) = rig.start_faulty().await;
    let scene = Scene { rig, node, names };
    scene.node.propose(Command::AcceptLoss(scene.shard().id())).await.unwrap();
    // The repair waits for a checkpoint of these appends, and a deletion has its references checked at once.
    let is_elsewhere = |it: &StreamName| !scene.shard().range.contains(scene.node.seed().hash(it));
    let other = (1000..).map(name).find(is_elsewhere).unwrap();
    create(&scene.node, &other).await;
    let append = Append { bodies: Bodies::one(b"other").unwrap(), ..Append::default() };
    let is_salvaged = async || {
        scene.node.call(other.clone(), Op::Append(append.clone())).await.unwrap();
        scene.node.map().ref_repair().is_some()
    };
    scene.rig.until("the salvage", is_salvaged).await;
    // The handoff that follows a salvage has a checkpoint too, which must not be held up.
    create(&scene.node, &(1000..).map(name).find(|it| !is_elsewhere(it)).unwrap()).await;
    let checkpoint = faults.hold("put runs/");
    scene.delete(0).await;
    scene.rig.host.sleep(Duration::from_secs(2)).await;
    assert!(scene.node.map().ref_repair().is_some());
    drop(checkpoint);
    scene.until_repaired().await;
    assert_eq!(scene.erase(0).await.unwrap().kept, []);
    assert!(scene.is_erased(2).await);
}
