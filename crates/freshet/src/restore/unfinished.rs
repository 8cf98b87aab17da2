//! The note, in the cluster, that says from which backup a `restore --prefix` is under way.
//!
//! A run that is killed leaves some streams half restored, and others missing. A backup that is taken
//! afterwards has them just so. Without the note, a second run would restore that one, and succeed.
//! Nor could a second `--overwrite` tell what the first has restored, and clients have appended to since,
//! from what it is to replace. For that, the note also outlasts a run that has skipped streams.
//!
//! A deletion cannot name the length that it expects. So a note is closed first, by an append that can. No later
//! restore can then be noted in the stream that the deletion is for, however late that arrives.

use std::collections::BTreeMap;
use std::iter::once;

use anyhow::{Context, bail, ensure};
use freshet_client::{
    Answer, Append, Bodies, Chunk, Client, ConditionalItem, Create, Error, Expiry, Headers, Info,
    Item, Op, Record, Refusal, Seq, Start, StreamName, Timestamp,
};
use freshet_core::{LogicalTime, StreamId};
use freshet_node::{StreamSelection, StreamSurvey};
use futures::TryStreamExt;
use serde_json::json;

use super::signature::NoteKey;
use crate::backup::show_time;
use crate::cli::CommandFailure;

/// Where an admin's notes are, so that no feed or subscription of their prefixes shows them.
const ADMIN_NOTES: &str = "_freshet/restores/";
/// The record that voids a note. Every note also begins with it.
const FINISHED: &str = "finished";
/// What a note begins with once only skipped streams remain. It then matters only to runs from the same backup.
const SKIPPED: &str = "skipped ";
const OVERTAKEN: &str = "this restore has been given up meanwhile, or another run has gone on with it. This \
    run has changed no stream";

pub struct UnfinishedRestore {
    /// The notes of narrower prefixes, and last its own. There are none if the token may leave none.
    notes: Vec<RestoreNote>,
    /// The first line of its own note.
    heading: String,
    /// What the runs of this restore have found, before each wrote anything.
    pub surveys: Vec<StreamSurvey>,
    /// As in [`StreamSelection`].
    pub restore_id: Option<u64>,
    /// When the cluster stored the note.
    pub cluster_time: Option<Timestamp>,
    /// The ID and the length of its own note, if its token may not read that, and so knows it only by these.
    unreadable_note: Option<(StreamId, Seq)>,
}

/// A stream whose last record is the time of the backup with any ID of the restore, and then a line
/// for each [`StreamSurvey`]. Or it is [`FINISHED`].
struct RestoreNote {
    name: StreamName,
    /// What the names of the streams that are being restored begin with.
    prefix: String,
    key: NoteKey,
}

/// The record of a note that counts.
struct NoteRecord {
    text: String,
    /// When the note was last written.
    written: Timestamp,
    /// Whether an admin has written it, or somebody who can read these backups.
    is_trusted: bool,
}

enum NoteWrite {
    /// The note has this ID, and now this length.
    Stored(StreamId, Seq),
    Deleted,
    /// The note exists, and is left as it is, since the token may not read it.
    Unreadable,
    /// The note is closed, and the token may not delete it, or it is not void.
    Undeletable,
    /// A user's stream has the note's name.
    NameTaken,
    /// The note has changed since this run read it.
    Overtaken,
}

