//! One file of an export. It gets its name only once it is complete.

use std::fs::{self, File};
use std::io::BufWriter;
use std::path::{Path, PathBuf};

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
    path: PathBuf,
    writer: PartWriter,
    /// The size of the records so far.
    pub bytes: u64,
}

enum PartWriter {
    Parquet(Box<ParquetWriter>),
    Jsonl(BufWriter<File>),
}

impl PartFile {
    pub fn create(directory: &Path, format: FileFormat) -> Result<Self> {
        let path = directory.join("_part.tmp");
        let file = File::create(&path)?;
        let writer = match format {
            FileFormat::Parquet => PartWriter::Parquet(ParquetWriter::new(file)?.into()),
            FileFormat::Jsonl => PartWriter::Jsonl(BufWriter::with_capacity(256 << 10, file)),
        };
        Ok(Self { path, writer, bytes: 0 })
    }

    pub fn write(&mut self, change: &StreamChange) -> Result<()> {
        self.bytes += change.bodies().map(|body| body.len() as u64).sum::<u64>();
        match &mut self.writer {
            PartWriter::Parquet(writer) => writer.write(change),
            PartWriter::Jsonl(out) => Ok(write_records(change, out)?),
        }
    }

    pub fn finish(self, number: u64) -> Result<()> {
        let (file, extension) = match self.writer {
            PartWriter::Parquet(writer) => (writer.finish()?, "parquet"),
            PartWriter::Jsonl(out) => (out.into_inner()?, "jsonl"),
        };
        file.sync_all()?;
        let name = format!("part-{number:06}.{extension}");
        Ok(fs::rename(&self.path, self.path.with_file_name(name))?)
    }
}
