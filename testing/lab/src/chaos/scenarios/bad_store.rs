//! A store that misbehaves in every way it can. Nodes die meanwhile, so that recovery meets it too.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use freshet_fake_s3::{Conditions, Faults};
use freshet_storage::wal::{Preamble, WalObjectKind};
use tokio::time::sleep;

use super::nodes::{self, LASTING};
use crate::chaos::Size;
use crate::chaos::trial::{Harm, Trial};

/// Faults under which every promise still holds.
pub fn ailments(size: Size) -> [(&'static str, Conditions); 5] {
    let (usual, none) = (Conditions::default(), Faults::default());
    let with = |faults| Conditions { faults, ..usual };
    let hang_ms = size.pick(15_000, 60_000);
    [
        ("20% of PUTs fail", Conditions { put_failure_rate: 0.2, ..usual }),
        ("20% of requests are throttled", with(Faults { throttle_rate: 0.2, ..none })),
        ("5% of PUTs hang, and land late", with(Faults { hang_rate: 0.05, hang_ms, ..none })),
        ("0.2% of uploads are torn", with(Faults { torn_rate: 0.002, ..none })),
        ("5% of GETs have a flipped bit", with(Faults { flip_rate: 0.05, ..none })),
    ]
}

pub async fn play(trial: &mut Trial) -> Result<()> {
    for (name, conditions) in ailments(trial.size) {
        let (victim, _) = trial.largest_owner().await?;
        trial.phase(name);
        trial.store().set_conditions(conditions).await?;
        sleep(trial.size.seconds(4, 15)).await;
        trial.phase("  and a node is killed");
        trial.hurt(victim, Harm::Kill).await?;
        trial.endure(trial.size.seconds(2, 10)).await?;
        trial.store().set_conditions(Conditions::default()).await?;
        nodes::come_back(trial).await?;
    }
    take_away(trial, trial.size.pick(LASTING, Duration::from_secs(30))).await?;
    damage(trial).await
}

pub async fn take_away(trial: &mut Trial, time: Duration) -> Result<()> {
    trial.excuse();
    trial.phase("the store is down");
    trial.store().set_faults(Faults { outage: true, ..Faults::default() }).await?;
    sleep(time).await;
    trial.store().set_faults(Faults::default()).await?;
    trial.end_excuse();
    trial.phase("  it returns");
    trial.endure(Duration::from_secs(5)).await
}

/// Harms objects while no node runs, so that no cache can hide it.
async fn damage(trial: &mut Trial) -> Result<()> {
    let store = trial.store();
    let writers = trial.cluster.writers().await?;
    let epochs = [trial.epoch_of(writers[0]).await?, trial.epoch_of(writers[1]).await?];
    trial.excuse();
    trial.phase("objects are lost, and stored bits flip");
    trial.hurt_all(Harm::Kill).await?;
    trial.story.damaged_from = Some(trial.clients.now());

    // A request that was on its way may still land.
    sleep(Duration::from_millis(500)).await;

    // Not the very end of a log: if that is lost, nothing is left to say that it ever was.
    for (epoch, is_lost) in epochs.into_iter().zip([true, false]) {
        let logs = trial.log_of(epoch).await?;
        let (bucket, _) = logs.first().context("the log is gone")?;
        let slot_of = |(key, front): (String, Vec<u8>)| {
            let Preamble { kind, node, slot, .. } = Preamble::parse(&front.into())?;
            (kind == WalObjectKind::Batches && node.0 == epoch).then_some((slot, key))
        };
        let slots = BTreeMap::from_iter(bucket.fronts().await?.into_iter().filter_map(slot_of));
        let key =
            slots.values().nth_back(20.min(slots.len() / 2)).context("the log is too short")?;
        let copies = logs.iter().filter(|(_, slots)| slots.iter().any(|(other, _)| other == key));
        for (bucket, _) in copies {
            if is_lost { bucket.lose(key).await? } else { bucket.flip_bit(key, 200).await? }
        }
    }

    // Some of the objects are no longer in use, and nothing outside the nodes says which.
    let mut runs = trial.objects("runs").await?;
    runs.sort_by_key(|object| Reverse(object.size));
    for (rank, object) in runs.iter().enumerate() {
        match rank % 8 {
            0 => store.lose(object.location.as_ref()).await?,
            4 => store.flip_bit(object.location.as_ref(), object.size * 4).await?,
            _ => {}
        }
    }
    trial.end_excuse();
    trial.phase("  the nodes start on what is left");
    trial.revive().await?;
    sleep(LASTING).await;
    Ok(())
}
