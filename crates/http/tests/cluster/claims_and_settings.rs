//! Claims, appends that trim and changes of settings: through failovers, and as HTTP has them.

use std::time::Duration;

use freshet_core::stream::Op;
use freshet_node::Node;
use freshet_rig::claims_and_settings::SECOND;
use freshet_rig::{Rig, append, create, name};
use hyper::Request;
use hyper::header::HeaderMap;
use serde_json::json;

use crate::http::{batch, get, json_of, send};

async fn request(
    node: &Node,
    line: &str,
    headers: &[(&str, &str)],
    body: &str,
) -> (u16, HeaderMap) {
    let (method, query) = line.split_once(' ').unwrap_or((line, ""));
    let request = Request::builder().method(method).uri(format!("/v1/stream/s{query}"));
    let request =
        headers.iter().fold(request, |request, &(name, value)| request.header(name, value));
    let request = request.header("content-type", "application/json").body(body.into());
    let (head, _) = send(node, request.unwrap()).await.into_parts();
    (head.status.as_u16(), head.headers)
}

#[tokio::test(start_paused = true)]
async fn the_first_record_of_a_new_stream_waits_for_the_store_once() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    rig.host.sleep(5 * SECOND).await;
    faults.delay_writes(SECOND / 5);
    let begun = rig.host.now();
    let opened = batch(&node, json!([{"look_up": {"stream": "s", "create": true}}])).await;
    let first = json!([{"append": {
        "stream": "s", "create": true, "records": [1], "producer": {"id": "p", "epoch": 0, "seq": 0},
        "last_deletion": opened[0]["looked_up"]["last_deletion"],
    }}]);
    assert_eq!(batch(&node, first.clone()).await[0]["appended"]["next"], 1);
    assert!(rig.host.now() - begun < SECOND * 3 / 10, "{:?}", rig.host.now() - begun);

    assert_eq!(batch(&node, first.clone()).await[0]["appended"]["duplicate"], true);
    batch(&node, json!([{"delete": {"stream": "s"}}])).await;
    assert_eq!(batch(&node, first).await[0]["error"]["code"], "deleted_since");
}

#[tokio::test(start_paused = true)]
async fn a_batch_claims_configures_trims_and_pages_in_its_order() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let results = batch(
        node,
        json!([
            {"create": {"stream": "s", "records": [0, 1], "ttl": 60, "retention": 9, "keep_last": 3}},
            {"claim": {"stream": "s", "if_epoch": 0}},
            {"claim": {"stream": "s", "if_epoch": 0}},
            {"configure": {"stream": "s", "retention": 8}},
            {"configure": {"stream": "s", "ttl": null, "retention": 10}},
            {"append": {"stream": "s", "records": ["stale"], "if_next": 1, "trim": true}},
            {"append": {"stream": "s", "records": [2, 3, 4], "if_next": 2, "trim": true}},
            {"read": {"stream": "s", "backwards": true, "limit": 2}},
            {"read": {"stream": "s", "backwards": true, "limit": 2, "before": 3}},
        ]),
    )
    .await;
    let (created, holder) = (&results[0]["created"], &results[1]["claimed"]["producer"]);
    assert_eq!((&created["keep_last"], &results[1]["claimed"]["next"]), (&json!(3), &json!(2)));
    assert_eq!(results[2]["error"]["epoch"], holder["epoch"]);
    assert_eq!(results[3]["error"]["code"], "unpinned");
    assert_eq!(results[3]["error"]["id"], created["id"]);
    let settings = ["ttl", "retention", "keep_last"].map(|field| &results[4]["found"][field]);
    assert_eq!(json!(settings), json!([null, 10, 3]));
    assert_eq!(results[5]["error"]["code"], "not_next");
    let pages = [7, 8].map(|at| [&results[at]["read"]["records"], &results[at]["read"]["more"]]);
    assert_eq!(json!(pages), json!([[[3, 4], true], [[2], false]]));

    let producer = json!({"id": holder["id"], "epoch": holder["epoch"], "seq": 0});
    let held = json!([{"append": {"stream": "s", "records": [5], "producer": producer}}]);
    assert_eq!(batch(node, held).await[0]["appended"]["first"], 5);
}

#[tokio::test(start_paused = true)]
async fn plain_requests_claim_configure_trim_and_page() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let text = |headers: &HeaderMap, name: &str| headers[name].to_str().unwrap().to_owned();
    request(node, "PUT", &[("stream-ttl", "60")], "[0, 1]").await;

    let (status, claimed) = request(node, "POST", &[("freshet-claim", "true")], "").await;
    let (id, epoch) = (text(&claimed, "producer-id"), text(&claimed, "producer-epoch"));
    let held = [("producer-id", &*id), ("producer-epoch", &*epoch), ("producer-seq", "0")];
    let trimming = [&held[..], &[("freshet-trim", "true")]].concat();
    assert_eq!((status, request(node, "POST", &trimming, "[2, 3, 4]").await.0), (200, 200));
    request(node, "POST", &[("freshet-claim", "true"), ("freshet-if-epoch", &epoch)], "").await;
    assert_eq!(request(node, "POST", &held, "5").await.0, 403);

    let shorter = [("freshet-retention", "60"), ("freshet-keep-last", "1"), ("stream-ttl", "none")];
    let (status, refused) = request(node, "PATCH", &shorter, "").await;
    let id = text(&refused, "freshet-stream-id");
    let pinned = [&shorter[..], &[("freshet-stream-id", &*id)]].concat();
    assert_eq!((status, request(node, "PATCH", &pinned, "").await.0), (428, 204));
    let (_, state) = request(node, "HEAD", &[], "").await;
    assert_eq!((&*text(&state, "freshet-keep-last"), state.get("stream-ttl")), ("1", None));

    let last = get(node, "/v1/stream/s?backwards=true&limit=2").await;
    assert_eq!(last.headers()["freshet-more"], "true");
    let before = text(last.headers(), "freshet-page-offset");
    assert_eq!(json_of(last).await, json!([3, 4]));
    let older = get(node, &format!("/v1/stream/s?backwards=true&limit=2&before={before}")).await;
    assert_eq!(older.headers()["freshet-more"], "false");
    assert_eq!(json_of(older).await, json!([2]));
}

