//! Reads over HTTP keep their place and their order, however long they have to wait.

use std::collections::BTreeSet;
use std::time::Duration;

use freshet_admission::{MemoryPermit, Tenant};
use freshet_core::stream::{Append, ContentType, Op, Start};
use freshet_core::{Bodies, Seq, Span, StreamName};
use freshet_host::Host;
use freshet_node::Node;
use freshet_rig::clocks::{Skewed, rig_with_one_clock};
use freshet_rig::{Rig, create, name, name_at, owns, soon};
use futures::future::join;
use futures::join;
use http_body_util::BodyExt;
use hyper::Request;
use hyper::header::HeaderValue;
use serde_json::{Value, json};

use crate::events::text_of;
use crate::http::{Lines, batch, get, json_of, post, put, send};

/// More streams than one batch tail reads at a time.
const MANY: usize = 300;

const SECOND: Duration = Duration::from_secs(1);

/// The time in which a tailing reader is promised a record.
const TAIL_DELAY: Duration = Duration::from_secs(2);

/// Makes the same item for each stream, with `fields` besides its name.
async fn for_each(node: &Node, names: &[StreamName], kind: &str, fields: Value) {
    let items = names.iter().map(|name| json!({ kind: with_name(name, &fields) }));
    let results = batch(node, items.collect()).await;
    assert!(results.as_array().unwrap().iter().all(|it| it["error"].is_null()), "{results}");
}

fn with_name(name: &StreamName, fields: &Value) -> Value {
    let mut fields = fields.clone();
    fields["stream"] = name.as_str().into();
    fields
}

async fn tail(node: &Node, names: &[StreamName], start: Value) -> Lines {
    let follows = names.iter().map(|name| with_name(name, &start));
    Lines::new(post(node, "/v1/tail", follows.collect()).await)
}

/// Reads until each of these streams has had a line for which `is_awaited` holds.
async fn until_each(lines: &mut Lines, names: &[StreamName], is_awaited: impl Fn(&Value) -> bool) {
    let mut left = BTreeSet::from_iter(names.iter().map(StreamName::as_str));
    while !left.is_empty() {
        let line = lines.next().await;
        let name = line["stream"].as_str().unwrap();
        assert!(line["error"].is_null() || !left.contains(name), "{line}");
        if is_awaited(&line["read"]) {
            left.remove(name);
        }
    }
}

fn has_records(read: &Value) -> bool {
    read["records"].as_array().is_some_and(|records| !records.is_empty())
}

fn exhaust_response_memory(node: &Node) -> MemoryPermit {
    let pool = node.admission().responses.memory();
    pool.charge(Tenant::DEFAULT, pool.limit())
}

#[tokio::test(start_paused = true)]
async fn every_stream_of_a_batch_tail_is_in_use_and_has_its_start_while_its_client_is_slow() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let names = Vec::from_iter((0..MANY).map(name));
    for_each(node, &names, "create", json!({ "ttl": 4, "records": ["x".repeat(10_000)] })).await;
    let mut lines = tail(node, &names, json!({ "last": 1 })).await;
    rig.host.sleep(20 * SECOND).await;
    for_each(node, &names, "append", json!({ "records": ["later"] })).await;
    soon(until_each(&mut lines, &names, |read| read["first"] == 0)).await;
}

#[tokio::test(start_paused = true)]
async fn a_batch_tail_of_quiet_streams_goes_on_after_a_shortage_of_memory() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let names = Vec::from_iter((0..MANY).map(name));
    for_each(node, &names, "create", json!({})).await;
    let shortage = exhaust_response_memory(node);
    let end_shortage = async {
        rig.host.sleep(SECOND).await;
        drop(shortage);
    };
    let (mut lines, ()) = join!(tail(node, &names, json!({ "from": 0 })), end_shortage);
    soon(until_each(&mut lines, &names, |_| true)).await;

    let busy = &names[MANY - 10..];
    for_each(node, busy, "append", json!({ "records": [1] })).await;
    assert!(
        rig.host.timeout(TAIL_DELAY, until_each(&mut lines, busy, has_records)).await.is_some()
    );
}

