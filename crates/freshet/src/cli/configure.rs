//! `freshet configure`: changes a stream's expiry or retention.

use std::time::Duration;

use clap::Args;
use freshet_client::{Configure, Expiry, Retention, Timestamp};

use super::failure::About;
use super::streams::{StreamFlags, describe, expiry, future, lifetimes, retention, ttl};

#[derive(Args)]
pub struct ConfigureFlags {
    #[command(flatten)]
    change: ChangeFlags,
    #[command(flatten)]
    stream: StreamFlags,
}

#[derive(Args)]
#[group(required = true)]
struct ChangeFlags {
    /// Delete the stream once nobody has read or written it for this long, such as 7d
    #[arg(long, value_name = "TIME", value_parser = ttl, group = "expiry")]
    ttl: Option<Duration>,
    /// Delete the stream at this time, such as 2030-01-31T12:00:00Z
    #[arg(long, value_name = "WHEN", value_parser = future, group = "expiry")]
    expires_at: Option<Timestamp>,
    /// Keep the stream until it is deleted
    #[arg(long, group = "expiry")]
    no_expiry: bool,
    /// Drop each record once it is this old, such as 24h
    #[arg(long, value_name = "TIME", value_parser = retention)]
    retention: Option<Retention>,
    /// Have the retention spare this many of the latest records
    #[arg(long, value_name = "COUNT")]
    keep_last: Option<u32>,
    /// Keep every record
    #[arg(long, conflicts_with_all = ["retention", "keep_last"])]
    no_retention: bool,
}

pub async fn configure(
    ConfigureFlags { change, stream: flags }: ConfigureFlags,
) -> anyhow::Result<()> {
    let name = &flags.name;
    let retention = change.retention.map(Retention::seconds);
    let change = Configure {
        stream: None,
        expiry: expiry(change.ttl, change.expires_at).or(change.no_expiry.then_some(Expiry::Never)),
        retention: (retention.is_some() || change.no_retention).then_some(retention),
        keep_last: change.keep_last,
    };
    let info = flags.open().await?.configure(change).await.about(name)?;
    let (keeps, expires) = lifetimes(&info.settings);
    flags
        .format
        .print(describe(name, &info), format_args!("{name} keeps {keeps}, and expires {expires}"))
}
