//! What a directory remembers from one export to the next: the feed's position, the number of finished
//! files, how far every stream has been exported, and which of those streams have been deleted.
//!
//! All of that is in one SQLite file, and changes in one transaction for each finished file. No time
//! bounds how far back a feed may repeat records, so no stream's end is ever forgotten.

use std::collections::BTreeSet;
use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use freshet_client::{FeedStart, Seq, StreamChange, StreamId, StreamName, Timestamp};
use freshet_core::NodeEpoch;
use rusqlite::{Connection, OptionalExtension, Row};
use serde::{Deserialize, Serialize};

use crate::replace_file::replace_file;

/// Readers of a directory of Parquet files skip the names that begin with an underscore.
pub const FILE_NAME: &str = "_export.db";
/// Where release 0.1.0 kept its state.
const JSON_FILE_NAME: &str = "_export.json";
/// What that file holds now. Release 0.1.0 refuses it, whereas without the file it would export every record again.
const JSON_NOTICE: &[u8] = b"\"a later release keeps this export's state in _export.db\"\n";
/// A commit is the deletion of the journal, which only `EXTRA` makes durable. The cache is 256 MiB.
///
/// Each stream in `ends` is either `live` or `deleted`, unless it has not changed since a release without
/// those tables. `suspects` has the names under which a live stream may have been deleted, or a deleted one brought back.
/// `undeleted` has the live streams whose rows may still be in the files of deletions.
const OPEN: &str = "
    PRAGMA synchronous = EXTRA;
    PRAGMA cache_size = -262144;
    BEGIN IMMEDIATE;
    CREATE TABLE IF NOT EXISTS progress (only_row INTEGER PRIMARY KEY, json TEXT NOT NULL);
    CREATE TABLE IF NOT EXISTS ends (
        node INTEGER, serial INTEGER, next INTEGER NOT NULL, timestamp INTEGER NOT NULL,
        PRIMARY KEY (node, serial)
    ) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS live (
        name TEXT, node INTEGER, serial INTEGER, PRIMARY KEY (name, node, serial)
    ) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS deleted (
        node INTEGER, serial INTEGER, PRIMARY KEY (node, serial)
    ) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS undeleted (
        node INTEGER, serial INTEGER, PRIMARY KEY (node, serial)
    ) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS suspects (name TEXT PRIMARY KEY) WITHOUT ROWID;";
/// Whether the stream `?2`, `?3` has exported records or metadata, and no exported deletion.
const IS_LIVE: &str = "EXISTS (SELECT 1 FROM ends WHERE node = ?2 AND serial = ?3)
    AND NOT EXISTS (SELECT 1 FROM deleted WHERE node = ?2 AND serial = ?3)";

/// A transaction is always open, so whatever has not been [saved](Self::save) is undone.
pub struct ExportState {
    database: Connection,
    pub progress: ExportProgress,
    /// The streams of which this export's feed has left the next records out. It does so if a stream has been deleted
    /// meanwhile, and may still give later ones. The next export's feed gives neither, or both.
    withheld: BTreeSet<StreamId>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct ExportProgress {
    pub prefix: String,
    pub position: FeedStart,
    /// How many files of records have been finished.
    pub files: u64,
    #[serde(default)]
    pub deletion_files: u64,
    #[serde(default)]
    pub meta_files: u64,
}

#[derive(Clone, Copy, Deserialize)]
struct LastRecord {
    next: Seq,
    timestamp: Timestamp,
}

/// The contents of [`JSON_FILE_NAME`].
#[derive(Deserialize)]
struct JsonExportState {
    #[serde(flatten)]
    progress: ExportProgress,
    overlap: Vec<(StreamId, LastRecord)>,
}

impl ExportState {
    /// Loads the directory's state, or begins one for `prefix`.
    pub fn load(directory: &Path, prefix: &str) -> Result<Self> {
        let [path, json] = [FILE_NAME, JSON_FILE_NAME].map(|name| directory.join(name));
        let cannot_read = |path: &Path| format!("cannot read {}", path.display());
        let (database, saved) = Self::open(&path).with_context(|| cannot_read(&path))?;
        let is_new = saved.is_none();
        let progress =
            saved.unwrap_or(ExportProgress { prefix: prefix.into(), ..ExportProgress::default() });
        let mut state = Self { database, progress, withheld: BTreeSet::new() };
        if is_new {
            state.migrate(&json).with_context(|| cannot_read(&json))?;
        }
        replace_file(&json, JSON_NOTICE)
            .with_context(|| format!("cannot write {}", json.display()))?;
        Ok(state)
    }

