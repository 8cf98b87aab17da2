//! What a port does with the requests that have come while its process was paused.
//!
//! These tests have real sockets, since only those report a hang-up. Blocking the runtime's one thread is the pause.

use std::io::{Read, Write};
use std::net::TcpStream;

use freshet_admission::LATE_AFTER;
use tokio::net::TcpListener;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::rig::*;

fn upload(client: &mut TcpStream, number: u8) {
    let request = format!("POST /upload HTTP/1.1\r\ncontent-length: 1\r\n\r\n{number}");
    client.write_all(request.as_bytes()).unwrap();
}

async fn answered(mut client: TcpStream) -> TcpStream {
    let read = spawn_blocking(move || client.read(&mut [0; 1000]).map(|_| client));
    timeout(60 * SECOND, read).await.unwrap().unwrap().unwrap()
}

#[tokio::test]
async fn after_a_pause_a_request_is_dated_before_it_or_dropped_if_its_client_has_hung_up() {
    let Rig { port, admission, seen } = Rig::with(PLENTY, None, 1);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(port.serve(listener, CancellationToken::new()));
    let connect = || TcpStream::connect(address).unwrap();
    let mut open = Vec::new();
    for mut client in [connect(), connect()] {
        upload(&mut client, 0);
        open.push(answered(client).await);
    }
    sleep(MOMENT).await;

    // Of the open connections and of the new ones, the first hangs up.
    let mut waiting = Vec::new();
    for (mut client, number) in open.into_iter().chain([connect(), connect()]).zip(1..) {
        upload(&mut client, number);
        waiting.extend((number % 2 == 0).then_some(client));
    }
    let sent_by = admission.host.now();
    std::thread::sleep(2 * LATE_AFTER);
    let woken_at = admission.host.now();
    for client in waiting {
        let mut client = answered(client).await;
        upload(&mut client, 5);
        answered(client).await;
    }
    let mut dated = seen.lock().dated_numbers.split_off(2);
    dated.sort();
    assert_eq!(Vec::from_iter(dated.iter().map(|it| it.0)), [2, 4, 5, 5]);
    assert!(dated[..2].iter().all(|&(_, date)| date <= sent_by), "{dated:?}");
    assert!(dated[2..].iter().all(|&(_, date)| date >= woken_at), "the doubt ends");
}

/// The door cannot tell such a pause from its own sleep. A crowded machine may make one long, which it then does see.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_request_is_dated_before_a_pause_that_is_too_short_to_show() {
    let Rig { port, admission, seen } = Rig::with(PLENTY, None, 1);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    tokio::spawn(port.serve(listener, CancellationToken::new()));
    let pause = LATE_AFTER / 5;
    // The kernel begins to note times a moment after it has been asked to, so there are several tries.
    for _ in 0..100 {
        let sent_from = admission.host.now();
        upload(&mut client, 0);
        let sent_by = admission.host.now();
        std::thread::sleep(pause);
        client = answered(client).await;
        let received = seen.lock().receipts.pop().unwrap();
        assert!(received + pause / 2 >= sent_from, "it is dated before it was sent");
        // A new owner goes by the earliest arrival alone.
        assert!(seen.lock().dates.pop() <= Some(received));
        if received <= sent_by + pause / 2 {
            return;
        }
    }
    panic!("each request was dated after its pause");
}

/// The kernel gives only the time of a read's last bytes. The pauses are real, so a crowded machine gets several tries.
#[tokio::test]
#[should_panic(expected = "bug 807")]
async fn a_request_is_dated_by_its_head_though_its_body_comes_in_the_same_short_pause() {
    let Rig { port, admission, seen } = Rig::with(PLENTY, None, 1);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    client.set_nodelay(true).unwrap();
    tokio::spawn(port.serve(listener, CancellationToken::new()));
    let pause = LATE_AFTER / 5;
    for _ in 0..100 {
        client.write_all(b"POST /upload HTTP/1.1\r\ncontent-length: 1\r\n\r\n").unwrap();
        let sent_by = admission.host.now();
        std::thread::sleep(pause);
        client.write_all(b"0").unwrap();
        client = answered(client).await;
        assert!(
            seen.lock().dates.pop() <= Some(sent_by + pause / 2),
            "bug 807: it is dated by its body"
        );
    }
}
