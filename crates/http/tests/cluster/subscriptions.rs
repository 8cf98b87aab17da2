//! Subscriptions get a new dispatcher when theirs is lost, and a restored one waits for its `PUT`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use freshet_core::stream::{Answer, Append, ContentType, Create, Op, Refusal};
use freshet_core::{Bodies, Offset, Seq, StreamName};
use freshet_http::{AllowedHosts, AllowedOrigins, Port, WebhookTargets};
use freshet_meta::{Database, Pairing};
use freshet_node::{Adoption, CopyConsent, Node, StreamSelection, adopt};
use freshet_rig::backups::Vault;
use freshet_rig::rebuild::lose_and_rebuild;
use freshet_rig::restored_streams::{end_of, restore, select};
use freshet_rig::snapshots::snapshot;
use freshet_rig::wal::{Harm, wal_objects};
use freshet_rig::{Rig, append, create, name, name_at, owns, read_all};
use freshet_storage::Put;
use futures::future::{join, join_all};
use hyper::Request;
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;

use crate::http::{get, json_of, post, put, send, send_over};
use crate::revocation::{ask, provider_and_token, serve_both_ports};

pub const PATH: &str = "/v1/stream/__ds/subscriptions/s";

const STATE: &str = "_freshet/subscriptions/s";

pub fn wake_stream() -> StreamName {
    StreamName::new("wakes").unwrap()
}

pub fn config() -> Value {
    json!({"type": "pull-wake", "pattern": "streams/*", "wake_stream": wake_stream()})
}

/// Creates a stream, and a subscription to it. No dispatcher runs until [`wakes_after`].
async fn subscribe(node: &Node) {
    subscribe_with(node, config()).await;
}

pub async fn subscribe_with(node: &Node, config: Value) {
    create(node, &name(0)).await;
    let wakes = Create { settings: ContentType::JSON.into(), ..Create::default() };
    node.call(wake_stream(), Op::Create(wakes)).await.unwrap();
    assert_eq!(put(node, PATH, config).await.status(), 201);
}

/// An upgraded cluster, with a subscription that the older release has written and that has no pattern.
async fn with_an_older_releases_subscription() -> (Rig, Node) {
    let rig = Rig::new();
    let node = start_upgraded(&rig).await;
    let config = json!({"type": "pull-wake", "streams": [name(0)], "wake_stream": wake_stream()});
    subscribe_with(&node, config).await;
    change_stored_state(&node, |state| state["home"] = Value::Null).await;
    (rig, node)
}

/// Starts a cluster without a life, like those that the older release has created.
async fn start_upgraded(rig: &Rig) -> Node {
    drop(rig.start(1).await);
    let pairing = Pairing { life: None, ..rig.pairing().await };
    rig.database.pair(pairing.claim.generation, &pairing).await.unwrap();
    rig.start(1).await.remove(0)
}

/// The ports are real sockets, so the clock is not paused.
#[tokio::test]
async fn a_subscription_without_a_key_passes_for_a_providers_only_if_0_1_0_cannot_have_made_it() {
    for is_upgraded in [false, true] {
        let rig = Rig::new();
        let node =
            if is_upgraded { start_upgraded(&rig).await } else { rig.start(1).await.remove(0) };
        subscribe(&node).await;
        let creator = json!({"subject": "acme", "issued_unix_s": 1, "own_key": null});
        change_stored_state(&node, |state| state["creator"] = creator).await;
        let (keyring, token) = provider_and_token();
        let ([address, _], _servers) = serve_both_ports(&node, &keyring).await;
        let is_paused =
            async || json_of(ask(address, &token, "GET", PATH).await).await["paused"].is_string();
        assert_eq!(is_paused().await, is_upgraded);

        let put = Request::put(PATH)
            .header("host", "node")
            .header("authorization", format!("Bearer {token}"));
        let connection = tokio::net::TcpStream::connect(address).await.unwrap();
        assert_eq!(
            send_over(connection, put.body(config().to_string()).unwrap()).await.status(),
            200
        );
        assert!(!is_paused().await);
        assert_eq!(stored_state(&node).await["creator"]["subject"], "acme");
    }
}

