//! Shows what value files cost and save, on Linux. It stores the same rows with a `{tag}`, which keeps their values in the
//! tables, and without. It does so for rows that were written in key order, as past orders are, and at random, as accounts are.

use clap::Parser;
use leasehold_machine::disk::{Disk, Store, StoreId};
use leasehold_machine::holes::Batch;
use leasehold_machine::rows::{HEADER_BYTES, NEWEST, Put, ROWS_PER_STEP, Space};
use leasehold_store::{DataFolder, Options};
use rand::prelude::*;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::task::Poll;
use std::time::{Duration, Instant};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const STORE: StoreId = StoreId { group: 0, generation: 1 };
const GETS: u64 = 5_000;
const PAUSE: Duration = Duration::from_micros(200);

#[derive(Parser)]
struct Args {
    /// Its own folder is made in this one
    #[arg(long)]
    dir: PathBuf,
    #[arg(long, default_value_t = 2_000_000)]
    rows: u64,
    #[arg(long, default_value_t = 500)]
    value_bytes: usize,
}

struct Rows<'a> {
    args: &'a Args,
    prefix: &'static str,
    root: tempfile::TempDir,
}

impl Rows<'_> {
    fn key(&self, row: u64) -> String {
        format!("{}/{row:08x}", self.prefix)
    }

    fn open(&self) -> (Box<dyn Store>, DataFolder) {
        let options = Options { markers: self.root.path().into(), ..Options::default() };
        let mut disk = DataFolder::open(&self.root.path().join("data"), options, drop).unwrap();
        (disk.open(STORE).unwrap().store, disk)
    }

    fn load(&self, order: &[u64]) {
        let (mut store, _disk) = self.open();
        for &row in order {
            let mut value = vec![0; HEADER_BYTES + self.args.value_bytes];
            value[HEADER_BYTES..][..8].copy_from_slice(&row.to_le_bytes());
            store.write(1, vec![Put { space: Space::Rows, key: self.key(row).into(), value: value.into() }]);
            while store.backlog() > 0 {
                std::thread::sleep(PAUSE);
            }
        }
        store.checkpoint(1, [].into());
        while store.checkpointed().unwrap() == 0 {
            std::thread::sleep(PAUSE);
        }
    }

    fn get(&self, store: &mut dyn Store) -> u64 {
        for row in (0..GETS).map(|_| rand::random_range(0..self.args.rows)) {
            assert!(is_of(row, &store.get(Space::Rows, self.key(row).as_bytes(), NEWEST).unwrap().unwrap()));
        }
        GETS
    }

    /// In pages, as for a backup.
    fn scan(&self, store: &mut dyn Store) -> u64 {
        let mut row = 0;
        while row < self.args.rows {
            let start = self.key(row);
            let mut visit = |_: &[u8], value: &[u8]| {
                assert!(is_of(row, value));
                row += 1;
                !row.is_multiple_of(ROWS_PER_STEP as u64)
            };
            store.scan(Space::Rows, start.as_bytes(), None, &mut visit).unwrap();
        }
        row
    }

    /// As for a replica that is rebuilt.
    fn export(&self, store: &mut dyn Store) -> u64 {
        let (mut export, mut row) = (store.read_out(None, 256 << 10), 0);
        loop {
            match export.next_batch().map(Result::unwrap) {
                Poll::Pending => std::thread::sleep(PAUSE),
                Poll::Ready(None) => return row,
                Poll::Ready(Some(Batch { puts, .. })) => {
                    assert!(puts.iter().zip(row..).all(|(put, row)| is_of(row, &put.value)));
                    row += puts.len() as u64;
                }
            }
        }
    }

    /// Microseconds for each row: with no file in the system's cache, and then once a scan has read them all.
    fn time(&self, read: fn(&Self, &mut dyn Store) -> u64) -> String {
        for path in files(self.root.path()) {
            rustix::fs::fadvise(File::open(path).unwrap(), 0, None, rustix::fs::Advice::DontNeed).unwrap();
        }
        let (mut store, _disk) = self.open();
        let time = |store: &mut dyn Store| {
            let (began, rows) = (Instant::now(), read(self, store));
            began.elapsed().as_secs_f64() * 1e6 / rows as f64
        };
        let cold = time(&mut *store);
        self.scan(&mut *store);
        format!("{cold:.2}/{:.2}", time(&mut *store))
    }
}

fn is_of(row: u64, value: &[u8]) -> bool {
    value[HEADER_BYTES..].starts_with(&row.to_le_bytes())
}

fn files(path: &Path) -> Vec<PathBuf> {
    fs::read_dir(path).map_or(vec![path.into()], |found| found.flat_map(|it| files(&it.unwrap().path())).collect())
}

fn main() {
    let args = Args::parse();
    let mut order: Vec<u64> = (0..args.rows).collect();
    println!("microseconds for each row, cold/warm");
    for written in ["in order", "at random"] {
        for (values, prefix) in [("in tables", "{account}"), ("apart", "(account)")] {
            let rows = Rows { args: &args, prefix, root: tempfile::tempdir_in(&args.dir).unwrap() };
            let began = Instant::now();
            rows.load(&order);
            let load = began.elapsed().as_secs_f64() * 1e6 / args.rows as f64;
            let [get, scan, export] = [Rows::get, Rows::scan, Rows::export].map(|read| rows.time(read));
            let stored = files(&rows.root.path().join("data/stores"));
            let bytes = stored.iter().map(|path| path.metadata().unwrap().len()).sum::<u64>() / args.rows;
            println!("{written}, {values}: load {load:.2}, get {get}, scan {scan}, export {export}, {bytes} bytes");
        }
        order.shuffle(&mut rand::rng());
    }
}
