//! A WAL in three log buckets, any one of which may be down, slow or emptied.

use std::sync::Arc;
use std::time::Duration;

use freshet_core::cluster::Command;
use freshet_core::stream::{Answer, Append, Op, Refusal};
use freshet_core::{Bodies, StreamName};
use freshet_node::{Adoption, CopyConsent, Node, adopt};
use freshet_rig::backups::Vault;
use freshet_rig::faults::Faults;
use freshet_rig::log_stores::{LogStores, ZONES};
use freshet_rig::rebuild::lose_and_rebuild;
use freshet_rig::wal::Harm;
use freshet_rig::{Rig, SKIPPED, append, create, history, name, name_at, read_all, soon, stamped};
use freshet_storage::backup::{BackupError, EarlierCopies};
use freshet_storage::wal::FENCE_BYTES;
use futures::future::{join, join_all};

const FAST: Duration = Duration::from_millis(5);

/// A rig whose records stay in the WAL.
fn rig_with(buckets: &[&str]) -> Rig {
    let mut rig = Rig::new();
    rig.config.log_stores = buckets.iter().map(ToString::to_string).collect();
    rig.config.checkpoint_every = Duration::from_secs(3600);
    rig
}

/// Creates a stream that `node` owns, with one record.
async fn stream_at(node: &Node) -> StreamName {
    let name = name_at(node);
    create(node, &name).await;
    append(node, &name, 0, "first").await;
    name
}

