//! Commands that take several requests, when something happens between two of them.

use bytes::Bytes;
use freshet_client::Op;
use freshet_core::batch::{self, Routes};
use freshet_core::stream::{Outcome, Refusal};
use futures::TryStreamExt;
use futures::stream::poll_fn;
use http::{Method, Request, Response, StatusCode};
use serde_json::json;
use tokio::net::TcpListener;

use crate::shell::{Shell, failed, finish, start, succeeded};

/// Runs a command against a stand-in for a node, which names no other nodes, and returns its output.
async fn run_against(
    line: &str,
    mut answer: impl AsyncFnMut(Request<Bytes>) -> (StatusCode, Bytes),
) -> std::process::Output {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let command = Shell { variables: vec![("FRESHET_SERVER", url)] }.spawn(line);
    let (sender, mut requests) = tokio::sync::mpsc::unbounded_channel();
    tokio::spawn(async move {
        let socket = listener.accept().await.unwrap().0;
        let mut connection = h2::server::handshake(socket).await.unwrap();
        while let Some(Ok(request)) = connection.accept().await {
            _ = sender.send(request);
        }
    });
    let serving = async {
        while let Some((request, mut reply)) = requests.recv().await {
            let (head, mut body) = request.into_parts();
            let pieces = poll_fn(|context| body.poll_data(context)).try_collect::<Vec<_>>().await;
            let (status, body) = match head.uri.path() {
                "/v1/map" => (StatusCode::OK, json!(Routes::default()).to_string().into()),
                _ => answer(Request::from_parts(head, pieces.unwrap().concat().into())).await,
            };
            let response = Response::builder()
                .status(status)
                .header("freshet-request-id", "c0ffee")
                .body(())
                .unwrap();
            reply.send_response(response, false).unwrap().send_data(body, true).unwrap();
        }
    };
    tokio::join!(finish(command), serving).0
}

#[tokio::test]
async fn a_trim_that_has_counted_one_streams_records_spares_a_later_stream() {
    let (cluster, shell) = start(1).await;
    let url = format!("{}/v1/batch", cluster.state().nodes[0].url);
    succeeded(shell.feed("append log --create", "1 2 3").await);
    let replace_after_the_count = async |request: Request<Bytes>| {
        let items = batch::decode_items(request.body()).unwrap();
        let request = reqwest::Client::new().post(&url).body(request.into_body());
        let response = request.header("content-type", batch::MEDIA_TYPE).send().await.unwrap();
        let answer = (response.status(), response.bytes().await.unwrap());
        if items.iter().any(|it| it.item.op == Op::Inspect) {
            shell.text("rm log").await;
            succeeded(shell.feed("append log --create", "4 5").await);
        }
        answer
    };
    failed(run_against("trim log --keep 1", replace_after_the_count).await, 3, "no such stream");
    assert_eq!(shell.text("read log").await, "4\n5\n");
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn an_erasure_that_has_deleted_some_streams_does_not_exit_as_if_nothing_had_changed() {
    for (deleted, code) in [(0, 6), (1, 7)] {
        let mut answers = vec![
            (Method::POST, json!({ "deleted": deleted, "kept": [] })),
            (Method::GET, json!({ "streams": [], "next_after": "users/1" })),
        ];
        let fail_at_the_second_page = async |request: Request<Bytes>| match answers.pop() {
            Some((method, page)) if method == request.method() => {
                (StatusCode::OK, page.to_string().into())
            }
            _ => (StatusCode::SERVICE_UNAVAILABLE, Bytes::new()),
        };
        let output = run_against("erase --prefix users/ --patience 1s", fail_at_the_second_page);
        failed(output.await, code, "is unfinished; run this again");
    }
}

#[tokio::test]
async fn a_failure_names_its_request() {
    let mut refused_item = Vec::new();
    batch::encode(&vec![Outcome::Err(Refusal::Unavailable)], &mut refused_item);
    for (status, body, code, words) in [
        (StatusCode::FORBIDDEN, Bytes::from("no\n"), 5, "no (request c0ffee)"),
        (StatusCode::TOO_MANY_REQUESTS, Bytes::new(), 6, "refused was c0ffee"),
        (StatusCode::OK, refused_item.into(), 6, "refused was c0ffee"),
    ] {
        let output = run_against("info s --patience 0s", async |_| (status, body.clone())).await;
        failed(output, code, words);
    }
}
