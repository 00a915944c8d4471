//! Nodes that use several threads, as on a large machine, whatever this one has.

mod client_support;

use client_support::*;
use leasehold::{Client, Error, Range, Value};
use leasehold_check::chaos::operator::Operator;
use leasehold_local::Options;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

const TELLERS: u64 = 32;
const TILLS: u64 = 12;
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Default)]
struct Day {
    sales: AtomicU64,
    over: AtomicBool,
}

impl Day {
    fn wait_for_sales(&self) {
        let (wanted, deadline) = (self.sales.load(SeqCst) + 500, Instant::now() + PATIENCE);
        while self.sales.load(SeqCst) < wanted {
            assert!(Instant::now() < deadline, "sales have stopped");
            std::thread::sleep(Duration::from_millis(10));
        }
    }
}

fn count(value: &Value) -> u64 {
    u64::from_le_bytes(value[..].try_into().unwrap())
}

async fn sell(db: &Client, keys: [String; 2]) -> leasehold::Result<()> {
    let mut txn = db.begin().await?;
    for (key, value) in keys.iter().zip(txn.lock(&keys).await?) {
        txn.put(key, (value.as_ref().map_or(0, count) + 1).to_le_bytes());
    }
    txn.commit().await.map(drop)
}

/// Counts each sale in its own row and in a shared one. Returns how many were acknowledged.
async fn teller(db: Client, number: u64, day: Arc<Day>) -> u64 {
    let mut sold = 0;
    while !day.over.load(SeqCst) {
        match sell(&db, [format!("teller/{number:02}"), format!("till/{}", (number + sold) % TILLS)]).await {
            Ok(()) => {
                sold += 1;
                day.sales.fetch_add(1, SeqCst);
            }
            Err(error) => assert!(matches!(error, Error::Overloaded { .. } | Error::RolledBack(_)), "{error}"),
        }
    }
    sold
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_sale_counts_once_while_a_node_is_rebuilt_and_another_dies() {
    let node_args = vec!["--cores=32".into(), "--checkpoint-kib=16".into(), "--shuffle-sockets".into()];
    let mut store = Store::start(|options| Options { shards: 2, node_args, ..options }).await;
    let (db, day) = (store.connect(Client::builder().timeout(PATIENCE)).await, Arc::<Day>::default());
    let tellers: Vec<_> = (0..TELLERS).map(|number| tokio::spawn(teller(db.clone(), number, day.clone()))).collect();

    let cluster = &mut store.cluster;
    let operator = Operator { binary: env!("CARGO_BIN_EXE_leasehold").into(), endpoints: cluster.endpoints() };
    day.wait_for_sales();
    cluster.kill(1);
    std::fs::remove_dir_all(&cluster.node(1).dir).unwrap();
    day.wait_for_sales();
    cluster.restart(1).unwrap();
    assert_eq!(operator.wait_until_healthy(PATIENCE).unwrap(), None);
    cluster.kill(0);
    day.wait_for_sales();
    day.over.store(true, SeqCst);

    let sold = futures_util::future::try_join_all(tellers).await.unwrap();
    let snapshot = db.snapshot().await.unwrap();
    let counts = async |prefix| -> Vec<u64> {
        snapshot.scan(Range::prefix(prefix), 100).await.unwrap().iter().map(|(_, value)| count(value)).collect()
    };
    assert_eq!(counts("teller/").await, Vec::from_iter(sold.iter().copied().filter(|&sales| sales > 0)));
    assert_eq!(counts("till/").await.iter().sum::<u64>(), sold.iter().sum::<u64>());
}
