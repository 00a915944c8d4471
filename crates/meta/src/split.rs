//! Plans a split, says when it is to happen, and notes its end.
//!
//! Invariant: one split is under way at a time, and its parent and child stay on the same nodes until it has ended.
//!
//! | Step | From | Means |
//! |---|---|---|
//! | [`Step::Ask`], [`Step::Fit`] | This leader, and each of the parent's replicas | Nothing stands in the way, so the map lists the child. That is never undone. |
//! | [`Step::Go`] | This leader | Every live node has that map, and so has [every shard](cut_off_shard). The parent [logs the split](leasehold_shard::table::lineage). |
//! | [`Step::Bear`] | The parent's leader | It has done so. A replica that its log no longer reaches bears the child without a store. |
//! | [`Step::Born`] | Each of the child's replicas | Its store is durable. After the last of them the map's layout rises. |
//!
//! Only the map is replicated. Every step is repeated until the next has followed.

use super::Health;
use leasehold_machine::contract::ReplyTo;
use leasehold_machine::timing::MS;
use leasehold_proto::*;
use serde::{Deserialize, Serialize};

/// How long the parent's replicas have to say that they are fit. It is enough for an election.
const ANSWER_WITHIN: u64 = 1_000 * MS;

/// A node that is being drained is awaited for so long. Its disk may hang, and only the end of the split lets it leave.
const DRAINING_PATIENCE: u64 = 10_000 * MS;

/// May be lost, repeated or late.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Step {
    Ask,
    Fit { shard: GroupId, node: NodeId, leads: bool, obstacle: Option<String> },
    Go { child: GroupId },
    Bear(leasehold_machine::birth::Birth),
    Born { child: GroupId, node: NodeId },
}

/// A command that waits for the answers of its parent's replicas.
struct Wish {
    from: Vec<ReplyTo>,
    cut: Cut,
    parent: GroupId,
    /// Its replicas that have yet to say that they are fit, and whether its leader has.
    awaited: Vec<NodeId>,
    is_led: bool,
    until: u64,
}

#[derive(Default)]
pub struct Splits {
    wish: Option<Wish>,
    /// The nodes that have the planned child.
    born: Vec<NodeId>,
    first_born_at: u64,
    /// The planned child, and when this leader first saw it so.
    planned: Option<(GroupId, u64)>,
    /// Since then, for the operator.
    pub under_way_ms: format::Since<7, u64>,
    pub replies: Vec<(ReplyTo, Response)>,
}

impl Splits {
    pub fn command(&mut self, map: &ClusterMap, micros: u64, from: ReplyTo, cut: Cut) {
        let response = match (choose(map, cut), &mut self.wish) {
            (Ok(Some((parent, _))), None) => {
                let (awaited, until) = (map.replicas(parent).to_vec(), micros + ANSWER_WITHIN);
                return self.wish = Some(Wish { from: vec![from], cut, parent, awaited, is_led: false, until });
            }
            (Ok(Some(_)), Some(wish)) if wish.cut == cut => return wish.from.push(from),
            (Ok(Some(_)), Some(wish)) => Response::Invalid(under_way(wish.parent)),
            (Ok(None), _) => Response::Done,
            (Err(why), _) => Response::Invalid(why),
        };
        self.replies.push((from, response));
    }

    fn answer(&mut self, wish: Wish, response: Response) {
        self.replies.extend(wish.from.into_iter().map(|to| (to, response.clone())));
    }

    pub fn hear(&mut self, map: &mut ClusterMap, health: &Health, micros: u64, step: Step) {
        match step {
            Step::Fit { shard, node, leads, obstacle }
                if let Some(mut wish) = self.wish.take_if(|it| it.parent == shard) =>
            {
                wish.awaited.retain(|&other| other != node);
                wish.is_led |= leads;
                let response = match (choose(map, wish.cut), obstacle) {
                    (Err(why), _) => Response::Invalid(why),
                    (Ok(None), _) => Response::Done,
                    (Ok(Some((parent, _))), _) if parent != shard => {
                        Response::Invalid("the map has just changed; try again".into())
                    }
                    (_, Some(why)) => Response::Invalid(format!("shard {shard} cannot split now: {why}")),
                    _ if let Some(other) = cut_off_shard(map, |node| health.silent.contains(&node)) => {
                        Response::Invalid(format!("shard {shard} cannot split now: shard {other} would not hear of it"))
                    }
                    _ if !wish.awaited.is_empty() || !wish.is_led => return self.wish = Some(wish),
                    (Ok(Some((parent, slots))), None) => {
                        map.plan_split(parent, slots);
                        Response::Done
                    }
                };
                self.answer(wish, response);
            }
            Step::Born { child, node } if map.planned() == Some(child) => {
                self.first_born_at = if self.born.is_empty() { micros } else { self.first_born_at };
                self.born.extend((!self.born.contains(&node)).then_some(node));
                // A replica that is born after the end has no proof of its disk, so only one that is given up is not awaited.
                let is_overdue = |node: &NodeInfo| node.draining && micros >= self.first_born_at + DRAINING_PATIENCE;
                let is_given_up = |id| health.dead.contains(id) || map.node(*id).is_some_and(is_overdue);
                let (born, others): (Vec<&NodeId>, _) =
                    map.replicas(child).iter().partition(|id| self.born.contains(id));
                if born.len() > others.len() && others.into_iter().all(is_given_up) {
                    map.layout += 1;
                    self.born.clear();
                }
            }
            _ => {}
        }
    }

