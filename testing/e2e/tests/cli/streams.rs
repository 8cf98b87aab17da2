//! What each command on a stream does, and what it says when it cannot.

use freshet_client::{Client, Create, Item, Op, StreamName};
use freshet_harness::{Cluster, ClusterOptions};
use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;

use crate::shell::{Shell, failed, finish, start, succeeded};

#[tokio::test]
async fn a_stream_goes_from_its_creation_to_its_deletion() {
    let (cluster, shell) = start(2).await;
    let created = shell.json("create chats/1 --ttl 1h --retention 2h").await;
    assert_eq!(created["retention"], 7200);
    assert_eq!(
        (&created["content_type"], &created["ttl"]),
        (&json!("application/json"), &json!(3600))
    );
    let appended = shell.feed("append chats/1 --json", "{\"a\": \" b\"} [1,\n  2]\n3\n4").await;
    let appended: Value = serde_json::from_slice(&succeeded(appended)).unwrap();
    let end = &shell.json("info chats/1").await["next_offset"];
    assert_eq!(
        appended,
        json!({ "stream": "chats/1", "records": 4, "first": 0, "next": 4, "next_offset": end })
    );

    assert_eq!(shell.text("read chats/1").await, "{\"a\": \" b\"}\n[1,2]\n3\n4\n");
    assert_eq!(shell.text("read chats/1 --last 2").await, "3\n4\n");
    assert_eq!(shell.text("read chats/1 --since 1h --limit 1").await, "{\"a\": \" b\"}\n");
    assert_eq!(shell.text("read chats/1 --since 2999-01-01T00:00:00Z").await, "");
    let second = shell.json("tail chats/1 --from 1 --limit 1").await;
    assert_eq!((&second["seq"], &second["json"]), (&json!(1), &json!([1, 2])));

    assert_eq!(shell.text("trim chats/1 --keep 2").await, "chats/1 holds 2 records (2 to 3)\n");
    assert_eq!(shell.json("trim chats/1 --before 3").await["first"], 3);
    assert_eq!(&shell.json("close chats/1").await["next_offset"], end);
    assert_eq!(shell.json("info chats/1").await["closed"], true);
    assert_eq!(shell.text("tail chats/1").await, "4\n");
    shell.text("rm chats/1").await;
    shell.refuses("info chats/1", 3, "no such stream").await;
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn a_listing_runs_over_many_pages_and_can_be_fed_to_rm() {
    let (cluster, shell) = start(2).await;
    let names = Vec::from_iter((0..2500).map(|number| format!("a/{number:04}")));
    let client = Client::connect(cluster.state().urls()).await.unwrap();
    let create = |name: &String| Item {
        name: StreamName::new(name).unwrap(),
        op: Op::Create(Create::default()),
    };
    assert!(client.batch(names.iter().map(create)).await.iter().all(Result::is_ok));
    succeeded(shell.feed("append b --create --type text --close", "x\n").await);

    let listed = shell.text("ls a/").await;
    assert!(listed.lines().eq(&names));
    assert_eq!(shell.text("ls --after a/2498 --limit 1").await, "a/2499\n");
    shell.text(&format!("rm {}", listed.trim().replace('\n', " "))).await;
    let info = shell.text("info b").await;
    assert!(info.contains("appended  2 bytes"), "{info}");
    let changed = info.lines().find_map(|line| line.strip_prefix("changed")).unwrap().trim();
    let columns = ["1", "2", changed, "closed", "text/plain", "b"];
    assert!(shell.text("ls -l").await.split_whitespace().eq(columns));
    assert_eq!(shell.json("ls").await["stream"], "b");
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn a_fork_is_made_through_a_kill_and_outlives_its_source() {
    let (mut cluster, shell) = start(3).await;
    succeeded(shell.feed("append a/%?é --create --type json", "1 2 3").await);
    shell.text(&format!("cluster move b --to {}", cluster.state().nodes[0].url)).await;
    cluster.kill(0).await.unwrap();
    for _ in 0..2 {
        assert_eq!(shell.json("create b --fork-of a/%?é --before 2").await["next"], 2);
    }
    shell.refuses("create b --fork-of a/%?é --before 1", 4, "exists").await;
    shell.refuses("create c --fork-of nothing", 3, "cannot fork nothing").await;
    succeeded(shell.feed("append b", "4").await);
    shell.text("rm a/%?é").await;
    shell.text("rm --force a/%?é").await;
    shell.refuses("read a/%?é", 4, "its forks").await;
    assert_eq!(shell.text("read b").await, "1\n2\n4\n");
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn each_refusal_has_its_code_and_says_what_to_do() {
    let (cluster, shell) = start(1).await;
    shell.refuses("append s", 3, "`freshet create`").await;
    shell.refuses("append s --type json", 2, "--create").await;
    shell.refuses("create a//b", 2, "remove the empty").await;
    let half = shell.feed("append s --create --type json --close", "1\n2\nthree\n4\n").await;
    failed(half, 1, "the first 2 records of the input stored");
    assert_eq!(shell.text("read s").await, "1\n2\n");
    assert_eq!(shell.json("info s").await["closed"], false);

    shell.refuses("create s --type text", 4, "`freshet info`").await;
    shell.text("trim s --before 1").await;
    shell.refuses("read s --from 0", 4, "--from 1").await;
    shell.refuses("read s --from 9", 4, "next record is 2").await;
    shell.text("close s").await;
    shell.refuses("append s", 4, "closed").await;
    shell.refuses("rm s typo", 3, "typo").await;
    shell.text("info s").await;
    shell.text("rm --force s typo").await;
    shell.refuses("info s", 3, "no such stream").await;

    let node = &cluster.state().nodes[0];
    shell.refuses(&format!("cluster status --admin {}", node.url), 1, "not an admin port").await;
    cluster.stop().await.unwrap();
    shell.refuses("info s --patience 1s", 6, "--server").await;
    shell.refuses("cluster status", 6, "--admin").await;
}

#[tokio::test]
async fn a_habit_from_other_tools_works_or_is_told_what_to_type() {
    let (cluster, shell) = start(1).await;
    succeeded(shell.feed("append a/s --create --type text --close", "x\n").await);
    assert_eq!(shell.text("cat a/s").await, "x\n");
    assert_eq!(shell.text("tail -f a/s").await, "x\n");
    assert_eq!(shell.text("list").await, "a/s\n");
    shell.refuses("ls a/*", 0, "leave out the *").await;
    shell.refuses("append a/s hello", 2, "| freshet append").await;
    shell.refuses("--server=http://node ls", 2, "put --server after the command").await;
    shell.refuses("cluster status --server http://node", 2, "unexpected argument").await;
    shell.refuses("read http://node/v1/stream/a/s", 2, "only the name").await;
    shell.refuses("read /a/s", 2, "does not begin with /").await;
    shell.refuses("rm a/", 2, "`freshet ls a/`").await;
    shell.refuses("create t --expires-at 2020-01-01T00:00:00Z", 2, "has passed").await;
    shell.text("create t --expires-at 2999-01-01T00:00:00Z").await;
    shell.text("delete a/s").await;
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn the_completions_know_the_commands_and_their_flags() {
    for shell in ["bash", "zsh", "fish"] {
        let script = Shell::default().text(&format!("completions {shell}")).await;
        assert!(script.contains("drain") && script.contains("expires-at"), "{shell}");
    }
}

#[tokio::test]
async fn a_command_never_acts_on_another_cluster_whose_url_the_map_gives() {
    let (other, at_other) = start(1).await;
    let advertised = format!("--url={}", other.state().nodes[0].url);
    let node_flags = vec!["--threads=2".into(), advertised];
    let options = ClusterOptions { nodes: 1, node_flags, ..<_>::default() };
    let mut named = Cluster::start(options).await.unwrap();
    named.wait_balanced().await.unwrap();
    let at_named = Shell::at(&named.state().nodes);
    at_other.text("create s --type text").await;
    succeeded(at_named.feed("append s --create --type text", "named\n").await);
    assert_eq!(at_other.text("read s").await, "");
    assert_eq!(at_named.text("read s").await, "named\n");
    at_named.text("rm s").await;
    at_named.refuses("info s", 3, "no such stream").await;
    at_other.text("info s").await;
    named.stop().await.unwrap();
    other.stop().await.unwrap();
}

#[tokio::test]
async fn no_part_of_a_servers_url_is_dropped() {
    let (cluster, shell) = start(1).await;
    let url = &cluster.state().urls()[0];
    for odd in [format!("{url}/staging"), format!("{url}?a=b"), url.replace("//", "//user:secret@")]
    {
        shell.refuses(&format!("create s --server {odd}"), 1, "no path").await;
    }
    shell.text(&format!("create s --server {url}/")).await;
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn json_with_a_byte_order_mark_is_stored_without_it() {
    let (cluster, shell) = start(1).await;
    let marked = "\u{feff}\"é\"\r\n";
    let wide = Vec::from_iter(marked.encode_utf16().flat_map(u16::to_le_bytes));
    let url = format!("{}/v1/stream/s", cluster.state().urls()[0]);
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    for (bytes, status, said) in [(marked.into(), 204, ""), (wide, 400, "UTF-16")] {
        assert!(shell.feed("append s --create --type json", &bytes).await.status.success());
        let post = http.post(&url).header("content-type", "application/json").body(bytes);
        let answer = post.send().await.unwrap();
        assert_eq!(answer.status(), status);
        assert!(answer.text().await.unwrap().contains(said));
    }
    assert_eq!(shell.text("read s").await, "\"é\"\n".repeat(3));
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn a_printed_offset_reads_forks_and_trims_only_its_own_stream() {
    let (cluster, shell) = start(1).await;
    let save = async || {
        succeeded(shell.feed("append s --create", "1 2").await);
        shell.json("read s --limit 1").await["next_offset"].as_str().unwrap().to_owned()
    };
    let old = save().await;
    shell.text("rm s").await;
    let own = save().await;
    for command in
        ["read s --from", "tail s --from", "trim s --before", "create f --fork-of s --before"]
    {
        shell.refuses(&format!("{command} {old}"), 3, "stream").await;
    }
    assert_eq!(shell.text("read s").await, "1\n2\n");
    assert_eq!(shell.text(&format!("read s --from {own}")).await, "2\n");
    assert_eq!(shell.json(&format!("create f --fork-of s --before {own}")).await["next"], 1);
    assert_eq!(shell.json(&format!("trim s --before {own}")).await["first"], 1);
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn a_read_ends_where_it_is_told_to_and_can_go_backwards() {
    let (cluster, shell) = start(1).await;
    let input = String::from_iter((0..100).map(|number| format!("{number}\n")));
    succeeded(shell.feed("append s --create", input).await);
    for (flags, printed) in [
        ("--from 50 --limit 2", "50 51"),
        ("--from 50 --before 53", "50 51 52"),
        ("--before 53 --last 2", "51 52"),
        ("--backwards --limit 3", "99 98 97"),
        ("--backwards --from 8 --before 11", "10 9 8"),
        ("--from 8 --max-bytes 5", "8 9 10"),
        ("--backwards --max-bytes 1", "99"),
        ("--until 1h", ""),
        ("--limit 0", ""),
    ] {
        let lines = shell.text(&format!("read s {flags}")).await;
        assert_eq!(Vec::from_iter(lines.lines()).join(" "), printed, "{flags}");
    }
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn a_snapshot_replaces_the_records_before_it_only_if_all_of_it_is_stored() {
    let (cluster, shell) = start(1).await;
    succeeded(shell.feed("append s --create", "1 2").await);
    failed(shell.feed("append s --trim --if-next 1", "3").await, 4, "next sequence number is 2");
    failed(shell.feed("append s --trim", "3 }").await, 1, "stored nothing");
    assert_eq!(shell.text("read s").await, "1\n2\n");
    succeeded(shell.feed("append s --trim --if-next 2", "3 4").await);
    assert_eq!(shell.text("read s").await, "3\n4\n");
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn an_append_under_a_claim_stops_once_another_writer_has_claimed_the_stream() {
    let (cluster, shell) = start(1).await;
    shell.text("create s").await;
    let mut earlier = shell.spawn("append s --claim");
    let mut input = earlier.stdin.take().unwrap();
    input.write_all(b"[1]\n").await.unwrap();
    assert_eq!(shell.text("tail s --from 0 --limit 1").await, "[1]\n");

    assert_eq!(shell.json("claim s").await["next"], 1);
    input.write_all(b"[2]\n").await.unwrap();
    failed(finish(earlier).await, 4, "another writer has claimed");
    succeeded(shell.feed("append s --claim --close", "3 4").await);
    assert_eq!(shell.text("tail s").await, "[1]\n3\n4\n");
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn settings_change_one_at_a_time() {
    let (cluster, shell) = start(1).await;
    shell.text("create s --ttl 1h --retention 1h --keep-last 2").await;
    assert_eq!(shell.json("create fork --fork-of s").await["keep_last"], 2);
    for (flags, settings) in [
        ("--retention 1m", json!([3600, 60, 2])),
        ("--no-expiry --keep-last 1", json!([null, 60, 1])),
        ("--no-retention --ttl 1m", json!([60, null, null])),
    ] {
        let state = shell.json(&format!("configure s {flags}")).await;
        assert_eq!(json!([state["ttl"], state["retention"], state["keep_last"]]), settings);
    }
    shell.refuses("configure s --keep-last 1", 4, "retention too").await;
    shell.refuses("configure s", 2, "required").await;
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn a_ttl_of_zero_is_refused_and_deletes_nothing() {
    let (cluster, shell) = start(1).await;
    succeeded(shell.feed("append s --create", "1").await);
    shell.refuses("configure s --ttl 0", 2, "--no-expiry").await;
    assert_eq!(shell.text("read s").await, "1\n");
    cluster.stop().await.unwrap();
}

#[tokio::test]
async fn a_listing_gives_each_last_record_whole() {
    let (cluster, shell) = start(1).await;
    let client = Client::connect(cluster.state().urls()).await.unwrap();
    let records: [(_, &[u8], _, _); 3] = [
        ("application/json", b"{\"paid\":\ntrue}", "last", json!({"paid": true})),
        ("text/plain", b"paid", "last", json!("paid")),
        ("application/octet-stream", b"\xff\x80\x01", "last_base64", json!("/4AB")),
    ];
    for (name, record, field, expected) in records {
        let content_type = freshet_client::ContentType::new(name).unwrap();
        let stream = client.stream(name).unwrap();
        stream.create(content_type.clone()).await.unwrap();
        stream.append(content_type, &[record]).await.unwrap();
        let line = shell.text(&format!("ls {name} --include last --json")).await;
        assert_eq!(line.lines().count(), 1, "{line}");
        assert_eq!(serde_json::from_str::<Value>(&line).unwrap()[field], expected);
    }
    cluster.stop().await.unwrap();
}
