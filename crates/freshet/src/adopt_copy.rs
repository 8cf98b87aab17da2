//! `freshet adopt-copy`: makes a cluster of its own out of a copied database and a copied bucket.

use anyhow::Context;
use clap::Args;
use freshet_host::{Host, RealMachine};

use crate::flags::LocationFlags;
use crate::log_store;
use crate::store::{self, StoreUser};

#[derive(Args)]
pub struct AdoptCopyFlags {
    #[command(flatten)]
    locations: LocationFlags,
}

#[tokio::main]
pub async fn run(flags: AdoptCopyFlags) -> anyhow::Result<()> {
    let locations = flags.locations.resolve()?;
    let database = freshet_meta::open_existing(&locations.sql).await.context("cannot use --sql")?;
    let (store, name) = store::open(&locations, StoreUser::Command).await?;
    let host = Host::new(RealMachine::on_current_runtime());
    freshet_node::adopt_copy(host, store, log_store::opener(), database, &name).await?;
    println!("The database now goes with {name}. Start nodes with the same --sql and --store.");
    Ok(())
}
