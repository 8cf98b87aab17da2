//! Working through an owner's shards for a job that spans the cluster, so that a restart loses little.

use freshet_host::Host;
use freshet_membership::timing::owner::PURGE_POLL_INTERVAL;
use futures::StreamExt;
use futures::channel::mpsc;

use crate::shards::OwnedShard;

/// Does `work` on each shard in turn, and meanwhile `report`s the shards on which it has succeeded. Shards
/// that finish during one report share the next. Returns whether all of the work has succeeded.
pub(super) async fn work_and_report<Work, Report>(
    host: &Host,
    shards: Vec<OwnedShard>,
    work: impl Fn(OwnedShard) -> Work,
    report: impl Fn(Vec<OwnedShard>) -> Report,
) -> bool
where
    Work: Future<Output = bool>,
    Report: Future<Output = ()>,
{
    let count = shards.len();
    let (mut sender, receiver) = mpsc::channel(count);
    let working = async move {
        for shard in shards {
            if work(shard.clone()).await {
                sender.try_send(shard).expect("the channel has room for every shard");
            }
        }
    };
    let reporting = async move {
        let mut reported = 0;
        let mut groups = receiver.ready_chunks(count.max(1));
        while let Some(done) = groups.next().await {
            reported += done.len();
            report(done).await;
            host.sleep(PURGE_POLL_INTERVAL).await;
        }
        reported == count
    };
    futures::future::join(working, reporting).await.1
}
