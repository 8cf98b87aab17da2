//! A client that does what a node has told it finds its stream, whatever keeps it from the stream's owner. And a stream
//! without a client still expires.

use std::cell::Cell;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use freshet_admission::{Patience, Tenant};
use freshet_core::StreamName;
use freshet_core::stream::{Create, Expiry, Op, Settings};
use freshet_node::{Node, RefusedStreams};
use futures::future::{self, join_all};
use hyper::Request;
use serde_json::json;
use tokio::net::TcpStream;

use crate::faults::Faults;
use crate::http::{batch, json_of, send};
use crate::revocation::{keyring_and_issuer, serve_both_ports};
use crate::rig::{Rig, name};
use crate::seeded::run_with_seed;
use crate::ttl::exists;

/// A seed is also the time of day in nanoseconds.
const FIRST_SEED: u64 = 1_800_000_000_000_000_000;
const SECOND: Duration = Duration::from_secs(1);
const TTL: Duration = Duration::from_secs(16);
/// The longest `Retry-After`, and the time for which the clients of a sealed node are awaited.
const LONGEST_WAIT: Duration = Duration::from_secs(300);
/// What it may take to notice that an outage is over, and the grace after it.
const GRACE: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug)]
enum Fault {
    NoMemory,
    Overload,
    CutFromPeers,
    CutFromPeersAndDatabase,
    CutWhileTheDatabaseIsDown,
}

/// An owner of all shards, and a relay that has the clients.
struct Cluster {
    rig: Rig,
    nodes: [Node; 2],
    databases: [Arc<Faults>; 2],
}

impl Cluster {
    async fn start() -> Self {
        let mut rig = Rig::new();
        let (owner, owners_database) = rig.start_faulty().await;
        rig.config.weight = 0;
        let (relay, relays_database) = rig.start_faulty().await;
        Self { rig, nodes: [owner, relay], databases: [owners_database, relays_database] }
    }

    async fn inflict(&self, fault: Fault, length: Duration) {
        let (host, relay) = (&self.rig.host, &self.nodes[1]);
        let silent = match fault {
            Fault::NoMemory => {
                let pool = &relay.admission().uploads;
                let _hoard = pool.charge(Tenant::DEFAULT, pool.memory().limit());
                return host.sleep(length).await;
            }
            Fault::Overload => return overload(relay, length).await,
            Fault::CutFromPeers => &[][..],
            Fault::CutFromPeersAndDatabase => &self.databases[1..],
            Fault::CutWhileTheDatabaseIsDown => &self.databases[..],
        };
        let _silence = Vec::from_iter(silent.iter().map(|database| database.hold("sql")));
        self.rig.split.cut_off(&relay.config().peer_address);
        host.sleep(length).await;
        self.rig.split.heal();
    }
}

async fn overload(node: &Node, length: Duration) {
    let (scheduler, end) = (&node.admission().scheduler, node.host().now() + length);
    let flood = join_all((0..400).map(async |_| {
        loop {
            scheduler.acquire_cpu(Tenant::DEFAULT, Patience::GivesUp, 10_000).await;
        }
    }));
    // A paused clock does not advance by itself while the scheduler has work.
    let pass_time = async {
        while node.host().now() < end {
            tokio::time::advance(Duration::from_millis(10)).await;
        }
    };
    future::select(pin!(pass_time), pin!(flood)).await;
}

async fn create_with_ttl(node: &Node, name: &StreamName, ttl: Duration) {
    let body = json!([{"create": {"stream": name.as_str(), "ttl": ttl.as_secs()}}]);
    assert!(batch(node, body).await[0]["created"].is_object());
}

