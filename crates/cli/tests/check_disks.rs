//! Whatever happens to one disk, or to every process, no acknowledged commit is lost and no answer is wrong.

use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use leasehold::{Client, Error, Range};
use leasehold_check::chaos::disks;
use leasehold_check::chaos::machines::{Machine, asks_for_an_operator, take_markers};
use leasehold_check::chaos::operator::Operator;
use leasehold_local::{Cluster, Flow, Options, Process};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tempfile::TempDir;
use tokio::runtime::Runtime;

const LEASEHOLD: &str = env!("CARGO_BIN_EXE_leasehold");
const PATIENCE: Duration = Duration::from_secs(60);
const A: usize = 0;
const B: usize = 1;
const C: usize = 2;

/// Three nodes, and the orders `0..orders` that they have acknowledged.
struct Shop {
    cluster: Cluster,
    operator: Operator,
    runtime: Runtime,
    orders: usize,
    dir: TempDir,
}

fn order(number: usize) -> (String, Vec<u8>) {
    let mut value = vec![0; 2_000];
    rand::RngCore::fill_bytes(&mut SmallRng::seed_from_u64(number as u64), &mut value);
    (format!("order/{number:06}"), value)
}

impl Shop {
    /// With enough orders that both the log and the state stores hold some.
    fn open() -> Self {
        Self::with_nodes(3)
    }

    fn with_nodes(nodes: usize) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let cluster = Cluster::start(Options {
            binary: Some(LEASEHOLD.into()),
            nodes,
            shards: 2,
            proxied: true,
            node_args: vec!["--checkpoint-kib=128".into()],
            ..Options::new(dir.path().join("cluster"))
        })
        .unwrap();
        let operator = Operator { binary: LEASEHOLD.into(), endpoints: cluster.endpoints() };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let mut shop = Self { cluster, operator, runtime, orders: 0, dir };
        shop.sell(30);
        shop
    }

    async fn connect(&self, timeout: Duration) -> leasehold::Result<Client> {
        let status = self.operator.status().unwrap();
        let name = status["cluster"].as_str();
        name.into_iter()
            .fold(Client::builder(), |it, name| it.cluster(name))
            .timeout(timeout)
            .connect(self.cluster.endpoints())
            .await
    }

    /// Commits ten orders at a time.
    fn sell(&mut self, commits: usize) {
        self.runtime.block_on(async {
            let db = self.connect(PATIENCE).await.unwrap();
            for first in (self.orders..).step_by(10).take(commits) {
                let mut txn = db.begin().await.unwrap();
                (first..first + 10).map(order).for_each(|(key, value)| txn.put(key, value));
                txn.commit().await.unwrap();
            }
            db.close().await;
        });
        self.orders += commits * 10;
    }

    /// Returns whether the store answered. Any answer must have every order.
    fn audit(&self, timeout: Duration) -> bool {
        let scan =
            async { self.connect(timeout).await?.snapshot().await?.scan(Range::prefix("order/"), 100_000).await };
        let Ok(rows) = self.runtime.block_on(scan).inspect_err(|error| eprintln!("the audit failed: {error}")) else {
            return false;
        };
        assert_eq!(rows.len(), self.orders, "orders are missing");
        for ((key, value), wanted) in rows.iter().zip((0..).map(order)) {
            assert!(*key == wanted.0 && *value == wanted.1, "{} is wrong", wanted.0);
        }
        true
    }

    #[track_caller]
    fn assert_serves(&mut self) {
        // An unsafe recovery names the cluster only as it ends.
        assert_eq!(self.operator.wait_until(PATIENCE, |status| status["serving"] == true).unwrap(), None);
        assert!(self.audit(PATIENCE), "no answer: {}", self.operator.status().unwrap()["problems"]);
        self.sell(1);
    }

    #[track_caller]
    fn assert_heals(&self) {
        assert_eq!(self.operator.wait_until_healthy(PATIENCE).unwrap(), None);
    }

    /// The shards serve with B and either other node, so B's replicas count again.
    #[track_caller]
    fn assert_b_is_rebuilt(&mut self) {
        self.assert_serves();
        for other in [A, C] {
            self.assert_heals();
            self.cluster.kill(other);
            self.assert_serves();
            self.cluster.restart(other).unwrap();
        }
        self.assert_heals();
        assert_eq!(self.cluster.reap(B), None);
    }

    fn folder(&self, node: usize) -> PathBuf {
        self.cluster.node(node).dir.clone()
    }
}

