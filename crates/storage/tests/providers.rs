//! What is sent to Google Cloud Storage and to Azure, and what is made of answers that their
//! emulators never give.

#[path = "providers/pages.rs"]
mod pages;
#[path = "providers/sessions.rs"]
mod sessions;
#[path = "providers/tags.rs"]
mod tags;
#[path = "providers/tokens.rs"]
mod tokens;

use std::mem::discriminant;
use std::sync::Arc;

use bytes::Bytes;
use freshet_core::Timestamp;
use freshet_host::{Host, RealMachine};
use freshet_storage::{
    ObjectStoreBackend, Put, RetryingStore, Store, StoreError, Tag, VersionSearch, timing,
};
use futures::{FutureExt, TryFutureExt};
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

    fn retrying(&self) -> RetryingStore {
        RetryingStore::new(
            Arc::new(self.store.clone()),
            Host::new(RealMachine::on_current_runtime()),
        )
    }

    async fn s3() -> Self {
        let builder = AmazonS3Builder::new().with_region("r").with_skip_signature(true);
        Self::start(|url| ObjectStoreBackend::s3(builder.clone().with_endpoint(url), "b/p")).await
    }

    async fn all() -> [Self; 3] {
        [Self::s3().await, Self::gcs().await, Self::azure().await]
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
        self.answer_with(status, "", if status == 404 { "<Code>NoSuchKey</Code>" } else { "" })
            .await
    }

    /// The same with more `headers`, each with its line's end, and a `body`. The request's body is
    /// returned too.
    async fn answer_with(&self, status: u16, headers: &str, body: &str) -> String {
        let mut socket = BufReader::new(self.listener.accept().await.unwrap().0);
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") {
            assert_ne!(socket.read_line(&mut head).await.unwrap(), 0);
        }
        let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
        let length = length.map_or(0, |it| it.parse().unwrap());
        (&mut socket).take(length).read_to_string(&mut head).await.unwrap();
        let date = "Fri, 02 Jan 1970 00:00:01 GMT";
        let answer = format!(
            "HTTP/1.1 {status} -\r\ndate: {date}\r\nconnection: close\r\n{headers}\
             content-length: {}\r\n\r\n{body}",
            body.len()
        );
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
async fn a_kms_key_is_named_in_uploads_and_not_in_reads() {
    let builder = AmazonS3Builder::new()
        .with_region("r")
        .with_skip_signature(true)
        .with_config("aws_sse_kms_key_id".parse().unwrap(), "the-key");
    let s3 =
        Provider::start(|url| ObjectStoreBackend::s3(builder.clone().with_endpoint(url), "b/p"))
            .await;
    let (put, _) = s3.conditional_put(412).await;
    assert!(put.contains("x-amz-server-side-encryption: aws:kms\r\n"), "{put}");
    assert!(put.contains("x-amz-server-side-encryption-aws-kms-key-id: the-key\r\n"), "{put}");
    // S3 refuses a GET that has those headers.
    let (get, _) = tokio::join!(s3.answer(404), s3.store.get("key", None));
    assert!(!get.contains("encryption"), "{get}");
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
            (409, failed(), denied()),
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
async fn a_409_means_that_the_object_exists_only_if_its_code_says_so() {
    for (provider, code, kind) in [
        (Provider::azure().await, "BlobAlreadyExists", StoreError::Exists),
        (Provider::s3().await, "ConditionalRequestConflict", StoreError::Failed(String::new())),
        (Provider::s3().await, "OperationAborted", StoreError::Failed(String::new())),
    ] {
        let body = format!("<Error><Code>{code}</Code></Error>");
        let put = provider.store.put("key", BODY.into(), Put::IfAbsent);
        let error = tokio::join!(provider.answer_with(409, "", &body), put).1.unwrap_err();
        assert_eq!(discriminant(&error), discriminant(&kind), "{error}");
    }
}

#[tokio::test]
async fn a_stores_clock_is_read_from_the_date_of_an_answer() {
    for provider in Provider::all().await {
        let (head, date) = tokio::join!(provider.answer(404), provider.store.date("key"));
        assert!(head.starts_with("HEAD"));
        assert_eq!(date, Ok(Some(Timestamp(86_401_000))));
    }
}

#[tokio::test]
async fn no_answer_of_a_proxy_passes_for_the_stores() {
    let page = "content-type: text/html\r\netag: \"1\"\r\nx-goog-generation: 1\r\n\
                last-modified: Fri, 02 Jan 1970 00:00:01 GMT\r\n";
    let answers = [
        (404, "", "404 page not found"),
        (404, "", ""),
        (200, page, "<html><body>Back soon</body></html>"),
        (200, "", "<status>ok</status>"),
        (200, "", ""),
    ];
    for provider in Provider::all().await {
        let (store, keys) = (&provider.store, ["key".to_owned()]);
        for (status, headers, body) in answers {
            let put = |mode| store.put("key", BODY.into(), mode).map_ok(drop).boxed();
            let requests = [
                store.get("key", None).map_ok(drop).boxed(),
                put(Put::IfAbsent),
                put(Put::Overwrite),
                put(Put::IfMatch(Tag::new("1"))),
                store.list("log/", "log/".."~").map_ok(drop).boxed(),
                store.delete(&keys),
            ];
            for request in requests {
                let (sent, outcome) =
                    tokio::join!(provider.answer_with(status, headers, body), request);
                assert!(
                    matches!(outcome, Err(StoreError::Failed(_))),
                    "{outcome:?} from {status} {body} to {sent}"
                );
            }
        }
    }
}

/// A web server gives a tag to whatever it serves.
#[tokio::test]
async fn a_proxys_notice_with_a_tag_confirms_no_upload() {
    for provider in Provider::all().await {
        for (kind, body) in [("text/plain", "Back soon"), ("application/json", r#"{"up":false}"#)] {
            let headers =
                format!("content-type: {kind}\r\netag: \"1\"\r\nx-goog-generation: 1\r\n");
            let put = provider.store.put("key", BODY.into(), Put::IfMatch(Tag::new("0")));
            let (_, outcome) = tokio::join!(provider.answer_with(200, &headers, body), put);
            assert!(matches!(outcome, Err(StoreError::Failed(_))), "{outcome:?} from {body}");
        }
    }
}

#[tokio::test]
async fn a_proxys_notice_with_a_tag_passes_for_no_object() {
    for provider in Provider::all().await {
        for (kind, body, is_object) in [
            ("text/plain", "Back soon", false),
            ("application/json", r#"{"up":false}"#, false),
            ("application/xml", "<status>Zurück in Kürze</status>\n", false),
            ("text/plain", "\x01\0\0\0a frame that a copying tool has called text", true),
        ] {
            let headers = format!(
                "content-type: {kind}\r\netag: \"1\"\r\nx-goog-generation: 1\r\n\
                 last-modified: Fri, 02 Jan 1970 00:00:01 GMT\r\n"
            );
            let answer = provider.answer_with(200, &headers, body);
            let (_, outcome) = tokio::join!(answer, provider.store.get("key", None));
            assert_eq!(outcome.is_ok(), is_object, "{outcome:?} from {body}");
        }
    }
}

#[tokio::test]
async fn the_code_of_a_400_tells_throttling_and_a_broken_upload_from_a_denial() {
    let s3 = Provider::s3().await;
    for (code, kind) in [
        ("KMS.ThrottlingException", StoreError::Throttled(String::new())),
        ("RequestTimeout", StoreError::Failed(String::new())),
        ("KMS.DisabledException", StoreError::Denied(String::new())),
    ] {
        let body = format!("<Error><Code>{code}</Code></Error>");
        let put = s3.store.put("key", BODY.into(), Put::IfAbsent);
        let error = tokio::join!(s3.answer_with(400, "", &body), put).1.unwrap_err();
        assert_eq!(discriminant(&error), discriminant(&kind), "{error}");
    }
}

#[tokio::test]
async fn only_the_keys_that_failed_in_a_bulk_delete_are_sent_again() {
    for code in ["InternalError", "SlowDown"] {
        let s3 = Provider::s3().await;
        let host = Host::new(RealMachine::on_current_runtime());
        let bucket = RetryingStore::new(Arc::new(s3.store.clone()), host);
        let failure =
            format!("<Error><Key>p/b</Key><Code>{code}</Code><Message>-</Message></Error>");
        let answer = async |result: &str| {
            s3.answer_with(200, "", &format!("<DeleteResult>{result}</DeleteResult>")).await
        };
        let second_request = async {
            answer(&failure).await;
            answer("<Deleted><Key>p/b</Key></Deleted>").await
        };
        let keys = ["a", "b", "c"].map(str::to_owned);
        let (sent, ()) = tokio::join!(second_request, bucket.delete(&keys));
        assert!(sent.contains("<Key>p/b<") && sent.matches("<Key>").count() == 1, "{sent}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_for_credentials_that_hangs_is_soon_given_up() {
    let builder =
        AmazonS3Builder::new().with_region("r").with_access_key_id("a").with_secret_access_key("s");
    let open = |url| ObjectStoreBackend::s3(builder.clone().with_endpoint(url), "b--az1--x-s3");
    let (express, host) =
        (Provider::start(open).await, Host::new(RealMachine::on_current_runtime()));
    let get = host.timeout(timing::LONGEST_CREDENTIALS_REQUEST * 2, express.store.get("key", None));
    // Blocking work keeps the paused clock still, so that the connection is made before any timeout.
    let (connected, until_connected) = std::sync::mpsc::channel::<()>();
    tokio::runtime::Handle::current().spawn_blocking(move || until_connected.recv());
    let stay_silent = async {
        let mut socket = express.listener.accept().await.unwrap().0;
        socket.read_u8().await.unwrap();
        drop(connected);
        socket
    };
    let (outcome, _socket) = tokio::join!(get, stay_silent);
    assert!(matches!(outcome, Some(Err(StoreError::Failed(_)))), "{outcome:?}");
}

#[tokio::test]
async fn an_old_version_is_found_on_a_later_page_and_a_current_one_is_passed_over() {
    let s3 = |key, is_latest| {
        format!(
            "<ListVersionsResult><IsTruncated>true</IsTruncated><NextKeyMarker>more</NextKeyMarker>\
             <Version><Key>a</Key><IsLatest>true</IsLatest></Version><DeleteMarker/>\
             <Version><Key>{key}</Key><IsLatest>{is_latest}</IsLatest></Version></ListVersionsResult>"
        )
    };
    let gcs = |item| format!(r#"{{"items": [{item}], "nextPageToken": "more"}}"#);
    let azure = |key, state| {
        format!(
            "<EnumerationResults><Blobs><Blob><Name>{key}</Name>{state}</Blob></Blobs>\
             <NextMarker>more</NextMarker></EnumerationResults>"
        )
    };
    let current_blob =
        azure("new", "<VersionId>2</VersionId><IsCurrentVersion>true</IsCurrentVersion>");
    let current_item = gcs(r#"{"name": "new"}"#);
    for (provider, first, second) in [
        (Provider::s3().await, &s3("new", true), s3("old", false)),
        (Provider::gcs().await, &current_item, gcs(r#"{"name": "old", "timeDeleted": "-"}"#)),
        (Provider::azure().await, &current_blob, azure("old", "<VersionId>1</VersionId>")),
        (Provider::azure().await, &current_blob, azure("old", "<Deleted>true</Deleted>")),
    ] {
        let pages = async {
            provider.answer_with(200, "", first).await;
            // A page that fails is asked for again, and not the first.
            provider.answer(500).await;
            provider.answer_with(200, "", &second).await
        };
        let bucket = provider.retrying();
        let (sent, found) = tokio::join!(pages, bucket.find_old_version());
        assert_eq!(found.as_deref(), Some("old"));
        assert!(sent.contains("prefix=p%2Flog%2F") && sent.contains("=more"), "{sent}");
    }
}

#[tokio::test]
async fn old_versions_are_sought_in_every_folder_that_holds_records() {
    let none = "<ListVersionsResult><IsTruncated>false</IsTruncated></ListVersionsResult>";
    let s3 = Provider::s3().await;
    let (bucket, mut sent) = (s3.retrying(), String::new());
    let answer_all = async {
        loop {
            sent += &s3.answer_with(200, "", none).await;
        }
    };
    tokio::select! {
        biased;
        () = answer_all => {}
        found = bucket.find_old_version() => assert_eq!(found, None),
    }
    for folder in ["log", "progress", "runs", "streams", "packs"] {
        assert!(sent.contains(&format!("prefix=p%2F{folder}%2F")), "{folder} was not searched");
    }
}

#[tokio::test]
async fn without_the_right_to_list_versions_only_a_bucket_without_versioning_passes() {
    let s3 = Provider::s3().await;
    for (version, passes) in [("", true), ("x-amz-version-id: 7\r\n", false)] {
        let answers = async {
            s3.answer_with(403, "", "<Code>AccessDenied</Code>").await;
            s3.answer_with(200, &format!("etag: \"1\"\r\n{version}"), "").await
        };
        let found = tokio::join!(answers, s3.store.find_old_version("runs/", <_>::default())).1;
        assert_eq!(found.ok(), passes.then_some(VersionSearch::Ended(None)));
    }
}

/// A store that infers a type would call an export's JSON lines text, which passes for a proxy's notice.
#[tokio::test]
async fn every_upload_names_its_type() {
    for provider in Provider::all().await {
        let (head, _) = provider.conditional_put(412).await;
        assert!(head.contains("content-type: application/octet-stream\r\n"), "{head}");
    }
}

#[tokio::test]
async fn an_error_keeps_its_code_and_message_and_no_secret_that_the_answer_quotes() {
    let xml = "<Error><Code>ExpiredToken</Code><Message>Too old.</Message><Token-0>secret</Token-0></Error>";
    let json = r#"{"error": {"message": "Too old.", "errors": [{"token": "secret"}]}}"#;
    let page = "<html><body>Authorization: Bearer secret</body></html>";
    for provider in Provider::all().await {
        let (store, keys) = (&provider.store, ["key".to_owned()]);
        for (body, kept) in [(xml, "ExpiredToken: Too old."), (json, "Too old."), (page, "")] {
            for status in [400, 404, 409, 503] {
                for request in [
                    store.get("key", None).map_ok(drop).boxed(),
                    store.put("key", BODY.into(), Put::IfAbsent).map_ok(drop).boxed(),
                    store.list("log/", "log/".."~").map_ok(drop).boxed(),
                    store.find_old_version("log/", Default::default()).map_ok(drop).boxed(),
                    store.delete(&keys),
                ] {
                    let outcome = tokio::join!(provider.answer_with(status, "", body), request).1;
                    let error = outcome.unwrap_err().to_string();
                    assert!(error.contains(&status.to_string()) && error.contains(kept), "{error}");
                    assert!(!error.contains("secret"), "{error}");
                }
            }
        }
    }
}

#[tokio::test]
async fn a_request_names_its_bucket_in_the_virtual_hosted_style_too() {
    let builder =
        AmazonS3Builder::new().with_skip_signature(true).with_virtual_hosted_style_request(true);
    let s3 =
        Provider::start(|url| ObjectStoreBackend::s3(builder.clone().with_endpoint(url), "b/p"))
            .await;
    let (head, _) = s3.conditional_put(412).await;
    assert!(head.starts_with("PUT /b/p/key "), "{head}");
}
