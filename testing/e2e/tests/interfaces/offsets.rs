//! A saved offset reaches only the stream that gave it out, and those that begin with the same records.

use anyhow::Result;
use freshet_client::{
    Client, ContentType, Error, Offset, ProducerConfig, Refusal, Seq, Start, StreamTag,
};
use freshet_harness::Cluster;
use futures::TryStreamExt;
use reqwest::{Method, RequestBuilder, Response};
use serde_json::{Value, json};

use crate::balanced_cluster;

struct Api {
    cluster: Cluster,
    http: reqwest::Client,
}

impl Api {
    async fn start() -> Result<Self> {
        let http = reqwest::Client::builder().no_proxy().build()?;
        Ok(Self { cluster: balanced_cluster(1).await?, http })
    }

    fn ask(&self, method: Method, path: &str) -> RequestBuilder {
        self.http.request(method, format!("{}/v1/{path}", self.cluster.state().urls()[0]))
    }

    fn read(&self, stream: &str, from: Offset, more: &str) -> RequestBuilder {
        self.ask(Method::GET, &format!("stream/{stream}?offset={from}{more}"))
    }

    fn append(&self, stream: &str, records: Value) -> RequestBuilder {
        let request = self.ask(Method::POST, &format!("stream/{stream}"));
        request.header("freshet-create", "true").json(&records)
    }

    fn fork(&self, fork: &str, source: &str, at: Offset) -> RequestBuilder {
        self.ask(Method::PUT, &format!("stream/{fork}"))
            .header("stream-forked-from", format!("/v1/stream/{source}"))
            .header("stream-fork-offset", at.to_string())
    }

    async fn post(&self, path: &str, body: Value) -> Result<Value> {
        Ok(expect(200, self.ask(Method::POST, path).json(&body)).await?.json().await?)
    }

    /// Returns the end of a stream `s` of three records, whose name has passed to one of five.
    async fn reuse_name(&self) -> Result<Offset> {
        let saved = next_offset(204, self.append("s", json!(["a", "b", "c"]))).await?;
        expect(204, self.ask(Method::DELETE, "stream/s")).await?;
        expect(204, self.append("s", json!([0, 1, 2, 3, 4]))).await?;
        Ok(saved)
    }

    async fn stop_with_later_stream_intact(self) -> Result<()> {
        let records = expect(200, self.ask(Method::GET, "stream/s")).await?;
        assert_eq!(records.json::<Value>().await?, json!([0, 1, 2, 3, 4]));
        self.cluster.stop().await
    }
}

async fn expect(status: u16, request: RequestBuilder) -> Result<Response> {
    let response = request.send().await?;
    assert_eq!(response.status(), status, "{}", response.url());
    Ok(response)
}

pub fn offset_in(response: &Response, header: &str) -> Offset {
    response.headers()[header].to_str().unwrap().parse().unwrap()
}

async fn next_offset(status: u16, request: RequestBuilder) -> Result<Offset> {
    Ok(offset_in(&expect(status, request).await?, "stream-next-offset"))
}

#[tokio::test]
async fn a_saved_offset_neither_reads_trims_forks_nor_extends_a_later_stream() -> Result<()> {
    let api = Api::start().await?;
    let saved = api.reuse_name().await?;
    for live in ["", "&live=long-poll", "&live=sse"] {
        for seq in [0, 3, 5, 9] {
            expect(404, api.read("s", saved.tag.at(Seq(seq)), live)).await?;
        }
    }
    let events = api.ask(Method::GET, "stream/s?offset=-1&live=sse");
    expect(404, events.header("last-event-id", saved.to_string())).await?;
    expect(404, api.ask(Method::DELETE, &format!("stream/s?before={saved}"))).await?;
    expect(404, api.fork("fork", "s", saved)).await?;
    for (stream, end) in [("s", 5), ("unused", 0)] {
        let if_next = saved.tag.at(Seq(end)).to_string();
        expect(404, api.append(stream, json!("d")).header("freshet-if-next", if_next)).await?;
    }

    // A number is for whichever stream has the name. Its fork is not the one that the offset asks for.
    expect(201, api.fork("fork", "s", saved.seq.into())).await?;
    expect(409, api.fork("fork", "s", saved)).await?;
    api.stop_with_later_stream_intact().await
}