impl UnfinishedRestore {
    /// Notes that streams under `prefix` are being restored from the backup of this `time`. Fails if a
    /// restore of some of them from another is unfinished. An `--overwrite` has a `new_id`, which
    /// the restore gets only if this is its first run.
    pub async fn begin(
        client: &Client,
        key: &NoteKey,
        prefix: &str,
        time: Timestamp,
        new_id: Option<u64>,
    ) -> anyhow::Result<Self> {
        let time = show_time(time);
        let mut notes = Vec::new();
        let mut earlier_id = None;
        let mut surveys = Vec::new();
        let mut texts = BTreeMap::new();
        let overlapping = RestoreNote::overlapping(client, key, prefix).await;
        for note in overlapping.map_err(CommandFailure::from)? {
            let found = note.read(client, &time).await.map_err(CommandFailure::from)?;
            let Some(NoteRecord { text, is_trusted, .. }) = found else { continue };
            let skipped = text.strip_prefix(SKIPPED);
            let mut lines = skipped.unwrap_or(&text).lines();
            let heading = lines.next().unwrap_or_default();
            let (noted, id) = heading.split_once(' ').unwrap_or((heading, ""));
            let id = id.parse().ok();
            let is_covered = note.prefix.starts_with(prefix);
            let is_over = skipped.is_some() && !(is_covered && noted == time);
            ensure!(
                is_over || is_trusted,
                "the note {0} is not from a restore of these backups. If it is from one of another cluster's, or \
                 from an earlier release, finish that. Otherwise remove it with `freshet rm {0}`",
                note.name
            );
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
        let mut restore =
            Self { notes, heading, surveys, restore_id, cluster_time: None, unreadable_note: None };
        for note in RestoreNote::of(prefix, key) {
            let expected = texts.get(&note.name).map(String::as_str);
            let end = match note.write_first(client, &time, expected, &restore.text()).await {
                Ok(NoteWrite::Stored(id, next)) => (id, next),
                Ok(NoteWrite::Undeletable) => bail!(
                    "the note {0} is closed, and this run may not delete it. Remove it with `freshet rm {0}`, which \
                     gives up any restore that it still tells of",
                    note.name
                ),
                Ok(NoteWrite::Overtaken | NoteWrite::Deleted) => bail!(OVERTAKEN),
                Ok(NoteWrite::Unreadable) if new_id.is_some() => bail!(
                    "an earlier run has left the note {0}, which this token may not read, so --overwrite \
                     would also replace what that run has restored. Use a token that may read it, or give \
                     that restore up with `freshet rm {0}`",
                    note.name
                ),
                Ok(NoteWrite::Unreadable | NoteWrite::NameTaken)
                | Err(Error::Rejected { status: 403, .. }) => continue,
                Err(error) => return Err(CommandFailure::from(error).into()),
            };
            let stored = note.read(client, &time).await.map_err(CommandFailure::from)?;
            ensure!(stored.is_some() || !note.is_readable(client).await, OVERTAKEN);
            restore.unreadable_note = stored.is_none().then_some(end);
            restore.cluster_time = stored.map(|it| it.written);
            restore.notes.retain(|it| it.name != note.name);
            restore.notes.push(note);
            return Ok(restore);
        }
        eprintln!(
            "This token may leave no note, or a stream has its name. If this is interrupted, run it again with --at {time}. \
             With --overwrite, that replaces every stream again."
        );
        Ok(restore)
    }

    pub fn prefixes(&self) -> impl Iterator<Item = &str> {
        self.notes.iter().map(|note| note.prefix.as_str())
    }

    pub fn names(&self) -> impl Iterator<Item = &StreamName> {
        self.notes.iter().map(|note| &note.name)
    }

    /// Whether it has a note that its token may read.
    pub fn is_noted(&self) -> bool {
        self.cluster_time.is_some()
    }

    /// Whether only an admin's run will find it.
    pub fn is_for_admins(&self) -> bool {
        self.notes.last().is_some_and(|own| own.name.as_str().starts_with(ADMIN_NOTES))
    }

    /// Adds a survey to its own note. No stream may be restored before. Fails unless the note is as this run
    /// has left it, since the survey may otherwise have counted what another run has restored.
    pub async fn add(&mut self, client: &Client, survey: StreamSurvey) -> anyhow::Result<()> {
        let before = self.text();
        self.surveys.push(survey);
        let own = self.notes.last().context("the restore has no note")?;
        let written = own.compare_and_write(client, self.time(), Some(&before), &self.text()).await;
        ensure!(matches!(written.map_err(CommandFailure::from)?, NoteWrite::Stored(..)), OVERTAKEN);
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
        } else if self.unreadable_note.is_some_and(|own| own != (info.id, info.next)) {
            return Ok(NoteWrite::Overtaken);
        }
        if has_skipped {
            return note.append(client, &format!("{SKIPPED}{}", self.text()), &info, since).await;
        }
        // An expiry takes the right to delete, so no token closes a note that it cannot remove. The condition keeps
        // the append from creating a stream.
        let or_create = Some(Expiry::Idle { seconds: 1 });
        let close = Append { close: true, or_create, ..note.next_append(FINISHED, &info)? };
        match note.call_if(client, Op::Append(close), since).await {
            Ok(_) => note.call_if(client, Op::Delete, since).await.map(|_| NoteWrite::Deleted),
            Err(Error::Rejected { status: 403, .. }) => {
                note.append(client, FINISHED, &info, since).await
            }
            Err(error) => Err(error),
        }
    }
}

