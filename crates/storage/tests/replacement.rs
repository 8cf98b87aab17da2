//! A directory's conditional replacement is atomic, between handles that share nothing but the files.

use std::fs::File;
use std::io::Write;
use std::time::{Duration, UNIX_EPOCH};

use freshet_storage::{DirectoryStore, Put, Store, StoreError};
use futures::future::join_all;

const KEY: &str = "log/1/0";

/// Adds one to the number in the object.
async fn increment(store: &DirectoryStore) {
    loop {
        let found = store.get_tagged(KEY, None).await.unwrap();
        let next = vec![vec![found.body[0] + 1].into()];
        if store.put(KEY, next, Put::IfMatch(found.tag)).await.is_ok() {
            return;
        }
    }
}

#[tokio::test]
async fn racing_replacements_lose_no_update() {
    let root = tempfile::tempdir().unwrap();
    let stores = [(); 6].map(|()| DirectoryStore::new(&root).unwrap());
    let first = stores[0].put(KEY, vec![vec![0].into()], Put::IfAbsent).await.unwrap();
    join_all(stores.iter().map(async |store| {
        for _ in 0..25 {
            increment(store).await;
            let late = store.put(KEY, vec![vec![0].into()], Put::IfMatch(first.clone())).await;
            assert_eq!(late, Err(StoreError::Exists));
        }
    }))
    .await;
    assert_eq!(stores[0].get(KEY, None).await.unwrap()[..], [150]);
}

#[tokio::test]
async fn a_replacement_never_brings_back_a_deleted_object() {
    let root = tempfile::tempdir().unwrap();
    let [writer, deleter] = [(); 2].map(|()| DirectoryStore::new(&root).unwrap());
    let keys = [KEY.to_owned()];
    for _ in 0..100 {
        let tag = writer.put(KEY, Vec::new(), Put::IfAbsent).await.unwrap();
        let replace = writer.put(KEY, Vec::new(), Put::IfMatch(tag));
        tokio::join!(replace, deleter.delete(&keys)).1.unwrap();
        assert_eq!(writer.get(KEY, None).await, Err(StoreError::NotFound));
    }
}

/// Writing in place stands for an inode that is used again.
#[tokio::test]
async fn a_tag_does_not_come_back_on_a_file_system_that_keeps_only_whole_seconds() {
    let root = tempfile::tempdir().unwrap();
    let store = DirectoryStore::new(&root).unwrap();
    store.put(KEY, Vec::new(), Put::IfAbsent).await.unwrap();
    let write_within_one_second = |body: &str| {
        let mut file = File::create(root.path().join(KEY)).unwrap();
        file.write_all(body.as_bytes()).unwrap();
        file.set_modified(UNIX_EPOCH + Duration::from_secs(1_800_000_000)).unwrap();
    };
    write_within_one_second("blank");
    let stale = store.get_tagged(KEY, None).await.unwrap().tag;
    write_within_one_second("fence");
    assert_eq!(store.put(KEY, Vec::new(), Put::IfMatch(stale)).await, Err(StoreError::Exists));
    let current = store.get_tagged(KEY, Some(1..2)).await.unwrap().tag;
    store.put(KEY, Vec::new(), Put::IfMatch(current)).await.unwrap();
}
