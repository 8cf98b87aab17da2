//! A cluster's whole life, in a seeded order: clients' changes between crashes, purges, backups, restores, moves,
//! rebuilds, accepted losses and upgrades. After each step, every record and every offset that was ever given out is
//! compared with a model.

mod clients;
mod model;
mod undo;

use std::sync::Arc;
use std::time::Duration;

use freshet_core::StreamName;
use freshet_core::cluster::{ClusterVersion, Command, SupportedVersions};
use freshet_core::stream::Op;
use freshet_core::stream::fork::Fork;
use freshet_node::Node;
use freshet_rig::erasure::purge;
use freshet_rig::faults::Faults;
use freshet_rig::rebuild::lose_and_rebuild;
use freshet_rig::seeded::run_with_seed;
use freshet_rig::ttl_in_outages::join_as_earlier_release;
use freshet_rig::wal::{Harm, WalMark};
use freshet_rig::{Rig, create, name, owns, soon};
use freshet_storage::backup::Backup;

use self::clients::{Clients, below};
use self::model::Model;
use super::{Vault, churning, collect_wal, until_checkpointed};

const FIRST_SEED: u64 = 1_799_000_000_000_000_000;
const STEPS: usize = 24;
const CHANGES_PER_STEP: usize = 12;

/// Two nodes, of which the second meets the faults.
struct Cluster {
    rig: Rig,
    node: Node,
    victim: Node,
    faults: Arc<Faults>,
}

impl Cluster {
    async fn start(rig: Rig) -> Self {
        let node = rig.start(1).await.remove(0);
        Self::join(rig, node).await
    }

    async fn join(rig: Rig, node: Node) -> Self {
        let (victim, faults) = rig.start_faulty().await;
        rig.until("one map", async || node.map().position >= victim.map().position).await;
        Self { rig, node, victim, faults }
    }

    fn kill(self) -> Rig {
        self.rig
    }

    /// A name of the owner's that the clients do not use, and that sorts among theirs.
    fn scratch_name(&self, owner: &Node) -> StreamName {
        let names = std::iter::repeat_with(|| name(1_000_000_000 + below(owner, 1_000_000)));
        names.take(1000).find(|name| owns(owner, name)).expect("the node has no shard")
    }

    /// Kills the victim while it has not answered an append that is durable.
    async fn crash(self, clients: &mut Clients) -> Self {
        let names = clients.model.streams.keys();
        let Some(name) = names.rev().find(|name| owns(&self.victim, name)).cloned() else {
            return self;
        };
        let Self { rig, node, victim, faults } = self;
        let unheard = faults.hold_answers("put log/");
        let outcome = node.call(name.clone(), clients.next_append());
        unheard.caught(1).await;
        drop(victim);
        clients.note_append(name, outcome.await);
        Self::join(rig, node).await
    }

    /// Loses the end of the victim's WAL, and resumes its shards. No record of the clients' was in that end.
    async fn accept_loss(self) -> Self {
        let lost = self.scratch_name(&self.victim);
        let Self { rig, node, victim, faults } = self;
        until_checkpointed(&rig, &node).await;
        let (_no_checkpoint, dead) = (faults.hold("put runs/"), victim.epoch().unwrap());
        let kept = WalMark::now(&*rig.store, dead).await;
        create(&node, &lost).await;
        rig.host.sleep(Duration::from_secs(1)).await;
        drop(victim);
        kept.harm_later_objects(&*rig.store, Harm::Lost).await;
        rig.until("the stop", async || node.map().has_stopped(dead)).await;
        node.propose(Command::Resume(dead)).await.unwrap();
        rig.until("the end of the stop", async || !node.map().has_stopped(dead)).await;
        Self::join(rig, node).await
    }

    /// Takes a backup that has to leave out a fork, since its source's node was copied before the fork was made.
    async fn back_up(&self) -> (Vault, Backup) {
        let Self { rig, node, victim, .. } = self;
        let (source, fork) = (self.scratch_name(node), self.scratch_name(victim));
        create(node, &source).await;
        until_checkpointed(rig, node).await;
        create(victim, &fork).await;
        let vault = Vault::of(rig);
        let reading = vault.catch_cut_of(victim);
        let (backup, ()) = tokio::join!(vault.take(), async {
            let reading = soon(reading).await;
            victim.call(fork.clone(), Op::DeleteUnlessForked).await.unwrap();
            victim.fork(fork, Fork::of(source)).await.unwrap();
            collect_wal(rig, victim).await;
            drop(reading);
        });
        vault.verify(&backup).await.unwrap();
        (vault, backup)
    }

