//! Writes records, deletions or metadata as Parquet, a row group at a time.

use std::fs::File;

use anyhow::{Context, Result};
use freshet_client::{MetaChange, StreamChange, StreamId, StreamName};
use parquet::basic::{Compression, ZstdLevel};
use parquet::data_type::{ByteArray, ByteArrayType, DataType, Int64Type};
use parquet::file::properties::WriterProperties;
use parquet::file::writer::{SerializedFileWriter, SerializedRowGroupWriter};
use parquet::schema::parser::parse_message_type;

use crate::cli::records::records;

/// A record is in `text` if it is UTF-8, as JSON always is, and otherwise in `bytes`. Its `headers` are a
/// JSON object.
const RECORD_SCHEMA: &str = "message record {
    required binary stream (STRING);
    required binary id (STRING);
    required int64 seq;
    required int64 timestamp (TIMESTAMP(MILLIS, true));
    optional binary text (STRING);
    optional binary bytes;
    required binary headers (STRING);
}";
const DELETION_SCHEMA: &str = "message deletion {
    required binary stream (STRING);
    required binary id (STRING);
}";
const META_SCHEMA: &str = "message meta {
    required binary stream (STRING);
    required binary id (STRING);
    required int64 version;
    required binary meta (STRING);
}";
/// The memory of the rows that are gathered for one row group.
const ROW_GROUP_BYTES: usize = 64 << 20;
/// The memory of a row without its record.
const ROW_BYTES: usize = 160;

/// What a file holds.
#[derive(Clone, Copy, PartialEq)]
pub enum ParquetRows {
    Records,
    Deletions,
    Meta,
}

pub struct ParquetWriter {
    holds: ParquetRows,
    file: SerializedFileWriter<File>,
    rows: RowGroup,
}

#[derive(Default)]
struct RowGroup {
    streams: Vec<ByteArray>,
    ids: Vec<ByteArray>,
    numbers: Vec<i64>,
    timestamps: Vec<i64>,
    is_text: Vec<bool>,
    texts: Vec<ByteArray>,
    binaries: Vec<ByteArray>,
    headers: Vec<ByteArray>,
    bytes: usize,
}

impl ParquetWriter {
    pub fn new(file: File, holds: ParquetRows) -> Result<Self> {
        let schema = match holds {
            ParquetRows::Records => RECORD_SCHEMA,
            ParquetRows::Deletions => DELETION_SCHEMA,
            ParquetRows::Meta => META_SCHEMA,
        };
        let properties =
            WriterProperties::builder().set_compression(Compression::ZSTD(ZstdLevel::default()));
        let file = SerializedFileWriter::new(
            file,
            parse_message_type(schema)?.into(),
            properties.build().into(),
        )?;
        Ok(Self { holds, file, rows: RowGroup::default() })
    }

    pub fn write(&mut self, change: &StreamChange) -> Result<()> {
        let rows = self.rows_with_room()?;
        let stream = ByteArray::from(change.name.as_str());
        let id = ByteArray::from(change.id.to_string().into_bytes());
        rows.bytes += stream.len();
        for record in records(&change.spans) {
            let is_text = str::from_utf8(record.body).is_ok();
            rows.streams.push(stream.clone());
            rows.ids.push(id.clone());
            rows.numbers.push(record.number as i64);
            rows.timestamps.push(record.timestamp.0 as i64);
            rows.is_text.push(is_text);
            let column = if is_text { &mut rows.texts } else { &mut rows.binaries };
            column.push(record.body.into());
            let headers = serde_json::to_vec(&record.headers)?;
            rows.bytes += ROW_BYTES + record.body.len() + headers.capacity();
            rows.headers.push(headers.into());
        }
        Ok(())
    }

    pub fn write_meta(&mut self, change: &MetaChange, version: u64) -> Result<()> {
        self.write_stream(&change.name, change.id)?;
        self.rows.numbers.push(version as i64);
        self.rows.texts.push(change.meta.as_str().into());
        self.rows.bytes += change.meta.as_str().len();
        Ok(())
    }

    /// Begins a row, which is all of a deletion's.
    pub fn write_stream(&mut self, name: &StreamName, id: StreamId) -> Result<()> {
        let rows = self.rows_with_room()?;
        rows.streams.push(name.as_str().into());
        rows.ids.push(id.to_string().into_bytes().into());
        rows.bytes += ROW_BYTES + name.as_str().len();
        Ok(())
    }

    pub fn finish(mut self) -> Result<()> {
        self.write_row_group()?;
        self.file.close()?;
        Ok(())
    }

    fn rows_with_room(&mut self) -> Result<&mut RowGroup> {
        if self.rows.bytes >= ROW_GROUP_BYTES {
            self.write_row_group()?;
        }
        Ok(&mut self.rows)
    }

    fn write_row_group(&mut self) -> Result<()> {
        let rows = std::mem::take(&mut self.rows);
        // Parquet's definition levels: 1 for each row in which the column has a value.
        let levels =
            |is_text| Vec::from_iter(rows.is_text.iter().map(|&it| i16::from(it == is_text)));
        let mut group = self.file.next_row_group()?;
        write_column::<ByteArrayType>(&mut group, &rows.streams, None)?;
        write_column::<ByteArrayType>(&mut group, &rows.ids, None)?;
        if self.holds == ParquetRows::Meta {
            write_column::<Int64Type>(&mut group, &rows.numbers, None)?;
            write_column::<ByteArrayType>(&mut group, &rows.texts, None)?;
        } else if self.holds == ParquetRows::Records {
            write_column::<Int64Type>(&mut group, &rows.numbers, None)?;
            write_column::<Int64Type>(&mut group, &rows.timestamps, None)?;
            write_column::<ByteArrayType>(&mut group, &rows.texts, Some(&levels(true)))?;
            write_column::<ByteArrayType>(&mut group, &rows.binaries, Some(&levels(false)))?;
            write_column::<ByteArrayType>(&mut group, &rows.headers, None)?;
        }
        group.close()?;
        Ok(())
    }
}

fn write_column<T: DataType>(
    group: &mut SerializedRowGroupWriter<File>,
    values: &[T::T],
    levels: Option<&[i16]>,
) -> Result<()> {
    let mut column = group.next_column()?.context("the schema has too few columns")?;
    column.typed::<T>().write_batch(values, levels, None)?;
    Ok(column.close()?)
}
