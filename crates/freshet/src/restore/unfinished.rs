//! The note, in the cluster, that says from which backup a `restore --prefix` is under way.
//!
//! A run that is killed leaves some streams half restored, and others missing. A backup that is taken
//! afterwards has them just so. Without the note, a second run would restore that one, and succeed.
//! Nor could a second `--overwrite` tell what the first has restored, and clients have appended to since,
//! from what it is to replace. For that, the note also outlasts a run that has skipped streams.
//!
//! Notes are among the cluster's own streams, so only an admin's token can write one, or void it.
//!
//! A deletion cannot name the length that it expects. So a note is closed first, by an append that can. No later
//! restore can then be noted in the stream that the deletion is for, however late that arrives.

use std::collections::BTreeMap;
use std::iter::once;

use anyhow::{Context, anyhow, bail, ensure};
use freshet_client::{
    Answer, Append, Bodies, Client, ConditionalItem, Create, Error, Expiry, Headers, Info, Item,
    Op, Record, Refusal, Start, StreamName, Timestamp,
};
use freshet_core::LogicalTime;
use freshet_node::{StreamSelection, StreamSurvey};
use futures::TryStreamExt;
use serde_json::json;

use crate::backup::show_time;
use crate::cli::CommandFailure;

/// Where the notes are.
const FOLDER: &str = "_freshet/restores/";
/// The record that voids a note. Every note also begins with it.
const FINISHED: &str = "finished";
/// What a note begins with once only skipped streams remain. It then matters only to runs from the same backup.
const SKIPPED: &str = "skipped ";
const OVERTAKEN: &str = "this restore has been given up meanwhile, or another run has gone on with it. This \
    run has changed no stream";

pub struct UnfinishedRestore {
    /// The notes of narrower prefixes, and last its own.
    notes: Vec<RestoreNote>,
    /// The first line of its own note.
    heading: String,
    /// What the runs of this restore have found, before each wrote anything.
    pub surveys: Vec<StreamSurvey>,
    /// As in [`StreamSelection`].
    pub restore_id: Option<u64>,
    /// When the cluster stored the note.
    pub cluster_time: Timestamp,
}

/// A stream whose last record is the time of the backup with any ID of the restore, and then a line
/// for each [`StreamSurvey`]. Or it is [`FINISHED`].
struct RestoreNote {
    name: StreamName,
    /// What the names of the streams that are being restored begin with.
    prefix: String,
}

/// The record of a note that counts.
struct NoteRecord {
    text: String,
    /// When the note was last written.
    written: Timestamp,
}

enum NoteWrite {
    Stored,
    Deleted,
    /// The stream with the note's name is closed or has other settings, and is no note that has ended.
    NameTaken,
    /// The note has changed since this run read it.
    Overtaken,
}

impl UnfinishedRestore {
    /// Notes that streams under `prefix` are being restored from the backup of this `time`. Fails if a
    /// restore of some of them from another is unfinished. An `--overwrite` has a `new_id`, which
    /// the restore gets only if this is its first run.
    ///
    /// An `--overwrite` that has only skipped streams is given up for a backup that the operator `has_chosen`.
    pub async fn begin(
        client: &Client,
        prefix: &str,
        time: Timestamp,
        has_chosen: bool,
        new_id: Option<u64>,
    ) -> anyhow::Result<Self> {
        let time = show_time(time);
        let own =
            RestoreNote::of(prefix).context("give a shorter prefix that names can begin with")?;
        let mut notes = Vec::new();
        let mut earlier_id = None;
        let mut surveys = Vec::new();
        let mut texts = BTreeMap::new();
        let overlapping = RestoreNote::overlapping(client, prefix).await;
        for note in overlapping.map_err(advise)? {
            let found = note.read(client, &time).await.map_err(advise)?;
            let Some(NoteRecord { text, .. }) = found else { continue };
            let skipped = text.strip_prefix(SKIPPED);
            let mut lines = skipped.unwrap_or(&text).lines();
            let heading = lines.next().unwrap_or_default();
            let (noted, id) = heading.split_once(' ').unwrap_or((heading, ""));
            let id = id.parse::<u64>().ok();
            let is_covered = note.prefix.starts_with(prefix);
            let repeats_overwrite = skipped.is_some() && id.is_some() && new_id.is_some();
            ensure!(
                !repeats_overwrite || noted == time || has_chosen,
                "an --overwrite of '{}' from the backup of {noted} has skipped streams. Finish it with --at {noted}. \
                 To replace every stream again, with all that has been appended since, give --at {time}",
                note.prefix
            );
            let is_over = skipped.is_some() && !(is_covered && noted == time);
            ensure!(
                is_over || noted == time,
                "a restore of '{}' from the backup of {noted} is unfinished, so later backups may have only a \
                 part of these streams. Finish it with --at {noted}, or give it up with `freshet rm {}`",
                note.prefix,
                note.name
            );
            ensure!(
                is_over || *earlier_id.get_or_insert(id) == id,
                "several restores of these streams are unfinished. Finish that of '{}' first",
                note.prefix
            );
            for line in lines.filter(|_| !is_over) {
                let survey = serde_json::from_str(line)
                    .with_context(|| format!("{} is not a note of a restore", note.name))?;
                if !surveys.contains(&survey) {
                    surveys.push(survey);
                }
            }
            texts.insert(note.name.clone(), text);
            notes.extend(is_covered.then_some(note));
        }
        let restore_id = earlier_id.unwrap_or(new_id);
        let heading = restore_id.map_or(time.clone(), |id| format!("{time} {id}"));
        let cluster_time = Timestamp::default();
        let mut restore = Self { notes, heading, surveys, restore_id, cluster_time };
        let expected = texts.get(&own.name).map(String::as_str);
        match own.write_first(client, &time, expected, &restore.text()).await.map_err(advise)? {
            NoteWrite::Stored => {}
            NoteWrite::NameTaken => bail!(
                "{0} is in the way of this restore's note. Remove it with `freshet rm {0}`, which \
                 gives up any restore that it still tells of",
                own.name
            ),
            NoteWrite::Overtaken | NoteWrite::Deleted => bail!(OVERTAKEN),
        }
        let stored = own.read(client, &time).await.map_err(advise)?;
        restore.cluster_time = stored.context(OVERTAKEN)?.written;
        restore.notes.retain(|it| it.name != own.name);
        restore.notes.push(own);
        Ok(restore)
    }

