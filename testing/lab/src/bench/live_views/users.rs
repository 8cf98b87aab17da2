//! Users who write to their chats on one device, and watch their list of chats on another.
//!
//! A chat's version is its count of records. Its last record and its metadata say which version has written them.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use freshet_checker::{
    DELIVERY_LIMIT, Micros, OUTAGE_LIMIT, SeenCopy, VersionChange, ViewDeadline, ViewHistory,
    WatchedView, check_views,
};
use freshet_client::{
    Append, Bodies, Client, Config, ContentType, ProducerId, Stamp, View, ViewedStream,
};
use freshet_load::Latencies;
use futures::TryStreamExt;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::bench::target::Target;

const CHATS_PER_USER: usize = 10;
/// The views are held to a deadline for the changes up to each such step.
const DEADLINE_STEP: Duration = Duration::from_millis(250);

#[derive(Args, Clone, Copy, Debug)]
pub struct UserOptions {
    /// Users with 10 chats and a live view of them. Chat N rests for up to N squared tenths of a second between appends
    #[arg(long, default_value_t = 50)]
    users: usize,
    /// Every Nth append to a chat changes its metadata
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u64).range(1..))]
    meta_every: u64,
}

pub struct Users {
    origin: Instant,
    writers: JoinSet<Result<(Arc<str>, Vec<VersionChange>)>>,
    watchers: JoinSet<Result<WatchedView>>,
    stop_writing: CancellationToken,
    stop_watching: CancellationToken,
}

/// The times from an append's acknowledgement until a view shows it.
#[derive(Default)]
pub struct ViewLatencies {
    pub healthy: Latencies,
    pub in_fault: Latencies,
}

fn since(origin: Instant, time: Instant) -> Micros {
    (time - origin).as_micros() as Micros
}

impl Users {
    pub async fn start(
        target: &Target,
        UserOptions { users, meta_every }: UserOptions,
    ) -> Result<Self> {
        let (writers, watchers, stop_writing, stop_watching) = Default::default();
        let mut this =
            Self { origin: Instant::now(), writers, watchers, stop_writing, stop_watching };
        let connect = |direct| {
            let config =
                Config { token: target.tokens.first().cloned(), direct, ..Config::default() };
            Client::connect_with(&target.urls, config)
        };
        let (writing, origin) = (connect(true).await?, this.origin);
        for user in 0..users {
            let prefix = format!("users/{user}/");
            for chat in 0..CHATS_PER_USER {
                let name = Arc::from(format!("{prefix}{chat}"));
                let writer = ChatWriter { client: writing.clone(), name, meta_every, origin };
                let rest_ms = 100 * (chat * chat) as u64;
                this.writers.spawn(writer.run(rest_ms, this.stop_writing.clone()));
            }
            let watching = connect(false).await?;
            this.watchers.spawn(watch(
                watching,
                prefix,
                meta_every,
                origin,
                this.stop_watching.clone(),
            ));
        }
        Ok(this)
    }

    /// Checks all that the users have seen. Only around the fault that was `struck` may a view be over 2 s late.
    pub async fn finish(self, healthy: Range<Instant>, struck: Instant) -> Result<ViewLatencies> {
        let at = |time| since(self.origin, time);
        self.stop_writing.cancel();
        let changes = self.writers.join_all().await.into_iter().collect::<Result<_>>()?;
        let end = at(Instant::now());
        sleep(Duration::from_micros(DELIVERY_LIMIT)).await;
        self.stop_watching.cancel();
        let watches = self.watchers.join_all().await.into_iter().collect::<Result<_>>()?;
        let history = ViewHistory { changes, watches };

        let (healthy, struck) = (at(healthy.start)..at(healthy.end), at(struck));
        let deadline = |acknowledged_before: Micros| {
            let is_early = acknowledged_before + DELIVERY_LIMIT < struck;
            let from = acknowledged_before.max(if is_early { 0 } else { struck + OUTAGE_LIMIT });
            ViewDeadline { acknowledged_before, shown_by: from + DELIVERY_LIMIT }
        };
        let steps = (healthy.start..end).step_by(DEADLINE_STEP.as_micros() as usize).chain([end]);
        if let Some(breach) = check_views(&history, &Vec::from_iter(steps.map(deadline))).first() {
            bail!("{breach}");
        }

        let mut latencies = ViewLatencies::default();
        for WatchedView { prefix, copies, .. } in &history.watches {
            for (name, changes) in history.changes.iter().filter(|it| it.0.starts_with(prefix)) {
                for (version, &VersionChange { acknowledged, .. }) in (1..).zip(changes) {
                    let first = copies.partition_point(|it| it.versions.get(name) < Some(&version));
                    let shown = copies.get(first).context("a change was never shown")?.arrived;
                    let latency = Duration::from_micros(shown.saturating_sub(acknowledged));
                    if healthy.contains(&acknowledged) {
                        latencies.healthy.record(latency);
                    } else if shown > struck {
                        latencies.in_fault.record(latency);
                    }
                }
            }
        }
        Ok(latencies)
    }
}

