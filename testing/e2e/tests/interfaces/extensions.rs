//! What Freshet adds to the protocol, over plain HTTP, from before a kill of the owner to after it.

use std::io::Read;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use freshet_client::{Client, Item, Op, Seq, StreamName};
use freshet_harness::Cluster;
use futures::TryStreamExt;
use reqwest::{Method, RequestBuilder, Response};
use serde_json::{Value, json};

use crate::balanced_cluster;
use crate::offsets::offset_in;

/// The stream `s`, through a node that does not own it.
struct Api {
    cluster: Cluster,
    owner: usize,
    url: String,
    http: reqwest::Client,
}

impl Api {
    async fn start() -> Result<Self> {
        let cluster = balanced_cluster(3).await?;
        let owner = cluster.owner("s").await?;
        let url = cluster.state().urls().remove((owner + 1) % 3);
        Ok(Self { cluster, owner, url, http: reqwest::Client::builder().no_proxy().build()? })
    }

    async fn kill_owner(&mut self) -> Result<()> {
        self.cluster.kill(self.owner).await
    }

    fn ask(&self, method: Method, path: &str) -> RequestBuilder {
        self.http.request(method, format!("{}/v1/{path}", self.url))
    }

    fn write(&self, method: Method, records: Value) -> RequestBuilder {
        self.ask(method, "stream/s").json(&records)
    }

    fn get(&self, query: &str) -> RequestBuilder {
        self.ask(Method::GET, &format!("stream/s?{query}"))
    }

    async fn read(&self, query: &str) -> Result<Value> {
        Ok(expect(200, self.get(query)).await?.json().await?)
    }

    async fn batch(&self, items: Value) -> Result<Value> {
        Ok(expect(200, self.ask(Method::POST, "batch").json(&items)).await?.json().await?)
    }
}

async fn expect(status: u16, request: RequestBuilder) -> Result<Response> {
    let response = request.send().await?;
    assert_eq!(response.status(), status, "{}", response.url());
    Ok(response)
}

fn offset(seq: u64) -> String {
    format!("{seq:016}_0000000000000000")
}

#[tokio::test]
async fn conditions_trims_numbers_and_times_are_the_same_under_the_next_owner() -> Result<()> {
    let mut api = Api::start().await?;
    expect(201, api.write(Method::PUT, json!(["a", "b"]))).await?;
    // The record that follows must be of a later millisecond.
    tokio::time::sleep(Duration::from_millis(2)).await;
    let next_at = |api: &Api, seq, record| {
        api.write(Method::POST, record).header("freshet-if-next", offset(seq))
    };
    expect(204, next_at(&api, 2, json!("c"))).await?;
    expect(204, api.ask(Method::DELETE, &format!("stream/s?before={}", offset(1)))).await?;
    let numbered = api.read("format=records").await?;
    assert_eq!((&numbered[1]["seq"], &numbered[1]["json"]), (&json!(2), &json!("c")));

    api.kill_owner().await?;
    assert_eq!(api.read("format=records").await?, numbered);
    expect(410, api.get(&format!("offset={}", offset(0)))).await?;
    expect(412, next_at(&api, 2, json!("late"))).await?;
    expect(204, next_at(&api, 3, json!("d")).header("stream-closed", "true")).await?;
    assert_eq!(api.read("last=2").await?, json!(["c", "d"]));
    let stored = Duration::from_millis(numbered[1]["timestamp_ms"].as_u64().unwrap());
    let since = humantime::format_rfc3339_millis(SystemTime::UNIX_EPOCH + stored);
    assert_eq!(api.read(&format!("since={since}")).await?, json!(["c", "d"]));
    let events = api.get("format=records&offset=-1&live=sse").send().await?.text().await?;
    let data = events.lines().find_map(|line| line.strip_prefix("data:")).unwrap();
    assert_eq!(serde_json::from_str::<Value>(data)?[1], numbered[1]);
    api.cluster.stop().await
}

#[tokio::test]
async fn a_batch_that_is_sent_again_after_a_failover_is_stored_once() -> Result<()> {
    let mut api = Api::start().await?;
    let producer = json!({"id": "p", "epoch": 0, "seq": 0});
    let append = json!({"append": {
        "stream": "s", "base64": ["aGk=", "/w=="], "content_type": "text/plain",
        "create": true, "retention": 600, "producer": producer,
    }});
    assert_eq!(api.batch(json!([append])).await?[0]["appended"]["duplicate"], false);

    api.kill_owner().await?;
    let results = api.batch(json!([append, {"inspect": {"stream": "s"}}])).await?;
    assert_eq!(results[0]["appended"]["duplicate"], true);
    assert_eq!(results[1]["found"]["retention"], 600);
    let records = api.read("format=records").await?;
    assert_eq!([&records[0]["text"], &records[1]["base64"]], ["hi", "/w=="]);
    assert!(records[2].is_null());
    api.cluster.stop().await
}

#[tokio::test]
async fn the_next_owner_trims_what_has_grown_old() -> Result<()> {
    let mut api = Api::start().await?;
    let create =
        |seconds| api.write(Method::PUT, json!("old")).header("freshet-retention", seconds);
    expect(400, create(0)).await?;
    assert_eq!(expect(201, create(3)).await?.headers()["freshet-retention"], "3");
    expect(409, create(4)).await?;

    api.kill_owner().await?;
    let trimmed = async {
        while api.read("").await? != json!([]) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        anyhow::Ok(())
    };
    tokio::time::timeout(Duration::from_secs(60), trimmed).await??;
    let gone = expect(410, api.get(&format!("offset={}", offset(0)))).await?;
    assert_eq!(offset_in(&gone, "freshet-first-offset").seq, Seq(1));
    api.cluster.stop().await
}

