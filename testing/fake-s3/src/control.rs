//! The calls that read the store's counts and make it misbehave while it runs, and those of a front to its parts.
//!
//! They are answered at once, whatever the conditions.

use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::bucket::{Listing, Page};
use crate::{Conditions, Faults, LOG_BUCKETS, Latency, Limits, Stats};

/// The bucket of every cluster that the harness starts.
pub const BUCKET: &str = "freshet";

#[derive(Serialize, Deserialize)]
pub(super) struct Damage {
    pub bucket: String,
    pub key: String,
    pub harm: Harm,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Harm {
    Lose,
    ForgetWrite,
    FlipBit(u64),
}

/// One part's share of a request to a front.
#[derive(Serialize, Deserialize)]
pub(super) struct Delegated<T> {
    pub bucket: String,
    pub request: T,
    pub is_counted: bool,
}

/// Where the routes are for a log bucket.
pub(super) fn log_bucket_path(index: usize) -> String {
    format!("/_log/{index}")
}

/// A handle on a running `freshet-lab store`. Keys are those of [`BUCKET`], or of one log bucket.
#[derive(Clone, Debug)]
pub struct StoreControl {
    url: String,
    bucket: &'static str,
    http: reqwest::Client,
}

impl StoreControl {
    pub fn new(url: &str) -> Result<Self> {
        let http =
            reqwest::Client::builder().no_proxy().timeout(Duration::from_secs(10)).build()?;
        Ok(Self { url: url.trim_end_matches('/').to_owned(), bucket: BUCKET, http })
    }

    /// A handle on one of the [`LOG_BUCKETS`] alone.
    pub fn log_bucket(&self, index: usize) -> Self {
        let url = format!("{}{}", self.url, log_bucket_path(index));
        Self { url, bucket: LOG_BUCKETS[index], http: self.http.clone() }
    }

    /// Replaces the latency of every log bucket.
    pub async fn set_log_latency(&self, latency: Latency) -> Result<()> {
        for bucket in (0..LOG_BUCKETS.len()).map(|index| self.log_bucket(index)) {
            bucket.set_conditions(Conditions { latency, ..bucket.conditions().await? }).await?;
        }
        Ok(())
    }

    /// Makes every object vanish.
    pub async fn empty(&self) -> Result<()> {
        self.post("/_lab/empty", &()).await
    }

    /// Every object's key and size, in order.
    pub async fn objects(&self) -> Result<Vec<(String, u64)>> {
        self.get("/_lab/objects").await
    }

    /// Every object's key and its first 64 bytes, in order.
    pub async fn fronts(&self) -> Result<Vec<(String, Vec<u8>)>> {
        self.get("/_lab/fronts").await
    }

    pub async fn stats(&self) -> Result<Stats> {
        self.get("/stats").await
    }

    pub async fn conditions(&self) -> Result<Conditions> {
        self.get("/_lab/conditions").await
    }

    /// Applies to requests that arrive from now on. Log buckets get all but the latency too.
    pub async fn set_conditions(&self, conditions: Conditions) -> Result<()> {
        self.post("/_lab/conditions", &conditions).await
    }

    /// Replaces the faults and keeps the other conditions. `Faults::default()` ends them all.
    pub async fn set_faults(&self, faults: Faults) -> Result<()> {
        self.set_conditions(Conditions { faults, ..self.conditions().await? }).await
    }

    /// Replaces the limits and keeps the other conditions. `Limits::default()` lifts them all.
    pub async fn set_limits(&self, limits: Limits) -> Result<()> {
        self.set_conditions(Conditions { limits, ..self.conditions().await? }).await
    }

    /// Makes an object vanish.
    pub async fn lose(&self, key: &str) -> Result<()> {
        self.damage(key, Harm::Lose).await.with_context(|| format!("losing {key}"))
    }

    /// Undoes the last write to a key. The key gets back its earlier object with that object's tag, or
    /// vanishes if it had none. Only one earlier object is kept.
    pub async fn forget_write(&self, key: &str) -> Result<()> {
        self.damage(key, Harm::ForgetWrite).await.with_context(|| format!("winding back {key}"))
    }

    /// Flips one bit of a stored object, counted from its start. A second call repairs it.
    pub async fn flip_bit(&self, key: &str, bit: u64) -> Result<()> {
        let flipped = self.damage(key, Harm::FlipBit(bit)).await;
        flipped.with_context(|| format!("flipping bit {bit} of {key}"))
    }

    pub(super) fn url(&self) -> &str {
        &self.url
    }

    pub(super) async fn list(
        &self,
        bucket: &str,
        request: &Listing,
        is_counted: bool,
    ) -> Result<Page> {
        let call = Delegated { bucket: bucket.into(), request, is_counted };
        Ok(self.send("/_lab/list", &call).await?.json().await?)
    }

    pub(super) async fn remove(
        &self,
        bucket: &str,
        keys: &[String],
        is_counted: bool,
    ) -> Result<()> {
        self.post("/_lab/remove", &Delegated { bucket: bucket.into(), request: keys, is_counted })
            .await
    }

    async fn damage(&self, key: &str, harm: Harm) -> Result<()> {
        self.post("/_lab/damage", &Damage { bucket: self.bucket.into(), key: key.into(), harm })
            .await
    }

    async fn get<T: serde::de::DeserializeOwned>(&self, path: &str) -> Result<T> {
        let response = self.http.get(format!("{}{path}", self.url)).send().await?;
        Ok(response.error_for_status()?.json().await?)
    }

    async fn post(&self, path: &str, body: &impl Serialize) -> Result<()> {
        self.send(path, body).await.map(drop)
    }

    async fn send(&self, path: &str, body: &impl Serialize) -> Result<reqwest::Response> {
        Ok(self
            .http
            .post(format!("{}{path}", self.url))
            .json(body)
            .send()
            .await?
            .error_for_status()?)
    }
}
