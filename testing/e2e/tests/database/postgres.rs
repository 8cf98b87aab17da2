//! What PostgreSQL's locks, settings and connections must not do to a cluster.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use freshet_core::LogPosition;
use freshet_harness::Postgres;
use freshet_meta::{Commit, Database, Pairing, Rebuilt, TableRow, Wanted, open};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::timeout;

use crate::rig::{START, bytes, done, epoch, join, row, step};

const PATIENCE: Duration = Duration::from_secs(10);

async fn start() -> Result<(Postgres, Arc<dyn Database>, TempDir)> {
    let logs = TempDir::new()?;
    let server = Postgres::start(&logs.path().join("log"), false).await?;
    let db = open(&server.url()).await?;
    db.identify(bytes("cluster")).await?;
    Ok((server, db, logs))
}

async fn until(server: &Postgres, condition: &str) -> Result<()> {
    let query = format!("select exists (select from pg_stat_activity where {condition})");
    let holds = async {
        while server.query(&query).await? != "t" {}
        Ok(())
    };
    timeout(PATIENCE, holds).await.context(query.clone())?
}

/// A way to the server whose first connection freezes in its first call, and then neither sends nor
/// reads. Later connections work.
async fn freezer(server: SocketAddr, sends_sync: bool) -> Result<(String, mpsc::Receiver<()>)> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let url = format!("postgres://freshet@{}/postgres?sslmode=disable", listener.local_addr()?);
    let (freeze, frozen) = mpsc::channel(1);
    tokio::spawn(async move {
        let (mut node, mut first) = (listener.accept().await?.0, TcpStream::connect(server).await?);
        pass_on(&mut node, &mut first, false).await?;
        while pass_on(&mut first, &mut node, true).await? != b'Z' {}
        // A call ends with a simple query or with `Sync`. The worst pause is just before the latter.
        let mut kind = [0];
        while node.peek(&mut kind).await? == 1 && (sends_sync || kind != *b"S") {
            if b"QS".contains(&pass_on(&mut node, &mut first, true).await?) {
                break;
            }
        }
        freeze.send(()).await?;
        while let Ok((mut node, _)) = listener.accept().await {
            tokio::io::copy_bidirectional(&mut node, &mut TcpStream::connect(server).await?)
                .await?;
        }
        anyhow::Ok(())
    });
    Ok((url, frozen))
}

/// Copies one message, and returns its kind. Only the start-up message has none.
async fn pass_on(from: &mut TcpStream, to: &mut TcpStream, has_kind: bool) -> Result<u8> {
    let mut message = if has_kind { vec![from.read_u8().await?] } else { vec![] };
    let length = from.read_u32().await?;
    message.extend(length.to_be_bytes());
    from.take(u64::from(length) - 4).read_to_end(&mut message).await?;
    to.write_all(&message).await?;
    Ok(message[0])
}

#[tokio::test]
async fn a_node_frozen_in_a_commit_stalls_nobody_and_recovers_by_dropping_the_call() -> Result<()> {
    let (server, db, _logs) = start().await?;
    let node = join(&*db, 1).await?;
    let (url, mut frozen) = freezer(server.address(), false).await?;
    let victim = open(&url).await?;
    let commit = Commit { command: Some(bytes("release")), ..step(node, 1) };
    tokio::select! {
        answer = victim.commit(START, &commit) => panic!("a frozen call gave {answer:?}"),
        _ = frozen.recv() => {}
    }
    let committed = async {
        while db.catch_up(START).await?.end.0 < 2 {}
        anyhow::Ok(())
    };
    timeout(PATIENCE, committed).await??;
    assert_eq!(timeout(PATIENCE, victim.commit(START, &commit)).await??, done(2));
    assert_eq!(timeout(PATIENCE, db.seal(START, node, bytes("seal"))).await??, done(3));
    Ok(())
}

