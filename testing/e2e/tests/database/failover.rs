//! A PostgreSQL primary with a synchronous standby, and what a node hears when either fails.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result};
use freshet_core::{LogPosition, NodeEpoch};
use freshet_harness::{Postgres, Silence, SilentHost};
use freshet_meta::{Answered, Commit, Database, EpochRow, Wanted, open};
use futures::future::{join_all, try_join_all};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Mutex;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::rig::{START, bytes, done, join, step};

/// What a node gives a heartbeat or a seal, however often they have failed.
const ATTEMPT: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const STUCK: &str = "from pg_stat_activity where wait_event = 'SyncRep'";

/// A primary and its standby, whose log has one command: the join of `node`.
pub struct Pair {
    pub primary: Postgres,
    pub standby: Postgres,
    node: NodeEpoch,
    _logs: TempDir,
}

impl Pair {
    pub async fn start(pgbouncer: bool) -> Result<Self> {
        let logs = TempDir::new()?;
        let primary = Postgres::start(&logs.path().join("log"), pgbouncer).await?;
        let db = open(&primary.url()).await?;
        db.identify(bytes("cluster")).await?;
        let node = join(&*db, 1).await?;
        let standby = primary.start_standby(pgbouncer).await?;
        Ok(Self { primary, standby, node, _logs: logs })
    }

    async fn kill_standby(&mut self) -> Result<()> {
        self.standby.kill().await?;
        self.primary.wait_until("not exists (select from pg_stat_replication)").await
    }

    fn release(&self) -> Commit {
        Commit { command: Some(bytes("release")), ..step(self.node, 1) }
    }
}

async fn open_both(a: SocketAddr, b: SocketAddr, options: &str) -> Result<Arc<dyn Database>> {
    Ok(open(&format!("postgres://freshet@{a},{b}/postgres{options}")).await?)
}

/// The answer to one attempt, if it gets one.
async fn attempt<T>(call: impl Future<Output = Answered<T>>) -> Option<T> {
    timeout(ATTEMPT, call).await.ok()?.ok()
}

pub async fn retry<T, F: Future<Output = Answered<T>>>(call: impl Fn() -> F) -> Result<T> {
    let attempts = async {
        loop {
            match attempt(call()).await {
                Some(answer) => return answer,
                None => sleep(Duration::from_millis(20)).await,
            }
        }
    };
    timeout(PATIENCE, attempts).await.context("no attempt was answered")
}

/// Checks that no call is answered whose answer depends on where the log ends, for a node that has
/// seen it end at `seen`.
async fn assert_log_is_unavailable(db: &dyn Database, node: NodeEpoch, seen: LogPosition) {
    assert_eq!(attempt(db.identity()).await, None);
    assert_eq!(attempt(db.catch_up(seen)).await, None);
    assert_eq!(attempt(db.metadata_snapshot(&Wanted::Epochs)).await, None);
    assert_eq!(attempt(db.commit(seen, &step(node, 1))).await, None);
    assert_eq!(attempt(db.join(seen, 1, bytes("join"))).await, None);
    assert_eq!(attempt(db.seal(seen, NodeEpoch(99), bytes("seal"))).await, None);
    assert_eq!(attempt(db.finish(seen, EpochRow::default(), &[], bytes("finish"))).await, None);
    assert_eq!(attempt(db.propose(seen, bytes("order"))).await, None);
}

#[tokio::test]
async fn short_attempts_reach_the_promoted_standby_however_the_old_primary_is_silent() -> Result<()>
{
    let mut pair = Pair::start(false).await?;
    pair.primary.kill().await?;
    pair.standby.promote().await?;
    let anywhere = "127.0.0.1:0".parse()?;
    let black_hole = SilentHost::at(anywhere, Silence::BlackHole).await?;
    let hang = SilentHost::at(anywhere, Silence::Hang).await?;

    let reach = async |silent| {
        // No handshake times out during the test, so giving a call up must be what starts the search.
        let db = open_both(silent, pair.standby.address(), "?connect_timeout=600").await?;
        retry(|| db.write_heartbeat(pair.node, bytes(""), bytes("well"))).await?;
        // The other connections go straight to the host that the heartbeats have found.
        timeout(PATIENCE, db.catch_up(START)).await??;
        anyhow::Ok(timeout(PATIENCE, db.propose(START, bytes("order"))).await??)
    };
    try_join_all([black_hole.address()?, hang.address()?, pair.primary.address()].map(reach))
        .await?;
    Ok(())
}