/// A and B commit while C is cut off, A dies, and B comes back without those commits.
fn b_and_c_wait_for_a(with_old_copy: bool) {
    let mut shop = Shop::open();
    let copy = shop.dir.path().join("copy");
    disks::empty(&copy).unwrap();
    if with_old_copy {
        shop.cluster.kill(B);
        disks::copy(&shop.folder(B), &copy).unwrap();
        shop.cluster.restart(B).unwrap();
    }
    shop.assert_heals();
    shop.cluster.isolate(C, Flow::Drop, Flow::Drop);
    shop.sell(3);
    shop.cluster.kill(A);
    shop.cluster.kill(B);
    disks::copy(&copy, &shop.folder(B)).unwrap();
    shop.cluster.heal();
    // A second start must not make the disk look current.
    for _ in 0..2 {
        shop.cluster.restart(B).unwrap();
        assert!(!shop.audit(Duration::from_secs(2)), "B and C answered without A");
    }
    let status = shop.operator.status().unwrap();
    assert!(status["serving"] == false && !status["problems"][0].is_null(), "{status}");
    shop.cluster.restart(A).unwrap();
    shop.assert_b_is_rebuilt();
}

#[test]
fn an_old_disk_waits_rather_than_lose_a_commit() {
    b_and_c_wait_for_a(true);
}

#[test]
fn an_empty_disk_waits_rather_than_lose_a_commit() {
    b_and_c_wait_for_a(false);
}

#[test]
fn a_folder_that_was_left_on_another_machine_waits_rather_than_lose_a_commit() {
    let mut shop = Shop::open();
    shop.cluster.kill(B);
    let first = Machine::leave(&shop.folder(B), &shop.dir.path().join("first")).unwrap();
    shop.cluster.restart(B).unwrap();
    shop.assert_heals();
    shop.cluster.kill(C);
    shop.sell(3);
    [A, B].into_iter().for_each(|node| shop.cluster.kill(node));
    first.come_back().unwrap();
    [B, C].into_iter().for_each(|node| shop.cluster.restart(node).unwrap());
    assert!(!shop.audit(Duration::from_secs(2)), "B and C answered without A");
    shop.cluster.restart(A).unwrap();
    shop.assert_b_is_rebuilt();
}

#[test]
fn an_empty_disk_and_an_unproven_one_wait_for_an_operator() {
    let mut shop = Shop::open();
    shop.assert_heals();
    [A, B].into_iter().for_each(|node| shop.cluster.kill(node));
    take_markers(&shop.folder(A)).unwrap();
    disks::empty(&shop.folder(B)).unwrap();
    [A, B].into_iter().for_each(|node| shop.cluster.restart(node).unwrap());
    assert!(!shop.audit(Duration::from_secs(2)), "it answered with two disks in doubt");
    let status = shop.operator.status().unwrap();
    assert!(status["healthy"] == false && status["problems"].to_string().contains("waits for an operator"), "{status}");
    assert!(shop.operator.run(&["accept-risk", &shop.cluster.node(A).address, "--yes"]).unwrap());
    shop.assert_b_is_rebuilt();
}

