//! The batch calls in JSON, as docs/batch.md shows them.

use anyhow::Result;
use freshet_harness::Cluster;
use reqwest::{Response, StatusCode};
use serde_json::{Value, json};

use crate::balanced_cluster;

struct Api {
    cluster: Cluster,
    http: reqwest::Client,
}

impl Api {
    async fn open() -> Result<Self> {
        let cluster = balanced_cluster(2).await?;
        Ok(Self { cluster, http: reqwest::Client::builder().no_proxy().build()? })
    }

    fn url(&self, path: &str) -> String {
        format!("{}/v1/{path}", self.cluster.state().urls()[0])
    }

    async fn post(&self, path: &str, body: impl ToString) -> Result<Response> {
        let request = self.http.post(self.url(path)).header("content-type", "application/json");
        Ok(request.body(body.to_string()).send().await?)
    }

    async fn batch(&self, items: Value) -> Result<Value> {
        Ok(self.post("batch", items).await?.error_for_status()?.json().await?)
    }
}

#[tokio::test]
async fn each_item_has_its_own_result_and_a_stream_takes_its_items_in_order() -> Result<()> {
    let api = Api::open().await?;
    let stamped = json!({"stream": "a", "records": [[2], "3"], "producer": {"id": "p", "epoch": 0, "seq": 0}});
    let results = api
        .batch(json!([
            {"create": {"stream": "a", "records": [{"n": 1}], "ttl": 600}},
            {"append": stamped},
            {"append": stamped},
            {"append": {"stream": "missing", "records": [1]}},
            {"append": {"stream": "b", "base64": ["aGk="], "create": true}},
            {"append": {"stream": "a", "records": [4], "if_next": 2}},
            {"trim": {"stream": "a", "before": 1}},
            {"close": {"stream": "a"}},
            {"read": {"stream": "a"}},
            {"read": {"stream": "b", "from": 0}},
            {"delete": {"stream": "b"}},
            {"inspect": {"stream": "b"}},
        ]))
        .await?;
    for (pointer, expected) in [
        ("/0/created/ttl", json!(600)),
        ("/1/appended/next", json!(3)),
        ("/2/appended/duplicate", json!(true)),
        ("/2/appended/first", json!(1)),
        ("/3/error/code", json!("not_found")),
        ("/4/appended/first", json!(0)),
        ("/5/error/next", json!(3)),
        ("/6/found/first", json!(1)),
        ("/7/appended/closed", json!(true)),
        ("/8/read/records", json!([[2], "3"])),
        ("/9/read/base64", json!(["aGk="])),
        ("/10/deleted", json!({})),
        ("/11/error/code", json!("not_found")),
    ] {
        assert_eq!(results.pointer(pointer), Some(&expected), "{pointer} of {results}");
    }
    let standard = api.http.get(api.url("stream/a")).send().await?;
    assert_eq!(standard.text().await?, r#"[[2],"3"]"#);
    api.cluster.stop().await
}

#[tokio::test]
async fn a_batch_with_a_bad_item_changes_nothing() -> Result<()> {
    let api = Api::open().await?;
    let large = "x".repeat(8 << 20);
    for (status, bad) in [
        (400, json!({"append": {"stream": "a"}})),
        (400, json!({"append": {"stream": "a", "records": []}})),
        (400, json!({"append": {"stream": "a", "records": {"n": 1}}})),
        (400, json!({"append": {"stream": "a", "record": [1]}})),
        (400, json!({"append": {"stream": "a//b", "records": [1]}})),
        (400, json!({"append": {"stream": "a", "records": [1], "ttl": 5}})),
        (
            400,
            json!({"append": {"stream": "a", "base64": ["ew=="], "content_type": "application/json"}}),
        ),
        (
            400,
            json!({"append": {"stream": "a", "records": [1], "producer": {"id": "", "epoch": 0, "seq": 0}}}),
        ),
        (400, json!({"create": {"stream": "a", "if_next": 0}})),
        (400, json!({"read": {"stream": "a", "from": 0, "last": 1}})),
        (400, json!({"delete": {"stream": "a", "before": 1}})),
        (413, json!({"append": {"stream": "a", "records": [large]}})),
    ] {
        let response = api.post("batch", json!([{"create": {"stream": "a"}}, bad])).await?;
        assert_eq!(response.status(), status, "{}", response.text().await?);
    }
    let many = Value::from(vec![json!({"create": {"stream": "a"}}); 10_001]);
    assert_eq!(api.post("batch", many).await?.status(), StatusCode::BAD_REQUEST);
    let untyped = api.http.post(api.url("batch")).body("[]").send().await?;
    assert_eq!(untyped.status(), StatusCode::UNSUPPORTED_MEDIA_TYPE);
    let results = api.batch(json!([{"inspect": {"stream": "a"}}])).await?;
    assert_eq!(results[0]["error"]["code"], "not_found");
    api.cluster.stop().await
}

#[tokio::test]
async fn a_tail_follows_each_stream_from_its_own_place_to_its_own_end() -> Result<()> {
    let api = Api::open().await?;
    api.post("batch", "[{\"create\":{\"stream\":\"a\",\"records\":[1,{\"n\":\n2}]}},{\"create\":{\"stream\":\"b\",\"records\":[1]}}]").await?.error_for_status()?;
    let follows = json!([{"stream": "a", "from": 1}, {"stream": "b", "last": 0}, {"stream": "c"}]);
    let (mut tail, mut text) = (api.post("tail", follows).await?, Vec::new());
    while !text.ends_with(b"\n\n") {
        text.extend(tail.chunk().await?.expect("a quiet tail stays open, and sends empty lines"));
    }
    api.batch(json!([
        {"append": {"stream": "a", "records": [3], "close": true}},
        {"delete": {"stream": "b"}},
    ]))
    .await?;
    text.extend(tail.bytes().await?);

    let lines = str::from_utf8(&text)?.lines().filter(|line| !line.is_empty());
    let lines: Vec<Value> = lines.map(serde_json::from_str).collect::<Result<_, _>>()?;
    let said = |stream: &str| {
        let of_stream = lines.iter().filter(|line| line["stream"] == stream);
        let gist =
            |line: &Value| line.pointer("/read/records").or(line.pointer("/error/code")).cloned();
        Value::from_iter(of_stream.map(gist))
    };
    assert_eq!(said("a"), json!([[{"n": 2}], [3]]));
    assert_eq!(said("b"), json!([[], "not_found"]));
    assert_eq!(said("c"), json!(["not_found"]));
    api.cluster.stop().await
}
