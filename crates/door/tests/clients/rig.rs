//! A port with a small application, and clients for it.

use std::sync::Arc;
use std::task::{Context, Waker};
use std::time::Duration;

use bytes::Bytes;
use freshet_admission::{Admission, ClientMemory, Tenant};
use freshet_door::framing::{Head, ResponseHead};
use freshet_door::{
    Application, Body, BodyError, Door, Doors, HandlerResponse, Notice, RequestHandle, RequestId,
    ResponseBody,
};
use freshet_host::{Host, Instant, RealMachine};
use futures::{FutureExt, StreamExt, stream};
use h2::SendStream;
use h2::client::{ResponseFuture, SendRequest};
use http::{Request, StatusCode};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

pub const PLENTY: ClientMemory =
    ClientMemory { connections: 1 << 30, uploads: 1 << 30, requests: 1 << 30, responses: 1 << 30 };
pub const BUDGET_BYTES: usize = 100_000;
pub const SCARCE: ClientMemory = ClientMemory {
    uploads: BUDGET_BYTES,
    requests: 10 * BUDGET_BYTES,
    responses: BUDGET_BYTES,
    ..PLENTY
};
pub const LIMIT_BYTES: usize = 1 << 20;
pub const SECOND: Duration = Duration::from_secs(1);
/// Too short for any timer to have fired.
pub const MOMENT: Duration = Duration::from_millis(10);

/// What the application has been told.
#[derive(Default)]
pub struct Seen {
    pub notices: Vec<Notice>,
    pub bodies: usize,
    pub turns: usize,
    pub wakers: Vec<Waker>,
    pub was_kept_away: bool,
    /// How many more requests to `/queued` it takes, and the numbers in the bodies that it has got.
    pub room: usize,
    pub numbers: Vec<usize>,
    /// The numbers, each with the earliest time at which its request can have come.
    pub dated_numbers: Vec<(usize, Instant)>,
    /// For each body, the time by which its request had been received.
    pub receipts: Vec<Instant>,
    /// For each body, the earliest time at which its request can have come.
    pub dates: Vec<Instant>,
    behind_for: Option<RequestId>,
}

/// | Path | Answer |
/// |---|---|
/// | `/upload` | 200 once it has the body, without a handler |
/// | `/queued` | The same, once there is room |
/// | `/wait` | 204 after ten seconds, or at shutdown, without a handler |
/// | `/behind` | None. The application has work left for as long as the request is open. |
/// | `/patient` | 204, and the client has said that it waits |
/// | `/pushed` | Pieces without end, without a handler |
/// | Any other | That of [`handle`] |
struct TestApplication(Arc<Mutex<Seen>>);

fn status_for(body: &Result<Body<'_>, BodyError>) -> StatusCode {
    match body {
        Ok(_) => StatusCode::OK,
        Err(BodyError::TooLarge { .. }) => StatusCode::PAYLOAD_TOO_LARGE,
        Err(BodyError::NoMemory) => StatusCode::TOO_MANY_REQUESTS,
        Err(BodyError::TimedOut) => StatusCode::REQUEST_TIMEOUT,
    }
}

fn push(door: &mut Door, request: RequestId) {
    while door.has_room(request) {
        door.send(request, &[b'x'; 1000]);
    }
}

impl Application for TestApplication {
    type Client = ();

    fn connect(&mut self) {}

    fn first_tenant(&self) -> Tenant {
        Tenant::DEFAULT
    }

    fn head(&mut self, door: &mut Door, (): &mut (), request: RequestId, head: &Head) {
        door.admit(request, Tenant::DEFAULT);
        if head.path() == "/patient" {
            door.note_patience(request);
        }
        match head.path() {
            "/upload" => door.receive_body(request, LIMIT_BYTES),
            "/queued" => {
                let must_wait =
                    !self.has_room(Tenant::DEFAULT) || door.has_backlog(Tenant::DEFAULT);
                if !(must_wait && door.wait_for_room(request, true)) {
                    door.receive_body(request, LIMIT_BYTES);
                }
            }
            "/wait" => door.set_deadline(request, door.now() + 10 * SECOND),
            "/behind" => self.0.lock().behind_for = Some(request),
            "/pushed" => {
                door.send_head(request, &ResponseHead::new(StatusCode::OK), None);
                push(door, request);
            }
            path => door.hand_over(request, |request| handle(path.to_owned(), request)),
        }
    }

