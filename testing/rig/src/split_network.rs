//! A partition of the rig's network, which also silences the connections that are open.

use std::collections::BTreeSet;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use freshet_host::Connection;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, DuplexStream, ReadBuf};

#[derive(Clone, Default)]
pub struct Split(Arc<Mutex<Cuts>>);

#[derive(Default)]
struct Cuts {
    /// The addresses on one side of the partition.
    side: BTreeSet<String>,
    /// The pairs of addresses that are cut from each other besides, in both orders.
    links: BTreeSet<[String; 2]>,
    silenced: Vec<Waker>,
}

impl Split {
    pub fn cut_off(&self, address: &str) {
        self.0.lock().side.insert(address.to_owned());
    }

    pub fn cut_link(&self, [one, other]: [&str; 2]) {
        self.0.lock().links.extend([[one, other], [other, one]].map(|it| it.map(String::from)));
    }

    pub fn heal(&self) {
        let cuts = std::mem::take(&mut *self.0.lock());
        cuts.silenced.into_iter().for_each(Waker::wake);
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
    fn poll<T>(
        &mut self,
        cx: &mut Context,
        poll: impl FnOnce(Pin<&mut DuplexStream>, &mut Context) -> Poll<T>,
    ) -> Poll<T> {
        let mut cuts = self.split.0.lock();
        let [near, far] = self.ends.each_ref().map(|end| cuts.side.contains(end));
        if near != far || cuts.links.contains(&self.ends) {
            cuts.silenced.push(cx.waker().clone());
            return Poll::Pending;
        }
        drop(cuts);
        poll(Pin::new(&mut self.pipe), cx)
    }
}

impl AsyncRead for Splittable {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.poll(cx, |pipe, cx| pipe.poll_read(cx, buffer))
    }
}

impl AsyncWrite for Splittable {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll(cx, |pipe, cx| pipe.poll_write(cx, bytes))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.poll(cx, |pipe, cx| pipe.poll_flush(cx))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.poll(cx, |pipe, cx| pipe.poll_shutdown(cx))
    }
}