    pub fn prefixes(&self) -> impl Iterator<Item = &str> {
        self.notes.iter().map(|note| note.prefix.as_str())
    }

    pub fn names(&self) -> impl Iterator<Item = &StreamName> {
        self.notes.iter().map(|note| &note.name)
    }

    /// Adds a survey to its own note. No stream may be restored before. Fails unless the note is as this run
    /// has left it, since the survey may otherwise have counted what another run has restored.
    pub async fn add(&mut self, client: &Client, survey: StreamSurvey) -> anyhow::Result<()> {
        let before = self.text();
        self.surveys.push(survey);
        let own = self.notes.last().context("the restore has no note")?;
        let written = own.compare_and_write(client, self.time(), Some(&before), &self.text()).await;
        ensure!(matches!(written.map_err(advise)?, NoteWrite::Stored), OVERTAKEN);
        Ok(())
    }

    /// The time of the backup.
    fn time(&self) -> &str {
        self.heading.split(' ').next().unwrap_or_default()
    }

    fn text(&self) -> String {
        let lines = self.surveys.iter().map(|survey| format!("\n{}", json!(survey)));
        self.heading.clone() + &String::from_iter(lines)
    }

    /// Removes the notes, or marks them as [`SKIPPED`] if streams were. The streams are complete even if
    /// that fails.
    pub async fn finish(self, client: &Client, has_skipped: bool) {
        for note in &self.notes {
            if let Err(error) = unless_overtaken(self.finish_note(client, note, has_skipped).await)
            {
                eprintln!("Remove {} with `freshet rm`: {error}", note.name);
            }
        }
    }

    /// Leaves the note alone if it is about another restore that still needs it: one that has begun while
    /// this run was held up, or one whose skipped streams this run has not replaced.
    async fn finish_note(
        &self,
        client: &Client,
        note: &RestoreNote,
        has_skipped: bool,
    ) -> Result<NoteWrite, Error> {
        // What follows is only for the note as it is before the read. A creation finds it without the right to read.
        let since = Some(note.look_up(client).await?);
        let info = match note.create(client, since).await {
            Ok(Answer::Found(info)) => info,
            Ok(_) => return Ok(NoteWrite::Overtaken),
            Err(Error::Refused(Refusal::Exists)) if note.has_ended(client, self.time()).await? => {
                return Ok(NoteWrite::Overtaken);
            }
            Err(error) => return Err(error),
        };
        if let Some(NoteRecord { text, .. }) = note.read(client, self.time()).await? {
            let skipped = text.strip_prefix(SKIPPED);
            let is_of_this = skipped.unwrap_or(&text).lines().next() == Some(&self.heading);
            if !is_of_this && (has_skipped || skipped.is_none()) {
                return Ok(NoteWrite::Overtaken);
            }
        }
        if has_skipped {
            return note.append(client, &format!("{SKIPPED}{}", self.text()), &info, since).await;
        }
        // An expiry takes the right to delete, so no token closes a note that it cannot remove. The condition keeps
        // the append from creating a stream.
        let or_create = Some(Expiry::Idle { seconds: 1 });
        let close = Append { close: true, or_create, ..next_append(FINISHED, &info)? };
        match note.call_if(client, Op::Append(close), since).await {
            Ok(_) => note.call_if(client, Op::Delete, since).await.map(|_| NoteWrite::Deleted),
            Err(Error::Rejected { status: 403, .. }) => {
                note.append(client, FINISHED, &info, since).await
            }
            Err(error) => Err(error),
        }
    }
}

