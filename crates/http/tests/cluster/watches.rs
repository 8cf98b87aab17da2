//! Live views, and feeds with metadata, as clients see them.

use std::time::Duration;

use freshet_core::StreamName;
use freshet_core::cluster::Plan;
use freshet_host::{Event, Network};
use freshet_node::Node;
use freshet_rig::faults::Faults;
use freshet_rig::pauses::Pausable;
use freshet_rig::ttl_in_outages::join_as_earlier_release;
use freshet_rig::undo::{delete_and_keep, list_deleted};
use freshet_rig::{Rig, owns, plan_shard, soon};
use futures::future::join_all;
use http_body_util::BodyExt;
use serde_json::{Value, json};
use tokio::time::{Instant, timeout};

use crate::http::{Lines, batch, post};

async fn watch(node: &Node, request: Value) -> Lines {
    Lines::new(post(node, "/v1/watch", request).await)
}

/// The change is later than all before it, although a paused clock can stand still through a write.
async fn change(node: &Node, op: &str, item: Value) {
    node.host().sleep(Duration::from_millis(10)).await;
    let results = batch(node, json!([{op: item}])).await;
    assert!(results[0]["error"].is_null(), "{results}");
}

async fn create(node: &Node, stream: &str, title: &str) {
    change(node, "create", json!({"stream": stream, "records": [0], "meta": {"title": title}}))
        .await
}

async fn retitle(node: &Node, stream: &str, title: &str) {
    change(node, "configure", json!({"stream": stream, "meta": {"title": title}})).await
}

/// Whether a view's next line is a whole one, and its streams' titles.
async fn next_titles(lines: &mut Lines) -> (bool, String) {
    let line = soon(lines.next()).await;
    let streams = line["streams"].as_array().unwrap_or_else(|| panic!("{line}"));
    (
        line["whole"] == true,
        streams.iter().map(|it| it["meta"]["title"].as_str().unwrap()).collect(),
    )
}

async fn is_quiet(lines: &mut Lines) -> bool {
    timeout(Duration::from_secs(12), lines.next()).await.is_err()
}

#[tokio::test(start_paused = true)]
async fn a_live_view_gives_each_change_and_fills_the_place_of_a_deleted_stream() {
    let rig = Rig::new();
    let nodes = rig.start(3).await;
    for title in ["a", "b", "c"] {
        create(&nodes[0], &format!("ann/{title}"), title).await;
    }
    let view = json!({"prefix": "ann/", "meta": true, "last": true, "depth": 1, "limit": 2});
    let mut lines = watch(&nodes[1], json!({"views": [view]})).await;
    assert_eq!(next_titles(&mut lines).await, (true, "cb".into()));

    change(&nodes[2], "append", json!({"stream": "ann/a", "records": ["hello"]})).await;
    let line = soon(lines.next()).await;
    let stream = &line["streams"][0];
    assert_eq!((&line["whole"], &stream["next"]), (&json!(false), &json!(2)));
    assert_eq!(
        (&stream["meta"]["title"], &stream["last"]["records"]),
        (&json!("a"), &json!(["hello"]))
    );

    retitle(&nodes[2], "ann/b", "B").await;
    assert_eq!(next_titles(&mut lines).await, (false, "B".into()));
    change(&nodes[2], "delete", json!({"stream": "ann/b"})).await;
    assert_eq!(next_titles(&mut lines).await, (true, "ac".into()));

    for other in ["ann/a/answer", "anna/a", "bob/ann/a"] {
        create(&nodes[0], other, "other").await;
    }
    assert!(is_quiet(&mut lines).await);
}

/// The view's node is paused, so it never finds the name free.
#[tokio::test(start_paused = true)]
async fn a_live_view_fills_the_place_of_a_name_whose_older_stream_has_come_back() {
    for is_finalised in [true, false] {
        let mut rig = Rig::new();
        if !is_finalised {
            rig.seal(join_as_earlier_release(&rig).await).await;
        }
        let owner = &rig.start(1).await[0];
        rig.config.weight = 0;
        let (relay, machine) = Pausable::start(&mut rig).await;
        create(owner, "ann/x", "o").await;
        delete_and_keep(owner, &StreamName::new("ann/x").unwrap()).await;
        let older = list_deleted(owner).await[0].deletion();
        for title in ["a", "b", "x"] {
            create(owner, &format!("ann/{title}"), title).await;
        }
        let view = json!({"prefix": "ann/", "meta": true, "limit": 2});
        let mut lines = watch(&relay, json!({"views": [view]})).await;
        assert_eq!(next_titles(&mut lines).await, (true, "xb".into()));

        let paused = machine.pause();
        change(owner, "delete", json!({"stream": "ann/x"})).await;
        assert_eq!(post(owner, "/v1/undelete?prefix=ann/", json!([older])).await.status(), 200);
        drop(paused);
        assert_eq!(next_titles(&mut lines).await, (true, "ba".into()), "{is_finalised}");

        retitle(owner, "ann/x", "O").await;
        let mut update = next_titles(&mut lines).await;
        // The deletion and the undo may each have led to a listing.
        if update == (true, "ba".into()) {
            update = next_titles(&mut lines).await;
        }
        assert!(update.1.starts_with('O'), "{update:?}");
        retitle(owner, "ann/x", "P").await;
        assert_eq!(next_titles(&mut lines).await, (false, "P".into()));
    }
}

