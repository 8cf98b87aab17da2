//! `surge`: the load triples within 10 s, and standbys become writers while the clients go on.
//!
//! One machine cannot generate what a dozen writers take by default. So `--writer-load` is lowered,
//! and the nodes are not pinned. What remains is the coordinator's decisions, and the moves.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::Result;
use freshet_harness::FEWEST_WRITERS;

use crate::chaos::Size;
use crate::chaos::peak::report::Limit::{AtLeast, AtMost};
use crate::chaos::peak::report::PeakReport;
use crate::chaos::peak::stage::Stage;
use crate::chaos::peak::trial::Trial;

/// The first rate of appends, in units of `--writer-load`. The fewest writers are enough for it.
const FIRST_LOAD: usize = 2;
const GROWTH: usize = 3;
/// The writers that the last rate of appends needs.
const WRITERS_NEEDED: usize = FIRST_LOAD * GROWTH;
/// The coordinator leaves headroom, and counts reads, retries and the size of records too.
const MOST_WRITERS: usize = WRITERS_NEEDED * 3 / 2;
const RISE: Duration = Duration::from_secs(10);
/// How long after the rise the cluster may take to have all of its writers.
const FOLLOWED_WITHIN: Duration = Duration::from_secs(15);
const SAMPLE_EVERY: Duration = Duration::from_millis(250);
const UNAVAILABLE_LIMIT_S: f64 = 2.0;

/// Over twice the most writers, since a load that needs half of the nodes is given all of them.
pub fn nodes(size: Size) -> usize {
    size.pick(20, 24)
}

pub async fn run(mut stage: Stage, writer_load: Option<usize>) -> Result<PeakReport> {
    let writer_load = writer_load.unwrap_or(stage.size.pick(400, 5_000));
    stage.cluster.node_flags.push(format!("--writer-load={writer_load}"));
    stage.load.appends_per_s = (FIRST_LOAD * writer_load) as f64;
    stage.load.streams = 10 * writer_load as u64;
    stage.load.tailers = 2 * writer_load as u64;
    stage.load.workers = stage.size.pick(2, 4);
    // Creating streams at full speed would be a surge of its own, whose writers stay for minutes.
    stage.idle_streams = 0;
    stage.load.setup_concurrency = (writer_load / 10).div_ceil(stage.load.workers);
    let mut trial = Trial::start(stage).await?;
    trial.note("writer_load", writer_load as f64);
    let mut history = WriterHistory::default();
    let outcome = play(&mut trial, &mut history).await;
    let judge = async |report: &mut PeakReport| {
        let unavailable_s = report.longest_unavailable_s;
        report.require("longest unavailable, s", unavailable_s, AtMost(UNAVAILABLE_LIMIT_S));
        history.judge(report);
        Ok(())
    };
    trial.finish(outcome, judge).await
}

async fn play(trial: &mut Trial, history: &mut WriterHistory) -> Result<()> {
    trial.phase("warm-up").await;
    trial.run_phase_for(trial.size.seconds(1, 10)).await?;
    trial.be_quiet().await?;

    trial.phase("the load triples").await;
    let first_rate = trial.load.rate();
    let began = Instant::now();
    let mut settled = false;
    // The full size watches for longer than the coordinator waits before it removes a writer.
    let end = RISE + FOLLOWED_WITHIN + trial.size.seconds(10, 150);
    while began.elapsed() < end {
        let risen = began.elapsed().div_duration_f64(RISE).min(1.0);
        trial.load.set_rate(first_rate * (1.0 + risen * (GROWTH - 1) as f64));
        let writers = trial.cluster.writers().await?;
        history.0.push((began.elapsed(), BTreeSet::from_iter(writers)));
        if !settled && began.elapsed() >= RISE + FOLLOWED_WITHIN {
            settled = true;
            trial.phase("at three times the load").await;
        }
        trial.run_for(SAMPLE_EVERY).await?;
    }
    trial.cluster.wait_balanced().await
}

/// The nodes that owned shards, at times since the load began to rise.
#[derive(Default)]
struct WriterHistory(Vec<(Duration, BTreeSet<usize>)>);

impl WriterHistory {
    fn judge(&self, report: &mut PeakReport) {
        let first = self.0.first().map(|(_, writers)| writers.len() as f64);
        report.require("writers before", first, AtMost(FEWEST_WRITERS as f64));
        let last = self.0.last().map(|(_, writers)| writers.len() as f64);
        report.require("writers after, too few", last, AtLeast(WRITERS_NEEDED as f64));
        report.require("writers after, too many", last, AtMost(MOST_WRITERS as f64));

        let changes = self.0.array_windows().filter(|[(_, before), (_, after)]| before != after);
        let removed = changes.clone().map(|[(_, before), (_, after)]| (before - after).len());
        report.require("writers that became standbys", removed.sum::<usize>() as f64, AtMost(0.0));
        let last_change = changes.clone().next_back().map(|[_, (at, _)]| at.saturating_sub(RISE));
        report.target(
            "from the end of the rise to the last new writer, s",
            last_change.map(|time| time.as_secs_f64()),
            AtMost(FOLLOWED_WITHIN.as_secs_f64()),
        );
        let steps = changes.map(|[_, (at, writers)]| format!("{} at {at:.1?}", writers.len()));
        report.notes.push(format!("writers: {}", Vec::from_iter(steps).join(", ")));
    }
}
