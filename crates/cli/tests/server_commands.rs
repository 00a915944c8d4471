//! Starting and stopping nodes, as an operator does.

mod server_support;

use leasehold::Client;
use leasehold_local::{Cluster, NodeEntry, Options, Process};
use server_support::*;
use std::net::TcpListener;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

#[test]
fn a_node_says_why_it_cannot_start() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = Cluster::start(options(dir.path(), 1)).unwrap();
    write_and_read(&cluster, "seat", b"ann");
    let NodeEntry { address, dir: folder, .. } = cluster.node(0).clone();
    let (folder, spare) = (folder.to_str().unwrap(), dir.path().join("spare"));
    let node = |folder: &str, address: &str| refusal(&["node", "--dir", folder, "--listen", address]);

    assert!(node(spare.to_str().unwrap(), &address).contains(&format!("cannot listen on {address}")));
    assert!(node(folder, &free_address()).contains("in use by another process"));
    assert!(refusal(&["init", "--nodes", &address, "--replicas", "1"]).contains("already belongs to cluster"));
    let typed = format!(" {address}, ");
    assert!(refusal(&["init", "--nodes", &typed, "--replicas", "1"]).contains("already belongs to cluster"));
    assert!(refusal(&["init", "--nodes", &address]).contains("need at least as many nodes"));
    cluster.kill(0);
    assert!(node(folder, &free_address()).contains("belongs to node 1 of cluster"));

    cluster.restart(0).unwrap();
    assert_eq!(run(&["get", "seat", "--endpoints", &address]).stdout, b"ann\n");
}

fn up(dir: &Path) -> (Process, Vec<NodeEntry>) {
    let mut command = Command::new(BINARY);
    command.args(["up", "--port", "0", "--shards", "2", "--dir"]).arg(dir).stdout(Stdio::null());
    let process = Process::spawn(command).unwrap();
    eventually("the cluster serves", || dir.join("cluster.json").exists());
    let manifest: serde_json::Value =
        serde_json::from_slice(&std::fs::read(dir.join("cluster.json")).unwrap()).unwrap();
    (process, serde_json::from_value(manifest["nodes"].clone()).unwrap())
}

#[test]
fn up_reopens_its_folder_and_leaves_no_node_behind() {
    let dir = tempfile::tempdir().unwrap();
    let gone = |nodes: &[NodeEntry]| nodes.iter().all(|node| TcpListener::bind(&node.address).is_ok());
    let (mut first, nodes) = up(dir.path());
    assert!(run(&["put", "seat", "ann", "--endpoints", &nodes[0].address]).status.success());
    assert!(refusal(&["up", "--dir", dir.path().to_str().unwrap()]).contains("is in use"));
    first.terminate();
    assert!(first.wait(PATIENCE).unwrap().success());
    assert!(gone(&nodes));

    let (mut second, nodes) = up(dir.path());
    assert_eq!(run(&["get", "seat", "--endpoints", &nodes[1].address]).stdout, b"ann\n");
    second.kill();
    if cfg!(target_os = "linux") {
        eventually("the nodes have died with their parent", || gone(&nodes));
    }
}

#[test]
fn a_rolling_restart_fails_no_transaction() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = Cluster::start(options(dir.path(), 3)).unwrap();
    let (endpoints, done) = (cluster.endpoints(), AtomicBool::new(false));
    let count = async || {
        let db = Client::connect(endpoints).await.unwrap();
        let mut commits = 0u64;
        while !done.load(SeqCst) {
            let mut txn = db.begin().await.unwrap();
            for value in txn.lock(["a", "b", "c"]).await.unwrap() {
                assert_eq!(value.as_deref().unwrap_or(b"0"), commits.to_string().as_bytes());
            }
            commits += 1;
            ["a", "b", "c"].into_iter().for_each(|key| txn.put(key, commits.to_string()));
            txn.commit().await.unwrap();
        }
        commits
    };
    std::thread::scope(|scope| {
        let counter = scope.spawn(|| tokio::runtime::Runtime::new().unwrap().block_on(count()));
        let rolled = (0..3).try_for_each(|node| {
            std::thread::sleep(Duration::from_millis(300));
            cluster.terminate(node)?;
            cluster.restart(node)?;
            cluster.wait_until_serving(PATIENCE)
        });
        done.store(true, SeqCst);
        rolled.unwrap();
        assert!(counter.join().unwrap() > 0);
    });
}

#[test]
fn the_time_of_the_last_purge_advances() {
    let (dir, address) = (tempfile::tempdir().unwrap(), free_address());
    let node_args = Vec::from(["--metrics", &address, "--purge-within", "2s"].map(String::from));
    let _cluster = Cluster::start(Options { node_args, shards: 1, ..options(dir.path(), 1) }).unwrap();
    let purged_at = || {
        let metrics = http_get(&address, "/metrics");
        let value = metrics.lines().find_map(|line| line.strip_prefix("leasehold_purge_timestamp_seconds "));
        value.unwrap().parse::<f64>().unwrap()
    };
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
    eventually("a purge has begun and ended", || purged_at() > now);
}

