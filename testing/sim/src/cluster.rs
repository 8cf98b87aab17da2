//! The machines of one seed, and the real nodes that run on them.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use freshet_admission::{Patience, Tenant, cost};
use freshet_core::StreamName;
use freshet_core::stream::{OffsetTerm, Op, Outcome, Refusal, Shortage, Terms};
use freshet_host::{Event, Host, ThreadPool};
use freshet_meta::MemoryDatabase;
use freshet_node::{Environment, Node, NodeConfig, Requester};
use parking_lot::Mutex;

use crate::plan::{Plan, Plot, WrongClocks};
use crate::world::cpu::{self, Core};
use crate::world::executor::{self, Process};
use crate::world::{Audit, Clock, Internet, Machine, Place, RetryingStore, Sql, Weather, dice};

pub struct Cluster {
    pub plan: Plan,
    pub weather: Arc<Weather>,
    pub internet: Arc<Internet>,
    pub audit: Arc<Audit>,
    /// By machine. There are none unless the plot makes work take time.
    pub cores: Vec<Arc<Core>>,
    database_clock: Clock,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The latest process on each machine, and its node once that has joined.
    machines: BTreeMap<usize, (Machine, Option<Node>)>,
    /// Of every process that ever ran.
    hosts: Vec<Host>,
    fatal: Option<String>,
    spare_machines: usize,
}

/// A node that takes requests, or would if it were not paused.
#[derive(Clone)]
pub struct Server {
    pub machine: usize,
    pub process: Process,
    pub node: Node,
    /// What its requests say of their clients.
    pub patience: Patience,
}

impl Server {
    /// Admits and answers a client's call, as the HTTP port does. It must run in the server's process.
    pub async fn call(self, name: StreamName, op: Op, mut terms: Terms) -> Outcome {
        let (host, scheduler) = (self.node.host(), &self.node.admission().scheduler);
        let Self { patience, .. } = self;
        let requester = Requester { patience, arrived: Some(host.now()), ..Tenant::DEFAULT.into() };
        if patience.refusal_for_cpu(scheduler.delay(requester.tenant, patience)).is_some() {
            host.detach(async { cpu::charge(cpu::cost::REFUSAL) });
            return Err(Refusal::Overloaded(Shortage::Cpu));
        }
        scheduler.acquire_cpu(requester.tenant, patience, cost::REQUEST).await;
        let node = self.node.clone();
        if op == Op::Delete {
            terms.offsets = Some(Box::new(OffsetTerm::DeletedBy(None)));
        }
        let handler = async move {
            cpu::charge(cpu::cost::REQUEST);
            node.streams(requester).call_conditional(name, op, terms).await
        };
        host.spawn(ThreadPool::Requests, handler).await
    }
}

impl Cluster {
    pub fn new(plan: Plan) -> Arc<Self> {
        let weather = Arc::<Weather>::default();
        let internet = Internet::new(weather.clone(), plan.network_ms, plan.socket_bytes);
        let database_clock = Clock::default();
        let clock = database_clock.clone();
        let audit = Audit::new(MemoryDatabase::new(move || clock.since_unix_epoch()));
        if plan.wrong_clocks != WrongClocks::Nodes {
            audit.store_clock.get_or_init(Clock::default);
        }
        let cores =
            if matches!(plan.plot, Plot::Peak(_) | Plot::Mass(_)) { plan.machines } else { 0 };
        let cores = (0..cores).map(|_| Core::new()).collect();
        Arc::new(Self {
            plan,
            weather,
            internet,
            audit,
            cores,
            database_clock,
            state: Mutex::default(),
        })
    }

    /// Makes the machine's clock jump, or the database's or the store's if the plan has that one wrong.
    pub fn skew_clock(&self, machine: &Machine) {
        let clock = match self.plan.wrong_clocks {
            WrongClocks::Nodes => &machine.clock,
            WrongClocks::Database => &self.database_clock,
            WrongClocks::Store => self.audit.store_clock.get().expect("it was given one"),
        };
        clock.skew(self.plan.skew);
    }

