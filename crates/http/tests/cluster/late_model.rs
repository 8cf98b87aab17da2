//! Every kind of change, late in every way, beside everything that can happen to its name meanwhile.
//!
//! Each case has a name of its own. Its change goes through a real door, and its client neither hangs up nor gives a
//! condition. Two things must hold:
//!
//! - A change whose name has gone on to another stream has no effect.
//! - Any other change is not refused.

use std::any::Any;
use std::time::Duration;

use freshet_admission::{ClientPool, Tenant};
use freshet_core::StreamName;
use freshet_core::stream::{Answer, Op, Refusal};
use freshet_http::MemoryPort;
use freshet_node::Node;
use freshet_rig::pauses::Pausable;
use freshet_rig::undo::{delete_and_keep, list_deleted, undelete};
use freshet_rig::{Rig, create, name, read_all, stamped};
use futures::future::join_all;
use hyper::Request;
use hyper::client::conn::http2::Builder;
use hyper_util::rt::{TokioExecutor, TokioIo};
use serde_json::json;

use crate::http::json_of;

/// Where the changes wait.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Wait {
    Pause,
    Backlog,
    UnreadSocket,
    ToBeAccepted,
    /// Between the relay and the owners.
    Link,
    /// In a backlog, at whose end the owner dies. The new owner knows only what is stored.
    BacklogAndFailover,
    /// The same, but the owner hands its shards over.
    BacklogAndHandoff,
    /// For a new owner, since the last has just died.
    Failover,
}

/// What happens to a name.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    Create,
    Append,
    Delete,
    Undo,
    Erase,
    ErasePrefix,
}

/// What has happened to a name before the change is sent, and what happens while that waits.
const HISTORIES: &[(&[Event], &[Event])] = {
    use Event::*;
    &[
        (&[], &[]),
        (&[], &[Create, Append]),
        (&[], &[Create, Append, Delete]),
        (&[], &[Erase]),
        (&[], &[ErasePrefix]),
        (&[Create, Append], &[]),
        (&[Create], &[Append]),
        (&[Create, Append], &[Delete]),
        (&[Create, Append], &[Erase]),
        (&[Create, Append], &[ErasePrefix]),
        (&[Create], &[Delete, Create, Append]),
        (&[Create], &[Erase, Create, Append]),
        (&[Create, Append], &[Delete, Undo]),
        (&[Create, Delete], &[]),
        (&[Create, Append, Delete], &[Undo]),
        (&[Create, Append, Delete, Undo], &[]),
        (&[Create, Delete, Create, Append], &[]),
        (&[Create, Erase, Create, Append], &[]),
    ]
};

