//! A test helper that makes HTTP requests to a node, each over a connection of its own.

use freshet_host::Duplex;
use freshet_http::MemoryPort;
use freshet_node::Node;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::{Request, Response};
use hyper_util::rt::TokioIo;
use serde_json::Value;

pub async fn get(node: &Node, path: &str) -> Response<Incoming> {
    send(node, Request::get(path).body(String::new()).unwrap()).await
}

pub async fn post(node: &Node, path: &str, body: Value) -> Response<Incoming> {
    let request = Request::post(path).header("content-type", "application/json");
    send(node, request.body(body.to_string()).unwrap()).await
}

pub async fn put(node: &Node, path: &str, body: Value) -> Response<Incoming> {
    let request = Request::put(path).header("content-type", "application/json");
    send(node, request.body(body.to_string()).unwrap()).await
}

/// A request with a JSON body to one stream.
pub async fn ask(
    node: &Node,
    method: &str,
    stream: &str,
    headers: &[(&str, &str)],
    body: &str,
) -> Response<Incoming> {
    let request = Request::builder().method(method).uri(format!("/v1/stream/{stream}"));
    let request = request.header("content-type", "application/json");
    let request =
        headers.iter().fold(request, |it, (name, value)| it.header(*name, value.as_bytes()));
    send(node, request.body(body.to_owned()).unwrap()).await
}

/// The results of a `POST /v1/batch`.
pub async fn batch(node: &Node, items: Value) -> Value {
    json_of(post(node, "/v1/batch", items).await).await
}

pub async fn json_of(response: Response<Incoming>) -> Value {
    serde_json::from_slice(&response.collect().await.unwrap().to_bytes()).unwrap()
}

pub async fn send(node: &Node, request: Request<String>) -> Response<Incoming> {
    let (client, server) = tokio::io::duplex(4096);
    tokio::spawn(freshet_http::serve_one(server, node.clone()));
    send_over(client, request).await
}

/// Like [`send`], to a port whose queue other requests share.
pub async fn send_to(port: &MemoryPort, request: Request<String>) -> Response<Incoming> {
    let (client, server) = tokio::io::duplex(128 << 10);
    drop(port.connect(server).await);
    send_over(client, request).await
}

pub async fn send_over(
    socket: impl Duplex + 'static,
    request: Request<String>,
) -> Response<Incoming> {
    let (mut sender, connection) =
        hyper::client::conn::http1::handshake(TokioIo::new(socket)).await.unwrap();
    tokio::spawn(connection);
    sender.send_request(request).await.unwrap()
}

/// A response that consists of lines of JSON. It is read only as far as the lines that are taken.
pub struct Lines {
    body: Incoming,
    unread: Vec<u8>,
}

impl Lines {
    pub fn new(response: Response<Incoming>) -> Self {
        assert_eq!(response.status(), 200);
        Self { body: response.into_body(), unread: Vec::new() }
    }

    /// The next line that is not a keep-alive. Cancel safe.
    pub async fn next(&mut self) -> Value {
        loop {
            match self.unread.iter().position(|&byte| byte == b'\n') {
                Some(0) => drop(self.unread.remove(0)),
                Some(end) => {
                    let line = Vec::from_iter(self.unread.drain(..=end));
                    return serde_json::from_slice(&line).unwrap();
                }
                None => {
                    let frame = self.body.frame().await.expect("the response has ended");
                    self.unread.extend(frame.unwrap().into_data().unwrap());
                }
            }
        }
    }
}
