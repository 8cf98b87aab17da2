//! A storm of TLS handshakes, over real sockets.

use std::io::Write;
use std::net::TcpStream;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustls::pki_types::PrivateKeyDer;
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, ClientConnection, RootCertStore, ServerConfig};
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::rig::{MOMENT, PLENTY, Rig, SECOND};

const CLIENTS: usize = 100;

/// A key whose signatures are as slow as those of a large RSA key on a slow core. It notes whom it signs for.
#[derive(Debug)]
struct SlowKey {
    key: Arc<CertifiedKey>,
    signed_for: Mutex<Vec<usize>>,
}

impl ResolvesServerCert for SlowKey {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        self.signed_for.lock().push(hello.server_name()?.strip_prefix("client")?.parse().ok()?);
        std::thread::sleep(Duration::from_millis(20));
        Some(self.key.clone())
    }
}

#[tokio::test]
async fn nothing_is_signed_for_a_client_that_has_left_and_in_a_backlog_the_newest_go_first() {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let secret = PrivateKeyDer::Pkcs8(made.signing_key.serialize_der().into());
    let key = CertifiedKey::from_der(vec![made.cert.der().clone()], secret, &provider).unwrap();
    let key = Arc::new(SlowKey { key: key.into(), signed_for: Mutex::default() });
    let server =
        ServerConfig::builder_with_provider(provider.clone()).with_safe_default_protocol_versions();
    let server = server.unwrap().with_no_client_auth().with_cert_resolver(key.clone());
    let client =
        ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let client = Arc::new(
        client.unwrap().with_root_certificates(RootCertStore::empty()).with_no_client_auth(),
    );

    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let say_hello = |number| {
        let name = format!("client{number}").try_into().unwrap();
        let mut hello = Vec::new();
        ClientConnection::new(client.clone(), name).unwrap().write_tls(&mut hello).unwrap();
        let mut socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        socket.write_all(&hello).unwrap();
        socket
    };
    // Every second client hangs up.
    let _staying =
        Vec::from_iter(Vec::from_iter((0..CLIENTS).map(say_hello)).into_iter().step_by(2));
    let rig = Rig::with(PLENTY, Some(server.into()), 1);
    tokio::spawn(rig.port.serve(listener, CancellationToken::new()));
    let all_signed = async {
        while key.signed_for.lock().len() < CLIENTS / 2 {
            sleep(MOMENT).await;
        }
    };
    timeout(10 * SECOND, all_signed).await.unwrap();
    sleep(10 * MOMENT).await;

    let mut order = key.signed_for.lock().clone();
    let place = |number| order.iter().position(|&it| it == number);
    assert!(place(CLIENTS - 2) < place(CLIENTS / 2), "{order:?}");
    order.sort();
    assert_eq!(order, Vec::from_iter((0..CLIENTS).step_by(2)));
}
