//! A call that the node still holds when its connection closes takes no place in line.

mod server_support;

use leasehold::Client;
use leasehold_local::{Cluster, Options};
use leasehold_proto::*;
use server_support::*;
use std::io::Write;

/// A node that has just started reads ahead for every call, and a lock waits for the read before it.
#[tokio::test(flavor = "multi_thread")]
async fn buyers_who_hang_up_as_they_ask_do_not_get_the_seat() {
    let dir = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(Options { shards: 1, ..options(dir.path(), 1) }).unwrap();
    let db = Client::connect(cluster.endpoints()).await.unwrap();
    let mut ann = db.begin().await.unwrap();
    ann.lock(["seat"]).await.unwrap();

    let keys = (0..9_000).map(|number: u32| number.to_string().into()).collect();
    let long_read = Get { at: Timestamp::NONE, keys };
    let ask = |coordinator| {
        let lock = Lock {
            txn: Txn { id: TxnId { coordinator, number: 1 }, primary: 0, lease_ms: 600_000 },
            seq: 1,
            open: Some(Open { reading: LeaseTime::MAX, name: String::new(), address: None, max_hold_ms: None }),
            start_ts: Timestamp::NONE,
            pinned: Pinned::No,
            keys: vec![("seat".into(), Expect::Any)],
            wait: Wait::InLine { holding: Holding::Nothing, within_ms: 30_000, place: None },
            yielding: false,
            terms: Terms::default(),
        };
        let mut buyer = connect(&cluster.endpoints()[0]);
        let calls = [Request::Get(long_read.clone()), Request::Lock(lock)].map(|it| frame(&Call::new(1, 0, it)));
        buyer.write_all(&calls.concat()).unwrap();
        buyer.shutdown(std::net::Shutdown::Write).unwrap();
        buyer
    };
    (1..=20).map(ask).for_each(|buyer| _ = until_closed(buyer));

    let mut bob = db.begin().await.unwrap();
    bob.lock(["other"]).await.unwrap();
    ann.rollback().await.unwrap();
    bob.lock(["seat"]).wait(PATIENCE).await.unwrap();
}
