//! A limited certificate carries verdicts and timestamps between groups that are cut apart.

mod server_support;

use leasehold::Client;
use leasehold::testing::Step;
use leasehold_local::{Cluster, Flow, Options};
use leasehold_proto::{GroupId, META};
use server_support::*;
use std::path::Path;
use std::time::Duration;

const PRIMARY: GroupId = 0;
const ROWS: GroupId = 1;

async fn connect(certs: &Path, name: &str, endpoints: &[String]) -> Client {
    let builder = Client::builder().tls(certs.join(name)).lease(Duration::from_secs(600)).timeout(PATIENCE);
    builder.connect(endpoints.to_vec()).await.unwrap()
}

/// Gives the node another private key than the rest have.
fn renew(cluster: &mut Cluster, certs: &Path, node: usize) {
    issue(certs, &["--role", "node", "--name", "renewed"]);
    cluster.restart_with_tls(node, &certs.join("renewed")).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rival_with_other_prefixes_brings_the_verdict_and_values_that_it_may_not_read() {
    a_rival_brings_the_verdict(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_open_each_others_envelopes_while_their_certificate_is_being_renewed() {
    a_rival_brings_the_verdict(true).await;
}

async fn a_rival_brings_the_verdict(is_being_renewed: bool) {
    let dir = tempfile::tempdir().unwrap();
    let (certs, data) = (dir.path().join("certs"), dir.path().join("data"));
    issue(&certs, &[]);
    issue(&certs, &["--role", "client", "--name", "seats", "--prefix", "seat/"]);
    let options = Options { certs: Some(certs.clone()), shards: 2, replicas: 1, proxied: true, ..options(&data, 5) };
    let mut cluster = Cluster::start(options).unwrap();
    if is_being_renewed {
        let node = cluster.leader(PRIMARY).unwrap();
        renew(&mut cluster, &certs, node);
        cluster.wait_until_serving(PATIENCE).unwrap();
    }
    let connect = async |name| connect(&certs, name, &cluster.endpoints()).await;
    let (db, rival) = (connect("client").await, connect("seats").await);
    let map = db.map();
    let key = |name, shard| (0..).map(|n| format!("{name}/{n}")).find(|it| map.shard_of(it.as_bytes()) == shard);
    let [order, seat, account] =
        [("order", PRIMARY), ("seat", ROWS), ("account", ROWS)].map(|(name, shard)| key(name, shard).unwrap());
    let mut holder = db.begin().await.unwrap();
    holder.lock([&order]).await.unwrap();
    holder.lock([&seat, &account]).await.unwrap();
    [&seat, &account].iter().for_each(|key| holder.put(key, "ann"));

    assert_ne!(map.replicas(PRIMARY), map.replicas(ROWS));
    let far = map.replicas(PRIMARY)[0] as usize - 1;
    for other in (0..cluster.node_count()).filter(|&other| other != far) {
        cluster.cut(far, other, Flow::Hold);
        cluster.cut(other, far, Flow::Hold);
    }
    let control = holder.control();
    control.stop_at(Step::BeforeResolve);
    let dies = async {
        control.stopped().await;
        control.abandon();
    };
    assert_eq!(tokio::join!(holder.commit_in_place(), dies).0.unwrap_err().kind(), "committed");
    // Or its coordinator, which has no limits, would be asked to bring the verdict.
    drop((holder, control));
    db.close().await;

    let mut txn = rival.begin().await.unwrap();
    assert_eq!(txn.lock([&seat]).wait(PATIENCE).await.unwrap(), [Some("ann".into())]);
    assert_eq!(connect("client").await.snapshot().await.unwrap().get(&account).await.unwrap(), Some("ann".into()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_limited_certificate_reads_and_writes_on_a_shard_that_is_cut_off_from_the_meta_group() {
    reads_and_writes_without_the_meta_group(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn it_does_so_too_while_the_nodes_certificate_is_being_renewed() {
    reads_and_writes_without_the_meta_group(true).await;
}

async fn reads_and_writes_without_the_meta_group(is_being_renewed: bool) {
    let dir = tempfile::tempdir().unwrap();
    let (certs, data) = (dir.path().join("certs"), dir.path().join("data"));
    issue(&certs, &[]);
    issue(&certs, &["--role", "client", "--name", "seats", "--prefix", "seat/"]);
    issue(&certs, &["--role", "client", "--name", "reader", "--read-only"]);
    let options = Options { certs: Some(certs.clone()), shards: 1, replicas: 1, proxied: true, ..options(&data, 2) };
    let mut cluster = Cluster::start(options).unwrap();
    let (endpoints, rows) = (cluster.endpoints(), cluster.leader(0).unwrap());
    assert_ne!(Some(rows), cluster.leader(META));
    let (seats, reader) = (connect(&certs, "seats", &endpoints).await, connect(&certs, "reader", &endpoints).await);
    cluster.cut(0, 1, Flow::Hold);
    cluster.cut(1, 0, Flow::Hold);
    // Its new leader has never heard from the oracle. With a new certificate it knows no other node's seal either.
    if is_being_renewed {
        renew(&mut cluster, &certs, rows);
    } else {
        cluster.restart(rows).unwrap();
    }

    for buyer in ["ann", "bob"] {
        let mut txn = seats.begin().await.unwrap();
        txn.put("seat/A1", buyer);
        txn.commit().await.unwrap();
        assert_eq!(reader.begin().await.unwrap().get("seat/A1").await.unwrap(), Some(buyer.into()));
    }
}
