//! A proxy that holds up a command at one of its requests, as if the command had been suspended there.

use std::collections::VecDeque;
use std::sync::Arc;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Mutex, Notify, watch};

/// Starts a proxy to the node at `url`. Once a request with each of the `earlier` texts has passed, in that order,
/// it passes on no bytes with this `text` until `resume` is true.
/// Returns its URL, and what it notifies once it holds some. In the node's map, it puts its own address.
pub async fn hold_after(
    url: &str,
    earlier: Vec<&'static str>,
    text: &'static str,
    resume: watch::Receiver<bool>,
) -> (String, Arc<Notify>) {
    let awaited = Arc::new(Mutex::new(VecDeque::from(earlier)));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let own = listener.local_addr().unwrap().to_string();
    let proxy = (format!("http://{own}"), Arc::new(Notify::new()));
    let (node, held) = (url.replace("http://", ""), proxy.1.clone());
    tokio::spawn(async move {
        loop {
            let (mut from_client, mut to_client) = listener.accept().await.unwrap().0.into_split();
            let (mut from_node, mut to_node) =
                TcpStream::connect(&node).await.unwrap().into_split();
            let (held, mut resume, awaited) = (held.clone(), resume.clone(), awaited.clone());
            let (node, own) = (node.clone(), own.clone());
            tokio::spawn(async move {
                let mut bytes = vec![0; 1 << 16];
                while let Ok(length @ 1..) = from_node.read(&mut bytes).await {
                    let address = |it: &[u8]| it == node.as_bytes();
                    while let Some(at) = bytes[..length].windows(node.len()).position(address) {
                        bytes[at..at + node.len()].copy_from_slice(own.as_bytes());
                    }
                    _ = to_client.write_all(&bytes[..length]).await;
                }
            });
            tokio::spawn(async move {
                let mut bytes = vec![0; 1 << 16];
                while let Ok(length @ 1..) = from_client.read(&mut bytes).await {
                    let request = String::from_utf8_lossy(&bytes[..length]);
                    let is_due = awaited.lock().await.is_empty();
                    awaited.lock().await.pop_front_if(|text| request.contains(*text));
                    if is_due && request.contains(text) {
                        held.notify_one();
                        _ = resume.wait_for(|&resume| resume).await;
                    }
                    _ = to_node.write_all(&bytes[..length]).await;
                }
            });
        }
    });
    proxy
}
