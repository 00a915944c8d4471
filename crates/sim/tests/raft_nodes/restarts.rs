//! Nothing that a replica said before it restarted counts afterwards, since its disk may have gone back.

use crate::cluster::{Cluster, Host, SHARD};
use leasehold_node::Tuning;
use leasehold_proto::{NodeId, Request};
use leasehold_sim::disk::MemoryDisk;

/// Node 1 leads.
fn settled(seed: u64) -> Cluster {
    let mut cluster = Cluster::new(seed);
    cluster.pass(2_000);
    assert!(cluster.leader(SHARD) == Some(1) && cluster.put(1, "before"));
    cluster
}

fn reboot(cluster: &mut Cluster, id: NodeId) {
    cluster.kill(id);
    cluster.host(id).disk.medium().tmpfs = Default::default();
    cluster.start(id);
}

fn term(cluster: &Cluster, id: NodeId) -> u64 {
    cluster.replica(id, SHARD).unwrap().term
}

/// What becomes of node 2's messages to its leader.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Link {
    Prompt,
    /// From its restart on, so the leader hears of that only from node 3.
    Lost,
    /// And its acknowledgement arrives just before node 3's.
    LateBefore,
    /// Or just after.
    LateAfter,
}

/// Node 2 acknowledges a commit, and starts on a copy from before. Node 3 reports to it, and only then gets the commit.
/// The leader dies before its own sync, and meets node 2 while node 3 is away.
fn loses_an_acknowledged_commit(seed: u64, link: Link) -> bool {
    let mut cluster = settled(seed);
    let copy = cluster.host(2).disk.medium().folder.clone();
    cluster.host(1).log_stalled = true;
    let write = cluster.writing("seat");
    let (call, mut entries, mut acks) = (cluster.send(1, SHARD, write), Vec::new(), Vec::new());
    for ms in 0..80 {
        if ms == 10 {
            cluster.kill(2);
            cluster.host(2).disk.medium().folder = copy.clone();
            cluster.start(2);
            cluster.cuts.extend((link != Link::Prompt).then_some((2, 1)));
        }
        cluster.step();
        entries.extend(cluster.in_flight.extract_if(.., |it| (it.from, it.to) == (1, 3)));
        let is_late = ms < 10 && matches!(link, Link::LateBefore | Link::LateAfter);
        acks.extend(cluster.in_flight.extract_if(.., |it| is_late && (it.from, it.to) == (2, 1)));
    }
    cluster.cuts.push((3, 2));
    cluster.in_flight.extend(entries);
    cluster.pass(if link == Link::LateAfter { 5 } else { 0 });
    let micros = cluster.now_ms * 1_000;
    acks.into_iter().for_each(|ack| cluster.node(1).peer(micros, ack));
    cluster.pass(10);
    let acknowledged = format!("{:?}", cluster.replies.get(&call)).contains("Committed");

    cluster.kill(1);
    cluster.host(1).log_stalled = false;
    cluster.cuts = vec![(3, 1), (1, 3), (3, 2)];
    cluster.start(1);
    cluster.pass(2_000);
    cluster.cuts.clear();
    cluster.pass(2_000);
    acknowledged && !cluster.has(1, "seat")
}

#[test]
fn an_acknowledgement_from_before_a_disk_went_back_commits_nothing() {
    let losses = |link| (link, (0..10).filter(|&seed| loses_an_acknowledged_commit(seed, link)).count());
    let losses = [Link::Prompt, Link::Lost, Link::LateBefore, Link::LateAfter].map(losses);
    assert!(losses.iter().all(|(_, seeds)| *seeds == 0), "seeds that lost an acknowledged commit: {losses:?}");
}

#[test]
fn a_follower_that_boots_or_is_wiped_deposes_nobody() {
    let mut cluster = settled(1);
    let before = term(&cluster, 1);
    for (start, row) in [(reboot as fn(&mut Cluster, NodeId), "booted"), (Cluster::wipe, "wiped")] {
        start(&mut cluster, 2);
        cluster.wait_for(3_000, |cluster| cluster.replica(2, SHARD).is_some_and(|it| it.waiting.is_none()));
        cluster.host(3).log_stalled = true;
        assert!(cluster.put(1, row));
        cluster.host(3).log_stalled = false;
        assert_eq!((cluster.leader(SHARD), term(&cluster, 1)), (Some(1), before));
    }
}

#[test]
fn a_replica_gives_no_vote_in_the_term_that_it_rejoins_in() {
    let is_granted = |restarts: bool| {
        let mut cluster = settled(2);
        let (before, mut requests) = (term(&cluster, 1), Vec::new());
        cluster.node(1).transfer_leaders();
        // Node 2 stands. Its requests wait, and the others' answers to them show any vote.
        let mut step = |cluster: &mut Cluster| {
            cluster.step();
            requests.extend(cluster.in_flight.extract_if(.., |it| format!("{it:?}").contains("AskVote { pre: false")));
        };
        while term(&cluster, 2) == before {
            step(&mut cluster);
        }
        (0..2).for_each(|_| step(&mut cluster));
        if restarts {
            reboot(&mut cluster, 3);
        }
        (0..60).for_each(|_| step(&mut cluster));
        assert!(cluster.replica(3, SHARD).unwrap().waiting.is_none());
        cluster.in_flight.extend(requests.into_iter().filter(|it| it.to == 3));
        cluster.pass(10);
        cluster.leader(SHARD) == Some(2)
    };
    assert_eq!([false, true].map(is_granted), [true, false]);
}

