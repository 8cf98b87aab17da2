//! A stand-in for a node, which shows a test each batch call and answers it when the test says.
//! It answers a call that has only look-ups by itself.

use std::convert::Infallible;
use std::net::SocketAddr;

use bytes::Bytes;
use freshet_client::{Ack, Answer, Client, Config, Item, Op, Seq};
use freshet_core::StreamEpoch;
use freshet_core::batch::{self, Routes};
use freshet_core::stream::Outcome;
use http::{HeaderMap, HeaderValue, Request, Response, StatusCode};
use http_body_util::{BodyExt, Either, Full, StreamBody};
use hyper::body::{Frame, Incoming};
use hyper::server::conn::http2::Builder;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot, watch};

/// A real node's limit on the requests that are open on one connection.
pub const MAX_STREAMS: u32 = 2048;
pub const TAIL_BEGAN: &str = "2030-01-31T12:00:00.000Z";

#[derive(Clone, Copy, PartialEq)]
pub enum Condition {
    Well,
    /// It reads nothing from the first connection, and serves new ones.
    PushingBack,
    /// It reads from none. The kernel still accepts them.
    Frozen,
}

pub struct Node {
    address: SocketAddr,
    calls: mpsc::UnboundedReceiver<Call>,
    /// How many tails have been opened. None of them ever delivers or ends.
    pub tails: watch::Receiver<u32>,
    /// If set, the whole answer to each tail instead.
    pub tail_frames: watch::Sender<Option<Vec<u8>>>,
    /// The `Freshet-As-Of` of each tail that has been given `tail_frames`.
    pub named_times: watch::Receiver<Vec<Option<HeaderValue>>>,
    pub condition: watch::Sender<Condition>,
}

pub struct Call {
    pub path: String,
    pub headers: HeaderMap,
    pub body: Bytes,
    pub items: Vec<Item>,
    reply: oneshot::Sender<Response<Vec<u8>>>,
}

#[derive(Clone)]
struct Handler {
    calls: mpsc::UnboundedSender<Call>,
    tails: watch::Sender<u32>,
    tail_frames: watch::Receiver<Option<Vec<u8>>>,
    named_times: watch::Sender<Vec<Option<HeaderValue>>>,
}

type Endless = StreamBody<futures::stream::Pending<Result<Frame<Bytes>, Infallible>>>;

impl Node {
    pub async fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let (call_sender, calls) = mpsc::unbounded_channel();
        let (tail_counter, tails) = watch::channel(0);
        let (condition, current) = watch::channel(Condition::Well);
        let (tail_frames, frames) = watch::channel(None);
        let (times, named_times) = watch::channel(Vec::new());
        let handler = Handler {
            calls: call_sender,
            tails: tail_counter,
            tail_frames: frames,
            named_times: times,
        };
        tokio::spawn(async move {
            for number in 0.. {
                let (socket, _) = listener.accept().await.unwrap();
                tokio::spawn(handler.clone().serve(socket, number == 0, current.clone()));
            }
        });
        Self { address, calls, tails, tail_frames, named_times, condition }
    }

    pub async fn client(&self, config: Config) -> Client {
        let config = Config { direct: false, ..config };
        Client::connect_with([format!("http://{}", self.address)], config).await.unwrap()
    }

    pub async fn next_call(&mut self) -> Call {
        self.calls.recv().await.unwrap()
    }
}

impl Handler {
    async fn serve(self, socket: TcpStream, first: bool, mut now: watch::Receiver<Condition>) {
        let reads = |now: &Condition| match now {
            Condition::Well => true,
            Condition::PushingBack => !first,
            Condition::Frozen => false,
        };
        let service = service_fn(move |request| self.clone().respond(request));
        let mut connection = Builder::new(TokioExecutor::new())
            .max_concurrent_streams(MAX_STREAMS)
            .serve_connection(TokioIo::new(socket), service);
        while now.wait_for(reads).await.is_ok() {
            tokio::select! {
                biased;
                _ = now.wait_for(|now| !reads(now)) => {}
                _ = &mut connection => return,
            }
        }
    }

    async fn respond(
        self,
        request: Request<Incoming>,
    ) -> Result<Response<Either<Full<Bytes>, Endless>>, oneshot::error::RecvError> {
        let (head, body) = request.into_parts();
        let body = body.collect().await.unwrap().to_bytes();
        let response = match head.uri.path() {
            "/v1/map" => Response::new(serde_json::to_vec(&Routes::default()).unwrap()),
            "/v1/tail" if let Some(frames) = &*self.tail_frames.borrow() => {
                let named = head.headers.get("freshet-as-of").cloned();
                self.named_times.send_modify(|times| times.push(named));
                let response = Response::builder().header("freshet-as-of", TAIL_BEGAN);
                response.body(frames.clone()).unwrap()
            }
            "/v1/tail" => {
                self.tails.send_modify(|tails| *tails += 1);
                let endless = StreamBody::new(futures::stream::pending());
                return Ok(Response::new(Either::Right(endless)));
            }
            _ => {
                let (reply, response) = oneshot::channel();
                let items = if head.uri.path() != "/v1/batch" {
                    Vec::new()
                } else {
                    batch::decode_items(&body).unwrap()
                };
                let items = items.into_iter().map(|it| it.item).collect();
                let path = head.uri.path().to_owned();
                let call = Call { path, headers: head.headers, body, items, reply };
                if !call.items.is_empty() && call.items.iter().all(|item| item.op == Op::LookUp) {
                    call.acknowledge();
                } else {
                    _ = self.calls.send(call);
                }
                response.await?
            }
        };
        Ok(response.map(|body| Either::Left(body.into())))
    }
}

impl Call {
    /// Each append's stream, counter and number of records.
    pub fn appends(&self) -> Vec<(&str, u64, usize)> {
        let appends = self.items.iter().filter_map(|Item { name, op }| match op {
            Op::Append(append) => {
                let counter = append.stamp.as_ref().map_or(0, |stamp| stamp.counter);
                Some((name.as_str(), counter, append.bodies.iter().count()))
            }
            Op::LookUp => None,
            _ => panic!("not an append"),
        });
        appends.collect()
    }

    pub fn acknowledge(self) {
        let answer = |item: &Item| match &item.op {
            Op::Append(append) => Answer::Appended(Ack {
                salts: Default::default(),
                records: Some(Seq(0)..Seq(append.bodies.count())),
                duplicate: false,
                highest_counter: None,
                closed_at: None,
                epoch: StreamEpoch(1),
                tag: freshet_core::StreamTag::of(Default::default()),
            }),
            Op::LookUp | Op::LookUpName => Answer::LookedUp { last_deletion: Default::default() },
            _ => panic!("not an append"),
        };
        let outcomes = Vec::from_iter(self.items.iter().map(answer).map(Ok));
        self.answer(&outcomes);
    }

    pub fn answer(self, outcomes: &[Outcome]) {
        let mut body = Vec::new();
        batch::encode_tagged_results(outcomes, &mut body);
        self.answer_with(body);
    }

    pub fn answer_with(self, body: Vec<u8>) {
        _ = self.reply.send(Response::new(body));
    }

    pub fn refuse(self) {
        self.answer_as_proxy(StatusCode::TOO_MANY_REQUESTS);
    }

    /// Answers with a status, and none of a node's headers.
    pub fn answer_as_proxy(self, status: StatusCode) {
        _ = self.reply.send(Response::builder().status(status).body(Vec::new()).unwrap());
    }
}
