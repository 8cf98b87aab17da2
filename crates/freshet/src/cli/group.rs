//! `freshet group`: how far behind the workers are that share a feed.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::Result;
use clap::{Args, Subcommand};
use freshet_client::{
    Client, Error, FeedEvent, FeedRequest, GroupName, Refusal, StreamName, WorkerStatus,
};
use futures::TryStreamExt;
use serde_json::json;
use tokio::time::timeout;

use super::connection::ConnectionFlags;
use super::failure::{CommandFailure, FailureCode};
use super::output::{OutputFormat, count, table};
use crate::timing::COUNT_CHANGED_STREAMS_FOR;

/// The most changed streams that are counted.
const MAX_CHANGED_STREAMS: usize = 100_000;

#[derive(Subcommand)]
pub enum GroupCommand {
    /// Show a group's lag and its workers
    Status(GroupFlags),
}

#[derive(Args)]
pub struct GroupFlags {
    /// The stream that holds the group's state, such as groups/billing
    #[arg(value_parser = StreamName::new)]
    group: StreamName,
    /// The prefix that its workers follow, such as orders/
    #[arg(long)]
    prefix: String,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    connection: ConnectionFlags,
}

pub async fn run(GroupCommand::Status(flags): GroupCommand) -> Result<()> {
    let client = flags.connection.open().await?;
    let name = GroupName { group: flags.group, prefix: flags.prefix };
    let status = client.group_status(&name).await.map_err(|error| match error {
        Error::Refused(Refusal::NotFound) => {
            FailureCode::NotFound.because("no such group; its first worker creates it")
        }
        error => error.into(),
    })?;
    let (changed, is_exact) = count_changed(&client, name.prefix, status.position.clone()).await?;

    let mut text = format!(
        "Lag: {}{}\nChanged since its position: {}{}\n",
        lag(status.lag_ms),
        if status.first_pass { ", and it has not got through the older streams" } else { "" },
        if is_exact { "" } else { "at least " },
        count(changed as u64, "stream"),
    );
    let row = |WorkerStatus { name, share, lag_ms }: &WorkerStatus| {
        let share = format!("{:.0}%", share * 100.0);
        [name.escape_debug().to_string(), share, lag_ms.map_or("-".to_owned(), lag)]
    };
    let mut rows = vec![["WORKER", "SHARE", "LAG"].map(String::from)];
    rows.extend(status.workers.iter().map(row));
    text += &if status.workers.is_empty() { "No worker is running".into() } else { table(&rows) };

    let mut described = json!(status);
    described["changed_streams"] = changed.into();
    described["changed_streams_exact"] = is_exact.into();
    flags.format.print(described, text)
}

/// How many streams have changed since the position, and whether that is all of them.
async fn count_changed(client: &Client, prefix: String, position: String) -> Result<(usize, bool)> {
    let from = position.into();
    let request = FeedRequest { prefix, from, records: false, live: Some(false), limit: None };
    let mut events = client.feed_with_warnings(request);
    let mut changed = HashSet::new();
    let counting = async {
        while changed.len() < MAX_CHANGED_STREAMS {
            match events.try_next().await.map_err(CommandFailure::from)? {
                Some(FeedEvent::Change(change)) => drop(changed.insert(change.name)),
                Some(_) => {}
                None => return anyhow::Ok(true),
            }
        }
        Ok(false)
    };
    let is_exact = timeout(COUNT_CHANGED_STREAMS_FOR, counting).await.unwrap_or(Ok(false))?;
    Ok((changed.len(), is_exact))
}

fn lag(ms: u64) -> String {
    match ms {
        ..60_000 => format!("{:.1}s", ms as f64 / 1000.0),
        _ => humantime::format_duration(Duration::from_secs(ms / 1000)).to_string(),
    }
}
