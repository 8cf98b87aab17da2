//! Very many streams change epoch at once, and very many commands are given.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use freshet_client::{Append, Bodies, Client, ContentType, Expiry, Item, Op, StreamName};
use freshet_core::cluster::{Command, Plan, PlanChange};
use freshet_core::codec::Versioned;
use freshet_core::{LogPosition, NodeEpoch, StreamEpoch};
use freshet_harness::wait::wait_for;
use freshet_load::scattered_name;
use freshet_meta::{Database, WriteOutcome};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::task::JoinSet;
use tokio::time::{Instant, interval, sleep};

use crate::chaos::trial::Trial;

/// Each active stream gets an append this often.
const LAP: Duration = Duration::from_secs(10);
const BATCH: usize = 200;

pub async fn epoch_burst(trial: &mut Trial) -> Result<()> {
    let active = trial.size.pick(1_000, 100_000) * trial.nodes().len();
    let client = Client::connect(trial.cluster.state().urls()).await?;
    let mut stirring = JoinSet::new();
    stirring.spawn(stir(client, active));
    sleep(LAP).await;
    trial.endure(trial.size.seconds(0, 10)).await?;
    trial.be_quiet().await;

    let (victim, share) = trial.largest_owner().await?;
    trial.story.figures.insert("active_streams_moved", (active as f64 * share).round());
    move_everything_off(trial, victim).await?;
    if let Some(stopped) = stirring.try_join_next() {
        stopped??;
    }
    drop(stirring);

    let before = time_to_start(trial, victim).await?;
    pour_commands(trial, trial.size.pick(3_000, 100_000)).await?;
    let after = time_to_start(trial, victim).await?;
    trial.story.figures.extend([("start_before_commands_s", before), ("start_after_s", after)]);
    Ok(())
}

/// Appends to each of the streams in turn, without end. None of the appends may fail.
async fn stir(client: Client, streams: usize) -> Result<()> {
    let append = Append {
        content_type: ContentType::TEXT,
        bodies: Bodies::one(b"still here")?,
        or_create: Some(Expiry::Never),
        ..Append::default()
    };
    let (mut beat, mut batches) = (interval(LAP / (streams / BATCH) as u32), JoinSet::new());
    for first in (0..streams).step_by(BATCH).cycle() {
        beat.tick().await;
        let item = |number| {
            let name =
                StreamName::new(&scattered_name("active", number as u64)).expect("a plain name");
            Item { name, op: Op::Append(append.clone()) }
        };
        let (client, items) = (client.clone(), Vec::from_iter((first..first + BATCH).map(item)));
        batches.spawn(async move { client.batch(items).await });
        while let Some(results) = batches.try_join_next() {
            results?.into_iter().try_for_each(|result| result.map(drop))?;
        }
    }
    Ok(())
}

/// Gives all of a node's shards to the others with one command, as an operator might.
pub async fn move_everything_off(trial: &mut Trial, node: usize) -> Result<()> {
    let (view, epoch) = (trial.view().await?, trial.epoch_of(node).await?);
    let new_owners =
        view.nodes.iter().map(|node| node.epoch).filter(|&other| other != epoch).cycle();
    let owned = view.ranges()?.into_iter().filter(|(shard, _)| shard.owner == Some(epoch));
    let orders =
        Vec::from_iter(owned.zip(new_owners).map(|((shard, range), new_owner)| PlanChange {
            range,
            epoch: StreamEpoch(shard.stream_epoch),
            plan: Some(Plan::Move(NodeEpoch(new_owner))),
        }));
    trial.phase("move all of a node's shards at once");
    propose(&*database(trial).await?, &Command::ChangePlans(orders.clone())).await?;
    let moved = async || {
        let view = trial.view().await?;
        let waits = |order: &PlanChange| {
            let start = order.range.start.to_string();
            view.shards.iter().any(|it| it.start == start && it.stream_epoch == order.epoch.0)
        };
        Ok((!orders.iter().any(waits)).then_some(()))
    };
    wait_for("the shards to move", moved).await?;
    trial.endure(Duration::from_secs(3)).await
}

async fn pour_commands(trial: &mut Trial, count: usize) -> Result<()> {
    let database = database(trial).await?;
    let harmless = Command::SetWeight { node: NodeEpoch(trial.epoch_of(0).await?), weight: 1 };
    trial.phase(format!("{count} commands"));
    let proposals = stream::iter(0..count).map(|_| propose(&*database, &harmless));
    proposals.buffer_unordered(8).try_collect::<()>().await?;
    trial.endure(Duration::from_secs(1)).await?;
    let kept = trial.cluster.sql().query("select count(*) from freshet.commands").await?;
    trial.story.figures.insert("commands_kept", kept.parse()?);
    Ok(())
}

/// In seconds, from the start of a new process until it is ready.
async fn time_to_start(trial: &mut Trial, node: usize) -> Result<f64> {
    trial.phase("  restart a node");
    trial.clients.avoid(node, true);
    trial.cluster.terminate(node).await?;
    let begun = Instant::now();
    trial.cluster.restart(node).await?;
    let time = begun.elapsed();
    trial.clients.avoid(node, false);
    trial.cluster.wait_balanced().await?;
    Ok(time.as_secs_f64())
}

async fn database(trial: &Trial) -> Result<Arc<dyn Database>> {
    Ok(freshet_meta::open(&trial.cluster.state().sql_url).await?)
}

async fn propose(database: &dyn Database, command: &Command) -> Result<()> {
    match database.propose(LogPosition(0), command.to_bytes()).await? {
        WriteOutcome::Done(_) => Ok(()),
        refusal => bail!("{command:?} was answered with {refusal:?}"),
    }
}
