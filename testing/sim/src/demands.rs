//! What a cluster owes its clients once the faults allow it, beyond a clean history.

use std::sync::Arc;
use std::time::Duration;

use freshet_checker::OUTAGE_LIMIT;
use freshet_core::stream::{Answer, Append, Op, Outcome, Refusal, Start};
use freshet_node::{Environment, Verification};
use freshet_storage::keys;
use freshet_storage::wal::FENCE_BYTES;
use futures::future::{OptionFuture, join, join_all};

use crate::clients::{FeedReader, Stream, Workload};
use crate::cluster::Cluster;
use crate::world::executor::{Process, sleep, timeout};
use crate::world::{Machine, dice};

/// How many periods of the sweep garbage may last, each counted as 5 s at least.
const SWEEPS_TO_COLLECT: usize = 8;

/// Within the promised time, every stream takes an append and answers a read, through nodes on any
/// machine but `spared`.
pub async fn service(workload: &Arc<Workload>, spared: Option<usize>) -> Result<(), String> {
    for_each_stream(workload, move |workload, index| async move {
        let stream = &workload.streams[index];
        let append = || {
            let (bodies, or_create) = (workload.clients.bodies(1), Some(stream.expiry()));
            Op::Append(Append {
                bodies,
                or_create,
                retention: stream.retention,
                ..Append::default()
            })
        };
        let append = retry_until_done(&workload, stream, spared, append);
        let read = retry_until_done(&workload, stream, spared, || Op::read(Start::Last(1)));
        let limit = Duration::from_micros(OUTAGE_LIMIT);
        let served = timeout(limit, futures::future::join(append, read)).await;
        served.map(drop).ok_or(format!("P4: {} was not served within {limit:?}", stream.name))
    })
    .await
}

/// Reads every record that is kept, so that the history holds the last word on each.
pub async fn read_back(workload: &Arc<Workload>) -> Result<(), String> {
    for_each_stream(workload, |workload, index| async move {
        let (stream, mut from) = (&workload.streams[index], Start::Oldest);
        loop {
            let read = retry_until_done(&workload, stream, None, || Op::read(from));
            match timeout(Duration::from_micros(OUTAGE_LIMIT), read).await {
                Some(Ok(Answer::Read(chunk))) if !chunk.is_up_to_date() => {
                    from = Start::At(chunk.end());
                }
                // A request from the storm may still land, and trim or replace the stream.
                Some(Err(Refusal::Trimmed { .. } | Refusal::BeyondTail { .. })) => {
                    from = Start::Oldest;
                }
                Some(_) => return Ok(()),
                None => return Err(format!("{} could not be read back", stream.name)),
            }
        }
    })
    .await
}

/// Each feed catches up, so that the history holds its last word.
pub async fn feeds(workload: &Workload, mut feeds: Vec<Vec<FeedReader>>) -> Result<(), String> {
    const LIMIT: Duration = Duration::from_secs(600);
    let catch_ups = feeds.iter_mut().map(|it| workload.catch_up_with_feed_within(LIMIT, it));
    let has_caught_up = join_all(catch_ups).await.into_iter().all(|it| it);
    has_caught_up.then_some(()).ok_or(format!("a feed did not catch up in {LIMIT:?}"))
}

/// Once every stream is deleted, no fork reference that the faults left behind keeps a name taken.
pub async fn release(workload: &Arc<Workload>) -> Result<(), String> {
    const LIMIT: Duration = Duration::from_secs(60);
    for_each_stream(workload, |workload, index| async move {
        let stream = &workload.streams[index];
        let freed = async {
            while retry_until_done(&workload, stream, None, || Op::Delete).await
                != Err(Refusal::NotFound)
            {
                sleep(Duration::from_millis(500)).await;
            }
        };
        timeout(LIMIT, freed).await.ok_or(format!("{} outlasted its forks", stream.name))
    })
    .await
}

/// An idle cluster collects its garbage, so no progress marker holds any for ever.
pub async fn collection(cluster: &Cluster) -> Result<(), String> {
    let mut garbage = verification(cluster).await?.unreferenced;
    // No marker holds a stream object, but a manifest may until its next compaction.
    garbage.retain(|key| !key.starts_with(keys::STREAMS));
    for sweep in 0..SWEEPS_TO_COLLECT {
        if garbage.is_empty() {
            break;
        }
        let period = sleep(cluster.plan.config.sweep_every.max(Duration::from_secs(5)));
        // A pack that is in use now may have died anew by the end, as a kept stream's does.
        let check = (sweep == 1).then(|| forget_used_packs(cluster, &mut garbage));
        join(period, OptionFuture::from(check)).await.1.transpose()?;
        let bucket = cluster.audit.objects.lock();
        // A WAL's fences stay.
        garbage.retain(|key| bucket.get(key).is_some_and(|body| body.len() as u64 != FENCE_BYTES));
    }
    forget_used_packs(cluster, &mut garbage).await?;
    garbage.is_empty().then_some(()).ok_or(format!("{garbage:?} were never collected"))
}

/// A pack is unreferenced too while its compaction runs, and is no garbage once that has been committed.
async fn forget_used_packs(cluster: &Cluster, garbage: &mut Vec<String>) -> Result<(), String> {
    if garbage.iter().any(|key| key.starts_with(keys::PACKS)) {
        let unreferenced = verification(cluster).await?.unreferenced;
        garbage.retain(|key| !key.starts_with(keys::PACKS) || unreferenced.contains(key));
    }
    Ok(())
}

/// `freshet verify`, run beside the cluster, finds nothing wrong.
pub async fn verification(cluster: &Cluster) -> Result<Verification, String> {
    let machine = Machine::new("verify".into(), 0);
    let Environment { host, store, open_log_store, database, .. } =
        cluster.world(cluster.spare_machine(), &machine);
    match freshet_node::verify(
        host,
        store,
        open_log_store,
        database,
        &cluster.plan.config.bucket_name,
        |_| {},
    )
    .await
    {
        Ok(verification) if verification.clean => Ok(verification),
        Ok(verification) => Err(format!("verification found {:?}", verification.problems)),
        Err(fatal) => Err(format!("verification stopped: {fatal}")),
    }
}

async fn for_each_stream<F: Future<Output = Result<(), String>> + Send + 'static>(
    workload: &Arc<Workload>,
    demand: impl Fn(Arc<Workload>, usize) -> F,
) -> Result<(), String> {
    let demands = (0..workload.streams.len()).map(|index| demand(workload.clone(), index));
    let results = join_all(demands.map(|demand| Process::WORLD.ask(demand))).await;
    results.into_iter().try_for_each(|result| result.expect("the world outlives its tasks"))
}

/// Sends an op until it gets an answer that is about the stream.
async fn retry_until_done(
    workload: &Workload,
    stream: &Stream,
    spared: Option<usize>,
    op: impl Fn() -> Op,
) -> Outcome {
    loop {
        let mut servers = workload.cluster.servers();
        servers.retain(|server| Some(server.machine) != spared);
        if !servers.is_empty() {
            match workload.clients.call(&dice::pick(&servers), &stream.name, op()).await {
                Err(Refusal::Unknown | Refusal::Unavailable | Refusal::Overloaded(_)) => {}
                outcome => return outcome,
            }
        }
        sleep(Duration::from_millis(100)).await;
    }
}
