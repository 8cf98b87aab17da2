//! Other people's clients, against a server that answers each request with its body, its token and its `x-` headers.

use std::collections::HashMap;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::SystemTime;
use std::{io, thread};

use bytes::Bytes;
use freshet_door::framing::{ClientEvent, Date, Framer, Limits, Name, ResponseHead, Workspace};
use futures::future::join_all;
use http::header::AUTHORIZATION;
use http::{HeaderMap, Request, StatusCode};
use http_body_util::{BodyExt, Full};
use hyper::client::conn::{http1, http2};
use hyper_util::rt::{TokioExecutor, TokioIo};
use rustls::pki_types::PrivateKeyDer;
use rustls::version::{TLS12, TLS13};
use rustls::{
    ClientConfig, ClientConnection, RootCertStore, ServerConfig, SupportedProtocolVersion,
};
use tokio::io::{AsyncRead, AsyncWrite};

use crate::rig::{Seen, Server};

/// Ends each body. The outside suite needs one of five bytes.
const SUFFIX: &[u8] = b" (echo)";

fn start(tls: Option<Arc<ServerConfig>>) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for socket in listener.incoming() {
            let connection = Framer::new(Limits::default(), tls.clone());
            thread::spawn(|| echo(socket?, connection));
        }
    });
    address
}

fn echo(mut socket: TcpStream, mut connection: Framer) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let (mut workspace, mut buffer, mut open) = (Workspace::default(), [0; 50_000], HashMap::new());
    while !connection.is_finished() {
        let bytes = match connection.has_events() {
            true => 0,
            false => Some(socket.read(&mut buffer)?)
                .filter(|&it| it > 0)
                .ok_or(io::ErrorKind::UnexpectedEof)?,
        };
        let mut input = connection.receive(&mut workspace, &buffer[..bytes]);
        while let Some(event) = connection.next_event(&mut input) {
            let (id, bytes, is_last) = match event {
                ClientEvent::Request { id, head, body } => {
                    let headers = head.to_parts().map(|parts| parts.headers).unwrap_or_default();
                    let own = headers.iter().filter(|(name, _)| {
                        name.as_str().starts_with("x-") || *name == AUTHORIZATION
                    });
                    let own = HeaderMap::from_iter(
                        own.map(|(name, value)| (name.clone(), value.clone())),
                    );
                    let mut response = ResponseHead::new(StatusCode::OK);
                    response
                        .constant(Name::Vary, "origin")
                        .text(Name::Location, head.path())
                        .extend(&own);
                    open.insert(id, (response, Vec::new()));
                    (id, body.unwrap_or_default(), body.is_some())
                }
                ClientEvent::Body { id, bytes, is_last } => (id, bytes, is_last),
                ClientEvent::Reset(_) | ClientEvent::Unblocked(_) | ClientEvent::Failed(_) => {
                    continue;
                }
            };
            connection.credit(id, bytes.len());
            open.get_mut(&id).unwrap().1.extend(bytes);
            if is_last {
                let (response, mut body) = open.remove(&id).unwrap();
                body.extend(SUFFIX);
                connection.respond(
                    id,
                    &response,
                    Some(body.len() as u64),
                    &Date::from(SystemTime::now()),
                );
                connection.send(id, body.into(), true);
            }
        }
        while connection.wants_write() {
            connection.write_to(&mut socket)?;
        }
    }
    socket.shutdown(std::net::Shutdown::Write)?;
    io::copy(&mut socket, &mut io::sink()).map(drop)
}

fn tls(version: &'static SupportedProtocolVersion) -> (Arc<ServerConfig>, Arc<ClientConfig>) {
    let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let key = PrivateKeyDer::Pkcs8(made.signing_key.serialize_der().into());
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let server =
        ServerConfig::builder_with_provider(provider.clone()).with_safe_default_protocol_versions();
    let server =
        server.unwrap().with_no_client_auth().with_single_cert(vec![made.cert.der().clone()], key);
    let mut roots = RootCertStore::empty();
    roots.add(made.cert.der().clone()).unwrap();
    let client = ClientConfig::builder_with_provider(provider).with_protocol_versions(&[version]);
    (
        server.unwrap().into(),
        client.unwrap().with_root_certificates(roots).with_no_client_auth().into(),
    )
}

