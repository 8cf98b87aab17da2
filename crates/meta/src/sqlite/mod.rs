//! The database in one SQLite file, for a cluster that lives on one machine.

mod rows;
mod session;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use freshet_core::codec::Versioned;
use freshet_core::{Generation, LogPosition, NodeEpoch, Timestamp};
use rusqlite::Connection;

use self::rows::{add_tables, append, bytes, change, epochs, log_end, now_us, position};
use self::rows::{created_ns, file_id, fingerprint, generation, incarnation, select, tables};
use self::session::{SqliteSession, TransactionKind};
use crate::columns::{self, count};
use crate::rows::*;
use crate::{Answered, Database, DatabaseLineage, OpenError, Pairing, Unavailable};

/// A [`Database`] in a SQLite file. It needs a tokio runtime.
pub struct Sqlite {
    /// For all writes. SQLite has one writer at a time, which its readers never wait for.
    writer: SqliteSession,
    /// For small reads.
    urgent: SqliteSession,
    /// For reads that may be large.
    bulk: SqliteSession,
    file_id: u64,
    lineage: Option<DatabaseLineage>,
}

impl Sqlite {
    /// Makes the file, and the folders above it, if need be.
    pub async fn open(path: impl Into<PathBuf>) -> Result<Self, OpenError> {
        let path = path.into();
        let opened = tokio::task::spawn_blocking(move || {
            let session =
                || SqliteSession::open(&path).map_err(|error| OpenError::Sqlite(error.to_string()));
            let (writer, urgent, bulk) = (session()?, session()?, session()?);
            let file_id = file_id(&path).map_err(|error| OpenError::Sqlite(error.to_string()))?;
            let lineage =
                std::fs::metadata(&path).ok().as_ref().and_then(created_ns).map(DatabaseLineage);
            Ok(Self { writer, urgent, bulk, file_id, lineage })
        });
        opened.await.map_err(|error| OpenError::Sqlite(error.to_string()))?
    }

    async fn guarded(
        &self,
        seen: LogPosition,
        work: impl FnOnce(&Connection) -> rusqlite::Result<WriteOutcome> + Send + 'static,
    ) -> Answered<WriteOutcome> {
        let work =
            move |sql: &_| if log_end(sql)? < seen { Ok(WriteOutcome::Behind) } else { work(sql) };
        self.writer.run(TransactionKind::Durable, work).await
    }
}

#[async_trait]
impl Database for Sqlite {
    async fn identity(&self) -> Answered<Option<Bytes>> {
        let query = "select identity from cluster where identity is not null";
        let work = move |sql: &_| Ok(select(sql, query, [], |row| bytes(row, 0))?.pop());
        self.urgent.run(TransactionKind::Read, work).await
    }

    async fn identify(&self, fresh: Bytes) -> Answered<Bytes> {
        let keep = "update cluster set identity = coalesce(identity, ?) returning identity";
        let work = move |sql: &Connection| sql.query_one(keep, [&fresh[..]], |row| bytes(row, 0));
        self.writer.run(TransactionKind::Durable, work).await
    }

    async fn pair(&self, after: Generation, pairing: &Pairing) -> Answered<()> {
        let (claim, body, file_id) = (pairing.claim, pairing.to_bytes(), self.file_id);
        let work = move |sql: &_| {
            if incarnation(sql, file_id)? == claim.incarnation {
                let replace = "update pairing set generation = ?, body = ? where generation = ?";
                change(sql, replace, (count(claim.generation.0), &body[..], count(after.0)))?;
            }
            Ok(())
        };
        self.writer.run(TransactionKind::Durable, work).await
    }

    async fn replace(&self, rebuilt: &Rebuilt) -> Answered<()> {
        let Rebuilt { identity, pairing, position, map, tables } = rebuilt.clone();
        let position = count(position.0);
        let work = move |sql: &Connection| {
            let restart = "update cluster set last = ?1, dropped = ?1, fingerprint = 0, \
                           identity = ?2 where last < ?1";
            if change(sql, restart, (position, &identity[..]))? {
                sql.execute_batch("delete from commands; delete from epochs; delete from tables")?;
                change(sql, "update snapshot set at = ?, map = ?", (position, &map[..]))?;
                let claim = (count(pairing.claim.generation.0), &pairing.to_bytes()[..]);
                change(sql, "update pairing set generation = ?, body = ?", claim)?;
                add_tables(sql, &tables)?;
            }
            Ok(())
        };
        self.writer.run(TransactionKind::Durable, work).await
    }