#[tokio::test]
async fn a_listing_goes_on_from_its_cursor_when_an_owner_is_killed() -> Result<()> {
    let mut api = Api::start().await?;
    let client = Client::connect(api.cluster.state().urls()).await?;
    let name = |name: &str| StreamName::new(name).unwrap();
    let names = Vec::from_iter((0..2500).map(|number| name(&format!("a+b &ü/{number:04}"))));
    let all = names.iter().cloned().chain(["a", "a b &ü/0", "b"].map(name));
    let creates = all.map(|name| Item { name, op: Op::Create(Default::default()) });
    assert!(client.batch(creates).await.iter().all(Result::is_ok));
    let first_page = client.list("a+b &ü/", None, 700).await?;
    assert_eq!(first_page.next_after.as_ref(), Some(&names[699]));

    api.kill_owner().await?;
    let second_page = client.list("a+b &ü/", first_page.next_after, 1).await?;
    assert_eq!(second_page.streams[0].name, names[700]);
    let listed: Vec<_> = client.list_all("a+b &ü/").map_ok(|it| it.name).try_collect().await?;
    assert_eq!(listed, names);
    let page: Value = api.ask(Method::GET, "streams?prefix=b").send().await?.json().await?;
    let content_type = "application/octet-stream";
    let changed = client.stream("b")?.info().await?.activity.unwrap().changed;
    let b = json!({
        "name": "b", "content_type": content_type, "first": 0, "next": 0, "closed": false,
        "bytes": 0, "changed_ms": changed,
    });
    assert_eq!(page, json!({"streams": [b], "next_after": null}));
    api.cluster.stop().await
}

#[tokio::test]
async fn large_answers_are_compressed_and_their_tags_hold_under_the_next_owner() -> Result<()> {
    let mut api = Api::start().await?;
    expect(201, api.write(Method::PUT, Value::from_iter(0..50_000))).await?;
    let creates = (0..50).map(|number| json!({"create": {"stream": format!("t/{number}")}}));
    api.batch(creates.collect()).await?;
    let read = json!([{"read": {"stream": "s"}}]);
    for request in [
        api.get("last=1000"),
        api.get("offset=-1&live=long-poll"),
        api.ask(Method::GET, "streams"),
        api.ask(Method::POST, "batch").json(&read),
    ] {
        let plain = request.try_clone().unwrap().send().await?;
        assert_eq!(plain.headers()["vary"], "accept-encoding");
        let plain = plain.bytes().await?;
        for coding in ["gzip", "zstd"] {
            let request = request.try_clone().unwrap().header("accept-encoding", coding);
            let response = expect(200, request).await?;
            assert_eq!(response.headers()["content-encoding"], coding);
            let (packed, mut unpacked) = (response.bytes().await?, Vec::new());
            match coding {
                "gzip" => flate2::read::GzDecoder::new(&*packed).read_to_end(&mut unpacked)?,
                _ => zstd::Decoder::new(&*packed)?.read_to_end(&mut unpacked)?,
            };
            assert!(unpacked == plain && packed.len() < plain.len());
        }
    }
    let gzip = |api: &Api, query| api.get(query).header("accept-encoding", "gzip");
    for small in ["last=10", "last=1000&live=long-poll"] {
        let response = expect(200, gzip(&api, small)).await?;
        assert_eq!(response.headers().get("content-encoding"), None);
    }
    let tag = expect(200, gzip(&api, "")).await?.headers()["etag"].clone();
    assert!(tag.as_bytes().starts_with(b"W/"));

    api.kill_owner().await?;
    let same = expect(304, gzip(&api, "").header("if-none-match", &tag)).await?;
    assert_eq!(
        [&same.headers()["etag"], &same.headers()["vary"]],
        [tag.to_str()?, "accept-encoding"]
    );
    api.cluster.stop().await
}

#[tokio::test]
async fn numbered_records_come_in_bounded_parts_and_none_is_skipped() -> Result<()> {
    let api = Api::start().await?;
    expect(201, api.write(Method::PUT, json!(vec![0; 70_000]))).await?;
    expect(204, api.write(Method::POST, json!(1))).await?;
    let part = expect(200, api.get("format=records")).await?;
    assert_eq!(offset_in(&part, "stream-next-offset").seq, Seq(65_536));
    assert_eq!(part.headers().get("stream-up-to-date"), None);
    let rest = expect(200, api.get(&format!("format=records&offset={}", offset(65_536)))).await?;
    assert_eq!(offset_in(&rest, "stream-next-offset").seq, Seq(70_001));
    api.cluster.stop().await
}

/// Makes each kind of request that `@durable-streams/proxy` 0.1.6 makes. The package itself is not
/// on npm, so no test can install it.
#[tokio::test]
async fn a_stream_is_also_served_under_the_plural_path() -> Result<()> {
    let api = Api::start().await?;
    let plural = |method| api.ask(method, "streams/s");
    let bytes = |method| plural(method).header("content-type", "application/octet-stream");
    expect(201, bytes(Method::PUT).header("stream-ttl", 86400)).await?;
    expect(204, bytes(Method::POST).body("hello")).await?;
    expect(204, plural(Method::POST).header("stream-closed", "true")).await?;
    expect(200, plural(Method::HEAD)).await?;
    let events = expect(200, api.ask(Method::GET, "streams/s?offset=-1&live=sse")).await?;
    assert!(events.text().await?.contains("aGVsbG8="));
    assert_eq!(expect(200, api.get("")).await?.text().await?, "hello");

    let fork = api.ask(Method::PUT, "streams/f").header("stream-forked-from", "/v1/streams/s");
    expect(201, fork).await?;
    expect(204, plural(Method::DELETE)).await?;
    expect(410, api.get("")).await?;
    api.cluster.stop().await
}
