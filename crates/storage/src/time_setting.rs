//! What the bucket has of the cluster's time: a copy of its [`TimeSetting`], which outlives the database,
//! the time at which each machine booted, which outlives that machine's nodes, and the times of some past events.

use freshet_core::Timestamp;
use freshet_core::cluster::TimeSetting;
use freshet_core::codec::Versioned;
use freshet_core::stream::{ClockJump, ClusterStop};
use serde::{Deserialize, Serialize};

use crate::{Put, RetryingStore, frame, keys};

#[derive(Serialize, Deserialize)]
pub struct BootTime {
    boot_id: u128,
    millis: i64,
}

impl Versioned for BootTime {
    const VERSION: u8 = 1;
}

/// A time by which the cluster's version had risen to 2.
#[derive(Serialize, Deserialize)]
pub struct UpgradeTime(Timestamp);

impl Versioned for UpgradeTime {
    const VERSION: u8 = 1;
}

/// The cluster's latest stops that a step has ended, oldest first.
#[derive(Default, Serialize, Deserialize)]
pub struct StopList(pub Vec<ClusterStop>);

impl Versioned for StopList {
    const VERSION: u8 = 1;
}

impl StopList {
    /// Enough for a machine that is off each night for years.
    const MAX_STOPS: usize = 1024;

    /// Reads the list, and makes the `latest` stop its last, or only drops what does not precede that stop. So the list
    /// keeps nothing that a step back has put in the future, or that a rebuild has forgotten.
    pub async fn update(bucket: &RetryingStore, latest: ClusterStop, is_added: bool) -> Self {
        let Self(stored) = read_framed(bucket, keys::STOPS).await.unwrap_or_default();
        let precedes =
            |it: &ClusterStop| it.began < latest.began && it.skipped.total < latest.skipped.total;
        let mut stops = Vec::from_iter(stored.iter().copied().filter(precedes));
        stops.extend(is_added.then_some(latest));
        let list = Self(stops.split_off(stops.len().saturating_sub(Self::MAX_STOPS)));
        if list.0 != stored {
            write_framed(bucket, keys::STOPS, &list).await;
        }
        list
    }
}

/// The latest jumps of the cluster's time that have not been taken back, oldest first.
#[derive(Default, Serialize, Deserialize)]
pub struct JumpList(pub Vec<ClockJump>);

impl Versioned for JumpList {
    const VERSION: u8 = 1;
}

impl JumpList {
    /// A jump matters for a day.
    const MAX_JUMPS: usize = 64;

    pub async fn read(bucket: &RetryingStore) -> Self {
        read_framed(bucket, keys::JUMPS).await.unwrap_or_default()
    }

    /// Notes that the time is about to step to `to`. It `is_seen` if the uptime shows that the time is really `from`.
    /// Several nodes may note one step, and that changes the list only once.
    pub async fn note_step(bucket: &RetryingStore, from: Timestamp, to: Timestamp, is_seen: bool) {
        let Self(stored) = Self::read(bucket).await;
        let mut jumps = stored.clone();
        if to < from {
            // A correction takes back as much of a jump as it is long.
            for jump in jumps.iter_mut().filter(|jump| to < jump.to) {
                jump.to = if is_seen { to.min(jump.to - from.since(to)) } else { jump.from };
            }
            jumps.retain(|jump| jump.from < jump.to);
        } else if is_seen {
            // A jump that ends later is this one as another node has noted it, or was never made.
            jumps.retain(|jump| jump.to <= from);
            jumps.push(ClockJump { from, to });
        }
        if jumps != stored {
            let list = Self(jumps.split_off(jumps.len().saturating_sub(Self::MAX_JUMPS)));
            write_framed(bucket, keys::JUMPS, &list).await;
        }
    }
}

pub async fn save(bucket: &RetryingStore, setting: &TimeSetting) {
    write_framed(bucket, keys::TIME_SETTING, setting).await;
}

/// Saves the setting, unless the bucket has it or a later one.
pub async fn save_if_later(bucket: &RetryingStore, setting: &TimeSetting) {
    if read(bucket).await.is_none_or(|saved| saved.version < setting.version) {
        save(bucket, setting).await;
    }
}

/// The last setting, if there is a sound one. A cluster whose clocks were always right has none.
pub async fn read(bucket: &RetryingStore) -> Option<TimeSetting> {
    read_framed(bucket, keys::TIME_SETTING).await
}

/// Notes the time at which this machine booted, for its later nodes.
pub async fn save_boot_time(bucket: &RetryingStore, millis: i64) {
    if let Some(boot_id) = bucket.host().boot_id() {
        write_framed(bucket, &keys::boot_time(boot_id), &BootTime { boot_id, millis }).await;
    }
}

/// What a node has noted since this machine last booted, if any has.
pub async fn read_boot_time(bucket: &RetryingStore) -> Option<i64> {
    let boot_id = bucket.host().boot_id()?;
    let found: BootTime = read_framed(bucket, &keys::boot_time(boot_id)).await?;
    (found.boot_id == boot_id).then_some(found.millis)
}

/// The cluster's time by this machine's uptime, which no jump of a clock moves, if a node has run since it booted.
pub(crate) async fn by_uptime(bucket: &RetryingStore) -> Option<Timestamp> {
    let boot_time = read_boot_time(bucket).await?;
    let since_boot = read(bucket).await.unwrap_or_default().skipped.total + bucket.host().uptime();
    Some(Timestamp((since_boot.as_millis() as u64).saturating_add_signed(boot_time)))
}

/// Returns the earliest time at which a node has noted that the cluster has version 2 or later, and notes the
/// present time if none has.
pub async fn note_upgrade(bucket: &RetryingStore) -> Timestamp {
    let now = bucket.host().wall();
    if let Some(UpgradeTime(time)) = read_framed(bucket, keys::UPGRADE_TIME).await {
        return time;
    }
    write_framed(bucket, keys::UPGRADE_TIME, &UpgradeTime(now)).await;
    now
}

async fn write_framed(bucket: &RetryingStore, key: &str, value: &impl Versioned) {
    let mut body = Vec::new();
    frame::write(&mut body, |payload| payload.extend(value.to_bytes()));
    bucket.put(key, &[body.into()], Put::Overwrite).await;
}

async fn read_framed<T: Versioned>(bucket: &RetryingStore, key: &str) -> Option<T> {
    T::from_bytes(&frame::read(&bucket.get(key, 0).await?)?).ok()
}
