//! The client reports success, or that nothing was stored, only if that is so.

use std::sync::Arc;
use std::time::Duration;

use freshet_client::{
    Append, Chunk, Config, ContentType, Error, Expiry, Info, Item, Op, ProducerConfig, Refusal,
    Seq, Start, StreamName,
};
use freshet_core::batch::{self, Delivery};
use freshet_core::{Bodies, Span, StreamId, Timestamp};
use futures::{FutureExt, StreamExt, TryFutureExt};
use http::{HeaderValue, StatusCode};
use tokio::time::timeout;

use crate::node::{Node, TAIL_BEGAN};
use crate::{append, producer, send};

#[tokio::test]
async fn every_flush_that_waits_for_a_failed_record_reports_it() {
    let mut node = Node::start().await;
    let producer = producer(&node, Config::default(), 1).await;
    let call = send(&producer, &mut node, "a").await;
    let failing = async { call.answer(&[Err(Refusal::NotFound)]) };
    let (first, second, ()) = tokio::join!(biased; producer.flush(), producer.flush(), failing);
    assert_eq!([first, second], [Err(Refusal::NotFound.into()), Err(Refusal::NotFound.into())]);
    assert_eq!(producer.flush().await, Err(Refusal::NotFound.into()));
}

#[tokio::test]
async fn producers_share_their_calls_and_neither_wait_nor_fail_for_each_others_records() {
    let mut node = Node::start().await;
    let client = node.client(Config::default()).await;
    let [failing, sound, idle] =
        [(); 3].map(|()| client.producer(ProducerConfig::of(ContentType::JSON)));
    append(&failing, "a").await;
    append(&sound, "b").await;
    let shared = node.next_call().await;
    assert_eq!(shared.appends(), [("a", 0, 1), ("b", 0, 1)]);
    assert_eq!(idle.flush().now_or_never(), Some(Ok(())));
    shared.answer(&[Err(Refusal::NotFound), Err(Refusal::Unavailable)]);
    node.next_call().await.acknowledge();
    assert_eq!(
        [failing.flush().await, sound.flush().await],
        [Err(Refusal::NotFound.into()), Ok(())]
    );
}

#[tokio::test]
async fn the_flush_of_another_task_does_not_take_a_failure_from_its_appender() {
    let mut node = Node::start().await;
    let producer = Arc::new(producer(&node, Config::default(), 1).await);
    send(&producer, &mut node, "a").await.answer(&[Err(Refusal::NotFound)]);
    let shared = producer.clone();
    let other = tokio::spawn(async move { shared.flush().await });
    assert_eq!(other.await.unwrap(), Err(Refusal::NotFound.into()));
    assert_eq!(producer.flush().await, Err(Refusal::NotFound.into()));
}

#[tokio::test]
async fn a_record_in_doubt_is_unknown_whatever_refuses_its_retry() {
    let mut node = Node::start().await;
    let producer = producer(&node, Config::default(), 1).await;
    send(&producer, &mut node, "a").await.answer_as_proxy(StatusCode::BAD_GATEWAY);
    node.next_call().await.answer(&[Err(Refusal::Damaged("a log".into()))]);
    assert_eq!(producer.flush().await, Err(Error::UNKNOWN));
}

#[tokio::test]
async fn a_producer_creates_a_stream_only_under_the_condition_that_it_has_looked_up() {
    let mut node = Node::start().await;
    let config = ProducerConfig::of(ContentType::JSON).or_create(Expiry::Never);
    let producer = node.client(Config::default()).await.producer(config);
    append(&producer, "a").await;
    let first = node.next_call().await;
    assert_eq!(first.items[0].op, Op::LookUpName);
    let last_deletion = freshet_core::LogicalTime::parse("3.7").unwrap();
    first.answer(&[Ok(freshet_client::Answer::LookedUp { last_deletion })]);
    let second = node.next_call().await;
    let sent = freshet_core::batch::decode_items(&second.body).unwrap().remove(0);
    assert!(matches!(sent.item.op, Op::Append(append) if append.or_create.is_some()));
    assert_eq!(sent.last_deletion, Some(last_deletion));
    second.acknowledge();
    assert_eq!(producer.flush().await, Ok(()));
}

