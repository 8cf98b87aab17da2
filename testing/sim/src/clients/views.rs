//! Live views, and the writers of the names under their prefixes.
//!
//! A later change, or a listing, would hide that a view has missed a change. So each name is left alone after a few
//! changes, only one prefix has deletions, and a watcher stays with its node for as long as that runs.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use freshet_admission::Tenant;
use freshet_checker::{
    Micros, OUTAGE_LIMIT, SeenCopy, VersionChange, ViewDeadline, ViewHistory, WatchedView,
    check_views,
};
use freshet_core::listing::NameRange;
use freshet_core::stream::{
    Annotate, Answer, Append, Create, Op, Outcome, ProducerId, Refusal, Stamp, Terms,
};
use freshet_core::view::{StreamInView, View, ViewQuery};
use freshet_core::{LogicalTime, StreamName};
use futures::future::{join_all, select};
use parking_lot::Mutex;

use super::calls::serve;
use super::{Workload, micros};
use crate::cluster::Server;
use crate::world::dice;
use crate::world::executor::{self, Process, sleep, timeout};

const PREFIXES: [&str; 5] = ["churned/", "a/", "a/b:", "c/", "d:"];
const WRITERS_PER_PREFIX: usize = 2;
const VIEW: View = View {
    with_meta: true,
    with_last: false,
    is_shallow: false,
    is_ordered: true,
    of_deleted: false,
    since: freshet_core::Timestamp(0),
};

pub struct ViewClients {
    workload: Arc<Workload>,
    history: Mutex<ViewHistory>,
    /// For each watch in the history, its latest copy.
    copies: Mutex<Vec<Vec<StreamInView>>>,
    is_over: AtomicBool,
}

fn now() -> Micros {
    micros(executor::now())
}

/// A stream's metadata says at which version it was created, and has one more key for each patch.
fn version_of(stream: &StreamInView) -> usize {
    let text = stream.meta.as_ref().expect("the view includes it").as_str();
    let members: serde_json::Map<_, _> = serde_json::from_str(text).expect("it is an object");
    let created = members["created"].as_u64().expect("it is a number");
    (created + stream.listed.next.0) as usize + members.len() - 1
}

impl ViewClients {
    /// Writes until the workload is over. The future that this returns then holds the views to account.
    pub fn start(workload: &Arc<Workload>) -> impl Future<Output = Result<(), String>> + use<> {
        let (history, copies, is_over) = Default::default();
        let this = Arc::new(Self { workload: workload.clone(), history, copies, is_over });
        let watcher = |_| Process::WORLD.ask(this.clone().watch());
        let watchers = Vec::from_iter((0..workload.cluster.plan.views).map(watcher));
        let prefixes = PREFIXES.iter().flat_map(|&prefix| [prefix; WRITERS_PER_PREFIX]);
        let writers = Vec::from_iter(prefixes.map(|it| Process::WORLD.ask(this.clone().write(it))));
        async move {
            join_all(writers).await;
            let checked = this.check().await;
            this.is_over.store(true, Relaxed);
            join_all(watchers).await;
            checked
        }
    }

    async fn check(&self) -> Result<(), String> {
        let acknowledged_before = now() + 1;
        sleep(Duration::from_micros(OUTAGE_LIMIT)).await;
        let (history, copies) = (self.history.lock().clone(), self.copies.lock().clone());
        let deadline = ViewDeadline { acknowledged_before, shown_by: now() };
        if let Some(breach) = check_views(&history, &[deadline]).first() {
            return Err(breach.to_string());
        }
        let is_due = |it: &WatchedView| it.ended.is_none() && it.opened <= acknowledged_before;
        for (watch, copy) in history.watches.iter().zip(copies).filter(|it| is_due(it.0)) {
            let listed = self.list(watch).await;
            if copy != listed {
                return Err(format!("a view has {copy:?}, but a listing {listed:?}"));
            }
        }
        Ok(())
    }

    async fn list(&self, watch: &WatchedView) -> Vec<StreamInView> {
        loop {
            let Server { node, process, .. } = self.server().await;
            let (names, limit) =
                (NameRange { prefix: watch.prefix.clone(), after: None }, watch.limit);
            let page = async move { node.streams(Tenant::DEFAULT).view(names, limit, VIEW).await };
            if let Some(Ok(page)) = serve(process, page).await {
                return page.streams;
            }
        }
    }

    async fn server(&self) -> Server {
        loop {
            sleep(dice::millis(1..20)).await;
            if let Some(server) = self.workload.cluster.any_server() {
                return server;
            }
        }
    }

