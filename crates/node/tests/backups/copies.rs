//! Copies of the database and of the bucket, beside the running original.

use std::time::Duration;

use freshet_core::cluster::Command;
use freshet_core::codec::Versioned;
use freshet_core::stream::{Answer, Op, Refusal};
use freshet_core::{Generation, LogPosition};
use freshet_meta::{Database, Incarnation, Wanted};
use freshet_node::{Adoption, CopyConsent, Fatal, Mismatch, Node, adopt};
use freshet_rig::backups::Vault;
use freshet_rig::copies::{COPY, Production};
use freshet_rig::faults::Faults;
use freshet_rig::log_stores::ZONES;
use freshet_rig::rebuild::{REPLACE, try_rebuild};
use freshet_rig::wal::{Harm, wal_objects};
use freshet_rig::{Rig, append, create, is_behind, name, name_at, read_all, soon};
use freshet_storage::wal::ProgressReport;
use freshet_storage::{Put, RetryingStore, keys};
use futures::future::join_all;

fn refusal<T>(result: Result<T, Fatal>) -> Mismatch {
    match result.err() {
        Some(Fatal::Mismatch(mismatch)) => mismatch,
        other => panic!("it was not refused: {other:?}"),
    }
}

#[tokio::test(start_paused = true)]
async fn deleting_streams_at_a_drill_leaves_them_in_production() {
    for is_adopted in [true, false] {
        let production = Production::start(3).await;
        let mut drill = production.rig.copy().await;
        if is_adopted {
            drill.config.bucket_name = COPY.to_owned();
            assert!(matches!(refusal(drill.try_start().await), Mismatch::OtherName { .. }));
            drill.adopt_with_database_of(&drill).await.unwrap();
            let epochs = drill.database.metadata_snapshot(&Wanted::Epochs).await.unwrap().epochs;
            assert!(epochs.iter().all(|row| row.is_sealed()));
            assert_ne!(
                drill.pairing().await.peer_secret,
                production.rig.pairing().await.peer_secret
            );
        }
        let node = drill.try_start().await.unwrap();
        let deletions = production.names.iter().map(|name| node.call(name.clone(), Op::Delete));
        assert!(join_all(deletions).await.iter().all(|answer| *answer == Ok(Answer::Deleted)));
        production.assert_unharmed().await;
    }
}

/// The drill holds production's commits, so its writers save progress reports. Tools copy those after
/// the WAL, since they go in the order of the keys.
#[tokio::test(start_paused = true)]
async fn a_drill_serves_a_copy_whose_progress_reports_are_newer_than_its_wal() {
    let production = Rig::new();
    let (node, faults) = production.start_faulty().await;
    create(&node, &name(0)).await;
    let _lock = faults.hold("sql commit");
    append(&node, &name(0), 0, "copied").await;
    let drill = production.copy_elsewhere().await;
    append(&node, &name(0), 1, "too late").await;
    let reports = async || production.keys(keys::PROGRESS).await;
    let bucket = RetryingStore::new(production.store.clone(), production.host.clone());
    let reported = async || ProgressReport::latest(&bucket, node.epoch().unwrap()).await.durable;
    let last = wal_objects(&*production.store).await.into_iter().flat_map(|it| it.batches).max();
    production.until("a report of all three batches", async || Some(reported().await) > last).await;
    for key in reports().await {
        let report = production.store.get(&key, None).await.unwrap();
        drill.store.put(&key, vec![report], Put::Overwrite).await.unwrap();
    }

    refusal(production.adopt_with_database_of(&drill).await);
    assert!(!reports().await.is_empty());
    let refused = refusal(drill.adopt_with_database_of(&drill).await);
    assert!(matches!(refused, Mismatch::IncompleteCopy(_)), "{refused}");
    let consent = CopyConsent { of_running_cluster: true, ..CopyConsent::default() };
    drill.adopt(&drill, Adoption::Copies(consent)).await.unwrap();
    assert_eq!(read_all(&drill.try_start().await.unwrap(), &name(0)).await.unwrap(), ["copied"]);
}

