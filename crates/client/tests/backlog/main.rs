//! What the client sends to a node that is slow, refuses, stops reading or freezes.

mod feeds;
mod node;
mod outcomes;

use std::time::Duration;

use freshet_client::{Config, ContentType, Error, Producer, ProducerConfig, Start, StreamName};
use freshet_core::Seq;
use freshet_core::feed::CommitRequest;
use freshet_core::stream::{Refusal, Shortage};
use futures::StreamExt;
use futures::future::join_all;
use http::StatusCode;
use tokio::time::{Instant, sleep, timeout};

use self::node::{Call, Condition, MAX_STREAMS, Node};

/// Long enough for the client to send whatever it is going to.
const SETTLE: Duration = Duration::from_millis(200);
/// How many requests the client lets wait for one node's answer.
const UNANSWERED: usize = 1024;

async fn producer(node: &Node, config: Config, max_in_flight: usize) -> Producer {
    let usual = ProducerConfig::of(ContentType::JSON);
    node.client(config).await.producer(ProducerConfig { max_in_flight, ..usual })
}

async fn append(producer: &Producer, name: &str) {
    producer.append(&StreamName::new(name).unwrap(), "1").await.unwrap();
}

/// Appends one record, and returns the call that it goes in.
async fn send(producer: &Producer, node: &mut Node, name: &str) -> Call {
    append(producer, name).await;
    node.next_call().await
}

#[tokio::test]
async fn records_that_queue_behind_a_full_window_go_in_one_call_with_one_append_for_each_stream() {
    let mut node = Node::start().await;
    let producer = producer(&node, Config::default(), 2).await;
    let first = send(&producer, &mut node, "a").await;
    let _second = send(&producer, &mut node, "b").await;
    for name in ["a", "c", "a", "c", "a"] {
        append(&producer, name).await;
        assert!(timeout(SETTLE, node.next_call()).await.is_err(), "sent beyond the window");
    }
    first.acknowledge();
    // The stream that was idle is looked up in that call, and has its append in the next.
    let third = node.next_call().await;
    assert_eq!((third.appends(), third.items.len()), (vec![("a", 1, 3)], 2));
    third.acknowledge();
    assert_eq!(node.next_call().await.appends(), [("c", 0, 2)]);
}

#[tokio::test]
async fn a_refused_call_goes_again_unchanged_and_before_what_has_queued() {
    let mut node = Node::start().await;
    let producer = producer(&node, Config::default(), 1).await;
    let refused = send(&producer, &mut node, "a").await;
    let items = refused.items.clone();
    append(&producer, "a").await;
    refused.refuse();
    let again = node.next_call().await;
    assert_eq!(again.items, items);
    again.acknowledge();
    assert_eq!(node.next_call().await.appends(), [("a", 1, 1)]);
}

#[tokio::test]
async fn a_rejected_call_goes_again_stream_by_stream_and_keeps_its_doubt() {
    let mut node = Node::start().await;
    let producer = producer(&node, Config::default(), 1).await;
    let mut receipts = Vec::new();
    for name in ["own", "foreign"] {
        receipts.push(producer.append(&StreamName::new(name).unwrap(), "1").await.unwrap());
    }
    node.next_call().await.answer_as_proxy(StatusCode::BAD_GATEWAY);
    let shared = node.next_call().await;
    assert_eq!(shared.items.len(), 2);
    shared.answer_as_proxy(StatusCode::FORBIDDEN);
    for _ in 0..2 {
        let call = timeout(Duration::from_secs(10), node.next_call()).await.unwrap();
        if call.appends() == [("own", 0, 1)] {
            call.acknowledge();
        } else {
            call.answer_as_proxy(StatusCode::FORBIDDEN);
        }
    }
    let numbers = join_all(receipts).await.into_iter().map(|receipt| receipt.map(|it| it.seq));
    assert_eq!(Vec::from_iter(numbers), [Ok(Seq(0)), Err(Error::UNKNOWN)]);
}

