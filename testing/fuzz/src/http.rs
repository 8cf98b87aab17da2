//! The bytes of one client's connection, through HTTP and both interfaces into a real node.

use crate::solo::{Solo, connection, send};

const LENGTH: &[u8] = b"content-length: ";

pub fn run(input: &[u8]) -> Option<()> {
    let bytes = with_lengths(input);
    let reply = Solo::withstands(async |solo| {
        let (client, server) = connection();
        let serving = tokio::spawn(freshet_http::serve_one(server, solo.node.clone()));
        let reply = send(client, &bytes).await;
        serving.abort();
        reply
    });
    reply.starts_with(b"HTTP/1.1 2").then_some(())
}

/// A fuzzer seldom changes a body and its length together. So `0xfe` in an input ends a request's
/// head with the right length for what follows, up to the next `0xfe`.
fn with_lengths(input: &[u8]) -> Vec<u8> {
    let parts = input.split(|&byte| byte == 0xfe).enumerate();
    let parts = parts.map(|(at, part)| match at % 2 {
        0 => part.to_vec(),
        _ => [LENGTH, format!("{}\r\n\r\n", part.len()).as_bytes(), part].concat(),
    });
    parts.flatten().collect()
}
