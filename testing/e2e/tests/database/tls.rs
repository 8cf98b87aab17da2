//! Wherever `psql` connects over TLS a node does, and nowhere else.

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use freshet_harness::{Postgres, programs};
use tempfile::TempDir;
use tokio::process::Command;

/// Makes certificates in the ways that PostgreSQL's manual suggests. One without extensions has version 1,
/// unless OpenSSL is recent. The `impostor` is an authority with the name of `ca`, and another key.
const MAKE_CERTIFICATES: &str = r#"
    request() { name=$1 subject=$2; shift 2
        openssl req -new -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout $name.key -subj /CN=$subject "$@"; }
    sign() { name=$1 by=$2; shift 2
        openssl x509 -req -CA $by.crt -CAkey $by.key -CAcreateserial -out $name.crt "$@"; }
    echo subjectAltName=DNS:localhost >alternative
    echo subjectAltName=DNS:elsewhere >elsewhere
    request ca ca -x509 -out ca.crt
    request impostor ca -x509 -out impostor.crt
    request own localhost -x509 -out own.crt
    request modern unused | sign modern ca -extfile alternative
    request misnamed localhost | sign misnamed ca -extfile elsewhere
    request plain localhost | sign plain ca
    request client certified | sign client ca
    chmod 600 *.key"#;

/// A user and a host, options, and whether they connect.
type Case = (&'static str, &'static str, bool);

/// The cases for each certificate of the server.
const CASES: &[(&str, &[Case])] = &[
    (
        "modern",
        &[
            ("freshet@localhost", "sslmode=verify-full&sslrootcert=./ca.crt", true),
            ("freshet@127.0.0.1", "sslmode=verify-full&sslrootcert=./ca.crt", false),
            ("freshet@127.0.0.1", "sslmode=verify-ca&sslrootcert=./ca.crt", true),
            ("freshet@localhost", "sslmode=verify-ca&sslrootcert=./impostor.crt", false),
            ("freshet@localhost", "sslmode=require&sslrootcert=./impostor.crt", false),
            ("freshet@localhost", "sslmode=allow&gssencmode=disable", true),
            (
                "certified@localhost",
                "sslmode=require&sslcert=./client.crt&sslkey=./client.key",
                true,
            ),
            ("certified@localhost", "sslmode=require", false),
            ("unencrypted@localhost", "sslmode=prefer", true),
            ("unencrypted@localhost", "sslmode=require", false),
        ],
    ),
    (
        "plain",
        &[
            ("freshet@localhost", "sslmode=require", true),
            ("freshet@localhost", "sslmode=verify-full&sslrootcert=./ca.crt", true),
            ("freshet@127.0.0.1", "sslmode=verify-full&sslrootcert=./ca.crt", false),
            ("freshet@localhost", "sslmode=verify-ca&sslrootcert=./impostor.crt", false),
            ("freshet@localhost", "sslmode=require&ssl_min_protocol_version=TLSv1.3", false),
        ],
    ),
    (
        "own",
        &[
            ("freshet@localhost", "sslmode=verify-full&sslrootcert=./own.crt", true),
            ("freshet@127.0.0.1", "sslmode=verify-full&sslrootcert=./own.crt", false),
            ("freshet@localhost", "sslmode=verify-ca&sslrootcert=./ca.crt", false),
        ],
    ),
    ("misnamed", &[("freshet@localhost", "sslmode=verify-full&sslrootcert=./ca.crt", false)]),
];

/// Restarts the server with this certificate. With `plain` it speaks only TLS 1.2.
async fn serve_with(server: &mut Postgres, folder: &Path, name: &str) -> Result<()> {
    let data = server.query("show data_directory").await?;
    let version = if name == "plain" { "TLSv1.2" } else { "TLSv1.3" };
    let settings =
        format!("ssl = on\nssl_ca_file = 'ca.crt'\nssl_max_protocol_version = '{version}'");
    fs::write(format!("{data}/postgresql.auto.conf"), settings)?;
    let rules = "host all freshet all trust\nhostssl all certified all cert\nhostnossl all unencrypted all trust";
    fs::write(format!("{data}/pg_hba.conf"), rules)?;
    let install = format!(
        "cp ca.crt '{data}'; cp {name}.crt '{data}/server.crt'; cp -p {name}.key '{data}/server.key'
        cd '{data}'; chown --reference=. ca.crt server.*"
    );
    shell(folder, &install).await?;
    server.restart().await
}

async fn shell(folder: &Path, script: &str) -> Result<()> {
    let output = Command::new("sh").args(["-ec", script]).current_dir(folder).output().await?;
    ensure!(output.status.success(), "{output:?}");
    Ok(())
}

#[tokio::test]
async fn a_node_accepts_the_certificates_that_psql_accepts() -> Result<()> {
    let folder = TempDir::new()?;
    let folder = folder.path();
    shell(folder, MAKE_CERTIFICATES).await?;
    let mut server = Postgres::start(&folder.join("log"), false).await?;
    server.query("create role certified login; create role unencrypted login").await?;
    for (certificate, cases) in CASES {
        serve_with(&mut server, folder, certificate).await?;
        for &(who, options, connects) in *cases {
            let options = options.replace("./", &format!("{}/", folder.display()));
            let port = server.address().port();
            let url = format!("postgres://{who}:{port}/postgres?connect_timeout=60&{options}");
            let mut psql = Command::new(programs::postgres_dir()?.join("psql"));
            let psql = psql.args(["--no-psqlrc", "--command=select", &url]).output().await?;
            assert_eq!(psql.status.success(), connects, "{certificate}: {url}: {psql:?}");
            let answer = freshet_meta::open(&url).await?.time().await;
            assert_eq!(answer.is_ok(), connects, "{certificate}: {url}: {answer:?}");
        }
    }
    Ok(())
}
