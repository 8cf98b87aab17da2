//! A database and a bucket that do not belong together, at start-up and under running nodes.

use std::sync::Arc;
use std::time::Duration;

use freshet_core::cluster::Plan;
use freshet_core::stream::{Op, Outcome};
use freshet_core::{Seq, StreamName};
use freshet_meta::{Database, MemoryBackup, Wanted};
use freshet_node::{Fatal, Mismatch, Node};
use freshet_rig::backups::Vault;
use freshet_rig::faults::{Faults, Hold};
use freshet_rig::{
    Rig, append, create, hold_last_upload, is_behind, name_at, owns, plan_shard, read_all, soon,
    stamped,
};
use freshet_storage::{ObjectStoreBackend, Store};

fn empty_store() -> Arc<dyn Store> {
    Arc::new(ObjectStoreBackend::in_memory())
}

async fn all_keys(store: &dyn Store) -> Vec<String> {
    store.list("", "".."~").await.unwrap().into_iter().map(|object| object.key).collect()
}

fn is_wrong_bucket(fatal: Fatal) -> bool {
    matches!(fatal, Fatal::Mismatch(Mismatch::WrongBucket(_)))
}

fn is_other_cluster(fatal: Fatal) -> bool {
    matches!(fatal, Fatal::Mismatch(Mismatch::OtherCluster))
}

/// A rig whose records stay in the log, where only a recovery can find them.
fn without_checkpoints() -> Rig {
    let mut rig = Rig::new();
    rig.config.checkpoint_every = Duration::from_secs(3600);
    rig
}

async fn write_a_record(node: &Node) -> StreamName {
    let name = name_at(node);
    create(node, &name).await;
    append(node, &name, 0, "paid").await;
    name
}

#[tokio::test(start_paused = true)]
async fn a_restart_with_the_wrong_store_is_refused_and_loses_nothing() {
    let (rig, wrong) = (without_checkpoints(), empty_store());
    let name = write_a_record(&rig.start(1).await[0]).await;

    let started = rig.try_start_with(wrong.clone(), rig.database.clone()).await;
    assert!(started.err().is_some_and(is_wrong_bucket));
    assert_eq!(all_keys(&*wrong).await, [""; 0]);
    assert_eq!(read_all(&rig.start(1).await[0], &name).await.unwrap(), ["paid"]);
}

#[tokio::test(start_paused = true)]
async fn an_empty_database_is_left_empty_beside_a_bucket_that_is_in_use() {
    let (used, empty) = (Rig::new(), Rig::new());
    drop(used.start(1).await);
    let before = all_keys(&*used.store).await;

    let started = empty.try_start_with(used.store.clone(), empty.database.clone()).await;
    assert!(started.err().is_some_and(is_other_cluster));
    assert_eq!(empty.database.identity().await, Ok(None));
    assert_eq!(all_keys(&*used.store).await, before);
}

