//! What a worker commits, and what a feed does not pass over.

use std::future::pending;
use std::time::Duration;

use freshet_client::{
    Client, CommitRequest, Config, Error, FeedEvent, FeedRequest, FeedStart, FeedWorker, Refusal,
    Seq, StreamChange, StreamId, StreamName,
};
use freshet_core::feed::Assignment;
use freshet_core::{NodeEpoch, batch};
use futures::StreamExt;
use tokio::sync::watch;

use crate::node::Node;

fn change(number: u64) -> FeedEvent {
    FeedEvent::Change(StreamChange {
        meta: None,
        salts: Default::default(),
        undeleted: None,
        deleted_at: None,
        era: Default::default(),
        name: StreamName::new(&number.to_string()).unwrap(),
        id: StreamId { node: NodeEpoch(1), serial: number },
        next: Seq(0),
        closed: false,
        deleted: false,
        is_json: true,
        spans: Vec::new(),
    })
}

/// Four changes, each with a position behind it that is named after it.
fn four_changes() -> Vec<FeedEvent> {
    let position =
        |number: u64| FeedEvent::Position { position: number.to_string(), up_to_date: false };
    (1..=4).flat_map(|number| [change(number), position(number)]).collect()
}

/// A client whose first feed has `events`, and its commits so far. Each busy one is told of a rebalance.
async fn serve(events: Vec<FeedEvent>) -> (Client, watch::Receiver<Vec<CommitRequest>>) {
    let mut node = Node::start().await;
    let client = node.client(Config::default()).await;
    let (log, commits) = watch::channel(Vec::new());
    tokio::spawn(async move {
        let (mut events, mut unanswered) = (Some(events), Vec::new());
        loop {
            let call = node.next_call().await;
            if call.path == "/v1/feed/commit" {
                let commit = batch::decode_commit(&call.body).unwrap();
                let share = Assignment {
                    generation: 1,
                    position: Some("0".into()),
                    workers: 2,
                    rebalance: commit.busy,
                };
                log.send_modify(|log| log.push(commit));
                call.answer_with(serde_json::to_vec(&share).unwrap());
            } else if let Some(events) = events.take() {
                let mut frames = Vec::new();
                events.into_iter().for_each(|it| batch::frame(&Ok::<_, Refusal>(it), &mut frames));
                call.answer_with(frames);
            } else {
                unanswered.push(call);
            }
        }
    });
    (client, commits)
}

fn worker(client: &Client) -> FeedWorker {
    let join = CommitRequest::join(StreamName::new("group").unwrap(), String::new(), "w".into());
    client.feed_worker(join, true)
}

#[tokio::test]
async fn a_worker_saves_only_what_is_committed_and_keeps_its_share_for_the_rest() {
    let (client, mut commits) = serve(four_changes()).await;
    let mut worker = worker(&client);
    while worker.receive().await.unwrap() != change(2) {}
    worker.commit();
    while worker.receive().await.unwrap() != change(3) {}
    let before = commits.borrow().len();
    tokio::select! {
        () = async { while worker.receive().await.is_ok() {} pending().await } => {}
        _ = commits.wait_for(|log| log.len() >= before + 2) => {}
    }
    assert!(commits.borrow()[before..].iter().all(|commit| commit.busy));
    worker.leave().await.unwrap();
    assert_eq!(commits.borrow().last().unwrap().position.as_deref(), Some("2"));
}

#[tokio::test]
async fn a_batch_whose_handler_fails_is_not_committed() {
    let (client, commits) = serve(four_changes()).await;
    let handle = async |batch: Vec<StreamChange>| match batch[0].id.serial {
        3 => Err(Error::Url),
        _ => Ok(()),
    };
    assert_eq!(worker(&client).handle_batches(100, handle).await, Error::Url);
    let last = commits.borrow().last().unwrap().clone();
    assert_eq!((last.leave, last.position.as_deref()), (true, Some("2")));
}

#[tokio::test]
async fn forgotten_deletions_fail_a_feed_or_a_worker_unless_it_asks_for_warnings() {
    let client = async || serve(vec![FeedEvent::DeletionsForgotten, change(1)]).await.0;
    let request = FeedRequest {
        limit: None,
        prefix: String::new(),
        from: FeedStart::Start,
        records: false,
        live: None,
    };
    let events: Vec<_> = client().await.feed(request.clone()).take(2).collect().await;
    assert_eq!(events, [Err(Error::DeletionsForgotten)]);
    let events: Vec<_> = client().await.feed_with_warnings(request).take(2).collect().await;
    assert_eq!(events, [Ok(FeedEvent::DeletionsForgotten), Ok(change(1))]);
    assert_eq!(worker(&client().await).receive().await, Err(Error::DeletionsForgotten));
    let mut warned = worker(&client().await).with_warnings();
    assert_eq!(warned.receive().await, Ok(FeedEvent::DeletionsForgotten));
}

#[tokio::test]
async fn changes_that_finish_out_of_order_are_saved_up_to_the_first_that_has_not() {
    let (client, commits) = serve(four_changes()).await;
    let mut worker = worker(&client);
    let mut tickets = Vec::new();
    for number in 1..=4 {
        while worker.receive().await.unwrap() != change(number) {}
        tickets.push(worker.ticket());
    }
    drop(tickets.remove(1));
    tickets.into_iter().rev().for_each(|ticket| ticket.commit());
    worker.leave().await.unwrap();
    assert_eq!(commits.borrow().last().unwrap().position.as_deref(), Some("1"));
}

#[tokio::test]
async fn a_worker_whose_share_is_due_waits_for_its_changes_before_it_takes_more() {
    let (client, mut commits) = serve(four_changes()).await;
    let mut worker = worker(&client);
    assert_eq!(worker.receive().await, Ok(change(1)));
    let ticket = worker.ticket();
    tokio::select! {
        error = worker.keep_lease() => panic!("{error}"),
        _ = commits.wait_for(|log| log.len() > 2) => {}
    }
    assert!(matches!(worker.receive().await, Ok(FeedEvent::Position { .. })));
    let (next, ()) = tokio::join!(biased; worker.receive(), async { ticket.commit() });
    assert_eq!(next, Ok(change(2)));
    assert!(commits.borrow().iter().any(|it| !it.busy && it.position.as_deref() == Some("1")));
}

#[tokio::test]
async fn a_feed_that_gets_further_between_two_failures_has_its_patience_anew() {
    let mut node = Node::start().await;
    let patience = Duration::from_millis(500);
    let client = node.client(Config { patience, ..Config::default() }).await;
    tokio::spawn(async move {
        let mut frames = Vec::new();
        for number in 1..=3 {
            batch::frame(&Ok::<_, Refusal>(change(number)), &mut frames);
            node.next_call().await.answer_with(frames.clone());
        }
        pending::<()>().await;
    });
    let (prefix, from) = (String::new(), FeedStart::Start);
    let mut feed =
        client.feed(FeedRequest { limit: None, prefix, from, records: false, live: None });
    for (place, number) in [1, 1, 2, 1, 2, 3].into_iter().enumerate() {
        assert_eq!(feed.next().await, Some(Ok(change(number))));
        if place == 2 {
            tokio::time::sleep(2 * patience).await;
        }
    }
}
