//! What the tests of copies share with other tests.

use std::time::Duration;

use freshet_core::StreamName;
use freshet_meta::{Database, Incarnation, Pairing, Wanted};
use freshet_node::{Adoption, CopyConsent, Fatal, Node, adopt};

use crate::{Rig, append, create, name, read_all, soon};

pub const COPY: &str = "copy";

/// A cluster that has written its streams, and has nothing left to do.
pub struct Production {
    pub rig: Rig,
    pub nodes: Vec<Node>,
    pub names: Vec<StreamName>,
}

impl Production {
    pub async fn start(nodes: usize) -> Self {
        let rig = Rig::new();
        let (nodes, names) = (rig.start(nodes).await, Vec::from_iter((0..30).map(name)));
        for name in &names {
            create(&nodes[0], name).await;
            append(&nodes[0], name, 0, "precious").await;
        }
        rig.host.sleep(Duration::from_secs(30)).await;
        Self { rig, nodes, names }
    }

    pub async fn assert_served_by(&self, node: &Node) {
        for name in &self.names {
            assert_eq!(read_all(node, name).await.unwrap(), ["precious"]);
        }
    }

    /// The running nodes have every record, and so has a node that starts after they have died.
    pub async fn assert_unharmed(mut self) {
        self.rig.host.sleep(Duration::from_secs(30)).await;
        assert!(self.nodes.iter().all(Node::is_ready));
        self.assert_served_by(&self.nodes[0]).await;
        self.nodes.clear();
        self.assert_served_by(&self.rig.start(1).await[0]).await;
        assert_eq!(self.rig.verify().await.problems, [""; 0]);
    }
}

impl Rig {
    pub async fn copy_elsewhere(&self) -> Self {
        let mut copy = self.copy().await;
        copy.config.bucket_name = COPY.to_owned();
        copy
    }

    /// Starts a node with this rig's bucket, and the database of another.
    pub async fn start_with_database_of(&self, other: &Self) -> Result<Node, Fatal> {
        soon(self.try_start_with(self.store.clone(), other.database.clone())).await
    }

    pub async fn adopt_with_database_of(&self, other: &Self) -> Result<(), Fatal> {
        self.adopt(other, Adoption::Copies(CopyConsent::default())).await
    }

    pub async fn adopt(&self, database_of: &Self, adoption: Adoption) -> Result<(), Fatal> {
        let (store, database) = (self.store.clone(), database_of.database.clone());
        let (opener, config) = (self.log_stores.opener(), self.config.clone());
        soon(adopt(self.host.clone(), store, opener, database, config, adoption)).await.map(drop)
    }

    /// Makes the nodes that start from now on reach their database at this address.
    pub fn reach_database_at(&mut self, address: &str) {
        self.config.database_addresses = vec![address.to_owned()];
    }

    pub async fn pairing(&self) -> Pairing {
        self.database.metadata_snapshot(&Wanted::Epochs).await.unwrap().pairing
    }

    pub fn restart_database(&self) {
        self.database.restart_as(Incarnation(self.host.random() / 2));
    }
}
