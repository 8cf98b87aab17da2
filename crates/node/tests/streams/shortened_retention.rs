//! Records leave by their own age, after a retention has been shortened or a failover has renewed an earlier record.

use std::time::Duration;

use freshet_core::Seq;
use freshet_core::stream::fork::Fork;
use freshet_core::stream::{
    Answer, Append, Configure, Create, Expiry, Info, Op, ProducerId, Retention, Settings, Stamp,
};
use freshet_node::Node;
use freshet_rig::{Rig, append, create, name, stamped};
use futures::FutureExt;
use futures::future::join;

const SECOND: Duration = Duration::from_secs(1);

async fn create_with_retention(node: &Node, seconds: u64) {
    let retention = Some(Retention::from_secs(seconds).unwrap());
    let settings = Settings { retention, ..Settings::default() };
    node.call(name(0), Op::Create(Create { settings, ..Create::default() })).await.unwrap();
}

async fn inspect(node: &Node, stream: usize) -> Info {
    match node.call(name(stream), Op::Inspect).await {
        Ok(Answer::Found(info)) => info,
        other => panic!("{other:?}"),
    }
}

async fn configure(node: &Node, stream: usize, change: Configure) {
    let change = Configure { stream: Some(inspect(node, stream).await.id), ..change };
    node.call(name(stream), Op::Configure(change)).await.unwrap();
}

fn retention(seconds: u32) -> Configure {
    Configure { retention: Some(seconds.try_into().ok()), ..Configure::default() }
}

/// There is a record every 20 s, and the new retention may keep one for 15 s longer.
#[tokio::test(start_paused = true)]
async fn records_keep_their_ages_under_a_far_shorter_retention() {
    for checkpoint_every in [SECOND, SECOND * 70, SECOND * 1000] {
        let mut rig = Rig::new();
        (rig.config.checkpoint_every, rig.config.idle_after) = (checkpoint_every, SECOND);
        let node = &rig.start(1).await[0];
        create_with_retention(node, 86_400).await;
        for counter in 0..12 {
            append(node, &name(0), counter, "record").await;
            rig.host.sleep(SECOND * 20).await;
        }
        rig.host.sleep(SECOND * 16).await;
        configure(node, 0, retention(160)).await;
        for first in 5..=12 {
            assert_eq!(inspect(node, 0).await.first, Seq(first), "a record of 176 s is kept");
            rig.host.sleep(SECOND * 3).await;
            assert_eq!(inspect(node, 0).await.first, Seq(first), "a record of 159 s is gone");
            rig.host.sleep(SECOND * 17).await;
        }
    }
}

/// Asserts that the stream's one record lasts for 30 s from now, and for at most the 12 s more that a shortening allows.
async fn assert_lasts_thirty_seconds(rig: &Rig, node: &Node) {
    rig.host.sleep(SECOND * 28).await;
    assert_eq!(inspect(node, 0).await.first, Seq(0), "the record has left early");
    rig.host.sleep(SECOND * 14).await;
    assert_eq!(inspect(node, 0).await.first, Seq(1), "the record is late");
}

#[tokio::test(start_paused = true)]
async fn a_first_retention_counts_from_its_change_however_it_is_corrected() {
    for retentions in [&[3600, 30][..], &[20, 86_400, 30], &[86_400, 3600, 40, 30]] {
        let rig = Rig::new();
        let node = &rig.start(1).await[0];
        create(node, &name(0)).await;
        append(node, &name(0), 0, "old").await;
        rig.host.sleep(SECOND * 100).await;
        for &seconds in retentions {
            configure(node, 0, retention(seconds)).await;
        }
        assert_lasts_thirty_seconds(&rig, node).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_shortened_retention_counts_from_when_a_slow_write_became_durable() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    create_with_retention(&node, 3600).await;
    let outage = faults.hold("put log/");
    let mend = rig.host.sleep(SECOND * 45).map(|()| drop(outage));
    join(node.call(name(0), stamped(0, "slow")), mend).await.0.unwrap_err();
    append(&node, &name(0), 0, "slow").await;
    configure(&node, 0, retention(30)).await;
    assert_lasts_thirty_seconds(&rig, &node).await;
}

/// The record's cohort is what release 0.2.0 leaves if it sets a first retention just before the upgrade, and lengthens it.
#[tokio::test(start_paused = true)]
async fn a_shortened_retention_counts_from_no_earlier_than_the_upgrade_under_any_later_node() {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    create_with_retention(&node, 86_400).await;
    append(&node, &name(0), 0, "old").await;
    rig.host.sleep(SECOND * 200).await;
    // That release notes no time of an upgrade.
    drop(node);
    rig.store.delete(&["clock/upgraded".to_owned()]).await.unwrap();
    let node = rig.start(1).await.remove(0);
    let later = rig.host.sleep(SECOND * 30);
    rig.host.sleep(SECOND).await;
    drop(node);
    let node = &rig.start(1).await[0];
    later.await;
    configure(node, 0, retention(60)).await;
    assert_lasts_thirty_seconds(&rig, node).await;
}

#[tokio::test(start_paused = true)]
async fn inherited_records_are_as_old_as_their_fork_after_a_change_of_settings_and_an_eviction() {
    let mut rig = Rig::new();
    (rig.config.checkpoint_every, rig.config.idle_after) = (SECOND * 2, SECOND);
    let node = &rig.start(1).await[0];
    create_with_retention(node, 64).await;
    append(node, &name(0), 0, "inherited").await;
    node.fork(name(1), Fork::of(name(0))).await.unwrap();
    let due = rig.host.sleep(SECOND * 69);
    rig.host.sleep(SECOND * 30).await;
    let expiry = Some(Expiry::Idle { seconds: 3600 });
    configure(node, 1, Configure { expiry, ..Configure::default() }).await;
    append(node, &name(1), 0, "own").await;
    rig.until("eviction", async || node.gauges().warm_streams == 0).await;
    assert_eq!(inspect(node, 1).await.first, Seq(0));
    due.await;
    assert_eq!(inspect(node, 1).await.first, Seq(1));
}

#[tokio::test(start_paused = true)]
async fn inherited_records_are_as_old_as_their_fork_under_a_shortened_retention() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    create_with_retention(node, 86_400).await;
    append(node, &name(0), 0, "inherited").await;
    rig.host.sleep(SECOND * 100).await;
    node.fork(name(1), Fork::of(name(0))).await.unwrap();
    rig.host.sleep(SECOND * 50).await;
    append(node, &name(1), 0, "own").await;
    configure(node, 1, retention(64)).await;
    rig.host.sleep(SECOND * 13).await;
    assert_eq!(inspect(node, 1).await.first, Seq(0));
    rig.host.sleep(SECOND * 15).await;
    assert_eq!(inspect(node, 1).await.first, Seq(1));
}

