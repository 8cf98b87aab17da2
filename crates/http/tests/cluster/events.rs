//! Stock readers of server-sent events get exactly what was appended.

use std::time::Duration;

use freshet_core::stream::{Append, ContentType, Op};
use freshet_core::{Bodies, Offset, Seq};
use freshet_node::Node;
use freshet_rig::{Rig, name};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::{Request, Response};
use serde_json::{Value, json};

use crate::http::{batch, get, put, send};

async fn listen(node: &Node, header: (&str, &str)) -> Response<Incoming> {
    let request = Request::get(format!("/v1/stream/{}?live=sse&offset=-1", name(0)));
    send(node, request.header(header.0, header.1).body(String::new()).unwrap()).await
}

/// The response until it ends or has been quiet for a second. It must be valid UTF-8.
pub async fn text_of(mut response: Response<Incoming>) -> String {
    let mut bytes = Vec::new();
    while let Ok(Some(frame)) = tokio::time::timeout(Duration::from_secs(1), response.frame()).await
    {
        bytes.extend(frame.unwrap().into_data().unwrap());
    }
    String::from_utf8(bytes).unwrap()
}

/// The data events, if each has one line.
fn data_of(events: &str) -> impl Iterator<Item = &str> {
    events.split("event: data\ndata:").skip(1).map(|rest| rest.lines().next().unwrap())
}

async fn create_text(node: &Node) {
    batch(node, json!([{ "create": { "stream": name(0), "content_type": "text/plain" } }])).await;
}

async fn append_text(node: &Node, bytes: &[u8], close: bool) {
    let (bodies, content_type) = (Bodies::one(bytes).unwrap(), ContentType::TEXT);
    let append = Append { bodies, close, content_type, ..Append::default() };
    node.call(name(0), Op::Append(append)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_character_that_records_share_arrives_once_wherever_its_reader_reconnects() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let text = "aé✅😀😀z";
    create_text(node).await;
    let live = listen(node, ("accept", "*/*")).await;
    // Three records have a part of one character each, and one has the end of that and the next one's start.
    let cuts = [0, 2, 4, 7, 8, 9, 12, text.len()];
    for cut in cuts.windows(2) {
        append_text(node, &text.as_bytes()[cut[0]..cut[1]], cut[1] == text.len()).await;
        rig.host.sleep(Duration::from_secs(1)).await;
    }
    let events = text_of(live).await;
    let mut had = String::new();
    assert_eq!(events.matches("id:").count(), cuts.len());
    for pair in events.split("id:").skip(1) {
        had.extend(data_of(pair));
        let id = pair.lines().next().unwrap();
        let rest = text_of(listen(node, ("last-event-id", id)).await).await;
        assert_eq!(had.clone() + &String::from_iter(data_of(&rest)), text);
    }
}

#[tokio::test(start_paused = true)]
async fn a_replay_has_no_line_that_is_too_long_for_a_stock_reader() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let records = Vec::from_iter((0..3000).map(|number| json!(format!("{number:0100}"))));
    put(node, &format!("/v1/stream/{}", name(0)), json!(records)).await;
    let events = text_of(listen(node, ("accept", "*/*")).await).await;
    assert!(events.lines().all(|line| line.len() < 64 << 10));
    let mut had = Vec::new();
    for pair in events.split("id:").skip(1) {
        had.extend(data_of(pair).flat_map(|it| serde_json::from_str::<Vec<Value>>(it).unwrap()));
        let offset: Offset = pair.split(':').next().unwrap().parse().unwrap();
        assert_eq!(offset.seq.0, had.len() as u64);
        assert_eq!(pair.contains("upToDate"), had.len() == records.len());
    }
    assert_eq!(had, records);
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_would_take_events_for_latin_1_is_told_their_charset() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    put(node, &format!("/v1/stream/{}", name(0)), json!(["é"])).await;
    let response = listen(node, ("user-agent", "python-requests/2.32.5")).await;
    assert_eq!(response.headers()["content-type"], "text/event-stream; charset=utf-8");
    let response = listen(node, ("user-agent", "an application's own name")).await;
    assert_eq!(response.headers()["content-type"], "text/event-stream; charset=utf-8");
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_never_reconnects_gets_a_record_after_ten_quiet_minutes() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    put(node, &format!("/v1/stream/{}", name(0)), json!([1])).await;
    let response = listen(node, ("accept", "*/*")).await;
    let write = async {
        rig.host.sleep(Duration::from_secs(600)).await;
        batch(node, json!([{ "append": { "stream": name(0), "records": [2], "close": true } }]))
            .await
    };
    let (events, _) = futures::join!(response.collect(), write);
    let events = String::from_utf8(events.unwrap().to_bytes().into()).unwrap();
    assert_eq!(Vec::from_iter(data_of(&events)), ["[1]", "[2]"]);
}