pub fn advise(error: Error) -> anyhow::Error {
    match error {
        Error::Rejected { status: 403, .. } => anyhow!(
            "restoring streams takes an admin's token that may read and write them and {0}, such as \
             that of `freshet token --admin --read '*' --write '*'` (give it in FRESHET_TOKEN)",
            StreamName::SYSTEM_PREFIX
        ),
        error => CommandFailure::from(error).into(),
    }
}

/// The one record that has this `text`.
fn note_record(text: &str) -> Result<Bodies, Error> {
    let headers = Headers::new([StreamSelection::NOTE_HEADER]).expect("it is short and plain");
    Ok(Bodies::from_records(once(Record { headers, body: text.as_bytes() }))?)
}

/// The append of `text` as the record that follows those that `info` tells of.
fn next_append(text: &str, info: &Info) -> Result<Append, Error> {
    Ok(Append { bodies: note_record(text)?, if_next: Some(info.next), ..Append::default() })
}

impl RestoreNote {
    fn parse(name: StreamName) -> Option<Self> {
        let own = name.as_str().strip_prefix(FOLDER)?;
        let prefix = own.strip_suffix(StreamSelection::NOTE_SUFFIX)?.to_owned();
        Some(Self { name, prefix })
    }

    /// The note of `prefix`, unless its name would not be valid.
    fn of(prefix: &str) -> Option<Self> {
        let name = format!("{FOLDER}{prefix}{}", StreamSelection::NOTE_SUFFIX);
        Self::parse(StreamName::new(&name).ok()?)
    }

    /// The places for the notes of `prefix` and of wider ones, and the notes of narrower ones.
    async fn overlapping(client: &Client, prefix: &str) -> Result<Vec<Self>, Error> {
        let ends = prefix.char_indices().map(|(at, _)| at).chain([prefix.len()]);
        let mut notes = Vec::from_iter(ends.filter_map(|end| Self::of(&prefix[..end])));
        let mut listing = client.list_all(&format!("{FOLDER}{prefix}"));
        while let Some(listed) = listing.try_next().await? {
            notes.extend(Self::parse(listed.name));
        }
        notes.sort_by(|one, other| one.name.cmp(&other.name));
        notes.dedup_by(|one, other| one.name == other.name);
        Ok(notes)
    }

    /// What the note says to a run from the backup of this `time`. That is
    /// nothing if it is absent or void.
    ///
    /// Its last record counts, unless that is about the skipped streams of another backup. Then an
    /// earlier one about this backup still does.
    async fn read(&self, client: &Client, time: &str) -> Result<Option<NoteRecord>, Error> {
        let mut found: Option<NoteRecord> = None;
        let mut about_this_backup = None;
        let mut from = Start::Oldest;
        loop {
            let chunk = match self.call(client, Op::read(from)).await {
                Ok(Answer::Read(chunk)) => chunk,
                Ok(_) => return Err(Refusal::Unavailable.into()),
                Err(Error::Refused(Refusal::NotFound | Refusal::Gone)) => return Ok(None),
                Err(Error::Refused(Refusal::Lost { next, .. })) => {
                    from = Start::At(next);
                    continue;
                }
                Err(error) => return Err(error),
            };
            for span in &chunk.spans {
                for body in span.bodies.iter() {
                    let text = String::from_utf8_lossy(body).into_owned();
                    let counts = match text.strip_prefix(SKIPPED) {
                        Some(skipped) if skipped.starts_with(time) => {
                            Some(about_this_backup.insert(text).clone())
                        }
                        Some(_) => about_this_backup.clone().or(Some(text)),
                        None if text == FINISHED => {
                            about_this_backup = None;
                            None
                        }
                        None => Some(text),
                    };
                    let written = span.timestamp;
                    found = counts.map(|text| NoteRecord { text, written });
                }
            }
            if chunk.is_up_to_date() {
                return Ok(found);
            }
            from = Start::At(chunk.end());
        }
    }

