//! `freshet group`: how far behind the workers are that share a feed, and the changes that they have parked.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::Result;
use clap::{Args, Subcommand};
use freshet_client::{
    Client, Error, FailedChange, FeedEvent, FeedRequest, GroupName, ParkedChange, Refusal,
    StreamName, WorkerStatus,
};
use futures::TryStreamExt;
use serde_json::json;
use tokio::time::timeout;

use super::connection::ConnectionFlags;
use super::failure::{CommandFailure, FailureCode};
use super::output::{OutputFormat, count, table, time};
use crate::timing::COUNT_CHANGED_STREAMS_FOR;

/// The most changed streams that are counted.
const MAX_CHANGED_STREAMS: usize = 100_000;

#[derive(Subcommand)]
pub enum GroupCommand {
    /// Show a group's lag and its workers
    Status(GroupFlags),
    /// List the changes that its workers have parked
    Parked(GroupFlags),
    /// Give parked changes to its workers again
    Retry(ParkedFlags),
    /// Forget parked changes; their records stay in their streams
    Drop(ParkedFlags),
}

#[derive(Args)]
pub struct ParkedFlags {
    #[command(flatten)]
    group: GroupFlags,
    /// The changes' numbers, from `freshet group parked`
    #[arg(required_unless_present = "all", conflicts_with = "all")]
    numbers: Vec<u64>,
    /// All of the group's parked changes
    #[arg(long)]
    all: bool,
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

impl GroupFlags {
    async fn open(&self) -> Result<(Client, GroupName)> {
        let name = GroupName { group: self.group.clone(), prefix: self.prefix.clone() };
        Ok((self.connection.open().await?, name))
    }
}

pub async fn run(command: GroupCommand) -> Result<()> {
    match command {
        GroupCommand::Status(flags) => show_status(flags).await,
        GroupCommand::Parked(flags) => list_parked(flags).await,
        GroupCommand::Retry(selection) => change_parked(selection, true).await,
        GroupCommand::Drop(selection) => change_parked(selection, false).await,
    }
}

fn explain(error: Error) -> CommandFailure {
    match error {
        Error::Refused(Refusal::NotFound) => {
            FailureCode::NotFound.because("no such group; its first worker creates it")
        }
        error => error.into(),
    }
}

async fn list_parked(flags: GroupFlags) -> Result<()> {
    let (client, name) = flags.open().await?;
    let parked = client.parked(name).list().await.map_err(explain)?;
    if flags.format.json {
        return parked.iter().try_for_each(|it| flags.format.print(json!(it), ""));
    }
    let row = |ParkedChange { number, change, parked_ms, retrying }: &ParkedChange| {
        let records = match *change {
            FailedChange { deleted: true, .. } => "deletion".to_owned(),
            FailedChange { first, next, .. } if first == next => "none".to_owned(),
            FailedChange { first, next, .. } => format!("{first}-{}", next.0 - 1),
        };
        let state = if *retrying { "retrying" } else { "parked" };
        let [stream, reason] = [change.stream.as_str(), &change.reason].map(str::escape_debug);
        [
            number.to_string(),
            stream.to_string(),
            records,
            time(*parked_ms),
            state.into(),
            reason.to_string(),
        ]
    };
    let mut rows =
        vec![["NUMBER", "STREAM", "RECORDS", "SINCE", "STATE", "REASON"].map(String::from)];
    rows.extend(parked.iter().map(row));
    flags
        .format
        .print("", if parked.is_empty() { "No change is parked".into() } else { table(&rows) })
}

async fn change_parked(
    ParkedFlags { group, mut numbers, all }: ParkedFlags,
    retries: bool,
) -> Result<()> {
    let (client, name) = group.open().await?;
    let parked = client.parked(name);
    let present = Vec::from_iter(parked.list().await.map_err(explain)?.iter().map(|it| it.number));
    if let Some(number) = numbers.iter().find(|number| !present.contains(number)) {
        let advice = format!("no change {number} is parked; `freshet group parked` lists them");
        return Err(FailureCode::NotFound.because(advice).into());
    }
    numbers = present.into_iter().filter(|number| all || numbers.contains(number)).collect();
    let changes = count(numbers.len() as u64, "change");
    if retries {
        parked.retry(&numbers).await.map_err(explain)?;
        group
            .format
            .print(json!({"retrying": numbers}), format!("the workers will get {changes} again"))
    } else {
        parked.forget(&numbers).await.map_err(explain)?;
        group.format.print(json!({"dropped": numbers}), format!("dropped {changes}"))
    }
}

async fn show_status(flags: GroupFlags) -> Result<()> {
    let (client, name) = flags.open().await?;
    let status = client.group_status(&name).await.map_err(explain)?;
    let (changed, is_exact) = count_changed(&client, name.prefix, status.position.clone()).await?;

    let mut text = format!(
        "Lag: {}{}\nChanged since its position: {}{}\n",
        lag(status.lag_ms),
        if status.first_pass { ", and it has not got through the older streams" } else { "" },
        if is_exact { "" } else { "at least " },
        count(changed as u64, "stream"),
    );
    if status.parked > 0 {
        text += &format!("Parked: {}\n", count(status.parked as u64, "change"));
    }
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
