//! The protocol of liveness probes: the prober sends one byte, and the peer answers with one that
//! says whether its request threads are running late.
//!
//! Both are padded to fill the largest packet, like the hellos of IS-IS. So a path that drops large packets
//! fails its probes, as it fails its links.

use std::io;

use freshet_host::Connection;
use freshet_membership::context::NodeContext;
use freshet_membership::timing::relay::PROBE_IDLE_TIMEOUT;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// The size of a probe and of its answer, which is that of a jumbo frame.
const PADDED_BYTES: usize = 9000;

/// Makes one round trip, and returns whether the peer is busy.
pub async fn ask_if_busy(connection: &mut Connection) -> io::Result<bool> {
    send(connection, 0).await?;
    Ok(receive(connection).await? != 0)
}

/// Answers a peer's probes until the connection fails. A node that has hung stops answering, because
/// it is of no more use than a dead one.
pub async fn answer(context: &NodeContext, mut connection: Connection) -> io::Result<()> {
    loop {
        let asked = context.host.timeout(PROBE_IDLE_TIMEOUT, receive(&mut connection)).await;
        asked.ok_or(io::ErrorKind::TimedOut)??;
        if context.pause_detector.is_hung() {
            return Err(io::Error::other("this node has hung"));
        }
        send(&mut connection, context.pause_detector.is_busy().into()).await?;
    }
}

async fn send(connection: &mut Connection, byte: u8) -> io::Result<()> {
    connection.write_all(&vec![byte; PADDED_BYTES]).await?;
    connection.flush().await
}

async fn receive(connection: &mut Connection) -> io::Result<u8> {
    let mut message = vec![0; PADDED_BYTES];
    connection.read_exact(&mut message).await?;
    Ok(message[0])
}
