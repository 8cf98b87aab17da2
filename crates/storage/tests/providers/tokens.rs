//! The tokens of Azure and Google Cloud: no request waits for a renewal while the last token is valid.

use std::sync::Arc;
use std::time::Duration;

use freshet_host::{Host, RealMachine};
use freshet_storage::{ObjectStoreBackend, Store, timing};
use object_store::CredentialProvider;
use object_store::azure::{AzureCredential, MicrosoftAzureBuilder};
use object_store::gcp::{GcpCredential, GoogleCloudStorageBuilder};
use tokio::sync::Mutex;

use crate::Provider;
use crate::sessions::skip;

/// The token that the issuer gives out, or `None` if it fails. It hangs while this is locked.
type Issued = Arc<Mutex<Option<&'static str>>>;

#[derive(Debug)]
struct Issuer<T>(Issued, fn(String) -> T);

#[async_trait::async_trait]
impl<T: std::fmt::Debug + Send + Sync> CredentialProvider for Issuer<T> {
    type Credential = T;

    async fn get_credential(&self) -> object_store::Result<Arc<T>> {
        let failure = object_store::Error::Generic { store: "issuer", source: "is down".into() };
        Ok(Arc::new(self.1(self.0.lock().await.ok_or(failure)?.to_owned())))
    }
}

async fn providers(issued: &Issued) -> [Provider; 2] {
    let gcs = GoogleCloudStorageBuilder::new()
        .with_credentials(Arc::new(Issuer(issued.clone(), |bearer| GcpCredential { bearer })));
    let azure = MicrosoftAzureBuilder::new()
        .with_account("a")
        .with_credentials(Arc::new(Issuer(issued.clone(), AzureCredential::BearerToken)));
    [
        Provider::start(|url| ObjectStoreBackend::gcs(gcs.clone().with_base_url(&url), "b")).await,
        Provider::start(|url| ObjectStoreBackend::azure(azure.clone().with_endpoint(url), "b"))
            .await,
    ]
}

async fn token_of_get(provider: &Provider) -> String {
    let both = async { tokio::join!(provider.answer(404), provider.store.get("key", None)).0 };
    let host = Host::new(RealMachine::on_current_runtime());
    let head =
        host.timeout(timing::LONGEST_CREDENTIALS_REQUEST / 2, both).await.expect("the GET waits");
    head.lines().find_map(|it| it.strip_prefix("authorization: Bearer ")).unwrap().to_owned()
}

#[tokio::test]
async fn requests_use_a_token_while_its_renewal_hangs_or_fails_but_not_once_it_has_expired() {
    let issued = Issued::default();
    for provider in providers(&issued).await {
        *issued.lock().await = Some("first");
        assert_eq!(token_of_get(&provider).await, "first");
        let mut hanging = issued.lock().await;
        skip(60).await;
        assert_eq!(token_of_get(&provider).await, "first");
        *hanging = None;
        drop(hanging);
        for _ in 0..2 {
            skip(30).await;
            assert_eq!(token_of_get(&provider).await, "first");
        }

        *issued.lock().await = Some("second");
        skip(30).await;
        token_of_get(&provider).await;
        assert_eq!(token_of_get(&provider).await, "second");

        *issued.lock().await = Some("third");
        skip(Duration::from_mins(4).as_secs()).await;
        assert_eq!(token_of_get(&provider).await, "third");
    }
}
