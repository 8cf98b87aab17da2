//! A test helper that intercepts the link between a relay and the only owner.

use freshet_core::stream::{Op, Outcome};
use freshet_host::{Connection, Network};
use freshet_node::Node;
use tokio::io::{AsyncReadExt, copy_bidirectional};

use crate::{Rig, create, name};

pub struct Wiretap {
    pub owner: Node,
    pub relay: Node,
    middle: Box<dyn Network>,
}

/// A call that never got past the test. The relay's end of its link is closed.
pub struct Stray<F> {
    pub outcome: F,
    pub bytes: Vec<u8>,
    pub to_owner: Connection,
}

impl Wiretap {
    pub async fn new(rig: &mut Rig) -> Self {
        let owner = rig.start(1).await.remove(0);
        let middle = Box::new(rig.intercept(&owner, "owner"));
        rig.config.weight = 0;
        Self { owner, relay: rig.try_start().await.unwrap(), middle }
    }

    /// Creates the first stream over a link of its own, and then catches `op` on its way there.
    pub async fn catch(&self, op: Op) -> Stray<impl Future<Output = Outcome> + use<>> {
        let (name, mut link) = (name(0), self.next_link().await);
        carry(&mut link, create(&self.relay, &name)).await;
        let (outcome, mut bytes) =
            (self.relay.call(name.clone(), op), Vec::with_capacity(16 << 10));
        while !String::from_utf8_lossy(&bytes).contains(name.as_str()) {
            link.0.read_buf(&mut bytes).await.unwrap();
        }
        Stray { outcome, bytes, to_owner: link.1 }
    }

    /// Lets the relay link up again, for as long as `work` takes.
    pub async fn reconnect(&self, work: impl Future<Output = ()>) {
        carry(&mut self.next_link().await, work).await;
    }

    /// Both ends of the next link that the relay makes: its own, and the owner's.
    pub async fn next_link(&self) -> (Connection, Connection) {
        (self.middle.accept().await.unwrap(), self.middle.connect("owner").await.unwrap())
    }
}

async fn carry((near, far): &mut (Connection, Connection), work: impl Future<Output = ()>) {
    tokio::select! {
        biased;
        () = work => {}
        _ = copy_bidirectional(near, far) => panic!("the link broke"),
    }
}