    fn open(path: &Path) -> Result<(Connection, Option<ExportProgress>)> {
        // SQLite would take a relative path that begins with `file:` for a URI.
        let database = Connection::open(std::path::absolute(path)?)?;
        database.execute_batch(OPEN)?;
        let json: Option<String> =
            database.query_row("SELECT json FROM progress", [], |row| row.get(0)).optional()?;
        Ok((database, json.as_deref().map(serde_json::from_str).transpose()?))
    }

    fn migrate(&mut self, json: &Path) -> Result<()> {
        let JsonExportState { progress, overlap } = match fs::read(json) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            Ok(bytes) if bytes == JSON_NOTICE => return Ok(()),
            read => serde_json::from_slice(&read?)?,
        };
        self.progress = progress;
        overlap.into_iter().try_for_each(|(id, last)| self.set_last(id, last))?;
        self.save()
    }

    pub fn save(&self) -> Result<()> {
        let json = serde_json::to_string(&self.progress)?;
        (self.database.execute("REPLACE INTO progress VALUES (0, ?)", [json]))
            .and_then(|_| self.database.execute_batch("COMMIT; BEGIN IMMEDIATE"))
            .with_context(|| format!("cannot save {FILE_NAME}"))
    }

    /// Takes the records that have been exported out of `change`, and notes the rest.
    ///
    /// Timestamps never fall within a stream. So a record that has an exported number, and is newer than
    /// the last exported record, is no repeat: the cluster has given that number out again.
    pub fn drop_repeats(&self, change: &mut StreamChange) -> Result<()> {
        if let Some(last) = self.last(change.id)? {
            ensure!(
                change
                    .spans
                    .iter()
                    .all(|it| it.first >= last.next || it.timestamp <= last.timestamp),
                "{} has other records than were exported, so the cluster has been put back to an \
                 earlier state; export to a new directory",
                change.name
            );
            change.spans =
                change.spans.drain(..).filter_map(|it| it.starting_at(last.next)).collect();
        }
        let Some(span) = change.spans.last() else { return Ok(()) };
        self.set_last(change.id, LastRecord { next: span.end(), timestamp: span.timestamp })
    }

    /// Takes the records out of `change` if they follow withheld ones. Should the stream's deletion be undone, the feed gives
    /// all of them in order, and the withheld ones must not pass for repeats then.
    pub fn drop_after_withheld(&mut self, change: &mut StreamChange) -> Result<()> {
        if change.deleted || change.first() <= self.end_of(change.id)? {
            self.withheld.remove(&change.id);
        } else if self.is_withheld(change.id) || change.spans.is_empty() && !change.closed {
            self.withheld.insert(change.id);
            change.spans.clear();
        }
        Ok(())
    }

    pub fn is_withheld(&self, id: StreamId) -> bool {
        self.withheld.contains(&id)
    }

    /// Notes that those of the stream's withheld records that are still stored have been exported.
    pub fn end_withholding(&mut self, id: StreamId) {
        self.withheld.remove(&id);
    }

    /// The number after that of the stream's last exported record.
    pub fn end_of(&self, id: StreamId) -> Result<Seq> {
        Ok(self.last(id)?.map_or(Seq(0), |last| last.next))
    }