/// Lets the node dispatch for so long, and counts what the wake stream then has.
async fn wakes_after(node: &Node, seconds: u64) -> usize {
    node.host().timeout(Duration::from_secs(seconds), dispatch(node)).await;
    read_all(node, &wake_stream()).await.unwrap().len()
}

/// Lets the node dispatch until this is dropped.
pub async fn dispatch(node: &Node) {
    let port = Port {
        listener: TcpListener::bind("127.0.0.1:0").await.unwrap(),
        tls: None,
        keyring: None,
        origins: AllowedOrigins::Any,
        hosts: AllowedHosts::Any,
    };
    let closing = CancellationToken::new();
    let _ends_dispatchers = closing.clone().drop_guard();
    freshet_http::serve(port, node.clone(), WebhookTargets::Public, closing).await;
}

/// Expects no wake for a pending record until the `PUT` is repeated, and then one.
async fn expect_pause_until_put(node: &Node) {
    assert_eq!(wakes_after(node, 40).await, 0);
    let shown = json_of(get(node, PATH).await).await;
    assert!(shown["status"] == "failed" && shown["paused"].is_string(), "{shown}");
    let request = Request::put(PATH).header("host", "copy").body(config().to_string());
    assert_eq!(json_of(send(node, request.unwrap()).await).await["status"], "active");
    assert_eq!(wakes_after(node, 40).await, 1);
    assert_eq!(stored_state(node).await["root_url"], "http://copy/v1/stream/__ds/");
}

pub async fn stored_state(node: &Node) -> Value {
    let states = read_all(node, &StreamName::new(STATE).unwrap()).await.unwrap();
    serde_json::from_str(states.last().unwrap()).unwrap()
}

async fn change_stored_state(node: &Node, change: impl FnOnce(&mut Value)) {
    let mut state = stored_state(node).await;
    change(&mut state);
    let incarnation = state["incarnation"].as_u64().unwrap();
    let content_type = format!("application/vnd.freshet.subscription.{incarnation:016x}+json");
    let append = Append {
        content_type: ContentType::new(&content_type).unwrap(),
        bodies: Bodies::one(state.to_string().as_bytes()).unwrap(),
        ..Append::default()
    };
    node.call(StreamName::new(STATE).unwrap(), Op::Append(append)).await.unwrap();
}

/// Whether a later stream gets into a wake, while a worker leaves so many others unacknowledged.
async fn is_woken_behind(unacknowledged: usize, pause: Duration) -> bool {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    subscribe(node).await;
    let work = async {
        for streams in [2..2 + unacknowledged, 1..2] {
            rig.host.sleep(Duration::from_secs(40)).await;
            join_all(streams.map(async |stream| {
                create(node, &name(stream)).await;
                append(node, &name(stream), 0, "job").await;
            }))
            .await;
        }
        for _ in 0..30 {
            if !pause.is_zero() {
                rig.host.sleep(pause).await;
            }
            let claim = post(node, &format!("{PATH}/claim"), json!({"worker": "w"})).await;
            let wake = json_of(claim).await;
            let Some(streams) = wake["streams"].as_array() else { continue };
            if streams.iter().any(|it| it["path"] == name(1).as_str()) {
                return true;
            }
            if pause.is_zero() {
                rig.host.sleep(Duration::from_secs(1)).await;
            }
            let (id, generation) = (&wake["wake_id"], &wake["generation"]);
            let done = json!({"wake_id": id, "generation": generation, "acks": [], "done": true});
            let request = Request::post(format!("{PATH}/ack"))
                .header("content-type", "application/json")
                .header("authorization", format!("Bearer {}", wake["token"].as_str().unwrap()));
            assert_eq!(send(node, request.body(done.to_string()).unwrap()).await.status(), 200);
        }
        false
    };
    tokio::select! {
        biased;
        is_woken = work => is_woken,
        () = dispatch(node) => unreachable!(),
    }
}