#[test]
fn metrics_and_the_log_show_a_commit_and_an_expiry() {
    let (dir, address) = (tempfile::tempdir().unwrap(), free_address());
    let node_args = vec!["--metrics".to_owned(), address.clone()];
    let cluster = Cluster::start(Options { node_args, shards: 1, ..options(dir.path(), 1) }).unwrap();
    let get = |path| http_get(&address, path);
    write_and_read(&cluster, "card", b"a secret value");

    let (runtime, links) = (tokio::runtime::Runtime::new().unwrap(), cluster.links().unwrap());
    let _holder = runtime.block_on(async {
        let builder = Client::builder().name("shop\nforged line").lease(Duration::from_secs(2));
        let builder = builder.route(&cluster.node(0).address, links.to(0).address());
        let mut txn = builder.connect(cluster.endpoints()).await.unwrap().begin().await.unwrap();
        txn.lock(["card"]).await.unwrap();
        txn
    });
    links.set(leasehold_local::Flow::Drop, leasehold_local::Flow::Drop);
    let log = || std::fs::read_to_string(&cluster.node(0).log).unwrap();
    eventually("the expiry is logged", || log().contains("lease expired"));
    assert!(log().contains(r#"name="shop\nforged line" lease_ms=2000"#) && !log().contains("secret"));

    let metrics = get("/metrics");
    for line in ["commit_seconds_count 1", "commits_total{group=\"0\"} 1", "expiries_total{group=\"0\"} 1"] {
        assert!(metrics.contains(&format!("\nleasehold_{line}\n")), "no {line} in {metrics}");
    }
    let leasehold_proto::Build { version, format } = leasehold_proto::Build::own();
    for name in ["format", &format!("build_format{{version=\"{version}\"}}")] {
        assert!(metrics.contains(&format!("\nleasehold_{name} {format}\n")), "no {name} in {metrics}");
    }
    for name in ["log_sync_seconds_count", "resident_bytes", "lock_free_bytes", "purge_timestamp_seconds"] {
        let value = metrics.lines().find_map(|line| line.strip_prefix(&format!("leasehold_{name} ")));
        assert!(value.is_some_and(|it| it != "0") || !cfg!(target_os = "linux"), "no {name} in {metrics}");
    }
    assert!(get("/health").starts_with("HTTP/1.1 200") && get("/ready").starts_with("HTTP/1.1 200"));
    assert!(get("/other").starts_with("HTTP/1.1 404"));
}

#[tokio::test(flavor = "multi_thread")]
async fn metrics_show_a_holds_age_and_count_an_abandoned_one_as_no_expiry() {
    let (dir, address) = (tempfile::tempdir().unwrap(), free_address());
    let node_args = vec!["--metrics".to_owned(), address.clone()];
    let cluster = Cluster::start(Options { node_args, shards: 1, ..options(dir.path(), 1) }).unwrap();
    let metric = |name: &str| -> u64 {
        let (page, start) = (http_get(&address, "/metrics"), format!("leasehold_{name}{{group=\"0\"}} "));
        page.lines().find_map(|line| line.strip_prefix(&start)).unwrap().parse().unwrap()
    };
    let db = Client::connect(cluster.endpoints()).await.unwrap();
    let (mut forgotten, mut basket) = (db.begin().await.unwrap(), db.begin().await.unwrap());
    forgotten.lock(["seat/1"]).await.unwrap();
    basket.lock(["seat/2"]).await.unwrap();
    basket.detach(Duration::from_secs(2)).await.unwrap();
    eventually("both show", || metric("lapses_total") == 1 && metric("oldest_hold_age_seconds") >= 2);
    assert_eq!(metric("expiries_total"), 0);
    let log = || std::fs::read_to_string(&cluster.node(0).log).unwrap();
    eventually("its end is logged", || log().contains("hold lapsed"));
    assert!(!log().contains("lease expired"), "it uses up the lines for dead holders");
    forgotten.rollback().await.unwrap();
    eventually("no hold is left", || metric("oldest_hold_age_seconds") == 0);
}

#[test]
fn status_and_a_metric_name_the_oldest_snapshot() {
    let (dir, address) = (tempfile::tempdir().unwrap(), free_address());
    let (node_args, history) = (vec!["--metrics".to_owned(), address.clone()], Some(Duration::from_secs(1)));
    let cluster = Cluster::start(Options { node_args, history, shards: 1, ..options(dir.path(), 1) }).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _idle = runtime.block_on(async {
        let mut txn =
            Client::builder().name("report").connect(cluster.endpoints()).await.unwrap().begin().await.unwrap();
        txn.get("seat").await.unwrap();
        txn
    });
    let is_named =
        |line: &str| line.starts_with("leasehold_oldest_snapshot_age_seconds{") && line.contains("name=\"report\"");
    eventually("the metric names it", || http_get(&address, "/metrics").lines().any(is_named));
    let status = std::process::Command::new(BINARY).args(["status", "--endpoints", &cluster.endpoints()[0]]).output();
    let status = String::from_utf8(status.unwrap().stdout).unwrap();
    assert!(
        status.lines().any(|line| line.starts_with("The oldest snapshot") && line.contains("\"report\"")),
        "{status}"
    );
}

#[test]
fn the_first_up_leaves_a_usable_folder_when_it_is_interrupted() {
    let dir = tempfile::tempdir().unwrap();
    let mut command = Command::new(BINARY);
    command.args(["up", "--port", "0", "--shards", "2", "--dir"]).arg(dir.path()).stdout(Stdio::null());
    let mut first = Process::spawn(command).unwrap();
    eventually("it has begun", || dir.path().join("cluster.lock").exists());
    first.terminate();
    assert!(first.wait(PATIENCE).unwrap().success());
    let (_second, nodes) = up(dir.path());
    assert!(run(&["put", "seat", "ann", "--endpoints", &nodes[0].address]).status.success());
}

#[test]
fn up_knows_that_its_shards_have_split() {
    let dir = tempfile::tempdir().unwrap();
    let (mut first, nodes) = up(dir.path());
    assert!(run(&["split", "--to", "3", "--endpoints", &nodes[0].address]).status.success());
    first.terminate();
    assert!(first.wait(PATIENCE).unwrap().success());
    assert!(
        refusal(&["up", "--port", "0", "--shards", "4", "--dir", dir.path().to_str().unwrap()]).contains("of 3 shards")
    );

    let mut command = Command::new(BINARY);
    command.args(["up", "--port", "0", "--shards", "3", "--dir"]).arg(dir.path()).stdout(Stdio::piped());
    let mut second = Process::spawn(command).unwrap();
    let mut said = std::io::BufRead::lines(std::io::BufReader::new(second.child.stdout.take().unwrap()));
    assert!(said.next().unwrap().unwrap().starts_with("Serving 3 shards"));
}

/// The text is in keys, in a small value and in large ones.
async fn write_rows(db: &Client, text: &str, deletes: bool) {
    until(async || {
        let mut txn = db.begin().await.ok()?;
        for (key, copies) in [(format!("small/{text}"), 1), (format!("large/{text}"), 50), (format!("{{{text}}}"), 50)]
        {
            if deletes {
                txn.delete(key)
            } else {
                txn.put(key, text.repeat(copies))
            };
        }
        txn.commit().await.ok()
    })
    .await;
}

async fn a_deleted_row_leaves_every_file(live_nodes: usize, is_busy: bool) {
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (history, node_args) = (Some(Duration::from_secs(2)), vec!["--purge-within=2s".to_owned()]);
    let mut cluster = Cluster::start(Options { history, node_args, ..options(dir.path(), 3) }).unwrap();
    let (db, ann) = (Client::connect(cluster.endpoints()).await.unwrap(), "ann@example.com");
    let mut grep = Command::new("grep");
    grep.env("LC_ALL", "C").args(["-rqsF", ann]).args((0..live_nodes).map(|node| cluster.node(node).dir.clone()));
    write_rows(&db, "bob", false).await;
    write_rows(&db, ann, false).await;
    eventually("it is in a file", || grep.status().unwrap().success());

    (live_nodes..3).for_each(|node| cluster.kill(node));
    write_rows(&db, ann, true).await;
    until(async || {
        for other in (0..20).filter(|_| is_busy) {
            write_rows(&db, &other.to_string(), false).await;
        }
        // It exits with 2 if a file was renamed meanwhile.
        (grep.status().unwrap().code() == Some(1)).then_some(())
    })
    .await;
    let kept = until(async || db.snapshot().await.ok()?.get("large/bob").await.ok()).await;
    assert_eq!(kept.unwrap(), "bob".repeat(50));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_deleted_row_leaves_a_busy_cluster() {
    a_deleted_row_leaves_every_file(3, true).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_deleted_row_leaves_an_idle_cluster_that_keeps_log_for_an_absent_node() {
    a_deleted_row_leaves_every_file(2, false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lock_wait_that_times_out_is_in_the_histogram() {
    let (dir, address) = (tempfile::tempdir().unwrap(), free_address());
    let node_args = vec!["--metrics".to_owned(), address.clone()];
    let cluster = Cluster::start(Options { node_args, shards: 1, ..options(dir.path(), 1) }).unwrap();
    let metric = |name: &str| -> f64 {
        let (page, start) = (http_get(&address, "/metrics"), format!("leasehold_lock_wait_seconds_{name} "));
        page.lines().find_map(|line| line.strip_prefix(&start)).unwrap().parse().unwrap()
    };
    let db = Client::connect(cluster.endpoints()).await.unwrap();
    let (mut holder, mut waiter) = (db.begin().await.unwrap(), db.begin().await.unwrap());
    holder.lock(["seat"]).await.unwrap();
    let error = waiter.lock(["seat"]).wait(Duration::from_secs(3)).await.unwrap_err();
    assert!(matches!(error, leasehold::Error::LockTimeout { .. }), "{error}");
    eventually("the wait shows", || metric("count") > 0.0 && metric("sum") > 1.0);
}
