//! Does the commands of `shared.test.js` with the Rust client.

use std::collections::{BTreeMap, HashMap};
use std::num::{NonZeroU32, NonZeroU64};
use std::sync::Arc;
use std::time::Duration;

use freshet_client::{
    Ack, Answer, Append, Bodies, ClaimHolder, Client, Config, Configure, ContentType, Create,
    Error, Expiry, Item, Meta, Op, Paging, ProducerConfig, Refusal, Seq, Start, StreamName,
    Timestamp, View, ViewedStream,
};
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use serde_json::{Value, json};
use tokio::sync::{Mutex, mpsc};

type Outcome = Result<Value, Error>;
type Holders = Arc<Mutex<HashMap<String, ClaimHolder>>>;
type LiveView = BoxStream<'static, Result<Vec<ViewedStream>, Error>>;

const VIEW: View = View {
    with_meta: true,
    with_last: true,
    is_shallow: true,
    is_ordered: true,
    since: Timestamp(0),
    of_deleted: false,
};
/// By prefix.
static VIEWS: Mutex<BTreeMap<String, LiveView>> = Mutex::const_new(BTreeMap::new());

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let (sender, mut lines) = mpsc::unbounded_channel();
    std::thread::spawn(move || {
        std::io::stdin().lines().try_for_each(|it| sender.send(it.unwrap()))
    });
    let mut clients = HashMap::<String, Client>::new();
    let holders = Holders::default();
    while let Some(line) = lines.recv().await {
        let command: Value = serde_json::from_str(&line).unwrap();
        let (id, client) = (command["id"].clone(), command["client"].to_string());
        let outcome = match text(&command["command"]) {
            "connect" => {
                let connected = connect(&command).await.map(|it| drop(clients.insert(client, it)));
                async { connected.map(|()| Value::Null) }.boxed()
            }
            "produce" => produce(&clients[&client], &command).await,
            _ => perform(clients[&client].clone(), holders.clone(), command).boxed(),
        };
        tokio::spawn(outcome.map(move |outcome| match outcome {
            Ok(value) => println!("{}", json!({"id": id, "value": value})),
            Err(error) => println!("{}", json!({"id": id, "error": code(&error)})),
        }));
    }
}

async fn connect(command: &Value) -> Result<Client, Error> {
    let config = Config {
        token: Some(text(&command["token"]).parse()?),
        patience: Duration::from_millis(command["patienceMs"].as_u64().unwrap()),
        direct: command["direct"] == true,
        ..Config::default()
    };
    Client::connect_with(list(&command["urls"]).map(text), config).await
}

/// Queues the record before the next command is read, so that records keep the order of their commands.
async fn produce(client: &Client, command: &Value) -> BoxFuture<'static, Outcome> {
    let mut config = ProducerConfig::of(ContentType::JSON);
    config.or_create = (command["create"] == true).then(|| expiry(&command["ttlSeconds"]));
    config.buffer_bytes =
        command["bufferBytes"].as_u64().map_or(config.buffer_bytes, |it| it as u32);
    let name = StreamName::new(text(&command["stream"])).unwrap();
    let receipt = client.producer(config).append(&name, command["value"].to_string()).await;
    async { Ok(json!(receipt?.await?.seq.0)) }.boxed()
}

