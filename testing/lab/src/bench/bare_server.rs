//! The least that a server on hyper can do for an append: take it in, hold it for
//! as long as a write-ahead object takes, and answer. `bench cpu` compares a node with this.

use std::process::Stdio;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use http::{Request, Response, StatusCode};
use http_body_util::{BodyExt, Empty};
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::net::TcpListener;
use tokio::process::{Child, Command};

const HOLD: Duration = Duration::from_millis(85);

/// A bare server in a process of its own, where its CPU time can be told apart.
pub struct BareServer {
    pub url: String,
    pub pid: u32,
    _killed_on_drop: Child,
}

impl BareServer {
    pub async fn spawn(threads: usize) -> anyhow::Result<Self> {
        let mut child = Command::new(std::env::current_exe()?)
            .args(["bench", "bare-server"])
            .env("TOKIO_WORKER_THREADS", threads.to_string())
            .stdout(Stdio::piped())
            .kill_on_drop(true)
            .spawn()?;
        let mut output = BufReader::new(child.stdout.take().expect("it was piped")).lines();
        let url = output.next_line().await?.context("the bare server did not start")?;
        Ok(Self { url, pid: child.id().expect("not waited for"), _killed_on_drop: child })
    }
}

/// Serves on a free loopback port, and prints its URL.
pub async fn serve() -> anyhow::Result<()> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    println!("http://{}", listener.local_addr()?);
    loop {
        let (socket, _) = listener.accept().await?;
        socket.set_nodelay(true)?;
        tokio::spawn(async move {
            let mut builder = auto::Builder::new(TokioExecutor::new());
            builder.http2().max_concurrent_streams(None).initial_connection_window_size(16 << 20);
            // An error is the client's to report.
            let _ = builder.serve_connection(TokioIo::new(socket), service_fn(hold)).await;
        });
    }
}

async fn hold(request: Request<Incoming>) -> hyper::Result<Response<Empty<Bytes>>> {
    request.into_body().collect().await?;
    tokio::time::sleep(HOLD).await;
    let mut response = Response::default();
    *response.status_mut() = StatusCode::NO_CONTENT;
    Ok(response)
}