/// The folder that `moved` has left runs on unheard, and still holds a receipt of `old`. Only the meta group can tell `old`'s
/// earlier disk not to trust it.
#[test]
fn a_receipt_at_a_folder_that_was_left_is_of_no_use() {
    let mut cluster = Cluster::with_nodes(1, 6, 1);
    let map = cluster.node(1).map().unwrap().clone();
    let &[old, moved, dead] = map.replicas(SHARD) else { unreachable!() };
    assert!(map.meta.iter().all(|node| !map.replicas(SHARD).contains(node)));
    cluster.pass(500);
    cluster.kill(dead);
    cluster.pass(1_300);
    let earlier = cluster.host(old).disk.medium().folder.clone();
    let left = start_elsewhere(&mut cluster, moved);
    pass_without_cancellations(&mut cluster);
    let write = cluster.writing("seat");
    let call = cluster.send(old, SHARD, write);
    pass_without_cancellations(&mut cluster);
    assert!(format!("{:?}", cluster.replies.get(&call)).contains("Committed"));

    cluster.kill(old);
    cluster.host(old).disk.medium().folder = earlier;
    cluster.kill(moved);
    cluster.in_flight.clear();
    *cluster.host(moved) = left;
    reboot(&mut cluster, old);
    pass_without_cancellations(&mut cluster);
    assert_eq!(cluster.leader(SHARD), None, "neither disk has the commit");
}

/// The meta group hears none.
fn pass_without_cancellations(cluster: &mut Cluster) {
    pass_without(cluster, "wish: Cancel");
}

fn pass_without(cluster: &mut Cluster, lost: &str) {
    for _ in 0..1_500 {
        cluster.step();
        cluster.in_flight.retain(|it| !format!("{it:?}").contains(lost));
    }
}

/// The folder that it left still holds the receipt.
#[test]
fn a_holder_that_has_started_elsewhere_ends_no_bond() {
    assert!(!goes_on_after_the_holders_move(false));
}

#[test]
fn a_holder_that_has_started_elsewhere_ends_a_bond_once_the_meta_group_knows_of_that() {
    assert!(goes_on_after_the_holders_move(true));
}

/// Whether the giver goes on with the third. If so, the old disks must not serve.
fn goes_on_after_the_holders_move(reaches_meta: bool) -> bool {
    let mut cluster = Cluster::with_nodes(1, 6, 1);
    let &[giver, holder, third] = cluster.node(1).map().unwrap().replicas(SHARD) else { unreachable!() };
    cluster.pass(500);
    cluster.kill(third);
    cluster.pass(1_300);
    let earlier = cluster.host(giver).disk.medium().folder.clone();
    let left = start_elsewhere(&mut cluster, holder);
    cluster.start(third);
    pass_without(&mut cluster, if reaches_meta { "wish: Cancel" } else { "wish: " });
    cluster.kill(holder);
    pass_without_cancellations(&mut cluster);
    // The third may lead alone for a while, as it waits for the holder.
    let [givers_term, thirds_term] = [giver, third].map(|id| cluster.replica(id, SHARD).unwrap().term);
    let went_on = cluster.leader(SHARD).is_some() && givers_term == thirds_term;

    cluster.kill(third);
    cluster.kill(giver);
    cluster.host(giver).disk.medium().folder = earlier;
    cluster.in_flight.clear();
    *cluster.host(holder) = left;
    reboot(&mut cluster, giver);
    pass_without_cancellations(&mut cluster);
    assert!(!went_on || cluster.leader(SHARD).is_none(), "neither disk has the last term");
    went_on
}

/// On a copy of its folder. Returns the host that it has left, whose process is only paused.
fn start_elsewhere(cluster: &mut Cluster, id: NodeId) -> Host {
    let elsewhere = Host { node: None, disk: MemoryDisk::new(1, 0), log_stalled: false, booted_at: 0 };
    elsewhere.disk.medium().folder = cluster.host(id).disk.medium().folder.clone();
    let left = std::mem::replace(cluster.host(id), elsewhere);
    cluster.start(id);
    left
}

/// A round that reads many calls takes long, so the replay must not need as many of those as it would of empty ones.
#[test]
fn a_leader_replays_its_log_in_fewer_rounds_while_calls_fill_them() {
    let [quiet, busy] = [0, 1_000].map(|calls| {
        let tune = |tuning: &mut Tuning| (tuning.checkpoint_bytes, tuning.cached_bytes) = (64 << 20, 1 << 20);
        let mut cluster = Cluster::unborn(1, 3, tune).founded(1, 1, 600_000);
        for row in 0..850 {
            let Request::Commit(mut commit) = cluster.writing(&format!("row{row}")) else { unreachable!() };
            commit.writes[0].value = Some(vec![7; 70_000].into());
            cluster.send(1, SHARD, Request::Commit(commit));
            cluster.step();
        }
        (1..=3).for_each(|id| cluster.kill(id));
        (1..=3).for_each(|id| cluster.start(id));
        cluster.wait_for(5_000, |cluster| cluster.replica(1, SHARD).unwrap().leader.is_some());
        let leader = cluster.replica(1, SHARD).unwrap().leader.unwrap();
        cluster.wait_for(5_000, |cluster| {
            (0..calls).for_each(|_| _ = cluster.send(leader, SHARD, Request::Check { calls: Vec::new() }));
            cluster.leader(SHARD).is_some()
        })
    });
    assert!(quiet > 100 && 2 * busy < quiet, "{busy} rounds, and {quiet} without calls");
}