#[tokio::test(start_paused = true)]
async fn unacknowledged_streams_keep_no_other_stream_out_of_a_subscriptions_wakes() {
    assert!(
        is_woken_behind(200, Duration::from_secs(2)).await,
        "the worker sees no later stream at all"
    );
    assert!(is_woken_behind(260, Duration::from_secs(2)).await);
}

#[tokio::test(start_paused = true)]
async fn streams_get_their_turn_though_a_worker_claims_again_at_once() {
    assert!(is_woken_behind(260, Duration::ZERO).await);
}

async fn create_with_a_job(node: &Node, streams: Range<usize>) {
    join_all(streams.map(async |stream| {
        create(node, &name(stream)).await;
        append(node, &name(stream), 0, "job").await;
    }))
    .await;
}

/// Takes so many wakes, acknowledges the streams that it `handles`, and gives the numbers that each stream was offered with.
async fn work_on_wakes(
    node: &Node,
    wakes: usize,
    handles: impl Fn(&str) -> bool,
) -> BTreeMap<String, Vec<Range<u64>>> {
    let mut offers = BTreeMap::<_, Vec<_>>::new();
    for _ in 0..wakes {
        node.host().sleep(Duration::from_secs(2)).await;
        let claim = post(node, &format!("{PATH}/claim"), json!({"worker": "w"})).await;
        let wake = json_of(claim).await;
        let Some(streams) = wake["streams"].as_array() else { continue };
        assert!(streams.len() <= 256);
        let mut acks = Vec::new();
        for stream in streams.iter().filter(|it| it["has_pending"] == true) {
            let text = |field: &str| stream[field].as_str().unwrap();
            let number = |field| text(field).parse::<Offset>().unwrap().seq.0;
            let offer = number("acked_offset")..number("tail_offset");
            offers.entry(text("path").to_owned()).or_default().push(offer);
            if handles(text("path")) {
                acks.push(json!({"stream": text("path"), "offset": text("tail_offset")}));
            }
        }
        let (id, generation) = (&wake["wake_id"], &wake["generation"]);
        let done = json!({"wake_id": id, "generation": generation, "acks": acks, "done": true});
        let request = Request::post(format!("{PATH}/ack"))
            .header("content-type", "application/json")
            .header("authorization", format!("Bearer {}", wake["token"].as_str().unwrap()));
        assert_eq!(send(node, request.body(done.to_string()).unwrap()).await.status(), 200);
    }
    offers
}

async fn while_dispatching<T>(node: &Node, work: impl Future<Output = T>) -> T {
    tokio::select! {
        biased;
        outcome = work => outcome,
        () = dispatch(node) => unreachable!(),
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "bug 828")]
async fn a_wake_that_is_nearly_full_of_unacknowledged_streams_lets_many_others_in() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    subscribe(node).await;
    let offers = while_dispatching(node, async {
        create_with_a_job(node, 1..256).await;
        let passed_over = work_on_wakes(node, 20, |_| false).await;
        assert_eq!(passed_over.len(), 255);
        create_with_a_job(node, 256..456).await;
        work_on_wakes(node, 30, |name| !passed_over.contains_key(name)).await
    });
    assert_eq!(offers.await.len(), 455, "bug 828");
}

