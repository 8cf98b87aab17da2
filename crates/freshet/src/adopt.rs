//! `freshet adopt-copy`, which makes a cluster of its own out of a copied database and a copied bucket,
//! and `freshet adopt-database`, which gives a bucket to its database at a new address.

use clap::Args;
use freshet_host::{Host, RealMachine};
use freshet_node::{Adoption, CopyConsent, NodeConfig};

use crate::flags::{LocationFlags, Locations};
use crate::stall;
use crate::store::{self, StoreUser};
use crate::{bucket_name, log_store};

#[derive(Args)]
pub struct AdoptCopyFlags {
    #[command(flatten)]
    locations: LocationFlags,
    // Lets a cluster move to another bucket; that was not measured. Off because the original
    // database would be paired with a copy by mistake. Give it only for such a move, or a copy at
    // that address. See `journal/bugs/bug-27-missing-volume-and-adopt-copy.md`.
    /// Accept a database at the original's address: a copy that is there, or the restarted original,
    /// which then leaves its bucket for good
    #[arg(long)]
    same_address: bool,
    // Lets a drill copy a busy cluster. Off because the incomplete copy of a stopped cluster looks the
    // same, and would lose acknowledged records. See `journal/bugs/bug-272-copy-that-lacked-keys.md`.
    /// The original was running while it was copied: end each WAL at the first batch that the copy
    /// lacks, and drop the later records
    #[arg(long)]
    of_running_cluster: bool,
}

pub fn copy(flags: AdoptCopyFlags) -> anyhow::Result<()> {
    let locations = flags.locations.resolve()?;
    // No restart makes a SQLite file look like a copy, and its address may be relative.
    let is_sqlite = freshet_meta::sqlite_path(&locations.sql).is_some();
    let consent = CopyConsent {
        same_address: flags.same_address,
        is_known_copy: is_sqlite,
        of_running_cluster: flags.of_running_cluster,
    };
    run(locations, Adoption::Copies(consent))
}

pub fn database(flags: LocationFlags) -> anyhow::Result<()> {
    eprintln!("This takes about 36 s, so that any old nodes have stopped answering reads.");
    run(flags.resolve()?, Adoption::Database)
}

#[tokio::main]
async fn run(locations: Locations, adoption: Adoption) -> anyhow::Result<()> {
    let database = locations.open_database().await?;
    let database = stall::watch_database(database);
    let (store, name) = store::open(&locations, StoreUser::Command).await?;
    let host = Host::new(RealMachine::on_current_runtime());
    let config = NodeConfig {
        database_addresses: bucket_name::database_addresses(&locations.sql, &name)?,
        bucket_name: name.clone(),
        bucket_lineage: store::lineage(&locations.store),
        ..NodeConfig::default()
    };
    let folders =
        freshet_node::adopt(host, store, log_store::opener(), database, config, adoption).await?;
    println!("The database now goes with {name}. Start nodes with the same --sql and --store.");
    log_store::advice_on_old_folders(folders).inspect(|advice| println!("{advice}"));
    Ok(())
}
