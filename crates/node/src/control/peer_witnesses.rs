//! The peers that are a WAL's witnesses while the database is late: the writer tells them, and a recovery asks them.
//!
//! The writer chooses the oldest other live nodes of each zone. Nodes only get older, so a recovery finds that choice
//! among the oldest that are still live, and the older ones that have been sealed since. It must ask those too:
//! peers matter when several nodes lose the database, and that is also what gets them sealed.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use freshet_core::cluster::{ClusterMap, Heartbeats};
use freshet_core::timing::late_after;
use freshet_core::{BatchNo, NodeEpoch};
use freshet_host::{Connection, Task, ThreadPool};
use futures::future::{join, join_all};

use crate::context::NodeContext;
use crate::owner::Owner;
use crate::peer::handshake::{Dialer, Purpose};
use crate::peer::wal_witness;
use crate::testimony::{Testimony, WalStatement};
use crate::timing::control::{
    LATE_PEER_TESTIMONY_PATIENCE, PEER_WITNESS_REDIAL_INTERVAL, PEER_WITNESS_TIMEOUT,
    WITNESS_CHOICE_LAG,
};
use crate::wait::while_awake;

const WITNESSES_PER_ZONE: usize = 2;
/// A restart of all nodes seals every one, and each recovery would otherwise dial them all.
const MOST_SEALED_WITNESSES_PER_ZONE: usize = 8;

fn witnesses_of(map: &ClusterMap, writer: NodeEpoch) -> Vec<NodeEpoch> {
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

/// The addresses of the processes that may have been witnesses of a sealed `writer`, and how long to wait for each.
fn possible_witnesses(
    context: &NodeContext,
    map: &ClusterMap,
    heartbeats: &Heartbeats,
    writer: NodeEpoch,
) -> BTreeMap<String, Duration> {
    let silence = heartbeats.get(&writer).map_or(Duration::ZERO, |it| it.age);
    let mut members =
        BTreeMap::from_iter(context.former_members.within(silence + WITNESS_CHOICE_LAG));
    members.extend(map.members.clone());
    members.remove(&writer);
    let is_heartbeating = |address: &str| {
        let late_after = late_after(map.members.len());
        let mut there = map.members.iter().filter(|(_, member)| member.peer_address == address);
        there.any(|(node, _)| heartbeats.get(node).is_some_and(|it| it.age <= late_after))
    };

    let mut counts = BTreeMap::<&str, (usize, usize)>::new();
    let mut chosen = BTreeMap::new();
    for (&node, member) in &members {
        let (live, sealed) = counts.entry(&member.zone).or_default();
        let is_live = map.is_live(node);
        if *live == WITNESSES_PER_ZONE || !is_live && *sealed == MOST_SEALED_WITNESSES_PER_ZONE {
            continue;
        }
        *(if is_live { live } else { sealed }) += 1;
        let patience = match is_heartbeating(&member.peer_address) {
            true => PEER_WITNESS_TIMEOUT,
            false => LATE_PEER_TESTIMONY_PATIENCE,
        };
        chosen.insert(member.peer_address.clone(), patience);
    }
    chosen.remove(&context.config.peer_address);
    chosen
}

/// The testimonies on a sealed `writer` of this process, and of the witnesses that answer in time. A failover
/// cannot wait for all, since they may have failed with the writer.
///
/// It asks from the control thread, so that no witness's time passes while a recovery waits for a busy one.
pub(super) fn ask_all(
    dialer: &Arc<Dialer>,
    map: &ClusterMap,
    heartbeats: &Heartbeats,
    writer: NodeEpoch,
) -> Task<Vec<Testimony>> {
    let context = &dialer.context;
    let ask = |(address, patience): (String, Duration)| {
        let dialer = dialer.clone();
        async move {
            let answer = ask_until_answered(&dialer, &address, writer);
            while_awake(&dialer.context.host, patience, answer).await?
        }
    };
    let own = context.testimonies.testify(&context.map(), writer);
    let answers =
        join_all(possible_witnesses(context, map, heartbeats, writer).into_iter().map(ask));
    let testimonies = async { answers.await.into_iter().flatten().chain([own]).collect() };
    context.host.spawn(ThreadPool::Control, testimonies)
}

/// `None` if the peer has gone. Other failures may pass: after a restart of the database, which is when a
/// testimony matters most, handshakes fail until both nodes have read its new claim.
async fn ask_until_answered(
    dialer: &Dialer,
    address: &str,
    writer: NodeEpoch,
) -> Option<Testimony> {
    loop {
        let ask = async {
            wal_witness::ask(&mut dialer.connect_to_witness(address).await?, writer).await
        };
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
