//! Runs: immutable, sorted by name, each the sum of one stretch of a shard's log.
//!
//! A run is one or more *tables*, each for a range of keys. A table is a part of an object:
//!
//! ```text
//! record blocks | directory blocks | index
//! ```
//!
//! The index holds a filter and the first key of each directory block. A stream's first row holds
//! its head and its *extents*, which say where its records are: in this table's record blocks, or in
//! stream objects. Extents, anchors and producers beyond a few are in further rows (see [`RowKey`]).
//! Whatever points to a block also holds its checksum, from SQL downwards.

mod block;
pub mod checkpoint;
pub mod compaction;
mod directory;
mod filter;
mod index;
mod key;
mod list_scan;
mod lost;
mod manifest;
mod reader;
mod records;
mod reel;
mod replay;
mod scan;
mod source;
mod table;
mod writer;

pub use block::BlockRef;
pub use directory::{Extent, Row};
pub use index::Index;
pub use key::{Part, RowKey, StreamRef};
pub use list_scan::{ListQuery, ListScan};
pub(crate) use lost::Doubt;
pub use manifest::{Manifest, Run};
pub use reader::{CacheSizes, RunReader};
pub(crate) use records::{Piece, RecordBlocks, decode_spans};
pub use replay::RecordReader;
pub(crate) use scan::{Scan, Stream};
use source::Block;
pub(crate) use source::{Source, load};
pub use table::Table;
pub(crate) use writer::TableWriter;
pub use writer::{TableSizes, WrittenTable};
