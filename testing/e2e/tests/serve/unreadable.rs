//! What an operator is told of run objects that S3 refuses to give, as it does once they are archived.

use freshet_fake_s3::{self as fake_s3, BUCKET, Conditions};
use freshet_harness::programs;
use tempfile::TempDir;
use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::Command;
use tokio::time::timeout;

use crate::expect::Expect;
use crate::solo::{PATIENCE, Solo};
use crate::stream::Version::Http1;

const FORBIDDEN: &[u8] = b"HTTP/1.1 403 Forbidden\r\nContent-Length: 46\r\n\r\n\
    <Error><Code>InvalidObjectState</Code></Error>";

/// Starts the stand-in store behind a proxy that refuses every GET of a run, and returns its URL.
async fn start_store() -> String {
    let store = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (inner, outer) = (store.local_addr().unwrap(), proxy.local_addr().unwrap());
    tokio::spawn(fake_s3::serve(store, Conditions::default()));
    tokio::spawn(async move {
        while let Ok((client, _)) = proxy.accept().await {
            tokio::spawn(refuse_runs(client, TcpStream::connect(inner).await.unwrap()));
        }
    });
    format!("http://{outer}")
}

async fn refuse_runs(mut client: TcpStream, mut server: TcpStream) -> io::Result<()> {
    let (mut request, mut response) = (vec![0; 1 << 16], vec![0; 1 << 16]);
    let get_run = format!("GET /{BUCKET}/runs/");
    loop {
        tokio::select! {
            count = client.read(&mut request) => match &request[..count?] {
                [] => return Ok(()),
                bytes if bytes.starts_with(get_run.as_bytes()) => client.write_all(FORBIDDEN).await?,
                bytes => server.write_all(bytes).await?,
            },
            count = server.read(&mut response) => match &response[..count?] {
                [] => return Ok(()),
                bytes => client.write_all(bytes).await?,
            },
        }
    }
}

#[tokio::test]
async fn status_and_verify_name_an_object_that_answers_403_and_its_error() {
    let (url, folder) = (start_store().await, TempDir::new().unwrap());
    let env =
        [("AWS_ENDPOINT_URL", &*url), ("AWS_ACCESS_KEY_ID", "a"), ("AWS_SECRET_ACCESS_KEY", "s")];
    let sql = format!("--sql=sqlite:{}/meta.db", folder.path().display());
    let flags = [&*sql, &format!("--store=s3://{BUCKET}"), "--create"];
    let mut node = Solo::spawn_with(&flags, &env);
    node.wait_for("/ready").await;
    node.stream("s", Http1).put("1").expect(201).await;
    assert!(node.terminate().await.success());

    let node = Solo::spawn_with(&flags, &env);
    node.wait_for("/ready").await;
    node.stream("s", Http1).post("2").expect(500).await;
    let says = async |line: &[&str]| {
        let mut command = Command::new(programs::freshet().unwrap());
        let output = command.args(line).env_clear().envs(env).output().await.unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    let names_it = |said: String| {
        ["runs/", "cannot be read", "InvalidObjectState"].iter().all(|part| said.contains(part))
    };
    assert!(names_it(says(&["verify", flags[0], flags[1]]).await));
    let admin = format!("--admin={}", node.admin_url());
    let reported = async { while !names_it(says(&["cluster", "status", &admin]).await) {} };
    timeout(PATIENCE, reported).await.unwrap();
}
