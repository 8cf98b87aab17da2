//! The storage benchmarks at small sizes. They check every answer; their timings count for nothing.

use std::process::{Command, Stdio};

use serde_json::Value;

fn bench(line: &str) -> Value {
    let output = Command::new(env!("CARGO_BIN_EXE_freshet-lab"))
        .arg("bench")
        .args(line.split(' '))
        .args([
            "--json",
            "--nodes=2",
            "--idle-after=2s",
            "--",
            "--threads=2",
            "--checkpoint-every=200ms",
        ])
        .stderr(Stdio::inherit())
        .output()
        .unwrap();
    let printed = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{printed}");
    serde_json::from_str(printed.lines().last().unwrap()).unwrap()
}

#[test]
fn idle_streams_ask_nothing_of_the_store_and_outlive_every_node() {
    let figures = bench("idle --streams=20000 --samples=50 --watch=3s");
    assert_eq!(figures["idle_store_requests"], 0);
    assert_eq!(figures["streams_read_back"], 600);
}

#[test]
fn a_long_stream_replays_cold_and_a_crowded_one_remembers_its_first_producer() {
    let figures = bench("replay --size=60MB --producers=5000 --samples=20");
    assert_eq!(figures["verify_clean"], true);
}

#[test]
fn deleted_expired_and_trimmed_records_leave_the_bucket_untouched() {
    let figures =
        bench("soak --duration=12s --scale=0.02 --churn=100 --lifetime=3s --reclaim-within=10s");
    assert!(figures["bucket_over_live"].as_f64().unwrap() <= 1.3, "{figures}");
}
