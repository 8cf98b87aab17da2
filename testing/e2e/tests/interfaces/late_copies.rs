//! A copy of a request that arrives after its call has succeeded undoes nothing that was done since.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use freshet_client::{
    Append, Bodies, Client, Config, Configure, ContentType, Create, Expiry, Item, Op,
    ProducerConfig, ProducerId, Refusal, Seq, Stamp, Start, Stream,
};
use freshet_harness::Cluster;
use h2::RecvStream;
use h2::server::SendResponse;
use http::header::CONTENT_LENGTH;
use http::{Request, Response};
use tokio::net::TcpListener;

use crate::balanced_cluster;

/// A proxy that keeps a copy of each request, as a frozen node or a stalled connection would.
#[derive(Clone)]
struct CopyingProxy {
    node_url: String,
    http: reqwest::Client,
    copies: Arc<Mutex<Vec<reqwest::Request>>>,
    /// Streams of which one is created and deleted before each change is forwarded.
    churn: Arc<Mutex<Vec<Stream>>>,
    /// The answer to the next request with this text is lost, and another writer appends to this stream.
    loss: Arc<Mutex<Option<(&'static str, Stream)>>>,
}

impl CopyingProxy {
    /// Starts a node, and a client that reaches it only through the proxy.
    async fn start() -> Result<(Cluster, Self, Client)> {
        Self::start_with(Config::default()).await
    }

    async fn start_with(config: Config) -> Result<(Cluster, Self, Client)> {
        let cluster = balanced_cluster(1).await?;
        let proxy = Self {
            node_url: cluster.state().urls().remove(0),
            http: reqwest::Client::builder().no_proxy().build()?,
            copies: Arc::default(),
            churn: Arc::default(),
            loss: Arc::default(),
        };
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let url = format!("http://{}", listener.local_addr()?);
        tokio::spawn(proxy.clone().serve(listener));
        let client = Client::connect_with([url], Config { direct: false, ..config });
        Ok((cluster, proxy, client.await?))
    }

    async fn serve(self, listener: TcpListener) -> Result<()> {
        loop {
            let mut connection = h2::server::handshake(listener.accept().await?.0).await?;
            let proxy = self.clone();
            tokio::spawn(async move {
                while let Some(Ok((request, reply))) = connection.accept().await {
                    tokio::spawn(proxy.clone().forward(request, reply));
                }
            });
        }
    }

    async fn forward(
        self,
        request: Request<RecvStream>,
        mut reply: SendResponse<Bytes>,
    ) -> Result<()> {
        let (mut head, mut frames) = request.into_parts();
        let mut body = Vec::new();
        while let Some(frame) = frames.data().await.transpose()? {
            frames.flow_control().release_capacity(frame.len())?;
            body.extend(frame);
        }
        let is_look_up = freshet_core::batch::decode_items(&body)
            .is_ok_and(|items| items.iter().any(|it| it.item.op == Op::LookUpName));
        let churned = self.churn.lock().unwrap().pop_if(|_| !head.method.is_safe() && !is_look_up);
        if let Some(stream) = churned {
            stream.create(ContentType::JSON).await?;
            stream.delete().await?;
        }
        let has = |text: &str| String::from_utf8_lossy(&body).contains(text);
        let loss = self.loss.lock().unwrap().take_if(|(text, _)| has(text));
        head.headers.remove(CONTENT_LENGTH);
        let url = format!("{}{}", self.node_url, head.uri.path_and_query().unwrap());
        let request =
            self.http.request(head.method, url).headers(head.headers).body(body).build()?;
        self.copies.lock().unwrap().extend(request.try_clone());
        let answer = self.http.execute(request).await?;
        if let Some((_, stream)) = loss {
            stream.append(ContentType::JSON, &["0"]).await?;
            return Ok(());
        }
        let mut response = Response::new(());
        *response.status_mut() = answer.status();
        *response.headers_mut() = answer.headers().clone();
        let body = answer.bytes().await?;
        Ok(reply.send_response(response, false)?.send_data(body, true)?)
    }

    /// Runs `call`, and returns the copies of the requests that it has made.
    async fn copies_of<T, E: std::fmt::Debug>(
        &self,
        call: impl Future<Output = Result<T, E>>,
    ) -> Vec<reqwest::Request> {
        self.copies.lock().unwrap().clear();
        call.await.unwrap();
        std::mem::take(&mut self.copies.lock().unwrap())
    }