fn is_unfinished(text: &str) -> bool {
    text != FINISHED && !text.starts_with(SKIPPED)
}

impl RestoreNote {
    fn parse(name: StreamName, key: &NoteKey) -> Option<Self> {
        let own = name.as_str().strip_prefix(ADMIN_NOTES).unwrap_or(name.as_str());
        let prefix = own.strip_suffix(StreamSelection::NOTE_SUFFIX)?.to_owned();
        Some(Self { name, prefix, key: key.clone() })
    }

    /// The places for the note of `prefix`: an admin's, and any other token's.
    fn of(prefix: &str, key: &NoteKey) -> Vec<Self> {
        let own = format!("{prefix}{}", StreamSelection::NOTE_SUFFIX);
        let names = [format!("{ADMIN_NOTES}{own}"), own];
        names
            .into_iter()
            .filter_map(|name| Self::parse(StreamName::new(&name).ok()?, key))
            .collect()
    }

    /// The places for the notes of `prefix` and of wider ones, and the notes of narrower ones.
    async fn overlapping(client: &Client, key: &NoteKey, prefix: &str) -> Result<Vec<Self>, Error> {
        let ends = prefix.char_indices().map(|(at, _)| at).chain([prefix.len()]);
        let mut notes = Vec::from_iter(ends.flat_map(|end| Self::of(&prefix[..end], key)));
        for folder in [format!("{ADMIN_NOTES}{prefix}"), prefix.to_owned()] {
            let mut listing = client.list_all(&folder);
            loop {
                match listing.try_next().await {
                    Ok(Some(listed)) => notes.extend(Self::parse(listed.name, key)),
                    Ok(None) | Err(Error::Rejected { status: 403, .. }) => break,
                    Err(error) => return Err(error),
                }
            }
        }
        notes.sort_by(|one, other| one.name.cmp(&other.name));
        notes.dedup_by(|one, other| one.name == other.name);
        Ok(notes)
    }

    /// What the note says to a run from the backup of this `time`. That is
    /// nothing if it is absent, void or a user's stream, or the token may not read it.
    ///
    /// Its last record counts, unless that is about the skipped streams of another backup. Then an
    /// earlier one about this backup still does. A record that is not trusted may be forged, or only
    /// signed with another key. So it ends no restore, and no earlier end hides it.
    async fn read(&self, client: &Client, time: &str) -> Result<Option<NoteRecord>, Error> {
        let mut found: Option<NoteRecord> = None;
        let mut about_this_backup = None;
        let mut from = Start::Oldest;
        loop {
            let chunk = match self.call(client, Op::read(from)).await {
                Ok(Answer::Read(chunk)) if from == Start::Oldest && !self.is_note(&chunk, time) => {
                    return Ok(None);
                }
                Ok(Answer::Read(chunk)) => chunk,
                Ok(_) => return Err(Refusal::Unavailable.into()),
                Err(
                    Error::Refused(Refusal::NotFound | Refusal::Gone)
                    | Error::Rejected { status: 403, .. },
                ) => {
                    return Ok(None);
                }
                Err(error) => return Err(error),
            };
            for span in &chunk.spans {
                for (record, seq) in span.bodies.records().zip(span.first.0..) {
                    let is_trusted = self.name.as_str().starts_with(ADMIN_NOTES)
                        || self.key.has_signed((&self.name, chunk.info.id), Seq(seq), &record);
                    let text = String::from_utf8_lossy(record.body).into_owned();
                    let adds_doubt =
                        |it: &NoteRecord| !is_unfinished(&it.text) && is_unfinished(&text);
                    if !is_trusted && !found.as_ref().is_none_or(adds_doubt) {
                        continue;
                    }
                    let counts = match text.strip_prefix(SKIPPED) {
                        Some(skipped) if skipped.starts_with(time) => {
                            Some(about_this_backup.insert((text, is_trusted)).clone())
                        }
                        Some(_) => about_this_backup.clone().or(Some((text, is_trusted))),
                        None if text == FINISHED => {
                            about_this_backup = None;
                            None
                        }
                        None => Some((text, is_trusted)),
                    };
                    let written = span.timestamp;
                    found =
                        counts.map(|(text, is_trusted)| NoteRecord { text, written, is_trusted });
                }
            }
            if chunk.is_up_to_date() {
                return Ok(found);
            }
            from = Start::At(chunk.end());
        }
    }

