//! The course of one seed: a cluster starts, suffers under load, heals, and is held to account.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_meta::MemoryBackup;
use futures::future::{OptionFuture, join, join_all};

use crate::calm::Calm;
use crate::clients::{Clients, FeedReader, Stream, ViewClients, Workload};
use crate::cluster::Cluster;
use crate::plan::{Plan, Plot};
use crate::world::executor::{self, Process, sleep};
use crate::world::{dice, trace};
use crate::{
    Fault, Tally, Verdict, backups, copies, demands, disaster, nemesis, operator, peak, tally,
};

/// A seed that lasts longer than this is stuck.
const LONGEST: Duration = Duration::from_secs(1800);

/// Starts the plan's machines. No client runs yet.
pub fn start(plan: Plan) -> Arc<Workload> {
    let cluster = Cluster::new(plan);
    let plan = &cluster.plan;
    tracing::info!("{plan:#?}");
    let workload = Arc::new(Workload {
        clients: Clients::new(plan.clock_error(), plan.record_words),
        cluster: cluster.clone(),
        streams: Stream::draw_all(plan),
        rest_ms: plan.rest_ms,
        occasional: Default::default(),
        over: false.into(),
    });
    (0..plan.machines).for_each(|index| cluster.start(index));
    workload
}

pub async fn play(plan: Plan) -> Verdict {
    let workload = start(plan);
    let (cluster, plan) = (&workload.cluster, &workload.cluster.plan);
    let lived = executor::timeout(LONGEST, live(&workload)).await;
    let lived = lived.unwrap_or_else(|| Err(format!("something still waits after {LONGEST:?}")));

    // A wrong answer is the worst news, and often the cause of the rest.
    let transcript = workload.clients.transcript.lock();
    trace::record(format!("{:?}", transcript.operations));
    if let Some(breach) =
        freshet_checker::check_with_feeds(&transcript.operations, &transcript.feeds).first()
    {
        return Err(breach.to_string());
    }
    let lived = match cluster.fatal() {
        Some(_) if plan.plot == Plot::RestoreWhileUp => Ok(None),
        Some(fatal) => return Err(format!("a node stopped: {fatal}")),
        None => lived,
    };
    if let Some(damage) = transcript.damage.as_ref().filter(|_| plan.plot.spares_data()) {
        return Err(format!("nothing was damaged, but a client was told: {damage}"));
    }
    if let Some(calm) = lived? {
        calm.check(&transcript.operations)?;
    }
    let operations = transcript.operations.len() as u64;
    let (faults, quiet_loads) = (tally::faults(), tally::quiet_loads());
    Ok(Tally { faults, events: cluster.events(), operations, quiet_loads })
}

/// Returns the calm, if the cluster owed one.
async fn live(workload: &Arc<Workload>) -> Result<Option<Calm>, String> {
    let (cluster, plan) = (&workload.cluster, &workload.cluster.plan);
    let clients = workload.clone().run(plan.dabblers, plan.producers, plan.tailers);
    let clients = Process::WORLD.ask(clients);
    let follow = |mut readers: Vec<FeedReader>| {
        let workload = workload.clone();
        Process::WORLD.ask(async move {
            join_all(readers.iter_mut().map(|reader| workload.read_feed(reader))).await;
            readers
        })
    };
    let feed_readers = join_all((0..plan.feeds).map(|_| follow(workload.draw_feed_readers())));
    let views = (plan.views > 0).then(|| ViewClients::start(workload));
    let meddler = Process::WORLD.ask(operator::meddle(workload.clone()));
    let backups = Process::WORLD.ask(backups::take_during_storm(workload.clone()));

    cluster.weather.set_mishaps(plan.store, plan.database);
    let suffered = suffer(workload).await;
    tracing::info!(target: "nemesis", "all is healed");
    cluster.weather.end_mishaps();
    let restored = suffered?;

    let mut calm = None;
    if plan.plot.spares_data() {
        demands::service(workload, None).await?;
        let _ = meddler.await;
        calm = Some(Calm::pass(workload).await);
    } else {
        sleep(Calm::LENGTH).await;
    }
    workload.over.store(true, Relaxed);
    let _ = clients.await;
    backups.await.expect("the world outlives its tasks")?;
    let feed_readers = Vec::from_iter(feed_readers.await.into_iter().flatten());
    if let Some(latest) = restored {
        // Nodes that have not stopped with an error must serve.
        demands::read_back(workload)
            .await
            .or_else(|error| cluster.fatal().map(drop).ok_or(error))?;
        disaster::shut_down(cluster).await;
        cluster.excuse_fatal();
        disaster::start_or_fall_back(cluster, latest).await;
    }

    if plan.plot.spares_data() {
        demands::feeds(workload, feed_readers).await?;
    }
    OptionFuture::from(views).await.transpose()?;
    demands::read_back(workload).await?;
    if dice::percent(50) {
        tracing::info!(target: "nemesis", "every node starts afresh");
        cluster.machines().for_each(|index| cluster.kill(index));
        cluster.start(0);
        demands::read_back(workload).await?;
    }
    if plan.plot.spares_data() {
        demands::verification(cluster).await?;
        if plan.forks_percent > 0 {
            demands::release(workload).await?;
        }
        // Those two keep the default period of the sweep, which is longer than a seed may last.
        if !matches!(plan.plot, Plot::Peak(_) | Plot::Mass(_)) {
            demands::collection(cluster).await?;
        }
    }
    Ok(calm)
}