/// The gap is in keys that were made after the last heartbeat. Reports tell of it, or only later objects do.
#[tokio::test(start_paused = true)]
async fn an_incomplete_copy_of_a_crashed_cluster_is_refused_until_it_is_whole() {
    let production = Rig::new();
    let (node, faults) = production.start_faulty().await;
    create(&node, &name(0)).await;
    let _outage = faults.hold("sql");
    let records = Vec::from_iter((0..150).map(|it| it.to_string()));
    for (counter, record) in (0..).zip(&records) {
        append(&node, &name(0), counter, record).await;
    }
    drop(node);
    let objects = wal_objects(&*production.store).await;
    let last = objects.len();
    for (missed, has_reports) in
        [(last - 60..last - 56, true), (100..last - 2, false), (100..last, true)]
    {
        for harm in [Harm::Lost, Harm::Forgotten] {
            let copy = production.copy_elsewhere().await;
            if !has_reports {
                copy.store.delete(&copy.keys(keys::PROGRESS).await).await.unwrap();
            }
            for object in &objects[missed.clone()] {
                object.harm(&*copy.store, harm).await;
            }
            for _ in 0..2 {
                let refused = refusal(copy.adopt_with_database_of(&copy).await);
                assert!(matches!(refused, Mismatch::IncompleteCopy(_)), "{refused}");
            }
            refusal(copy.try_start().await);

            for object in &objects[missed.clone()] {
                object.restore(&*copy.store).await;
            }
            copy.adopt_with_database_of(&copy).await.unwrap();
            assert_eq!(
                read_all(&copy.try_start().await.unwrap(), &name(0)).await.unwrap(),
                records
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_drill_that_has_run_for_long_is_refused_on_the_bucket_of_production() {
    for is_adopted in [true, false] {
        let mut production = Production::start(1).await;
        let mut drill = production.rig.copy().await;
        if is_adopted {
            drill.config.bucket_name = COPY.to_owned();
            drill.adopt_with_database_of(&drill).await.unwrap();
        }
        drop(drill.start(1).await);
        // That is further than a map remembers fingerprints.
        for _ in 0..1100 {
            let command = Command::ChangePlans(Vec::new()).to_bytes();
            drill.database.propose(LogPosition(0), command).await.unwrap();
        }
        // Production has a claim of the same generation as the drill's, and nobody to object.
        production.nodes.clear();
        production.rig.restart_database();
        drop(production.rig.start(1).await);

        let before = production.rig.keys("").await;
        let started = production.rig.start_with_database_of(&drill).await;
        assert!(matches!(refusal(started), Mismatch::WrongBucket(_)));
        assert_eq!(production.rig.keys("").await, before);
        production.nodes = production.rig.start(1).await;
        production.assert_unharmed().await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_node_joins_production_with_a_copy_of_its_bucket() {
    let production = Production::start(1).await;
    let copy = production.rig.copy_elsewhere().await;
    let before = copy.keys("").await;
    let (given, recorded) = (COPY.to_owned(), production.rig.config.bucket_name.clone());
    let started = copy.start_with_database_of(&production.rig).await;
    assert_eq!(refusal(started), Mismatch::OtherName { given, recorded });
    assert_eq!(copy.keys("").await, before);
    production.assert_unharmed().await;
}

#[tokio::test(start_paused = true)]
async fn an_idle_production_keeps_its_bucket_from_a_current_copy_of_its_database() {
    let production = Production::start(5).await;
    let copy = production.rig.copy().await;
    let epochs = Vec::from_iter(production.nodes.iter().map(Node::epoch));
    assert_eq!(refusal(production.rig.start_with_database_of(&copy).await), Mismatch::BucketInUse);
    assert_eq!(Vec::from_iter(production.nodes.iter().map(Node::epoch)), epochs);
    production.assert_unharmed().await;
}

#[tokio::test(start_paused = true)]
async fn with_production_silent_a_current_copy_of_its_database_takes_over_every_record() {
    let mut rig = Rig::new();
    rig.config.checkpoint_every = Duration::from_secs(3600);
    let (original, faults) = rig.start_faulty().await;
    let copy = rig.copy().await;
    create(&original, &name(0)).await;
    append(&original, &name(0), 0, "after the copy").await;
    let silence = faults.hold("get claims/");

    let successor = rig.start_with_database_of(&copy).await.unwrap();
    append(&successor, &name(0), 1, "after the takeover").await;
    drop(silence);
    assert!(is_behind(soon(original.stopped()).await));
    assert!(rig.try_start().await.is_err_and(is_behind));
    let records = read_all(&successor, &name(0)).await.unwrap();
    assert_eq!(records, ["after the copy", "after the takeover"]);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_lost_the_bucket_reports_no_damage_for_what_its_successor_deleted() {
    let mut production = Production::start(1).await;
    production.nodes.clear();
    let (rig, (original, faults)) = (&production.rig, production.rig.start_faulty().await);
    rig.host.sleep(Duration::from_secs(30)).await;
    let (copy, silence) = (rig.copy().await, faults.hold("get claims/"));
    let _successor = rig.start_with_database_of(&copy).await.unwrap();
    rig.store.delete(&rig.keys(keys::RUNS).await).await.unwrap();

    assert_eq!(read_all(&original, &name(0)).await, Err(Refusal::Unavailable));
    drop(silence);
    assert!(is_behind(soon(original.stopped()).await));
}

#[tokio::test(start_paused = true)]
async fn adopt_copy_changes_nothing_unless_it_is_given_two_copies() {
    let production = Production::start(1).await;
    let (original, copy) = (&production.rig, production.rig.copy_elsewhere().await);
    let pairing = original.pairing().await;
    let adopted = copy.adopt_with_database_of(original).await;
    assert!(matches!(refusal(adopted), Mismatch::OriginalDatabase(_)));
    let adopted = original.adopt_with_database_of(&copy).await;
    assert!(matches!(refusal(adopted), Mismatch::SameBucket(_)));
    assert_eq!([original.pairing().await, copy.pairing().await], [pairing.clone(), pairing]);

    copy.adopt_with_database_of(&copy).await.unwrap();
    copy.restart_database();
    let adopted = original.adopt_with_database_of(&copy).await;
    assert!(matches!(refusal(adopted), Mismatch::WrongBucket(_)));
    production.assert_unharmed().await;
}

#[tokio::test(start_paused = true)]
async fn a_restart_of_the_database_costs_one_claim_and_no_node_its_epoch() {
    let production = Production::start(5).await;
    let (rig, epochs) = (&production.rig, Vec::from_iter(production.nodes.iter().map(Node::epoch)));
    rig.restart_database();
    rig.until("a claim", async || rig.pairing().await.claim.generation == Generation(2)).await;

    rig.host.sleep(Duration::from_secs(5)).await;
    assert_eq!(rig.keys(keys::CLAIMS).await.len(), 2);
    assert_eq!(Vec::from_iter(production.nodes.iter().map(Node::epoch)), epochs);
    production.assert_unharmed().await;
}

#[tokio::test(start_paused = true)]
async fn an_idle_relay_has_the_new_claim_before_it_needs_it_for_a_handshake() {
    let Production { mut rig, nodes: _watchers, .. } = Production::start(3).await;
    rig.config.weight = 0;
    let (relay, faults) = rig.start_faulty().await;
    rig.restart_database();
    rig.host.sleep(Duration::from_secs(2)).await;

    let _outage = faults.hold("sql snapshot");
    rig.config.weight = 1;
    let newcomer = rig.start(1).await.remove(0);
    let answer = relay.call(name_at(&newcomer), Op::Inspect).await;
    assert!(matches!(answer, Ok(_) | Err(Refusal::NotFound)), "{answer:?}");
}

#[tokio::test(start_paused = true)]
async fn an_idle_cluster_asks_the_store_for_its_claim_and_the_next_three_times_a_second_and_nothing_else()
 {
    let (rig, mut nodes) = (Rig::new(), Vec::new());
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    for _ in 0..8 {
        nodes.push(rig.try_start_with(faults.clone(), faults.clone()).await.unwrap());
    }
    rig.host.sleep(Duration::from_secs(30)).await;
    let count = || {
        let all = ["get", "put", "list", "delete"].map(|calls| faults.calls(calls).len());
        (faults.calls("get claims/").len(), all.iter().sum::<usize>())
    };
    let before = count();
    rig.host.sleep(Duration::from_secs(20)).await;
    assert_eq!(count(), (before.0 + 120, before.1 + 120));
}

#[tokio::test(start_paused = true)]
async fn a_claim_that_is_torn_or_was_never_recorded_is_skipped() {
    let mut production = Production::start(1).await;
    production.nodes.clear();
    let rig = &production.rig;
    let faults = Faults::new(rig.store.clone(), rig.copy().await.database);
    let crash = faults.hold("sql pair");
    tokio::select! {
        biased;
        _ = rig.try_start_with(faults.clone(), faults.clone()) => panic!("it was recorded"),
        () = crash.caught(1) => {}
    }
    rig.store.put(&keys::claim(Generation(3)), vec!["torn".into()], Put::IfAbsent).await.unwrap();

    production.nodes = rig.start(1).await;
    assert_eq!(rig.pairing().await.claim.generation, Generation(4));
    production.assert_unharmed().await;
}

#[tokio::test(start_paused = true)]
async fn a_slow_node_does_not_outbid_a_later_incarnation_of_its_own_database() {
    let rig = Rig::new();
    drop(rig.start(1).await);
    rig.restart_database();
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    let slowness = faults.hold("get claims/000000000002");
    let overtake = async {
        slowness.caught(1).await;
        rig.restart_database();
        let wake = async {
            rig.until("its claim", async || rig.keys(keys::CLAIMS).await.len() == 2).await;
            drop(slowness);
        };
        tokio::join!(rig.try_start(), wake).0
    };
    let (slow, quick) = tokio::join!(rig.try_start_with(faults.clone(), faults.clone()), overtake);
    assert_eq!((slow.err(), quick.err()), (None, None));
}

/// The owner does not poll for claims, so only its check after saving the marker can stop it.
#[tokio::test(start_paused = true)]
async fn nothing_is_deleted_on_a_marker_that_lands_after_a_copy_has_claimed_the_bucket() {
    let (mut rig, mut watchers) = (Rig::new(), Vec::new());
    rig.config.weight = 0;
    for _ in 0..3 {
        let faults = Faults::new(rig.store.clone(), rig.database.clone());
        watchers.push((rig.try_start_with(faults.clone(), faults.clone()).await.unwrap(), faults));
    }
    rig.config.weight = 1;
    let (owner, faults) = rig.start_faulty().await;
    rig.host.sleep(Duration::from_secs(30)).await;
    let _blind = Vec::from_iter(watchers.iter().map(|(_, faults)| faults.hold("get claims/")));
    let (copy, marker) = (rig.copy().await, faults.hold("put marks/"));
    create(&owner, &name(0)).await;
    append(&owner, &name(0), 0, "precious").await;
    marker.caught(1).await;

    let rival = Faults::new(rig.store.clone(), copy.database.clone());
    let recovery = rival.hold("get log/");
    let successor = rig.try_start_with(rival.clone(), rival).await.unwrap();
    drop(marker);
    assert!(is_behind(soon(owner.stopped()).await));
    drop(recovery);
    assert_eq!(read_all(&successor, &name(0)).await.unwrap(), ["precious"]);
}

#[tokio::test(start_paused = true)]
async fn a_copy_of_the_database_at_another_address_gets_the_bucket_only_by_a_command() {
    let mut rig = Rig::new();
    rig.reach_database_at("production");
    let original = rig.start(1).await.remove(0);
    create(&original, &name(0)).await;
    append(&original, &name(0), 0, "precious").await;
    drop(original);
    let (copy, before) = (rig.copy().await, rig.keys(keys::CLAIMS).await);

    rig.reach_database_at("drill");
    let started = rig.start_with_database_of(&copy).await;
    assert!(matches!(refusal(started), Mismatch::OtherDatabase { .. }));
    assert_eq!(rig.keys(keys::CLAIMS).await, before);

    rig.adopt(&copy, Adoption::Database).await.unwrap();
    assert_eq!(copy.pairing().await.database_addresses, ["drill"]);
    let successor = rig.start_with_database_of(&copy).await.unwrap();
    assert_eq!(read_all(&successor, &name(0)).await.unwrap(), ["precious"]);
}

#[tokio::test(start_paused = true)]
async fn a_restarted_database_needs_no_command_beside_running_nodes_or_at_any_address_in_use() {
    let mut rig = Rig::new();
    rig.reach_database_at("direct");
    let first = rig.start(1).await;
    rig.restart_database();
    rig.reach_database_at("pooler");
    drop((rig.start(1).await, first));

    for address in ["pooler", "direct"] {
        rig.restart_database();
        rig.reach_database_at(address);
        drop(rig.start(1).await);
    }
}

#[tokio::test(start_paused = true)]
async fn adopt_copy_takes_a_restarted_original_only_if_told_to() {
    let mut original = Rig::new();
    original.reach_database_at("production");
    original.start(1).await[0].drain().await;
    original.restart_database();
    let (copy, pairing) = (original.copy_elsewhere().await, original.pairing().await);

    let adopted = copy.adopt(&original, Adoption::Copies(CopyConsent::default())).await;
    assert!(matches!(refusal(adopted), Mismatch::OriginalDatabase(_)));
    assert_eq!(original.pairing().await, pairing);
    copy.adopt(
        &original,
        Adoption::Copies(CopyConsent { same_address: true, ..CopyConsent::default() }),
    )
    .await
    .unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_database_does_not_leave_a_bucket_in_which_an_owner_is_unfenced() {
    let original = Rig::new();
    drop(original.start(1).await);
    original.restart_database();
    let (copy, pairing) = (original.copy_elsewhere().await, original.pairing().await);
    let adoption = Adoption::Copies(CopyConsent { same_address: true, ..CopyConsent::default() });
    assert!(matches!(refusal(copy.adopt(&original, adoption).await), Mismatch::UnfencedOwner(_)));
    assert_eq!(original.pairing().await, pairing);
}

#[tokio::test(start_paused = true)]
async fn no_node_joins_running_ones_with_a_copy_of_their_bucket_that_has_its_name() {
    let production = Production::start(1).await;
    let copy = production.rig.copy().await;
    let started = copy.start_with_database_of(&production.rig).await;
    assert_eq!(refusal(started), Mismatch::NotPeersBucket);
    production.assert_unharmed().await;
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_cluster_must_exist_creates_none() {
    let mut rig = Rig::new();
    rig.config.must_exist = true;
    assert_eq!(refusal(rig.try_start().await), Mismatch::NoCluster);
    assert_eq!(rig.database.identity().await, Ok(None));
}

#[tokio::test(start_paused = true)]
async fn a_copy_of_the_database_at_the_originals_address_does_not_get_the_bucket() {
    let mut rig = Rig::new();
    rig.reach_database_at("localhost");
    drop(rig.start(1).await);
    let started = rig.start_with_database_of(&rig.copy().await).await;
    assert!(started.is_err(), "bug 12: the copy has the bucket");
}

#[tokio::test(start_paused = true)]
async fn a_dump_that_is_restored_at_the_originals_address_gets_the_bucket_by_a_command() {
    let mut rig = Rig::new();
    rig.reach_database_at("localhost");
    drop(rig.start(1).await);
    let (copy, before) = (rig.copy().await, rig.keys(keys::CLAIMS).await);
    assert_eq!(refusal(rig.start_with_database_of(&copy).await), Mismatch::OtherLineage);
    assert_eq!(rig.keys(keys::CLAIMS).await, before);

    rig.adopt(&copy, Adoption::Database).await.unwrap();
    copy.restart_database();
    rig.start_with_database_of(&copy).await.unwrap();
}

/// The original must get its bucket after a power loss, and the clone gives a node the same answers.
#[tokio::test(start_paused = true)]
async fn a_clone_of_the_database_at_its_address_looks_like_the_original() {
    for is_clone in [false, true] {
        let mut rig = Rig::new();
        rig.reach_database_at("localhost");
        let node = rig.start(1).await.remove(0);
        create(&node, &name(0)).await;
        append(&node, &name(0), 0, "kept").await;
        drop(node);
        let clone = rig.copy().await;
        clone.database.set_lineage(rig.database.lineage(None).await.unwrap());
        rig.database.restart_as(Incarnation(rig.host.random() / 2));
        let node = rig.start_with_database_of(if is_clone { &clone } else { &rig }).await.unwrap();
        assert_eq!(read_all(&node, &name(0)).await.unwrap(), ["kept"], "{is_clone}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_cut_from_the_store_gives_no_stale_read_after_another_database_took_over() {
    let mut rig = Rig::new();
    let (old, faults) = rig.start_faulty().await;
    create(&old, &name(0)).await;
    append(&old, &name(0), 0, "old").await;
    let _store_cut = (faults.hold("get"), faults.hold("put"), faults.hold("list"));
    let _peers_cut = rig.intercept(&old, "hidden");
    let copy = rig.copy().await;

    rig.reach_database_at("successor");
    rig.adopt(&copy, Adoption::Database).await.unwrap();
    let new = rig.start_with_database_of(&copy).await.unwrap();
    append(&new, &name(0), 1, "new").await;
    assert_ne!(read_all(&old, &name(0)).await, Ok(vec!["old".to_owned()]), "a stale read");
}

/// A node whose stream has one record, and that reaches only a database of its own from then on.
async fn node_with_own_database(rig: &Rig) -> (Node, impl Sized + use<>) {
    let faults = Faults::new(rig.store.clone(), rig.empty_beside().database);
    let old = rig.try_start_with(faults.clone(), faults.clone()).await.unwrap();
    create(&old, &name(0)).await;
    append(&old, &name(0), 0, "old").await;
    let cuts =
        (["get", "put", "list"].map(|calls| faults.hold(calls)), rig.intercept(&old, "hidden"));
    (old, cuts)
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_cut_from_the_store_answers_no_read_once_a_rebuild_has_written_its_database()
{
    let rig = Rig::new();
    let (old, _cuts) = node_with_own_database(&rig).await;
    let killed = rig.host.timeout(Duration::from_secs(25), try_rebuild(&rig, REPLACE)).await;
    assert!(killed.is_none());
    assert_eq!(refusal(rig.try_start().await), Mismatch::OtherCluster);
    assert_eq!(read_all(&old, &name(0)).await.unwrap(), ["old"]);

    try_rebuild(&rig, REPLACE).await.unwrap();
    assert_eq!(read_all(&old, &name(0)).await, Err(Refusal::Unavailable));
}

#[tokio::test(start_paused = true)]
async fn a_lease_counts_from_when_the_store_was_asked_and_not_from_its_answer() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    create(&node, &name(0)).await;
    rig.host.sleep(Duration::from_secs(30)).await;
    let late = faults.hold_answers("get claims/");
    late.caught(1).await;
    let _cuts = ["get", "put", "list"].map(|calls| faults.hold(calls));
    rig.host.sleep(Duration::from_secs(1)).await;
    drop(late);

    rig.host.sleep(Duration::from_millis(28_500)).await;
    assert_eq!(read_all(&node, &name(0)).await, Ok(Vec::new()));
    rig.host.sleep(Duration::from_secs(1)).await;
    assert_eq!(read_all(&node, &name(0)).await, Err(Refusal::Unavailable));
}

#[tokio::test(start_paused = true)]
async fn an_adopted_database_waits_again_if_the_former_one_has_taken_the_bucket_back() {
    let mut rig = Rig::new();
    let (old, faults) = rig.start_faulty().await;
    create(&old, &name(0)).await;
    let cut = || ["get", "put", "list"].map(|calls| faults.hold(calls));
    let (first_cut, _peers_cut) = (cut(), rig.intercept(&old, "hidden"));
    let copy = rig.copy().await;
    rig.reach_database_at("successor");
    rig.adopt(&copy, Adoption::Database).await.unwrap();
    let _no_markers = faults.hold("put marks/");
    drop(first_cut);
    rig.host.sleep(Duration::from_secs(5)).await;
    let _second_cut = cut();
    assert_eq!(read_all(&old, &name(0)).await, Ok(Vec::new()));

    let new = rig.start_with_database_of(&copy).await.unwrap();
    append(&new, &name(0), 0, "new").await;
    assert_eq!(read_all(&old, &name(0)).await, Err(Refusal::Unavailable));
}

#[tokio::test(start_paused = true)]
async fn an_owner_whose_lease_has_run_out_while_it_was_idle_reads_without_a_write() {
    let (rig, mut nodes) = (Rig::new(), Vec::new());
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    for _ in 0..5 {
        nodes.push(rig.try_start_with(faults.clone(), faults.clone()).await.unwrap());
    }
    rig.host.sleep(Duration::from_secs(60)).await;
    let stream = name_at(&nodes[4]);
    create(&nodes[4], &stream).await;
    rig.host.sleep(Duration::from_secs(120)).await;
    let before = faults.calls("put log/");
    assert_eq!(read_all(&nodes[4], &stream).await, Ok(Vec::new()));
    assert_eq!(faults.calls("put log/"), before);
}

#[tokio::test(start_paused = true)]
async fn no_node_starts_after_a_killed_adopt_copy_until_that_has_been_run_again() {
    for step in ["list progress/", "sql seal"] {
        let production = Production::start(3).await;
        let copy = production.rig.copy_elsewhere().await;
        let faults = Faults::new(copy.store.clone(), copy.database.clone());
        let held = faults.hold(step);
        let (host, opener, config) =
            (copy.host.clone(), copy.log_stores.opener(), copy.config.clone());
        tokio::select! {
            biased;
            done = adopt(host, faults.clone(), opener, faults.clone(), config, Adoption::Copies(CopyConsent::default())) => {
                panic!("it got past {step}: {done:?}")
            }
            () = held.caught(1) => {}
        }
        assert!(matches!(refusal(copy.try_start().await), Mismatch::OtherName { .. }));
        copy.adopt(&copy, Adoption::Copies(CopyConsent::default())).await.unwrap();
        production.assert_served_by(&copy.start(1).await[0]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_store_leads_to_an_empty_bucket_gives_no_stale_read_after_a_rebuild() {
    let rig = Rig::new();
    let faults = Faults::new(rig.store.clone(), rig.empty_beside().database);
    let old = rig.try_start_with(faults.clone(), faults.clone()).await.unwrap();
    create(&old, &name(0)).await;
    append(&old, &name(0), 0, "old").await;
    rig.host.sleep(Duration::from_secs(20)).await;
    let _peers_cut = rig.intercept(&old, "hidden");
    faults.swap_store(rig.empty_beside().store);

    try_rebuild(&rig, REPLACE).await.unwrap();
    append(&rig.try_start().await.unwrap(), &name(0), 1, "new").await;
    let read = rig.host.timeout(Duration::from_secs(20), read_all(&old, &name(0))).await;
    assert_ne!(read, Some(Ok(vec!["old".to_owned()])), "a stale read");
}

#[tokio::test(start_paused = true)]
async fn a_node_outlasts_a_notice_that_takes_the_place_of_every_claim() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    create(&node, &name(0)).await;
    let (proxy, claims) = (rig.empty_beside().store, rig.keys(keys::CLAIMS).await);
    for generation in 0..5 {
        let key = keys::claim(Generation(generation));
        proxy.put(&key, vec!["Back soon".into()], Put::Overwrite).await.unwrap();
    }
    faults.divert(keys::CLAIMS, proxy);
    rig.host.sleep(Duration::from_secs(3)).await;
    faults.divert(keys::CLAIMS, rig.store.clone());
    append(&node, &name(0), 0, "a").await;
    rig.until_trimmed().await;
    assert_eq!(rig.keys(keys::CLAIMS).await, claims);
}

/// A cluster with log buckets and one record, whose node has stopped, and a copy of it under another name.
async fn stopped_with_log_buckets_and_copy() -> (Rig, Rig) {
    let mut rig = Rig::new();
    rig.config.log_stores = ZONES.map(String::from).to_vec();
    let node = rig.start(1).await.remove(0);
    create(&node, &name(0)).await;
    append(&node, &name(0), 0, "kept").await;
    node.drain().await;
    node.leave().await;
    let mut copy = rig.copy().await;
    copy.config.bucket_name = COPY.to_owned();
    (rig, copy)
}

#[tokio::test(start_paused = true)]
async fn a_copy_can_be_backed_up_and_rebuilt_before_its_first_start() {
    for is_rebuilt in [false, true] {
        let (_original, copy) = stopped_with_log_buckets_and_copy().await;
        copy.adopt_with_database_of(&copy).await.unwrap();
        let vault = Vault::of(&copy);
        let (_restored, node) = vault.restore(&vault.take().await).await;
        assert_eq!(read_all(&node, &name(0)).await.unwrap(), ["kept"]);

        if is_rebuilt {
            try_rebuild(&copy, REPLACE).await.unwrap();
        }
        let node = copy.start(1).await.remove(0);
        assert_eq!(read_all(&node, &name(0)).await.unwrap(), ["kept"]);
        assert_eq!(copy.verify().await.problems, [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_that_finds_no_wals_in_the_log_buckets_locks_no_database_out() {
    let (mut original, copy) = stopped_with_log_buckets_and_copy().await;
    original.log_stores = Rig::new().log_stores;
    for rig in [original, copy] {
        let before = rig.keys("").await;
        assert!(try_rebuild(&rig, REPLACE).await.is_err());
        assert_eq!(rig.keys("").await, before);
    }
}

#[tokio::test(start_paused = true)]
async fn adopting_the_database_replaces_a_last_claim_that_is_lost_or_damaged() {
    for is_damaged in [false, true] {
        let mut production = Production::start(2).await;
        production.nodes.clear();
        let rig = &production.rig;
        let key = keys::claim(rig.pairing().await.claim.generation);
        rig.store.delete(std::slice::from_ref(&key)).await.unwrap();
        if is_damaged {
            rig.store.put(&key, vec!["rubbish".into()], Put::IfAbsent).await.unwrap();
        }
        assert!(matches!(refusal(rig.try_start().await), Mismatch::WrongBucket(_)));

        rig.adopt(rig, Adoption::Database).await.expect("bug 832");
        assert!(rig.keys("").await.contains(&key));
        production.nodes = production.rig.start(2).await;
        production.assert_unharmed().await;
    }
}

#[tokio::test(start_paused = true)]
async fn adopting_the_database_puts_no_claim_into_an_empty_bucket_or_a_copy_from_before_that_claim()
{
    let mut production = Production::start(1).await;
    let earlier = production.rig.copy().await;
    production.nodes.clear();
    production.rig.restart_database();
    drop(production.rig.start(1).await);
    for wrong in [earlier, production.rig.empty_beside()] {
        let before = wrong.keys("").await;
        let adopted = wrong.adopt(&production.rig, Adoption::Database).await;
        assert!(matches!(refusal(adopted), Mismatch::WrongBucket(_)));
        assert_eq!(wrong.keys("").await, before);
    }
}
