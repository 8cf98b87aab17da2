//! Every route, with no token, an expired one, a forged one, the wrong scope and the right one.

use std::fs;
use std::path::PathBuf;

use regex::Regex;
use serde_json::{Value, json};

use crate::expect::{Expect, header};
use crate::node::{ADMIN, AUTH, CLIENTS, Node};
use crate::vault::{ALL_RIGHTS, Vault};

/// The least that a route needs, and the status that it then answers with. They run in this order.
type Route = (&'static str, &'static str, u16);

const READ: &str = "--read a/";
const WRITE: &str = "--write a/";
const GROUP: &str = "--read a/ --read g/ --write g/";
const READ_AND_WRITE: &str = "--read a/ --write a/";
const ADMIN_AND_READ: &str = "--admin --read a/";

const CLIENT_ROUTES: &[Route] = &[
    ("PUT /v1/stream/a/s 1", WRITE, 201),
    ("POST /v1/stream/a/s 2", WRITE, 204),
    ("HEAD /v1/stream/a/s", READ, 200),
    ("GET /v1/stream/a/s", READ, 200),
    ("GET /v1/streams/a/s", READ, 200),
    ("POST /v1/streams/a/s 3", WRITE, 204),
    ("GET /v1/stream/a/s?offset=-1&live=long-poll", READ, 200),
    ("GET /v1/stream/a/s?offset=-1&live=sse", READ, 200),
    (r#"POST /v1/batch [{"create":{"stream":"a/t"}}]"#, WRITE, 200),
    (r#"POST /v1/batch [{"append":{"stream":"a/t","records":[1]}}]"#, WRITE, 200),
    (r#"POST /v1/batch [{"close":{"stream":"a/t"}}]"#, WRITE, 200),
    (r#"POST /v1/batch [{"read":{"stream":"a/t"}}]"#, READ, 200),
    (r#"POST /v1/batch [{"inspect":{"stream":"a/t"}}]"#, READ, 200),
    (r#"POST /v1/batch [{"trim":{"stream":"a/t","before":1}}]"#, WRITE, 200),
    (r#"POST /v1/batch [{"delete":{"stream":"a/t"}}]"#, WRITE, 200),
    (r#"POST /v1/tail [{"stream":"a/s"}]"#, READ, 200),
    (r#"POST /v1/watch {"views":[{"prefix":"a/"}]}"#, READ, 200),
    (r#"POST /v1/feed {"prefix":"a/"}"#, READ, 200),
    (r#"POST /v1/feed/commit {"group":"g/1","prefix":"a/","worker":"w"}"#, GROUP, 200),
    (r#"POST /v1/feed/status {"group":"a/none","prefix":"a/"}"#, READ, 404),
    (r#"POST /v1/feed/parked {"group":"a/none","prefix":"a/"}"#, READ, 404),
    (r#"POST /v1/feed/parked {"group":"g/1","prefix":"a/","drop":[1]}"#, GROUP, 200),
    ("GET /v1/streams?prefix=a/", READ, 200),
    ("GET /v1/forks?stream=a/s", READ, 200),
    ("POST /v1/erase?stream=a/t", WRITE, 200),
    ("GET /v1/erase?stream=a/t", WRITE, 200),
    ("POST /v1/erase?planned=0=a/t []", WRITE, 200),
    ("POST /v1/erase?prefix=a/none/", READ_AND_WRITE, 200),
    ("GET /v1/erase?prefix=a/", READ_AND_WRITE, 200),
    (r#"POST /v1/erase [{"name":"a/t","id":"1.1"}]"#, WRITE, 200),
    ("GET /v1/deleted?prefix=a/", READ_AND_WRITE, 200),
    (
        r#"POST /v1/undelete?prefix=a/ [{"name":"a/t","id":"1.1","deleted_ms":1}]"#,
        READ_AND_WRITE,
        200,
    ),
    ("GET /v1/map", "--read *", 200),
    ("DELETE /v1/stream/a/s?before=0000000000000001_0000000000000000", WRITE, 204),
    ("DELETE /v1/stream/a/s", WRITE, 204),
];

const ADMIN_ROUTES: &[Route] = &[
    ("GET /cluster", "--admin", 200),
    ("GET /metrics", "--admin", 200),
    ("GET /metrics", "--metrics", 200),
    ("GET /console/overview", "--admin", 200),
    ("GET /console/streams?prefix=a/", ADMIN_AND_READ, 200),
    ("GET /console/records?name=a/s", ADMIN_AND_READ, 404),
    ("GET /stats", "--admin", 200),
    ("GET /owner/a/s", "--admin", 200),
    ("POST /resume/7", "--admin", 404),
    ("POST /accept-loss/x", "--admin", 400),
    ("GET /purge", "--admin", 200),
    ("POST /purge", "--admin", 200),
    ("POST /finalise-upgrade/99", "--admin", 409),
    ("POST /retry", "--admin", 404),
    ("POST /weigh/7/1", "--admin", 404),
    ("POST /pin/0000000000000000/7", "--admin", 409),
    ("POST /unpin/0000000000000000", "--admin", 204),
    ("GET /tenants", "--admin", 200),
    ("GET /tenants-position", "--admin", 200),
    ("PUT /tenants/a/limits {}", "--admin", 409),
    ("POST /tenants/a/revoke", "--admin", 204),
    ("POST /tenants/a/suspend", "--admin", 204),
    ("POST /tenants/a/resume", "--admin", 204),
    ("DELETE /tenants/a", "--admin", 204),
    ("PUT /tenant/limits?subject=a {}", "--admin", 409),
    ("POST /tenant/revoke?subject=a", "--admin", 204),
    ("POST /tenant/suspend?subject=a", "--admin", 204),
    ("POST /tenant/resume?subject=a", "--admin", 204),
    ("DELETE /tenant?subject=a", "--admin", 204),
    ("GET /a/route/of/the/future", "--admin", 404),
];

/// As much as a token can have without having what `line` needs.
fn all_but(needed: &str, line: &str) -> &'static str {
    match needed {
        READ | ADMIN_AND_READ => "--write * --admin --read b/ --read a/s/ --read a/t/",
        WRITE | READ_AND_WRITE => "--read * --admin --write b/ --write a/s/ --write a/t/",
        GROUP => "--read * --admin --write a/",
        "--read *" => "--read a/ --write a/",
        _ if line == "GET /metrics" => "--read * --write *",
        _ => "--read * --write * --metrics",
    }
}

#[tokio::test]
async fn every_route_needs_a_live_token_with_its_scope() {
    let node = Node::start(AUTH).await;
    let expired = node.vault.token(&format!("{ALL_RIGHTS} --expires-in 0s"));
    let strangers = Vault::new().token(ALL_RIGHTS);
    let genuine = node.vault.token("--read z");
    let claims = |token: &str| token.split('.').nth(1).unwrap().to_owned();
    let altered = genuine.replace(&claims(&genuine), &claims(&strangers));

    for (port, routes) in [(CLIENTS, CLIENT_ROUTES), (ADMIN, ADMIN_ROUTES)] {
        for &(line, needed, status) in routes {
            let ask = || node.ask_at(port, line);
            let refusal = ask().expect(401).await;
            assert_eq!(header(&refusal, "www-authenticate"), Some("Bearer"), "{line}");
            for bad in [&expired, &strangers, &altered, "nonsense"] {
                ask().bearer_auth(bad).expect(401).await;
            }
            ask().bearer_auth(node.vault.token(all_but(needed, line))).expect(403).await;

            let answer = ask().bearer_auth(node.vault.token(needed)).expect(status).await;
            if line.starts_with("GET") || line.starts_with("HEAD") {
                assert!(header(&answer, "cache-control").unwrap().contains("private"), "{line}");
            }
        }
    }
}

#[test]
fn no_route_in_the_servers_source_is_left_out_of_these_tests() {
    let path = Regex::new(r#"(?:\.route\("(/[a-z/]+)|"(/v1/[a-z/]+))"#).unwrap();
    let tried = CLIENT_ROUTES.iter().chain(ADMIN_ROUTES).filter_map(|it| it.0.split(' ').nth(1));
    let tried = Vec::from_iter(tried.chain(["/health", "/ready"]));
    let crates = PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("../../crates");
    let mut places =
        Vec::from(["http/src", "request/src", "subscriptions/src"].map(|it| crates.join(it)));
    let mut found = 0;
    while let Some(place) = places.pop() {
        if place.is_dir() {
            places.extend(place.read_dir().unwrap().map(|entry| entry.unwrap().path()));
        } else if place.extension().is_some_and(|extension| extension == "rs") {
            for route in path.captures_iter(&fs::read_to_string(&place).unwrap()) {
                let (_, [route]) = route.extract();
                let is_tried =
                    |tried: &&str| tried.starts_with(route) || route.starts_with("/v1/stream/");
                assert!(tried.iter().any(is_tried), "try {route}, from {}", place.display());
                found += 1;
            }
        }
    }
    assert!(found > ADMIN_ROUTES.len());
}

#[tokio::test]
async fn probes_preflights_and_static_files_need_no_token() {
    let node = Node::start(AUTH).await;
    node.admin("GET /health").expect(200).await;
    node.admin("GET /").expect(200).await;
    node.ask("OPTIONS /v1/stream/s").expect(204).await;
    node.ask("GET /openapi.json").expect(200).await;
    node.admin("POST /ready").expect(401).await;
}

#[tokio::test]
async fn a_batch_with_one_item_out_of_scope_does_nothing() {
    let node = Node::start(AUTH).await;
    let (some, all) = (node.vault.token("--read a/ --write a/"), node.vault.token(ALL_RIGHTS));
    for line in [
        r#"POST /v1/batch [{"create":{"stream":"a/s"}},{"create":{"stream":"b/s"}}]"#,
        r#"POST /v1/tail [{"stream":"a/s"},{"stream":"b/s"}]"#,
        r#"POST /v1/watch {"views":[{"prefix":"a/"},{"prefix":"b/s/"}]}"#,
        r#"POST /v1/watch {"views":[{"prefix":"a/"}],"tails":[{"stream":"a/s"},{"stream":"b/s"}]}"#,
    ] {
        let said = node.ask(line).bearer_auth(&some).expect(403).await.text().await.unwrap();
        assert!(said.starts_with("item 1") && said.contains("b/s"), "{said}");
    }
    node.ask("HEAD /v1/stream/a/s").bearer_auth(all).expect(404).await;
}

#[tokio::test]
async fn a_fork_needs_the_rights_to_read_and_fork_its_source_and_to_write_its_own_name() {
    let node = Node::start(AUTH).await;
    node.ask("PUT /v1/stream/a/s 1").bearer_auth(node.vault.token(WRITE)).expect(201).await;
    let fork = |source: &str, flags: &str| {
        let request = node.ask("PUT /v1/stream/b/s").bearer_auth(node.vault.token(flags));
        request.header("stream-forked-from", format!("/v1/stream/{source}"))
    };
    fork("a/s", "--read b/ --write *").expect(403).await;
    fork("a/missing", "--read b/ --write *").expect(403).await;
    fork("b/../a/s", "--read b/ --write *").expect(400).await;
    fork("a/s", "--read * --write a/").expect(403).await;
    fork("a/s", "--read a/s --write b/s").expect(403).await;
    fork("a/s", "--read a/s --fork a/s --write b/s").expect(201).await;
}

#[tokio::test]
async fn a_fork_beyond_a_tokens_scope_is_neither_named_nor_erased() {
    let node = Node::start(AUTH).await;
    let own = node.vault.token(READ_AND_WRITE);
    let all = node.vault.token(ALL_RIGHTS);
    node.ask("PUT /v1/stream/a/s 1").bearer_auth(&own).expect(201).await;
    let fork = node.ask("PUT /v1/stream/b/s").header("stream-forked-from", "/v1/stream/a/s");
    fork.bearer_auth(&all).expect(201).await;
    let answer = async |line: &str, token: &str| {
        node.ask(line).bearer_auth(token).expect(200).await.json::<Value>().await.unwrap()
    };
    let forks = answer("GET /v1/forks?stream=a/s", &own).await;
    assert_eq!(forks["forks"], json!([{ "name": null, "before": 1 }]));

    node.ask("POST /v1/erase?prefix=a/").bearer_auth(node.vault.token(WRITE)).expect(403).await;
    let all_streams = node.vault.token("--read * --write *");
    node.ask("POST /v1/erase?prefix=_").bearer_auth(all_streams).expect(403).await;
    for query in ["", "?prefix=", "?prefix=a/&stream=a/s", "?prefix=a/&aftre=a/s"] {
        node.ask(&format!("POST /v1/erase{query}")).bearer_auth(&all).expect(400).await;
    }
    let erased = answer("POST /v1/erase?prefix=a/", &own).await;
    assert_eq!(erased, json!({ "deleted": 1, "kept": ["a/s"], "next_after": null }));
    node.ask("GET /v1/stream/b/s").bearer_auth(&all).expect(200).await;
    let erased = answer("POST /v1/erase?stream=a/s", &all).await;
    assert_eq!(erased, json!({ "deleted": 1, "kept": [], "next_after": null }));
    node.ask("GET /v1/stream/b/s").bearer_auth(&all).expect(404).await;
}

#[tokio::test]
async fn a_listing_shows_no_name_beyond_its_scope() {
    let node = Node::start(AUTH).await;
    let (owner, token) = (node.vault.token("--write *"), node.vault.token("--read u/1"));
    for name in ["u/0/s", "u/1/s", "u/12"] {
        node.ask(&format!("PUT /v1/stream/{name} 1")).bearer_auth(&owner).expect(201).await;
    }
    let list = |query: &str| node.ask(&format!("GET /v1/streams?{query}")).bearer_auth(&token);
    for query in ["", "prefix=u/", "prefix=u/1", "after=u/1/a"] {
        list(query).expect(403).await;
    }
    for query in ["prefix=u/1/", "prefix=u/1/&after=a"] {
        let page = list(query).expect(200).await.text().await.unwrap();
        assert!(
            page.contains("u/1/s") && !page.contains("u/0") && !page.contains("u/12"),
            "{page}"
        );
    }
    node.ask(&format!("GET /v1/streams?prefix=u/1/&access_token={token}")).expect(200).await;
}
