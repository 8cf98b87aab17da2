//! Requests for which the application has no room.

use freshet_admission::ClientMemory;
use futures::future::join_all;
use h2::client::ResponseFuture;
use tokio::io::AsyncWriteExt;
use tokio::time::{sleep, timeout};

use crate::rig::*;

/// Sends a whole request that needs room. Its body is its number, in so many digits.
async fn queue(client: &Http2, number: usize, digits: usize) -> ResponseFuture {
    let (response, mut body) = client.begin_upload("/queued", Some(digits)).await;
    body.send_data(format!("{number:0digits$}").into(), true).unwrap();
    response
}

/// Makes room for so many requests in each moment, until the future is dropped.
async fn make_room(rig: &Rig, requests: usize) -> ! {
    loop {
        rig.seen.lock().room = requests;
        sleep(MOMENT).await;
    }
}

async fn assert_all_answered(rig: &Rig, responses: Vec<ResponseFuture>) {
    tokio::select! {
        answers = join_all(responses) => assert!(answers.into_iter().all(|it| it.unwrap().status() == 200)),
        _ = timeout(1000 * SECOND, make_room(rig, 1)) => panic!("some have waited for ever"),
    }
}

#[tokio::test(start_paused = true)]
async fn requests_wait_for_minutes_and_leave_in_the_order_in_which_they_came_to_any_door() {
    let rig = Rig::new(PLENTY);
    let clients = join_all((0..3).map(|_| rig.http2(65_535))).await;
    let (mut responses, mut alone) = (Vec::new(), Vec::new());
    for number in 0..60 {
        // The connections, and so the two doors, get very unequal parts.
        match [0, 0, 0, 1, 0, 2, 3, 2, 2, 0, 0][number % 11] {
            3 => {
                let head = "POST /queued HTTP/1.1\r\ncontent-length: 2\r\n\r\n";
                alone.push(rig.send(format!("{head}{number:02}")).await.0);
            }
            client => responses.push(queue(&clients[client], number, 1 + number * 999).await),
        }
        sleep(SECOND / 4).await;
    }
    sleep(200 * SECOND).await;
    assert!(rig.seen.lock().numbers.is_empty());
    assert!(rig.seen.lock().was_kept_away, "their streams could expire");
    assert_all_answered(&rig, responses).await;
    for mut client in alone {
        assert_eq!(status(&mut client).await, "200");
    }
    assert_eq!(rig.seen.lock().numbers, Vec::from_iter(0..60));
}

#[tokio::test(start_paused = true)]
async fn a_client_that_is_known_to_be_quiet_passes_a_backlog_that_moves() {
    let rig = Rig::with(PLENTY, None, 1);
    let [busy, quiet, new] =
        [rig.http2(65_535).await, rig.http2(65_535).await, rig.http2(65_535).await];
    assert_eq!(quiet.upload(1).await, 200);
    let mut responses = Vec::new();
    for number in 0..100 {
        responses.push(queue(&busy, number, 2).await);
        sleep(MOMENT).await;
    }
    let _ = timeout(40 * MOMENT, make_room(&rig, 1)).await;
    responses.extend([queue(&new, 100, 3).await, queue(&quiet, 101, 3).await]);
    assert_all_answered(&rig, responses).await;
    let numbers = &rig.seen.lock().numbers;
    assert!(numbers[..50].contains(&101) && numbers.ends_with(&[100]), "{numbers:?}");
}

#[tokio::test(start_paused = true)]
async fn what_finds_no_memory_at_the_door_waits_in_its_socket() {
    let rig = Rig::new(ClientMemory { connections: 1 << 20, ..PLENTY });
    let (client, mut responses) = (rig.http2(65_535).await, Vec::new());
    for number in 0..3000 {
        responses.push(queue(&client, number, 1000).await);
    }
    sleep(SECOND).await;
    assert!(rig.admission.connections.memory().used() < 3 << 18);
    assert_all_answered(&rig, responses).await;
    assert_eq!(rig.seen.lock().numbers, Vec::from_iter(0..3000));
}

