//! How a node explains a request: in `Server-Timing`, in its log and in a trace.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use freshet_fake_s3::{Conditions, Latency};
use freshet_harness::{Cluster, ClusterOptions};
use futures::future::join_all;
use futures::{StreamExt, stream};
use reqwest::{Client, Method, RequestBuilder, Response};
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};

use crate::collector::Collector;
use crate::expect::{Expect, header};
use crate::solo::{PATIENCE, Solo};
use crate::stream::{Stream, VERSIONS, Version, offset};

const DELAY_MS: u64 = 400;
const CALLERS_SPAN: u64 = 0xca11;

fn traced(request: RequestBuilder, trace: u128, is_sampled: bool) -> RequestBuilder {
    request.header(
        "traceparent",
        format!("00-{trace:032x}-{CALLERS_SPAN:016x}-0{}", u8::from(is_sampled)),
    )
}

fn timing(response: &Response) -> BTreeMap<String, u64> {
    let entries = header(response, "server-timing").unwrap().split(',');
    let entries = entries.map(|entry| entry.split_once(";dur=").unwrap());
    entries.map(|(name, ms)| (name.to_owned(), ms.parse().unwrap())).collect()
}

fn id(response: &Response) -> String {
    header(response, "freshet-request-id").unwrap().to_owned()
}

fn client() -> Client {
    Client::builder().no_proxy().build().unwrap()
}

/// Two nodes that export traces, of which one only relays the calls for the stream `private`.
struct TracedCluster {
    cluster: Cluster,
    collector: Collector,
    owner: usize,
    url: String,
    stream: Stream,
}

impl TracedCluster {
    async fn start(flags: &[&str]) -> Self {
        let collector = Collector::start().await;
        let node_env = vec![
            ("OTEL_EXPORTER_OTLP_ENDPOINT", collector.url.clone()),
            ("OTEL_BSP_SCHEDULE_DELAY", "20".to_owned()),
        ];
        let node_flags = flags.iter().chain(&["--slow-request=200ms"]).map(|it| it.to_string());
        let options = ClusterOptions {
            nodes: 2,
            node_flags: node_flags.collect(),
            node_env,
            ..ClusterOptions::default()
        };
        let mut cluster = Cluster::start(options).await.unwrap();
        cluster.store_control().unwrap().set_conditions(Conditions::perfect()).await.unwrap();
        cluster.wait_balanced().await.unwrap();
        let owner = cluster.pin_to_owner("private").await.unwrap();
        let url = cluster.state().nodes[1 - owner].url.clone();
        let stream = Stream::new(&url, "private", Version::Http2);
        stream.put("\"private\"").expect(201).await;
        Self { cluster, collector, owner, url, stream }
    }

    fn batch(&self) -> RequestBuilder {
        let items = json!([{"append": {"stream": "private", "records": ["private"]}}]);
        client().post(format!("{}/v1/batch", self.url)).json(&items)
    }

    async fn delay_store(&self, ms: u64) {
        let latency = Latency::Uniform { min_ms: ms as f64, max_ms: ms as f64 + 1.0 };
        let conditions = Conditions { latency, ..Conditions::perfect() };
        self.cluster.store_control().unwrap().set_conditions(conditions).await.unwrap();
    }

    /// Appends a record that is large enough to show when the caches have been emptied, and waits for that.
    async fn make_cold(&self) {
        let record = String::from_iter((0..100_000).map(|_| rand::random_range('a'..='z')));
        self.stream.post(&format!("\"{record}\"")).expect(204).await;
        let cooling = async {
            loop {
                let gauges = self.cluster.gauges(self.owner).await.unwrap();
                if gauges.warm_streams + gauges.unchecked_bytes == 0 && gauges.cached_bytes < 20_000
                {
                    return;
                }
                sleep(Duration::from_millis(50)).await;
            }
        };
        timeout(PATIENCE, cooling).await.unwrap();
    }

    /// Checks that the header gives `phase` at least so long, and that the trace and the log agree with it.
    /// Returns the header's times.
    async fn check_blame(
        &self,
        response: Response,
        trace: u128,
        phase: &str,
        ms: u64,
    ) -> BTreeMap<String, u64> {
        let (mut phases, id) = (timing(&response), id(&response));
        let total = phases.remove("total").unwrap();
        assert!(phases.get(phase) >= Some(&ms), "{phase} in {phases:?}");
        // Each phase is rounded.
        assert!(
            phases.values().sum::<u64>() <= total + phases.len() as u64,
            "{phases:?} in {total}"
        );

        let (whole, children) = self.collector.request_in(trace).await;
        assert_eq!(whole.parent_span_id, CALLERS_SPAN.to_be_bytes());
        let spans = children.into_iter().map(|it| {
            assert!(whole.start_time_unix_nano <= it.start_time_unix_nano);
            assert!(it.end_time_unix_nano <= whole.end_time_unix_nano);
            (it.name, (it.end_time_unix_nano - it.start_time_unix_nano) / 1_000_000)
        });
        let spans = BTreeMap::from_iter(spans);
        assert!(spans.keys().eq(phases.keys()), "{spans:?} and {phases:?}");
        assert!(spans[phase].abs_diff(phases[phase]) <= phases.len() as u64);
        let attributes = format!("{:?}", whole.attributes);
        assert!(attributes.contains(&id) && !attributes.contains("private"), "{attributes}");

        let read_log = || self.cluster.log_of(1 - self.owner).unwrap();
        let logged = async {
            while !read_log().contains(&id) {
                sleep(Duration::from_millis(20)).await;
            }
        };
        timeout(PATIENCE, logged).await.expect("a slow request is logged");
        let log = read_log();
        let line = log.lines().find(|line| line.contains(&id)).unwrap();
        assert!(line.contains(header(&response, "server-timing").unwrap()), "{line}");
        assert!(line.contains(&format!("{trace:032x}")) && !log.contains("private"), "{line}");
        phases
    }
}

