//! Clocks that are wrong, jump or stand still, on a node, the database's server or the store's.

use std::time::Duration;

use freshet_core::cluster::{Command, TimeSetting};
use freshet_core::codec::Versioned;
use freshet_core::stream::{Create, Expiry, Op, Refusal, Retention, Settings};
use freshet_core::{LogPosition, StreamName};
use freshet_host::Host;
use freshet_meta::Database;
use freshet_node::Node;
use freshet_rig::backups::Vault;
use freshet_rig::clocked_store::{ClockedStore, Skew};
use freshet_rig::clocks::{DAY_MS, Skewed, rig_with_database_clock, rig_with_one_clock};
use freshet_rig::faults::Faults;
use freshet_rig::rebuild::lose_and_rebuild;
use freshet_rig::restored_streams::{restore, select};
use freshet_rig::{Rig, append, create, name, owns, read_all};
use freshet_storage::backup::BackupStore;

const HALF_A_DAY_S: u64 = 43_200;

/// Writes a record to streams of which half have a TTL of half a day, and half such a retention.
async fn write_streams(node: &Node) -> Vec<StreamName> {
    write_streams_lasting(node, HALF_A_DAY_S).await
}

async fn write_streams_lasting(node: &Node, seconds: u64) -> Vec<StreamName> {
    let names: Vec<_> = (0..40).map(name).collect();
    let kinds = [
        Settings { expiry: Expiry::Idle { seconds }, ..Settings::default() },
        Settings { retention: Retention::from_secs(seconds).ok(), ..Settings::default() },
    ];
    for (name, settings) in names.iter().zip(kinds.iter().cycle().cloned()) {
        node.call(name.clone(), Op::Create(Create { settings, ..Create::default() }))
            .await
            .unwrap();
        append(node, name, 0, "precious").await;
    }
    names
}

/// Those of the names from [`write_streams_lasting`] whose streams have a retention, and no TTL.
fn with_retention(names: &[StreamName]) -> Vec<StreamName> {
    names.iter().skip(1).step_by(2).cloned().collect()
}

async fn assert_are_kept(node: &Node, names: &[StreamName]) {
    for name in names {
        assert_eq!(read_all(node, name).await, Ok(vec!["precious".to_owned()]), "{name}");
    }
}

