//! The peers that are a WAL's witnesses while the database is late: the writer tells them, and a recovery asks them.
//!
//! Each heartbeat names them, by their addresses. A witness is a process, and testifies whatever has become of its epoch:
//! peers matter when several nodes lose the database, and that is also what gets them sealed.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use freshet_core::cluster::{ClusterMap, Heartbeats, Member};
use freshet_core::timing::late_after;
use freshet_core::{BatchNo, NodeEpoch};
use freshet_host::{Task, ThreadPool};
use freshet_membership::testimony::{Testimony, WalStatement};
use freshet_membership::timing::control::{
    LATE_PEER_TESTIMONY_PATIENCE, PEER_STATEMENT_TIMEOUT, PEER_WITNESS_REDIAL_INTERVAL,
    PEER_WITNESS_TIMEOUT,
};
use freshet_membership::wait::while_awake;
use freshet_owner::Owner;
use freshet_peer::handshake::Dialer;
use freshet_peer::wal_witness;
use futures::future::{join, join_all};

const WITNESSES_PER_ZONE: usize = 2;

/// The addresses of the witnesses for the writer at `own_address`: the oldest other live nodes of each zone.
///
/// A process that has started again can be among the members twice, and counts once.
pub(super) fn choose(map: &ClusterMap, own_address: &str) -> Vec<String> {
    let members = map.live().map(|(_, member)| member);
    let mut by_zone = BTreeMap::<&str, Vec<String>>::new();
    for Member { zone, peer_address, .. } in members.filter(|it| it.peer_address != own_address) {
        let chosen = by_zone.entry(zone).or_default();
        if chosen.len() < WITNESSES_PER_ZONE && !chosen.contains(peer_address) {
            chosen.push(peer_address.clone());
        }
    }
    by_zone.into_values().flatten().collect()
}

/// Tells the witnesses how far the WAL of `owner` goes, whenever the database is late.
pub(super) async fn tell_forever(dialer: Arc<Dialer>, owner: Arc<Owner>) -> ! {
    let mut peers = Vec::<String>::new();
    loop {
        let tellers = join_all(peers.iter().map(|peer| tell_one_forever(&dialer, &owner, peer)));
        peers = tokio::select! {
            biased;
            others = owner.wal.witnesses.until_other_peers_than(&peers) => others,
            (_, never) = join(tellers, std::future::pending()) => never,
        };
    }
}

async fn tell_one_forever(dialer: &Dialer, owner: &Owner, address: &str) {
    let Owner { context, wal, epoch, .. } = owner;
    let (mut open, mut knows) = (None, BatchNo(0));
    loop {
        wal.witnesses.until_peer_is_needed(knows).await;
        let was_open = open.is_some();
        let tell = async {
            let mut connection = match open.take() {
                Some(connection) => connection,
                None => dialer.connect_to_witness(address).await?,
            };
            let stored = wal.stored();
            let statement = WalStatement { stored, rings: wal.rings.current() };
            let is_kept = wal_witness::tell(&mut connection, *epoch, statement).await?;
            wal.witnesses.note_peer(address, stored, is_kept);
            io::Result::Ok((Some(connection), stored))
        };
        match context.host.timeout(PEER_STATEMENT_TIMEOUT, tell).await {
            Some(Ok(told)) => (open, knows) = told,
            // The peer closes a connection that has been idle.
            _ if was_open => {}
            _ => context.host.sleep(PEER_WITNESS_REDIAL_INTERVAL).await,
        }
    }
}

/// The addresses at which to ask about a sealed `writer`, and how long to wait at each.
///
/// Those that its last heartbeat names are enough, unless a crash has made the database forget a later one. So the nodes
/// that the writer would choose now are asked too. They are the same ones as a rule.
fn witnesses_to_ask(
    map: &ClusterMap,
    heartbeats: &Heartbeats,
    writer: NodeEpoch,
) -> BTreeMap<String, Duration> {
    let writers_address = &map.members[&writer].peer_address;
    let mut addresses =
        heartbeats.get(&writer).map_or(Vec::new(), |it| it.report.witnesses.clone());
    addresses.extend(choose(map, writers_address));

    let late_after = late_after(map.members.len());
    let with_patience = |address: String| {
        let mut there = map.members.iter().filter(|(_, member)| member.peer_address == address);
        match there.any(|(node, _)| heartbeats.get(node).is_some_and(|it| it.age <= late_after)) {
            true => (address, PEER_WITNESS_TIMEOUT),
            false => (address, LATE_PEER_TESTIMONY_PATIENCE),
        }
    };
    addresses.into_iter().map(with_patience).collect()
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
    let mut witnesses = witnesses_to_ask(map, heartbeats, writer);
    witnesses.remove(&context.config.peer_address);
    let answers = join_all(witnesses.into_iter().map(ask));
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
