//! Backups that are taken in mid-storm, while shards move and nodes fail.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_checker::Reply;
use freshet_core::listing::NameRange;
use freshet_core::{Seq, StreamName};
use freshet_meta::{Database, MemoryDatabase};
use freshet_node::{Environment, witness_for_backup};
use freshet_storage::RetryingStore;
use freshet_storage::backup::{
    self, BackupError, BackupProgress, BackupReader, BackupSource, BackupStore, EarlierCopies,
};

use crate::clients::Workload;
use crate::plan::Plot;
use crate::tally::{self, Fault};
use crate::world::executor::{self, sleep};
use crate::world::{Audit, Machine, dice};

/// The share of seeds that take backups.
const BACKUPS_PERCENT: u64 = 25;

/// The tail of each stream, by its name.
type Tails = BTreeMap<StreamName, Seq>;

/// Begins backups until the storm is over, and checks that each has all that was acknowledged before it.
pub async fn take_during_storm(workload: Arc<Workload>) -> Result<(), String> {
    let keeps_database = matches!(workload.cluster.plan.plot, Plot::Storm | Plot::Handoffs);
    if !keeps_database || !dice::percent(BACKUPS_PERCENT) {
        return Ok(());
    }
    let machine = Machine::new("backup".into(), 0);
    let outcome = take_and_check(&workload, &machine).await;
    machine.process.kill();
    outcome
}

async fn take_and_check(workload: &Workload, machine: &Machine) -> Result<(), String> {
    let cluster = &workload.cluster;
    // Until every shard has been adopted once, the bucket does not describe a cluster.
    while !cluster.servers().iter().any(|server| server.node.is_balanced()) {
        if executor::now() >= cluster.plan.storm {
            return Ok(());
        }
        sleep(Duration::from_millis(100)).await;
    }
    let place = Audit::new(MemoryDatabase::new(executor::now));
    place.suspend_all();
    let index = cluster.spare_machine();
    let Environment { host, store, .. } = cluster.world_with(index, machine, &place, &place);
    let backups = BackupStore::new(store, host);
    while executor::now() < cluster.plan.storm {
        sleep(dice::millis(1..4000)).await;
        let Environment { host, store, open_log_store, database, .. } =
            cluster.world(index, machine);
        let bucket_name = cluster.plan.config.bucket_name.clone();
        let source =
            BackupSource { bucket: RetryingStore::new(store, host), bucket_name, open_log_store };
        let acknowledged = acknowledged_tails(workload);
        let saved = machine.process.ask(take_and_read(source, database, backups.clone())).await;
        let saved = match saved.expect("nothing kills it meanwhile") {
            Ok(saved) => saved,
            Err(BackupError::Unavailable(_)) => continue,
            Err(error) => return Err(format!("a backup failed: {error}")),
        };
        tally::count(Fault::BackupTaken);
        let is_short = |(name, tail): &(&StreamName, &Seq)| saved.get(*name) < Some(tail);
        if let Some((name, tail)) = acknowledged.iter().find(is_short) {
            return Err(format!(
                "{name} had reached {tail}, and a backup has {:?}",
                saved.get(name)
            ));
        }
    }
    Ok(())
}

/// How far appends have been acknowledged, in the streams that are never deleted.
fn acknowledged_tails(workload: &Workload) -> Tails {
    let transcript = workload.clients.transcript.lock();
    let tail_of = |name: &StreamName| {
        let own = transcript.operations.iter().filter(|it| &*it.stream == name.as_str());
        let ends = own.filter_map(|operation| match &operation.reply {
            Reply::Appended { records: Some(records), .. } => Some(Seq(records.end)),
            _ => None,
        });
        Some((name.clone(), ends.max()?))
    };
    let lasting = workload.streams.iter().filter(|stream| stream.is_never_deleted());
    lasting.filter_map(|stream| tail_of(&stream.name)).collect()
}

async fn take_and_read(
    source: BackupSource,
    database: Arc<dyn Database>,
    backups: BackupStore,
) -> Result<Tails, BackupError> {
    let progress = BackupProgress::default();
    let witness = witness_for_backup(&source.bucket, &source.bucket_name, &*database).await;
    let witness = witness.unwrap_or_default();
    let backup = backup::take(source, &witness, &backups, EarlierCopies::Trust, progress).await?;
    let reader = BackupReader::new(&backups, &backup);
    let mut tails = Tails::new();
    for shard in reader.shards() {
        let all = NameRange { prefix: String::new(), after: None };
        let (streams, _) = reader.page(shard, &all).await?;
        tails.extend(streams.into_iter().map(|saved| (saved.name, saved.head.next)));
    }
    Ok(tails)
}
