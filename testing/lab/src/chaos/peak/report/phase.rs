//! What the ordinary clients saw in each phase of a trial, and how soon their latency recovered.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, SystemTime};

use freshet_load::{ClientKind, Second, Setback, Tally};
use serde::Serialize;

use super::record::{PhaseKind, PhaseStart, Record};

/// Latency is normal while its p99 is within this factor of the quiet phase's.
const NORMAL_RATIO: f64 = 1.25;

/// Latencies are those of the appends that became due in the phase, however late they got through.
#[derive(Clone, Debug, Serialize)]
pub struct PeakPhase {
    pub name: String,
    pub kind: PhaseKind,
    /// Since the trial began.
    pub start_s: f64,
    pub unix_seconds: Range<u64>,
    pub accepted_per_s: f64,
    pub ack_p99_ms: Option<f64>,
    pub delivery_p99_ms: Option<f64>,
    /// The worse of the two over the quiet phase's. None if some append was never acknowledged.
    pub p99_over_quiet: Option<f64>,
    pub unavailable_s: f64,
    /// None unless nodes were hurt in this phase.
    pub away: Option<LongestAway>,
    pub setbacks: BTreeMap<Setback, u64>,
    /// Of a recovery: the first second whose latency was normal, and from which that of the rest of
    /// the phase, taken together, was too. None if there was no such second.
    pub back_after_s: Option<f64>,
    /// The limit on that, if it has one.
    pub back_within_s: Option<f64>,
    /// Records that stock producers lost.
    pub lost: u64,
}

/// The longest that a stream had appends outstanding and none acknowledged, by where its client was connected.
/// No attempt is left out. A figure is None if there was no such client.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct LongestAway {
    pub at_well_nodes_s: Option<f64>,
    pub at_hurt_nodes_s: Option<f64>,
    /// It goes to each stream's owner, and so is a client of the hurt nodes too.
    pub rust_client_s: Option<f64>,
}

impl LongestAway {
    fn during(seconds: &Range<u64>, tally: &Tally, victims: &[usize]) -> Self {
        let by_node = tally.during(seconds.clone()).away_by_entry_node;
        let longest = |is_hurt| {
            let times = by_node.iter().filter(|(node, _)| victims.contains(node) == is_hurt);
            times.map(|(_, time)| time).max().map(Duration::as_secs_f64)
        };
        let rust_client = tally.by_client.get(ClientKind::Batching.name());
        Self {
            at_well_nodes_s: longest(false),
            at_hurt_nodes_s: longest(true),
            rust_client_s: rust_client
                .map(|it| it.during(seconds.clone()).unavailable.as_secs_f64()),
        }
    }
}

pub fn measure(record: &Record, tally: &Tally) -> Vec<PeakPhase> {
    let last = tally.timeline.last_key_value().map_or(0, |(second, _)| second + 1);
    let ends = record.phases.iter().skip(1).map(|phase| phase.unix_second).chain([last]);
    let spans = record.phases.iter().zip(ends);
    let spans = Vec::from_iter(
        spans.map(|(phase, end)| (phase, phase.unix_second..end.max(phase.unix_second + 1))),
    );
    let quiet = spans.iter().find(|(phase, _)| phase.kind == PhaseKind::Quiet);
    let quiet = quiet.map(|(_, seconds)| tally.during(undisturbed(seconds))).unwrap_or_default();

    let phase = |(start, seconds): (&PhaseStart, Range<u64>)| {
        let kind = start.kind;
        let all = tally.during(seconds.clone());
        let timed = match kind {
            PhaseKind::Quiet | PhaseKind::Recovery => undisturbed(&seconds),
            PhaseKind::TooQuiet | PhaseKind::Other => seconds.clone(),
        };
        let latencies = tally.during(timed.clone());
        let is_recovery = kind == PhaseKind::Recovery;
        PeakPhase {
            name: start.name.clone(),
            kind,
            start_s: record.seconds_to(SystemTime::UNIX_EPOCH + Duration::from_secs(seconds.start)),
            accepted_per_s: all.accepted.count() as f64 / (seconds.end - seconds.start) as f64,
            ack_p99_ms: latencies.ack.percentile_ms(99.0),
            delivery_p99_ms: latencies.delivery.percentile_ms(99.0),
            p99_over_quiet: p99_ratio(&latencies, &quiet),
            unavailable_s: all.unavailable.as_secs_f64(),
            away: (!start.victims.is_empty())
                .then(|| LongestAway::during(&seconds, tally, &start.victims)),
            setbacks: all.setbacks,
            back_after_s: is_recovery.then(|| back_after_s(tally, &timed, &quiet)).flatten(),
            back_within_s: start.recovery_limit.map(|limit| limit.as_secs_f64()),
            lost: all.lost,
            unix_seconds: seconds,
        }
    };
    spans.into_iter().map(phase).collect()
}

/// A calm phase without its last second, whose last appends are in flight when the next fault comes.
fn undisturbed(seconds: &Range<u64>) -> Range<u64> {
    seconds.start..seconds.end - 1
}

fn p99_ratio(time: &Second, quiet: &Second) -> Option<f64> {
    let ack = time.ack.percentile_ms(99.0)? / quiet.ack.percentile_ms(99.0)?;
    let delivery = match quiet.delivery.percentile_ms(99.0) {
        Some(quiet_ms) => time.delivery.percentile_ms(99.0)? / quiet_ms,
        None => 0.0,
    };
    (time.ack.count() >= time.due).then_some(ack.max(delivery))
}

fn back_after_s(tally: &Tally, seconds: &Range<u64>, quiet: &Second) -> Option<f64> {
    let is_normal = |seconds| {
        p99_ratio(&tally.during(seconds), quiet).is_some_and(|ratio| ratio <= NORMAL_RATIO)
    };
    let back =
        seconds.clone().find(|&from| is_normal(from..from + 1) && is_normal(from..seconds.end))?;
    Some((back - seconds.start) as f64)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A second in which 100 appends became due, and `acknowledged` of them took `ms`.
    fn second(ms: u64, acknowledged: u64) -> Second {
        let mut second = Second { due: 100, ..Second::default() };
        (0..acknowledged).for_each(|_| second.ack.record(Duration::from_millis(ms)));
        second
    }

    fn back_after(seconds: &[(u64, u64)]) -> Option<f64> {
        let timeline = (0..).zip(seconds).map(|(at, &(ms, count))| (at, second(ms, count)));
        let tally = Tally { timeline: timeline.collect(), ..Tally::default() };
        back_after_s(&tally, &(0..seconds.len() as u64), &second(100, 100))
    }

    #[test]
    fn latency_is_back_only_after_its_last_relapse() {
        assert_eq!(back_after(&[(900, 100), (110, 100), (400, 100), (120, 100)]), Some(3.0));
    }

    #[test]
    fn the_waits_of_a_hurt_nodes_clients_are_reported_apart_from_the_others() {
        let waits = [(0, 1), (1, 7), (2, 2)].map(|(node, s)| (node, Duration::from_secs(s)));
        let second = Second { away_by_entry_node: waits.into(), ..Second::default() };
        let tally = Tally { timeline: [(5, second)].into(), ..Tally::default() };
        let away = LongestAway::during(&(0..9), &tally, &[1]);
        assert_eq!((away.at_well_nodes_s, away.at_hurt_nodes_s), (Some(2.0), Some(7.0)));
    }

    #[test]
    fn latency_is_not_back_while_appends_go_unacknowledged() {
        assert_eq!(back_after(&[(100, 100), (100, 99)]), None);
    }
}
