//! HTTP/2 connections that several clients share, or whose link is slow.

use std::time::Duration;

use freshet_admission::Tenant;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, copy, duplex, split};
use tokio::time::{Instant, sleep};

use crate::rig::*;

/// How long a request takes that comes behind an upload for which there is no memory.
async fn time_behind_waiting_upload(has_open_request: bool) -> Duration {
    let rig = Rig::new(SCARCE);
    let _busy = rig.admission.uploads.charge(Tenant::DEFAULT, BUDGET_BYTES);
    let client = rig.http2(65_535).await;
    let _open = match has_open_request {
        true => Some(client.get("/wait").await.unwrap()),
        false => None,
    };
    let (_response, mut body) = client.begin_upload("/upload", Some(500_000)).await;
    body.send_data(vec![0; 20_000].into(), false).unwrap();
    sleep(MOMENT).await;
    let began = Instant::now();
    assert_eq!(client.get("/next").await.unwrap().await.unwrap().status(), 204);
    began.elapsed()
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "bug 681")]
async fn an_upload_that_waits_for_memory_holds_up_no_later_request_of_its_connection() {
    assert!(time_behind_waiting_upload(true).await < 2 * SECOND);
    let time = time_behind_waiting_upload(false).await;
    assert!(time < 2 * SECOND, "bug 681: it took {time:?}");
}

/// Delivers 100 kB a second from the `port`. As in TCP, bytes that reach a closed socket reset the connection, and what
/// that socket has yet to deliver is lost.
async fn carry_slowly(port: DuplexStream, client: DuplexStream) {
    let ((mut from_port, mut to_port), (mut from_client, mut to_client)) =
        (split(port), split(client));
    let deliver = async {
        let mut piece = [0; 10_000];
        while let Ok(bytes @ 1..) = from_port.read(&mut piece).await
            && to_client.write_all(&piece[..bytes]).await.is_ok()
        {
            sleep(bytes as u32 * SECOND / 100_000).await;
        }
    };
    tokio::select! {
        () = deliver => {}
        _ = copy(&mut from_client, &mut to_port) => {}
    }
}

/// Whether a response arrives whole that fits into its socket at once, and then takes ten seconds to deliver.
async fn slow_response_arrives(shuts_down: bool) -> bool {
    let mut rig = Rig::new(PLENTY);
    let (near, far) = duplex(1 << 16);
    tokio::spawn(carry_slowly(rig.connect(4 << 20).await.0, far));
    let mut builder = h2::client::Builder::new();
    builder.initial_window_size(1 << 20).initial_connection_window_size(1 << 20);
    let (sender, driver) = builder.handshake(near).await.unwrap();
    tokio::spawn(driver);
    let client = Http2(sender);
    let response = client.get("/large").await.unwrap().await.unwrap();
    let stop = async {
        if shuts_down {
            rig.port.shut_down().await;
        }
    };
    let (body, ()) = tokio::join!(collect(response), stop);
    body.is_ok_and(|body| body.len() == 10 * BUDGET_BYTES)
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "bug 685")]
async fn a_shutdown_lets_a_slow_http2_reader_finish_its_response() {
    assert!(slow_response_arrives(false).await);
    assert!(slow_response_arrives(true).await, "bug 685");
}