#[tokio::test(start_paused = true)]
async fn a_first_start_that_crashes_at_any_step_is_finished_in_the_same_bucket_only() {
    for step in ["sql identify", "put claims/", "sql pair"] {
        let rig = Rig::new();
        let faults = Faults::new(rig.store.clone(), rig.database.clone());
        let crash = faults.hold_answers(step);
        tokio::select! {
            biased;
            _ = rig.try_start_with(faults.clone(), faults.clone()) => panic!("it passed {step}"),
            () = crash.caught(1) => {}
        }
        if rig.database.metadata_snapshot(&Wanted::Epochs).await.unwrap().pairing.has_bucket() {
            let started = rig.try_start_with(empty_store(), rig.database.clone()).await;
            assert!(started.err().is_some_and(is_wrong_bucket), "after {step}");
        }
        write_a_record(&rig.start(1).await[0]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn of_two_first_nodes_with_different_stores_only_one_joins() {
    let (rig, other) = (Rig::new(), empty_store());
    let faults = Faults::new(other.clone(), rig.database.clone());
    let overtaken = faults.hold("sql identify");
    let (loser, winner) = tokio::join!(rig.try_start_with(faults.clone(), faults.clone()), async {
        overtaken.caught(1).await;
        let winner = rig.try_start().await;
        drop(overtaken);
        winner
    });
    assert!(winner.is_ok() && loser.err().is_some_and(is_wrong_bucket));
    assert_eq!(all_keys(&*other).await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn of_two_new_databases_only_one_gets_the_bucket() {
    let (rig, other) = (Rig::new(), Rig::new());
    let faults = Faults::new(rig.store.clone(), other.database.clone());
    let overtaken = faults.hold("put claims/");
    let (loser, winner) =
        tokio::join!(other.try_start_with(faults.clone(), faults.clone()), async {
            overtaken.caught(1).await;
            let winner = rig.try_start().await;
            drop(overtaken);
            winner
        });
    assert!(winner.is_ok() && loser.err().is_some_and(is_other_cluster));
    assert_eq!(faults.calls("sql join"), [""; 0]);
    rig.try_start().await.unwrap();
}

/// The node would otherwise hash names with another seed than its peers.
#[tokio::test(start_paused = true)]
async fn a_first_node_does_not_join_a_cluster_that_was_created_anew_while_it_started() {
    let rig = Rig::new();
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    let overtaken = faults.hold("sql snapshot");
    let (first, second) = tokio::join!(rig.try_start_with(faults.clone(), faults.clone()), async {
        overtaken.caught(1).await;
        rig.database.restore(MemoryBackup::default());
        let second = rig.try_start().await;
        drop(overtaken);
        second
    });
    assert!(second.is_ok() && first.is_err_and(is_behind));
}

#[tokio::test(start_paused = true)]
async fn verify_fails_unless_given_a_pair_and_writes_to_neither() {
    let (used, empty) = (Rig::new(), Rig::new());
    drop(used.start(1).await);
    let refusal = async |bucket: &Rig, sql: &Rig| {
        used.try_verify(bucket.store.clone(), sql.database.clone()).await.unwrap_err()
    };
    assert!(is_wrong_bucket(refusal(&empty, &used).await));
    assert!(is_other_cluster(refusal(&used, &empty).await));
    assert_eq!(refusal(&empty, &empty).await, Mismatch::NoCluster.into());
    assert_eq!(empty.database.identity().await, Ok(None));
    assert_eq!(all_keys(&*empty.store).await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn an_empty_log_in_a_swapped_bucket_does_not_count() {
    let rig = without_checkpoints();
    let ((sealer, faults), owner) = (rig.start_faulty().await, rig.start(1).await.remove(0));
    let name = write_a_record(&owner).await;

    faults.swap_store(empty_store());
    drop(owner);
    assert!(is_wrong_bucket(soon(sealer.stopped()).await));
    assert_eq!(faults.calls("sql finish"), [""; 0]);
    assert_eq!(read_all(&rig.start(1).await[0], &name).await.unwrap(), ["paid"]);
}

#[tokio::test(start_paused = true)]
async fn an_empty_log_does_not_count_if_the_bucket_is_swapped_while_it_is_read() {
    let rig = without_checkpoints();
    let ((sealer, faults), owner) = (rig.start_faulty().await, rig.start(1).await.remove(0));
    write_a_record(&owner).await;

    let reads = faults.hold("get log/");
    drop(owner);
    reads.caught(1).await;
    rig.host.sleep(Duration::from_millis(10)).await;
    faults.swap_store(empty_store());
    drop(reads);
    assert!(is_wrong_bucket(soon(sealer.stopped()).await));
    assert_eq!(faults.calls("sql finish"), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn fences_do_not_count_if_the_store_comes_back_from_an_outage_as_another() {
    let rig = without_checkpoints();
    let ((sealer, faults), owner) = (rig.start_faulty().await, rig.start(1).await.remove(0));
    write_a_record(&owner).await;

    let outage = faults.hold("put log/");
    drop(owner);
    outage.caught(1).await;
    rig.host.sleep(Duration::from_secs(1)).await;
    faults.swap_store(empty_store());
    drop(outage);
    assert!(is_wrong_bucket(soon(sealer.stopped()).await));
    assert_eq!(faults.calls("sql finish"), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_checkpoint_in_a_swapped_bucket_is_not_committed() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    let name = write_a_record(&node).await;

    faults.swap_store(empty_store());
    assert!(is_wrong_bucket(soon(node.stopped()).await));
    assert_eq!(read_all(&rig.start(1).await[0], &name).await.unwrap(), ["paid"]);
}

#[tokio::test(start_paused = true)]
async fn a_checkpoint_is_not_committed_if_the_bucket_is_swapped_during_a_quick_upload() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    let upload = faults.hold("put runs/");
    let name = write_a_record(&node).await;
    upload.caught(1).await;
    rig.host.sleep(Duration::from_millis(10)).await;

    faults.swap_store(empty_store());
    drop(upload);
    assert!(is_wrong_bucket(soon(node.stopped()).await));
    assert_eq!(read_all(&rig.start(1).await[0], &name).await.unwrap(), ["paid"]);
}

#[tokio::test(start_paused = true)]
async fn no_shard_changes_hands_on_fences_that_a_store_without_conditions_has_taken() {
    for begins_while_fencing in [false, true] {
        let rig = without_checkpoints();
        let ((sealer, faults), owner) = (rig.start_faulty().await, rig.start(1).await.remove(0));
        write_a_record(&owner).await;

        let to_wal: &str = format!("put log/{}-", owner.epoch().unwrap()).leak();
        let fences = begins_while_fencing.then(|| faults.hold(to_wal));
        drop(owner);
        if let Some(fences) = &fences {
            fences.caught(1).await;
        }
        faults.ignore_conditions();
        drop(fences);
        assert_eq!(soon(sealer.stopped()).await, Fatal::Unconditional);
        assert_eq!(faults.calls("sql finish"), [""; 0]);
        assert_eq!(faults.calls(to_wal).is_empty(), !begins_while_fencing);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_stops_acknowledging_appends_from_a_swapped_bucket() {
    let rig = without_checkpoints();
    let (node, faults) = rig.start_faulty().await;
    let name = write_a_record(&node).await;
    rig.host.sleep(Duration::from_secs(60)).await;

    faults.swap_store(empty_store());
    let _ = node.call(name, stamped(1, "astray")).await;
    assert!(is_wrong_bucket(soon(node.stopped()).await));
}

#[tokio::test(start_paused = true)]
async fn not_even_the_first_append_to_a_swapped_bucket_is_acknowledged() {
    let rig = without_checkpoints();
    let (node, faults) = rig.start_faulty().await;
    let name = write_a_record(&node).await;
    faults.swap_store(empty_store());
    assert!(node.call(name, stamped(1, "astray")).await.is_err());
}

/// Appends a record while the bucket is swapped, and swaps it back as the node gets to `swap_back`.
async fn append_during_a_brief_swap(
    swap_back: impl Fn(&Faults) -> Hold,
) -> (Rig, StreamName, Outcome) {
    let rig = without_checkpoints();
    let (node, faults) = rig.start_faulty().await;
    let name = write_a_record(&node).await;
    rig.host.sleep(Duration::from_millis(100)).await;
    let hold = swap_back(&faults);
    faults.swap_store(empty_store());
    let mend = async {
        hold.caught(1).await;
        faults.swap_store(rig.store.clone());
        drop(hold);
    };
    let answer = tokio::join!(node.call(name.clone(), stamped(1, "astray")), mend).0;
    (rig, name, answer)
}

#[tokio::test(start_paused = true)]
async fn one_look_that_misses_the_claim_is_enough_though_the_right_bucket_comes_back() {
    let (.., answer) =
        append_during_a_brief_swap(|it| it.hold_answers("get claims/000000000001")).await;
    assert!(answer.is_err(), "{answer:?}");
}

#[tokio::test(start_paused = true)]
async fn no_append_is_acknowledged_from_a_bucket_that_was_swapped_for_its_put_alone() {
    let (rig, name, answer) = append_during_a_brief_swap(|it| it.hold_answers("put log/")).await;
    assert!(answer.is_ok(), "it is written again: {answer:?}");
    assert_eq!(read_all(&rig.start(1).await[0], &name).await.unwrap(), ["paid", "astray"]);
}

#[tokio::test(start_paused = true)]
async fn no_append_is_lost_to_a_swap_that_ends_before_the_look_for_the_claim_arrives() {
    let rig = without_checkpoints();
    let (node, faults) = rig.start_faulty().await;
    let name = write_a_record(&node).await;
    rig.host.sleep(Duration::from_millis(100)).await;
    let look = faults.hold("get claims/");
    let _heartbeats = faults.hold("sql heartbeat");
    faults.swap_store(empty_store());
    let mend = async {
        look.caught(1).await;
        rig.host.sleep(Duration::from_millis(10)).await;
        faults.swap_store(rig.store.clone());
        drop(look);
    };
    tokio::join!(node.call(name.clone(), stamped(1, "astray")), mend).0.unwrap();
    drop(node);
    let read = read_all(&rig.try_start().await.unwrap(), &name).await;
    assert!(read.as_ref().is_ok_and(|it| it == &["paid", "astray"]), "bug 26: {read:?}");
}

#[tokio::test(start_paused = true)]
async fn a_checkpoint_is_not_committed_if_the_bucket_is_swapped_for_its_put_alone() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    let (upload, answer) = (faults.hold("put runs/"), faults.hold_answers("put runs/"));
    let name = write_a_record(&node).await;
    upload.caught(1).await;
    rig.host.sleep(Duration::from_millis(10)).await;

    let before = faults.calls("").len();
    faults.swap_store(empty_store());
    drop(upload);
    answer.caught(1).await;
    faults.swap_store(rig.store.clone());
    let astray = faults.calls("").split_off(before);
    drop(answer);
    // A look for the claim can fall into the same instant, and a node that finds another bucket must stop.
    tokio::select! {
        biased;
        fatal = node.stopped() => {
            assert!(is_wrong_bucket(fatal));
            assert!(astray.iter().any(|call| call.starts_with("get claims/")), "{astray:?}");
            println!("stopped by {astray:?}");
        }
        () = rig.until_trimmed() => {}
    }
    drop(node);
    assert_eq!(read_all(&rig.start(1).await[0], &name).await.unwrap(), ["paid"]);
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_loses_nothing_if_the_bucket_is_swapped_for_its_put_alone() {
    let rig = without_checkpoints();
    let name = write_a_record(&rig.start(1).await[0]).await;
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    let (upload, answer) = (faults.hold("put runs/"), faults.hold_answers("put runs/"));
    let swap = async {
        upload.caught(1).await;
        faults.swap_store(empty_store());
        drop(upload);
        answer.caught(1).await;
        faults.swap_store(rig.store.clone());
        drop(answer);
    };
    futures::future::join(crate::rebuild::rebuild_through(&rig, &faults), swap).await.0.unwrap();
    assert_eq!(read_all(&rig.start(1).await[0], &name).await.unwrap(), ["paid"]);
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_loses_nothing_if_the_bucket_is_swapped_for_a_put_and_its_read_back() {
    let rig = without_checkpoints();
    let name = write_a_record(&rig.start(1).await[0]).await;
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    let swap = faults.swap_briefly("put runs/", "get runs/");
    tokio::select! {
        biased;
        () = async { swap.await; std::future::pending().await } => {}
        rebuilt = crate::rebuild::rebuild_through(&rig, &faults) => if rebuilt.is_err() {
            freshet_rig::rebuild::try_rebuild(&rig, freshet_rig::rebuild::REPLACE).await.unwrap();
        },
    }
    assert_eq!(read_all(&rig.start(1).await[0], &name).await.unwrap(), ["paid"]);
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_fails_if_the_bucket_is_swapped_for_good_before_a_log_is_read() {
    let rig = without_checkpoints();
    write_a_record(&rig.start(1).await[0]).await;
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    let reads = faults.hold("get log/1-");
    let swap = async {
        reads.caught(1).await;
        faults.swap_store(empty_store());
        drop(reads);
    };
    assert!(tokio::join!(crate::rebuild::rebuild_through(&rig, &faults), swap).0.is_err());
}

#[tokio::test(start_paused = true)]
async fn no_node_acts_on_a_marker_for_whose_put_alone_the_bucket_was_swapped() {
    let rig = without_checkpoints();
    let (sealer, faults) = rig.start_faulty().await;
    let owner = rig.start(1).await.remove(0);
    rig.host.sleep(Duration::from_secs(60)).await;
    let name = name_at(&owner);
    drop(owner);
    faults.swap_briefly("put marks/", "put marks/").await;
    create(&sealer, &name).await;
    assert_eq!(Vault::of(&rig).take().await.streams, 1);
}

#[tokio::test(start_paused = true)]
async fn an_empty_log_does_not_count_if_the_bucket_is_swapped_for_its_reads_alone() {
    let rig = without_checkpoints();
    let (sealer, faults) = rig.start_faulty().await;
    let (owner, owner_faults) = rig.start_faulty().await;
    let _silence = owner_faults.hold("sql heartbeat");
    let name = write_a_record(&owner).await;

    let calls = format!("get log/{}-", owner.epoch().unwrap()).leak();
    let (reads, answers) = (faults.hold(calls), faults.hold_answers(calls));
    drop(owner);
    reads.caught(1).await;
    faults.swap_store(empty_store());
    drop(reads);
    answers.caught(1).await;
    rig.host.sleep(Duration::from_millis(1)).await;
    faults.swap_store(rig.store.clone());
    drop(answers);
    assert_eq!(read_all(&sealer, &name).await.unwrap(), ["paid"]);
}

#[tokio::test(start_paused = true)]
async fn an_empty_log_does_not_count_if_the_bucket_is_swapped_for_its_reads_and_fences_alone() {
    for first_astray in ["get", "put"] {
        let rig = without_checkpoints();
        // Only a node that is alone acknowledges without a witness.
        let (owner, owner_faults) = rig.start_faulty().await;
        let _no_witness = (owner_faults.hold("sql"), owner_faults.hold("put progress/"));
        let name = write_a_record(&owner).await;

        let wal: &str = format!("log/{}-", owner.epoch().unwrap()).leak();
        let faults = Faults::new(rig.store.clone(), rig.database.clone());
        let requests = faults.hold(format!("{first_astray} {wal}").leak());
        drop(owner);
        let sealer = rig.try_start_with(faults.clone(), faults.clone()).await.unwrap();
        requests.caught(1).await;
        faults.divert(wal, empty_store());
        drop(requests);
        rig.host.sleep(Duration::from_secs(5)).await;
        assert_eq!(faults.calls("sql finish"), [""; 0]);
        faults.divert(wal, rig.store.clone());
        rig.until("the recovery", async || read_all(&sealer, &name).await.is_ok()).await;
        assert_eq!(read_all(&sealer, &name).await.unwrap(), ["paid"]);
    }
}

#[tokio::test(start_paused = true)]
async fn no_append_is_acknowledged_while_the_address_leads_to_two_buckets_at_once() {
    let rig = without_checkpoints();
    let (node, faults) = rig.start_faulty().await;
    let name = write_a_record(&node).await;
    faults.divert("log/", empty_store());
    let answer = node.call(name, stamped(1, "astray")).await;
    assert!(answer.is_err(), "bug 26: {answer:?}");
}

#[tokio::test(start_paused = true)]
async fn no_checkpoint_is_committed_while_the_address_leads_to_two_buckets_at_once() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    faults.divert("runs/", empty_store());
    let name = write_a_record(&node).await;
    rig.host.sleep(Duration::from_secs(60)).await;
    drop(node);
    let read = read_all(&rig.try_start().await.unwrap(), &name).await;
    assert!(read.as_ref().is_ok_and(|it| it == &["paid"]), "{read:?}");
}

#[tokio::test(start_paused = true)]
async fn a_slow_listing_holds_up_no_append_but_the_commit_of_a_stray_checkpoint() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    let listings = faults.hold("list");
    faults.divert("runs/", empty_store());
    let name = write_a_record(&node).await;
    for counter in 1..=30 {
        append(&node, &name, counter, "paid").await;
        rig.host.sleep(Duration::from_secs(1)).await;
    }
    drop(listings);
    rig.host.sleep(Duration::from_secs(30)).await;
    drop(node);
    assert_eq!(read_all(&rig.try_start().await.unwrap(), &name).await.unwrap(), ["paid"; 31]);
}

#[tokio::test(start_paused = true)]
async fn a_move_whose_listing_turns_slow_loses_no_stray_checkpoint_and_takes_under_ten_seconds() {
    let rig = without_checkpoints();
    let ((owner, faults), new_owner) = (rig.start_faulty().await, rig.start(1).await.remove(0));
    let name = write_a_record(&owner).await;
    faults.divert("runs/", empty_store());
    let upload = faults.hold("put runs/");
    plan_shard(&new_owner, &name, Plan::Move(new_owner.epoch().unwrap())).await;
    upload.caught(1).await;
    let _listings = faults.hold("list");
    drop(upload);
    append(&new_owner, &name, 1, "held").await;
    assert_eq!(read_all(&new_owner, &name).await.unwrap(), ["paid", "held"]);
}

#[tokio::test(start_paused = true)]
async fn a_closed_shard_waits_for_one_put_and_no_listing() {
    let rig = without_checkpoints();
    let ((owner, faults), new_owner) = (rig.start_faulty().await, rig.start(1).await.remove(0));
    let (name, epoch) = (write_a_record(&owner).await, owner.epoch());
    let upload = hold_last_upload(&owner, &faults, &new_owner, &name).await;
    let _others = (faults.hold("list"), faults.hold("get claims/"));
    let puts = faults.calls("put runs/").len();
    drop(upload);
    soon(append(&new_owner, &name, 1, "held")).await;
    assert!(owns(&new_owner, &name) && owner.epoch() == epoch);
    assert_eq!(faults.calls("put runs/").len(), puts);
    assert_eq!(read_all(&new_owner, &name).await.unwrap(), ["paid", "held"]);
}

#[tokio::test(start_paused = true)]
async fn a_move_whose_last_run_strays_from_its_proved_blank_loses_nothing_though_listings_hang() {
    let rig = without_checkpoints();
    let ((owner, faults), new_owner) = (rig.start_faulty().await, rig.start(1).await.remove(0));
    let name = write_a_record(&owner).await;
    let upload = hold_last_upload(&owner, &faults, &new_owner, &name).await;
    faults.divert("runs/", empty_store());
    let _listings = faults.hold("list");
    drop(upload);
    append(&new_owner, &name, 1, "held").await;
    assert!(owns(&new_owner, &name));
    assert_eq!(read_all(&new_owner, &name).await.unwrap(), ["paid", "held"]);
}

#[tokio::test(start_paused = true)]
async fn a_shard_stays_open_if_the_database_fails_while_its_move_is_prepared() {
    let rig = without_checkpoints();
    let ((owner, faults), new_owner) = (rig.start_faulty().await, rig.start(1).await.remove(0));
    let name = write_a_record(&owner).await;
    let proof = faults.hold("list runs/");
    plan_shard(&new_owner, &name, Plan::Move(new_owner.epoch().unwrap())).await;
    proof.caught(1).await;
    let outage = faults.hold("sql");
    drop(proof);
    rig.host.sleep(Duration::from_millis(500)).await;
    let appended = append(&owner, &name, 1, "open");
    assert!(rig.host.timeout(Duration::from_millis(400), appended).await.is_some());
    drop(outage);
    rig.until("the move", async || owns(&new_owner, &name)).await;
}

#[tokio::test(start_paused = true)]
async fn a_move_waits_with_its_shard_open_and_seals_nobody_while_listings_are_slow() {
    let rig = without_checkpoints();
    let ((owner, faults), new_owner) = (rig.start_faulty().await, rig.start(1).await.remove(0));
    let (name, epoch) = (write_a_record(&owner).await, owner.epoch());
    let listings = faults.hold("list");
    plan_shard(&new_owner, &name, Plan::Move(new_owner.epoch().unwrap())).await;
    for counter in 1..=8 {
        rig.host.sleep(Duration::from_secs(1)).await;
        let appended = append(&new_owner, &name, counter, "paid");
        assert!(rig.host.timeout(Duration::from_secs(1), appended).await.is_some());
    }
    assert!(owns(&owner, &name));
    drop(listings);
    rig.until("the move", async || owns(&new_owner, &name)).await;
    assert_eq!(owner.epoch(), epoch);
    assert_eq!(read_all(&new_owner, &name).await.unwrap(), ["paid"; 9]);
}

#[tokio::test(start_paused = true)]
async fn no_compaction_is_committed_while_the_address_leads_to_two_buckets_at_once() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    let name = write_a_record(&node).await;
    append(&node, &name, 1, "kept").await;
    rig.until_trimmed().await;
    node.call(name.clone(), Op::Trim { before: Seq(1) }).await.unwrap();
    rig.host.sleep(Duration::from_secs(20)).await;

    let other = empty_store();
    faults.divert("runs/", other.clone());
    node.request_purge().await.unwrap();
    rig.host.sleep(Duration::from_secs(60)).await;
    assert_ne!(all_keys(&*other).await.len(), 0);
    assert_eq!(faults.calls("sql commit compaction"), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn no_recovery_is_committed_while_the_address_leads_to_two_buckets_at_once() {
    let rig = without_checkpoints();
    let ((sealer, faults), owner) = (rig.start_faulty().await, rig.start(1).await.remove(0));
    let name = write_a_record(&owner).await;
    faults.divert("runs/", empty_store());
    drop(owner);
    rig.host.sleep(Duration::from_secs(60)).await;
    drop(sealer);
    let read = read_all(&rig.try_start().await.unwrap(), &name).await;
    assert!(read.as_ref().is_ok_and(|it| it == &["paid"]), "{read:?}");
}

#[tokio::test(start_paused = true)]
async fn no_recovery_commits_a_stray_checkpoint_of_the_dead_node_whose_proof_was_late() {
    let (rig, other) = (Rig::new(), empty_store());
    let (owner, faults) = rig.start_faulty().await;
    let _silence = ["list", "sql"].map(|calls| faults.hold(calls));
    faults.divert("runs/", other.clone());
    let name = freshet_rig::name(0);
    create(&owner, &name).await;
    append(&owner, &name, 0, "paid").await;
    rig.host.sleep(Duration::from_secs(10)).await;
    drop(owner);

    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    faults.divert("runs/", other);
    let sealer = rig.try_start_with(faults.clone(), faults).await.unwrap();
    rig.host.sleep(Duration::from_secs(10)).await;
    drop(sealer);
    assert_eq!(read_all(&rig.try_start().await.unwrap(), &name).await.unwrap(), ["paid"]);
}

#[tokio::test(start_paused = true)]
async fn no_sweep_deletes_from_the_bucket_of_another_cluster() {
    let (mut rig, other) = (Rig::new(), Rig::new());
    write_a_record(&other.start(2).await[1]).await;
    // Without its markers, only the bucket's claim shows which cluster it belongs to.
    other.store.delete(&other.keys("marks/").await).await.unwrap();
    let before = all_keys(&*other.store).await;

    rig.config.sweep_every = Duration::from_secs(1);
    let (coordinator, faults) = rig.start_faulty().await;
    faults.swap_store(other.store.clone());
    assert!(is_wrong_bucket(soon(coordinator.stopped()).await));
    assert_eq!(all_keys(&*other.store).await, before);
}

#[tokio::test(start_paused = true)]
async fn a_log_that_ends_before_its_last_heartbeat_is_not_taken_for_whole() {
    let rig = without_checkpoints();
    let ((sealer, faults), owner) = (rig.start_faulty().await, rig.start(1).await.remove(0));
    let old_copy = rig.copy().await.store;
    let (name, epoch) = (write_a_record(&owner).await, owner.epoch().unwrap());
    rig.until("a heartbeat", async || sealer.heartbeats()[&epoch].report.durable.0 >= 2).await;

    faults.swap_store(old_copy);
    drop(owner);
    rig.until("the stop", async || sealer.map().has_stopped(epoch)).await;
    let map = sealer.map();
    assert!(map.stop_reason(map.shard_of(sealer.seed().hash(&name))).is_some());
}

#[tokio::test(start_paused = true)]
async fn no_rebuild_is_written_while_the_address_leads_to_two_buckets_at_once() {
    let rig = without_checkpoints();
    let name = write_a_record(&rig.start(1).await[0]).await;
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    faults.divert("runs/", empty_store());
    let consent = freshet_node::RebuildConsent { replace: true, ..<_>::default() };
    let rebuild = |store| {
        let (host, database, config) = (rig.host.clone(), rig.database.clone(), rig.config.clone());
        freshet_node::rebuild(
            host,
            store,
            Arc::new(|_| unreachable!()),
            database,
            config,
            consent,
            drop,
        )
    };
    let refused = rebuild(faults).await;
    assert!(matches!(refused, Err(freshet_node::RebuildError::Swapped)), "{refused:?}");
    rebuild(Faults::new(rig.store.clone(), rig.database.clone())).await.unwrap();
    assert_eq!(read_all(&rig.try_start().await.unwrap(), &name).await.unwrap(), ["paid"]);
}
