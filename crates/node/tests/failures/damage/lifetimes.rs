//! A salvage does not shorten the life of the records and streams that it keeps.

use std::time::Duration;

use freshet_core::Seq;
use freshet_core::stream::{Append, Create, Expiry, Op, Retention, Settings};
use freshet_rig::SKIPPED;

use super::{Block, Scene};

impl Scene {
    /// A scene in which no compaction falls due.
    async fn without_compactions() -> Self {
        Self::new(|config| {
            config.reclaim_within = Duration::from_secs(86_400);
            config.tuning.compaction_fan_in = 100;
        })
        .await
    }

    async fn create_with(&self, settings: Settings) {
        let create = Op::Create(Create { settings, ..Create::default() });
        self.node.call(self.names[0].clone(), create).await.unwrap();
    }

    async fn sleep(&self, seconds: u64) {
        self.rig.host.sleep(Duration::from_secs(seconds)).await;
    }
}

fn retention_of(seconds: u64) -> Settings {
    Settings { retention: Retention::from_secs(seconds).ok(), ..Settings::default() }
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_loses_its_retention_with_its_creation_keeps_every_record() {
    let scene = Scene::without_compactions().await;
    scene.create_with(retention_of(160)).await;
    let creation = scene.newest_table().await;
    scene.add_run(&[0], "sound").await;
    let scene = scene.damage(&creation, Block::FirstRow).await;
    scene.accept_loss().await;
    scene.sleep(200).await;
    assert_eq!(scene.append(0, "new").await, Seq(1));
    assert_eq!(scene.history(0).await, ["sound-0", "new"]);
}

#[tokio::test(start_paused = true)]
async fn records_that_joined_a_lost_cohort_are_kept_for_their_whole_retention_and_no_longer() {
    let scene = Scene::without_compactions().await;
    scene.create_with(retention_of(480)).await;
    scene.add_run(&[0], "old").await;
    scene.sleep(300).await;
    let opening = scene.add_run(&[0], "opens").await;
    scene.add_run(&[0], "joins").await;
    let scene = scene.damage(&opening, Block::FirstRow).await;
    scene.accept_loss().await;
    scene.sleep(300).await;
    assert_eq!(scene.history(0).await, ["1 lost", "joins-0"]);
    scene.sleep(300).await;
    assert_eq!(scene.history(0).await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_stream_whose_last_use_is_lost_gets_its_whole_ttl_again() {
    for (is_closed, expected) in [(false, &["old-0", SKIPPED][..]), (true, &["old-0"])] {
        let scene = Scene::without_compactions().await;
        let expiry = Expiry::Idle { seconds: 400 };
        scene.create_with(Settings { expiry, ..Settings::default() }).await;
        scene.append(0, "old-0").await;
        if is_closed {
            let close = Op::Append(Append { close: true, ..Append::default() });
            scene.node.call(scene.names[0].clone(), close).await.unwrap();
        }
        scene.sleep(300).await;
        scene.history(0).await;
        scene.sleep(10).await;
        let last_use = scene.newest_table().await;
        let scene = scene.damage(&last_use, Block::FirstRow).await;
        scene.accept_loss().await;
        scene.sleep(250).await;
        assert_eq!(scene.history(0).await, expected);
    }
}