    async fn catch_up(&self, mut after: LogPosition) -> Answered<CatchUp> {
        let file_id = self.file_id;
        let work = move |sql: &_| {
            let (end, fingerprint) = (log_end(sql)?, fingerprint(sql)?);
            let generation = generation(sql)?;
            let incarnation = incarnation(sql, file_id)?;
            let mut catch_up =
                CatchUp { incarnation, end, fingerprint, generation, ..CatchUp::default() };
            if after < end {
                let query = "select at, map from snapshot, cluster where ? < dropped";
                let read = |row: &rusqlite::Row| Ok((position(row)?, bytes(row, 1)?));
                if let Some((at, map)) = select(sql, query, [count(after.0)], read)?.pop() {
                    (after, catch_up.snapshot) = (at, Some(map));
                }
                let query = "select command from commands where position > ? order by position";
                catch_up.commands = select(sql, query, [count(after.0)], |row| bytes(row, 0))?;
            }
            Ok(catch_up)
        };
        self.urgent.run(TransactionKind::Read, work).await
    }

    async fn save_snapshot(&self, snapshot: MapSnapshot) -> Answered<()> {
        let MapSnapshot { at, fingerprint, map, drop_through } = snapshot;
        let through = count(drop_through.min(at).0);
        let work = move |sql: &_| {
            let keep = "update snapshot set at = ?1, map = ?2 where at <= ?1 and exists \
                        (select 1 from commands where position = ?1 and fingerprint = ?3)";
            if change(sql, keep, (count(at.0), &map[..], fingerprint.0))? {
                change(sql, "update cluster set dropped = max(dropped, ?)", [through])?;
                change(sql, "delete from commands where position <= ?", [through])?;
            }
            Ok(())
        };
        self.writer.run(TransactionKind::Durable, work).await
    }

    async fn skip_log(&self, from: LogPosition, to: LogPosition, map: Bytes) -> Answered<()> {
        let (from, to) = (count(from.0), count(to.0));
        let work = move |sql: &Connection| {
            if change(
                sql,
                "update cluster set last = ?2, dropped = ?2 where last = ?1",
                [from, to],
            )? {
                change(sql, "update snapshot set at = ?, map = ?", (to, &map[..]))?;
                sql.execute_batch("delete from commands")?;
            }
            Ok(())
        };
        self.writer.run(TransactionKind::Durable, work).await
    }

    async fn propose(&self, seen: LogPosition, command: Bytes) -> Answered<WriteOutcome> {
        self.guarded(seen, move |sql| append(sql, &command).map(WriteOutcome::Done)).await
    }

    async fn join(&self, seen: LogPosition, nonce: u64, command: Bytes) -> Answered<WriteOutcome> {
        let nonce = nonce.cast_signed();
        let work = move |sql: &_| {
            let query = "select node from epochs where nonce = ?";
            if let Some(node) = select(sql, query, [nonce], position)?.pop() {
                return Ok(WriteOutcome::Done(node));
            }
            let node = append(sql, &command)?;
            let start = "insert into epochs (node, nonce, beat_at_us) values (?, ?, ?)";
            change(sql, start, [count(node.0), nonce, now_us()])?;
            Ok(WriteOutcome::Done(node))
        };
        self.guarded(seen, work).await
    }

    async fn commit(&self, seen: LogPosition, commit: &Commit) -> Answered<WriteOutcome> {
        let commit = commit.clone();
        let work = move |sql: &_| {
            let Commit { node, number, trim, floor, .. } = commit;
            let end = log_end(sql)?;
            if let Some(answer) = commit.early_outcome(epochs(sql, Some(node))?.first(), end) {
                return Ok(answer);
            }
            let step = "update epochs set commits = ?, trim = ?, floor = ? where node = ?";
            change(sql, step, [number, trim.0, floor, node.0].map(u64::cast_signed))?;
            for key in &commit.remove {
                let remove = "delete from tables where shard = ? and node = ? and serial = ?";
                change(sql, remove, columns::from_table_key(*key))?;
            }
            add_tables(sql, &commit.add)?;
            commit.command.map_or(Ok(end), |command| append(sql, &command)).map(WriteOutcome::Done)
        };
        self.guarded(seen, work).await
    }