    async fn watch(self: Arc<Self>) {
        let cluster = &self.workload.cluster;
        let prefix = dice::pick(&PREFIXES);
        let query = ViewQuery::new(prefix, VIEW, dice::pick(&[1, 5, 1000, 1000, 1000]));
        let query = query.expect("it is valid");
        sleep(cluster.plan.storm / 100 * dice::scale(1..100) as u32).await;
        while !self.is_over.load(Relaxed) {
            let server = self.server().await;
            let watch = WatchedView {
                prefix: prefix.into(),
                limit: query.limit(),
                opened: now(),
                ..WatchedView::default()
            };
            self.history.lock().watches.push(watch);
            self.copies.lock().push(Vec::new());
            let index = self.copies.lock().len() - 1;
            let process = server.process;
            let following = serve(process, self.clone().follow(server, query.clone(), index));
            let until_gone = async {
                let is_serving = || cluster.servers().iter().any(|it| it.process == process);
                while is_serving() && !self.is_over.load(Relaxed) {
                    sleep(Duration::from_millis(100)).await;
                }
            };
            select(std::pin::pin!(following), std::pin::pin!(until_gone)).await;
            self.history.lock().watches[index].ended = Some(now());
        }
    }

    async fn follow(self: Arc<Self>, server: Server, query: ViewQuery, index: usize) {
        let limit = query.limit();
        let mut view = server.node.streams(Tenant::DEFAULT).live_view(query);
        drop(server.node);
        let dawdle = dice::millis(0..if dice::percent(20) { 800 } else { 2 });
        loop {
            let update = view.next().await.expect("nothing is damaged");
            {
                let copy = &mut self.copies.lock()[index];
                update.apply(copy, limit);
                let versions =
                    copy.iter().map(|it| (it.listed.name.as_str().into(), version_of(it)));
                let seen = SeenCopy { arrived: now(), versions: versions.collect() };
                self.history.lock().watches[index].copies.push(seen);
            }
            server.process.sleep(dawdle).await;
        }
    }

    async fn write(self: Arc<Self>, prefix: &str) {
        while !self.workload.over.load(Relaxed) {
            let name = format!("{prefix}{}", self.workload.clients.fresh());
            self.write_name(StreamName::new(&name).expect("a valid name"), prefix == PREFIXES[0])
                .await;
        }
    }

    /// Each change can be sent again, and does nothing if a copy arrives late.
    async fn write_name(&self, name: StreamName, may_delete: bool) {
        let patch = |text: String| Annotate { meta: text.parse().ok(), snapshot: None }.into_term();
        let producer = ProducerId::new("writer").expect("a valid ID");
        let (mut records, mut last_deletion) = (None, LogicalTime::default());
        for version in 1..=dice::within(1..5) {
            sleep(dice::millis(1..400)).await;
            let (op, annotate) = match &mut records {
                None => {
                    let looked_up = self.until_known(&name, Op::LookUpName, Terms::default()).await;
                    let Ok(Answer::LookedUp { last_deletion: last }) = looked_up else {
                        panic!("a look-up of {name} gave {looked_up:?}");
                    };
                    (records, last_deletion) = (Some(0), last);
                    (Op::Create(Create::default()), patch(format!(r#"{{"created":{version}}}"#)))
                }
                Some(_) if may_delete && dice::percent(30) => {
                    records = None;
                    (Op::Delete, None)
                }
                Some(_) if dice::percent(50) => {
                    (Op::Annotate { stream: None }, patch(format!(r#"{{"{version}":1}}"#)))
                }
                Some(records) => {
                    let stamp =
                        Some(Stamp { producer: producer.clone(), epoch: 0, counter: *records });
                    *records += 1;
                    let bodies = self.workload.clients.bodies(1);
                    (Op::Append(Append { bodies, stamp, ..Append::default() }), None)
                }
            };
            let deletes = matches!(op, Op::Delete);
            let change = VersionChange { sent: now(), acknowledged: Micros::MAX, deletes };
            self.history.lock().changes.entry(name.as_str().into()).or_default().push(change);
            let terms = Terms { annotate, ..Some(last_deletion).into() };
            match self.until_known(&name, op, terms).await {
                Ok(_) => {}
                Err(Refusal::NotFound | Refusal::DeletedSince { .. }) if deletes => {}
                // The shard has forgotten some deletion, which might have been of this name. An earlier copy may still have landed.
                Err(Refusal::DeletedSince { .. }) => return,
                Err(refusal) => panic!("version {version} of {name} was refused: {refusal:?}"),
            }
            let mut history = self.history.lock();
            let changes = history.changes.get_mut(name.as_str()).expect("it has just been entered");
            changes[version as usize - 1].acknowledged = now();
        }
    }

    async fn until_known(&self, name: &StreamName, op: Op, terms: Terms) -> Outcome {
        loop {
            let server = self.server().await;
            let call = serve(server.process, server.call(name.clone(), op.clone(), terms.clone()));
            match timeout(dice::millis(500..15_000), call).await.flatten() {
                None
                | Some(Err(Refusal::Unknown | Refusal::Unavailable | Refusal::Overloaded(_))) => {}
                Some(outcome) => return outcome,
            }
        }
    }
}
