//! `freshet feed` and `freshet export`.

use std::fs::{self, File};
use std::path::Path;

use parquet::file::reader::SerializedFileReader;
use parquet::record::RowAccessor;
use serde_json::{Value, json};

use crate::shell::{start, succeeded};

/// Each record's stream, number and body, sorted.
fn parquet_rows(file: &Path) -> Vec<(String, i64, Vec<u8>)> {
    let rows = SerializedFileReader::new(File::open(file).unwrap()).unwrap().into_iter();
    let mut rows = Vec::from_iter(rows.map(Result::unwrap).map(|row| {
        let text = row.get_string(4).map(|text| text.as_bytes());
        let body = text.or(row.get_bytes(5).map(|bytes| bytes.data())).unwrap();
        (row.get_string(0).unwrap().clone(), row.get_long(2).unwrap(), body.to_vec())
    }));
    rows.sort();
    rows
}

#[tokio::test]
async fn an_export_is_whole_at_first_and_then_has_only_what_is_new() {
    let (cluster, shell) = start(2).await;
    let directory = tempfile::tempdir().unwrap();
    let [parquet, jsonl] = ["parquet", "jsonl"].map(|it| directory.path().join(it));
    let to_parquet = format!("export orders/ --to {}", parquet.display());
    let to_jsonl = format!("export orders/ --format jsonl --to {}", jsonl.display());
    succeeded(shell.feed("append orders/1 --create --type json", "{\"n\":\n1} 2").await);
    succeeded(shell.feed("append orders/2 --create --type binary", b"\xff").await);
    succeeded(shell.feed("append others/1 --create", "1").await);
    assert_eq!(shell.json(&to_parquet).await, json!({"records": 3, "files": 1}));
    assert_eq!(shell.json(&to_parquet).await, json!({"records": 0, "files": 0}));
    succeeded(shell.feed("append orders/1", "3").await);
    assert_eq!(shell.text(&to_parquet).await, "Exported 1 record to 1 file\n");

    let row = |stream: &str, number, body: &[u8]| (stream.to_owned(), number, body.to_vec());
    let whole =
        [row("orders/1", 0, b"{\"n\":\n1}"), row("orders/1", 1, b"2"), row("orders/2", 0, b"\xff")];
    assert_eq!(parquet_rows(&parquet.join("part-000001.parquet")), whole);
    assert_eq!(parquet_rows(&parquet.join("part-000002.parquet")), [row("orders/1", 2, b"3")]);
    shell.refuses(&format!("export --to {}", parquet.display()), 1, "has the prefix").await;

    shell.text(&to_jsonl).await;
    let sorted_lines = |text: String| {
        let mut lines =
            Vec::from_iter(text.lines().map(|it| serde_json::from_str::<Value>(it).unwrap()));
        lines.sort_by_key(|line| (line["stream"].to_string(), line["seq"].as_u64()));
        lines
    };
    let lines = sorted_lines(fs::read_to_string(jsonl.join("part-000001.jsonl")).unwrap());
    assert_eq!(
        (lines.len(), &lines[0]["json"], &lines[3]["base64"]),
        (4, &json!({"n": 1}), &json!("/w=="))
    );
    assert_eq!(sorted_lines(shell.text("feed orders/ --records --once").await), lines);
    assert!(shell.text("feed orders/2 --once").await.ends_with("         1  open     orders/2\n"));
    cluster.stop().await.unwrap();
}
