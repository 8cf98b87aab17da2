//! `freshet cluster`: asks the admin port for a change, and waits until the cluster has made it.

mod admin;
mod purge;
mod view;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use freshet_client::StreamName;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::sleep;

pub use self::admin::{AdminClient, AdminFlags};
use self::purge::PurgesStatus;
use self::view::{ClusterStatus, MemberStatus, ShardStatus};
use super::failure::FailureCode;
use super::output::{OutputFormat, count, progress};
use crate::timing;

#[derive(Args)]
pub struct ClusterFlags {
    #[command(subcommand)]
    command: ClusterCommand,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    admin: AdminFlags,
}

#[derive(Subcommand)]
enum ClusterCommand {
    /// Show the nodes and their shards
    Status,
    /// Move every shard off a node. It goes on relaying, and takes none until it is weighed again
    Drain {
        /// Its number, URL or host
        node: String,
    },
    /// Set a node's share of the load, against the others'. This undoes a drain
    Weigh {
        /// Its number, URL or host
        node: String,
        weight: u16,
    },
    /// Move a stream's shard to a node, and pin it there
    Move {
        #[command(flatten)]
        selector: ShardSelector,
        /// The node's number, URL or host
        #[arg(long, value_name = "NODE")]
        to: String,
    },
    /// Let the cluster place a shard that was moved
    Unpin {
        #[command(flatten)]
        selector: ShardSelector,
        /// Every pinned shard
        #[arg(long, group = "ShardSelector")]
        all: bool,
    },
    /// End an upgrade once every node runs the new release. After this there is no rollback
    #[command(alias = "finalize-upgrade")]
    FinaliseUpgrade,
    /// Remove all deleted records from the bucket now, and confirm that they have left
    Purge {
        /// Return at once. `freshet cluster status` shows when the purge is complete
        #[arg(long)]
        no_wait: bool,
    },
    /// Accept the loss that stopped a dead node's shards, unless its log is whole again, and serve them
    Resume {
        /// The dead node's number
        node: u64,
    },
    /// Give stopped shards and quarantined work one more attempt. This loses no data, but may crash a node
    Retry,
    /// Give up, for good, whatever cannot be read in a shard's runs and stream objects
    AcceptLoss {
        #[command(flatten)]
        selector: ShardSelector,
    },
}

#[derive(Args)]
#[group(required = true, multiple = false)]
struct ShardSelector {
    /// A stream in the shard
    #[arg(value_parser = StreamName::new)]
    stream: Option<StreamName>,
    /// Or the shard's start, as `status --json` has it
    #[arg(long, value_name = "HASH")]
    shard: Option<String>,
}

impl ShardSelector {
    /// A hash in the shard. It stays right if the shard splits meanwhile.
    async fn hash(self, admin: &AdminClient) -> Result<Option<String>> {
        let Some(stream) = self.stream else { return Ok(self.shard.map(|it| it.to_lowercase())) };
        let mut place = admin.get(&["owner", stream.as_str()]).await?;
        Ok(Some(String::deserialize(place["hash"].take())?))
    }
}

pub async fn run(ClusterFlags { command, format, admin }: ClusterFlags) -> Result<()> {
    let admin = &AdminClient::new(admin)?;
    match command {
        ClusterCommand::Status => {
            let status = admin.get(&["cluster"]).await?;
            let view = ClusterStatus::deserialize(&status)?;
            format.print(status, view)
        }
        ClusterCommand::Drain { node } => weigh(admin, format, &node, 0).await,
        ClusterCommand::Weigh { node, weight } => weigh(admin, format, &node, weight).await,
        ClusterCommand::Move { selector, to } => {
            let hash = selector.hash(admin).await?.context("name a stream or a shard")?;
            pin(admin, format, &hash, &to).await
        }
        ClusterCommand::Unpin { selector, .. } => {
            unpin(admin, format, selector.hash(admin).await?).await
        }
        ClusterCommand::FinaliseUpgrade => finalise_upgrade(admin, format).await,
        ClusterCommand::Purge { no_wait } => purge(admin, format, no_wait).await,
        ClusterCommand::Resume { node } => resume(admin, format, node).await,
        ClusterCommand::AcceptLoss { selector } => {
            let hash = selector.hash(admin).await?.context("name a stream or a shard")?;
            accept_loss(admin, format, &hash).await
        }
        ClusterCommand::Retry => retry(admin, format).await,
    }
}

async fn weigh(admin: &AdminClient, format: OutputFormat, node: &str, weight: u16) -> Result<()> {
    let view = admin.view().await?;
    let MemberStatus { epoch, url, .. } = view.node(node)?;
    let number = epoch.to_string();
    admin.order(&["weigh", &number, &weight.to_string()]).await?;
    let left = |view: &ClusterStatus| {
        let node = view.node(&number).context("the node's epoch has ended meanwhile")?;
        let pending = u64::from(node.weight != weight);
        Ok(if weight == 0 { node.shards.max(pending) } else { pending })
    };
    let (task, done) = match weight {
        0 => ("draining", "is drained, and only relays".into()),
        _ => ("weighing", format!("has the weight {weight}")),
    };
    admin.wait_until_done(&format!("{task} node {epoch}"), left).await?;
    let text = format!("node {epoch} ({url}) {done}");
    format.print(json!({ "node": epoch, "url": url, "weight": weight }), text)
}

