//! Loading in bulk: the client's loader, `restore`, `import` and `delete --prefix`.

mod client_support;

use client_support::Store;
use leasehold::{Client, Key, Value};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::collections::BTreeMap;

async fn rows(db: &Client) -> BTreeMap<Key, Value> {
    db.snapshot().await.unwrap().scan(.., usize::MAX).await.unwrap().into_iter().collect()
}

#[tokio::test]
async fn a_loader_leaves_each_keys_last_write_whatever_their_order() {
    let (store, mut rng, mut expected) = (Store::small().await, SmallRng::seed_from_u64(1), BTreeMap::new());
    // The first batch of its shard waits in line, and later ones would overtake it.
    let mut holder = store.db.begin().await.unwrap();
    holder.lock(["held"]).await.unwrap();
    let mut loader = store.db.loader();
    let load = async {
        loader.delete("held").await.unwrap();
        for write in 0..6_000 {
            let key = Key::from(format!("row/{}", rng.random_range(0..1_500)));
            if rng.random_ratio(1, 5) {
                loader.delete(&key).await.unwrap();
                expected.remove(&key);
            } else {
                let value = Value::from(format!("{write:1000}"));
                loader.put(&key, &value).await.unwrap();
                expected.insert(key, value);
            }
        }
        assert!(loader.put("", "x").await.is_err() && loader.put("large", vec![0; 2 << 20]).await.is_err());
        loader.flush().await.unwrap();
    };
    let release = async {
        let waiters = async || {
            let asked = store.db.call_leader(store.db.map().shard_of(b"held"), leasehold::proto::Request::Activity);
            matches!(asked.await.unwrap().response, leasehold::proto::Response::Activity(it) if it.waiters > 0)
        };
        while !waiters().await {}
        holder.put("held", "ann");
        holder.commit().await.unwrap();
    };
    tokio::join!(load, release);
    assert!(rows(&store.db).await == expected);
}
