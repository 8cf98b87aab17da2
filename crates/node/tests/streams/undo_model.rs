//! Streams that share a few names are deleted and brought back, while tiny tables, packs and stream objects are compacted,
//! shards split and nodes die. A model says what each must hold, and a follower of the feed must agree.
//!
//! With [`SideDoor`]s, the model also meets all that might release a kept stream, and releases only what the rules list.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_admission::Tenant;
use freshet_core::cluster::Plan;
use freshet_core::feed::{FeedStart, StreamChange};
use freshet_core::stream::fork::Fork;
use freshet_core::stream::{Answer, Create, Expiry, KeptStream, NotKept, Op, Refusal};
use freshet_core::{Seq, StreamId, StreamName, erasure_log};
use freshet_node::Node;
use freshet_rig::backups::Vault;
use freshet_rig::clocks::{DAY_MS, Skewed, rig_with_one_clock};
use freshet_rig::erasure::{has_completed, purge};
use freshet_rig::feed::catch_up;
use freshet_rig::restored_streams::{restore, select};
use freshet_rig::seeded::run_with_seed;
use freshet_rig::undo::{delete_and_keep, keyed, list_deleted, undelete};
use freshet_rig::{Rig, name, plan_shard, read_all};
use futures::future::join_all;

const FIRST_SEED: u64 = 1_799_100_000_000_000_000;
const NAMES: usize = 6;
const ROUNDS: usize = 60;

#[derive(Clone, Debug, Default)]
struct ModelLife {
    id: StreamId,
    first: usize,
    /// Each was appended with its number as the key.
    records: Vec<String>,
}

#[derive(Default)]
struct ModelName {
    live: Option<ModelLife>,
    kept: Vec<ModelLife>,
}

fn below(node: &Node, end: usize) -> usize {
    node.host().random() as usize % end
}

impl ModelName {
    fn keep_live(&mut self) {
        self.kept.extend(self.live.take());
        self.kept.drain(..self.kept.len().saturating_sub(KeptStream::MAX_PER_NAME));
    }

    async fn delete(&mut self, node: &Node, name: &StreamName) {
        let displaced = (self.kept.len() == KeptStream::MAX_PER_NAME).then_some(NotKept::Oldest);
        assert_eq!(delete_and_keep(node, name).await, displaced, "{name}");
        self.keep_live();
    }

    async fn change(&mut self, node: &Node, name: &StreamName) {
        match (self.live.as_mut(), below(node, 10)) {
            (Some(_), 0..3) => self.delete(node, name).await,
            (Some(life), 3) => {
                life.first += below(node, life.records.len() - life.first + 1) / 2;
                node.call(name.clone(), Op::Trim { before: Seq(life.first as u64) }).await.unwrap();
            }
            (Some(life), choice) => {
                for _ in 0..if choice == 4 { 60 } else { 2 } {
                    let digits =
                        (0..=below(node, 30)).map(|_| format!("{:x}", node.host().random()));
                    life.records.push(digits.collect());
                    let at = life.records.len() - 1;
                    assert!(
                        !send(node, name, at, &life.records[at]).await,
                        "{name} takes {at} for a repeat"
                    );
                }
            }
            (None, 0..6) if !self.kept.is_empty() => {
                let life = self.kept.remove(below(node, self.kept.len()));
                let listed =
                    list_deleted(node).await.into_iter().find(|it| it.id == life.id.to_string());
                assert_eq!(undelete(node, &listed.unwrap()).await.undeleted, 1);
                self.live = Some(life);
            }
            (None, _) => match node.call(name.clone(), Op::Create(Create::default())).await {
                Ok(Answer::Created(info)) => {
                    self.live = Some(ModelLife { id: info.id, ..ModelLife::default() })
                }
                other => panic!("{name}: {other:?}"),
            },
        }
    }

    async fn check(&self, node: &Node, name: &StreamName) {
        let records = self.live.as_ref().map(|it| it.records[it.first..].to_vec());
        assert_eq!(read_all(node, name).await.ok(), records, "{name}");
        if let Some(life) = self.live.as_ref().filter(|it| !it.records.is_empty()) {
            let at = below(node, life.records.len());
            assert!(send(node, name, at, &life.records[at]).await, "{name} has forgotten key {at}");
        }
    }
}

/// Returns whether the record was stored before.
async fn send(node: &Node, name: &StreamName, at: usize, body: &str) -> bool {
    match node.call(name.clone(), keyed(&at.to_string(), body)).await {
        Ok(Answer::Appended(ack)) if ack.records == Some(Seq(at as u64)..Seq(at as u64 + 1)) => {
            ack.duplicate
        }
        other => panic!("{name} answers record {at} with {other:?}"),
    }
}

