//! Objects are at the place that a URL names, or else the URL is refused.

use anyhow::{Result, ensure};
use freshet_fake_s3::{Conditions, client_builder};
use freshet_harness::{Cluster, ClusterOptions, StoreChoice};
use object_store::ObjectStoreExt;

async fn start(nodes: usize) -> Result<Cluster> {
    let store = StoreChoice::Lab(Conditions::perfect());
    Cluster::start(ClusterOptions { nodes, store, ..Default::default() }).await
}

async fn refuses(cluster: &Cluster, command: &[&str], advice: &str) -> Result<()> {
    let output = cluster.run(command).await?;
    ensure!(
        !output.status.success() && String::from_utf8_lossy(&output.stderr).contains(advice),
        "{output:?}"
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_prefix_that_would_be_encoded_is_refused_unless_it_is_in_use() -> Result<()> {
    let cluster = start(1).await?;
    let (state, url) = (cluster.state(), "s3://freshet/team~a");
    let export = ["export", "orders/", "--to", url, "--server", &state.nodes[0].url];
    let verify = ["verify", "--store", url, "--sql", &state.sql_url];
    for command in
        [&export[..], &verify, &["check-store", url], &["backup", "list", "--backups", url]]
    {
        refuses(&cluster, command, "team%7Ea").await?;
    }

    client_builder(&state.store_url).build()?.put(&"team~a/earlier".into(), "".into()).await?;
    let output = cluster.run(&export).await?;
    ensure!(output.status.success(), "{output:?}");
    cluster.stop().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_comment_is_taken_for_no_part_of_a_bucket_a_prefix_or_a_directory() -> Result<()> {
    let (cluster, folder) = (start(0).await?, tempfile::tempdir()?);
    let directory = folder.path().join("data").display().to_string();
    for (store, advice) in
        [(&*directory, "comment"), ("s3://freshet", "comment"), ("s3://freshet/a", "# ours")]
    {
        refuses(&cluster, &["check-store", &format!("{store} # ours")], advice).await?;
    }
    cluster.stop().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_comment_is_taken_for_no_part_of_a_sqlite_file_or_a_log_bucket() -> Result<()> {
    let (cluster, folder) = (start(0).await?, tempfile::tempdir()?);
    let sql = format!("--sql=sqlite:{}/meta.db", folder.path().display());
    refuses(&cluster, &["init", &format!("{sql} # ours"), "--store=s3://freshet"], "comment")
        .await?;
    let ports = ["listen", "admin-listen", "peer-listen"].map(|it| format!("--{it}=127.0.0.1:0"));
    let mut serve =
        vec!["serve", &sql, "--store=s3://freshet", "--log-store=s3://freshet/a # ours"];
    serve.extend(ports.iter().map(String::as_str));
    refuses(&cluster, &serve, "comment").await?;
    cluster.stop().await
}