#[tokio::test(start_paused = true)]
async fn a_request_for_something_that_would_not_be_done_is_refused_and_changes_nothing() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    request(node, "PUT", &[], "[0]").await;
    let claiming = ("freshet-claim", "true");
    for (line, headers, body) in [
        ("POST", &[claiming][..], "1"),
        ("POST", &[claiming, ("stream-closed", "true")], ""),
        ("POST", &[("freshet-if-epoch", "0")], "1"),
        ("POST", &[("freshet-trim", "true"), ("stream-closed", "true")], ""),
        ("POST", &[("freshet-keep-last", "1")], "1"),
        ("PUT", &[("freshet-keep-last", "1")], ""),
        ("PATCH", &[], ""),
        ("PATCH", &[("stream-ttl", "none")], "{}"),
        ("PATCH", &[("stream-ttl", "none"), ("stream-expires-at", "2099-01-01T00:00:00Z")], ""),
        ("PATCH", &[("freshet-retention", "0")], ""),
        ("GET ?max_bytes=0", &[], ""),
        ("GET ?backwards", &[], ""),
        ("GET ?last=1&until=2099-01-01T00:00:00Z", &[], ""),
        ("GET ?offset=-1&live=long-poll&before=1", &[], ""),
    ] {
        assert_eq!(request(node, line, headers, body).await.0, 400, "{line} {headers:?}");
    }
    assert_eq!(json_of(get(node, "/v1/stream/s").await).await, json!([0]));
}

/// The answer to a first record that was sent before this erasure, and arrives after it.
async fn first_record_after(erasure: &str) -> serde_json::Value {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let opened = batch(node, json!([{"look_up": {"stream": "users/1/a", "create": true}}])).await;
    let erase = Request::post(format!("/v1/erase?{erasure}")).body(String::new()).unwrap();
    assert_eq!(json_of(send(node, erase).await).await["deleted"], 0);
    let first = json!([{"append": {
        "stream": "users/1/a", "create": true, "records": [1],
        "last_deletion": opened[0]["looked_up"]["last_deletion"],
    }}]);
    batch(node, first).await[0].take()
}

#[tokio::test(start_paused = true)]
async fn an_erasure_of_a_free_name_refuses_a_first_record_that_is_on_its_way() {
    assert_eq!(first_record_after("stream=users/1/a").await["error"]["code"], "deleted_since");
}

#[tokio::test(start_paused = true)]
async fn an_erasure_of_a_prefix_refuses_a_first_record_that_is_on_its_way() {
    let answer = first_record_after("prefix=users/1/").await;
    assert_eq!(answer["error"]["code"], "deleted_since");
}

#[tokio::test(start_paused = true)]
async fn a_compaction_after_another_names_deletion_refuses_no_first_record_and_a_purge_drops_that_name()
 {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    let shard_of = |name: &_| node.map().shard_of(node.seed().hash(name)).id();
    let mut neighbours = (0..).map(name).filter(|it| shard_of(it) == shard_of(&name(0)));
    let [deleted, busy, new, late] = std::array::from_fn(|_| neighbours.next().unwrap());
    let look_up = json!([{"look_up": {"stream": new.as_str(), "create": true}}]);
    let last_deletion = batch(&node, look_up).await[0]["looked_up"]["last_deletion"].clone();
    let refusal_of = async |stream: &str| {
        let create = json!([{"create": {"stream": stream, "last_deletion": last_deletion}}]);
        batch(&node, create).await[0]["error"]["code"].clone()
    };
    create(&node, &deleted).await;
    node.call(deleted, Op::Delete).await.unwrap();
    create(&node, &busy).await;
    for counter in 0..40 {
        append(&node, &busy, counter, "x").await;
        rig.host.sleep(Duration::from_millis(500)).await;
    }
    assert!(rig.host.count(freshet_host::Event::Compacted) > 0);
    assert!(refusal_of(new.as_str()).await.is_null());

    freshet_rig::erasure::purge(&rig, &node).await;
    assert_eq!(refusal_of(late.as_str()).await, "deleted_since", "the tombstone is still there");
}

#[tokio::test(start_paused = true)]
async fn removing_one_kind_of_expiry_leaves_the_other() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let date = json!("2099-01-01T00:00:00Z");
    let kinds = [("ttl", "stream-ttl", json!(60)), ("expires_at", "stream-expires-at", date)];
    for (own, own_header, value) in &kinds {
        for (field, header, _) in &kinds {
            let [patched, batched] = ["patched", "batched"].map(|it| format!("{it}/{own}/{field}"));
            for stream in [&patched, &batched] {
                batch(node, json!([{"create": {"stream": stream, *own: value}}])).await;
            }
            let patch = Request::patch(format!("/v1/stream/{patched}")).header(*header, "none");
            assert!(send(node, patch.body(String::new()).unwrap()).await.status().is_success());
            batch(node, json!([{"configure": {"stream": batched, *field: null}}])).await;
            for stream in [patched, batched] {
                let head = Request::head(format!("/v1/stream/{stream}")).body(String::new());
                let found = send(node, head.unwrap()).await;
                assert_eq!(found.status(), 200);
                assert_eq!(found.headers().contains_key(*own_header), own != field, "{stream}");
            }
        }
    }
}
