//! Where a node finds its credentials for S3, and what it does while their provider is in trouble.

use std::fs;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use axum::extract::State;
use axum::http::StatusCode;
use axum::{Json, Router};
use freshet_fake_s3::{self as fake_s3, BUCKET, Conditions};
use regex::bytes::Regex;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::expect::Expect;
use crate::solo::{PATIENCE, Solo};
use crate::stream::Version;

async fn listen() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address)
}

/// The stand-in store, behind a proxy that notes the key and region of the latest signature.
struct Store {
    url: String,
    signer: watch::Sender<String>,
}

impl Store {
    async fn start() -> Self {
        let ((inner, inner_address), (outer, address)) = (listen().await, listen().await);
        tokio::spawn(fake_s3::serve(inner, Conditions::default()));
        let signer = watch::Sender::default();
        let noted = signer.clone();
        tokio::spawn(async move {
            while let Ok((client, _)) = outer.accept().await {
                let server = TcpStream::connect(&inner_address).await.unwrap();
                tokio::spawn(forward(client, server, noted.clone()));
            }
        });
        Self { url: format!("http://{address}"), signer }
    }

    async fn start_node(&self, env: &[(&str, &str)]) -> Solo {
        let flags =
            ["--create", "--sql", "sqlite:meta.db", "--store", &format!("s3://{BUCKET}/prefix")];
        let node = Solo::spawn_with(&flags, env);
        node.wait_for("/ready").await;
        node.stream("s", Version::Http1).put("").expect(201).await;
        node
    }
}

async fn forward(mut client: TcpStream, mut server: TcpStream, signer: watch::Sender<String>) {
    let ((mut requests, mut to_client), (mut responses, mut to_server)) =
        (client.split(), server.split());
    let scope = Regex::new(r"Credential=([^/]+)/\d+/([^/]+)/").unwrap();
    let note_requests = async {
        let mut buffer = vec![0; 1 << 16];
        while let Ok(count @ 1..) = requests.read(&mut buffer).await {
            if let Some(found) = scope.captures(&buffer[..count]) {
                let [key, region] = found.extract().1.map(String::from_utf8_lossy);
                signer.send_replace(format!("{key} in {region}"));
            }
            let _ = to_server.write_all(&buffer[..count]).await;
        }
    };
    tokio::select! {
        () = note_requests => {}
        _ = tokio::io::copy(&mut responses, &mut to_client) => {}
    }
}

/// A container's credentials endpoint, as on ECS and EKS.
struct Provider {
    behaviour: watch::Sender<Behaviour>,
    requests: watch::Sender<u32>,
}

#[derive(Clone, Copy, PartialEq)]
enum Behaviour {
    Issue(&'static str),
    Hang,
    Fail,
}

impl Provider {
    /// Short, so that refreshes come soon. The stand-in store takes expired credentials too.
    const LIFETIME: Duration = Duration::from_secs(6);

    async fn answer(State(this): State<Arc<Self>>) -> Result<Json<Value>, StatusCode> {
        let mut behaviour = this.behaviour.subscribe();
        this.requests.send_modify(|count| *count += 1);
        let behaviour = *behaviour.wait_for(|it| *it != Behaviour::Hang).await.unwrap();
        let Behaviour::Issue(key) = behaviour else { return Err(StatusCode::SERVICE_UNAVAILABLE) };
        let expiry = humantime::format_rfc3339_seconds(SystemTime::now() + Self::LIFETIME);
        let expiry = expiry.to_string();
        Ok(Json(
            json!({"AccessKeyId": key, "SecretAccessKey": "s", "Token": "t", "Expiration": expiry}),
        ))
    }

