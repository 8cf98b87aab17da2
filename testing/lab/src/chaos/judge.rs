//! Holds the clients' testimony against the promises, and measures what each fault cost.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_checker::{self as checker, Micros, OUTAGE_LIMIT, Operation, Reply, Request};
use freshet_load::Latencies;

use super::clients::{Attempt, Observations, is_cold};
use super::report::{Phase, Report};
use super::story::{Interval, QUIET, SECOND, Story, overlap, without};
use super::waits::wait;

/// A stream counts as touched for this long after its new owner has first answered.
const AFTERMATH: Micros = 2 * SECOND;
/// A change that is decided sooner is refused only for what has happened since its arrival.
const LATE_AFTER: Micros = SECOND / 4;
/// A late change may be refused for what has happened so long before its arrival.
const ARRIVAL_IN_DOUBT_FOR: Micros = SECOND;
/// A second with fewer appends than this has no 99th percentile to speak of.
const FEWEST_SAMPLES: u64 = 100;

/// `end` is when the clients were told to stop.
pub fn judge(scenario: &str, observations: &Observations, story: Story, end: Micros) -> Report {
    let attempts = &observations.attempts;
    let everything = Vec::from_iter(attempts.iter().map(|attempt| attempt.op.clone()));
    let breaches = checker::check(&everything);
    drop(everything);

    let run = story.phases.first().map_or(0, |&(_, start)| start)..end;
    let available = without(run.clone(), story.excused.iter().cloned());
    // What is under way when an excuse begins belongs to neither phase.
    let onsets = Vec::from_iter(story.excused.iter().map(|it| it.start..it.start));
    let (mut timed, mut untouched, mut delays) = (Vec::new(), Vec::new(), Vec::new());
    let (mut longest_outage, mut longest_wait, mut slowest_delivery) = (0, 0, 0);
    for attempts in observations.by_stream() {
        let handoffs = handoffs(&attempts);
        let through_well = attempts.iter().filter(|attempt| !is_through_hurt(attempt, &story));
        let ops = Vec::from_iter(through_well.map(|attempt| attempt.op.clone()));
        let healthy = without(run.clone(), story.excused.iter().chain(&handoffs).cloned());
        let timing = checker::check_timing(&ops, &healthy, &available);
        slowest_delivery = slowest_delivery.max(timing.slowest_delivery);
        longest_outage = longest_outage.max(timing.longest_outage);
        longest_wait = longest_wait.max(wait(&ops, timing.longest_outage, &available));
        delays.extend(timing.breaches);
        let spans = ops.iter().filter(|op| is_measured(op)).map(|op| op.start..op.end);
        let touches = || handoffs.iter().chain(&onsets);
        untouched.extend(spans.filter(|span| !touches().any(|it| overlap(it, span))));
        timed.extend(ops.into_iter().filter(|op| !op.is_tail()));
    }
    timed.sort_by_key(|op| op.start);
    untouched.sort_by_key(|span| span.start);

    let phase = |(name, interval): (&str, Interval)| {
        let ops = within(&timed, &interval, |op| op.start);
        let appends = within(&untouched, &interval, |span| span.start);
        let lead_in = interval.start.saturating_sub(OUTAGE_LIMIT)..interval.end;
        let reaching_in = within(&timed, &lead_in, |op| op.start);
        let window = std::slice::from_ref(&interval);
        let outage = checker::check_timing(reaching_in, &[], window).longest_outage;
        Phase {
            name: name.to_owned(),
            start_s: seconds(interval.start),
            is_excused: story.excused.iter().any(|it| it.contains(&interval.start)),
            unavailable_s: seconds(outage),
            failed_requests: ops.iter().filter(|op| !op.is_served()).count(),
            untouched_p99_ms: p99_ms(appends),
            untouched_worst_second_p99_ms: worst_second_p99_ms(appends, interval.start),
        }
    };
    let phases = Vec::from_iter(story.phases_until(end).map(phase));
    let (quiet, faults): (Vec<_>, Vec<_>) = phases.iter().partition(|phase| phase.name == QUIET);
    let faults = faults.iter().filter(|phase| !phase.is_excused);

    let mut failures = Vec::from_iter(breaches.iter().map(ToString::to_string));
    failures.extend(other_failures(observations, &story, &run));
    // The report shows only the first failures, and a slow machine causes hundreds of delays.
    failures.extend(delays.iter().map(ToString::to_string));
    if story.wait_limit.is_some_and(|limit| longest_wait > limit) {
        failures.push(format!("a client has waited for {} s", seconds(longest_wait)));
    }
    Report {
        scenario: scenario.to_owned(),
        operations: attempts.len(),
        longest_unavailable_s: seconds(longest_outage),
        longest_wait_s: seconds(longest_wait),
        slowest_delivery_s: seconds(slowest_delivery),
        quiet_p99_ms: quiet.first().and_then(|phase| phase.untouched_p99_ms),
        untouched_worst_second_p99_ms: faults
            .filter_map(|phase| phase.untouched_worst_second_p99_ms)
            .reduce(f64::max),
        damage_errors: observations.damage.len(),
        phases,
        figures: story.figures,
        failures,
    }
}

