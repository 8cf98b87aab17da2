//! `freshet export`: the records under a prefix, as files in a directory or a bucket.
//!
//! It reads the change feed, and keeps its position beside the files. So the first export is whole, and
//! each later one adds files with what has been appended, deleted and changed in metadata since.

mod bucket;
mod deletions;
mod gap;
mod lookup;
mod parquet;
mod part;
mod state;
mod withdrawal;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use clap::Args;
use clap::builder::{PathBufValueParser, TypedValueParser};
use freshet_client::{Client, FeedEvent, FeedRequest, Info, StreamChange, StreamId};
use futures::{StreamExt, TryStreamExt};
use serde_json::json;
use tokio::time::timeout;

use self::bucket::{ExportBucket, MANIFEST_KEY, MAX_FILE_BYTES};
use self::deletions::check_suspects;
use self::gap::FeedGap;
use self::lookup::inspect;
use self::part::{DELETIONS_FOLDER, FileFormat, META_FOLDER, PartSeries, highest_number};
use self::state::{ExportProgress, ExportState, FILE_NAME};
use self::withdrawal::{withdraw_from_bucket, withdraw_from_directory};
use super::connection::ConnectionFlags;
use super::failure::CommandFailure;
use super::output::{OutputFormat, count, progress};
use crate::bucket_name::has_bucket_scheme;
use crate::store::open_for_export;
use crate::timing::EXPORT_LISTING_PATIENCE;

/// How many of the feed's events share a look-up of their streams.
const EVENTS_PER_LOOKUP: usize = 256;

#[derive(Args)]
pub struct ExportFlags {
    /// Only the names that begin with this, such as orders/
    #[arg(default_value = "", hide_default_value = true)]
    prefix: String,
    /// A directory, or a bucket such as s3://bucket/prefix. A new one gets every record, and a used one those since the last export to it
    #[arg(long, value_name = "WHERE", value_parser = PathBufValueParser::new().try_map(parse_target))]
    to: ExportTarget,
    #[arg(long = "format", value_name = "FORMAT", value_enum, default_value_t = FileFormat::Parquet)]
    file_format: FileFormat,
    /// Begin another file once one has about this much of records, before compression
    #[arg(long, value_name = "SIZE", default_value = "1GiB")]
    file_size: bytesize::ByteSize,
    #[command(flatten)]
    format: OutputFormat,
    #[command(flatten)]
    connection: ConnectionFlags,
}

#[derive(Clone)]
enum ExportTarget {
    Directory(PathBuf),
    /// That of a bucket.
    Url(String),
}

fn parse_target(path: PathBuf) -> Result<ExportTarget, &'static str> {
    let text = path.to_string_lossy();
    match (has_bucket_scheme(&text), text.contains("://")) {
        (false, false) => Ok(ExportTarget::Directory(path)),
        (true, true) => Ok(ExportTarget::Url(text.into_owned())),
        _ => Err(
            "give a directory, or a bucket as s3://bucket/prefix or the same with gs:// or az://",
        ),
    }
}