#[tokio::test(start_paused = true)]
async fn a_batch_tail_is_not_ended_for_the_memory_of_what_it_has_read_ahead() {
    let mut rig = Rig::new();
    rig.config.memory_bytes = 256 << 20;
    let nodes = rig.start(3).await;
    let names = Vec::from_iter(nodes.iter().map(name_at));
    for name in &names {
        create(&nodes[0], name).await;
        let bodies = Bodies::one(&vec![0; 8 << 20]).unwrap();
        let append = Op::Append(Append { bodies, ..Append::default() });
        nodes[0].call(name.clone(), append).await.unwrap();
    }
    let follows = names.iter().map(|name| with_name(name, &json!({ "from": 0 })));
    let mut body = post(&nodes[0], "/v1/tail", follows.collect()).await.into_body();
    let mut bytes_read = 0;
    while bytes_read < names.len() * (8 << 20) * 4 / 3 {
        let frame = soon(body.frame()).await.expect("the response has ended");
        bytes_read += frame.unwrap().into_data().unwrap().len();
    }
}

#[tokio::test(start_paused = true)]
async fn a_stalled_batch_tail_is_charged_for_the_spans_of_the_tiny_appends_that_it_has_read_ahead()
{
    const APPENDS: usize = 5000;
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    let _checkpoints = faults.hold("put runs/");
    for_each(&node, &[name(0)], "create", json!({})).await;
    for_each(&node, &vec![name(0); APPENDS], "append", json!({ "records": [1] })).await;
    let _unread = tail(&node, &vec![name(0); MANY], json!({ "from": 0 })).await;
    rig.host.sleep(SECOND).await;
    // Their records alone would take 1 MB in all of the chunks that one response may hold.
    let charged = node.admission().responses.memory().used();
    assert!(charged > 16 * APPENDS * size_of::<Span>(), "{charged}");
}