/// It drops all that it has of a stream that is deleted or replaced.
#[derive(Default)]
struct Follower {
    position: FeedStart,
    streams: BTreeMap<StreamName, (StreamId, BTreeMap<u64, String>)>,
}

impl Follower {
    async fn check(&mut self, node: &Node, model: &[ModelName]) {
        let got = catch_up(node, self.position.clone()).await;
        self.position = got.position.into();
        got.changes.iter().for_each(|change| self.apply(change));
        for (name, own) in (0..).map(name).zip(model) {
            let seen = self.streams.get(&name).map(|(id, records)| {
                let first = own.live.as_ref().map_or(0, |it| it.first as u64);
                (*id, Vec::from_iter(records.range(first..).map(|(_, body)| body.clone())))
            });
            assert_eq!(
                seen,
                own.live.as_ref().map(|it| (it.id, it.records[it.first..].to_vec())),
                "{name}"
            );
        }
    }

    fn apply(&mut self, change: &StreamChange) {
        let earlier = self.streams.remove(&change.name).filter(|(id, _)| *id == change.id);
        let (id, mut records) = earlier.unwrap_or((change.id, BTreeMap::new()));
        let bodies = change.bodies().map(|body| String::from_utf8_lossy(body).into_owned());
        records.extend((change.first().0..).zip(bodies));
        self.streams.extend((!change.deleted).then(|| (change.name.clone(), (id, records))));
    }
}

/// Something that happens to a cluster, and that must end no undo beyond what the rules say.
#[derive(Clone, Copy, Debug)]
enum SideDoor {
    ExpiredFork,
    DeletedForks,
    LiveFork,
    ClockJump,
    Overwrite,
    DeletionsDuringPurge,
    Erasure,
}

impl SideDoor {
    const ALL: [Self; 7] = [
        Self::ExpiredFork,
        Self::DeletedForks,
        Self::LiveFork,
        Self::ClockJump,
        Self::Overwrite,
        Self::DeletionsDuringPurge,
        Self::Erasure,
    ];

    async fn open(self, rig: &Rig, machine: &Skewed, nodes: &[Node], model: &mut [ModelName]) {
        let node = &nodes[0];
        let number = below(node, NAMES);
        let (own, source) = (&mut model[number], name(number));
        let fork = async |expiry| {
            let fork = StreamName::new(&format!("forks/{:x}", node.host().random())).unwrap();
            let request = Fork { expiry, ..Fork::of(source.clone()) };
            node.fork(fork.clone(), request).await.unwrap();
            fork
        };
        match self {
            Self::ExpiredFork | Self::DeletedForks | Self::LiveFork if own.live.is_none() => {}
            Self::ExpiredFork => {
                fork(Some(Expiry::Idle { seconds: 0 })).await;
                own.delete(node, &source).await;
            }
            Self::DeletedForks => {
                let forks = join_all((0..=below(node, 5)).map(|_| fork(None))).await;
                let answers = join_all(forks.iter().map(|it| delete_and_keep(node, it))).await;
                assert!(answers.iter().all(|&it| it == Some(NotKept::Fork)), "{answers:?}");
                own.delete(node, &source).await;
            }
            Self::LiveFork => {
                let live = fork(None).await;
                fork(Some(Expiry::Idle { seconds: 0 })).await;
                assert_eq!(delete_and_keep(node, &source).await, Some(NotKept::Source));
                delete_and_keep(node, &live).await;
                let is_free = async || read_all(node, &source).await == Err(Refusal::NotFound);
                rig.until("a free name", is_free).await;
                own.live = None;
            }
            Self::ClockJump => {
                let later = node.host().wall() + Duration::from_millis(DAY_MS as u64 / 2);
                machine.wall.set(machine.wall.apply(0) as i64 + DAY_MS);
                rig.until("the step", async || nodes.iter().all(|it| it.host().wall() > later))
                    .await;
            }
            Self::Overwrite => {
                let vault = Vault::of(rig);
                let backup = vault.take().await;
                restore(node, (&vault, &backup), select("streams/", true)).await;
                for (own, name) in model.iter_mut().zip((0..).map(name)) {
                    let Some(life) = own.live.clone() else { continue };
                    let Ok(Answer::Found(copy)) = node.call(name, Op::Inspect).await else {
                        panic!()
                    };
                    own.keep_live();
                    own.live = Some(ModelLife { id: copy.id, ..life });
                }
            }
            Self::DeletionsDuringPurge => {
                // The second purge begins only after the deletions.
                node.request_purge().await.unwrap();
                let id = node.request_purge().await.unwrap();
                rig.until("the news", async || nodes.iter().all(|it| it.map().position >= id))
                    .await;
                for (own, name) in model.iter_mut().zip((0..).map(name)) {
                    own.kept.clear();
                    if own.live.is_some() {
                        own.delete(node, &name).await;
                    }
                }
                rig.until("the purge", async || has_completed(node, id)).await;
            }
            Self::Erasure => {
                node.streams(Tenant::DEFAULT).erase(source, &|_| true).await.unwrap();
                *own = ModelName::default();
            }
        }
    }
}

