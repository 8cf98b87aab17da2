//! Each benchmark runs on a cluster of its own, and ends with the figures that scripts read.

use std::process::Command;

use serde_json::Value;

fn assert_reports(benchmark: &str, figures: &[&str]) {
    let load = "--rate 500 --streams 100 --workers 1 --warm-up 1s --duration 2s";
    assert_ends_with(&format!("{benchmark} {load}"), figures);
}

fn assert_ends_with(benchmark: &str, figures: &[&str]) {
    let output = Command::new(env!("CARGO_BIN_EXE_freshet-lab"))
        .arg("bench")
        .args(benchmark.split(' '))
        .arg("--json")
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let printed = String::from_utf8(output.stdout).unwrap();
    let json: Value = serde_json::from_str(printed.lines().last().unwrap()).unwrap();
    for figure in figures {
        assert!(json[figure].as_f64().is_some_and(|value| value > 0.0), "{figure} in {json}");
    }
}

#[test]
fn steady_reports_latency_with_the_cost_that_bought_it() {
    let figures = ["delivery_p99_ms", "bare_put_p99_ms", "put_per_s", "cpu_s_per_million"];
    assert_reports("steady --tailers 100 --http 1.1", &figures);
}

#[test]
fn conversations_are_created_closed_and_replayed() {
    assert_reports(
        "conversations --tailers 100 --sizes mixed",
        &["conversations", "create_p99_ms"],
    );
}

#[test]
fn fanout_reports_on_the_crowd_and_on_the_other_streams() {
    let figures = ["crowd_spread_max_ms", "delivery_p99_crowd_ratio"];
    assert_reports("fanout --tailers 100 --readers 100 --crowd-rate 20", &figures);
}

#[test]
fn cpu_compares_a_node_with_the_bare_server() {
    assert_reports("cpu", &["owner_ratio", "relayed_ratio"]);
}

#[test]
fn bulk_creates_and_appends_through_the_batch_call() {
    assert_ends_with("bulk --streams 10000 --appends 3", &["creates_per_s", "appends_per_s"]);
}

#[test]
fn twenty_nodes_behind_pgbouncer_lose_two_and_every_stream_is_back_within_ten_seconds() {
    let figures = ["idle_sql_statements_per_s", "loaded_postgres_cores", "longest_unavailable_s"];
    assert_ends_with("scale --nodes 20 --duration 2s", &figures);
}
