//! A copy of the cluster's [`TimeSetting`] in the bucket, so that it outlives the database.

use freshet_core::cluster::TimeSetting;
use freshet_core::codec::Versioned;

use crate::{Put, RetryingStore, frame, keys};

pub async fn save(bucket: &RetryingStore, setting: &TimeSetting) {
    let mut body = Vec::new();
    frame::write(&mut body, |payload| payload.extend(setting.to_bytes()));
    bucket.put(keys::TIME_SETTING, &[body.into()], Put::Overwrite).await;
}

/// Saves the setting, unless the bucket has it or a later one.
pub async fn save_if_later(bucket: &RetryingStore, setting: &TimeSetting) {
    if read(bucket).await.is_none_or(|saved| saved.version < setting.version) {
        save(bucket, setting).await;
    }
}

/// The last setting, if there is a sound one. A cluster whose clocks were always right has none.
pub async fn read(bucket: &RetryingStore) -> Option<TimeSetting> {
    let found = bucket.get(keys::TIME_SETTING, 0).await?;
    TimeSetting::from_bytes(&frame::read(&found)?).ok()
}
