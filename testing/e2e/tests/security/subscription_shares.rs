//! One tenant's subscriptions take neither all places, nor the memory or the processors of the others.

use std::time::Duration;

use futures::future::join_all;
use reqwest::RequestBuilder;
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};

use crate::expect::Expect;
use crate::node::{AUTH, Node, PATIENCE, eventually, status_of};

fn token_of(node: &Node, subject: &str) -> String {
    let scopes = [format!("{subject}/"), format!("_freshet/subscriptions/{subject}/")];
    let rights = scopes.map(|scope| format!("--read {scope} --write {scope}")).join(" ");
    node.vault.token(&format!("{rights} --subject {subject}"))
}

fn subscribe(node: &Node, subject: &str, id: usize, pattern: &str) -> RequestBuilder {
    let config = json!({
        "type": "pull-wake",
        "pattern": format!("{subject}/s/{pattern}"),
        "wake_stream": format!("{subject}/wakes"),
    });
    node.ask(&format!("PUT /v1/stream/__ds/subscriptions/{subject}%2F{id} {config}"))
}

fn create_all(node: &Node, names: impl Iterator<Item = String>) -> RequestBuilder {
    let items = Value::from_iter(names.map(|it| json!({"create": {"stream": it, "records": [1]}})));
    node.ask(&format!("POST /v1/batch {items}"))
}

#[tokio::test]
async fn a_tenant_that_races_for_every_place_leaves_some_to_the_others() {
    let node = Node::start(&format!("{AUTH} --memory 8GiB")).await;
    let mallory = token_of(&node, "mallory");
    let mut created = 0;
    for ids in [0..90, 90..180, 180..250, 250..290] {
        let put = |id| status_of(subscribe(&node, "mallory", id, "*").bearer_auth(&mallory));
        created += join_all(ids.map(put)).await.into_iter().filter(|&it| it == 201).count();
    }
    // Those that raced may have refused each other.
    while status_of(subscribe(&node, "mallory", 1000 + created, "*").bearer_auth(&mallory)).await
        == 201
    {
        created += 1;
    }
    assert_eq!(created, 192);
    subscribe(&node, "victim", 0, "*").bearer_auth(token_of(&node, "victim")).expect(201).await;
}

#[tokio::test]
async fn of_requests_that_race_for_the_last_places_none_deletes_what_another_has_created() {
    let node = Node::start(&format!("{AUTH} --memory 8GiB")).await;
    let mallory = token_of(&node, "mallory");
    let put = |id| status_of(subscribe(&node, "mallory", id, "*").bearer_auth(&mallory));
    for first in (0..190).step_by(10) {
        join_all((first..first + 10).map(|id| eventually(async move || put(id).await < 300))).await;
    }
    let ask = |method, id| {
        let line = format!("{method} /v1/stream/__ds/subscriptions/mallory%2F{id}");
        status_of(node.ask(&line).bearer_auth(&mallory))
    };
    for round in 0..20 {
        // There is room for two of the three, and each is asked for four times.
        let ids = [1000, 2000, 3000].map(|id| id + round);
        let put_later = async |id| {
            sleep(Duration::from_millis(rand::random_range(0..60))).await;
            put(id).await
        };
        let answers = join_all(ids.map(|id| join_all([id; 4].map(put_later)))).await;
        for (id, statuses) in ids.into_iter().zip(answers) {
            let is_created = statuses.iter().any(|&status| status < 300);
            assert!(!is_created || ask("GET", id).await == 200, "{statuses:?}");
            assert!(!statuses.contains(&404), "{statuses:?}");
            ask("DELETE", id).await;
        }
    }
}