    /// Whether the stream that begins with this chunk is a note, and not a user's. The notes of earlier
    /// builds have no header, so one of those is known only by the `time` of this run's backup.
    fn is_note(&self, first_chunk: &Chunk, time: &str) -> bool {
        first_chunk.records().next().is_some_and(|first| {
            StreamSelection::is_note(&self.name, &first) || first.body.starts_with(time.as_bytes())
        })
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
                return unless_overtaken(self.append(client, text, &info, None).await);
            }
            Ok(_) => {}
            Err(Error::Refused(Refusal::Gone)) => return Ok(NoteWrite::NameTaken),
            Err(error) => return Err(error),
        }
        match self.call(client, Op::read(Start::Oldest)).await {
            Ok(Answer::Read(chunk)) if !self.is_note(&chunk, time) => Ok(NoteWrite::NameTaken),
            Ok(_) => self.compare_and_write(client, time, None, text).await,
            Err(Error::Rejected { status: 403, .. }) => Ok(NoteWrite::Unreadable),
            Err(error) => Err(error),
        }
    }

    /// Whether a run has voided the note and closed it, so that only its deletion is left.
    async fn has_ended(&self, client: &Client, time: &str) -> Result<bool, Error> {
        let Answer::Read(chunk) = self.call(client, Op::read(Start::Oldest)).await? else {
            return Err(Refusal::Unavailable.into());
        };
        let is_closed_note = chunk.info.closed && self.is_note(&chunk, time);
        Ok(is_closed_note && self.read(client, time).await?.is_none())
    }

    /// Deletes the note for a run that has closed it, and was then killed or held up.
    async fn delete_if_ended(&self, client: &Client, time: &str) -> Result<NoteWrite, Error> {
        let since = Some(self.look_up(client).await?);
        match self.has_ended(client, time).await {
            Ok(true) => {}
            // The stream that was in the way may have been replaced by another run's note.
            Ok(false) => {
                return match self.create(client, since).await {
                    Err(Error::Refused(Refusal::Exists)) => Ok(NoteWrite::NameTaken),
                    found => found.map(|_| NoteWrite::Overtaken),
                };
            }
            Err(Error::Rejected { status: 403, .. }) => return Ok(NoteWrite::Unreadable),
            Err(error) => return Err(error),
        }
        match self.call_if(client, Op::Delete, since).await {
            Err(Error::Rejected { status: 403, .. }) => Ok(NoteWrite::Undeletable),
            deleted => deleted.map(|_| NoteWrite::Deleted),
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
            // No run closes a note without voiding it, so another token has.
            if info.closed && expected.is_some() {
                return Ok(NoteWrite::Undeletable);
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

    async fn is_readable(&self, client: &Client) -> bool {
        let read = self.call(client, Op::read(Start::Oldest)).await;
        !matches!(read, Err(Error::Rejected { status: 403, .. }))
    }

    /// Creates the note, or finds it. A new one is void, since nothing can be signed until its ID is known.
    async fn create(
        &self,
        client: &Client,
        last_deletion: Option<LogicalTime>,
    ) -> Result<Answer, Error> {
        let headers = Headers::new([StreamSelection::NOTE_HEADER]).expect("it is short and plain");
        let bodies = Bodies::from_records(once(Record { headers, body: FINISHED.as_bytes() }))?;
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
        let item = ConditionalItem { item: Item { name: self.name.clone(), op }, last_deletion };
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
        let op = Op::Append(self.next_append(text, info)?);
        self.call_if(client, op, last_deletion).await?;
        Ok(NoteWrite::Stored(info.id, info.next + 1))
    }

    /// The append of `text` as the record that follows those that `info` tells of.
    fn next_append(&self, text: &str, info: &Info) -> Result<Append, Error> {
        let record = self.key.record((&self.name, info.id), info.next, text);
        let bodies = Bodies::from_records(once(record))?;
        Ok(Append { bodies, if_next: Some(info.next), ..Append::default() })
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
