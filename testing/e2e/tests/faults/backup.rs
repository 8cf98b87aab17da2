//! A real cluster is backed up under load while a node dies, and every record is checked after a restore.

use std::process::Output;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Instant;

use anyhow::{Result, ensure};
use freshet_client::{Client, ContentType, Item, Op, ProducerConfig, Start, StreamName};
use freshet_harness::wait::wait_for;
use freshet_harness::{Cluster, ClusterOptions, EVERY_NODE_A_WRITER};
use futures::{StreamExt, TryStreamExt, stream};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;

/// Writers that append one record to every stream in each round.
struct Workload {
    streams: usize,
    record_bytes: usize,
    /// The number of rounds before each of the backups.
    rounds_apart: u64,
    acknowledged_rounds: AtomicU64,
    is_stopped: AtomicBool,
}

impl Workload {
    fn new(streams: usize, record_bytes: usize, rounds_apart: u64) -> Self {
        let (acknowledged_rounds, is_stopped) = Default::default();
        Self { streams, record_bytes, rounds_apart, acknowledged_rounds, is_stopped }
    }

    fn name(stream: usize) -> StreamName {
        StreamName::new(&format!("tenant-{}/{stream}", stream % 10)).unwrap()
    }

    fn record(&self, stream: usize, round: u64) -> Vec<u8> {
        let mut record = vec![0; self.record_bytes];
        SmallRng::seed_from_u64((stream as u64) << 32 | round).fill(&mut record[..]);
        record
    }

    async fn write(&self, client: &Client) -> Result<()> {
        let names = Vec::from_iter((0..self.streams).map(Self::name));
        let create = |name| Item { name, op: Op::Create(Default::default()) };
        let created = client.batch(names.iter().cloned().map(create)).await;
        created.into_iter().try_for_each(|answer| answer.map(drop))?;
        let producer = client.producer(ProducerConfig::of(ContentType::BINARY));
        while !self.is_stopped.load(SeqCst) {
            let round = self.acknowledged_rounds.load(SeqCst);
            for (stream, name) in names.iter().enumerate() {
                producer.append(name, self.record(stream, round)).await?;
            }
            producer.flush().await?;
            self.acknowledged_rounds.store(round + 1, SeqCst);
        }
        Ok(())
    }

    /// Waits for some more rounds, and returns how many have been acknowledged.
    async fn more_rounds(&self) -> Result<u64> {
        for _ in 0..self.rounds_apart {
            let before = self.acknowledged_rounds.load(SeqCst);
            let has_grown =
                async || Ok((self.acknowledged_rounds.load(SeqCst) > before).then_some(()));
            wait_for("another round is acknowledged", has_grown).await?;
        }
        Ok(self.acknowledged_rounds.load(SeqCst))
    }

    /// Checks that every `step`th stream has exactly the records of its first rounds, and how many.
    async fn check(&self, client: &Client, step: usize, least: u64, most: u64) -> Result<()> {
        let check = async |stream| {
            let name = Self::name(stream);
            let replay = client.stream(name.as_str())?.replay(Start::Oldest);
            let chunks: Vec<_> = replay.try_collect().await?;
            let mut rounds = 0;
            for body in chunks.iter().flat_map(|chunk| chunk.bodies()) {
                ensure!(body == self.record(stream, rounds), "record {rounds} of {name} is wrong");
                rounds += 1;
            }
            ensure!((least..=most).contains(&rounds), "{name} has {rounds}, not {least} to {most}");
            Ok(())
        };
        let streams = stream::iter((0..self.streams).step_by(step));
        streams.map(check).buffer_unordered(128).try_collect().await
    }
}

/// Waits for a command, which must succeed, and prints what it said and how long it took.
async fn succeed(command: impl Future<Output = Result<Output>>) -> Result<()> {
    let began = Instant::now();
    let Output { status, stdout, stderr } = command.await?;
    let said = String::from_utf8([stderr, stdout].concat())?;
    println!("{said}after {:.1?}\n", began.elapsed());
    ensure!(status.success(), "{said}");
    Ok(())
}

async fn back_up_and_restore(workload: Workload) -> Result<()> {
    let node_flags = vec![EVERY_NODE_A_WRITER.to_owned()];
    let (mut cluster, mut restored) = tokio::try_join!(
        Cluster::start(ClusterOptions { node_flags, ..Default::default() }),
        Cluster::start(ClusterOptions { nodes: 0, ..Default::default() }),
    )?;
    cluster.wait_balanced().await?;
    let client = Client::connect(cluster.state().urls()).await?;
    let folder = TempDir::new()?;
    let backups = folder.path().to_str().unwrap();

    let take_backups = async {
        workload.more_rounds().await?;
        succeed(cluster.back_up(backups)).await?;
        let least = workload.more_rounds().await?;
        tokio::try_join!(succeed(cluster.back_up(backups)), cluster.kill(1))?;
        // One more round may have been under way.
        let most = workload.acknowledged_rounds.load(SeqCst) + 1;
        workload.is_stopped.store(true, SeqCst);
        Ok((least, most))
    };
    let ((least, most), ()) = tokio::try_join!(take_backups, workload.write(&client))?;
    let written = workload.acknowledged_rounds.load(SeqCst);
    workload.check(&client, 1, written, written).await?;

    let whole = async {
        succeed(restored.run_command(&["restore", "--backups", backups, "--without-original"]))
            .await?;
        restored.add_nodes(2).await?;
        workload.check(&Client::connect(restored.state().urls()).await?, 1, least, most).await?;
        ensure!(restored.verify().await?.clean);
        Ok(())
    };
    let one_tenant = async {
        let delete = |stream| Item { name: Workload::name(stream), op: Op::Delete };
        let deleted = client.batch((0..workload.streams).step_by(10).map(delete)).await;
        deleted.into_iter().try_for_each(|answer| answer.map(drop))?;
        let server = format!("--server={}", cluster.state().nodes[0].url);
        let restore = ["restore", "--backups", backups, "--prefix=tenant-0/", &server];
        succeed(cluster.run_command(&restore)).await?;
        workload.check(&client, 10, least, most).await
    };
    tokio::try_join!(whole, one_tenant)?;
    tokio::try_join!(cluster.stop(), restored.stop()).map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_under_load_restores_a_whole_cluster_and_one_deleted_prefix() -> Result<()> {
    back_up_and_restore(Workload::new(200, 2_000, 15)).await
}

/// A reader of a WAL ends while its reads of slots that it no longer needs are under way.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_command_exits_cleanly_while_its_spare_reads_of_a_wal_are_unanswered() -> Result<()> {
    let node_flags = vec!["--checkpoint-every=30s".to_owned()];
    let mut cluster =
        Cluster::start(ClusterOptions { nodes: 1, node_flags, ..Default::default() }).await?;
    let client = Client::connect(cluster.state().urls()).await?;
    let workload = Workload::new(1, 10, 20);
    let stop = async {
        workload.more_rounds().await?;
        workload.is_stopped.store(true, SeqCst);
        Ok(())
    };
    tokio::try_join!(stop, workload.write(&client))?;
    cluster.kill(0).await?;
    for _ in 0..6 {
        let Output { status, stderr, .. } = cluster.run_command(&["verify"]).await?;
        let said = String::from_utf8(stderr)?;
        ensure!(status.success() && !said.contains("panicked"), "{status}: {said}");
    }
    cluster.stop().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "writes about 1 GB, for the figures in journal/decisions/backups.md"]
async fn a_backup_of_a_gigabyte_under_load_restores_every_record() -> Result<()> {
    back_up_and_restore(Workload::new(5_000, 2_000, 40)).await
}
