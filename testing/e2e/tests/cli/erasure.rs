//! An erasure and a purge leave no trace of a record in the bucket, although nodes die meanwhile.

use freshet_fake_s3::client_builder;
use freshet_harness::Cluster;
use futures::TryStreamExt;
use futures::future::join_all;
use object_store::{ObjectStore, ObjectStoreExt};
use serde_json::json;
use tokio::time::timeout;

use crate::shell::{PATIENCE, finish, start, succeeded};

/// Whether any object under the folder, which may be empty, has these bytes in it.
async fn is_stored(cluster: &Cluster, folder: &str, bytes: &[u8]) -> bool {
    let store = client_builder(&cluster.state().store_url).build().unwrap();
    let listed: Vec<_> = store.list(Some(&folder.into())).try_collect().await.unwrap();
    let search = listed.iter().map(async |listed| {
        let object = match store.get(&listed.location).await {
            Err(object_store::Error::NotFound { .. }) => return false,
            object => object.unwrap().bytes().await.unwrap(),
        };
        object.windows(bytes.len()).any(|window| window == bytes)
    });
    join_all(search).await.contains(&true)
}

#[tokio::test]
async fn a_prefix_is_erased_with_its_forks_and_purged_through_a_kill() {
    let (mut cluster, shell) = start(3).await;
    // Compression leaves random bytes as they are. Without a newline, they are one record.
    let [secret, kept] =
        [(); 2].map(|()| Vec::from_iter((0..2000).map(|_| rand::random_range(11..=u8::MAX))));
    succeeded(shell.feed("append users/1/chat --create --type binary", &secret).await);
    succeeded(shell.feed("append users/10/chat --create --type binary", &kept).await);
    shell.text("create shared/a --fork-of users/1/chat").await;
    shell.text("create shared/b --fork-of shared/a").await;
    assert_eq!(
        shell.text("forks shared/a").await,
        "source  users/1/chat, for the records before 1\nfork    shared/b, for the records before 1\n"
    );
    assert!(shell.text("rm users/1/chat").await.contains("its forks can still read its records"));
    assert_eq!(shell.json("forks users/1/chat").await["deleted"], true);
    assert_eq!(succeeded(shell.feed("read shared/b", "").await), secret);
    let checkpointed = async { while !is_stored(&cluster, "runs", &secret[1000..1016]).await {} };
    timeout(PATIENCE, checkpointed).await.expect("the record reaches a run");

    let owner = cluster.owner("shared/a").await.unwrap();
    cluster.kill(owner).await.unwrap();
    assert_eq!(shell.json("erase --prefix users/1/").await["kept"], json!([]));
    assert_eq!(shell.text("ls").await, "users/10/chat\n");
    shell.refuses("forks users/1/chat", 3, "no such stream").await;

    cluster.restart(owner).await.unwrap();
    let purge = shell.spawn("cluster purge");
    let is_running = async || shell.json("cluster status").await["purges"]["running"].is_object();
    timeout(PATIENCE, async { while !is_running().await {} }).await.expect("the purge begins");
    cluster.kill(cluster.coordinator().await.unwrap()).await.unwrap();
    let confirmation = String::from_utf8(succeeded(finish(purge).await)).unwrap();
    assert!(confirmation.contains("have left the bucket"), "{confirmation}");
    for trace in [&secret[1000..1016], b"users/1/chat"] {
        assert!(!is_stored(&cluster, "", trace).await);
    }
    assert!(is_stored(&cluster, "", &kept[1000..1016]).await);
    assert_eq!(succeeded(shell.feed("read users/10/chat", "").await), kept);
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn a_prefix_that_ends_inside_a_segment_erases_nothing() {
    let (cluster, shell) = start(1).await;
    for stream in ["users/4/chat", "users/42", "users/42/chat"] {
        shell.text(&format!("create {stream}")).await;
    }
    shell.refuses("erase --prefix users/4", 4, "inside a segment of users/42").await;
    let url = format!("{}/v1/erase?prefix=users/4", cluster.state().nodes[0].url);
    assert_eq!(reqwest::Client::new().post(url).send().await.unwrap().status(), 409);
    assert_eq!(shell.json("erase --prefix users/42").await["deleted"], 2);
    assert_eq!(shell.text("ls").await, "users/4/chat\n");
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn no_command_removes_the_log_of_erasures() {
    let (_cluster, shell) = start(1).await;
    let kept = "can only be read or trimmed";
    shell.refuses("create _freshet/erasures --ttl 1s", 5, kept).await;
    shell.text("erase --prefix users/1/").await;
    for line in ["rm _freshet/erasures", "erase _freshet/erasures", "erase --prefix _freshet/"] {
        shell.refuses(line, 5, kept).await;
    }
    shell.refuses("configure _freshet/erasures --ttl 1s", 5, kept).await;
    assert!(shell.text("ls _freshet/").await.contains("_freshet/erasures"));
}
