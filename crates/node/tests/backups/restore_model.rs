//! Checks restores by prefix against a model, in random histories of producers, forks, skips and closings. Each
//! restore is killed again and again, with restarts, erasures and other clients' appends between its runs.
//!
//! Whenever it is stopped, no saved append is stored again, no other client's record gets a saved one's number, and
//! an erasure deletes just the copies of its stream and of that stream's forks.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_admission::Tenant;
use freshet_core::stream::fork::Fork;
use freshet_core::stream::{Answer, Append, Op, ProducerId, Refusal, Stamp};
use freshet_core::{Bodies, Offset, StreamName};
use freshet_node::{Node, StreamOutcome};
use freshet_rig::backups::Vault;
use freshet_rig::restored_streams::{end_of, restore_until, select};
use freshet_rig::{self as rig, Rig, create, name};

const STREAMS: usize = 5;

#[derive(Default)]
struct ModelStream {
    /// The stream itself, and its ancestors.
    erased_with: Vec<usize>,
    stamps: Vec<Stamp>,
    is_closed: bool,
    /// What its copy must hold once it is finished.
    history: Vec<String>,
    is_erased: bool,
}

struct RestoreScene {
    rig: Rig,
    node: Node,
    new_prefix: &'static str,
    streams: Vec<ModelStream>,
}

fn append_of(stamp: Option<Stamp>, body: &str) -> Op {
    let bodies = Bodies::one(body.as_bytes()).unwrap();
    Op::Append(Append { bodies, stamp, ..Append::default() })
}

/// Each number's record, in short. A restore joins skips that follow each other, so each lost number counts by itself.
async fn history(node: &Node, name: &StreamName) -> Vec<String> {
    let numbers = |it: String| match it.strip_suffix(" lost") {
        Some(count) => vec!["lost".to_owned(); count.parse().unwrap()],
        None if it.len() > 20 => vec![format!("{}, {} bytes", &it[..20], it.len())],
        None => vec![it],
    };
    rig::history(node, name).await.into_iter().flat_map(numbers).collect()
}

impl RestoreScene {
    fn below(&self, bound: usize) -> usize {
        self.rig.host.random() as usize % bound
    }

    fn copy_of(&self, stream: usize) -> StreamName {
        StreamName::new(&format!("{}{stream}", self.new_prefix)).unwrap()
    }

    async fn add_stream(&mut self) {
        let number = self.streams.len();
        let mut stream = ModelStream { erased_with: vec![number], ..ModelStream::default() };
        if number > 0 && self.below(2) == 0 {
            let source = self.below(number);
            self.node.fork(name(number), Fork::of(name(source))).await.unwrap();
            stream.erased_with.extend(&self.streams[source].erased_with);
        } else {
            create(&self.node, &name(number)).await;
        }
        let mut latest = BTreeMap::<usize, (u64, u64)>::new();
        for turn in 0..self.below(16) {
            if self.below(8) == 0 {
                let next = end_of(&self.node, name(number)).await.seq;
                self.node.call(name(number), Op::Skip(next..next + 3)).await.unwrap();
                continue;
            }
            let (producer, is_restarted) = (self.below(4), self.below(4) == 0);
            let (epoch, counter) = match latest.get(&producer) {
                Some(&(epoch, counter)) if !is_restarted => (epoch, counter + 1),
                Some(&(epoch, _)) => (epoch + 1, 0),
                None => (0, 0),
            };
            latest.insert(producer, (epoch, counter));
            let producer = ProducerId::new(&format!("producer-{producer}")).unwrap();
            let stamp = Stamp { producer, epoch, counter };
            let body = format!("{number}.{turn} ").repeat([1, 1, 1, 150_000][self.below(4)]);
            self.node.call(name(number), append_of(Some(stamp.clone()), &body)).await.unwrap();
            stream.stamps.push(stamp);
            if self.below(6) == 0 {
                self.rig.until_trimmed().await;
            }
        }
        stream.is_closed = self.below(4) == 0;
        if stream.is_closed {
            let close = Op::Append(Append { close: true, ..Append::default() });
            self.node.call(name(number), close).await.unwrap();
        }
        stream.history = history(&self.node, &name(number)).await;
        self.streams.push(stream);
    }

    async fn erase_any(&mut self) {
        let erased = self.below(STREAMS);
        self.node.streams(Tenant::DEFAULT).erase(name(erased), &|_| true).await.unwrap();
        for number in 0..STREAMS {
            let stream = &mut self.streams[number];
            stream.is_erased |= stream.erased_with.contains(&erased);
            if stream.is_erased {
                let found = self.node.call(self.copy_of(number), Op::Inspect).await;
                assert_eq!(found, Err(Refusal::NotFound), "the copy of {number}");
            }
        }
    }

