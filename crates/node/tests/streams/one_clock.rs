//! A cluster in a directory has only its machine's clock. Nothing is deleted for time that no uptime has seen pass.

use std::time::Duration;

use freshet_core::Bodies;
use freshet_core::stream::{Append, Configure, Create, Expiry, Op, Refusal, Retention, Settings};
use freshet_host::Host;
use freshet_node::Node;
use freshet_rig::backups::Vault;
use freshet_rig::clocks::{Skewed, rig_with_one_clock};
use freshet_rig::rebuild::lose_and_rebuild;
use freshet_rig::restored_streams::{restore, select};
use freshet_rig::ttl::exists;
use freshet_rig::{Rig, name, read_all, stamped};
use freshet_storage::backup::{self, BackupStore};

const SECOND: Duration = Duration::from_secs(1);

const DAY_MS: i64 = 86_400_000;

async fn create_with(node: &Node, stream: usize, settings: Settings) {
    let create = Create { settings, bodies: Bodies::one(b"kept").unwrap(), closed: false };
    node.call(name(stream), Op::Create(create)).await.unwrap();
}

fn retention(seconds: u64) -> Settings {
    Settings { retention: Retention::from_secs(seconds).ok(), ..Settings::default() }
}

fn expiring(expiry: Expiry) -> Settings {
    Settings { expiry, ..Settings::default() }
}

async fn has_record(node: &Node, stream: usize) -> bool {
    read_all(node, &name(stream)).await.unwrap() == ["kept"]
}

/// Starts a node after the reboot with this number, each of which puts the clock a day ahead.
async fn reboot(rig: &mut Rig, machine: &Skewed, count: u32) -> Node {
    machine.wall.set(DAY_MS * i64::from(count));
    machine.in_boot(count.into()).start(rig).await
}

fn vault_on(machine: &Skewed, rig: &Rig) -> Vault {
    let mut vault = Vault::of(rig);
    vault.rig.host = Host::new(machine.in_boot(0));
    vault.backups = BackupStore::new(vault.own_faults.clone(), vault.rig.host.clone());
    vault
}

