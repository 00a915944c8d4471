//! Follows the whole change feed of a busy cluster, and times how long its own commits take to come back in it.
//!
//! `cargo run --release --example feed_delay -- 127.0.0.1:7400 SECONDS`

use leasehold::{Client, Key, Since};
use std::collections::HashMap;
use std::time::{Duration, Instant};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, endpoint, secs] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("give an endpoint and seconds".into());
    };
    let (db, secs) = (Client::connect([endpoint]).await?, Duration::from_secs(secs.parse()?));
    let (mut watch, began) = (db.watch(.., Since::Now).await?, Instant::now());
    let writer = tokio::spawn(async move {
        let mut acknowledged = Vec::new();
        while began.elapsed() < secs {
            let (mut txn, key) = (db.begin().await?, format!("feed-delay/{}", acknowledged.len()));
            txn.put(&key, "");
            txn.commit().await?;
            acknowledged.push((Key::from(key), Instant::now()));
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        Ok::<_, leasehold::Error>((acknowledged, db.timestamp().await?))
    });
    let (mut seen, mut commits, mut writer, mut written) = (HashMap::new(), 0, Some(writer), None);
    while written.as_ref().is_none_or(|&(_, end)| watch.cursor().complete_through() < end) {
        for (key, _) in watch.next_batch().await?.into_iter().inspect(|_| commits += 1).flat_map(|it| it.writes) {
            seen.extend(key.starts_with(b"feed-delay/").then(|| (key, Instant::now())));
        }
        if let Some(writer) = writer.take_if(|writer| writer.is_finished()) {
            written = Some(writer.await??);
        }
    }
    let acknowledged = written.into_iter().flat_map(|(acknowledged, _)| acknowledged);
    let mut delays: Vec<_> = acknowledged.map(|(key, at)| seen[&key].saturating_duration_since(at)).collect();
    delays.sort();
    let [p50, p99, most] = [50, 99, 100].map(|percent| delays[(delays.len() - 1) * percent / 100]);
    let rate = f64::from(commits) / began.elapsed().as_secs_f64();
    println!("{rate:.0} commits a second; of {} timed: p50 {p50:.0?}, p99 {p99:.0?}, longest {most:.0?}", delays.len());
    Ok(())
}
