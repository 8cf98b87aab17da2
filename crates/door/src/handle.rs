//! What can be done with a request from outside its door's turn.

use std::sync::Arc;

use freshet_admission::{Admission, ClientPool, MemoryPermit};
use freshet_host::ThreadPool;
use futures::future::{AbortHandle, Abortable};
use tokio::sync::oneshot;
use tokio_util::sync::WaitForCancellationFuture;

use crate::mailbox::Order;
use crate::memory::{ConnectionStatus, Eviction};
use crate::{Body, BodyError, EvictableMemory, RequestId};

/// A request, for its handler and for other tasks. It is cheap to clone, and may outlast the request.
#[derive(Clone)]
pub struct RequestHandle {
    pub(crate) connection: Arc<ConnectionStatus>,
    pub(crate) request: RequestId,
}

impl RequestHandle {
    pub fn admission(&self) -> &Admission {
        &self.connection.mailbox.admission
    }

    /// Resolves when the node is shutting down, and readers should stop waiting.
    pub fn shutdown(&self) -> WaitForCancellationFuture<'_> {
        self.connection.mailbox.shutdown.cancelled()
    }

    /// Receives the body, for an ordinary handler. It does what [`Door::receive_body`](crate::Door::receive_body) does.
    pub async fn receive_body(&self, limit_bytes: usize) -> Result<Body<'static>, BodyError> {
        let (sender, body) = oneshot::channel();
        self.connection.mailbox.post(Order::Receive { request: self.request, limit_bytes, sender });
        match body.await {
            Ok(body) => body,
            // The request is over, and its handler is being dropped.
            Err(_) => std::future::pending().await,
        }
    }

    /// Ends the request at once. HTTP/1.1 can do that only by closing the connection.
    pub fn reset(&self) {
        self.connection.mailbox.post(Order::Reset(self.request));
    }

    /// Allows `pool` to reclaim `memory`, which must be from it, by ending the request.
    pub fn hold(&self, pool: &ClientPool, memory: MemoryPermit) -> Arc<EvictableMemory> {
        EvictableMemory::new(pool, memory, self.clone(), Eviction::Reset)
    }

    /// Runs `wait`, and counts `memory`, which must be from the pool for uploads, as a stalled upload meanwhile.
    /// Returns `None` if the pool evicts it.
    pub async fn wait_as_upload<T>(
        &self,
        memory: MemoryPermit,
        wait: impl Future<Output = T>,
    ) -> Option<T> {
        let (evict, evicted) = AbortHandle::new_pair();
        let Admission { uploads, host, .. } = self.admission();
        let memory = EvictableMemory::new(uploads, memory, self.clone(), Eviction::Abort(evict));
        memory.begin_transfer(host.now());
        Abortable::new(wait, evicted).await.ok()
    }

    /// Runs `keeping` until it ends, or the client has closed the connection. The connection is not idle meanwhile.
    ///
    /// Only a closed connection shows that the client has read all. So the connection takes no further requests. When
    /// it has answered the open ones, it closes its own side, and waits for the client's.
    pub fn keep_until_closed(&self, keeping: impl Future<Output = ()> + Send + 'static) {
        let keeper = self.connection.count_keeper();
        let task = self.admission().host.spawn(ThreadPool::Requests, async move {
            keeping.await;
            drop(keeper);
        });
        let order = Order::KeepUntilClosed(self.connection.id(), task.into());
        self.connection.mailbox.post(order);
    }
}