/// Leaves 700 streams unacknowledged until each has been in a wake.
async fn pass_over_many_streams(node: &Node) {
    subscribe(node).await;
    while_dispatching(node, async {
        create_with_a_job(node, 1..701).await;
        assert_eq!(work_on_wakes(node, 60, |_| false).await.len(), 700);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn streams_that_take_turns_keep_their_cursors_through_appends_and_a_restart() {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    pass_over_many_streams(&node).await;
    drop(node);

    let node = &rig.start(1).await[0];
    let offers = while_dispatching(node, async {
        join_all((1..401).map(async |it| append(node, &name(it), 1, "more").await)).await;
        let passed_over = work_on_wakes(node, 60, |_| false).await;
        assert_eq!(passed_over.len(), 700);
        assert!(passed_over.values().flatten().all(|offer| offer.start == 0));
        work_on_wakes(node, 30, |_| true).await
    });
    let offers = offers.await;
    for stream in 1..701 {
        let end = if stream < 401 { 2 } else { 1 };
        assert_eq!(offers[name(stream).as_str()], Vec::from_iter(std::iter::once(0..end)));
    }
    assert_eq!(stored_state(node).await["set_aside"], Value::Null);
}

#[tokio::test(start_paused = true)]
async fn streams_that_wait_for_their_turn_are_woken_though_their_links_are_lost() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    pass_over_many_streams(node).await;
    let state = StreamName::new(STATE).unwrap();
    let Ok(Answer::Found(info)) = node.call(state.clone(), Op::Inspect).await else { panic!() };
    node.call(state, Op::Trim { before: Seq(info.next.0 - 1) }).await.unwrap();
    assert_eq!(while_dispatching(node, work_on_wakes(node, 60, |_| true)).await.len(), 700);
}

/// A salvage can lose the empty stream that tells a failover to look for subscriptions.
#[tokio::test(start_paused = true)]
async fn a_subscription_gets_a_dispatcher_although_the_sign_of_any_is_lost() {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    create(&node, &name(0)).await;
    let wakes = Create { settings: ContentType::JSON.into(), ..Create::default() };
    node.call(wake_stream(), Op::Create(wakes)).await.unwrap();
    let config = json!({"type": "pull-wake", "streams": [name(0)], "wake_stream": wake_stream()});
    assert_eq!(put(&node, PATH, config).await.status(), 201);
    let sign = StreamName::new("_freshet/subscriptions").unwrap();
    node.call(sign.clone(), Op::Delete).await.unwrap();
    drop(node);

    let node = rig.start(1).await.remove(0);
    append(&node, &name(0), 0, "job").await;
    assert_eq!(wakes_after(&node, 310).await, 1);
    assert!(node.call(sign, Op::Inspect).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_restored_cluster_sends_no_wake_until_the_put_is_repeated() {
    for is_from_older_release in [false, true] {
        let rig = Rig::new();
        let original = match is_from_older_release {
            true => start_upgraded(&rig).await,
            false => rig.start(1).await.remove(0),
        };
        subscribe(&original).await;
        if is_from_older_release {
            change_stored_state(&original, |state| state["home"] = Value::Null).await;
        }
        append(&original, &name(0), 0, "job").await;
        let vault = Vault::of(&rig);
        let (_restored, node) = vault.restore(&vault.take().await).await;
        expect_pause_until_put(&node).await;
        assert_eq!(wakes_after(&original, 40).await, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restored_cluster_sends_no_wake_for_an_older_releases_subscription_without_a_pattern() {
    let (rig, original) = with_an_older_releases_subscription().await;
    append(&original, &name(0), 0, "job").await;
    let vault = Vault::of(&rig);
    let (_restored, node) = vault.restore(&vault.take().await).await;
    assert_eq!(wakes_after(&node, 40).await, 0);
    assert_eq!(wakes_after(&original, 40).await, 1);
}

#[tokio::test(start_paused = true)]
async fn an_older_releases_subscription_that_is_restored_by_prefix_waits_for_its_put() {
    let rig = Rig::new();
    let node = start_upgraded(&rig).await;
    subscribe(&node).await;
    change_stored_state(&node, |state| state["home"] = Value::Null).await;
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    node.call(StreamName::new(STATE).unwrap(), Op::Delete).await.unwrap();
    let selection = StreamSelection { prefix: STATE.to_owned(), ..select(STATE, false) };
    restore(&node, (&vault, &backup), selection).await;
    append(&node, &name(0), 0, "job").await;
    expect_pause_until_put(&node).await;
}

#[tokio::test(start_paused = true)]
async fn neither_a_rebuild_nor_an_adopted_database_pauses_an_older_releases_subscription() {
    let (rig, node) = with_an_older_releases_subscription().await;
    drop(node);
    lose_and_rebuild(&rig).await;
    let Rig { host, store, log_stores, database, config, .. } = &rig;
    let opener = log_stores.opener();
    adopt(
        host.clone(),
        store.clone(),
        opener,
        database.clone(),
        config.clone(),
        Adoption::Database,
    )
    .await
    .unwrap();
    let node = rig.start(1).await.remove(0);
    append(&node, &name(0), 0, "job").await;
    assert_eq!(wakes_after(&node, 40).await, 1);
}

#[tokio::test(start_paused = true)]
async fn an_adopted_copy_sends_no_wake_until_the_put_is_repeated() {
    let rig = Rig::new();
    let original = rig.start(1).await.remove(0);
    subscribe(&original).await;
    append(&original, &name(0), 0, "job").await;
    let mut copy = rig.copy().await;
    copy.config.bucket_name = "copy".to_owned();
    let Rig { host, store, log_stores, database, config, .. } = &copy;
    let opener = log_stores.opener();
    adopt(
        host.clone(),
        store.clone(),
        opener,
        database.clone(),
        config.clone(),
        Adoption::Copies(CopyConsent::default()),
    )
    .await
    .unwrap();
    expect_pause_until_put(&copy.start(1).await[0]).await;
}

#[tokio::test(start_paused = true)]
async fn a_subscription_that_is_restored_by_prefix_resumes_though_it_names_a_live_node() {
    let rig = Rig::new();
    let nodes = rig.start(2).await;
    let coordinator = nodes.iter().position(|it| it.epoch() == it.map().coordinator()).unwrap();
    subscribe(&nodes[1 - coordinator]).await;
    let node = &nodes[coordinator];
    let vault = Vault::of(&rig);
    let backup = vault.take().await;
    for stream in [STATE, "_freshet/subscriptions"] {
        node.call(StreamName::new(stream).unwrap(), Op::Delete).await.unwrap();
    }
    let prefix = "_freshet/subscriptions/";
    let selection = StreamSelection { prefix: prefix.to_owned(), ..select(prefix, false) };
    restore(node, (&vault, &backup), selection).await;
    append(node, &name(0), 0, "job").await;
    expect_pause_until_put(node).await;
}

/// A backup may have a later moment of the subscription than of its stream.
#[tokio::test(start_paused = true)]
async fn a_restored_cursor_beyond_its_streams_tail_skips_no_record() {
    let rig = Rig::new();
    let original = rig.start(1).await.remove(0);
    subscribe(&original).await;
    change_stored_state(&original, |state| {
        for field in ["acked", "tail"] {
            state["links"][name(0).as_str()][field] = json!(Seq(5));
        }
    })
    .await;
    let vault = Vault::of(&rig);
    let (_restored, node) = vault.restore(&vault.take().await).await;
    append(&node, &name(0), 0, "job").await;
    assert_eq!(put(&node, PATH, config()).await.status(), 200);
    assert_eq!(wakes_after(&node, 40).await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_pauses_no_subscription() {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    subscribe(&node).await;
    drop(node);
    lose_and_rebuild(&rig).await;
    let node = rig.start(1).await.remove(0);
    append(&node, &name(0), 0, "job").await;
    assert_eq!(wakes_after(&node, 40).await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_pull_wake_that_nobody_claims_is_sent_again() {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    subscribe(&node).await;
    append(&node, &name(0), 0, "job").await;
    assert_eq!(wakes_after(&node, 40).await, 1);
    assert_eq!(wakes_after(&node, 40).await, 2);
    // An older release left such a wake open without an end.
    change_stored_state(&node, |state| state["wake"]["lease_ends_at"] = Value::Null).await;
    assert_eq!(wakes_after(&node, 20).await, 3);
}

/// Ends a claimed wake with an ack of all that it has offered.
pub async fn acknowledge_all(node: &Node, claim: &Value) {
    let ack = |link: &Value| json!({"stream": link["path"], "offset": link["tail_offset"]});
    let acks = Value::from_iter(claim["streams"].as_array().unwrap().iter().map(ack));
    let report = json!({
        "wake_id": claim["wake_id"], "generation": claim["generation"], "acks": acks, "done": true,
    });
    let request = Request::post(format!("{PATH}/ack"))
        .header("content-type", "application/json")
        .header("authorization", format!("Bearer {}", claim["token"].as_str().unwrap()));
    assert_eq!(send(node, request.body(report.to_string()).unwrap()).await.status(), 200);
}

/// The changes are in the runs of many shards, so the feed needs many pages for them.
#[tokio::test(start_paused = true)]
async fn a_named_stream_that_is_always_busy_does_not_hold_up_the_streams_of_a_pattern() {
    let rig = Rig::new();
    let nodes = rig.start(4).await;
    let node = nodes.iter().find(|it| it.epoch() == it.map().coordinator()).unwrap();
    let busy = StreamName::new("busy").unwrap();
    create(node, &busy).await;
    let mut config = config();
    config["streams"] = json!([busy]);
    subscribe_with(node, config).await;
    let mut unseen = Vec::from_iter((1..200).map(name));
    join_all(unseen.iter().map(|name| create(node, name))).await;
    join_all(unseen.iter().map(|name| append(node, name, 0, "job"))).await;
    append(node, &busy, 0, "job").await;
    rig.until_trimmed().await;

    let work = async {
        for counter in 1.. {
            let claim = post(node, &format!("{PATH}/claim"), json!({"worker": "w"})).await;
            assert_eq!(claim.status(), 200);
            let claim = json_of(claim).await;
            let links = claim["streams"].as_array().unwrap();
            unseen.retain(|name| links.iter().all(|link| link["path"] != name.as_str()));
            append(node, &busy, counter, "job").await;
            acknowledge_all(node, &claim).await;
            rig.host.sleep(Duration::from_millis(100)).await;
        }
    };
    rig.host.timeout(Duration::from_secs(15), join(work, dispatch(node))).await;
    assert_eq!(unseen.len(), 0, "streams were in no wake");
}

#[tokio::test(start_paused = true)]
async fn a_stopped_shard_holds_up_no_wake_for_a_stream_of_another() {
    for has_pattern in [false, true] {
        let mut rig = Rig::new();
        rig.config.checkpoint_every = Duration::from_secs(3600);
        let mut nodes = rig.start(2).await;
        let (doomed, node) = (nodes.remove(1), nodes.remove(0));
        let (sound, stopped) = (name_at(&node), name_at(&doomed));
        let own_name = |prefix: &str| {
            let mut names = (0..).map(|it| StreamName::new(&format!("{prefix}{it}")).unwrap());
            names.find(|name| owns(&node, name)).unwrap()
        };
        let (wakes, state) = (own_name("wakes"), own_name(STATE));
        let path = state.as_str().replace(STATE, PATH);
        join(create(&node, &sound), create(&node, &stopped)).await;
        for counter in 0..5 {
            append(&node, &stopped, counter, "old").await;
        }
        put(&node, &format!("/v1/stream/{wakes}"), json!([])).await;
        let config = match has_pattern {
            true => json!({"type": "pull-wake", "pattern": "streams/*", "wake_stream": wakes}),
            false => {
                json!({"type": "pull-wake", "streams": [sound, stopped], "wake_stream": wakes})
            }
        };
        assert_eq!(put(&node, &path, config).await.status(), 201);
        append(&node, &stopped, 5, "job").await;

        let epoch = doomed.epoch().unwrap();
        drop(doomed);
        let mut objects = wal_objects(&*rig.store).await;
        objects.retain(|it| it.node == epoch);
        let lost = objects.chunk_by(|_, next| !next.has_new_entries()).nth_back(3).unwrap();
        join_all(lost.iter().map(|it| it.harm(&*rig.store, Harm::Lost))).await;
        rig.until("the stop", async || node.map().has_stopped(epoch)).await;

        let is_pending = async |name: &StreamName| {
            let states = read_all(&node, &state).await.unwrap();
            let saved: Value = serde_json::from_str(states.last().unwrap()).unwrap();
            let link = &saved["links"][name.as_str()];
            link["tail"].as_u64() > link["acked"].as_u64()
        };
        append(&node, &sound, 0, "job").await;
        rig.host.timeout(Duration::from_secs(20), dispatch(&node)).await;
        assert_eq!(read_all(&node, &wakes).await.unwrap().len(), 1);
        assert!(is_pending(&sound).await && !is_pending(&stopped).await);

        join_all(lost.iter().map(|it| it.restore(&*rig.store))).await;
        rig.until("the end of the stop", async || !node.map().has_stopped(epoch)).await;
        rig.host.timeout(Duration::from_secs(90), dispatch(&node)).await;
        assert!(is_pending(&stopped).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_run_holds_up_no_wake_for_a_stream_of_another_shard() {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    let shard = |name: &StreamName| node.map().shard_of(node.seed().hash(name)).id();
    let sound = [name(0), wake_stream(), StreamName::new(STATE).unwrap()].map(|it| shard(&it));
    let damaged = (1..).map(name).find(|it| !sound.contains(&shard(it))).unwrap();
    create(&node, &damaged).await;
    append(&node, &damaged, 0, "old").await;
    rig.until_trimmed().await;
    subscribe(&node).await;
    rig.until_trimmed().await;
    let earlier = rig.keys("runs/").await;
    append(&node, &damaged, 1, "job").await;
    rig.until_trimmed().await;
    drop(node);
    let key = rig.keys("runs/").await.into_iter().find(|it| !earlier.contains(it)).unwrap();
    let run = rig.store.get(&key, None).await.unwrap();
    rig.store.delete(std::slice::from_ref(&key)).await.unwrap();

    let node = rig.start(1).await.remove(0);
    assert!(matches!(read_all(&node, &damaged).await, Err(Refusal::Damaged(_))));
    append(&node, &name(0), 0, "job").await;
    rig.host.timeout(Duration::from_secs(20), dispatch(&node)).await;
    assert_eq!(read_all(&node, &wake_stream()).await.unwrap().len(), 1);

    rig.store.put(&key, vec![run], Put::Overwrite).await.unwrap();
    rig.host.timeout(Duration::from_secs(90), dispatch(&node)).await;
    let states = read_all(&node, &StreamName::new(STATE).unwrap()).await.unwrap();
    let saved: Value = serde_json::from_str(states.last().unwrap()).unwrap();
    assert_eq!(saved["links"][damaged.as_str()]["tail"], 2);
}

#[tokio::test(start_paused = true)]
async fn an_offset_that_a_snapshot_has_discarded_moves_no_cursor() {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    let config = json!({
        "type": "pull-wake", "streams": [name(0)], "wake_stream": wake_stream(), "lease_ttl_ms": 600_000,
    });
    subscribe_with(&node, config).await;
    append(&node, &name(0), 0, "kept").await;
    let claim = json_of(post(&node, &format!("{PATH}/claim"), json!({"worker": "w"})).await).await;
    let put_back = snapshot(&rig).await;
    append(&node, &name(0), 1, "discarded").await;
    let discarded = end_of(&node, name(0)).await;
    drop(node);

    let node = &put_back.start(1).await[0];
    append(node, &name(0), 1, "new").await;
    let cursor_after = async |offset: Offset| {
        let acks = json!([{"stream": name(0), "offset": offset.to_string()}]);
        let report =
            json!({"wake_id": claim["wake_id"], "generation": claim["generation"], "acks": acks});
        let request = Request::post(format!("{PATH}/ack"))
            .header("authorization", format!("Bearer {}", claim["token"].as_str().unwrap()));
        assert_eq!(send(node, request.body(report.to_string()).unwrap()).await.status(), 200);
        stored_state(node).await["links"][name(0).as_str()]["acked"].clone()
    };
    assert_eq!(cursor_after(discarded).await, 0);
    assert_eq!(cursor_after(discarded.at_most(Seq(1))).await, 1);
    // The link has yet to hear of this record's owner.
    assert_eq!(cursor_after(end_of(node, name(0)).await).await, 2);
}
