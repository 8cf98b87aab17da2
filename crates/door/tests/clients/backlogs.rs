//! Requests for which the application has no room.

use std::pin::pin;

use freshet_admission::ClientMemory;
use futures::future::join_all;
use h2::client::ResponseFuture;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy, duplex, split};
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
async fn a_request_that_is_cancelled_while_it_waits_is_dropped_or_dated_before_its_cancellation() {
    for (connections, has_doubt) in [(1 << 30, false), (1 << 18, true)] {
        let rig = Rig::new(ClientMemory { connections, ..PLENTY });
        let (client, mut responses) = (rig.http2(65_535).await, Vec::new());
        for number in 0..1000 {
            responses.push(queue(&client, number, 1000).await);
        }
        sleep(SECOND).await;
        let (mut numbers, cancelled_at) = (0.., rig.admission.host.now());
        responses.retain(|_| numbers.next().unwrap() % 10 != 0);
        sleep(3 * SECOND).await;
        assert_all_answered(&rig, responses).await;
        let seen = rig.seen.lock();
        let cancelled = Vec::from_iter(seen.dated_numbers.iter().filter(|it| it.0 % 10 == 0));
        assert!(cancelled.iter().all(|&&(_, date)| date < cancelled_at));
        assert_eq!(!cancelled.is_empty(), has_doubt);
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

#[tokio::test(start_paused = true)]
async fn a_storm_keeps_its_own_clients_backlog_short_and_refuses_no_patient_client() {
    let rig = Rig::with(PLENTY, None, 1);
    let (old, hasty) = (rig.http2(65_535).await, rig.http2(65_535).await);
    let mut patient = join_all((0..500).map(|number| queue(&old, number, 10))).await;
    let cancelled = join_all((1000..2000).map(|number| queue(&hasty, number, 10))).await;
    sleep(3 * SECOND).await;
    drop(cancelled);
    sleep(MOMENT).await;
    // Of the connections that begin in the storm, one says that it waits.
    let (unknown, promising) = (rig.http2(65_535).await, rig.http2(65_535).await);
    assert_eq!(promising.get("/patient").await.unwrap().await.unwrap().status(), 204);
    patient.extend(join_all((500..1000).map(|number| queue(&promising, number, 10))).await);

    let retries = join_all((2000..3000).map(|number| queue(&unknown, number, 10))).await;
    let refused = timeout(2 * SECOND, join_all(retries.into_iter().skip(1))).await.unwrap();
    assert!(refused.into_iter().all(|it| it.unwrap_err().is_go_away()));

    // Once there is room, the next retries do not wait for all of the patient clients' older requests.
    let next = rig.http2(65_535).await;
    patient.extend(join_all((3000..3100).map(|number| queue(&next, number, 10))).await);
    assert_all_answered(&rig, patient).await;
    let numbers = &rig.seen.lock().numbers;
    assert_eq!(numbers.last(), Some(&999));
    assert!(numbers.iter().filter(|&&it| it < 1000).copied().eq(0..1000));
}

#[tokio::test(start_paused = true)]
async fn a_small_nodes_backlog_leaves_room_for_the_connections_of_http1_clients() {
    let rig = Rig::new(ClientMemory { connections: 30 << 20, ..PLENTY });
    let mut idle = rig.post(1, 1).await;
    assert_eq!(status(&mut idle).await, "200");
    let (clients, mut responses) = (join_all((0..6).map(|_| rig.http2(65_535))).await, Vec::new());
    for number in 0..2000 {
        responses.push(queue(&clients[number % 6], number, 10_000).await);
    }
    sleep(2 * SECOND).await;
    let mut waiting = Vec::new();
    for _ in 0..1200 {
        let request = "POST /queued HTTP/1.1\r\ncontent-length: 1\r\n\r\nx";
        waiting.push(timeout(SECOND, rig.send(request)).await.expect("it is accepted"));
        sleep(MOMENT).await;
    }
    idle.write_all(b"GET / HTTP/1.1\r\n\r\n").await.expect("it has not been evicted");
    assert_eq!(status(&mut idle).await, "204");
}

#[tokio::test(start_paused = true)]
async fn what_has_waited_behind_a_full_socket_is_dated_no_later_than_it_was_sent() {
    let rig = Rig::new(ClientMemory { connections: 1 << 18, ..PLENTY });
    let ((mut from_door, mut to_door), (near, far)) =
        (split(rig.connect(48 << 10).await.0), duplex(4 << 20));
    let (mut from_client, mut to_client) = split(far);
    tokio::spawn(async move { copy(&mut from_door, &mut to_client).await });
    // The socket is refilled only after a round trip, so the door finds it empty in between.
    tokio::spawn(async move {
        let mut bytes = vec![0; 48 << 10];
        while let Ok(count @ 1..) = from_client.read(&mut bytes).await {
            to_door.write_all(&bytes[..count]).await.unwrap();
            sleep(MOMENT).await;
        }
    });
    let (sender, driver) = h2::client::handshake(near).await.unwrap();
    tokio::spawn(driver);
    sleep(5 * MOMENT).await;
    let client = Http2(sender);
    // The heads are large, since this client sends all of them before any body.
    let send = async |number: usize| {
        let (response, mut body) =
            client.begin_upload(&format!("/queued?{number:01000}"), None).await;
        body.send_data("x".into(), true).unwrap();
        response.await.unwrap().status()
    };
    let mut statuses = pin!(join_all((0..1000).map(send)));
    assert!(timeout(SECOND, &mut statuses).await.is_err());
    let sent_by = rig.admission.host.now();
    sleep(3 * SECOND).await;
    rig.seen.lock().room = usize::MAX;
    assert!(statuses.await.into_iter().all(|it| it == 200));
    assert!(rig.seen.lock().dates.iter().all(|&it| it <= sent_by));

    sleep(2 * SECOND).await;
    let later = rig.admission.host.now();
    assert_eq!(client.upload(1).await, 200);
    assert!(rig.seen.lock().dates.last() >= Some(&later), "the doubt ends");
}
