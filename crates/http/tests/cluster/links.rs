//! No message is too large for a link, and no number of them closes it or exhausts the owner.

use std::time::Duration;

use freshet_rig::links::Pair;
use freshet_rig::{Rig, append, name};
use serde_json::json;

use crate::http::{Lines, post};

#[tokio::test(start_paused = true)]
async fn a_batch_tail_catches_up_in_time_although_its_link_has_died_silently() {
    let mut rig = Rig::new();
    let pair = Pair::start(&mut rig, 2048).await;
    append(&pair.owner, &name(0), 0, "x").await;

    pair.wire.silence_open_links();
    let first_line = async {
        let follows = json!([{ "stream": name(0).as_str() }]);
        Lines::new(post(&pair.relay, "/v1/tail", follows).await).next().await
    };
    let line = rig.host.timeout(Duration::from_millis(1500), first_line).await;
    assert_eq!(line.expect("the record is late")["read"]["base64"], json!(["eA=="]));
}
