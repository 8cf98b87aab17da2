//! What each release has stored opens whole. The data is in `testing/releases`.

mod expected;
mod frozen;
mod joined_runs;
mod node;

use freshet_harness::programs;
use frozen::Frozen;
use reqwest::Method;
use serde_json::json;

/// Declares the tests of one release's archives.
macro_rules! release {
    ($module:ident, $name:literal) => {
        mod $module {
            #[tokio::test]
            async fn its_folder_opens_whole() {
                super::open_folder($name).await;
            }

            #[tokio::test]
            async fn its_postgres_and_log_buckets_open_whole() {
                super::open_postgres($name).await;
            }

            #[tokio::test]
            async fn its_bucket_rebuilds_whole() {
                super::rebuild($name).await;
            }

            #[tokio::test]
            async fn its_backup_restores_whole() {
                super::restore($name).await;
            }

            #[tokio::test]
            async fn a_new_backup_of_its_bucket_restores_whole() {
                super::back_up_and_restore($name).await;
            }
        }
    };
}

release!(release_070fa5e, "070fa5e");
release!(release_67822936, "67822936");
release!(release_72a49042, "72a49042");
release!(release_68a9f1c4, "68a9f1c4");
release!(release_d26fb34c, "d26fb34c");

/// The releases whose subscriptions do not record the key of their token.
const WITHOUT_KEYS: [&str; 2] = ["070fa5e", "67822936"];
/// The release that this build runs beside.
const LAST_RELEASE: &str = "d26fb34c";

/// A restore ends with a rebuild, so this covers both.
#[tokio::test]
async fn the_next_release_backs_up_and_restores_a_cluster_without_upgrading_it() {
    let mut frozen = Frozen::on_sqlite("67822936").await;
    frozen.start().await.kill().await;
    frozen.program = programs::next_release().unwrap();
    frozen.run("backup --backups=new-backups").await;
    std::fs::remove_dir_all(frozen.path("freshet-data")).unwrap();
    frozen.run("restore --backups=new-backups --without-original").await;
    frozen.program = programs::freshet().unwrap();
    frozen.expected.check(&frozen.start().await).await;
}

/// An unpacked archive is a copy, in which no undo lasts. So the last release itself deletes the streams.
#[tokio::test]
async fn kept_streams_from_the_last_release_come_back_before_and_after_finalising() {
    let mut frozen = Frozen::on_sqlite(LAST_RELEASE).await;
    let streams = ["compacted/annotated", "logged/annotated"];
    frozen.program = programs::last_release().unwrap();
    let node = frozen.start().await;
    let mut before = Vec::new();
    for stream in streams {
        before.push(node.records(stream).await);
        frozen.run(&format!("rm {stream}")).await;
    }
    node.kill().await;

    frozen.program = programs::freshet().unwrap();
    let node = frozen.start().await;
    for (stream, records) in streams.into_iter().zip(before) {
        frozen.run(&format!("undelete {stream} --since=1h")).await;
        assert_eq!(node.records(stream).await, records);
        frozen.run("cluster finalise-upgrade").await;
    }
}

#[tokio::test]
async fn a_restore_has_no_owner_from_the_last_release_replace_a_stream_for_good() {
    let mut frozen = Frozen::on_sqlite(LAST_RELEASE).await;
    frozen.program = programs::last_release().unwrap();
    let node = frozen.start().await;
    frozen.program = programs::freshet().unwrap();
    frozen.run("backup --backups=new-backups").await;
    let id = async || frozen.run("info logged/annotated").await;
    let (before, records) = (id().await, node.records("logged/annotated").await);
    let overwrite = "restore --backups=new-backups --prefix=logged/annotated --overwrite";
    frozen.refuses(overwrite, "the live stream is left as it is").await;
    assert_eq!(id().await, before);

    frozen.run("rm logged/annotated").await;
    frozen.run(overwrite).await;
    assert_eq!(node.records("logged/annotated").await.len(), records.len());
    assert!(frozen.run("ls --deleted").await.contains("logged/annotated"));
}