/// Sends bodies of many sizes and headers of all printable bytes, and checks each answer.
async fn exchange(
    socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    table_bytes: Option<u32>,
) {
    let sizes = [0, 1, 100, 4095, 4096, 16_384, 16_385, 65_535, 300_000, 3_000_000].repeat(3);
    let requests = sizes.into_iter().enumerate().map(|(number, size)| {
        let body = Bytes::from_iter((0..size).map(|it: usize| (it % 251 + number) as u8));
        let value = Vec::from_iter(
            (b'!'..=b'~').chain(0x80..=0xff).cycle().skip(number * 7).take(number * 30),
        );
        let request = Request::post(format!("http://localhost/{number}"))
            .header(format!("x-{}", number % 5), value);
        // Each token comes three times, and some begin with the one before.
        let token = format!("Bearer {}{}", number / 6, "x".repeat(number / 3));
        request.header(AUTHORIZATION, token).body(body).unwrap()
    });
    let check =
        async |request: Request<Bytes>,
               response: hyper::Result<http::Response<hyper::body::Incoming>>| {
            let (head, body) = response.unwrap().into_parts();
            assert_eq!(head.headers["vary"], "origin");
            assert_eq!(head.headers["location"], request.uri().path());
            assert!(request.headers().iter().all(|(name, value)| head.headers[name] == value));
            assert!(
                body.collect().await.unwrap().to_bytes() == [&request.body()[..], SUFFIX].concat()
            );
        };
    if let Some(table_bytes) = table_bytes {
        let mut builder = http2::Builder::new(TokioExecutor::new());
        builder.header_table_size(table_bytes).initial_stream_window_size(30_000);
        let (sender, connection) = builder.handshake(TokioIo::new(socket)).await.unwrap();
        tokio::spawn(connection);
        join_all(requests.map(async |request| {
            let response = sender.clone().send_request(request.clone().map(Full::new)).await;
            check(request, response).await;
        }))
        .await;
    } else {
        let (mut sender, connection) = http1::handshake(TokioIo::new(socket)).await.unwrap();
        tokio::spawn(connection);
        for request in requests {
            sender.ready().await.unwrap();
            let response = sender.send_request(request.clone().map(Full::new)).await;
            check(request, response).await;
        }
    }
}

#[tokio::test]
async fn hyper_gets_back_what_it_sent_over_every_version() {
    let connect = async |address| {
        let socket = tokio::net::TcpStream::connect(address).await.unwrap();
        socket.set_nodelay(true).unwrap();
        socket
    };
    // HTTP/1.1, and then HTTP/2 with three sizes of HPACK's table.
    for table_bytes in [None, Some(4096), Some(100), Some(0)] {
        exchange(connect(start(None)).await, table_bytes).await;
        for (server, client) in [&TLS12, &TLS13].map(tls) {
            let socket = connect(start(Some(server))).await;
            let socket = tokio_rustls::TlsConnector::from(client)
                .connect("localhost".try_into().unwrap(), socket);
            exchange(socket.await.unwrap(), table_bytes).await;
        }
    }
}

#[test]
fn tls_takes_its_bytes_singly_changes_keys_holds_no_buffers_and_announces_its_end() {
    let (server, client) = tls(&TLS13);
    let mut server = Server::of(Framer::new(Limits::default(), Some(server)));
    let mut client = ClientConnection::new(client, "localhost".try_into().unwrap()).unwrap();
    let mut text = Vec::new();
    for round in 0..6 {
        if round == 3 {
            client.refresh_traffic_keys().unwrap();
        }
        let option = if round == 5 { "close" } else { "keep-alive" };
        if round > 1 {
            write!(client.writer(), "GET / HTTP/1.1\r\nconnection: {option}\r\n\r\n").unwrap();
        }
        let mut sent = Vec::new();
        while client.wants_write() {
            client.write_tls(&mut sent).unwrap();
        }
        let seen = Vec::from_iter(sent.chunks(1).flat_map(|byte| server.receive(byte)));
        assert_eq!(seen.len(), usize::from(round > 1), "{seen:?}");
        assert_eq!(server.connection.is_handshaking(), round == 0);
        server.answer(round.max(1) - 1, "answer");
        let mut written = &server.written()[..];
        while !written.is_empty() {
            client.read_tls(&mut written).unwrap();
            client.process_new_packets().unwrap();
        }
        // Reading to the end succeeds only after the alert that announces it.
        assert_eq!(client.reader().read_to_end(&mut text).is_ok(), round == 5);
        assert!(server.memory_bytes() < 4096, "{}", server.memory_bytes());
    }
    assert_eq!(String::from_utf8(text).unwrap().matches("answer").count(), 4);
    assert!(server.connection.is_finished());
}

#[test]
fn plain_text_on_a_tls_port_gets_an_alert() {
    let mut server = Server::of(Framer::new(Limits::default(), Some(tls(&TLS13).0)));
    assert_eq!(server.receive("GET / HTTP/1.1\r\n\r\n"), [Seen::Failed]);
    assert_eq!(server.written()[0], 21);
    assert!(server.connection.is_finished());
}

/// `scripts/install` builds `httpwg`, an outside suite of tests for RFC 9113.
#[test]
fn every_case_of_the_outside_suite_passes() {
    let program = Path::new(env!("CARGO_TARGET_TMPDIR")).join("../tools/httpwg/bin/httpwg");
    let mut command = Command::new(program);
    command.args([
        "--address",
        &start(None).to_string(),
        "--connect-timeout",
        "5000",
        "--frame-timeout",
        "2000",
    ]);
    let output = command
        .env("RUST_BACKTRACE", "0")
        .env("BUFFET_NUM_BUFS", "4096")
        .output()
        .expect("scripts/install has been run");
    let report = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && report.matches("Test passed").count() > 100, "{report}");
}