/// The protocol's reader from npm begins with a plain read, and joins its bytes with those of the events.
#[tokio::test(start_paused = true)]
async fn a_reader_that_changes_to_events_within_a_character_gets_each_byte_once() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let text = "éé".as_bytes();
    create_text(node).await;
    append_text(node, &text[..1], false).await;
    let path = format!("/v1/stream/{}", name(0));
    let read = get(node, &path).await;
    let header = |name| read.headers().get(name).map_or("", |it| it.to_str().unwrap()).to_owned();
    let (mut offset, mut cursor) = (header("stream-next-offset"), header("stream-cursor"));
    assert_eq!(read.collect().await.unwrap().to_bytes(), text[..1]);
    append_text(node, &text[1..3], false).await;
    // The second response is that of a reader whose connection broke after the first event.
    for (expected, is_first) in [(&["qcM=", "qQ=="][..], true), (&["qQ=="], false)] {
        let response = get(node, &format!("{path}?live=sse&offset={offset}&cursor={cursor}")).await;
        assert_eq!(response.headers().get("stream-sse-data-encoding").unwrap(), "base64");
        if is_first {
            append_text(node, &text[3..], true).await;
        }
        let events = text_of(response).await;
        assert_eq!(Vec::from_iter(data_of(&events)), expected);
        let control = events.split("event: control\ndata:").nth(1).unwrap().lines().next();
        let control: Value = serde_json::from_str(control.unwrap()).unwrap();
        let field = |name| control[name].as_str().unwrap_or_default().to_owned();
        (offset, cursor) = (field("streamNextOffset"), field("streamCursor"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_begins_at_a_time_within_a_character_gets_all_of_that() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let text = "a€b".as_bytes();
    create_text(node).await;
    append_text(node, &text[..2], false).await;
    let since = jiff::Timestamp::from_millisecond(rig.host.wall().0 as i64 + 5000).unwrap();
    rig.host.sleep(Duration::from_secs(10)).await;
    append_text(node, &text[2..], true).await;
    let path = format!("/v1/stream/{}?live=sse&since={since}", name(0));
    assert_eq!(Vec::from_iter(data_of(&text_of(get(node, &path).await).await)), ["€b"]);
}

/// The events that a live reader gets for these records, which come one by one. The stream stays open.
async fn live_events(rig: &Rig, node: &Node, records: &[&[u8]]) -> String {
    create_text(node).await;
    let live = listen(node, ("accept", "*/*")).await;
    for record in records {
        append_text(node, record, false).await;
        rig.host.sleep(Duration::from_secs(1)).await;
    }
    text_of(live).await
}

fn last_offset_of(events: &str) -> &str {
    events.rsplit("\"streamNextOffset\":\"").next().unwrap().split('"').next().unwrap()
}

#[tokio::test(start_paused = true)]
async fn any_read_from_an_events_offset_within_a_character_gets_all_of_that() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let text = "ja ✅ ok".as_bytes();
    let events = live_events(&rig, node, &[&text[..4], &text[4..5]]).await;
    assert_eq!(String::from_iter(data_of(&events)), "ja ");
    let read = async |offset: &str, mode: &str| {
        get(node, &format!("/v1/stream/{}?offset={offset}{mode}", name(0))).await
    };
    let events = text_of(read(last_offset_of(&events), "&live=sse").await).await;
    let mut offset = last_offset_of(&events).to_owned();
    let modes = ["", "&limit=5", "&live=long-poll"];
    for mode in modes {
        let empty = read(&offset, mode).await;
        offset = empty.headers()["stream-next-offset"].to_str().unwrap().to_owned();
        assert_eq!(text_of(empty).await, "");
    }
    append_text(node, &text[5..], false).await;
    for mode in modes {
        assert_eq!(text_of(read(&offset, mode).await).await, "✅ ok");
    }
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_resumes_within_a_character_from_an_unmarked_id_gets_marked_offsets() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let text = "a✅".as_bytes();
    create_text(node).await;
    append_text(node, &text[..3], false).await;
    let read = async |offset| get(node, &format!("/v1/stream/{}?offset={offset}", name(0))).await;
    // Such was the ID of release 0.3.0's event with the `a`.
    let id = read("now").await.headers()["stream-next-offset"].to_str().unwrap().to_owned();
    let events = text_of(listen(node, ("last-event-id", &id)).await).await;
    let offset = events.split("\"streamNextOffset\":\"").nth(1).unwrap().split('"').next().unwrap();
    append_text(node, &text[3..], false).await;
    assert_eq!(text_of(read(offset).await).await, "✅");
}

#[tokio::test(start_paused = true)]
async fn a_crlf_that_records_share_is_one_line_break_wherever_its_reader_reconnects() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let lines_of = |events: &str| -> String {
        let data = events.split("event: data\ndata:").skip(1);
        data.map(|rest| rest.split("\n\n").next().unwrap().replace("data:", "")).collect()
    };
    let events = live_events(&rig, node, &[b"a\r", b"\nb\r", b"\r", b"\n", b"\nc"]).await;
    let mut had = String::new();
    for pair in events.split("id:").skip(1) {
        had += &lines_of(pair);
        let rest = text_of(listen(node, ("last-event-id", pair.lines().next().unwrap())).await);
        assert_eq!(had.clone() + &lines_of(&rest.await), "a\nb\n\n\nc");
    }
    assert_eq!(had, "a\nb\n\n\nc");
}

