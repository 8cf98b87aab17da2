//! A partition of the rig's network, which also silences the connections that are open.

use std::collections::BTreeSet;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use freshet_host::Connection;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, DuplexStream, ReadBuf};

/// The addresses on one side of the partition. It never heals.
#[derive(Clone, Default)]
pub struct Split(Arc<Mutex<BTreeSet<String>>>);

impl Split {
    pub fn cut_off(&self, address: &str) {
        self.0.lock().insert(address.to_owned());
    }

    /// The dialling end of a connection between these addresses.
    pub fn across(&self, ends: [&str; 2], pipe: DuplexStream) -> Connection {
        Box::new(Splittable { split: self.clone(), ends: ends.map(String::from), pipe })
    }
}

struct Splittable {
    split: Split,
    ends: [String; 2],
    pipe: DuplexStream,
}

impl Splittable {
    fn poll<T>(&mut self, poll: impl FnOnce(Pin<&mut DuplexStream>) -> Poll<T>) -> Poll<T> {
        let [near, far] = self.ends.each_ref().map(|end| self.split.0.lock().contains(end));
        if near == far { poll(Pin::new(&mut self.pipe)) } else { Poll::Pending }
    }
}

impl AsyncRead for Splittable {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.poll(|pipe| pipe.poll_read(cx, buffer))
    }
}

impl AsyncWrite for Splittable {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll(|pipe| pipe.poll_write(cx, bytes))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.poll(|pipe| pipe.poll_flush(cx))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.poll(|pipe| pipe.poll_shutdown(cx))
    }
}