#[tokio::test(start_paused = true)]
async fn a_retention_ends_on_a_machine_that_is_off_each_night() {
    for is_orderly in [true, false] {
        let (mut rig, machine) = rig_with_one_clock();
        for day in 0..7 {
            let node = reboot(&mut rig, &machine, day).await;
            create_with(&node, day as usize, retention(100)).await;
            rig.host.sleep(SECOND * 40).await;
            for written in 0..=day {
                let is_kept = has_record(&node, written as usize).await;
                assert_eq!(is_kept, day - written < 2, "the record of day {written} on day {day}");
            }
            rig.until_trimmed().await;
            if is_orderly {
                node.drain().await;
                node.leave().await;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_reboot_brings_back_no_stream_that_had_expired_unseen() {
    for is_orderly in [true, false] {
        let (mut rig, machine) = rig_with_one_clock();
        drop(reboot(&mut rig, &machine, 0).await);
        let node = reboot(&mut rig, &machine, 1).await;
        rig.host.sleep(SECOND * 20).await;
        create_with(&node, 0, expiring(Expiry::Idle { seconds: 10 })).await;
        create_with(&node, 1, expiring(Expiry::At(node.host().wall() + SECOND * 10))).await;
        rig.host.sleep(SECOND * 20).await;
        if is_orderly {
            node.drain().await;
            node.leave().await;
        }
        drop(node);
        let node = reboot(&mut rig, &machine, 2).await;
        assert_eq!([exists(&node, &name(0)).await, exists(&node, &name(1)).await], [false; 2]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_after_a_reboot_counts_the_time_up_to_the_last_checkpoint() {
    let (mut rig, machine) = rig_with_one_clock();
    drop(reboot(&mut rig, &machine, 0).await);
    rig.host.sleep(SECOND * 20).await;
    let node = machine.in_boot(1).start(&mut rig).await;
    create_with(&node, 0, retention(30)).await;
    rig.host.sleep(SECOND * 60).await;
    create_with(&node, 1, retention(30)).await;
    rig.until_trimmed().await;
    drop(node);
    rig.host.sleep(SECOND * 100).await;
    lose_and_rebuild(&rig).await;
    let node = machine.in_boot(2).start(&mut rig).await;
    assert_eq!([has_record(&node, 0).await, has_record(&node, 1).await], [false, true]);
}

#[tokio::test(start_paused = true)]
async fn a_fixed_expiry_that_the_clock_jumps_over_keeps_the_time_that_it_had_left() {
    for (restarts, is_corrected) in [(false, false), (true, false), (false, true), (true, true)] {
        let (mut rig, machine) = rig_with_one_clock();
        let mut node = reboot(&mut rig, &machine, 0).await;
        create_with(&node, 0, expiring(Expiry::At(node.host().wall() + SECOND * 60))).await;
        let [before, after] = [58, 63].map(|seconds| rig.host.sleep(SECOND * seconds));
        machine.wall.set(DAY_MS);
        if restarts {
            drop(node);
            node = machine.in_boot(0).start(&mut rig).await;
        }
        rig.host.sleep(SECOND * 20).await;
        assert!(exists(&node, &name(0)).await);
        machine.wall.set(if is_corrected { 0 } else { DAY_MS });
        before.await;
        assert!(exists(&node, &name(0)).await);
        after.await;
        assert!(!exists(&node, &name(0)).await);
    }
}

/// The first history's clock jumps a day ahead. The second's was a day slow, and is corrected.
#[tokio::test(start_paused = true)]
async fn a_jump_of_every_clock_looks_like_their_correction() {
    for error in [0, -DAY_MS] {
        let (mut rig, machine) = rig_with_one_clock();
        machine.wall.set(error);
        let node = machine.in_boot(0).start(&mut rig).await;
        create_with(&node, 0, expiring(Expiry::At(node.host().wall() + SECOND * 86_420))).await;
        machine.wall.set(error + DAY_MS);
        rig.host.sleep(SECOND * 10).await;
        assert!(exists(&node, &name(0)).await, "{error}");
        rig.host.sleep(SECOND * 20).await;
        assert!(!exists(&node, &name(0)).await, "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_prune_goes_by_the_uptime_whether_or_not_a_node_has_followed_the_clocks_jump() {
    for is_running in [true, false] {
        let (mut rig, machine) = rig_with_one_clock();
        let _node = is_running.then_some(reboot(&mut rig, &machine, 0).await);
        let vault = vault_on(&machine, &rig);
        for pause in [100, 10] {
            vault.take().await;
            rig.host.sleep(SECOND * pause).await;
        }
        machine.wall.set(DAY_MS);
        rig.host.sleep(SECOND * 5).await;
        vault.take().await;
        let pruned = backup::prune(&vault.backups, |age, _| age < SECOND * 60).await;
        assert_eq!(pruned.unwrap().backups, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_leaves_out_just_what_had_expired_by_the_uptime() {
    for is_running in [true, false] {
        let (mut rig, machine) = rig_with_one_clock();
        let node = reboot(&mut rig, &machine, 0).await;
        create_with(&node, 0, retention(10)).await;
        create_with(&node, 1, retention(100)).await;
        rig.until_trimmed().await;
        rig.host.sleep(SECOND * 5).await;
        let node = is_running.then_some(node);
        machine.wall.set(DAY_MS);
        rig.host.sleep(SECOND * 30).await;
        let vault = vault_on(&machine, &rig);
        let backup = vault.take().await;
        drop(node);
        let node = machine.in_boot(0).start(&mut rig).await;
        restore(&node, (&vault, &backup), select("streams/", true)).await;
        assert_eq!([has_record(&node, 0).await, has_record(&node, 1).await], [false, true]);
    }
}

/// Starts a node in the boot with this number, a day after stream 0 was left in boot 0 with a minute until its fixed expiry.
async fn start_past_a_fixed_expiry(rig: &mut Rig, machine: &Skewed, boot: u128) -> Node {
    let node = reboot(rig, machine, 0).await;
    create_with(&node, 0, expiring(Expiry::At(node.host().wall() + SECOND * 60))).await;
    drop(node);
    machine.wall.set(DAY_MS);
    let node = machine.in_boot(boot).start(rig).await;
    rig.host.sleep(SECOND * 20).await;
    node
}

fn append_or_create() -> Op {
    let (bodies, or_create) = (Bodies::one(b"new").unwrap(), Some(Expiry::Never));
    Op::Append(Append { bodies, or_create, ..Append::default() })
}

#[tokio::test(start_paused = true)]
async fn a_stream_whose_fixed_expiry_the_clock_has_jumped_over_takes_no_append() {
    let (mut rig, machine) = rig_with_one_clock();
    let node = start_past_a_fixed_expiry(&mut rig, &machine, 0).await;
    for append in [stamped(0, "new"), append_or_create()] {
        assert_eq!(node.call(name(0), append).await, Err(Refusal::Unavailable));
    }
    assert!(has_record(&node, 0).await);
    rig.host.sleep(SECOND * 45).await;
    node.call(name(0), append_or_create()).await.unwrap();
    rig.host.sleep(SECOND * 60).await;
    assert_eq!(read_all(&node, &name(0)).await.unwrap(), ["new"]);
}

#[tokio::test(start_paused = true)]
async fn a_deletion_a_new_expiry_or_a_corrected_clock_ends_the_doubt_about_a_fixed_expiry() {
    let keep = Op::Configure(Configure { expiry: Some(Expiry::Never), ..Configure::default() });
    let both = &["kept", "new"][..];
    for (remedy, records) in [(Some(Op::Delete), &both[1..]), (Some(keep), both), (None, both)] {
        let (mut rig, machine) = rig_with_one_clock();
        let node = start_past_a_fixed_expiry(&mut rig, &machine, 0).await;
        match remedy {
            Some(op) => drop(node.call(name(0), op).await.unwrap()),
            None => machine.wall.set(0),
        }
        rig.host.sleep(SECOND * 10).await;
        node.call(name(0), append_or_create()).await.unwrap();
        assert_eq!(read_all(&node, &name(0)).await.unwrap(), records);
    }
}

#[tokio::test(start_paused = true)]
async fn a_name_is_free_at_once_if_its_fixed_expiry_has_passed_during_a_stop() {
    let (mut rig, machine) = rig_with_one_clock();
    let node = start_past_a_fixed_expiry(&mut rig, &machine, 1).await;
    assert!(node.call(name(0), append_or_create()).await.is_ok(), "bug 520");
}
