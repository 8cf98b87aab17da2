//! A subscription gets through a backlog, however large its wakes and their answers are.

use std::collections::BTreeSet;
use std::time::Duration;

use freshet_http::{AllowedHosts, AllowedOrigins, Port, WebhookTargets};
use freshet_node::Node;
use freshet_rig::{Rig, append, create, name};
use hyper::Request;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_util::sync::CancellationToken;

use crate::http::{batch, json_of, post, send, send_over};
use crate::subscriptions::{PATH, config, dispatch, stored_state, subscribe_with};

/// Gives each of the `streams` a record, and counts those that a worker then hears of in 30 claims. The worker sends all
/// of each wake back with its acknowledgements, as the text that `encode` makes.
async fn count_woken(
    streams: Vec<String>,
    encode: fn(Value) -> String,
    while_working: fn(&Node),
) -> usize {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    subscribe_with(node, config()).await;
    for part in streams.chunks(100) {
        let item = |it| json!({"append": {"stream": it, "records": ["job"], "create": true}});
        batch(node, part.iter().map(item).collect()).await;
    }
    let work = async {
        rig.host.sleep(Duration::from_secs(40)).await;
        let mut woken = BTreeSet::new();
        for _ in 0..30 {
            rig.host.sleep(Duration::from_secs(2)).await;
            let claim = post(node, &format!("{PATH}/claim"), json!({"worker": "w"})).await;
            let mut wake = json_of(claim).await;
            let Some(offered) = wake["streams"].as_array().cloned() else { continue };
            woken.extend(offered.iter().map(|it| it["path"].to_string()));
            rig.host.sleep(Duration::from_secs(2)).await;
            while_working(node);
            let ack = |it: &Value| json!({"stream": it["path"], "offset": it["tail_offset"]});
            (wake["acks"], wake["done"]) = (offered.iter().map(ack).collect(), true.into());
            let request = Request::post(format!("{PATH}/ack"))
                .header("content-type", "application/json")
                .header("authorization", format!("Bearer {}", wake["token"].as_str().unwrap()));
            assert_eq!(send(node, request.body(encode(wake)).unwrap()).await.status(), 200);
        }
        woken.len()
    };
    tokio::select! {
        biased;
        woken = work => woken,
        () = dispatch(node) => unreachable!(),
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_wake_with_the_longest_names_is_acknowledged_in_one_request() {
    let streams = (0..300).map(|it| format!("streams/{it:03}{}", "<".repeat(501))).collect();
    let encode = |wake: Value| format!("{wake:#}").replace('<', "\\u003c");
    assert_eq!(count_woken(streams, encode, |_| ()).await, 300);
}

#[tokio::test(start_paused = true)]
async fn a_backlog_that_is_evicted_during_every_wake_comes_to_its_end() {
    let streams = (0..3000).map(|it| format!("streams/s{it}")).collect();
    let evict = |node: &Node| node.admission().responses.evict_some();
    assert_eq!(count_woken(streams, |wake| wake.to_string(), evict).await, 3000);
}

/// The subscription's state once its first webhook has got this `answer`. The ports are real sockets.
async fn state_after(answer: String) -> Value {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let receiver = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let (origins, hosts) = (AllowedOrigins::Any, AllowedHosts::Any);
    let port = Port { listener, tls: None, keyring: None, origins, hosts };
    let closing = CancellationToken::new();
    let _ends_dispatchers = closing.clone().drop_guard();
    let targets = WebhookTargets::PublicAndLoopback;
    tokio::spawn(freshet_http::serve(port, node.clone(), targets, closing));

    create(node, &name(0)).await;
    let webhook = json!({"url": format!("http://{}/", receiver.local_addr().unwrap())});
    let config = json!({"type": "webhook", "streams": [name(0)], "webhook": webhook, "lease_ttl_ms": 600_000});
    let put = Request::put(PATH).header("host", "node").body(config.to_string()).unwrap();
    assert_eq!(send_over(TcpStream::connect(address).await.unwrap(), put).await.status(), 201);
    append(node, &name(0), 0, "job").await;

    let (mut socket, _) = receiver.accept().await.unwrap();
    assert!(socket.read(&mut [0; 4096]).await.unwrap() > 0);
    let response = format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n{answer}", answer.len());
    // The node may hang up on an answer that it has no use for.
    let _ = socket.write_all(response.as_bytes()).await;
    rig.until("the outcome to be saved", async || {
        let state = stored_state(node).await;
        state["wake"].is_null() || state["wake"]["is_delivered"] == true || state["failures"] != 0
    })
    .await;
    stored_state(node).await
}

#[tokio::test]
async fn a_long_answer_that_says_done_ends_its_wake() {
    let streams = vec![json!({"path": "\"}]".repeat(170), "done": false}); 256];
    let answer = json!({"a_note": "n".repeat(50_000), "a_wake": streams, "done": true});
    let state = state_after(answer.to_string()).await;
    assert!(state["wake"].is_null() && state["failures"] == 0, "{state}");
}

#[tokio::test]
async fn a_long_answer_that_does_not_say_done_leaves_its_wake_to_the_callback() {
    let nested = json!({"streams": vec![json!({"done": true}); 5000]});
    for answer in [nested.to_string(), "<p>Thanks</p>".repeat(300_000)] {
        let state = state_after(answer).await;
        assert!(state["wake"]["is_delivered"] == true && state["failures"] == 0, "{state}");
    }
}

#[tokio::test]
async fn an_answer_beyond_the_limit_is_a_failed_delivery() {
    let state = state_after(json!({"a_note": "n".repeat(3 << 20), "done": true}).to_string()).await;
    assert_ne!(state["failures"], 0, "{state}");
}