struct ChatWriter {
    client: Client,
    name: Arc<str>,
    meta_every: u64,
    origin: Instant,
}

impl ChatWriter {
    async fn run(
        self,
        rest_ms: u64,
        stop: CancellationToken,
    ) -> Result<(Arc<str>, Vec<VersionChange>)> {
        let (stream, mut changes) = (self.client.stream(&self.name)?, Vec::new());
        let producer = ProducerId::new("writer")?;
        let rest = || sleep(Duration::from_millis(rand::random_range(0..=rest_ms)));
        while stop.run_until_cancelled(rest()).await.is_some() {
            let version = changes.len() as u64 + 1;
            let stream = match version % self.meta_every {
                0 => stream.with_meta(format!(r#"{{"at":{version}}}"#).parse()?),
                _ => stream.clone(),
            };
            let append = Append {
                content_type: ContentType::JSON,
                bodies: Bodies::new(&[version.to_string()])?,
                stamp: Some(Stamp { producer: producer.clone(), epoch: 0, counter: version - 1 }),
                or_create: Some(Default::default()),
                ..Append::default()
            };
            let sent = since(self.origin, Instant::now());
            stream
                .append_with(append)
                .await
                .with_context(|| format!("appending to {}", self.name))?;
            let acknowledged = since(self.origin, Instant::now());
            changes.push(VersionChange { sent, acknowledged, deletes: false });
        }
        Ok((self.name, changes))
    }
}

async fn watch(
    client: Client,
    prefix: String,
    meta_every: u64,
    origin: Instant,
    stop: CancellationToken,
) -> Result<WatchedView> {
    let (opened, limit) = (since(origin, Instant::now()), CHATS_PER_USER + 1);
    let view = View { with_meta: true, with_last: true, ..View::default() };
    let (mut updates, mut copies) = (client.watch(&prefix, limit, view), Vec::new());
    let version_of = |stream: &ViewedStream| {
        let version = stream.listed.next.0;
        let meta = match version - version % meta_every {
            0 => "{}".to_owned(),
            at => format!(r#"{{"at":{at}}}"#),
        };
        let is_whole = stream.meta.as_ref().is_some_and(|it| it.as_str() == meta)
            && stream.last == Some(version.to_string().into());
        ensure!(is_whole, "a view shows parts of different versions: {stream:?}");
        Ok((stream.listed.name.as_str().into(), version as usize))
    };
    while let Some(streams) = stop.run_until_cancelled(updates.try_next()).await {
        let (arrived, streams) =
            (since(origin, Instant::now()), streams?.context("a view has ended")?);
        let is_sorted = streams.is_sorted_by(|a, b| a.listed.changed_ms >= b.listed.changed_ms);
        ensure!(is_sorted, "a view is out of order: {streams:?}");
        copies.push(SeenCopy {
            arrived,
            versions: streams.iter().map(version_of).collect::<Result<_>>()?,
        });
    }
    Ok(WatchedView { prefix, limit, opened, ended: None, copies })
}
