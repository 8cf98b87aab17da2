//! A client that does what a node has told it finds its stream, whatever keeps it from the stream's owner. And a stream
//! without a client still expires.

use std::cell::Cell;
use std::time::Duration;

use freshet_admission::Tenant;
use freshet_core::StreamName;
use freshet_core::stream::{Op, Refusal};
use freshet_http::MemoryPort;
use freshet_node::{Node, RefusedStreams};
use freshet_rig::seeded::run_with_seed;
use freshet_rig::ttl::exists;
use freshet_rig::ttl_of_waiting_clients::{Cluster, Fault, GRACE, SECOND, TTL, create_abandoned};
use freshet_rig::{Rig, name};
use futures::future::{self, join_all};
use hyper::Request;
use serde_json::json;
use tokio::net::TcpStream;

use crate::http::{batch, json_of, send, send_over};
use crate::revocation::{keyring_and_issuer, serve_both_ports};

/// A seed is also the time of day in nanoseconds.
const FIRST_SEED: u64 = 1_800_000_000_000_000_000;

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
async fn a_ttl_outlasts_a_shortage_of_cpu() {
    let fault = [(Fault::Overload, SECOND * 80)];
    keeps_streams_through(&fault, false).await;
    assert!(keeps_streams_through(&fault, true).await >= SECOND);
}

