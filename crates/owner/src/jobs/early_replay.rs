//! The replay of a sealed node's WAL while its recovery is still fencing it.
//!
//! The batches before the prefix in the node's last heartbeat are durable, so they will be in the WAL wherever it
//! ends. A node that is announced as a new owner begins with those, and has only the last few left to read once the
//! shards arrive. This is only a cache: it is used if it turns out to be the beginning of the WAL that was committed.

use std::collections::BTreeMap;

use freshet_core::NodeEpoch;
use freshet_core::cluster::{ClusterMap, DeferredLog, FinishedLog, Heartbeats, Job, Shard};
use freshet_host::{Task, ThreadPool};
use freshet_membership::known_log::known_to_database;
use freshet_membership::quarantine::JobAttempt;
use freshet_meta::EpochRow;
use futures::future::join;
use parking_lot::Mutex;

use super::replay::{ReplayedLog, WalReplayer};

pub(super) struct EarlyReplays {
    replayer: WalReplayer,
    by_writer: Mutex<BTreeMap<NodeEpoch, EarlyReplay>>,
}

struct EarlyReplay {
    /// The part of the WAL that it reads.
    log: DeferredLog,
    shards: Vec<Shard>,
    /// `None` if it was not allowed to begin.
    task: Task<Option<(ReplayedLog, JobAttempt)>>,
}

fn are_same(a: &[Shard], b: &[Shard]) -> bool {
    a.iter().map(|it| (it.range, it.epoch)).eq(b.iter().map(|it| (it.range, it.epoch)))
}

impl EarlyReplays {
    pub fn new(replayer: WalReplayer) -> Self {
        Self { replayer, by_writer: Mutex::default() }
    }

    /// Begins to replay the WAL of the sealed node with this `row`, for those of its `shards` that are to move here.
    pub fn begin(
        &self,
        map: &ClusterMap,
        row: &EpochRow,
        heartbeats: &Heartbeats,
        shards: Vec<Shard>,
    ) {
        let known = known_to_database(map, row, heartbeats);
        let (node, end, window) = (row.node, known.stated, known.log.window);
        if end <= known.trim {
            return;
        }
        let log = DeferredLog {
            wal: FinishedLog {
                node,
                window,
                log_buckets: map.members[&node].log_buckets.clone(),
                end,
            },
            rings: known.rings,
            trim: known.trim,
            copied: end,
            epoch: shards[0].epoch,
            has_crashed_nodes: false,
        };
        let (replayer, own_log, own_shards) = (self.replayer.clone(), log.clone(), shards.clone());
        let task = self.replayer.context.host.spawn(ThreadPool::Compute, async move {
            let jobs = own_shards.iter().map(|shard| Job::Adoption(shard.id())).collect();
            let attempt = replayer.context.quarantine.declare(jobs).await?;
            let replayed = replayer.replay(&own_log, &own_shards, true).await;
            Some((replayed, attempt))
        });
        self.by_writer.lock().insert(node, EarlyReplay { log, shards, task });
    }

    /// Drops the replays for shards that neither have come to the node `own`, nor are going to.
    pub fn drop_needless(&self, map: &ClusterMap, own: NodeEpoch) {
        let is_awaited = |writer: NodeEpoch, shard: &Shard| {
            let now = map.shard_of(shard.id());
            let has_log =
                now.owner() == Some(writer) || now.deferred.iter().any(|it| it.wal.node == writer);
            has_log && now.destination() == Some(own)
        };
        self.by_writer
            .lock()
            .retain(|&writer, early| early.shards.iter().all(|it| is_awaited(writer, it)));
    }

    /// Like [`WalReplayer::replay`], but for what has been replayed early.
    pub async fn replay(
        &self,
        log: &DeferredLog,
        shards: &[Shard],
        is_gap_known: bool,
    ) -> ReplayedLog {
        let early = self.by_writer.lock().remove(&log.wal.node).filter(|early| {
            early.log.trim == log.trim
                && early.log.wal.end <= log.wal.end
                && are_same(&early.shards, shards)
        });
        if let Some(EarlyReplay { log: first, task, .. }) = early {
            let rest = DeferredLog { trim: first.wal.end, ..log.clone() };
            if let (Some(((mut runs, None), attempt)), (later, gap)) =
                join(task, self.replayer.replay(&rest, shards, is_gap_known)).await
            {
                attempt.forget();
                runs.append(later);
                return (runs, gap);
            }
        }
        self.replayer.replay(log, shards, is_gap_known).await
    }
}
