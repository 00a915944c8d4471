//! P5 at its edge: a holder reaches one follower, and that follower reaches the leader only through the other.

use std::time::Duration;

use leasehold::{Client, Error, Timestamp};
use leasehold_check::chaos::operator::Operator;
use leasehold_local::{Cluster, Flow, Options};
use tokio::time::sleep;

const LEASEHOLD: &str = env!("CARGO_BIN_EXE_leasehold");
const LEASE: Duration = Duration::from_secs(3);

/// Ann holds a seat and is left with one follower for over two leases; then all links heal. `sends` and
/// `hears` are that follower's link to the leader. If Bob holds her account, she commits before the cut.
fn commit(sends: Flow, hears: Flow, bob_holds_her_account: bool) -> Result<Timestamp, Error> {
    let dir = tempfile::tempdir().unwrap();
    let options = Options { binary: Some(LEASEHOLD.into()), shards: 1, proxied: true, ..Options::new(dir.path()) };
    let cluster = Cluster::start(options).unwrap();
    let operator = Operator { binary: LEASEHOLD.into(), endpoints: cluster.endpoints() };
    assert_eq!(operator.wait_until_healthy(Duration::from_secs(60)).unwrap(), None);
    let links = cluster.links().unwrap();
    let mut builder = Client::builder().lease(LEASE).lock_wait(Duration::from_secs(1));
    for (node, address) in cluster.endpoints().iter().enumerate() {
        builder = builder.route(address, links.to(node).address());
    }
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
        let db = builder.connect(cluster.endpoints()).await.unwrap();
        let leader = cluster.leader(0).unwrap();
        let (follower, other) = ((leader + 1) % 3, (leader + 2) % 3);
        cluster.cut(follower, leader, sends);
        cluster.cut(leader, follower, hears);
        sleep(Duration::from_millis(700)).await;
        let mut ann = db.begin().await.unwrap();
        ann.lock(["seat"]).await.unwrap();
        ann.put("seat", "ann");
        let cut = async {
            sleep(Duration::from_millis(100)).await;
            [leader, other].into_iter().for_each(|node| links.to(node).set(Flow::Drop, Flow::Drop));
            sleep(LEASE * 2 + Duration::from_secs(1)).await;
            links.heal();
            cluster.heal();
        };
        if !bob_holds_her_account {
            cut.await;
            return ann.commit().await;
        }
        let mut bob = Client::connect(cluster.endpoints()).await.unwrap().begin().await.unwrap();
        bob.lock(["account"]).await.unwrap();
        ann.put("account", "ann");
        tokio::join!(ann.commit(), cut).0
    })
}

#[test]
fn her_follower_cannot_send_to_the_leader() {
    commit(Flow::Hold, Flow::Pass, false).unwrap();
}

#[test]
fn her_follower_cannot_hear_the_leader() {
    commit(Flow::Pass, Flow::Drop, false).unwrap();
}

#[test]
fn her_follower_has_no_link_to_the_leader() {
    commit(Flow::Drop, Flow::Drop, false).unwrap();
}

#[test]
fn a_commit_that_waited_too_long_for_a_row_does_not_blame_her_lease() {
    assert!(matches!(commit(Flow::Hold, Flow::Pass, true), Err(Error::LockTimeout { .. })));
}