    /// Retries each saved append, and sometimes appends a new record, which only a finished copy may take.
    async fn disturb(&mut self, number: usize) {
        use Refusal::{Closed, NotFound, StaleProducer, Unavailable};
        let copy = self.copy_of(number);
        for stamp in &self.streams[number].stamps {
            let retry = self.node.call(copy.clone(), append_of(Some(stamp.clone()), "again")).await;
            assert!(
                matches!(retry, Err(NotFound | Unavailable | StaleProducer { .. })),
                "{retry:?}"
            );
        }
        if self.below(2) == 0 {
            return;
        }
        match self.node.call(copy.clone(), append_of(None, "new")).await {
            Ok(_) => {
                assert!(!self.streams[number].is_closed, "{copy} takes a record before its close");
                self.streams[number].history.push("new".to_owned());
                assert_eq!(history(&self.node, &copy).await, self.streams[number].history);
            }
            Err(refusal) => assert!(matches!(refusal, NotFound | Unavailable | Closed { .. })),
        }
    }

    async fn assert_restored(&self, number: usize, end: Offset) {
        let (copy, stream) = (self.copy_of(number), &self.streams[number]);
        assert_eq!(history(&self.node, &copy).await, stream.history);
        assert_eq!(self.node.call(copy.clone(), Op::read(end.into())).await.err(), None);
        let mut new_epochs = BTreeMap::new();
        for stamp in &stream.stamps {
            let retry = self.node.call(copy.clone(), append_of(Some(stamp.clone()), "again")).await;
            assert!(matches!(retry, Err(Refusal::StaleProducer { .. })), "{retry:?}");
            new_epochs.insert(stamp.producer.clone(), stamp.epoch + 1);
        }
        for (producer, epoch) in new_epochs {
            let stamp = Some(Stamp { producer, epoch, counter: 0 });
            match self.node.call(copy.clone(), append_of(stamp, "in a new epoch")).await {
                Ok(Answer::Appended(ack)) => assert!(!ack.duplicate && !stream.is_closed),
                other => assert!(matches!(other, Err(Refusal::Closed { .. })) && stream.is_closed),
            }
        }
    }
}

async fn check_history(inline_producers: usize, new_prefix: &'static str) {
    let mut rig = Rig::new();
    rig.config.tuning.inline_producers = inline_producers;
    let node = rig.start(1).await.remove(0);
    let mut scene = RestoreScene { rig, node, new_prefix, streams: Vec::new() };
    let mut ends = Vec::new();
    for number in 0..STREAMS {
        scene.add_stream().await;
        ends.push(end_of(&scene.node, name(number)).await);
    }
    let vault = Vault::of(&scene.rig);
    let backup = vault.take().await;
    for number in (0..STREAMS).rev().filter(|_| new_prefix == "streams/") {
        scene.node.call(name(number), Op::Delete).await.unwrap();
        let is_free = async || scene.node.call(name(number), Op::LookUpName).await.is_ok();
        scene.rig.until("a free name", is_free).await;
    }
    // An erasure in the backup's own millisecond need not count as later.
    scene.rig.host.sleep(Duration::from_secs(1)).await;

    let mut calls = 0;
    let outcomes = loop {
        calls += 1 + scene.below(4);
        let selection = select(new_prefix, false);
        if let Ok(outcomes) = restore_until(&scene.node, (&vault, &backup), selection, calls).await
        {
            break outcomes;
        }
        match scene.below(24) {
            0 => scene.erase_any().await,
            1..4 => {
                drop(scene.node);
                scene.node = scene.rig.start(1).await.remove(0);
            }
            4..7 => scene.rig.host.sleep(4 * scene.rig.config.checkpoint_every).await,
            _ => {}
        }
        for number in 0..STREAMS {
            scene.disturb(number).await;
        }
    };
    for (number, end) in ends.into_iter().enumerate() {
        match &outcomes[&name(number)] {
            StreamOutcome::Erased => assert!(scene.streams[number].is_erased),
            StreamOutcome::Restored | StreamOutcome::RestoredBefore => {
                assert!(!scene.streams[number].is_erased);
                scene.assert_restored(number, end).await;
            }
            other => panic!("{number}: {other:?}"),
        }
    }
    scene.erase_any().await;
    for number in (0..STREAMS).filter(|&it| !scene.streams[it].is_erased) {
        scene.node.call(scene.copy_of(number), Op::Inspect).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn copies_beside_their_originals_keep_to_the_model() {
    for inline_producers in [0, 2, 8].repeat(3) {
        check_history(inline_producers, "again/").await;
    }
}

#[tokio::test(start_paused = true)]
async fn copies_of_deleted_streams_keep_to_the_model() {
    for inline_producers in [0, 2, 8].repeat(3) {
        check_history(inline_producers, "streams/").await;
    }
}