    /// Notes that the feed has shown this stream under the name. Any other of the name becomes suspect, and so
    /// does this one's exported deletion.
    pub fn note_name(&self, name: &StreamName, id: StreamId) -> Result<()> {
        let known = self.live_ids(name)?;
        if known.iter().any(|&other| other != id) || known.is_empty() && self.has("deleted", id)? {
            let insert = "INSERT OR IGNORE INTO suspects VALUES (?)";
            self.database.prepare_cached(insert)?.execute([name.as_str()])?;
        }
        if !known.contains(&id) {
            self.execute(&format!("INSERT INTO live SELECT ?1, ?2, ?3 WHERE {IS_LIVE}"), name, id)?;
        }
        Ok(())
    }

    /// Notes that a stream's metadata has been exported. Its deletion must then be too, even if it has no records.
    pub fn note_meta(&self, name: &StreamName, id: StreamId) -> Result<()> {
        self.execute("INSERT OR IGNORE INTO ends VALUES (?2, ?3, 0, 0)", name, id)?;
        self.note_name(name, id)
    }

    /// Notes a stream's deletion. Returns whether it is to be written: the stream has exported rows,
    /// and this is no repeat.
    pub fn note_deletion(&self, name: &StreamName, id: StreamId) -> Result<bool> {
        self.execute("DELETE FROM live WHERE name = ?1 AND node = ?2 AND serial = ?3", name, id)?;
        self.execute("DELETE FROM undeleted WHERE node = ?2 AND serial = ?3", name, id)?;
        Ok(self.execute(&format!("INSERT INTO deleted SELECT ?2, ?3 WHERE {IS_LIVE}"), name, id)?
            > 0)
    }

    /// Notes that the cluster has the stream. If its deletion has been exported, that is to be withdrawn.
    pub fn note_presence(&self, name: &StreamName, id: StreamId) -> Result<()> {
        if self.execute("DELETE FROM deleted WHERE node = ?2 AND serial = ?3", name, id)? > 0 {
            self.execute("INSERT OR IGNORE INTO undeleted VALUES (?2, ?3)", name, id)?;
            self.execute("INSERT OR IGNORE INTO live VALUES (?1, ?2, ?3)", name, id)?;
        }
        Ok(())
    }

    pub fn has_undeleted(&self) -> Result<bool> {
        Ok(self.database.prepare_cached("SELECT 1 FROM undeleted")?.exists([])?)
    }

    pub fn is_undeleted(&self, id: StreamId) -> Result<bool> {
        self.has("undeleted", id)
    }

    /// Notes that no file of deletions has a row of a live stream, and returns how many streams that has concerned.
    pub fn clear_undeleted(&self) -> Result<u64> {
        Ok(self.database.execute("DELETE FROM undeleted", [])? as u64)
    }

    fn has(&self, table: &str, id: StreamId) -> Result<bool> {
        let select = format!("SELECT 1 FROM {table} WHERE node = ? AND serial = ?");
        Ok(self
            .database
            .prepare_cached(&select)?
            .exists([id.node.0, id.serial].map(u64::cast_signed))?)
    }

    pub fn suspect_all(&self) -> Result<()> {
        Ok(self.database.execute_batch("INSERT OR IGNORE INTO suspects SELECT name FROM live")?)
    }

    pub fn take_suspects(&self, limit: u32) -> Result<Vec<StreamName>> {
        let take =
            "DELETE FROM suspects WHERE name IN (SELECT name FROM suspects LIMIT ?) RETURNING name";
        let mut take = self.database.prepare_cached(take)?;
        let names = take.query_map([limit], |row| row.get::<_, String>(0))?;
        names.map(|name| Ok(StreamName::new(&name?)?)).collect()
    }

    /// The streams of this name that have exported rows, and no exported deletion.
    pub fn live_ids(&self, name: &StreamName) -> Result<Vec<StreamId>> {
        let mut select =
            self.database.prepare_cached("SELECT node, serial FROM live WHERE name = ?")?;
        let parse = |row: &Row| {
            let column = |index: usize| row.get(index).map(i64::cast_unsigned);
            Ok(StreamId { node: NodeEpoch(column(0)?), serial: column(1)? })
        };
        Ok(select.query_map([name.as_str()], parse)?.collect::<Result<_, _>>()?)
    }

