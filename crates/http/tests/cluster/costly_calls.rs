//! Calls whose work must not grow with what their stream holds, since each is charged as one call and is
//! decided under a lock that other tenants need.

use std::time::Duration;

use freshet_core::Bodies;
use freshet_core::stream::{Append, Op};
use freshet_host::Event;
use freshet_rig::{Rig, create, name};
use futures::future::join_all;
use serde_json::json;

use crate::http::{Lines, post};

#[tokio::test(start_paused = true)]
async fn thousands_of_tails_that_lag_behind_a_burst_of_tiny_appends_take_turns_to_catch_up() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    create(node, &name(0)).await;
    let follows = json!(vec![json!({ "stream": name(0), "last": 0 }); 2000]);
    let mut lines = Lines::new(post(node, "/v1/tail", follows).await);
    for _ in 0..2000 {
        assert!(lines.next().await["read"].is_object());
    }
    let append = Append { bodies: Bodies::one(b"x").unwrap(), ..Append::default() };
    join_all((0..10_000).map(|_| node.call(name(0), Op::Append(append.clone())))).await;
    rig.host.sleep(Duration::from_millis(500)).await;
    assert_eq!(rig.host.count(Event::Overloaded), 0);
    assert!(lines.next().await["read"].is_object());
}