/// Appends to the stream, alone or in a batch. Returns the `Retry-After` of a refusal.
async fn try_append(node: &Node, name: &StreamName, is_batched: bool) -> Option<Duration> {
    // A small body needs none of the memory for uploads.
    let records = json!(["x".repeat(70 << 10)]);
    let (path, body) = match is_batched {
        true => {
            ("/v1/batch".into(), json!([{"append": {"stream": name.as_str(), "records": records}}]))
        }
        false => (format!("/v1/stream/{name}"), records),
    };
    let request =
        Request::post(path).header("content-type", "application/json").header("prefer", "wait=5");
    let response = send(node, request.body(body.to_string()).unwrap()).await;
    if let Some(seconds) = response.headers().get("retry-after") {
        return Some(SECOND * seconds.to_str().unwrap().parse().unwrap());
    }
    assert!(response.status().is_success(), "{name} gets {}", response.status());
    if !is_batched {
        return None;
    }
    let result = json_of(response).await[0].take();
    match result["error"]["code"].as_str() {
        None => None,
        Some("unavailable" | "overloaded" | "unknown") => Some(SECOND),
        Some(_) => panic!("{name} gets {result}"),
    }
}

/// Runs some clients through the faults, and returns the longest wait that any was asked for.
async fn keeps_streams_through(faults: &[(Fault, Duration)], is_batched: bool) -> Duration {
    let cluster = &Cluster::start().await;
    let (host, [owner, relay]) = (&cluster.rig.host, &cluster.nodes);
    let names = Vec::from_iter((0..4).map(name));
    join_all(names.iter().map(|name| create_with_ttl(relay, name, TTL))).await;
    let (is_over, longest_wait) = (Cell::new(false), Cell::new(Duration::ZERO));
    let client = async |name| {
        loop {
            let (was_over, wait) = (is_over.get(), try_append(relay, name, is_batched).await);
            if was_over && wait.is_none() {
                return;
            }
            longest_wait.update(|it| it.max(wait.unwrap_or_default()));
            host.sleep(wait.unwrap_or(TTL / 4)).await;
        }
    };
    let inflict = async {
        for &(fault, length) in faults {
            host.sleep(Duration::from_millis(host.random() % 20_000)).await;
            println!("{:?}: {fault:?} for {length:?}", host.now());
            cluster.inflict(fault, length).await;
        }
        is_over.set(true);
    };
    future::join(join_all(names.iter().map(client)), inflict).await;

    host.sleep(GRACE).await;
    for name in &names {
        assert!(!exists(owner, name).await, "{name} has outlasted its last client");
    }
    longest_wait.get()
}

#[tokio::test(start_paused = true)]
async fn a_ttl_outlasts_the_pause_that_an_overloaded_node_asks_for() {
    let longest_wait = keeps_streams_through(&[(Fault::Overload, SECOND * 80)], false).await;
    assert!(longest_wait > TTL * 2, "the longest pause was only {longest_wait:?}");
}

#[tokio::test(start_paused = true)]
async fn a_ttl_outlasts_refusals_for_memory() {
    for is_batched in [false, true] {
        assert!(keeps_streams_through(&[(Fault::NoMemory, TTL * 4)], is_batched).await >= SECOND);
    }
}

/// The port is a real socket, so the clock is not paused.
#[tokio::test]
async fn a_ttl_outlasts_a_port_that_has_no_memory_for_a_connection() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let ([address, _], _servers) = serve_both_ports(node, &keyring_and_issuer::<u32>().0).await;
    create_with_ttl(node, &name(0), SECOND * 5).await;
    let pool = &node.admission().connections;
    let hoard = pool.charge(Tenant::DEFAULT, pool.memory().limit());
    let mut attempts = Vec::new();
    for _ in 0..7 {
        attempts.push(TcpStream::connect(address).await.unwrap());
        rig.host.sleep(SECOND).await;
    }
    assert!(exists(node, &name(0)).await);

    drop(hoard);
    rig.until("the expiry", async || !exists(node, &name(0)).await).await;
}

#[tokio::test(start_paused = true)]
async fn a_ttl_outlasts_a_cut_of_which_its_clients_node_can_tell_nobody() {
    for fault in [Fault::CutFromPeersAndDatabase, Fault::CutWhileTheDatabaseIsDown] {
        assert!(keeps_streams_through(&[(fault, TTL * 4)], false).await >= SECOND);
    }
}