#[tokio::test(start_paused = true)]
async fn a_ttl_outlasts_the_pause_that_an_overloaded_node_asks_for() {
    let longest_wait = keeps_streams_beside_a_full_queue(true).await;
    assert!(
        longest_wait > SECOND * 4 && longest_wait <= SECOND * 10,
        "the longest pause was {longest_wait:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_ttl_outlasts_a_wait_in_the_doors_backlog() {
    assert_eq!(keeps_streams_beside_a_full_queue(false).await, Duration::ZERO);
}

/// The node's queue has no memory for 80 s, and the TTLs are 2 s. Only a client that `gives_up` is refused. Another such
/// client then ignores its refusals, so the wait grows to its longest, which this returns.
async fn keeps_streams_beside_a_full_queue(gives_up: bool) -> Duration {
    let Cluster { rig, nodes: [owner, relay], .. } = &Cluster::start().await;
    let (host, ttl, names) = (&rig.host, SECOND * 2, Vec::from_iter((0..4).map(name)));
    let port = MemoryPort::open(relay.clone(), 1, u32::MAX);
    let try_append = async |name: &StreamName| {
        let (client, server) = tokio::io::duplex(4096);
        drop(port.connect(server).await);
        let request = Request::post(format!("/v1/stream/{name}"))
            .header("content-type", "application/json")
            .header("prefer", if gives_up { "wait=5" } else { "wait=100" });
        let response = send_over(client, request.body("1".into()).unwrap()).await;
        let wait = response
            .headers()
            .get("retry-after")
            .map(|it| SECOND * it.to_str().unwrap().parse().unwrap());
        assert!(
            wait.is_some() || response.status().is_success(),
            "{name} gets {}",
            response.status()
        );
        wait
    };
    create_with_ttl(relay, &name(4), SECOND * 3600).await;
    join_all(names.iter().map(|name| create_with_ttl(relay, name, ttl))).await;
    let (is_over, longest_wait) = (Cell::new(false), Cell::new(Duration::ZERO));
    let client = async |name| {
        loop {
            let (was_over, wait) = (is_over.get(), try_append(name).await);
            if was_over && wait.is_none() {
                return;
            }
            longest_wait.update(|it| it.max(wait.unwrap_or_default()));
            host.sleep(wait.unwrap_or(ttl / 4)).await;
        }
    };
    let overload = async {
        host.sleep(Duration::from_millis(host.random() % 20_000)).await;
        let pool = &relay.admission().requests;
        let _hoard = pool.charge(Tenant::DEFAULT, pool.memory().limit());
        for _ in 0..800 {
            if gives_up {
                try_append(&name(4)).await;
            }
            host.sleep(SECOND / 10).await;
        }
        is_over.set(true);
    };
    future::join(join_all(names.iter().map(client)), overload).await;

    host.sleep(GRACE).await;
    for name in &names {
        assert!(!exists(owner, name).await, "{name} has outlasted its last client");
    }
    longest_wait.get()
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

/// The map has forgotten the client's node by the time that the owner's successors start. Each knows only the one before.
#[tokio::test(start_paused = true)]
async fn nodes_that_start_later_wait_for_a_cut_off_nodes_clients_too_and_for_no_longer() {
    for way in ["is relieved", "stops first", "crashes"] {
        let Cluster { mut rig, nodes: [mut owner, relay], databases } = Cluster::start().await;
        create_with_ttl(&relay, &name(0), TTL).await;
        let _silence = databases[1].hold("sql");
        rig.split.cut_off(&relay.config().peer_address);
        let cut_at = rig.host.now();
        rig.config.weight = owner.config().weight;
        for _ in 0..2 {
            rig.host.sleep(SECOND * 20).await;
            assert_eq!(owner.current_map().await.members.len(), 1);
            let successor = match way {
                "is relieved" => Some(rig.try_start().await.unwrap()),
                _ => None,
            };
            if way != "crashes" {
                owner.drain().await;
                owner.leave().await;
            }
            drop(owner);
            owner = match successor {
                Some(successor) => successor,
                None => rig.try_start().await.unwrap(),
            };
        }
        rig.host.sleep(cut_at + SECOND * 280 - rig.host.now()).await;
        assert!(exists(&owner, &name(0)).await, "the owner {way}");
        rig.host.sleep(SECOND * 30 + GRACE).await;
        assert!(!exists(&owner, &name(0)).await, "the owner {way}");
    }
}

/// The owner recovers the standby, and so takes away the only other heartbeat that names the cut-off node.
#[tokio::test(start_paused = true)]
async fn a_cut_off_nodes_clients_are_awaited_after_the_owner_has_stopped_beside_a_dying_standby() {
    let Cluster { mut rig, nodes: [owner, relay], databases } = Cluster::start().await;
    create_with_ttl(&relay, &name(0), TTL).await;
    let _silence = databases[1].hold("sql");
    rig.split.cut_off(&relay.config().peer_address);
    rig.config.weight = owner.config().weight;
    let standby = rig.try_start().await.unwrap();
    rig.host.sleep(SECOND * 20).await;

    drop(standby);
    owner.drain().await;
    rig.until("the standby's recovery", async || owner.map().members.len() == 1).await;
    owner.leave().await;
    drop(owner);
    let successor = rig.try_start().await.unwrap();
    rig.host.sleep(SECOND * 200).await;
    assert!(exists(&successor, &name(0)).await);
}

/// The client's pauses are just shorter than the TTL, and somebody keeps asking the owner for the stream.
#[tokio::test(start_paused = true)]
async fn a_ttl_that_ends_just_after_its_clients_node_is_cut_off_is_not_judged_without_that_node() {
    use Fault::*;
    let kinds = [Overload, CutFromPeers, CutFromPeersAndDatabase, CutWhileTheDatabaseIsDown];
    for (fault, length) in kinds.into_iter().flat_map(|it| [1, 2, 4, 12].map(|s| (it, SECOND * s)))
    {
        let cluster = Cluster::start().await;
        let (host, [owner, relay]) = (&cluster.rig.host, &cluster.nodes);
        let streams = [1, 2, 3, 5].map(|seconds| (name(seconds as _), SECOND * seconds));
        let end = host.now() + SECOND * 10 + length;
        let client = async |(name, ttl): &(StreamName, Duration)| {
            create_with_ttl(relay, name, *ttl).await;
            let uses = async {
                while host.now() < end {
                    let wait = try_append(relay, name, false).await;
                    host.sleep(wait.unwrap_or(*ttl * 3 / 4)).await;
                }
            };
            let looks = async {
                while host.now() < end {
                    let is_gone =
                        owner.call(name.clone(), Op::Inspect).await == Err(Refusal::NotFound);
                    assert!(!is_gone, "{ttl:?} ends in {length:?} of {fault:?}");
                    host.sleep(SECOND / 10).await;
                }
            };
            future::join(uses, looks).await
        };
        let inflict = async {
            host.sleep(SECOND * 4 + Duration::from_millis(host.random() % 1000)).await;
            cluster.inflict(fault, length).await;
        };
        future::join(join_all(streams.iter().map(client)), inflict).await;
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
