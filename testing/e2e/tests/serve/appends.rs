//! What an acknowledgement says, and what readers then see.

use futures::future::join_all;
use reqwest::Method;
use serde_json::{Value, json};

use crate::expect::{Expect, header};
use crate::solo::Solo;
use crate::stream::{VERSIONS, Version, numbers, offset};

#[tokio::test]
async fn an_acknowledgement_states_its_numbers_and_the_stream_epoch() {
    let node = Solo::start().await;
    for version in VERSIONS {
        let name = format!("orders/{version:?}");
        let stream = node.stream(&name, version);
        assert_eq!(numbers(&stream.put("[0, 1]").expect(201).await), Some((0, 2)));
        assert_eq!(numbers(&stream.post("2").expect(204).await), Some((2, 1)));
        let ack = stream.produce(0, "[3, [4], 5]").expect(200).await;
        assert_eq!(numbers(&ack), Some((3, 3)));
        assert_eq!(stream.read(&format!("?offset={}", offset(4))).await, json!([[4], 5]));

        let owner = node.admin(&format!("/owner/{name}")).await.unwrap();
        let epoch = owner.json::<Value>().await.unwrap()["stream_epoch"].to_string();
        assert_eq!(header(&ack, "freshet-stream-epoch"), Some(&*epoch));
    }
}

#[tokio::test]
async fn a_duplicate_has_the_numbers_of_its_original_or_none() {
    let node = Solo::start().await;
    let stream = node.stream("s", Version::Http2);
    stream.put("").expect(201).await;
    for counter in 0..33 {
        stream.produce(counter, "[1, 2]").expect(200).await;
    }
    stream.post("3").expect(204).await;
    for (counter, expected) in [(32, Some((64, 2))), (1, Some((2, 2))), (0, None)] {
        let duplicate = stream.produce(counter, "[1, 2]").expect(204).await;
        assert_eq!(numbers(&duplicate), expected);
        assert_eq!(header(&duplicate, "producer-seq"), Some("32"));
    }
    assert_eq!(stream.read("").await.as_array().unwrap().len(), 67);
}

#[tokio::test]
async fn pipelined_appends_that_overtake_each_other_are_stored_in_order() {
    let node = Solo::start().await;
    let stream = node.stream("s", Version::Http2);
    stream.put("").expect(201).await;
    let backwards = (0..16).rev().map(|n| stream.produce(n, &n.to_string()).expect(200));
    for (ack, counter) in join_all(backwards).await.iter().rev().zip(0..) {
        assert_eq!(numbers(ack), Some((counter, 1)));
    }
    assert_eq!(stream.read("").await, Value::from_iter(0..16));
}

#[tokio::test]
async fn one_http2_connection_carries_thousands_of_readers() {
    let node = Solo::start().await;
    let stream = node.stream("s", Version::Http2);
    stream.put("").expect(201).await;
    let readers = join_all((0..3000).map(|_| stream.get("?offset=now&live=sse").expect(200))).await;
    stream.post("7").header("stream-closed", "true").expect(204).await;
    for events in join_all(readers.into_iter().map(reqwest::Response::text)).await {
        assert!(events.unwrap().contains("event: data\ndata:[7]\n\n"));
    }
}

#[tokio::test]
async fn no_cache_may_answer_a_read_without_asking() {
    let node = Solo::start().await;
    let stream = node.stream("s", Version::Http1);
    let missing = stream.get("").expect(404).await;
    stream.put("1").expect(201).await;
    let at_tail = stream.get(&format!("?offset={}", offset(1))).expect(200).await;
    let whole = stream.get("").expect(200).await;
    let caching = [&missing, &at_tail, &whole].map(|it| header(it, "cache-control").unwrap());
    assert_eq!(caching, ["no-store", "no-store", "no-cache"]);

    let revalidate = || stream.get("").header("if-none-match", header(&whole, "etag").unwrap());
    revalidate().expect(304).await;
    stream.request(Method::DELETE, "").expect(204).await;
    stream.put("2").expect(201).await;
    revalidate().expect(200).await;
}

#[tokio::test]
async fn a_stream_that_is_created_again_shares_no_entity_tag_with_the_last() {
    let node = Solo::start().await;
    let stream = node.stream("s", Version::Http1);
    // With no records, no timestamp tells the two apart.
    stream.put("").expect(201).await;
    let first = stream.get("").expect(200).await;
    stream.request(Method::DELETE, "").expect(204).await;
    stream.put("").expect(201).await;
    stream.get("").header("if-none-match", header(&first, "etag").unwrap()).expect(200).await;
}
