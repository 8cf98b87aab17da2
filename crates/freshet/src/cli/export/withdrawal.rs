//! Takes the streams that have been brought back out of the files of deletions, which would hide their records for ever.
//!
//! The state lists those streams before any file changes, and until all have. So an export that is cut short leaves the
//! rest to the next.

use std::fs;
use std::io::{Read, Seek, Write};
use std::path::Path;

use anyhow::{Context, Result};
use bytes::Bytes;
use freshet_client::{StreamId, StreamName};
use parquet::file::reader::SerializedFileReader;
use parquet::record::RowAccessor;
use parquet::record::reader::RowIter;
use serde::Deserialize;

use super::bucket::ExportBucket;
use super::parquet::{ParquetRows, ParquetWriter};
use super::part::{DELETIONS_FOLDER, part_number};
use super::state::ExportState;

#[derive(Deserialize)]
struct DeletionLine {
    id: String,
}

pub fn withdraw_from_directory(directory: &Path, state: &ExportState) -> Result<()> {
    let folder = directory.join(DELETIONS_FOLDER);
    for entry in Vec::from_iter(fs::read_dir(&folder)?) {
        let name = entry?.file_name().to_string_lossy().into_owned();
        if part_number(&name).is_some()
            && let Some(body) =
                without_undeleted(&name, fs::read(folder.join(&name))?.into(), state)?
        {
            // Readers skip this name, and the next export replaces what a crash leaves of it.
            let hidden = folder.join("_withdrawal.tmp");
            let mut file = fs::File::create(&hidden)?;
            file.write_all(&body).and_then(|()| file.sync_all())?;
            fs::rename(hidden, folder.join(name))?;
        }
    }
    Ok(fs::File::open(folder)?.sync_all()?)
}

/// Later files than the state's are another export's, which may have seen a later deletion.
pub async fn withdraw_from_bucket(bucket: &ExportBucket, state: &ExportState) -> Result<()> {
    for (number, key) in bucket.parts_in(DELETIONS_FOLDER).await? {
        if number <= state.progress.deletion_files {
            bucket.rewrite(&key, |body| without_undeleted(&key, body, state)).await?;
        }
    }
    Ok(())
}

/// The file without the rows of the streams that are back, if it has any.
fn without_undeleted(name: &str, body: Bytes, state: &ExportState) -> Result<Option<Vec<u8>>> {
    let mut has_changed = false;
    let stays = |id: &str| {
        let id = StreamId::parse(id).context("it has a row without an ID")?;
        let is_back = state.is_undeleted(id)?;
        has_changed |= is_back;
        Ok((!is_back).then_some(id))
    };
    let rest = if name.ends_with(".parquet") {
        filter_parquet(body, stays)
    } else {
        filter_lines(&body, stays)
    };
    let rest = rest.with_context(|| format!("cannot take rows out of the deletions in {name}"))?;
    Ok(has_changed.then_some(rest))
}

fn filter_lines(
    body: &[u8],
    mut stays: impl FnMut(&str) -> Result<Option<StreamId>>,
) -> Result<Vec<u8>> {
    let mut rest = Vec::new();
    for line in body.split_inclusive(|&byte| byte == b'\n') {
        if stays(&serde_json::from_slice::<DeletionLine>(line)?.id)?.is_some() {
            rest.extend_from_slice(line);
        }
    }
    Ok(rest)
}

fn filter_parquet(
    body: Bytes,
    mut stays: impl FnMut(&str) -> Result<Option<StreamId>>,
) -> Result<Vec<u8>> {
    let mut file = tempfile::tempfile()?;
    let mut writer = ParquetWriter::new(file.try_clone()?, ParquetRows::Deletions)?;
    for row in RowIter::from_file_into(Box::new(SerializedFileReader::new(body)?)) {
        let row = row?;
        if let Some(id) = stays(row.get_string(1)?)? {
            writer.write_stream(&StreamName::new(row.get_string(0)?)?, id)?;
        }
    }
    writer.finish()?;
    let mut rest = Vec::new();
    file.rewind().and_then(|()| file.read_to_end(&mut rest))?;
    Ok(rest)
}
