//! Clients that try to make a connection hold much memory, or work for nothing. None of them reads,
//! unless its test says so.

use bytes::Bytes;
use freshet_door::framing::{Limits, WireId};

use crate::rig::*;

/// Far more rounds than any flood is allowed.
const ROUNDS: u32 = 300_000;

#[derive(Debug, PartialEq)]
enum End {
    Failed,
    NoLongerRead,
    Never,
}

/// Sends each round's bytes, which get an odd number, and checks the memory after each.
fn flood(
    server: &mut Server,
    cap_bytes: usize,
    mut round: impl FnMut(u32) -> Vec<u8>,
    mut react: impl FnMut(&mut Server, &[Seen]),
) -> End {
    for number in 0..ROUNDS {
        let seen = server.receive(round(2 * number + 1));
        react(server, &seen);
        assert!(
            server.memory_bytes() <= cap_bytes,
            "{} bytes in round {number}",
            server.memory_bytes()
        );
        if seen.contains(&Seen::Failed) {
            return End::Failed;
        } else if !server.connection.wants_input() {
            return End::NoLongerRead;
        }
    }
    End::Never
}

fn answer_all(server: &mut Server, seen: &[Seen]) {
    for event in seen {
        if let Seen::Request(id, ..) = event {
            server.answer(*id, "");
        }
    }
}

fn http2() -> Server {
    Server::http2(Limits::default(), &[])
}

#[test]
fn frames_that_do_no_work_end_the_connection_whether_or_not_their_replies_are_read() {
    let rounds: [fn(u32) -> Vec<u8>; 10] = [
        |_| frame(PING, 0, 0, &[0; 8]),
        |_| settings(&[]),
        |_| frame(PRIORITY, 0, 1, &[0; 5]),
        |_| frame(0xf0, 0, 0, &[]),
        |_| window_update(0, 1),
        |_| frame(DATA, 0, 1, &[]),
        |id| [post(id + 2, END_STREAM, &[]), cancel(id + 2)].concat(),
        // These make the server reset the stream.
        |id| [post(id + 2, END_STREAM, &[]), window_update(id + 2, 0)].concat(),
        |id| [post(id + 2, END_STREAM, &[]), frame(DATA, 0, id + 2, b"x")].concat(),
        |id| post(id + 2, END_STREAM, &[("Upper", "case")]),
    ];
    for (number, round) in rounds.into_iter().enumerate() {
        for reads in [false, true] {
            let mut server = http2();
            server.receive(post(1, 0, &[]));
            let react = |server: &mut Server, seen: &[Seen]| {
                if reads && !seen.contains(&Seen::Failed) {
                    server.written();
                }
            };
            assert_eq!(flood(&mut server, 300 << 10, round, react), End::Failed, "flood {number}");
            assert_eq!(server.frames().last().unwrap().payload[4..8], [0, 0, 0, 11]);
            assert!(server.connection.is_finished());
        }
    }
}

#[test]
fn a_client_that_gets_some_answers_may_cancel_and_ping_for_ever() {
    let round = |id: u32| {
        let id = 4 * id;
        let cancelled =
            [1, 3, 5].map(|it| [post(id + it, END_STREAM, &[]), cancel(id + it)].concat());
        [cancelled.concat(), frame(PING, 0, 0, &[0; 8]), post(id + 7, END_STREAM, &[])].concat()
    };
    let react = |server: &mut Server, seen: &[Seen]| {
        answer_all(server, seen);
        server.written();
    };
    assert_eq!(flood(&mut http2(), 4 << 10, round, react), End::Never);
}

#[test]
fn a_head_without_an_end_ends_the_connection() {
    for payload in [&[][..], &[0x82], &[0x82; 1 << 14]] {
        let mut server = http2();
        server.receive(frame(HEADERS, 0, 1, POST));
        assert!(server.connection.is_inside_head());
        let round = |_| frame(CONTINUATION, 0, 1, payload);
        assert_eq!(flood(&mut server, 130 << 10, round, |_, _| {}), End::Failed);
    }
    let mut server = Server::new();
    server.receive("GET / HTTP/1.1\r\nx: ");
    assert!(server.connection.is_inside_head());
    assert_eq!(flood(&mut server, 130 << 10, |_| b"y".into(), |_, _| {}), End::Failed);
}

