//! The database made dependable. Each call is sent again, unchanged, until its outcome is known.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_core::cluster::{ClusterMap, Command, Heartbeat, Heartbeats, Member, NodeReport};
use freshet_core::codec::Versioned;
use freshet_core::{Generation, LogPosition, NodeEpoch};
use freshet_host::{Backoff, Event, Host, Instant, ThreadPool, watch};
use freshet_meta::{
    Answered, Commit, Database, EpochRow, MapSnapshot, MetadataSnapshot, Pairing, TableRow,
    Unavailable, Wanted, WriteOutcome,
};
use parking_lot::Mutex;

use crate::fatal::{Fatal, FatalSignal};

pub(crate) struct MetadataClient {
    host: Host,
    database: Arc<dyn Database>,
    maps: watch::Receiver<Arc<ClusterMap>>,
    fatal: FatalSignal,
    /// When the first heartbeat since the last one that landed was sent.
    beating_since: Mutex<Option<Instant>>,
    /// When a commit was first sent, if no durable write has been answered since.
    committing_since: Mutex<Option<Instant>>,
}

/// Attempts at one call. Each that times out buys the next more time, so that a slow database is
/// still served. One that fails at once buys none: the last call of an outage may well be lost.
#[derive(Default)]
struct Patience {
    timeouts: u32,
}

impl Patience {
    async fn attempt<T>(
        &mut self,
        host: &Host,
        call: impl Future<Output = Answered<T>>,
    ) -> Answered<T> {
        let limit = Duration::from_secs(1 << (self.timeouts / 2).min(3));
        host.timeout(limit, call).await.unwrap_or_else(|| {
            self.timeouts += 1;
            Err(Unavailable("timed out".to_owned()))
        })
    }
}

/// A single attempt, with the time that so many timeouts would have bought.
async fn attempt<T>(
    host: &Host,
    timeouts: u32,
    call: impl Future<Output = Answered<T>>,
) -> Answered<T> {
    Patience { timeouts }.attempt(host, call).await
}

/// Makes the call until it is answered.
pub(crate) async fn retry_until_answered<T, F: Future<Output = Answered<T>>>(
    host: &Host,
    mut call: impl FnMut() -> F,
) -> T {
    let mut backoff = Backoff::new(host, "a call to the database");
    let mut patience = Patience::default();
    loop {
        match patience.attempt(host, call()).await {
            Ok(answer) => return answer,
            Err(error) => backoff.wait(error).await,
        }
    }
}

impl MetadataClient {
    pub fn new(
        host: Host,
        database: Arc<dyn Database>,
        maps: watch::Receiver<Arc<ClusterMap>>,
        fatal: FatalSignal,
    ) -> Self {
        let (beating_since, committing_since) = Default::default();
        Self { host, database, maps, fatal, beating_since, committing_since }
    }

    /// For how long this node's heartbeats or commits have gone unanswered. A database can answer
    /// reads while it takes neither, as when its synchronous standby is down.
    pub fn write_silence(&self) -> Duration {
        let since = [*self.beating_since.lock(), *self.committing_since.lock()];
        since.into_iter().flatten().min().map_or(Duration::ZERO, |since| self.host.now() - since)
    }

    fn seen(&self) -> LogPosition {
        self.maps.borrow().position
    }

    /// The position that a write has reached, or `None` if it was refused.
    async fn settle(&self, written: WriteOutcome) -> Option<LogPosition> {
        *self.committing_since.lock() = None;
        match written {
            WriteOutcome::Done(position) => Some(position),
            WriteOutcome::Refused => None,
            WriteOutcome::Behind => {
                self.fatal.stop_node(Fatal::behind("it has lost what this node saw")).await
            }
        }
    }

    pub async fn identity(&self) -> Option<Bytes> {
        retry_until_answered(&self.host, || self.database.identity()).await
    }

    pub async fn identify(&self, fresh: Bytes) -> Bytes {
        retry_until_answered(&self.host, || self.database.identify(fresh.clone())).await
    }

    pub async fn pair(&self, after: Generation, pairing: &Pairing) {
        retry_until_answered(&self.host, || self.database.pair(after, pairing)).await;
    }

