//! The meta group: timestamps, the cluster map and the GC safe point.
//!
//! Only the map and the oracle's bound are replicated. The rest is rebuilt by each leader from what
//! the shards and coordinators keep telling it.

mod oracle;
pub(crate) mod placement;
mod planner;
mod repair;
mod safe_point;

pub(crate) use planner::Health;

use crate::format;
use crate::machine::*;
use crate::retention::Retention;
use crate::rows::{Put, StoreError};
use leasehold_proto::*;
use oracle::Oracle;
use repair::Repair;
use safe_point::SafePoint;
use serde::{Deserialize, Serialize};

/// Half of all ticks, which leaves 71 years.
const FURTHEST_SKIP: Timestamp = Timestamp(u64::MAX / 2);

type Result<T = ()> = std::result::Result<T, StoreError>;

#[derive(Serialize, Deserialize)]
struct MetaState {
    map: ClusterMap,
    /// No tick at or above this has been issued.
    bound: u64,
    clock: LeaseTime,
    /// The term of the last repair that `bound` has made up for. It follows the rest in a checkpoint.
    #[serde(skip)]
    repaired: u64,
}

#[derive(Serialize, Deserialize)]
enum Effect {
    Bound(u64),
    Map(Box<ClusterMap>),
    Repaired(u64),
}

struct Leader {
    /// As its own log will leave it.
    map: ClusterMap,
    /// The epoch and health that moves were last planned for.
    planned: (u64, Health),
    oracle: Oracle,
    /// While there is one, the oracle is silent.
    repair: Option<Repair>,
    repaired: u64,
    safe_point: SafePoint,
    effects: Vec<Effect>,
    batch: Batch,
}

pub struct Meta {
    applied: MetaState,
    leader: Option<Leader>,
}

impl Meta {
    pub fn new(map: ClusterMap) -> Meta {
        Meta { applied: MetaState { map, bound: 1, clock: 0, repaired: 0 }, leader: None }
    }

    pub fn map(&self) -> &ClusterMap {
        &self.applied.map
    }

    /// Whether every later leader will go on above `at`.
    pub(crate) fn has_reserved(&self, at: Timestamp) -> bool {
        at.tick() < self.applied.bound
    }

    /// For the leader: a group's members have completed this move.
    pub(crate) fn moved(&mut self, done: Move) {
        if let Some(leader) = &mut self.leader {
            leader.change_map(|map| placement::moved(map, done));
        }
    }

    /// For the leader: starts the moves that are due.
    pub(crate) fn plan(&mut self, health: &Health) {
        let Some(leader) = &mut self.leader else { return };
        let inputs = (leader.map.epoch, health.clone());
        if leader.planned != inputs {
            leader.change_map(|map| planner::plan(map, &inputs.1));
            leader.planned = inputs;
        }
    }
}

impl Leader {
    fn change_map<T>(&mut self, change: impl FnOnce(&mut ClusterMap) -> T) -> T {
        let before = self.map.clone();
        let outcome = change(&mut self.map);
        if self.map != before {
            self.map.epoch += 1;
            self.effects.retain(|effect| !matches!(effect, Effect::Map(_)));
            self.effects.push(Effect::Map(Box::new(self.map.clone())));
        }
        outcome
    }

    fn timestamp(&mut self, cx: &Context) -> Option<Timestamp> {
        self.notice_repair(cx);
        let (at, bound) = self.repair.is_none().then(|| self.oracle.issue(cx.micros))?;
        self.effects.extend(bound.map(Effect::Bound));
        Some(at)
    }

    /// Moves the oracle's clock forward, durably.
    fn skip_past(&mut self, cx: &Context, past: Timestamp) {
        self.oracle.set_forward(past, cx.micros);
        self.effects.extend(self.oracle.issue(cx.micros).1.map(Effect::Bound));
    }

    fn notice_repair(&mut self, cx: &Context) {
        if cx.risked > self.repair.as_ref().map_or(self.repaired, |repair| repair.term) {
            self.repair = Some(Repair::new(cx.risked, self.map.shards.len()));
        }
        // A map from the lost entries, which nodes would prefer to any that this leader makes.
        if cx.map.epoch > self.map.epoch {
            self.map = cx.map.clone();
            self.effects.push(Effect::Map(Box::new(cx.map.clone())));
        }
    }
}

impl Machine for Meta {
    fn apply(&mut self, entry: &[u8], _: &mut Vec<Put>) -> Result {
        let (clock, effects): (LeaseTime, Vec<Effect>) = format::decode(entry)?;
        self.applied.clock = self.applied.clock.max(clock);
        for effect in effects {
            match effect {
                Effect::Bound(bound) => self.applied.bound = self.applied.bound.max(bound),
                Effect::Map(map) if map.is_valid() => self.applied.map = *map,
                Effect::Repaired(term) => self.applied.repaired = term,
                Effect::Map(_) => return Err(format::malformed("the cluster map is not valid")),
            }
        }
        Ok(())
    }

    fn checkpoint(&self) -> Checkpoint {
        format::encode(&(&self.applied, self.applied.repaired)).into()
    }