/// `FRESHET_EXPIRY_HISTORIES` asks for more histories.
#[test]
fn clients_that_obey_find_their_streams_after_any_faults_of_their_node() {
    use Fault::*;
    let count = std::env::var("FRESHET_EXPIRY_HISTORIES").map_or(6, |it| it.parse().unwrap());
    let kinds =
        [NoMemory, Overload, CutFromPeers, CutFromPeersAndDatabase, CutWhileTheDatabaseIsDown];
    for seed in FIRST_SEED..FIRST_SEED + count {
        run_with_seed(seed, async {
            let host = Rig::new().host;
            let below = |bound: usize| host.random() as usize % bound;
            let faults = [(); 4].map(|()| (kinds[below(5)], SECOND * [3, 8, 20, 50][below(4)]));
            keeps_streams_through(&faults, seed % 2 == 1).await
        });
    }
}

/// A stream with a TTL, which nobody uses.
async fn create_abandoned(node: &Node) -> StreamName {
    let expiry = Expiry::Idle { seconds: TTL.as_secs() };
    let create =
        Create { settings: Settings { expiry, ..Settings::default() }, ..Create::default() };
    node.call(name(100), Op::Create(create)).await.unwrap();
    name(100)
}

#[tokio::test(start_paused = true)]
async fn a_pause_outlasts_the_node_that_asked_for_it_and_the_streams_owner() {
    for is_orderly in [false, true] {
        let Cluster { mut rig, nodes: [owner, relay], .. } = Cluster::start().await;
        let stream = create_abandoned(&owner).await;
        relay.streams(Tenant::DEFAULT).note_refusal(RefusedStreams::Unknown, LONGEST_WAIT);
        let pause = rig.host.sleep(LONGEST_WAIT);
        rig.host.sleep(SECOND * 3).await;
        drop(relay);
        if is_orderly {
            owner.drain().await;
        }
        drop(owner);
        rig.config.weight = 1;
        let owner = rig.start(1).await.remove(0);
        pause.await;
        assert!(exists(&owner, &stream).await);
        rig.host.sleep(GRACE).await;
        assert!(!exists(&owner, &stream).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_refusal_delays_other_streams_only_if_a_renewal_cannot_keep_its_own() {
    let wait = SECOND * 4;
    for (ttl, count, delays_others) in [(TTL, 1, false), (SECOND * 2, 1, true), (TTL, 3000, true)] {
        let Cluster { rig, nodes: [owner, relay], .. } = Cluster::start().await;
        let (abandoned, wanted) = (create_abandoned(&owner).await, name(0));
        create_with_ttl(&relay, &wanted, ttl).await;
        for _ in 0..10 {
            let names = (1000..999 + count).map(name).chain([wanted.clone()]);
            let refused = RefusedStreams::Many(names.collect());
            relay.streams(Tenant::DEFAULT).note_refusal(refused, wait);
            rig.host.sleep(wait).await;
            assert!(exists(&owner, &wanted).await);
        }
        assert_eq!(exists(&owner, &abandoned).await, delays_others);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_died_or_left_delays_no_ttl() {
    for (is_orderly, is_database_down) in [(true, false), (false, false), (false, true)] {
        let Cluster { rig, nodes: [owner, relay], databases } = Cluster::start().await;
        // Without the database, the owner can log the expiry only while it has a witness.
        let (_witness, witnesses_database) = rig.start_faulty().await;
        rig.host.sleep(SECOND * 5).await;
        let stream = create_abandoned(&owner).await;
        let lapse = rig.host.sleep(TTL + SECOND * 2);
        let silence = || [&databases[0], &witnesses_database].map(|it| it.hold("sql"));
        let _silence = is_database_down.then(silence);
        if is_orderly {
            relay.drain().await;
            relay.leave().await;
        }
        drop(relay);
        lapse.await;
        assert!(!exists(&owner, &stream).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_stays_silent_after_its_seal_delays_ttls_only_for_a_while() {
    let Cluster { rig, nodes: [owner, relay], databases } = Cluster::start().await;
    let stream = create_abandoned(&owner).await;
    let _silence = databases[1].hold("sql");
    rig.split.cut_off(&relay.config().peer_address);
    rig.host.sleep(LONGEST_WAIT).await;
    assert!(exists(&owner, &stream).await);
    rig.host.sleep(GRACE).await;
    assert!(!exists(&owner, &stream).await);
}
