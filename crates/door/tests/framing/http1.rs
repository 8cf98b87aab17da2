//! HTTP/1.1, byte by byte.

use freshet_door::framing::{Limits, ResetReason, WireId};

use crate::rig::{DATE, Seen, Server, request};

const GET: &str = "GET /next HTTP/1.1\r\n\r\n";
const CHUNKED: &str = "POST / HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n";

fn ok(headers: &str, body: &str) -> String {
    format!("HTTP/1.1 200 OK\r\n{headers}{DATE}\r\n\r\n{body}")
}

#[test]
fn a_length_that_can_be_read_in_two_ways_is_refused_and_nothing_after_it_is_served() {
    let headers = [
        "content-length: 5\r\ncontent-length: 6",
        "content-length: 5\r\ncontent-length: 5",
        "content-length: 5, 5",
        "content-length: +5",
        "content-length: -0",
        "content-length: 0x5",
        "content-length: 5 5",
        "content-length:",
        "content-length: 18446744073709551621",
        "content-length : 5",
        " content-length: 5",
        "x: y\r\n content-length: 5",
        "x: y\rcontent-length: 5",
        "x: y\ncontent-length: 5",
        "content-length: 5\x0b",
        "content-length: 5\r\ntransfer-encoding: chunked",
        "transfer-encoding: chunked\r\ncontent-length: 0",
        "transfer-encoding: chunked\r\ntransfer-encoding: chunked",
        "transfer-encoding: gzip, chunked",
        "transfer-encoding: chunked, identity",
        "transfer-encoding: identity",
        "transfer-encoding: xchunked",
        "transfer-encoding: \"chunked\"",
        "transfer-encoding:",
        "transfer-encoding:\r\n chunked",
        "transfer-encoding\t: chunked",
        "host: a\r\nhost: b",
    ];
    let heads = headers.map(|headers| format!("POST / HTTP/1.1\r\n{headers}\r\n\r\n"));
    for head in heads.into_iter().chain([CHUNKED.replace("1.1", "1.0")]) {
        let mut server = Server::new();
        assert_eq!(server.receive(format!("{head}0\r\n\r\n{GET}")), [Seen::Failed], "{head:?}");
        assert!(server.text().starts_with("HTTP/1.1 400 "), "{head:?}");
        assert!(server.connection.is_finished());
    }
}

#[test]
fn a_chunk_that_can_be_read_in_two_ways_ends_the_connection() {
    let long_extension = format!("1;{}\r\na\r\n", "x".repeat(17 << 10));
    let many_extensions = "1;extension\r\na\r\n".repeat(2000);
    let many_trailers = format!("0\r\n{}", "a: b\r\n".repeat(5000));
    let bodies = [
        "1\na\r\n",
        "1\r\na\n",
        "1\r\nab\r\n",
        "1;x\ny\r\na\r\n",
        "1;x\ry\r\na\r\n",
        "+1\r\na\r\n",
        "0x1\r\na\r\n",
        " 1\r\na\r\n",
        "1 1\r\na\r\n",
        "\r\n",
        "10000000000000001\r\na\r\n",
        "0\r\n\n",
        "0\r\nGET / HTTP/1.1\r\n",
        &long_extension,
        &many_extensions,
        &many_trailers,
    ];
    for body in bodies {
        let mut server = Server::new();
        let seen = server.receive(format!("{CHUNKED}{body}0\r\n\r\n{GET}"));
        assert_eq!(seen[0], request(1, "POST /", None), "{body:?}");
        assert_eq!(seen.last(), Some(&Seen::Failed), "{body:?}");
        assert!(!seen.iter().any(|it| matches!(it, Seen::Body(_, _, true))), "{body:?}");
        assert!(server.text().starts_with("HTTP/1.1 400 "));
    }
}

