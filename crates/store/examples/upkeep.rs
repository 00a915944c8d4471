//! Times a scrub, a mend, a fork and the dropping of the other half's rows, on one large store.

use clap::Parser;
use leasehold_machine::disk::{Disk, Store, StoreId};
use leasehold_machine::rows::{HEADER_BYTES, NEWEST, Put, Space};
use leasehold_proto::{SLOTS, Slots};
use leasehold_store::{DataFolder, Options};
use rand::prelude::*;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::task::Poll;
use std::time::{Duration, Instant};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

#[derive(Parser)]
struct Args {
    /// Its own folder is made in this one
    #[arg(long)]
    dir: PathBuf,
    /// Written in random order, a fifth of them with a tag
    #[arg(long, default_value_t = 4_000_000)]
    rows: u64,
    #[arg(long, default_value_t = 500)]
    value_bytes: usize,
}

fn key(row: u64) -> String {
    if row.is_multiple_of(5) { format!("seat/{{{}}}/{row:08x}", row / 50_000) } else { format!("order/{row:08x}") }
}

fn time_until(mut is_done: impl FnMut() -> bool) -> Duration {
    let start = Instant::now();
    while !is_done() {
        std::thread::sleep(Duration::from_micros(200));
    }
    start.elapsed()
}

fn checkpoint(store: &mut dyn Store, index: u64) -> Duration {
    store.checkpoint(index, [].into());
    time_until(|| store.checkpointed().unwrap() == index)
}

/// Their lengths by inode, with a name of each.
fn files(folder: &Path) -> BTreeMap<u64, (u64, PathBuf)> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let found = entries.filter_map(|entry| Some((entry.metadata().ok()?, entry.path())));
    found
        .flat_map(|(it, path)| if it.is_dir() { files(&path) } else { [(it.ino(), (it.len(), path))].into() })
        .collect()
}

fn scrub(store: &mut dyn Store) -> Duration {
    store.scrub_now();
    time_until(|| !store.scrub().is_hurried)
}

/// Returns how many bytes were fetched.
fn mend(store: &mut dyn Store, peer: &mut dyn Store) -> usize {
    let mut bytes = 0;
    for hole in store.holes() {
        let (mut mend, mut batches) =
            (store.begin_mend(hole.clone()), peer.read_out(Some([hole].into_iter().collect()), 256 << 10));
        time_until(|| {
            while let Poll::Ready(batch) = batches.next_batch() {
                let Some(batch) = batch.unwrap() else { return true };
                bytes += batch.puts.iter().map(|put| put.key.len() + put.value.len()).sum::<usize>();
                mend.add(batch);
                time_until(|| store.backlog() < 32 << 20);
            }
            false
        });
        mend.commit();
        time_until(|| mend.poll().map(Result::unwrap).is_ready());
    }
    assert!(store.holes().is_empty());
    bytes
}

fn main() {
    let args = Args::parse();
    let root = tempfile::tempdir_in(&args.dir).unwrap();
    let options = Options { markers: root.path().into(), ..Options::default() };
    let mut disk = DataFolder::open(&root.path().join("data"), options, drop).unwrap();
    let stores = root.path().join("data/stores");
    let megabytes = || files(&stores).values().map(|(bytes, _)| bytes).sum::<u64>() / 1_000_000;
    let mut store = disk.open(StoreId { group: 0, generation: 1 }).unwrap().store;
    let (mut rng, mut order) = (SmallRng::seed_from_u64(1), Vec::from_iter(0..args.rows));
    order.shuffle(&mut rng);
    for row in order {
        let value = [&[0; HEADER_BYTES][..], &row.to_le_bytes(), &vec![0; args.value_bytes]].concat();
        store.write(1, vec![Put { space: Space::Rows, key: key(row).into(), value: value.into() }]);
        if store.backlog() > 0 {
            time_until(|| store.backlog() == 0);
        }
    }
    let mut read = |store: &dyn Store| {
        let (row, start) = (rng.random_range(0..args.rows), Instant::now());
        let value = store.get(Space::Rows, key(row).as_bytes(), NEWEST).unwrap().unwrap();
        assert_eq!(value[HEADER_BYTES..][..8], row.to_le_bytes());
        start.elapsed()
    };

    read(&*store);
    let start = Instant::now();
    let mut fork = store.fork(StoreId { group: 1, generation: 1 }).unwrap();
    let (forked, first_read, durable) = (start.elapsed(), read(&*fork), checkpoint(&mut *fork, 1));
    println!("{} MB in {} files", megabytes(), files(&stores).len());
    println!("fork: {forked:.1?}, first read {first_read:.1?}, durable after {durable:.1?}");
    let slowest = (0..1_000).map(|_| read(&*fork)).max().unwrap();
    println!("slowest of the next 1,000 reads: {slowest:.1?}");

    let took = scrub(&mut *fork);
    println!("scrub: {took:.1?}, {:.0} MB/s", fork.scrub().total_bytes as f64 / 1e6 / took.as_secs_f64());

    let fork_folder = stores.join("1-1");
    for (kind, is_lost) in [("table", false), ("values", false), ("table", true)] {
        let of_kind = files(&fork_folder).into_values().filter(|(_, path)| path.extension() == Some(kind.as_ref()));
        let (bytes, path) = of_kind.max().unwrap();
        // A copy, since the parent has the same file. The store is closed, so that no descriptor has the sound one.
        drop(fork);
        let contents = fs::read(&path).unwrap();
        fs::remove_file(&path).unwrap();
        if !is_lost {
            fs::write(&path, contents).unwrap();
            File::options().write(true).open(&path).unwrap().write_all_at(b"harm", bytes / 2).unwrap();
        }
        fork = disk.open(StoreId { group: 1, generation: 1 }).unwrap().store;
        let (scrubbed, start) = (scrub(&mut *fork), Instant::now());
        let (holes, fetched) = (fork.holes().len(), mend(&mut *fork, &mut *store));
        let harm = if is_lost { "missing" } else { "damaged" };
        println!(
            "{harm} {kind} file: scrub {scrubbed:.1?}, {holes} holes, {fetched} bytes mended in {:.1?}",
            start.elapsed()
        );
    }

    let (before, mut most) = (megabytes(), 0);
    for (half, store) in [&mut store, &mut fork].into_iter().enumerate() {
        store.set_slots(&Slots::from_iter((0..SLOTS).filter(|slot| slot % 2 == half)));
    }
    let took = time_until(|| {
        std::thread::sleep(Duration::from_millis(100));
        most = most.max(megabytes());
        let shared = files(&stores).into_values().filter(|(_, path)| path.metadata().is_ok_and(|it| it.nlink() > 1));
        shared.count() == 0 && megabytes() <= before + before / 10
    });
    println!("dropping foreign rows: {took:.1?}, from {before} MB through {most} to {}", megabytes());
}
