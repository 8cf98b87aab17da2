//! One name that leads to the primary and to its standby, in turn or at once.

use std::net::SocketAddr;
use std::time::Duration;
use std::{env, fs};

use anyhow::{Context, Result};
use freshet_meta::open;
use tempfile::NamedTempFile;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::process::Command;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::failover::{Pair, retry};
use crate::rig::{START, bytes};

/// Is set in a test's second run, for which `localhost` has two addresses.
const URL_OF_BOTH: &str = "FRESHET_TEST_URL_OF_BOTH";

/// Passes each new connection on after `delay`, to the server that is named at that time.
fn relay(listener: TcpListener, delay: Duration, server: SocketAddr) -> watch::Sender<SocketAddr> {
    let (switch, server) = watch::channel(server);
    tokio::spawn(async move {
        while let Ok((mut node, _)) = listener.accept().await {
            let server = *server.borrow();
            tokio::spawn(async move {
                sleep(delay).await;
                copy_bidirectional(&mut node, &mut TcpStream::connect(server).await?).await
            });
        }
    });
    switch
}

#[tokio::test]
async fn a_node_that_first_meets_a_standby_reaches_the_primary_once_the_name_leads_there()
-> Result<()> {
    let pair = Pair::start(false).await?;
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let db =
        open(&format!("postgres://freshet@{}/postgres?connect_timeout=60", listener.local_addr()?))
            .await?;
    let name = relay(listener, Duration::ZERO, pair.standby.address());
    let error = db.identity().await.unwrap_err();
    assert!(error.0.contains("read-only, so it is not the primary"), "{error}");

    name.send(pair.primary.address())?;
    assert_eq!(db.identity().await.context("bug 693")?, Some(bytes("cluster")));
    Ok(())
}

#[tokio::test]
async fn a_nearer_standby_of_the_same_name_keeps_no_node_from_the_primary() -> Result<()> {
    if let Ok(url) = env::var(URL_OF_BOTH) {
        let db = open(&url).await?;
        return retry(|| db.catch_up(START)).await.map(drop);
    }
    let pair = Pair::start(false).await?;
    let (far, near) = loop {
        let far = TcpListener::bind("127.0.0.2:0").await?;
        if let Ok(near) = TcpListener::bind(("127.0.0.3", far.local_addr()?.port())).await {
            break (far, near);
        }
    };
    let port = far.local_addr()?.port();
    relay(far, Duration::from_secs(2), pair.primary.address());
    relay(near, Duration::ZERO, pair.standby.address());

    let hosts = NamedTempFile::new()?;
    fs::write(&hosts, "127.0.0.2 localhost\n127.0.0.3 localhost\n")?;
    let run = Command::new("unshare")
        .args(["--map-root-user", "--mount", "sh", "-c"])
        .arg(r#"mount --bind "$2" /etc/hosts && exec "$0" --exact "$1""#)
        .arg(env::current_exe()?)
        .arg(std::thread::current().name().context("a test's thread has its name")?)
        .arg(hosts.path())
        .env("RESOLV_MULTI", "on")
        .env(
            URL_OF_BOTH,
            format!("postgres://freshet@localhost:{port}/postgres?connect_timeout=60"),
        )
        .output();
    let output = run.await.context("this test needs unshare, and user namespaces")?;
    let [out, errors] = [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    assert!(out.contains("ok. 1 passed"), "bug 692: {out}{errors}");
    Ok(())
}
