//! Measures one node's disk under a sale night's checkouts, without Raft or a network.
//!
//! Checkouts arrive open loop. Each waits for two log syncs, one for its locks and one for its
//! commit, and is then applied. The node leads every third replica, and reads only from those.

mod shard;

use clap::Parser;
use leasehold_machine::disk::{Change, Disk, Entry, LogWrite, Position, StoreId};
use leasehold_machine::retention::Retention;
use leasehold_node::Tuning;
use leasehold_proto::{GroupId, Timestamp};
use leasehold_store::{DataFolder, Event, Options};
use rand::prelude::*;
use shard::{Checkout, NOISE, Shard};
use std::collections::{BTreeMap, VecDeque};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, sync::mpsc};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const LOCK_BYTES: usize = 150;
const COMMIT_BYTES: usize = 1450;

#[derive(Parser)]
struct Args {
    /// The data goes in a temporary folder inside this one.
    #[arg(long, default_value = ".")]
    dir: PathBuf,
    #[arg(long, default_value_t = 12)]
    replicas: usize,
    /// Checkouts a second, over all replicas.
    #[arg(long, default_value_t = 28_000.0)]
    rate: f64,
    #[arg(long, default_value_t = 30)]
    secs: u64,
    /// Seconds between reports.
    #[arg(long, default_value_t = 30)]
    every: u64,
    /// For each replica.
    #[arg(long, default_value_t = 80_000)]
    accounts: usize,
    /// Past orders, for each replica.
    #[arg(long, default_value_t = 0)]
    cold_mb: usize,
    #[arg(long, default_value_t = 1024)]
    memory_mb: usize,
    #[arg(long, default_value_t = 600)]
    history_secs: u64,
    /// Write no seats or orders, so that the live data stays the same size.
    #[arg(long)]
    updates_only: bool,
    /// Seconds from one scrub of each store to the next.
    #[arg(long, default_value_t = 86_400)]
    scrub_secs: u64,
    /// Scrub all the time, as fast as on demand.
    #[arg(long)]
    scrub_now: bool,
    #[arg(long, default_value_t = rand::random())]
    seed: u64,
}

struct Replica {
    shard: Shard,
    last_index: u64,
    checkpoint_index: u64,
    trimmed: u64,
}

struct Pending {
    replica: usize,
    checkout: Checkout,
    arrived: Duration,
    /// Of its commit entry, once that is written.
    index: Option<u64>,
}