#[test]
fn pipelined_requests_come_one_at_a_time_however_their_bytes_are_cut() {
    let sized = "\r\nPUT http://host/a?b HTTP/1.1\r\nContent-Length: 3\r\n\r\nabc";
    let sent = format!("{sized}{CHUNKED}2;x=y\r\nde\r\nA \r\n0123456789\r\n0\r\nx: y\r\n\r\n{GET}");
    for piece_bytes in 1..=sent.len() {
        let (mut server, mut log) = (Server::new(), String::new());
        for piece in sent.as_bytes().chunks(piece_bytes) {
            let mut seen = server.receive(piece);
            while !seen.is_empty() {
                assert!(seen.iter().filter(|it| matches!(it, Seen::Request(..))).count() <= 1);
                for event in seen {
                    let (id, body, is_last) = match event {
                        Seen::Request(id, line, body) => {
                            log += &format!("[{line}]");
                            (id, body.clone().unwrap_or_default(), body.is_some())
                        }
                        Seen::Body(id, body, is_last) => (id, body, is_last),
                        other => panic!("{other:?}"),
                    };
                    log += str::from_utf8(&body).unwrap();
                    if is_last {
                        server.answer(id, "x");
                    }
                }
                seen = server.events();
            }
        }
        assert_eq!(log, "[PUT /a?b]abc[POST /]de0123456789[GET /next]");
        assert_eq!(server.text(), ok("content-length: 1\r\n", "x").repeat(3));
        assert!(server.memory_bytes() < 256);
    }
}

#[test]
fn the_body_of_an_answered_request_is_never_taken_for_the_next_request() {
    let mut server = Server::new();
    server.receive(format!("POST / HTTP/1.1\r\ncontent-length: {}\r\n\r\n", GET.len()));
    server.answer(1, "");
    assert!(server.connection.is_discarding());
    assert_eq!(server.receive(GET), []);
    assert_eq!(server.receive("GET /real HTTP/1.1\r\n\r\n"), [request(2, "GET /real", Some(""))]);
}

#[test]
fn at_most_64_mib_of_a_body_are_discarded() {
    let mut server = Server::new();
    server.receive(format!("{CHUNKED}ffffffff\r\n"));
    server.answer(1, "");
    server.written();
    let piece = vec![0; 1 << 20];
    let pieces =
        (0..100).position(|_| server.receive(&piece).is_empty() && server.connection.is_finished());
    assert_eq!(pieces, Some(64));
}

#[test]
fn a_client_that_expects_100_gets_it_with_credit_or_else_loses_its_connection() {
    let head = "POST / HTTP/1.1\r\nexpect: 100-Continue\r\ncontent-length: 1\r\n\r\n";
    let mut server = Server::new();
    server.receive(head);
    assert_eq!(server.text(), "");
    server.connection.credit(WireId(1), 0);
    assert_eq!(server.text(), "HTTP/1.1 100 Continue\r\n\r\n");
    assert_eq!(server.receive("a"), [Seen::Body(1, "a".into(), true)]);
    server.answer(1, "");
    server.written();

    server.receive(head);
    server.answer(2, "");
    assert_eq!(server.text(), ok("content-length: 0\r\nconnection: close\r\n", ""));
    assert!(server.connection.is_finished());
}

#[test]
fn a_body_beyond_its_window_waits_for_credit_and_then_the_socket_is_not_read() {
    let mut server = Server::with(Limits { body_window_bytes: 100_000, ..Limits::default() });
    server.receive("POST / HTTP/1.1\r\ncontent-length: 200000\r\n\r\n");
    assert_eq!(server.receive([1; 200_000]), [Seen::Body(1, vec![1; 100_000], false)]);
    assert!(!server.connection.wants_input());
    server.connection.credit(WireId(1), 100_000);
    assert_eq!(server.events(), [Seen::Body(1, vec![1; 100_000], true)]);
    assert!(server.connection.wants_input());
}