async fn delete_and_undo_at_random(has_side_doors: bool) {
    let (mut rig, machine) = match has_side_doors {
        true => {
            let (rig, machine) = rig_with_one_clock();
            (rig, Some(machine))
        }
        false => (Rig::new(), None),
    };
    let pick = |choices: &[usize]| choices[rig.host.random() as usize % choices.len()];
    let (object_bytes, spilled_bytes, fan_in) =
        (pick(&[2 << 10, 16 << 10, 1 << 20]), pick(&[0, 2000, 100_000]), pick(&[2, 3, 20]));
    let sizes = &mut rig.config.tuning.sizes;
    (sizes.object_bytes, sizes.directory_block_bytes) = (object_bytes, 256);
    (sizes.record_block_bytes, sizes.stream_block_bytes) = (300, 300);
    (rig.config.stream_object_bytes, rig.config.tuning.compaction_fan_in) = (spilled_bytes, fan_in);
    (rig.config.tuning.lowest_tier_bytes, rig.config.tuning.cached_producers) = (1000, 2);
    (rig.config.idle_after, rig.config.sweep_every) =
        (Duration::from_millis(100), Duration::from_secs(5));
    let start = async |rig: &mut Rig, count| match &machine {
        None => rig.start(count).await,
        Some(machine) => {
            let mut nodes = Vec::new();
            while nodes.len() < count {
                nodes.push(machine.in_boot(0).start(rig).await);
            }
            nodes
        }
    };
    let (mut nodes, mut follower) = (start(&mut rig, 2).await, Follower::default());
    let mut model = Vec::from_iter((0..NAMES).map(|_| ModelName::default()));
    for _ in 0..ROUNDS {
        let node = &nodes[0];
        let change = async |(own, name): (&mut ModelName, StreamName)| {
            for _ in 0..=below(node, 4) {
                own.change(node, &name).await;
            }
        };
        join_all(model.iter_mut().zip((0..).map(name)).map(change)).await;
        match below(node, 20) {
            0 | 1 => {
                nodes.remove(below(node, 2));
                nodes.extend(start(&mut rig, 1).await);
            }
            2 => plan_shard(node, &name(below(node, NAMES)), Plan::Split).await,
            3 => {
                purge(&rig, node).await;
                model.iter_mut().for_each(|own| own.kept.clear());
            }
            4..10 => rig.host.sleep(Duration::from_secs(3)).await,
            _ if let Some(machine) = &machine => {
                let side_door = SideDoor::ALL[below(node, SideDoor::ALL.len())];
                println!("{side_door:?}");
                side_door.open(&rig, machine, &nodes, &mut model).await;
            }
            _ => {}
        }
        let node = &nodes[0];
        join_all(
            model.iter().zip((0..).map(name)).map(async |(own, name)| own.check(node, &name).await),
        )
        .await;
        let kept = model.iter().flat_map(|own| &own.kept).map(|it| it.id.to_string());
        assert!(list_deleted(node).await.into_iter().map(|it| it.id).eq(kept));
        if below(node, 2) == 0 {
            follower.check(node, &model).await;
        }
    }
    Follower::default().check(&nodes[0], &model).await;
    assert_eq!(rig.verify().await.problems, [""; 0]);

    for (_, name) in model.iter().zip((0..).map(name)).filter(|(own, _)| own.live.is_some()) {
        delete_and_keep(&nodes[0], &name).await;
    }
    // Only the log of any erasures would have records left.
    _ = nodes[0].call(erasure_log::name(), Op::Delete).await;
    purge(&rig, &nodes[0]).await;
    assert_eq!([rig.keys("streams/").await, rig.keys("packs/").await].concat(), [""; 0]);
}

/// `FRESHET_TEST_SEED` gives it another seed in place of these.
fn run_seeds(has_side_doors: bool) {
    let given = std::env::var("FRESHET_TEST_SEED").map(|it| it.parse().unwrap());
    for seed in given.map_or(FIRST_SEED..=FIRST_SEED + 3, |seed| seed..=seed) {
        run_with_seed(seed, Box::pin(delete_and_undo_at_random(has_side_doors)));
    }
}

#[test]
fn kept_streams_outlast_every_compaction_and_a_follower_gets_them_back() {
    run_seeds(false);
}

#[test]
fn every_deletion_is_kept_or_says_why_not_and_only_what_the_rules_list_releases_it() {
    run_seeds(true);
}
