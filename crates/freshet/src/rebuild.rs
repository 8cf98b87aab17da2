//! `freshet rebuild`: writes a new database from the bucket alone.

use clap::Args;
use freshet_host::{Host, RealMachine};
use freshet_node::{NodeConfig, RebuildConsent};

use crate::flags::LocationFlags;
use crate::log_store;
use crate::memory_limit::memory_limit_bytes;
use crate::stall;
use crate::store::{self, StoreUser};

#[derive(Args)]
pub struct RebuildFlags {
    #[command(flatten)]
    locations: LocationFlags,
    // Lets a stale database be rebuilt in place; that was not measured. Off because it destroys
    // what that database holds. Give it once you know that it is stale. See `journal/decisions/rebuild.md`.
    /// Overwrite the cluster that the database holds, such as one from an old backup
    #[arg(long)]
    replace: bool,
    // Gains a cluster that serves again; that was not measured. Off because it gives up
    // acknowledged records. Give it only if the lost objects cannot be put back. See
    // `journal/decisions/rebuild.md` and `journal/bugs/bug-08-resume-reuses-numbers.md`.
    /// Go on even if objects of a write-ahead log are lost, without the records from there on
    #[arg(long)]
    accept_loss: bool,
}

#[tokio::main]
pub async fn run(flags: RebuildFlags) -> anyhow::Result<()> {
    let RebuildFlags { locations, replace, accept_loss } = flags;
    let locations = locations.resolve()?;
    let database = locations.open_or_create_database().await?;
    let database = stall::watch_database(database);
    let (store, bucket_name) = store::open(&locations, StoreUser::Command).await?;
    let host = Host::new(RealMachine::on_current_runtime());
    // Of this, the recoveries get the same small share as in a node.
    let memory_bytes = memory_limit_bytes().try_into()?;
    let bucket_lineage = store::lineage(&locations.store);
    let config = NodeConfig { bucket_name, bucket_lineage, memory_bytes, ..NodeConfig::default() };
    let consent = RebuildConsent { replace, accept_loss };
    freshet_node::rebuild(
        host,
        store,
        log_store::opener_for_command(),
        database,
        config,
        consent,
        |step| eprintln!("{step}"),
    )
    .await?;
    println!("The database is rebuilt. Start every node afresh, with the same --sql and --store.");
    Ok(())
}