/// What is wrong although it breaks none of the five promises.
fn other_failures(observations: &Observations, story: &Story, run: &Interval) -> Vec<String> {
    let mut failures = [&story.failures[..], &observations.wrongs].concat();
    let damaged_from = story.damaged_from.unwrap_or(Micros::MAX);
    let false_alarms = observations.damage.iter().filter(|&&(at, _)| at < damaged_from);
    failures.extend(false_alarms.map(|(at, words)| format!("at {at} all was sound, but {words}")));
    if story.damaged_from.is_some() && observations.damage.is_empty() {
        failures.push("no client ran into the damage".to_owned());
    }
    if story.is_seamless {
        let seen = observations.attempts.iter().filter(|it| run.contains(&it.op.end));
        let errors = seen.filter(|it| match it.op.request {
            // A tail's own leaving is written down as unknown.
            Request::Tail { .. } => it.op.reply == Reply::Unavailable,
            _ => !it.op.is_served() && !is_refused_as_late(&it.op, &observations.attempts),
        });
        failures.extend(errors.map(|attempt| format!("a client saw an error: {attempt:?}")));
    }
    failures
}

/// Whether the promise on late changes demands this refusal, or allows it: another request has deleted or created its
/// stream since the change arrived, or just before if the change has waited.
fn is_refused_as_late(op: &Operation, attempts: &[Attempt]) -> bool {
    // A creation stands only in the way of a change that can destroy or replace something.
    let only_adds = match &op.request {
        Request::Create { .. } | Request::Fork { .. } => true,
        Request::Append(append) => !append.close && !append.trim,
        Request::Trim { .. } | Request::Delete | Request::Claim | Request::Configure { .. } => {
            false
        }
        _ => return false,
    };
    let doubt = if op.end - op.start >= LATE_AFTER { ARRIVAL_IN_DOUBT_FOR } else { 0 };
    let since_arrival = op.start.saturating_sub(doubt)..op.end;
    let is_rival = |other: &Operation| {
        let has_taken_effect = match other.reply {
            Reply::Deleted => true,
            Reply::Created(_) => !only_adds,
            _ => false,
        };
        has_taken_effect
            && other.stream == op.stream
            && overlap(&since_arrival, &(other.start..other.end))
    };
    op.reply == Reply::Unavailable && attempts.iter().any(|it| is_rival(&it.op))
}

fn is_through_hurt(Attempt { op, via }: &Attempt, story: &Story) -> bool {
    story.hurt.iter().any(|(node, hurt)| node == via && overlap(hurt, &(op.start..op.end)))
}

/// Waking a cold stream takes a read from the store, and would drown out all else.
fn is_measured(op: &Operation) -> bool {
    matches!(op.request, Request::Append(_)) && !is_cold(&op.stream)
}

/// When the stream's owner was failing or changing, as the stream epochs in the answers show.
fn handoffs(attempts: &[&Attempt]) -> Vec<Interval> {
    // For each epoch, the first answer from it and the last request that it served.
    let mut reigns = BTreeMap::<u64, (Micros, Micros)>::new();
    for Attempt { op, .. } in attempts {
        if let Reply::Created(view) | Reply::Found(view) | Reply::Appended { view, .. } = op.reply
            && let Some(epoch) = view.epoch
        {
            let (first, last) = reigns.entry(epoch).or_insert((op.end, op.start));
            (*first, *last) = (op.end.min(*first), op.start.max(*last));
        }
    }
    // An owner that is cut off from its peers serves its own clients to the last.
    let handoff = |(&(_, last), &(first, _)): (&(Micros, Micros), &(Micros, Micros))| {
        last.min(first.saturating_sub(OUTAGE_LIMIT))..first + AFTERMATH
    };
    reigns.values().zip(reigns.values().skip(1)).map(handoff).collect()
}

fn within<'a, T>(sorted: &'a [T], interval: &Interval, time: impl Fn(&T) -> Micros) -> &'a [T] {
    let index = |moment| sorted.partition_point(|it| time(it) < moment);
    &sorted[index(interval.start)..index(interval.end)]
}

fn p99_ms(spans: &[Interval]) -> Option<f64> {
    let mut latencies = <Latencies>::default();
    spans.iter().for_each(|span| latencies.record(Duration::from_micros(span.end - span.start)));
    latencies.percentile_ms(99.0).filter(|_| latencies.count() >= FEWEST_SAMPLES)
}

fn worst_second_p99_ms(spans: &[Interval], origin: Micros) -> Option<f64> {
    let second = |span: &Interval| (span.start - origin) / SECOND;
    spans.chunk_by(|one, next| second(one) == second(next)).filter_map(p99_ms).reduce(f64::max)
}

fn seconds(time: Micros) -> f64 {
    (time / 1000) as f64 / 1000.0
}
