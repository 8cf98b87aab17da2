//! Arguments that a command would not act on, and so refuses.

use tempfile::TempDir;

use crate::shell::Shell;

#[tokio::test]
async fn a_buckets_url_that_has_lost_a_slash_is_no_directory() {
    let shell = Shell::default();
    shell.refuses("backup list --backups s3:/bucket/backups", 1, "two slashes").await;
    shell.refuses("check-store gs:/bucket", 1, "two slashes").await;
    shell
        .refuses("export --to az:/bucket --server http://127.0.0.1:1", 2, "as s3://bucket/prefix")
        .await;
}

#[tokio::test]
async fn a_feed_that_ends_takes_no_worker() {
    let shell = Shell::default();
    shell.refuses("feed --once --worker a --server http://127.0.0.1:1", 2, "--worker").await;
}

#[tokio::test]
async fn a_restore_goes_to_no_default_in_place_of_the_destination_that_was_typed() {
    let backups = TempDir::new().unwrap();
    let variables = vec![
        ("FRESHET_BACKUPS", backups.path().display().to_string()),
        ("FRESHET_SERVER", "http://127.0.0.1:1".into()),
        ("FRESHET_SQL", "sqlite:unused.db".into()),
        ("FRESHET_STORE", "unused".into()),
    ];
    let shell = Shell { variables };
    shell.refuses("restore --prefix a/ --sql sqlite:new.db --store new", 2, "give --server").await;
    shell.refuses("restore --server http://127.0.0.1:1", 2, "a --prefix").await;
    for line in ["restore", "restore --prefix a/"] {
        shell.refuses(line, 1, "no backup was found").await;
    }
}
