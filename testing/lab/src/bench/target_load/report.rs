//! The timeline of the target's load, and the figures that sum it up.

use std::path::PathBuf;
use std::time::Duration;
use std::{fmt, fs};

use anyhow::{Context, Result, ensure};
use freshet_load::Latencies;
use freshet_load::target::{Counted, Observed, Timed};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::meter::{Counter, Level, Levels, Usage};
use crate::bench::figures::{Figures, figures};
use crate::bench::peer_meter::cross_zone_dollars_per_month;
use crate::bench::store_meter::StoreUse;

const MIB: f64 = (1 << 20) as f64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Phase {
    WarmUp,
    Steady,
    Kill,
}

/// What happened in some seconds. A latency counts in the line in which it ended.
#[derive(Serialize, Deserialize)]
pub(super) struct Line {
    /// Counted from the load's beginning.
    pub end: Duration,
    pub phase: Phase,
    pub seen: Observed,
    pub used: Usage,
    pub levels: Levels,
    pub store: Option<StoreUse>,
}

/// A heading, the digits after the point, and the figure.
type Column = (&'static str, usize, fn(&Line) -> f64);

const COLUMNS: [Column; 20] = [
    ("    s", 0, |line| line.end.as_secs_f64()),
    ("delivered/s", 0, |line| line.per_s(Timed::Delivery)),
    ("  p50", 0, |line| line.ms(Timed::Delivery, 50.0)),
    ("  p99", 0, |line| line.ms(Timed::Delivery, 99.0)),
    ("  max", 0, |line| line.ms(Timed::Delivery, 100.0)),
    ("create99", 0, |line| line.ms(Timed::Create, 99.0)),
    ("replays/s", 0, |line| line.per_s(Timed::Replay)),
    ("replay99", 0, |line| line.ms(Timed::Replay, 99.0)),
    ("list99", 0, |line| line.ms(Timed::Listing, 99.0)),
    ("cores", 1, |line| line.used.per_s(Counter::NodeCpu)),
    ("  MiB", 0, |line| line.levels.get(Level::MostResidentBytes) / MIB),
    (" runs", 0, |line| line.levels.get(Level::Runs)),
    ("due", 0, |line| line.levels.get(Level::CompactionsDue)),
    ("WAL-lag", 0, |line| line.levels.get(Level::MostLogLag) * 1e3),
    (" GET/s", 0, |line| line.used.per_s(Counter::Gets)),
    ("PUT/s", 0, |line| line.store.as_ref().map_or(0.0, |store| store.per_s.put)),
    ("   GB", 1, |line| line.levels.get(Level::StoredBytes) / 1e9),
    ("store-cores", 1, |line| line.used.per_s(Counter::StoreCpu)),
    ("load-cores", 1, |line| line.used.per_s(Counter::GeneratorCpu)),
    ("late99", 0, |line| line.ms(Timed::Lateness, 99.0)),
];

impl Line {
    pub fn heading() -> String {
        COLUMNS.map(|(heading, ..)| heading).join(" ")
    }

    fn per_s(&self, what: Timed) -> f64 {
        self.seen.done(what) as f64 / self.used.get(Counter::Seconds)
    }

    fn ms(&self, what: Timed, percent: f64) -> f64 {
        self.seen.percentile_ms(what, percent).unwrap_or_default()
    }
}

impl fmt::Display for Line {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (heading, digits, figure) in COLUMNS {
            write!(out, "{:width$.digits$} ", figure(self), width = heading.len())?;
        }
        out.write_str(match self.phase {
            Phase::WarmUp => "warm-up",
            Phase::Steady => "",
            Phase::Kill => "kill",
        })
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Timeline {
    pub lines: Vec<Line>,
    /// What was still under way when the load stopped.
    pub after_the_end: Observed,
}

impl Timeline {
    fn in_phase(&self, phase: Phase) -> impl Iterator<Item = &Line> + Clone {
        self.lines.iter().filter(move |line| line.phase == phase)
    }

    fn sum_of(&self, phase: Phase) -> (Observed, Usage) {
        let (mut seen, mut used) = <(Observed, Usage)>::default();
        for line in self.in_phase(phase) {
            seen += line.seen.clone();
            used += line.used.clone();
        }
        (seen, used)
    }

    /// The longest that a delivery, an append, a create or a replay took.
    fn longest_wait_ms(&self, phase: Phase) -> Option<f64> {
        use Timed::{Append, ColdAppend, Create, Delivery, Replay};
        let ends_in_it = self.lines.last().is_some_and(|line| line.phase == phase);
        let rest = ends_in_it.then_some(&self.after_the_end);
        let all = self.in_phase(phase).map(|line| &line.seen).chain(rest);
        let kinds = [Delivery, Append, ColdAppend, Create, Replay];
        let waits = all.flat_map(|seen| kinds.map(|what| seen.percentile_ms(what, 100.0)));
        waits.flatten().reduce(f64::max)
    }

    /// All but those named after the kill leave out its lines, and the warm-up's.
    pub fn figures(&self) -> Figures {
        let Some(last) = self.in_phase(Phase::Steady).last() else { return Figures::new() };
        let (seen, used) = self.sum_of(Phase::Steady);
        let per_s = |count: u64| count as f64 / used.get(Counter::Seconds);
        let p99 = |what| json!(seen.percentile_ms(what, 99.0));
        let p99_of_lines = self.in_phase(Phase::Steady).map(|line| line.ms(Timed::Delivery, 99.0));
        let counted = |what| json!(self.lines.iter().map(|it| it.seen.count(what)).sum::<u64>());
        let appends = seen.done(Timed::Append) + seen.done(Timed::ColdAppend);
        let client_bytes = seen.count(Counted::BytesSent) + seen.count(Counted::BytesReceived);
        let (in_kill, _) = self.sum_of(Phase::Kill);
        let mut all = figures([
            ("appends_per_s", json!(per_s(appends))),
            ("creates_per_s", json!(per_s(seen.done(Timed::Create)))),
            ("replays_per_s", json!(per_s(seen.done(Timed::Replay)))),
            ("listings_per_s", json!(per_s(seen.done(Timed::Listing)))),
            ("delivery_p50_ms", json!(seen.percentile_ms(Timed::Delivery, 50.0))),
            ("delivery_p99_ms", p99(Timed::Delivery)),
            ("delivery_p99_ms_stock", p99(Timed::StockDelivery)),
            ("delivery_p99_ms_worst_line", json!(p99_of_lines.reduce(f64::max))),
            ("create_p99_ms", p99(Timed::Create)),
            ("cold_append_p99_ms", p99(Timed::ColdAppend)),
            ("replay_p99_ms", p99(Timed::Replay)),
            ("listing_p99_ms", p99(Timed::Listing)),
            ("deletion_p99_ms", p99(Timed::Deletion)),
            ("longest_wait_ms", json!(self.longest_wait_ms(Phase::Steady))),
            ("kill_longest_wait_ms", json!(self.longest_wait_ms(Phase::Kill))),
            ("kill_longest_delivery_ms", json!(in_kill.percentile_ms(Timed::Delivery, 100.0))),
            ("retries", counted(Counted::Retries)),
            ("arrivals_skipped", counted(Counted::Skipped)),
            ("expired", counted(Counted::Expired)),
            ("expired_late", counted(Counted::ExpiredLate)),
            ("node_cores", json!(used.per_s(Counter::NodeCpu))),
            ("node_mib", json!((last.levels.get(Level::MostResidentBytes) / MIB) as u64)),
            ("writers", json!(last.levels.get(Level::Writers) as u64)),
            (
                "runs_per_shard",
                json!(last.levels.get(Level::Runs) / last.levels.get(Level::Shards)),
            ),
            ("generator_cores", json!(used.per_s(Counter::GeneratorCpu))),
            ("generator_late_p99_ms", p99(Timed::Lateness)),
            ("client_mb_per_s", json!(per_s(client_bytes) / 1e6)),
        ]);
        all.extend(self.store_figures(&used));
        all
    }

    fn store_figures(&self, used: &Usage) -> Figures {
        let (mut bare_put, mut puts, mut dollars) = (<Latencies>::default(), 0.0, 0.0);
        for line in self.in_phase(Phase::Steady) {
            let Some(store) = &line.store else { return Figures::new() };
            let weight = line.used.get(Counter::Seconds) / used.get(Counter::Seconds);
            bare_put += store.bare_put.clone();
            puts += weight * store.per_s.put;
            dollars += weight * store.dollars_per_month();
        }
        let between_zones = cross_zone_dollars_per_month(used.per_s(Counter::CrossZoneBytes));
        figures([
            ("bare_put_p99_ms", json!(bare_put.percentile_ms(99.0))),
            ("store_cores", json!(used.per_s(Counter::StoreCpu))),
            ("store_read_mb_per_s", json!(used.per_s(Counter::BytesRead) / 1e6)),
            ("store_written_mb_per_s", json!(used.per_s(Counter::BytesWritten) / 1e6)),
            ("put_per_s", json!(puts)),
            ("get_per_s", json!(used.per_s(Counter::Gets))),
            ("get_per_s_heads", json!(used.per_s(Counter::LoadGets))),
            ("get_per_s_records_and_listings", json!(used.per_s(Counter::ReplayGets))),
            ("get_per_s_compaction", json!(used.per_s(Counter::CompactionGets))),
            ("dollars_per_month", json!(dollars)),
            ("dollars_per_month_cross_zone", json!(between_zones)),
        ])
    }
}

/// Prints the timeline of all shares together, and returns its figures. All shares saw the same nodes
/// and store, so those are taken from the first.
pub fn merge(files: &[PathBuf]) -> Result<Figures> {
    let mut shares = files.iter().map(|file| {
        let saved = fs::read(file).with_context(|| format!("reading {}", file.display()))?;
        anyhow::Ok(serde_json::from_slice::<Timeline>(&saved)?)
    });
    let mut whole = shares.next().context("give a file for each share")??;
    for share in shares {
        let Timeline { lines, after_the_end } = share?;
        ensure!(lines.len() == whole.lines.len(), "the shares did not run for the same time");
        whole.after_the_end += after_the_end;
        for (sum, line) in whole.lines.iter_mut().zip(lines) {
            sum.seen += line.seen;
            sum.used.add(Counter::GeneratorCpu, line.used.get(Counter::GeneratorCpu));
        }
    }
    println!("{}", Line::heading());
    whole.lines.iter().for_each(|line| println!("{line}"));
    Ok(whole.figures())
}
