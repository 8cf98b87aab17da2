//! What a finalised upgrade owes to the streams and the nodes of the release before.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use freshet_harness::{Cluster, ClusterOptions, Direction, Link, programs};
use reqwest::{Method, StatusCode};

/// The status with which a node answers, if it does.
async fn ask(cluster: &Cluster, node: usize, method: Method, stream: &str) -> Option<StatusCode> {
    let url = format!("{}/v1/stream/{stream}", cluster.state().nodes[node].url);
    reqwest::Client::new().request(method, url).send().await.ok().map(|it| it.status())
}

async fn run(cluster: &Cluster, arguments: &[&str]) -> Result<()> {
    let output = cluster.run(arguments).await?;
    ensure!(output.status.success(), "{output:?}");
    Ok(())
}

#[tokio::test]
async fn after_an_upgrade_from_the_last_release_its_kept_streams_return_and_its_nodes_change_nothing()
-> Result<()> {
    let server = Some(programs::last_release()?);
    let options = ClusterOptions { nodes: 2, server, cuttable: true, ..Default::default() };
    let mut cluster = Cluster::start(options).await?;
    for stream in ["kept", "live"] {
        ensure!(ask(&cluster, 1, Method::PUT, stream).await == Some(StatusCode::CREATED));
    }
    ensure!(ask(&cluster, 1, Method::DELETE, "kept").await == Some(StatusCode::NO_CONTENT));
    cluster.set_server(programs::freshet()?);
    cluster.terminate(0).await?;
    cluster.restart(0).await?;
    cluster.wait_balanced().await?;

    // The old node is sealed, and goes on relaying.
    cluster.cut(1, Link::Sql, Direction::Both)?;
    let (state, began) = (cluster.state(), Instant::now());
    let finalise = ["cluster", "finalise-upgrade", "--admin", &state.nodes[0].admin_url];
    while let Err(error) = run(&cluster, &finalise).await {
        ensure!(began.elapsed() < Duration::from_secs(60), error);
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    run(&cluster, &["undelete", "kept", "--since", "1h", "--server", &state.nodes[0].url]).await?;
    let late = ask(&cluster, 1, Method::DELETE, "live").await;
    ensure!(late != Some(StatusCode::NO_CONTENT), "the old node's deletion has been taken");
    for stream in ["kept", "live"] {
        ensure!(ask(&cluster, 0, Method::HEAD, stream).await == Some(StatusCode::OK), "{stream}");
    }
    cluster.discard();
    Ok(())
}
