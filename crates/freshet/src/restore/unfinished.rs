//! The note, in the cluster, that says from which backup a `restore --prefix` is under way.
//!
//! A run that is killed leaves some streams half restored, and others missing. A backup that is taken
//! afterwards has them just so. Without the note, a second run would restore that one, and succeed.
//! Nor could a second `--overwrite` tell what the first has restored, and clients have appended to since,
//! from what it is to replace. For that, the note also outlasts a run that has skipped streams.

use anyhow::ensure;
use freshet_client::{
    Answer, Append, Bodies, Client, Create, Error, Item, Op, Refusal, Start, StreamName, Timestamp,
};
use freshet_node::StreamSelection;
use futures::TryStreamExt;

use crate::backup::show_time;
use crate::cli::CommandFailure;

/// Where an admin's notes are, so that no feed or subscription of their prefixes shows them.
const ADMIN_NOTES: &str = "_freshet/restores/";
/// The record with which a token that may not delete a note voids it.
const FINISHED: &str = "finished";
/// What a note begins with once only skipped streams remain. It then matters only to an `--overwrite` of them.
const SKIPPED: &str = "skipped ";

pub struct UnfinishedRestore {
    /// The notes of narrower prefixes, and last its own. There are none if the token may leave none.
    notes: Vec<RestoreNote>,
    /// What its own note says.
    text: String,
    /// As in [`StreamSelection`].
    pub restore_id: Option<u64>,
    /// When the cluster stored the note.
    pub cluster_time: Option<Timestamp>,
}

/// A stream whose last record is the time of the backup with any ID of the restore, or [`FINISHED`].
struct RestoreNote {
    name: StreamName,
    /// What the names of the streams that are being restored begin with.
    prefix: String,
}

impl UnfinishedRestore {
    /// Notes that streams under `prefix` are being restored from the backup of this `time`. Fails if a
    /// restore of some of them from another is unfinished. An `--overwrite` has a `new_id`, which
    /// the restore gets only if this is its first run.
    pub async fn begin(
        client: &Client,
        prefix: &str,
        time: Timestamp,
        new_id: Option<u64>,
    ) -> anyhow::Result<Self> {
        let time = show_time(time);
        let mut notes = Vec::new();
        let mut earlier_id = None;
        for note in RestoreNote::overlapping(client, prefix).await.map_err(CommandFailure::from)? {
            let Some((text, _)) = note.read(client).await.map_err(CommandFailure::from)? else {
                continue;
            };
            let skipped = text.strip_prefix(SKIPPED);
            let text = skipped.unwrap_or(&text);
            let (noted, id) = text.split_once(' ').unwrap_or((text, ""));
            let id = id.parse().ok();
            let is_covered = note.prefix.starts_with(prefix);
            let is_over = skipped.is_some() && !(new_id.is_some() && is_covered && noted == time);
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
            notes.extend(is_covered.then_some(note));
        }
        let restore_id = earlier_id.unwrap_or(new_id);
        let text = restore_id.map_or(time.clone(), |id| format!("{time} {id}"));
        for note in RestoreNote::of(prefix) {
            match note.write(client, &text).await {
                Err(Error::Rejected { status: 403, .. }) => continue,
                written => written.map_err(CommandFailure::from)?,
            }
            let cluster_time = note.read(client).await.ok().flatten().map(|(_, stored)| stored);
            notes.retain(|it| it.name != note.name);
            notes.push(note);
            return Ok(Self { notes, text, restore_id, cluster_time });
        }
        eprintln!(
            "This token may leave no note. If this is interrupted, run it again with --at {time}. \
             With --overwrite, that replaces every stream again."
        );
        Ok(Self { notes, text, restore_id, cluster_time: None })
    }

