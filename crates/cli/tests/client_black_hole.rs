//! A client whose way to one node loses only large packets.

mod client_support;

use client_support::{LEASE, Store};
use leasehold::{Client, Lease};
use std::io;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

/// Passes bytes on until a piece is over `limit`. Like TCP, it then delivers nothing that follows.
async fn pass(mut from: impl AsyncRead + Unpin, mut to: impl AsyncWrite + Unpin, limit: usize) -> io::Result<()> {
    let mut piece = vec![0; 1 << 16];
    loop {
        match from.read(&mut piece).await? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            length if length > limit => return std::future::pending().await,
            length => to.write_all(&piece[..length]).await?,
        }
    }
}

async fn black_hole(node: String, [outward, inward]: [usize; 2]) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let mut far = TcpStream::connect(&node).await.unwrap();
            tokio::spawn(async move {
                let ((calls, to_client), (replies, to_node)) = (near.split(), far.split());
                tokio::try_join!(pass(calls, to_node, outward), pass(replies, to_client, inward))
            });
        }
    });
    address
}

#[tokio::test]
async fn large_calls_and_large_answers_go_through_a_follower() {
    let store = Store::replicated().await;
    let (key, value) = (store.key("order", 0), "x".repeat(5_000));
    for limits in [[1_000, usize::MAX], [usize::MAX, 1_000]] {
        store.put(&key, &value).await;
        let leader = store.cluster.endpoints()[store.cluster.leader(0).unwrap()].clone();
        let db = store
            .connect(Client::builder().lease(LEASE).route(&leader, black_hole(leader.clone(), limits).await))
            .await;
        let mut holder = db.begin().await.unwrap();
        holder.lock([store.key("seat", 0)]).await.unwrap();
        for _ in 0..3 {
            let mut txn = db.begin().await.unwrap();
            assert_eq!(txn.lock([&key]).await, Ok(vec![Some(value.clone().into())]));
            txn.put(&key, &value);
            txn.commit().await.unwrap();
        }
        assert_eq!(holder.lease(), Lease::Held);
        holder.commit().await.unwrap();
    }
}
