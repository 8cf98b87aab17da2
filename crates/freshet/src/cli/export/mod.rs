//! `freshet export`: the records under a prefix, as files in a directory.
//!
//! It reads the change feed, and keeps its position in the directory. So the first export is whole, and
//! each later one adds files with what has been appended since.

mod parquet;
mod part;
mod state;

use std::fs::{self, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use clap::builder::{PathBufValueParser, TypedValueParser};
use freshet_client::{FeedEvent, FeedRequest};
use futures::TryStreamExt;
use serde_json::json;

use self::part::{FileFormat, PartFile, publish_parts};
use self::state::ExportState;
use super::connection::ConnectionFlags;
use super::failure::CommandFailure;
use super::output::{OutputFormat, count, progress};

#[derive(Args)]
pub struct ExportFlags {
    /// Only the names that begin with this, such as orders/
    #[arg(default_value = "", hide_default_value = true)]
    prefix: String,
    /// The directory. A new one gets every record, and a used one those since the last export to it
    #[arg(long, value_name = "DIRECTORY", value_parser = PathBufValueParser::new().try_map(local_directory))]
    to: PathBuf,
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

fn local_directory(path: PathBuf) -> Result<PathBuf, &'static str> {
    let text = path.to_string_lossy();
    match text.contains("://") || crate::store::has_bucket_scheme(&text) {
        true => Err("give a directory on this machine, not a URL, and copy its files from there"),
        false => Ok(path),
    }
}

pub async fn export(flags: ExportFlags) -> Result<()> {
    let client = flags.connection.open().await?;
    let made = fs::DirBuilder::new().recursive(true).mode(0o700).create(&flags.to);
    let directory = made.and_then(|()| File::open(&flags.to));
    let directory = directory.with_context(|| format!("cannot use {}", flags.to.display()))?;
    directory.try_lock().context("wait for the other export to this directory")?;
    let mut state = ExportState::load(&flags.to, &flags.prefix)?;
    ensure!(
        state.progress.prefix == flags.prefix,
        "use another directory: this one has the prefix {:?}",
        state.progress.prefix
    );

    let files = publish_parts(&flags.to, state.progress.files)?;
    ensure!(
        state.progress.files > 0 || files == 0,
        "the directory has exported files but not their _export.db, so their records would be \
         written twice; put that back, or use another directory"
    );
    state.progress.files = files;

    let from = state.progress.position.clone();
    let request =
        FeedRequest { prefix: flags.prefix, from, records: true, live: Some(false), limit: None };
    let mut events = client.feed_with_warnings(request);
    let bar = progress("{spinner} {human_pos} records", None);
    let files_before = state.progress.files;
    let mut open_part = None::<PartFile>;
    while let Some(event) = events.try_next().await.map_err(CommandFailure::from)? {
        match event {
            FeedEvent::Change(mut change) => {
                state.drop_repeats(&mut change)?;
                if change.spans.is_empty() {
                    continue;
                }
                let part = match &mut open_part {
                    Some(part) => part,
                    None => open_part.insert(PartFile::create(
                        &flags.to,
                        state.progress.files + 1,
                        flags.file_format,
                    )?),
                };
                part.write(&change)?;
                bar.inc(change.next - change.first());
            }
            FeedEvent::Position { position, up_to_date } => {
                let is_full = open_part.as_ref().is_some_and(|it| it.bytes >= flags.file_size.0);
                if !is_full && !up_to_date {
                    continue;
                }
                if let Some(part) = open_part.take() {
                    state.progress.files += 1;
                    part.finish()?;
                    directory.sync_all()?;
                }
                state.progress.position = position.into();
                state.save()?;
                publish_parts(&flags.to, state.progress.files)?;
            }
            FeedEvent::DeletionsForgotten => {}
        }
    }
    let records = bar.position();
    drop(bar);
    let files = state.progress.files - files_before;
    let text = format!("Exported {} to {}", count(records, "record"), count(files, "file"));
    flags.format.print(json!({"records": records, "files": files}), text)
}