#[tokio::test]
async fn time_in_the_queue_does_not_use_up_a_records_patience() {
    let mut node = Node::start().await;
    let patience = Duration::from_secs(2);
    let producer = producer(&node, Config { patience, ..Config::default() }, 1).await;
    let slow = send(&producer, &mut node, "a").await;
    append(&producer, "b").await;
    sleep(patience + SETTLE).await;
    slow.acknowledge();
    node.next_call().await.refuse();
    tokio::select! {
        call = node.next_call() => call.acknowledge(),
        result = producer.flush() => panic!("not retried: {result:?}"),
    }
    assert_eq!(producer.flush().await, Ok(()));
}

#[tokio::test]
async fn a_node_that_refuses_everything_gets_few_retries_and_no_call_is_dropped() {
    const CALLS: usize = 300;
    let mut node = Node::start().await;
    let stream = node.client(Config::default()).await.stream("a").unwrap();
    let start = Instant::now();
    let appends = join_all((0..CALLS).map(|_| stream.append(ContentType::JSON, &["1"])));
    let answering = async {
        for _ in 0..CALLS + 110 {
            node.next_call().await.refuse();
        }
        // The client had saved up for 100 retries, and gets ten more each second.
        assert!(start.elapsed() >= Duration::from_millis(800), "{:?}", start.elapsed());
        for _ in 0..CALLS {
            node.next_call().await.acknowledge();
        }
    };
    let (results, ()) = tokio::join!(appends, answering);
    assert!(results.iter().all(Result::is_ok));
}

#[tokio::test]
async fn a_node_that_stops_reading_is_waited_for_and_is_told_for_how_long() {
    let mut node = Node::start().await;
    let stream = node.client(Config::default()).await.stream("a").unwrap();
    node.condition.send_replace(Condition::PushingBack);
    // An append with no producer is never sent twice, so it would fail if the client hung up.
    let append = tokio::spawn(async move { stream.append(ContentType::JSON, &["1"]).await });
    sleep(Duration::from_secs(6)).await;
    assert!(!append.is_finished(), "{:?}", append.await);

    node.condition.send_replace(Condition::Well);
    let call = node.next_call().await;
    assert_eq!(call.headers["prefer"], "wait=15");
    call.acknowledge();
    assert!(append.await.unwrap().is_ok());
}

#[tokio::test]
async fn a_frozen_node_is_given_up_long_before_a_request_would_time_out() {
    let node = Node::start().await;
    let stream = node.client(Config::default()).await.stream("a").unwrap();
    node.condition.send_replace(Condition::Frozen);
    let result = timeout(Duration::from_secs(8), stream.append(ContentType::JSON, &["1"])).await;
    assert_eq!(result, Ok(Err(Error::UNKNOWN)));
}

#[tokio::test]
async fn calls_that_wait_their_turn_at_a_silent_node_end_with_their_patience() {
    let node = Node::start().await;
    let client = node.client(Config { patience: Duration::ZERO, ..Config::default() }).await;
    let stream = client.stream("a").unwrap();
    node.condition.send_replace(Condition::Frozen);
    let appends = (0..3 * UNANSWERED).map(|_| stream.append(ContentType::JSON, &["1"]));
    let results = join_all(appends).await;
    let unsent = results.iter().filter(|it| matches!(it, Err(Error::Unreachable(_))));
    assert_eq!(unsent.count(), 2 * UNANSWERED);
}

#[tokio::test]
async fn a_broken_request_fails_no_call_that_has_waited_in_a_moving_backlog() {
    let mut node = Node::start().await;
    let patience = Duration::from_secs(3);
    let stream = node.client(Config { patience, ..Config::default() }).await.stream("a").unwrap();
    let appends = (0..UNANSWERED + 10).map(|_| {
        let stream = stream.clone();
        tokio::spawn(async move { stream.append(ContentType::JSON, &["1"]).await })
    });
    let appends = join_all(appends);
    let mut held = Vec::new();
    while held.len() < UNANSWERED {
        held.push(node.next_call().await);
    }
    sleep(patience).await;
    held.pop().unwrap().acknowledge();
    let broken = node.next_call().await;
    sleep(SETTLE).await;
    drop(broken);
    sleep(SETTLE).await;
    held.into_iter().for_each(Call::acknowledge);
    tokio::spawn(async move {
        loop {
            node.next_call().await.acknowledge();
        }
    });
    let errors = Vec::from_iter(appends.await.into_iter().filter_map(|it| it.unwrap().err()));
    assert_eq!(errors, [Error::UNKNOWN]);
}

