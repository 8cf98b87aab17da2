//! What the caller relies on over HTTP/2, frame by frame. The outside suite checks the protocol's errors.

use freshet_door::framing::{Limits, ResetReason, WireId};

use crate::rig::*;

const SMALL_WINDOW: Limits = Limits { open_requests: 4, body_window_bytes: 1 << 16 };

fn data_bytes(frames: &[Frame], stream: u32) -> usize {
    let data = frames.iter().filter(|it| it.kind == DATA && it.stream == stream);
    data.map(|it| it.payload.len()).sum()
}

#[test]
fn a_body_that_follows_its_head_comes_with_it() {
    let mut server = Server::http2(Limits::default(), &[]);
    let sent = [
        post(1, 0, &[]),
        frame(DATA, END_STREAM, 1, b"one"),
        post(3, 0, &[]),
        frame(DATA, 0, 3, b"two"),
        frame(DATA, END_STREAM, 3, b""),
        post(5, END_STREAM, &[]),
    ];
    let wanted =
        [(1, "one"), (3, "two"), (5, "")].map(|(id, body)| request(id, "POST /", Some(body)));
    assert_eq!(server.receive(sent.concat()), wanted);
}

#[test]
fn a_request_is_the_same_however_its_bytes_are_cut() {
    let sent = [
        PREFACE.into(),
        settings(&[]),
        frame(HEADERS, PADDED, 1, &[2, POST[0], 0, 0]),
        frame(CONTINUATION, END_HEADERS, 1, &POST[1..]),
        frame(DATA, PADDED, 1, b"\x03abc\0\0\0"),
        frame(0xf0, 0, 1, b"ignored"),
        frame(DATA, 0, 1, b"def"),
        frame(HEADERS, END_HEADERS | END_STREAM, 1, b"\0\x01x\x01y"),
    ]
    .concat();
    for piece_bytes in 1..=sent.len() {
        let mut server = Server::new();
        let seen = Vec::from_iter(sent.chunks(piece_bytes).flat_map(|piece| server.receive(piece)));
        let [first, pieces @ .., last] = &seen[..] else { panic!("{seen:?}") };
        assert_eq!([first, last], [&request(1, "POST /", None), &Seen::Body(1, vec![], true)]);
        let body = pieces.iter().flat_map(|it| match it {
            Seen::Body(1, bytes, false) => bytes.clone(),
            other => panic!("{other:?}"),
        });
        assert_eq!(Vec::from_iter(body), b"abcdef");
    }
}

#[test]
fn a_body_that_differs_from_its_declared_length_never_ends() {
    let trailers = frame(HEADERS, END_HEADERS | END_STREAM, 1, b"");
    for rest in [frame(DATA, END_STREAM, 1, b"a"), frame(DATA, END_STREAM, 1, b"abc"), trailers] {
        let mut server = Server::http2(Limits::default(), &[]);
        let seen = server.receive([post(1, 0, &[("content-length", "2")]), rest].concat());
        assert_eq!(seen, [request(1, "POST /", None), Seen::Reset(1)]);
    }
}

#[test]
fn only_credit_widens_a_bodys_window() {
    let mut server = Server::http2(SMALL_WINDOW, &[]);
    let window = frame(DATA, 0, 1, &[0; 1 << 14]).repeat(4);
    assert_eq!(server.receive([post(1, 0, &[]), window.clone()].concat()).len(), 5);
    assert_eq!(server.frames(), []);
    server.connection.credit(WireId(1), 1 << 16);
    assert_eq!(server.frames(), [Frame::of_number(WINDOW_UPDATE, 1, 1 << 16)]);
    assert_eq!(server.receive(window).len(), 4);
    assert_eq!(server.receive(frame(DATA, 0, 1, b"x")), [Seen::Reset(1)]);
    assert_eq!(server.frames(), [Frame::of_number(RST_STREAM, 1, 3)]);
}

#[test]
fn the_rest_of_an_answered_request_is_discarded_and_its_stream_is_then_free() {
    let mut server = Server::http2(SMALL_WINDOW, &[]);
    for id in (1..100).step_by(2) {
        assert_eq!(server.receive(post(id, 0, &[])).len(), 1);
        server.answer(id, "early");
        let rest = [frame(DATA, 0, id, &[0; 1 << 14]).repeat(10), frame(DATA, END_STREAM, id, b"")];
        assert_eq!(server.receive(rest.concat()), []);
        assert!(server.frames().iter().all(|it| it.kind != RST_STREAM));
    }
}

