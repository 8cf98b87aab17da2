//! Tokens and TLS on several nodes, through a new authority and the death of a stream's owner.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;

use freshet_client::{Client, Config, ContentType, Error, ProducerConfig, Start, Trust};
use freshet_harness::{Cluster, ClusterOptions};
use futures::TryStreamExt;
use serde_json::Value;
use tokio::time::timeout;

use crate::expect::Expect;
use crate::node::{PATIENCE, eventually};
use crate::vault::{ALL_RIGHTS, Vault};

#[tokio::test(flavor = "multi_thread")]
async fn running_nodes_reach_a_new_one_after_their_authority_has_been_replaced() {
    let vault = Vault::new();
    let files = [("tls-cert", "cert.pem"), ("tls-key", "key.pem"), ("peer-ca", "ca.pem")];
    let mut node_flags =
        files.map(|(flag, file)| format!("--{flag}={}", vault.path(file))).to_vec();
    node_flags.push("--tls-ports=peers".into());
    let options = ClusterOptions { nodes: 1, node_flags, ..ClusterOptions::default() };
    let mut cluster = Cluster::start(options).await.unwrap();

    vault.certify(Ipv4Addr::LOCALHOST);
    let is_in_force = |file: &str| {
        let log = cluster.log_of(0).unwrap();
        log.lines().any(|line| line.contains("now in force") && line.contains(file))
    };
    eventually(async || is_in_force("cert.pem") && is_in_force("ca.pem")).await;
    cluster.add_nodes(1).await.unwrap();
    cluster.wait_balanced().await.unwrap();

    let http = vault.client().build().unwrap();
    let old_node = &cluster.state().nodes[0].url;
    let mut owners = BTreeSet::new();
    for name in (0..50).map(|number| format!("s{number}")) {
        http.put(format!("{old_node}/v1/stream/{name}")).expect(201).await;
        owners.insert(cluster.owner(&name).await.unwrap());
    }
    assert_eq!(owners.len(), 2);
    cluster.stop().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tenant_loses_nothing_and_gains_no_rights_when_the_owner_is_killed() {
    let vault = Vault::new();
    let files = [
        ("auth-keys", "auth-keys.json"),
        ("tls-cert", "cert.pem"),
        ("tls-key", "key.pem"),
        ("peer-ca", "ca.pem"),
    ];
    let mut node_flags =
        files.map(|(flag, file)| format!("--{flag}={}", vault.path(file))).to_vec();
    // The lab asks `/ready` in plain text.
    node_flags.push("--tls-ports=clients,peers".into());
    let options = ClusterOptions { node_flags, ..ClusterOptions::default() };
    let mut cluster = Cluster::start(options).await.unwrap();
    let nodes = cluster.state().nodes;
    let urls = Vec::from_iter(nodes.iter().map(|node| node.url.replace("http", "https")));
    let (http, operator) = (vault.client().build().unwrap(), vault.token(ALL_RIGHTS));
    let admin = async |path: &str| -> Value {
        let request = http.get(format!("{}{path}", nodes[0].admin_url)).bearer_auth(&operator);
        request.expect(200).await.json().await.unwrap()
    };
    let is_shared = |map: Value| {
        let sharing = map["nodes"].as_array().unwrap().iter().filter(|node| node["shards"] != 0);
        sharing.count() == 3 && map["balanced"] == true
    };
    eventually(async || is_shared(admin("/cluster").await)).await;

    let trust = Trust::only(vault.read("ca.pem").as_bytes()).unwrap();
    let connect = async |token: &str, trust: &Trust| {
        let (token, trust) = (Some(token.parse().unwrap()), trust.clone());
        Client::connect_with(&urls, Config { token, trust, ..Config::default() }).await
    };
    let token = vault.token("--read a/ --write a/");
    let strangers = Trust::only(Vault::new().read("ca.pem").as_bytes()).unwrap();
    assert!(matches!(connect(&token, &strangers).await, Err(Error::Unreachable(_))));
    assert!(matches!(connect("x", &trust).await, Err(Error::Rejected { status: 401, .. })));

    // The tenant is not shown the map, so it is relayed. The operator goes straight to the owner.
    let tenant = connect(&token, &trust).await.unwrap();
    let stream = tenant.stream("a/s").unwrap();
    stream.create(ContentType::JSON).await.unwrap();
    let direct = connect(&operator, &trust).await.unwrap().stream("a/s").unwrap();
    let mut tails = [stream.tail(Start::Oldest), direct.tail(Start::Oldest)];
    let producer = tenant.producer(ProducerConfig::of(ContentType::JSON));
    let owner = admin("/owner/a/s").await;
    let owner = urls.iter().position(|url| owner["url"] == **url).unwrap();
    for number in 0..20 {
        producer.append(stream.name(), number.to_string()).await.unwrap();
        if number == 10 {
            cluster.kill(owner).await.unwrap();
        }
        producer.flush().await.unwrap();
        for tail in &mut tails {
            let mut records = Vec::new();
            while records.is_empty() {
                let chunk = timeout(PATIENCE, tail.try_next()).await.unwrap().unwrap().unwrap();
                records.extend(chunk.bodies().map(<[u8]>::to_vec));
            }
            assert_eq!(records, [number.to_string().into_bytes()]);
        }
    }

    for (_, url) in urls.iter().enumerate().filter(|&(node, _)| node != owner) {
        let read = |name| http.get(format!("{url}/v1/stream/{name}"));
        let records: Vec<u32> =
            read("a/s").bearer_auth(&token).expect(200).await.json().await.unwrap();
        assert!(records.into_iter().eq(0..20));
        read("a/s").expect(401).await;
        read("b/s").bearer_auth(&token).expect(403).await;
    }
    cluster.stop().await.unwrap();
}