fn append_of(producer: Option<&str>, counter: u64) -> Op {
    let Op::Append(append) = stamped(counter, "record") else { unreachable!() };
    let stamp =
        producer.map(|id| Stamp { producer: ProducerId::new(id).unwrap(), epoch: 0, counter });
    Op::Append(Append { stamp, ..append })
}

/// The first record that is left under a retention of 4 s, at 3.5 s and at 5 s after the append that follows a failover.
async fn first_records_after_a_failover(before: Op, after: Op) -> [Seq; 2] {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    create_with_retention(&node, 4).await;
    node.call(name(0), before).await.unwrap();
    drop(node);
    let node = &rig.start(1).await[0];
    node.call(name(0), after).await.unwrap();
    rig.host.sleep(SECOND * 7 / 2).await;
    let early = inspect(node, 0).await.first;
    rig.host.sleep(SECOND * 3 / 2).await;
    [early, inspect(node, 0).await.first]
}

#[tokio::test(start_paused = true)]
async fn a_record_from_just_after_a_failover_does_not_outlast_its_retention() {
    for producer in [Some("one"), None] {
        let firsts = first_records_after_a_failover(append_of(producer, 0), append_of(producer, 1));
        assert_eq!(firsts.await, [Seq(0), Seq(2)]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_second_failover_renews_no_record_that_only_the_first_has_replayed() {
    let mut rig = Rig::new();
    rig.config.checkpoint_every = SECOND * 1000;
    let mut node = rig.start(1).await.remove(0);
    create_with_retention(&node, 16).await;
    let mut due = rig.host.now();
    for counter in 0..2 {
        append(&node, &name(0), counter, "record").await;
        due = rig.host.now() + SECOND * 18;
        rig.host.sleep(SECOND).await;
        drop(node);
        node = rig.start(1).await.remove(0);
        rig.until_replayed(&node).await;
    }
    rig.host.sleep(due - rig.host.now()).await;
    assert_eq!(inspect(&node, 0).await.first, Seq(1));
}

/// The two histories are one until 6 s after the failover. Only then does the first record's producer retry, or not.
#[tokio::test(start_paused = true)]
async fn a_record_waits_behind_a_replayed_one_whose_retry_may_come_but_for_at_most_ten_seconds() {
    for is_retried in [true, false] {
        let rig = Rig::new();
        let node = rig.start(1).await.remove(0);
        create_with_retention(&node, 4).await;
        node.call(name(0), append_of(Some("one"), 0)).await.unwrap();
        drop(node);
        let node = &rig.start(1).await[0];
        node.call(name(0), append_of(None, 0)).await.unwrap();
        let latest_end = rig.host.sleep(SECOND * (4 + 10) + SECOND / 2);
        rig.host.sleep(SECOND * 6).await;
        if is_retried {
            node.call(name(0), append_of(Some("one"), 0)).await.unwrap();
        }
        let Info { first, next, .. } = inspect(node, 0).await;
        assert_eq!(first..next, Seq(0)..Seq(2));
        latest_end.await;
        assert_eq!(inspect(node, 0).await.first, Seq(2), "{is_retried}");
    }
}
