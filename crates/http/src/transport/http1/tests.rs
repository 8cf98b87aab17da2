//! What a connection still does while a response is written without hyper.

use std::time::Duration;

use bytes::Bytes;
use freshet_admission::{Admission, ClientMemory, Tenant};
use freshet_door::framing::Head;
use futures::future::Abortable;
use futures::{StreamExt, stream};
use tokio::io::{AsyncReadExt, DuplexStream, duplex};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use super::*;
use crate::auth::{AuthResult, ConnectionAuthCache};
use crate::response::{ResponseBody, ResponseBuilder};
use crate::transport::connection::tests::{PLENTY, admission, open_connection};
use crate::transport::{RequestContext, Upload, connection, priority};

/// The time between two events.
const PAUSE: Duration = Duration::from_secs(10);
/// Too short for any timer to have fired.
const MOMENT: Duration = Duration::from_millis(10);
const TWO_EVENTS: &str = "10\r\n0123456789abcdef\r\n4\r\nlast\r\n0\r\n\r\n";

/// Answers `/two` with two events, `/flood` with events without end, and any other path with 204.
#[derive(Clone)]
struct EventSource(ConnectionAuthCache);

impl RequestHandler for EventSource {
    fn auth_cache(&self) -> &ConnectionAuthCache {
        &self.0
    }

    fn refuse(&self, _: &Head) -> crate::response::ResponseBuilder {
        unreachable!("no test overloads the CPU")
    }

    async fn handle(
        _: Arc<ConnectionHandler<Self>>,
        context: Arc<RequestContext>,
        _: AuthResult,
        head: Head,
        upload: Upload,
    ) -> Response<ResponseBody> {
        let events = match head.path() {
            "/two" => {
                let last = stream::once(sleep(PAUSE).map(|()| "last"));
                stream::iter(["0123456789abcdef", ""]).chain(last).map(Bytes::from).boxed()
            }
            "/flood" => stream::repeat(Bytes::from(vec![0; 100_000])).boxed(),
            "/upload" => {
                assert!(upload.read(1 << 20, &context).await.is_ok());
                return ResponseBuilder::new(StatusCode::NO_CONTENT).into();
            }
            _ => return ResponseBuilder::new(StatusCode::NO_CONTENT).into(),
        };
        ResponseBuilder::new(StatusCode::OK).content(ResponseBody::Streaming(events)).into()
    }
}

/// Opens a connection and sends `requests`. The socket's buffer is smaller than a response's head.
async fn send(admission: &Arc<Admission>, requests: &str) -> (DuplexStream, JoinHandle<()>) {
    send_with_buffer(64, admission, requests).await
}

async fn send_with_buffer(
    buffer_bytes: usize,
    admission: &Arc<Admission>,
    requests: &str,
) -> (DuplexStream, JoinHandle<()>) {
    let (mut client, server) = duplex(buffer_bytes);
    let (state, hung_up) = open_connection(admission).await;
    let serving = connection::serve(server, EventSource(ConnectionAuthCache::new(None)), state);
    let served = tokio::spawn(Abortable::new(serving, hung_up).map(drop));
    client.write_all(requests.as_bytes()).await.unwrap();
    (client, served)
}

async fn read_through(client: &mut DuplexStream, end: &str) -> String {
    let mut text = String::new();
    while !text.ends_with(end) {
        text.push(client.read_u8().await.unwrap().into());
    }
    text
}

async fn assert_closed(client: &mut DuplexStream) {
    assert_eq!(timeout(MOMENT, client.read(&mut [0])).await.unwrap().unwrap(), 0);
}

