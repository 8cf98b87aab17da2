//! Connections between machines. As with TCP, bytes come in order or not at all, and a partition
//! holds them back without a word to either end.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use async_trait::async_trait;
use bytes::{Buf, Bytes};
use freshet_host::{Connection, Network};
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::mpsc;

use super::cpu::{charge, cost};
use super::executor::{self, Process, Sleep};
use super::{Place, Weather, dice, trace};

const BACKLOG: usize = 128;

pub struct Internet {
    weather: Arc<Weather>,
    /// The longest that a packet takes.
    latency_ms: u64,
    /// How many bytes a connection holds each way before its writer must wait.
    buffer_bytes: usize,
    listeners: Mutex<BTreeMap<usize, (Process, mpsc::Sender<Connection>)>>,
    pipes: Mutex<Vec<Weak<Mutex<Pipe>>>>,
}

impl Internet {
    pub fn new(weather: Arc<Weather>, latency_ms: u64, buffer_bytes: usize) -> Arc<Self> {
        let (listeners, pipes) = Default::default();
        Arc::new(Self { weather, latency_ms, buffer_bytes, listeners, pipes })
    }

    pub fn address(machine: usize) -> String {
        format!("{machine}:4439")
    }

    /// Lets `process` listen at the machine's address.
    pub fn attach(self: &Arc<Self>, machine: usize, process: Process) -> Arc<dyn Network> {
        let (listener, backlog) = mpsc::channel(BACKLOG);
        self.listeners.lock().insert(machine, (process, listener));
        Arc::new(Port { internet: self.clone(), machine, backlog: backlog.into() })
    }

    /// Breaks some of the connections that `machine` has.
    pub fn reset(&self, machine: usize) {
        let mut pipes = self.pipes.lock();
        pipes.retain(|pipe| pipe.strong_count() > 0);
        for pipe in pipes.iter().filter_map(Weak::upgrade) {
            let mut pipe = pipe.lock();
            if [pipe.from, pipe.to].contains(&Place::Machine(machine)) && dice::percent(50) {
                pipe.broken = true;
                pipe.reader.take().into_iter().chain(pipe.writer.take()).for_each(Waker::wake);
            }
        }
    }

    fn pipe(&self, from: Place, to: Place) -> Arc<Mutex<Pipe>> {
        let (packets, reader, writer) = Default::default();
        let pipe = Pipe { from, to, packets, bytes: 0, broken: false, reader, writer };
        let pipe = Arc::new(Mutex::new(pipe));
        self.pipes.lock().push(Arc::downgrade(&pipe));
        pipe
    }

    fn delay(&self) -> Duration {
        dice::millis(0..self.latency_ms)
    }
}

struct Port {
    internet: Arc<Internet>,
    machine: usize,
    backlog: tokio::sync::Mutex<mpsc::Receiver<Connection>>,
}

#[async_trait]
impl Network for Port {
    async fn connect(&self, address: &str) -> io::Result<Connection> {
        let internet = &self.internet;
        let machine = address.split(':').next().and_then(|machine| machine.parse().ok());
        let machine = machine.expect("nodes dial only what peers advertise");
        let (here, there) = (Place::Machine(self.machine), Place::Machine(machine));
        for (from, to) in [(here, there), (there, here)] {
            executor::sleep(internet.delay()).await;
            internet.weather.passage(from, to).await;
        }
        let (process, listener) = internet.listeners.lock()[&machine].clone();
        if process.is_dead() {
            return Err(ErrorKind::ConnectionRefused.into());
        }
        let (out, back) = (internet.pipe(here, there), internet.pipe(there, here));
        let socket = |sends: &Arc<_>, receives: &Arc<_>| -> Connection {
            let (sends, receives) = (Arc::clone(sends), Arc::clone(receives));
            Box::new(Socket { internet: internet.clone(), sends, receives, wait: None })
        };
        listener.try_send(socket(&back, &out)).map_err(|_| ErrorKind::TimedOut)?;
        Ok(socket(&out, &back))
    }

    async fn accept(&self) -> io::Result<Connection> {
        self.backlog.lock().await.recv().await.ok_or(ErrorKind::NotConnected.into())
    }
}

/// One direction of a connection.
struct Pipe {
    from: Place,
    to: Place,
    /// Each with the time of its arrival. An empty one ends the stream.
    packets: VecDeque<(Duration, Bytes)>,
    bytes: usize,
    broken: bool,
    reader: Option<Waker>,
    writer: Option<Waker>,
}

struct Socket {
    internet: Arc<Internet>,
    sends: Arc<Mutex<Pipe>>,
    receives: Arc<Mutex<Pipe>>,
    wait: Option<Sleep>,
}

impl Socket {
    fn send(&self, bytes: &[u8]) {
        let mut pipe = self.sends.lock();
        let arrival = executor::now() + self.internet.delay();
        trace::record(bytes);
        charge(cost::of_bytes(bytes.len()));
        pipe.bytes += bytes.len();
        pipe.packets.push_back((arrival, Bytes::copy_from_slice(bytes)));
        pipe.reader.take().into_iter().for_each(Waker::wake);
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { internet, receives, wait, .. } = self.get_mut();
        let pipe = &mut *receives.lock();
        if pipe.broken {
            return Poll::Ready(Err(ErrorKind::ConnectionReset.into()));
        }
        let Some((arrival, packet)) = pipe.packets.front_mut() else {
            pipe.reader = Some(context.waker().clone());
            return Poll::Pending;
        };
        if *arrival <= executor::now() && internet.weather.is_cut(pipe.from, pipe.to) {
            *arrival = executor::now() + Weather::RETRANSMIT;
        }
        let travel = executor::sleep(arrival.saturating_sub(executor::now()));
        ready!(wait.insert(travel).poll_unpin(context));
        let taken = packet.len().min(buffer.remaining());
        buffer.put_slice(&packet[..taken]);
        packet.advance(taken);
        charge(cost::of_bytes(taken));
        if packet.is_empty() && taken > 0 {
            pipe.packets.pop_front();
        }
        pipe.bytes -= taken;
        pipe.writer.take().into_iter().for_each(Waker::wake);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let mut pipe = self.sends.lock();
        let room = self.internet.buffer_bytes.saturating_sub(pipe.bytes);
        if pipe.broken {
            return Poll::Ready(Err(ErrorKind::BrokenPipe.into()));
        } else if room == 0 {
            pipe.writer = Some(context.waker().clone());
            return Poll::Pending;
        }
        drop(pipe);
        let taken = bytes.len().min(room);
        if taken > 0 {
            self.send(&bytes[..taken]);
        }
        Poll::Ready(Ok(taken))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.send(&[]);
        Poll::Ready(Ok(()))
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.send(&[]);
    }
}
