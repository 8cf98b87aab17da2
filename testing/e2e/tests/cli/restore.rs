//! Streams are brought back from a backup, and a restore that did not end is not mistaken for one that did.

use tempfile::TempDir;

use crate::shell::{start, succeeded};

#[tokio::test]
async fn a_restore_from_a_later_backup_does_not_pass_over_an_unfinished_one() {
    let (cluster, mut shell) = start(1).await;
    let folder = TempDir::new().unwrap();
    let backups = folder.path().to_str().unwrap();
    shell.variables.push(("FRESHET_BACKUPS", backups.to_owned()));
    succeeded(shell.feed("append orders/1 --create", "1\n").await);
    assert!(cluster.back_up(backups).await.unwrap().status.success());
    let first = shell.json("backup list").await["time"].as_str().unwrap().to_owned();

    // The fork keeps the name, so this run leaves the stream missing, as one that is killed does.
    shell.text("create shared/1 --fork-of orders/1").await;
    shell.text("rm orders/1").await;
    shell.refuses("restore --prefix orders/", 1, "some streams failed").await;
    shell.text("create orders/2").await;
    assert!(cluster.back_up(backups).await.unwrap().status.success());
    shell.refuses("restore --prefix orders/", 1, &format!("--at {first}")).await;

    shell.text("erase orders/1").await;
    for line in
        [format!("restore --prefix orders/ --at {first}"), "restore --prefix orders/".into()]
    {
        assert!(shell.feed(&line, "").await.status.success(), "{line}");
    }
    assert_eq!(shell.text("ls").await, "orders/1\norders/2\n");
    cluster.stop().await.unwrap();
}