#[tokio::test(start_paused = true)]
async fn text_in_another_charset_arrives_as_utf_8() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let content_type = "text/plain; charset=\"ISO-8859-1\"";
    batch(node, json!([{ "create": { "stream": name(0), "content_type": content_type } }])).await;
    append_text(node, b"caf\xe9", false).await;
    let response = listen(node, ("accept", "*/*")).await;
    assert_eq!(response.headers()["content-type"], "text/event-stream; charset=utf-8");
    assert_eq!(Vec::from_iter(data_of(&text_of(response).await)), ["café"]);
    let read = get(node, &format!("/v1/stream/{}", name(0))).await;
    assert_eq!(read.headers()["stream-cursor"], "0b");
}

#[tokio::test(start_paused = true)]
async fn converted_text_has_no_line_that_is_too_long_for_a_stock_reader() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let content_type = "text/plain; charset=windows-1252";
    batch(node, json!([{ "create": { "stream": name(0), "content_type": content_type } }])).await;
    for _ in 0..30 {
        append_text(node, &[0x80; 1000], false).await;
    }
    let events = text_of(listen(node, ("accept", "*/*")).await).await;
    assert!(events.lines().all(|line| line.len() < 64 << 10));
    assert_eq!(String::from_iter(data_of(&events)), "€".repeat(30_000));
}

#[tokio::test(start_paused = true)]
async fn a_read_whose_held_bytes_have_been_trimmed_is_refused() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let text = "a€b".as_bytes();
    let events = live_events(&rig, node, &[&text[..2], &text[2..3]]).await;
    append_text(node, &text[3..], false).await;
    let offset = last_offset_of(&events);
    let as_of_0_3_0 = format!("{}5000", &offset[..offset.len() - 4]);
    for before in [1, 2].map(Seq) {
        node.call(name(0), Op::Trim { before }).await.unwrap();
        for offset in [offset, &as_of_0_3_0] {
            for mode in ["", "&limit=1", "&live=long-poll", "&live=sse", "&live=sse&cursor=0b"] {
                let path = format!("/v1/stream/{}?offset={offset}{mode}", name(0));
                assert_eq!(get(node, &path).await.status(), 410, "{path}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_trim_at_a_marked_offset_of_0_3_0_keeps_the_held_bytes() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let text = "a😀".as_bytes();
    let events = live_events(&rig, node, &[b"a", &text[1..2], &text[2..3], &text[3..4]]).await;
    let offset = last_offset_of(&events);
    let offset = format!("{}5000", &offset[..offset.len() - 4]);
    batch(node, json!([{ "trim": { "stream": name(0), "before": offset } }])).await;
    append_text(node, &text[4..], false).await;
    for from in ["-1", &offset] {
        let path = format!("/v1/stream/{}?offset={from}", name(0));
        assert_eq!(text_of(get(node, &path).await).await, "😀");
    }
}

#[tokio::test(start_paused = true)]
async fn a_character_that_its_stream_never_finishes_is_given_by_every_read() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let events = live_events(&rig, node, &[b"a\xe2\x82"]).await;
    batch(node, json!([{ "close": { "stream": name(0) } }])).await;
    let (path, offset) = (format!("/v1/stream/{}", name(0)), last_offset_of(&events));
    for mode in ["", "&limit=1", "&live=long-poll"] {
        let read = get(node, &format!("{path}?offset={offset}{mode}")).await;
        assert_eq!(read.headers()["stream-closed"], "true");
        assert_eq!(read.collect().await.unwrap().to_bytes(), b"\xe2\x82"[..], "{mode}");
    }
    let page = get(node, &format!("{path}?before={offset}")).await;
    assert!(!page.headers().contains_key("stream-closed"));
}
