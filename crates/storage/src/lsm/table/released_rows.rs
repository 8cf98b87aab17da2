//! The directory blocks of tables up to version 9, whose rows are plain postcard. Such a block is converted
//! as it is opened, so that nothing else knows of it.

use bytes::Bytes;
use freshet_core::codec::{self, DecodeError};
use freshet_core::{StreamId, Timestamp};

use super::directory::{DirectoryBlockWriter, FIRST_BYTE, NewRow};
use super::row_state::RowState;
use super::{Extent, Part, RowKey};

/// A decompressed directory block of any version, as a [`DirectoryBlock`](super::DirectoryBlock).
pub(crate) fn upgrade_directory_block(block: Bytes) -> Result<Bytes, DecodeError> {
    if block.first() == Some(&FIRST_BYTE) {
        return Ok(block);
    }
    let time = Timestamp::default();
    let (mut writer, mut rest, mut parts) =
        (DirectoryBlockWriter::new(time), &block[..], Vec::new());
    while !rest.is_empty() {
        let (key, stream, state, extents): (&str, StreamId, &[u8], &[u8]) = codec::take(&mut rest)?;
        parts.clear();
        match RowKey::parse(key)?.part {
            Part::Head | Part::Forks(_) => {
                RowState::put_head(&codec::decode(state)?, time, &mut parts)
            }
            Part::Producer(_) => RowState::put_producer(&codec::decode(state)?, &[], &mut parts),
            Part::Extents { .. } | Part::LaterExtents { .. } | Part::KeptExtents { .. } => {}
        }
        let (state, extents): (_, Vec<Extent>) =
            (RowState::split(&parts)?, codec::decode(extents)?);
        writer.add(NewRow { key, stream, state, extents: &extents, ..NewRow::default() });
    }
    Ok(writer.finish(Bytes::copy_from_slice))
}