    async fn seal(
        &self,
        seen: LogPosition,
        node: NodeEpoch,
        command: Bytes,
    ) -> Answered<WriteOutcome> {
        let work = move |sql: &_| {
            let seal = "update epochs set sealed = true, seal_fingerprint = ? \
                        where node = ? and not sealed";
            if !change(sql, seal, (fingerprint(sql)?.after(&command).0, count(node.0)))? {
                return Ok(WriteOutcome::Refused);
            }
            append(sql, &command).map(WriteOutcome::Done)
        };
        self.guarded(seen, work).await
    }

    async fn finish(
        &self,
        seen: LogPosition,
        epoch: EpochRow,
        tables: &[TableRow],
        command: Bytes,
    ) -> Answered<WriteOutcome> {
        let tables = tables.to_vec();
        let work = move |sql: &_| {
            if let Some(answer) = epoch.early_outcome(epochs(sql, Some(epoch.node))?.first()) {
                return Ok(answer);
            }
            change(sql, "delete from epochs where node = ?", [count(epoch.node.0)])?;
            add_tables(sql, &tables)?;
            append(sql, &command).map(WriteOutcome::Done)
        };
        self.guarded(seen, work).await
    }

    async fn metadata_snapshot(&self, wanted: &Wanted) -> Answered<MetadataSnapshot> {
        let (wanted, file_id) = (wanted.clone(), self.file_id);
        let work = move |sql: &Connection| {
            let only = match wanted {
                Wanted::Shards(node, _) | Wanted::Objects(node, _) => Some(node),
                _ => None,
            };
            let mut found = Vec::new();
            match wanted {
                Wanted::Shards(_, shards) => {
                    for shard in BTreeSet::from_iter(shards) {
                        found.extend(tables(sql, "shard = ?", [shard.0.cast_signed()])?);
                    }
                }
                Wanted::Objects(_, objects) | Wanted::References(objects) => {
                    for object in BTreeSet::from_iter(objects) {
                        let id = [object.node.0, object.serial].map(u64::cast_signed);
                        found.extend(tables(sql, "node = ? and serial = ?", id)?);
                    }
                }
                Wanted::Epochs => {}
                Wanted::Everything => found = tables(sql, "node != 0", [])?,
            }
            let (end, fingerprint) = (log_end(sql)?, fingerprint(sql)?);
            let (incarnation, epochs) = (incarnation(sql, file_id)?, epochs(sql, only)?);
            let pairing = sql.query_one("select body from pairing", [], |row| row.get(0))?;
            let snapshot = |pairing| MetadataSnapshot {
                incarnation,
                pairing,
                end,
                fingerprint,
                epochs,
                tables: found,
            };
            Ok(Pairing::from_column(pairing).map(snapshot))
        };
        self.bulk.run(TransactionKind::Read, work).await?
    }

    async fn write_heartbeat(
        &self,
        node: NodeEpoch,
        replaced: Bytes,
        report: Bytes,
    ) -> Answered<bool> {
        let heartbeat =
            "update epochs set beat_at_us = ?1, report = ?2 where node = ?3 and report in (?2, ?4)";
        let unfinished = "select 1 from epochs where node = ?";
        let unsealed = "select 1 from epochs where node = ? and not sealed";
        let work = move |sql: &Connection| {
            let exists = |query| sql.prepare_cached(query)?.exists([count(node.0)]);
            if !change(sql, heartbeat, (now_us(), &report[..], count(node.0), &replaced[..]))?
                && exists(unfinished)?
            {
                return Ok(Err(Unavailable::other_heartbeat()));
            }
            exists(unsealed).map(Ok)
        };
        self.writer.run(TransactionKind::Unsynced, work).await?
    }

    async fn lineage(&self, _: Option<DatabaseLineage>) -> Answered<Option<DatabaseLineage>> {
        Ok(self.lineage)
    }

    async fn time(&self) -> Answered<Timestamp> {
        Ok(Timestamp(now_us().cast_unsigned() / 1000))
    }

    async fn scrub(&self) -> Answered<()> {
        self.writer.scrub().await
    }

    async fn read_heartbeats(&self) -> Answered<Vec<HeartbeatRow>> {
        let query = "select node, abs(? - beat_at_us), report from epochs order by node";
        let heartbeat = |row: &rusqlite::Row| {
            Ok(HeartbeatRow {
                node: NodeEpoch(row.get(0).map(i64::cast_unsigned)?),
                age: Duration::from_micros(row.get(1).map(i64::cast_unsigned)?),
                report: bytes(row, 2)?,
            })
        };
        self.urgent
            .run(TransactionKind::Read, move |sql| select(sql, query, [now_us()], heartbeat))
            .await
    }
}
