//! A run object that the store has lost, or refuses to read, as when it has been archived.

use std::sync::Arc;
use std::time::Duration;

use freshet_core::cluster::{Command, Damage};
use freshet_core::stream::{Answer, Append, Create, Op, ProducerId, Refusal, Stamp};
use freshet_core::{Bodies, Seq};
use freshet_rig::faults::Faults;
use freshet_rig::{append, create, name, read_all};
use freshet_storage::StoreError;
use futures::future::join_all;

use super::Scene;

fn denied() -> StoreError {
    StoreError::Denied("403 InvalidObjectState".to_owned())
}

impl Scene {
    /// Stream 0 is in an old run, whose key is returned. Stream 1 was created after it, with two
    /// records and two producers. The other names are unused. No compaction is due.
    async fn with_old_and_new_stream() -> (Self, String) {
        let this = Self::new(|config| {
            config.reclaim_within = Duration::from_secs(86_400);
            config.tuning.compaction_fan_in = 100;
            config.tuning.inline_producers = 1;
        })
        .await;
        futures::join!(create(&this.node, &this.names[0]), this.append(0, "old"));
        let key = this.newest_table().await.object_key();
        create(&this.node, &this.names[1]).await;
        for producer in ["p", "q"] {
            this.produce(producer).await;
        }
        this.newest_table().await;
        (this, key)
    }

    /// Sends the producer's first append to stream 1, and returns its number.
    async fn produce(&self, producer: &str) -> Seq {
        let stamp = Stamp { producer: ProducerId::new(producer).unwrap(), epoch: 0, counter: 0 };
        let bodies = Bodies::one(producer.as_bytes()).unwrap();
        let append = Op::Append(Append { bodies, stamp: Some(stamp), ..Append::default() });
        match self.node.call(self.names[1].clone(), append).await {
            Ok(Answer::Appended(ack)) => ack.records.unwrap().start,
            other => panic!("{other:?}"),
        }
    }

    /// Replaces the node by one with empty caches, whose reads of `key` fail.
    async fn restart_failing(self, key: &str, error: StoreError) -> (Self, Arc<Faults>) {
        drop(self.node);
        let faults = Faults::new(self.rig.store.clone(), self.rig.database.clone());
        faults.fail_reads(key, error);
        let node = self.rig.try_start_with(faults.clone(), faults.clone()).await.unwrap();
        self.rig.until("balance", async || node.is_balanced()).await;
        (Self { node, ..self }, faults)
    }

    /// Whether some node's heartbeat tells that it keeps trying the object in vain.
    fn is_failing(&self, key: &str, error: &str) -> bool {
        let heartbeats = self.node.heartbeats();
        let mut failing = heartbeats.values().flat_map(|heartbeat| &heartbeat.report.failing);
        failing.any(|it| it.key == key && it.error.contains(error))
    }
}