#[test]
fn a_head_that_unpacks_to_a_great_size_is_refused() {
    // A field of 4,000 bytes enters the table, and each byte 0xbe then stands for it.
    let entry = [&b"\x40\x01x\x7f\xa1\x1e"[..], &[b'y'; 4000]].concat();
    let bomb = |id, copies| {
        frame(HEADERS, END_HEADERS | END_STREAM, id, &[POST, &vec![0xbe; copies]].concat())
    };
    let mut server = http2();
    assert_eq!(server.receive(frame(HEADERS, END_HEADERS, 1, &[POST, &entry].concat())).len(), 1);
    assert_eq!(server.receive(bomb(3, 5)), []);
    assert_eq!(server.frames()[0].payload, b"\x08\x03431");
    assert_eq!(server.receive(bomb(5, 4)), [request(5, "POST /", Some(""))]);
    assert_eq!(server.receive(bomb(7, 16_000)), [Seen::Failed]);

    let mut server = http2();
    server.receive(frame(HEADERS, END_HEADERS, 1, &[POST, &entry].concat()));
    assert_eq!(flood(&mut server, 64 << 10, |id| bomb(id + 2, 30), |_, _| {}), End::Failed);
}

#[test]
fn a_client_that_reads_no_responses_is_no_longer_read() {
    let round = |id| post(id, END_STREAM, &[]);
    assert_eq!(flood(&mut http2(), 5 << 20, round, answer_all), End::NoLongerRead);
    let round = |_| b"GET / HTTP/1.1\r\n\r\n".into();
    assert_eq!(flood(&mut Server::new(), 300 << 10, round, answer_all), End::NoLongerRead);
}

#[test]
fn slow_uploads_hold_no_bytes_and_no_more_streams_than_the_limit() {
    let mut open = 0;
    let round = |id| [post(id, 0, &[]), frame(DATA, 0, id, b"x")].concat();
    let count = |_: &mut Server, seen: &[Seen]| open += seen.len() / 2;
    assert_eq!(flood(&mut http2(), 1 << 20, round, count), End::Failed);
    assert_eq!(open, 4096);
}

#[test]
fn responses_behind_a_closed_window_are_counted_and_leave_nothing_when_they_are_cancelled() {
    let mut server = http2();
    server.receive(post(1, END_STREAM, &[]));
    server.answer(1, [0; 65_535]);
    server.written();
    for id in (3..100_000).step_by(2) {
        server.receive(post(id, END_STREAM, &[]));
        server.answer(id, [0; 100]);
        server.written();
        assert_eq!(server.connection.queued_bytes(WireId(id)), 100);
        assert_eq!(server.connection.unsent_bytes(), 100);
        assert_eq!(server.receive(cancel(id)), [Seen::Reset(id)]);
        assert!(server.memory_bytes() < 2048);
    }
}

#[test]
fn settings_that_touch_every_stream_are_tolerated_far_less() {
    let mut server = http2();
    server.receive(Vec::from_iter((1..8192).step_by(2).flat_map(|id| post(id, END_STREAM, &[]))));
    let mut rounds = 0;
    let round = |bytes| settings(&[(INITIAL_WINDOW_SIZE, 65_535 + bytes)]);
    assert_eq!(flood(&mut server, 1 << 20, round, |_, _| rounds += 1), End::Failed);
    assert!(rounds < 50, "{rounds}");
}

#[test]
fn the_unread_end_of_a_large_response_does_not_keep_all_of_it_alive() {
    const BYTES: usize = 8 << 20;
    let mut wide = Server::http2(Limits::default(), &[(INITIAL_WINDOW_SIZE, 1 << 30)]);
    wide.receive([window_update(0, 1 << 30), post(1, END_STREAM, &[])].concat());
    let mut old = Server::new();
    old.receive("GET / HTTP/1.1\r\n\r\n");
    for mut server in [wide, old] {
        let body = Bytes::from(vec![7; BYTES]);
        server.begin(1, Some(BYTES as u64));
        server.connection.send(WireId(1), body.clone(), true);
        server.connection.write_to(&mut &mut vec![0; BYTES - 30_000][..]).unwrap();
        assert!(!server.connection.is_blocked(WireId(1)));
        assert!(body.is_unique());
        assert!(server.written().iter().filter(|&&byte| byte == 7).count() >= 30_000);
    }
}