#[tokio::test]
async fn a_slow_store_shows_as_the_wal_and_a_slow_peer_as_the_relay() {
    let mut it = TracedCluster::start(&[]).await;
    it.delay_store(DELAY_MS).await;
    for (trace, request, status) in [(1, it.stream.post("1"), 204), (2, it.batch(), 200)] {
        let response = traced(request, trace, true).expect(status).await;
        let phases = it.check_blame(response, trace, "wal", DELAY_MS).await;
        assert!(!phases.contains_key("load") && !phases.contains_key("store"), "{phases:?}");
    }

    it.delay_store(0).await;
    for (trace, request, status) in [(3, it.stream.post("1"), 204), (4, it.batch(), 200)] {
        it.cluster.pause(it.owner).unwrap();
        let resuming = async {
            sleep(Duration::from_millis(DELAY_MS)).await;
            it.cluster.resume(it.owner).unwrap();
        };
        let (response, ()) = tokio::join!(traced(request, trace, true).expect(status), resuming);
        // The pause began before the request had reached the relay.
        it.check_blame(response, trace, "relay", DELAY_MS / 2).await;
    }
    it.cluster.stop().await.unwrap();
}

#[tokio::test]
async fn a_slow_store_shows_as_the_load_of_a_cold_stream_and_as_the_read_of_its_records() {
    let it = TracedCluster::start(&["--idle-after=1s", "--checkpoint-every=200ms"]).await;
    it.make_cold().await;
    it.delay_store(DELAY_MS).await;

    let response = traced(it.stream.post("1"), 1, true).expect(204).await;
    let phases = it.check_blame(response, 1, "load", DELAY_MS).await;
    assert!(phases["wal"] >= DELAY_MS, "{phases:?}");
    let response = traced(it.stream.get(""), 2, true).expect(200).await;
    it.check_blame(response, 2, "store", DELAY_MS).await;

    it.delay_store(0).await;
    it.make_cold().await;
    it.delay_store(DELAY_MS).await;
    let response =
        traced(client().get(format!("{}/v1/streams", it.url)), 3, true).expect(200).await;
    it.check_blame(response, 3, "store", DELAY_MS).await;
    it.delay_store(0).await;
    it.cluster.stop().await.unwrap();
}

