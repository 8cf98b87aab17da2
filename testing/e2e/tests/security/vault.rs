//! A directory with an operator's keys and certificates, made the way an operator would.

use std::fs;
use std::net::Ipv4Addr;
use std::process::{Command, Output};

use freshet_harness::programs;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};
use tempfile::TempDir;

pub const ALL_RIGHTS: &str = "--read * --write * --admin";

pub struct Vault {
    pub dir: TempDir,
    /// Of `signing-key.pem`.
    pub key_id: String,
}

impl Vault {
    pub fn new() -> Self {
        Self::for_host(Ipv4Addr::LOCALHOST)
    }

    pub fn for_host(host: Ipv4Addr) -> Self {
        let mut vault = Self { dir: TempDir::new().unwrap(), key_id: String::new() };
        vault.key_id = vault.freshet("key new");
        vault.certify(host);
        vault
    }

    /// Writes `cert.pem` and `key.pem`, for `host` and the name `localhost`, from a new `ca.pem`.
    pub fn certify(&self, host: Ipv4Addr) {
        let mut authority = CertificateParams::default();
        authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate().unwrap());
        let (authority, key) = (authority.unwrap(), KeyPair::generate().unwrap());
        let node = CertificateParams::new(["localhost".into(), host.to_string()]).unwrap();
        self.write("ca.pem", &authority.pem());
        self.write("cert.pem", &node.signed_by(&key, &authority).unwrap().pem());
        self.write("key.pem", &key.serialize_pem());
    }

    pub fn path(&self, file: &str) -> String {
        self.dir.path().join(file).display().to_string()
    }

    pub fn read(&self, file: &str) -> String {
        fs::read_to_string(self.path(file)).unwrap()
    }

    pub fn write(&self, file: &str, text: &str) {
        fs::write(self.path(file), text).unwrap();
    }

    pub fn command(&self, line: &str) -> Command {
        let mut command = Command::new(programs::freshet().unwrap());
        command.args(line.split_whitespace()).env_clear().current_dir(&self.dir);
        command
    }

    /// What a command that must succeed prints.
    pub fn freshet(&self, line: &str) -> String {
        let Output { status, stdout, stderr } = self.command(line).output().unwrap();
        assert!(status.success(), "{line}: {}", String::from_utf8_lossy(&stderr));
        String::from_utf8(stdout).unwrap().trim().into()
    }

    pub fn token(&self, flags: &str) -> String {
        self.freshet(&format!("token {flags}"))
    }

    /// A client that believes `ca.pem`, as it is now, and no other.
    pub fn client(&self) -> reqwest::ClientBuilder {
        let authority = reqwest::Certificate::from_pem(self.read("ca.pem").as_bytes()).unwrap();
        reqwest::Client::builder().no_proxy().tls_certs_only([authority])
    }
}
