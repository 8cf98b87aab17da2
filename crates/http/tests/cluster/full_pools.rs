//! Requests that find a pool of memory full, and what a refusal says of a change.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use freshet_admission::Tenant;
use freshet_core::StreamName;
use freshet_http::MemoryPort;
use freshet_rig::undo::{delete_and_keep, list_deleted};
use freshet_rig::{Rig, create, read_all};
use futures::future::join_all;
use hyper::Request;
use hyper::client::conn::http2::handshake;
use hyper_util::rt::{TokioExecutor, TokioIo};
use serde_json::json;

use crate::http::{json_of, post};

/// Another thread fills and empties a pool all the time, so no two looks at it need agree.
#[tokio::test(start_paused = true)]
async fn a_live_read_is_answered_though_its_memory_comes_and_goes() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let (admission, is_over) = (node.admission().clone(), Arc::new(AtomicBool::new(false)));
    let port = MemoryPort::open(node.clone(), 1, u32::MAX);
    let (client, server) = tokio::io::duplex(1 << 20);
    drop(port.connect(server).await);
    let (sender, driver) = handshake(TokioExecutor::new(), TokioIo::new(client)).await.unwrap();
    tokio::spawn(driver);
    let _requests = admission.requests.charge(Tenant::DEFAULT, admission.requests.memory().limit());
    let flicker = std::thread::spawn({
        let (admission, is_over) = (admission.clone(), is_over.clone());
        move || {
            while !is_over.load(Relaxed) {
                drop(admission.uploads.charge(Tenant::DEFAULT, admission.uploads.memory().limit()));
            }
        }
    });
    let read = async |_| {
        let request = Request::get("http://node/v1/stream/none?offset=now&live=long-poll");
        sender
            .clone()
            .send_request(request.body(String::new()).unwrap())
            .await
            .map(|it| it.status())
    };
    let mut statuses = Vec::new();
    for _ in 0..20 {
        statuses.extend(join_all((0..1000).map(read)).await);
    }
    is_over.store(true, Relaxed);
    flicker.join().unwrap();
    assert!(
        statuses.iter().all(|it| matches!(it, Ok(status) if [404, 429].contains(&status.as_u16())))
    );
}

#[tokio::test(start_paused = true)]
async fn a_change_whose_answer_finds_no_memory_is_refused_before_it_is_made() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    let names = Vec::from_iter((0..20).map(|it| StreamName::new(&format!("a/{it:0200}")).unwrap()));
    for name in &names {
        create(node, name).await;
        delete_and_keep(node, name).await;
    }
    let deletions = Vec::from_iter(list_deleted(node).await.iter().map(|it| it.deletion()));
    // The answer to the undo lists these names, and so needs memory of its own.
    join_all(names[1..].iter().map(|name| create(node, name))).await;
    post(node, "/v1/feed/commit", json!({"group": "g", "prefix": "a/", "worker": "w"})).await;
    let id = &deletions[1].id;
    let change =
        json!({"stream": names[1], "id": id, "first": 0, "next": 0, "reason": "x".repeat(1000)});
    let group = json!({"group": "g", "prefix": "a/"});

    let responses = &node.admission().responses;
    let hoard = responses.charge(Tenant::DEFAULT, responses.memory().limit());
    let erasure = Request::post("/v1/erase?prefix=a/").body(String::new()).unwrap();
    let answers = [
        post(node, "/v1/undelete?prefix=a/", json!(deletions)).await,
        post(node, "/v1/feed/parked", json!({"group": "g", "prefix": "a/", "park": change})).await,
        crate::http::send(node, erasure).await,
    ];
    drop(hoard);
    for answer in answers {
        assert_eq!(answer.status(), 429);
        assert_eq!(answer.headers()["freshet-outcome"], "refused");
    }
    assert!(read_all(node, &names[0]).await.is_err(), "the undo was made");
    assert_eq!(json_of(post(node, "/v1/feed/parked", group).await).await, json!([]));
    assert!(read_all(node, &names[1]).await.is_ok(), "the erasure was made");
}

/// The store has the commit's record, and does not say so in time.
#[tokio::test(start_paused = true)]
async fn a_commit_that_may_have_been_stored_is_not_called_refused() {
    let rig = Rig::new();
    let (node, faults) = rig.start_faulty().await;
    let commit = |worker| {
        post(&node, "/v1/feed/commit", json!({"group": "g", "prefix": "a/", "worker": worker}))
    };
    assert_eq!(commit("first").await.status(), 200);
    let _unheard = faults.hold_answers("put log/");
    let response = commit("second").await;
    assert_eq!(response.status(), 503);
    assert_eq!(response.headers()["freshet-outcome"], "unknown");
}
