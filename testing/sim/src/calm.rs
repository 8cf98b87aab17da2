//! A stretch without faults, in which tails are owed their records in time.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_checker::{Operation, Reply, Request, check_timing};
use freshet_core::StreamName;

use crate::clients::{Stream, Workload, micros};
use crate::world::executor::{self, sleep};

pub struct Calm {
    since: Duration,
    /// Excused, since their owner was sealed as a late result of the faults.
    orphans: Vec<StreamName>,
    /// The forks of those, whose readers are owed nothing until they have read what is inherited.
    descendants: Vec<StreamName>,
}

impl Calm {
    /// Long enough for a delivery to be overdue.
    pub const LENGTH: Duration = Duration::from_secs(3);

    pub async fn pass(workload: &Workload) -> Self {
        let cluster = &workload.cluster;
        let seed = cluster.servers().first().map(|server| server.node.seed());
        let (since, before) = (executor::now(), cluster.audit.map());
        sleep(Self::LENGTH).await;
        let after = cluster.audit.map();
        let owner = |name| before.shard_of(seed?.hash(name)).owner();
        let (mut orphans, mut descendants) = (Vec::new(), Vec::new());
        for Stream { name, source, .. } in &workload.streams {
            let source = source.map(|at| &workload.streams[at].name);
            if owner(name).is_some_and(|owner| !after.is_live(owner)) {
                orphans.push(name.clone());
            } else if source.is_some_and(|it| orphans.contains(it) || descendants.contains(it)) {
                descendants.push(name.clone());
            }
        }
        Self { since, orphans, descendants }
    }

    pub fn check(&self, history: &[Operation]) -> Result<(), String> {
        let healthy = micros(self.since)..micros(self.since + Self::LENGTH);
        let timing = check_timing(&self.owed(history), &[healthy], &[]);
        timing.breaches.first().map_or(Ok(()), |breach| Err(breach.to_string()))
    }

    /// The history without the waits that are excused.
    fn owed(&self, history: &[Operation]) -> Vec<Operation> {
        let is_among = |names: &[StreamName], op: &Operation| {
            names.iter().any(|name| name.as_str() == &*op.stream)
        };
        let mut owed = history.to_vec();
        owed.retain(|op| !is_among(&self.orphans, op));
        let mut caught_up = BTreeMap::new();
        for op in owed.iter_mut().filter(|op| is_among(&self.descendants, op)) {
            let Request::Tail { reader, .. } = op.request else { continue };
            op.start = op.start.max(*caught_up.get(&reader).unwrap_or(&op.end));
            if let Reply::Records { start, marks, view } = &op.reply
                && view.next == Some(start + marks.len() as u64)
            {
                caught_up.entry(reader).or_insert(op.end);
            }
        }
        owed
    }
}
