//! HTTP/2 connections that wait behind a long queue. It is one for memory, which a test can hold for as long as it likes.

use freshet_admission::MemoryPermit;
use parking_lot::Mutex;

use super::*;

/// The requests of one backlog. They take several pieces.
const BACKLOG: usize = 600;

/// Notes the first digit of each request's path. It answers slowly, and `/tail` never.
#[derive(Clone)]
struct Recorder(ConnectionAuthCache, Arc<Mutex<Vec<u8>>>);

impl RequestHandler for Recorder {
    fn auth_cache(&self) -> &ConnectionAuthCache {
        &self.0
    }

    fn refuse(&self, _: &Head) -> crate::response::ResponseBuilder {
        ApiError::cpu_overload_response()
    }

    async fn handle(
        handler: Arc<ConnectionHandler<Self>>,
        context: Arc<RequestContext>,
        _: AuthResult,
        head: Head,
        _: Upload,
    ) -> Response<ResponseBody> {
        if head.path() == "/tail" {
            context.reserve_tails(1).await.unwrap();
            std::future::pending::<()>().await;
        }
        handler.get().1.lock().push(head.path().as_bytes()[1]);
        sleep(SLOW).await;
        ResponseBuilder::new(StatusCode::OK).into()
    }
}

struct BusyPort {
    admission: Arc<Admission>,
    begun: Arc<Mutex<Vec<u8>>>,
    other_requests: MemoryPermit,
}

type Sender = h2::client::SendRequest<Bytes>;

impl BusyPort {
    /// A port whose default tenant has no memory for more requests.
    fn new() -> Self {
        let admission = admission(ClientMemory { requests: 8 << 20, ..PLENTY });
        let other_requests = admission.requests.charge(Tenant::DEFAULT, 7 << 20);
        Self { admission, begun: Arc::default(), other_requests }
    }

    /// Leaves room for the requests of one piece at a time.
    fn go_on_slowly(&mut self) {
        self.other_requests.resize((7 << 20) - 1024);
    }

    fn fill_receive_queues(&self) -> MemoryPermit {
        self.admission.uploads.charge(Tenant::DEFAULT, PLENTY.uploads / 2)
    }

    /// Opens a connection that belongs to this `tenant` until its first request.
    async fn connect(&self, tenant: Tenant) -> Sender {
        let ((client, server), (hang_up, hung_up)) = (duplex(1 << 20), AbortHandle::new_pair());
        let state = ConnectionState::open(
            self.admission.clone(),
            tenant,
            CancellationToken::new(),
            hang_up,
        );
        let handler = Recorder(ConnectionAuthCache::new(None), self.begun.clone());
        tokio::spawn(Abortable::new(serve(server, handler, state.await.unwrap()), hung_up));
        let (sender, driver) = h2::client::handshake(client).await.unwrap();
        tokio::spawn(driver);
        sleep(SLOW / 100).await;
        sender
    }
}

async fn send(sender: &Sender, path: &str) -> ResponseFuture {
    let mut sender = sender.clone().ready().await.unwrap();
    sender.send_request(request("POST", path).map(drop), true).unwrap().0
}

async fn send_backlog(sender: &Sender, digit: u8) -> Vec<ResponseFuture> {
    join_all((0..BACKLOG).map(async |it| send(sender, &format!("/{digit}{it:0200}")).await)).await
}

async fn count_status(responses: Vec<ResponseFuture>, status: StatusCode) -> usize {
    let responses = join_all(responses).await;
    responses.iter().filter(|it| it.as_ref().unwrap().status() == status).count()
}

async fn assert_backlogs_begin_in_order(mut port: BusyPort) {
    let mut responses = Vec::new();
    for digit in 0..3 {
        responses.extend(send_backlog(&port.connect(Tenant::DEFAULT).await, digit).await);
        sleep(6 * SLOW).await;
    }
    port.go_on_slowly();
    assert_eq!(count_status(responses, StatusCode::OK).await, 3 * BACKLOG);
    assert!(port.begun.lock().is_sorted(), "a backlog passed an older one");
}

#[tokio::test(start_paused = true)]
async fn backlogs_that_wait_for_memory_are_read_oldest_first() {
    assert_backlogs_begin_in_order(BusyPort::new()).await;
}

#[tokio::test(start_paused = true)]
async fn backlogs_that_have_stayed_in_their_sockets_are_read_oldest_first() {
    let port = BusyPort::new();
    let _received = port.fill_receive_queues();
    assert_backlogs_begin_in_order(port).await;
}

#[tokio::test(start_paused = true)]
async fn a_new_connections_first_token_lets_no_backlog_pass_its_tenants_queue() {
    let port = BusyPort::new();
    let _responses = send_backlog(&port.connect(Tenant::UNAUTHENTICATED).await, 0).await;
    sleep(SLOW).await;
    let begun = port.begun.lock().len();
    assert!((1..10).contains(&begun), "{begun} requests have begun");
}

#[tokio::test(start_paused = true)]
async fn a_retired_connection_is_answered_and_keeps_its_tails_unless_memory_is_short() {
    for is_short in [false, true] {
        let mut port = BusyPort::new();
        let _received = port.fill_receive_queues();
        let connections = &port.admission.connections;
        let _others = is_short.then(|| connections.charge(Tenant::DEFAULT, PLENTY.connections / 2));
        let sender = port.connect(Tenant::UNAUTHENTICATED).await;
        let tail = send(&sender, "/tail").await;
        let responses = send_backlog(&sender, 0).await;
        sleep(6 * SLOW).await;
        assert!(sender.ready().await.is_err(), "younger requests can join the overflow");
        port.go_on_slowly();
        assert_eq!(count_status(responses, StatusCode::OK).await, BACKLOG);
        assert_eq!(timeout(10 * SLOW, tail).await.is_ok(), is_short);
    }
}

#[tokio::test(start_paused = true)]
async fn only_in_a_lasting_overload_does_an_abandoned_connections_replacement_count_as_impatient() {
    for (lasted_s, is_refused) in [(2, false), (25, true)] {
        let mut port = BusyPort::new();
        let _queue = send_backlog(&port.connect(Tenant::DEFAULT).await, 0).await;
        sleep(lasted_s * SLOW).await;
        port.admission.scheduler.pauses.note_abandonment(Tenant::DEFAULT);
        let responses = send_backlog(&port.connect(Tenant::UNAUTHENTICATED).await, 1).await;
        sleep(2 * SLOW).await;
        port.go_on_slowly();
        assert_eq!(count_status(responses, StatusCode::TOO_MANY_REQUESTS).await > 0, is_refused);
    }
}