    /// Writes a run's first `text`, unless the note says anything but what the run has `expected` from reading it.
    async fn write_first(
        &self,
        client: &Client,
        time: &str,
        expected: Option<&str>,
        text: &str,
    ) -> Result<NoteWrite, Error> {
        if expected.is_some() {
            return self.compare_and_write(client, time, expected, text).await;
        }
        let mut created = self.create(client, None).await;
        // A closed note is in the way of a creation.
        while let Err(Error::Refused(Refusal::Exists)) = created {
            match unless_overtaken(self.delete_if_ended(client, time).await)? {
                NoteWrite::Deleted | NoteWrite::Overtaken => {
                    created = self.create(client, None).await
                }
                obstacle => return Ok(obstacle),
            }
        }
        match created {
            Ok(Answer::Created(info)) => {
                unless_overtaken(self.append(client, text, &info, None).await)
            }
            Ok(_) => self.compare_and_write(client, time, None, text).await,
            Err(Error::Refused(Refusal::Gone)) => Ok(NoteWrite::NameTaken),
            Err(error) => Err(error),
        }
    }

    /// Whether a run has voided the note and closed it, so that only its deletion is left.
    async fn has_ended(&self, client: &Client, time: &str) -> Result<bool, Error> {
        let Answer::Read(chunk) = self.call(client, Op::read(Start::Last(0))).await? else {
            return Err(Refusal::Unavailable.into());
        };
        Ok(chunk.info.closed && self.read(client, time).await?.is_none())
    }

    /// Deletes the note for a run that has closed it, and was then killed or held up.
    async fn delete_if_ended(&self, client: &Client, time: &str) -> Result<NoteWrite, Error> {
        let since = Some(self.look_up(client).await?);
        if self.has_ended(client, time).await? {
            return self.call_if(client, Op::Delete, since).await.map(|_| NoteWrite::Deleted);
        }
        // The stream that was in the way may have been replaced by another run's note.
        match self.create(client, since).await {
            Err(Error::Refused(Refusal::Exists)) => Ok(NoteWrite::NameTaken),
            found => found.map(|_| NoteWrite::Overtaken),
        }
    }

    /// Appends `text` if the note says what is `expected`, and still does when the append arrives.
    async fn compare_and_write(
        &self,
        client: &Client,
        time: &str,
        expected: Option<&str>,
        text: &str,
    ) -> Result<NoteWrite, Error> {
        let write = async {
            let last_deletion = self.look_up(client).await?;
            let Answer::Found(info) = self.call(client, Op::Inspect).await? else {
                return Err(Refusal::Unavailable.into());
            };
            if self.read(client, time).await?.map(|found| found.text).as_deref() != expected {
                return Ok(NoteWrite::Overtaken);
            }
            // No run closes a note without voiding it, so an operator has.
            if info.closed && expected.is_some() {
                return Ok(NoteWrite::NameTaken);
            }
            self.append(client, text, &info, Some(last_deletion)).await
        };
        unless_overtaken(write.await)
    }

    /// The last deletion before the note, by which a call can be kept from any later stream of its name.
    async fn look_up(&self, client: &Client) -> Result<LogicalTime, Error> {
        match self.call(client, Op::LookUp).await? {
            Answer::LookedUp { last_deletion } => Ok(last_deletion),
            _ => Err(Refusal::Unavailable.into()),
        }
    }

    /// Creates the note, or finds it. A new one is void, so a creation that arrives late notes nothing.
    async fn create(
        &self,
        client: &Client,
        last_deletion: Option<LogicalTime>,
    ) -> Result<Answer, Error> {
        let bodies = note_record(FINISHED)?;
        self.call_if(client, Op::Create(Create { bodies, ..Create::default() }), last_deletion)
            .await
    }

    async fn call(&self, client: &Client, op: Op) -> Result<Answer, Error> {
        self.call_if(client, op, None).await
    }

    /// With a `last_deletion`, the op is only for the stream that was looked up.
    async fn call_if(
        &self,
        client: &Client,
        op: Op,
        last_deletion: Option<LogicalTime>,
    ) -> Result<Answer, Error> {
        let item = ConditionalItem {
            item: Item { name: self.name.clone(), op },
            last_deletion,
            offsets: None,
            annotate: None,
        };
        client.batch_with_conditions([item]).await.remove(0)
    }

    /// Appends `text`, if the note still has the length that `info` tells of.
    async fn append(
        &self,
        client: &Client,
        text: &str,
        info: &Info,
        last_deletion: Option<LogicalTime>,
    ) -> Result<NoteWrite, Error> {
        let op = Op::Append(next_append(text, info)?);
        self.call_if(client, op, last_deletion).await?;
        Ok(NoteWrite::Stored)
    }
}

fn unless_overtaken(written: Result<NoteWrite, Error>) -> Result<NoteWrite, Error> {
    match written {
        Err(Error::Refused(
            Refusal::NotFound
            | Refusal::DeletedSince { .. }
            | Refusal::NotNext { .. }
            | Refusal::Closed { .. },
        )) => Ok(NoteWrite::Overtaken),
        written => written,
    }
}