/// A rollback restores the earlier release's streams as they were, so each adoption of its archive stands for one upgrade.
#[tokio::test]
async fn a_second_upgrade_of_a_cluster_refuses_the_offsets_of_the_first() {
    tokio::join!(upgrade_twice("adopt-database"), upgrade_twice("rebuild --replace"));
}

async fn upgrade_twice(command: &str) {
    let upgrade = async |record: &str| {
        let mut frozen = Frozen::on_s3("67822936").await;
        let postgres = frozen.restore_dump().await;
        frozen.run(command).await;
        let node = frozen.start().await;
        let stored = node.post("/v1/stream/logged/json", &json!(record)).await;
        (
            stored.headers()["stream-next-offset"].to_str().unwrap().to_owned(),
            node,
            (frozen, postgres),
        )
    };
    let ((saved, ..), (_, node, _stores)) = tokio::join!(upgrade("lost"), upgrade("unread"));
    let read = node.request(Method::GET, &format!("/v1/stream/logged/json?offset={saved}"));
    assert_eq!(read.send().await.unwrap().status(), 404);
}

async fn open_folder(release: &str) {
    let frozen = Frozen::on_sqlite(release).await;
    frozen.run("verify").await;
    let node = frozen.start().await;
    frozen.expected.check(&node).await;

    // A deletion in every shard makes the purge rewrite all of the release's runs.
    for item in ["create", "delete"] {
        let items = (0..200).map(|n| json!({item: {"stream": format!("litter/{n}")}}));
        node.post("/v1/batch", &items.collect()).await;
    }
    frozen.run("cluster purge").await;
    node.kill().await;
    frozen.run("verify").await;
    let node = frozen.start().await;
    frozen.expected.check(&node).await;
    frozen.expected.check_appends(&node).await;
}

/// An adopted database is the same cluster, as after an upgrade, so its consumers go on too.
async fn open_postgres(release: &str) {
    let mut frozen = Frozen::on_s3(release).await;
    let _postgres = frozen.restore_dump().await;
    frozen.run("adopt-database").await;
    let node = frozen.start().await;
    frozen.expected.check(&node).await;
    frozen.expected.check_consumers(&node, !WITHOUT_KEYS.contains(&release)).await;
    frozen.expected.check_appends(&node).await;
}

async fn rebuild(release: &str) {
    let frozen = Frozen::on_s3(release).await;
    frozen.run("rebuild").await;
    let node = frozen.start().await;
    frozen.expected.check(&node).await;
    frozen.expected.check_consumers(&node, !WITHOUT_KEYS.contains(&release)).await;
}

async fn restore(release: &str) {
    restore_from(release, Frozen::on_sqlite(release).await, "backups").await;
}

async fn back_up_and_restore(release: &str) {
    let frozen = Frozen::on_sqlite(release).await;
    if release != LAST_RELEASE {
        frozen.refuses("backup --backups=new-backups", "has not been upgraded").await;
        frozen.start().await.kill().await;
    }
    frozen.run("backup --backups=new-backups").await;
    restore_from(release, frozen, "new-backups").await;
}

async fn restore_from(_release: &str, frozen: Frozen, backups: &str) {
    std::fs::remove_dir_all(frozen.path("freshet-data")).unwrap();
    frozen.run(&format!("backup verify --backups={backups}")).await;
    frozen.run(&format!("restore --backups={backups} --without-original")).await;
    let node = frozen.start().await;
    frozen.expected.check(&node).await;
    frozen.run("cluster finalise-upgrade").await;
    for layer in frozen.expected.layer_names() {
        let names = format!("--prefix={layer}/ --as=again/{layer}/");
        frozen.run(&format!("restore --backups={backups} {names}")).await;
    }
    frozen.expected.check_copies(&node, "again/").await;
}
