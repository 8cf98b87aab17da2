//! Producers that share a pool of HTTP/2 connections, on a node that has been short of CPU for so long that its
//! queue has overflowed.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use freshet_admission::Patience;
use freshet_host::ThreadPool;
use freshet_http::MemoryPort;
use freshet_node::{Node, NodeConfig};
use freshet_rig::seeded::run_on;
use freshet_rig::{Rig, create, name};
use futures::StreamExt;
use futures::future::{OptionFuture, join_all};
use futures::stream::FuturesUnordered;
use http_body_util::BodyExt;
use hyper::Request;
use hyper::client::conn::http2::{SendRequest, handshake};
use hyper::http::response::Parts;
use hyper_util::rt::{TokioExecutor, TokioIo};
use parking_lot::Mutex;
use tokio::runtime::Builder;
use tokio::task::unconstrained;

const STREAMS: u32 = 400;

/// About two thirds of what the node can store. Large records keep that number, and so the test, small.
const APPENDS_PER_S: u32 = 330;

const RECORD_BYTES: usize = 4000;

/// That of nine appends.
const COST_PER_TURN: u32 = 750;

const WINDOW: usize = 512;

const REQUESTS_PER_CONNECTION: usize = 100;

const PERIOD_S: u32 = 15;

const SLOW_PERIODS: usize = 3;

struct Pool {
    node: Node,
    port: MemoryPort,
    idle: Mutex<Vec<SendRequest<String>>>,
    /// The appends that are due, and have not been acknowledged.
    backlog: Mutex<u32>,
}

/// Room for one request on a connection.
struct Place<'a>(&'a Pool, SendRequest<String>);

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.0.idle.lock().push(self.1.clone());
    }
}

impl Pool {
    async fn take_place(&self) -> Place<'_> {
        while self.idle.lock().pop_if(|it| it.is_closed()).is_some() {}
        if self.idle.lock().is_empty() {
            let (client, server) = tokio::io::duplex(128 << 10);
            drop(unconstrained(self.port.connect(server)).await);
            let opening = handshake(TokioExecutor::new(), TokioIo::new(client));
            let (sender, connection) = unconstrained(opening).await.unwrap();
            tokio::spawn(connection);
            self.idle.lock().extend(vec![sender; REQUESTS_PER_CONNECTION]);
        }
        Place(self, self.idle.lock().pop().unwrap())
    }

    /// `None` if the connection has ended.
    async fn append(&self, stream: u32, counter: u32) -> Option<Parts> {
        let request = Request::post(format!("http://node/v1/stream/{}", name(stream as usize)))
            .header("content-type", "application/octet-stream")
            .header("producer-id", "p")
            .header("producer-epoch", "0")
            .header("producer-seq", counter);
        let mut place = self.take_place().await;
        let response = place.1.send_request(request.body("x".repeat(RECORD_BYTES)).unwrap()).await;
        let (head, body) = response.ok()?.into_parts();
        body.collect().await.ok().map(|_| head)
    }

    /// Behaves as the lab's producers do. After a failure it pauses, for as long as a 429 says, and then sends the
    /// failed appends again in their order. If it gives up, one timeout cancels all, and a 429 shrinks its window.
    async fn produce(&self, stream: u32, patience: Patience) {
        let (host, gives_up) = (self.node.host(), patience == Patience::GivesUp);
        let timeout = Duration::from_secs(if gives_up { 3 } else { 3600 });
        let backoff = || Duration::from_millis(if gives_up { host.random() % 1000 } else { 50 });
        let (mut unsent, mut unacknowledged) = (BTreeSet::new(), BTreeSet::new());
        let mut in_flight = FuturesUnordered::new();
        let mut due = host.now() + Duration::from_secs(1) * stream / APPENDS_PER_S;
        let (mut next, mut pause, mut window) = (0, None, WINDOW);
        loop {
            while pause.is_none()
                && in_flight.len() < window
                && let Some(counter) = unsent.pop_first()
            {
                let attempt = host.timeout(timeout, self.append(stream, counter));
                in_flight.push(async move { (counter, attempt.await) });
            }
            tokio::select! {
                biased;
                Some((counter, answer)) = in_flight.next() => match answer {
                    Some(Some(head)) if head.status.is_success() => {
                        *self.backlog.lock() -= 1;
                        unacknowledged.remove(&counter);
                        window = WINDOW.min(window + 1);
                    }
                    Some(failure) => {
                        let asked = failure.filter(|head| head.status == 429).map(retry_after);
                        window = if gives_up && asked.is_some() { 1 } else { window };
                        unsent.insert(counter);
                        pause.get_or_insert_with(|| host.sleep(asked.unwrap_or_default() + backoff()));
                    }
                    None => {
                        in_flight.clear();
                        unsent.clone_from(&unacknowledged);
                        pause.get_or_insert_with(|| host.sleep(backoff()));
                    }
                },
                Some(()) = OptionFuture::from(pause.as_mut()) => pause = None,
                () = host.sleep(due - host.now()) => {
                    unsent.insert(next);
                    unacknowledged.insert(next);
                    *self.backlog.lock() += 1;
                    (next, due) = (next + 1, due + Duration::from_secs(1) * STREAMS / APPENDS_PER_S);
                }
            }
        }
    }
}

fn retry_after(head: Parts) -> Duration {
    Duration::from_secs(head.headers["retry-after"].to_str().unwrap().parse().unwrap())
}

/// The node has a third of its CPU for 45 s. Returns the backlog after each of so many periods.
fn backlogs(patience: Patience, periods: usize) -> Vec<u32> {
    // The clock moves on only when all tasks have run, so that the clients take none of the node's time.
    run_on(Builder::new_current_thread().event_interval(10_000), 0, async {
        let mut rig = Rig::new();
        rig.config = NodeConfig { memory_bytes: 256 << 20, ..NodeConfig::default() };
        let node = &rig.start(1).await[0];
        join_all((0..STREAMS).map(async |stream| create(node, &name(stream as usize)).await)).await;
        let port = MemoryPort::open(node.clone(), 1, COST_PER_TURN);
        let pool =
            Arc::new(Pool { node: node.clone(), port, idle: Mutex::default(), backlog: 0.into() });
        let _producers = Vec::from_iter((0..STREAMS).map(|stream| {
            let pool = pool.clone();
            rig.host
                .spawn(ThreadPool::Requests, async move { pool.produce(stream, patience).await })
        }));
        let mut backlogs = Vec::new();
        for period in 0..periods {
            // How long each of the door's turns takes.
            let round_ms = if period < SLOW_PERIODS { 60 } else { 20 };
            for _ in 0..PERIOD_S * 1000 / round_ms {
                tokio::time::advance(Duration::from_millis(round_ms.into())).await;
            }
            backlogs.push(*pool.backlog.lock());
        }
        println!("the backlogs were {backlogs:?}");
        assert!(backlogs[SLOW_PERIODS - 1] > 15 * APPENDS_PER_S, "there was no overload");
        backlogs
    })
}

#[test]
fn producers_whose_appends_a_long_overload_has_shuffled_work_off_their_backlog() {
    let backlogs = backlogs(Patience::Waits, 14);
    assert!(backlogs[13] < backlogs[SLOW_PERIODS - 1] / 2);
}

#[test]
fn producers_that_time_out_and_heed_retry_after_work_off_their_backlog() {
    let backlogs = backlogs(Patience::GivesUp, 18);
    assert!(backlogs[17] < backlogs.iter().max().unwrap() * 3 / 4);
}
