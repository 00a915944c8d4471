//! The case in which a holder is alive throughout, and must keep its locks whatever else happens.

use super::nodes::{self, Fault};
use crate::clock::{self, Micros, SECOND, in_secs};
use crate::leader::{Actor, LONGEST_HANDOFF, Leader};
use crate::messages::{Cut, Flow, Until};
use crate::workloads::bystanders::{Bystanders, UNIFORM_PAYMENTS};
use anyhow::{Context, Result};
use leasehold_proto::{GroupId, META};

const TXNS: usize = 50;
const OVERLOAD_CLIENTS: u32 = 20_000;

pub async fn live_holder(leader: &Leader, bystanders: &Bystanders<'_>, secs: u32) -> Result<()> {
    let meta_majority = nodes::replicas(leader, META)[..2].to_vec();
    let primary = (0..leader.shards()).find(|&shard| nodes::survives(leader, shard, &meta_majority));
    let primary = primary.context("no shard outlives the meta group; try --nodes 6")?;
    let (scene, holder) = (leader.new_scene(), leader.spawn(0, true).await?);
    let others = (0..).filter(|&row| leader.db.map().shard_of(&leader.run.prop(scene, row)) != primary);
    let rows: Vec<(u32, u32)> = leader.rows_on(scene, primary).zip(others).take(TXNS).collect();
    holder
        .stage(scene, rows.iter().map(|&(own, other)| vec![vec![own], vec![other]]).collect(), Until::Holding)
        .await?;

    let (began, fifth) = (leader.clock.now(), Micros::from(secs) * SECOND / 5);
    let ordeal = async {
        let kills = kill_leaders(leader, primary, began + 2 * fifth).await?;
        leader.set("live_holder_leader_kills", kills);
        leader.say("the meta group loses its majority");
        for &node in &meta_majority {
            nodes::inflict(leader, node, Fault::Pause).await?;
        }
        clock::sleep(fifth).await;
        nodes::recover(leader, &meta_majority, Fault::Pause).await?;
        leader.say(format!("{OVERLOAD_CLIENTS} clients overload the cluster"));
        bystanders.alone((UNIFORM_PAYMENTS, OVERLOAD_CLIENTS), secs / 5).await?;
        leave_only_a_follower(leader, &holder, primary, fifth).await?;
        let committing = leader.clock.now();
        anyhow::Ok((committing, holder.commit(scene).await?))
    };
    // A rival on another shard keeps asking the primary whether the holder is still there.
    let wanted = [leader.run.prop(scene, rows[0].1)];
    let rival = async {
        loop {
            if let Some(granted) = leader.when_granted(&wanted, leader.clock.now() + LONGEST_HANDOFF).await? {
                return anyhow::Ok(granted);
            }
        }
    };
    let ((committing, outcomes), granted) = tokio::try_join!(ordeal, rival)?;
    if granted < committing {
        leader.violation(format!("a rival was granted a live holder's row after {:.1} s", in_secs(granted - began)));
    }
    leader.tally.lock().leases_lost += outcomes.rolled_back;
    leader.expect_staged(scene, 2 * outcomes.committed).await?;
    leader.say(format!("{} of {TXNS} committed after {:.0} s", outcomes.committed, in_secs(committing - began)));
    leader.set("live_holder_held_secs", in_secs(committing - began));
    leader.set("live_holder_leases_lost", outcomes.rolled_back);
    holder.cut(Cut::Kill).await.map(drop)
}

async fn kill_leaders(leader: &Leader, shard: GroupId, until: Micros) -> Result<u32> {
    let mut kills = 0;
    while leader.clock.now() < until {
        let node = nodes::leader_of(leader, shard).await?;
        nodes::inflict(leader, node, Fault::Kill).await?;
        leader.say(format!("killed node {}, the primary's leader", node + 1));
        clock::sleep(2 * SECOND).await;
        nodes::recover(leader, &[node], Fault::Kill).await?;
        // It counts towards a majority again once it has caught up.
        clock::sleep(SECOND).await;
        kills += 1;
    }
    Ok(kills)
}

async fn leave_only_a_follower(leader: &Leader, holder: &Actor, shard: GroupId, length: Micros) -> Result<()> {
    let (map, leads) = (leader.db.map(), nodes::leader_of(leader, shard).await?);
    let stays_a_follower = |&node: &usize| node != leads && map.nodes[node].id != map.replicas(shard)[0];
    let follower =
        nodes::replicas(leader, shard).into_iter().find(stays_a_follower).context("the shard has no follower")?;
    leader.say(format!("the holder reaches only node {}, a follower", follower + 1));
    for node in (0..map.nodes.len()).filter(|&node| node != follower) {
        holder.cut(Cut::Links { node: Some(node as u32), sends: Flow::Drop, hears: Flow::Drop }).await?;
    }
    clock::sleep(length).await;
    holder.mend().await
}
