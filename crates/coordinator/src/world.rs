//! What all of a coordinator's transactions share.

use crate::contention::Contention;
use crate::heartbeats::Heartbeats;
use crate::router::Router;
use crate::{Config, Micros, Options};
use leasehold_proto::{GroupId, TxnId};

pub(crate) struct World {
    pub config: Config,
    pub router: Router,
    pub heartbeats: Heartbeats,
    pub contention: Contention,
    pub last_number: u64,
    /// Sums over all transactions.
    pub locked_bytes: usize,
    pub read_set_bytes: usize,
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

    /// When an operation that has just made progress gives up.
    pub fn give_up_at(&self) -> Micros {
        self.now().saturating_add(self.config.timeout)
    }
}