#[tokio::test]
async fn calls_that_wait_their_turn_at_a_node_that_refuses_slowly_end_with_their_patience() {
    let mut node = Node::start().await;
    let client = node.client(Config { patience: Duration::ZERO, ..Config::default() }).await;
    let stream = client.stream("a").unwrap();
    let appends = (0..3 * UNANSWERED).map(|_| stream.append(ContentType::JSON, &["1"]));
    let refusing = async {
        for _ in 0..3 * UNANSWERED {
            let call = node.next_call().await;
            tokio::spawn(async {
                sleep(Duration::from_millis(1500)).await;
                call.refuse();
            });
        }
    };
    tokio::select! {
        _ = join_all(appends) => {}
        () = refusing => panic!("every call was sent, the last long after its patience"),
    }
}

/// Makes three windows of calls with no patience, and returns their results. `answer` gets each call 1.5 s
/// after it has come.
async fn backlog_at_slow_node(answer: fn(Call)) -> Vec<Result<(), Error>> {
    let mut node = Node::start().await;
    let client = node.client(Config { patience: Duration::ZERO, ..Config::default() }).await;
    let stream = client.stream("a").unwrap();
    tokio::spawn(async move {
        loop {
            let call = node.next_call().await;
            tokio::spawn(async move {
                sleep(Duration::from_millis(1500)).await;
                answer(call);
            });
        }
    });
    let append = async |_| stream.append(ContentType::JSON, &["1"]).await.map(drop);
    join_all((0..3 * UNANSWERED).map(append)).await
}

#[tokio::test]
async fn calls_that_wait_their_turn_behind_refused_items_fail_unsent() {
    const REFUSAL: Refusal = Refusal::Overloaded(Shortage::Cpu);
    let results = backlog_at_slow_node(|call| call.answer(&[Err(REFUSAL)])).await;
    assert_eq!(results.last(), Some(&Err(Refusal::Unavailable.into())));
}

#[tokio::test]
async fn calls_wait_their_turn_beyond_their_patience_at_a_slow_node_that_takes_them() {
    let results = backlog_at_slow_node(Call::acknowledge).await;
    assert!(results.iter().all(Result::is_ok));
}

#[tokio::test]
async fn a_renewal_that_is_not_answered_is_followed_by_another_within_the_lease() {
    let mut node = Node::start().await;
    let join = CommitRequest::join(StreamName::new("group").unwrap(), "a".into(), "w".into());
    let mut worker = node.client(Config::default()).await.feed_worker(join, false);
    tokio::spawn(async move { worker.keep_lease().await });
    let _unanswered = node.next_call().await;
    assert!(timeout(Duration::from_secs(14), node.next_call()).await.is_ok());
}

#[tokio::test]
async fn more_tails_than_a_connection_has_streams_all_open_and_hold_up_no_append() {
    const TAILS: u32 = MAX_STREAMS + 100;
    let mut node = Node::start().await;
    let stream = node.client(Config::default()).await.stream("a").unwrap();
    for _ in 0..TAILS {
        tokio::spawn(stream.tail(Start::Oldest).count());
    }
    let opened = timeout(Duration::from_secs(10), node.tails.wait_for(|&tails| tails == TAILS));
    assert!(opened.await.is_ok(), "some tails wait for a stream");
    let answering = async { node.next_call().await.acknowledge() };
    assert!(tokio::join!(stream.append(ContentType::JSON, &["1"]), answering).0.is_ok());
}
