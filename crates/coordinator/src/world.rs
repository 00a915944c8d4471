//! What all of a coordinator's transactions share.

use crate::contention::Contention;
use crate::heartbeats::Heartbeats;
use crate::router::Router;
use crate::{Config, MS, Micros, Options};
use leasehold_proto::{GroupId, Timestamp, TxnId};

pub(crate) struct World {
    pub config: Config,
    pub router: Router,
    pub heartbeats: Heartbeats,
    pub contention: Contention,
    pub last_number: u64,
    /// When the latest commit began.
    pub committing_at: Micros,
}

impl World {
    pub fn now(&self) -> Micros {
        self.router.now
    }

    pub fn next_txn(&mut self, options: &Options) -> TxnId {
        self.last_number += 1;
        TxnId { coordinator: self.config.id, number: options.permissions().number(self.last_number) }
    }

    pub fn shard_of(&self, key: &[u8]) -> GroupId {
        self.router.map.shard_of(key)
    }

    /// A snapshot is pinned once it has used up a quarter of the history window.
    pub fn pin_age(&self) -> Micros {
        (self.router.map.history_ms / 4).saturating_mul(MS)
    }

    /// Above the client's last commit, and every timestamp of the oracle's that the coordinator has heard of.
    pub fn commit_floor(&mut self) -> Timestamp {
        let (last, issued) = self.config.last_commit.get();
        Timestamp(last.max(self.router.hear_issued(issued)).0 + 1)
    }

    /// How long a shard may wait for the oracle, to put a commit in order.
    pub fn commit_patience_ms(&self) -> u32 {
        self.config.timeout.div_ceil(2 * MS).try_into().unwrap_or(u32::MAX)
    }

    /// When an operation that has just made progress gives up.
    pub fn give_up_at(&self) -> Micros {
        self.now().saturating_add(self.config.timeout)
    }
}
