//! How long a connection lasts, and what it is charged.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};

use freshet_admission::{ClientMemory, Tenant};
use freshet_core::cluster::relief::CLIENT_GROUPS;
use futures::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream, WriteHalf};
use tokio::time::{Instant, sleep, timeout};

use crate::rig::*;

const NEXT: &str = "GET /next HTTP/1.1\r\n\r\n";

#[tokio::test(start_paused = true)]
async fn a_client_that_never_finishes_its_headers_is_dropped() {
    let rig = Rig::new(SCARCE);
    for start in ["", "PRI * HTTP/2", "GET / HTTP/1.1\r\nhost:", "GET / HTTP/1.1\r\n\r\nGET /"] {
        let (_client, served) = rig.send(start).await;
        timeout(136 * SECOND, served).await.unwrap().unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_connection_between_requests_outlasts_the_hour_for_which_a_balancer_keeps_it() {
    let rig = Rig::new(PLENTY);
    let (mut client, served) = rig.send(NEXT).await;
    assert_eq!(status(&mut client).await, "204");
    sleep(3599 * SECOND).await;
    // The timer fires while this head is unfinished.
    client.write_all(&NEXT.as_bytes()[..5]).await.unwrap();
    sleep(2 * SECOND).await;
    client.write_all(&NEXT.as_bytes()[5..]).await.unwrap();
    assert_eq!(status(&mut client).await, "204");
    timeout(3700 * SECOND, served).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_connection_stays_for_as_long_as_its_handler_takes() {
    let rig = Rig::new(PLENTY);
    let (mut http1, _) = rig.send("GET /silent HTTP/1.1\r\n\r\n").await;
    let http2 = rig.http2(65_535).await.get("/silent").await.unwrap();
    assert_eq!(status(&mut http1).await, "200");
    assert_eq!(http2.await.unwrap().status(), 200);
}

/// Never reports that it has room again. A kernel does so only once a third of a large buffer is free.
struct TaciturnWriter(WriteHalf<DuplexStream>);

impl AsyncWrite for TaciturnWriter {
    fn poll_write(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(&mut Context::from_waker(Waker::noop()), bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_reader_stays_though_its_socket_does_not_report_the_room_that_it_makes() {
    let rig = Rig::new(PLENTY);
    let (mut client, server) = tokio::io::duplex(2 * BUDGET_BYTES);
    let (reader, writer) = tokio::io::split(server);
    drop(rig.port.connect(tokio::io::join(reader, TaciturnWriter(writer))).await);
    client.write_all(b"GET /large HTTP/1.1\r\n\r\n").await.unwrap();
    assert_eq!(status(&mut client).await, "200");
    for _ in 0..10 * BUDGET_BYTES / 2000 {
        client.read_exact(&mut [0; 2000]).await.unwrap();
        sleep(SECOND).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_connection_is_charged_for_what_it_holds_and_no_longer() {
    let rig = Rig::new(PLENTY);
    let charged_kib = async || {
        sleep(MOMENT).await;
        rig.admission.connections.memory().used() >> 10
    };
    let (mut client, _) = rig.send("").await;
    assert_eq!(charged_kib().await, 32);
    client
        .write_all(format!("GET /two HTTP/1.1\r\nx: {}", "x".repeat(60_000)).as_bytes())
        .await
        .unwrap();
    assert!(charged_kib().await >= 28 + 58);
    client.write_all(b"\r\n\r\n").await.unwrap();
    read_through(&mut client, "abcdef\r\n").await;
    assert_eq!(charged_kib().await, 12);
}

#[tokio::test(start_paused = true)]
async fn more_connections_than_fit_are_closed_only_after_saying_so() {
    let rig = Rig::new(ClientMemory { connections: 4 << 20, ..PLENTY });
    let mut kept = Vec::new();
    for _ in 0..600 {
        let (mut client, _) = rig.send(NEXT).await;
        if !read_head(&mut client).await.contains("connection: close") {
            kept.push(client);
        }
        sleep(MOMENT).await;
    }
    assert!((250..350).contains(&kept.len()), "{}", kept.len());
    for client in &mut kept {
        client.write_all(NEXT.as_bytes()).await.unwrap();
        assert_eq!(status(client).await, "204");
    }
}

#[tokio::test(start_paused = true)]
async fn a_dismissal_closes_one_group_of_connections_once_their_requests_are_answered() {
    let rig = Rig::new(PLENTY);
    let clients = join_all((0..CLIENT_GROUPS).map(|_| rig.http2(65_535))).await;
    let responses = join_all(clients.iter().map(async |it| it.get("/wait").await.unwrap())).await;
    sleep(SECOND).await;
    rig.admission.dismissals.notify_one();
    assert!(join_all(responses).await.into_iter().all(|it| it.unwrap().status() == 204));
    sleep(SECOND).await;
    let later = join_all(clients.iter().map(async |it| it.get("/").await?.await)).await;
    assert_eq!(later.iter().filter(|it| it.is_err()).count(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_hang_up_ends_all_open_requests_at_once_and_later_clients_are_served() {
    let rig = Rig::new(PLENTY);
    let clients = join_all((0..CLIENT_GROUPS).map(|_| rig.http2(65_535))).await;
    let responses = join_all(clients.iter().map(async |it| it.get("/wait").await.unwrap())).await;
    sleep(SECOND).await;
    let began = Instant::now();
    rig.admission.hang_ups.notify_one();
    assert!(join_all(responses).await.iter().all(Result::is_err));
    assert!(began.elapsed() < SECOND / 10);
    assert!(rig.http2(65_535).await.get("/").await.unwrap().await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_dismissed_http1_connection_stays_open_until_a_response_has_announced_its_end() {
    let rig = Rig::new(PLENTY);
    let clients = join_all((0..CLIENT_GROUPS).map(|_| rig.send(""))).await;
    rig.admission.dismissals.notify_one();
    sleep(3 * SECOND).await;
    let mut closed = 0;
    for (mut client, _) in clients {
        client.write_all(NEXT.as_bytes()).await.unwrap();
        let head = read_head(&mut client).await;
        assert!(head.starts_with("HTTP/1.1 204"), "{head}");
        closed += usize::from(head.contains("connection: close"));
    }
    assert_eq!(closed, 1);
}

#[tokio::test(start_paused = true)]
async fn a_shutdown_ends_waits_answers_a_request_that_was_on_its_way_and_closes_the_rest() {
    let mut rig = Rig::new(PLENTY);
    let (mut waiting, _) = rig.send("GET /wait HTTP/1.1\r\n\r\n").await;
    let ((mut late, _), (mut silent, _)) = (rig.send("").await, rig.send("").await);
    let http2 = rig.http2(65_535).await;
    let (response, mut body) = http2.begin_upload("/late", None).await;
    sleep(MOMENT).await;
    let began = Instant::now();
    let clients = async move {
        assert_eq!(status(&mut waiting).await, "204");
        sleep(SECOND / 2).await;
        late.write_all(NEXT.as_bytes()).await.unwrap();
        assert!(read_head(&mut late).await.contains("connection: close"));
        sleep(2 * SECOND).await;
        assert_closed(&mut silent).await;
        body.send_data("slow".into(), true).unwrap();
        assert_eq!(collect(response.await.unwrap()).await.unwrap(), b"slow");
    };
    tokio::join!(rig.port.shut_down(), clients);
    assert!(began.elapsed() < 4 * SECOND, "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_connection_is_read_though_its_tenant_has_no_memory_for_requests() {
    let rig = Rig::new(SCARCE);
    let _requests = rig.admission.requests.charge(Tenant::DEFAULT, SCARCE.requests);
    let (settings, ping) = ("\0\0\0\x04\0\0\0\0\0", "\0\0\x08\x06\0\0\0\0\0anybody?");
    let (mut client, _) =
        rig.send(format!("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n{settings}{ping}")).await;
    timeout(MOMENT, read_through(&mut client, "anybody?")).await.unwrap();
}

/// The applications of a port share a queue, which a door that had left would wedge.
#[tokio::test(start_paused = true)]
async fn at_shutdown_a_door_without_connections_takes_turns_for_as_long_as_another_has_some() {
    let mut rig = Rig::new(PLENTY);
    let (_client, seen) = (rig.send("GET /two HTTP/1.1\r\n\r\n").await, rig.seen.clone());
    let wake_both = async {
        // This is between two regular looks at the sockets.
        sleep(5 * SECOND + 5 * MOMENT).await;
        seen.lock().turns = 0;
        seen.lock().wakers.iter().for_each(|it| it.wake_by_ref());
        sleep(MOMENT).await;
        assert_eq!(seen.lock().turns, 2);
    };
    tokio::join!(rig.port.shut_down(), wake_both);
}