    async fn deliver(&self, copies: Vec<reqwest::Request>) -> Result<()> {
        assert!(!copies.is_empty());
        for copy in copies {
            self.http.execute(copy).await?;
        }
        Ok(())
    }
}

#[tokio::test]
async fn the_erasure_of_a_prefix_erases_no_later_stream() -> Result<()> {
    let (cluster, proxy, client) = CopyingProxy::start().await?;
    let streams = [client.stream("users/1/again")?, client.stream("users/1/new")?];
    streams[0].create(ContentType::JSON).await?;
    let copies = proxy.copies_of(client.erase("users/1/", None)).await;
    for stream in &streams {
        stream.create(ContentType::JSON).await?;
        stream.append(ContentType::JSON, &["1"]).await?;
    }
    proxy.deliver(copies).await?;
    for stream in &streams {
        assert_eq!(stream.info().await.map(|info| info.next), Ok(Seq(1)));
    }
    cluster.stop().await
}

#[tokio::test]
async fn no_creation_brings_a_deleted_stream_back() -> Result<()> {
    let (cluster, proxy, client) = CopyingProxy::start().await?;
    let source = client.stream("source")?;
    source.create(ContentType::JSON).await?;
    let producer = client.producer(ProducerConfig::of(ContentType::JSON).or_create(Expiry::Never));
    let stream = client.stream("doomed")?;
    // Only the first of these finds a name that has never been deleted.
    for way in ["create", "fork", "produce", "create"] {
        let creation = async {
            match way {
                "create" => stream.create(ContentType::JSON).await.map(drop),
                "fork" => stream.fork_from(source.name(), None).await.map(drop),
                _ => producer.append(stream.name(), "1").await?.await.map(drop),
            }
        };
        let copies = proxy.copies_of(creation).await;
        stream.erase().await?;
        proxy.deliver(copies).await?;
        assert_eq!(stream.info().await, Err(Refusal::NotFound.into()), "{way}");
    }
    cluster.stop().await
}

#[tokio::test]
async fn a_creation_ends_within_its_patience_though_its_name_is_deleted_again_and_again()
-> Result<()> {
    let impatient = Config { patience: Duration::ZERO, ..Config::default() };
    let (cluster, proxy, client) = CopyingProxy::start_with(impatient).await?;
    let other = Client::connect([proxy.node_url.clone()]).await?;
    let source = other.stream("source")?;
    source.create(ContentType::JSON).await?;
    let churned = other.stream("churned")?;
    let stream = client.stream("churned")?;
    for way in ["create", "fork"] {
        let creation = async || match way {
            "create" => stream.create(ContentType::JSON).await.map(drop),
            _ => stream.fork_from(source.name(), None).await.map(drop),
        };
        *proxy.churn.lock().unwrap() = vec![churned.clone(); 2];
        assert_eq!(creation().await, Err(Refusal::Unavailable.into()), "{way}");
        // To learn of one deletion takes no patience.
        creation().await?;
        churned.delete().await?;
    }
    cluster.stop().await
}

#[tokio::test]
async fn a_producer_that_creates_puts_no_deleted_record_in_a_later_stream() -> Result<()> {
    let (cluster, proxy, client) = CopyingProxy::start().await?;
    let producer = client.producer(ProducerConfig::of(ContentType::JSON).or_create(Expiry::Never));
    let stream = client.stream("reused")?;
    // The producer creates the first stream, and finds the second.
    for _ in 0..2 {
        let copies =
            proxy.copies_of(async { producer.append(stream.name(), "1").await?.await }).await;
        stream.delete().await?;
        stream.create(ContentType::JSON).await?;
        proxy.deliver(copies).await?;
        assert_eq!(stream.info().await?.next, Seq(0));
    }
    cluster.stop().await
}

#[tokio::test]
async fn no_append_that_may_be_repeated_puts_a_deleted_record_in_a_later_stream() -> Result<()> {
    let (cluster, proxy, client) = CopyingProxy::start().await?;
    let producer = client.producer(ProducerConfig::of(ContentType::BINARY));
    let stream = client.stream("reused")?;
    stream.create(ContentType::BINARY).await?;
    let stamp = Some(Stamp { producer: ProducerId::new("own")?, epoch: 0, counter: 0 });
    let append = Append { bodies: Bodies::one(b"x")?, stamp, ..Append::default() };
    let item = Item { name: stream.name().clone(), op: Op::Append(append) };
    for way in ["produce", "batch", "produce", "batch"] {
        let append = async {
            match way {
                "produce" => producer.append(stream.name(), "x").await?.await.map(drop),
                _ => client.batch([item.clone()]).await.remove(0).map(drop),
            }
        };
        let copies = proxy.copies_of(append).await;
        stream.delete().await?;
        stream.create(ContentType::BINARY).await?;
        proxy.deliver(copies).await?;
        assert_eq!(stream.info().await?.next, Seq(0), "{way}");
    }
    cluster.stop().await
}

#[tokio::test]
async fn no_closing_trim_or_deletion_harms_a_later_stream() -> Result<()> {
    let (cluster, proxy, client) = CopyingProxy::start().await?;
    let stream = client.stream("reused")?;
    let delete_unless_forked = Item { name: stream.name().clone(), op: Op::DeleteUnlessForked };
    // The first deletion finds no stream.
    for way in ["delete", "close", "trim", "delete", "delete unless forked"] {
        let change = async {
            match way {
                "close" => stream.close().await.map(drop),
                "trim" => stream.trim(Seq(1)).await.map(drop),
                "delete" => stream.delete().await,
                _ => client.batch([delete_unless_forked.clone()]).await.remove(0).map(drop),
            }
        };
        let copies = proxy.copies_of(change).await;
        stream.delete().await?;
        stream.create(ContentType::JSON).await?;
        stream.append(ContentType::JSON, &["1"]).await?;
        proxy.deliver(copies).await?;
        let info = stream.info().await?;
        assert_eq!((info.first, info.closed), (Seq(0), false), "{way}");
    }
    cluster.stop().await
}

#[tokio::test]
async fn a_batch_keeps_its_order_though_its_creates_must_learn_of_deletions() -> Result<()> {
    let (cluster, _, client) = CopyingProxy::start().await?;
    let stream = client.stream("s")?;
    let create = Op::Create(Create::default());
    let append = Op::Append(Append { bodies: Bodies::one(b"x")?, ..Append::default() });
    let ops = [&create, &append, &Op::Delete, &create, &append, &Op::read(Start::Oldest)];
    for _ in 0..3 {
        let items = ops.map(|op| Item { name: stream.name().clone(), op: op.clone() });
        let results = client.batch(items).await;
        assert!(results.iter().all(Result::is_ok), "{results:?}");
        assert_eq!(stream.info().await?.next, Seq(1));
    }
    cluster.stop().await
}

fn json_record(text: &str) -> Append {
    let bodies = Bodies::one(text.as_bytes()).unwrap();
    Append { content_type: ContentType::JSON, bodies, ..Append::default() }
}

#[tokio::test]
async fn a_conditional_append_whose_answer_is_lost_learns_its_true_outcome() -> Result<()> {
    let (cluster, proxy, client) = CopyingProxy::start().await?;
    let (stream, direct) = (client.stream("s")?, Client::connect(cluster.state().urls()).await?);
    let append_unheard = async |next| {
        *proxy.loss.lock().unwrap() = Some(("123456", direct.stream("s").unwrap()));
        let creating = Append { or_create: Some(Expiry::Never), ..json_record("123456") };
        stream.append_if(Seq(next), creating).await.map(|ack| (ack.records, ack.duplicate))
    };
    assert_eq!(append_unheard(0).await, Ok((Some(Seq(0)..Seq(1)), true)));
    assert_eq!(append_unheard(1).await, Err(Refusal::NotNext { next: Seq(3) }.into()));
    assert_eq!(stream.read(Start::Oldest).await?.bodies().count(), 3);
    cluster.stop().await
}

#[tokio::test]
async fn no_claim_fences_a_later_holder() -> Result<()> {
    let (cluster, proxy, client) = CopyingProxy::start().await?;
    let stream = client.stream("s")?;
    stream.create(ContentType::JSON).await?;
    let mut copies = proxy.copies_of(stream.claim()).await;
    let mut earlier = stream.claim().await?;
    copies.extend(proxy.copies_of(stream.claim()).await);
    let mut holder = stream.claim().await?;
    proxy.deliver(copies).await?;

    let stale = Refusal::StaleProducer { epoch: holder.epoch() };
    assert_eq!(earlier.append(json_record("1")).await, Err(stale.into()));
    for seq in 0..2 {
        assert_eq!(holder.append(json_record("2")).await?.records, Some(Seq(seq)..Seq(seq + 1)));
    }
    cluster.stop().await
}

#[tokio::test]
async fn a_handle_drops_neither_a_key_nor_its_pin() -> Result<()> {
    let (cluster, _, client) = CopyingProxy::start().await?;
    let stream = client.stream("s")?;
    stream.create(ContentType::JSON).await?;
    let keyed = stream.claim().await?.append(json_record("1").with_key("pay")?).await;
    assert!(matches!(keyed, Err(freshet_client::Error::Invalid(_))), "{keyed:?}");

    let pin = async || {
        let look_up = Item { name: stream.name().clone(), op: Op::LookUp };
        match client.batch([look_up]).await.remove(0) {
            Ok(freshet_client::Answer::LookedUp { last_deletion }) => {
                stream.clone().pinned_to(last_deletion)
            }
            other => panic!("{other:?}"),
        }
    };
    let earlier = pin().await;
    stream.delete().await?;
    stream.create(ContentType::JSON).await?;
    assert_eq!(earlier.erase().await.err(), Some(Refusal::NotFound.into()));
    assert_eq!(pin().await.erase().await?.deleted, 1);
    cluster.stop().await
}

#[tokio::test]
async fn no_change_of_settings_or_trimming_append_shortens_a_later_stream() -> Result<()> {
    let (cluster, proxy, client) = CopyingProxy::start().await?;
    let stream = client.stream("s")?;
    stream.create(ContentType::JSON).await?;
    let brief = Configure { expiry: Some(Expiry::Idle { seconds: 600 }), ..Configure::default() };
    let mut copies = proxy.copies_of(stream.configure(brief)).await;
    copies.extend(
        proxy.copies_of(stream.append_with(Append { trim: true, ..json_record("1") })).await,
    );
    stream.delete().await?;
    stream.create(ContentType::JSON).await?;
    stream.append(ContentType::JSON, &["2"]).await?;
    proxy.deliver(copies).await?;
    let info = stream.info().await?;
    assert_eq!((info.settings.expiry, info.first..info.next), (Expiry::Never, Seq(0)..Seq(1)));
    cluster.stop().await
}
