//! The store's end of the calls in [`crate::control`].

use std::sync::Arc;

use axum::extract::State;
use axum::routing::{get, post};
use axum::{Json, Router};
use http::StatusCode;

use crate::bucket::{Bucket, Listing, Object, Page};
use crate::control::{Damage, Delegated, Harm};
use crate::{Conditions, Stats, Store};

type Answer<T> = Result<Json<T>, (StatusCode, String)>;

fn answer<T>(result: anyhow::Result<T>) -> Answer<T> {
    result.map(Json).map_err(|error| (StatusCode::INTERNAL_SERVER_ERROR, format!("{error:#}")))
}

pub(super) fn routes(store: Arc<Store>) -> Router {
    // No bucket's name can start with an underscore.
    Router::new()
        .route("/stats", get(stats))
        .route("/_lab/conditions", get(conditions).post(set_conditions))
        .route("/_lab/damage", post(damage))
        .route("/_lab/empty", post(empty))
        .route("/_lab/objects", get(objects))
        .route("/_lab/fronts", get(fronts))
        .route("/_lab/list", post(list))
        .route("/_lab/remove", post(remove))
        .with_state(store)
}

async fn empty(State(store): State<Arc<Store>>) {
    store.buckets.lock().clear();
}

async fn objects(State(store): State<Arc<Store>>) -> Json<Vec<(String, usize)>> {
    let buckets = store.buckets.lock();
    let objects = buckets.values().flat_map(Bucket::objects);
    Json(objects.map(|(key, object)| (key.clone(), object.body.len())).collect())
}

async fn fronts(State(store): State<Arc<Store>>) -> Answer<Vec<(String, Vec<u8>)>> {
    let buckets = store.buckets.lock();
    let front = |(key, Object { body, .. }): (&String, &Object)| {
        Ok((key.clone(), body.blocking_read(0..body.len().min(64))?.into()))
    };
    answer(buckets.values().flat_map(Bucket::objects).map(front).collect())
}

async fn list(State(store): State<Arc<Store>>, Json(call): Json<Delegated<Listing>>) -> Json<Page> {
    store.stats.lock().list += u64::from(call.is_counted);
    Json(store.in_bucket(&call.bucket, |bucket| bucket.list(&call.request)))
}

async fn remove(State(store): State<Arc<Store>>, Json(call): Json<Delegated<Vec<String>>>) {
    store.stats.lock().delete += u64::from(call.is_counted);
    store.in_bucket(&call.bucket, |bucket| bucket.remove_all(&call.request));
}

async fn stats(State(store): State<Arc<Store>>) -> Answer<Stats> {
    answer(if store.parts.is_empty() { Ok(store.stats()) } else { store.parts.stats().await })
}

async fn conditions(State(store): State<Arc<Store>>) -> Json<Conditions> {
    Json(*store.conditions.lock())
}

async fn set_conditions(
    State(store): State<Arc<Store>>,
    Json(conditions): Json<Conditions>,
) -> Answer<()> {
    store.set_conditions(conditions);
    answer(store.parts.set_conditions(conditions).await)
}

async fn damage(State(store): State<Arc<Store>>, Json(damage): Json<Damage>) -> StatusCode {
    let found = store.in_bucket(&damage.bucket, |bucket| match damage.harm {
        Harm::Lose => bucket.remove(&damage.key),
        Harm::ForgetWrite => bucket.forget_write(&damage.key),
        Harm::FlipBit(bit) => bucket.flip_bit(&damage.key, bit),
    });
    if found { StatusCode::OK } else { StatusCode::NOT_FOUND }
}
