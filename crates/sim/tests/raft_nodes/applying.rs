//! When followers apply what has committed. Here each round lasts a millisecond.

use crate::cluster::{Cluster, SHARD};

#[test]
fn a_busy_follower_applies_entries_together_and_stays_close_behind() {
    let mut cluster = Cluster::new(1);
    cluster.has(1, "seat");
    assert!(cluster.put(1, "seat"));
    let mut seen = Vec::new();
    for number in 0..200 {
        let commit = cluster.writing(&number.to_string());
        cluster.send(1, SHARD, commit);
        cluster.step();
        let [leader, follower] = [1, 2].map(|node| cluster.replica(node, SHARD).unwrap());
        assert_eq!(leader.applied, leader.committed);
        seen.push((follower.committed, follower.applied));
    }
    let commits = seen.windows(2).filter(|pair| pair[0].0 < pair[1].0).count();
    let applies = seen.windows(2).filter(|pair| pair[0].1 < pair[1].1).count();
    assert!(commits >= 90 && applies <= 40, "{applies} rounds applied what {commits} had committed");
    assert!(seen.windows(8).all(|rounds| rounds[7].1 >= rounds[0].0), "{seen:?}");
}
