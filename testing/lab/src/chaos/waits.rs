//! How much of an outage somebody spent waiting for it to end.

use freshet_checker::{self as checker, Micros, Operation};

use super::clients::is_sentry;
use super::story::{Interval, SECOND};

/// A client that comes back within this time has not stopped asking.
const BREATHER: Micros = SECOND / 5;

/// An `outage` that begins with a failed request lasts until another is served, though nobody may
/// have asked for up to 2 s. Sentries never stop asking. Of other streams, this counts each request,
/// and each bout of them: a stream may be refused again and again while its shard's sentry is served.
pub fn wait(ops: &[Operation], outage: Micros, available: &[Interval]) -> Micros {
    if ops.first().is_some_and(|op| is_sentry(&op.stream)) {
        return outage;
    }
    let mut calls = Vec::from_iter(ops.iter().filter(|op| !op.is_tail()).cloned());
    calls.sort_by_key(|op| (op.is_read(), op.start));
    let (changes, reads) = calls.split_at(calls.partition_point(|op| !op.is_read()));
    let parts = calls.chunks(1).chain(bouts(changes)).chain(bouts(reads));
    let waits = parts.map(|part| checker::check_timing(part, &[], available).longest_outage);
    waits.max().unwrap_or(0).min(outage)
}

/// Cuts `calls`, which are in the order of their starts, wherever nobody was asking.
fn bouts(calls: &[Operation]) -> impl Iterator<Item = &[Operation]> {
    let mut asked_until = 0;
    calls.chunk_by(move |one, next| {
        asked_until = one.end.max(asked_until);
        next.start <= asked_until + BREATHER
    })
}

#[cfg(test)]
mod tests {
    use freshet_checker::{Reply, Request};

    use super::*;

    /// The outage of a stream whose requests take 10 ms and fail, but for the last, and its wait.
    fn figures(starts_ms: impl IntoIterator<Item = Micros>) -> (Micros, Micros) {
        let mut ops = Vec::from_iter(starts_ms.into_iter().map(|ms| Operation {
            stream: "chaos-cold-1".into(),
            start: ms * 1000,
            end: (ms + 10) * 1000,
            request: Request::Delete,
            reply: Reply::Unavailable,
        }));
        ops.last_mut().unwrap().reply = Reply::Deleted;
        let available = std::slice::from_ref(&(0..Micros::MAX));
        let outage = checker::check_timing(&ops, &[], available).longest_outage;
        (outage / 1000, wait(&ops, outage, available) / 1000)
    }

    #[test]
    fn a_client_that_is_refused_promptly_again_and_again_has_waited_all_that_time() {
        assert_eq!(figures((0..=6000).step_by(60)), (6010, 6010));
    }

    #[test]
    fn time_in_which_nobody_asks_is_an_outage_but_no_wait() {
        assert_eq!(figures([0, 1900]), (1910, 10));
    }
}
