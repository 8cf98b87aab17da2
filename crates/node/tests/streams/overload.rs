//! A node that is short of CPU.

use std::time::Duration;

use freshet_admission::Tenant;
use freshet_core::stream::Refusal;
use freshet_rig::{Rig, append, create, name};

#[tokio::test(start_paused = true)]
async fn a_batch_call_waits_for_a_missing_append_only_while_memory_for_requests_is_plentiful() {
    let rig = Rig::new();
    let node = &rig.start(1).await[0];
    create(node, &name(0)).await;
    append(node, &name(0), 0, "first").await;
    let time_to_refuse = async || {
        let (calls, began) = (node.streams(Tenant::DEFAULT).ordered_calls(), rig.host.now());
        let outcome = calls.call(name(0), freshet_rig::stamped(2, "third")).await;
        assert_eq!(outcome, Err(Refusal::ProducerGap { expected: 1, received: 2 }));
        rig.host.now() - began
    };
    assert!(time_to_refuse().await >= Duration::from_secs(2));
    let requests = node.admission().requests.memory();
    let _other_calls = requests.charge(Tenant::DEFAULT, requests.limit() / 4 * 3);
    assert!(time_to_refuse().await < Duration::from_secs(1));
}