#[derive(Clone, Copy, Debug)]
enum Change {
    /// Its method, its query and its headers. One that has `true` has a record too.
    Single(&'static str, &'static str, &'static [(&'static str, &'static str)], bool),
    /// The kind of a batch's item, and its fields.
    Item(&'static str, &'static str),
    /// The parameter of `/v1/erase`.
    Erasure(&'static str),
}

const CREATES: (&str, &str) = ("freshet-create", "true");
const PRODUCER: [(&str, &str); 3] =
    [("producer-id", "late"), ("producer-epoch", "0"), ("producer-seq", "0")];

/// These may reach a stream that has been created since they were sent.
const ADDING: &[Change] = &[
    Change::Single("POST", "", &[], true),
    Change::Single("POST", "", &[CREATES], true),
    Change::Single("POST", "", &PRODUCER, true),
    Change::Single("POST", "", &[CREATES, ("idempotency-key", "late")], true),
    Change::Single("PUT", "", &[], true),
    Change::Single("PUT", "", &[("stream-forked-from", "/v1/stream/streams/0")], false),
    Change::Item("create", "{}"),
    Change::Item("append", r#"{"base64": ["eA=="]}"#),
    Change::Item("append", r#"{"create": true, "base64": ["eA=="]}"#),
];

const UNDOING: &[Change] = &[
    Change::Single("POST", "", &[("freshet-trim", "true")], true),
    Change::Single("POST", "", &[("freshet-trim", "true"), CREATES], true),
    Change::Single("POST", "", &[("freshet-meta", r#"{"late": true}"#)], true),
    Change::Single("POST", "", &[("stream-closed", "true")], false),
    Change::Single("POST", "", &[("freshet-claim", "true")], false),
    Change::Single("PATCH", "", &[("freshet-meta", r#"{"late": true}"#)], false),
    Change::Single("PATCH", "", &[("stream-ttl", "none")], false),
    Change::Single("DELETE", "", &[], false),
    Change::Single("DELETE", "?before=0000000000000001_0000000000000000", &[], false),
    Change::Item("delete", "{}"),
    Change::Item("trim", r#"{"before": 1}"#),
    Change::Item("close", "{}"),
    Change::Item("claim", "{}"),
    Change::Erasure("stream"),
    Change::Erasure("prefix"),
];

#[derive(Debug)]
struct Case {
    name: StreamName,
    change: Change,
    is_undoing: bool,
    before: &'static [Event],
    meanwhile: &'static [Event],
}

impl Case {
    fn all(wait: Wait) -> Vec<Self> {
        let changes =
            ADDING.iter().map(|it| (it, false)).chain(UNDOING.iter().map(|it| (it, true)));
        // Nothing can happen to a name while it has no owner.
        let histories = HISTORIES.iter().filter(|it| wait != Wait::Failover || it.1.is_empty());
        let pairs = changes.flat_map(|change| histories.clone().map(move |it| (change, it)));
        // An erasure of a prefix that has begun on time also takes the kept copy of a stream that it was meant for.
        let pairs = pairs.filter(|((change, _), (_, meanwhile))| {
            wait != Wait::Link
                || !matches!(change, Change::Erasure("prefix"))
                || *meanwhile != [Event::Delete]
        });
        let case = |(number, ((&change, is_undoing), &(before, meanwhile)))| {
            let name = StreamName::new(&format!("late/{number}/s")).unwrap();
            Self { name, change, is_undoing, before, meanwhile }
        };
        pairs.enumerate().map(case).collect()
    }

    fn prefix(&self) -> &str {
        self.name.as_str().trim_end_matches('s')
    }

    fn is_overtaken(&self) -> bool {
        self.meanwhile.iter().any(|event| match event {
            Event::Delete | Event::Erase | Event::ErasePrefix => true,
            Event::Create | Event::Undo => self.is_undoing,
            Event::Append => false,
        })
    }

    fn request(&self) -> Request<String> {
        let request = match self.change {
            Change::Single(method, query, headers, has_record) => {
                let uri = format!("http://node/v1/stream/{}{query}", self.name);
                let request = Request::builder().method(method).uri(uri);
                let request = request.header("content-type", "application/octet-stream");
                let request =
                    headers.iter().fold(request, |it, &(name, value)| it.header(name, value));
                request.body("x".repeat(has_record.into()))
            }
            Change::Item(kind, fields) => {
                let mut fields: serde_json::Value = serde_json::from_str(fields).unwrap();
                fields["stream"] = json!(self.name);
                let request = Request::post("http://node/v1/batch");
                request
                    .header("content-type", "application/json")
                    .body(json!([{kind: fields}]).to_string())
            }
            Change::Erasure(parameter) => {
                let scope = if parameter == "prefix" { self.prefix() } else { self.name.as_str() };
                Request::post(format!("http://node/v1/erase?{parameter}={scope}"))
                    .body(String::new())
            }
        };
        request.unwrap()
    }

    async fn undergo(&self, events: &[Event], node: &Node) {
        let (name, streams) = (&self.name, node.streams(Tenant::DEFAULT));
        for event in events {
            match event {
                Event::Create => create(node, name).await,
                Event::Append => drop(node.call(name.clone(), stamped(0, "own")).await.unwrap()),
                Event::Delete => assert_eq!(delete_and_keep(node, name).await, None),
                Event::Undo => {
                    let kept = list_deleted(node).await.into_iter().rfind(|it| it.name == *name);
                    assert_eq!(undelete(node, &kept.unwrap()).await.undeleted, 1);
                }
                Event::Erase => drop(streams.erase(name.clone(), &|_| true).await.unwrap()),
                Event::ErasePrefix => {
                    drop(streams.erase_prefix(self.prefix(), None, &|_| true).await.unwrap())
                }
            }
        }
    }
}

/// All that a client can learn of each case's name.
async fn states(cases: &[Case], node: &Node) -> Vec<String> {
    let kept = list_deleted(node).await;
    let state = async |Case { name, .. }: &Case| {
        let found = node.call(name.clone(), Op::Inspect).await.map(|answer| {
            let Answer::Found(info) = answer else { panic!("{answer:?}") };
            (info.id, info.settings, info.first, info.closed, info.activity)
        });
        assert!(matches!(found, Ok(_) | Err(Refusal::NotFound)), "{found:?}");
        let kept = kept.iter().filter(|it| it.name == *name).count();
        format!("{found:?}, {:?}, {kept} kept", read_all(node, name).await)
    };
    join_all(cases.iter().map(state)).await
}

async fn check(wait: Wait, at_least_ms: u64) {
    let mut rig = Rig::new();
    let mut owners = rig.start(2).await;
    rig.config.weight = 0;
    let (front, machine) = Pausable::start(&mut rig).await;
    let (other, admission) = (rig.start(1).await.remove(0), front.admission());
    let cases = Case::all(wait);
    create(&front, &name(0)).await;
    join_all(cases.iter().map(|case| case.undergo(case.before, &other))).await;

    let port = MemoryPort::open(front.clone(), 2, u32::MAX);
    let (client, server) = tokio::io::duplex(1 << 20);
    // Otherwise the client would keep most requests to itself until the node has spoken.
    let mut builder = Builder::new(TokioExecutor::new());
    let opening = builder.initial_max_send_streams(cases.len() + 1).handshake(TokioIo::new(client));
    let (sender, driver) = opening.await.unwrap();
    tokio::spawn(driver);
    let mut server = Some(server);
    if let Some(server) = server.take_if(|_| wait != Wait::ToBeAccepted) {
        drop(port.connect(server).await);
    }
    // A relay hears of the owners' progress only now and then.
    rig.host.sleep(Duration::from_millis(500)).await;

    let hoard = |pool: &ClientPool, eighths: usize| {
        pool.charge(Tenant::DEFAULT, pool.memory().limit() / 8 * eighths)
    };
    let (requests, connections) = (&admission.requests, &admission.connections);
    let owner = owners
        .iter()
        .position(|it| it.map().shards_of(it.epoch().unwrap()).next().is_some())
        .unwrap();
    let hold: Box<dyn Any> = match wait {
        Wait::Pause => Box::new(machine.pause()),
        Wait::Backlog | Wait::BacklogAndFailover | Wait::BacklogAndHandoff => {
            Box::new(hoard(requests, 8))
        }
        Wait::UnreadSocket => Box::new([hoard(requests, 8), hoard(connections, 6)]),
        Wait::ToBeAccepted => Box::new(hoard(connections, 8)),
        Wait::Link => {
            ["node-0", "node-1"].into_iter().for_each(|it| rig.split.cut_link(["node-2", it]));
            Box::new(())
        }
        Wait::Failover => {
            drop(owners.remove(owner));
            Box::new(())
        }
    };
    let send = async |request: Request<String>| {
        let response = sender.clone().send_request(request).await.unwrap();
        let status = response.status().as_u16();
        let is_batch =
            response.headers().get("content-type").is_some_and(|it| it == "application/json");
        let error = if is_batch {
            json_of(response).await[0]["error"]["code"].clone()
        } else {
            json!(null)
        };
        (status, error)
    };
    let late = async {
        // This append begins the backlog, in which all later requests of its connection wait.
        let first = Request::post(format!("http://node/v1/stream/{}", name(0)));
        let first = first.header("content-type", "application/octet-stream").body("x".into());
        let rest = async {
            rig.host.sleep(Duration::from_millis(10)).await;
            join_all(cases.iter().map(|case| send(case.request()))).await
        };
        tokio::join!(send(first.unwrap()), rest).1
    };
    let accept = async {
        if let Some(server) = server {
            drop(port.connect(server).await);
        }
    };
    let meanwhile = async {
        let at_least = rig.host.sleep(Duration::from_millis(at_least_ms));
        rig.host.sleep(Duration::from_millis(50)).await;
        join_all(cases.iter().map(|case| case.undergo(case.meanwhile, &other))).await;
        let states = states(&cases, &other).await;
        at_least.await;
        match wait {
            Wait::BacklogAndHandoff => owners[owner].drain().await,
            Wait::BacklogAndFailover => drop(owners.remove(owner)),
            _ => rig.split.heal(),
        }
        drop(hold);
        states
    };
    let (answers, (), expected) = tokio::join!(late, accept, meanwhile);

    let found = states(&cases, &other).await;
    let mut faults = Vec::new();
    for (((case, answer), expected), found) in cases.iter().zip(answers).zip(expected).zip(found) {
        assert!(answer.0 != 400 && answer.0 != 428, "{case:?} is no valid request");
        let is_refused =
            matches!(answer.0, 429 | 503) || answer.1 == "unavailable" || answer.1 == "unknown";
        // A claim shows in no state, but its answer tells of it.
        let has_claimed =
            format!("{:?}", case.change).contains("claim") && answer == (200, json!(null));
        match case.is_overtaken() {
            true if found != expected || has_claimed => {
                faults.push(format!("{case:?} got {answer:?}, and turned {expected} into {found}"))
            }
            false if is_refused => faults.push(format!("{case:?} was refused: {answer:?}")),
            _ => {}
        }
    }
    assert!(faults.is_empty(), "{} of {} cases:\n{}", faults.len(), cases.len(), faults.join("\n"));
}

#[tokio::test(start_paused = true)]
async fn only_overtaken_changes_are_refused_after_a_short_pause() {
    check(Wait::Pause, 400).await;
}

#[tokio::test(start_paused = true)]
async fn only_overtaken_changes_are_refused_after_a_pause_that_gets_the_node_sealed() {
    check(Wait::Pause, 12_000).await;
}

#[tokio::test(start_paused = true)]
async fn only_overtaken_changes_are_refused_after_a_long_backlog() {
    check(Wait::Backlog, 12_000).await;
}

#[tokio::test(start_paused = true)]
async fn only_overtaken_changes_are_refused_from_an_unread_socket() {
    check(Wait::UnreadSocket, 3000).await;
}

#[tokio::test(start_paused = true)]
async fn only_overtaken_changes_are_refused_from_a_connection_that_has_waited_to_be_accepted() {
    check(Wait::ToBeAccepted, 400).await;
}

#[tokio::test(start_paused = true)]
async fn only_overtaken_changes_are_refused_from_a_stalled_link() {
    check(Wait::Link, 400).await;
}

#[tokio::test(start_paused = true)]
async fn only_overtaken_changes_are_refused_by_the_new_owner_after_a_failover() {
    check(Wait::BacklogAndFailover, 2000).await;
}

#[tokio::test(start_paused = true)]
async fn only_overtaken_changes_are_refused_after_a_handoff() {
    check(Wait::BacklogAndHandoff, 2000).await;
}

#[tokio::test(start_paused = true)]
async fn no_change_is_refused_because_a_failover_has_held_it() {
    check(Wait::Failover, 0).await;
}
