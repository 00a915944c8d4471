//! Paid holds, a counter, large values, a named consumer and a continuous backup together, while every disk is replaced.
//!
//! That happens twice: as soon as the consumer and the backup have gone, and once they have been away for longer than
//! history is otherwise kept. `SECS=20` sets the time in between.

mod cli_support;

use cli_support::{BINARY, Site, Talk, eventually, timestamp};
use leasehold::{Client, Error, HoldHandle, Range, Timestamp, WatchOptions};
use leasehold_local::{Cluster, Options};
use rand::random_range;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

const TICKETS: i64 = 1_000_000_000;
const BUYERS: usize = 24;

struct Sale {
    order: String,
    seat: String,
    at: Timestamp,
    /// Around the commit call, if that gave the timestamp.
    call: Option<(Instant, Instant)>,
}

/// Large enough for a value file.
fn receipt(order: &str) -> String {
    format!("{order} ").repeat(3_000 / order.len())
}

fn any_seat() -> String {
    format!("seat/{}", random_range(0..60))
}

async fn hold(db: &Client, order: &str, seat: &str) -> Result<HoldHandle, Error> {
    let mut txn = db.begin().await?;
    txn.lock([seat]).await?;
    txn.take("tickets", 1).await?;
    [seat, order].into_iter().for_each(|key| txn.put(key, receipt(order)));
    txn.detach(Duration::from_secs(20)).await
}

/// It adds to the hold, perhaps in a deadlock with another, and then fails.
async fn failing_webhook(db: &Client, handle: HoldHandle) -> Result<(), Error> {
    let mut txn = db.resume(handle).await?;
    txn.put("junk", "junk");
    txn.take("tickets", 2).await?;
    txn.lock([any_seat()]).wait(Duration::from_secs(1)).await.map(drop)
}

async fn buy(db: Client, buyer: usize, stop: Arc<AtomicBool>) -> Vec<Sale> {
    let mut sales = Vec::new();
    for number in (0..).take_while(|_| !stop.load(Relaxed)) {
        let (order, seat) = (format!("order/{buyer}-{number}"), any_seat());
        let Ok(handle) = hold(&db, &order, &seat).await else { continue };
        if number % 2 == 0 {
            _ = failing_webhook(&db, handle).await;
        }
        let (at, call) = loop {
            let committed = async {
                let (txn, began) = (db.resume(handle).await?, Instant::now());
                Ok((txn.commit().await?, Some((began, Instant::now()))))
            };
            match committed.await {
                Ok(done) => break done,
                Err(Error::Committed { at }) => break (at, None),
                Err(error) => assert!(error.is_transient() || matches!(error, Error::Unknown { .. }), "{error}"),
            }
            tokio::time::sleep(Duration::from_millis(5)).await;
        };
        sales.push(Sale { order, seat, at, call });
    }
    sales
}

fn follow(site: &Site) -> Talk {
    let mut follower = Talk::start(site.command(&["backup", "--follow", "kept"]));
    assert!(follower.line().starts_with("Following"));
    follower
}

#[test]
fn a_consumer_and_a_backup_that_were_away_get_every_sale_from_rebuilt_replicas() {
    let gap = Duration::from_secs(std::env::var("SECS").map_or(10, |secs| secs.parse().unwrap()));
    let (folder, runtime) = (tempfile::tempdir().unwrap(), tokio::runtime::Runtime::new().unwrap());
    let node_args =
        ["--checkpoint-kib=256", "--memory-mib=16", "--cores=5", "--shuffle-coordinators"].map(String::from).into();
    let (binary, history) = (Some(BINARY.into()), Some(Duration::from_secs(3)));
    let options = Options { binary, history, node_args, shards: 4, ..Options::new(folder.path().join("cluster")) };
    let mut site = Site { cluster: Cluster::start(options).unwrap(), folder };
    site.ok(&["put", "tickets", &TICKETS.to_string()]);
    let db = runtime.block_on(Client::connect(site.cluster.endpoints())).unwrap();
    let watch = || runtime.block_on(db.watch_with(Range::prefix(""), WatchOptions::default().name("outbox"))).unwrap();
    drop(watch());
    let mut follower = follow(&site);

    let stop = Arc::new(AtomicBool::new(false));
    let buyers = Vec::from_iter((0..BUYERS).map(|buyer| runtime.spawn(buy(db.clone(), buyer, stop.clone()))));
    for (turn, node) in [0, 1, 2, 0, 1, 2].into_iter().enumerate() {
        std::thread::sleep(if turn == 3 { gap } else { Duration::from_millis(500) });
        follower.process.kill();
        site.cluster.kill(node);
        std::fs::remove_dir_all(&site.cluster.node(node).dir).unwrap();
        site.cluster.restart(node).unwrap();
        eventually(|| site.run(&["status"]), |ran| ran.code == 0 && ran.out.matches(" 3/3 ").count() == 5);
    }
    stop.store(true, Relaxed);
    let mut sales = Vec::from_iter(buyers.into_iter().flat_map(|buyer| runtime.block_on(buyer).unwrap()));
    sales.sort_by_key(|sale| sale.at);
    assert!(sales.len() > 100, "only {} sales", sales.len());

    let mut first_ack = None::<Instant>;
    for (began, acknowledged) in sales.iter().rev().filter_map(|sale| sale.call) {
        assert!(first_ack.is_none_or(|later| began <= later), "a commit landed below an earlier one");
        first_ack = Some(first_ack.map_or(acknowledged, |it| it.min(acknowledged)));
    }

    let (mut outbox, mut unseen) = (watch(), BTreeMap::from_iter(sales.iter().map(|sale| (&*sale.order, sale))));
    let text = |bytes: &[u8]| String::from_utf8(bytes.into()).unwrap();
    while !unseen.is_empty() {
        let committed = runtime.block_on(outbox.next()).unwrap();
        let writes = committed.writes.iter().map(|(key, value)| (text(key), text(value.as_ref().unwrap())));
        let writes = BTreeMap::from_iter(writes);
        let Sale { order, seat, at, .. } = unseen.remove(&**writes.keys().next().unwrap()).expect("a sale, once");
        let left = TICKETS - sales.partition_point(|sale| sale.at <= *at) as i64;
        let expected = [(order, receipt(order)), (seat, receipt(order)), (&"tickets".into(), left.to_string())];
        assert_eq!((committed.commit_ts, writes), (*at, expected.map(|(key, value)| (key.clone(), value)).into()));
    }

    let (_follower, last) = (follow(&site), sales.last().unwrap().at.0);
    eventually(|| site.report(&["restore", "kept", "--check"]), |report| timestamp(&report["timestamp"]) >= last);
    let restored = Site::start(1, 3);
    restored.ok(&["restore", site.folder.path().join("kept").to_str().unwrap()]);
    let rows = |site: &Site| site.ok(&["scan"]);
    assert!(rows(&restored) == rows(&site));
    assert_eq!(site.ok(&["get", "tickets"]).trim(), (TICKETS - sales.len() as i64).to_string());
}