#[tokio::test(start_paused = true)]
async fn views_and_tails_share_a_response_that_outlasts_the_tails() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    create(node, "log", "").await;
    let views = json!([{"prefix": "a/", "meta": true}, {"prefix": "b:", "meta": true}]);
    let mut lines =
        watch(node, json!({"views": views, "tails": [{"stream": "log", "from": 0}]})).await;
    let mut first = Vec::new();
    for _ in 0..3 {
        let line = soon(lines.next()).await;
        first.push(format!("{} {}", line["view"], line["read"]["records"]));
    }
    first.sort();
    assert_eq!(first, ["0 null", "1 null", "null [0]"]);
    change(node, "close", json!({"stream": "log"})).await;
    assert_eq!(soon(lines.next()).await["read"]["closed"], true);
    assert!(is_quiet(&mut lines).await);
    create(node, "b:1", "x").await;
    assert_eq!(soon(lines.next()).await["view"], 1);
}

#[tokio::test(start_paused = true)]
async fn an_idle_watch_sends_a_keep_alive_every_five_seconds() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let mut body = post(node, "/v1/watch", json!({"views": [{"prefix": "a/"}]})).await.into_body();
    let mut next =
        async || (body.frame().await.unwrap().unwrap().into_data().unwrap(), Instant::now());
    let (_, mut last) = next().await;
    for _ in 0..3 {
        let (bytes, at) = next().await;
        assert_eq!(bytes, "\n");
        assert!((4900..=5002).contains(&(at - last).as_millis()), "{:?}", at - last);
        last = at;
    }
}

