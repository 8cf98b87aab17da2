//! Serving other nodes: their relays' links, and their liveness probes.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use freshet_core::codec;
use freshet_host::{Backoff, Connection, Network, ThreadPool};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;

use crate::owner::Owner;
use crate::peer::handshake::{self, Purpose};
use crate::peer::pipe::{self, Outbox};
use crate::peer::wire::{PeerRequest, PeerResponse};
use crate::peer::{Caller, probe};

const HANDSHAKE_LIMIT: Duration = Duration::from_secs(2);
/// Several times the longest gap between a relay's pings.
const SILENCE_LIMIT: Duration = Duration::from_secs(20);
const MOST_CONNECTIONS: usize = 4096;

/// Each calling process's latest connection. It is locked while its calls are being taken.
type Latest = Mutex<BTreeMap<u64, Arc<Turn>>>;

struct Turn {
    outbox: Arc<Outbox>,
    taking_calls: Mutex<()>,
}

/// Runs on the vital lane, so that a busy node still answers probes.
///
/// Dropping this ends every connection, which is how relays learn that the epoch is over.
pub(crate) async fn listen(network: &dyn Network, owner: &Arc<Owner>) {
    let host = &owner.context.host;
    let (latest, mut connections) = (Arc::<Latest>::default(), FuturesUnordered::new());
    let mut backoff = Backoff::new(host, "accepting peers");
    loop {
        tokio::select! {
            biased;
            Some(ended) = connections.next() => if let Err(error) = ended {
                tracing::debug!(%error, "a link from a peer has ended");
            },
            accepted = network.accept(), if connections.len() < MOST_CONNECTIONS => match accepted {
                Ok(connection) => {
                    connections.push(host.spawn(ThreadPool::Control, serve(owner.clone(), latest.clone(), connection)));
                }
                Err(error) => backoff.wait(error).await,
            },
        }
    }
}

async fn serve(
    owner: Arc<Owner>,
    latest: Arc<Latest>,
    mut connection: Connection,
) -> io::Result<()> {
    let context = owner.context.clone();
    let welcome = handshake::welcome(&context, &mut connection, owner.epoch);
    match context.host.timeout(HANDSHAKE_LIMIT, welcome).await.ok_or(io::ErrorKind::TimedOut)?? {
        (Purpose::Probe, _) => probe::answer(&context, connection).await,
        (Purpose::Link, process) => {
            context
                .host
                .spawn(ThreadPool::Requests, serve_link(owner, latest, connection, process))
                .await
        }
    }
}

async fn serve_link(
    owner: Arc<Owner>,
    latest: Arc<Latest>,
    connection: Connection,
    process: u64,
) -> io::Result<()> {
    // The relay will send again what it sent on its last link. If that link's calls could still
    // come in after those, a change could be made twice.
    let outbox = Arc::new(Outbox::within(&owner.outboxes, process));
    let turn = Arc::new(Turn { outbox, taking_calls: Mutex::default() });
    // `latest` stays locked, so that a third link cannot start while the second waits for the first.
    if let Some(earlier) = latest.lock().insert(process, turn.clone()) {
        let _not_now = earlier.taking_calls.lock();
        earlier.outbox.close();
    }
    let ended = converse(&owner, connection, &turn).await;
    turn.outbox.close();
    latest.lock().retain(|_, other| !Arc::ptr_eq(other, &turn));
    ended
}

async fn converse(owner: &Arc<Owner>, connection: Connection, turn: &Turn) -> io::Result<()> {
    let (host, caller) = (&owner.context.host, Caller::Remote(turn.outbox.clone()));
    let (from, to) = tokio::io::split(connection);
    let receive = |requests: &mut dyn Iterator<Item = PeerRequest>| {
        let _taking = turn.taking_calls.lock();
        if caller.is_gone() {
            return;
        }
        for request in requests {
            match request {
                PeerRequest::Call(call) => owner.submit(call, &caller),
                PeerRequest::List(inquiry) => owner.list(inquiry, &caller),
                PeerRequest::Ping => caller.send(PeerResponse::Pong),
                PeerRequest::Map(after) => owner.context.map_watcher.peek(|map| {
                    if map.position > after {
                        caller.send(PeerResponse::Map(Box::new(map.clone())));
                    }
                }),
            }
        }
    };
    let trailer =
        |packet: &mut Vec<u8>| codec::encode(&PeerResponse::Durable(owner.durable()), packet);
    let heard = AtomicBool::new(true);
    let silence = async {
        while heard.swap(false, Relaxed) {
            host.sleep(SILENCE_LIMIT).await;
        }
    };
    tokio::select! {
        biased;
        read = pipe::read_packets(from, || heard.store(true, Relaxed), receive) => read,
        written = turn.outbox.drain(host, to, trailer) => written,
        () = silence => Err(io::ErrorKind::TimedOut.into()),
    }
}
