//! Clients that misbehave, on a clock that runs as fast as it can.

use freshet_node::ClientMemory;
use http::StatusCode;
use http_body_util::Empty;
use hyper_util::rt::TokioExecutor;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::task::JoinHandle;
use tokio::time::timeout;

use super::*;
use crate::problem::Problem;
use crate::reply::Reply;
use crate::transport::Resources;
use crate::transport::resources::PLENTY;

const BUDGET_BYTES: usize = 100_000;
const EVENTUALLY: Duration = Duration::from_secs(600);

/// Reads the body, and answers a GET with more than the budget.
#[derive(Clone)]
struct Bulky;

impl Handler for Bulky {
    type Identity = ();

    fn first_tenant(&self) -> Tenant {
        Tenant::DEFAULT
    }

    fn identify(&self, _: &Parts) -> (Tenant, ()) {
        (Tenant::DEFAULT, ())
    }

    fn refuse(&self, (): (), _: &Parts) -> Response<()> {
        Problem::not_admitted(true)
    }

    async fn handle(
        _: Arc<Session<Self>>,
        exchange: Arc<Exchange>,
        (): (),
        head: Parts,
        upload: Upload,
    ) -> Response<Content> {
        let reply_bytes = if head.method == "GET" { 10 * BUDGET_BYTES } else { 0 };
        match upload.read(1 << 20, &exchange).await {
            Ok(_) => Reply::new(StatusCode::OK).body(vec![0; reply_bytes]).into(),
            Err(problem) => Reply::from(problem).into(),
        }
    }
}

fn scarce() -> Arc<Resources> {
    Resources::new(ClientMemory { uploads: BUDGET_BYTES, responses: BUDGET_BYTES, ..PLENTY })
}

fn connect(resources: &Arc<Resources>) -> (DuplexStream, JoinHandle<()>) {
    let (client, server) = duplex(4096);
    let line = Line::for_test(resources);
    (client, tokio::spawn(serve(server, Bulky, line)))
}

async fn post(
    resources: &Arc<Resources>,
    declared_bytes: usize,
    sent_bytes: usize,
) -> DuplexStream {
    let (mut client, _) = connect(resources);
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
    let resources = scarce();
    let (mut client, served) = connect(&resources);
    client.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    assert_eq!(status(&mut client).await, "200");
    assert!(resources.responses.used() > BUDGET_BYTES);
    timeout(EVENTUALLY, served).await.unwrap().unwrap();
    assert!(resources.responses.used() == 0);
}

#[tokio::test(start_paused = true)]
async fn an_http2_client_cannot_keep_an_unread_response_by_staying_busy() {
    let resources = scarce();
    let (client, _) = connect(&resources);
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
    assert!(resources.responses.used() > BUDGET_BYTES);
    let busy = async {
        while sender.send_request(request("POST")).await.is_ok() {
            sleep(Duration::from_secs(1)).await;
        }
    };
    timeout(EVENTUALLY, busy).await.unwrap();
    assert!(resources.responses.used() == 0);
}

#[tokio::test(start_paused = true)]
async fn a_client_that_never_finishes_its_headers_is_dropped() {
    for start in ["", "PRI * HTTP/2", "GET / HTTP/1.1\r\nhost:"] {
        let (mut client, served) = connect(&scarce());
        client.write_all(start.as_bytes()).await.unwrap();
        timeout(Duration::from_secs(136), served).await.unwrap().unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn an_unfinished_body_holds_up_only_large_ones_and_only_until_it_times_out() {
    let resources = scarce();
    let mut hoarder = post(&resources, 500_000, BUDGET_BYTES).await;
    assert_eq!(status(&mut post(&resources, 50_000, 50_000).await).await, "429");
    assert_eq!(status(&mut post(&resources, 100, 100).await).await, "200");
    assert_eq!(status(&mut hoarder).await, "408");
    assert_eq!(status(&mut post(&resources, 50_000, 50_000).await).await, "200");
}
