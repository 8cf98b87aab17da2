//! Clients that misbehave, on a clock that runs as fast as it can.

use http::StatusCode;
use http_body_util::Empty;
use hyper_util::rt::TokioExecutor;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::*;
use crate::reply::Reply;
use crate::transport::{Budgets, Upload};

const BUDGET_BYTES: usize = 100_000;
const EVENTUALLY: Duration = Duration::from_secs(600);

/// Reads the body, and answers a GET with more than the budget.
#[derive(Clone)]
struct Bulky;

impl Handler for Bulky {
    async fn handle(session: Arc<Session<Self>>, request: Request<Incoming>) -> Response<Content> {
        let (head, body) = request.into_parts();
        let reply_bytes = if head.method == "GET" { 10 * BUDGET_BYTES } else { 0 };
        match Upload::new(&head, body).read(1 << 20, session.line()).await {
            Ok(_) => Reply::new(StatusCode::OK).body(vec![0; reply_bytes]).into(),
            Err(problem) => Reply::from(problem).into(),
        }
    }
}

fn connect(budgets: &Arc<Budgets>) -> (DuplexStream, JoinHandle<()>) {
    let (client, server) = duplex(4096);
    let line = Line::new(budgets.clone(), CancellationToken::new());
    (client, tokio::spawn(serve(server, Bulky, line)))
}

async fn post(budgets: &Arc<Budgets>, declared_bytes: usize, sent_bytes: usize) -> DuplexStream {
    let (mut client, _) = connect(budgets);
    let head = format!("POST / HTTP/1.1\r\ncontent-length: {declared_bytes}\r\n\r\n");
    client.write_all(head.as_bytes()).await.unwrap();
    client.write_all(&vec![0; sent_bytes]).await.unwrap();
    client
}

async fn status(client: &mut DuplexStream) -> String {
    let mut start = [0; 12];
    client.read_exact(&mut start).await.unwrap();
    String::from_utf8_lossy(&start[9..]).into()
}

#[tokio::test(start_paused = true)]
async fn an_http1_client_that_never_reads_loses_its_response() {
    let budgets = Budgets::new(BUDGET_BYTES);
    let (mut client, served) = connect(&budgets);
    client.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    assert_eq!(status(&mut client).await, "200");
    assert!(!budgets.outbound.admits(BUDGET_BYTES));
    timeout(EVENTUALLY, served).await.unwrap().unwrap();
    assert!(budgets.outbound.admits(BUDGET_BYTES));
}

#[tokio::test(start_paused = true)]
async fn an_http2_client_cannot_keep_an_unread_response_by_staying_busy() {
    let budgets = Budgets::new(BUDGET_BYTES);
    let (client, _) = connect(&budgets);
    let (mut sender, driver) = hyper::client::conn::http2::Builder::new(TokioExecutor::new())
        .initial_stream_window_size(1024)
        .handshake(TokioIo::new(client))
        .await
        .unwrap();
    tokio::spawn(driver);
    let request = |method| {
        let request = Request::builder().method(method).uri("http://node/");
        request.body(Empty::<&[u8]>::new()).unwrap()
    };
    let _unread = sender.send_request(request("GET")).await.unwrap();
    assert!(!budgets.outbound.admits(BUDGET_BYTES));
    let busy = async {
        while sender.send_request(request("POST")).await.is_ok() {
            sleep(Duration::from_secs(1)).await;
        }
    };
    timeout(EVENTUALLY, busy).await.unwrap();
    assert!(budgets.outbound.admits(BUDGET_BYTES));
}

#[tokio::test(start_paused = true)]
async fn a_client_that_never_finishes_its_headers_is_dropped() {
    for start in ["", "PRI * HTTP/2", "GET / HTTP/1.1\r\nhost:"] {
        let (mut client, served) = connect(&Budgets::new(BUDGET_BYTES));
        client.write_all(start.as_bytes()).await.unwrap();
        timeout(Duration::from_secs(136), served).await.unwrap().unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn an_unfinished_body_holds_up_only_large_ones_and_only_until_it_times_out() {
    let budgets = Budgets::new(BUDGET_BYTES);
    let mut hoarder = post(&budgets, 500_000, BUDGET_BYTES).await;
    assert_eq!(status(&mut post(&budgets, 50_000, 50_000).await).await, "429");
    assert_eq!(status(&mut post(&budgets, 100, 100).await).await, "200");
    assert_eq!(status(&mut hoarder).await, "408");
    assert_eq!(status(&mut post(&budgets, 50_000, 50_000).await).await, "200");
}