#[tokio::test]
async fn subscriptions_whose_workers_are_away_keep_nobody_from_reading() {
    let node = Node::start(&format!("{AUTH} --memory 1GiB")).await;
    let victim = token_of(&node, "victim");
    let create = format!("PUT /v1/stream/victim/s {}", json!("x".repeat(2048)));
    node.ask(&create).bearer_auth(&victim).expect(201).await;
    for subject in (0..10).map(|number| format!("tenant{number}")) {
        let token = token_of(&node, &subject);
        let wakes = format!("/v1/stream/{subject}/wakes");
        node.ask(&format!("PUT {wakes} []")).bearer_auth(&token).expect(201).await;
        subscribe(&node, &subject, 0, "*").bearer_auth(&token).expect(201).await;
        // With more streams than a subscription has room for, it stops reading its feed.
        let names = (0..300).map(|number| format!("{subject}/s/{number}"));
        create_all(&node, names).bearer_auth(&token).expect(200).await;
        eventually(async || {
            let read = node.ask(&format!("GET {wakes}")).bearer_auth(&token).expect(200).await;
            read.text().await.unwrap() != "[]"
        })
        .await;
        let large = node.ask(&format!("PUT /v1/stream/{subject}/s/large")).body(vec![0; 8 << 20]);
        large.bearer_auth(&token).expect(201).await;
        node.ask("GET /v1/stream/victim/s").bearer_auth(&victim).expect(200).await;
    }
}

#[tokio::test]
async fn patterns_that_are_costly_to_match_delay_no_other_tenants_appends() {
    /// A hundred times what an append takes on an idle node.
    const LONGEST_WAIT: Duration = Duration::from_secs(5);
    let node = Node::start(&format!("{AUTH} --memory 2GiB")).await;
    let [victim, mallory] = ["victim", "mallory"].map(|subject| token_of(&node, subject));
    node.ask("PUT /v1/stream/victim/s []").bearer_auth(&victim).expect(201).await;
    let pattern = format!("**/{}y", "x/".repeat(120));
    for first in [0, 60, 120] {
        let put = |id| subscribe(&node, "mallory", id, &pattern).bearer_auth(&mallory).expect(201);
        join_all((first..first + 60).map(put)).await;
    }
    let names = (0..10_000).map(|number| format!("mallory/s/{}{number}", "x/".repeat(245)));
    let creating = create_all(&node, names).bearer_auth(&mallory).send();
    let appending = async {
        for _ in 0..60 {
            let append = node.ask("POST /v1/stream/victim/s 1").bearer_auth(&victim).expect(204);
            timeout(LONGEST_WAIT, append).await.unwrap();
        }
    };
    let (created, ()) = tokio::join!(creating, appending);
    assert_eq!(created.unwrap().status(), 200);
}

#[tokio::test]
async fn large_wakes_that_nobody_answers_keep_the_node_within_its_memory() {
    const MEMORY_MIB: usize = 160;
    /// No further webhook in this time means that the node will send no more.
    const QUIET: Duration = Duration::from_secs(2);
    let node = Node::start(&format!("--memory {MEMORY_MIB}MiB --allow-loopback-webhooks")).await;
    let receiver = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/", receiver.local_addr().unwrap());
    let config = json!({
        "type": "webhook", "pattern": "s/*", "webhook": {"url": url}, "lease_ttl_ms": 600_000,
    });
    let put =
        |id| node.ask(&format!("PUT /v1/stream/__ds/subscriptions/{id} {config}")).expect(201);
    for first in (0..256).step_by(4) {
        join_all((first..first + 4).map(put)).await;
    }
    // Each quotation mark is two bytes in JSON.
    create_all(&node, (0..256).map(|it| format!("s/{it}{}", "\"".repeat(500)))).expect(200).await;
    let mut unanswered = vec![timeout(PATIENCE, receiver.accept()).await.unwrap()];
    while let Ok(webhook) = timeout(QUIET, receiver.accept()).await {
        unanswered.push(webhook);
    }
    let peak_mib = node.peak_memory_mib();
    assert!(peak_mib <= MEMORY_MIB, "the node took {peak_mib} MiB");
    println!("{} webhooks took {peak_mib} MiB", unanswered.len());
    drop(unanswered);
    timeout(PATIENCE, receiver.accept()).await.unwrap().unwrap();
}
