//! The commands that talk to a running cluster.

mod append;
mod cluster;
mod configure;
mod connection;
mod erasure;
mod export;
mod failure;
mod feed;
mod gatherer;
mod group;
mod input;
mod interruptible;
mod list;
mod output;
mod read;
mod records;
mod streams;
mod tenants;
mod undo;

use std::process::ExitCode;

use clap::Subcommand;

pub use self::connection::ConnectionFlags;
pub use self::failure::CommandFailure;
pub use self::output::{OutputFormat, print_completions, with_progress};
pub use self::undo::deleted_pages;

#[derive(Subcommand)]
pub enum ClientCommand {
    /// Create a stream, unless it exists with the same settings
    Create(streams::CreateFlags),
    /// Append standard input to a stream: each line or JSON value is a record, stored exactly once
    #[command(override_usage = "COMMAND | freshet append [OPTIONS] <NAME>")]
    Append(append::AppendFlags),
    /// Print a stream's records, from the oldest
    #[command(alias = "cat")]
    Read(read::RangeFlags),
    /// Print a stream's last 10 records and each new one, until the stream is closed
    Tail {
        #[command(flatten)]
        flags: read::ReadFlags,
        /// Ignored, and accepted for those who are used to `tail -f`
        #[arg(short = 'f', long = "follow", hide = true)]
        _follow: bool,
    },
    /// List streams, in the order of their names
    #[command(alias = "list")]
    Ls(list::ListFlags),
    /// Print the changes to every stream under a prefix, and wait for more
    Feed(feed::FeedFlags),
    /// See how far behind the workers are that share a feed
    #[command(subcommand)]
    Group(group::GroupCommand),
    /// Write the records under a prefix to Parquet or JSON lines: all, or those since the last time
    Export(export::ExportFlags),
    /// Show a stream's settings and extent
    Info(streams::StreamFlags),
    /// Show a stream's source and forks
    Forks(streams::StreamFlags),
    /// End a stream for good, so that its readers know that nothing follows
    Close(streams::StreamFlags),
    /// Change a stream's expiry or retention
    Configure(configure::ConfigureFlags),
    /// Refuse all earlier holders of a claim on a stream, and print the new holder's producer and epoch
    Claim(streams::StreamFlags),
    /// Drop a stream's oldest records
    Trim(streams::TrimFlags),
    /// Delete streams. Their forks keep the records that they have inherited
    #[command(alias = "delete")]
    Rm(streams::RemoveFlags),
    /// Bring back the streams under a prefix that have been deleted lately
    Undelete(undo::UndeleteFlags),
    /// Delete a stream, or all under a prefix, together with their forks
    Erase(erasure::EraseFlags),
    /// See the nodes, and say where shards go
    Cluster(cluster::ClusterFlags),
    /// Set a subject's limits, or revoke its tokens
    Tenant(tenants::TenantFlags),
    /// Show what each subject has used in a period, for billing
    Usage(tenants::UsageFlags),
}

pub fn run(command: ClientCommand) -> ExitCode {
    // Connections have a thread of their own, and stay alive while a slow pipe blocks this one.
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
    let outcome = runtime.map_err(Into::into).and_then(|runtime| {
        let outcome = runtime.block_on(command.run());
        // A thread may be waiting for input that is no longer wanted.
        runtime.shutdown_background();
        outcome
    });
    outcome.map_or_else(|error| failure::report(&error), |()| ExitCode::SUCCESS)
}

impl ClientCommand {
    async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Create(flags) => streams::create(flags).await,
            Self::Append(flags) => append::append(flags).await,
            Self::Read(flags) => read::read(flags).await,
            Self::Tail { flags, .. } => read::tail(flags).await,
            Self::Ls(flags) => list::list(flags).await,
            Self::Feed(flags) => feed::feed(flags).await,
            Self::Group(command) => group::run(command).await,
            Self::Export(flags) => export::export(flags).await,
            Self::Info(flags) => streams::info(flags).await,
            Self::Forks(flags) => erasure::forks(flags).await,
            Self::Close(flags) => streams::close(flags).await,
            Self::Configure(flags) => configure::configure(flags).await,
            Self::Claim(flags) => streams::claim(flags).await,
            Self::Trim(flags) => streams::trim(flags).await,
            Self::Rm(flags) => streams::remove(flags).await,
            Self::Undelete(flags) => undo::undelete(flags).await,
            Self::Erase(flags) => erasure::erase(flags).await,
            Self::Cluster(flags) => cluster::run(flags).await,
            Self::Tenant(flags) => tenants::tenant(flags).await,
            Self::Usage(flags) => tenants::usage(flags).await,
        }
    }
}
