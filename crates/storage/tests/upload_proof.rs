//! An upload is proved only by a listing that links it to something known, however far away that is.

use std::sync::Arc;
use std::time::Duration;

use freshet_host::{Host, RealMachine};
use freshet_storage::upload_proof::UploadProofs;
use freshet_storage::{ObjectStoreBackend, Put, RetryingStore, Store};

const CLAIM: &str = "claims/000000000001";

fn stream_object(number: u64) -> String {
    format!("streams/{:016x}-1.1-1.{number}", number.wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

/// Proves the `uploads` in a bucket of several pages. `None` means that no proof was found.
async fn prove(has_claim: bool, uploads: &[u64]) -> Option<bool> {
    let store = Arc::new(ObjectStoreBackend::in_memory());
    for key in (0..3500).map(stream_object).chain(has_claim.then(|| CLAIM.to_owned())) {
        store.put(&key, Vec::new(), Put::Overwrite).await.unwrap();
    }
    let host = Host::new(RealMachine::on_current_runtime());
    let (bucket, proofs) = (RetryingStore::new(store, host.clone()), UploadProofs::default());
    let uploads = uploads.iter().copied().map(stream_object).collect();
    host.timeout(Duration::from_secs(5), proofs.prove(&bucket, CLAIM, None, uploads)).await
}

#[tokio::test(start_paused = true)]
async fn overlapping_pages_link_an_upload_to_the_claim() {
    assert_eq!(prove(true, &[1, 2, 3, 8, 3499]).await, Some(true));
}

#[tokio::test(start_paused = true)]
async fn one_missing_upload_among_others_fails_the_proof() {
    assert_eq!(prove(true, &[1, 2, 3, 8, 3500]).await, Some(false));
}

#[tokio::test(start_paused = true)]
async fn the_listings_of_another_bucket_prove_nothing_though_it_has_the_upload() {
    assert_eq!(prove(false, &[8]).await, None);
}