#[tokio::test(start_paused = true)]
async fn a_view_that_cannot_be_given_is_refused_at_once() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let bad_views = [
        json!([]),
        json!([{"prefix": ""}]),
        json!([{"prefix": "ann"}]),
        json!([{"prefix": "a/", "limit": 0}]),
        json!([{"prefix": "a/", "limit": 1001}]),
        json!([{"prefix": "a/", "depth": 2}]),
        json!([{"prefix": "a/", "order": "name"}]),
        json!(vec![json!({"prefix": "a/"}); 101]),
    ];
    for views in bad_views {
        assert_eq!(post(node, "/v1/watch", json!({"views": views})).await.status(), 400, "{views}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_that_has_stalled_through_a_burst_gets_the_whole_view_again() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let mut lines =
        watch(node, json!({"views": [{"prefix": "a/", "meta": true, "limit": 1}]})).await;
    assert_eq!(next_titles(&mut lines).await, (true, "".into()));
    let item =
        |number| json!({"create": {"stream": format!("a/{number}"), "meta": {"title": "-"}}});
    batch(node, (0..2000).map(item).collect()).await;
    retitle(node, "a/7", "last").await;
    rig.host.sleep(Duration::from_secs(2)).await;
    let mut updates = vec![next_titles(&mut lines).await];
    while updates.last().unwrap().1 != "last" {
        updates.push(next_titles(&mut lines).await);
    }
    assert!(updates.len() < 10 && updates.iter().any(|(is_whole, _)| *is_whole), "{updates:?}");
}

#[tokio::test(start_paused = true)]
async fn a_failover_and_a_move_list_no_view_again_and_take_no_scan_for_each() {
    const VIEWS: usize = 300;
    let rig = Rig::new();
    let mut nodes = rig.start(3).await;
    let name = |user: usize| StreamName::new(&format!("{user}/chat")).unwrap();
    join_all((0..VIEWS).map(async |user| create(&nodes[0], name(user).as_str(), "old").await))
        .await;
    let open = async |user| {
        let view = json!({"prefix": format!("{user}/"), "meta": true});
        let mut lines = watch(&nodes[0], json!({"views": [view]})).await;
        assert_eq!(next_titles(&mut lines).await, (true, "old".into()));
        lines
    };
    let mut views = join_all((0..VIEWS).map(open)).await;
    let scans = |nodes: &[Node]| {
        nodes[..2].iter().map(|it| it.host().count(Event::FeedScanned)).sum::<u64>()
    };
    let scans_before = scans(&nodes);

    let changed = (0..VIEWS).find(|&user| owns(&nodes[2], &name(user))).unwrap();
    drop(nodes.remove(2));
    retitle(&nodes[1], name(changed).as_str(), "new").await;
    assert_eq!(next_titles(&mut views[changed]).await, (false, "new".into()));
    plan_shard(&nodes[0], &name(0), Plan::Move(nodes[1].epoch().unwrap())).await;

    let wholes = views.iter_mut().map(async |lines| {
        while let Ok(line) = timeout(Duration::from_secs(12), lines.next()).await {
            assert_eq!(line["whole"], false, "{line}");
        }
    });
    join_all(wholes).await;
    let scans = scans(&nodes) - scans_before;
    assert!(scans < 20, "{scans} scans");
}

/// The metadata lines of a feed until it is up to date, and its position then.
async fn metadata_since(node: &Node, from: &Value) -> (Vec<String>, Value) {
    let request = json!({"prefix": "a/", "from": from, "live": false, "records": true});
    let (mut lines, mut found) =
        (Lines::new(post(node, "/v1/feed?meta=true", request).await), Vec::new());
    loop {
        let line = soon(lines.next()).await;
        if line["up_to_date"] == true {
            found.sort();
            return (found, line["position"].clone());
        }
        assert!(line["error"].is_null() && line["change"]["deleted"] != true, "{line}");
        let change = line.get("metadata");
        found.extend(change.map(|it| format!("{} {}", it["stream"].as_str().unwrap(), it["meta"])));
    }
}

#[tokio::test(start_paused = true)]
async fn a_feed_gives_changes_of_metadata_from_the_wal_and_from_runs_if_it_is_asked() {
    let mut rig = Rig::new();
    rig.config.checkpoint_every = Duration::from_secs(20);
    let nodes = rig.start(2).await;
    for is_in_runs in [false, true] {
        let (_, before) = metadata_since(&nodes[0], &json!("now")).await;
        let [old, new] = ["old", "new"].map(|it| format!("a/{is_in_runs}-{it}"));
        create(&nodes[0], &old, "first").await;
        rig.until_trimmed().await;
        let (found, position) = metadata_since(&nodes[0], &before).await;
        assert_eq!(found, [format!(r#"{old} {{"title":"first"}}"#)]);

        change(&nodes[0], "configure", json!({"stream": old, "meta": {"read": 1}})).await;
        create(&nodes[0], &new, "second").await;
        if is_in_runs {
            rig.until_trimmed().await;
        }
        let expected = [
            format!(r#"{new} {{"title":"second"}}"#),
            format!(r#"{old} {{"read":1,"title":"first"}}"#),
        ];
        for node in &nodes {
            assert_eq!(metadata_since(node, &position).await.0, expected);
        }
        let request = json!({"prefix": "a/", "from": position, "live": false});
        let plain = post(&nodes[0], "/v1/feed", request).await.collect().await.unwrap().to_bytes();
        let plain = str::from_utf8(&plain).unwrap();
        assert!(
            plain.contains(&new) && !plain.contains(&old) && !plain.contains("title"),
            "{plain}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_cut_off_ends_its_watches_and_does_not_keep_them_alive() {
    let mut rig = Rig::new();
    let owner = rig.start(1).await.remove(0);
    let black_hole = rig.intercept(&owner, "owner");
    rig.config.weight = 0;
    let faults = Faults::new(rig.store.clone(), rig.database.clone());
    let relay = rig.try_start_with(faults.clone(), faults.clone()).await.unwrap();
    let mut near = black_hole.accept().await.unwrap();
    let mut far = black_hole.connect("owner").await.unwrap();
    let mut body =
        post(&relay, "/v1/watch", json!({"views": [{"prefix": "a/"}]})).await.into_body();
    tokio::select! {
        biased;
        first = body.frame() => assert!(first.unwrap().unwrap().into_data().unwrap().starts_with(b"{")),
        _ = tokio::io::copy_bidirectional(&mut near, &mut far) => panic!("the link broke"),
    }
    let _database = faults.hold("sql");
    assert!(timeout(Duration::from_secs(6), body.frame()).await.unwrap().is_none());
}

#[tokio::test(start_paused = true)]
async fn a_live_view_makes_the_cluster_remember_no_deleted_name() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    create(node, "ann/a", "a").await;
    let mut lines = watch(node, json!({"views": [{"prefix": "ann/", "meta": true}]})).await;
    assert_eq!(next_titles(&mut lines).await.1, "a");
    retitle(node, "ann/a", "b").await;
    assert_eq!(next_titles(&mut lines).await.1, "b");
    assert!(is_quiet(&mut lines).await);
    assert!(node.map().keeps_tombstones_until < node.host().wall());
}
