//! A cluster notices a crash, and its database can be killed, restored and wiped.

use std::time::{Duration, Instant};

use freshet_harness::{Cluster, ClusterOptions};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

fn wait_until(what: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !condition() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[tokio::test]
async fn stopping_reports_a_process_that_had_crashed() {
    let logs = tempfile::tempdir().unwrap();
    let options =
        ClusterOptions { nodes: 0, log_dir: Some(logs.path().into()), ..Default::default() };
    let mut cluster = Cluster::start(options).await.unwrap();
    kill(Pid::from_raw(cluster.state().store_pid as i32), Signal::SIGKILL).unwrap();
    wait_until("the crash shows", || cluster.ensure_no_crash().is_err());
    cluster.stop().await.unwrap_err();
}

#[tokio::test]
async fn the_database_survives_a_kill_goes_back_to_a_backup_and_can_be_wiped() {
    const ROWS: &str = "select count(*) from t";
    let options = ClusterOptions { nodes: 0, ..Default::default() };
    let mut cluster = Cluster::start(options).await.unwrap();
    let sql = cluster.sql();
    sql.query("create table t as select 1").await.unwrap();
    let backup = sql.backup().await.unwrap();
    sql.query("insert into t values (2)").await.unwrap();

    sql.kill().await.unwrap();
    sql.query(ROWS).await.unwrap_err();
    sql.restart().await.unwrap();
    assert_eq!(sql.query(ROWS).await.unwrap(), "2");

    sql.restore(&backup).await.unwrap();
    assert_eq!(sql.query(ROWS).await.unwrap(), "1");

    sql.wipe().await.unwrap();
    assert_eq!(sql.query("select to_regclass('t') is null").await.unwrap(), "t");
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn behind_pgbouncer_clients_share_one_session() {
    let options = ClusterOptions { nodes: 0, pgbouncer: true, ..Default::default() };
    let mut cluster = Cluster::start(options).await.unwrap();
    // Only transaction mode leaves one client's session state to the next.
    cluster.sql().query("set lab.left_behind = 'yes'").await.unwrap();
    assert_eq!(cluster.sql().query("show lab.left_behind").await.unwrap(), "yes");
    cluster.stop().await.unwrap();
}
