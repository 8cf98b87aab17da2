//! Checks fixed expiries against a model, in random histories of jumps of the only clock, restarts and reboots.
//!
//! The model has what docs/promises.md says. A stream expires at its time, except that a jump over that time within
//! one boot leaves the stream what it had left, up to a day.

use std::time::Duration;

use freshet_core::stream::{Create, Expiry, Op, Settings};
use freshet_core::{StreamName, Timestamp};
use freshet_node::Node;
use freshet_rig::clocks::rig_with_one_clock;
use freshet_rig::name;
use freshet_rig::seeded::run_with_seed;
use freshet_rig::ttl::exists;

/// A seed is also the time of day in nanoseconds, which must exceed a machine's uptime.
const FIRST_SEED: u64 = 1_800_000_000_000_000_000;

const SECOND: Duration = Duration::from_secs(1);

const DAY: Duration = Duration::from_secs(86_400);

/// A node takes a moment to start, and to follow its clock.
const MARGIN: Duration = Duration::from_secs(3);

async fn create_expiring(node: &Node, name: &StreamName, at: Timestamp) {
    let settings = Settings { expiry: Expiry::At(at), ..Settings::default() };
    node.call(name.clone(), Op::Create(Create { settings, ..Create::default() })).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_small_step_after_a_large_one_brings_back_no_stream_that_had_expired_unseen() {
    let (mut rig, machine) = rig_with_one_clock();
    let node = machine.in_boot(0).start(&mut rig).await;
    machine.wall.set(43_200_000);
    rig.host.sleep(SECOND * 20).await;
    create_expiring(&node, &name(0), node.host().wall() + SECOND * 3).await;
    rig.host.sleep(SECOND * 23).await;
    machine.wall.set(43_207_000);
    rig.host.sleep(SECOND * 5).await;
    assert!(!exists(&node, &name(0)).await, "bug 533");
}

/// Returns how many streams were found after a jump over their time, and how many were found to have expired.
async fn run_history() -> (usize, usize) {
    let (mut rig, machine) = rig_with_one_clock();
    let host = rig.host.clone();
    let pick = |choices: &[u32]| choices[host.random() as usize % choices.len()];
    let (mut boot, mut ahead) = (0, Duration::ZERO);
    let mut node = Some(machine.in_boot(boot).start(&mut rig).await);
    // Each stream's name, its fixed expiry, and when it must go.
    let mut streams = Vec::<(StreamName, Timestamp, Timestamp)>::new();
    let (mut put_off, mut expired) = (0, 0);
    for number in 0..60 {
        let at = host.machine_wall() + ahead + SECOND * pick(&[5, 15, 40, 100, 5000, 100_000]);
        create_expiring(node.as_ref().unwrap(), &name(number), at).await;
        streams.push((name(number), at, at));
        host.sleep(SECOND * pick(&[1, 10, 25])).await;

        let (step, from) =
            (SECOND * pick(&[0, 7, 30, 43_200, 200_000]), host.machine_wall() + ahead);
        let (to, event) =
            (from + step, ["jump", "jump", "restart", "reboot"][pick(&[0, 1, 2, 3]) as usize]);
        println!("{event} from {from:?} to {to:?}");
        node.take_if(|_| event != "jump");
        ahead += step;
        machine.wall.set(ahead.as_millis() as i64);
        if event == "reboot" {
            boot += 1;
        } else {
            let is_near =
                |due: Timestamp, it: Timestamp| due.since(it).max(it.since(due)) <= MARGIN;
            streams.retain(|&(_, _, due)| !is_near(due, from) && !is_near(due, to));
            for (_, _, due) in streams.iter_mut().filter(|it| from < it.2 && it.2 <= to) {
                *due = to + due.since(from).min(DAY);
            }
        }
        if node.is_none() {
            node = Some(machine.in_boot(boot).start(&mut rig).await);
        }
        host.sleep(MARGIN * 2).await;

        // Most streams go unasked, since a look would log their expiry.
        for (name, at, due) in streams.iter().filter(|_| pick(&[0, 1, 2, 3]) == 0) {
            let now = host.machine_wall() + ahead;
            let is_there = exists(node.as_ref().unwrap(), name).await;
            assert!(is_there || *due <= now + MARGIN, "{name} is gone at {now:?}, before {due:?}");
            assert!(!is_there || now <= *due + MARGIN, "{name} is there at {now:?}, after {due:?}");
            put_off += usize::from(is_there && *at + MARGIN < now);
            expired += usize::from(!is_there);
        }
    }
    (put_off, expired)
}

/// `FRESHET_EXPIRY_HISTORIES` asks for more histories.
#[test]
fn only_a_jump_within_one_boot_puts_a_fixed_expiry_off() {
    let count = std::env::var("FRESHET_EXPIRY_HISTORIES").map_or(6, |it| it.parse().unwrap());
    for seed in FIRST_SEED..FIRST_SEED + count {
        let (put_off, expired) = run_with_seed(seed, run_history());
        assert!(put_off > 0 && expired > 0, "{put_off} were put off, and {expired} had expired");
    }
}