#[test]
fn no_unsafe_recovery_gives_up_a_node_that_is_running_but_cut_off() {
    let mut shop = Shop::open();
    let copy = shop.dir.path().join("copy");
    shop.cluster.kill(B);
    disks::copy(&shop.folder(B), &copy).unwrap();
    shop.cluster.restart(B).unwrap();
    shop.assert_heals();
    shop.cluster.kill(A);
    shop.sell(3);
    shop.cluster.kill(B);
    disks::empty(&shop.folder(A)).unwrap();
    disks::copy(&copy, &shop.folder(B)).unwrap();
    shop.cluster.isolate(C, Flow::Drop, Flow::Drop);
    [A, B].into_iter().for_each(|node| shop.cluster.restart(node).unwrap());
    let asks = |status: &serde_json::Value| status["problems"].to_string().contains("waits for an operator");
    assert_eq!(shop.operator.wait_until(PATIENCE, asks).unwrap(), None);

    let address = shop.cluster.node(B).address.clone();
    let refusal = shop.operator.refusal(&["accept-risk", &address, "--yes"]).unwrap().expect("C is given up");
    assert!(refusal.contains(&format!("{} is running", shop.cluster.node(C).address)), "{refusal}");
    shop.cluster.heal();
    assert!(shop.operator.run(&["accept-risk", &address, "--yes"]).unwrap());
    shop.assert_serves();
}

/// The copy's map has the node that C replaced.
#[test]
fn nor_one_that_was_added_after_the_old_copy() {
    let mut shop = Shop::with_nodes(4);
    let [b, c, retired] = [B, C, 3].map(|node| shop.cluster.node(node).address.clone());
    let move_off = |shop: &Shop, address: &str| {
        assert!(shop.operator.run(&["drain-node", address]).unwrap());
        assert!(shop.operator.run(&["remove-node", address]).unwrap());
        shop.assert_heals();
    };
    move_off(&shop, &c);
    let copy = shop.dir.path().join("copy");
    shop.cluster.kill(B);
    disks::copy(&shop.folder(B), &copy).unwrap();
    shop.cluster.restart(B).unwrap();
    assert!(shop.operator.run(&["add-node", &c]).unwrap());
    move_off(&shop, &retired);
    shop.sell(1);
    [A, B, 3].into_iter().for_each(|node| shop.cluster.kill(node));
    disks::empty(&shop.folder(A)).unwrap();
    disks::copy(&copy, &shop.folder(B)).unwrap();
    shop.cluster.isolate(C, Flow::Drop, Flow::Drop);
    [A, B].into_iter().for_each(|node| shop.cluster.restart(node).unwrap());
    let asks = |status: &serde_json::Value| status["problems"].to_string().contains("accept-risk");
    assert_eq!(shop.operator.wait_until(PATIENCE, asks).unwrap(), None);

    let refusal = shop.operator.refusal(&["accept-risk", &b, "--yes"]).unwrap().expect("C is given up");
    assert!(refusal.contains(&format!("{c} is running")), "{refusal}");
}

/// C has heard of the image's start, so it takes the true folder for old. The unsafe recovery loses no commit, and ends the holds.
#[test]
fn a_true_folder_that_is_put_back_after_an_old_image_has_every_commit() {
    let mut shop = Shop::open();
    let (image, folder) = (shop.dir.path().join("image"), shop.folder(B));
    shop.cluster.kill(B);
    disks::copy(&folder, &image).unwrap();
    shop.cluster.restart(B).unwrap();
    shop.assert_heals();
    shop.cluster.kill(C);
    shop.sell(3);
    let handle = shop.runtime.block_on(async {
        let mut txn = shop.connect(PATIENCE).await.unwrap().begin().await.unwrap();
        txn.lock(["seat"]).await.unwrap();
        txn.detach(10 * PATIENCE).await.unwrap()
    });
    [A, B].into_iter().for_each(|node| shop.cluster.kill(node));
    disks::empty(&shop.folder(A)).unwrap();
    let current = Machine::leave(&folder, &shop.dir.path().join("found")).unwrap();
    disks::copy(&image, &folder).unwrap();
    [A, B, C].into_iter().for_each(|node| shop.cluster.restart(node).unwrap());
    let address = shop.cluster.node(B).address.clone();
    let await_asking = |shop: &Shop| {
        assert_eq!(shop.operator.wait_until(PATIENCE, |status| asks_for_an_operator(status, &address)).unwrap(), None);
    };
    await_asking(&shop);
    assert!(!shop.audit(Duration::from_secs(2)), "it answered with two bad disks");

    shop.cluster.kill(B);
    current.come_back().unwrap();
    shop.cluster.restart(B).unwrap();
    await_asking(&shop);
    assert!(!shop.operator.run(&["accept-risk", &address, "--intact", "--yes"]).unwrap(), "a repair has begun");
    assert!(shop.operator.run(&["accept-risk", &address, "--yes"]).unwrap());
    shop.assert_b_is_rebuilt();
    let resumed = shop.runtime.block_on(async { shop.connect(PATIENCE).await.unwrap().resume(handle).await.map(drop) });
    assert!(matches!(resumed, Err(Error::RolledBack(_))), "{resumed:?}");
}