pub async fn export(flags: ExportFlags) -> Result<()> {
    let client = flags.connection.open().await?;
    let mut export = Export::open(&flags).await?;
    let listed = have_expiries_logged(&client, &flags.prefix).await;
    let from = export.state.progress.position.clone();
    let request =
        FeedRequest { prefix: flags.prefix, from, records: true, live: Some(false), limit: None };
    let mut events = client.feed_with_meta(request).ready_chunks(EVENTS_PER_LOOKUP);
    let bar = progress("{spinner} {human_pos} records", None);
    let files_before = export.records.files;
    while let Some(events) = events.next().await {
        let with_gaps = export.streams_with_gaps(&client, events.iter().flatten()).await?;
        for event in events {
            match event.map_err(CommandFailure::from)? {
                FeedEvent::Change(mut change) => {
                    if let Some(info) = with_gaps.get(&change.id) {
                        export.fill_gap(&client, &change, info, flags.file_size.0).await?;
                    }
                    export.state.drop_after_withheld(&mut change)?;
                    export.write(change)?;
                }
                FeedEvent::Position { position, up_to_date } => {
                    export.state.progress.position = position.into();
                    if up_to_date || export.is_full(flags.file_size.0)? {
                        export.save(&client).await?;
                    }
                }
                FeedEvent::Meta(change) => {
                    export.meta.write_meta(&change)?;
                    export.state.note_meta(&change.name, change.id)?;
                }
                FeedEvent::DeletionsForgotten => export.state.suspect_all()?,
            }
        }
        bar.set_position(export.records.rows);
    }
    drop(bar);
    if let Err(error) = listed {
        eprintln!(
            "The prefix could not be listed, so a later export may have further expiries: {error}"
        );
    }
    let (records, deletions) = (export.records.rows, export.deletions.rows);
    let files = export.records.files - files_before;
    let mut text = format!("Exported {} to {}", count(records, "record"), count(files, "file"));
    if deletions > 0 {
        text += &format!(", and {}", count(deletions, "deletion"));
    }
    let mut json = json!({"records": records, "files": files, "deletions": deletions});
    if export.withdrawn > 0 {
        text += &format!(", and withdrew {}", count(export.withdrawn, "deletion"));
        json["withdrawn"] = export.withdrawn.into();
    }
    flags.format.print(json, text)
}

/// An expiry is logged only once somebody looks. A listing does, so the feed then has all that were due.
///
/// It fails while any old run is damaged. The feed may need none of those, so the export must not wait for long.
async fn have_expiries_logged(client: &Client, prefix: &str) -> Result<()> {
    let mut streams = client.list_all(prefix);
    while timeout(EXPORT_LISTING_PATIENCE, streams.try_next())
        .await
        .context("a page is overdue")??
        .is_some()
    {}
    Ok(())
}

struct Export {
    state: ExportState,
    records: PartSeries,
    deletions: PartSeries,
    meta: PartSeries,
    /// How many deletions this export has taken out of their files.
    withdrawn: u64,
    path: PathBuf,
    bucket: Option<ExportBucket>,
    _locked_directory: File,
}

impl Export {
    async fn open(flags: &ExportFlags) -> Result<Self> {
        let (path, bucket) = match &flags.to {
            ExportTarget::Directory(path) => (path.clone(), None),
            ExportTarget::Url(url) => {
                let open =
                    async { ExportBucket::open(Arc::new(open_for_export(url).await?)).await };
                let bucket = open.await.context("cannot use --to")?;
                (bucket.directory().to_owned(), Some(bucket))
            }
        };
        let made = fs::DirBuilder::new().recursive(true).mode(0o700).create(&path);
        let directory = made.and_then(|()| File::open(&path));
        let directory = directory.with_context(|| format!("cannot use {}", path.display()))?;
        directory.try_lock().context("wait for the other export to this directory")?;
        let state = ExportState::load(&path, &flags.prefix)?;
        let ExportProgress { prefix, files, deletion_files, meta_files, .. } = &state.progress;
        ensure!(
            *prefix == flags.prefix,
            "use another directory: this one has the prefix {prefix:?}"
        );

        let highest = async |folder: &str| match &bucket {
            Some(bucket) => bucket.highest_number(folder).await,
            None => highest_number(&path.join(folder)),
        };
        ensure!(
            highest("").await? <= *files,
            "the directory has exported files but not their latest {}, so their records would be \
             written twice; put that back, or use another directory",
            if bucket.is_some() { MANIFEST_KEY } else { FILE_NAME }
        );
        let records = PartSeries::open(path.clone(), flags.file_format, *files)?;
        let mut deletions =
            PartSeries::open(path.join(DELETIONS_FOLDER), flags.file_format, *deletion_files)?;
        // A deletion that is written twice does no harm.
        deletions.files = deletions.files.max(highest(DELETIONS_FOLDER).await?);
        let mut meta = PartSeries::open(path.join(META_FOLDER), flags.file_format, *meta_files)?;
        meta.files = meta.files.max(highest(META_FOLDER).await?);
        Ok(Self {
            state,
            records,
            deletions,
            meta,
            withdrawn: 0,
            path,
            bucket,
            _locked_directory: directory,
        })
    }