#[tokio::test]
async fn a_node_that_stops_reading_a_large_snapshot_stalls_nobody_nor_its_heartbeat() -> Result<()>
{
    let (server, db, _logs) = start().await?;
    let node = join(&*db, 1).await?;
    let large = |serial| TableRow { table: vec![0; 1 << 20].into(), ..row(node.0, serial) };
    db.commit(START, &Commit { add: (1..32).map(large).collect(), ..step(node, 1) }).await?;
    let (url, _frozen) = freezer(server.address(), true).await?;
    let victim = open(&url).await?;
    let others = async {
        until(&server, "wait_event = 'ClientWrite'").await?;
        victim.write_heartbeat(node, bytes(""), bytes("well")).await?;
        db.identify(bytes("newcomer")).await?;
        db.commit(START, &step(node, 2)).await?;
        db.seal(START, node, bytes("seal")).await?;
        anyhow::Ok(db.finish(START, epoch(&*db, node).await?, &[], bytes("finish")).await?)
    };
    tokio::select! {
        _ = victim.metadata_snapshot(&Wanted::Everything) => panic!("a frozen call was answered"),
        finished = timeout(PATIENCE, others) => assert_eq!(finished??, done(3)),
    }
    Ok(())
}

#[tokio::test]
async fn the_logs_lock_delays_neither_checkpoints_nor_heartbeats_nor_catching_up() -> Result<()> {
    let (server, db, _logs) = start().await?;
    let node = join(&*db, 1).await?;
    let other = open(&server.url()).await?;
    let checks = async {
        until(&server, "wait_event = 'PgSleep'").await?;
        assert_eq!(db.commit(START, &step(node, 1)).await?, done(1));
        let meanwhile = async {
            until(&server, "wait_event_type = 'Lock'").await?;
            other.write_heartbeat(node, bytes(""), bytes("well")).await?;
            other.read_heartbeats().await?;
            anyhow::Ok(other.catch_up(START).await?.end.0)
        };
        tokio::select! {
            answer = other.propose(START, bytes("")) => panic!("the lock let {answer:?} past"),
            end = meanwhile => end,
        }
    };
    tokio::select! {
        held = server.query("select from freshet.log for update; select pg_sleep(60)") => {
            panic!("the lock was let go: {held:?}")
        }
        end = timeout(PATIENCE, checks) => assert_eq!(end??, 1),
    }
    Ok(())
}

#[tokio::test]
async fn writes_wait_for_the_disk_even_if_the_server_would_not() -> Result<()> {
    let (mut server, db, _logs) = start().await?;
    // Nothing but a commit that asks for it flushes the server's log within a test's time.
    server.query("alter system set synchronous_commit = off").await?;
    server.query("alter system set wal_writer_delay = '10s'").await?;
    server.kill().await?;
    server.restart().await?;

    // No call fails, although the connections are those of a server that is gone.
    let node = join(&*db, 1).await?;
    server.kill().await?;
    server.restart().await?;
    assert_eq!(db.commit(START, &step(node, 1)).await?, done(1));
    server.kill().await?;
    server.restart().await?;
    assert_eq!(db.metadata_snapshot(&Wanted::Everything).await?.tables, [row(node.0, 1)]);
    Ok(())
}

#[tokio::test]
async fn a_schema_of_another_version_is_refused() -> Result<()> {
    let (server, db, _logs) = start().await?;
    server.query("update freshet.cluster set version = 99").await?;
    assert!(db.identify(bytes("")).await.unwrap_err().to_string().contains("version 99"));
    Ok(())
}

#[tokio::test]
async fn asking_for_tls_never_falls_back_to_plain_text() -> Result<()> {
    let (server, _, _logs) = start().await?;
    let db = open(&format!("{}?sslmode=require", server.url())).await?;
    assert!(db.read_heartbeats().await.unwrap_err().to_string().contains("TLS"));
    Ok(())
}

#[tokio::test]
async fn no_error_repeats_the_password() -> Result<()> {
    let down = open("postgres://me:s3cret@127.0.0.1:1/db").await?;
    assert!(!format!("{:?}", down.read_heartbeats().await.unwrap_err()).contains("s3cret"));
    for url in ["mysql://me:s3cret@host/db", "postgres://me:a@b?s3cret=@host/db"] {
        let error = open(url).await.err().context("it was opened")?;
        assert!(!format!("{error} {error:?}").contains("s3cret"));
    }
    Ok(())
}

