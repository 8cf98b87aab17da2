//! An empty database of each kind, to which many nodes can connect.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, bail};
use bytes::Bytes;
use freshet_core::{BatchNo, LogPosition, NameHash, NodeEpoch, ObjectId};
use freshet_harness::Postgres;
use freshet_meta::{
    Commit, Database, EpochRow, MemoryDatabase, TableKey, TableRow, Wanted, WriteOutcome,
};
use futures::future::try_join_all;
use tempfile::TempDir;

/// What a caller that has read nothing has seen.
pub const START: LogPosition = LogPosition(0);

pub enum Rig {
    Memory(Arc<MemoryDatabase>),
    Sqlite(TempDir),
    Postgres { server: Box<Postgres>, _logs: TempDir },
}

impl Rig {
    pub async fn memory() -> Result<Self> {
        let start = Instant::now();
        Ok(Self::Memory(Arc::new(MemoryDatabase::new(move || start.elapsed()))))
    }

    pub async fn sqlite() -> Result<Self> {
        Ok(Self::Sqlite(TempDir::new()?))
    }

    pub async fn postgresql() -> Result<Self> {
        Self::server(false).await
    }

    pub async fn pgbouncer() -> Result<Self> {
        Self::server(true).await
    }

    async fn server(pgbouncer: bool) -> Result<Self> {
        let logs = TempDir::new()?;
        let server = Box::new(Postgres::start(&logs.path().join("log"), pgbouncer).await?);
        Ok(Self::Postgres { server, _logs: logs })
    }

    /// One node's way to the database, which may still have no schema.
    pub async fn open(&self) -> Result<Arc<dyn Database>> {
        let url = match self {
            Self::Memory(memory) => return Ok(memory.clone()),
            Self::Sqlite(dir) => format!("sqlite:{}/new/meta.db", dir.path().display()),
            Self::Postgres { server, .. } => server.url(),
        };
        Ok(freshet_meta::open(&url).await?)
    }

    pub async fn node(&self) -> Result<Arc<dyn Database>> {
        let database = self.open().await?;
        database.identify(bytes("cluster")).await?;
        Ok(database)
    }

    /// Runs `work` on all of `nodes` in parallel.
    pub async fn race<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        nodes: &[Arc<dyn Database>],
        work: impl Fn(usize, Arc<dyn Database>) -> F,
    ) -> Result<Vec<T>> {
        let tasks = nodes.iter().enumerate().map(|(n, node)| tokio::spawn(work(n, node.clone())));
        try_join_all(tasks).await?.into_iter().collect()
    }

    pub async fn nodes(&self, count: usize) -> Result<Vec<Arc<dyn Database>>> {
        let mut nodes = Vec::new();
        for _ in 0..count {
            nodes.push(self.node().await?);
        }
        Ok(nodes)
    }
}

pub fn bytes(text: impl ToString) -> Bytes {
    text.to_string().into()
}

pub fn done(position: u64) -> WriteOutcome {
    WriteOutcome::Done(LogPosition(position))
}

pub async fn join(database: &dyn Database, nonce: u64) -> Result<NodeEpoch> {
    match database.join(START, nonce, bytes("join")).await? {
        WriteOutcome::Done(position) => Ok(NodeEpoch(position.0)),
        other => bail!("joining gave {other:?}"),
    }
}

/// The epoch's row as it is now, or a blank one if it has none.
pub async fn epoch(database: &dyn Database, node: NodeEpoch) -> Result<EpochRow> {
    let snapshot = database.metadata_snapshot(&Wanted::Epochs).await?;
    Ok(snapshot.epoch(node).copied().unwrap_or(EpochRow { node, ..EpochRow::default() }))
}

pub fn row(shard: u64, serial: u64) -> TableRow {
    let key = TableKey { shard: NameHash(shard), object: ObjectId { node: NodeEpoch(1), serial } };
    TableRow { key, table: bytes(format!("{shard}/{serial}")) }
}

/// Commit `number` replaces the table of the commit before it.
pub fn step(node: NodeEpoch, number: u64) -> Commit {
    Commit {
        node,
        number,
        trim: BatchNo(10 * number),
        floor: 100 * number,
        remove: vec![row(node.0, number - 1).key],
        add: vec![row(node.0, number)],
        command: None,
    }
}
