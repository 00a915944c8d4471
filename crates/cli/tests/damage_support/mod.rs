//! One shard of orders whose places in the nodes' files are known.

use crate::cli_support::{BINARY, Site, eventually};
use leasehold::Client;
use leasehold_local::{Cluster, NodeEntry, Options};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Duration;

/// Rows of different bands share no block of a table, until they are mended together.
const BAND: usize = 100;
const BANDS: usize = 12;
pub const ROWS: usize = BAND * BANDS;
/// A row whose value is in a value file.
pub const LARGE: usize = 50;
/// A row whose value is beside its key, in a table.
pub const SMALL: usize = 651;

pub fn key(row: usize) -> String {
    // The first half lies in the part for rows without a tag.
    if row < ROWS / 2 { format!("order/{row:04}") } else { format!("seat/{{show}}/{row:04}") }
}

pub fn value(row: usize) -> String {
    format!("[{row:04}]{}", format!("<{row:04}>").repeat(if row.is_multiple_of(10) { 500 } else { 20 }))
}

/// What `scan` prints of these rows.
pub fn listing(rows: impl Iterator<Item = usize>) -> String {
    rows.map(|row| format!("{}\t{}\n", key(row), value(row))).collect()
}

/// For each of three nodes, some rows. Every row is left sound on one of them.
pub fn scattered(seed: u64) -> [Vec<usize>; 3] {
    let (mut rng, mut rows) = (SmallRng::seed_from_u64(seed), [const { Vec::new() }; 3]);
    for band in 0..BANDS {
        let (mut nodes, row) = ([0, 1, 2], band * BAND + 50 + rng.random_range(0..2));
        nodes.shuffle(&mut rng);
        nodes[..rng.random_range(1..=2)].iter().for_each(|&node| rows[node].push(row));
    }
    assert!(rows.iter().all(|rows| !rows.is_empty()), "this seed spares a node");
    rows
}

/// A row that a node has `mended` shares a block with those that it has mended next to it. It is left alone if that block has
/// the last sound copy of one of them.
pub fn sparing_last_copies(rows: &[Vec<usize>; 3], mended: &[BTreeSet<usize>; 3]) -> [Vec<usize>; 3] {
    let is_in_table = |row: usize| !row.is_multiple_of(10);
    std::array::from_fn(|node| {
        let is_last_copy = |row: &usize| (0..3).all(|other| (other == node) != rows[other].contains(row));
        // The hole of a row in a table fills a block, so none beyond it is that near.
        let is_next = |row: &&usize| is_last_copy(row) || is_in_table(**row);
        let is_fatal = |row: usize| {
            let near = [mended[node].range(..row).rfind(is_next), mended[node].range(row + 1..).find(is_next)];
            is_in_table(row) && mended[node].contains(&row) && near.into_iter().flatten().any(is_last_copy)
        };
        rows[node].iter().copied().filter(|&row| !is_fatal(row)).collect()
    })
}

impl Site {
    /// Three nodes that have all the orders in their files.
    pub fn with_orders() -> Site {
        let site = Site::without_orders();
        site.write((0..ROWS).map(|row| (key(row), value(row))));
        site.flush();
        site
    }

    pub fn without_orders() -> Site {
        let folder = tempfile::tempdir().unwrap();
        let (binary, node_args) = (Some(BINARY.into()), vec!["--checkpoint-kib=64".into()]);
        let options = Options { binary, node_args, shards: 1, ..Options::new(folder.path().join("cluster")) };
        Site { cluster: Cluster::start(options).unwrap(), folder }
    }

