//! A directory's conditional replacement is atomic, between handles that share nothing but the files.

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
