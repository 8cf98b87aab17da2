//! What the tests of clocks share with other tests.

use std::sync::Arc;
use std::time::Duration;

use freshet_core::Timestamp;
use freshet_host::{Host, Instant, Machine, ThreadPool};
use freshet_meta::MemoryDatabase;
use freshet_node::Node;
use futures::future::BoxFuture;

use crate::Rig;
use crate::clocked_store::Skew;
use crate::faults::Faults;

pub const DAY_MS: i64 = 86_400_000;

/// A machine whose clocks a test can set.
#[derive(Clone)]
pub struct Skewed {
    pub sound: Host,
    pub wall: Skew,
    pub uptime: Skew,
    /// Without one, a node learns nothing from the machine's earlier nodes.
    pub boot_id: Option<u128>,
}

impl Skewed {
    pub fn by(millis: i64, rig: &Rig) -> Self {
        let skewed = Self {
            sound: rig.host.clone(),
            wall: Skew::default(),
            uptime: Skew::default(),
            boot_id: None,
        };
        skewed.wall.set(millis);
        skewed.uptime.set(DAY_MS);
        skewed
    }

    /// The same machine in the boot with this ID.
    pub fn in_boot(&self, id: u128) -> Self {
        Self { boot_id: Some(id), ..self.clone() }
    }

    /// Leaves its clocks as they are after a day for which the whole machine was frozen.
    pub fn lose_a_day(&self) {
        self.wall.set(-DAY_MS);
        self.uptime.set(0);
    }

    pub async fn start(&self, rig: &mut Rig) -> Node {
        let shared = std::mem::replace(&mut rig.host, Host::new(self.clone()));
        let node = rig.start(1).await.remove(0);
        rig.host = shared;
        node
    }
}

impl Machine for Skewed {
    fn now(&self) -> Instant {
        self.sound.now()
    }

    fn uptime(&self) -> Duration {
        Duration::from_millis(self.uptime.apply(self.sound.uptime().as_millis() as u64))
    }

    fn boot_id(&self) -> Option<u128> {
        self.boot_id
    }

    fn wall(&self) -> Timestamp {
        Timestamp(self.wall.apply(self.sound.machine_wall().0))
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.sound.sleep(duration)
    }

    fn spawn(&self, pool: ThreadPool, task: BoxFuture<'static, ()>) {
        self.sound.detach_on(pool, task);
    }

    fn random(&self) -> u64 {
        self.sound.random()
    }
}

/// A rig whose database has a clock that the test can set.
pub fn rig_with_database_clock() -> (Rig, Skew) {
    let (mut rig, skew) = (Rig::new(), Skew::default());
    let (host, own) = (rig.host.clone(), skew.clone());
    let clock = move || Duration::from_millis(own.apply(host.machine_wall().0));
    rig.database = Arc::new(MemoryDatabase::new(clock));
    (rig, skew)
}

/// A rig like one machine with SQLite and a directory: the machine's clock is the only one.
pub fn rig_with_one_clock() -> (Rig, Skewed) {
    let (mut rig, wall) = rig_with_database_clock();
    rig.store = Faults::directory(rig.store.clone(), rig.database.clone());
    let machine = Skewed { wall, ..Skewed::by(0, &rig) };
    (rig, machine)
}
