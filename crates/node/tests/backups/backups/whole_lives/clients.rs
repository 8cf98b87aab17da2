//! What clients do to a cluster, and the same changes to its model.

use freshet_core::stream::fork::Fork;
use freshet_core::stream::{Answer, Append, Create, Op, Outcome, Refusal, Retention, Settings};
use freshet_core::{Bodies, Offset, StreamName};
use freshet_node::Node;
use freshet_rig::name;
use futures::future::join_all;

use super::model::{KEEP_LAST, Model, ModelStream, SavedOffset};

/// So few names that each is used again and again.
pub const NAMES: usize = 24;

#[derive(Default)]
pub struct Clients {
    pub model: Model,
    saved: Vec<SavedOffset>,
    /// A name that has had forks may stay taken after its deletion.
    pub sources: Vec<StreamName>,
    appends: u64,
}

pub fn below(node: &Node, end: usize) -> usize {
    node.host().random() as usize % end
}

impl Clients {
    pub async fn check(&self, node: &Node) {
        join_all((0..NAMES).map(async |it| self.model.check_records(node, &name(it)).await)).await;
        join_all(self.saved.iter().map(|it| self.model.check_offset(node, it))).await;
    }

    pub async fn change_any_stream(&mut self, node: &Node) {
        let [target, other] = [(); 2].map(|()| name(below(node, NAMES)));
        let exists = |name| self.model.streams.contains_key(name);
        match (exists(&target), below(node, 10)) {
            (false, 0..5) if exists(&other) => self.fork(node, target, other).await,
            (false, choice) => self.create(node, target, choice % 2 == 0).await,
            (true, 0) => self.delete(node, target).await,
            (true, 1) => self.erase(node, target).await,
            (true, 2) => self.trim(node, target).await,
            (true, _) => {
                let outcome = node.call(target.clone(), self.next_append()).await;
                self.note_append(target, outcome);
            }
        }
    }

    pub fn next_append(&mut self) -> Op {
        self.appends += 1;
        Op::Append(Append {
            bodies: Bodies::one(self.body().as_bytes()).unwrap(),
            ..Append::default()
        })
    }

    pub fn body(&self) -> String {
        format!("record {}", self.appends)
    }

    pub fn note_append(&mut self, name: StreamName, outcome: Outcome) {
        let Ok(Answer::Appended(ack)) = outcome else { panic!("{name}: {outcome:?}") };
        let (offsets, body) = (ack.offsets().unwrap(), self.body());
        let records = &mut self.model.streams.get_mut(&name).unwrap().records;
        assert!(
            records.last().is_none_or(|(last, _)| *last < offsets.start.seq),
            "{name}: {ack:?}"
        );
        records.push((offsets.start.seq, body));
        self.save(name, offsets.end);
    }

    fn save(&mut self, name: StreamName, offset: Offset) {
        self.model.own_offsets.push(offset);
        self.saved.push(SavedOffset { stream: self.model.streams[&name].clone(), name, offset });
    }

    pub async fn create(&mut self, node: &Node, name: StreamName, has_retention: bool) {
        let retention = Retention::from_secs(1).unwrap().keeping_last(KEEP_LAST as u32);
        let settings =
            Settings { retention: has_retention.then_some(retention), ..Settings::default() };
        let outcome =
            node.call(name.clone(), Op::Create(Create { settings, ..Create::default() })).await;
        self.note_creation(name, ModelStream { has_retention, ..ModelStream::default() }, outcome);
    }

    async fn fork(&mut self, node: &Node, name: StreamName, source: StreamName) {
        let mut stream = self.model.streams[&source].clone();
        let Some(&(last, _)) = stream.kept().get(below(node, 2)) else { return };
        stream.surely_first = stream.kept()[0].0;
        stream.records = stream.before(last + 1).to_vec();
        stream.keys.clear();
        self.sources.push(source.clone());
        let outcome =
            node.fork(name.clone(), Fork { offset: Some(last + 1), ..Fork::of(source) }).await;
        self.note_creation(name, stream, outcome);
    }

    fn note_creation(&mut self, name: StreamName, mut stream: ModelStream, outcome: Outcome) {
        match outcome {
            Ok(Answer::Created(info)) => {
                stream.family.push(info.id);
                self.model.streams.insert(name.clone(), stream);
                self.save(name, info.offset(info.next));
            }
            Err(Refusal::Gone | Refusal::Exists) if self.sources.contains(&name) => {}
            other => panic!("{name}: {other:?}"),
        }
    }

    async fn trim(&mut self, node: &Node, name: StreamName) {
        let stream = self.model.streams.get_mut(&name).unwrap();
        let Some(&(last, _)) = stream.kept().get(below(node, 2)) else { return };
        stream.first = last + 1;
        node.call(name, Op::Trim { before: stream.first }).await.unwrap();
    }

    async fn delete(&mut self, node: &Node, name: StreamName) {
        self.model.streams.remove(&name);
        // Neither keeps the stream. The deletions that do are in `undo`.
        if node.call(name.clone(), Op::DeleteUnlessForked).await.unwrap() != Answer::Deleted {
            node.call(name, Op::Delete).await.unwrap();
        }
    }

    async fn erase(&mut self, node: &Node, name: StreamName) {
        let erased = self.model.streams[&name].id();
        self.model.streams.retain(|_, stream| !stream.family.contains(&erased));
        self.model.kept.retain(|(own, _)| *own != name);
        node.streams(freshet_admission::Tenant::DEFAULT).erase(name, &|_| true).await.unwrap();
    }
}
