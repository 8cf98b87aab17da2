//! What a fork begins with, and what a fork that is refused or cut short leaves behind.

use std::time::Duration;

use freshet_core::Seq;
use freshet_core::feed::FeedStart;
use freshet_core::stream::fork::Fork;
use freshet_core::stream::skips::SKIPPED_NUMBERS;
use freshet_core::stream::{Answer, Op, Refusal};
use freshet_host::Event;
use freshet_rig::feed::catch_up;
use freshet_rig::{Rig, append, create, name};
use futures::future::join;
use serde_json::{Value, json};

use crate::http::{ask, batch, get, json_of};

#[tokio::test(start_paused = true)]
async fn a_fork_of_a_busy_stream_has_the_metadata_and_snapshot_of_its_last_record() {
    let rig = Rig::new();
    let (owner, faults) = rig.start_faulty().await;
    let relay = rig.start(1).await.remove(0);
    faults.delay_writes(Duration::from_millis(20));
    assert_eq!(ask(&owner, "PUT", "source", &[], "").await.status(), 201);
    let write = async |number: u64| {
        let meta = json!({"last": number}).to_string();
        let headers =
            [("freshet-meta", &*meta), ("freshet-snapshot", "true"), ("freshet-trim", "true")];
        let answer = ask(&owner, "POST", "source", &headers, &number.to_string()).await;
        assert_eq!(answer.status(), 204);
    };
    write(0).await;
    for number in 1..=40 {
        let (fork, node) = (format!("fork-{number}"), [&owner, &relay][number as usize % 2]);
        // The two writes begin before the fork's first step, between its steps, and after them.
        let writing = async {
            rig.host.sleep(Duration::from_millis(number / 2)).await;
            write(2 * number).await;
            write(2 * number + 1).await;
        };
        let forking = async {
            rig.host.sleep(Duration::from_millis(10)).await;
            ask(node, "PUT", &fork, &[("stream-forked-from", "/v1/stream/source")], "").await
        };
        assert_eq!(join(writing, forking).await.1.status(), 201);

        let from_snapshot = get(node, &format!("/v1/stream/{fork}?offset=snapshot")).await;
        assert_eq!(from_snapshot.status(), 200, "{fork}");
        let head = ask(node, "HEAD", &fork, &[], "").await;
        let meta: Value = serde_json::from_slice(head.headers()["freshet-meta"].as_ref()).unwrap();
        assert_eq!(json_of(from_snapshot).await, json!([meta["last"]]), "{fork}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_fork_inherits_all_of_the_numbers_that_a_loss_has_skipped_or_none() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    create(node, &name(0)).await;
    append(node, &name(0), 0, "safe").await;
    let resumed = Seq(1 + SKIPPED_NUMBERS);
    node.call(name(0), Op::Skip(Seq(1)..resumed)).await.unwrap();
    let fork_at = |point| Fork { offset: Some(point), ..Fork::of(name(0)) };
    for lost in [Seq(2), Seq(7)] {
        let refused = node.fork(name(1), fork_at(lost)).await;
        assert!(
            matches!(refused, Err(Refusal::Lost { next, .. }) if next == resumed),
            "{refused:?}"
        );
    }
    let offset = format!("{:016}_{:016}", 7, 0);
    let source = format!("/v1/stream/{}", name(0));
    let headers = [("stream-forked-from", &*source), ("stream-fork-offset", &*offset)];
    let request = hyper::Request::put("/v1/stream/fork");
    let request = headers.iter().fold(request, |it, (name, value)| it.header(*name, *value));
    assert_eq!(crate::http::send(node, request.body(String::new()).unwrap()).await.status(), 410);
    for (fork, point) in [(1, Seq(0)), (2, Seq(1)), (3, resumed)] {
        assert!(matches!(node.fork(name(fork), fork_at(point)).await, Ok(Answer::Created(_))));
    }
}

#[tokio::test(start_paused = true)]
async fn a_fork_that_is_cut_short_is_no_deletion() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    create(&node, &name(0)).await;
    let Ok(Answer::LookedUp { last_deletion }) = node.call(name(1), Op::LookUpName).await else {
        panic!("the name is free")
    };
    let fork = Fork { last_deletion: Some(last_deletion), ..Fork::of(name(0)) };
    faults.delay_writes(Duration::from_millis(100));
    let cut_short = rig.host.timeout(Duration::from_millis(50), node.fork(name(1), fork.clone()));
    assert!(cut_short.await.is_none());
    rig.until("the reference to be dropped", async || rig.host.count(Event::ForkRefDropped) > 0)
        .await;

    let changes = catch_up(&node, FeedStart::Start).await.changes;
    let repeated = node.fork(name(1), fork).await;
    assert!(matches!(repeated, Ok(Answer::Created(_))), "{repeated:?}");
    assert!(changes.iter().all(|it| !it.deleted));
}

#[tokio::test(start_paused = true)]
async fn a_fork_has_no_ttl_that_was_removed_before_its_last_record() {
    let rig = Rig::new();
    let (owner, faults) = rig.start_faulty().await;
    assert_eq!(ask(&owner, "PUT", "source", &[("stream-ttl", "600")], "").await.status(), 201);
    let after = |millis| rig.host.sleep(Duration::from_millis(millis));
    // The fork's inspection is decided at once, and answered only when the store or the database is back.
    let held = [faults.hold("put log/"), faults.hold("sql catch up")];
    let earlier = ask(&owner, "POST", "source", &[], "1");
    let forking = async {
        after(200).await;
        ask(&owner, "PUT", "fork", &[("stream-forked-from", "/v1/stream/source")], "").await
    };
    let changing = async {
        after(400).await;
        let removal = json!({"configure": {"stream": "source", "ttl": null}});
        batch(&owner, json!([removal, {"append": {"stream": "source", "records": [2]}}])).await
    };
    let releasing = async {
        after(600).await;
        drop(held);
    };
    assert_eq!(tokio::join!(earlier, forking, changing, releasing).1.status(), 201);
    assert_eq!(json_of(get(&owner, "/v1/stream/fork").await).await, json!([1, 2]));
    assert!(!ask(&owner, "HEAD", "fork", &[], "").await.headers().contains_key("stream-ttl"));
}

#[tokio::test(start_paused = true)]
async fn a_stream_whose_writer_keeps_changing_its_ttl_can_be_forked() {
    let rig = Rig::new();
    let (owner, faults) = rig.start_faulty().await;
    faults.delay_writes(Duration::from_millis(20));
    faults.delay_database(Duration::from_millis(20));
    assert_eq!(ask(&owner, "PUT", "source", &[("stream-ttl", "600")], "").await.status(), 201);
    let write = async |number: u64| {
        rig.host.sleep(Duration::from_millis(5 * number)).await;
        let longer = json!({"configure": {"stream": "source", "ttl": 600 + number}});
        let append = json!({"append": {"stream": "source", "records": [number]}});
        let results = batch(&owner, json!([longer, append])).await;
        assert!(results[0]["error"].is_null(), "{results}");
    };
    let forking = async {
        rig.host.sleep(Duration::from_millis(100)).await;
        ask(&owner, "PUT", "fork", &[("stream-forked-from", "/v1/stream/source")], "").await
    };
    let (_, forked) = join(futures::future::join_all((1..300).map(write)), forking).await;
    assert_eq!(forked.status(), 201);
}
