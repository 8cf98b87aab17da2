//! Checks what clients sent and got back against Freshet's five promises.
//!
//! It shares no code with the server. A history is a list of [`Operation`]s in any order, all timed
//! by one clock. It must hold every change that was ever sent to its streams; reads may be left out.
//!
//! [`check`] finds what no timing could excuse, and [`check_timing`] measures the two time bounds.
//! Neither searches for an order of events: unique records and sequence numbers give it away, so
//! both take about as long as sorting the history.

mod appends;
mod breach;
mod causes;
mod conditions;
mod earlier;
mod endings;
mod feeds;
mod forks;
mod lives;
mod operation;
mod progress;
mod records;
mod settings;
mod sighting;
mod succession;
mod tails;
mod timing;
mod views;

pub use breach::{Breach, Promise};
pub use feeds::{FeedChange, FeedHistory};
pub use operation::{
    Append, Expiry, Mark, Micros, Operation, Reply, Request, Retention, Stamp, View,
};
pub use timing::{DELIVERY_LIMIT, OUTAGE_LIMIT, Timing, check_timing};
pub use views::{SeenCopy, VersionChange, ViewDeadline, ViewHistory, WatchedView, check_views};

use self::forks::{Forks, Vacancies};
use self::operation::by_stream;

/// The first breach found in each stream, in the order of the streams' names. If a fork does not
/// even fit onto its source, only that.
pub fn check(history: &[Operation]) -> Vec<Breach> {
    check_with_feeds(history, &[])
}

/// The same, for a history in which these change feeds were read too.
pub fn check_with_feeds(history: &[Operation], feeds: &[FeedHistory]) -> Vec<Breach> {
    let forks = Forks::new(history);
    let mut restated = Vec::new();
    for op in history {
        match forks.restate(op) {
            Ok(older) => restated.extend(older),
            Err(breach) => return vec![breach],
        }
    }
    let streams = by_stream(history.iter().chain(&restated));
    let vacancies = Vacancies::new(&streams, &forks);
    let sent = history.iter().map(|op| op.marks_sent().len() as u64).sum();
    let check = |operations| check_stream(operations, sent, &forks, &vacancies, feeds).err();
    streams.iter().map(Vec::as_slice).filter_map(check).collect()
}

/// `sent` counts the records of the whole history.
fn check_stream(
    operations: &[&Operation],
    sent: u64,
    forks: &Forks,
    vacancies: &Vacancies,
    feeds: &[FeedHistory],
) -> Result<(), Breach> {
    let may_inherit = operations.iter().any(|op| op.source().is_some() && op.may_apply());
    let appends = appends::Appends::new(operations, if may_inherit { sent } else { 0 });
    let sightings: Vec<_> = operations.iter().filter_map(|op| sighting::Sighting::of(op)).collect();
    let lives = lives::tell_apart(operations, &sightings, &appends)?;
    succession::check(operations, &lives)?;
    records::check(&lives, &appends)?;
    lives.iter().try_for_each(progress::check_life)?;
    lives.iter().try_for_each(|life| conditions::check(life, &appends))?;
    lives.iter().try_for_each(|life| settings::check(operations, life))?;
    causes::check_closings(operations, &sightings)?;
    causes::check_trims(operations, &lives, &appends)?;
    progress::check_epochs(&sightings)?;
    lives.iter().try_for_each(|life| vacancies.check(life))?;
    forks.check_gone(operations)?;
    feeds.iter().try_for_each(|feed| feeds::check(feed, operations, &lives))?;
    tails::check(operations)
}
