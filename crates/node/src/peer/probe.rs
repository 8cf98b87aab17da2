//! The protocol of liveness probes.

use std::io;
use std::time::Duration;

use freshet_host::Connection;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::context::NodeContext;

/// How long the answering end keeps a probe's connection that has fallen silent.
const SILENCE_LIMIT: Duration = Duration::from_secs(10);

/// Answers a peer's probes. A node that has hung does not, since it is no better than dead.
pub(crate) async fn answer(context: &NodeContext, mut connection: Connection) -> io::Result<()> {
    loop {
        let asked = context.host.timeout(SILENCE_LIMIT, connection.read_u8()).await;
        asked.ok_or(io::ErrorKind::TimedOut)??;
        if context.pause_detector.is_hung() {
            return Err(io::Error::other("this node has hung"));
        }
        send(&mut connection, context.pause_detector.is_busy().into()).await?;
    }
}

pub(crate) async fn send(connection: &mut Connection, byte: u8) -> io::Result<()> {
    connection.write_u8(byte).await?;
    connection.flush().await
}
