//! Claims, appends that trim and changes of settings: through failovers, and as HTTP has them.

use std::num::NonZeroU32;
use std::time::Duration;

use freshet_core::stream::{
    Answer, Append, Configure, Expiry, Op, ProducerId, Refusal, Stamp, Start,
};
use freshet_core::{Bodies, StreamName};
use freshet_node::Node;
use hyper::Request;
use hyper::header::HeaderMap;
use serde_json::json;

use crate::http::{batch, get, json_of, send};
use crate::rig::{Rig, append, create, name, name_at, read_all};

const SECOND: Duration = Duration::from_secs(1);

fn plain(body: &str) -> Append {
    Append { bodies: Bodies::one(body.as_bytes()).unwrap(), ..Append::default() }
}

async fn claim(node: &Node, name: &StreamName) -> Stamp {
    match node.call(name.clone(), Op::Claim { if_epoch: None }).await {
        Ok(Answer::Claimed { epoch, info }) => {
            Stamp { producer: ProducerId::of_claims(info.id), epoch, counter: 0 }
        }
        other => panic!("a claim was answered with {other:?}"),
    }
}

async fn configure(node: &Node, name: &StreamName, change: Configure) {
    let Ok(Answer::Found(info)) = node.call(name.clone(), Op::Inspect).await else { panic!() };
    let change = Configure { stream: Some(info.id), ..change };
    node.call(name.clone(), Op::Configure(change)).await.unwrap();
}

