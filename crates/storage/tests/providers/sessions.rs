//! The sessions of S3 Express: no request waits for a renewal, and a lost request for one is soon repeated.

use std::time::Duration;

use freshet_host::{Host, RealMachine};
use freshet_storage::{ObjectStoreBackend, Store, StoreError, timing};
use object_store::aws::AmazonS3Builder;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

use crate::Provider;

async fn express() -> Provider {
    let builder =
        AmazonS3Builder::new().with_region("r").with_access_key_id("a").with_secret_access_key("s");
    Provider::start(|url| {
        ObjectStoreBackend::s3(builder.clone().with_endpoint(url), "b--az1--x-s3")
    })
    .await
}

/// Makes a GET, and returns its session's token. The requests for sessions get `tokens` in turn, and with `None`
/// no answer. All of those must come.
async fn token_of_get(express: &Provider, tokens: &[Option<&str>]) -> String {
    let serve = async {
        let (mut tokens, mut sockets, mut used) = (tokens.iter(), Vec::new(), None);
        while used.is_none() || tokens.len() > 0 {
            let mut socket = BufReader::new(express.listener.accept().await.unwrap().0);
            let mut head = String::new();
            while socket.read_line(&mut head).await.unwrap() > 2 {}
            let header = head.lines().find_map(|it| it.strip_prefix("x-amz-s3session-token: "));
            let token = header.or_else(|| *tokens.next().unwrap_or(&None));
            used = used.or(header.map(str::to_owned));
            if let Some(token) = token {
                let body = format!(
                    "<R><Credentials><SessionToken>{token}</SessionToken><AccessKeyId>a</AccessKeyId>\
                     <SecretAccessKey>s</SecretAccessKey><Expiration>2100-01-01T00:00:00Z</Expiration>\
                     </Credentials></R>"
                );
                let head = "HTTP/1.1 200 -\r\nconnection: close\r\netag: 1\r\ncontent-length";
                let answer = format!("{head}: {}\r\n\r\n{body}", body.len());
                socket.write_all(answer.as_bytes()).await.unwrap();
            }
            sockets.push(socket);
        }
        used.unwrap()
    };
    let both = async { tokio::join!(serve, express.store.get("key", None)) };
    let host = Host::new(RealMachine::on_current_runtime());
    let (token, got) =
        host.timeout(timing::LONGEST_CREDENTIALS_REQUEST / 2, both).await.expect("the GET waits");
    got.unwrap();
    token
}

pub async fn skip(seconds: u64) {
    tokio::time::pause();
    tokio::time::advance(Duration::from_secs(seconds)).await;
    tokio::time::resume();
}

#[tokio::test]
async fn requests_use_a_session_while_its_renewal_hangs_but_not_once_it_has_expired() {
    let express = express().await;
    assert_eq!(token_of_get(&express, &[Some("first")]).await, "first");
    assert_eq!(token_of_get(&express, &[]).await, "first");
    skip(245).await;
    assert_eq!(token_of_get(&express, &[None]).await, "first");
    skip(55).await;
    assert_eq!(token_of_get(&express, &[Some("second")]).await, "second");
}

#[tokio::test]
async fn a_request_for_a_session_that_hangs_is_soon_sent_again() {
    assert_eq!(token_of_get(&express().await, &[None, Some("second")]).await, "second");
}

#[tokio::test]
async fn a_refused_session_is_the_answer_of_the_request_that_needed_it() {
    let express = express().await;
    let answer = express.answer_with(403, "", "<Error><Code>AccessDenied</Code></Error>");
    let got = tokio::join!(answer, express.store.get("key", None)).1;
    assert!(matches!(got, Err(StoreError::Denied(_))), "{got:?}");
    let answer = express.answer_with(404, "", "<Error><Code>NoSuchBucket</Code></Error>");
    let listed = tokio::join!(answer, express.store.list("log/", "log/".."~")).1;
    assert!(matches!(listed, Err(StoreError::NoBucket(_))), "{listed:?}");
}
