//! What a release showed of its own data before it was killed, and the comparison with a node's answers.

use reqwest::Method;
use serde_json::{Map, Value, json};

use crate::node::Node;

/// The `expected.json` that `scripts/freeze` writes.
pub struct Expected(pub Value);

impl Expected {
    pub fn token(&self) -> &str {
        text(&self.0["token"])
    }

    pub fn layer_names(&self) -> impl Iterator<Item = &String> {
        fields(&self.0["layers"]).keys()
    }

    fn of_each_layer(&self, field: &str) -> impl Iterator<Item = &Value> {
        fields(&self.0["layers"]).values().map(move |layer| &layer[field])
    }

    /// Compares the listings, every record, each stream's settings and producers, and the revocations.
    /// Each offset that the release gave out must still be accepted.
    pub async fn check(&self, node: &Node) {
        for (name, layer) in fields(&self.0["layers"]) {
            let listing = node.get(&format!("/v1/streams?prefix={name}/")).await;
            assert_has(&listing.json::<Value>().await.unwrap()["streams"], &layer["listing"], name);
        }
        for exchange in self.of_each_layer("exchanges").flat_map(items) {
            let request = &exchange["request"];
            assert_has(&answer_to(node, request).await, &exchange["answer"], &request.to_string());
            if let Some(offset) = exchange["answer"]["headers"].get("stream-next-offset") {
                node.get(&format!("{}?offset={}", text(&request["path"]), text(offset))).await;
            }
        }
        for (stream, records) in self.of_each_layer("records").flat_map(fields) {
            assert_eq!(&node.records(stream).await, items(records), "{stream}");
        }
        for token in self.of_each_layer("ended_tokens").flat_map(items) {
            let request = node.client.get(format!("{}/v1/streams", node.url));
            assert_eq!(request.bearer_auth(text(token)).send().await.unwrap().status(), 401);
        }
    }

    /// Compares the records of streams that were restored under `prefix`, and so have new timestamps.
    pub async fn check_copies(&self, node: &Node, prefix: &str) {
        let timeless = |mut records: Vec<Value>| {
            records.iter_mut().for_each(|record| record["timestamp_ms"] = Value::Null);
            records
        };
        for (stream, records) in self.of_each_layer("records").flat_map(fields) {
            let copied = node.records(&format!("{prefix}{stream}")).await;
            assert_eq!(timeless(copied), timeless(items(records).clone()), "{stream}");
        }
    }

    /// Checks that subscriptions, groups and saved positions go on where they were. A subscription that
    /// records no key waits for the upgrade's step, which is to repeat its `PUT`.
    pub async fn check_consumers(&self, node: &Node, records_keys: bool) {
        for saved in self.of_each_layer("consumers") {
            let path = text(&saved["subscription"]);
            let shown: Value = node.get(path).await.json().await.unwrap();
            assert_has(&shown, &saved["shown"], path);
            assert_eq!(shown["paused"].is_null(), records_keys, "{shown}");
            if !records_keys {
                let mut settings = saved["shown"].clone();
                settings.as_object_mut().unwrap().remove("streams");
                let repeated = node.request(Method::PUT, path).json(&settings).send().await;
                repeated.unwrap().error_for_status().unwrap();
                let shown: Value = node.get(path).await.json().await.unwrap();
                assert_has(&shown, &saved["shown"], path);
                assert_eq!(shown["paused"], Value::Null);
            }

            if let Some(parking) = saved.get("parking") {
                let parked = node.post("/v1/feed/parked", &parking["request"]).await;
                assert_has(&parked.json().await.unwrap(), &parking["answer"], "parked");
            }

            let joined = node.post("/v1/feed/commit", &saved["join"]).await;
            let joined: Value = joined.json().await.unwrap();
            for position in [&saved["position"], &joined["position"]] {
                let prefix = &saved["join"]["prefix"];
                let feed = json!({"prefix": prefix, "from": position, "live": false});
                let lines = node.post("/v1/feed", &feed).await.text().await.unwrap();
                let lines = lines.lines().map(|line| line.parse::<Value>().unwrap());
                let mut changed = Vec::from_iter(
                    lines.filter_map(|line| Some(line.get("change")?["stream"].clone())),
                );
                changed.dedup();
                assert_eq!(changed, [saved["pending"].clone()]);
            }
        }
    }

    /// Appends to each open JSON stream, and reads on from the offset that the release gave for its end.
    pub async fn check_appends(&self, node: &Node) {
        let streams = self.of_each_layer("listing").flat_map(items);
        let is_open =
            |it: &&Value| it["content_type"] == "application/json" && it["closed"] == false;
        let appends = streams.filter(is_open).map(async |stream| {
            let path = format!("/v1/stream/{}", text(&stream["name"]));
            node.post(&path, &json!("new")).await;
            let offset = format!("{:016}_{:016}", stream["next"].as_u64().unwrap(), 0);
            let read = node.get(&format!("{path}?offset={offset}")).await;
            assert_eq!(read.json::<Value>().await.unwrap(), json!(["new"]), "{path}");
        });
        futures::future::join_all(appends).await;
    }
}

async fn answer_to(node: &Node, request: &Value) -> Value {
    let method: Method = text(&request["method"]).parse().unwrap();
    let mut sent = node.request(method, text(&request["path"]));
    for (name, value) in fields(&request["headers"]) {
        sent = sent.header(name, text(value));
    }
    let response = sent.body(text(&request["body"]).to_owned()).send().await.unwrap();
    let headers =
        response.headers().iter().map(|(name, value)| (name.as_str(), value.to_str().unwrap()));
    json!({"status": response.status().as_u16(), "headers": Value::from_iter(headers)})
}

/// Asserts equality, except that an object of `actual` may have further fields.
fn assert_has(actual: &Value, expected: &Value, place: &str) {
    match (actual, expected) {
        (Value::Object(_), Value::Object(fields)) => {
            for (name, field) in fields {
                assert_has(&actual[name], field, &format!("{place}.{name}"));
            }
        }
        (Value::Array(found), Value::Array(items)) if found.len() == items.len() => {
            for (index, item) in items.iter().enumerate() {
                assert_has(&found[index], item, &format!("{place}[{index}]"));
            }
        }
        // An offset's second half is zeros up to 0.1.0, and differs in a copy or a restore.
        (Value::String(found), Value::String(offset)) if place.ends_with("offset") => {
            assert_eq!(found.split('_').next(), offset.split('_').next(), "{place}");
        }
        _ => assert_eq!(actual, expected, "{place}"),
    }
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap()
}

fn items(value: &Value) -> &Vec<Value> {
    value.as_array().unwrap()
}

fn fields(value: &Value) -> &Map<String, Value> {
    value.as_object().unwrap()
}