fn main() {
    let args = Args::parse();
    let folder = tempfile::tempdir_in(&args.dir).unwrap();
    let (sender, events) = mpsc::channel();
    let scrub_period = Duration::from_secs(args.scrub_secs);
    let options = Options { memory_bytes: args.memory_mb << 20, scrub_period, ..Options::default() };
    let mut disk =
        DataFolder::open(folder.path(), options, move |event| drop(sender.send((event, Instant::now())))).unwrap();
    let mut rng = SmallRng::seed_from_u64(args.seed);
    let loading = Instant::now();
    let stores: Vec<_> =
        (0..args.replicas as GroupId).map(|group| disk.open(StoreId { group, generation: 1 })).collect();
    let shards = stores
        .into_iter()
        .map(|opened| Shard::load(opened.unwrap().store, args.accounts, args.cold_mb << 20, &mut rng));
    let mut replicas: Vec<_> =
        shards.map(|shard| Replica { shard, last_index: 0, checkpoint_index: 0, trimmed: 0 }).collect();
    println!("seed {}, loaded in {:.1?}", args.seed, loading.elapsed());

    let entries_in = |bytes: u64| bytes * 2 / (LOCK_BYTES + COMMIT_BYTES) as u64;
    let tuning = Tuning::default();
    let mut unsynced: VecDeque<(u64, Instant, Vec<Pending>)> = VecDeque::new();
    let (mut next_arrival, mut next_report, mut sequence, mut number) = (Duration::ZERO, args.every, 0, 0);
    let mut report = Report::new();
    let start = Instant::now();
    while next_report <= args.secs {
        let (mut ready, mut changes) = (Vec::new(), Vec::new());
        let first = events.recv_timeout(next_arrival.saturating_sub(start.elapsed())).ok();
        for (event, at) in first.into_iter().chain(events.try_iter()) {
            let Event::Synced(synced) = event else { panic!("{event:?}") };
            report.syncs += 1;
            while let Some((_, written, pending)) = unsynced.pop_front_if(|write| write.0 <= synced) {
                report.sync_waits.push(at - written);
                ready.extend(pending);
            }
        }
        let now = start.elapsed();
        let (committed, mut pending): (Vec<_>, Vec<_>) = ready.into_iter().partition(|pending| pending.index.is_some());
        for Pending { replica: group, checkout, arrived, index } in committed {
            let (replica, index) = (&mut replicas[group], index.unwrap());
            replica.shard.commit(checkout, index, now.as_micros() as u64, args.updates_only);
            report.latencies.push(start.elapsed() - arrived);
            let store = &mut replica.shard.store;
            let is_due =
                index >= replica.checkpoint_index + entries_in(tuning.checkpoint_bytes) || store.wants_checkpoint();
            if store.checkpointed().unwrap() == replica.checkpoint_index {
                if std::mem::replace(&mut replica.trimmed, replica.checkpoint_index) != replica.checkpoint_index {
                    changes.push(Change::Trim(group as GroupId, replica.trimmed));
                }
                if is_due && index > replica.checkpoint_index {
                    store.checkpoint(index, NOISE[..500_000].into());
                    replica.checkpoint_index = index;
                }
            }
            if args.scrub_now && index % 1_000 < 2 && !store.scrub().is_hurried {
                store.scrub_now();
            }
            store.set_retention(&Retention::at(Timestamp(now.as_secs().saturating_sub(args.history_secs) * 1_000_000)));
        }
        let mut append = |replicas: &mut [Replica], group: usize, bytes| {
            replicas[group].last_index += 1;
            let entry =
                Entry { index: replicas[group].last_index, term: 1, members: false, data: NOISE.slice(..bytes) };
            changes.push(Change::Append(group as GroupId, vec![entry]));
            replicas[group].last_index
        };
        for locked in &mut pending {
            locked.index = Some(append(&mut replicas, locked.replica, COMMIT_BYTES));
        }
        while next_arrival <= now {
            number += 1;
            let (replica, checkout) =
                (rng.random_range(0..args.replicas), shard::pick_checkout(&mut rng, args.accounts, number));
            if replica % 3 == 0 {
                let reading = Instant::now();
                replicas[replica].shard.read(&checkout);
                if rng.random_ratio(1, 4) {
                    replicas[replica].shard.seat_map(&mut rng);
                }
                report.reads.push(reading.elapsed());
            }
            append(&mut replicas, replica, LOCK_BYTES);
            pending.push(Pending { replica, checkout, arrived: next_arrival, index: None });
            next_arrival += Duration::from_secs_f64(-(1.0 - rng.random::<f64>()).ln() / args.rate);
        }
        if !changes.is_empty() {
            sequence += 1;
            unsynced.push_back((sequence, Instant::now(), pending));
            disk.write(LogWrite { position: Position { lineage: 1, sequence }, changes });
        }
        if now.as_secs() >= next_report {
            next_report += args.every;
            let (done, folder) = (std::mem::replace(&mut report, Report::new()), folder.path().to_owned());
            let (cpu, last) = (report.cpu.clone(), next_report > args.secs);
            let printing = std::thread::spawn(move || done.print(now, &cpu, &folder));
            if last {
                printing.join().unwrap();
            }
        }
    }
}

/// CPU microseconds by thread name.
type Cpu = BTreeMap<String, f64>;

#[derive(Default)]
struct Report {
    latencies: Vec<Duration>,
    sync_waits: Vec<Duration>,
    reads: Vec<Duration>,
    syncs: usize,
    cpu: Cpu,
}

impl Report {
    fn new() -> Report {
        let mut report = Report::default();
        for thread in fs::read_dir("/proc/self/task").unwrap().flatten() {
            let first_word =
                |file| Some(fs::read_to_string(thread.path().join(file)).ok()?.split_whitespace().next()?.to_owned());
            if let (Some(name), Some(nanos)) = (first_word("comm"), first_word("schedstat")) {
                *report.cpu.entry(name).or_default() += nanos.parse::<f64>().unwrap() / 1e3;
            }
        }
        report
    }

    fn print(self, now: Duration, cpu: &Cpu, folder: &Path) {
        let count = self.latencies.len() as f64;
        let used = cpu.iter().map(|(name, micros)| (name, (micros - self.cpu.get(name).unwrap_or(&0.0)) / count));
        let threads: Vec<_> = used.clone().map(|(name, micros)| format!("{name} {micros:.1}")).collect();
        let status = fs::read_to_string("/proc/self/status").unwrap();
        let memory = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap().trim();
        let [log, stores] = ["log", "stores"].map(|name| bytes_in(&folder.join(name)) >> 20);
        println!(
            "{} s: {count} checkouts, {} syncs, log {log} MiB, stores {stores} MiB, RSS {memory}",
            now.as_secs(),
            self.syncs
        );
        for (name, mut times) in [("checkout", self.latencies), ("sync", self.sync_waits), ("reads", self.reads)] {
            times.sort();
            let [p50, p99, p999, max] =
                [0.5, 0.99, 0.999, 1.0].map(|q| times[((times.len() - 1) as f64 * q) as usize].as_micros());
            println!("  {name} us: p50 {p50}, p99 {p99}, p99.9 {p999}, max {max}");
        }
        println!("  CPU us per checkout: {:.1} ({})", used.map(|(_, micros)| micros).sum::<f64>(), threads.join(", "));
    }
}

fn bytes_in(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| bytes_in(&entry.path())).sum(),
        Err(_) => fs::metadata(path).map_or(0, |about| about.len()),
    }
}