    /// What to send, and to which shard. `is_known` says that every live node has the `applied` map.
    pub fn next_step(&mut self, applied: &ClusterMap, is_known: bool, micros: u64) -> Option<(GroupId, Step)> {
        if let Some(wish @ Wish { parent, .. }) = self.wish.take_if(|wish| micros >= wish.until) {
            let silent = wish.awaited.first().map(|node| format!("its replica on node {node} does not answer"));
            let why = silent.unwrap_or("it has no leader".into());
            self.answer(wish, Response::Invalid(format!("shard {parent} cannot split now: {why}")));
        }
        let since = |child| self.planned.filter(|&(known, _)| known == child).unwrap_or((child, micros));
        self.planned = applied.planned().map(since);
        self.under_way_ms.0 = self.planned.map_or(0, |(_, since)| (micros - since) / MS);
        let go =
            applied.planned().filter(|_| is_known).and_then(|child| Some((applied.parent(child)?, Step::Go { child })));
        go.or(self.wish.as_ref().map(|wish| (wish.parent, Step::Ask)))
    }
}

/// A shard with a majority that no map reaches. It may still serve through its clients, and would refuse all who know of a split.
/// A node that is drained as well is gone.
pub fn cut_off_shard(map: &ClusterMap, is_unreached: impl Fn(NodeId) -> bool) -> Option<GroupId> {
    let is_cut_off = |id: &&NodeId| is_unreached(**id) && map.node(**id).is_some_and(|node| !node.draining);
    map.born().find(|&shard| 2 * map.replicas(shard).iter().filter(is_cut_off).count() > map.replicas(shard).len())
}

type Plan = (GroupId, Vec<usize>);

/// The parent, and the slots that it would give away. `None` if the map has what is wanted already.
fn choose(map: &ClusterMap, cut: Cut) -> Result<Option<Plan>, String> {
    let Some((parent, slots)) = divide(map, cut)? else { return Ok(None) };
    if let Some(busy) = map.planned().and_then(|child| map.parent(child)) {
        Err(under_way(busy))
    } else if is_moving(map, parent) {
        Err(format!("a replica of shard {parent} is moving; try again when it has arrived"))
    } else {
        Ok(Some((parent, slots)))
    }
}

fn under_way(parent: GroupId) -> String {
    format!("shard {parent} is being split; try again when that has ended")
}

fn is_moving(map: &ClusterMap, shard: GroupId) -> bool {
    map.moves.iter().any(|under_way| under_way.group == shard)
}

fn divide(map: &ClusterMap, cut: Cut) -> Result<Option<Plan>, String> {
    let widths = map.widths();
    let (wanted, plan) = match cut {
        Cut::To(shards) if shards as usize <= map.shards.len() => return Ok(None),
        Cut::To(shards) => {
            let order = |&shard: &GroupId| (std::cmp::Reverse(widths[shard as usize]), is_moving(map, shard));
            let widest = (0..widths.len() as GroupId).min_by_key(order).expect("a cluster has a shard");
            let own = (0..SLOTS).filter(|&slot| map.slots[slot] == widest);
            (shards, (widest, own.skip(1).step_by(2).collect()))
        }
        Cut::Slot(slot) => match map.slots.get(usize::from(slot)) {
            None => return Err(format!("there are {SLOTS} slots, numbered from zero")),
            Some(&shard) if widths[shard as usize] == 1 => return Ok(None),
            Some(&shard) => (widths.len() as u32 + 1, (shard, vec![slot.into()])),
        },
    };
    if wanted > MAX_SHARDS { Err(MapError::Shards(wanted).to_string()) } else { Ok(Some(plan)) }
}

/// The parent and the child of the split that is under way.
pub fn pinned_groups(map: &ClusterMap) -> impl Iterator<Item = GroupId> {
    map.planned().into_iter().flat_map(|child| map.lineage(child).take(2))
}
