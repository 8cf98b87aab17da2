//! Retention by age, on streams that nobody touches.

use std::time::Duration;

use freshet_core::Seq;
use freshet_core::cluster::Command;
use freshet_core::stream::{Answer, Create, Expiry, Op, Retention, Settings};
use freshet_host::Instant;
use freshet_node::Node;
use futures::future::join_all;

use crate::backups::Vault;
use crate::faults::Faults;
use crate::rebuild::lose_and_rebuild;
use crate::rig::{Rig, append, name, owns, read_all, stamped};

async fn create(node: &Node, retention_s: u64) {
    let retention = Retention::from_secs(retention_s).ok();
    let settings = Settings { retention, ..Settings::default() };
    node.call(name(0), Op::Create(Create { settings, ..Create::default() })).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn old_records_leave_the_bucket_untouched_each_time_and_under_any_owner() {
    let mut rig = Rig::new();
    (rig.config.stream_object_bytes, rig.config.reclaim_within) = (0, Duration::from_secs(6));
    let mut node = rig.start(1).await.remove(0);
    create(&node, 30).await;
    for counter in 0..2 {
        append(&node, &name(0), counter, "doomed").await;
        let written = rig.host.now();
        drop(node);
        node = rig.start(1).await.remove(0);
        rig.until("a stream object", async || rig.keys("streams/").await.len() == 1).await;
        rig.until("no stream object", async || rig.keys("streams/").await.is_empty()).await;
        assert!(rig.host.now() - written >= Duration::from_secs(30));
    }
    let verification = rig.verify().await;
    assert_eq!((verification.streams, verification.live_bytes), (1, 0));
}

#[tokio::test(start_paused = true)]
async fn neither_a_listing_nor_a_read_shows_old_records_that_no_compaction_has_found() {
    let mut rig = Rig::new();
    rig.config.idle_after = Duration::from_secs(1);
    let node = &rig.start(1).await[0];
    create(node, 32).await;
    for (counter, body) in (0..).zip(["oldest", "older", "young"]) {
        append(node, &name(0), counter, body).await;
        rig.host.sleep(Duration::from_secs(12)).await;
    }
    assert_eq!(node.list("", None, 1).await.unwrap().streams[0].first, Seq(1));
    rig.host.sleep(Duration::from_secs(12)).await;
    assert_eq!(read_all(node, &name(0)).await.unwrap(), ["young"]);
}

#[tokio::test(start_paused = true)]
async fn a_retention_and_a_ttl_count_from_the_acknowledgement_under_any_owner() {
    let kinds = [
        Settings { retention: Retention::from_secs(5).ok(), ..Settings::default() },
        Settings { expiry: Expiry::Idle { seconds: 5 }, ..Settings::default() },
    ];
    for settings in kinds {
        let rig = Rig::new();
        let (node, faults) = rig.start_faulty().await;
        node.call(name(0), Op::Create(Create { settings, ..Create::default() })).await.unwrap();
        let outage = faults.hold("put log/");
        let mend = async {
            rig.host.sleep(Duration::from_secs(6)).await;
            let meanwhile = node.call(name(0), Op::Inspect);
            rig.host.sleep(Duration::from_millis(100)).await;
            drop(outage);
            meanwhile.await.unwrap();
        };
        tokio::join!(node.call(name(0), stamped(0, "slow")), mend).0.unwrap();
        let acknowledged = rig.host.now();
        rig.host.sleep(Duration::from_millis(100)).await;
        drop(node);

        let node = rig.try_start().await.unwrap();
        let has_record = async || match node.call(name(0), Op::Inspect).await {
            Ok(Answer::Found(info)) => info.first < info.next,
            _ => false,
        };
        rig.until("the record's end", async || !has_record().await).await;
        let kept_ms = (rig.host.now() - acknowledged).as_millis();
        assert!((5000..5500).contains(&kept_ms), "it was kept for {kept_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_record_is_kept_though_its_owner_dies_right_after_acknowledging_it() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    create(&node, 5).await;
    let outage = faults.hold("put log/");
    let mend = async {
        rig.host.sleep(Duration::from_secs(6)).await;
        let _check = faults.hold("get claims/");
        drop(outage);
        rig.host.sleep(Duration::from_millis(10)).await;
        faults.hold("put log/")
    };
    let (answer, _renewal) = tokio::join!(node.call(name(0), stamped(0, "slow")), mend);
    answer.unwrap();
    let acknowledged = rig.host.now();
    drop(node);

    let records = read_all(&rig.try_start().await.unwrap(), &name(0)).await.unwrap();
    assert!(rig.host.now() - acknowledged < Duration::from_secs(5));
    assert_eq!(records, ["slow"], "bug 23");
}

#[tokio::test(start_paused = true)]
async fn a_slow_record_is_kept_though_its_owner_dies_with_no_heartbeat_to_tell_of_it() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    create(&node, 8).await;
    let _heartbeats = faults.hold("sql heartbeat");
    let outage = faults.hold("put log/");
    let mend = async {
        rig.host.sleep(Duration::from_secs(6)).await;
        let _check = faults.hold("get claims/");
        drop(outage);
        rig.host.sleep(Duration::from_millis(10)).await;
        faults.hold("put log/")
    };
    let (answer, _renewal) = tokio::join!(node.call(name(0), stamped(0, "slow")), mend);
    answer.unwrap();
    let six_seconds_later = rig.host.sleep(Duration::from_secs(6));
    drop(node);

    let (node, ()) = tokio::join!(rig.try_start(), six_seconds_later);
    assert_eq!(read_all(&node.unwrap(), &name(0)).await.unwrap(), ["slow"], "bug 23");
}

/// Appends while the database is silent and the `slow` calls take 6 s. The owner dies as it answers, before
/// its renewal can land. Returns the records that are left 6 s later.
async fn records_after_a_slow_confirmation(settings: Settings, slow: &'static str) -> Vec<String> {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    node.call(name(0), Op::Create(Create { settings, ..Create::default() })).await.unwrap();
    let _heartbeats = faults.hold("sql heartbeat");
    let outage = faults.hold(slow);
    let mend = async {
        rig.host.sleep(Duration::from_secs(6)).await;
        faults.delay_writes(Duration::from_millis(50));
        drop(outage);
    };
    tokio::join!(node.call(name(0), stamped(0, "slow")), mend).0.unwrap();
    let six_seconds_later = rig.host.sleep(Duration::from_secs(6));
    drop(node);

    let (node, ()) = tokio::join!(rig.try_start(), six_seconds_later);
    read_all(&node.unwrap(), &name(0)).await.unwrap_or_default()
}

#[tokio::test(start_paused = true)]
async fn a_record_is_kept_though_its_receipt_was_slow_and_no_heartbeat_tells_of_it() {
    for settings in short_lived_settings() {
        for slow in ["put acks/", "get claims/", "get log/"] {
            let records = records_after_a_slow_confirmation(settings.clone(), slow).await;
            assert_eq!(records, ["slow"], "{slow}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_whose_receipt_was_slow_is_not_acknowledged_while_nothing_can_tell_of_that() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    create(&node, 8).await;
    let _heartbeats = faults.hold("sql heartbeat");
    let outage = faults.hold("put acks/");
    let mend = async {
        rig.host.sleep(Duration::from_secs(6)).await;
        drop(outage);
        faults.hold("put log/")
    };
    let (answer, _renewal) = tokio::join!(node.call(name(0), stamped(0, "slow")), mend);
    assert!(answer.is_err(), "{answer:?}");
}

/// Meanwhile the writer fills all the slots that it may.
#[tokio::test(start_paused = true)]
async fn a_busy_writer_goes_on_after_slow_receipts_without_the_database() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    create(&node, 3600).await;
    let _heartbeats = faults.hold("sql heartbeat");
    let outage = faults.hold("put acks/");
    let appends = join_all((0..100).map(async |counter| {
        rig.host.sleep(Duration::from_millis(40) * counter).await;
        node.call(name(0), stamped(counter.into(), "slow")).await.unwrap();
    }));
    let mend = async {
        rig.host.sleep(Duration::from_secs(6)).await;
        drop(outage);
    };
    tokio::join!(appends, mend);
}

#[tokio::test(start_paused = true)]
async fn writes_with_deadlines_go_on_without_the_database_though_every_receipt_is_slow() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    create(&node, 3600).await;
    let _heartbeats = faults.hold("sql heartbeat");
    faults.delay_writes(Duration::from_millis(1200));
    for counter in 0..5 {
        node.call(name(0), stamped(counter, "slow")).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "bug 214")]
async fn writes_with_deadlines_go_on_without_the_database_though_each_put_takes_three_seconds() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    create(&node, 3600).await;
    let _heartbeats = faults.hold("sql heartbeat");
    faults.delay_writes(Duration::from_secs(3));
    let appended = node.call(name(0), stamped(0, "slow")).await;
    assert!(appended.is_ok(), "bug 214: {appended:?}");
}

/// The store holds what it would if the second receipt had been quick.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "bug 23")]
async fn a_record_is_kept_though_two_receipts_in_a_row_were_slow_and_no_heartbeat_tells_of_it() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    create(&node, 4).await;
    let _heartbeats = faults.hold("sql heartbeat");
    let first = faults.hold("put acks/");
    let mend = async {
        rig.host.sleep(Duration::from_secs(2)).await;
        let next_batch = faults.hold("put log/");
        drop(first);
        next_batch.caught(1).await;
        let _second = faults.hold("put acks/");
        drop(next_batch);
        rig.host.sleep(Duration::from_secs(3)).await;
        faults.hold("put log/")
    };
    let (answer, _renewal) = tokio::join!(node.call(name(0), stamped(0, "slow")), mend);
    answer.unwrap();
    let three_seconds_later = rig.host.sleep(Duration::from_secs(3));
    drop(node);

    let (node, ()) = tokio::join!(rig.try_start(), three_seconds_later);
    assert_eq!(read_all(&node.unwrap(), &name(0)).await.unwrap(), ["slow"], "bug 23");
}

#[tokio::test(start_paused = true)]
async fn a_record_is_kept_though_a_failover_has_delayed_its_acknowledgement() {
    let rig = Rig::new();
    let (owner, owner_faults) = rig.start_faulty().await;
    let (relay, relay_faults) = rig.start_faulty().await;
    let shard = owner.seed().hash(&name(0));
    owner.propose(Command::Pin { shard, node: owner.epoch() }).await.unwrap();
    rig.until("the move", async || owns(&owner, &name(0))).await;
    create(&relay, 2).await;
    let answer = owner_faults.hold_answers("put log/");
    let failover = async {
        answer.caught(1).await;
        let _fences = relay_faults.hold("put log/");
        drop(owner);
        rig.host.sleep(Duration::from_secs(3)).await;
    };
    tokio::join!(relay.call(name(0), stamped(0, "late")), failover).0.unwrap();
    assert_eq!(read_all(&relay, &name(0)).await.unwrap(), ["late"], "bug 23");
}

#[tokio::test(start_paused = true)]
async fn a_stream_with_a_ttl_is_kept_though_a_failover_has_delayed_an_acknowledgement() {
    let rig = Rig::new();
    let (owner, owner_faults) = rig.start_faulty().await;
    let (relay, relay_faults) = rig.start_faulty().await;
    let shard = owner.seed().hash(&name(0));
    owner.propose(Command::Pin { shard, node: owner.epoch() }).await.unwrap();
    rig.until("the move", async || owns(&owner, &name(0))).await;
    let settings = Settings { expiry: Expiry::Idle { seconds: 2 }, ..Settings::default() };
    relay.call(name(0), Op::Create(Create { settings, ..Create::default() })).await.unwrap();
    let answer = owner_faults.hold_answers("put log/");
    let failover = async {
        answer.caught(1).await;
        let _fences = relay_faults.hold("put log/");
        drop(owner);
        rig.host.sleep(Duration::from_secs(4)).await;
    };
    tokio::join!(relay.call(name(0), stamped(0, "late")), failover).0.unwrap();
    assert_eq!(read_all(&relay, &name(0)).await.unwrap(), ["late"]);
}

/// The store and the database hold what they would if the owner had acknowledged the record before it died.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "bug 23")]
async fn a_record_is_kept_though_its_owner_died_between_its_receipt_and_its_acknowledgement() {
    let rig = Rig::new();
    let (owner, owner_faults) = rig.start_faulty().await;
    let (relay, relay_faults) = rig.start_faulty().await;
    let shard = owner.seed().hash(&name(0));
    owner.propose(Command::Pin { shard, node: owner.epoch() }).await.unwrap();
    rig.until("the move", async || owns(&owner, &name(0))).await;
    create(&relay, 2).await;
    let answer = owner_faults.hold_answers("put acks/");
    let failover = async {
        answer.caught(1).await;
        let _fences = relay_faults.hold("put log/");
        drop(owner);
        rig.host.sleep(Duration::from_secs(3)).await;
    };
    tokio::join!(relay.call(name(0), stamped(0, "late")), failover).0.unwrap();
    assert_eq!(read_all(&relay, &name(0)).await.unwrap(), ["late"], "bug 23");
}

#[tokio::test(start_paused = true)]
async fn a_slow_write_lasts_its_time_and_no_longer_after_a_rebuild_or_in_a_backup() {
    for (settings, is_restored) in
        short_lived_settings().into_iter().cycle().zip([false, false, true, true])
    {
        let mut rig = Rig::new();
        let (node, faults) = rig.start_faulty().await;
        node.call(name(0), Op::Create(Create { settings, ..Create::default() })).await.unwrap();
        let outage = faults.hold("put log/");
        let mend = async {
            rig.host.sleep(Duration::from_secs(6)).await;
            let _check = faults.hold("get claims/");
            drop(outage);
            rig.host.sleep(Duration::from_millis(10)).await;
            faults.hold("put log/")
        };
        let (answer, _renewal) = tokio::join!(node.call(name(0), stamped(0, "slow")), mend);
        answer.unwrap();
        let acknowledged = rig.host.now();
        drop(node);

        if is_restored {
            let vault = Vault::of(&rig);
            let backup = vault.take().await;
            rig = rig.empty_beside();
            vault.restore_into(&backup, &rig).await.unwrap();
        } else {
            lose_and_rebuild(&rig).await;
        }
        assert_lasts_its_time(&rig, &rig.try_start().await.unwrap(), acknowledged).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_write_is_listed_though_its_renewal_is_not_durable_yet() {
    for settings in short_lived_settings() {
        let rig = Rig::new();
        let (node, faults) = rig.start_faulty().await;
        node.call(name(0), Op::Create(Create { settings, ..Create::default() })).await.unwrap();
        let outage = faults.hold("put log/");
        let mend = async {
            rig.host.sleep(Duration::from_secs(9)).await;
            let _check = faults.hold("get claims/");
            drop(outage);
            rig.host.sleep(Duration::from_millis(10)).await;
            faults.hold("put log/")
        };
        let (answer, renewal) = tokio::join!(node.call(name(0), stamped(0, "slow")), mend);
        answer.unwrap();
        let mend = async {
            rig.host.sleep(Duration::from_secs(1)).await;
            drop(renewal);
        };
        let streams = tokio::join!(node.list("", None, 10), mend).0.unwrap().streams;
        let records = Vec::from_iter(streams.iter().map(|it| it.next - it.first));
        assert_eq!(records, [1]);
    }
}

/// Streams that last for 8 s, by a retention or by a TTL.
fn short_lived_settings() -> [Settings; 2] {
    [
        Settings { retention: Retention::from_secs(8).ok(), ..Settings::default() },
        Settings { expiry: Expiry::Idle { seconds: 8 }, ..Settings::default() },
    ]
}

/// Asserts that the stream's last record, which was acknowledged `then`, goes 8 s and a sixteenth later.
async fn assert_lasts_its_time(rig: &Rig, node: &Node, then: Instant) {
    let has_record = async || match node.call(name(0), Op::Inspect).await {
        Ok(Answer::Found(info)) => info.first < info.next,
        _ => false,
    };
    rig.until("the record's end", async || !has_record().await).await;
    let kept_ms = (rig.host.now() - then).as_millis();
    assert!((8000..8600).contains(&kept_ms), "it was kept for {kept_ms} ms");
}

#[tokio::test(start_paused = true)]
async fn a_slow_write_lasts_its_time_and_no_longer_if_its_renewal_dies_with_the_owner() {
    for (settings, stuck_ms) in short_lived_settings().into_iter().cycle().zip([0, 0, 2000, 2000]) {
        let rig = Rig::new();
        let (node, faults) = rig.start_faulty().await;
        node.call(name(0), Op::Create(Create { settings, ..Create::default() })).await.unwrap();
        // The slow record joins this one's cohort.
        append(&node, &name(0), 0, "quick").await;
        let outage = faults.hold("put log/");
        let mend = async {
            rig.host.sleep(Duration::from_secs(3)).await;
            let _check = faults.hold("get claims/");
            drop(outage);
            rig.host.sleep(Duration::from_millis(10)).await;
            faults.hold("put log/")
        };
        let (answer, _renewal) = tokio::join!(node.call(name(0), stamped(1, "slow")), mend);
        answer.unwrap();
        let acknowledged = rig.host.now();
        rig.host.sleep(Duration::from_millis(stuck_ms)).await;
        drop(node);
        assert_lasts_its_time(&rig, &rig.try_start().await.unwrap(), acknowledged).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_write_lasts_its_time_and_no_longer_if_its_shard_is_handed_off_meanwhile() {
    for settings in short_lived_settings() {
        let rig = Rig::new();
        let (owner, faults) = rig.start_faulty().await;
        let next = rig.start(1).await.remove(0);
        let shard = owner.seed().hash(&name(0));
        owner.propose(Command::Pin { shard, node: owner.epoch() }).await.unwrap();
        rig.until("the move", async || owns(&owner, &name(0))).await;
        owner.call(name(0), Op::Create(Create { settings, ..Create::default() })).await.unwrap();
        rig.until_trimmed().await;
        let outage = faults.hold("put log/");
        let hand_off = async {
            outage.caught(1).await;
            next.propose(Command::Pin { shard, node: next.epoch() }).await.unwrap();
            rig.host.sleep(Duration::from_secs(4)).await;
            drop(outage);
        };
        tokio::join!(owner.call(name(0), stamped(0, "slow")), hand_off).0.unwrap();
        assert_lasts_its_time(&rig, &next, rig.host.now()).await;
        assert!(owns(&next, &name(0)));
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "bug 211")]
async fn a_record_that_is_acknowledged_during_its_owners_recovery_lasts_its_time_and_no_longer() {
    let rig = Rig::new();
    let (owner, owner_faults) = rig.start_faulty().await;
    create(&owner, 4).await;
    rig.until_trimmed().await;

    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    let _unaware =
        (owner_faults.hold("sql"), faults.hold("put seals/"), rig.intercept(&owner, "owner"));
    let batch = owner_faults.hold("put log/");
    let (fences, receipt_fences) = (faults.hold("put log/1-"), faults.hold("put acks/1/"));
    let recovery_begins = async {
        batch.caught(1).await;
        rig.seal(owner.epoch().unwrap()).await;
        let other = rig.try_start_with(faults.clone(), faults.clone()).await.unwrap();
        fences.caught(1).await;
        drop(batch);
        other
    };
    let (appended, other) = tokio::join!(owner.call(name(0), stamped(0, "old")), recovery_begins);
    appended.unwrap();
    drop(owner);
    let expiry = rig.host.sleep(Duration::from_millis(4300));
    rig.host.sleep(Duration::from_secs(2)).await;
    drop((fences, receipt_fences));
    assert_eq!(read_all(&other, &name(0)).await.unwrap(), ["old"]);
    expiry.await;
    assert_eq!(read_all(&other, &name(0)).await.unwrap(), [""; 0], "bug 211");
}