#[tokio::test(start_paused = true)]
async fn a_batch_tail_does_not_make_healthy_owners_streams_wait_for_a_dead_ones() {
    for dies_first in [true, false] {
        let rig = Rig::new();
        let (dying, (node, faults)) = (rig.start(1).await.remove(0), rig.start_faulty().await);
        let names = Vec::from_iter((0..2 * MANY).map(name));
        let healthy = Vec::from_iter(names.iter().filter(|name| owns(&node, name)).cloned());
        for_each(&node, &names, "create", json!({ "records": ["x".repeat(2000)] })).await;

        // The dead owner's shards stay away.
        let _recovery = faults.hold("sql finish");
        let dying = Some(dying).filter(|_| !dies_first);
        let mut lines = tail(&node, &names, json!({ "from": 0 })).await;
        rig.host.sleep(SECOND).await;
        drop(dying);
        let delivered = rig.host.timeout(TAIL_DELAY, until_each(&mut lines, &healthy, has_records));
        assert!(delivered.await.is_some(), "dies first: {dies_first}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_tail_does_not_make_healthy_owners_streams_wait_for_a_slow_ones() {
    let rig = Rig::new();
    let node = rig.start(1).await.remove(0);
    let names = Vec::from_iter((0..2 * MANY).map(name));
    for_each(&node, &names, "create", json!({ "records": ["x".repeat(10_000)] })).await;
    let (slow_owner, faults) = rig.start_faulty().await;
    let (healthy, slow): (Vec<_>, Vec<_>) = names.iter().cloned().partition(|it| owns(&node, it));
    // The heads are in memory, and only the records have to be fetched.
    for_each(&node, &names, "inspect", json!({})).await;

    let reads = faults.hold("get runs/");
    let mut lines = tail(&slow_owner, &names, json!({ "from": 0 })).await;
    reads.caught(1).await;
    let delivered = rig.host.timeout(TAIL_DELAY, until_each(&mut lines, &healthy, has_records));
    assert!(delivered.await.is_some());
    drop(reads);
    soon(until_each(&mut lines, &slow, has_records)).await;
}

#[tokio::test(start_paused = true)]
async fn a_long_poll_that_has_to_wait_for_memory_skips_no_record() {
    for start in ["offset=now", "last=1"] {
        let rig = Rig::new();
        let node = &rig.start(1).await[0];
        let (names, large) = ([name(0)], "x".repeat(200_000));
        for_each(node, &names, "create", json!({})).await;
        let append = async {
            rig.host.sleep(SECOND).await;
            let shortage = exhaust_response_memory(node);
            for record in [json!(large), json!("second")] {
                node.call(name(0), json_append(&record)).await.unwrap();
                rig.host.sleep(SECOND).await;
            }
            drop(shortage);
            rig.host.sleep(SECOND).await;
            node.call(name(0), json_append(&json!("third"))).await.unwrap();
        };
        let path = format!("/v1/stream/{}?{start}&live=long-poll", name(0).as_str());
        let (response, ()) = join!(get(node, &path), append);
        assert!(json_of(response).await[0] == large, "{start}");
    }
}

fn json_append(record: &Value) -> Op {
    let bodies = Bodies::one(record.to_string().as_bytes()).unwrap();
    Op::Append(Append { content_type: ContentType::JSON, bodies, ..Append::default() })
}

#[tokio::test(start_paused = true)]
async fn a_batchs_reads_see_the_changes_before_them_and_none_of_those_after() {
    let rig = Rig::new();
    let nodes = rig.start(2).await;
    for (node, stream) in nodes.iter().zip(["a", "b"]) {
        batch(node, json!([{ "create": { "stream": stream } }])).await;
        let append = |record| json!({ "append": { "stream": stream, "records": [record] } });
        let read = json!({ "read": { "stream": stream } });
        let inspect = json!({ "inspect": { "stream": stream } });
        let results = batch(node, json!([append(1), read, append(2), inspect, append(3)])).await;
        assert_eq!(results[1]["read"]["records"], json!([1]));
        assert_eq!(results[3]["found"]["next"], 2);
    }
}

/// The owner refuses the first batch's deletion, and the relay then holds back the second's.
#[tokio::test(start_paused = true)]
async fn a_batchs_read_does_not_overtake_a_change_that_waits_for_the_wal() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    let names = [name(0), name(1), name(2)];
    for_each(&node, &names, "create", json!({ "records": ["old"] })).await;
    let writes = faults.hold("put log/");
    let filler = json_append(&json!("x".repeat(100_000)));
    let _filling = [(); 4].map(|()| node.call(name(2), filler.clone()));
    let delete_and_read = async |stream: usize, after: Duration| {
        rig.host.sleep(after).await;
        let target = with_name(&name(stream), &json!({}));
        batch(&node, json!([{ "delete": target }, { "read": target }])).await
    };
    let release = async {
        rig.host.sleep(4 * SECOND).await;
        drop(writes);
    };
    let (first, second, ()) =
        join!(delete_and_read(0, 2 * SECOND), delete_and_read(1, 3 * SECOND), release);
    for results in [first, second] {
        assert!(!results[0]["deleted"].is_null(), "{results}");
        assert_eq!(results[1]["error"]["code"], "not_found", "{results}");
    }
}

/// A client that has no line for a stream can only ask for its `last` records again.
#[tokio::test(start_paused = true)]
async fn a_batch_tail_tells_where_each_last_begins_before_it_gives_any_record() {
    let rig = Rig::new();
    let nodes = rig.start(2).await;
    let node = nodes[0].clone();
    let names = Vec::from_iter((0..MANY).map(name));
    for_each(&node, &names, "create", json!({ "records": [0, 1] })).await;

    let mut lines = tail(&node, &names, json!({ "last": 1 })).await;
    for _ in &names {
        let line = soon(lines.next()).await;
        assert!(!has_records(&line["read"]) && line["read"]["next"] == 1, "{line}");
    }
    soon(until_each(&mut lines, &names, |read| read["records"] == json!([1]))).await;
}

#[tokio::test(start_paused = true)]
async fn a_new_batch_tail_with_last_does_not_make_healthy_owners_streams_wait_for_a_dead_ones() {
    let rig = Rig::new();
    let (dying, (node, faults)) = (rig.start(1).await.remove(0), rig.start_faulty().await);
    let names = Vec::from_iter((0..MANY).map(name));
    let healthy = Vec::from_iter(names.iter().filter(|name| owns(&node, name)).cloned());
    for_each(&node, &names, "create", json!({ "records": [0] })).await;
    let _recovery = faults.hold("sql finish");
    drop(dying);

    let mut lines = tail(&node, &names, json!({ "last": 1 })).await;
    let delivered = rig.host.timeout(TAIL_DELAY, until_each(&mut lines, &healthy, has_records));
    assert!(delivered.await.is_some());
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_has_had_a_record_can_resume_a_stream_whose_owner_was_away_at_first() {
    let rig = Rig::new();
    let (dying, (node, faults)) = (rig.start(1).await.remove(0), rig.start_faulty().await);
    let away = name_at(&dying);
    let names = [name_at(&node), away.clone()];
    for_each(&node, &names, "create", json!({ "records": [0] })).await;
    let recovery = faults.hold("sql finish");
    drop(dying);
    rig.host.sleep(SECOND / 10).await;
    let follows = names.iter().map(|name| with_name(name, &json!({ "last": 1 })));
    let response = post(&node, "/v1/tail", follows.collect()).await;
    let began = response.headers()["freshet-as-of"].clone();
    let mut lines = Lines::new(response);
    soon(until_each(&mut lines, &names[..1], has_records)).await;

    // The reader is busy with that record until its connection breaks.
    drop(recovery);
    for_each(&node, &names, "append", json!({ "records": [1, 2] })).await;
    for (last, first) in [(0, 1), (1, 0), (9, 0)] {
        let request = Request::post("/v1/tail").header("content-type", "application/json");
        let follows = json!([{ "stream": away, "last": last }]).to_string();
        let request = request.header("freshet-as-of", &began).body(follows).unwrap();
        let mut lines = Lines::new(send(&node, request).await);
        let is_first = |read: &Value| {
            assert_eq!(read["first"], first);
            has_records(read)
        };
        soon(until_each(&mut lines, &names[1..], is_first)).await;
    }
}

async fn beginning(node: &Node, name: &StreamName) -> HeaderValue {
    let response = post(node, "/v1/tail", json!([{ "stream": name, "last": 1 }])).await;
    response.headers()["freshet-as-of"].clone()
}

/// Where a tail with `last: 1` that began `as_of` that time starts when it is resumed, or its error's code.
async fn resumed_start(node: &Node, name: &StreamName, as_of: &HeaderValue) -> Value {
    let request = Request::post("/v1/tail").header("content-type", "application/json");
    let follows = json!([{ "stream": name, "last": 1 }]).to_string();
    let request = request.header("freshet-as-of", as_of).body(follows).unwrap();
    let line = Lines::new(send(node, request).await).next().await;
    line.get("read").map_or(&line["error"]["code"], |read| &read["first"]).clone()
}

#[tokio::test(start_paused = true)]
async fn a_tail_resumes_as_of_its_beginning_whatever_the_nodes_clocks_show() {
    for skews in [[0, 86_400_000, -86_400_000], [-86_400_000, 3000, 0], [4000, -4000, 900]] {
        let mut rig = Rig::new();
        let mut nodes = Vec::new();
        for skew in skews {
            nodes.push(Skewed::by(skew, &rig).start(&mut rig).await);
        }
        let names = Vec::from_iter(nodes.iter().map(name_at));
        for_each(&nodes[0], &names, "create", json!({ "records": [0, 1] })).await;
        rig.host.sleep(SECOND).await;
        let mut beginnings = Vec::new();
        for node in &nodes {
            beginnings.push(beginning(node, &names[0]).await);
        }
        // No reader has a record sooner while a start is open.
        rig.host.sleep(SECOND).await;
        for_each(&nodes[0], &names, "append", json!({ "records": [2, 3] })).await;
        for (as_of, node) in beginnings.iter().zip(nodes.iter().cycle().skip(1)) {
            for name in &names {
                assert_eq!(resumed_start(node, name, as_of).await, 1, "{skews:?}");
            }
        }
    }
}

/// An owner's timestamps never go back, but the next owner's can.
#[tokio::test(start_paused = true)]
async fn a_resumed_tail_skips_nothing_though_the_clusters_time_has_stepped_back() {
    let (mut rig, machine) = rig_with_one_clock();
    let node = machine.start(&mut rig).await;
    let names = [name(0)];
    for_each(&node, &names, "create", json!({ "records": [0, 1] })).await;
    rig.host.sleep(SECOND * 60).await;
    let before_step = beginning(&node, &names[0]).await;
    machine.wall.set(-30_000);
    rig.host.sleep(SECOND * 3).await;
    node.leave().await;
    let node = machine.start(&mut rig).await;
    rig.host.sleep(SECOND * 10).await;
    let after_step = beginning(&node, &names[0]).await;
    for_each(&node, &names, "append", json!({ "records": [2, 3] })).await;

    // By now the time has passed the first beginning again.
    rig.host.sleep(SECOND * 30).await;
    assert_eq!(resumed_start(&node, &names[0], &before_step).await, "time_stepped");
    // A record from before the step could have the same timestamp as these two.
    assert_eq!(resumed_start(&node, &names[0], &after_step).await, "time_stepped");

    let made_up = beginning(&node, &names[0]).await;
    rig.host.sleep(SECOND).await;
    for_each(&node, &names, "append", json!({ "records": [4, 5] })).await;
    assert_eq!(resumed_start(&node, &names[0], &made_up).await, 3);
}

#[tokio::test(start_paused = true)]
async fn a_resumed_tail_skips_nothing_though_its_owner_was_late_for_a_step_of_the_time() {
    for late_by in [SECOND * 3, SECOND * 15] {
        let (mut rig, machine) = rig_with_one_clock();
        rig.host = Host::new(machine.clone());
        let (owner, faults) = rig.start_faulty().await;
        rig.config.weight = 0;
        let relay = machine.start(&mut rig).await;
        let names = [name(0)];
        for_each(&owner, &names, "create", json!({ "records": [0, 1] })).await;
        let reading = faults.hold("put clock/");
        machine.wall.set(3_600_000);
        rig.host.sleep(late_by).await;
        let as_of = beginning(&relay, &names[0]).await;
        for_each(&owner, &names, "append", json!({ "records": [2, 3] })).await;
        assert!(relay.host().wall() > owner.host().wall() + SECOND * 3000);
        assert_eq!(resumed_start(&relay, &names[0], &as_of).await, "time_stepped");

        drop(reading);
        rig.host.sleep(SECOND * 3).await;
        assert_eq!(resumed_start(&relay, &names[0], &as_of).await, "time_stepped");
    }
}

#[tokio::test(start_paused = true)]
async fn a_resumed_tail_skips_nothing_though_its_owner_died_without_making_a_step_of_the_time() {
    for step_ms in [4000, 3_600_000] {
        let (mut rig, machine) = rig_with_one_clock();
        rig.host = Host::new(machine.clone());
        let (owner, faults) = rig.start_faulty().await;
        let weight = std::mem::take(&mut rig.config.weight);
        let relay = machine.start(&mut rig).await;
        let names = [name(0)];
        for_each(&owner, &names, "create", json!({ "records": [0, 1] })).await;
        let _reading = faults.hold("put clock/");
        machine.wall.set(step_ms);
        rig.host.sleep(SECOND * 15).await;
        let as_of = beginning(&relay, &names[0]).await;
        for_each(&owner, &names, "append", json!({ "records": [2, 3] })).await;
        drop(owner);
        rig.config.weight = weight;
        let _new_owner = machine.start(&mut rig).await;
        assert_eq!(resumed_start(&relay, &names[0], &as_of).await, "time_stepped");
    }
}

/// What [`resumed_start`] gives `later`, for a tail that began 15 s after a step back of a minute. The stream
/// has ten records from just before the step.
async fn resumed_start_after_a_step_back(later: Duration, is_restarted: bool) -> Value {
    let (mut rig, machine) = rig_with_one_clock();
    let mut node = machine.start(&mut rig).await;
    let names = [name(0)];
    for_each(&node, &names, "create", json!({ "records": Vec::from_iter(0..10) })).await;
    machine.wall.set(-60_000);
    rig.host.sleep(SECOND * 15).await;
    let as_of = beginning(&node, &names[0]).await;
    if is_restarted {
        node.leave().await;
        node = machine.start(&mut rig).await;
    }
    rig.host.sleep(later).await;
    resumed_start(&node, &names[0], &as_of).await
}

#[tokio::test(start_paused = true)]
async fn a_resumed_tail_takes_no_record_from_before_a_step_back_for_a_new_one() {
    assert_eq!(resumed_start_after_a_step_back(SECOND * 2, false).await, "time_stepped");
}

#[tokio::test(start_paused = true)]
async fn a_resumed_tail_gives_no_old_records_once_the_time_has_made_up_for_a_step_back() {
    let start = resumed_start_after_a_step_back(SECOND * 60, false).await;
    assert!(start == "time_stepped" || start == 9, "it starts at {start}");
}

#[tokio::test(start_paused = true)]
async fn a_resumed_tail_gets_no_old_records_from_an_owner_that_has_started_since_a_step_back() {
    let start = resumed_start_after_a_step_back(SECOND * 60, true).await;
    assert!(start == "time_stepped" || start == 9, "it starts at {start}");
}

/// The node that tails hears of the failover later than the one that appends.
#[tokio::test(start_paused = true)]
async fn a_start_that_is_counted_late_skips_nothing_that_was_appended_after_the_tails_first_record()
{
    let rig = Rig::new();
    let mut owners = rig.start(2).await;
    let (node, faults) = rig.start_faulty().await;
    let names = Vec::from_iter((0..MANY).map(name));
    for_each(&node, &names, "create", json!({ "records": [0] })).await;
    let (dying, survivor) = (owners.remove(0), owners.remove(0));
    let healthy = [name_at(&survivor)];
    let mut away = Vec::from_iter(names.iter().filter(|name| owns(&dying, name)).cloned());
    let news = faults.hold("sql");
    drop(dying);
    let follows = [&healthy[..], &away].concat();
    let mut lines = tail(&node, &follows, json!({ "last": 1 })).await;
    soon(until_each(&mut lines, &healthy, has_records)).await;

    let inherited = async {
        while !away.iter().any(|name| owns(&survivor, name)) {
            rig.host.sleep(SECOND / 10).await;
        }
    };
    soon(inherited).await;
    away.retain(|name| owns(&survivor, name));
    for_each(&survivor, &away[..1], "append", json!({ "records": [1, 2] })).await;
    drop(news);
    let is_first = |read: &Value| {
        assert!(read["first"].as_u64().unwrap() <= 1 || !has_records(read), "{read}");
        has_records(read)
    };
    soon(until_each(&mut lines, &away[..1], is_first)).await;
}

#[tokio::test(start_paused = true)]
async fn a_tail_from_a_time_to_come_gives_no_record_from_before_it_and_tells_how_far_it_is() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let names = [name(0)];
    for_each(node, &names, "create", json!({ "records": [0] })).await;
    let mut tail =
        node.tail(name(0), Start::Time(node.host().wall() + 10 * SECOND)).skipping_early_records();
    assert!(tail.next().await.unwrap().spans.is_empty());
    for_each(node, &names, "append", json!({ "records": [1] })).await;
    // A reader that resumed from the start would be refused once the early records were trimmed.
    let passed = soon(tail.next()).await.unwrap();
    assert_eq!(passed.start..passed.end(), Seq(2)..Seq(2));
    rig.host.sleep(20 * SECOND).await;
    for_each(node, &names, "append", json!({ "records": [2] })).await;
    let chunk = soon(tail.next()).await.unwrap();
    assert_eq!(chunk.start..chunk.end(), Seq(2)..Seq(3));
}

#[tokio::test(start_paused = true)]
async fn a_long_poll_from_a_time_to_come_does_not_end_at_a_record_from_before_it() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let names = [name(0)];
    for_each(node, &names, "create", json!({})).await;
    let path = format!("/v1/stream/{}?live=long-poll&since=2999-01-01T00:00:00Z", name(0));
    let early = async {
        rig.host.sleep(SECOND).await;
        for_each(node, &names, "append", json!({ "records": ["early"] })).await;
    };
    let (response, ()) = join(rig.host.timeout(3 * SECOND, get(node, &path)), early).await;
    assert!(response.is_none());
}