async fn pin(admin: &AdminClient, format: OutputFormat, hash: &str, node: &str) -> Result<()> {
    let view = admin.view().await?;
    let &MemberStatus { epoch, ref url, .. } = view.node(node)?;
    let number = epoch.to_string();
    admin.order(&["pin", hash, &number]).await?;
    let left = |view: &ClusterStatus| {
        if view.node(&number).map_or(0, |node| node.weight) == 0 {
            let advice = format!("node {epoch} has stopped taking shards; choose another");
            return Err(FailureCode::Conflict.because(advice).into());
        }
        let is_there = |shard: &ShardStatus| shard.has_settled_on(epoch);
        Ok((!view.shard_of(hash).is_some_and(is_there)).into())
    };
    admin.wait_until_done(&format!("moving to node {epoch}"), left).await?;
    let shard = view.shard_of(hash).map_or(hash, |shard| &shard.start);
    let text = format!("shard {shard} is on node {epoch} ({url}), and pinned there");
    format.print(json!({ "shard": shard, "node": epoch, "url": url }), text)
}

/// Unpins the shard that has this hash, or else every shard.
async fn unpin(admin: &AdminClient, format: OutputFormat, hash: Option<String>) -> Result<()> {
    let view = admin.view().await?;
    let pinned = view.shards.iter().filter(|shard| shard.pin.is_some());
    let hashes = hash.map_or_else(|| pinned.map(|it| it.start.clone()).collect(), |it| vec![it]);
    for hash in &hashes {
        admin.order(&["unpin", hash]).await?;
    }
    let pinned = |view: &ClusterStatus| {
        let shards = hashes.iter().filter_map(|hash| view.shard_of(hash));
        Vec::from_iter(shards.filter(|it| it.pin.is_some()).map(|it| it.start.clone()))
    };
    admin.wait_until_done("unpinning", |view| Ok(pinned(view).len() as u64)).await?;
    let freed = pinned(&view);
    let text = format!("unpinned {}", count(freed.len() as u64, "shard"));
    format.print(json!({ "unpinned": freed }), text)
}

async fn finalise_upgrade(admin: &AdminClient, format: OutputFormat) -> Result<()> {
    let view = admin.view().await?;
    let (before, version) = (view.version, view.newest_version());
    admin.order(&["finalise-upgrade", &version.to_string()]).await?;
    let text = match version == before {
        true => format!("the cluster's version is {version}, and no node supports a later one"),
        false => format!("the upgrade is final: the cluster's version has risen to {version}"),
    };
    format.print(json!({ "version": version, "previous_version": before }), text)
}

/// Asks for a purge. It sets no limit on the wait, since one shard's compaction can take many minutes.
async fn purge(admin: &AdminClient, format: OutputFormat, no_wait: bool) -> Result<()> {
    // This finds a node that answers. A second purge would end the undo of streams that are deleted after the first.
    admin.get(&["purge"]).await?;
    let answer: Value = serde_json::from_str(&admin.order(&["purge"]).await?)?;
    let id = u64::deserialize(&answer["id"])?;
    if no_wait {
        let text = "a purge has been requested; `freshet cluster status` shows when it is complete";
        return format.print(json!({ "id": id }), text);
    }
    let bar = progress("{spinner} {msg}", None);
    loop {
        let status = admin.get(&["purge"]).await;
        let status = status.context("the purge continues, but cannot be watched")?;
        let PurgesStatus { position, completed, running } = PurgesStatus::deserialize(status)?;
        if let Some(completed) = completed.filter(|completed| completed.id >= id) {
            drop(bar);
            let json = json!({ "id": completed.id, "requested_at": completed.requested_at });
            return format.print(json, completed.confirmation());
        }
        match running {
            Some(running) if position >= id && running.awaits_old_versions() => {
                return Err(FailureCode::Conflict.because(running.to_string()).into());
            }
            Some(running) => bar.set_message(running.to_string()),
            None if position < id => {}
            None => {
                let advice = "the database has been rebuilt, which ends a purge; run this again";
                return Err(FailureCode::Unavailable.because(advice).into());
            }
        }
        sleep(timing::POLL_CLUSTER_EVERY).await;
    }
}

async fn resume(admin: &AdminClient, format: OutputFormat, node: u64) -> Result<()> {
    admin.post(&["resume", &node.to_string()]).await?;
    let left = |view: &ClusterStatus| {
        Ok(view.stops().filter(|stop| stop.node_epoch == node).count() as u64)
    };
    admin.wait_until_done(&format!("resuming the shards of node {node}"), left).await?;
    format.print(json!({ "resumed": node }), format_args!("the shards of node {node} are resumed"))
}

/// Returns once the retry is in the command log. Whether it succeeds shows only later.
async fn retry(admin: &AdminClient, format: OutputFormat) -> Result<()> {
    let jobs = Vec::from_iter(admin.view().await?.failed_jobs());
    admin.post(&["retry"]).await?;
    let text = format!("retrying {}; see `freshet cluster status`", jobs.join(", "));
    format.print(json!({ "retried": jobs }), text)
}

/// Returns once the request is in the command log, since the salvage has to read the whole shard.
async fn accept_loss(admin: &AdminClient, format: OutputFormat, hash: &str) -> Result<()> {
    let view = admin.view().await?;
    admin.order(&["accept-loss", hash]).await?;
    let shard = view.shard_of(hash).map_or(hash, |shard| &shard.start);
    let text = format!("shard {shard} is being salvaged; its owner's log will list what was lost");
    format.print(json!({ "salvaging": shard }), text)
}
