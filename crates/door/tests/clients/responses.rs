//! Responses, to clients that read them and to clients that do not.

use freshet_admission::{ClientMemory, Tenant};
use freshet_door::{Notice, priority};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, sleep, timeout};

use crate::rig::*;

const TWO_PIECES: &str = "10\r\n0123456789abcdef\r\n4\r\nlast\r\n0\r\n\r\n";

#[tokio::test(start_paused = true)]
async fn an_http1_client_that_never_reads_loses_its_response() {
    let rig = Rig::new(SCARCE);
    let (mut client, served) = rig.send("GET /large HTTP/1.1\r\n\r\n").await;
    assert_eq!(status(&mut client).await, "200");
    assert!(rig.admission.responses.memory().used() > BUDGET_BYTES);
    timeout(136 * SECOND, served).await.unwrap().unwrap();
    assert_eq!(rig.admission.responses.memory().used(), 0);
}

#[tokio::test(start_paused = true)]
async fn an_unread_http2_response_is_reset_for_the_next_and_its_connection_is_spared() {
    for stays_busy in [false, true] {
        let rig = Rig::new(SCARCE);
        let (client, began) = (rig.http2(1024).await, Instant::now());
        let unread = client.get("/large").await.unwrap().await.unwrap();
        assert!(rig.admission.responses.memory().used() > BUDGET_BYTES);
        let busy = client.clone();
        tokio::spawn(async move {
            while stays_busy && busy.get("/").await.unwrap().await.is_ok() {
                sleep(SECOND / 10).await;
            }
        });
        let next = client.get("/large").await.unwrap().await.unwrap();
        assert!(began.elapsed() < 2 * SECOND);
        assert_eq!(collect(next).await.unwrap().len(), 10 * BUDGET_BYTES);
        assert!(collect(unread).await.is_err());
        sleep(MOMENT).await;
        assert_eq!(rig.admission.responses.memory().used(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_reader_that_makes_progress_is_not_evicted() {
    let rig = Rig::new(SCARCE);
    let (mut client, _) = rig.send("GET /large HTTP/1.1\r\n\r\n").await;
    read_head(&mut client).await;
    let admission = rig.admission.clone();
    tokio::spawn(async move {
        admission.responses.take(Tenant::DEFAULT, 1, priority::READ_AHEAD).await
    });
    for _ in 0..20 {
        client.read_exact(&mut [0; BUDGET_BYTES / 2]).await.unwrap();
        sleep(SECOND / 4).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_live_reader_that_stalls_holds_one_piece_and_stays_until_that_is_wanted() {
    let rig = Rig::new(ClientMemory { responses: BUDGET_BYTES, ..PLENTY });
    let (mut client, served) = rig.send("GET /flood HTTP/1.1\r\n\r\n").await;
    read_through(&mut client, "186a0\r\n").await;
    sleep(10_000 * SECOND).await;
    assert_eq!(rig.admission.responses.memory().used() / BUDGET_BYTES, 1);
    assert!(!served.is_finished());
    rig.admission.responses.take(Tenant::DEFAULT, 1, priority::READ_AHEAD).await.unwrap();
    timeout(2 * SECOND, served).await.unwrap().unwrap();
    assert_eq!(rig.admission.responses.memory().used(), 0);
}

#[tokio::test(start_paused = true)]
async fn the_application_hears_when_there_is_room_again_and_when_its_client_has_gone() {
    let rig = Rig::new(PLENTY);
    let mut body = rig.http2(1500).await.get("/pushed").await.unwrap().await.unwrap().into_body();
    sleep(SECOND).await;
    assert_eq!(rig.seen.lock().notices, []);
    body.data().await.unwrap().unwrap();
    body.flow_control().release_capacity(1000).unwrap();
    sleep(SECOND).await;
    assert_eq!(rig.seen.lock().notices, [Notice::Room]);
    drop(body);
    sleep(SECOND).await;
    assert_eq!(rig.seen.lock().notices, [Notice::Room, Notice::Gone]);
    assert_eq!(rig.admission.responses.memory().used(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_deadline_comes_on_time_and_not_for_the_request_that_has_taken_a_cancelled_ones_place() {
    let rig = Rig::new(PLENTY);
    let client = rig.http2(65_535).await;
    let cancelled = client.get("/wait").await.unwrap();
    sleep(5 * SECOND).await;
    drop(cancelled);
    sleep(SECOND).await;
    let began = Instant::now();
    assert_eq!(client.get("/wait").await.unwrap().await.unwrap().status(), 204);
    assert!((10 * SECOND..10 * SECOND + MOMENT).contains(&began.elapsed()));
    assert_eq!(rig.seen.lock().notices, [Notice::Gone, Notice::Deadline]);
}

#[tokio::test(start_paused = true)]
async fn the_next_request_is_answered_whenever_it_is_sent() {
    let (rig, requests) =
        (Rig::new(PLENTY), b"GET /two HTTP/1.1\r\n\r\nGET /next HTTP/1.1\r\n\r\n");
    for with_first in [21, 22, 30, requests.len()] {
        for during_response in [with_first, with_first.max(35), requests.len()] {
            let (mut client, _) = rig.connect(64).await;
            client.write_all(&requests[..with_first]).await.unwrap();
            let head = read_head(&mut client).await;
            assert!(head.starts_with("HTTP/1.1 200") && head.contains("chunked"), "{head}");
            client.write_all(&requests[with_first..during_response]).await.unwrap();
            assert_eq!(read_head(&mut client).await, TWO_PIECES);
            client.write_all(&requests[during_response..]).await.unwrap();
            assert_eq!(status(&mut client).await, "204");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_that_asks_for_it_has_its_connection_closed() {
    let rig = Rig::new(PLENTY);
    for (request, body) in [
        ("GET /two HTTP/1.1\r\nconnection: te, Close\r\n\r\n", TWO_PIECES),
        ("GET /two HTTP/1.0\r\n\r\n", "0123456789abcdeflast"),
    ] {
        let (mut client, _) = rig.send(request).await;
        read_head(&mut client).await;
        assert_eq!(read_through(&mut client, body).await, body);
        assert_closed(&mut client).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_that_hangs_up_is_noticed_without_another_piece() {
    let rig = Rig::new(PLENTY);
    let (mut client, served) = rig.send("GET /two HTTP/1.1\r\n\r\n").await;
    read_through(&mut client, "abcdef\r\n").await;
    drop(client);
    timeout(MOMENT, served).await.unwrap().unwrap();
    assert_eq!(rig.admission.connections.memory().used(), 0);
}

#[tokio::test(start_paused = true)]
async fn what_is_kept_for_a_client_outlasts_its_response_until_it_closes() {
    let rig = Rig::new(PLENTY);
    let (mut client, _) = rig.send("GET /kept HTTP/1.1\r\n\r\n").await;
    sleep(10_000 * SECOND).await;
    read_through(&mut client, "last\r\n0\r\n\r\n").await;
    assert_closed(&mut client).await;
    assert_eq!(rig.admission.requests.memory().used(), 1);
    drop(client);
    sleep(MOMENT).await;
    assert_eq!(rig.admission.requests.memory().used(), 0);
}

#[tokio::test(start_paused = true)]
async fn an_eviction_that_takes_long_to_free_its_memory_spares_the_connection() {
    let rig = Rig::new(SCARCE);
    let client = rig.http2(1024).await;
    let held = client.get("/held").await.unwrap();
    sleep(MOMENT).await;
    let other = Tenant::from_hash(1);
    rig.admission.responses.take(other, 1, priority::READ_AHEAD).await.unwrap();
    assert!(held.await.is_err());
    assert_eq!(client.get("/").await.unwrap().await.unwrap().status(), 204);
}
