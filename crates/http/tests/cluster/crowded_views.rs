//! Views beside large records, replays and many expired streams.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_core::Bodies;
use freshet_core::stream::{Create, Expiry, Op, Settings};
use freshet_core::view::MAX_ORDERED;
use freshet_node::Node;
use freshet_rig::links::Pair;
use freshet_rig::{Rig, append, create, name};
use futures::future::join_all;
use http_body_util::BodyExt;
use hyper::StatusCode;
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::http::{get, post, put};
use crate::tenant_floods::charged_bytes;

const SECOND: Duration = Duration::from_secs(1);

async fn create_many(node: &Node, count: usize, create: Create) {
    let calls = (0..count).map(|number| node.call(name(number), Op::Create(create.clone())));
    assert!(join_all(calls).await.iter().all(Result::is_ok));
}

/// The most bytes that a relay has gathered for a view's first line without being charged for them.
async fn most_uncharged_bytes(with_last: bool) -> usize {
    let mut rig = Rig::new();
    let pair = Pair::start(&mut rig, 2048).await;
    let bodies = Bodies::one(&[b'x'; 16_000]).unwrap();
    create_many(&pair.owner, 500, Create { bodies, ..Create::default() }).await;
    pair.wire.first_link_rate.store(4_000_000, Relaxed);
    let (before, mut most_bytes) = (pair.wire.bytes.load(Relaxed), 0);
    let views = json!({"views": [{"prefix": "streams/", "last": with_last, "limit": 500}]});
    let first_line = async {
        let response = post(&pair.relay, "/v1/watch", views).await;
        assert_eq!(response.status(), 200);
        let mut body = response.into_body();
        while body.frame().await.unwrap().unwrap().into_data().unwrap() == "\n" {}
    };
    let measure = async {
        loop {
            let gathered = pair.wire.bytes.load(Relaxed) - before;
            most_bytes = most_bytes.max(gathered.saturating_sub(charged_bytes(&pair.relay)));
            sleep(SECOND / 100).await;
        }
    };
    tokio::select! {
        biased;
        () = first_line => most_bytes,
        () = measure => unreachable!(),
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "bug 674")]
async fn a_view_is_charged_for_the_last_records_that_it_gathers() {
    assert!(most_uncharged_bytes(false).await < 1 << 20);
    let bytes = most_uncharged_bytes(true).await;
    assert!(bytes < 1 << 20, "bug 674: {bytes} bytes were uncharged");
}

/// Whether a new stream shows within 5 s in a view whose response has 20 tails from this record of 50. Its client reads
/// 2 MB a second.
async fn change_shows_beside_tails(from: u64) -> bool {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    create(node, &name(0)).await;
    for counter in 0..50 {
        append(node, &name(0), counter, &"x".repeat(50_000)).await;
    }
    let tails = vec![json!({"stream": name(0), "from": from}); 20];
    let watch = json!({"views": [{"prefix": "ann/"}], "tails": tails});
    let mut body = post(node, "/v1/watch", watch).await.into_body();
    let read = async {
        let mut line = String::new();
        while !line.contains("ann/new") {
            line.drain(..line.len().saturating_sub("ann/new".len()));
            let piece = body.frame().await.unwrap().unwrap().into_data().unwrap();
            line += str::from_utf8(&piece).unwrap();
            sleep(piece.len() as u32 * SECOND / 2_000_000).await;
        }
    };
    let change = async {
        sleep(SECOND).await;
        assert_eq!(put(node, "/v1/stream/ann/new", json!([])).await.status(), 201);
    };
    tokio::join!(timeout(6 * SECOND, read), change).0.is_ok()
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "bug 682")]
async fn a_view_gets_its_lines_while_the_tails_of_its_response_are_behind() {
    assert!(change_shows_beside_tails(50).await);
    assert!(change_shows_beside_tails(0).await, "bug 682");
}

/// The status of an ordered listing of one live stream, and so many that have expired.
async fn status_of_ordered_listing(expired: usize) -> StatusCode {
    let mut rig = Rig::new();
    // A compaction would delete the expired streams.
    rig.config.checkpoint_every = 3600 * SECOND;
    let node = &rig.start(1).await[0];
    let settings = Settings { expiry: Expiry::Idle { seconds: 2 }, ..Settings::default() };
    create_many(node, expired, Create { settings, ..Create::default() }).await;
    create(node, &name(expired)).await;
    sleep(10 * SECOND).await;
    get(node, "/v1/streams?prefix=streams/&order=changed&limit=50").await.status()
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "bug 683")]
async fn expired_streams_do_not_count_as_too_many_to_order() {
    assert_eq!(status_of_ordered_listing(100).await, 200);
    assert_eq!(status_of_ordered_listing(MAX_ORDERED).await, 200, "bug 683");
}