#[tokio::test]
async fn a_cluster_that_is_made_anew_refuses_the_offsets_of_the_earlier_one() -> Result<()> {
    let (earlier, later) = tokio::try_join!(Api::start(), Api::start())?;
    let saved = next_offset(204, earlier.append("s", json!(["a"]))).await?;
    expect(204, later.append("s", json!([0, 1, 2, 3, 4]))).await?;
    expect(404, later.read("s", saved, "")).await?;
    earlier.cluster.stop().await?;
    later.stop_with_later_stream_intact().await
}

#[tokio::test]
async fn every_offset_of_a_stream_names_it_even_in_a_refusal() -> Result<()> {
    let api = Api::start().await?;
    let end = next_offset(201, api.ask(Method::PUT, "stream/s").json(&[0, 1, 2])).await?;
    assert_ne!(end.tag, StreamTag::ANY);
    let at = |seq| end.tag.at(Seq(seq));
    let trim = api.ask(Method::DELETE, &format!("stream/s?before={}", at(1)));
    let close = api.ask(Method::POST, "stream/s").header("stream-closed", "true");
    for (status, request) in [
        (204, trim),
        (200, api.ask(Method::HEAD, "stream/s")),
        (200, api.read("s", at(1), "")),
        (200, api.read("s", Seq(1).into(), "&live=long-poll")),
        (400, api.read("s", at(4), "")),
        (400, api.read("s", at(4), "&live=sse")),
        (400, api.fork("fork", "s", at(4))),
        (412, api.append("s", json!(3)).header("freshet-if-next", at(2).to_string())),
        (204, close),
        (409, api.append("s", json!(3))),
    ] {
        assert_eq!(next_offset(status, request).await?, end, "{status}");
    }
    for live in ["", "&live=long-poll", "&live=sse"] {
        let trimmed = expect(410, api.read("s", at(0), live)).await?;
        assert_eq!(offset_in(&trimmed, "freshet-first-offset"), at(1));
    }
    let events = expect(200, api.read("s", at(1), "&live=sse")).await?.text().await?;
    assert!(events.contains(&format!("id:{end}:")), "{events}");
    assert!(events.contains(&format!(r#""streamNextOffset":"{end}""#)), "{events}");
    api.cluster.stop().await
}

#[tokio::test]
async fn a_fork_accepts_an_ancestors_offsets_only_as_far_as_it_has_that_ones_records() -> Result<()>
{
    let api = Api::start().await?;
    let root = next_offset(204, api.append("root", json!([0, 1, 2, 3, 4]))).await?.tag;
    let child = api.fork("child", "root", root.at(Seq(3))).json(&["c3", "c4"]);
    let child = next_offset(201, child).await?.tag;
    let grandchild = || api.fork("grandchild", "child", root.at(Seq(1)));
    expect(201, grandchild().json(&["g1", "g2", "g3", "g4"])).await?;
    expect(200, grandchild()).await?;

    let rest = expect(200, api.read("child", root.at(Seq(2)), "")).await?;
    assert_eq!(rest.json::<Value>().await?, json!([2, "c3", "c4"]));
    for (stream, tag, shared) in
        [("child", root, 3), ("grandchild", root, 1), ("grandchild", child, 1)]
    {
        expect(200, api.read(stream, tag.at(Seq(shared)), "&live=long-poll")).await?;
        expect(404, api.read(stream, tag.at(Seq(shared + 1)), "")).await?;
    }
    expect(404, api.read("root", child.at(Seq(4)), "")).await?;
    api.cluster.stop().await
}

#[tokio::test]
async fn batch_calls_and_feeds_give_offsets_that_no_later_stream_accepts() -> Result<()> {
    let api = Api::start().await?;
    let saved = api.reuse_name().await?.tag;
    let old = |seq| saved.at(Seq(seq)).to_string();
    let items = json!([
        {"read": {"stream": "s", "from": old(3)}},
        {"trim": {"stream": "s", "before": old(3)}},
        {"append": {"stream": "s", "records": [5], "if_next": old(5)}},
    ]);
    let mut results = serde_json::from_value::<Vec<Value>>(api.post("batch", items).await?)?;
    for seq in [3, 5] {
        results.push(api.post("tail", json!([{"stream": "s", "from": old(seq)}])).await?);
    }
    assert_eq!(Vec::from_iter(results.iter().map(|it| &it["error"]["code"])), ["not_found"; 5]);

    let end = next_offset(204, api.append("t", json!([0]))).await?;
    let items = json!([
        {"append": {"stream": "t", "records": [1], "if_next": end.to_string(), "close": true}},
        {"read": {"stream": "t", "from": end.to_string()}},
        {"trim": {"stream": "t", "before": end.to_string()}},
    ]);
    let results = api.post("batch", items).await?;
    assert_eq!(results[1]["read"]["records"], json!([1]));
    assert_eq!(results[2]["found"]["first"], 1);
    let line = api.post("tail", json!([{"stream": "t", "from": end.to_string()}])).await?;
    let feed = api.ask(Method::POST, "feed").json(&json!({"prefix": "t", "live": false}));
    let feed = expect(200, feed).await?.text().await?;
    let change = feed.lines().rfind(|line| line.starts_with(r#"{"change""#)).unwrap();
    let change = &serde_json::from_str::<Value>(change)?["change"];
    let (appended, read) = (&results[0]["appended"], &results[1]["read"]);
    for result in [appended, read, &results[2]["found"], &line["read"], change] {
        assert_eq!(result["next_offset"], end.tag.at(Seq(2)).to_string(), "{result}");
    }
    api.stop_with_later_stream_intact().await
}

#[tokio::test]
async fn the_rust_client_goes_on_from_a_saved_offset_only_in_its_own_stream() -> Result<()> {
    let api = Api::start().await?;
    let saved = api.reuse_name().await?;
    let client = Client::connect(api.cluster.state().urls()).await?;
    let (stream, fork) = (client.stream("s")?, client.stream("fork")?);
    let other = Error::from(Refusal::OtherStream);
    assert_eq!(stream.read(saved.into()).await.unwrap_err(), other);
    assert_eq!(stream.tail(saved.into()).try_next().await.unwrap_err(), other);
    assert_eq!(stream.trim(saved).await.unwrap_err(), other);
    assert_eq!(fork.fork_at(stream.name(), saved).await.unwrap_err(), Refusal::NotFound.into());

    let own = stream.read(Start::Oldest).await?.next_offset().at_most(Seq(4));
    let rest = stream.tail(own.into()).try_next().await?.unwrap();
    assert_eq!(Vec::from_iter(rest.bodies()), [b"4"]);
    fork.fork_at(stream.name(), own).await?;
    assert_eq!(fork.trim(own).await?.first, Seq(4));
    api.stop_with_later_stream_intact().await
}

#[tokio::test]
async fn no_position_that_an_append_has_returned_trims_a_later_stream() -> Result<()> {
    let api = Api::start().await?;
    let client = Client::connect(api.cluster.state().urls()).await?;
    let stream = client.stream("s")?;
    stream.create(ContentType::JSON).await?;
    let results = api.post("batch", json!([{"append": {"stream": "s", "records": ["a"]}}])).await?;
    let producer = client.producer(ProducerConfig::of(ContentType::JSON));
    let returned = [
        results[0]["appended"]["next_offset"].as_str().unwrap_or_default().parse()?,
        stream.append(ContentType::JSON, &["1"]).await?.end,
        producer.append(stream.name(), "2").await?.await?,
        stream.close().await?,
    ];
    let info = stream.info().await?;
    assert_eq!(returned, [1, 2, 2, 3].map(|seq| info.offset(Seq(seq))));

    stream.delete().await?;
    expect(204, api.append("s", json!([0, 1, 2, 3, 4]))).await?;
    for offset in returned {
        assert_eq!(stream.trim(offset).await.unwrap_err(), Refusal::OtherStream.into());
    }
    api.stop_with_later_stream_intact().await
}
