//! `freshet verify`: reads a whole bucket against its database, and says what it found.

use anyhow::ensure;
use bytesize::ByteSize;
use clap::Args;
use freshet_host::{Host, RealMachine};
use freshet_node::Verification;
use indicatif::{ProgressBar, ProgressStyle};

use crate::flags::LocationFlags;
use crate::log_store;
use crate::runtime::run_until_exit;
use crate::stall;
use crate::store::{self, StoreUser};

const STEPS: u64 = 1 << 20;

#[derive(Args)]
pub struct VerifyFlags {
    #[command(flatten)]
    locations: LocationFlags,
    /// Print one line of JSON
    #[arg(long)]
    json: bool,
}

pub fn run(flags: VerifyFlags) -> anyhow::Result<()> {
    run_until_exit(tokio::runtime::Runtime::new()?, verify(flags))
}

async fn verify(flags: VerifyFlags) -> anyhow::Result<()> {
    let locations = flags.locations.resolve()?;
    let (store, name) = store::open(&locations, StoreUser::Command).await?;
    let database = locations.open_database().await?;
    let database = stall::watch_database(database);
    let host =
        Host::new(RealMachine::with_thread_pools(std::thread::available_parallelism()?.get())?);

    let style = ProgressStyle::with_template("{wide_bar} {percent}%, {eta} left")?;
    let bar = ProgressBar::new(STEPS).with_style(style);
    let progress = |part: f64| bar.inc((part * STEPS as f64) as u64);
    let found = freshet_node::verify(
        host,
        store,
        log_store::opener_for_command(),
        database,
        &name,
        progress,
    )
    .await?;
    bar.finish_and_clear();

    if flags.json {
        println!("{}", serde_json::to_string(&found)?);
    } else {
        print(&found);
    }
    ensure!(found.clean, "found {} problems", found.problems.len());
    Ok(())
}

fn print(found: &Verification) {
    found.unreferenced.iter().for_each(|key| println!("unreferenced: {key}"));
    found.problems.iter().for_each(|problem| println!("problem: {problem}"));
    let Verification { streams, records, live_bytes, stored_bytes, .. } = *found;
    let live = ByteSize(live_bytes);
    let stored = ByteSize(stored_bytes);
    println!("{streams} streams with {records} records of {live}; the bucket holds {stored}");
}
