//! `freshet init`, which creates a cluster once, so that no node has to.

use freshet_host::{Host, RealMachine};

use crate::flags::LocationFlags;
use crate::store::{self, StoreUser};
use crate::{log_store, stall};

#[tokio::main]
pub async fn run(flags: LocationFlags) -> anyhow::Result<()> {
    let locations = flags.resolve()?;
    let (store, name) = store::open(&locations, StoreUser::Command).await?;
    let database = stall::watch_database(locations.open_or_create_database().await?);
    let host = Host::new(RealMachine::on_current_runtime());
    freshet_node::init(host, store, log_store::opener(), database, name.clone()).await?;
    println!("The database has a cluster. Start its nodes on {name}.");
    Ok(())
}