    fn restore(&mut self, checkpoint: &[u8]) -> Result {
        self.follow();
        let (state, rest) = postcard::take_from_bytes(format::body(checkpoint)?).map_err(format::malformed)?;
        // One from disk format 1 or 2 ends here.
        let repaired = if rest.is_empty() { 0 } else { postcard::from_bytes(rest).map_err(format::malformed)? };
        self.applied = MetaState { repaired, ..state };
        Ok(())
    }

    fn logged_clock(&self) -> LeaseTime {
        self.applied.clock
    }

    fn retention(&self) -> Option<&Retention> {
        None
    }

    fn activity(&self, _: LeaseTime) -> Activity {
        let oldest_snapshot = self.leader.as_ref().and_then(|leader| leader.safe_point.oldest.clone());
        Activity { oldest_snapshot, ..Activity::default() }
    }

    fn waiting(&self) -> Option<String> {
        self.leader.as_ref()?.repair.as_ref().map(Repair::waiting)
    }

    fn lead(&mut self, cx: &Context) {
        self.leader = Some(Leader {
            map: self.applied.map.clone(),
            oracle: Oracle::new(self.applied.bound, cx.micros),
            planned: Default::default(),
            repair: None,
            repaired: self.applied.repaired,
            safe_point: SafePoint::new(cx.micros / 1000),
            effects: Vec::new(),
            batch: Batch::default(),
        });
    }

    fn follow(&mut self) {
        self.leader = None;
    }

    fn request(&mut self, cx: &Context, from: ReplyTo, request: Request) -> Result {
        let Some(leader) = &mut self.leader else { return Ok(()) };
        let response = match request {
            Request::Timestamp => match leader.timestamp(cx) {
                Some(at) => Response::Timestamp(at),
                None => return Ok(()),
            },
            Request::SkipPast(past) if past > FURTHEST_SKIP => {
                Response::Invalid(format!("{past} is too high a timestamp"))
            }
            Request::SkipPast(past) => {
                leader.skip_past(cx, past);
                Response::Done
            }
            Request::Pin(pins) => leader.safe_point.pin(pins, cx.micros / 1000),
            Request::Command(command) => leader
                .change_map(|map| placement::command(map, *command))
                .map_or_else(Response::Invalid, |()| Response::Done),
            _ => Response::Invalid("the meta group does not take this request".into()),
        };
        if from.id != 0 {
            leader.batch.after_commit.push(Output::Reply(from, response));
        }
        Ok(())
    }

    fn heartbeat(&mut self, cx: &Context, from: ReplyTo, beat: Heartbeat, _: LeaseTime) -> Result {
        self.request(cx, from, Request::Heartbeat(beat))
    }

    fn message(&mut self, cx: &Context, message: GroupMessage) -> Result {
        let Some(leader) = &mut self.leader else { return Ok(()) };
        let shards = self.applied.map.shards.len();
        match message {
            GroupMessage::Pins { from, pins, unresolved } if (from as usize) < shards => {
                leader.safe_point.report(from, pins, unresolved, cx.micros / 1000);
                let Some(latest) = leader.timestamp(cx) else { return Ok(()) };
                if let Some(retention) = leader.safe_point.retention(&self.applied.map, latest, cx.micros / 1000) {
                    leader.batch.after_commit.push(Output::Group(
                        from,
                        Route::Leader,
                        GroupMessage::Retain(retention, leader.safe_point.unresolved(from)),
                    ));
                }
            }
            GroupMessage::AdvanceOracle(past) => leader.oracle.advance(past),
            GroupMessage::Highest { from, repair, at } => {
                if let Some(past) =
                    leader.repair.as_mut().filter(|it| it.term == repair).and_then(|it| it.answered(from, at))
                {
                    leader.skip_past(cx, past);
                    leader.effects.push(Effect::Repaired(repair));
                    (leader.repair, leader.repaired) = (None, repair);
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn oracle_answered(&mut self, _: &Context, _: u64, _: Timestamp) -> Result {
        Ok(())
    }

    fn tick(&mut self, cx: &Context) -> Result {
        let Some(leader) = &mut self.leader else { return Ok(()) };
        leader.notice_repair(cx);
        match &mut leader.repair {
            Some(repair) => repair.ask(cx.micros, &mut leader.batch.immediate),
            None => leader.effects.extend(leader.oracle.reserve(cx.micros).map(Effect::Bound)),
        }
        Ok(())
    }

    fn leader_changed(&mut self, _: GroupId) {}

    fn disconnected(&mut self, _: &Context, _: Caller) -> Result {
        Ok(())
    }

    fn flush(&mut self, cx: &Context) -> Result<Batch> {
        let Some(leader) = &mut self.leader else { return Ok(Batch::default()) };
        leader.oracle.end_round();
        let effects = std::mem::take(&mut leader.effects);
        let entry = (!effects.is_empty()).then(|| format::encode(&(cx.now, effects)));
        Ok(Batch { entry, ..std::mem::take(&mut leader.batch) })
    }
}