#[test]
fn a_client_that_expects_100_gets_it_with_credit_or_else_a_reset_after_the_response() {
    let mut server = Server::http2(Limits::default(), &[]);
    server.receive([1, 3].map(|id| post(id, 0, &[("expect", "100-continue")])).concat());
    server.connection.credit(WireId(1), 0);
    assert_eq!(server.frames()[0].payload, b"\x08\x03100");
    server.answer(3, "");
    assert_eq!(server.frames()[1], Frame::of_number(RST_STREAM, 3, 0));
}

#[test]
fn a_response_waits_for_both_windows_and_is_then_unblocked() {
    let mut server = Server::http2(Limits::default(), &[(INITIAL_WINDOW_SIZE, 10)]);
    server.receive(post(1, END_STREAM, &[]));
    server.answer(1, [0; 100_000]);
    assert_eq!(data_bytes(&server.frames(), 1), 10);
    server.receive([settings(&[(INITIAL_WINDOW_SIZE, 0)]), window_update(1, 15)].concat());
    assert_eq!(data_bytes(&server.frames(), 1), 5);
    server.receive(settings(&[(INITIAL_WINDOW_SIZE, 1 << 20)]));
    assert_eq!(data_bytes(&server.frames(), 1), 65_535 - 15);
    assert_eq!(server.connection.queued_bytes(WireId(1)), 100_000 - 65_535);
    assert_eq!(server.receive(window_update(0, 1 << 20)), []);
    assert_eq!(server.frames().last().unwrap().flags, END_STREAM);
    assert_eq!(server.events(), [Seen::Unblocked(1)]);
    assert_eq!(server.connection.unsent_bytes(), 0);
}

#[test]
fn a_small_response_does_not_wait_for_a_large_one() {
    let mut server = Server::http2(Limits::default(), &[(INITIAL_WINDOW_SIZE, 1 << 30)]);
    server.receive(
        [window_update(0, 1 << 30), post(1, END_STREAM, &[]), post(3, END_STREAM, &[])].concat(),
    );
    server.answer(1, vec![0; 8 << 20]);
    server.answer(3, [0; 20_000]);
    let frames = server.frames();
    assert_eq!((data_bytes(&frames[..6], 3), data_bytes(&frames, 1)), (20_000, 8 << 20));
}

#[test]
fn a_reset_frees_the_queue_and_says_refused_only_before_a_response() {
    let mut server = Server::http2(Limits::default(), &[(INITIAL_WINDOW_SIZE, 0)]);
    server.receive([1, 3, 5].map(|id| post(id, END_STREAM, &[])).concat());
    server.answer(3, "queued");
    server.answer(5, "queued");
    server.written();
    assert_eq!(server.receive(cancel(5)), [Seen::Reset(5)]);
    [1, 3, 5].into_iter().for_each(|id| server.connection.reset(WireId(id), ResetReason::Refused));
    assert_eq!(
        server.frames(),
        [Frame::of_number(RST_STREAM, 1, 7), Frame::of_number(RST_STREAM, 3, 8)]
    );
    assert_eq!(server.connection.unsent_bytes(), 0);
}

#[test]
fn a_dismissal_serves_every_request_that_was_under_way_and_no_later_one() {
    let mut server = Server::http2(Limits::default(), &[]);
    server.connection.dismiss();
    let [warning, ping] = &server.frames()[..] else { panic!() };
    assert_eq!(
        (warning.kind, &warning.payload[..]),
        (GOAWAY, &[127, 255, 255, 255, 0, 0, 0, 0][..])
    );
    let sent = [
        post(1, END_STREAM, &[]),
        frame(PING, ACK, 0, &ping.payload),
        post(3, 0, &[]),
        frame(DATA, 0, 3, b"x"),
    ];
    assert_eq!(server.receive(sent.concat()), [request(1, "POST /", Some(""))]);
    assert_eq!(
        server.frames(),
        [Frame { kind: GOAWAY, flags: 0, stream: 0, payload: vec![0, 0, 0, 1, 0, 0, 0, 0] }]
    );
    assert!(!server.connection.is_finished());
    server.answer(1, "");
    server.written();
    assert!(server.connection.is_finished());
}

#[test]
fn a_connection_gives_back_what_a_burst_took() {
    let mut server = Server::http2(Limits::default(), &[]);
    let ids = (1..8192).step_by(2);
    server.receive(Vec::from_iter(ids.clone().flat_map(|id| post(id, END_STREAM, &[]))));
    ids.for_each(|id| server.answer(id, "x"));
    server.written();
    assert!(server.memory_bytes() < 1024, "{}", server.memory_bytes());
}
