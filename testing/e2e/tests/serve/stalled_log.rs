//! A node does not depend on whoever reads its log.

use std::io::{BufRead, BufReader, PipeReader};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::expect::Expect;
use crate::solo::{PATIENCE, Solo};
use crate::stream::Version::Http2;

/// A node that has logged so many lines, of about 190 bytes, into a pipe that nobody reads, and has then served a client.
async fn node_after(lines: usize) -> (Solo, PipeReader) {
    let (log, pipe) = std::io::pipe().unwrap();
    let node =
        Solo::spawn_logging_to(pipe.into(), &["--log-format=json"], &[("FRESHET_LOG", "debug")]);
    node.wait_for("/ready").await;
    let serve = async {
        for _ in 0..lines {
            let mut stranger = TcpStream::connect(node.peer_address()).await.unwrap();
            stranger.write_all(b"not peer").await.unwrap();
            stranger.read_u8().await.unwrap_err();
        }
        node.stream("s", Http2).put("1").expect(201).await;
    };
    timeout(PATIENCE, serve).await.expect("the node has frozen");
    (node, log)
}

#[tokio::test]
async fn a_node_whose_log_nobody_reads_serves_and_leaves() {
    let (mut node, log) = node_after(1000).await;
    assert!(node.terminate().await.success());
    assert!(
        !std::io::read_to_string(log).unwrap().contains("left the cluster"),
        "the pipe had room"
    );
}

#[tokio::test]
async fn a_reader_that_returns_is_told_of_the_lines_that_were_dropped() {
    let (_node, log) = node_after(7000).await;
    let find = || BufReader::new(log).lines().any(|line| line.unwrap().contains(r#""dropped":"#));
    assert!(timeout(PATIENCE, tokio::task::spawn_blocking(find)).await.unwrap().unwrap());
}
