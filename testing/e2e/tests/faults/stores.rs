//! `freshet check-store` passes each kind of store that the tests run on, and fails a bad one.

use std::process::Output;
use std::time::Duration;

use anyhow::{Result, ensure};
use freshet_fake_s3::{Conditions, Faults, LOG_BUCKETS};
use freshet_harness::{Cluster, ClusterOptions, StoreChoice};

async fn start(store: StoreChoice, nodes: usize) -> Result<Cluster> {
    Cluster::start(ClusterOptions { nodes, store, ..Default::default() }).await
}

fn report(output: &Output) -> String {
    String::from_utf8_lossy(&[&*output.stdout, &*output.stderr].concat()).into_owned()
}

async fn passes(store: StoreChoice) -> Result<()> {
    let cluster = start(store, 0).await?;
    let output = cluster.check_store().await?;
    let report = report(&output);
    println!("{report}");
    ensure!(output.status.success() && report.contains("a flipped bit is refused"));
    cluster.stop().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn seaweedfs_passes() -> Result<()> {
    passes(StoreChoice::SeaweedFs).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn azurite_passes() -> Result<()> {
    passes(StoreChoice::Azurite).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_stand_in_passes_as_google_cloud_storage() -> Result<()> {
    passes(StoreChoice::LabAsGcs(Conditions::perfect())).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_stand_in_passes_as_a_directory_bucket_of_s3_express() -> Result<()> {
    let cluster = start(StoreChoice::Lab(Conditions::perfect()), 0).await?;
    let output = cluster.run(&["check-store", &format!("s3://{}", LOG_BUCKETS[0])]).await?;
    ensure!(output.status.success(), "{}", report(&output));
    cluster.stop().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_checks_at_once_pass_beside_a_node_and_leave_nothing() -> Result<()> {
    let cluster = start(StoreChoice::Lab(Conditions::perfect()), 1).await?;
    let stream = format!("{}/v1/stream/kept", cluster.state().nodes[0].url);
    let client = reqwest::Client::new();
    client.put(&stream).body("a record").send().await?.error_for_status()?;
    let control = cluster.store_control().expect("the stand-in has one");
    let objects = async || anyhow::Ok(control.stats().await?.prefixes["checks/"].objects);
    let before = objects().await?;

    let outputs = tokio::try_join!(cluster.check_store(), cluster.check_store())?;
    for output in <[_; 2]>::from(outputs) {
        ensure!(output.status.success(), "{}", report(&output));
    }
    assert_eq!(objects().await?, before);
    assert_eq!(client.get(&stream).send().await?.text().await?, "a record");
    ensure!(cluster.verify().await?.clean);
    cluster.stop().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_store_that_returns_wrong_bytes_fails_with_advice() -> Result<()> {
    let faults = Faults { flip_rate: 1.0, ..Faults::default() };
    let cluster =
        start(StoreChoice::Lab(Conditions { faults, ..Conditions::perfect() }), 0).await?;
    let output = cluster.check_store().await?;
    let report = report(&output);
    assert_eq!(output.status.code(), Some(1));
    ensure!(report.contains("FAILED  ranges") && report.contains("Bypass any proxy"), "{report}");
    assert_eq!(cluster.store_control().expect("the stand-in has one").stats().await?.objects, 0);
    cluster.stop().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_refuses_a_store_whose_if_match_is_unsound() -> Result<()> {
    let mut cluster = start(StoreChoice::Lab(Conditions::perfect()), 1).await?;
    let control = cluster.store_control().expect("the stand-in has one").clone();
    cluster.terminate(0).await?;
    let defects = [
        Faults { ignores_tags: true, ..Faults::default() },
        Faults { replaces_missing_keys: true, ..Faults::default() },
        // A conflict is no refusal of the condition.
        Faults { replaces_missing_keys: true, conflict_rate: 0.5, ..Faults::default() },
    ];
    for (earlier, faults) in defects.into_iter().enumerate() {
        control.set_faults(faults).await?;
        cluster.spawn(0).await?;
        ensure!(!cluster.wait_exit(0).await?.success());
        let log = cluster.log_of(0)?;
        ensure!(
            log.matches("If-Match with a wrong tag or for a missing").count() > earlier,
            "{log}"
        );
    }
    cluster.stop().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_appends_and_recovers_whichever_form_of_a_tag_its_store_wants() -> Result<()> {
    let run = async |faults| {
        let mut cluster =
            start(StoreChoice::Lab(Conditions { faults, ..Conditions::perfect() }), 1).await?;
        let stream = format!("{}/v1/stream/kept", cluster.state().nodes[0].url);
        reqwest::Client::new().put(&stream).body("a record").send().await?.error_for_status()?;
        cluster.restart(0).await?;
        assert_eq!(reqwest::get(&stream).await?.text().await?, "a record");
        cluster.stop().await
    };
    let r2 = Faults { demands_quotes: true, ..Faults::default() };
    let ceph = Faults { refuses_quotes: true, ..Faults::default() };
    tokio::try_join!(run(r2), run(ceph)).map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_store_that_fails_some_keys_of_each_bulk_delete_passes() -> Result<()> {
    let faults = Faults {
        delete_failure_rate: 0.01,
        key_service_throttle_rate: 0.0005,
        ..Faults::default()
    };
    passes(StoreChoice::Lab(Conditions { faults, ..Conditions::perfect() })).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_outlasts_the_404s_of_a_proxy_before_its_store() -> Result<()> {
    let cluster = start(StoreChoice::Lab(Conditions::perfect()), 1).await?;
    let control = cluster.store_control().expect("the stand-in has one");
    let stream = format!("{}/v1/stream/kept", cluster.state().nodes[0].url);
    let client = reqwest::Client::new();
    client.put(&stream).body("a record").send().await?.error_for_status()?;

    // The record's checkpoint makes the node look for its claim.
    control.set_faults(Faults { no_route: true, ..Faults::default() }).await?;
    let has_asked = async {
        while !cluster.log_of(0)?.contains("/claims/") {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        anyhow::Ok(())
    };
    tokio::time::timeout(Duration::from_secs(60), has_asked).await??;
    control.set_faults(Faults::default()).await?;
    assert_eq!(client.get(&stream).send().await?.text().await?, "a record");
    cluster.stop().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_purge_is_confirmed_only_once_the_bucket_keeps_no_old_versions() -> Result<()> {
    let faults = Faults { keeps_old_versions: true, ..Faults::default() };
    let conditions = Conditions { faults, ..Conditions::perfect() };
    let purge = async |store| {
        let cluster = start(store, 1).await?;
        let admin = &cluster.state().nodes[0].admin_url;
        let output = cluster.run(&["cluster", "purge", "--admin", admin]).await?;
        ensure!(report(&output).contains("keeps old versions"), "{}", report(&output));
        assert_eq!(output.status.code(), Some(4));

        cluster
            .store_control()
            .expect("the stand-in has one")
            .set_faults(Faults::default())
            .await?;
        let status = || cluster.run(&["cluster", "status", "--admin", admin]);
        let is_confirmed = async {
            while !report(&status().await?).contains("have left the bucket") {
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
            anyhow::Ok(())
        };
        tokio::time::timeout(Duration::from_secs(60), is_confirmed).await??;
        cluster.stop().await
    };
    tokio::try_join!(purge(StoreChoice::Lab(conditions)), purge(StoreChoice::LabAsGcs(conditions)))
        .map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_purge_is_confirmed_on_seaweedfs_and_azurite() -> Result<()> {
    let purge = async |store| {
        let cluster = start(store, 1).await?;
        let output = cluster
            .run(&["cluster", "purge", "--admin", &cluster.state().nodes[0].admin_url])
            .await?;
        ensure!(output.status.success(), "{}", report(&output));
        cluster.stop().await
    };
    tokio::try_join!(purge(StoreChoice::SeaweedFs), purge(StoreChoice::Azurite)).map(drop)
}