#[tokio::test(start_paused = true)]
async fn streams_that_were_created_after_a_lost_object_stay_in_service() {
    for error in [denied(), StoreError::NotFound] {
        let (scene, key) = Scene::with_old_and_new_stream().await;
        let (scene, _) = scene.restart_failing(&key, error).await;
        assert_eq!(scene.history(1).await, ["p", "q"]);
        assert_eq!(scene.produce("q").await, Seq(1), "a retry");
        assert_eq!(scene.produce("r").await, Seq(2));

        // The object may hold any name that no newer run creates or deletes.
        for name in [&scene.names[0], &scene.names[2]] {
            let created = scene.node.call(name.clone(), Op::Create(Create::default())).await;
            assert!(matches!(&created, Err(Refusal::Damaged(why)) if why.contains(&key)));
        }
        scene.until_reported(&key).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_unreadable_object_is_named_with_its_error_and_heals_once_it_can_be_read() {
    let (scene, key) = Scene::with_old_and_new_stream().await;
    let (scene, faults) = scene.restart_failing(&key, denied()).await;
    read_all(&scene.node, &scene.names[0]).await.unwrap_err();
    let named = format!("{key} cannot be read: 403 InvalidObjectState");
    scene.until_reported(&named).await;
    let found = scene.rig.try_verify(faults.clone(), scene.rig.database.clone()).await;
    assert!(found.unwrap().problems.iter().any(|problem| problem.contains(&named)));

    // Long enough for compaction to have tried, and worked around it.
    scene.rig.host.sleep(Duration::from_secs(250)).await;
    assert!(scene.shard().damage.is_some());
    faults.mend_reads();
    assert_eq!(scene.history(0).await, ["old"]);
    scene.until_sound().await;
}

#[tokio::test(start_paused = true)]
async fn a_salvage_gives_up_an_unreadable_object_only_once_it_is_deleted_and_nothing_else() {
    let (scene, key) = Scene::with_old_and_new_stream().await;
    let (scene, faults) = scene.restart_failing(&key, denied()).await;
    let before = scene.shard();
    scene.node.propose(Command::AcceptLoss(before.id())).await.unwrap();
    scene.rig.until("a new epoch", async || scene.shard().epoch > before.epoch).await;
    let unreadable = format!("{key} cannot be read");
    scene.until_reported(&unreadable).await;
    // The next epoch soon tries a compaction, which would rewrite the object if it could read it.
    let is_retried =
        |damage: Box<_>| matches!(*damage, Damage::Found(why) if why.starts_with(&unreadable));
    scene.rig.until("a retry", async || scene.shard().damage.is_some_and(is_retried)).await;
    faults.mend_reads();
    assert_eq!(scene.history(0).await, ["old"]);

    assert!(scene.manifest().await.tables().any(|table| table.object_key() == key));
    scene.rig.store.delete(&[key]).await.unwrap();
    scene.accept_loss().await;
    assert_eq!(read_all(&scene.node, &scene.names[0]).await, Err(Refusal::NotFound));
    assert_eq!(scene.append(1, "next").await, Seq(2));
    assert_eq!(scene.history(1).await, ["p", "q", "next"]);
    create(&scene.node, &scene.names[2]).await;
}

#[tokio::test(start_paused = true)]
async fn refused_credentials_are_no_damage_and_cost_a_salvage_nothing() {
    let (scene, key) = Scene::with_old_and_new_stream().await;
    let (scene, faults) = scene.restart_failing(&key, denied()).await;
    faults.fail_reads("", StoreError::Denied("403 ExpiredToken".to_owned()));
    assert_eq!(read_all(&scene.node, &scene.names[0]).await, Err(Refusal::Unavailable));
    assert_eq!(scene.shard().damage, None);
    faults.mend_reads();

    let (before, marker) = (scene.shard(), faults.hold("get runs/"));
    scene.node.propose(Command::AcceptLoss(before.id())).await.unwrap();
    scene.rig.until("a new epoch", async || scene.shard().epoch > before.epoch).await;
    marker.caught(1).await;
    faults.fail_reads("", StoreError::Denied("403 ExpiredToken".to_owned()));
    scene.rig.host.sleep(Duration::from_secs(30)).await;
    drop(marker);
    faults.mend_reads();
    scene.until_sound().await;
    assert_eq!(scene.history(0).await, ["old"]);
}

/// The store does not refuse the object, so it may be only a part of the store that is down.
#[tokio::test(start_paused = true)]
async fn a_salvage_that_cannot_tell_whether_an_object_is_lost_names_it_and_ends_with_nothing_lost()
{
    let (scene, key) = Scene::with_old_and_new_stream().await;
    let error = StoreError::Failed("500 InternalError".to_owned());
    let (scene, faults) = scene.restart_failing(&key, error).await;
    scene.node.propose(Command::AcceptLoss(scene.shard().id())).await.unwrap();
    scene
        .until_reported(&format!("its salvage has failed: the store does not answer: {key}"))
        .await;
    scene.rig.until("a report", async || scene.is_failing(&key, "500 InternalError")).await;
    assert_eq!(scene.append(1, "next").await, Seq(2));
    faults.mend_reads();
    scene.until_sound().await;
    assert_eq!(scene.history(0).await, ["old"]);
    // The report comes by heartbeat. Merely forgetting the failure would take 30 s.
    scene.rig.host.sleep(Duration::from_millis(300)).await;
    assert!(!scene.is_failing(&key, ""));
}

#[tokio::test(start_paused = true)]
async fn a_stream_object_stays_reported_while_reads_of_it_fail() {
    let scene = Scene::new(|config| config.stream_object_bytes = 0).await;
    create(&scene.node, &scene.names[0]).await;
    scene.append(0, "a").await;
    scene.rig.until_spilled().await;
    let key = scene.rig.keys("streams/").await.remove(0);
    let (scene, faults) = scene.restart_failing(&key, denied()).await;
    for _ in 0..20 {
        read_all(&scene.node, &scene.names[0]).await.unwrap_err();
        scene.rig.host.sleep(Duration::from_secs(7)).await;
        assert!(scene.shard().damage.is_some());
    }
    faults.mend_reads();
    scene.until_sound().await;
}

/// The object has a table of each of sixteen shards, whose salvages run six at a time.
#[tokio::test(start_paused = true)]
async fn salvages_that_wait_for_one_failing_object_refuse_no_append_to_a_sound_stream() {
    let scene = Scene::new(|config| config.reclaim_within = Duration::from_secs(86_400)).await;
    let names = Vec::from_iter((0..400).map(name));
    let (old, sound) = names.split_at(200);
    join_all(old.iter().map(|it| create(&scene.node, it))).await;
    let key = scene.newest_table().await.object_key();
    join_all(sound.iter().map(|it| create(&scene.node, it))).await;
    scene.newest_table().await;
    let (scene, _) = scene.restart_failing(&key, StoreError::Failed("500".to_owned())).await;
    for shard in scene.node.map().shards() {
        scene.node.propose(Command::AcceptLoss(shard.id())).await.unwrap();
    }
    for counter in 0..30 {
        join_all(sound.iter().map(|it| append(&scene.node, it, counter, "more"))).await;
        scene.rig.host.sleep(Duration::from_millis(500)).await;
    }
    assert!(scene.node.map().shards().iter().all(|shard| shard.loss_accepted_in().is_none()));
}

#[tokio::test(start_paused = true)]
async fn a_salvage_whose_object_never_answers_refuses_no_append_to_a_sound_stream() {
    let scene = Scene::new(|config| config.reclaim_within = Duration::from_secs(86_400)).await;
    create(&scene.node, &scene.names[0]).await;
    let key = scene.newest_table().await.object_key();
    create(&scene.node, &scene.names[1]).await;
    scene.newest_table().await;
    let (scene, faults) = scene.restart_failing(&key, denied()).await;
    let _silence = faults.hold(format!("get {key}").leak());
    scene.node.propose(Command::AcceptLoss(scene.shard().id())).await.unwrap();
    for counter in 0..60 {
        append(&scene.node, &scene.names[1], counter, "more").await;
        scene.rig.host.sleep(Duration::from_millis(500)).await;
    }
    assert!(scene.shard().loss_accepted_in().is_none());
}

/// Sixteen salvages run six at a time.
#[tokio::test(start_paused = true)]
async fn no_salvage_is_starved_by_the_retries_of_those_that_have_failed() {
    let scene = Scene::new(|config| config.reclaim_within = Duration::from_secs(86_400)).await;
    join_all(Vec::from_iter((0..200).map(name)).iter().map(|it| create(&scene.node, it))).await;
    let key = scene.newest_table().await.object_key();
    let (scene, _) = scene.restart_failing(&key, StoreError::Failed("500".to_owned())).await;
    for shard in scene.node.map().shards() {
        scene.node.propose(Command::AcceptLoss(shard.id())).await.unwrap();
    }
    scene.rig.host.sleep(Duration::from_secs(220)).await;
    assert!(scene.node.map().shards().iter().all(|shard| shard.loss_accepted_in().is_none()));
}