    pub async fn join(&self, member: Member) -> NodeEpoch {
        let (nonce, command) = (self.host.random(), Command::Join(member).to_bytes());
        let written = retry_until_answered(&self.host, || {
            self.database.join(self.seen(), nonce, command.clone())
        })
        .await;
        NodeEpoch(self.settle(written).await.expect("a join is never refused").0)
    }

    /// `None` means that the epoch is sealed, and says nothing of whether the commit was made.
    pub async fn commit(&self, commit: &Commit) -> Option<LogPosition> {
        let mut again = false;
        let send = || {
            if std::mem::replace(&mut again, true) {
                self.host.note(Event::CommitSentAgain);
            }
            self.committing_since.lock().get_or_insert(self.host.now());
            self.database.commit(self.seen(), commit)
        };
        self.settle(retry_until_answered(&self.host, send).await).await
    }

    pub async fn finish(
        &self,
        epoch: EpochRow,
        tables: &[TableRow],
        command: &Command,
    ) -> Option<LogPosition> {
        let finish = || self.database.finish(self.seen(), epoch, tables, command.to_bytes());
        self.settle(retry_until_answered(&self.host, finish).await).await
    }

    pub async fn snapshot(&self, wanted: &Wanted) -> MetadataSnapshot {
        let seen = self.seen();
        let ledger =
            retry_until_answered(&self.host, || self.database.metadata_snapshot(wanted)).await;
        if ledger.end < seen {
            self.settle(WriteOutcome::Behind).await;
        }
        ledger
    }

    // The calls below are tried once, since what they say would be stale by the end of an outage.

    /// Whether it was this call that sealed the epoch.
    pub async fn seal(&self, node: NodeEpoch) -> Answered<bool> {
        let seal = self.database.seal(self.seen(), node, Command::Seal(node).to_bytes());
        Ok(self.settle(attempt(&self.host, 0, seal).await?).await.is_some())
    }

    pub async fn propose(&self, command: &Command) -> Answered<LogPosition> {
        let written =
            attempt(&self.host, 2, self.database.propose(self.seen(), command.to_bytes()));
        Ok(self.settle(written.await?).await.expect("a proposal is never refused"))
    }

    pub async fn save_map_snapshot(
        &self,
        map: &ClusterMap,
        drop_through: LogPosition,
    ) -> Answered<()> {
        let (at, fingerprint) = (map.position, map.fingerprint());
        let snapshot = MapSnapshot { at, fingerprint, map: map.to_bytes(), drop_through };
        attempt(&self.host, 4, self.database.save_snapshot(snapshot)).await
    }

    pub async fn write_heartbeat(&self, node: NodeEpoch, report: &NodeReport) -> Answered<()> {
        self.beating_since.lock().get_or_insert(self.host.now());
        attempt(&self.host, 0, self.database.write_heartbeat(node, report.to_bytes())).await?;
        *self.beating_since.lock() = None;
        Ok(())
    }

    /// Surveys share the heartbeats' connection, so whoever asks, they run on the heartbeats' lane.
    pub async fn read_heartbeats(&self) -> Answered<Heartbeats> {
        let (host, database) = (self.host.clone(), self.database.clone());
        let survey = async move { attempt(&host, 0, database.read_heartbeats()).await };
        let beats = self.host.spawn(ThreadPool::Control, survey).await?.into_iter();
        // A node that has yet to beat has an empty report, and so counts as not settled.
        let report = |bytes: &[u8]| NodeReport::from_bytes(bytes).unwrap_or_default();
        Ok(beats.map(|b| (b.node, Heartbeat { age: b.age, report: report(&b.report) })).collect())
    }
}

#[cfg(test)]
mod tests {
    use freshet_host::RealMachine;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_timeouts_buy_a_call_more_time() {
        let (host, mut patience) =
            (Host::new(RealMachine::on_current_runtime()), Patience::default());
        for _ in 0..8 {
            let refused = async { Err::<(), _>(Unavailable("refused".to_owned())) };
            assert!(patience.attempt(&host, refused).await.is_err());
        }
        for is_answered in [false, false, true] {
            let slow = async {
                host.sleep(Duration::from_millis(1500)).await;
                Ok(())
            };
            assert_eq!(patience.attempt(&host, slow).await.is_ok(), is_answered);
        }
    }
}
