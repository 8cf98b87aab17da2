//! The peers that are a WAL's witnesses while the database is late: the writer tells them, and a recovery asks them.
//!
//! They are the oldest other nodes of each zone. Nodes only get older, so a recovery chooses all survivors of the
//! writer's choice, however stale the writer's map was.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use freshet_core::cluster::{ClusterMap, ClusterVersion, Heartbeats};
use freshet_core::timing::late_after;
use freshet_core::{BatchNo, NodeEpoch};
use freshet_host::Connection;
use futures::future::{join, join_all};

use crate::owner::Owner;
use crate::peer::handshake::{Dialer, Purpose};
use crate::peer::wal_witness;
use crate::testimony::{Testimony, WalStatement};
use crate::timing::control::{
    LATE_PEER_TESTIMONY_PATIENCE, PEER_WITNESS_REDIAL_INTERVAL, PEER_WITNESS_TIMEOUT,
};

const WITNESSES_PER_ZONE: usize = 2;

fn witnesses_of(map: &ClusterMap, writer: NodeEpoch) -> Vec<NodeEpoch> {
    if map.version() < ClusterVersion::V2 {
        return Vec::new();
    }
    let mut by_zone = BTreeMap::<&str, Vec<NodeEpoch>>::new();
    for (node, member) in map.live().filter(|&(node, _)| node != writer) {
        by_zone.entry(&member.zone).or_default().push(node);
    }
    by_zone.into_values().flat_map(|nodes| nodes.into_iter().take(WITNESSES_PER_ZONE)).collect()
}

/// Tells the witnesses how far the WAL of `owner` goes, whenever the database is late.
pub(super) async fn tell_forever(dialer: Arc<Dialer>, owner: Arc<Owner>) -> ! {
    loop {
        let peers = witnesses_of(&owner.context.map(), owner.epoch);
        let tellers = join_all(peers.iter().map(|&peer| tell_one_forever(&dialer, &owner, peer)));
        tokio::select! {
            biased;
            _ = owner.context.map_watcher.wait_for(|map| witnesses_of(map, owner.epoch) != peers) => {}
            _ = join(tellers, std::future::pending::<()>()) => {}
        }
    }
}

async fn tell_one_forever(dialer: &Dialer, owner: &Owner, peer: NodeEpoch) {
    let Owner { context, wal, epoch, .. } = owner;
    let (mut open, mut knows) = (None, BatchNo(0));
    loop {
        wal.witnesses.until_peer_is_needed(knows).await;
        let was_open = open.is_some();
        let tell = async {
            let mut connection = match open.take() {
                Some(connection) => connection,
                None => connect(dialer, peer).await?,
            };
            let stored = wal.stored();
            let statement = WalStatement { stored, rings: wal.rings.current() };
            let is_kept = wal_witness::tell(&mut connection, *epoch, statement).await?;
            wal.witnesses.note_peer(stored, is_kept);
            io::Result::Ok((Some(connection), stored))
        };
        match context.host.timeout(PEER_WITNESS_TIMEOUT, tell).await {
            Some(Ok(told)) => (open, knows) = told,
            // The peer closes a connection that has been idle.
            _ if was_open => {}
            _ => context.host.sleep(PEER_WITNESS_REDIAL_INTERVAL).await,
        }
    }
}

/// The testimonies on a sealed `writer` of this process, and of the witnesses that answer in time. A failover
/// cannot wait for all, since they may have failed with the writer.
pub(super) async fn ask_all(
    dialer: &Dialer,
    map: &ClusterMap,
    heartbeats: &Heartbeats,
    writer: NodeEpoch,
) -> Vec<Testimony> {
    let context = &dialer.context;
    let ask = async |peer| {
        let is_alive =
            heartbeats.get(&peer).is_some_and(|it| it.age <= late_after(map.members.len()));
        let patience = if is_alive { PEER_WITNESS_TIMEOUT } else { LATE_PEER_TESTIMONY_PATIENCE };
        context.host.timeout(patience, ask_until_answered(dialer, peer, writer)).await?
    };
    let own = context.testimonies.testify(&context.map(), writer);
    let mut peers = witnesses_of(map, writer);
    peers.retain(|&peer| peer != dialer.own_epoch());
    join_all(peers.into_iter().map(ask)).await.into_iter().flatten().chain([own]).collect()
}

/// `None` if the peer has gone. Other failures may pass: after a restart of the database, which is when a
/// testimony matters most, handshakes fail until both nodes have read its new claim.
async fn ask_until_answered(
    dialer: &Dialer,
    peer: NodeEpoch,
    writer: NodeEpoch,
) -> Option<Testimony> {
    loop {
        let ask = async { wal_witness::ask(&mut connect(dialer, peer).await?, writer).await };
        match ask.await {
            Ok(testimony) => return Some(testimony),
            Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => return None,
            Err(_) => dialer.context.host.sleep(PEER_WITNESS_REDIAL_INTERVAL).await,
        }
    }
}

async fn connect(dialer: &Dialer, peer: NodeEpoch) -> io::Result<Connection> {
    let greeted = dialer.connect(peer, Purpose::WalWitness).await?;
    Ok(greeted.ok_or(io::ErrorKind::ConnectionRefused)?.connection)
}
