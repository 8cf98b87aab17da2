//! The protocol by which a joining node asks a running one whether its bucket has a progress marker:
//! the key's length in two bytes and the key, and in answer one byte.

use std::io;

use freshet_host::Connection;
use freshet_membership::context::NodeContext;
use freshet_storage::markers::ProgressMarker;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// Whether the peer finds `marker` in its bucket.
pub async fn ask(mut connection: Connection, marker: ProgressMarker) -> io::Result<bool> {
    let key = marker.to_string();
    connection.write_u16(key.len().try_into().map_err(io::Error::other)?).await?;
    connection.write_all(key.as_bytes()).await?;
    connection.flush().await?;
    Ok(connection.read_u8().await? != 0)
}

/// Answers one question. A node whose own bucket has been swapped stops instead.
pub async fn answer(context: &NodeContext, mut connection: Connection) -> io::Result<()> {
    let mut key = vec![0; connection.read_u16().await?.into()];
    connection.read_exact(&mut key).await?;
    let marker = str::from_utf8(&key).ok().and_then(ProgressMarker::parse);
    let is_found = marker.ok_or(io::ErrorKind::InvalidData)?.is_in(&context.bucket).await;
    if !is_found {
        context.bucket_check.check().await;
    }
    connection.write_u8(is_found.into()).await?;
    connection.flush().await
}
