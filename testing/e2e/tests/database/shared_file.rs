//! Several nodes on one SQLite file.

use std::time::Duration;

use tokio::time::{sleep, timeout};

use crate::rig::{Rig, START, bytes, join};

#[tokio::test]
#[should_panic(expected = "bug 416")]
async fn a_node_that_is_paused_inside_a_transaction_can_be_sealed_in_time() {
    let rig = Rig::sqlite().await.unwrap();
    let Rig::Sqlite(folder) = &rig else { unreachable!() };
    let db = rig.node().await.unwrap();
    let node = join(&*db, 1).await.unwrap();
    let paused = rusqlite::Connection::open(folder.path().join("new/meta.db")).unwrap();
    paused.execute_batch("begin immediate").unwrap();
    let seal = async {
        while db.seal(START, node, bytes("seal")).await.is_err() {
            sleep(Duration::from_millis(100)).await;
        }
    };
    assert!(timeout(Duration::from_secs(10), seal).await.is_ok(), "bug 416");
}
