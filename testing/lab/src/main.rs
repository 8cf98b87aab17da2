//! The `freshet-lab` command line.

use clap::Parser;
use freshet_fake_s3 as fake_s3;
use freshet_lab::{bench, chaos, up};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Local clusters, a stand-in store, workloads and faults for Freshet.
#[derive(Parser)]
#[command(name = "freshet-lab", version)]
enum Command {
    /// Serve an S3 that is as slow and unreliable as the real one.
    Store(fake_s3::Args),
    /// Run PostgreSQL, a store and some nodes on loopback until SIGINT or SIGTERM.
    Up(up::Args),
    /// Put a cluster under a load that checks every answer, and report latency and cost.
    #[command(subcommand)]
    Bench(Box<bench::Bench>),
    /// Hurt a cluster under load, and check all that its clients saw against the promises.
    Chaos(chaos::Chaos),
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Store(args) => fake_s3::run(args).await,
        Command::Up(args) => up::run(args).await,
        Command::Bench(bench) => bench.run().await,
        Command::Chaos(chaos) => chaos.run().await,
    }
}
