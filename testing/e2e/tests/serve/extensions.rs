//! What Freshet adds to the protocol.

use std::time::Duration;

use jiff::Timestamp;
use reqwest::Method;
use serde_json::json;

use crate::expect::{Expect, header};
use crate::solo::Solo;
use crate::stream::{Version, numbers, offset, seq_of};

#[tokio::test]
async fn an_append_creates_its_stream_only_when_asked_to() {
    let node = Solo::start().await;
    let stream = node.stream("s", Version::Http1);
    stream.post("0").expect(404).await;
    for (seq, ttl) in [(0, 600), (1, 900)] {
        let post = stream.post("1").header("freshet-create", "true").header("stream-ttl", ttl);
        assert_eq!(numbers(&post.expect(204).await), Some((seq, 1)));
    }
    let head = stream.request(Method::HEAD, "").expect(200).await;
    assert_eq!(header(&head, "stream-ttl"), Some("600"));
    assert_eq!(header(&head, "content-type"), Some("application/json"));
}

#[tokio::test]
async fn of_two_appends_that_expect_the_same_offset_one_is_stored() {
    let node = Solo::start().await;
    let stream = node.stream("s", Version::Http1);
    stream.put("0").expect(201).await;
    let post = |json| stream.post(json).header("freshet-if-next", offset(1));
    post("1").expect(204).await;
    let lost = post("2").expect(412).await;
    assert_eq!(header(&lost, "stream-next-offset").map(seq_of), Some(2));
    assert_eq!(stream.read("").await, json!([0, 1]));
}

#[tokio::test]
async fn a_read_can_start_at_the_last_records_or_at_a_time() {
    let node = Solo::start().await;
    let stream = node.stream("s", Version::Http1);
    stream.put("[0, 1]").expect(201).await;
    // Records have the cluster's time, which can be some milliseconds behind this machine's.
    let created = stream.request(Method::HEAD, "").expect(200).await;
    let created: Timestamp = header(&created, "freshet-changed-at").unwrap().parse().unwrap();
    let between = created + Duration::from_millis(1);
    tokio::time::sleep(Duration::from_millis(10)).await;
    stream.post("[2, 3]").expect(204).await;

    assert_eq!(numbers(&stream.get("?last=3").expect(200).await), Some((1, 3)));
    assert_eq!(stream.read("?last=1&live=long-poll").await, json!([3]));
    assert_eq!(stream.read("?last=99").await, json!([0, 1, 2, 3]));
    assert_eq!(stream.read(&format!("?since={between}")).await, json!([2, 3]));
    assert_eq!(stream.read("?since=2001-01-01T00:00:00+02:00").await, json!([0, 1, 2, 3]));
    assert_eq!(stream.read("?since=2999-01-01T00:00:00Z").await, json!([]));
}

#[tokio::test]
async fn trimmed_records_are_gone_and_the_others_keep_their_numbers() {
    let node = Solo::start().await;
    let stream = node.stream("s", Version::Http1);
    stream.put("[0, 1, 2]").expect(201).await;
    stream.request(Method::DELETE, &format!("?before={}", offset(2))).expect(204).await;

    let gone = stream.get(&format!("?offset={}", offset(1))).expect(410).await;
    assert_eq!(header(&gone, "freshet-first-offset").map(seq_of), Some(2));
    assert_eq!(numbers(&stream.post("3").expect(204).await), Some((3, 1)));
    assert_eq!(stream.read("?offset=-1").await, json!([2, 3]));
    assert_eq!(stream.read("?last=99").await, json!([2, 3]));
}

#[tokio::test]
async fn an_events_id_resumes_its_own_stream_and_no_later_one_of_that_name() {
    let node = Solo::start().await;
    let stream = node.stream("s", Version::Http1);
    let tail = || stream.get("?offset=-1&live=sse");
    stream.put("[0, 1]").expect(201).await;
    let first = tail().expect(200).await.chunk().await.unwrap().unwrap();
    let id = str::from_utf8(&first).unwrap().lines().next().unwrap().strip_prefix("id:").unwrap();
    assert_eq!(id.split(':').next().map(seq_of), Some(2));

    stream.post("2").header("stream-closed", "true").expect(204).await;
    for id in [id, &offset(2)] {
        let rest = tail().header("last-event-id", id).expect(200).await.text().await.unwrap();
        assert!(rest.contains("data:[2]\n"), "{rest}");
    }
    tail().header("last-event-id", "2").expect(400).await;

    stream.request(Method::DELETE, "").expect(204).await;
    stream.put("[0, 1, 2]").expect(201).await;
    tail().header("last-event-id", id).expect(404).await;
}

#[tokio::test]
async fn a_read_with_a_limit_gives_so_many_records_and_says_where_to_go_on() {
    let node = Solo::start().await;
    let stream = node.stream("s", Version::Http1);
    stream.put("[0, 1, 2]").header("stream-closed", "true").expect(201).await;
    for live in ["", "&live=long-poll"] {
        let mut from = "-1".to_owned();
        for (records, end) in [("[0,1]", None), ("[2]", Some("true"))] {
            let page = stream.get(&format!("?offset={from}&limit=2{live}")).expect(200).await;
            assert_eq!(
                ["stream-up-to-date", "stream-closed"].map(|it| header(&page, it)),
                [end; 2]
            );
            from = header(&page, "stream-next-offset").unwrap().to_owned();
            assert_eq!(page.text().await.unwrap(), records);
        }
    }
    assert_eq!(stream.read("?last=2&limit=1").await, json!([1]));
}
