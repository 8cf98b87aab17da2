//! Clients that misbehave, on a clock that runs as fast as it can.

mod long_queue;

use std::time::Duration;

use bytes::Bytes;
use freshet_admission::{Admission, ClientMemory, Tenant};
use freshet_core::cluster::relief::CLIENT_GROUPS;
use freshet_door::framing::Head;
use freshet_host::{Host, RealMachine};
use futures::future::{AbortHandle, AbortRegistration, Abortable, join_all};
use h2::SendStream;
use h2::client::ResponseFuture;
use http::{Request, Response, StatusCode};
use http_body_util::{BodyExt, Empty};
use hyper::client::conn::http2::SendRequest;
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;

use super::*;
use crate::auth::{AuthResult, ConnectionAuthCache};
use crate::error::ApiError;
use crate::response::{ResponseBody, ResponseBuilder};
use crate::transport::dismissal::ClientGroups;
use crate::transport::{RequestContext, Upload};

pub const PLENTY: ClientMemory =
    ClientMemory { connections: 1 << 30, uploads: 1 << 30, requests: 1 << 30, responses: 1 << 30 };
const BUDGET_BYTES: usize = 100_000;
const EVENTUALLY: Duration = Duration::from_secs(600);
/// How long the node works on a request for `/slow`.
const SLOW: Duration = Duration::from_secs(1);

/// Reads the body, and answers a GET with more than the budget.
#[derive(Clone)]
struct Bulky(ConnectionAuthCache);

impl RequestHandler for Bulky {
    fn auth_cache(&self) -> &ConnectionAuthCache {
        &self.0
    }

    fn refuse(&self, _: &Head) -> crate::response::ResponseBuilder {
        ApiError::cpu_overload_response()
    }

    async fn handle(
        _: Arc<ConnectionHandler<Self>>,
        context: Arc<RequestContext>,
        _: AuthResult,
        head: Head,
        upload: Upload,
    ) -> Response<ResponseBody> {
        let response_bytes = if head.method() == "GET" { 10 * BUDGET_BYTES } else { 0 };
        let answer = async {
            // A batch call waits for the CPU of its items later, and in another queue.
            let _body = match head.path() {
                "/batch" => upload.receive(1 << 20, &context).await?,
                _ => upload.read(1 << 20, &context).await?,
            };
            if head.path() == "/slow" {
                sleep(SLOW).await;
            }
            while let Err(refusal) = context.room_for(response_bytes) {
                context.wait_for_room().await.then_some(()).ok_or(refusal)?;
            }
            Ok::<_, ApiError>(ResponseBuilder::new(StatusCode::OK).body(vec![0; response_bytes]))
        };
        answer.await.unwrap_or_else(ResponseBuilder::from).into()
    }
}

pub fn admission(memory: ClientMemory) -> Arc<Admission> {
    Admission::new(&Host::new(RealMachine::on_current_runtime()), 1, memory)
}

fn scarce() -> Arc<Admission> {
    let (uploads, requests, responses) = (BUDGET_BYTES, 10 * BUDGET_BYTES, BUDGET_BYTES);
    admission(ClientMemory { uploads, requests, responses, ..PLENTY })
}

pub async fn open_connection(
    admission: &Arc<Admission>,
) -> (Arc<ConnectionState>, AbortRegistration) {
    let (hang_up, hung_up) = AbortHandle::new_pair();
    let connection = ConnectionState::open(
        admission.clone(),
        Tenant::DEFAULT,
        CancellationToken::new(),
        hang_up,
    );
    (connection.await.unwrap(), hung_up)
}

async fn connect(admission: &Arc<Admission>) -> (DuplexStream, JoinHandle<()>) {
    let (client, server) = duplex(4096);
    let (connection, hung_up) = open_connection(admission).await;
    let serving =
        Abortable::new(serve(server, Bulky(ConnectionAuthCache::new(None)), connection), hung_up);
    (client, tokio::spawn(serving.map(drop)))
}

/// A client that lets only a kibibyte of each response be sent until it reads that.
async fn connect_http2(admission: &Arc<Admission>) -> SendRequest<Empty<&'static [u8]>> {
    let (sender, driver) = hyper::client::conn::http2::Builder::new(TokioExecutor::new())
        .initial_stream_window_size(1024)
        .handshake(TokioIo::new(connect(admission).await.0))
        .await
        .unwrap();
    tokio::spawn(driver);
    sender
}

