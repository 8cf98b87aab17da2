//! Retention by age, on streams that nobody touches.

use std::time::Duration;

use freshet_core::Seq;
use freshet_core::cluster::Command;
use freshet_core::stream::{Answer, Create, Expiry, Op, Retention, Settings, Start};
use freshet_host::Instant;
use freshet_node::Node;
use freshet_rig::backups::Vault;
use freshet_rig::faults::Faults;
use freshet_rig::rebuild::lose_and_rebuild;
use freshet_rig::{Rig, TTL_LAG, append, name, owns, read_all, stamped};
use futures::future::join_all;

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
        rig.until("a stream object", async || rig.stream_objects().await == 1).await;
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
        rig.until_trimmed().await;
        drop(node);

        let node = rig.try_start().await.unwrap();
        let kept_ms = (end_of_last_record(&rig, &node).await - acknowledged).as_millis();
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
        let _answers = faults.hold_answers("put log/");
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
    assert_eq!(records, ["slow"]);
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
        let _answers = faults.hold_answers("put log/");
        drop(outage);
        rig.host.sleep(Duration::from_millis(10)).await;
        faults.hold("put log/")
    };
    let (answer, _renewal) = tokio::join!(node.call(name(0), stamped(0, "slow")), mend);
    answer.unwrap();
    let six_seconds_later = rig.host.sleep(Duration::from_secs(6));
    drop(node);

    let (node, ()) = tokio::join!(rig.try_start(), six_seconds_later);
    assert_eq!(read_all(&node.unwrap(), &name(0)).await.unwrap(), ["slow"]);
}

/// The store holds what it would if its answers had been quick. The owner dies before its renewal can land.
#[tokio::test(start_paused = true)]
async fn a_record_is_kept_though_the_stores_answer_was_slow_and_no_heartbeat_tells_of_it() {
    for settings in short_lived_settings() {
        let rig = Rig::new();
        let (node, faults) = rig.start_faulty().await;
        node.call(name(0), Op::Create(Create { settings, ..Create::default() })).await.unwrap();
        let _heartbeats = faults.hold("sql heartbeat");
        let answers = faults.hold_answers("put log/");
        let mend = async {
            rig.host.sleep(Duration::from_secs(6)).await;
            drop(answers);
            faults.hold("put log/")
        };
        let (answer, _renewal) = tokio::join!(node.call(name(0), stamped(0, "slow")), mend);
        answer.unwrap();
        let died = rig.host.now();
        drop(node);
        assert_is_renewed(&rig, &rig.try_start().await.unwrap(), died).await;
    }
}

