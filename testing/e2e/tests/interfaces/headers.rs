//! Records with headers: every way to write and to read them, and what they must outlast.

use anyhow::Result;
use freshet_client::{Client, ContentType, Headers, ProducerConfig, Start};
use freshet_harness::programs;
use futures::TryStreamExt;
use reqwest::{Method, RequestBuilder};
use serde_json::{Value, json};

use crate::balanced_cluster;

fn request(url: &str, method: Method, path: &str) -> RequestBuilder {
    let http = reqwest::Client::builder().no_proxy().build().expect("it needs no TLS");
    http.request(method, format!("{url}/v1/{path}"))
}

async fn batch(url: &str, item: Value) -> Result<Value> {
    let response = request(url, Method::POST, "batch").json(&[item]).send().await?;
    Ok(response.error_for_status()?.json::<Value>().await?[0].take())
}

async fn read(url: &str, path: &str) -> Result<String> {
    let response = request(url, Method::GET, &format!("stream/{path}")).send().await?;
    Ok(response.error_for_status()?.text().await?)
}

/// The `headers` of each record in a read with `format=records`, or null where it has none.
async fn numbered_headers(url: &str, stream: &str) -> Result<Value> {
    let body = read(url, &format!("{stream}?format=records")).await?;
    let records: Vec<Value> = serde_json::from_str(&body)?;
    Ok(records.iter().map(|record| record["headers"].clone()).collect())
}

async fn assert_every_reader_agrees(url: &str) -> Result<()> {
    let typed = json!({"type": "pai\"d", "é": ""});
    assert_eq!(read(url, "fork").await?, "[1,2,3,4]");
    assert_eq!(numbered_headers(url, "fork").await?, json!([typed, null, {"by": "rust"}, null]));
    let page = batch(url, json!({"read": {"stream": "fork"}})).await?;
    assert_eq!(page["read"]["headers"], json!([typed, {}, {"by": "rust"}, {}]));
    let page = batch(url, json!({"read": {"stream": "fork", "from": 3}})).await?;
    assert_eq!(page["read"].get("headers"), None);

    let client = Client::connect([url]).await?;
    let chunks: Vec<_> = client.stream("fork")?.replay(Start::Oldest).try_collect().await?;
    let records = Vec::from_iter(chunks.iter().flat_map(|chunk| chunk.records()));
    assert_eq!((records[2].headers.get("by"), records[2].body), (Some("rust"), &b"3"[..]));

    let mut command = tokio::process::Command::new(programs::freshet()?);
    let printed = command.args(["read", "fork", "--json", "--limit=1", "--server", url]).output();
    assert_eq!(serde_json::from_slice::<Value>(&printed.await?.stdout)?["headers"], typed);
    Ok(())
}

#[tokio::test]
async fn headers_outlast_a_fork_and_a_failover_and_plain_reads_leave_them_out() -> Result<()> {
    let mut cluster = balanced_cluster(3).await?;
    let owner = cluster.owner("s").await?;
    let url = &cluster.state().urls().remove((owner + 1) % 3);
    let headers = json!([{"é": "", "type": "pai\"d"}, null]);
    batch(url, json!({"create": {"stream": "s", "records": [1, 2], "headers": headers}})).await?;

    let client = Client::connect([url]).await?;
    let source = client.stream("s")?;
    let producer = client.producer(ProducerConfig::of(ContentType::JSON));
    producer.append_with_headers(source.name(), Headers::new([("by", "rust")])?, "3").await?;
    producer.append(source.name(), "4").await?;
    producer.flush().await?;
    client.stream("fork")?.fork_from(source.name(), None).await?;
    source.delete().await?;

    assert_every_reader_agrees(url).await?;
    cluster.kill(owner).await?;
    assert_every_reader_agrees(url).await?;
    cluster.stop().await
}

#[tokio::test]
async fn a_sub_offset_counts_only_the_body_and_its_part_keeps_the_headers() -> Result<()> {
    let cluster = balanced_cluster(1).await?;
    let url = &cluster.state().urls().remove(0);
    let hello = json!({"stream": "s", "base64": ["aGVsbG8="], "headers": [{"a": "b"}]});
    batch(url, json!({"create": hello})).await?;
    let fork = request(url, Method::PUT, "stream/fork")
        .header("stream-forked-from", "/v1/stream/s")
        .header("stream-fork-offset", "0000000000000000_0000000000000000")
        .header("stream-fork-sub-offset", 2);
    fork.send().await?.error_for_status()?;

    assert_eq!(read(url, "s").await?, "hello");
    assert_eq!(read(url, "fork").await?, "he");
    assert_eq!(numbered_headers(url, "fork").await?, json!([{"a": "b"}]));
    cluster.stop().await
}

#[tokio::test]
async fn headers_that_do_not_fit_their_records_or_their_limits_are_refused() -> Result<()> {
    let cluster = balanced_cluster(1).await?;
    let url = &cluster.state().urls().remove(0);
    let largest_record = "x".repeat((8 << 20) - 2);
    for (record, headers, status) in [
        ("x", json!({"a": "b"}), 400),
        ("x", json!([]), 400),
        ("x", json!([null, null]), 400),
        ("x", json!([{"a": 1}]), 400),
        ("x", json!([{"": "b"}]), 400),
        ("x", json!([{"a": "\n"}]), 400),
        ("x", json!([{"a": "b".repeat(16 << 10)}]), 413),
        (&largest_record, json!([{"a": "b"}]), 413),
        (&largest_record, json!([{}]), 200),
    ] {
        let items = json!([{"create": {"stream": "s", "records": [record], "headers": headers}}]);
        let response = request(url, Method::POST, "batch").json(&items).send().await?;
        assert_eq!(response.status(), status, "{:.40}", headers.to_string());
    }
    cluster.stop().await
}
