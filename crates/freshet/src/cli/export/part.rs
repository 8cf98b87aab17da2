//! One file of an export. It gets its name only once it is complete.
//!
//! The saved state is the commit point. A file is synced under a hidden name, then counted in the state,
//! and only then renamed. So a file that has its name is never written again.

use std::fs::{self, File};
use std::io::BufWriter;
use std::path::Path;

use anyhow::Result;
use clap::ValueEnum;
use freshet_client::StreamChange;

use super::parquet::ParquetWriter;
use crate::cli::records::write_records;

#[derive(Clone, Copy, ValueEnum)]
pub enum FileFormat {
    Parquet,
    /// JSON lines
    Jsonl,
}

pub struct PartFile {
    writer: PartWriter,
    /// The size of the records so far.
    pub bytes: u64,
}

enum PartWriter {
    Parquet(Box<ParquetWriter>),
    Jsonl(BufWriter<File>),
}

impl PartFile {
    pub fn create(directory: &Path, number: u64, format: FileFormat) -> Result<Self> {
        let extension = match format {
            FileFormat::Parquet => "parquet",
            FileFormat::Jsonl => "jsonl",
        };
        let file = File::create(directory.join(format!("_part-{number:06}.{extension}.tmp")))?;
        let writer = match format {
            FileFormat::Parquet => PartWriter::Parquet(ParquetWriter::new(file)?.into()),
            FileFormat::Jsonl => PartWriter::Jsonl(BufWriter::with_capacity(256 << 10, file)),
        };
        Ok(Self { writer, bytes: 0 })
    }

    pub fn write(&mut self, change: &StreamChange) -> Result<()> {
        self.bytes += change.bodies().map(|body| body.len() as u64).sum::<u64>();
        match &mut self.writer {
            PartWriter::Parquet(writer) => writer.write(change),
            PartWriter::Jsonl(out) => Ok(write_records(change, out)?),
        }
    }

    pub fn finish(self) -> Result<()> {
        let file = match self.writer {
            PartWriter::Parquet(writer) => writer.finish()?,
            PartWriter::Jsonl(out) => out.into_inner()?,
        };
        Ok(file.sync_all()?)
    }
}

/// Names the hidden files that are among the first `counted`, and deletes the others. Returns the highest
/// number in use, which is above `counted` if the directory has files that its state does not know.
pub fn publish_parts(directory: &Path, counted: u64) -> Result<u64> {
    let number_in = |name: &str| name.strip_prefix("part-")?.split_once('.')?.0.parse::<u64>().ok();
    let mut highest = counted;
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        highest = highest.max(number_in(&name).unwrap_or(0));
        let Some(published) = name.strip_prefix('_').and_then(|it| it.strip_suffix(".tmp")) else {
            continue;
        };
        match number_in(published) {
            Some(number) if number <= counted => {
                fs::rename(entry.path(), directory.join(published))?
            }
            Some(_) => fs::remove_file(entry.path())?,
            None => {}
        }
    }
    File::open(directory)?.sync_all()?;
    Ok(highest)
}
