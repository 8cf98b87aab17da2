//! Which node epochs were sealed, as the nodes' logs tell it, and whether each had been hurt.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};

const JOINED: &str = "joined the cluster";
const SEALED_ANOTHER: &str = "sealed a node";
/// This also shows a node that has sealed itself. One that leaves in good order does not say it.
const EPOCH_OVER: &str = "this node's epoch is over";

/// A suspicion that formed while a node was hurt may take this long to become a seal.
const AFTERMATH: Duration = Duration::from_secs(2);
/// A killed epoch stays dead although its node has been started again. Its seal is due within the time of a failover.
const KILLED_IS_SEALED_WITHIN: Duration = Duration::from_secs(10);

/// The end of one node epoch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Seal {
    /// The node, and when it joined. None if it was sealed before it could say that it had.
    pub joined: Option<(usize, SystemTime)>,
    pub sealed: SystemTime,
    /// As the sealer gave it. None if only the node itself has told of the end.
    pub cause: Option<String>,
}

/// A time in which the lab kept a node from working.
#[derive(Clone, Debug)]
pub struct Injury {
    pub node: usize,
    pub time: Range<SystemTime>,
    pub is_kill: bool,
}

impl Injury {
    pub fn explains(&self, seal: &Seal) -> bool {
        let Range { start, end } = self.time;
        let is_dead = self.is_kill && seal.sealed < start + KILLED_IS_SEALED_WITHIN;
        seal.joined.is_some_and(|(node, joined)| node == self.node && joined <= end)
            && start <= seal.sealed
            && (seal.sealed < end + AFTERMATH || is_dead)
    }
}

/// The seals in order of time. `logs` has the text of each node's log, by the node's number.
/// What is older than `since` is of an earlier run that kept its logs in the same directory.
pub fn read(logs: &[String], since: SystemTime) -> Result<Vec<Seal>> {
    let mut joins = BTreeMap::new();
    let mut ends = BTreeMap::<u64, (SystemTime, Option<String>)>::new();
    for (node, log) in logs.iter().enumerate() {
        for line in log.lines().skip_while(|line| !time(line).is_ok_and(|time| time >= since)) {
            if line.contains(JOINED) {
                joins.insert(number(line, "epoch")?, (node, time(line)?));
            } else if line.contains(SEALED_ANOTHER) || line.contains(EPOCH_OVER) {
                let epoch = number(line, "node").or_else(|_| number(line, "epoch"))?;
                let told = time(line)?;
                let (sealed, cause) = ends.entry(epoch).or_insert((told, None));
                *sealed = told.min(*sealed);
                *cause = cause.take().or(field(line, "cause").map(str::to_owned));
            }
        }
    }
    let seal =
        |(epoch, (sealed, cause))| Seal { joined: joins.get(&epoch).copied(), sealed, cause };
    let mut seals = Vec::from_iter(ends.into_iter().map(seal));
    seals.sort_by_key(|seal| seal.sealed);
    Ok(seals)
}

fn field<'a>(line: &'a str, name: &str) -> Option<&'a str> {
    line.split(' ').find_map(|word| word.strip_prefix(name)?.strip_prefix('='))
}

fn number(line: &str, name: &str) -> Result<u64> {
    let number = field(line, name).and_then(|value| value.parse().ok());
    number.with_context(|| format!("no number `{name}` in the log's line: {line}"))
}

fn time(line: &str) -> Result<SystemTime> {
    let first_word = line.split(' ').next().unwrap_or_default();
    humantime::parse_rfc3339(first_word)
        .with_context(|| format!("no time in the log's line: {line}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(second: u64) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_secs(second)
    }

    fn log(lines: &[(u64, &str)]) -> String {
        let line = |&(second, words): &(u64, &str)| {
            format!(
                "{}  WARN freshet_node: {words}\n",
                humantime::format_rfc3339_micros(at(second))
            )
        };
        lines.iter().map(line).collect()
    }

    #[test]
    fn only_a_kill_explains_a_seal_that_comes_seconds_after_the_node_is_back() {
        let explains = |is_kill, joined, sealed| {
            let seal = Seal { joined: Some((0, at(joined))), sealed: at(sealed), cause: None };
            Injury { node: 0, time: at(10)..at(12), is_kill }.explains(&seal)
        };
        assert!(explains(true, 5, 16));
        assert!(!explains(false, 5, 16) && !explains(true, 13, 16) && !explains(true, 5, 21));
    }

    #[test]
    fn an_injury_explains_only_the_seal_of_the_epoch_that_was_hurt() {
        let victim = log(&[
            (0, "sealed a node node=1 cause=Stalled"),
            (5, "joined the cluster epoch=1"),
            (21, "joined the cluster epoch=30"),
            (22, "this node's epoch is over; joining again epoch=30"),
        ]);
        let bystander = log(&[
            (5, "joined the cluster epoch=2"),
            (11, "sealed a node node=1 cause=Dead"),
            (15, "this node's epoch is over; joining again epoch=2"),
            (21, "sealed a node node=30 cause=Isolated"),
        ]);
        let injury = Injury { node: 0, time: at(10)..at(20), is_kill: false };
        let seals = read(&[victim, bystander], at(5)).unwrap();
        let found = seals
            .iter()
            .map(|seal| (seal.joined.unwrap().0, seal.cause.as_deref(), injury.explains(seal)));
        assert_eq!(
            Vec::from_iter(found),
            [(0, Some("Dead"), true), (1, None, false), (0, Some("Isolated"), false)]
        );
    }
}