#[tokio::test]
async fn a_node_that_died_before_the_clock_went_back_does_not_pass_for_alive() -> Result<()> {
    let (server, db, _logs) = start().await?;
    join(&*db, 1).await?;
    server.query("update freshet.heartbeats set at = at + interval '1 day'").await?;
    assert!(db.read_heartbeats().await?[0].age > Duration::from_secs(3600));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_incarnation_outlasts_writes_and_vacuums_but_no_kind_of_restore() -> Result<()> {
    let (mut server, db, _logs) = start().await?;
    let incarnation = async || {
        let answered = async {
            loop {
                if let Ok(snapshot) = db.metadata_snapshot(&Wanted::Epochs).await {
                    return snapshot.incarnation;
                }
            }
        };
        timeout(PATIENCE, answered).await
    };
    let (first, backup) = (incarnation().await?, server.backup().await?);
    join(&*db, 1).await?;
    server.query("vacuum freeze").await?;
    assert_eq!(incarnation().await?, first);

    server.restore(&backup).await?;
    let second = incarnation().await?;
    assert_ne!(second, first);

    let reload = "with dumped as (delete from freshet.cluster returning *) \
                  insert into freshet.cluster select * from dumped";
    server.query(reload).await?;
    assert_ne!(incarnation().await?, second);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_database_that_is_made_from_a_template_is_another_incarnation() -> Result<()> {
    let (server, _db, _logs) = start().await?;
    let open = async |name| {
        freshet_meta::open(&format!("postgres://freshet@{}/{name}", server.address())).await
    };
    server.query("create database original").await?;
    let original = open("original").await?;
    original.identify(bytes("cluster")).await?;
    let incarnation = original.metadata_snapshot(&Wanted::Epochs).await?.incarnation;
    drop(original);

    server.query("create database copy template original").await?;
    assert_ne!(
        open("copy").await?.metadata_snapshot(&Wanted::Epochs).await?.incarnation,
        incarnation
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lineage_outlasts_a_restart_and_is_not_copied() -> Result<()> {
    let (mut server, _db, _logs) = start().await?;
    let address = server.address();
    let lineage_of = async |name| -> Result<_> {
        let db = freshet_meta::open(&format!("postgres://freshet@{address}/{name}")).await?;
        db.identify(bytes("cluster")).await?;
        Ok(db.lineage(None).await?)
    };
    server.query("create database original").await?;
    let lineage = lineage_of("original").await?;
    server.kill().await?;
    server.restart().await?;
    server.query("create database copy template original").await?;
    assert_eq!(lineage_of("original").await?, lineage);
    assert_ne!(lineage_of("copy").await?, lineage);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dump_of_a_restored_dump_has_another_lineage_on_a_server_from_the_same_image()
-> Result<()> {
    let logs = TempDir::new()?;
    let mut server = Postgres::start(&logs.path().join("log"), false).await?;
    let image = server.backup().await?;
    open(&server.url()).await?.identify(bytes("cluster")).await?;
    let mut lineages = vec![open(&server.url()).await?.lineage(None).await?];
    for _ in 0..3 {
        let dump = server.dump().await?;
        server.restore(&image).await?;
        server.query(&dump).await?;
        let db = open(&server.url()).await?;
        let lineage = db.lineage(*lineages.last().unwrap()).await?;
        assert!(!lineages.contains(&lineage));
        server.query("vacuum full").await?;
        assert_eq!(db.lineage(None).await?, lineage);
        lineages.push(lineage);
    }
    Ok(())
}

/// A cluster's database, and the URL of a role that may use its schema but not change it.
async fn start_with_restricted_role() -> Result<(Postgres, String, TempDir)> {
    let logs = TempDir::new()?;
    let server = Postgres::start(&logs.path().join("log"), false).await?;
    open(&server.url()).await?.identify(bytes("cluster")).await?;
    server
        .query("create role restricted login in role pg_read_all_data, pg_write_all_data")
        .await?;
    let url = server.url().replace("//freshet", "//restricted");
    Ok((server, url, logs))
}

#[tokio::test]
async fn the_lineage_can_be_read_though_a_trigger_forbids_changes_to_the_schema() -> Result<()> {
    let (server, url, _logs) = start_with_restricted_role().await?;
    let forbid = "create function forbid() returns event_trigger language plpgsql as $$ begin raise 'no'; end $$;
        create event trigger forbid on ddl_command_start execute function forbid()";
    server.query(forbid).await?;
    open(&url).await?.lineage(None).await?;
    Ok(())
}

#[tokio::test]
async fn a_grant_to_the_nodes_role_does_not_change_the_lineage() -> Result<()> {
    let (server, url, _logs) = start_with_restricted_role().await?;
    let db = open(&url).await?;
    let before = db.lineage(None).await?;
    server.query("grant create on schema freshet to restricted").await?;
    assert_eq!(db.lineage(before).await?, before);
    // A node may die between reading the lineage with its number and recording it.
    assert_ne!(db.lineage(None).await?, before);
    assert_eq!(db.lineage(before).await?, before);
    Ok(())
}

#[tokio::test]
async fn a_number_from_a_dump_is_no_part_of_the_lineage() -> Result<()> {
    let (server, url, _logs) = start_with_restricted_role().await?;
    let (owner, restricted) = (open(&server.url()).await?, open(&url).await?);
    let original = owner.lineage(None).await?;
    let dump = server.dump().await?;
    let comment =
        dump.lines().find(|it| it.starts_with("COMMENT ON TYPE freshet.lineage")).unwrap();
    let restore = "drop type freshet.lineage; create type freshet.lineage as enum ()";
    server.query(&format!("{restore}; {comment}")).await?;
    let restored = restricted.lineage(original).await?;
    assert_ne!(restored, original);
    assert_eq!(owner.lineage(restored).await?, restored);
    Ok(())
}

#[tokio::test]
async fn no_statement_is_compiled_however_costly_the_planner_thinks_it() -> Result<()> {
    let (server, _db, _logs) = start().await?;
    let compiled = "select count(*) from pg_proc
        where pronamespace = 'freshet'::regnamespace and proname <> 'fingerprint'
        and proconfig is distinct from array['jit=off']";
    assert_eq!(server.query(compiled).await?, "0");
    Ok(())
}

#[tokio::test]
async fn a_publication_of_all_tables_stops_no_write_even_in_the_schema_of_an_earlier_release()
-> Result<()> {
    let (server, db, _logs) = start().await?;
    // With a standby, every call writes to `barriers`.
    let _standby = server.start_standby(false).await?;
    server.query("create publication everything for all tables").await?;
    // This writes to every table.
    let replace = async |position| {
        let (identity, map) = (bytes("cluster"), bytes("map"));
        let (position, pairing) = (LogPosition(position), Pairing::default());
        db.replace(&Rebuilt { identity, pairing, position, map, tables: Vec::new() }).await
    };
    replace(10).await?;

    let before = db.catch_up(START).await?.incarnation;
    for table in ["barriers", "cluster", "log", "pairing", "snapshot"] {
        server.query(&format!("alter table freshet.{table} replica identity default")).await?;
    }
    assert_eq!(db.identity().await?, Some(bytes("cluster")));
    assert_eq!(db.catch_up(START).await?.incarnation, before);
    Ok(replace(20).await?)
}

/// The schema begins as 0.3.0 left it, and the work is counted in pages.
#[tokio::test]
async fn a_heartbeat_and_its_reading_pass_none_of_the_versions_that_an_open_transaction_keeps()
-> Result<()> {
    const OTHERS: &str = "backend_type = 'client backend' and pid <> pg_backend_pid() \
        and query not like '%pg_sleep%'";
    let (server, db, _logs) = start().await?;
    let node = join(&*db, 1).await?;
    let earlier = "alter table freshet.heartbeats set (autovacuum_enabled = false), \
        drop constraint heartbeats_pkey, add primary key (node)";
    server.query(earlier).await?;
    db.identity().await?;
    drop(db);
    let report = |number: usize| bytes("report ".repeat(number.min(1) * 50 + number % 2));
    // A session counts its pages at the latest when it ends.
    let pages_after = async |beats: std::ops::Range<usize>| -> Result<u64> {
        let db = open(&server.url()).await?;
        for number in beats {
            assert!(db.write_heartbeat(node, report(number), report(number + 1)).await?);
            assert_eq!(db.read_heartbeats().await?[0].report, report(number + 1));
        }
        drop(db);
        let has_ended = format!("not exists (select from pg_stat_activity where {OTHERS})");
        server.wait_until(&has_ended).await?;
        let pages = "select heap_blks_hit + heap_blks_read + idx_blks_hit + idx_blks_read \
            from pg_statio_user_tables where relname = 'heartbeats'";
        Ok(server.query(pages).await?.parse()?)
    };
    let measure = async {
        until(&server, "wait_event = 'PgSleep'").await?;
        let before = pages_after(0..1000).await?;
        let each = (pages_after(1000..1100).await? - before) / 100;
        assert!((1..50).contains(&each), "{each} pages");
        Ok(())
    };
    tokio::select! {
        ended = server.query("select pg_sleep(600)") => panic!("{ended:?}"),
        measured = measure => measured,
    }
}

#[tokio::test]
async fn the_heartbeats_new_key_is_used_at_once_though_an_older_transaction_is_open() -> Result<()>
{
    let (server, db, _logs) = start().await?;
    join(&*db, 1).await?;
    let earlier = "alter table freshet.heartbeats drop constraint heartbeats_pkey, add primary key (node); \
        create table unrelated ()";
    server.query(earlier).await?;
    let upgrade = async {
        until(&server, "wait_event = 'PgSleep'").await?;
        server.query("update freshet.heartbeats set at = clock_timestamp()").await?;
        db.identity().await?;
        let explain = "set enable_sort = off; \
            explain select from freshet.heartbeats where node = 1 order by at desc limit 1";
        let plan = server.query(explain).await?;
        assert!(plan.contains("Backward using heartbeats_pkey"), "bug 695: {plan}");
        assert_eq!(db.read_heartbeats().await?.len(), 1);
        Ok(())
    };
    tokio::select! {
        ended = server.query("insert into unrelated default values; select pg_sleep(600)") => panic!("{ended:?}"),
        upgraded = upgrade => upgraded,
    }
}

#[tokio::test]
async fn a_role_that_may_not_change_the_schema_of_an_earlier_release_can_still_use_it() -> Result<()>
{
    let (server, url, _logs) = start_with_restricted_role().await?;
    server.query("alter table freshet.log replica identity default").await?;
    assert_eq!(open(&url).await?.identity().await?, Some(bytes("cluster")));
    Ok(())
}

#[tokio::test]
async fn a_role_needs_nothing_but_a_schema_of_its_own() -> Result<()> {
    let logs = TempDir::new()?;
    let server = Postgres::start(&logs.path().join("log"), false).await?;
    server.query("create role app login; create schema freshet authorization app").await?;
    let db = open(&server.url().replace("//freshet", "//app")).await?;
    assert_eq!(db.identify(bytes("cluster")).await?, bytes("cluster"));
    Ok(())
}

/// A function that comes first in the search path makes the server pass for an old one.
#[tokio::test]
async fn a_server_that_is_too_old_is_named_with_the_oldest_that_will_do() -> Result<()> {
    let logs = TempDir::new()?;
    let server = Postgres::start(&logs.path().join("log"), false).await?;
    let disguise = "create function public.current_setting(name text) returns text language sql as $$
            select case name when 'server_version_num' then '110005' when 'server_version' then '11.5'
            else pg_catalog.current_setting(name) end $$;
        alter database postgres set search_path = public, pg_catalog";
    server.query(disguise).await?;
    let error = open(&server.url()).await?.identify(bytes("cluster")).await.unwrap_err();
    assert!(error.0.contains("this is PostgreSQL 11.5; use 12 or later"), "{error}");
    assert_eq!(server.query("select to_regnamespace('freshet') is null").await?, "t");
    Ok(())
}

#[tokio::test]
async fn a_caller_whose_thread_is_busy_holds_up_no_other_call() -> Result<()> {
    let (_server, db, _logs) = start().await?;
    let mut neglected = db.metadata_snapshot(&Wanted::Epochs);
    assert!(futures::poll!(&mut neglected).is_pending());

    timeout(PATIENCE, db.metadata_snapshot(&Wanted::Epochs)).await??;
    neglected.await?;
    Ok(())
}
