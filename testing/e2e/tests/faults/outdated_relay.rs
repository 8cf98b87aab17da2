//! A node of the last release dates no change, so it must relay none once an upgrade is finalised.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use freshet_harness::{Cluster, ClusterOptions, Direction, Link, programs};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

/// The append trims. Its head is at the old node before its stream is replaced, and its body comes afterwards.
#[tokio::test]
async fn a_late_change_through_a_node_from_the_last_release_reaches_no_later_stream() -> Result<()>
{
    let server = Some(programs::last_release()?);
    let options = ClusterOptions { nodes: 2, server, cuttable: true, ..Default::default() };
    let mut cluster = Cluster::start(options).await?;
    cluster.set_server(programs::freshet()?);
    cluster.terminate(0).await?;
    cluster.restart(0).await?;
    // The old node owns nothing, so its seal moves no shard, and its map stays good enough to relay by.
    cluster.terminate(1).await?;
    cluster.set_server(programs::last_release()?);
    cluster.add_node_flag("--weight=0");
    cluster.restart(1).await?;
    cluster.set_server(programs::freshet()?);
    cluster.wait_balanced().await?;
    let (state, client) = (cluster.state(), reqwest::Client::new());
    let [new, old] = [0, 1].map(|node| format!("{}/v1/stream/chat", state.nodes[node].url));
    client.put(&old).json(&[0]).send().await?.error_for_status()?;

    // The old node is sealed, and goes on relaying.
    cluster.cut(1, Link::Sql, Direction::Both)?;
    let (finalise, began) =
        (["cluster", "finalise-upgrade", "--admin", &state.nodes[0].admin_url], Instant::now());
    while !cluster.run(&finalise).await?.status.success() {
        ensure!(began.elapsed() < Duration::from_secs(60), "the upgrade was not finalised");
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    let address = state.nodes[1].url.trim_start_matches("http://");
    let mut late = TcpStream::connect(address).await?;
    let fields = "content-type: application/json\r\ncontent-length: 1\r\nfreshet-trim: true";
    let head = format!("POST /v1/stream/chat HTTP/1.1\r\nhost: {address}\r\n{fields}\r\n\r\n");
    late.write_all(head.as_bytes()).await?;
    client.delete(&new).send().await?.error_for_status()?;
    client.put(&new).json(&[1, 2, 3]).send().await?.error_for_status()?;

    // The old node may also have exited, or closed the connection.
    let mut status = [0; 12];
    if late.write_all(b"9").await.is_ok() && late.read_exact(&mut status).await.is_ok() {
        ensure!(status.ends_with(b"503"), "{}", String::from_utf8_lossy(&status));
    }
    ensure!(client.get(&new).send().await?.text().await? == "[1,2,3]");
    cluster.discard();
    Ok(())
}
