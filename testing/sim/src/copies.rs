//! Copies of the database and of the bucket, and nodes that are pointed at the wrong ones.

use std::sync::Arc;
use std::time::Duration;

use freshet_core::stream::Op;
use freshet_meta::{Incarnation, MemoryDatabase};
use freshet_node::{Adoption, CopyConsent, Environment, Fatal, Node, NodeConfig, adopt};
use futures::FutureExt;
use futures::future::join_all;

use crate::clients::Stream;
use crate::cluster::Cluster;
use crate::plan::Plot;
use crate::tally::{self, Fault};
use crate::world::executor::sleep;
use crate::world::{Audit, Machine, dice};

const COPY_NAME: &str = "copy";

/// Gives the database a new incarnation and loses nothing, as a restart or a failover does.
pub fn restart_database(audit: &Audit) {
    audit.memory.restart_as(Incarnation(dice::any() / 2));
}

/// Both stores as they are at this moment. `None` if they are no pair yet, since an unused database
/// may rightly pair with any bucket, or if the plot may make them stop being one.
fn copy_of_pair(cluster: &Cluster) -> Option<Arc<Audit>> {
    let stays_a_pair =
        !matches!(cluster.plan.plot, Plot::RestoreWhileUp | Plot::Rival | Plot::Rebuild);
    (stays_a_pair && cluster.audit.pairing().has_bucket()).then(|| copy_of(cluster))
}

fn copy_of(cluster: &Cluster) -> Arc<Audit> {
    let copy = Audit::new(MemoryDatabase::new(Machine::true_time));
    copy.memory.restore(cluster.audit.memory.backup());
    restart_database(&copy);
    *copy.objects.lock() = cluster.audit.objects.lock().clone();
    copy.suspend_all();
    copy
}

/// A process that is none of the cluster's, and dies when this is dropped.
struct Stranger {
    machine: Machine,
    world: Environment,
    config: NodeConfig,
}

impl Stranger {
    /// It has the database of `sql` and the bucket of `store`, and can reach the cluster's nodes.
    fn new(cluster: &Cluster, sql: &Arc<Audit>, store: &Arc<Audit>) -> Self {
        let index = cluster.spare_machine();
        let machine = Machine::new(format!("x{index}"), cluster.plan.sloth);
        let world = cluster.world_with(index, &machine, sql, store);
        Self { machine, world, config: cluster.config(index) }
    }

    fn run(&self, work: impl Future<Output = ()> + Send + 'static) {
        self.machine.process.spawn(0, work.boxed());
    }

    /// Its node must never join.
    async fn be_refused(self, over: impl Future<Output = ()>) {
        let start = Node::start(self.world.clone(), self.config.clone());
        self.run(async {
            let refusal = start.await.err();
            assert!(matches!(refusal, Some(Fatal::Mismatch(_))), "a wrong pair gave {refusal:?}");
        });
        over.await;
    }
}

impl Drop for Stranger {
    fn drop(&mut self) {
        self.machine.process.kill();
    }
}

/// A node with the real database, whose store is empty, as after a typo, or is a copy elsewhere.
pub async fn wrong_store(cluster: &Cluster, is_empty: bool, over: impl Future<Output = ()>) {
    let Some(copy) = copy_of_pair(cluster) else { return over.await };
    let mut stranger = Stranger::new(cluster, &cluster.audit, &copy);
    if is_empty {
        copy.objects.lock().clear();
    } else {
        stranger.config.bucket_name = COPY_NAME.to_owned();
    }
    stranger.be_refused(over).await;
}

/// A restore drill on copies of both stores, at which every stream is deleted. The copies are either
/// adopted, or have the original's names. Afterwards the drill's database meets the real bucket.
pub async fn drill(cluster: &Cluster, over: impl Future<Output = ()>) {
    let Some(copy) = copy_of_pair(cluster) else { return over.await };
    let (copied, drill) = (copy.pairing(), Stranger::new(cluster, &copy, &copy));
    let (world, mut config) = (drill.world.clone(), drill.config.clone());
    let names = (0..cluster.plan.streams).map(Stream::name);
    drill.run(async move {
        if dice::percent(50) {
            config.bucket_name = COPY_NAME.to_owned();
            let Environment { host, store, open_log_store, database, .. } = world.clone();
            adopt(
                host,
                store,
                open_log_store,
                database,
                config.clone(),
                Adoption::Copies(CopyConsent {
                    of_running_cluster: true,
                    ..CopyConsent::default()
                }),
            )
            .await
            .expect("both are copies");
        }
        let node = Node::start(world, config).await.expect("the copies are of one moment");
        join_all(names.map(|name| node.call(name, Op::Delete))).await;
        std::future::pending().await
    });
    over.await;
    drop(drill);
    // Until it has a claim of its own, the drill's database is a rival like any other copy.
    if copy.pairing() != copied {
        tally::count(Fault::DrillOnRealBucket);
        let over = sleep(Duration::from_secs(1));
        Stranger::new(cluster, &copy, &cluster.audit).be_refused(over).await;
    }
}

/// Nodes with a copy of the database and the real bucket, which they may win if the cluster is silent
/// meanwhile. They come one after another until `over` ends. Returns the copy.
pub async fn rival(cluster: &Cluster, over: impl Future<Output = ()>) -> Arc<Audit> {
    while !cluster.audit.pairing().has_bucket() {
        sleep(Duration::from_millis(100)).await;
    }
    let copy = copy_of(cluster);
    tally::count(Fault::RivalDatabase);
    cluster.audit.suspend();
    let attempts = async {
        loop {
            let rival = Stranger::new(cluster, &copy, &cluster.audit);
            let start = Node::start(rival.world.clone(), rival.config.clone());
            rival.run(async {
                if let Ok(node) = start.await {
                    tally::count(Fault::RivalJoined);
                    node.stopped().await;
                }
            });
            sleep(dice::millis(2000..20_000)).await;
        }
    };
    futures::future::select(std::pin::pin!(over), std::pin::pin!(attempts)).await;
    copy
}
