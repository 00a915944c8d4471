//! Published rows in backups and restores, and at their limits.

mod cli_support;

use cli_support::{Site, eventually};
use leasehold::limits::{MAX_PUBLISHED_BYTES, MAX_PUBLISHED_ROWS};
use leasehold::{Client, Error, HoldHandle, Range, Result};
use std::time::Duration;
use tokio::runtime::Runtime;

const HOUR: Duration = Duration::from_secs(3_600);

async fn publish(db: &Client, rows: &[(String, String)]) -> Result<HoldHandle> {
    db.begin().await?.detach_publishing(HOUR, rows.iter().cloned()).await
}

async fn count(db: &Client, prefix: &str) -> usize {
    db.snapshot().await.unwrap().scan(Range::prefix(prefix), usize::MAX).await.unwrap().len()
}

#[test]
fn a_restored_row_has_no_hold_and_expires() {
    let (site, restored, runtime) = (Site::start(1, 2), Site::start(1, 3), Runtime::new().unwrap());
    let [db, copy] =
        [&site, &restored].map(|site| runtime.block_on(Client::connect(site.cluster.endpoints())).unwrap());
    runtime.block_on(publish(&db, &[("seat/A1".into(), "held".into())])).unwrap();
    site.ok(&["put", "seat/B1", "sold"]);
    let backup = site.folder.path().join("backup");
    site.ok(&["backup", backup.to_str().unwrap()]);

    let mut watch = runtime.block_on(copy.watch(Range::prefix("seat/A"), leasehold::Since::Now)).unwrap();
    restored.ok(&["restore", backup.to_str().unwrap()]);
    assert_eq!(runtime.block_on(copy.find_hold("seat/A1")), Ok(None));
    eventually(|| runtime.block_on(count(&copy, "seat/")), |&rows| rows == 1);
    let values = [(); 2].map(|()| runtime.block_on(watch.next()).unwrap().writes.remove(0).1);
    assert_eq!(values, [Some("held".into()), None]);
    assert_eq!(runtime.block_on(count(&db, "seat/")), 2, "its ttl has run under the hold");
}

#[test]
fn a_hold_publishes_up_to_the_limits_over_all_its_detaches() {
    let (site, runtime) = (Site::start(1, 3), Runtime::new().unwrap());
    runtime.block_on(async {
        let db = Client::connect(site.cluster.endpoints()).await.unwrap();
        let many = Vec::from_iter((0..MAX_PUBLISHED_ROWS).map(|number| (format!("many/{number}"), String::new())));
        let large = vec![("large/".to_owned(), "x".repeat(MAX_PUBLISHED_BYTES - "large/".len()))];
        for (prefix, rows) in [("many/", many), ("large/", large)] {
            let mut txn = db.resume(publish(&db, &rows).await.unwrap()).await.unwrap();
            assert_eq!(count(&db, prefix).await, rows.len());
            assert!(matches!(txn.detach_publishing(HOUR, [("m", "")]).await, Err(Error::Invalid(_))));
            txn.unlock([&rows[0].0]).await.unwrap();
            let handle = txn.detach_publishing(HOUR, [("m", "")]).await.unwrap();
            db.resume(handle).await.unwrap().commit().await.unwrap();
            assert_eq!(count(&db, "m").await + count(&db, prefix).await, 0);
        }
    });
}
