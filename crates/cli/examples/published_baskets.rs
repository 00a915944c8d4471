//! What publishing costs a basket of two seats, what `available` costs, and how late 100,000 lapses in a minute come in the feed.
//!
//! `cargo run --release --example published_baskets -- target/release/leasehold latency|cpu|available|lapses`
//!
//! An idle node polls, so its CPU time counts only with `cpu` or `available`, and if the nodes have too few cores to keep up.

use leasehold::{Client, Expect, HoldHandle, Range, Since};
use leasehold_local::{Cluster, Options};
use std::time::{Duration, Instant};
use tokio::task::JoinSet;

type Result<T> = anyhow::Result<T>;

const BASKETS: u32 = 100_000;
const PER_SECOND: u32 = 5_000;
const AT_ONCE: usize = 500;
const HOUR: Duration = Duration::from_secs(3_600);

/// Returns how long the detach took, and when it was called.
async fn fill(
    db: Client,
    run: u32,
    number: u32,
    publishes: bool,
    ttl: Duration,
) -> Result<(Duration, (Instant, HoldHandle))> {
    let [first, second] = [0, 1].map(|seat| format!("seat/{{{}}}/{run}/{number}/{seat}", number % 500));
    let (id, contents, mut txn) = (format!("basket/{run}/{number}"), "x".repeat(100), db.begin().await?);
    txn.lock_if([&first, &second, &id].map(|key| (key, Expect::Absent))).await?;
    [&first, &second, &id].into_iter().for_each(|key| txn.put(key, "sold"));
    let (rows, asked) = ([(&first, "held"), (&second, "held"), (&id, &contents)], Instant::now());
    let handle = txn.detach_publishing(ttl, rows.into_iter().filter(|_| publishes)).await?;
    Ok((asked.elapsed(), (asked, handle)))
}

async fn buy(db: Client, handle: HoldHandle) -> Result<(Duration, ())> {
    let asked = Instant::now();
    db.resume(handle).await?.commit().await?;
    Ok((asked.elapsed(), ()))
}

/// Starts them at this rate, unless too many are under way, and returns their results in order.
async fn measure<T: Send + 'static>(
    cluster: &Cluster,
    name: &str,
    rate: u32,
    calls: impl Iterator<Item = impl Future<Output = Result<(Duration, T)>> + Send + 'static>,
) -> Result<Vec<T>> {
    let (began, cpu, mut tasks) = (Instant::now(), cluster.total_usage().cpu, JoinSet::new());
    let mut done = Vec::new();
    for (number, call) in (0..).zip(calls) {
        tokio::time::sleep_until((began + Duration::from_secs(1) * number / rate).into()).await;
        if tasks.len() >= AT_ONCE {
            done.extend(tasks.join_next().await.transpose()?);
        }
        tasks.spawn(async move { (number, call.await) });
    }
    done.extend(tasks.join_all().await);
    done.sort_by_key(|&(number, _)| number);
    let (times, results): (Vec<_>, Vec<_>) = done.into_iter().map(|(_, it)| it).collect::<Result<_>>()?;
    let cpu = (cluster.total_usage().cpu - cpu) / results.len() as u32;
    println!("{name}: {}, and {cpu:.0?} of the nodes' CPU each", percentiles(times));
    Ok(results)
}

fn percentiles(mut times: Vec<Duration>) -> String {
    times.sort();
    let [p50, p99, most] = [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
    format!("p50 {p50:.2?}, p99 {p99:.2?}, longest {most:.2?}")
}

async fn cost(cluster: &Cluster, db: &Client, baskets: u32, rate: u32) -> Result<()> {
    for (run, publishes) in (0..).zip([false, true, true, false, false, true]) {
        let name = if publishes { "published" } else { "plain" };
        let fills = (0..baskets).map(|number| fill(db.clone(), run, number, publishes, HOUR));
        let holds = measure(cluster, &format!("{name} detach"), rate, fills).await?;
        measure(cluster, &format!("{name} sale"), rate, holds.into_iter().map(|(_, handle)| buy(db.clone(), handle)))
            .await?;
    }
    Ok(())
}

/// Beside a read of the same counter, while ever more baskets have a share in it.
async fn available(cluster: &Cluster, db: &Client) -> Result<()> {
    const STOCK: u64 = 1_000_000;
    let (mut txn, mut baskets) = (db.begin().await?, 0);
    txn.put("left", STOCK.to_string());
    txn.commit().await?;
    for more in [0, 1_000, 29_000] {
        let reserve = |db: Client| async move {
            let (asked, mut txn) = (Instant::now(), db.begin().await?);
            txn.take("left", 1).await?;
            txn.detach(HOUR).await?;
            Ok((asked.elapsed(), ()))
        };
        if more > 0 {
            measure(cluster, "take and detach", u32::MAX, (0..more).map(|_| reserve(db.clone()))).await?;
        }
        baskets += more;
        let ask = move |db: Client, reads: bool| async move {
            let asked = Instant::now();
            match reads {
                true => _ = db.begin().await?.get("left").await?,
                false => anyhow::ensure!(db.available("left").await? == STOCK - baskets, "the answer is wrong"),
            }
            Ok((asked.elapsed(), ()))
        };
        for reads in [false, true].repeat(3) {
            let name = format!("{} beside {baskets}", if reads { "get" } else { "available" });
            measure(cluster, &name, u32::MAX, (0..50_000).map(|_| ask(db.clone(), reads))).await?;
        }
    }
    Ok(())
}

/// Lateness counts from the call of `detach` plus the ttl, until the feed has given the deletion.
async fn lapses(cluster: &Cluster, db: &Client) -> Result<()> {
    let filling = Duration::from_secs(1) * BASKETS / PER_SECOND;
    let ttl = |number| filling + Duration::from_secs(10) + (Duration::from_secs(60) - filling) * number / BASKETS;
    let holds =
        measure(cluster, "detach", PER_SECOND, (0..BASKETS).map(|it| fill(db.clone(), 0, it, true, ttl(it)))).await?;
    let (mut watch, mut late) = (db.watch(Range::prefix(""), Since::Now).await?, Vec::new());
    while late.len() < 3 * holds.len() {
        for (key, value) in watch.next_batch().await?.into_iter().flat_map(|it| it.writes) {
            let key = String::from_utf8_lossy(&key);
            let number: u32 = key.split('/').nth(if key.starts_with("seat") { 3 } else { 2 }).unwrap_or("").parse()?;
            let end = holds[number as usize].0 + ttl(number);
            anyhow::ensure!(
                value.is_none() && end < Instant::now() + Duration::from_millis(100),
                "{key} has changed early"
            );
            late.push(end.elapsed());
        }
    }
    println!("{} rows went after their ttl by: {}", late.len(), percentiles(late));
    Ok(())
}

fn main() -> Result<()> {
    let [_, binary, what] = &Vec::from_iter(std::env::args())[..] else {
        anyhow::bail!("give a binary, and latency, cpu, available or lapses")
    };
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(Options {
        binary: Some(binary.into()),
        nodes: 3,
        shards: 6,
        node_args: vec!["--memory-mib=8192".into()],
        ..Options::new(dir.path())
    })?;
    tokio::runtime::Runtime::new()?.block_on(async {
        let db = Client::connect(cluster.endpoints()).await?;
        match &what[..] {
            "latency" => cost(&cluster, &db, 6_000, 2_000).await,
            "cpu" => cost(&cluster, &db, 30_000, u32::MAX).await,
            "available" => available(&cluster, &db).await,
            _ => lapses(&cluster, &db).await,
        }
    })
}
