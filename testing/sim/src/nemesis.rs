//! The faults that befall machines and the ways between them.

use std::sync::Arc;
use std::time::Duration;

use freshet_core::cluster::Command;
use futures::future::join_all;

use crate::cluster::Cluster;
use crate::tally::{self, Fault};
use crate::world::executor::{self, Process, sleep};
use crate::world::{FRAGILE_BUCKET, Place, dice, log_bucket_url};
use crate::{copies, disaster, operator};

/// Deals overlapping blows until the plan's storm is over, and returns when all are undone.
pub async fn storm(cluster: &Arc<Cluster>) {
    let (plan, mut blows) = (&cluster.plan, Vec::new());
    let end = executor::now() + plan.storm;
    let left = move || end.saturating_sub(executor::now());
    while !left().is_zero() {
        let (fault, victim) = (dice::pick(&plan.blows), dice::below(plan.machines));
        let lasting =
            if dice::percent(50) { dice::millis(1500..30_000) } else { dice::millis(5..3000) };
        if dice::percent(30) {
            disaster::harm_one_wal_object(cluster);
        }
        let (cluster, over) = (cluster.clone(), sleep(lasting.min(left())));
        blows.push(Process::WORLD.ask(async move { strike(&cluster, fault, victim, over).await }));
        sleep(dice::millis(plan.blow_every_ms / 20..plan.blow_every_ms * 2).min(left())).await;
    }
    join_all(blows).await;
}

/// Inflicts `fault`, on `victim` if it takes one, and undoes it when `over` ends.
pub async fn strike(
    cluster: &Arc<Cluster>,
    fault: Fault,
    victim: usize,
    over: impl Future<Output = ()> + Send,
) {
    tracing::info!(target: "nemesis", victim, "{fault:?}");
    tally::count(fault);
    let (here, peers) = (Place::Machine(victim), cluster.machines().map(Place::Machine));
    let others = || peers.clone().filter(|&peer| peer != here).collect::<Vec<_>>();
    let all = || peers.clone().collect::<Vec<_>>();
    let one_way = dice::percent(40);
    let any_log_bucket = || Place::LogBucket(dice::below(3));
    let stores = Vec::from_iter((0..3).map(Place::LogBucket).chain([Place::Store]));
    match fault {
        Fault::Crash => crash(cluster, &[victim], over).await,
        Fault::PowerLoss => {
            crash(cluster, &[victim], cut(cluster, &[here], &others(), false, over)).await;
        }
        Fault::MassCrash => {
            let share = dice::pick(&[50, 100]);
            let victims: Vec<_> =
                (0..cluster.plan.machines).filter(|_| dice::percent(share)).collect();
            crash(cluster, &victims, over).await;
        }
        Fault::WrongStore | Fault::CopiedStore => {
            let astray = copies::wrong_store(cluster, fault == Fault::WrongStore, over);
            crash(cluster, &[victim], astray).await;
        }
        Fault::Drill => copies::drill(cluster, over).await,
        Fault::DatabaseRestart => copies::restart_database(&cluster.audit),
        Fault::Drain => drain(cluster, victim, over).await,
        Fault::Join => cluster.start(cluster.plan.joiner()),
        Fault::Pause | Fault::FrozenPause => {
            let machine = cluster.machine(victim).filter(|machine| !machine.process.is_paused());
            let (Some(machine), since) = (machine, executor::now()) else { return };
            machine.process.pause();
            over.await;
            let frozen = fault == Fault::FrozenPause;
            machine.process.resume(if frozen { executor::now() - since } else { Duration::ZERO });
        }
        Fault::CutFromPeers => cut(cluster, &[here], &others(), one_way, over).await,
        Fault::CutOneLink => cut(cluster, &[here], &[dice::pick(&others())], one_way, over).await,
        Fault::CutFromDatabase => cut(cluster, &[here], &[Place::Database], one_way, over).await,
        Fault::CutFromStore => cut(cluster, &[here], &stores, one_way, over).await,
        Fault::DatabaseOutage => cut(cluster, &all(), &[Place::Database], one_way, over).await,
        Fault::StoreOutage => cut(cluster, &all(), &stores, one_way, over).await,
        Fault::LogBucketDown => cut(cluster, &all(), &[any_log_bucket()], one_way, over).await,
        Fault::LogBucketSlow => {
            let bucket = any_log_bucket();
            cluster.weather.slow_log_buckets.lock().push(bucket);
            over.await;
            cluster.weather.slow_log_buckets.lock().retain(|&other| other != bucket);
        }
        Fault::LogBucketEmptied => empty_log_bucket(cluster),
        Fault::CutFromLogBuckets => {
            cut(cluster, &[here], &[any_log_bucket(), any_log_bucket()], one_way, over).await;
        }
        Fault::ZoneLoss => {
            let buckets = if cluster.plan.log_buckets == 3 { &[FRAGILE_BUCKET][..] } else { &[] };
            let gone = async {
                over.await;
                if dice::percent(50) {
                    empty_log_bucket(cluster);
                }
            };
            let peers = others();
            let silent = cut(cluster, std::slice::from_ref(&here), &peers, false, gone);
            crash(cluster, &[victim], cut(cluster, &all(), buckets, false, silent)).await;
        }
        Fault::DisjointLogBuckets => disjoint_log_buckets(cluster, victim, &others(), over).await,
        Fault::ConnectionReset => cluster.internet.reset(victim),
        Fault::ClockJump => cluster.machine(victim).iter().for_each(|m| cluster.skew_clock(m)),
        Fault::Reweigh => {
            let Some(node) = cluster.any_server().and_then(|s| s.node.epoch()) else { return };
            let weight = dice::within(1..5) as u16;
            operator::propose(cluster, Command::SetWeight { node, weight });
        }
        _ => unreachable!("{fault:?} is no blow"),
    }
    tracing::info!(target: "nemesis", victim, "{fault:?} is over");
}

