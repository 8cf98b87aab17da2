//! `freshet feed`: the changes to every stream under a prefix, on standard output.

use std::io::{Write, stdout};

use clap::Args;
use freshet_client::{
    CommitRequest, Error, FeedEvent, FeedRequest, FeedWorker, StreamChange, StreamName,
};
use futures::TryStreamExt;
use futures::stream::BoxStream;
use serde_json::json;
use tokio::task::spawn_blocking;

use super::connection::ConnectionFlags;
use super::failure::{CommandFailure, FailureCode};
use super::output::{OutputFormat, stdout_closed, unread_stdout_bytes};
use super::records::write_records;

#[derive(Args)]
pub struct FeedFlags {
    /// Only the names that begin with this, such as orders/
    #[arg(default_value = "", hide_default_value = true)]
    prefix: String,
    /// Where to begin: start, now, or a position that --json has printed
    #[arg(long, value_name = "WHERE", default_value = "start")]
    from: String,
    /// Print each new record as a line of JSON, in place of its stream's state
    #[arg(long)]
    records: bool,
    /// Stop once every change so far has been printed
    #[arg(long, conflicts_with_all = ["group", "worker"])]
    once: bool,
    // Lets a follower resume after a long absence. Off because a mirror would keep erased streams.
    // Give it once what is held has been compared with a listing. See
    // `journal/bugs/bug-242-forgotten-deletions.md`.
    /// Go on if the position is so old that some deletions are no longer known
    #[arg(long)]
    allow_forgotten_deletions: bool,
    /// Share the streams with the other workers of this group, whose position is kept in this stream
    #[arg(long, value_name = "STREAM", value_parser = StreamName::new, requires = "worker")]
    group: Option<StreamName>,
    /// A name that no other running worker of the group has
    #[arg(long, value_name = "NAME", requires = "group")]
    worker: Option<String>,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    connection: ConnectionFlags,
}

enum EventSource {
    Whole(BoxStream<'static, Result<FeedEvent, Error>>),
    Share(Box<FeedWorker>),
}

impl EventSource {
    /// The next event, once so many bytes have been `printed`. A group's position never passes what is
    /// still in the pipe, which is lost if its reader dies.
    async fn next(&mut self, printed: u64) -> Result<Option<FeedEvent>, Error> {
        match self {
            Self::Whole(events) => events.try_next().await,
            Self::Share(worker) => {
                let taken = || printed.saturating_sub(unread_stdout_bytes());
                worker.next_with_backlog(printed, taken).await.map(Some)
            }
        }
    }

    /// Prints `lines`, for which a slow reader may take longer than a worker's lease.
    async fn print(&mut self, lines: Vec<u8>) -> anyhow::Result<()> {
        let write = move || stdout().write_all(&lines).and_then(|()| stdout().flush());
        match self {
            Self::Whole(_) => Ok(write()?),
            Self::Share(worker) => {
                let mut writing = spawn_blocking(write);
                let error = tokio::select! {
                    written = &mut writing => return Ok(written??),
                    error = worker.keep_lease() => error,
                };
                // The command must not end in the middle of a line.
                writing.await??;
                Err(CommandFailure::from(error).into())
            }
        }
    }
}

pub async fn feed(flags: FeedFlags) -> anyhow::Result<()> {
    let client = flags.connection.open().await?;
    let prefix = flags.prefix.clone();
    let from = flags.from.clone().into();
    let mut events = match flags.group.clone().zip(flags.worker.clone()) {
        None => EventSource::Whole(client.feed_with_warnings(FeedRequest {
            prefix,
            from,
            records: flags.records,
            live: Some(!flags.once),
            limit: None,
        })),
        Some((group, worker)) => {
            let join = CommitRequest { from, ..CommitRequest::join(group, prefix, worker) };
            EventSource::Share(client.feed_worker(join, flags.records).with_warnings().into())
        }
    };
    let printing = async {
        let mut printed = 0;
        while let Some(event) = events.next(printed).await.map_err(CommandFailure::from)? {
            let mut lines = Vec::new();
            flags.print(event, &mut lines)?;
            printed += lines.len() as u64;
            events.print(lines).await?;
        }
        Ok(())
    };
    tokio::select! {
        printed = printing => printed,
        () = stdout_closed() => Ok(()),
    }
}

impl FeedFlags {
    fn print(&self, event: FeedEvent, out: &mut impl Write) -> anyhow::Result<()> {
        match event {
            FeedEvent::Change(change) if self.records => write_records(&change, out)?,
            FeedEvent::Change(StreamChange { name, id, next, closed, deleted, .. }) => {
                let id = id.to_string();
                let described = json!({"stream": name, "id": id, "next": next, "closed": closed, "deleted": deleted});
                let text = match (deleted, closed) {
                    (true, _) => format!("{:>10}  deleted  {name}", ""),
                    (false, true) => format!("{:>10}  closed   {name}", next.0),
                    (false, false) => format!("{:>10}  open     {name}", next.0),
                };
                writeln!(out, "{}", if self.format.json { described.to_string() } else { text })?;
            }
            FeedEvent::Position { position, up_to_date } if self.format.json => {
                writeln!(out, "{}", json!({"position": position, "up_to_date": up_to_date}))?;
            }
            FeedEvent::Position { .. } | FeedEvent::Meta(_) => {}
            // `--records` prints no deletions anyway.
            FeedEvent::DeletionsForgotten if self.allow_forgotten_deletions || self.records => {
                eprintln!("freshet: {}", FeedEvent::FORGOTTEN_ADVICE);
            }
            FeedEvent::DeletionsForgotten => {
                let advice =
                    format!("{}; --allow-forgotten-deletions goes on", FeedEvent::FORGOTTEN_ADVICE);
                return Err(FailureCode::Conflict.because(advice).into());
            }
        }
        Ok(())
    }
}
