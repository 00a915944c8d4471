//! Real nodes, and raw connections to them.
#![allow(dead_code, reason = "each test file uses some of it")]

use leasehold::Client;
use leasehold_gateway::api::gateway_client::GatewayClient;
use leasehold_local::{Cluster, Options, free_ports};
use leasehold_proto::wire::{self, Hello, Lane};
use serde::Serialize;
use socket2::SockFilter;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Command, Output};
use std::time::{Duration, Instant};
use tonic::transport::{Channel, Endpoint};

pub const BINARY: &str = env!("CARGO_BIN_EXE_leasehold");
pub const PATIENCE: Duration = Duration::from_secs(30);
/// A socket filter that keeps no packet.
pub const DEAF: SockFilter = SockFilter::new(0x06, 0, 0, 0);

pub fn options(dir: &Path, nodes: usize) -> Options {
    Options { binary: Some(BINARY.into()), nodes, shards: 3, ..Options::new(dir) }
}

pub fn run(args: &[&str]) -> Output {
    Command::new(BINARY).args(args).output().unwrap()
}

/// Runs a command that must fail, and returns what it said.
pub fn refusal(args: &[&str]) -> String {
    let output = run(args);
    assert!(!output.status.success(), "{args:?} succeeded");
    String::from_utf8(output.stderr).unwrap()
}

pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds() {
        assert!(Instant::now() < deadline, "waited in vain until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

pub fn free_address() -> String {
    format!("127.0.0.1:{}", free_ports(1).unwrap()[0])
}

pub fn http_get(address: &str, path: &str) -> String {
    let (mut stream, mut page) = (TcpStream::connect(address).unwrap(), String::new());
    write!(stream, "GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n").unwrap();
    stream.read_to_string(&mut page).unwrap();
    page
}

pub fn frame(message: &impl Serialize) -> Vec<u8> {
    let mut frame = Vec::new();
    wire::encode(message, &mut frame);
    frame
}

/// A connection that has sent a client's hello.
pub fn connect(address: &str) -> TcpStream {
    let mut stream = TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    stream.write_all(&Hello::new(0, None, Lane::Work).frame()).unwrap();
    stream
}

/// All that the node sends before it closes the connection. Panics if it stays open.
pub fn until_closed(mut stream: impl Read) -> Vec<u8> {
    let mut received = Vec::new();
    if let Err(error) = stream.read_to_end(&mut received) {
        assert_ne!(error.kind(), std::io::ErrorKind::WouldBlock, "the node kept the connection");
    }
    received
}

/// Commits `key`, and reads it back.
pub fn write_and_read(cluster: &Cluster, key: &str, value: &[u8]) {
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let db = Client::connect(cluster.endpoints()).await.unwrap();
        let mut txn = db.begin().await.unwrap();
        txn.put(key, value);
        txn.commit().await.unwrap();
        assert_eq!(db.snapshot().await.unwrap().get(key).await.unwrap().unwrap(), value);
    });
}

/// Runs `leasehold certs`.
pub fn issue(dir: &Path, flags: &[&str]) {
    let output = run(&[&["certs", "--dir", dir.to_str().unwrap()], flags].concat());
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

pub fn hang_up(pid: u32) {
    assert!(Command::new("sh").args(["-c", &format!("kill -HUP {pid}")]).status().unwrap().success());
}

/// Like [`eventually`], for a question that is asked of a client.
pub async fn until<T>(mut look: impl AsyncFnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(found) = look().await {
            return found;
        }
        assert!(Instant::now() < deadline, "waited in vain");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

/// Under the certificate in `folder`.
pub async fn gateway_client(address: &str, folder: &Path) -> Result<GatewayClient<Channel>, tonic::transport::Error> {
    let mut config = (*leasehold_net::Tls::load(folder).unwrap().client_config()).clone();
    config.alpn_protocols = vec![b"h2".to_vec()];
    let (connector, address) = (tokio_rustls::TlsConnector::from(std::sync::Arc::new(config)), address.to_owned());
    let connect = tower::service_fn(move |_| {
        let (connector, address) = (connector.clone(), address.clone());
        async move {
            let socket = tokio::net::TcpStream::connect(address).await?;
            connector.connect("localhost".try_into().unwrap(), socket).await.map(hyper_util::rt::TokioIo::new)
        }
    });
    Endpoint::from_static("http://localhost").connect_with_connector(connect).await.map(GatewayClient::new)
}