#[tokio::test]
async fn a_slow_request_is_logged_if_its_client_gives_up_but_a_wait_for_records_is_not_slow() {
    let it = TracedCluster::start(&[]).await;
    let poll = || it.stream.get(&format!("?offset={}&live=long-poll", offset(1))).expect(200);
    let appending = async {
        sleep(Duration::from_millis(5 * DELAY_MS)).await;
        it.stream.post("1").expect(204).await
    };
    for response in tokio::join!(join_all([poll(), poll()]), appending).0 {
        let phases = timing(&response);
        assert!(phases.values().sum::<u64>() < phases["total"] * 3 / 2, "{phases:?}");
    }

    it.delay_store(2 * DELAY_MS).await;
    let stream = Stream::new(&it.url, "private", Version::Http1);
    stream.post("1").timeout(Duration::from_millis(DELAY_MS * 3 / 2)).send().await.unwrap_err();
    it.delay_store(0).await;
    let is_logged = |line: &str| line.contains("given up") && line.contains("call=\"append\"");
    let logging = async {
        while !it.cluster.log_of(1 - it.owner).unwrap().lines().any(is_logged) {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(PATIENCE, logging).await.unwrap();
    it.cluster.stop().await.unwrap();
}

#[tokio::test]
async fn hundreds_of_refusals_leave_a_few_lines_without_the_token() {
    let options = ClusterOptions {
        nodes: 1,
        tenants: 1,
        node_flags: vec!["--tenants".to_owned()],
        ..ClusterOptions::default()
    };
    let cluster = Cluster::start(options).await.unwrap();
    let (state, token, client) = (cluster.state(), cluster.token_for("t").unwrap(), client());
    let limits = client.put(format!("{}/tenants/t/limits", state.nodes[0].admin_url));
    let limits = limits.bearer_auth(state.admin_token.as_ref().unwrap());
    limits.json(&json!({"operations_per_s": 1})).send().await.unwrap().error_for_status().unwrap();

    let began = Instant::now();
    let list = |_| {
        let request = client.get(format!("{}/v1/streams", state.nodes[0].url));
        request.bearer_auth(&token).header("prefer", "wait=0").send()
    };
    let responses = stream::iter(0..300).map(list).buffer_unordered(8).map(Result::unwrap);
    let responses: Vec<_> = responses.map(|it| (it.status(), id(&it))).collect().await;
    let refused = Vec::from_iter(responses.iter().filter(|(status, _)| *status == 429));
    assert!(refused.len() > 200, "{responses:?}");

    let log = cluster.log_of(0).unwrap();
    let lines = Vec::from_iter(log.lines().filter(|line| line.contains("has been refused")));
    assert!((10..=20 + began.elapsed().as_secs() as usize).contains(&lines.len()), "{log}");
    for line in lines {
        assert!(line.contains("call=\"list\" status=429 reason=\"limit\""), "{line}");
        assert!(refused.iter().any(|(_, id)| line.contains(id)), "{line}");
    }
    assert!(!log.contains(&token));
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn every_answer_has_an_id_of_its_own_which_a_page_can_read_and_reads_still_revalidate() {
    let node = Solo::start().await;
    let mut ids = BTreeSet::new();
    for version in VERSIONS {
        let stream = node.stream(&format!("{version:?}"), version);
        stream.put("1").expect(201).await;
        let tag = header(&stream.get("").expect(200).await, "etag").unwrap().to_owned();
        for (request, status) in [
            (stream.get("").header("if-none-match", tag), 304),
            (stream.post("2").header("traceparent", "nonsense"), 204),
            (stream.get("?offset=-1&live=sse"), 200),
            (stream.get("?offset=nonsense"), 400),
            (stream.request(Method::HEAD, "-absent"), 404),
        ] {
            let response = request.header("origin", "http://localhost:3000").expect(status).await;
            assert!(ids.insert(id(&response)) && timing(&response).contains_key("total"));
            assert_eq!(header(&response, "access-control-expose-headers"), Some("*"));
            assert_eq!(header(&response, "timing-allow-origin"), Some("http://localhost:3000"));
        }
    }
}

async fn solo_exporting_to(url: &str) -> Solo {
    let env = [("OTEL_EXPORTER_OTLP_ENDPOINT", url), ("OTEL_BSP_SCHEDULE_DELAY", "20")];
    let node = Solo::spawn_with(&["--slow-request=1h"], &env);
    node.wait_for("/ready").await;
    node
}

#[tokio::test]
async fn callers_decide_what_is_sampled_but_only_up_to_a_rate() {
    let collector = Collector::start().await;
    let mut node = solo_exporting_to(&collector.url).await;
    let stream = node.stream("s", Version::Http2);
    traced(stream.put("1"), 1, false).expect(201).await;

    let began = Instant::now();
    let flood = stream::iter(0..5000).map(|_| traced(stream.request(Method::OPTIONS, ""), 2, true));
    flood.for_each_concurrent(32, async |request| drop(request.expect(204).await)).await;
    let allowed = 102 + began.elapsed().as_millis() as usize / 10;
    // A node sends its last spans as it stops.
    assert!(node.terminate().await.success());
    assert_eq!(collector.count_requests_in(1), 0);
    let sampled = collector.count_requests_in(2);
    assert!((100..=allowed).contains(&sampled), "{sampled} of {allowed}");
}

#[tokio::test]
async fn a_node_serves_and_stops_while_its_collector_never_answers() {
    let collector = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", collector.local_addr().unwrap());
    let env = [
        ("OTEL_EXPORTER_OTLP_ENDPOINT", &*url),
        ("OTEL_EXPORTER_OTLP_TIMEOUT", "3600000"),
        ("OTEL_BSP_MAX_QUEUE_SIZE", "4"),
        ("OTEL_BSP_SCHEDULE_DELAY", "20"),
    ];
    let mut node = Solo::spawn_with(&[], &env);
    node.wait_for("/ready").await;
    let stream = node.stream("s", Version::Http2);
    stream.put("1").expect(201).await;
    let _export = timeout(PATIENCE, collector.accept()).await.unwrap().unwrap();
    timeout(PATIENCE, join_all((0..100).map(|_| stream.post("2").expect(204)))).await.unwrap();
    assert!(node.terminate().await.success());
}

#[tokio::test]
async fn the_console_of_an_idle_node_has_the_latencies_of_the_others() {
    let it = TracedCluster::start(&[]).await;
    let url = format!("{}/console/overview", it.cluster.state().nodes[it.owner].admin_url);
    let client = client();
    let counting = async {
        loop {
            it.stream.post("1").expect(204).await;
            let overview: Value = client.get(&url).expect(200).await.json().await.unwrap();
            let has_any =
                |of| overview["latencies"][of].as_array().unwrap().iter().any(|it| it != 0);
            if has_any("writes") && has_any("wal_puts") {
                return;
            }
        }
    };
    timeout(PATIENCE, counting).await.unwrap();
    it.cluster.stop().await.unwrap();
}