fn request(method: &str, path: &str) -> Request<Empty<&'static [u8]>> {
    let request = Request::builder().method(method).uri(format!("http://node{path}"));
    request.body(Empty::new()).unwrap()
}

async fn post(
    admission: &Arc<Admission>,
    declared_bytes: usize,
    sent_bytes: usize,
) -> DuplexStream {
    let (mut client, _) = connect(admission).await;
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
    let admission = scarce();
    let (mut client, served) = connect(&admission).await;
    client.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    assert_eq!(status(&mut client).await, "200");
    assert!(admission.responses.memory().used() > BUDGET_BYTES);
    timeout(EVENTUALLY, served).await.unwrap().unwrap();
    assert!(admission.responses.memory().used() == 0);
}

#[tokio::test(start_paused = true)]
async fn an_unread_http2_response_is_reset_for_the_next_and_its_connection_is_spared() {
    for stays_busy in [false, true] {
        let admission = scarce();
        let (mut sender, began) = (connect_http2(&admission).await, Instant::now());
        let unread = sender.send_request(request("GET", "/")).await.unwrap();
        assert!(admission.responses.memory().used() > BUDGET_BYTES);
        let mut busy = sender.clone();
        tokio::spawn(async move {
            while stays_busy && busy.send_request(request("POST", "/")).await.is_ok() {
                sleep(Duration::from_millis(100)).await;
            }
        });
        let next = sender.send_request(request("GET", "/")).await.unwrap();
        assert!(began.elapsed() < Duration::from_secs(2));
        assert_eq!(next.collect().await.unwrap().to_bytes().len(), 10 * BUDGET_BYTES);
        assert!(unread.collect().await.is_err());
        assert!(admission.responses.memory().used() == 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_that_never_finishes_its_headers_is_dropped() {
    for start in ["", "PRI * HTTP/2", "GET / HTTP/1.1\r\nhost:"] {
        let (mut client, served) = connect(&scarce()).await;
        client.write_all(start.as_bytes()).await.unwrap();
        timeout(Duration::from_secs(136), served).await.unwrap().unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn an_unfinished_body_times_out() {
    assert_eq!(status(&mut post(&scarce(), 500_000, BUDGET_BYTES).await).await, "408");
}

#[tokio::test(start_paused = true)]
async fn the_time_for_which_a_connection_is_not_read_does_not_count_against_its_bodies() {
    let admission = scarce();
    let sender = connect_h2(&admission).await;
    let (sent, mut body) = begin_upload(&sender, 200).await;
    let (unsent, _withheld) = begin_upload(&sender, 200).await;
    sleep(SLOW).await;
    let busy = admission.requests.memory().charge(Tenant::DEFAULT, 20 * BUDGET_BYTES);
    body.send_data(vec![0; 200].into(), true).unwrap();
    sleep(40 * SLOW).await;
    drop(busy);
    let read_again = Instant::now();
    assert_eq!(sent.await.unwrap().status(), StatusCode::OK);
    assert_eq!(unsent.await.unwrap().status(), StatusCode::REQUEST_TIMEOUT);
    assert!(read_again.elapsed() <= 30 * SLOW);
}

#[tokio::test(start_paused = true)]
async fn an_unfinished_body_holds_up_only_large_ones_and_only_until_it_is_evicted() {
    let (admission, began) = (scarce(), Instant::now());
    let mut hoarder = post(&admission, 500_000, BUDGET_BYTES).await;
    assert_eq!(status(&mut post(&admission, 100, 100).await).await, "200");
    assert_eq!(began.elapsed(), Duration::ZERO);
    assert_eq!(status(&mut post(&admission, 50_000, 50_000).await).await, "200");
    assert!(began.elapsed() < Duration::from_secs(2));
    assert_eq!(status(&mut hoarder).await, "429");
}

#[tokio::test(start_paused = true)]
async fn more_large_bodies_than_fit_at_once_are_served_one_after_another() {
    let admission = scarce();
    let upload = async |_| status(&mut post(&admission, 90_000, 90_000).await).await;
    assert_eq!(join_all((0..9).map(upload)).await, ["200"; 9]);
}

/// Connects a client that can send each request's head ahead of its body.
async fn connect_h2(admission: &Arc<Admission>) -> h2::client::SendRequest<Bytes> {
    let (client, server) = duplex(4 << 20);
    let (connection, _) = open_connection(admission).await;
    tokio::spawn(serve(server, Bulky(ConnectionAuthCache::new(None)), connection));
    let (sender, driver) = h2::client::handshake(client).await.unwrap();
    tokio::spawn(driver);
    sleep(SLOW).await;
    sender
}

/// Sends the head of a request whose body has this size.
async fn begin_upload(
    sender: &h2::client::SendRequest<Bytes>,
    bytes: usize,
) -> (ResponseFuture, SendStream<Bytes>) {
    let head = Request::post("http://node/batch").header("content-length", bytes).body(()).unwrap();
    sender.clone().ready().await.unwrap().send_request(head, false).unwrap()
}

async fn upload(sender: h2::client::SendRequest<Bytes>, bytes: usize) -> StatusCode {
    let (response, mut body) = begin_upload(&sender, bytes).await;
    body.send_data(vec![0; bytes].into(), true).unwrap();
    response.await.unwrap().status()
}

/// One body fills the pool, and before each of its pieces come the heads of as many other uploads as end a poll.
#[tokio::test(start_paused = true)]
async fn uploads_that_find_no_memory_do_not_keep_those_that_hold_it_from_arriving() {
    let sender = connect_h2(&admission(ClientMemory { uploads: BUDGET_BYTES, ..PLENTY })).await;
    let ((response, mut body), began) = (begin_upload(&sender, 800_000).await, Instant::now());
    let mut others = Vec::new();
    for piece in 1..=40 {
        sleep(SLOW / 100).await;
        for _ in 0..16 {
            others.push(begin_upload(&sender, 40_000).await);
        }
        body.send_data(vec![0; 20_000].into(), piece == 40).unwrap();
    }
    assert_eq!(response.await.unwrap().status(), StatusCode::OK);
    assert!(began.elapsed() < 2 * SLOW, "it took {:?}", began.elapsed());
}

/// Each round of the runtime's tasks takes 200 ms, as it does when hundreds of replays begin in each.
#[tokio::test(start_paused = true)]
async fn large_bodies_arrive_in_time_while_other_work_makes_every_round_long() {
    let sender = connect_h2(&admission(PLENTY)).await;
    let uploads = join_all((0..30).map(|_| upload(sender.clone(), 400_000)));
    let (uploads, began) = (tokio::spawn(uploads), Instant::now());
    while !uploads.is_finished() {
        tokio::time::advance(SLOW / 5).await;
    }
    assert_eq!(uploads.await.unwrap(), [StatusCode::OK; 30]);
    assert!(began.elapsed() < 10 * SLOW, "they took {:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn requests_for_which_there_is_no_memory_wait_in_their_socket() {
    let admission = scarce();
    let sender = connect_http2(&admission).await;
    let send = async |_| {
        let response = sender.clone().send_request(request("POST", "/slow")).await.unwrap();
        (response.status(), admission.requests.memory().used())
    };
    // Together they would take six times the pool, and the socket's buffer holds about half of that.
    for (status, used_bytes) in join_all((0..2000).map(send)).await {
        assert_eq!(status, StatusCode::OK);
        assert!(used_bytes < 25 * BUDGET_BYTES, "{used_bytes} bytes were in use");
    }
}

/// The connection waits for memory, as it would for CPU, while its client times out.
#[tokio::test(start_paused = true)]
async fn a_backlog_of_cancelled_requests_is_not_parsed_and_its_connections_open_ones_go_on() {
    let admission = admission(ClientMemory { requests: 10 * BUDGET_BYTES, ..PLENTY });
    let (client, server) = duplex(4 << 20);
    let (connection, _hung_up) = open_connection(&admission).await;
    tokio::spawn(serve(server, Bulky(ConnectionAuthCache::new(None)), connection));
    let builder = h2::client::Builder::new().max_concurrent_reset_streams(1 << 20).clone();
    let (sender, driver) = builder.handshake::<_, &[u8]>(client).await.unwrap();
    tokio::spawn(driver);
    let send = async |is_whole| {
        let request = request("POST", "/").map(drop);
        sender.clone().ready().await?.send_request(request, is_whole)
    };
    let (earlier, mut earlier_body) = send(false).await.unwrap();
    sleep(SLOW).await;

    let busy = admission.requests.memory().charge(Tenant::DEFAULT, 20 * BUDGET_BYTES);
    let attempts = join_all((0..200).map(|_| send(true))).await;
    let (last, _) = send(true).await.unwrap();
    sleep(3 * SLOW).await;
    drop(attempts);
    sleep(SLOW).await;
    drop(busy);

    let error = last.await.expect_err("the backlog was parsed");
    assert!(error.is_go_away() && error.reason() == Some(h2::Reason::NO_ERROR), "{error}");
    earlier_body.send_data(b"rest", true).unwrap();
    assert_eq!(earlier.await.unwrap().status(), StatusCode::OK);
}

/// Connections that are all in different groups.
async fn connect_in_groups(admission: &Arc<Admission>) -> Vec<DuplexStream> {
    let groups = Arc::new(ClientGroups::new(CancellationToken::new()));
    tokio::spawn(groups.clone().dismiss_on_request(admission.clone()));
    let connect = async |_| {
        let ((client, server), (hang_up, _)) = (duplex(4096), AbortHandle::new_pair());
        let state =
            ConnectionState::open(admission.clone(), Tenant::DEFAULT, groups.join(), hang_up);
        tokio::spawn(serve(server, Bulky(ConnectionAuthCache::new(None)), state.await.unwrap()));
        client
    };
    join_all((0..CLIENT_GROUPS).map(connect)).await
}

#[tokio::test(start_paused = true)]
async fn a_dismissal_closes_one_group_of_connections_once_their_requests_are_answered() {
    let admission = admission(PLENTY);
    let mut senders = Vec::new();
    for client in connect_in_groups(&admission).await {
        let handshake =
            hyper::client::conn::http2::handshake(TokioExecutor::new(), TokioIo::new(client));
        let (sender, driver) = handshake.await.unwrap();
        tokio::spawn(driver);
        senders.push(sender);
    }
    let responses =
        join_all(senders.iter_mut().map(|it| it.send_request(request("POST", "/slow"))));
    sleep(SLOW / 2).await;
    admission.dismissals.notify_one();
    assert!(responses.await.into_iter().all(|it| it.unwrap().status() == StatusCode::OK));
    sleep(SLOW).await;
    assert_eq!(senders.iter().filter(|sender| sender.is_closed()).count(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_dismissed_http1_connection_stays_open_until_a_response_has_announced_its_end() {
    let admission = admission(PLENTY);
    let clients = connect_in_groups(&admission).await;
    admission.dismissals.notify_one();
    sleep(HTTP1_SHUTDOWN_GRACE * 3).await;
    let mut closed = 0;
    for mut client in clients {
        client.write_all(b"POST / HTTP/1.1\r\ncontent-length: 0\r\n\r\n").await.unwrap();
        let mut head = Vec::with_capacity(1024);
        client.read_buf(&mut head).await.unwrap();
        let head = String::from_utf8(head).unwrap();
        assert!(head.starts_with("HTTP/1.1 200"), "{head}");
        closed += usize::from(head.contains("connection: close"));
    }
    assert_eq!(closed, 1);
}

#[tokio::test(start_paused = true)]
async fn a_handshake_does_not_wait_behind_its_tenants_requests() {
    let admission = scarce();
    let _requests = admission.requests.memory().charge(Tenant::DEFAULT, 10 * BUDGET_BYTES);
    let (mut client, _) = connect(&admission).await;
    const SETTINGS: &[u8] = b"\0\0\0\x04\0\0\0\0\0";
    const PING: &[u8] = b"\0\0\x08\x06\0\0\0\0\0anybody?";
    for bytes in [crate::transport::frame_counter::PREFACE, SETTINGS, PING] {
        client.write_all(bytes).await.unwrap();
        sleep(SLOW / 10).await;
    }
    let mut answers = Vec::with_capacity(1024);
    client.read_buf(&mut answers).await.unwrap();
    assert!(answers.ends_with(b"anybody?"));
}
