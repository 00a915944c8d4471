//! Measures what the gateway costs: the same closed-loop checkout, natively and over gRPC, in turns.
//!
//! A checkout locks 1-4 adjacent seats and an account, writes them and a 300-byte order, and commits.
//! Each account counts its orders, and the counts are checked against the acknowledged commits.

use anyhow::{Context, Result, bail, ensure};
use clap::Parser;
use leasehold::{Bytes, Client, Range};
use leasehold_gateway::api::gateway_client::GatewayClient;
use leasehold_gateway::api::{self, Request, Response, request::Call, response::Kind};
use std::time::{Duration, Instant};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio_stream::wrappers::ReceiverStream;
use tonic::Streaming;
use tonic::transport::Channel;

#[derive(Clone, Parser)]
struct Args {
    #[arg(long, env = "LEASEHOLD_ENDPOINTS", value_delimiter = ',')]
    endpoints: Vec<String>,
    #[arg(long, env = "LEASEHOLD_GATEWAY")]
    gateway: String,
    /// Each has its own runtime and connections
    #[arg(long, default_value_t = 4)]
    threads: usize,
    /// On each thread
    #[arg(long, default_value_t = 64)]
    clients: usize,
    #[arg(long, default_value_t = 5)]
    secs: u64,
}

#[derive(Clone)]
enum Way {
    Native(Client),
    Gateway(GatewayClient<Channel>),
}

/// How long the lock call and the commit took.
type Times = [Duration; 2];

fn main() -> Result<()> {
    let args = Args::parse();
    for through_gateway in [false, true] {
        let run: u32 = rand::random();
        let work = || runtime()?.block_on(drive(&args, through_gateway, run));
        let times: Result<Vec<_>> = std::thread::scope(|scope| {
            let threads: Vec<_> = (0..args.threads).map(|_| scope.spawn(work)).collect();
            threads.into_iter().map(|thread| thread.join().expect("it does not panic")).collect()
        });
        let mut times = times?.concat();
        let orders = runtime()?.block_on(count_orders(&args, run))?;
        ensure!(orders == times.len() as u64 && orders > 0, "{} commits, but {orders} orders", times.len());

        let mut median = |call: usize| {
            times.sort_by_key(|times| times[call]);
            times[times.len() / 2][call].as_micros()
        };
        let (way, rate) = (if through_gateway { "gateway" } else { "native " }, orders / args.secs);
        println!("{way} {rate} checkouts/s, median lock {} us, median commit {} us", median(0), median(1));
    }
    Ok(())
}

fn runtime() -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()
}

async fn drive(args: &Args, through_gateway: bool, run: u32) -> Result<Vec<Times>> {
    let way = match through_gateway {
        true => Way::Gateway(GatewayClient::connect(format!("http://{}", args.gateway)).await?),
        false => Way::Native(Client::connect(&args.endpoints).await?),
    };
    let end = Instant::now() + Duration::from_secs(args.secs);
    let buyer = |mut way: Way| async move {
        let mut times = Vec::new();
        while Instant::now() < end {
            match way.checkout(run).await {
                Ok(one) => times.push(one),
                Err(error) if error.to_string().contains("overloaded") => {
                    tokio::time::sleep(Duration::from_millis(5)).await
                }
                Err(error) => return Err(error),
            }
        }
        Ok(times)
    };
    let buyers: JoinSet<_> = (0..args.clients).map(|_| buyer(way.clone())).collect();
    let times: Result<Vec<_>> = buyers.join_all().await.into_iter().collect();
    if let Way::Native(db) = way {
        db.close().await;
    }
    Ok(times?.concat())
}

impl Way {
    async fn checkout(&mut self, run: u32) -> Result<Times> {
        let (show, first) = (rand::random_range(0..10_000), rand::random_range(0..100_000));
        let mut keys = vec![Bytes::from(format!("account/{run}/{}", rand::random_range(0..1_000_000)))];
        keys.extend(
            (first..first + rand::random_range(1..=4)).map(|seat| format!("seat/{{{run}-{show}}}/{seat}").into()),
        );
        let start = Instant::now();
        let locked;
        match self {
            Way::Native(db) => {
                let mut txn = db.begin().await?;
                let values = txn.lock(&keys).await?;
                locked = start.elapsed();
                writes(keys, values[0].as_ref())?.into_iter().for_each(|(key, value)| txn.put(key, value));
                txn.commit().await?;
            }
            Way::Gateway(gateway) => {
                let (requests, stream) = mpsc::channel(2);
                let asked = keys.iter().map(|key| api::LockKey { key: key.clone(), expect: None }).collect();
                let lock = Call::Lock(api::Lock { keys: asked, ..api::Lock::default() });
                requests.send(Request { call: Some(lock), ..Request::default() }).await?;
                let mut responses = gateway.transact(ReceiverStream::new(stream)).await?.into_inner();
                let Kind::Rows(rows) = answer(&requests, &mut responses).await? else { bail!("no rows came") };
                locked = start.elapsed();
                let writes = writes(keys, rows.rows[0].value.as_ref())?.into_iter();
                let writes =
                    writes.map(|(key, value)| api::Write { key, value: Some(value), ..Default::default() }).collect();
                requests
                    .send(Request { writes, call: Some(Call::Commit(api::Empty {})), ..Request::default() })
                    .await?;
                ensure!(matches!(answer(&requests, &mut responses).await?, Kind::Committed(_)), "no commit came");
            }
        }
        Ok([locked, start.elapsed() - locked])
    }
}

async fn answer(requests: &mpsc::Sender<Request>, responses: &mut Streaming<Response>) -> Result<Kind> {
    loop {
        match responses.message().await?.and_then(|response| response.kind).context("the stream ended")? {
            Kind::Ping(ping) => _ = requests.send(Request { pong: ping.number, ..Request::default() }).await,
            Kind::Error(error) | Kind::Ended(error) => bail!(error.message),
            kind => return Ok(kind),
        }
    }
}

/// `keys` are the account, then the seats.
fn writes(keys: Vec<Bytes>, account: Option<&Bytes>) -> Result<Vec<(Bytes, Bytes)>> {
    let order = Bytes::from(format!("order/{:016x}", rand::random::<u64>()));
    let mut writes: Vec<_> = keys.into_iter().map(|key| (key, order.clone())).collect();
    writes[0].1 = (account.map_or(Ok(0), count)? + 1).to_string().into();
    writes.push((order, rand::random::<[u8; 300]>().to_vec().into()));
    Ok(writes)
}

fn count(value: &Bytes) -> Result<u64> {
    Ok(std::str::from_utf8(value)?.parse()?)
}

async fn count_orders(args: &Args, run: u32) -> Result<u64> {
    let snapshot = Client::connect(&args.endpoints).await?.snapshot().await?;
    let accounts = snapshot.scan(Range::prefix(format!("account/{run}/")), usize::MAX).await?;
    accounts.iter().map(|(_, value)| count(value)).sum()
}
