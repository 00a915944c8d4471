//! Times one consumer that catches up on the change feed, and checks that the commits come in order.
//!
//! `cargo run --release --example feed_rate -- 127.0.0.1:7400 CURSOR COMMITS`

use leasehold::{Client, Cursor};
use std::time::Instant;

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, endpoint, cursor, wanted] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("give an endpoint, a cursor and a number of commits".into());
    };
    let (db, cursor, wanted) = (Client::connect([endpoint]).await?, cursor.parse::<Cursor>()?, wanted.parse()?);
    let (mut watch, end, began) = (db.watch(.., cursor).await?, db.timestamp().await?, Instant::now());
    let (mut commits, mut bytes, mut last) = (0u32, 0, cursor.complete_through());
    while commits < wanted && watch.cursor().complete_through() < end {
        for committed in watch.next_batch().await? {
            assert!(committed.commit_ts >= last, "a commit is out of order");
            (commits, last) = (commits + 1, committed.commit_ts);
            for (key, value) in committed.writes {
                bytes += key.len() + value.map_or(0, |value| value.len());
            }
        }
    }
    let secs = began.elapsed().as_secs_f64();
    println!("{commits} commits: {:.0} a second, {:.0} MB/s", f64::from(commits) / secs, bytes as f64 / 1e6 / secs);
    Ok(())
}
