//! The load passes an honest server, and catches one that goes wrong in a single record.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_load::{ClientKind, Crowd, Http, Load, Plan, Setback, Sizes, Tally, Workload};
use http::response::Builder;
use http::{Method, Request, Response};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto;
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::sync::watch;

/// What the server does to record 5 of each stream.
#[derive(Clone, Copy, PartialEq)]
enum Fault {
    None,
    /// Stores it, and answers 503.
    Doubt,
    /// Stores it, and answers 408.
    Impatience,
    /// Stores it, and never answers.
    Silence,
    Lose,
    Repeat,
    Reorder,
    Alter,
}

#[derive(Default)]
struct Stored {
    records: Vec<Bytes>,
    appends: usize,
    closed: bool,
    is_json: bool,
}

/// Just enough of the protocol to serve a load from memory.
struct Server {
    fault: Fault,
    streams: Mutex<HashMap<String, watch::Sender<Stored>>>,
}

impl Server {
    async fn answer(&self, request: Request<Incoming>) -> Response<Full<Bytes>> {
        let (head, body) = request.into_parts();
        let body = body.collect().await.map(|body| body.to_bytes()).unwrap_or_default();
        let stream = self.streams.lock().entry(head.uri.path().into()).or_default().clone();
        let response = match (head.method, head.headers.get("producer-seq")) {
            (Method::GET, _) => return read(&stream, head.uri.query().unwrap()).await,
            (Method::POST, Some(counter)) => {
                let is_json = head.headers["content-type"] == "application/json";
                stream.send_modify(|stored| stored.is_json = is_json);
                let record = if is_json { body.slice(1..body.len() - 1) } else { body };
                self.append(&stream, counter.to_str().unwrap().parse().unwrap(), record).await
            }
            (Method::POST, None) => {
                stream.send_modify(|stored| stored.closed = true);
                reaching(stream.borrow().records.len()).header("stream-closed", "true")
            }
            _ => reaching(0),
        };
        response.body(Full::default()).unwrap()
    }

    async fn append(&self, stream: &watch::Sender<Stored>, counter: usize, body: Bytes) -> Builder {
        let appends =
            stream.subscribe().wait_for(|it| it.appends >= counter).await.unwrap().appends;
        let duplicate = counter < appends;
        if !duplicate {
            stream.send_modify(|Stored { records, appends, .. }| {
                *appends += 1;
                match (counter, self.fault) {
                    (5, Fault::Lose) => {}
                    (5, Fault::Repeat) => records.extend([body.clone(), body]),
                    (5, Fault::Reorder) => records.insert(4, body),
                    (5, Fault::Alter) => records.push(body.to_ascii_uppercase().into()),
                    _ => records.push(body),
                }
            });
            match (counter, self.fault) {
                (5, Fault::Doubt) => {
                    return Response::builder()
                        .status(503)
                        .header("retry-after", 1)
                        .header("freshet-refusal-reason", "doubt");
                }
                (5, Fault::Impatience) => return Response::builder().status(408),
                (5, Fault::Silence) => std::future::pending().await,
                _ => {}
            }
        }
        reaching(counter + 1)
            .status(if duplicate { 204 } else { 200 })
            .header("freshet-first-seq", counter)
            .header("freshet-record-count", 1)
            .header("freshet-stream-epoch", 1)
    }
}

async fn read(stream: &watch::Sender<Stored>, query: &str) -> Response<Full<Bytes>> {
    let from: usize = query.split(['=', '_']).nth(1).unwrap().parse().unwrap();
    let mut stream = stream.subscribe();
    let answerable = |it: &Stored| !query.contains("live") || it.records.len() > from || it.closed;
    let stored = stream.wait_for(answerable).await.unwrap();
    let (records, end, closed) = (&stored.records[from..], stored.records.len(), stored.closed);
    let array = || [b"[", &records.join(&b',')[..], b"]"].concat();
    let data = if stored.is_json { array() } else { records.concat() };
    let body = if query.ends_with("sse") {
        let control =
            serde_json::json!({ "streamNextOffset": offset(end), "streamClosed": closed });
        let data = String::from_utf8(data).unwrap();
        format!("event: data\ndata:{data}\n\nevent: control\ndata:{control}\n\n").into_bytes()
    } else {
        data
    };
    let response = reaching(end).header("stream-up-to-date", "true");
    response.header("stream-closed", closed.to_string()).body(body.into()).unwrap()
}

fn offset(record: usize) -> String {
    format!("{record:016}_0000000000000000")
}

fn reaching(record: usize) -> Builder {
    Response::builder().header("stream-next-offset", offset(record))
}

async fn serve(fault: Fault) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let server = Arc::new(Server { fault, streams: Mutex::default() });
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            let server = server.clone();
            tokio::spawn(async move {
                let service = service_fn(move |request| {
                    let server = server.clone();
                    async move { Ok::<_, Infallible>(server.answer(request).await) }
                });
                let builder = auto::Builder::new(TokioExecutor::new());
                _ = builder.serve_connection(TokioIo::new(socket), service).await;
            });
        }
    });
    url
}

fn plan() -> Plan {
    Plan { appends_per_s: 2_000.0, streams: 20, tailers: 30, workers: 2, ..Plan::for_nodes(1) }
}

