//! Streams that have to be fetched from the runs.

use freshet_core::stream::{Op, Refusal};
use freshet_host::Event;
use futures::future::join_all;

use crate::rig::{Rig, create, name};

#[tokio::test(start_paused = true)]
async fn a_call_that_is_refused_for_want_of_room_leaves_no_work_behind() {
    let mut rig = Rig::new();
    let first = rig.start(1).await.remove(0);
    let names: Vec<_> = (0..2000).map(name).collect();
    join_all(names.iter().map(|name| create(&first, name))).await;
    first.leave().await;

    let roomy = std::mem::replace(&mut rig.config.memory_bytes, 4 << 20);
    let _owner = rig.start(1).await;
    (rig.config.memory_bytes, rig.config.weight) = (roomy, 0);
    let relay = &rig.start(1).await[0];
    let answers = join_all(names.iter().map(|name| relay.call(name.clone(), Op::Inspect))).await;
    assert!(answers.contains(&Err(Refusal::Overloaded)));
    let served = answers.iter().filter(|answer| answer.is_ok()).count();
    assert_eq!(rig.host.count(Event::StreamLoaded), served as u64);
}
