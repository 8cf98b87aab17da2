//! A sealed writer is still running, and its fences stop working, as they do in a careless repair of its WAL.

use std::time::Duration;

use bytes::Bytes;
use freshet_core::cluster::{Command, JobEvent};
use freshet_rig::wal::{Harm, holders_of_change};
use freshet_rig::{Rig, append, create, history, name, stamped};
use freshet_storage::{Put, StoreError, keys};
use futures::future::join_all;

/// What each key of the WALs holds now.
async fn wal_versions(rig: &Rig) -> Vec<(Bytes, String)> {
    let read = async |key: String| (rig.store.get(&key, None).await.unwrap(), key);
    join_all(rig.keys(keys::LOG).await.into_iter().map(read)).await
}

async fn put_back(rig: &Rig, versions: Vec<(Bytes, String)>, mode: Put) {
    for (body, key) in versions {
        let put = rig.store.put(&key, vec![body], mode.clone()).await;
        assert!(matches!(put, Ok(_) | Err(StoreError::Exists)));
    }
}

/// The documented repair copies only what is missing. A careless one copies every key.
#[tokio::test(start_paused = true)]
async fn no_repair_of_a_wal_lets_its_sealed_writer_acknowledge() {
    for overwrites in [false, true] {
        let mut rig = Rig::new();
        rig.config.checkpoint_every = Duration::from_secs(3600);
        let (writer, faults) = rig.start_faulty().await;
        let sealed = writer.epoch().unwrap();
        create(&writer, &name(0)).await;
        append(&writer, &name(0), 0, "a").await;
        append(&writer, &name(0), 1, "b").await;
        rig.host.sleep(Duration::from_secs(1)).await;
        let _cut_off =
            (faults.hold("sql"), faults.hold("get seals/"), rig.intercept(&writer, "hidden"));
        let versions = wal_versions(&rig).await;
        for object in holders_of_change(&*rig.store, 1).await {
            object.harm(&*rig.store, Harm::Lost).await;
        }

        let writes = faults.hold("put log/");
        let repair = async {
            writes.caught(1).await;
            rig.seal(sealed).await;
            let owner = rig.try_start().await.unwrap();
            rig.until("the stop", async || owner.map().has_stopped(sealed)).await;
            assert!(!owner.map().members.contains_key(&sealed), "the end is not committed");
            put_back(&rig, versions, if overwrites { Put::Overwrite } else { Put::IfAbsent }).await;
            let retry = Command::Jobs(JobEvent::Retried, owner.map().jobs().failed().collect());
            owner.propose(retry).await.unwrap();
            rig.until("the replay", async || !owner.map().has_stopped(sealed)).await;
            append(&owner, &name(0), 2, "new").await;
            drop(writes);
            owner
        };
        let (answer, owner) = tokio::join!(writer.call(name(0), stamped(2, "stale")), repair);
        assert!(answer.is_err(), "{answer:?}");
        assert_eq!(history(&owner, &name(0)).await, ["a", "b", "new"]);
    }
}

/// Its fences no longer stop it: the store ignores conditions, or an operator has overwritten them.
#[tokio::test(start_paused = true)]
async fn a_replaced_writer_that_has_been_cut_off_acknowledges_nothing_before_it_has_checked() {
    for is_overwritten in [false, true] {
        let mut rig = Rig::new();
        rig.config.checkpoint_every = Duration::from_secs(3600);
        let (writer, faults) = rig.start_faulty().await;
        create(&writer, &name(0)).await;
        rig.host.sleep(Duration::from_secs(1)).await;
        let versions = wal_versions(&rig).await;
        let _cut_off = (faults.hold("sql"), rig.intercept(&writer, "hidden"));
        let notice = faults.hold("get seals/");
        let owner = rig.try_start().await.unwrap();
        append(&owner, &name(0), 0, "new").await;
        rig.host.sleep(Duration::from_secs(2)).await;
        if is_overwritten {
            put_back(&rig, versions, Put::Overwrite).await;
        } else {
            faults.ignore_conditions();
        }
        let answer_slowly = async {
            rig.host.sleep(Duration::from_millis(500)).await;
            drop(notice);
        };
        let (answer, ()) = tokio::join!(writer.call(name(0), stamped(0, "stale")), answer_slowly);
        assert!(answer.is_err(), "{answer:?}");
    }
}

/// The cluster retries by itself, so it can have fenced again, and be serving, before a careless copy has ended.
#[tokio::test(start_paused = true)]
async fn a_repair_that_outlasts_the_replay_lets_no_sealed_writer_acknowledge() {
    let mut rig = Rig::new();
    rig.config.checkpoint_every = Duration::from_secs(3600);
    let (writer, faults) = rig.start_faulty().await;
    let sealed = writer.epoch().unwrap();
    create(&writer, &name(0)).await;
    append(&writer, &name(0), 0, "a").await;
    rig.host.sleep(Duration::from_secs(1)).await;
    let _cut_off = (faults.hold("sql"), rig.intercept(&writer, "hidden"));
    let notice = faults.hold("get seals/");
    let versions = wal_versions(&rig).await;
    for object in holders_of_change(&*rig.store, 1).await {
        object.harm(&*rig.store, Harm::Lost).await;
    }
    let owner = rig.try_start().await.unwrap();
    rig.until("the stop", async || owner.map().has_stopped(sealed)).await;
    put_back(&rig, versions.clone(), Put::IfAbsent).await;
    rig.until("the replay", async || !owner.map().has_stopped(sealed)).await;
    append(&owner, &name(0), 1, "new").await;
    put_back(&rig, versions, Put::Overwrite).await;

    let answer_slowly = async {
        rig.host.sleep(Duration::from_millis(500)).await;
        drop(notice);
    };
    let (answer, ()) = tokio::join!(writer.call(name(0), stamped(1, "stale")), answer_slowly);
    assert!(answer.is_err(), "{answer:?}");
    assert_eq!(history(&owner, &name(0)).await, ["a", "new"]);
}
