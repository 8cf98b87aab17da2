//! The command line on a node that wants TLS and a token.

use std::fs::File;
use std::process::Stdio;

use serde_json::Value;
use tokio::process::Command;

use crate::node::{AUTH, CLIENTS, Node, TLS, eventually};
use crate::vault::{ALL_RIGHTS, Vault};

#[tokio::test]
async fn the_commands_bring_their_token_and_authority_to_both_ports_or_say_which_is_missing() {
    let vault = Vault::new();
    let ports = ["listen", "admin-listen", "peer-listen"].map(|it| format!("--{it} 127.0.0.1:0"));
    let flags = format!("--auth-keys auth-keys.json {TLS} {}", ports.join(" "));
    let mut serve = vault.command(&format!("serve --threads 2 --log-format json {flags}"));
    serve.stderr(File::create(vault.path("log")).unwrap());
    let _node = Command::from(serve).kill_on_drop(true).spawn().unwrap();
    let joining = || {
        let log = vault.read("log");
        let mut events = log.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
        events.find(|event| event["message"] == "joining")
    };
    eventually(async || joining().is_some()).await;
    let url = |which| joining().unwrap()[which].as_str().unwrap().to_owned();

    let run = async |line: &str, token: &str| {
        let mut command = Command::from(vault.command(line));
        let output =
            command.env("FRESHET_TOKEN", token).stdin(Stdio::null()).output().await.unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(token.is_empty() || !said.contains(token), "{line} shows its token");
        (output.status.code().unwrap(), said)
    };
    let (tenant, operator) = (vault.token("--write a/"), vault.token("--admin"));
    for (line, right, wrong) in [
        (format!("cluster status --admin {}", url("admin_url")), &operator, &tenant),
        (format!("append a/s --create --type text --server {}", url("url")), &tenant, &operator),
    ] {
        let trusting = format!("{line} --ca ca.pem");
        eventually(async || run(&trusting, right).await.0 == 0).await;
        for token in ["", wrong] {
            let (code, said) = run(&trusting, token).await;
            assert!(code == 5 && said.contains("FRESHET_TOKEN"), "{code}: {said}");
        }
        let (code, said) = run(&(line.replace("https:", "http:") + " --patience 1s"), right).await;
        assert!(code == 6 && said.contains("https://"), "{code}: {said}");
        vault.write("other.pem", &Vault::new().read("ca.pem"));
        let (code, said) = run(&format!("{line} --ca other.pem"), right).await;
        assert!(
            code == 1 && said.contains("not from a trusted authority") && said.contains("--ca"),
            "{code}: {said}"
        );
        assert_eq!(run(&format!("{line} --help"), right).await.0, 0);
    }
}

#[tokio::test]
async fn a_fork_is_made_and_shown_with_a_token_that_may_not_read_it() {
    let node = Node::start(AUTH).await;
    let server = node.address(CLIENTS);
    let run = |line: &str, rights| -> Value {
        let token = node.vault.token(rights);
        let line = format!("{line} --json --server http://{server} --token {token}");
        serde_json::from_str(&node.vault.freshet(&line)).unwrap()
    };
    for (name, settings) in
        [("a", "--ttl 1h --retention 2h"), ("b", "--type text --expires-at 2999-01-01T00:00:00Z")]
    {
        run(&format!("create chats/{name} {settings}"), ALL_RIGHTS);
        let fork = format!("create forks/{name} --fork-of chats/{name}");
        let shown = run(&fork, "--read chats/ --fork chats/ --write forks/");
        let mut inspected = run(&format!("info forks/{name}"), ALL_RIGHTS);
        inspected.as_object_mut().unwrap().retain(|key, _| key != "bytes" && key != "changed_ms");
        assert_eq!(shown, inspected);
    }
}