#[tokio::test(start_paused = true)]
async fn an_event_source_that_reconnects_gets_no_record_from_before_its_time() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let names = [name(0)];
    for_each(node, &names, "create", json!({ "records": ["early"] })).await;
    let path = format!("/v1/stream/{}?live=sse&since=2999-01-01T00:00:00Z", name(0));
    let first = text_of(get(node, &path).await).await;
    let id = first.lines().find_map(|line| line.strip_prefix("id:")).unwrap().trim();
    for_each(node, &names, "append", json!({ "records": ["early"] })).await;
    let again = Request::get(path).header("last-event-id", id).body(String::new()).unwrap();
    let second = text_of(send(node, again).await).await;
    assert!(second.contains("upToDate") && !second.contains("early"), "{second}");
}

/// Trims a stream of three records while a live read of it waits for memory, after `appended` more.
async fn trim_under<T>(
    node: &Node,
    appended: u64,
    before: u64,
    read: impl Future<Output = T>,
) -> T {
    let record = json!("x".repeat(100_000));
    for_each(node, &[name(0)], "create", json!({ "records": [record, record, record] })).await;
    let shortage = exhaust_response_memory(node);
    let trim = async {
        node.host().sleep(SECOND).await;
        for _ in 0..appended {
            node.call(name(0), json_append(&record)).await.unwrap();
        }
        node.call(name(0), Op::Trim { before: Seq(before) }).await.unwrap();
        drop(shortage);
    };
    soon(join(read, trim)).await.0
}