/// Meanwhile the writer fills all the slots that it may.
#[tokio::test(start_paused = true)]
async fn a_busy_writer_goes_on_after_slow_answers_without_the_database() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    create(&node, 3600).await;
    let _heartbeats = faults.hold("sql heartbeat");
    let outage = faults.hold_answers("put log/");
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
async fn writes_with_deadlines_go_on_without_the_database_though_every_put_is_slow() {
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
async fn writes_with_deadlines_go_on_without_the_database_though_each_put_takes_three_seconds() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    create(&node, 3600).await;
    let _heartbeats = faults.hold("sql heartbeat");
    faults.delay_writes(Duration::from_secs(3));
    node.call(name(0), stamped(0, "slow")).await.unwrap();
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
    assert_eq!(read_all(&relay, &name(0)).await.unwrap(), ["late"]);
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

#[tokio::test(start_paused = true)]
async fn a_record_is_kept_however_late_in_a_failover_its_acknowledgement_is_delayed() {
    let kinds = [
        Settings { retention: Retention::from_secs(2).ok(), ..Settings::default() },
        Settings { expiry: Expiry::Idle { seconds: 2 }, ..Settings::default() },
    ];
    for slow in ["put log/", "put runs/", "sql finish", "put marks/"] {
        for settings in kinds.clone() {
            let rig = Rig::new();
            let (owner, owner_faults) = rig.start_faulty().await;
            let (relay, relay_faults) = rig.start_faulty().await;
            let shard = owner.seed().hash(&name(0));
            owner.propose(Command::Pin { shard, node: owner.epoch() }).await.unwrap();
            rig.until("the move", async || owns(&owner, &name(0))).await;
            let create = Op::Create(Create { settings, ..Create::default() });
            relay.call(name(0), create).await.unwrap();
            let answer = owner_faults.hold_answers("put log/");
            let failover = async {
                answer.caught(1).await;
                let _slow = relay_faults.hold(slow);
                drop(owner);
                rig.host.sleep(Duration::from_secs(5)).await;
            };
            tokio::join!(relay.call(name(0), stamped(0, "late")), failover).0.unwrap();
            rig.host.sleep(Duration::from_millis(1900)).await;
            assert_eq!(read_all(&relay, &name(0)).await, Ok(vec!["late".into()]), "{slow}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_recoverys_renewal_puts_no_later_records_timestamp_ahead() {
    for settings in short_lived_settings() {
        let rig = Rig::new();
        let node = rig.start(1).await.remove(0);
        node.call(name(0), Op::Create(Create { settings, ..Create::default() })).await.unwrap();
        append(&node, &name(0), 0, "replayed").await;
        drop(node);
        let node = rig.try_start().await.unwrap();
        append(&node, &name(0), 1, "new").await;
        let read = node.call(name(0), Op::read(Start::At(Seq(1)))).await;
        let Ok(Answer::Read(chunk)) = read else { panic!("{read:?}") };
        assert!(chunk.spans[0].timestamp <= rig.host.wall());
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_write_is_renewed_by_a_rebuild_or_in_a_backup() {
    for (settings, is_restored) in
        short_lived_settings().into_iter().cycle().zip([false, false, true, true])
    {
        let mut rig = Rig::new();
        let (node, faults) = rig.start_faulty().await;
        node.call(name(0), Op::Create(Create { settings, ..Create::default() })).await.unwrap();
        let outage = faults.hold("put log/");
        let mend = async {
            rig.host.sleep(Duration::from_secs(6)).await;
            let _answers = faults.hold_answers("put log/");
            drop(outage);
            rig.host.sleep(Duration::from_millis(10)).await;
            faults.hold("put log/")
        };
        let (answer, _renewal) = tokio::join!(node.call(name(0), stamped(0, "slow")), mend);
        answer.unwrap();
        let died = rig.host.now();
        drop(node);

        if is_restored {
            let vault = Vault::of(&rig);
            let backup = vault.take().await;
            rig = rig.empty_beside();
            vault.restore_into(&backup, &rig).await.unwrap();
        } else {
            lose_and_rebuild(&rig).await;
        }
        assert_is_renewed(&rig, &rig.try_start().await.unwrap(), died).await;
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
            let _answers = faults.hold_answers("put log/");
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

/// Waits until the stream's last record is gone.
async fn end_of_last_record(rig: &Rig, node: &Node) -> Instant {
    let has_record = async || match node.call(name(0), Op::Inspect).await {
        Ok(Answer::Found(info)) => info.first < info.next,
        _ => false,
    };
    rig.until("the record's end", async || !has_record().await).await;
    rig.host.now()
}

/// Asserts that the stream's last record lasts for its 8 s and a sixteenth, from 10 s after its replay. That
/// began after its owner had `died`, and is over once `node` answers.
async fn assert_is_renewed(rig: &Rig, node: &Node, died: Instant) {
    node.call(name(0), Op::Inspect).await.unwrap();
    let served_ms = (rig.host.now() - died).as_millis();
    let kept_ms = (end_of_last_record(rig, node).await - died).as_millis();
    assert!((18_000..served_ms + 18_600).contains(&kept_ms), "it was kept for {kept_ms} ms");
}

#[tokio::test(start_paused = true)]
async fn a_slow_write_is_renewed_by_the_recovery_if_its_renewal_dies_with_the_owner() {
    for (settings, stuck_ms) in short_lived_settings().into_iter().cycle().zip([0, 0, 2000, 2000]) {
        let rig = Rig::new();
        let (node, faults) = rig.start_faulty().await;
        node.call(name(0), Op::Create(Create { settings, ..Create::default() })).await.unwrap();
        // The slow record joins this one's cohort.
        append(&node, &name(0), 0, "quick").await;
        let outage = faults.hold("put log/");
        let mend = async {
            rig.host.sleep(Duration::from_secs(3)).await;
            let _answers = faults.hold_answers("put log/");
            drop(outage);
            rig.host.sleep(Duration::from_millis(10)).await;
            faults.hold("put log/")
        };
        let (answer, _renewal) = tokio::join!(node.call(name(0), stamped(1, "slow")), mend);
        answer.unwrap();
        rig.host.sleep(Duration::from_millis(stuck_ms)).await;
        let died = rig.host.now();
        drop(node);
        assert_is_renewed(&rig, &rig.try_start().await.unwrap(), died).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_write_lasts_its_time_and_no_longer_if_its_shard_is_handed_off_meanwhile() {
    for settings in short_lived_settings() {
        let lag = if settings.retention.is_none() { TTL_LAG } else { Default::default() };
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
        let acknowledged = rig.host.now();
        let kept_ms = (end_of_last_record(&rig, &next).await - acknowledged).as_millis();
        let expected = 8000 + lag.start.as_millis()..8600 + lag.end.as_millis();
        assert!(expected.contains(&kept_ms), "it was kept for {kept_ms} ms");
        assert!(owns(&next, &name(0)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_record_that_is_acknowledged_during_its_owners_recovery_is_renewed_like_any_other() {
    let rig = Rig::new();
    let (owner, owner_faults) = rig.start_faulty().await;
    create(&owner, 8).await;
    rig.until_trimmed().await;

    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    let _unaware =
        (owner_faults.hold("sql"), faults.hold("put seals/"), rig.intercept(&owner, "owner"));
    let batch = owner_faults.hold("put log/");
    let fences = faults.hold("put log/1-");
    let sealed = rig.host.now();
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
    rig.host.sleep(Duration::from_secs(2)).await;
    drop(fences);
    assert_eq!(read_all(&other, &name(0)).await.unwrap(), ["old"]);
    assert_is_renewed(&rig, &other, sealed).await;
}