    /// Looks up the streams whose changes begin beyond their exported records, as a new fork's do.
    async fn streams_with_gaps(
        &self,
        client: &Client,
        events: impl Iterator<Item = &FeedEvent>,
    ) -> Result<BTreeMap<StreamId, Info>> {
        let mut names = Vec::new();
        for event in events {
            if let FeedEvent::Change(change) = event
                && !change.deleted
                && change.first() > self.state.end_of(change.id)?
            {
                names.push(change.name.clone());
            }
        }
        let infos = inspect(client, &names).await.map_err(CommandFailure::from)?;
        Ok(infos.into_iter().flatten().map(|info| (info.id, info)).collect())
    }

    /// Writes the stored records before `change` that the feed has left out.
    async fn fill_gap(
        &mut self,
        client: &Client,
        change: &StreamChange,
        info: &Info,
        file_bytes: u64,
    ) -> Result<()> {
        let (from, is_withheld) =
            (self.state.end_of(change.id)?, self.state.is_withheld(change.id));
        let found = FeedGap::find(client, change, info, from, is_withheld).await;
        let mut gap = found.map_err(CommandFailure::from)?;
        while let Some(records) = gap.read().await.map_err(CommandFailure::from)? {
            self.write(records)?;
            // The saved position is before `change`, so a later export would come here again.
            if self.is_full(file_bytes)? {
                self.save(client).await?;
            }
        }
        if gap.is_filled() {
            self.state.end_withholding(change.id);
        }
        Ok(())
    }

    fn write(&mut self, mut change: StreamChange) -> Result<()> {
        self.state.drop_repeats(&mut change)?;
        if !change.spans.is_empty() {
            self.records.write(&change)?;
        }
        self.state.note_name(&change.name, change.id)?;
        if change.deleted && self.state.note_deletion(&change.name, change.id)? {
            self.deletions.write_deletion(&change.name, change.id)?;
        }
        Ok(())
    }

    fn is_full(&self, record_bytes: u64) -> Result<bool> {
        let disk_bytes = if self.bucket.is_some() { MAX_FILE_BYTES } else { u64::MAX };
        Ok(self.records.is_full(record_bytes, disk_bytes)?
            || self.deletions.is_full(record_bytes, disk_bytes)?
            || self.meta.is_full(record_bytes, disk_bytes)?)
    }

    /// Finishes the open files, which hold all that came before the state's position.
    async fn save(&mut self, client: &Client) -> Result<()> {
        check_suspects(client, &self.state, &mut self.deletions).await?;
        self.deletions.begin_first_deletions()?;
        self.records.finish()?;
        self.deletions.finish()?;
        self.meta.finish()?;
        let progress = &mut self.state.progress;
        (progress.files, progress.deletion_files) = (self.records.files, self.deletions.files);
        progress.meta_files = self.meta.files;
        self.commit().await?;
        if !self.state.has_undeleted()? {
            return Ok(());
        }
        match &self.bucket {
            Some(bucket) => withdraw_from_bucket(bucket, &self.state).await?,
            None => withdraw_from_directory(&self.path, &self.state)?,
        }
        self.withdrawn += self.state.clear_undeleted()?;
        self.commit().await
    }

    async fn commit(&mut self) -> Result<()> {
        self.state.save()?;
        self.records.publish()?;
        self.deletions.publish()?;
        self.meta.publish()?;
        match &mut self.bucket {
            Some(bucket) => bucket.save().await,
            None => Ok(()),
        }
    }
}
