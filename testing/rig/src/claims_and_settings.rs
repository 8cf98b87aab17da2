//! What the tests of claims and settings share with other tests.

use std::time::Duration;

use freshet_core::StreamName;
use freshet_core::stream::{Answer, Configure, Op, ProducerId, Stamp};
use freshet_node::Node;

pub const SECOND: Duration = Duration::from_secs(1);

pub async fn claim(node: &Node, name: &StreamName) -> Stamp {
    match node.call(name.clone(), Op::Claim { if_epoch: None }).await {
        Ok(Answer::Claimed { epoch, info }) => {
            Stamp { producer: ProducerId::of_claims(info.id), epoch, counter: 0 }
        }
        other => panic!("a claim was answered with {other:?}"),
    }
}

pub async fn configure(node: &Node, name: &StreamName, change: Configure) {
    let Ok(Answer::Found(info)) = node.call(name.clone(), Op::Inspect).await else { panic!() };
    let change = Configure { stream: Some(info.id), ..change };
    node.call(name.clone(), Op::Configure(change)).await.unwrap();
}