/// If the database was restored under running nodes, returns what it held before.
async fn suffer(workload: &Arc<Workload>) -> Result<Option<MemoryBackup>, String> {
    let (cluster, plan) = (&workload.cluster, &workload.cluster.plan);
    let sometime = || sleep(plan.storm / 100 * dice::below(50) as u32);
    let backup = async {
        sometime().await;
        if dice::percent(10) { MemoryBackup::default() } else { cluster.audit.memory.backup() }
    };
    match plan.plot {
        Plot::Storm => nemesis::storm(cluster).await,
        Plot::Handoffs => handoffs(workload).await?,
        Plot::Peak(trouble) => peak::trouble::suffer(workload, trouble).await?,
        Plot::Mass(failure) => peak::mass::suffer(failure, workload).await?,
        Plot::Damage => {
            let damage = async {
                sometime().await;
                sometime().await;
                disaster::damage(cluster);
                let (victim, over) = (dice::below(plan.machines), sleep(dice::millis(1..1000)));
                nemesis::strike(cluster, Fault::MassCrash, victim, over).await;
            };
            join(nemesis::storm(cluster), damage).await;
        }
        Plot::RestoreWhileUp => {
            let restore = async {
                let backup = backup.await;
                sleep(dice::millis(1..5000)).await;
                disaster::restore(cluster, backup)
            };
            return Ok(Some(join(nemesis::storm(cluster), restore).await.1));
        }
        Plot::Rebuild => {
            let rebuild = async {
                sometime().await;
                sometime().await;
                disaster::lose_and_rebuild(cluster).await
            };
            join(nemesis::storm(cluster), rebuild).await.1?;
            // The old nodes have stopped, or will, since the database is not the one that they knew.
            cluster.weather.end_mishaps();
            disaster::shut_down(cluster).await;
            cluster.excuse_fatal();
            cluster.machines().for_each(|index| cluster.start(index));
        }
        Plot::Rival => {
            let rival = async {
                sometime().await;
                copies::rival(cluster, sleep(plan.storm)).await
            };
            let ((), copy) = join(nemesis::storm(cluster), rival).await;
            cluster.weather.end_mishaps();
            disaster::shut_down(cluster).await;
            cluster.excuse_fatal();
            // One of the two databases must start, and have every record.
            disaster::start_or_fall_back(cluster, copy.memory.backup()).await;
        }
        Plot::RestoreWhileDown => {
            let ((), backup) = join(nemesis::storm(cluster), backup).await;
            cluster.weather.end_mishaps();
            disaster::shut_down(cluster).await;
            disaster::start_or_fall_back(cluster, disaster::restore(cluster, backup)).await;
        }
    }
    Ok(None)
}

/// One machine at a time fails, and stays so until the others have served every stream.
async fn handoffs(workload: &Arc<Workload>) -> Result<(), String> {
    let cluster = &workload.cluster;
    while executor::now() < cluster.plan.storm {
        demands::service(workload, None).await?;
        sleep(dice::millis(500..4000)).await;
        let (fault, victim) = (dice::pick(&cluster.plan.blows), dice::below(cluster.plan.machines));
        let mut served = Ok(());
        let over = async { served = demands::service(workload, Some(victim)).await };
        nemesis::strike(cluster, fault, victim, over).await;
        served.map_err(|error| format!("{error} of a {fault:?}"))?;
    }
    Ok(())
}