    pub fn write(&self, rows: impl Iterator<Item = (String, String)>) {
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let db =
                Client::builder().timeout(Duration::from_secs(60)).connect(self.cluster.endpoints()).await.unwrap();
            for some in Vec::from_iter(rows).chunks(BAND) {
                let mut txn = db.begin().await.unwrap();
                some.iter().for_each(|(key, value)| txn.put(key.clone(), value.clone()));
                txn.commit().await.unwrap();
            }
            db.close().await;
        });
    }

    /// The last mark is flushed only after a checkpoint that has the orders, so no replay writes those again.
    pub fn flush(&self) {
        self.flush_by(|key, value| self.write([(key.into(), value)].into_iter()));
    }

    pub fn flush_by(&self, write: impl Fn(&str, String)) {
        for mark in ["<one>", "<two>", "<three>"] {
            write("z", mark.repeat(1_000));
            let is_flushed = || {
                write("z-padding", "-".repeat(30_000));
                (0..3).all(|node| !self.places(node, mark).is_empty())
            };
            eventually(is_flushed, |&all| all);
        }
    }

    /// Stops a node, and gives the command that starts it again.
    pub fn node_by_hand(&mut self, node: usize) -> Command {
        self.cluster.kill(node);
        let NodeEntry { argv, log, .. } = self.cluster.node(node);
        let mut command = Command::new(&argv[0]);
        command.args(&argv[1..]).stdout(Stdio::null()).stderr(fs::File::options().append(true).open(log).unwrap());
        command
    }

    /// A node's tables and value files.
    pub fn files(&self, node: usize) -> Vec<PathBuf> {
        let list = |folder: PathBuf| fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
        let mut files = Vec::from_iter(list(self.cluster.node(node).dir.join("stores")).flat_map(list));
        files.retain(|file| file.extension().is_some_and(|it| it == "table" || it == "values"));
        files.sort();
        files
    }

    /// A compaction may have made a copy.
    pub fn places(&self, node: usize, text: &str) -> Vec<(PathBuf, u64)> {
        let find = |file: PathBuf| {
            let at = fs::read(&file).ok()?.windows(text.len()).position(|bytes| bytes == text.as_bytes())?;
            Some((file, at as u64))
        };
        self.files(node).into_iter().filter_map(find).collect()
    }

    /// A byte in each copy of each row's value.
    #[track_caller]
    pub fn places_of(&self, node: usize, rows: &[usize]) -> Vec<(PathBuf, u64)> {
        let places = rows.iter().map(|row| self.places(node, &format!("[{row:04}]")));
        places.inspect(|places| assert!(!places.is_empty(), "node {node} lacks one of {rows:?}")).flatten().collect()
    }

    /// Stops all nodes, flips a bit in these rows of each, and starts them again.
    pub fn damage(&mut self, rows: &[Vec<usize>; 3]) {
        (0..3).for_each(|node| self.cluster.kill(node));
        for (file, at) in (0..3).flat_map(|node| self.places_of(node, &rows[node])) {
            fs::File::options().write(true).open(file).unwrap().write_all_at(b"Z", at).unwrap();
        }
        (0..3).for_each(|node| self.cluster.restart(node).unwrap());
    }

    #[track_caller]
    pub fn assert_has_all_orders(&self) {
        let found = self.ok(&["scan", "a", "z"]);
        let wrong = Vec::from_iter((0..ROWS).filter(|&row| !found.contains(&listing(row..row + 1))).map(key));
        assert!(found == listing(0..ROWS), "of {} rows, these are missing or wrong: {wrong:?}", found.lines().count());
    }

    /// How many ranges the nodes have mended since they started. A compaction can meet damage before any `scrub` does.
    pub fn mended(&self) -> u64 {
        let open = |address: &String| leasehold_net::Session::open(address, None, Duration::from_secs(30)).unwrap();
        let nodes = self.cluster.endpoints();
        nodes.iter().flat_map(|node| open(node).status().unwrap().replicas).map(|it| it.integrity.mended).sum()
    }

    /// Runs a `scrub` that must succeed, and says how many ranges it has mended.
    #[track_caller]
    pub fn scrub(&self) -> u64 {
        let report = self.report(&["scrub", "--wait", "60s"]);
        let last_words = |node| {
            let log = fs::read_to_string(&self.cluster.node(node).log).unwrap();
            Vec::from_iter(log.lines().rev().take(5).map(str::to_owned))
        };
        assert_eq!(
            report["ok"],
            true,
            "{report} {:#?}",
            Vec::from_iter((0..self.cluster.node_count()).map(last_words))
        );
        report["mended"].as_u64().unwrap()
    }
}