/// Whether the node's time of day is within a second of `skew` milliseconds ahead of the truth.
fn is_ahead_by(rig: &Rig, node: &Node, skew: i64) -> bool {
    node.host().wall().0.abs_diff(rig.host.machine_wall().0.strict_add_signed(skew)) < 1000
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_clock_is_ahead_expires_nothing_early() {
    let mut rig = Rig::new();
    let sound = rig.start(1).await.remove(0);
    let names = write_streams(&sound).await;
    let fast = Skewed::by(DAY_MS, &rig).start(&mut rig).await;
    assert!(names.iter().any(|name| owns(&fast, name)));
    assert_are_kept(&sound, &names).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_clock_is_behind_sets_no_early_deadlines() {
    let mut rig = Rig::new();
    let slow = Skewed::by(-DAY_MS, &rig).start(&mut rig).await;
    let names = write_streams(&slow).await;
    drop(slow);
    assert_are_kept(&rig.start(1).await[0], &names).await;
}

#[tokio::test(start_paused = true)]
async fn a_jump_of_a_nodes_own_clock_expires_nothing() {
    let mut rig = Rig::new();
    let machine = Skewed::by(0, &rig);
    let node = machine.start(&mut rig).await;
    let names = write_streams(&node).await;
    machine.wall.set(DAY_MS);
    rig.host.sleep(Duration::from_secs(10)).await;
    assert_are_kept(&node, &names).await;
}

#[tokio::test(start_paused = true)]
async fn a_jump_of_the_databases_clock_expires_nothing_even_on_a_node_that_starts_afterwards() {
    let (mut rig, database_clock) = rig_with_database_clock();
    let first = Skewed::by(0, &rig).start(&mut rig).await;
    let names = write_streams(&first).await;
    database_clock.set(DAY_MS);
    rig.host.sleep(Duration::from_secs(10)).await;
    assert_are_kept(&first, &names).await;

    let second = Skewed::by(0, &rig).start(&mut rig).await;
    drop(first);
    assert_are_kept(&second, &names).await;
}

#[tokio::test(start_paused = true)]
async fn a_jump_that_the_node_the_database_and_the_store_all_make_is_followed() {
    let (mut rig, database_clock) = rig_with_database_clock();
    let store = ClockedStore::install(&mut rig);
    let machine = Skewed::by(0, &rig);
    let node = machine.start(&mut rig).await;
    database_clock.set(DAY_MS);
    rig.host.sleep(Duration::from_secs(10)).await;
    machine.wall.set(DAY_MS);
    store.skew.set(DAY_MS);
    rig.until("the new time", async || is_ahead_by(&rig, &node, DAY_MS)).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_that_was_frozen_with_its_clocks_has_the_right_time_when_it_joins_again() {
    let mut rig = Rig::new();
    // Alone, it would see the same if the database's clock and the store's had jumped ahead.
    let peer = Skewed::by(0, &rig).start(&mut rig).await;
    let machine = Skewed::by(0, &rig);
    let node = machine.start(&mut rig).await;
    let frozen = node.epoch();
    machine.lose_a_day();
    rig.seal(frozen.unwrap()).await;
    rig.until("a new epoch", async || node.epoch() > frozen).await;
    assert!(is_ahead_by(&rig, &node, 0) && is_ahead_by(&rig, &peer, 0));
}

#[tokio::test(start_paused = true)]
async fn a_lone_node_that_was_frozen_with_its_clocks_expires_nothing_and_follows_the_correction() {
    let mut rig = Rig::new();
    let machine = Skewed::by(0, &rig);
    let node = machine.start(&mut rig).await;
    let names = write_streams(&node).await;
    let frozen = node.epoch();
    machine.lose_a_day();
    rig.seal(frozen.unwrap()).await;
    rig.until("a new epoch", async || node.epoch() > frozen).await;
    assert_are_kept(&node, &names).await;
    machine.wall.set(0);
    rig.until("the right time", async || is_ahead_by(&rig, &node, 0)).await;
    assert_are_kept(&node, &names).await;
}

/// Writes streams, and starts a node on `rig` after the database's clock has jumped while none ran.
async fn restart_after_jump(
    rig: &mut Rig,
    database_clock: &Skew,
    by: i64,
) -> (Node, Vec<StreamName>) {
    let names = write_streams(&Skewed::by(0, rig).start(rig).await).await;
    database_clock.set(by);
    (Skewed::by(0, rig).start(rig).await, names)
}

#[tokio::test(start_paused = true)]
async fn a_jump_of_the_databases_clock_expires_nothing_though_no_node_was_running() {
    for jump in [DAY_MS, -DAY_MS] {
        let (mut rig, database_clock) = rig_with_database_clock();
        let (node, names) = restart_after_jump(&mut rig, &database_clock, jump).await;
        assert!(is_ahead_by(&rig, &node, 0));
        assert_are_kept(&node, &names).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_jump_of_the_databases_clock_expires_nothing_even_on_a_store_without_a_clock() {
    let (mut rig, database_clock) = rig_with_database_clock();
    // Like a directory, this store tells no time.
    rig.store = Faults::new(rig.store.clone(), rig.database.clone());
    let (node, names) = restart_after_jump(&mut rig, &database_clock, DAY_MS).await;
    let read = read_all(&node, &names[0]).await;
    assert!(read.is_ok(), "bug 1: {read:?}");
}

#[tokio::test(start_paused = true)]
async fn nodes_that_all_join_again_keep_the_time_that_they_had_before_the_databases_jump() {
    for jump in [DAY_MS, -DAY_MS] {
        let (mut rig, database_clock) = rig_with_database_clock();
        let first = Skewed::by(0, &rig).start(&mut rig).await;
        let nodes = [first, Skewed::by(0, &rig).start(&mut rig).await];
        let names = write_streams(&nodes[0]).await;
        database_clock.set(jump);
        rig.host.sleep(Duration::from_secs(10)).await;

        let epochs = nodes.each_ref().map(Node::epoch);
        for epoch in epochs {
            rig.seal(epoch.unwrap()).await;
        }
        let have_joined = async || nodes.iter().all(|node| node.epoch() > epochs[1]);
        rig.until("new epochs", have_joined).await;
        assert!(nodes.iter().all(|node| is_ahead_by(&rig, node, 0)));
        assert_are_kept(&nodes[0], &names).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_took_a_wrong_time_from_the_database_follows_its_correction() {
    let (mut rig, database_clock) = rig_with_database_clock();
    rig.store = Faults::new(rig.store.clone(), rig.database.clone());
    database_clock.set(-DAY_MS);
    let node = Skewed::by(0, &rig).start(&mut rig).await;
    assert!(is_ahead_by(&rig, &node, -DAY_MS));
    database_clock.set(0);
    rig.until("the right time", async || is_ahead_by(&rig, &node, 0)).await;
}

#[tokio::test(start_paused = true)]
async fn no_jump_of_the_databases_clock_has_a_node_sealed() {
    let (rig, database_clock) = rig_with_database_clock();
    let nodes = rig.start(3).await;
    let epochs = || Vec::from_iter(nodes.iter().map(Node::epoch));
    let before = epochs();
    // It matters whose heartbeat comes first after a jump, so there are many.
    for skew in [DAY_MS, 0, -DAY_MS, 0, 3000, 0].repeat(5) {
        database_clock.set(skew);
        rig.host.sleep(Duration::from_millis(5030)).await;
        assert_eq!(epochs(), before, "after a jump to {skew} ms");
    }
}

/// Moves the database's clock by `step` milliseconds in each of 30 seconds, so that it never jumps.
async fn drift(rig: &Rig, database_clock: &Skew, step: i64) {
    for second in 1..=30 {
        database_clock.set(second * step);
        rig.host.sleep(Duration::from_secs(1)).await;
    }
}

/// How many milliseconds the node's time of day is ahead of the truth.
fn lead(rig: &Rig, node: &Node) -> i64 {
    node.host().wall().0 as i64 - rig.host.machine_wall().0 as i64
}

#[tokio::test(start_paused = true)]
async fn a_drift_of_the_databases_clock_takes_no_node_beyond_the_tolerance() {
    for step in [-800, 800] {
        let (mut rig, database_clock) = rig_with_database_clock();
        ClockedStore::install(&mut rig);
        let first = Skewed::by(0, &rig).start(&mut rig).await;
        drift(&rig, &database_clock, step).await;
        let second = Skewed::by(0, &rig).start(&mut rig).await;
        for node in [&first, &second] {
            assert!(lead(&rig, node).abs() <= 5100, "{} ms", lead(&rig, node));
        }
        database_clock.set(0);
        rig.until("the right time", async || is_ahead_by(&rig, &first, 0)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_corrected_drift_steps_no_time_forward_on_a_store_without_a_clock() {
    let (mut rig, database_clock) = rig_with_database_clock();
    rig.store = Faults::new(rig.store.clone(), rig.database.clone());
    let node = Skewed::by(0, &rig).start(&mut rig).await;
    drift(&rig, &database_clock, -800).await;
    let before = lead(&rig, &node);
    database_clock.set(0);
    rig.host.sleep(Duration::from_secs(10)).await;
    assert!(lead(&rig, &node) < before + 1000);
}

#[tokio::test(start_paused = true)]
async fn a_slow_answer_of_the_store_confirms_no_wrong_clock() {
    let (mut rig, _) = rig_with_database_clock();
    let store = ClockedStore::install(&mut rig);
    *store.heads_resume_at.lock() = rig.host.now() + Duration::from_secs(15);
    let node = Skewed::by(-20_000, &rig).start(&mut rig).await;
    assert!(is_ahead_by(&rig, &node, 0));
}

#[tokio::test(start_paused = true)]
async fn a_node_and_a_store_that_are_ahead_together_do_not_outvote_the_database() {
    // Only a node that was killed leaves a heartbeat.
    for is_killed in [true, false] {
        let (mut rig, _) = rig_with_database_clock();
        let store = ClockedStore::install(&mut rig);
        let node = Skewed::by(0, &rig).start(&mut rig).await;
        let names = write_streams(&node).await;
        if !is_killed {
            node.leave().await;
        }
        drop(node);
        store.skew.set(DAY_MS);
        assert_are_kept(&Skewed::by(DAY_MS, &rig).start(&mut rig).await, &names).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_cluster_does_not_take_the_time_of_a_database_that_is_behind() {
    let (mut rig, database_clock) = rig_with_database_clock();
    database_clock.set(-DAY_MS);
    let node = Skewed::by(0, &rig).start(&mut rig).await;
    assert!(is_ahead_by(&rig, &node, 0));
}

#[tokio::test(start_paused = true)]
async fn a_new_cluster_does_not_take_the_time_of_a_store_that_is_behind() {
    let (mut rig, _) = rig_with_database_clock();
    ClockedStore::install(&mut rig).skew.set(-DAY_MS);
    let node = Skewed::by(0, &rig).start(&mut rig).await;
    assert!(is_ahead_by(&rig, &node, 0));
}

#[tokio::test(start_paused = true)]
async fn a_new_cluster_in_a_directory_does_not_take_the_time_of_a_node_that_is_behind() {
    let (mut rig, _) = rig_with_one_clock();
    let node = Skewed::by(-DAY_MS, &rig).start(&mut rig).await;
    assert!(is_ahead_by(&rig, &node, 0));
}

#[tokio::test(start_paused = true)]
async fn a_step_ages_nothing_that_was_written_by_an_owner_that_died_without_making_it() {
    let (mut rig, machine) = rig_with_one_clock();
    rig.host = Host::new(machine.clone());
    let (owner, faults) = rig.start_faulty().await;
    let weight = std::mem::take(&mut rig.config.weight);
    let relay = machine.start(&mut rig).await;
    let _reading = faults.hold("put clock/");
    machine.wall.set(3_600_000);
    rig.host.sleep(Duration::from_secs(60)).await;
    let names = write_streams_lasting(&relay, 30).await;
    drop(owner);
    rig.config.weight = weight;
    assert_are_kept(&machine.start(&mut rig).await, &names).await;
}

#[tokio::test(start_paused = true)]
async fn a_jump_of_a_machine_with_both_a_node_and_the_database_expires_nothing() {
    let (mut rig, database_clock) = rig_with_database_clock();
    ClockedStore::install(&mut rig);
    let machine = Skewed::by(0, &rig);
    let node = machine.start(&mut rig).await;
    let names = write_streams(&node).await;
    machine.wall.set(DAY_MS);
    database_clock.set(DAY_MS);
    rig.host.sleep(Duration::from_secs(10)).await;
    assert_are_kept(&node, &names).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_that_starts_with_the_same_wrong_time_as_the_database_expires_nothing() {
    let (mut rig, database_clock) = rig_with_database_clock();
    ClockedStore::install(&mut rig);
    let names = write_streams(&Skewed::by(0, &rig).start(&mut rig).await).await;
    database_clock.set(DAY_MS);
    let node = Skewed::by(DAY_MS, &rig).start(&mut rig).await;
    let read = read_all(&node, &names[0]).await;
    assert!(read.is_ok(), "bug 1: {read:?}");
}

#[tokio::test(start_paused = true)]
async fn the_correction_of_a_time_that_was_behind_expires_nothing() {
    let (mut rig, database_clock) = rig_with_database_clock();
    Skewed::by(0, &rig).start(&mut rig).await.leave().await;
    database_clock.set(-DAY_MS);
    let node = Skewed::by(0, &rig).start(&mut rig).await;
    let names = write_streams(&node).await;
    database_clock.set(0);
    rig.host.sleep(Duration::from_secs(10)).await;
    let read = read_all(&node, &names[0]).await;
    assert!(read.is_ok(), "bug 1: {read:?}");
}

#[tokio::test(start_paused = true)]
async fn a_node_takes_no_time_from_a_database_that_went_back_even_after_joining_again() {
    let (mut rig, database_clock) = rig_with_database_clock();
    ClockedStore::install(&mut rig);
    Skewed::by(0, &rig).start(&mut rig).await.leave().await;
    database_clock.set(-DAY_MS);
    let node = Skewed::by(0, &rig).start(&mut rig).await;
    let sealed = node.epoch();
    rig.seal(sealed.unwrap()).await;
    rig.until("a new epoch", async || node.epoch() > sealed).await;
    assert!(is_ahead_by(&rig, &node, 0));

    database_clock.set(0);
    rig.host.sleep(Duration::from_secs(10)).await;
    let names = write_streams(&node).await;
    node.leave().await;
    assert_are_kept(&Skewed::by(0, &rig).start(&mut rig).await, &names).await;
}

#[tokio::test(start_paused = true)]
async fn a_store_that_is_far_behind_vetoes_no_correction_of_the_other_clocks() {
    let (mut rig, database_clock) = rig_with_database_clock();
    ClockedStore::install(&mut rig).skew.set(-DAY_MS);
    database_clock.set(-40_000);
    let machine = Skewed::by(-40_000, &rig);
    let first = machine.start(&mut rig).await;
    database_clock.set(0);
    machine.wall.set(0);
    rig.host.sleep(Duration::from_secs(10)).await;

    let names = write_streams_lasting(&first, 30).await;
    let second = Skewed::by(0, &rig).start(&mut rig).await;
    first.leave().await;
    let read = read_all(&second, &names[0]).await;
    assert!(read.is_ok(), "bug 1: {read:?}");
}

#[tokio::test(start_paused = true)]
async fn a_drift_of_the_databases_clock_between_rolling_restarts_expires_nothing() {
    let (mut rig, database_clock) = rig_with_database_clock();
    ClockedStore::install(&mut rig);
    let mut node = Skewed::by(0, &rig).start(&mut rig).await;
    for restart in 1..=9 {
        database_clock.set(restart * -4000);
        rig.host.sleep(Duration::from_secs(2)).await;
        let successor = Skewed::by(0, &rig).start(&mut rig).await;
        std::mem::replace(&mut node, successor).leave().await;
    }
    let names = write_streams_lasting(&node, 30).await;
    database_clock.set(0);
    rig.host.sleep(Duration::from_secs(3)).await;
    let read = read_all(&node, &names[0]).await;
    assert!(read.is_ok(), "bug 1: {read:?}");
}

async fn assert_have_expired(node: &Node, names: &[StreamName]) {
    for name in names {
        assert_eq!(read_all(node, name).await.unwrap_or_default(), [""; 0], "{name}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_jump_of_every_clock_under_running_nodes_shortens_no_ttl_or_retention_under_any_owner() {
    let (mut rig, machine) = rig_with_one_clock();
    let nodes = [machine.start(&mut rig).await, machine.start(&mut rig).await];
    let names = write_streams(&nodes[0]).await;
    // The jump, its correction, and another.
    for skew in [DAY_MS, 0, 3 * DAY_MS] {
        machine.wall.set(skew);
        let have_stepped = async || {
            assert_are_kept(&nodes[1], &names).await;
            nodes.iter().all(|node| is_ahead_by(&rig, node, skew))
        };
        rig.until("the step", have_stepped).await;
        assert_are_kept(&nodes[0], &names).await;
    }
    drop(nodes);
    assert_are_kept(&machine.start(&mut rig).await, &names).await;
}

#[tokio::test(start_paused = true)]
async fn streams_from_before_and_after_a_step_still_expire() {
    for is_from_before in [true, false] {
        let (mut rig, machine) = rig_with_one_clock();
        let node = machine.start(&mut rig).await;
        if !is_from_before {
            machine.wall.set(DAY_MS);
            rig.host.sleep(Duration::from_secs(15)).await;
        }
        let names = write_streams_lasting(&node, 32).await;
        machine.wall.set(DAY_MS);
        rig.host.sleep(Duration::from_secs(if is_from_before { 48 } else { 35 })).await;
        assert_have_expired(&node, &names).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_machine_that_starts_with_its_clock_far_behind_loses_nothing_by_the_correction() {
    let (mut rig, machine) = rig_with_one_clock();
    let first = machine.start(&mut rig).await;
    rig.host.sleep(Duration::from_secs(1)).await;
    first.leave().await;
    machine.wall.set(-1000 * DAY_MS);
    let node = machine.start(&mut rig).await;
    let names = write_streams(&node).await;
    machine.wall.set(0);
    rig.until("the right time", async || is_ahead_by(&rig, &node, 0)).await;
    assert_are_kept(&node, &names).await;
}

#[tokio::test(start_paused = true)]
async fn a_correction_during_a_stop_is_not_taken_for_time_that_has_passed() {
    let (mut rig, database_clock) = rig_with_database_clock();
    database_clock.set(-DAY_MS);
    let behind = Skewed::by(-DAY_MS, &rig).start(&mut rig).await;
    let names = write_streams(&behind).await;
    behind.leave().await;
    database_clock.set(0);
    let node = Skewed::by(0, &rig).start(&mut rig).await;
    assert!(is_ahead_by(&rig, &node, 0));
    assert_are_kept(&node, &names).await;
}

#[tokio::test(start_paused = true)]
async fn a_stop_counts_towards_retentions_and_gives_ttls_one_grace_even_if_the_next_nodes_clock_is_far_off()
 {
    for skew in [0, DAY_MS, -DAY_MS] {
        let mut rig = Rig::new();
        let first = Skewed::by(0, &rig).start(&mut rig).await;
        let names = write_streams_lasting(&first, 32).await;
        first.drain().await;
        first.leave().await;
        rig.host.sleep(Duration::from_secs(35)).await;
        let next = Skewed::by(skew, &rig).start(&mut rig).await;
        assert_have_expired(&next, &with_retention(&names)).await;
        rig.host.sleep(Duration::from_secs(35)).await;
        assert_have_expired(&next, &names).await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_two_clocks_that_jump_ahead_during_a_stop_expire_a_stream_with_a_fixed_expiry() {
    for [own, database, stores] in [[DAY_MS, DAY_MS, 0], [DAY_MS, 0, DAY_MS], [0, DAY_MS, DAY_MS]] {
        let (mut rig, database_clock) = rig_with_database_clock();
        let store = ClockedStore::install(&mut rig);
        let first = Skewed::by(0, &rig).start(&mut rig).await;
        let expiry = Expiry::At(rig.host.machine_wall() + Duration::from_secs(HALF_A_DAY_S));
        let settings = Settings { expiry, ..Settings::default() };
        first.call(name(0), Op::Create(Create { settings, ..Create::default() })).await.unwrap();
        first.leave().await;
        database_clock.set(database);
        store.skew.set(stores);
        let node = Skewed::by(own, &rig).start(&mut rig).await;
        rig.host.sleep(Duration::from_secs(10)).await;
        assert!(read_all(&node, &name(0)).await.is_ok(), "{own} {database} {stores}");
    }
}

#[tokio::test(start_paused = true)]
async fn what_a_step_has_skipped_ages_nothing_after_a_rebuild() {
    let (mut rig, machine) = rig_with_one_clock();
    let node = machine.start(&mut rig).await;
    let names = write_streams(&node).await;
    machine.wall.set(DAY_MS);
    rig.until("the step", async || is_ahead_by(&rig, &node, DAY_MS)).await;
    drop(node);
    lose_and_rebuild(&rig).await;
    assert_are_kept(&machine.start(&mut rig).await, &names).await;
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_on_a_database_whose_clock_is_ahead_expires_nothing() {
    let (mut rig, database_clock) = rig_with_database_clock();
    let node = Skewed::by(0, &rig).start(&mut rig).await;
    let names = write_streams(&node).await;
    rig.until_trimmed().await;
    drop(node);
    database_clock.set(DAY_MS);
    lose_and_rebuild(&rig).await;
    assert_are_kept(&Skewed::by(DAY_MS, &rig).start(&mut rig).await, &names).await;
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_with_right_clocks_expires_nothing_that_was_written_after_a_step_back() {
    let (mut rig, database_clock) = rig_with_database_clock();
    let first = Skewed::by(0, &rig).start(&mut rig).await;
    create(&first, &name(40)).await;
    rig.until_trimmed().await;
    first.leave().await;
    database_clock.set(-DAY_MS);
    let node = Skewed::by(-DAY_MS, &rig).start(&mut rig).await;
    assert!(is_ahead_by(&rig, &node, -DAY_MS));
    let names = write_streams(&node).await;
    drop(node);
    database_clock.set(0);
    lose_and_rebuild(&rig).await;
    assert_are_kept(&Skewed::by(0, &rig).start(&mut rig).await, &names).await;
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_before_any_checkpoint_believes_no_database_that_is_ahead() {
    let (mut rig, database_clock) = rig_with_database_clock();
    rig.config.checkpoint_every = Duration::from_secs(3600);
    let names = write_streams(&Skewed::by(0, &rig).start(&mut rig).await).await;
    database_clock.set(DAY_MS);
    lose_and_rebuild(&rig).await;
    assert_are_kept(&Skewed::by(DAY_MS, &rig).start(&mut rig).await, &names).await;
}

#[tokio::test(start_paused = true)]
async fn the_first_start_after_a_release_that_left_no_time_believes_no_database_that_is_ahead() {
    let (mut rig, database_clock) = rig_with_database_clock();
    rig.store = Faults::new(rig.store.clone(), rig.database.clone());
    let node = Skewed::by(0, &rig).start(&mut rig).await;
    let names = write_streams(&node).await;
    node.leave().await;
    drop(node);
    let forget = Command::SetTime {
        node: None,
        setting: TimeSetting { version: 1, ..TimeSetting::default() },
    };
    rig.database.propose(LogPosition(0), forget.to_bytes()).await.unwrap();

    database_clock.set(DAY_MS);
    let node = Skewed::by(0, &rig).start(&mut rig).await;
    assert_are_kept(&node, &names).await;
}

#[tokio::test(start_paused = true)]
async fn small_gains_of_clocks_during_stops_do_not_add_up() {
    for (gain, behind) in [(4000, 0), (900, 0), (4000, -DAY_MS)] {
        let (mut rig, database_clock) = rig_with_database_clock();
        database_clock.set(behind);
        let mut node = Skewed::by(behind, &rig).start(&mut rig).await;
        let began = lead(&rig, &node);
        for restart in 1..=12 {
            node.leave().await;
            drop(node);
            database_clock.set(behind + restart * gain);
            node = Skewed::by(behind + restart * gain, &rig).start(&mut rig).await;
            let skipped = node.map().time.skipped.total.as_millis() as i64;
            let gained = lead(&rig, &node) - began - skipped;
            // The store's clock shows whole seconds.
            assert!(gained <= 6000, "{gained} ms after {restart} gains of {gain} ms");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_joins_before_the_others_notice_a_jump_of_every_clock_knows_what_it_skipped() {
    for pause_ms in [0, 250, 500, 750] {
        let (mut rig, machine) = rig_with_one_clock();
        let first = machine.start(&mut rig).await;
        let names = write_streams(&first).await;
        rig.host.sleep(Duration::from_millis(pause_ms)).await;
        machine.wall.set(DAY_MS);
        rig.host = Host::new(machine.clone());
        let second = rig.try_start().await.unwrap();
        first.leave().await;
        assert_are_kept(&second, &names).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_time_of_a_revocation_is_not_behind_while_any_clock_is_right() {
    let slow = -20_000;
    for [own, database, stores] in [[slow, 0, slow], [0, slow, slow], [slow, slow, 0]] {
        let (mut rig, database_clock) = rig_with_database_clock();
        let store = ClockedStore::install(&mut rig);
        Skewed::by(0, &rig).start(&mut rig).await.leave().await;
        rig.host.sleep(Duration::from_secs(25)).await;
        database_clock.set(database);
        store.skew.set(stores);
        let node = Skewed::by(own, &rig).start(&mut rig).await;
        assert!(lead(&rig, &node) < -15_000);
        // Well within a second, since the database's clock is read to a millisecond.
        rig.host.sleep(Duration::from_millis(1500 - rig.host.machine_wall().0 % 1000)).await;
        let issued_at = rig.host.machine_wall().0 / 1000;
        assert_eq!(node.latest_time().await.0 / 1000, issued_at, "{own} {database} {stores}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_knows_of_a_step_whose_author_died_before_copying_it_to_the_bucket() {
    let (mut rig, machine) = rig_with_one_clock();
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    rig.store = faults.clone();
    let author = machine.start(&mut rig).await;
    let names = write_streams(&author).await;
    let copy = faults.hold("put clock/setting");
    machine.wall.set(DAY_MS);
    copy.caught(1).await;
    drop(author);
    rig.host.sleep(Duration::from_secs(1)).await;
    drop(copy);
    rig.store.delete(&["clock/setting".to_owned()]).await.unwrap();

    assert_are_kept(&machine.start(&mut rig).await, &names).await;
    lose_and_rebuild(&rig).await;
    assert_are_kept(&machine.start(&mut rig).await, &names).await;
}

/// Checks that the streams survive a restore of the whole cluster, and one of themselves over `node`'s.
async fn assert_are_restored(vault: &Vault, node: &Node, names: &[StreamName]) {
    let backup = vault.take().await;
    let mut rig = vault.rig.empty_beside();
    vault.restore_into(&backup, &rig).await.unwrap();
    assert_are_kept(&Skewed::by(0, &rig).start(&mut rig).await, names).await;
    restore(node, (vault, &backup), select("again/", false)).await;
    let renamed = |name: &StreamName| name.as_str().replace("streams/", "again/");
    let again = Vec::from_iter(names.iter().map(|name| StreamName::new(&renamed(name)).unwrap()));
    assert_are_kept(node, &again).await;
}

#[tokio::test(start_paused = true)]
async fn what_a_step_has_skipped_ages_nothing_in_a_backup() {
    let (mut rig, machine) = rig_with_one_clock();
    machine.wall.set(-DAY_MS);
    let node = machine.start(&mut rig).await;
    let names = write_streams(&node).await;
    machine.wall.set(0);
    rig.until("the step", async || is_ahead_by(&rig, &node, 0)).await;
    assert_are_restored(&Vault::of(&rig), &node, &names).await;
}

#[tokio::test(start_paused = true)]
async fn a_backup_with_a_right_clock_ages_nothing_in_a_cluster_whose_time_is_behind() {
    let (mut rig, database_clock) = rig_with_database_clock();
    database_clock.set(-DAY_MS);
    let machine = Skewed::by(-DAY_MS, &rig);
    let node = machine.start(&mut rig).await;
    let names = write_streams(&node).await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    assert_are_restored(&vault, &node, &names).await;

    machine.wall.set(0);
    database_clock.set(0);
    rig.until("the step", async || is_ahead_by(&rig, &node, 0)).await;
    restore(&node, (&vault, &backup), select("streams/", true)).await;
    assert_are_kept(&node, &names).await;
}

#[tokio::test(start_paused = true)]
async fn a_backup_and_a_restore_on_a_machine_that_is_ahead_expire_nothing() {
    let mut rig = Rig::new();
    rig.config.checkpoint_every = Duration::from_secs(3600);
    let node = Skewed::by(0, &rig).start(&mut rig).await;
    let names = write_streams(&node).await;
    let mut vault = Vault::of(&rig);
    let machine = Skewed::by(DAY_MS, &rig);
    vault.rig.host = Host::new(machine.clone());
    vault.backups = BackupStore::new(vault.rig.store.clone(), vault.rig.host.clone());
    let backup = vault.take().await;

    let mut restored = vault.rig.empty_beside();
    restored.store = rig.empty_beside().store;
    vault.restore_into(&backup, &restored).await.unwrap();
    assert_are_kept(&machine.start(&mut restored).await, &names).await;
}

#[tokio::test(start_paused = true)]
async fn a_jump_of_every_clock_while_no_node_runs_expires_nothing() {
    let (mut rig, machine) = rig_with_one_clock();
    let machine = Skewed { boot_id: Some(1), ..machine };
    let names = write_streams(&machine.start(&mut rig).await).await;
    machine.wall.set(DAY_MS);
    let read = read_all(&machine.start(&mut rig).await, &names[0]).await;
    assert!(read.is_ok(), "bug 1: {read:?}");
}

#[tokio::test(start_paused = true)]
async fn a_stop_counts_in_full_and_a_jump_during_it_does_not() {
    let (mut rig, machine) = rig_with_one_clock();
    let machine = Skewed { boot_id: Some(1), ..machine };
    let node = machine.start(&mut rig).await;
    let names = write_streams_lasting(&node, 64).await;
    node.drain().await;
    node.leave().await;
    rig.host.sleep(Duration::from_secs(40)).await;
    machine.wall.set(DAY_MS);
    let node = machine.start(&mut rig).await;
    assert!(is_ahead_by(&rig, &node, DAY_MS));
    rig.host.sleep(Duration::from_secs(15)).await;
    assert_are_kept(&node, &names[..2]).await;
    rig.host.sleep(Duration::from_secs(20)).await;
    assert_have_expired(&node, &with_retention(&names)).await;
    // The stop was an outage, so the TTL that nobody has renewed lasts once more.
    rig.host.sleep(Duration::from_secs(45)).await;
    assert_have_expired(&node, &names[2..]).await;
}

/// The new node sees exactly what it would if the machine had been off for a day.
#[tokio::test(start_paused = true)]
async fn a_jump_of_every_clock_across_a_reboot_expires_nothing() {
    let (mut rig, machine) = rig_with_one_clock();
    let machine = Skewed { boot_id: Some(1), ..machine };
    let names = write_streams(&machine.start(&mut rig).await).await;
    machine.wall.set(DAY_MS);
    let rebooted = Skewed { boot_id: Some(2), ..machine };
    let node = rebooted.start(&mut rig).await;
    for name in &names {
        assert_eq!(read_all(&node, name).await.unwrap_or_default(), ["precious"], "bug 1: {name}");
    }
}

/// In both histories, the next node finds that every clock has advanced by a day.
#[tokio::test(start_paused = true)]
async fn a_jump_of_every_clock_across_a_reboot_looks_like_a_long_stop() {
    for (stop, jump) in [(0, DAY_MS), (DAY_MS, 0)] {
        let (mut rig, database_clock) = rig_with_database_clock();
        let (store, machine) = (ClockedStore::install(&mut rig), Skewed::by(0, &rig));
        let names = write_streams(&machine.in_boot(1).start(&mut rig).await).await;
        rig.host.sleep(Duration::from_millis(stop.unsigned_abs())).await;
        for clock in [&database_clock, &store.skew, &machine.wall] {
            clock.set(jump);
        }
        let node = machine.in_boot(2).start(&mut rig).await;
        assert_eq!(read_all(&node, &names[1]).await.unwrap(), [""; 0], "{stop}");
    }
}

#[tokio::test(start_paused = true)]
async fn no_fixed_expiry_is_early_in_a_cluster_that_began_with_two_clocks_ahead() {
    let (mut rig, database_clock) = rig_with_database_clock();
    database_clock.set(20_000);
    let node = Skewed::by(20_000, &rig).start(&mut rig).await;
    let expiry = Expiry::At(rig.host.machine_wall() + Duration::from_secs(60));
    let settings = Settings { expiry, ..Settings::default() };
    node.call(name(0), Op::Create(Create { settings, ..Create::default() })).await.unwrap();
    rig.host.sleep(Duration::from_secs(45)).await;
    let read = read_all(&node, &name(0)).await;
    assert!(read.is_ok(), "bug 1: {read:?}");
}

/// The node sees what it would if only its own clock were wrong, and slow.
#[tokio::test(start_paused = true)]
async fn no_fixed_expiry_is_early_in_a_cluster_that_began_with_the_store_and_the_database_ahead() {
    let (mut rig, database_clock) = rig_with_database_clock();
    database_clock.set(20_000);
    ClockedStore::install(&mut rig).skew.set(20_000);
    let node = Skewed::by(0, &rig).start(&mut rig).await;
    assert_keeps_a_stream_until_its_fixed_expiry(&rig, &node).await;
}

#[tokio::test(start_paused = true)]
async fn no_fixed_expiry_is_early_in_a_directory_whose_cluster_began_with_its_database_ahead() {
    let (mut rig, database_clock) = rig_with_database_clock();
    database_clock.set(20_000);
    rig.store = Faults::new(rig.store.clone(), rig.database.clone());
    let node = Skewed::by(0, &rig).start(&mut rig).await;
    assert_keeps_a_stream_until_its_fixed_expiry(&rig, &node).await;
}

#[tokio::test(start_paused = true)]
async fn a_slow_clock_delays_a_fixed_expiry_by_its_lag_or_until_it_is_corrected() {
    for (lag_ms, lag_ms_later) in [(20_000, 20_000), (DAY_MS, 0)] {
        let mut rig = Rig::new();
        let store = ClockedStore::install(&mut rig);
        store.skew.set(-lag_ms);
        let node = Skewed::by(0, &rig).start(&mut rig).await;
        assert_keeps_a_stream_until_its_fixed_expiry(&rig, &node).await;
        store.skew.set(-lag_ms_later);
        rig.host.sleep(Duration::from_secs(30)).await;
        assert_eq!(read_all(&node, &name(0)).await, Err(Refusal::NotFound));
    }
}

async fn assert_keeps_a_stream_until_its_fixed_expiry(rig: &Rig, node: &Node) {
    let expiry = Expiry::At(rig.host.machine_wall() + Duration::from_secs(60));
    let settings = Settings { expiry, ..Settings::default() };
    node.call(name(0), Op::Create(Create { settings, ..Create::default() })).await.unwrap();
    rig.host.sleep(Duration::from_secs(55)).await;
    let read = read_all(node, &name(0)).await;
    assert!(read.is_ok(), "bug 1: {read:?}");
}

/// In both histories the node's clock has advanced by 15 s, and the other two by 35 s. The retention of 32 s has
/// ended only in the first, so the record is late there, by no more than the clock's error.
#[tokio::test(start_paused = true)]
async fn one_slow_clock_after_a_stop_looks_like_two_fast_ones() {
    for (stop, own_error, others_error) in [(35, -20_000, 0), (15, 0, 20_000)] {
        let (mut rig, database_clock) = rig_with_database_clock();
        let store = ClockedStore::install(&mut rig);
        let first = Skewed::by(0, &rig).start(&mut rig).await;
        let names = write_streams_lasting(&first, 32).await;
        first.drain().await;
        first.leave().await;
        rig.host.sleep(Duration::from_secs(stop)).await;
        database_clock.set(others_error);
        store.skew.set(others_error);
        let next = Skewed::by(own_error, &rig).start(&mut rig).await;
        assert_are_kept(&next, &names).await;
        rig.host.sleep(Duration::from_secs(20)).await;
        assert_eq!(read_all(&next, &names[1]).await.unwrap(), [""; 0], "{stop}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_has_a_stream_whose_fixed_expiry_has_passed_only_by_the_databases_clock() {
    let (mut rig, database_clock) = rig_with_database_clock();
    database_clock.set(DAY_MS);
    rig.store = Faults::new(rig.store.clone(), rig.database.clone());
    let node = Skewed::by(0, &rig).start(&mut rig).await;
    assert_keeps_a_stream_until_its_fixed_expiry(&rig, &node).await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    node.call(name(0), Op::Delete).await.unwrap();
    restore(&node, (&vault, &backup), select("streams/", false)).await;
    assert_eq!(read_all(&node, &name(0)).await, Ok(Vec::new()));
}
