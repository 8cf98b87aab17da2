//! A shard's LSM tree. It is made of *runs*, each immutable, sorted by name, and the sum of one
//! range of batches of the shard's log. A [`checkpoint`] adds a run, [`compaction`] combines runs,
//! the [`Manifest`] lists them, and [`RunReader`] reads them.
//!
//! A run is one or more *tables*, each for a range of keys. A table is a part of an object:
//!
//! ```text
//! record blocks | directory blocks | index
//! ```
//!
//! The index holds a filter and the first key of each directory block. A stream's first row holds
//! its head and its *extents*, which say where its records are: in this table's record blocks, in
//! stream objects, or in packs. Extents, fork references and producers beyond a few are in further rows (see
//! [`RowKey`]). Whatever points to a block also holds its checksum, from SQL downwards.

pub mod checkpoint;
pub mod compaction;
mod disorder;
mod head_page;
mod joined_runs;
mod lost_middle;
mod lost_wal;
mod manifest;
mod reader;
mod scan;
mod stream_object;
mod table;

pub use disorder::RunOrder;
pub use head_page::HeadPage;
pub use lost_middle::write_bridges;
pub use lost_wal::{LostEndRuns, LostWalEnd};
pub use manifest::{Manifest, Run};
pub use reader::{
    CacheSizes, ChangePage, ChangeQuery, HeadRows, HistoryKey, ListPlan, ListQuery, ListScan,
    ReadTurn, RecordReader, RunReader,
};
pub(crate) use scan::{ExtentPage, LostRowEffects, RecordSource, Scan, ScannedStream, load};
pub(crate) use stream_object::StreamObjectWriter;
pub use table::{
    BlockRef, ChangeTimes, DirectoryBlock, EpochStarts, Extent, Index, PackRef, PackUse, Part, Row,
    RowKey, RowValue, RunLabel, StreamRef, Table, TableSizes, TableSource, WrittenTable,
};
pub(crate) use table::{
    Piece, ProducerSums, RecordBlocks, TableWriter, WholeHead, decode_spans,
    upgrade_directory_block,
};