#[tokio::test(start_paused = true)]
async fn an_append_waits_for_no_single_bucket() {
    let rig = rig_with(&ZONES);
    let node = &rig.start(1).await[0];
    let name = stream_at(node).await;
    let mut counter = 0;
    let mut assert_prompt = async |case| {
        for _ in 0..300 {
            counter += 1;
            let began = rig.host.now();
            append(node, &name, counter, "x").await;
            assert!(rig.host.now() - began < Duration::from_millis(40), "with a bucket {case}");
        }
    };
    rig.log_stores.bring_up("a", Duration::from_millis(150));
    assert_prompt("slow").await;
    rig.log_stores.take_down("a");
    assert_prompt("down").await;
    assert_eq!(node.gauges().working_log_buckets, 2);
    rig.log_stores.bring_up("a", FAST);
    assert_prompt("back").await;
    assert_eq!(node.gauges().working_log_buckets, 3);
    rig.log_stores.empty("a");
    assert_prompt("emptied").await;
    assert_eq!(node.gauges().working_log_buckets, 2);
    assert!(rig.keys("log/").await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn no_append_is_acknowledged_from_log_buckets_that_were_swapped() {
    for buckets in [&ZONES[..1], &ZONES] {
        let rig = rig_with(buckets);
        let node = rig.start(1).await.remove(0);
        let name = stream_at(&node).await;
        let swap_back = rig.log_stores.swap(buckets);
        let astray = node.call(name.clone(), stamped(1, "astray"));
        let answer = rig.host.timeout(Duration::from_millis(200), astray).await;
        assert!(!matches!(answer, Some(Ok(_))), "{buckets:?}: {answer:?}");

        drop(node);
        swap_back();
        assert_eq!(read_all(&rig.start(1).await[0], &name).await.unwrap(), ["first"]);
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_is_lost_when_a_node_dies_with_a_bucket_that_had_one_of_two_copies() {
    for comes_back_empty in [false, true] {
        let rig = rig_with(&ZONES);
        let mut nodes = rig.start(2).await;
        rig.log_stores.take_down("c");
        let name = stream_at(&nodes[1]).await;
        nodes.pop();
        rig.host.sleep(Duration::from_millis(1)).await;
        rig.log_stores.bring_up("c", FAST);
        // The only copy that is left comes last.
        rig.log_stores.bring_up("b", Duration::from_millis(700));
        if comes_back_empty {
            rig.log_stores.empty("a")
        } else {
            rig.log_stores.take_down("a")
        }
        assert_eq!(read_all(&nodes[0], &name).await.unwrap(), ["first"]);
    }
}

/// Kills a node whose last append only "a" and "b" took, and has "a" lose that append's object.
async fn leave_one_copy(rig: &Rig, harm: Harm) -> StreamName {
    leave_one_copy_with(rig, harm, false).await
}

async fn leave_one_copy_with(rig: &Rig, harm: Harm, has_witness: bool) -> StreamName {
    let (node, faults) = rig.start_faulty().await;
    let name = stream_at(&node).await;
    let _silence = (!has_witness).then(|| faults.hold("sql heartbeat"));
    rig.log_stores.take_down("c");
    append(&node, &name, 1, "second").await;
    append(&node, &name, 2, "third").await;
    drop(node);
    rig.host.sleep(Duration::from_secs(1)).await;
    rig.log_stores.harm_last("a", 2, harm).await;
    rig.log_stores.bring_up("c", FAST);
    name
}

#[tokio::test(start_paused = true)]
async fn a_bucket_that_loses_its_end_while_another_is_down_stops_the_shards_until_that_is_back() {
    let rig = rig_with(&ZONES);
    let name = leave_one_copy(&rig, Harm::Lost).await;
    rig.log_stores.take_down("b");
    let new_owner = rig.try_start().await.unwrap();
    let read = read_all(&new_owner, &name).await;
    assert!(matches!(read, Err(Refusal::Damaged(_))), "{read:?}");

    rig.log_stores.bring_up("b", FAST);
    rig.until("the replay", async || read_all(&new_owner, &name).await.is_ok()).await;
    assert_eq!(read_all(&new_owner, &name).await.unwrap(), ["first", "second", "third"]);
}

#[tokio::test(start_paused = true)]
async fn a_key_that_a_bucket_got_late_counts_as_lost_once_an_object_has_said_that_it_was_there() {
    let rig = rig_with(&ZONES);
    drop(rig.start(1).await);
    rig.log_stores.take_down("c");
    let (node, faults) = rig.start_faulty().await;
    let name = stream_at(&node).await;
    rig.log_stores.bring_up("c", FAST);
    rig.host.sleep(Duration::from_secs(30)).await;
    append(&node, &name, 1, "second").await;
    let _silence = faults.hold("sql heartbeat");
    rig.host.sleep(FAST * 4).await;
    rig.log_stores.take_down("b");
    append(&node, &name, 2, "third").await;
    drop(node);
    rig.host.sleep(Duration::from_secs(1)).await;

    rig.log_stores.harm_last("c", 1, Harm::Lost).await;
    rig.log_stores.take_down("a");
    rig.log_stores.bring_up("b", FAST);
    let read = read_all(&rig.try_start().await.unwrap(), &name).await;
    assert!(matches!(read, Err(Refusal::Damaged(_))), "{read:?}");
}

#[tokio::test(start_paused = true)]
async fn a_backup_notices_a_lost_marker_and_receipt_by_the_log_buckets() {
    let rig = rig_with(&ZONES);
    drop(rig.start(1).await);
    let earlier = [rig.keys("marks/").await, rig.keys("receipts/").await].concat();
    stream_at(&rig.start(1).await[0]).await;
    let mut lost = [rig.keys("marks/").await, rig.keys("receipts/").await].concat();
    lost.retain(|key| !earlier.contains(key));
    rig.store.delete(&lost).await.unwrap();
    let backup = Vault::of(&rig).try_take(EarlierCopies::Trust).await;
    assert!(matches!(backup, Err(BackupError::NoRoot(_))), "{backup:?}");
}

#[tokio::test(start_paused = true)]
async fn no_append_is_acknowledged_from_a_log_bucket_that_was_swapped_for_its_put_alone() {
    let rig = rig_with(&ZONES[..1]);
    let node = rig.start(1).await.remove(0);
    let name = stream_at(&node).await;
    rig.host.sleep(Duration::from_secs(3)).await;
    let swap_back = rig.log_stores.swap(&ZONES[..1]);
    let mend = async {
        // The PUT has been answered by then, and the look that follows it has not.
        rig.host.sleep(FAST * 3 / 2).await;
        swap_back();
    };
    tokio::join!(append(&node, &name, 1, "second"), mend);
    drop(node);
    assert_eq!(read_all(&rig.start(1).await[0], &name).await.unwrap(), ["first", "second"]);
}

#[tokio::test(start_paused = true)]
async fn a_recovery_hears_the_last_bucket_before_it_fixes_the_end() {
    for latency_ms in [50, 400] {
        let rig = rig_with(&ZONES);
        let name = leave_one_copy(&rig, Harm::Forgotten).await;
        rig.log_stores.bring_up("b", Duration::from_millis(latency_ms));
        let read = read_all(&rig.try_start().await.unwrap(), &name).await;
        assert_eq!(read.unwrap(), ["first", "second", "third"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_hears_the_last_bucket_too() {
    for latency_ms in [50, 400] {
        let rig = rig_with(&ZONES);
        let name = leave_one_copy(&rig, Harm::Forgotten).await;
        rig.log_stores.bring_up("b", Duration::from_millis(latency_ms));
        let vault = Vault::of(&rig);
        let (_, restored) = vault.restore(&vault.take().await).await;
        assert_eq!(read_all(&restored, &name).await.unwrap(), ["first", "second", "third"]);
    }
}

#[tokio::test(start_paused = true)]
async fn the_audit_finds_acknowledged_batches_in_a_bucket_that_the_recovery_did_not_hear() {
    let rig = rig_with(&ZONES);
    let name = leave_one_copy(&rig, Harm::Forgotten).await;
    rig.log_stores.take_down("b");
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    let finishing = faults.hold("sql finish");
    let new_owner = rig.try_start_with(faults.clone(), faults).await.unwrap();
    finishing.caught(1).await;
    rig.log_stores.bring_up("b", FAST);
    drop(finishing);
    let is_stopped = async || matches!(read_all(&new_owner, &name).await, Err(Refusal::Damaged(_)));
    rig.until("the stop", is_stopped).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_starts_while_a_bucket_is_down_after_a_clean_stop_or_a_rebuild() {
    for is_rebuilt in [false, true] {
        let rig = rig_with(&ZONES);
        let node = rig.start(1).await.remove(0);
        let name = stream_at(&node).await;
        node.drain().await;
        node.leave().await;
        rig.log_stores.take_down("c");
        if is_rebuilt {
            lose_and_rebuild(&rig).await;
        }
        let node = soon(rig.start(1)).await.remove(0);
        append(&node, &name, 1, "second").await;
        rig.log_stores.bring_up("c", FAST);
        append(&node, &name, 2, "third").await;
        drop(node);
        let read = read_all(&rig.start(1).await[0], &name).await;
        assert_eq!(read.unwrap(), ["first", "second", "third"]);
    }
}

/// Starts a node that has no cookie for "c", and so has its WAL in the other two.
async fn start_without_a_bucket(rig: &Rig) -> (Node, Arc<Faults>) {
    let first = rig.start(1).await.remove(0);
    first.drain().await;
    first.leave().await;
    lose_and_rebuild(rig).await;
    rig.log_stores.take_down("c");
    let (node, faults) = rig.start_faulty().await;
    rig.log_stores.bring_up("c", FAST);
    assert_eq!((node.gauges().working_log_buckets, node.gauges().log_buckets), (2, 3));
    (node, faults)
}

#[tokio::test(start_paused = true)]
async fn a_wal_in_two_buckets_is_recovered_from_either() {
    for comes_back_empty in [false, true] {
        let rig = rig_with(&ZONES);
        let (node, _) = start_without_a_bucket(&rig).await;
        let name = stream_at(&node).await;
        drop(node);
        if comes_back_empty {
            rig.log_stores.empty("a")
        } else {
            rig.log_stores.take_down("a")
        }
        assert_eq!(read_all(&rig.start(1).await[0], &name).await.unwrap(), ["first"]);
    }
}

#[tokio::test(start_paused = true)]
async fn nodes_that_joined_without_a_bucket_use_it_when_another_goes_down() {
    assert_third_bucket_is_used_after(LogStores::take_down).await;
}

#[tokio::test(start_paused = true)]
async fn nodes_that_joined_without_a_bucket_use_it_when_another_answers_503() {
    assert_third_bucket_is_used_after(LogStores::make_unavailable).await;
}

/// A rig in which "c" is down, and whose map has no cookies.
async fn rebuilt_without_a_bucket() -> Rig {
    let rig = rig_with(&ZONES);
    drop(rig.start(1).await);
    lose_and_rebuild(&rig).await;
    rig.log_stores.take_down("c");
    rig
}

async fn assert_third_bucket_is_used_after(fail: fn(&LogStores, &str)) {
    for count in [1, 3] {
        let rig = rebuilt_without_a_bucket().await;
        let nodes = rig.start(count).await;
        rig.log_stores.bring_up("c", FAST);
        let names = join_all(nodes.iter().map(stream_at)).await;

        fail(&rig.log_stores, "b");
        join_all(names.iter().map(|name| append(&nodes[0], name, 1, "second"))).await;
        for name in &names {
            assert_eq!(read_all(&nodes[0], name).await.unwrap(), ["first", "second"]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_bucket_that_answers_503_does_not_count_as_working() {
    let rig = rig_with(&ZONES);
    let node = &rig.start(1).await[0];
    let name = stream_at(node).await;
    rig.log_stores.make_unavailable("a");
    append(node, &name, 1, "second").await;
    rig.host.sleep(Duration::from_secs(2)).await;
    assert_eq!(node.gauges().working_log_buckets, 2);

    rig.log_stores.bring_up("a", FAST);
    append(node, &name, 2, "third").await;
    rig.until("its return", async || node.gauges().working_log_buckets == 3).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_uses_the_third_bucket_if_one_of_its_two_fails_before_it_joins() {
    let rig = rebuilt_without_a_bucket().await;
    let outage = async {
        let before = rig.log_stores.count_cookies("b").await;
        rig.until("a cookie", async || rig.log_stores.count_cookies("b").await > before).await;
        rig.log_stores.take_down("b");
        rig.host.sleep(Duration::from_secs(5)).await;
        rig.log_stores.bring_up("c", FAST);
    };
    let (nodes, ()) = soon(join(rig.start(1), outage)).await;
    stream_at(&nodes[0]).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_uses_the_third_bucket_if_one_of_its_two_fails_as_it_joins() {
    let rig = rebuilt_without_a_bucket().await;
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    let joining = faults.hold("sql join");
    let outage = async {
        joining.caught(1).await;
        rig.log_stores.take_down("b");
        rig.log_stores.bring_up("c", FAST);
        drop(joining);
    };
    let (node, ()) = soon(join(rig.try_start_with(faults.clone(), faults), outage)).await;
    create(&node.unwrap(), &name(0)).await;
}

#[tokio::test(start_paused = true)]
async fn a_sealed_writer_with_two_buckets_acknowledges_nothing_though_its_only_fences_are_lost() {
    let rig = rig_with(&ZONES);
    let (old, faults) = start_without_a_bucket(&rig).await;
    let name = stream_at(&old).await;
    let _cut = ["sql", "get seals/"].map(|calls| faults.hold(calls));
    let _black_hole = rig.intercept(&old, "old");
    rig.log_stores.take_down("b");
    let new_owner = rig.start(1).await.remove(0);
    append(&new_owner, &name, 1, "fresh").await;
    drop(new_owner);
    rig.host.sleep(Duration::from_secs(20)).await;

    rig.log_stores.empty("a");
    rig.log_stores.bring_up("b", FAST);
    let stale = old.call(name, stamped(1, "stale")).await;
    assert!(stale.is_err(), "{stale:?}");
}

#[tokio::test(start_paused = true)]
async fn late_blanks_in_an_emptied_bucket_let_no_sealed_writer_acknowledge() {
    let rig = rig_with(&ZONES);
    let (old, faults) = rig.start_faulty().await;
    let name = stream_at(&old).await;
    rig.host.sleep(Duration::from_secs(1)).await;
    let _cut = ["sql", "get seals/"].map(|calls| faults.hold(calls));
    let _black_hole = rig.intercept(&old, "old");
    rig.log_stores.take_down("b");
    let new_owner = rig.start(1).await.remove(0);
    append(&new_owner, &name, 1, "fresh").await;
    drop(new_owner);

    rig.log_stores.empty_before_late_blanks("a").await;
    rig.log_stores.bring_up("b", FAST);
    rig.log_stores.take_down("c");
    let stale = old.call(name, stamped(1, "stale")).await;
    assert!(stale.is_err(), "{stale:?}");
}

#[tokio::test(start_paused = true)]
async fn a_standby_whose_buckets_were_emptied_joins_again_before_it_takes_shards() {
    for (buckets, lost) in [(&ZONES[..], &["a", "b"][..]), (&["a"], &["a"])] {
        let mut rig = rig_with(buckets);
        rig.config.weight = 0;
        let standby = rig.try_start().await.unwrap();
        let node = standby.epoch().unwrap();
        rig.host.sleep(Duration::from_secs(15)).await;
        lost.iter().for_each(|bucket| rig.log_stores.empty(bucket));

        let is_serving = async || {
            let epoch = standby.epoch().unwrap_or(node);
            if standby.map().free_shards().next().is_some() {
                standby.propose(Command::SetWeight { node: epoch, weight: 1 }).await.unwrap();
            }
            standby.gauges().shards > 0
        };
        rig.until("an adoption", is_serving).await;
        let name = stream_at(&standby).await;
        rig.host.sleep(Duration::from_secs(5)).await;
        assert_eq!(read_all(&standby, &name).await.unwrap(), ["first"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_resume_keeps_all_that_is_left_in_a_bucket_without_its_cookie() {
    let mut rig = rig_with(&["a"]);
    let node = rig.try_start().await.unwrap();
    rig.host.sleep(Duration::from_millis(15_300)).await;
    let (name, epoch) = (name_at(&node), node.epoch().unwrap());
    create(&node, &name).await;
    let mut records = Vec::from_iter(
        (0..3).map(|_| String::from_iter((0..20_000).map(|_| format!("{:x}", rig.host.random())))),
    );
    for (counter, record) in (0..).zip(&records) {
        append(&node, &name, counter, record).await;
    }
    drop(node);
    rig.log_stores.lose_cookies("a").await;

    rig.config.memory_bytes = 16 << 20;
    let new_owner = rig.try_start().await.unwrap();
    rig.until("the stop", async || new_owner.map().has_stopped(epoch)).await;
    new_owner.propose(Command::Resume(epoch)).await.unwrap();
    rig.until("a recovery", async || !new_owner.map().members.contains_key(&epoch)).await;
    records.push(SKIPPED.to_owned());
    assert!(history(&new_owner, &name).await == records);
}

#[tokio::test(start_paused = true)]
async fn a_node_joins_while_a_bucket_is_down_and_uses_it_once_it_is_back() {
    let rig = rig_with(&ZONES);
    let first = rig.start(1).await.remove(0);
    rig.log_stores.take_down("a");
    let second = soon(rig.start(1)).await.remove(0);
    rig.log_stores.bring_up("a", FAST);
    rig.log_stores.take_down("b");
    let name = stream_at(&second).await;
    drop(second);
    assert_eq!(read_all(&first, &name).await.unwrap(), ["first"]);
}

#[tokio::test(start_paused = true)]
async fn nodes_with_and_without_log_buckets_recover_each_other() {
    let mut rig = rig_with(&[]);
    let mut node = rig.start(1).await.remove(0);
    let name = stream_at(&node).await;
    for (counter, buckets) in (1..).zip([&ZONES[..], &["d"], &[]]) {
        drop(node);
        rig.config.log_stores = rig_with(buckets).config.log_stores;
        node = rig.start(1).await.remove(0);
        append(&node, &name, counter, "next").await;
    }
    assert_eq!(read_all(&node, &name).await.unwrap(), ["first", "next", "next", "next"]);

    // A node without the flag sweeps the log buckets too, and leaves only fences.
    for bucket in ["a", "b", "c", "d"] {
        let is_swept =
            async || rig.log_stores.slots(bucket).await.iter().all(|it| it.bytes == FENCE_BYTES);
        rig.until("a sweep of the log bucket", is_swept).await;
        assert!(rig.log_stores.slots(bucket).await.len() >= rig.config.tuning.window.into());
    }
}

#[tokio::test(start_paused = true)]
async fn checkpoints_free_the_wals_keys_while_a_bucket_is_down() {
    let mut rig = rig_with(&ZONES);
    rig.config.checkpoint_every = Duration::from_millis(200);
    let node = &rig.start(1).await[0];
    rig.log_stores.take_down("a");
    let name = stream_at(node).await;
    let first = rig.log_stores.wal_objects("b").await.remove(0);
    let mut counter = 0;
    while rig.log_stores.wal_objects("b").await.contains(&first) {
        assert!(counter < 10_000, "the first object was never replaced");
        for _ in 0..200 {
            counter += 1;
            append(node, &name, counter, "x").await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_loss_of_a_majority_stops_shards_until_an_operator_accepts_it() {
    for (buckets, lost, kept) in [(&ZONES[..], &["a", "b"][..], true), (&["a"], &["a"], false)] {
        let rig = rig_with(buckets);
        let mut nodes = rig.start(2).await;
        let name = stream_at(&nodes[1]).await;
        let dead = nodes.pop().unwrap().epoch().unwrap();
        lost.iter().for_each(|bucket| rig.log_stores.empty(bucket));
        let read = read_all(&nodes[0], &name).await;
        assert!(
            matches!(&read, Err(Refusal::Damaged(why)) if why.contains("cookies/")),
            "{read:?}"
        );

        nodes[0].propose(Command::Resume(dead)).await.unwrap();
        rig.until("a recovery", async || !nodes[0].map().members.contains_key(&dead)).await;
        if kept {
            assert_eq!(history(&nodes[0], &name).await, ["first", SKIPPED]);
        } else {
            assert_eq!(read_all(&nodes[0], &name).await, Err(Refusal::NotFound));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_finds_the_log_buckets_by_itself() {
    let mut rig = rig_with(&ZONES);
    let name = stream_at(&rig.start(1).await[0]).await;
    rig.config.log_stores.clear();
    rig.log_stores.empty("a");
    lose_and_rebuild(&rig).await;
    assert_eq!(read_all(&rig.start(1).await[0], &name).await.unwrap(), ["first"]);
}

#[tokio::test(start_paused = true)]
async fn an_append_that_only_one_bucket_took_is_acknowledged_only_if_a_rebuild_would_keep_it() {
    for marker_lands in [false, true] {
        let rig = rig_with(&ZONES);
        let owner = rig.start(1).await.remove(0);
        let (relay, faults) = rig.start_faulty().await;
        let name = stream_at(&owner).await;
        let hold = (!marker_lands).then(|| faults.hold("put marks/"));
        ["b", "c"].iter().for_each(|bucket| rig.log_stores.take_down(bucket));
        let bodies = Bodies::one(b"in doubt").unwrap();
        let in_doubt = relay.call(name.clone(), Op::Append(Append { bodies, ..Append::default() }));
        rig.host.sleep(Duration::from_millis(100)).await;
        drop(owner);
        rig.host.sleep(Duration::from_millis(1)).await;
        rig.log_stores.bring_up("b", FAST);
        let is_acknowledged = matches!(in_doubt.await, Ok(Answer::Appended(_)));
        assert_eq!(is_acknowledged, marker_lands);

        drop(relay);
        rig.host.sleep(Duration::from_secs(1)).await;
        drop(hold);
        rig.log_stores.bring_up("c", FAST);
        rig.log_stores.take_down("a");
        lose_and_rebuild(&rig).await;
        rig.log_stores.bring_up("a", FAST);
        let records = read_all(&rig.start(1).await[0], &name).await.unwrap();
        assert_eq!(records.len(), 1 + usize::from(is_acknowledged));
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_of_the_cluster_never_touches_the_originals_wals() {
    let rig = rig_with(&ZONES);
    let original = rig.start(1).await.remove(0);
    let (name, epoch) = (stream_at(&original).await, original.epoch());

    let mut copy = rig.copy().await;
    copy.config.bucket_name = "copy".to_owned();
    let Rig { host, store, log_stores, database, .. } = &copy;
    adopt(
        host.clone(),
        store.clone(),
        log_stores.opener(),
        database.clone(),
        copy.config.clone(),
        Adoption::Copies(CopyConsent { of_running_cluster: true, ..CopyConsent::default() }),
    )
    .await
    .unwrap();
    let stranger = copy.try_start().await.unwrap();
    assert!(matches!(read_all(&stranger, &name).await, Err(Refusal::Damaged(_))));
    stranger.propose(Command::Resume(epoch.unwrap())).await.unwrap();
    rig.host.sleep(Duration::from_secs(60)).await;

    append(&original, &name, 1, "second").await;
    assert_eq!(original.epoch(), epoch);
    drop(original);
    assert_eq!(read_all(&rig.start(1).await[0], &name).await.unwrap(), ["first", "second"]);
}

/// Stops a cluster, and has a copy adopted. Returns that, and the folders that the adoption names.
async fn move_to_another_bucket() -> (Rig, Vec<String>) {
    let rig = rig_with(&ZONES);
    let original = rig.start(1).await.remove(0);
    stream_at(&original).await;
    original.drain().await;
    original.leave().await;
    let mut moved = rig.copy().await;
    moved.config.bucket_name = "moved".to_owned();
    moved.config.checkpoint_every = Duration::from_secs(1);
    let Rig { host, store, log_stores, database, config, .. } = &moved;
    let adoption = Adoption::Copies(CopyConsent { same_address: true, ..CopyConsent::default() });
    let folders = adopt(
        host.clone(),
        store.clone(),
        log_stores.opener(),
        database.clone(),
        config.clone(),
        adoption,
    )
    .await;
    (moved, folders.unwrap())
}

#[tokio::test(start_paused = true)]
async fn an_adoption_names_the_folders_that_have_the_originals_wals() {
    let (moved, folders) = move_to_another_bucket().await;
    assert!(!moved.log_stores.wal_objects("").await.is_empty());
    folders.iter().for_each(|folder| moved.log_stores.empty_folder(folder));
    assert!(moved.log_stores.slots("").await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_purge_after_a_move_waits_until_the_originals_wals_are_deleted_or_disowned() {
    for is_disowned in [false, true] {
        let (moved, folders) = move_to_another_bucket().await;
        let earlier = moved.log_stores.wal_objects("").await;
        let node = moved.start(1).await.remove(0);
        node.request_purge().await.unwrap();
        moved.host.sleep(Duration::from_secs(60)).await;
        assert_eq!(node.map().purges().completed, None);
        let left = moved.log_stores.wal_objects("").await;
        assert!(earlier.iter().all(|object| left.contains(object)), "the original may need them");

        if is_disowned {
            moved.store.delete(&moved.keys("old-logs/").await).await.unwrap();
        } else {
            folders.iter().for_each(|folder| moved.log_stores.empty_folder(folder));
        }
        moved.until("the purge", async || node.map().purges().completed.is_some()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_purge_after_a_restore_is_confirmed_beside_the_lost_clusters_wals() {
    for restores in 1..=2 {
        let mut rig = rig_with(&ZONES);
        stream_at(&rig.start(1).await[0]).await;
        let earlier = rig.log_stores.wal_objects("").await;
        for _ in 0..restores {
            let (vault, mut restored) = (Vault::of(&rig), rig.empty_beside());
            restored.config.checkpoint_every = Duration::from_secs(1);
            vault.restore_into(&vault.take().await, &restored).await.unwrap();
            rig = restored;
            drop(rig.start(1).await);
        }
        assert_purge_awaits_noted_folders(&rig).await;
        let left = rig.log_stores.wal_objects("").await;
        assert!(!earlier.is_empty() && !left.iter().any(|object| earlier.contains(object)));
    }
}

#[tokio::test(start_paused = true)]
async fn no_purge_after_the_rebuild_of_a_copy_is_confirmed_beside_the_originals_wals() {
    let rig = rig_with(&ZONES);
    stream_at(&rig.start(1).await[0]).await;
    let mut copy = rig.copy().await;
    copy.config.bucket_name = "copy".to_owned();
    copy.config.checkpoint_every = Duration::from_secs(1);
    let consent =
        freshet_node::RebuildConsent { accept_loss: true, ..freshet_rig::rebuild::REPLACE };
    freshet_rig::rebuild::try_rebuild(&copy, consent).await.unwrap();
    assert_purge_awaits_noted_folders(&copy).await;
}

/// Begins a purge, and sees it completed only once the folders under `old-logs/` are empty.
async fn assert_purge_awaits_noted_folders(rig: &Rig) {
    let node = rig.start(1).await.remove(0);
    node.request_purge().await.unwrap();
    rig.host.sleep(Duration::from_secs(60)).await;
    assert_eq!(node.map().purges().completed, None);
    for note in rig.keys("old-logs/").await {
        let folder = rig.store.get(&note, None).await.unwrap();
        rig.log_stores.empty_folder(str::from_utf8(&folder).unwrap());
    }
    rig.until("the purge", async || node.map().purges().completed.is_some()).await;
}

#[tokio::test(start_paused = true)]
async fn a_standby_that_finds_its_bucket_emptied_during_a_recovery_joins_again() {
    let mut rig = rig_with(&["a"]);
    let writer = rig.start(1).await.remove(0);
    stream_at(&writer).await;
    rig.config.weight = 0;
    let (standby, faults) = rig.start_faulty().await;
    let (dead, node) = (writer.epoch().unwrap(), standby.epoch().unwrap());
    rig.host.sleep(Duration::from_secs(15)).await;
    rig.log_stores.empty("a");
    drop(writer);
    rig.host.sleep(Duration::from_secs(15)).await;

    // The standby makes keys, and reports its loss, before the recovery gives out the shards.
    let finish = faults.hold("sql finish");
    standby.propose(Command::SetWeight { node, weight: 1 }).await.unwrap();
    let uploads = faults.hold("put runs/");
    standby.propose(Command::Resume(dead)).await.unwrap();
    rig.host.sleep(Duration::from_secs(1)).await;
    drop((uploads, finish));
    rig.until("a new epoch", async || standby.epoch().is_some_and(|it| it != node)).await;
}

/// Starts a node while an emptied bucket is slow, and appends there once another bucket is down.
async fn assert_restart_takes_up_an_emptied_bucket(latency: Duration) {
    let rig = rig_with(&ZONES);
    let _not_yet_restarted = rig.start(1).await;
    rig.log_stores.empty("a");
    rig.log_stores.bring_up("a", latency);
    let restarted = rig.start(1).await.remove(0);
    rig.log_stores.bring_up("a", FAST);
    let name = stream_at(&restarted).await;
    rig.log_stores.take_down("b");
    let answer = restarted.call(name, stamped(1, "second")).await;
    assert!(answer.is_ok(), "bug 360: {answer:?}");
}

#[tokio::test(start_paused = true)]
async fn a_restart_takes_up_an_emptied_bucket_though_that_is_slow() {
    assert_restart_takes_up_an_emptied_bucket(Duration::from_millis(400)).await;
}

#[tokio::test(start_paused = true)]
async fn nodes_that_started_while_a_bucket_was_down_join_again_only_if_it_comes_back_empty() {
    let slow = Duration::from_millis(300);
    for (count, latency, is_emptied) in [(1, FAST, true), (3, slow, true), (1, FAST, false)] {
        let rig = rig_with(&ZONES);
        let earlier = rig.start(1).await.remove(0);
        if is_emptied {
            rig.log_stores.empty("a");
        }
        rig.log_stores.take_down("a");
        drop(earlier);
        let nodes = rig.start(count).await;
        let names = join_all(nodes.iter().map(stream_at)).await;
        let epochs = || Vec::from_iter(nodes.iter().map(|node| node.epoch().unwrap()));
        let first_epochs = epochs();

        rig.log_stores.bring_up("a", latency);
        rig.host.sleep(Duration::from_secs(20)).await;
        let later_epochs = epochs();
        assert_eq!(later_epochs != first_epochs, is_emptied);
        rig.log_stores.take_down("b");
        for name in &names {
            append(&nodes[0], name, 1, "second").await;
            assert_eq!(read_all(&nodes[0], name).await.unwrap(), ["first", "second"]);
        }
        assert_eq!(epochs(), later_epochs);
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "bug 360")]
async fn a_restart_takes_up_an_emptied_bucket_though_that_takes_seconds_to_answer() {
    assert_restart_takes_up_an_emptied_bucket(Duration::from_secs(4)).await;
}

#[tokio::test(start_paused = true)]
async fn a_witness_stops_the_shards_while_only_a_slow_bucket_has_their_records() {
    let rig = rig_with(&ZONES);
    let name = leave_one_copy_with(&rig, Harm::Forgotten, true).await;
    rig.log_stores.bring_up("b", Duration::from_secs(2));
    let node = rig.try_start().await.unwrap();
    let read = read_all(&node, &name).await;
    assert!(
        matches!(&read, Err(Refusal::Damaged(why)) if why.contains("may still have it")),
        "{read:?}"
    );
    rig.log_stores.bring_up("b", FAST);
    let is_served = async || {
        let read = read_all(&node, &name).await;
        read.map(|records| assert_eq!(records, ["first", "second", "third"])).is_ok()
    };
    rig.until("the replay", is_served).await;
}

/// The writer reaches no witness.
#[tokio::test(start_paused = true)]
async fn no_stream_is_served_without_acknowledged_records_that_only_a_slow_bucket_still_has() {
    let mut rig = rig_with(&ZONES);
    let (node, faults) = rig.start_faulty().await;
    let name = stream_at(&node).await;
    let _peer = crate::wal_witnesses::start_deaf_witness(&mut rig).await;
    let _silence = faults.hold("sql heartbeat");
    rig.log_stores.take_down("c");
    let call = node.call(name.clone(), stamped(1, "second"));
    let answer = rig.host.timeout(Duration::from_millis(240), call).await;
    drop(node);
    rig.host.sleep(Duration::from_secs(1)).await;
    rig.log_stores.harm_last("a", 1, Harm::Forgotten).await;
    rig.log_stores.bring_up("c", FAST);
    rig.log_stores.bring_up("b", Duration::from_secs(2));
    let read = read_all(&rig.try_start().await.unwrap(), &name).await;
    assert!(answer.is_none() || read != Ok(vec!["first".to_owned()]), "bug 7: {answer:?}");
}

#[tokio::test(start_paused = true)]
async fn appends_to_log_buckets_go_on_in_an_outage_of_the_main_store() {
    let mut rig = rig_with(&ZONES);
    rig.config.checkpoint_every = Duration::from_secs(1);
    let nodes = [rig.start_faulty().await, rig.start_faulty().await];
    let stream = stream_at(&nodes[0].0).await;
    let _outage = nodes.each_ref().map(|it| ["get", "put", "list"].map(|calls| it.1.hold(calls)));
    for counter in 1..120 {
        let append = append(&nodes[1].0, &stream, counter, "paid");
        assert!(rig.host.timeout(Duration::from_secs(1), append).await.is_some(), "{counter}");
        rig.host.sleep(Duration::from_millis(500)).await;
    }
}