    /// Starts a process on the machine, unless one is running there.
    pub fn start(self: &Arc<Self>, index: usize) {
        if self.machine(index).is_some() {
            return;
        }
        let name = format!("m{index}.{}", self.state.lock().hosts.len());
        let mut machine = Machine::new(name, self.plan.sloth);
        if let Some(core) = self.cores.get(index) {
            machine.run_on(core.clone());
        }
        self.skew_clock(&machine);
        let (process, world) = (machine.process, self.world(index, &machine));
        let config = self.config(index);
        let mut state = self.state.lock();
        state.hosts.push(world.host.clone());
        state.machines.insert(index, (machine, None));

        let this = self.clone();
        let life = process.ask(async move {
            let node = match Node::start(world, config).await {
                Ok(node) => node,
                Err(fatal) => return fatal,
            };
            this.state.lock().machines.entry(index).and_modify(|(_, n)| *n = Some(node.clone()));
            node.stopped().await
        });
        let this = self.clone();
        executor::spawn(async move {
            if let Ok(fatal) = life.await {
                tracing::warn!(index, "stopped: {fatal}");
                this.state.lock().fatal.get_or_insert(fatal.to_string());
                process.kill();
            }
        });
    }

    pub fn config(&self, index: usize) -> NodeConfig {
        let peer_address = Internet::address(index);
        NodeConfig { url: format!("http://{index}"), peer_address, ..self.plan.config(index) }
    }

    pub fn world(&self, index: usize, machine: &Machine) -> Environment {
        self.world_with(index, machine, &self.audit, &self.audit)
    }

    /// A world with the database of `sql`, and the bucket of `store`.
    pub fn world_with(
        &self,
        index: usize,
        machine: &Machine,
        sql: &Arc<Audit>,
        store: &Arc<Audit>,
    ) -> Environment {
        let (weather, place) = (&self.weather, Place::Machine(index));
        let connect =
            || RetryingStore::new(store.clone(), weather.clone(), place, self.plan.store_ms);
        let main_store = connect();
        Environment {
            host: Host::new(machine.clone()),
            network: self.internet.attach(index, machine.process),
            store: Arc::new(connect()),
            open_log_store: Arc::new(move |url| Arc::new(main_store.of_log_bucket(url))),
            database: Arc::new(Sql::new(sql.clone(), weather.clone(), place, self.plan.sql_ms)),
        }
    }

    /// Every machine that may ever run a node.
    pub fn machines(&self) -> RangeInclusive<usize> {
        0..=self.plan.joiner()
    }

    /// A machine that is none of those, and has not been used yet.
    pub fn spare_machine(&self) -> usize {
        let mut state = self.state.lock();
        state.spare_machines += 1;
        self.plan.joiner() + state.spare_machines
    }

    /// Whatever is running on the machine, joined or not.
    pub fn machine(&self, index: usize) -> Option<Machine> {
        let state = self.state.lock();
        state.machines.get(&index).map(|(m, _)| m.clone()).filter(|m| !m.process.is_dead())
    }

    pub fn kill(&self, index: usize) {
        self.machine(index).into_iter().for_each(|machine| machine.process.kill());
    }

    pub fn servers(&self) -> Vec<Server> {
        let server = |(&index, (machine, node)): (&usize, &(Machine, Option<Node>))| {
            let node = node.clone().filter(|_| !machine.process.is_dead())?;
            Some(Server {
                machine: index,
                process: machine.process,
                node,
                patience: Patience::Waits,
            })
        };
        self.state.lock().machines.iter().filter_map(server).collect()
    }

    /// How far the cluster's time is behind. After a rebuild, that may be as far as the first node's clock is slow.
    pub fn lag_since_rebuild(&self) -> Duration {
        if self.plan.plot != Plot::Rebuild || !matches!(self.plan.wrong_clocks, WrongClocks::Nodes)
        {
            return Duration::ZERO;
        }
        let lag =
            |server: &Server| (Machine::ORIGIN + executor::now()).since(server.node.host().wall());
        self.servers().iter().map(lag).max().unwrap_or_default().min(self.plan.skew)
    }

    pub fn any_server(&self) -> Option<Server> {
        Some(self.servers()).filter(|servers| !servers.is_empty()).map(|s| dice::pick(&s))
    }

    /// Why the first node that stopped by itself did so.
    pub fn fatal(&self) -> Option<String> {
        self.state.lock().fatal.clone()
    }

    /// Whether a node has stopped by itself, which is then not held against it.
    pub fn excuse_fatal(&self) -> bool {
        self.state.lock().fatal.take().is_some()
    }

    /// How many node epochs have been sealed by other nodes.
    pub fn count_seals(&self) -> u64 {
        use Event::{SealedDead, SealedIsolated, SealedSilent, SealedStalled};
        let events = self.events();
        [SealedDead, SealedSilent, SealedStalled, SealedIsolated].iter().map(|it| events[it]).sum()
    }

    pub fn events(&self) -> BTreeMap<Event, u64> {
        let state = self.state.lock();
        let sum = |event| state.hosts.iter().map(|host| host.count(event)).sum();
        Event::ALL.iter().map(|&event| (event, sum(event))).collect()
    }
}
