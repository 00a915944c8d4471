//! A small cluster of real processes for the client's tests.
#![allow(dead_code, reason = "each test file uses a part")]

use leasehold::proto::{GroupId, Request, Response};
use leasehold::{Client, ClientBuilder, Value};
use leasehold_local::{Cluster, Links, Options};
use std::time::{Duration, Instant};

pub const SHARDS: u32 = 4;
pub const LEASE: Duration = Duration::from_secs(2);

pub struct Store {
    pub cluster: Cluster,
    pub db: Client,
    pub _dir: tempfile::TempDir,
}

impl Store {
    /// One node.
    pub async fn small() -> Store {
        Store::start(|options| Options { nodes: 1, ..options }).await
    }

    /// Three nodes.
    pub async fn replicated() -> Store {
        Store::start(|options| options).await
    }

    pub async fn start(adjust: impl FnOnce(Options) -> Options) -> Store {
        let dir = tempfile::tempdir().unwrap();
        let binary = Some(env!("CARGO_BIN_EXE_leasehold").into());
        let cluster = Cluster::start(adjust(Options { binary, shards: SHARDS, ..Options::new(dir.path()) })).unwrap();
        let db = Client::connect(cluster.endpoints()).await.unwrap();
        Store { cluster, db, _dir: dir }
    }

    pub async fn connect(&self, builder: ClientBuilder) -> Client {
        builder.connect(self.cluster.endpoints()).await.unwrap()
    }

    /// A client with a proxy on each of its links.
    pub async fn connect_through_proxies(&self, mut builder: ClientBuilder) -> (Client, Links) {
        let links = self.cluster.links().unwrap();
        for (node, address) in self.cluster.endpoints().into_iter().enumerate() {
            builder = builder.route(address, links.to(node).address());
        }
        (self.connect(builder).await, links)
    }

    /// A key on `shard`.
    pub fn key(&self, name: &str, shard: GroupId) -> String {
        let map = self.db.map();
        (0..).map(|n| format!("{name}/{n}")).find(|key| map.shard_of(key.as_bytes()) == shard).unwrap()
    }

    pub async fn put(&self, key: &str, value: &str) {
        let mut txn = self.db.begin().await.unwrap();
        txn.put(key, value);
        txn.commit().await.unwrap();
    }

    pub async fn get(&self, key: &str) -> Option<Value> {
        self.db.snapshot().await.unwrap().get(key).await.unwrap()
    }

    /// Waits until the shards have this many locks and waiters in all, for well under the default lease.
    pub async fn until(&self, locks: u64, waiters: u64) {
        let end = Instant::now() + Duration::from_secs(3);
        loop {
            let mut seen = (0, 0);
            for shard in 0..SHARDS {
                let reply = self.db.call_leader(shard, Request::Activity).await.unwrap();
                let Response::Activity(activity) = reply.response else { panic!("{reply:?}") };
                seen = (seen.0 + activity.locks, seen.1 + activity.waiters);
            }
            if seen == (locks, waiters) {
                return;
            }
            assert!(Instant::now() < end, "{seen:?} locks and waiters, not {:?}", (locks, waiters));
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }
}

pub fn some(text: &str) -> Option<Value> {
    Some(Value::copy_from_slice(text.as_bytes()))
}
