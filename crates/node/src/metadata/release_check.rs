//! Keeps a node from starting beside running nodes of a release that it cannot work with.
//!
//! What it would write to the database is unreadable to them, so it must find out first. A release
//! shows in the version of its heartbeats, which therefore has to change whenever two cannot be mixed.

use freshet_core::cluster::NodeReport;
use freshet_core::codec::Versioned;
use freshet_core::timing::silent_after;
use freshet_host::Host;
use freshet_meta::{HeartbeatRow, Wanted};

use super::client::MetadataClient;
use super::retry::retry_until_answered;
use crate::fatal::Fatal;

/// Fails if a node of another release is sending heartbeats. This writes nothing.
pub(crate) async fn check_release(host: &Host, metadata: &MetadataClient) -> Result<(), Fatal> {
    let read = || retry_until_answered(host, || metadata.read_heartbeat_rows());
    let is_of_other_release = |row: &&HeartbeatRow| {
        row.report.first().is_some_and(|&version| version != NodeReport::VERSION)
    };
    let rows = read().await;
    let others = Vec::from_iter(rows.iter().filter(is_of_other_release).map(|row| row.node));
    if others.is_empty() {
        return Ok(());
    }
    // A sealed epoch with a damaged WAL can stay for long, and must not delay every start.
    let epochs = metadata.snapshot(&Wanted::Epochs).await.epochs;
    if !epochs.iter().any(|epoch| epoch.seal.is_none() && others.contains(&epoch.node)) {
        return Ok(());
    }
    // An age alone proves nothing: its node may just have been killed, or the database have been down.
    let wait = silent_after(rows.len());
    host.sleep(wait).await;
    let rows = read().await;
    let running = rows.iter().filter(is_of_other_release).find(|row| row.age < wait);
    running.map_or(Ok(()), |row| Err(Fatal::OtherRelease(row.node)))
}
