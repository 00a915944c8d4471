//! Goes on after an operator has accepted that the end of the meta group's log is lost.
//!
//! Invariant: no timestamp, epoch or node number of the lost entries is used again.
//!
//! Until every shard's leader has answered, the oracle issues nothing and the map does not change. The leader then has the
//! highest timestamp and the newest map that survive. Those may be as old as its own disk, so it leaps far past them.
//! The unsafe recovery's term grows with the microseconds of the calendar, and so makes up for a disk of any age.

use leasehold_machine::contract::{Context, GroupMessage, Output};
use leasehold_machine::roll_call::RollCall;
use leasehold_proto::{ClusterMap, GroupId, Layout, META, Recovered, RecoveryKind, Timestamp};

/// More than the lost entries can have used, even if the operator's clock is wrong.
const LEAP_MICROS: u64 = 7 * 86_400_000_000;
const LEAP_EPOCHS: u64 = 1 << 20;
const LEAP_NODES: u64 = 1 << 12;

pub struct UnsafeRecovery {
    shards: RollCall,
    highest: Timestamp,
}

impl UnsafeRecovery {
    pub fn new(term: u64, layout: Layout) -> UnsafeRecovery {
        UnsafeRecovery { shards: RollCall::new(term, layout), highest: Timestamp::NONE }
    }

    pub fn term(&self) -> u64 {
        self.shards.term
    }

    pub fn ask(&mut self, micros: u64) -> Vec<Output> {
        self.shards.ask(micros, GroupMessage::AskHighest { unsafe_recovery: self.term() })
    }

    /// After the last answer, returns the timestamp to go on above.
    pub fn answered(&mut self, shard: GroupId, term: u64, highest: Timestamp, layout: Layout) -> Option<Timestamp> {
        self.highest = self.highest.max(highest);
        // Twice the term, since elections make ticks pass a little faster than time.
        let tick = (self.highest.tick() + LEAP_MICROS).max(self.term().saturating_mul(2));
        self.shards.answered(shard, term, layout).then(|| Timestamp::from_tick(tick))
    }

    /// For the operator.
    pub fn waiting(&self) -> String {
        let shards = self.shards.awaited();
        format!("after accept-risk it issues no timestamp until every shard has a leader; it waits for {shards}")
    }
}

/// Whether only an unsafe recovery explains that the cluster has `issued` a timestamp so far beyond the oracle's own.
pub fn has_leapt(own: Timestamp, issued: Timestamp) -> bool {
    issued.tick().saturating_sub(own.tick()) >= LEAP_MICROS / 2
}

/// Of the recovery under way. `recovered` is the term of the last that has ended.
pub fn kind(cx: &Context, recovered: u64) -> RecoveryKind {
    if cx.risked > recovered { RecoveryKind::Renaming } else { RecoveryKind::Intact }
}

/// Lists a shard's recovery, unless its leader has missed the one before. `last` is the term that it has for that.
pub fn list(map: &mut ClusterMap, recovered: Recovered, last: u64) {
    let exists = (recovered.group as usize) < map.shards.len();
    if exists && map.recoveries.0.last_term(recovered.group) == last && (last + 1..1 << 62).contains(&recovered.term) {
        map.recoveries.0.push(recovered);
    }
}

/// Once the unsafe recovery of this term has ended. Any sooner, an old map would beat the survivors' newer one.
pub fn leap(map: &mut ClusterMap, term: u64, kind: RecoveryKind) {
    map.recoveries.0.push(Recovered { group: META, term, kind });
    map.epoch = (map.epoch + LEAP_EPOCHS).max(term / 1_000);
    map.last_node = (map.last_node + LEAP_NODES).max(term / 1_000_000);
}
