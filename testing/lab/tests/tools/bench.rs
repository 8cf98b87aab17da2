//! Each benchmark at a small size. It checks every answer, and ends with the figures that scripts
//! read. Its timings count for nothing here.

use std::process::{Command, Stdio};

use serde_json::Value;

fn bench(line: &str) -> Value {
    let mut lab = Command::new(env!("CARGO_BIN_EXE_freshet-lab"));
    let output = lab.arg("bench").args(line.split(' ')).stderr(Stdio::inherit()).output().unwrap();
    let printed = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{printed}");
    serde_json::from_str(printed.lines().last().unwrap()).unwrap()
}

fn bench_storage(benchmark: &str) -> Value {
    let cluster = "--nodes=2 --idle-after=2s -- --threads=2 --checkpoint-every=200ms";
    bench(&format!("{benchmark} --json {cluster}"))
}

fn assert_reports(benchmark: &str, figures: &[&str]) {
    let load = "--rate 500 --streams 100 --workers 1 --warm-up 1s --duration 2s";
    assert_positive(&bench(&format!("{benchmark} {load} --json")), figures);
}

fn assert_positive(json: &Value, figures: &[&str]) {
    for figure in figures {
        assert!(json[figure].as_f64().is_some_and(|value| value > 0.0), "{figure} in {json}");
    }
}

#[test]
fn steady_reports_latency_with_the_cost_that_bought_it() {
    let figures = ["delivery_p99_ms", "bare_put_p99_ms", "put_per_s", "cpu_s_per_million"];
    let zones = ["writers", "cross_zone_dollars_per_month"];
    assert_reports("steady --tailers 100 --http 1.1", &[&figures[..], &zones].concat());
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
    let figures = ["creates_per_s", "appends_per_s"];
    assert_positive(&bench("bulk --streams 10000 --appends 3 --json"), &figures);
}

#[test]
fn batched_offers_records_through_several_producers() {
    let figures =
        bench("batched --nodes 1 --producers 4 --rate 2000 --warm-up 0s --duration 2s --json");
    assert_positive(&figures, &["records_per_s", "records_per_node_cpu_s", "ack_p99_ms"]);
}

#[test]
fn the_targets_load_gets_right_answers_through_a_kill() {
    let size = "--scale 0.001 --streams 100000 --histories 500 --listings 5 --workers 2";
    let steps = "--steps seed,costs,load --cost-rate 20 --cost-duration 1s --short-ttl 20s";
    let times = "--warm-up 0s --duration 6s --line-every 3s --kill-after 3s";
    let figures = bench(&format!(
        "target --nodes 2 {size} {steps} {times} --json -- --threads=2 --checkpoint-every=500ms"
    ));
    let timed = ["delivery_p99_ms", "replay_p99_ms", "kill_longest_wait_ms", "start_ready_s"];
    assert_positive(&figures, &timed);
    assert_positive(&figures, &["lone_replay_gets", "lone_listing_per_s", "dollars_per_month"]);
}

#[test]
fn workers_that_share_a_feed_get_every_record() {
    let load = "--rate 2000 --streams 200 --tailed 20 --warm-up 2s --duration 1s";
    assert_positive(&bench(&format!("feed --nodes 2 {load} --json")), &["feed_p99_over_tail"]);
}

#[test]
fn live_views_show_every_change_through_a_kill_and_idle_ones_are_not_sent_again() {
    let load =
        "--idle 300 --tokens --users 4 --rate 500 --streams 100 --warm-up 500ms --duration 1s";
    let figures = ["changes_timed", "idle_responses_lost_in_fault"];
    assert_positive(&bench(&format!("live-views {load} --json -- --threads=2")), &figures);
}

#[test]
fn the_first_screens_are_right_cold_and_warm() {
    let figures = ["latest_chats_warm_ms", "last_values_cold_ms", "state_after_all_warm_ms"];
    assert_positive(&bench_storage("views --chats=100 --devices=2500 --updates=1000"), &figures);
}

#[test]
fn large_records_are_replayed_and_outlive_their_node() {
    let load = "--rate-mb-s 20 --streams 4 --duration 2s --cores 0 --json -- --threads=2";
    assert_positive(&bench(&format!("large {load}")), &["write_mb_per_s", "replay_mb_per_s"]);
    let figures = ["small_p99_over_quiet", "failover_s"];
    assert_positive(&bench(&format!("large-failover {load}")), &figures);
}

#[test]
fn twenty_nodes_behind_pgbouncer_lose_two_and_every_stream_is_back_within_ten_seconds() {
    let figures = ["idle_sql_statements_per_s", "loaded_postgres_cores", "longest_unavailable_s"];
    assert_positive(&bench("scale --nodes 20 --duration 2s --json"), &figures);
}

#[test]
fn idle_streams_ask_nothing_of_the_store_and_outlive_every_node() {
    let figures = bench_storage("idle --streams=20000 --samples=50 --watch=3s");
    assert_eq!(figures["idle_other_store_requests"], 0);
    // Up to three nodes look for a rival's claim once a second.
    let watched_s = figures["idle_watched_s"].as_f64().unwrap();
    assert!(figures["idle_store_gets"].as_f64().unwrap() <= 3.0 * (watched_s + 1.0));
    assert_eq!(figures["streams_read_back"], 600);
}

#[test]
fn a_long_stream_replays_cold_and_a_crowded_one_remembers_its_first_producer() {
    let figures = bench_storage("replay --size=60MB --producers=5000 --samples=20");
    assert_eq!(figures["verify_clean"], true);
    assert_positive(&figures, &["replay_gets", "duplicate_refused_after_kill_ms"]);
}

#[test]
fn a_stream_with_many_producers_refuses_their_duplicates_after_a_failover() {
    let figures =
        bench_storage("producers --producers=20000 --id-bytes=256 --rate=10000 --samples=50");
    assert_eq!(figures["duplicates_refused"], 50);
    assert_positive(&figures, &["owner_peak_resident_mib", "neighbour_append_p99_over_control"]);
}

#[test]
fn a_day_of_chats_is_read_back_and_priced() {
    let month = bench("aged-chats --day-seconds=30 --days=1 --json");
    assert_positive(&month, &["records_read_back", "gets_per_cold_replay"]);
}

#[test]
fn a_month_of_the_targets_life_is_read_back_and_leaves_no_dead_record_behind() {
    let year = bench("aged --streams=400 --shrink=32 --months=1 --close-up-streams=0 --json");
    assert_positive(&year["months"][0], &["records_read_back", "million_stream_objects"]);
    // The clock is simulated, so the figure does not depend on the machine.
    let parts = year["months"][0]["amplification"].as_array().unwrap();
    let amplification: f64 = parts.iter().filter_map(Value::as_f64).sum();
    assert!((2.0..4.0).contains(&amplification), "{parts:?}");
}

#[test]
fn deleted_expired_and_trimmed_records_leave_the_bucket_without_being_touched() {
    let soak = "soak --duration=12s --scale=0.02 --churn=100 --lifetime=3s --reclaim-within=10s";
    let figures = bench_storage(soak);
    assert!(figures["bucket_over_live"].as_f64().unwrap() <= 1.3, "{figures}");
}