fn expiring(expiry: Expiry) -> Configure {
    Configure { expiry: Some(expiry), ..Configure::default() }
}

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
async fn claims_settings_and_trims_outlive_their_owner_in_its_wal_and_in_the_runs() {
    for is_checkpointed in [false, true] {
        let mut rig = Rig::new();
        if !is_checkpointed {
            rig.config.checkpoint_every = 600 * SECOND;
        }
        let mut nodes = rig.start(2).await;
        let (relay, owner) = (nodes.remove(0), nodes.remove(0));
        let name = name_at(&owner);
        let temporary = Append { or_create: Some(Expiry::Idle { seconds: 20 }), ..plain("old") };
        relay.call(name.clone(), Op::Append(temporary)).await.unwrap();
        if is_checkpointed {
            rig.until_trimmed().await;
        }
        let (earlier, holder) = (claim(&relay, &name).await, claim(&relay, &name).await);
        relay
            .call(name.clone(), Op::Append(Append { trim: true, ..plain("state") }))
            .await
            .unwrap();
        configure(&relay, &name, expiring(Expiry::Never)).await;
        if is_checkpointed {
            rig.until_trimmed().await;
        }
        drop(owner);

        rig.host.sleep(60 * SECOND).await;
        let held =
            |stamp: &Stamp| Op::Append(Append { stamp: Some(stamp.clone()), ..plain("new") });
        let stale = Refusal::StaleProducer { epoch: holder.epoch };
        assert_eq!(relay.call(name.clone(), held(&earlier)).await, Err(stale));
        relay.call(name.clone(), held(&holder)).await.unwrap();
        assert_eq!(read_all(&relay, &name).await.unwrap(), ["state", "new"]);
        assert_eq!(rig.verify().await.problems, [""; 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_change_of_settings_that_was_stored_unheard_is_neither_denied_nor_made_again() {
    let rig = Rig::new();
    let (relay, (owner, faults)) = (rig.start(1).await.remove(0), rig.start_faulty().await);
    let name = name_at(&owner);
    let temporary = Append { or_create: Some(Expiry::Idle { seconds: 600 }), ..plain("old") };
    relay.call(name.clone(), Op::Append(temporary)).await.unwrap();

    let unheard = faults.hold_answers("put log/");
    let kept = relay.call(name.clone(), Op::Configure(expiring(Expiry::Never)));
    unheard.caught(1).await;
    drop(owner);
    assert_eq!(kept.await, Err(Refusal::Unknown));
    let Ok(Answer::Found(info)) = relay.call(name, Op::Inspect).await else { panic!() };
    assert_eq!(info.settings.expiry, Expiry::Never);
}

#[tokio::test(start_paused = true)]
async fn a_claim_that_was_stored_unheard_is_neither_denied_nor_made_again() {
    for if_epoch in [None, Some(0)] {
        let rig = Rig::new();
        let (relay, (owner, faults)) = (rig.start(1).await.remove(0), rig.start_faulty().await);
        let name = name_at(&owner);
        create(&relay, &name).await;

        let unheard = faults.hold_answers("put log/");
        let claimed = relay.call(name.clone(), Op::Claim { if_epoch });
        unheard.caught(1).await;
        drop(owner);
        assert_eq!(claimed.await, Err(Refusal::Unknown));
        let next = relay.call(name, Op::Claim { if_epoch: Some(0) }).await;
        assert!(matches!(next, Err(Refusal::StaleProducer { .. })), "{next:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_gets_a_ttl_while_it_is_tailed_lasts_until_its_reader_has_left() {
    let rig = Rig::new();
    let nodes = rig.start(2).await;
    create(&nodes[0], &name(0)).await;
    let mut tail = nodes[1].tail(name(0), Start::Oldest);
    tail.next().await.unwrap();
    let ttl = Expiry::Idle { seconds: 4 };
    for expiry in [ttl, Expiry::Never, ttl] {
        configure(&nodes[0], &name(0), expiring(expiry)).await;
        assert!(rig.host.timeout(30 * SECOND, tail.next()).await.is_none());
    }
    drop(tail);
    rig.host.sleep(3 * SECOND).await;
    nodes[0].call(name(0), Op::Inspect).await.unwrap();
    rig.host.sleep(3 * SECOND).await;
    assert_eq!(nodes[0].call(name(0), Op::Inspect).await, Err(Refusal::NotFound));
}

#[tokio::test(start_paused = true)]
async fn a_new_ttl_counts_from_its_acknowledgement_however_slow_the_store_is() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    create(&node, &name(0)).await;
    faults.delay_writes(SECOND * 3 / 2);
    configure(&node, &name(0), expiring(Expiry::Idle { seconds: 1 })).await;
    faults.delay_writes(Duration::ZERO);
    rig.host.sleep(SECOND * 9 / 10).await;
    node.call(name(0), Op::Inspect).await.unwrap();
    rig.host.sleep(2 * SECOND).await;
    assert_eq!(node.call(name(0), Op::Inspect).await, Err(Refusal::NotFound));
}

#[tokio::test(start_paused = true)]
async fn a_tail_ends_when_an_expiry_comes_that_was_set_after_it_began() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    create(node, &name(0)).await;
    let mut tail = node.tail(name(0), Start::Oldest);
    tail.next().await.unwrap();
    configure(node, &name(0), expiring(Expiry::At(rig.host.wall() + 2 * SECOND))).await;
    assert_eq!(rig.host.timeout(4 * SECOND, tail.next()).await, Some(Err(Refusal::NotFound)));
}

#[tokio::test(start_paused = true)]
async fn records_leave_the_bucket_untouched_once_new_settings_say_so() {
    let mut rig = Rig::new();
    rig.config.reclaim_within = 3 * SECOND;
    let node = &rig.start(1).await[0];
    for name in [name(0), name(1)] {
        create(node, &name).await;
        for counter in 0..5 {
            append(node, &name, counter, &counter.to_string()).await;
        }
    }
    rig.host.sleep(20 * SECOND).await;
    configure(node, &name(0), expiring(Expiry::Idle { seconds: 5 })).await;
    let retention = Some(NonZeroU32::new(5));
    configure(node, &name(1), Configure { retention, keep_last: Some(2), ..<_>::default() }).await;
    rig.until("two records to be left", async || rig.verify().await.records == 2).await;
    assert_eq!(read_all(node, &name(1)).await.unwrap(), ["3", "4"]);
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

    crate::erasure::purge(&rig, &node).await;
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