#[tokio::test]
async fn a_handshake_that_takes_longer_than_any_attempt_is_finished() -> Result<()> {
    let pair = Pair::start(false).await?;
    let (listener, server) = (TcpListener::bind("127.0.0.1:0").await?, pair.primary.address());
    let url = format!("postgres://freshet@{}/postgres?connect_timeout=20", listener.local_addr()?);
    tokio::spawn(async move {
        while let Ok((mut node, _)) = listener.accept().await {
            tokio::spawn(async move {
                sleep(ATTEMPT * 3 / 2).await;
                tokio::io::copy_bidirectional(&mut node, &mut TcpStream::connect(server).await?)
                    .await
            });
        }
    });
    let db = open(&url).await?;
    retry(|| db.write_heartbeat(pair.node, bytes(""), bytes("well"))).await.map(drop)
}

#[tokio::test]
async fn a_handshake_that_leaves_its_attempt_too_little_time_is_not_wasted() -> Result<()> {
    let pair = Pair::start(false).await?;
    let (listener, server) = (TcpListener::bind("127.0.0.1:0").await?, pair.primary.address());
    let url = format!("postgres://freshet@{}/postgres?sslmode=disable", listener.local_addr()?);
    tokio::spawn(async move {
        while let Ok((node, _)) = listener.accept().await {
            tokio::spawn(async move {
                let (mut from_node, mut to_node) = node.into_split();
                let (mut from_server, mut to_server) =
                    TcpStream::connect(server).await?.into_split();
                tokio::spawn(async move { tokio::io::copy(&mut from_server, &mut to_node).await });
                // The handshake and the statement are one message each.
                let mut message = [0; 4096];
                while let length @ 1.. = from_node.read(&mut message).await? {
                    sleep(ATTEMPT * 11 / 20).await;
                    to_server.write_all(&message[..length]).await?;
                }
                std::io::Result::Ok(())
            });
        }
    });
    let db = open(&url).await?;
    retry(|| db.write_heartbeat(pair.node, bytes(""), bytes("well"))).await.map(drop)
}

/// A way to the server on which a test can close each connection, and stop new ones.
struct Gate {
    address: SocketAddr,
    connections: Arc<Mutex<Vec<JoinHandle<()>>>>,
    is_shut: Arc<AtomicBool>,
}

impl Gate {
    /// While it is shut, new connections get no answer if it `hangs`, and are otherwise closed.
    async fn to(server: SocketAddr, hangs: bool) -> Result<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let address = listener.local_addr()?;
        let gate = Self { address, connections: Arc::default(), is_shut: Arc::default() };
        let (connections, is_shut) = (gate.connections.clone(), gate.is_shut.clone());
        tokio::spawn(async move {
            let mut unanswered = Vec::new();
            while let Ok((mut node, _)) = listener.accept().await {
                if is_shut.load(Relaxed) {
                    unanswered.extend(hangs.then_some(node));
                    continue;
                }
                connections.lock().await.push(tokio::spawn(async move {
                    let Ok(mut server) = TcpStream::connect(server).await else { return };
                    drop(tokio::io::copy_bidirectional(&mut node, &mut server).await);
                }));
            }
        });
        Ok(gate)
    }
}

/// Makes a call in each of the four sessions, the heartbeats' first. No call is given up, since that
/// would close a connection.
async fn use_every_session(db: &dyn Database, node: NodeEpoch) -> Result<()> {
    let calls = async {
        db.write_heartbeat(node, bytes(""), bytes("well")).await?;
        while db.catch_up(START).await.is_err() {
            sleep(RETRY_PAUSE).await;
        }
        while db.propose(START, bytes("order")).await.is_err() {
            sleep(RETRY_PAUSE).await;
        }
        while db.metadata_snapshot(&Wanted::Epochs).await.is_err() {
            sleep(RETRY_PAUSE).await;
        }
        Ok(())
    };
    timeout(PATIENCE, calls).await.context("a call was never answered")?
}

#[tokio::test]
async fn a_node_that_heartbeats_can_make_every_call_while_no_connection_can_be_opened() -> Result<()>
{
    let pair = Pair::start(false).await?;
    let check = async |lost: &[usize], hangs| {
        let gate = Gate::to(pair.primary.address(), hangs).await?;
        let db = open(&format!("postgres://freshet@{}/postgres", gate.address)).await?;
        use_every_session(&*db, pair.node).await?;
        gate.is_shut.store(true, Relaxed);
        let mut connections = gate.connections.lock().await;
        for &index in lost {
            connections[index].abort();
            drop((&mut connections[index]).await);
        }
        let all_reopened = connections.len() + lost.len();
        drop(connections);
        use_every_session(&*db, pair.node).await.context(format!("without {lost:?}"))?;

        gate.is_shut.store(false, Relaxed);
        let reopen = async {
            while gate.connections.lock().await.len() < all_reopened {
                use_every_session(&*db, pair.node).await?;
                sleep(RETRY_PAUSE).await;
            }
            anyhow::Ok(())
        };
        timeout(PATIENCE, reopen).await.context("it goes on borrowing")?
    };
    let cases = [&[1][..], &[2], &[3], &[1, 2, 3]];
    try_join_all(cases.into_iter().flat_map(|lost| [check(lost, false), check(lost, true)]))
        .await
        .map(drop)
}