#[tokio::test(start_paused = true)]
async fn the_next_request_is_answered_whenever_it_is_sent() {
    let requests = "GET /two HTTP/1.1\r\n\r\nGET /next HTTP/1.1\r\n\r\n";
    for with_first in [22, 30, requests.len()] {
        for during_response in [with_first, with_first.max(35), requests.len()] {
            let (mut client, _) = send(&admission(PLENTY), &requests[..with_first]).await;
            let head = read_through(&mut client, "\r\n\r\n").await;
            assert!(head.starts_with("HTTP/1.1 200") && head.contains("chunked"), "{head}");
            client.write_all(&requests.as_bytes()[with_first..during_response]).await.unwrap();
            assert_eq!(read_through(&mut client, "\r\n\r\n").await, TWO_EVENTS);
            client.write_all(&requests.as_bytes()[during_response..]).await.unwrap();
            assert!(read_through(&mut client, "\r\n\r\n").await.starts_with("HTTP/1.1 204"));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_body_of_a_request_is_never_taken_for_the_next_request() {
    let smuggled = "GET /next HTTP/1.1\r\n\r\n";
    let head = format!("GET /two HTTP/1.1\r\ncontent-length: {}\r\n\r\n", smuggled.len());
    let (mut client, _) = send(&admission(PLENTY), &head).await;
    read_through(&mut client, "abcdef").await;
    client.write_all(smuggled.as_bytes()).await.unwrap();
    let mut rest = String::new();
    client.read_to_string(&mut rest).await.unwrap();
    assert!(TWO_EVENTS.ends_with(&rest), "{rest}");
}

#[tokio::test(start_paused = true)]
async fn a_client_that_asks_for_it_has_its_connection_closed() {
    for (request, body) in [
        ("GET /two HTTP/1.1\r\nconnection: te, Close\r\n\r\n", TWO_EVENTS),
        ("GET /two HTTP/1.0\r\n\r\n", "0123456789abcdeflast"),
    ] {
        let (mut client, _) = send(&admission(PLENTY), request).await;
        read_through(&mut client, "\r\n\r\n").await;
        assert_eq!(read_through(&mut client, body).await, body);
        assert_closed(&mut client).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_that_hangs_up_is_noticed_without_another_event() {
    let (mut client, served) = send(&admission(PLENTY), "GET /two HTTP/1.1\r\n\r\n").await;
    read_through(&mut client, "abcdef\r\n").await;
    drop(client);
    timeout(MOMENT, served).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_client_that_stalls_holds_one_event_and_is_evicted_for_another_or_times_out() {
    for (is_memory_wanted, within_s) in [(true, 2), (false, 181)] {
        let admission = admission(ClientMemory { responses: 100_000, ..PLENTY });
        let (mut client, served) = send(&admission, "GET /flood HTTP/1.1\r\n\r\n").await;
        read_through(&mut client, "186a0\r\n").await;
        assert_eq!(admission.responses.memory().used(), 100_000);
        if is_memory_wanted {
            admission.responses.take(Tenant::DEFAULT, 1, priority::READ_AHEAD).await.unwrap();
        }
        timeout(Duration::from_secs(within_s), served).await.unwrap().unwrap();
        assert_eq!(admission.responses.memory().used(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_waiting_reader_is_charged_less_and_its_connection_ends_if_others_take_the_difference() {
    let admission = admission(PLENTY);
    let (mut client, _) = send_with_buffer(4096, &admission, "GET /next HTTP/1.1\r\n\r\n").await;
    read_through(&mut client, "\r\n\r\n").await;
    let with_hyper_bytes = admission.connections.memory().used();
    for is_pool_full in [false, true] {
        sleep(MOMENT).await;
        assert_eq!(admission.connections.memory().used(), with_hyper_bytes);
        client.write_all(b"GET /two HTTP/1.1\r\n\r\n").await.unwrap();
        read_through(&mut client, "abcdef\r\n").await;
        assert!(admission.connections.memory().used() < with_hyper_bytes / 2);
        let others_bytes = if is_pool_full { PLENTY.connections } else { 0 };
        let _others = admission.connections.charge(Tenant::DEFAULT, others_bytes);
        read_through(&mut client, "0\r\n\r\n").await;
    }
    assert_closed(&mut client).await;
}

#[tokio::test(start_paused = true)]
async fn a_connection_is_charged_by_the_size_of_its_requests() {
    for (body_bytes, charged_kib) in [(100, 32..33), (10_000, 48..64), (500_000, 128..129)] {
        let admission = admission(PLENTY);
        let body = "x".repeat(body_bytes);
        let request =
            format!("POST /upload HTTP/1.1\r\ncontent-length: {body_bytes}\r\n\r\n{body}");
        let (mut client, _) = send_with_buffer(1 << 20, &admission, &request).await;
        read_through(&mut client, "\r\n\r\n").await;
        let used_kib = admission.connections.memory().used() >> 10;
        assert!(charged_kib.contains(&used_kib), "{used_kib} KiB for {body_bytes} bytes");
    }
}

#[tokio::test(start_paused = true)]
async fn more_connections_than_fit_are_closed_only_after_saying_so() {
    let admission = admission(ClientMemory { connections: 4 << 20, ..PLENTY });
    let request = "GET /next HTTP/1.1\r\n\r\n";
    let mut kept = Vec::new();
    for _ in 0..300 {
        let (mut client, _) = send_with_buffer(4096, &admission, request).await;
        if !read_through(&mut client, "\r\n\r\n").await.contains("connection: close") {
            kept.push(client);
        }
        sleep(MOMENT).await;
    }
    assert!(kept.len() > 100);
    for client in &mut kept {
        client.write_all(request.as_bytes()).await.unwrap();
        assert!(read_through(client, "\r\n\r\n").await.starts_with("HTTP/1.1 204"));
    }
}