#[tokio::test(start_paused = true)]
async fn the_open_requests_of_a_connection_go_on_while_its_later_ones_wait() {
    let rig = Rig::new(PLENTY);
    let client = rig.http2(1000).await;
    let (uploaded, mut body) = client.begin_upload("/upload", Some(4)).await;
    let (download, cancelled) = (client.get("/large").await, client.get("/wait").await);
    let waiting = vec![queue(&client, 0, 1).await, queue(&client, 1, 1).await];
    sleep(MOMENT).await;
    body.send_data("late".into(), true).unwrap();
    drop(cancelled);
    let open_ones = async {
        assert_eq!(uploaded.await.unwrap().status(), 200);
        // This takes a thousand window updates.
        let downloaded = collect(download.unwrap().await.unwrap()).await.unwrap();
        assert_eq!(downloaded.len(), 10 * BUDGET_BYTES);
    };
    timeout(5 * SECOND, open_ones).await.unwrap();
    assert!(rig.seen.lock().notices.contains(&freshet_door::Notice::Gone));
    assert!(rig.seen.lock().numbers.is_empty());
    assert_all_answered(&rig, waiting).await;
}

#[tokio::test(start_paused = true)]
async fn a_request_that_is_cancelled_while_it_waits_is_dropped_or_known_to_be_in_doubt() {
    for (connections, has_doubt) in [(1 << 30, false), (1 << 18, true)] {
        let rig = Rig::new(ClientMemory { connections, ..PLENTY });
        let (client, mut responses) = (rig.http2(65_535).await, Vec::new());
        for number in 0..1000 {
            responses.push(queue(&client, number, 1000).await);
        }
        sleep(SECOND).await;
        let mut numbers = 0..;
        responses.retain(|_| numbers.next().unwrap() % 10 != 0);
        sleep(3 * SECOND).await;
        assert_all_answered(&rig, responses).await;
        let seen = rig.seen.lock();
        let mut cancelled = seen.numbers.iter().filter(|&number| number % 10 == 0);
        assert!(cancelled.all(|number| seen.doubtful.contains(number)));
        assert_eq!(!seen.doubtful.is_empty(), has_doubt);
    }
}

#[tokio::test(start_paused = true)]
async fn a_waiting_connections_pings_are_answered_and_an_endless_head_ends_it() {
    let rig = Rig::new(PLENTY);
    let post = |stream| format!("\0\0\x0b\x01\x05\0\0\0{stream}\x44\x07/queued").into_bytes();
    let mut start = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0".to_vec();
    for stream in ['\x01', '\x03'] {
        start.extend(post(stream).into_iter().chain([0x83, 0x86]));
    }
    let (mut client, served) = rig.send(start).await;
    sleep(MOMENT).await;
    client.write_all(b"\0\0\x08\x06\0\0\0\0\0anybody?").await.unwrap();
    timeout(MOMENT, read_through(&mut client, "anybody?")).await.unwrap();
    assert!(rig.seen.lock().numbers.is_empty());
    client.write_all(b"\0\0\0\x01\0\0\0\0\x05").await.unwrap();
    client.write_all(&b"\0\0\0\x09\0\0\0\0\x05".repeat(100)).await.unwrap();
    timeout(2 * SECOND, served).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn cancellations_that_are_still_undecoded_show_a_storm() {
    let rig = Rig::with(PLENTY, None, 1);
    let client = rig.http2(65_535).await;
    let mut responses = join_all((0..1000).map(|number| queue(&client, number, 10))).await;
    sleep(3 * SECOND).await;
    responses.truncate(2);
    sleep(SECOND).await;
    let refusal = timeout(MOMENT, responses.pop().unwrap()).await.unwrap().unwrap_err();
    assert!(refusal.is_go_away(), "{refusal}");
    assert_all_answered(&rig, responses).await;
    assert_eq!(rig.seen.lock().numbers, [0]);
}