#[tokio::test]
async fn a_proxys_answer_to_a_fork_is_not_taken_for_the_streams() {
    let mut node = Node::start().await;
    let client = node.client(Config { patience: Duration::ZERO, ..Config::default() }).await;
    let stream = client.stream("fork").unwrap();
    let source = StreamName::new("source").unwrap();
    let no_route = Error::Rejected { status: 404, message: String::new() };
    for (status, error) in [(StatusCode::OK, Error::UNKNOWN), (StatusCode::NOT_FOUND, no_route)] {
        let answering = async {
            node.next_call().await.acknowledge();
            node.next_call().await.answer_as_proxy(status)
        };
        assert_eq!(tokio::join!(stream.fork_from(&source, None), answering).0, Err(error));
    }
}

#[tokio::test]
async fn a_change_in_doubt_stays_unknown_and_is_never_sent_again() {
    let mut node = Node::start().await;
    let stream = node.client(Config::default()).await.stream("a").unwrap();
    let plan = r#"{"streams": [{"name": "a", "id": "1.1"}], "planned": "0=a"}"#;
    // Each change, with the answers to the requests that prepare it.
    let changes = [
        (stream.erase().map_ok(drop).boxed(), vec![plan, r#"{"deleted": 0, "kept": []}"#, plan]),
        (stream.delete().boxed(), vec![]),
        (stream.close().map_ok(drop).boxed(), vec![]),
        (stream.trim(Seq(0)).map_ok(drop).boxed(), vec![]),
    ];
    for (change, preparations) in changes {
        let mut is_in_doubt = false;
        let next_call = async {
            for answer in preparations {
                node.next_call().await.answer_with(answer.into());
            }
            node.next_call().await.refuse();
            node.next_call().await.answer_as_proxy(StatusCode::BAD_GATEWAY);
            is_in_doubt = true;
            node.next_call().await
        };
        // The request may still arrive, so nothing that a further call shows can end the doubt.
        let result = tokio::select! {
            result = change => result,
            call = next_call => panic!("a further call went to {}", call.path),
        };
        assert_eq!((result, is_in_doubt), (Err(Error::UNKNOWN), true));
    }
}

#[tokio::test]
async fn no_later_request_of_a_batch_overtakes_a_change_in_doubt() {
    let mut node = Node::start().await;
    let client = node.client(Config::default()).await;
    let append = |name| {
        let append = Append { bodies: Bodies::one(b"1").unwrap(), ..Append::default() };
        Item { name: StreamName::new(name).unwrap(), op: Op::Append(append) }
    };
    let items = std::iter::repeat_n("a", batch::MAX_ITEMS + 1).chain(["b"]).map(append);
    let answering = async {
        node.next_call().await.answer_as_proxy(StatusCode::BAD_GATEWAY);
        let second = node.next_call().await;
        assert_eq!(second.appends(), [("b", 0, 1)]);
        second.acknowledge();
    };
    let (results, ()) = tokio::join!(client.batch(items), answering);
    let [.., in_doubt, behind_it, other] = &results[..] else { panic!("a result for each item") };
    assert_eq!([in_doubt, behind_it], [&Err(Error::UNKNOWN), &Err(Refusal::Unavailable.into())]);
    assert!(other.is_ok());
}

#[tokio::test]
async fn a_later_stream_of_one_name_does_not_end_a_tail_of_others() {
    let node = Node::start().await;
    let mut frames = Vec::new();
    for (index, serial, closed) in [(0, 0, false), (0, 1, false), (0, 1, false), (1, 2, true)] {
        let info =
            Info { id: StreamId { serial, ..StreamId::default() }, closed, ..empty_stream() };
        let chunk = Ok(Chunk { info, start: Seq(0), spans: Vec::new() });
        batch::frame(&Delivery { index, chunk }, &mut frames);
    }
    node.tail_frames.send_replace(Some(frames));

    let client = node.client(Config { patience: Duration::ZERO, ..Config::default() }).await;
    let tail = client.tail(["a", "b"].map(|name| (StreamName::new(name).unwrap(), Start::Oldest)));
    let closed = tail.map(|(_, chunk)| chunk.map(|it| it.info.closed)).collect::<Vec<_>>().await;
    assert_eq!(closed, [Ok(false), Err(Refusal::NotFound.into()), Ok(true)]);
}

fn empty_stream() -> Info {
    Info {
        salts: Default::default(),
        id: Default::default(),
        settings: ContentType::JSON.into(),
        first: Seq(0),
        next: Seq(0),
        closed: false,
        epoch: Default::default(),
        activity: None,
    }
}

#[tokio::test]
async fn a_tail_that_only_repeats_itself_ends_within_its_patience() {
    let node = Node::start().await;
    let nothing_new = Chunk { info: empty_stream(), start: Seq(0), spans: Vec::new() };
    let mut frames = Vec::new();
    batch::frame(&Delivery { index: 0, chunk: Ok(nothing_new) }, &mut frames);
    batch::frame(&Delivery { index: 1, chunk: Err(Refusal::Unavailable) }, &mut frames);
    node.tail_frames.send_replace(Some(frames));

    let patience = Duration::from_millis(100);
    let client = node.client(Config { patience, ..Config::default() }).await;
    let tail = client.tail(["a", "b"].map(|name| (StreamName::new(name).unwrap(), Start::Oldest)));
    let events = timeout(Duration::from_secs(20), tail.collect::<Vec<_>>()).await.unwrap();
    assert_eq!(events.last().unwrap().1, Err(Refusal::Unavailable.into()));
}

#[tokio::test]
async fn a_tail_of_several_requests_waits_a_moment_for_a_start_from_the_end() {
    let node = Node::start().await;
    // The second request has only one stream, so this answer never fixes that one's start.
    let nothing_new = Chunk { info: empty_stream(), start: Seq(0), spans: Vec::new() };
    let mut frames = Vec::new();
    batch::frame(&Delivery { index: 1, chunk: Ok(nothing_new) }, &mut frames);
    node.tail_frames.send_replace(Some(frames));

    let client = node.client(Config::default()).await;
    let name = |number: usize| StreamName::new(&number.to_string()).unwrap();
    let first_request = (0..batch::MAX_ITEMS).map(|number| (name(number), Start::Oldest));
    let mut tail = client.tail(first_request.chain([(name(batch::MAX_ITEMS), Start::Last(1))]));
    assert!(timeout(Duration::from_millis(500), tail.next()).await.is_err());
    assert_eq!(tail.next().await.unwrap().0, name(1));
}

#[tokio::test]
async fn a_start_that_comes_after_the_first_delivery_is_asked_for_again_as_of_the_tails_beginning()
{
    let mut node = Node::start().await;
    let record =
        Span { first: Seq(0), timestamp: Timestamp(0), bodies: Bodies::one(b"1").unwrap() };
    let mut frames = Vec::new();
    for (index, spans) in [(0, vec![record]), (1, Vec::new())] {
        let chunk = Ok(Chunk { info: empty_stream(), start: Seq(0), spans });
        batch::frame(&Delivery { index, chunk }, &mut frames);
    }
    node.tail_frames.send_replace(Some(frames));

    let client = node.client(Config::default()).await;
    let tail = client.tail(["a", "b"].map(|name| (StreamName::new(name).unwrap(), Start::Last(1))));
    tail.take_while(|(name, _)| std::future::ready(name.as_str() == "a")).count().await;
    let began = HeaderValue::from_static(TAIL_BEGAN);
    assert_eq!(*node.named_times.borrow_and_update(), [None, Some(began)]);
}

#[tokio::test]
async fn a_replay_ends_though_a_trim_has_removed_all_of_its_records() {
    let node = Node::start().await;
    let mut frames = Vec::new();
    for first in [Seq(0), Seq(3)] {
        let info = Info { first, next: Seq(3), ..empty_stream() };
        let chunk = Ok(Chunk { info, start: first, spans: Vec::new() });
        batch::frame(&Delivery { index: 0, chunk }, &mut frames);
    }
    node.tail_frames.send_replace(Some(frames));

    let stream = node.client(Config::default()).await.stream("a").unwrap();
    let chunks = timeout(Duration::from_secs(20), stream.replay(Start::Last(3)).count());
    assert_eq!(chunks.await, Ok(2));
}

#[tokio::test]
async fn a_tail_gives_no_record_from_before_its_time() {
    let node = Node::start().await;
    let bodies = Bodies::one(b"1").unwrap();
    let span = |at| Span { first: Seq(at), timestamp: Timestamp(at), bodies: bodies.clone() };
    let chunk = Ok(Chunk { info: empty_stream(), start: Seq(0), spans: vec![span(0), span(1)] });
    let mut frames = Vec::new();
    batch::frame(&Delivery { index: 0, chunk }, &mut frames);
    node.tail_frames.send_replace(Some(frames));

    let stream = node.client(Config::default()).await.stream("a").unwrap();
    let chunk = stream.tail(Start::Time(Timestamp(1))).next().await.unwrap().unwrap();
    assert_eq!((chunk.start, chunk.spans), (Seq(1), vec![span(1)]));
}