    fn body(&mut self, door: &mut Door, request: RequestId, body: Result<Body<'_>, BodyError>) {
        let mut seen = self.0.lock();
        (seen.bodies, seen.room) = (seen.bodies + 1, seen.room.saturating_sub(1));
        let text = body.iter().flat_map(|it| str::from_utf8(&it.bytes));
        let number = text.flat_map(str::parse::<usize>).next();
        seen.numbers.extend(number);
        let arrival = door.arrival(request).request;
        seen.dates.push(arrival.earliest);
        seen.receipts.push(arrival.received);
        seen.dated_numbers.extend(number.map(|number| (number, arrival.earliest)));
        door.respond(request, &ResponseHead::new(status_for(&body)), &[]);
    }

    fn has_room(&mut self, _: Tenant) -> bool {
        self.0.lock().room > 0
    }

    fn end_turn(&mut self, door: &mut Door, context: &mut Context<'_>) {
        let mut seen = self.0.lock();
        seen.turns += 1;
        if !seen.wakers.iter().any(|it| it.will_wake(context.waker())) {
            seen.wakers.push(context.waker().clone());
        }
        if seen.behind_for.is_some_and(|it| door.is_open(it)) {
            door.hurry();
        }
    }

    fn note_kept_away(&mut self, _: Duration) {
        self.0.lock().was_kept_away = true;
    }

    fn notice(&mut self, door: &mut Door, request: RequestId, notice: Notice) {
        self.0.lock().notices.push(notice);
        match notice {
            Notice::Room => push(door, request),
            Notice::Deadline | Notice::ShuttingDown => {
                door.respond(request, &ResponseHead::new(StatusCode::NO_CONTENT), &[])
            }
            Notice::Resumed => door.receive_body(request, LIMIT_BYTES),
            Notice::Gone => assert!(!door.is_open(request)),
        }
    }
}

/// | Path | Answer |
/// |---|---|
/// | `/late` | The request's body, which it asks for after a second |
/// | `/large` | Ten times the budget, once the pool has room |
/// | `/silent` | 200 after five minutes |
/// | `/two` | Two pieces, ten seconds apart |
/// | `/flood` | Pieces of the budget's size without end |
/// | `/held` | None, and fills the pool for responses for two seconds, even if it is evicted |
/// | `/kept` | One piece, and keeps something until the connection closes |
/// | Any other | 204 |
async fn handle(path: String, request: RequestHandle) -> HandlerResponse {
    let (mut status, mut body) = (StatusCode::OK, ResponseBody::default());
    match &*path {
        "/late" => {
            sleep(SECOND).await;
            let received = request.receive_body(LIMIT_BYTES).await;
            status = status_for(&received);
            body = ResponseBody::Full(
                received.map(|it| it.bytes.into_owned().into()).unwrap_or_default(),
            );
        }
        "/large" => {
            let priority = freshet_door::priority::of_body(10 * BUDGET_BYTES);
            request.admission().responses.take(Tenant::DEFAULT, 1, priority).await.unwrap();
            body = ResponseBody::Full(vec![0; 10 * BUDGET_BYTES].into());
        }
        "/silent" => sleep(300 * SECOND).await,
        "/two" => {
            let last = stream::once(sleep(10 * SECOND).map(|()| "last"));
            body = ResponseBody::Streaming(
                stream::iter(["0123456789abcdef", ""]).chain(last).map(Bytes::from).boxed(),
            );
        }
        "/flood" => {
            body =
                ResponseBody::Streaming(stream::repeat(Bytes::from(vec![0; BUDGET_BYTES])).boxed())
        }
        "/held" => {
            let pool = &request.admission().responses;
            let memory = request.hold(pool, pool.charge(Tenant::DEFAULT, BUDGET_BYTES));
            tokio::spawn(sleep(2 * SECOND).map(|()| drop(memory)));
            std::future::pending().await
        }
        "/kept" => {
            let kept = request.admission().requests.charge(Tenant::DEFAULT, 1);
            request.keep_until_closed(std::future::pending().map(|()| drop(kept)));
            body = ResponseBody::Streaming(stream::iter([Bytes::from("last")]).boxed());
        }
        _ => status = StatusCode::NO_CONTENT,
    }
    HandlerResponse { head: ResponseHead::new(status), body }
}