    /// Returns once it has been asked so many times since it began to behave like this.
    async fn behave(&self, behaviour: Behaviour, requests: u32) {
        self.behaviour.send_replace(behaviour);
        let wanted = *self.requests.borrow() + requests;
        let mut count = self.requests.subscribe();
        timeout(PATIENCE, count.wait_for(|&count| count >= wanted)).await.unwrap().unwrap();
    }
}

#[tokio::test]
async fn appends_go_on_while_the_provider_of_credentials_hangs_or_fails() {
    let (store, (listener, address)) = (Store::start().await, listen().await);
    let behaviour = watch::Sender::new(Behaviour::Issue("first"));
    let provider = Arc::new(Provider { behaviour, requests: watch::Sender::default() });
    let routes = Router::new().fallback(Provider::answer).with_state(provider.clone());
    tokio::spawn(axum::serve(listener, routes).into_future());
    let token = tempfile::NamedTempFile::new().unwrap();
    fs::write(&token, "token").unwrap();
    let env = [
        ("AWS_ENDPOINT_URL", &*store.url),
        ("AWS_CONTAINER_CREDENTIALS_FULL_URI", &format!("http://{address}/")),
        ("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", token.path().to_str().unwrap()),
    ];
    let node = store.start_node(&env).await;
    let append = async || node.stream("s", Version::Http1).post("1").expect(204).await;

    // The SDK makes three requests before it calls a refresh failed.
    for (trouble, requests) in [(Behaviour::Hang, 1), (Behaviour::Fail, 3)] {
        provider.behave(trouble, requests).await;
        append().await;
        assert_eq!(*store.signer.borrow(), "first in us-east-1");
    }
    provider.behave(Behaviour::Issue("second"), 2).await;
    append().await;
    assert_eq!(*store.signer.borrow(), "second in us-east-1");
}

#[tokio::test]
async fn a_profile_gives_the_keys_the_region_and_the_endpoint() {
    let (store, home) = (Store::start().await, TempDir::new().unwrap());
    let keys = |name| format!("[{name}]\naws_access_key_id = {name}\naws_secret_access_key = s\n");
    let config = format!("[profile work]\nregion = eu-west-1\nendpoint_url = {}\n", store.url);
    let folder = home.path().join(".aws");
    fs::create_dir(&folder).unwrap();
    fs::write(folder.join("credentials"), keys("default") + &keys("work")).unwrap();
    fs::write(folder.join("config"), config).unwrap();

    store.start_node(&[("HOME", home.path().to_str().unwrap()), ("AWS_PROFILE", "work")]).await;
    assert_eq!(*store.signer.borrow(), "work in eu-west-1");
}

/// A file with the profile `work`, whose endpoint for S3 is `meant`, and for other services `other`.
fn config_with_services(meant: &Store, other: &Store) -> tempfile::TempPath {
    let config = format!(
        "[profile work]\nregion = eu-west-1\naws_access_key_id = work\naws_secret_access_key = s\n\
         endpoint_url = {}\nservices = own\n\n[services own]\ns3 =\n  endpoint_url = {}\n",
        other.url, meant.url
    );
    let file = tempfile::NamedTempFile::new().unwrap().into_temp_path();
    fs::write(&file, config).unwrap();
    file
}

#[tokio::test]
async fn a_profiles_endpoint_for_s3_comes_before_its_general_one() {
    let (meant, other) = (Store::start().await, Store::start().await);
    let config = config_with_services(&meant, &other);
    meant
        .start_node(&[("AWS_CONFIG_FILE", config.to_str().unwrap()), ("AWS_PROFILE", "work")])
        .await;
    assert_eq!([&*meant.signer.borrow(), &*other.signer.borrow()], ["work in eu-west-1", ""]);
}

#[tokio::test]
async fn the_profile_of_the_backups_overrides_the_variables_of_the_cluster() {
    let (meant, other) = (Store::start().await, Store::start().await);
    let config = config_with_services(&meant, &other);
    let env = [
        ("AWS_CONFIG_FILE", config.to_str().unwrap()),
        ("AWS_ENDPOINT_URL", &other.url),
        ("AWS_ACCESS_KEY_ID", "cluster"),
        ("AWS_SECRET_ACCESS_KEY", "s"),
        ("FRESHET_BACKUPS_AWS_PROFILE", "work"),
    ];
    Solo::spawn_with(&["backup", "list", "--backups", "s3://backups"], &env).exit().await;
    assert_eq!([&*meant.signer.borrow(), &*other.signer.borrow()], ["work in eu-west-1", ""]);
}
