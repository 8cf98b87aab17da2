//! `freshet feed` from a position that is too old.

use std::time::Duration;

use freshet_harness::{Cluster, ClusterOptions};
use serde_json::Value;
use tokio::time::{sleep, timeout};

use crate::shell::{PATIENCE, Shell, failed};

#[tokio::test]
async fn forgotten_deletions_fail_a_feed_unless_they_are_allowed() {
    let node_flags =
        ["--threads=2", "--feed-retention=1s", "--reclaim-within=2s"].map(Into::into).into();
    let mut cluster =
        Cluster::start(ClusterOptions { nodes: 1, node_flags, ..<_>::default() }).await.unwrap();
    cluster.wait_balanced().await.unwrap();
    let shell = Shell::at(&cluster.state().nodes);
    shell.text("create a").await;
    let printed = shell.text("feed --once --json").await;
    let last: Value = serde_json::from_str(printed.lines().last().unwrap()).unwrap();
    let resume = format!("feed --once --from={}", last["position"].as_str().unwrap());
    shell.text("rm a").await;

    let forgetting = async {
        while shell.feed(&resume, "").await.stderr.is_empty() {
            sleep(Duration::from_millis(250)).await;
        }
    };
    timeout(PATIENCE, forgetting).await.unwrap();
    shell.refuses(&resume, 4, "--allow-forgotten-deletions goes on").await;
    let allowed = shell.feed(&format!("{resume} --allow-forgotten-deletions"), "").await;
    failed(allowed, 0, "no longer known");
    cluster.stop().await.unwrap();
}