    fn execute(&self, sql: &str, name: &StreamName, id: StreamId) -> Result<usize> {
        let row = (name.as_str(), id.node.0.cast_signed(), id.serial.cast_signed());
        Ok(self.database.prepare_cached(sql)?.execute(row)?)
    }

    fn last(&self, id: StreamId) -> Result<Option<LastRecord>> {
        let select = "SELECT next, timestamp FROM ends WHERE node = ? AND serial = ?";
        let key = [id.node.0, id.serial].map(u64::cast_signed);
        let parse = |row: &Row| {
            let column = |index: usize| row.get(index).map(i64::cast_unsigned);
            Ok(LastRecord { next: Seq(column(0)?), timestamp: Timestamp(column(1)?) })
        };
        Ok(self.database.prepare_cached(select)?.query_row(key, parse).optional()?)
    }

    fn set_last(&self, id: StreamId, last: LastRecord) -> Result<()> {
        let row = [id.node.0, id.serial, last.next.0, last.timestamp.0].map(u64::cast_signed);
        self.database.prepare_cached("REPLACE INTO ends VALUES (?, ?, ?, ?)")?.execute(row)?;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use freshet_client::{Bodies, Span};
    use tempfile::TempDir;

    use super::*;

    /// Whether the first record of the stream `serial`, stored at that time, is to be written.
    fn is_new(state: &ExportState, serial: u64, stored_ms: u64) -> Result<bool> {
        let (timestamp, bodies) = (Timestamp(stored_ms), Bodies::one(b"1").unwrap());
        let mut change = StreamChange {
            meta: None,
            era: Default::default(),
            salts: Default::default(),
            undeleted: None,
            deleted_at: None,
            name: StreamName::new("orders/1").unwrap(),
            id: StreamId { serial, ..StreamId::default() },
            next: Seq(1),
            closed: false,
            deleted: false,
            is_json: true,
            spans: vec![Span { first: Seq(0), timestamp, bodies }],
        };
        state.drop_repeats(&mut change)?;
        Ok(!change.spans.is_empty())
    }

    fn load(directory: &TempDir) -> ExportState {
        ExportState::load(directory.path(), "").unwrap()
    }

    #[test]
    fn a_later_export_drops_a_repeat_however_far_back_its_feed_goes() {
        let directory = TempDir::new().unwrap();
        for is_repeat in [false, true, true] {
            let state = load(&directory);
            for (serial, stored_ms) in [(1, 0), (u64::MAX, 3_600_000)] {
                assert_eq!(is_new(&state, serial, stored_ms).unwrap(), !is_repeat);
            }
            state.save().unwrap();
        }
    }

    #[test]
    fn a_later_export_drops_a_repeat_however_many_streams_have_changed_since() {
        let directory = TempDir::new().unwrap();
        let state = load(&directory);
        assert!((0..=1 << 20).all(|serial| is_new(&state, serial, serial).unwrap()));
        state.save().unwrap();
        drop(state);
        assert!(!is_new(&load(&directory), 0, 0).unwrap());
    }

    #[test]
    fn the_records_of_a_file_that_was_not_finished_are_no_repeats() {
        let directory = TempDir::new().unwrap();
        let state = load(&directory);
        state.save().unwrap();
        assert!(is_new(&state, 1, 5).unwrap());
        drop(state);
        assert!(is_new(&load(&directory), 1, 5).unwrap());
    }

    #[test]
    fn a_deletion_is_written_once_and_another_id_of_a_name_only_makes_it_suspect() {
        let directory = TempDir::new().unwrap();
        let state = load(&directory);
        let name = StreamName::new("orders/1").unwrap();
        let [earlier, later, empty] = [1, 2, 3].map(|serial| StreamId { serial, ..<_>::default() });
        // A feed that repeats itself goes back from the later stream.
        for id in [later, earlier] {
            assert!(
                state.take_suspects(9).unwrap().is_empty() && is_new(&state, id.serial, 5).unwrap()
            );
            state.note_name(&name, id).unwrap();
        }
        assert_eq!(state.take_suspects(9).unwrap(), std::slice::from_ref(&name));
        for is_repeat in [false, true] {
            assert_eq!(state.note_deletion(&name, earlier).unwrap(), !is_repeat);
            state.note_name(&name, earlier).unwrap();
        }
        assert!(!state.note_deletion(&name, empty).unwrap());
        assert_eq!(state.live_ids(&name).unwrap(), [later]);
    }

    #[test]
    fn a_deletion_that_follows_an_undeletion_is_not_withdrawn() {
        let directory = TempDir::new().unwrap();
        let state = load(&directory);
        let (name, id) = (StreamName::new("orders/1").unwrap(), StreamId::default());
        assert!(is_new(&state, id.serial, 5).unwrap() && state.note_deletion(&name, id).unwrap());
        state.note_presence(&name, id).unwrap();
        assert!(state.is_undeleted(id).unwrap());
        assert!(state.note_deletion(&name, id).unwrap() && !state.has_undeleted().unwrap());
    }

    #[test]
    fn the_records_that_a_deletion_has_kept_out_of_the_feed_are_no_repeats_once_it_is_undone() {
        let directory = TempDir::new().unwrap();
        let mut state = load(&directory);
        let mut written = |records: std::ops::Range<u64>| {
            let span = |first| Span {
                first: Seq(first),
                timestamp: Timestamp(5),
                bodies: Bodies::one(b"1").unwrap(),
            };
            let named = StreamChange::naming(StreamName::new("o").unwrap(), <_>::default(), None);
            let mut change = StreamChange {
                next: Seq(records.end),
                spans: records.map(span).collect(),
                ..named
            };
            state.drop_after_withheld(&mut change).unwrap();
            state.drop_repeats(&mut change).unwrap();
            Vec::from_iter(change.spans.iter().map(|it| it.first.0))
        };
        assert_eq!([0..1, 3..3, 3..4, 0..4].map(&mut written).concat(), [0, 1, 2, 3]);
        assert_eq!(written(7..8), [7], "a trim has taken the records between");
    }

    #[test]
    fn a_newer_record_under_an_exported_number_fails_the_export() {
        let directory = TempDir::new().unwrap();
        let state = load(&directory);
        assert!(is_new(&state, 1, 5).unwrap());
        assert!(is_new(&state, 1, 6).unwrap_err().to_string().contains("put back"));
    }

    #[test]
    fn the_first_release_takes_no_directory_for_a_new_one() {
        let directory = TempDir::new().unwrap();
        load(&directory).save().unwrap();
        let json = directory.path().join(JSON_FILE_NAME);
        // Release 0.2.0 has left its directories without that file.
        _ = fs::remove_file(&json);
        for _ in 0..2 {
            load(&directory);
            assert!(serde_json::from_slice::<JsonExportState>(&fs::read(&json).unwrap()).is_err());
        }
    }

    #[test]
    fn an_export_goes_on_from_the_state_of_the_first_release() {
        let directory = TempDir::new().unwrap();
        let json = r#"{"prefix":"a/s/","position":"AQEA____________AQKlnMy8rjQAAK0DoGt3BlVp",
            "files":3,"overlap":[[{"node":0,"serial":7},{"next":1,"timestamp":5}]]}"#;
        fs::write(directory.path().join(JSON_FILE_NAME), json).unwrap();
        for _ in 0..2 {
            let state = load(&directory);
            assert_eq!((&*state.progress.prefix, state.progress.files), ("a/s/", 3));
            assert!(json.contains(&serde_json::to_string(&state.progress.position).unwrap()));
            assert!(!is_new(&state, 7, 5).unwrap());
        }
    }
}
