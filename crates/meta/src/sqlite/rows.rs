//! The statements that SQLite's transactions share.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::SystemTime;
use std::{fs, io};

use bytes::Bytes;
use freshet_core::cluster::Fingerprint;
use freshet_core::{Generation, LogPosition, NodeEpoch};
use rusqlite::{Connection, Params, Result, Row};
use xxhash_rust::xxh3::xxh3_64;

use crate::columns::{self, count};
use crate::{EpochRow, Incarnation, TableRow};

pub fn select<T>(
    sql: &Connection,
    query: &str,
    arguments: impl Params,
    read: impl FnMut(&Row) -> Result<T>,
) -> Result<Vec<T>> {
    sql.prepare_cached(query)?.query_map(arguments, read)?.collect()
}

/// Says whether any row changed.
pub fn change(sql: &Connection, statement: &str, arguments: impl Params) -> Result<bool> {
    Ok(sql.prepare_cached(statement)?.execute(arguments)? > 0)
}

/// Tells a file from its copies, and stays the same when it is renamed.
pub fn file_id(path: &Path) -> io::Result<u64> {
    let file = fs::metadata(path)?;
    // Inode numbers are reused, so the creation time counts too, where the file system keeps one.
    let parts = [file.dev(), file.ino(), created_ns(&file).unwrap_or_default()];
    Ok(xxh3_64(parts.map(u64::to_le_bytes).as_flattened()))
}

/// When the file was created. Unlike its device and inode numbers, that outlasts any mount.
pub fn created_ns(file: &fs::Metadata) -> Option<u64> {
    Some(file.created().ok()?.duration_since(SystemTime::UNIX_EPOCH).ok()?.as_nanos() as u64)
}

/// The database's incarnation. A copy has a different file ID, and restoring a backup into an open
/// database raises SQLite's `schema_version`.
pub fn incarnation(sql: &Connection, file_id: u64) -> Result<Incarnation> {
    let version: i64 = sql.query_row("pragma schema_version", [], |row| row.get(0))?;
    Ok(Incarnation(file_id.wrapping_add_signed(version)))
}

pub fn bytes(row: &Row, column: usize) -> Result<Bytes> {
    row.get::<_, Vec<u8>>(column).map(Bytes::from)
}

pub fn position(row: &Row) -> Result<LogPosition> {
    row.get(0).map(i64::cast_unsigned).map(LogPosition)
}

pub fn log_end(sql: &Connection) -> Result<LogPosition> {
    sql.prepare_cached("select last from cluster")?.query_row([], position)
}

pub fn fingerprint(sql: &Connection) -> Result<Fingerprint> {
    let mut query = sql.prepare_cached("select fingerprint from cluster")?;
    query.query_row([], |row| row.get(0).map(Fingerprint))
}

pub fn generation(sql: &Connection) -> Result<Generation> {
    let mut query = sql.prepare_cached("select generation from pairing")?;
    query.query_row([], |row| row.get(0).map(i64::cast_unsigned).map(Generation))
}

pub fn append(sql: &Connection, command: &[u8]) -> Result<LogPosition> {
    let next = fingerprint(sql)?.after(command);
    change(sql, "update cluster set last = last + 1, fingerprint = ?", [next.0])?;
    change(sql, "insert into commands select last, fingerprint, ? from cluster", [command])?;
    log_end(sql)
}

/// One epoch's row, or all of them.
pub fn epochs(sql: &Connection, only: Option<NodeEpoch>) -> Result<Vec<EpochRow>> {
    let query = "select sealed, node, commits, trim, floor, seal_fingerprint from epochs
                 where node = coalesce(?, node) order by node";
    select(sql, query, [only.map(|node| count(node.0))], |row| {
        let (sealed, node, commits, trim, floor, seal) = row.try_into()?;
        Ok(columns::to_epoch_row(sealed, [node, commits, trim, floor, seal]))
    })
}

pub fn tables(sql: &Connection, filter: &str, arguments: impl Params) -> Result<Vec<TableRow>> {
    let query = format!("select shard, node, serial, body from tables where {filter}");
    select(sql, &query, arguments, |row| {
        let key = columns::to_table_key([row.get(0)?, row.get(1)?, row.get(2)?]);
        Ok(TableRow { key, table: bytes(row, 3)? })
    })
}

pub fn add_tables(sql: &Connection, rows: &[TableRow]) -> Result<()> {
    rows.iter().try_for_each(|row| {
        let [shard, node, serial] = columns::from_table_key(row.key);
        let values = (shard, node, serial, &row.table[..]);
        change(sql, "replace into tables values (?, ?, ?, ?)", values).map(drop)
    })
}

pub fn now_us() -> i64 {
    let since = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    i64::try_from(since.as_micros()).unwrap_or(i64::MAX)
}