    async fn restore(self, vault: &Vault, backup: &Backup) -> Self {
        let rig = self.kill().empty_beside();
        vault.restore_into(backup, &rig).await.unwrap();
        Self::start(rig).await
    }

    async fn move_to(self, bucket_name: String) -> Self {
        let mut moved = self.kill().copy().await;
        moved.config.bucket_name = bucket_name;
        moved.adopt_with_database_of(&moved).await.unwrap();
        Self::start(moved).await
    }

    async fn rebuild(self) -> Self {
        let rig = self.kill();
        lose_and_rebuild(&rig).await;
        Self::start(rig).await
    }

    /// Replaces one node at a time while the clients go on, and finalises. A restore may take the version back.
    async fn upgrade(mut self, clients: &mut Clients) -> Self {
        for _ in 0..2 {
            self.node.leave().await;
            self = Self::join(self.rig, self.victim).await;
            clients.change_any_stream(&self.node).await;
        }
        let newest = SupportedVersions::THIS_RELEASE.newest;
        self.node.propose(Command::RaiseVersion(newest)).await.unwrap();
        self.rig.until("the new version", async || self.node.map().version() == newest).await;
        self
    }
}

async fn live_a_life(has_upgrades: bool, has_undo: bool) {
    let mut rig = churning();
    // A backup's race needs the WAL's objects to stay until the test deletes them.
    rig.config.reclaim_within = Duration::from_secs(3600);
    if has_upgrades {
        rig.seal(join_as_earlier_release(&rig).await).await;
    }
    let mut cluster = Cluster::start(rig).await;
    assert_eq!(cluster.node.map().version() == ClusterVersion::V3, has_upgrades);
    let mut clients = Clients::default();
    let mut backups = Vec::<((Vault, Backup), Model)>::new();
    for step in 0..STEPS {
        for _ in 0..CHANGES_PER_STEP {
            clients.change_any_stream(&cluster.node).await;
        }
        let choice = if has_upgrades && step == STEPS / 2 {
            7
        } else {
            below(&cluster.node, 7 + usize::from(has_upgrades))
        };
        println!("step {step} is of kind {choice}");
        // A purge, a rebuild and a new era each end the undo, and so does a loss in the stream's own shard.
        let is_finalised = cluster.node.map().version() >= ClusterVersion::V4;
        clients.model.kept.retain(|(name, _)| match choice {
            1 => is_finalised && !owns(&cluster.victim, name),
            choice => !(2..=4).contains(&choice),
        });
        match choice {
            0 => cluster = cluster.crash(&mut clients).await,
            1 => cluster = cluster.accept_loss().await,
            2 => purge(&cluster.rig, &cluster.node).await,
            3 => cluster = cluster.move_to(format!("bucket-{step}")).await,
            4 => cluster = cluster.rebuild().await,
            5 if !backups.is_empty() => {
                let ((vault, backup), model) = &backups[below(&cluster.node, backups.len())];
                clients.model = Model { kept: Vec::new(), ..model.clone() };
                cluster = cluster.restore(vault, backup).await;
            }
            7 => cluster = cluster.upgrade(&mut clients).await,
            _ => {
                backups.push((cluster.back_up().await, clients.model.clone()));
                // That has deleted keys of the victim's ring, and the undo's many changes would come round to them.
                if has_undo {
                    cluster.victim.leave().await;
                    cluster = Cluster::join(cluster.rig, cluster.node).await;
                }
            }
        }
        println!("  and ends in {:?}", cluster.node.era());
        clients.check(&cluster.node).await;
        if has_undo {
            undo::delete_and_undo(&mut clients, &cluster.node).await;
            clients.check(&cluster.node).await;
        }
    }
    assert_eq!(cluster.rig.verify().await.problems, [""; 0]);
}

/// `FRESHET_TEST_SEED` gives it another life in place of these.
fn live(lives: u64, has_upgrades: bool, has_undo: bool) {
    let given = std::env::var("FRESHET_TEST_SEED").map(|it| it.parse().unwrap());
    for seed in given.map_or(FIRST_SEED..=FIRST_SEED + lives - 1, |seed| seed..=seed) {
        run_with_seed(seed, Box::pin(live_a_life(has_upgrades, has_undo)));
    }
}

#[test]
fn every_record_and_offset_keeps_its_meaning_through_a_clusters_whole_life() {
    live(8, false, false);
}

#[test]
fn every_record_and_offset_keeps_its_meaning_through_a_life_with_upgrades() {
    live(3, true, false);
}

#[test]
fn a_deleted_stream_comes_back_whole_until_something_makes_its_deletion_final() {
    live(3, false, true);
    live(1, true, true);
}
