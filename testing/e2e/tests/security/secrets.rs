//! No secret reaches a log, an error or the help, however much is logged, and no erased name stays in a file.

use crate::expect::Expect;
use crate::node::{ADMIN, AUTH, Node, TLS, eventually};
use crate::vault::{ALL_RIGHTS, Vault};

const PASSWORD: &str = "hunter2hunter2";

#[tokio::test]
async fn tokens_and_keys_are_in_no_log_and_no_answer() {
    let node = Node::spawn(&format!("{AUTH} {TLS}"), "trace").ready().await;
    let vault = &node.vault;
    let tokens = [ALL_RIGHTS, "--read s", "--read t", "--read s --expires-in 0s"];
    let tokens = tokens.map(|flags| vault.token(flags));
    let mut said = String::new();
    for token in &tokens {
        for request in [
            node.ask("PUT /v1/stream/s 1").bearer_auth(token),
            node.ask("GET /v1/stream/s").bearer_auth(format!("{token}x")),
            node.ask(&format!("GET /v1/stream/s?access_token={token}")),
            node.ask(&format!("GET /v1/stream/s?offset=bad&access_token={token}")),
            node.admin(&format!("GET /stats?access_token={token}")).bearer_auth(token),
        ] {
            said += &request.send().await.unwrap().text().await.unwrap();
        }
    }
    // An operator's slip: private keys where the public ones belong, and a mangled one.
    let keys = ["signing-key.pem", "key.pem"].map(|file| vault.read(file));
    vault.write("auth-keys.json", &keys[0]);
    vault.write("key.pem", &keys[1].replace(['\r', '\n'], " "));
    eventually(async || vault.read("log").matches("a change is ignored").count() >= 2).await;
    node.admin("GET /ready").expect(200).await;

    said += &vault.read("log");
    let signatures = tokens.iter().map(|token| token.rsplit('.').next().unwrap());
    for secret in signatures.chain(keys.iter().map(|key| key.lines().nth(1).unwrap())) {
        assert!(!said.contains(secret), "{secret} got out");
    }
}

#[tokio::test]
async fn each_erasure_and_order_logs_its_subject_and_no_name() {
    let node = Node::spawn(AUTH, "info").ready().await;
    let token = node.vault.token(&format!("{ALL_RIGHTS} --subject ann"));
    node.ask("PUT /v1/stream/patients/1 1").bearer_auth(&token).expect(201).await;
    node.admin("POST /v1/stream/patients/1").bearer_auth(&token).expect(404).await;
    node.ask("POST /v1/erase?prefix=patients/").bearer_auth(&token).expect(200).await;
    node.ask("POST /v1/erase?stream=patients/2").bearer_auth(&token).expect(200).await;
    node.admin("POST /tenant/revoke?subject=bob").bearer_auth(&token).expect(204).await;
    node.admin("POST /purge").bearer_auth(&token).expect(200).await;
    eventually(async || node.vault.read("log").contains("POST /purge")).await;

    let log = node.vault.read("log");
    let lines = Vec::from_iter(log.lines().filter(|line| line.contains("freshet_audit")));
    let expected = ["deleted=1", "deleted=0", "POST /tenant/revoke?subject=bob", "POST /purge"];
    assert_eq!(lines.len(), expected.len(), "{log}");
    for (line, expected) in lines.iter().zip(expected) {
        assert!(line.contains(expected) && line.contains(r#"subject="ann""#), "{line}");
    }
    assert!(lines[0].contains("scope_hash=") && !log.contains("patients"), "{log}");
}

#[tokio::test]
async fn a_password_is_in_no_log_and_no_error() {
    let url = format!("postgres://ann:{PASSWORD}@127.0.0.1:1/db");
    for (flags, said) in [
        (format!("--sql {url} --store ."), "keeps failing"),
        (format!("--sql {url}?nonsense=1 --store ."), "malformed"),
        (format!("--sql my{url} --store ."), "must start with"),
        (format!("--sql . --store {url}"), "no credentials"),
    ] {
        let node = Node::spawn(&flags, "trace");
        eventually(async || node.vault.read("log").contains(said)).await;
        assert!(!node.vault.read("log").contains(PASSWORD), "{flags}");
    }
}

#[test]
fn no_help_shows_a_secret_from_the_environment() {
    let vault = Vault::new();
    let secrets = ["SQL", "STORE", "TOKEN", "SIGNING_KEY"].map(|it| format!("FRESHET_{it}"));
    let mut commands = vec![String::new()];
    while let Some(command) = commands.pop() {
        let mut help = vault.command(&format!("{command} --help"));
        let help = help.envs(secrets.iter().map(|name| (name, PASSWORD))).output().unwrap();
        let help = String::from_utf8(help.stdout).unwrap();
        assert!(help.contains("Usage") && !help.contains(PASSWORD), "{command}");
        let listed = help.lines().skip_while(|&line| line != "Commands:").skip(1);
        let names = listed.map_while(|line| line.strip_prefix("  ")?.split(' ').next());
        let names = names.filter(|name| !["", "help"].contains(name));
        commands.extend(names.map(|name| format!("{command} {name}")));
    }
}

#[tokio::test]
async fn an_erased_name_has_left_sqlites_files_once_a_purge_is_confirmed() {
    let node = Node::start("").await;
    node.ask("PUT /v1/stream/alice.example 1").expect(201).await;
    let node = node.restart("").await;
    let is_stored = || {
        ["meta.db", "meta.db-wal"].iter().any(|file| {
            let bytes = std::fs::read(node.vault.path(&format!("freshet-data/{file}"))).unwrap();
            String::from_utf8_lossy(&bytes).contains("alice.example")
        })
    };
    assert!(is_stored());
    node.ask("POST /v1/erase?stream=alice.example").expect(200).await;
    node.vault.freshet(&format!("cluster purge --admin http://{}", node.address(ADMIN)));
    assert!(!is_stored());
}