pub struct Rig {
    pub port: Doors,
    pub admission: Arc<Admission>,
    pub seen: Arc<Mutex<Seen>>,
}

impl Rig {
    pub fn new(memory: ClientMemory) -> Self {
        Self::with(memory, None, 2)
    }

    pub fn with(
        memory: ClientMemory,
        tls: Option<Arc<rustls::ServerConfig>>,
        doors: usize,
    ) -> Self {
        let admission =
            Admission::new(&Host::new(RealMachine::on_current_runtime()), doors, memory);
        let seen = Arc::<Mutex<Seen>>::default();
        let port =
            Doors::open(admission.clone(), tls, (0..doors).map(|_| TestApplication(seen.clone())));
        Self { port, admission, seen }
    }

    /// A connection whose socket holds so many bytes, and a task that ends with the port's side of it.
    pub async fn connect(&self, buffer_bytes: usize) -> (DuplexStream, JoinHandle<()>) {
        let (client, server) = duplex(buffer_bytes);
        (client, tokio::spawn(self.port.connect(server).await))
    }

    /// Opens a connection, and sends `bytes`.
    pub async fn send(&self, bytes: impl AsRef<[u8]>) -> (DuplexStream, JoinHandle<()>) {
        let (mut client, served) = self.connect(4096).await;
        client.write_all(bytes.as_ref()).await.unwrap();
        (client, served)
    }

    /// Begins an upload over HTTP/1.1.
    pub async fn post(&self, declared_bytes: usize, sent_bytes: usize) -> DuplexStream {
        let head = format!("POST /upload HTTP/1.1\r\ncontent-length: {declared_bytes}\r\n\r\n");
        self.send(head + &"x".repeat(sent_bytes)).await.0
    }

    /// A client that lets only `window_bytes` of each response be sent until it reads them.
    pub async fn http2(&self, window_bytes: u32) -> Http2 {
        let mut builder = h2::client::Builder::new();
        builder.initial_window_size(window_bytes).initial_connection_window_size(1 << 30);
        let (sender, driver) = builder.handshake(self.connect(4 << 20).await.0).await.unwrap();
        tokio::spawn(driver);
        sleep(MOMENT).await;
        Http2(sender)
    }
}

#[derive(Clone)]
pub struct Http2(pub SendRequest<Bytes>);

impl Http2 {
    pub async fn get(&self, path: &str) -> Result<ResponseFuture, h2::Error> {
        let head = Request::get(format!("http://node{path}")).body(()).unwrap();
        Ok(self.0.clone().ready().await?.send_request(head, true)?.0)
    }

    /// Sends the head of a request, and declares the size of its body if it has one.
    pub async fn begin_upload(
        &self,
        path: &str,
        bytes: Option<usize>,
    ) -> (ResponseFuture, SendStream<Bytes>) {
        let head = Request::post(format!("http://node{path}"));
        let head = bytes.into_iter().fold(head, |head, bytes| head.header("content-length", bytes));
        self.0.clone().ready().await.unwrap().send_request(head.body(()).unwrap(), false).unwrap()
    }

    pub async fn upload(&self, bytes: usize) -> StatusCode {
        let (response, mut body) = self.begin_upload("/upload", Some(bytes)).await;
        body.send_data(vec![0; bytes].into(), true).unwrap();
        response.await.unwrap().status()
    }
}

pub async fn collect(response: http::Response<h2::RecvStream>) -> Result<Vec<u8>, h2::Error> {
    let (mut body, mut bytes) = (response.into_body(), Vec::new());
    while let Some(piece) = body.data().await.transpose()? {
        body.flow_control().release_capacity(piece.len())?;
        bytes.extend(piece);
    }
    Ok(bytes)
}

pub async fn read_through(client: &mut DuplexStream, end: &str) -> String {
    let mut text = String::new();
    while !text.ends_with(end) {
        text.push(client.read_u8().await.unwrap().into());
    }
    text
}

pub async fn read_head(client: &mut DuplexStream) -> String {
    read_through(client, "\r\n\r\n").await
}

pub async fn status(client: &mut DuplexStream) -> String {
    read_head(client).await[9..12].into()
}

pub async fn assert_closed(client: &mut DuplexStream) {
    assert_eq!(timeout(MOMENT, client.read(&mut [0])).await.unwrap().unwrap(), 0);
}
