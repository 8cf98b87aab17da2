//! What is sent to Google Cloud Storage and to Azure, and what is made of answers that their
//! emulators never give.

use std::mem::discriminant;

use bytes::Bytes;
use freshet_core::Timestamp;
use freshet_storage::{ObjectStoreBackend, Put, Store, StoreError};
use object_store::aws::AmazonS3Builder;
use object_store::azure::MicrosoftAzureBuilder;
use object_store::gcp::GoogleCloudStorageBuilder;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;

/// The usual test vector of a checksum, in two parts.
const BODY: [Bytes; 2] = [Bytes::from_static(b"1234"), Bytes::from_static(b"56789")];

/// A client, and the port at which its provider is played.
struct Provider {
    store: ObjectStoreBackend,
    listener: TcpListener,
}

impl Provider {
    async fn start(open: impl Fn(String) -> object_store::Result<ObjectStoreBackend>) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let store = open(format!("http://{}", listener.local_addr().unwrap())).unwrap();
        Self { store, listener }
    }

    async fn gcs() -> Self {
        let builder = GoogleCloudStorageBuilder::new().with_bearer_token("token");
        Self::start(|url| ObjectStoreBackend::gcs(builder.clone().with_base_url(&url), "b/p")).await
    }

    async fn azure() -> Self {
        let builder =
            MicrosoftAzureBuilder::new().with_account("a").with_bearer_token_authorization("token");
        Self::start(|url| ObjectStoreBackend::azure(builder.clone().with_endpoint(url), "b/p"))
            .await
    }

    /// Answers one request with `status`, and returns the request's line and headers.
    async fn answer(&self, status: u16) -> String {
        let mut socket = BufReader::new(self.listener.accept().await.unwrap().0);
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") {
            assert_ne!(socket.read_line(&mut head).await.unwrap(), 0);
        }
        if head.starts_with("PUT") {
            socket.read_exact(&mut BODY.concat()).await.unwrap();
        }
        let date = "Fri, 02 Jan 1970 00:00:01 GMT";
        let answer = format!("HTTP/1.1 {status} -\r\ndate: {date}\r\nconnection: close\r\n\r\n");
        socket.write_all(answer.as_bytes()).await.unwrap();
        head
    }

    async fn conditional_put(&self, status: u16) -> (String, StoreError) {
        let put = self.store.put("key", BODY.into(), Put::IfAbsent);
        let (head, result) = tokio::join!(self.answer(status), put);
        (head, result.unwrap_err())
    }

    async fn get(&self, status: u16) -> StoreError {
        tokio::join!(self.answer(status), self.store.get("key", None)).1.unwrap_err()
    }
}

#[tokio::test]
async fn a_put_has_its_providers_precondition_and_checksum() {
    let gcs = ["x-goog-if-generation-match: 0", "x-goog-hash: crc32c=4waSgw=="];
    let azure = ["if-none-match: *", "content-md5: JfnnlDI7RTiF9RgfG2JNCw=="];
    for (provider, headers) in [(Provider::gcs().await, gcs), (Provider::azure().await, azure)] {
        let (head, _) = provider.conditional_put(412).await;
        for header in headers.into_iter().chain(["authorization: Bearer token"]) {
            assert!(head.lines().any(|line| line == header), "no {header} in {head}");
        }
    }
}

#[tokio::test]
async fn each_status_has_its_meaning() {
    let throttled = || StoreError::Throttled(String::new());
    let denied = || StoreError::Denied(String::new());
    let failed = || StoreError::Failed(String::new());
    for provider in [Provider::gcs().await, Provider::azure().await] {
        for (status, of_put, of_get) in [
            (403, denied(), denied()),
            (404, StoreError::NotFound, StoreError::NotFound),
            (408, failed(), failed()),
            // Azure's answer to a GET of an archived object.
            (409, StoreError::Exists, denied()),
            (412, StoreError::Exists, failed()),
            (429, throttled(), throttled()),
            (500, failed(), failed()),
            (503, throttled(), throttled()),
        ] {
            let put = provider.conditional_put(status).await.1;
            assert_eq!(discriminant(&put), discriminant(&of_put), "PUT {status}: {put}");
            let get = provider.get(status).await;
            assert_eq!(discriminant(&get), discriminant(&of_get), "GET {status}: {get}");
        }
    }
}

#[tokio::test]
async fn a_stores_clock_is_read_from_the_date_of_an_answer() {
    let builder = AmazonS3Builder::new().with_region("r").with_skip_signature(true);
    let s3 =
        Provider::start(|url| ObjectStoreBackend::s3(builder.clone().with_endpoint(url), "b/p"));
    for provider in [s3.await, Provider::gcs().await, Provider::azure().await] {
        let (head, date) = tokio::join!(provider.answer(404), provider.store.date("key"));
        assert!(head.starts_with("HEAD"));
        assert_eq!(date, Ok(Some(Timestamp(86_401_000))));
    }
}
