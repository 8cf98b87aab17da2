//! The rights that are narrower than writing, and the cap on a token's lifetime.

use jsonwebtoken::{Algorithm, EncodingKey, Header};
use serde_json::{Value, json};

use crate::expect::{Expect, header};
use crate::node::{AUTH, Node, status_of};

#[tokio::test]
async fn each_narrow_right_allows_only_its_own_requests_and_writing_allows_all() {
    let node = Node::start(AUTH).await;
    let owner = node.vault.token("--read * --write *");
    let requests = [
        ("append", "PUT /v1/stream/new"),
        ("append", "POST /v1/stream/s 2"),
        ("append", r#"POST /v1/batch [{"append": {"stream": "s", "records": [3]}}]"#),
        ("fork", "PUT /v1/stream/fork"),
        ("trim", "DELETE /v1/stream/s?before=0000000000000001_0000000000000000"),
        ("trim", r#"POST /v1/batch [{"trim": {"stream": "s", "before": 1}}]"#),
        ("delete", "DELETE /v1/stream/t"),
        ("delete", r#"POST /v1/batch [{"delete": {"stream": "t"}}]"#),
    ];
    node.ask("PUT /v1/stream/s 1").bearer_auth(&owner).expect(201).await;
    for right in ["append", "fork", "trim", "delete", "write"] {
        let token = node.vault.token(&format!("--read s --{right} *"));
        for (needed, line) in requests {
            node.ask("PUT /v1/stream/t").bearer_auth(&owner).send().await.unwrap();
            node.ask("DELETE /v1/stream/fork").bearer_auth(&owner).send().await.unwrap();
            let mut request = node.ask(line).bearer_auth(&token);
            if needed == "fork" {
                request = request.header("stream-forked-from", "/v1/stream/s");
            }
            let status = status_of(request).await;
            let expected = if [needed, "write"].contains(&right) { 200..300 } else { 403..404 };
            assert!(expected.contains(&status), "{line} with --{right} gave {status}");
        }
    }
    node.ask("PUT /v1/stream/_freshet/tenants").bearer_auth(&owner).expect(403).await;
}

#[tokio::test]
async fn an_undo_needs_the_whole_prefix_and_only_an_admin_sees_who_has_deleted() {
    let node = Node::start(AUTH).await;
    let ask = |line: &str, flags: &str| node.ask(line).bearer_auth(node.vault.token(flags));
    ask("PUT /v1/stream/a/s []", "--write a/").expect(201).await;
    ask("DELETE /v1/stream/a/s", "--write a/ --subject mallory").expect(204).await;
    for flags in
        ["--read a/", "--write a/", "--read a/ --write a/s", "--read a/ --append a/ --delete a/"]
    {
        ask("GET /v1/deleted?prefix=a/", flags).expect(403).await;
        ask("POST /v1/undelete?prefix=a/ []", flags).expect(403).await;
    }
    let outside = r#"POST /v1/undelete?prefix=b/ [{"name":"a/s","id":"1.1","deleted_ms":1}]"#;
    ask(outside, "--read b/ --write b/").expect(400).await;
    for (admin, by) in [("", None), ("--admin", Some("mallory"))] {
        let page = ask("GET /v1/deleted?prefix=a/", &format!("--read a/ --write a/ {admin}"))
            .expect(200)
            .await;
        let page: serde_json::Value = serde_json::from_str(&page.text().await.unwrap()).unwrap();
        assert_eq!(
            (page["streams"][0]["name"].as_str(), page["streams"][0]["by"].as_str()),
            (Some("a/s"), by)
        );
    }
}

#[tokio::test]
async fn a_key_is_its_subjects_own_unless_the_token_may_write() {
    let node = Node::start(AUTH).await;
    node.ask("PUT /v1/stream/s []").bearer_auth(node.vault.token("--write s")).expect(201).await;
    for (flags, status) in [
        ("--write s --subject shop", 200),
        ("--write s --subject billing", 204),
        ("--append s --subject alice", 200),
        ("--append s --subject alice", 204),
        ("--append s --subject mallory", 200),
    ] {
        let request = node.ask("POST /v1/stream/s 1").bearer_auth(node.vault.token(flags));
        request.header("idempotency-key", "k").expect(status).await;
    }
}

#[tokio::test]
async fn a_writer_that_only_appends_can_neither_fence_another_nor_pass_for_it() {
    let node = Node::start(AUTH).await;
    let token = |flags: &str| node.vault.token(&format!("--read s {flags}"));
    let append = |token: &str, epoch: u64, counter: u64, record: u64| {
        let request = node.ask(&format!("POST /v1/stream/s {record}")).bearer_auth(token);
        let request = request.header("producer-id", "p").header("producer-epoch", epoch);
        request.header("producer-seq", counter)
    };
    let backend = token("--write s");
    let alice = token("--append s --subject alice");
    let mallory = token("--append s --subject mallory");
    node.ask("PUT /v1/stream/s []").bearer_auth(&alice).expect(201).await;
    append(&backend, 0, 0, 1).expect(200).await;
    append(&alice, 0, 0, 2).expect(200).await;
    append(&mallory, 9, 0, 3).expect(200).await;
    let stamp = json!({"id": "p", "epoch": 10, "seq": 0});
    let batch = json!([{"append": {"stream": "s", "records": [4], "producer": stamp}}]);
    node.ask(&format!("POST /v1/batch {batch}")).bearer_auth(&mallory).expect(200).await;

    append(&backend, 0, 1, 5).expect(200).await;
    append(&alice, 0, 1, 6).expect(200).await;
    // A subject's producers are the same for all of its tokens, and in batch calls.
    append(&token("--append * --subject alice"), 0, 1, 6).expect(204).await;
    let fenced = append(&mallory, 9, 1, 7).expect(403).await;
    assert_eq!(header(&fenced, "producer-epoch"), Some("10"));
    let read = node.ask("GET /v1/stream/s").bearer_auth(&alice).expect(200).await;
    assert_eq!(read.json::<Value>().await.unwrap(), json!([1, 2, 3, 4, 5, 6]));
}

#[tokio::test]
async fn a_token_ends_at_the_cap_on_lifetimes_whatever_it_says() {
    let node = Node::start(&format!("{AUTH} --max-token-lifetime 1h")).await;
    let key = pem::parse(node.vault.read("signing-key.pem")).unwrap();
    let header = Header { kid: Some(node.vault.key_id.clone()), ..Header::new(Algorithm::EdDSA) };
    let now = jsonwebtoken::get_current_timestamp();
    let sign = |issued: Option<u64>, expires: u64| {
        let claims =
            json!({"iat": issued, "exp": expires, "freshet": {"read": ["*"], "write": ["*"]}});
        jsonwebtoken::encode(&header, &claims, &EncodingKey::from_ed_der(key.contents())).unwrap()
    };
    let year = 365 * 86_400;
    node.ask("PUT /v1/stream/s").bearer_auth(sign(Some(now), now + year)).expect(201).await;
    let tail = |token| node.ask("GET /v1/stream/s?offset=now&live=long-poll").bearer_auth(token);
    tail(sign(Some(now - 3598), now + year)).expect(401).await;
    for (issued, expires, status) in
        [(None, now + 600, 200), (None, now + year, 401), (Some(now + year), now + year, 401)]
    {
        node.ask("HEAD /v1/stream/s").bearer_auth(sign(issued, expires)).expect(status).await;
    }
}

#[tokio::test]
async fn an_expiry_needs_the_right_to_delete_and_a_retention_the_right_to_trim_even_if_inherited() {
    let node = Node::start(AUTH).await;
    let owner = node.vault.token("--write *");
    let limits = [
        ("delete", "trim", ("stream-ttl", "60"), json!({"ttl": 60})),
        ("trim", "delete", ("freshet-retention", "60"), json!({"retention": 60})),
    ];
    for (needed, other, (key, value), settings) in limits {
        let source = format!("/v1/stream/sources/{needed}");
        node.ask(&format!("PUT {source}")).header(key, value).bearer_auth(&owner).expect(201).await;
        for right in [other, needed] {
            let token = node.vault.token(&format!("--read * --append * --fork * --{right} *"));
            let mut create = settings.clone();
            create["stream"] = json!(format!("{needed}/batch"));
            let post = node.ask(&format!("POST /v1/stream/{needed}/post 1"));
            for request in [
                node.ask(&format!("PUT /v1/stream/{needed}/put")).header(key, value),
                post.header("freshet-create", "true").header(key, value),
                node.ask(&format!("PUT /v1/stream/{needed}/fork"))
                    .header("stream-forked-from", &source),
                node.ask(&format!("POST /v1/batch {}", json!([{"create": create}]))),
            ] {
                let status = status_of(request.bearer_auth(&token)).await;
                let expected = if right == needed { 200..300 } else { 403..404 };
                assert!(expected.contains(&status), "{key} with --{right} gave {status}");
            }
        }
    }
}

#[tokio::test]
async fn claims_trimming_appends_and_changes_of_settings_each_need_their_rights() {
    let node = Node::start(AUTH).await;
    node.ask("PUT /v1/stream/s 1").bearer_auth(node.vault.token("--write s")).expect(201).await;
    let item = |kind: &str, mut fields: Value| {
        fields["stream"] = "s".into();
        format!("POST /v1/batch {}", json!([{ kind: fields }]))
    };
    let holder = json!({"id": "freshet-claim:99.99", "epoch": 1, "seq": 0});
    let held =
        [("producer-id", "freshet-claim:99.99"), ("producer-epoch", "1"), ("producer-seq", "0")];
    let (post, patch) = ("POST /v1/stream/s", "PATCH /v1/stream/s");
    let requests = [
        ("write", item("claim", json!({})), &[][..]),
        ("write", post.into(), &[("freshet-claim", "true")]),
        ("write", item("append", json!({"records": [1], "producer": holder})), &[]),
        ("write", format!("{post} 1"), &held),
        ("append trim", item("append", json!({"records": [1], "trim": true})), &[]),
        ("append trim", format!("{post} 1"), &[("freshet-trim", "true")]),
        ("trim", item("configure", json!({"ttl": null, "retention": 600})), &[]),
        ("trim", patch.into(), &[("stream-ttl", "none")]),
        ("trim delete", item("configure", json!({"ttl": 600})), &[]),
        ("trim delete", patch.into(), &[("stream-ttl", "600")]),
        ("append trim", item("append", json!({"records": [1], "snapshot": true})), &[]),
        ("append trim", format!("{post} 1"), &[("freshet-snapshot", "true")]),
        ("append", item("configure", json!({"meta": {"a": 1}})), &[]),
        ("append", patch.into(), &[("freshet-meta", "{}")]),
        ("append trim", patch.into(), &[("freshet-meta", "{}"), ("stream-ttl", "none")]),
        ("append", item("look_up", json!({"create": true})), &[]),
    ];
    for rights in ["append", "trim", "delete", "append trim", "append trim delete fork", "write"] {
        let flags = String::from_iter(rights.split(' ').map(|right| format!(" --{right} s")));
        let token = node.vault.token(&format!("--read s{flags}"));
        for (needed, line, headers) in &requests {
            let request = node.ask(line).bearer_auth(&token);
            let request = headers.iter().fold(request, |it, &(name, value)| it.header(name, value));
            let is_allowed = rights == "write" || needed.split(' ').all(|it| rights.contains(it));
            assert_eq!(status_of(request).await != 403, is_allowed, "{line} {headers:?}: {rights}");
        }
    }
}

#[tokio::test]
async fn metadata_needs_the_right_to_read_too() {
    let node = Node::start(AUTH).await;
    let (blind, seeing) = (node.vault.token("--write s"), node.vault.token("--write s --read s"));
    let append = json!([{"append": {"stream": "s", "records": [1], "meta": {"a": 1}}}]);
    let batch = format!("POST /v1/batch {append}");
    for line in ["PUT /v1/stream/s 1", "POST /v1/stream/s 1", "PATCH /v1/stream/s", &batch] {
        for (token, is_allowed) in [(&blind, false), (&seeing, true)] {
            let mut request = node.ask(line).bearer_auth(token);
            if line != batch {
                request = request.header("freshet-meta", r#"{"a":1}"#);
            }
            let status = status_of(request).await;
            assert!(if is_allowed { status < 300 } else { status == 403 }, "{line}: {status}");
        }
    }
}