#[tokio::test(start_paused = true)]
async fn a_batch_tail_with_last_is_told_of_a_trim_only_if_it_has_missed_a_later_record() {
    for (before, outcome) in [(2, json!(2)), (3, json!(3)), (4, json!("trimmed"))] {
        let node = &Rig::new().start(1).await[0];
        let first_records = async {
            let mut lines = tail(node, &[name(0)], json!({ "last": 9 })).await;
            loop {
                let line = lines.next().await;
                if has_records(&line["read"]) || !line["error"].is_null() {
                    return line.pointer("/read/first").or(line.pointer("/error/code")).cloned();
                }
            }
        };
        assert_eq!(trim_under(node, 2, before, first_records).await, Some(outcome));
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_poll_that_names_no_record_is_not_refused_for_a_trim_while_it_waits_for_memory() {
    for start in ["offset=-1", "last=9"] {
        let node = &Rig::new().start(1).await[0];
        let path = format!("/v1/stream/{}?live=long-poll&{start}", name(0).as_str());
        assert_eq!(trim_under(node, 0, 2, get(node, &path)).await.status(), 200);
    }
}

#[tokio::test(start_paused = true)]
async fn a_small_stream_is_read_in_one_response_though_many_appends_follow_its_checkpoint() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    for_each(node, &[name(0)], "create", json!({ "records": [0] })).await;
    rig.until_trimmed().await;
    for_each(node, &vec![name(0); 200], "append", json!({ "records": [1] })).await;
    let records = json_of(get(node, &format!("/v1/stream/{}", name(0))).await).await;
    assert_eq!(records.as_array().unwrap().len(), 201);
}

#[tokio::test(start_paused = true)]
async fn a_tail_that_reads_from_a_checkpoint_takes_few_of_the_appends_that_follow_it() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    for_each(node, &[name(0)], "create", json!({ "records": [0] })).await;
    rig.until_trimmed().await;
    for_each(node, &vec![name(0); 200], "append", json!({ "records": [1] })).await;
    let mut tail = node.tail(name(0), Start::Oldest);
    assert_eq!(tail.next().await.unwrap().end(), Seq(1 + 64));
    assert_eq!(tail.next().await.unwrap().end(), Seq(1 + 200));
}

#[tokio::test(start_paused = true)]
async fn events_go_on_after_a_long_append_has_been_cut() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let path = format!("/v1/stream/{}", name(0));
    put(node, &path, json!(vec![0; 70_000])).await;
    let events = get(node, &format!("{path}?offset=-1&live=sse&format=records")).await;
    let append = Append { bodies: Bodies::new(&vec!["1"; 70_000]).unwrap(), ..Append::default() };
    let write = async {
        rig.host.sleep(SECOND).await;
        node.call(
            name(0),
            Op::Append(Append { close: true, content_type: ContentType::JSON, ..append }),
        )
        .await
        .unwrap();
    };
    let events = join(events.into_body().collect(), write).await.0.unwrap().to_bytes();
    let events = str::from_utf8(&events).unwrap();
    assert!(events.lines().all(|line| line.len() < 64 << 10));
    let numbers = events.split(r#"{"seq":"#).skip(1);
    let numbers = numbers.map(|rest| rest.split(',').next().unwrap().parse::<u64>().unwrap());
    assert!(numbers.eq(0..140_000));
}