async fn perform(client: Client, holders: Holders, command: Value) -> Outcome {
    let stream = || client.stream(text(&command["stream"]));
    let number = |field: &str| command[field].as_u64();
    let meta = || command.get("meta").map(|it| it.to_string().parse::<Meta>().unwrap());
    Ok(match text(&command["command"]) {
        "append" => {
            let append = Append {
                if_next: number("ifNext").map(Seq),
                or_create: (command["create"] == true).then_some(Expiry::Never),
                trim: command["trim"] == true,
                ..keyed_append(&command)
            };
            let stream = meta().into_iter().fold(stream()?, |it, patch| it.with_meta(patch));
            let stream = if command["snapshot"] == true { stream.as_snapshot() } else { stream };
            numbers(stream.append_with(append).await?)
        }
        "claim" => {
            let holder = stream()?.claim().await?;
            let claimed = json!({"next": holder.info().next.0, "epoch": holder.epoch()});
            holders.lock().await.insert(command["holder"].to_string(), holder);
            claimed
        }
        "write" => {
            let mut holders = holders.lock().await;
            let holder = holders.get_mut(&command["holder"].to_string()).unwrap();
            numbers(holder.append(append([&command["value"]])).await?)[0].take()
        }
        "page" => {
            let paging = Paging {
                before: number("before").map(|seq| Seq(seq).into()),
                limit: number("limit").and_then(NonZeroU64::new),
                backwards: command["backwards"] == true,
                ..Paging::default()
            };
            let from = number("from").map_or(Start::Oldest, |seq| Start::At(Seq(seq)));
            let page = stream()?.page(from, paging).await?;
            let values = page.chunk.bodies().map(value);
            json!({"values": Vec::from_iter(values), "more": page.more})
        }
        "configure" => {
            let seconds = |it: &Value| NonZeroU32::new(it.as_u64()? as u32);
            let change = Configure {
                expiry: command.get("ttlSeconds").map(expiry),
                retention: command.get("retentionSeconds").map(seconds),
                keep_last: number("keepLast").map(|count| count as u32),
                stream: None,
            };
            stream()?.configure(change).await?;
            Value::Null
        }
        "batch" => {
            let results = client.batch(list(&command["items"]).map(item)).await;
            Value::from_iter(results.into_iter().map(|result| match result {
                Ok(Answer::Appended(ack)) => numbers(ack),
                Ok(_) => json!("done"),
                Err(error) => json!(code(&error)),
            }))
        }
        "create" => {
            stream()?.with_meta(meta().unwrap()).create(ContentType::JSON).await?;
            Value::Null
        }
        "mergeMeta" => json!(stream()?.merge_meta(meta().unwrap()).await?),
        "meta" => value(stream()?.meta().await?.as_str().as_bytes()),
        "fromSnapshot" => {
            let chunk = stream()?.read(Start::Snapshot).await?;
            json!({"values": Vec::from_iter(chunk.bodies().map(value)), "more": !chunk.is_up_to_date()})
        }
        "latest" => rows(client.view(text(&command["prefix"]), None, 2, VIEW).await?.streams),
        "watch" => {
            let (mut views, prefix) = (VIEWS.lock().await, text(&command["prefix"]));
            let view = views.entry(prefix.into()).or_insert_with(|| client.watch(prefix, 2, VIEW));
            let mut streams = view.next().await.unwrap()?;
            let only = command["only"].as_str();
            streams.retain(|it| only.is_none_or(|name| it.listed.name.as_str() == name));
            rows(streams)
        }
        "fork" => {
            stream()?.fork_from(&StreamName::new(text(&command["source"]))?, None).await?;
            Value::Null
        }
        "erase" => json!(stream()?.erase().await?.deleted),
        "erasePrefix" => json!(client.erase(text(&command["prefix"]), None).await?.deleted),
        other => panic!("no command {other}"),
    })
}

fn value(bytes: &[u8]) -> Value {
    serde_json::from_slice(bytes).unwrap()
}

fn rows(streams: Vec<ViewedStream>) -> Value {
    let row = |it: ViewedStream| json!([it.listed.name, it.meta, value(&it.last.unwrap())]);
    streams.into_iter().map(row).collect()
}

fn item(fields: &Value) -> Item {
    let op = match text(&fields["kind"]) {
        "append" => Op::Append(keyed_append(fields)),
        "create" => Op::Create(Create { settings: ContentType::JSON.into(), ..Create::default() }),
        "delete" => Op::Delete,
        _ => Op::Inspect,
    };
    Item { name: StreamName::new(text(&fields["stream"])).unwrap(), op }
}

fn append<'a>(values: impl IntoIterator<Item = &'a Value>) -> Append {
    let bodies = Bodies::new(&Vec::from_iter(values.into_iter().map(Value::to_string))).unwrap();
    Append { content_type: ContentType::JSON, bodies, ..Append::default() }
}

fn keyed_append(fields: &Value) -> Append {
    let append = append(list(&fields["records"]));
    fields["key"].as_str().into_iter().fold(append, |append, key| append.with_key(key).unwrap())
}

fn expiry(seconds: &Value) -> Expiry {
    seconds.as_u64().map_or(Expiry::Never, |seconds| Expiry::Idle { seconds })
}

fn numbers(ack: Ack) -> Value {
    json!(ack.records.map(|records| [records.start.0, records.end.0]))
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap()
}

fn list(value: &Value) -> impl Iterator<Item = &Value> {
    value.as_array().into_iter().flatten()
}

/// The code that the other clients give the error.
fn code(error: &Error) -> String {
    let code = match error {
        Error::Refused(Refusal::NotFound) => "not_found",
        Error::Refused(Refusal::Unknown) => "unknown",
        Error::Refused(Refusal::Closed { .. }) => "closed",
        Error::Refused(Refusal::NotNext { .. }) => "not_next",
        Error::Refused(Refusal::StaleProducer { .. }) => "stale_producer",
        Error::Refused(Refusal::Overloaded(_)) => "overloaded",
        Error::Refused(Refusal::Unavailable) | Error::Unreachable(_) => "unavailable",
        Error::Rejected { status: 400 | 413, .. } => "invalid",
        Error::Refused(Refusal::MetaTooLarge) => "meta_too_large",
        Error::Refused(Refusal::KeyReused) => "key_reused",
        Error::Halted(_) => "halted",
        other => return format!("{other:?}"),
    };
    code.to_owned()
}