#[test]
fn a_lease_outlives_the_death_of_all_nodes() {
    let mut shop = Shop::open();
    let Shop { cluster, runtime, .. } = &mut shop;
    runtime.block_on(async {
        let db = Client::builder().lease(PATIENCE).timeout(PATIENCE).connect(cluster.endpoints()).await.unwrap();
        let mut txn = db.begin().await.unwrap();
        txn.lock(["seat"]).await.unwrap();
        (A..=C).for_each(|node| cluster.kill(node));
        (A..=C).for_each(|node| cluster.restart(node).unwrap());
        txn.put("seat", "sold");
        txn.commit().await.unwrap();
    });
}

#[test]
fn two_are_killed_and_one_is_enough_to_come_back() {
    let mut shop = Shop::open();
    shop.cluster.kill(A);
    shop.cluster.kill(B);
    shop.cluster.restart(B).unwrap();
    shop.assert_serves();
}

#[test]
fn every_commit_outlives_the_death_of_all_nodes() {
    let mut shop = Shop::open();
    for _ in 0..3 {
        (A..=C).for_each(|node| shop.cluster.kill(node));
        (A..=C).for_each(|node| shop.cluster.restart(node).unwrap());
        shop.assert_serves();
    }
}

/// Damages every file of B whose path has this part.
fn b_is_damaged(part: &str, damage: fn(&std::path::Path, &mut SmallRng) -> std::io::Result<u64>) {
    let mut shop = Shop::open();
    let is_meant = |file: &PathBuf| file.to_string_lossy().contains(part);
    // Tables are written in the background.
    let start = Instant::now();
    while start.elapsed() < PATIENCE && !disks::files_in_use(&shop.folder(B)).is_ok_and(|it| it.iter().any(is_meant)) {
        std::thread::sleep(Duration::from_millis(50));
    }
    shop.assert_heals();
    shop.cluster.kill(B);
    let mut files = disks::files_in_use(&shop.folder(B)).unwrap();
    files.retain(is_meant);
    assert!(!files.is_empty(), "B has no file with {part} in its path");
    let mut rng = SmallRng::seed_from_u64(19);
    for file in files {
        damage(&file, &mut rng).unwrap();
    }
    shop.cluster.restart(B).unwrap();
    shop.assert_b_is_rebuilt();
}

#[test]
fn a_flipped_byte_in_the_log() {
    b_is_damaged("/log/", disks::flip);
}

#[test]
fn a_truncated_log() {
    b_is_damaged("/log/", disks::truncate);
}

#[test]
fn a_flipped_byte_in_the_state_store() {
    b_is_damaged(".table", disks::flip);
}

#[test]
fn a_truncated_state_store() {
    b_is_damaged(".table", disks::truncate);
}

/// A limit on the size of B's files makes its writes fail as a full disk would, and needs no privileges.
#[test]
fn a_node_whose_disk_is_full_stops_and_loses_nothing() {
    let mut shop = Shop::open();
    shop.cluster.kill(B);
    let mut command = Command::new("bash");
    command.args(["-c", "trap '' XFSZ; ulimit -f 2048; exec \"$@\"", "bash"]).args(&shop.cluster.node(B).argv);
    command.stdout(Stdio::null()).stderr(Stdio::null());
    let (mut limited, start) = (Process::spawn(command).unwrap(), Instant::now());
    let status = loop {
        shop.sell(10);
        if let Some(status) = limited.exit_status() {
            break status;
        }
        assert!(start.elapsed() < PATIENCE, "B goes on although it cannot write");
    };
    assert!(status.code().is_some_and(|code| code != 0), "{status}");
    shop.cluster.restart(B).unwrap();
    shop.assert_b_is_rebuilt();
}
