//! The protocol of liveness probes: the prober sends one byte, and the peer answers with one that
//! says whether its request threads are running late.

use std::io;

use freshet_host::Connection;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::context::NodeContext;
use crate::timing::relay::PROBE_IDLE_TIMEOUT;

/// Makes one round trip, and returns whether the peer is busy.
pub(crate) async fn ask_if_busy(connection: &mut Connection) -> io::Result<bool> {
    send(connection, 0).await?;
    Ok(connection.read_u8().await? != 0)
}

/// Answers a peer's probes until the connection fails. A node that has hung stops answering, because
/// it is of no more use than a dead one.
pub(crate) async fn answer(context: &NodeContext, mut connection: Connection) -> io::Result<()> {
    loop {
        let asked = context.host.timeout(PROBE_IDLE_TIMEOUT, connection.read_u8()).await;
        asked.ok_or(io::ErrorKind::TimedOut)??;
        if context.pause_detector.is_hung() {
            return Err(io::Error::other("this node has hung"));
        }
        send(&mut connection, context.pause_detector.is_busy().into()).await?;
    }
}

async fn send(connection: &mut Connection, byte: u8) -> io::Result<()> {
    connection.write_u8(byte).await?;
    connection.flush().await
}
