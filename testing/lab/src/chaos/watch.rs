//! The same clients and judge, for a cluster that somebody else runs and hurts.
//!
//! Nobody says which nodes are hurt, so that is read from the history: a node is hurt while it
//! fails or holds a request for a stream that other nodes serve.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use freshet_checker::{Micros, Reply, Request};
use tokio::time::sleep;

use super::Size;
use super::clients::{Attempt, Clients, Mix, Observations};
use super::judge::judge;
use super::report::Report;
use super::story::{Interval, QUIET, SECOND, Story};

/// The report has a line for each stretch of this length.
const PHASE: Duration = Duration::from_secs(10);

#[derive(Debug, clap::Args)]
pub struct Watch {
    /// Where clients reach each node. Nodes may vanish, and come back.
    #[arg(long, required = true, value_delimiter = ',')]
    urls: Vec<String>,
    /// For how long to measure the cluster undisturbed, before asking for faults.
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    quiet: Duration,
    /// For how long faults may be injected. Every stream must be readable afterwards.
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// How many streams to create beforehand.
    #[arg(long, default_value_t = 100_000)]
    cold_streams: u64,
    /// Measure the 10 s and the 2 s but do not insist on them, as when the store is taken away.
    #[arg(long)]
    safety_only: bool,
    /// Write the history here, as lines of JSON.
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
}

impl Watch {
    pub async fn run(self, size: Size) -> Result<Report> {
        let mix = Mix { cold_streams: self.cold_streams, ..Mix::of(size) };
        let urls = Vec::from_iter(self.urls.iter().map(|url| url.trim_end_matches('/').to_owned()));
        let label = format!("watch{:08x}", rand::random::<u32>());
        let clients = Clients::start(&urls, &label, mix).await?;
        let mut story = Story::default();
        story.phases.push((QUIET.to_owned(), clients.now()));
        sleep(self.quiet).await;

        eprintln!("Ready for faults, for {}.", humantime::format_duration(self.duration));
        if self.safety_only {
            story.excused.push(clients.now()..Micros::MAX);
        }
        let mut left = self.duration;
        while !left.is_zero() {
            let name = format!("{} s after ready", (self.duration - left).as_secs());
            story.phases.push((name, clients.now()));
            sleep(left.min(PHASE)).await;
            left = left.saturating_sub(PHASE);
        }

        let end = clients.now();
        let observations = clients.finish().await;
        story.hurt = hurt_nodes(&observations);
        let hurt = story.hurt.iter().map(|(_, interval)| interval.end - interval.start);
        story.figures.insert("node_seconds_seen_hurt", hurt.sum::<Micros>() as f64 / 1e6);
        self.history.map(|path| observations.save(&path)).transpose()?;
        Ok(judge("watch", &observations, story, end))
    }
}

fn hurt_nodes(observations: &Observations) -> Vec<(usize, Interval)> {
    let mut hurt = Vec::new();
    for mut appends in observations.by_stream() {
        appends.retain(|it| matches!(it.op.request, Request::Append(_)));
        appends.sort_by_key(|it| it.op.start);
        // The soonest acknowledgement of an append that was sent later.
        let mut relief = Micros::MAX;
        for Attempt { op, via } in appends.into_iter().rev() {
            let is_overtaken = relief.saturating_add(SECOND) < op.end;
            if is_overtaken || !op.is_served() && relief < op.start + SECOND {
                hurt.push((*via, op.start.saturating_sub(SECOND)..op.end));
            } else if matches!(op.reply, Reply::Appended { .. }) {
                relief = relief.min(op.end);
            }
        }
    }
    hurt.sort_by_key(|(node, interval)| (*node, interval.start));
    hurt.dedup_by(|(node, later), (kept_node, kept)| {
        let joins = node == kept_node && later.start <= kept.end;
        kept.end = if joins { kept.end.max(later.end) } else { kept.end };
        joins
    });
    hurt
}