/// Has the first of three log buckets come back empty.
fn empty_log_bucket(cluster: &Cluster) {
    if cluster.plan.log_buckets == 3 {
        tracing::info!(target: "nemesis", "a log bucket is emptied");
        let url = log_bucket_url(0);
        cluster.audit.objects.lock().retain(|key, _| !key.starts_with(&url));
    }
}

/// The victim and those who recover it have only one log bucket in common. The victim sleeps through
/// its recovery, and wakes up without a database to find that bucket empty.
async fn disjoint_log_buckets(
    cluster: &Cluster,
    victim: usize,
    others: &[Place],
    over: impl Future<Output = ()>,
) {
    let Some(machine) = cluster.machine(victim).filter(|it| !it.process.is_paused()) else {
        return;
    };
    let sleep_and_wake = async {
        sleep(dice::millis(1..500)).await;
        if machine.process.is_paused() {
            return;
        }
        machine.process.pause();
        over.await;
        empty_log_bucket(cluster);
        machine.process.resume(Duration::ZERO);
        sleep(dice::millis(100..1000)).await;
    };
    let here = [Place::Machine(victim)];
    let victim_cut =
        cut(cluster, &here, &[Place::LogBucket(1), Place::Database], false, sleep_and_wake);
    cut(cluster, others, &[Place::LogBucket(2)], false, victim_cut).await;
}

async fn crash(cluster: &Arc<Cluster>, victims: &[usize], over: impl Future<Output = ()>) {
    victims.iter().for_each(|&victim| cluster.kill(victim));
    over.await;
    victims.iter().for_each(|&victim| cluster.start(victim));
}

/// Like an orchestrator, it kills a process that is still there when its time is up.
async fn drain(cluster: &Arc<Cluster>, victim: usize, over: impl Future<Output = ()>) {
    let Some(server) = cluster.servers().into_iter().find(|s| s.machine == victim) else { return };
    let (process, node) = (server.process, server.node);
    let left = process.ask(async move {
        node.drain().await;
        process.sleep(dice::millis(1..500)).await;
        node.leave().await;
    });
    executor::spawn(async move {
        let _ = left.await;
        process.kill();
    });
    over.await;
    process.kill();
    cluster.start(victim);
}

async fn cut(
    cluster: &Cluster,
    these: &[Place],
    those: &[Place],
    one_way: bool,
    over: impl Future<Output = ()>,
) {
    let mut ways = [(these, those), (those, these)].map(|(senders, receivers)| {
        let from = |&from| receivers.iter().map(move |&to| (from, to));
        senders.iter().flat_map(from).collect::<Vec<_>>()
    });
    if one_way {
        ways[dice::below(2)].clear();
    }
    let cuts = ways.concat();
    cluster.weather.cut(&cuts);
    over.await;
    cluster.weather.mend(&cuts);
}
