//! The framing's own time for an append and its acknowledgement, in memory. The requests' bytes are `h2`'s.

use std::hint::black_box;
use std::time::{Instant, SystemTime};

use bytes::Bytes;
use freshet_door::framing::{Connection, Date, Event, Limits, Name, ResponseHead, Workspace};
use http::{HeaderValue, Request, StatusCode};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const REQUESTS: usize = 500;
const BODY: &[u8] = &[b'x'; 100];

fn token() -> String {
    let letters = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
    let token = (0..300u64).map(|it| {
        char::from(
            letters[(it
                .wrapping_mul(0x9e37_79b9_7f4a_7c15)
                .rotate_left(23)
                .wrapping_mul(0x9e37_79b9_7f4a_7c15)
                >> 58) as usize],
        )
    });
    format!("Bearer {}", String::from_iter(token))
}

fn request(number: usize, hides_token: bool) -> Request<()> {
    let mut token = HeaderValue::from_str(&token()).unwrap();
    token.set_sensitive(hides_token);
    Request::post(format!("https://streams.example.com/v1/stream/chats/{:x}", number * 7_919_777))
        .header("authorization", token)
        .header("content-type", "application/json")
        .header("content-length", BODY.len())
        .header("user-agent", "node")
        .header("producer-id", "writer-17")
        .header("producer-epoch", 0)
        .header("producer-seq", number)
        .body(())
        .unwrap()
}

/// What the client sends for each request. The first piece is the preface.
async fn http2_pieces(hides_token: bool) -> Vec<Vec<u8>> {
    let (client, mut server) = tokio::io::duplex(1 << 20);
    let (mut sender, connection) = h2::client::handshake(client).await.unwrap();
    tokio::spawn(connection);
    server.write_all(b"\0\0\0\x04\0\0\0\0\0").await.unwrap();
    let (mut pieces, mut responses) = (Vec::new(), Vec::new());
    for number in 0..=REQUESTS {
        if number > 0 {
            let (response, mut upload) =
                sender.send_request(request(number, hides_token), false).unwrap();
            upload.send_data(Bytes::from_static(BODY), true).unwrap();
            responses.push(response);
        }
        tokio::task::yield_now().await;
        let mut piece = Vec::with_capacity(4096);
        server.read_buf(&mut piece).await.unwrap();
        pieces.push(piece);
    }
    pieces
}

fn http1_pieces() -> Vec<Vec<u8>> {
    let piece = |number| {
        let request = request(number, false);
        let headers = request
            .headers()
            .iter()
            .map(|(name, it)| format!("{name}: {}\r\n", it.to_str().unwrap()));
        let head = format!(
            "POST {} HTTP/1.1\r\nhost: streams.example.com\r\n{}\r\n",
            request.uri().path(),
            String::from_iter(headers)
        );
        [head.as_bytes(), BODY].concat()
    };
    (1..=REQUESTS).map(piece).collect()
}

/// Nanoseconds for a request: the least of several rounds.
fn measure(pieces: &[Vec<u8>], connections: usize) -> u128 {
    let (mut workspace, date, mut written) =
        (Workspace::default(), Date::from(SystemTime::now()), Vec::new());
    let round = |_| {
        let mut all =
            Vec::from_iter((0..connections).map(|_| Connection::new(Limits::default(), None)));
        let (start, mut ids, mut answered) = (Instant::now(), Vec::new(), 0);
        for piece in pieces {
            for connection in &mut all {
                let mut input = connection.receive(&mut workspace, piece);
                while let Some(event) = connection.next_event(&mut input) {
                    let Event::Request { id, head, body: Some(BODY) } = event else {
                        panic!("{event:?}")
                    };
                    assert!(black_box(head.get(Name::ProducerSeq)).is_some());
                    ids.push(id);
                }
                for id in ids.drain(..) {
                    let mut head = ResponseHead::new(StatusCode::OK);
                    head.constant(Name::XContentTypeOptions, "nosniff")
                        .constant(Name::CacheControl, "no-store");
                    head.text(Name::StreamNextOffset, "0000000000000001_0000000000004711");
                    head.number(Name::ProducerEpoch, 0).number(Name::ProducerSeq, id.0.into());
                    connection.respond(id, &head, Some(0), &date);
                    answered += 1;
                }
                written.clear();
                connection.write_to(&mut written).unwrap();
            }
        }
        assert_eq!(answered, REQUESTS * connections);
        start.elapsed().as_nanos() / answered as u128
    };
    (0..(2000 / connections).clamp(3, 200)).map(round).min().unwrap()
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let (indexed, hidden) = (http2_pieces(false).await, http2_pieces(true).await);
    let deep = Vec::from_iter(indexed.chunks(50).map(<[_]>::concat));
    println!("HTTP/2, 50 requests in a read: {} ns", measure(&deep, 1));
    println!("HTTP/2, one in a read: {} ns", measure(&indexed, 1));
    println!("HTTP/2, one in a read, on 2,000 connections: {} ns", measure(&indexed, 2000));
    println!("HTTP/2, one in a read, with its token in full: {} ns", measure(&hidden, 1));
    println!("HTTP/1.1: {} ns", measure(&http1_pieces(), 1));
}