    /// Removes the notes, but marks its own as [`SKIPPED`] if streams were. The streams are complete
    /// even if that fails.
    pub async fn finish(mut self, client: &Client, has_skipped: bool) {
        if let Some(own) = self.notes.pop_if(|_| has_skipped)
            && let Err(error) = own.write(client, &format!("{SKIPPED}{}", self.text)).await
        {
            eprintln!("{} still says that this restore is unfinished: {error}", own.name);
        }
        for note in self.notes {
            if let Err(error) = note.remove(client).await {
                eprintln!("Remove {} with `freshet rm`: {error}", note.name);
            }
        }
    }
}

impl RestoreNote {
    fn parse(name: StreamName) -> Option<Self> {
        let own = name.as_str().strip_prefix(ADMIN_NOTES).unwrap_or(name.as_str());
        let prefix = own.strip_suffix(StreamSelection::NOTE_SUFFIX)?.to_owned();
        Some(Self { name, prefix })
    }

    /// The places for the note of `prefix`: an admin's, and any other token's.
    fn of(prefix: &str) -> impl Iterator<Item = Self> + use<> {
        let own = format!("{prefix}{}", StreamSelection::NOTE_SUFFIX);
        let names = [format!("{ADMIN_NOTES}{own}"), own];
        names.into_iter().filter_map(|name| Self::parse(StreamName::new(&name).ok()?))
    }

    /// The places for the notes of `prefix` and of wider ones, and the notes of narrower ones.
    async fn overlapping(client: &Client, prefix: &str) -> Result<Vec<Self>, Error> {
        let ends = prefix.char_indices().map(|(at, _)| at).chain([prefix.len()]);
        let mut notes = Vec::from_iter(ends.flat_map(|end| Self::of(&prefix[..end])));
        for folder in [format!("{ADMIN_NOTES}{prefix}"), prefix.to_owned()] {
            let mut listing = client.list_all(&folder);
            loop {
                match listing.try_next().await {
                    Ok(Some(listed)) => notes.extend(Self::parse(listed.name)),
                    Ok(None) | Err(Error::Rejected { status: 403, .. }) => break,
                    Err(error) => return Err(error),
                }
            }
        }
        notes.sort_by(|one, other| one.name.cmp(&other.name));
        notes.dedup_by(|one, other| one.name == other.name);
        Ok(notes)
    }

    /// The note's text and timestamp, unless it is absent or void, or the token may not read it.
    async fn read(&self, client: &Client) -> Result<Option<(String, Timestamp)>, Error> {
        match self.call(client, Op::read(Start::Last(1))).await {
            Ok(Answer::Read(chunk)) => {
                let last = String::from_utf8_lossy(chunk.bodies().last().unwrap_or_default());
                let span = chunk.spans.last().filter(|_| last != FINISHED);
                Ok(span.map(|span| (last.into_owned(), span.timestamp)))
            }
            Ok(_) => Err(Refusal::Unavailable.into()),
            Err(Error::Refused(Refusal::NotFound) | Error::Rejected { status: 403, .. }) => {
                Ok(None)
            }
            Err(error) => Err(error),
        }
    }

    async fn write(&self, client: &Client, text: &str) -> Result<(), Error> {
        let bodies = Bodies::one(text.as_bytes())?;
        let create = Create { bodies: bodies.clone(), ..Create::default() };
        if let Answer::Found(info) = self.call(client, Op::Create(create)).await? {
            let append = Append { bodies, if_next: Some(info.next), ..Append::default() };
            self.call(client, Op::Append(append)).await?;
        }
        Ok(())
    }

    async fn remove(&self, client: &Client) -> Result<(), Error> {
        match self.call(client, Op::Delete).await {
            Ok(_) | Err(Error::Refused(Refusal::NotFound)) => Ok(()),
            Err(Error::Rejected { status: 403, .. }) => self.write(client, FINISHED).await,
            Err(error) => Err(error),
        }
    }

    async fn call(&self, client: &Client, op: Op) -> Result<Answer, Error> {
        client.batch(vec![Item { name: self.name.clone(), op }]).await.remove(0)
    }
}
