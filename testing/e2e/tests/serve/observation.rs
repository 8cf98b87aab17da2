//! What a node tells its operator: metrics and the log.

use std::process::Command;
use std::time::Duration;

use freshet_harness::{Cluster, ClusterOptions, programs};
use futures::future::join_all;
use regex::Regex;
use serde_json::Value;

use crate::expect::Expect;
use crate::solo::Solo;
use crate::stream::{Stream, Version};

const ALERTS: &str = include_str!("../../../../deploy/alerts.yml");
const DASHBOARD: &str = include_str!("../../../../deploy/dashboard.json");

async fn scrape(admin_url: &str) -> String {
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    client.get(format!("{admin_url}/metrics")).expect(200).await.text().await.unwrap()
}

/// The sum of the series that begin with `prefix`.
fn sum(metrics: &str, prefix: &str) -> f64 {
    let series = metrics.lines().filter(|line| line.starts_with(prefix));
    series.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
}

#[tokio::test]
async fn metrics_count_each_request_and_a_failover_and_name_no_stream() {
    let mut cluster = Cluster::start(ClusterOptions::default()).await.unwrap();
    cluster.wait_balanced().await.unwrap();
    let nodes = cluster.state().nodes;
    let stream = |number| Stream::new(&nodes[1].url, &format!("private{number}"), Version::Http1);
    join_all((0..20).map(|number| stream(number).put("1").expect(201))).await;
    let survivors = async || scrape(&nodes[1].admin_url).await + &scrape(&nodes[2].admin_url).await;
    let adopted = "freshet_events_total{event=\"shard_adopted\"}";
    let adopted_before = sum(&survivors().await, adopted);
    let lost = sum(&scrape(&nodes[0].admin_url).await, "freshet_shards ");

    cluster.kill(0).await.unwrap();
    join_all((0..20).map(|number| stream(number).produce(0, "2").expect(200))).await;
    stream(20).get("").expect(404).await;
    let all_adopted = async {
        while sum(&survivors().await, adopted) < adopted_before + lost {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), all_adopted).await.unwrap();

    let metrics = survivors().await;
    for (series, count) in [
        ("freshet_requests_total{call=\"create\",status=\"201\"}", 20.0),
        ("freshet_requests_total{call=\"append\",status=\"200\"}", 20.0),
        ("freshet_requests_total{call=\"read\",status=\"404\"}", 1.0),
        ("freshet_request_duration_seconds_count{call=\"append\"}", 20.0),
        // The stand-in store takes 30 ms at least.
        ("freshet_request_duration_seconds_bucket{call=\"append\",le=\"0.025\"}", 0.0),
        ("freshet_refusals_total", 0.0),
    ] {
        assert_eq!(sum(&metrics, series), count, "{series}");
    }
    assert!(sum(&metrics, "freshet_store_requests_total{folder=\"log\",method=\"put\"") > 0.0);
    assert!(lost > 0.0 && !metrics.contains("private"));
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn relayed_bytes_are_counted_both_ways_but_only_between_zones() {
    const RECORD_BYTES: usize = 100_000;
    for (node_flags, crossings) in [(vec![], 2), (vec!["--zone=only".to_owned()], 0)] {
        let options = ClusterOptions { nodes: 2, node_flags, ..ClusterOptions::default() };
        let mut cluster = Cluster::start(options).await.unwrap();
        cluster.wait_balanced().await.unwrap();
        let nodes = cluster.state().nodes;
        let relay = &nodes[1 - cluster.owner("s").await.unwrap()];
        let stream = Stream::new(&relay.url, "s", Version::Http1);
        let record = String::from_iter((0..RECORD_BYTES).map(|_| rand::random_range('a'..='z')));
        stream.put(&format!("\"{record}\"")).expect(201).await;
        stream.get("").expect(200).await;

        let metrics = scrape(&nodes[0].admin_url).await + &scrape(&nodes[1].admin_url).await;
        let bytes = sum(&metrics, "freshet_cross_zone_bytes_total");
        assert_eq!(bytes as usize / RECORD_BYTES, crossings, "{bytes} bytes");
        assert_eq!(sum(&metrics, "freshet_writer "), 2.0);
        cluster.stop().await.unwrap();
    }
}

#[tokio::test]
async fn every_series_that_an_alert_or_the_dashboard_names_exists() {
    let node = Solo::start().await;
    node.stream("s", Version::Http1).put("1").expect(201).await;
    let command = |line: &str| {
        let mut command = tokio::process::Command::new(programs::freshet().unwrap());
        command.env("FRESHET_SERVER", format!("http://{}", node.address()));
        command.args(line.split(' ')).current_dir(&node.dir).kill_on_drop(true);
        command
    };
    let _worker = command("feed s --group g --worker w").spawn().unwrap();
    let backup = command("backup --backups b --metrics-file b.prom").output().await.unwrap();
    assert!(backup.status.success(), "{backup:?}");
    let with_the_group = async {
        loop {
            match scrape(&node.admin_url()).await {
                metrics if metrics.contains("group=\"g\"") => return metrics,
                _ => tokio::time::sleep(Duration::from_millis(50)).await,
            }
        }
    };
    let mut metrics = tokio::time::timeout(crate::solo::PATIENCE, with_the_group).await.unwrap();
    metrics += &std::fs::read_to_string(node.dir.path().join("b.prom")).unwrap();
    let selector = Regex::new(r"\b((?:freshet|process)_\w+)(?:\{(.*?)\})?").unwrap();
    let matcher = Regex::new(r#"(\w+)=~?"(.*?)""#).unwrap();
    assert!(selector.find_iter(ALERTS).count() >= ALERTS.matches("- alert:").count());
    let dashboard: Value = serde_json::from_str(DASHBOARD).unwrap();
    let targets =
        dashboard["panels"].as_array().unwrap().iter().filter_map(|it| it["targets"].as_array());
    let queries = Vec::from_iter(targets.flatten().map(|target| target["expr"].as_str().unwrap()));
    assert!(!queries.is_empty() && queries.iter().all(|query| selector.is_match(query)));
    for selected in queries.iter().chain(&[ALERTS]).flat_map(|text| selector.captures_iter(text)) {
        let is_named = |line: &&str| line.split(['{', ' ']).next() == Some(&selected[1]);
        let series: String = metrics.lines().filter(is_named).collect();
        assert!(!series.is_empty(), "there is no {}", &selected[1]);
        let matchers = matcher.captures_iter(selected.get(2).map_or("", |it| it.as_str()));
        // Prometheus adds the job itself.
        for matched in matchers.filter(|matched| &matched[1] != "job") {
            for value in matched[2].split('|') {
                let label = format!("{}=\"{value}\"", &matched[1]);
                assert!(series.contains(&label), "no {} has {label}", &selected[1]);
            }
        }
    }
}

#[tokio::test]
async fn every_operation_of_the_api_is_counted_under_a_name() {
    let node = Solo::start().await;
    let (client, url) = (reqwest::Client::builder().no_proxy().build().unwrap(), node.address());
    let api = client.get(format!("http://{url}/openapi.json")).expect(200).await;
    let api: Value = api.json().await.unwrap();
    let mut requests = 1.0;
    for (path, operations) in api["paths"].as_object().unwrap() {
        for method in operations.as_object().unwrap().keys().filter(|it| *it != "parameters") {
            let method = method.to_uppercase().parse().unwrap();
            client.request(method, format!("http://{url}{path}")).send().await.unwrap();
            requests += 1.0;
        }
    }
    let metrics = scrape(&node.admin_url()).await;
    assert!(requests > 15.0 && sum(&metrics, "freshet_requests_total") == requests);
    assert!(!metrics.contains("call=\"other\""), "{metrics}");
}

#[test]
fn a_json_log_is_json_to_the_last_line() {
    let dir = tempfile::tempdir().unwrap();
    let mut node = Command::new(programs::freshet().unwrap());
    node.args(["serve", "--log-format", "json", "--sql", "sqlite:db", "--store", "ftp://bucket"]);
    for listener in ["--listen", "--admin-listen", "--peer-listen"] {
        node.args([listener, "127.0.0.1:0"]);
    }
    let log = String::from_utf8(node.env_clear().current_dir(&dir).output().unwrap().stderr);
    let lines: Vec<Value> =
        log.unwrap().lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let joining = lines.iter().find(|line| line["message"] == "joining").unwrap();
    assert!(joining["admin_url"].is_string() && joining["timestamp"].is_string());
    let last = lines.last().unwrap();
    assert!(last["level"] == "ERROR" && last["message"].as_str().unwrap().contains("--store"));
}