/// Passes messages on. From the first that has over `mtu` bytes while `is_narrow`, it drops them all.
async fn forward(
    mut from: OwnedReadHalf,
    mut to: OwnedWriteHalf,
    mtu: usize,
    is_narrow: Arc<AtomicBool>,
) -> Result<()> {
    let (mut message, mut is_stuck) = (vec![0; 1 << 16], false);
    while let length @ 1.. = from.read(&mut message).await? {
        is_stuck |= length > mtu && is_narrow.load(Relaxed);
        if !is_stuck {
            to.write_all(&message[..length]).await?;
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_node_that_only_small_packets_connect_to_the_database_falls_silent_and_cannot_join()
-> Result<()> {
    let pair = Pair::start(false).await?;
    let check = async |(up, down)| {
        let (listener, server) = (TcpListener::bind("127.0.0.1:0").await?, pair.primary.address());
        let url = format!("postgres://freshet@{}/postgres?sslmode=disable", listener.local_addr()?);
        let is_narrow = Arc::new(AtomicBool::new(false));
        let switch = is_narrow.clone();
        tokio::spawn(async move {
            while let Ok((node, _)) = listener.accept().await {
                let Ok(server) = TcpStream::connect(server).await else { return };
                let (node, server) = (node.into_split(), server.into_split());
                tokio::spawn(forward(node.0, server.1, up, switch.clone()));
                tokio::spawn(forward(server.0, node.1, down, switch.clone()));
            }
        });
        let db = open(&url).await?;
        use_every_session(&*db, pair.node).await?;
        is_narrow.store(true, Relaxed);
        let heartbeat = || attempt(db.write_heartbeat(pair.node, bytes(""), bytes("well")));
        let mut answered = 0;
        while heartbeat().await.is_some() {
            answered += 1;
            assert!(answered < 20, "the heartbeats go on");
        }
        assert_eq!(attempt(db.read_heartbeats()).await, None);
        assert_eq!(heartbeat().await, None);
        assert_eq!(attempt(db.join(START, 2, bytes("join"))).await, None);
        is_narrow.store(false, Relaxed);
        use_every_session(&*db, pair.node).await
    };
    try_join_all([(1400, usize::MAX), (usize::MAX, 1400)].map(check)).await.map(drop)
}

#[tokio::test]
async fn a_standby_that_lags_is_unavailable_and_not_a_database_that_lost_history() -> Result<()> {
    for pgbouncer in [false, true] {
        let pair = Pair::start(pgbouncer).await?;
        pair.standby.query("select pg_wal_replay_pause()").await?;
        pair.standby.wait_until("pg_get_wal_replay_pause_state() = 'paused'").await?;
        let seen = LogPosition(2);
        assert_eq!(open(&pair.primary.url()).await?.propose(START, bytes("")).await?, done(2));

        let lagging = open(&pair.standby.url()).await?;
        assert_log_is_unavailable(&*lagging, pair.node, seen).await;
        // Nor may it tell an owner that there is no news, or show heartbeats that have grown old.
        assert_eq!(attempt(lagging.catch_up(LogPosition(1))).await, None);
        assert_eq!(attempt(lagging.read_heartbeats()).await, None);

        for options in ["", "?target_session_attrs=read-write"] {
            let db = open_both(pair.standby.address(), pair.primary.address(), options).await?;
            assert_eq!(retry(|| db.identity()).await?, Some(bytes("cluster")));
            assert_eq!(retry(|| db.catch_up(seen)).await?.end, seen);
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_former_primary_that_comes_back_is_unavailable_and_left_for_its_successor() -> Result<()>
{
    let mut pair = Pair::start(false).await?;
    pair.primary.kill().await?;
    pair.standby.promote().await?;
    let seen = LogPosition(2);
    assert_eq!(open(&pair.standby.url()).await?.propose(START, bytes("")).await?, done(2));

    pair.primary.restart().await?;
    assert_log_is_unavailable(&*open(&pair.primary.url()).await?, pair.node, seen).await;
    let db = open_both(pair.primary.address(), pair.standby.address(), "").await?;
    assert_eq!(retry(|| db.catch_up(seen)).await?.end, seen);
    Ok(())
}

#[tokio::test]
async fn a_primary_that_its_standby_has_replaced_tells_no_owner_that_there_is_no_news() -> Result<()>
{
    let pair = Pair::start(false).await?;
    let former = open(&pair.primary.url()).await?;
    let seen = retry(|| former.catch_up(START)).await?.end;
    pair.standby.promote().await?;
    open(&pair.standby.url()).await?.seal(seen, pair.node, bytes("seal")).await?;
    assert_eq!(attempt(former.catch_up(seen)).await, None);
    Ok(())
}

#[tokio::test]
async fn attempts_that_are_given_up_while_the_standby_is_down_do_not_pile_up() -> Result<()> {
    let check = async |pgbouncer| {
        let mut pair = Pair::start(pgbouncer).await?;
        let url = pair.primary.url();
        let nodes = try_join_all([(); 3].map(|()| open(&url))).await?;
        pair.kill_standby().await?;
        let commit = pair.release();
        for _ in 0..8 {
            let answers = join_all(nodes.iter().map(|db| attempt(db.commit(START, &commit)))).await;
            assert_eq!(answers, [None; 3]);
        }
        let waiting = format!("select count(*) {STUCK} or wait_event_type = 'Lock'");
        let waiting: usize = pair.primary.query(&waiting).await?.parse()?;
        assert!(waiting <= nodes.len(), "{waiting} sessions are waiting");
        retry(|| nodes[0].write_heartbeat(pair.node, bytes(""), bytes("well"))).await?;

        pair.standby.restart().await?;
        assert_eq!(retry(|| nodes[0].commit(START, &commit)).await?, done(2));
        anyhow::Ok(())
    };
    try_join_all([false, true].map(check)).await.map(drop)
}

#[tokio::test]
async fn nobody_hears_of_a_commit_that_is_visible_but_not_on_the_standby() -> Result<()> {
    let check = async |(pgbouncer, restarts)| {
        let mut pair = Pair::start(pgbouncer).await?;
        let (db, commit) = (open(&pair.primary.url()).await?, pair.release());
        pair.kill_standby().await?;
        let end_the_wait = async {
            pair.primary.wait_until(&format!("exists (select {STUCK})")).await?;
            if restarts {
                pair.primary.kill().await?;
                pair.primary.restart().await
            } else {
                pair.primary
                    .query(&format!("select pg_cancel_backend(pid) {STUCK}"))
                    .await
                    .map(drop)
            }
        };
        let (answer, ended) = tokio::join!(db.commit(START, &commit), end_the_wait);
        ended?;
        assert!(answer.is_err(), "the commit gave {answer:?}");
        pair.primary.wait_until("last = 2 from freshet.log").await?;
        assert_log_is_unavailable(&*db, pair.node, LogPosition(1)).await;

        // The failover loses the commit, which is then simply made again.
        pair.primary.kill().await?;
        pair.standby.restart().await?;
        pair.standby.promote().await?;
        let db = open(&pair.standby.url()).await?;
        assert_eq!(retry(|| db.catch_up(START)).await?.end, LogPosition(1));
        assert_eq!(retry(|| db.commit(LogPosition(1), &commit)).await?, done(2));
        anyhow::Ok(())
    };
    try_join_all([(false, false), (true, false), (false, true)].map(check)).await.map(drop)
}

#[tokio::test]
async fn another_applications_wait_for_the_standby_stops_no_write() -> Result<()> {
    let Pair { primary, standby, .. } = &Pair::start(false).await?;
    let db = open(&primary.url()).await?;
    standby.query("alter system set recovery_min_apply_delay = '1h'").await?;
    standby.query("select pg_reload_conf()").await?;
    standby.wait_until("current_setting('recovery_min_apply_delay') = '1h'").await?;
    let neighbour = async {
        loop {
            primary
                .query("set synchronous_commit = remote_apply; create table t (); drop table t")
                .await?;
        }
    };
    let write = async {
        primary
            .wait_until(&format!(
                "exists (select {STUCK} and query_start < now() - interval '1 s')"
            ))
            .await?;
        assert_eq!(db.propose(START, bytes("order")).await?, done(2));

        // A node replaces the function of an earlier release as it starts.
        let earlier = format!(
            "set synchronous_commit = local;
             create or replace function freshet.make_durable() returns void language plpgsql as $$
             begin if exists (select {STUCK}) then raise 'commits are waiting'; end if; end $$"
        );
        primary.query(&earlier).await?;
        assert!(db.propose(START, bytes("order")).await.is_err());
        retry(|| db.identity()).await?;
        assert_eq!(db.propose(START, bytes("order")).await?, done(3));
        Ok(())
    };
    tokio::select! {
        written = write => written,
        failed = neighbour => failed,
    }
}