#[test]
fn a_live_response_is_framed_as_its_client_can_read_it() {
    let chunks = "10\r\n0123456789abcdef\r\n4\r\nlast\r\n0\r\n\r\n";
    let chunked = |close| ok(&format!("transfer-encoding: chunked\r\n{close}"), chunks);
    let until_close = ok("connection: close\r\n", "0123456789abcdeflast").replace("1.1", "1.0");
    for (head, response, is_finished) in [
        (GET, chunked(""), false),
        ("GET / HTTP/1.1\n\n", chunked(""), false),
        ("GET / HTTP/1.1\r\n\n", chunked("connection: close\r\n"), true),
        ("GET / HTTP/1.1\r\nconnection: te, Close\r\n\r\n", chunked("connection: close\r\n"), true),
        ("GET / HTTP/1.0\r\n\r\n", until_close.clone(), true),
        ("GET / HTTP/1.0\r\nconnection: keep-alive\r\n\r\n", until_close, true),
        ("HEAD / HTTP/1.1\r\n\r\n", ok("", ""), false),
    ] {
        let mut server = Server::new();
        server.receive(head);
        server.begin(1, None);
        for (piece, is_last) in [("0123456789abcdef", false), ("", false), ("last", true)] {
            server.connection.send_copy(WireId(1), piece.as_bytes(), is_last);
        }
        assert_eq!(server.text(), response);
        assert_eq!(server.connection.is_finished(), is_finished, "{head:?}");
    }
}

#[test]
fn an_old_client_keeps_its_connection_only_if_it_asks() {
    let mut server = Server::new();
    server.receive("GET / HTTP/1.0\r\nconnection: Keep-Alive\r\n\r\nGET / HTTP/1.0\r\n\r\n");
    server.answer(1, "a");
    assert!(server.text().contains("connection: keep-alive"));
    assert_eq!(server.events(), [request(2, "GET /", Some(""))]);
    server.answer(2, "a");
    assert!(server.text().contains("connection: close") && server.connection.is_finished());
}

#[test]
fn a_dismissed_connection_ends_only_after_a_response_has_said_so() {
    let mut server = Server::new();
    server.connection.dismiss();
    assert!(!server.connection.is_finished());
    server.receive(GET.repeat(2));
    server.answer(1, "");
    assert_eq!(server.events(), []);
    assert!(server.text().contains("connection: close") && server.connection.is_finished());
}

#[test]
fn a_response_that_is_reset_or_has_the_wrong_length_ends_the_connection() {
    for sent in [None, Some("a"), Some("abc")] {
        let mut server = Server::new();
        server.receive(GET.repeat(2));
        server.begin(1, Some(2));
        match sent {
            Some(sent) => server.connection.send_copy(WireId(1), sent.as_bytes(), true),
            None => server.connection.reset(WireId(1), ResetReason::Cancelled),
        }
        server.written();
        assert!(server.events().is_empty() && server.connection.is_finished());
    }
}

#[test]
fn a_large_response_is_blocked_until_it_is_written_and_only_then_comes_the_next_request() {
    let mut server = Server::new();
    server.receive(GET.repeat(2));
    server.answer(1, [b'x'; 1 << 20]);
    assert!(server.connection.is_blocked(WireId(1)));
    assert_eq!(server.events(), []);
    assert!(server.text().ends_with(&"x".repeat(1 << 20)));
    assert_eq!(server.events(), [Seen::Unblocked(1), request(2, "GET /next", Some(""))]);
}

#[test]
fn a_head_may_have_64_kib_and_128_headers() {
    let with_bytes =
        |bytes: usize| format!("GET / HTTP/1.1\r\nx: {}\r\n\r\n", "y".repeat(bytes - 23));
    let with_headers = |count| format!("GET / HTTP/1.1\r\n{}\r\n", "x: y\r\n".repeat(count));
    for head in [with_bytes(64 << 10), with_headers(128)] {
        assert_eq!(Server::new().receive(head), [request(1, "GET /", Some(""))]);
    }
    for head in [with_bytes((64 << 10) + 1), with_headers(129)] {
        let mut server = Server::new();
        assert_eq!(server.receive(head), [Seen::Failed]);
        assert!(server.text().starts_with("HTTP/1.1 431 "));
    }
}