async fn run(plan: Plan, urls: &[String]) -> Tally {
    let load = Load::prepare(plan, urls).await.unwrap();
    load.measure();
    load.begin();
    while load.acknowledged() < 2_000 && !load.has_failed() {
        load.run_for(Duration::from_millis(10)).await;
    }
    load.finish().await.unwrap()
}

#[tokio::test]
async fn an_honest_server_passes_and_every_append_is_read_back() {
    let url = [serve(Fault::None).await];
    for http in [Http::V1, Http::V2] {
        let tally = run(Plan { http, sizes: Sizes::Mixed, ..plan() }, &url).await;
        tally.verdict().unwrap();
        assert_eq!(tally.records_replayed, tally.ack.count());
        assert!(tally.delivery.count() > tally.ack.count());
        assert!(tally.retries.is_empty(), "{:?}", tally.retries);
    }
}

#[tokio::test]
async fn conversations_are_closed_and_replaced() {
    let plan = Plan { workload: Workload::Conversations, ..plan() };
    let tally = run(plan, &[serve(Fault::None).await]).await;
    tally.verdict().unwrap();
    assert!(tally.conversations > 0);
}

#[tokio::test]
async fn every_reader_in_a_crowd_gets_every_record() {
    let crowd = Some(Crowd { readers: 50, appends_per_s: 100.0, workers: 3 });
    let tally = run(Plan { crowd, ..plan() }, &[serve(Fault::None).await]).await;
    tally.verdict().unwrap();
    assert!(tally.crowd_spread.count() > 0);
    assert_eq!(tally.crowd_delivery.count(), 50 * tally.crowd_spread.count());
}

#[tokio::test]
async fn an_append_in_doubt_is_sent_again_with_the_same_counter() {
    let tally = run(plan(), &[serve(Fault::Doubt).await]).await;
    tally.verdict().unwrap();
    assert!(tally.retries[&Setback::Unavailable] > 0);
}

#[tokio::test]
async fn an_impatient_client_outlasts_a_408_a_503_and_an_answer_that_never_comes() {
    let timeout = Duration::from_millis(300);
    for (fault, setback, least_wait) in [
        (Fault::Impatience, Setback::TimedOut, Duration::ZERO),
        (Fault::Doubt, Setback::Unavailable, Duration::from_secs(1)),
        (Fault::Silence, Setback::TimedOut, timeout),
    ] {
        for http in [Http::V1, Http::V2] {
            let plan = Plan { clients: vec![ClientKind::Impatient { timeout }], http, ..plan() };
            let tally = run(plan, &[serve(fault).await]).await;
            tally.verdict().unwrap();
            assert_eq!(tally.records_replayed, tally.ack.count());
            assert!(tally.retries[&setback] > 0);
            assert!(tally.longest_wait >= least_wait, "{:?}", tally.longest_wait);
        }
    }
}

#[tokio::test]
async fn a_surge_sends_no_more_requests_than_are_due_and_is_read_back() {
    let plan = Plan { workload: Workload::Surge, streams: 100, tailers: 0, ..plan() };
    let tally = run(plan, &[serve(Fault::Doubt).await]).await;
    tally.verdict().unwrap();
    assert_eq!(tally.records_replayed, tally.ack.count());
    let all = tally.during(0..u64::MAX);
    assert!(all.setbacks[&Setback::Unavailable] > 0);
    assert!(all.attempts <= all.due, "{} requests for {} arrivals", all.attempts, all.due);
}

#[tokio::test]
async fn only_stock_clients_lose_a_refused_record_and_every_kind_is_read_back() {
    let clients =
        vec![ClientKind::Stock, ClientKind::Impatient { timeout: Duration::from_secs(30) }];
    let plan = Plan { workload: Workload::Surge, tailers: 0, clients, workers: 1, ..plan() };
    let tally = run(plan, &[serve(Fault::Doubt).await]).await;
    tally.verdict().unwrap();
    assert_eq!(tally.records_replayed, tally.ack.count());
    // Each kind has ten streams, and the server refuses one append of each.
    let seen = |kind: &str| (tally.by_client[kind].refusals["doubt"], tally.by_client[kind].lost);
    assert_eq!((seen("stock"), seen("impatient")), ((10, 10), (10, 0)));
}

#[tokio::test]
async fn the_load_leaves_a_node_that_accepts_connections_and_never_answers() {
    let frozen = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let urls = [format!("http://{}", frozen.local_addr().unwrap()), serve(Fault::None).await];
    for http in [Http::V1, Http::V2] {
        run(Plan { http, ..plan() }, &urls).await.verdict().unwrap();
    }
}

#[tokio::test]
async fn a_lost_repeated_reordered_or_altered_record_is_caught_with_or_without_tailers() {
    for (fault, complaint) in [
        (Fault::Lose, "record 6 came where record 5 was due"),
        (Fault::Repeat, "record 5 came again"),
        (Fault::Reorder, "where record"),
        (Fault::Alter, "record 5 does not have the bytes"),
    ] {
        for tailers in [0, 30] {
            let tally = run(Plan { tailers, ..plan() }, &[serve(fault).await]).await;
            let verdict = tally.verdict().unwrap_err().to_string();
            assert!(verdict.contains(complaint), "{verdict}");
        }
    }
}
