//! The changes that a group's workers have set aside.

use freshet_core::codec;
use freshet_core::feed::{FailedChange, GroupName, ParkedChange, ParkingRequest, StreamChange};
use http::Method;

use crate::Error;
use crate::cluster::{ClusterHandle, Resend};

/// A handle on one group's parked changes. Cheap to clone.
#[derive(Clone)]
pub struct ParkedChanges {
    cluster: ClusterHandle,
    name: GroupName,
}

impl ParkedChanges {
    pub(crate) fn new(cluster: ClusterHandle, name: GroupName) -> Self {
        Self { cluster, name }
    }

    /// Sets aside a change that a worker keeps failing at. Once this has succeeded, commit the change as any other.
    pub async fn park(&self, change: &StreamChange, reason: &str) -> Result<(), Error> {
        let reason = &reason[..reason.floor_char_boundary(FailedChange::MAX_REASON_BYTES)];
        let StreamChange { next, closed, deleted, .. } = *change;
        let (stream, id, first) = (change.name.clone(), change.id.to_string(), change.first());
        let failed =
            FailedChange { stream, id, first, next, closed, deleted, reason: reason.into() };
        self.call(Some(failed), &[], &[]).await.map(drop)
    }

    /// The parked changes, oldest first.
    pub async fn list(&self) -> Result<Vec<ParkedChange>, Error> {
        self.call(None, &[], &[]).await
    }

    /// Has the workers get the changes with these [numbers](ParkedChange::number) again. Each stays in the list until
    /// a worker has committed it.
    pub async fn retry(&self, numbers: &[u64]) -> Result<(), Error> {
        self.call(None, numbers, &[]).await.map(drop)
    }

    /// Forgets the changes with these numbers. Their records stay in their streams.
    pub async fn forget(&self, numbers: &[u64]) -> Result<(), Error> {
        self.call(None, &[], numbers).await.map(drop)
    }

    async fn call(
        &self,
        park: Option<FailedChange>,
        retry: &[u64],
        drop: &[u64],
    ) -> Result<Vec<ParkedChange>, Error> {
        let GroupName { group, prefix } = self.name.clone();
        let request =
            ParkingRequest { group, prefix, park, retry: retry.into(), drop: drop.into() };
        let mut body = Vec::new();
        codec::encode(&request, &mut body);
        let answer = self
            .cluster
            .call_any(Resend::Always, Method::POST, "/v1/feed/parked", body.into())
            .await;
        answer.map_err(|failure| failure.error)
    }
}
