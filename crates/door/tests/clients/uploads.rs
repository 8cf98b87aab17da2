//! Request bodies, and their memory.

use freshet_admission::{ClientMemory, Tenant};
use futures::future::join_all;
use http::StatusCode;
use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, sleep};

use crate::rig::*;

#[tokio::test(start_paused = true)]
async fn an_unfinished_body_times_out() {
    let rig = Rig::new(SCARCE);
    for (declared_bytes, sent_bytes) in [(500_000, BUDGET_BYTES), (100, 0)] {
        let began = Instant::now();
        assert_eq!(status(&mut rig.post(declared_bytes, sent_bytes).await).await, "408");
        assert_eq!(began.elapsed().as_secs(), 30);
        assert_eq!(rig.admission.uploads.memory().used(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_wait_for_memory_does_not_count_against_a_body() {
    let rig = Rig::new(SCARCE);
    let busy = rig.admission.uploads.charge(Tenant::DEFAULT, BUDGET_BYTES);
    let mut client = rig.post(50_000, 2000).await;
    sleep(7 * SECOND).await;
    drop(busy);
    sleep(29 * SECOND).await;
    client.write_all(&[0; 48_000]).await.unwrap();
    assert_eq!(status(&mut client).await, "200");
}

#[tokio::test(start_paused = true)]
async fn an_unfinished_body_holds_up_only_large_ones_and_only_until_it_is_evicted() {
    let (rig, began) = (Rig::new(SCARCE), Instant::now());
    let mut hoarder = rig.post(500_000, BUDGET_BYTES).await;
    assert_eq!(status(&mut rig.post(100, 100).await).await, "200");
    assert!(began.elapsed().is_zero());
    assert_eq!(status(&mut rig.post(50_000, 50_000).await).await, "200");
    assert!(began.elapsed() < 2 * SECOND);
    assert_eq!(status(&mut hoarder).await, "429");
}

#[tokio::test(start_paused = true)]
async fn more_large_bodies_than_fit_at_once_are_served_one_after_another() {
    let rig = Rig::new(SCARCE);
    let upload = async |_| status(&mut rig.post(90_000, 90_000).await).await;
    assert_eq!(join_all((0..9).map(upload)).await, ["200"; 9]);
}

#[tokio::test(start_paused = true)]
async fn a_whole_body_waits_for_room_among_the_requests_and_is_refused_if_none_comes() {
    let rig = Rig::new(SCARCE);
    for (full_for, expected) in [(5 * SECOND, "200"), (9 * SECOND, "429")] {
        let busy = rig.admission.requests.charge(Tenant::DEFAULT, SCARCE.requests);
        let mut client = rig.post(2000, 2000).await;
        sleep(SECOND).await;
        assert!(rig.admission.uploads.memory().used() >= 2000);
        sleep(full_for - SECOND).await;
        drop(busy);
        assert_eq!(status(&mut client).await, expected);
    }
}

/// One body fills the pool, and before each of its pieces come the heads and first bytes of other uploads.
#[tokio::test(start_paused = true)]
async fn uploads_that_find_no_memory_do_not_keep_those_that_hold_it_from_arriving() {
    let rig = Rig::new(ClientMemory { uploads: BUDGET_BYTES, ..PLENTY });
    let client = rig.http2(65_535).await;
    let ((response, mut body), began) =
        (client.begin_upload("/upload", Some(800_000)).await, Instant::now());
    let mut others = Vec::new();
    for piece in 1..=40 {
        body.send_data(vec![0; 20_000].into(), piece == 40).unwrap();
        sleep(SECOND / 100).await;
        for _ in 0..16 {
            let (response, mut body) = client.begin_upload("/upload", Some(40_000)).await;
            body.send_data(vec![0; 10].into(), false).unwrap();
            others.push((response, body));
        }
    }
    assert_eq!(response.await.unwrap().status(), StatusCode::OK);
    assert!(began.elapsed() < 2 * SECOND, "it took {:?}", began.elapsed());
}

/// Each round of the runtime's tasks takes 200 ms, as it does when hundreds of replays begin in each.
#[tokio::test(start_paused = true)]
async fn large_bodies_arrive_in_time_while_other_work_makes_every_round_long() {
    let rig = Rig::new(PLENTY);
    let client = rig.http2(65_535).await;
    let uploads = async move { join_all((0..30).map(|_| client.upload(400_000))).await };
    let (uploads, began) = (tokio::spawn(uploads), Instant::now());
    while !uploads.is_finished() {
        tokio::time::advance(SECOND / 5).await;
    }
    assert_eq!(uploads.await.unwrap(), [StatusCode::OK; 30]);
    assert!(began.elapsed() < 10 * SECOND, "they took {:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_body_that_is_asked_for_late_waits_in_its_client_and_arrives_whole() {
    let rig = Rig::new(PLENTY);
    let client = rig.http2(1 << 20).await;
    for (size, is_declared) in
        [(10, true), (900_000, true), (900_000, false), (LIMIT_BYTES + 1, false)]
    {
        let bytes = Vec::from_iter((0..size).map(|it| (it % 251) as u8));
        let (response, mut body) = client.begin_upload("/late", is_declared.then_some(size)).await;
        body.send_data(bytes.clone().into(), true).unwrap();
        sleep(SECOND / 2).await;
        let held_bytes = rig.admission.uploads.memory().used();
        assert!(held_bytes <= 512 << 10 && (held_bytes > 0) == (size > 10), "{held_bytes}");
        let response = response.await.unwrap();
        match size <= LIMIT_BYTES {
            true => assert!(collect(response).await.unwrap() == bytes),
            false => assert_eq!(response.status(), StatusCode::PAYLOAD_TOO_LARGE),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_that_waits_for_100_continue_gets_it_only_once_there_is_memory() {
    let (rig, began) = (Rig::new(SCARCE), Instant::now());
    let busy = rig.admission.uploads.charge(Tenant::DEFAULT, BUDGET_BYTES);
    tokio::spawn(async { drop((sleep(SECOND).await, busy)) });
    let (mut client, _) = rig
        .send("POST /upload HTTP/1.1\r\ncontent-length: 5000\r\nexpect: 100-continue\r\n\r\n")
        .await;
    assert_eq!(status(&mut client).await, "100");
    assert!(began.elapsed() >= SECOND);
    client.write_all(&[0; 5000]).await.unwrap();
    assert_eq!(status(&mut client).await, "200");
}

#[tokio::test(start_paused = true)]
async fn the_body_of_a_request_is_never_taken_for_the_next_request() {
    let (rig, smuggled) = (Rig::new(PLENTY), "GET /two HTTP/1.1\r\n\r\n");
    let (mut client, _) =
        rig.send(format!("GET /next HTTP/1.1\r\ncontent-length: {}\r\n\r\n", smuggled.len())).await;
    assert_eq!(status(&mut client).await, "204");
    client.write_all(format!("{smuggled}GET /next HTTP/1.1\r\n\r\n").as_bytes()).await.unwrap();
    assert_eq!(status(&mut client).await, "204");
}
