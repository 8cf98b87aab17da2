//! The numbered files of an export. Each gets its name only once it is complete.
//!
//! The saved state is the commit point. A file is synced under a hidden name, then counted in the state,
//! and only then renamed. So a file that has its name is never written again, unless a deletion in it is undone.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::ValueEnum;
use freshet_client::{MetaChange, StreamChange, StreamId, StreamName};
use serde_json::json;

use super::parquet::{ParquetRows, ParquetWriter};
use crate::cli::records::write_records;

/// Deletions have other columns than records, and readers of the records skip a name with an underscore.
pub const DELETIONS_FOLDER: &str = "_deletions";
pub const META_FOLDER: &str = "_meta";
/// What a deletion or a change of metadata counts towards the size of its file, besides its texts.
const NOTE_BYTES: u64 = 32;

#[derive(Clone, Copy, ValueEnum)]
pub enum FileFormat {
    Parquet,
    /// JSON lines
    Jsonl,
}

/// The files of one directory, which hold records, deletions or metadata.
pub struct PartSeries {
    directory: PathBuf,
    format: FileFormat,
    /// The number of the last finished file.
    pub files: u64,
    /// The rows that this export has written.
    pub rows: u64,
    open: Option<PartFile>,
}

struct PartFile {
    writer: PartWriter,
    file: File,
    /// The size of the records so far.
    bytes: u64,
}

enum PartWriter {
    Parquet(Box<ParquetWriter>),
    Jsonl(BufWriter<File>),
}

impl PartSeries {
    /// Finishes the work of an earlier export whose state has `counted` files.
    pub fn open(directory: PathBuf, format: FileFormat, counted: u64) -> Result<Self> {
        let made = fs::create_dir_all(&directory);
        made.with_context(|| format!("cannot use {}", directory.display()))?;
        let mut series = Self { directory, format, files: counted, rows: 0, open: None };
        series.publish()?;
        Ok(series)
    }

    pub fn write(&mut self, change: &StreamChange) -> Result<()> {
        self.rows += change.next - change.first();
        let part = self.part(ParquetRows::Records)?;
        part.bytes += change.bodies().map(|body| body.len() as u64).sum::<u64>();
        match &mut part.writer {
            PartWriter::Parquet(writer) => writer.write(change),
            PartWriter::Jsonl(out) => Ok(write_records(change, out)?),
        }
    }

    pub fn write_deletion(&mut self, name: &StreamName, id: StreamId) -> Result<()> {
        self.rows += 1;
        let part = self.part(ParquetRows::Deletions)?;
        part.bytes += NOTE_BYTES + name.as_str().len() as u64;
        match &mut part.writer {
            PartWriter::Parquet(writer) => writer.write_stream(name, id),
            PartWriter::Jsonl(out) => {
                Ok(writeln!(out, "{}", json!({"stream": name, "id": id.to_string()}))?)
            }
        }
    }

    /// Each row has a higher version than all before it, in this export or an earlier one.
    pub fn write_meta(&mut self, change: &MetaChange) -> Result<()> {
        self.rows += 1;
        let version = (self.files << 32) + self.rows;
        let part = self.part(ParquetRows::Meta)?;
        let MetaChange { name, id, meta } = change;
        part.bytes += NOTE_BYTES + (name.as_str().len() + meta.as_str().len()) as u64;
        match &mut part.writer {
            PartWriter::Parquet(writer) => writer.write_meta(change, version),
            // The metadata is written as its text, in which no number is rounded.
            PartWriter::Jsonl(out) => Ok(writeln!(
                out,
                r#"{{"stream":{},"id":"{id}","version":{version},"meta":{}}}"#,
                json!(name),
                meta.as_str()
            )?),
        }
    }

    /// Begins a file of deletions if there is none at all, since a query of no files fails.
    pub fn begin_first_deletions(&mut self) -> Result<()> {
        if self.files == 0 {
            self.part(ParquetRows::Deletions)?;
        }
        Ok(())
    }

    /// Whether the open file has so many bytes of records, or so many on the disk.
    pub fn is_full(&self, record_bytes: u64, disk_bytes: u64) -> Result<bool> {
        let Some(part) = &self.open else { return Ok(false) };
        Ok(part.bytes >= record_bytes || part.file.metadata()?.len() >= disk_bytes)
    }

    /// Completes and counts the open file, if there is one. It stays hidden until [`Self::publish`].
    pub fn finish(&mut self) -> Result<()> {
        let Some(part) = self.open.take() else { return Ok(()) };
        match part.writer {
            PartWriter::Parquet(writer) => writer.finish()?,
            PartWriter::Jsonl(mut out) => out.flush()?,
        }
        part.file.sync_all()?;
        self.files += 1;
        Ok(File::open(&self.directory)?.sync_all()?)
    }

    /// Names the hidden files that have been counted, and deletes the others.
    pub fn publish(&mut self) -> Result<()> {
        let counted = self.files;
        for entry in fs::read_dir(&self.directory)? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            let Some(published) = name.strip_prefix('_').and_then(|it| it.strip_suffix(".tmp"))
            else {
                continue;
            };
            match part_number(published) {
                Some(number) if number <= counted => {
                    fs::rename(entry.path(), self.directory.join(published))?
                }
                Some(_) => fs::remove_file(entry.path())?,
                None => {}
            }
        }
        Ok(File::open(&self.directory)?.sync_all()?)
    }

    fn part(&mut self, rows: ParquetRows) -> Result<&mut PartFile> {
        let part = self.open.take().map_or_else(|| self.create(rows), Ok)?;
        Ok(self.open.insert(part))
    }

    fn create(&self, rows: ParquetRows) -> Result<PartFile> {
        let extension = match self.format {
            FileFormat::Parquet => "parquet",
            FileFormat::Jsonl => "jsonl",
        };
        let name = format!("_part-{:06}.{extension}.tmp", self.files + 1);
        let file = File::create(self.directory.join(name))?;
        let out = file.try_clone()?;
        let writer = match self.format {
            FileFormat::Parquet => PartWriter::Parquet(ParquetWriter::new(out, rows)?.into()),
            FileFormat::Jsonl => PartWriter::Jsonl(BufWriter::with_capacity(256 << 10, out)),
        };
        Ok(PartFile { writer, file, bytes: 0 })
    }
}

/// The highest number of a finished file in `directory`.
pub fn highest_number(directory: &Path) -> Result<u64> {
    fs::read_dir(directory)?.try_fold(0, |highest, entry| {
        Ok(part_number(&entry?.file_name().to_string_lossy()).unwrap_or(0).max(highest))
    })
}

/// The number in the name of a finished file.
pub fn part_number(name: &str) -> Option<u64> {
    name.strip_prefix("part-")?.split_once('.')?.0.parse().ok()
}
