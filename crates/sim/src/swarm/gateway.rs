//! Coordinators that run transactions on behalf of a remote application.
//!
//! Unlike the real gateway, these never roll a silent application's transaction back, and pass its commit on when it
//! wakes. So P4 and P6 rest on what the heartbeats tell the shard.

use super::{Cue, Run};
use crate::history::TxnRecord;
use crate::net::Host;
use crate::time::{MS, Micros};
use crate::trouble::Trouble;
use crate::world::{Fault, TxnIndex};
use leasehold_proto::limits::heartbeat_interval_ms;
use rand::Rng;

impl Run {
    pub(super) fn ping(&mut self, txn: TxnIndex) {
        if !self.is_current(txn) {
            return;
        }
        let &TxnRecord { app, lease_ms, .. } = &self.world.history.txns[txn];
        if !self.world.is_paused(app) {
            let age = self.within(10 * MS);
            self.world.vouch(txn, age);
        }
        self.cues.push(self.world.now + heartbeat_interval_ms(lease_ms) * MS, Cue::Ping(txn));
    }

    /// In half of all cases the gateway fails too, before the lease has run out.
    pub(super) fn pause_behind_gateway(&mut self, app: usize, lasting: Micros) {
        self.strike(Fault::Absent(app), lasting);
        if self.world.rng.random() {
            let after = self.within(lasting.min(Micros::from(self.mix.lease_ms) * MS));
            self.cues.push(self.world.now + after, Cue::GatewayFault(app));
        }
    }

    pub(super) fn gateway_fault(&mut self, app: usize) {
        if !self.world.is_alive(app) || !self.world.timeline.has(Trouble::Silent(app), self.world.now) {
            return;
        }
        let (host, lasting) = (Host::App(app), self.within(2 * Micros::from(self.mix.lease_ms) * MS));
        let fault = match self.world.rng.random_range(0..4) {
            kill @ 0..2 => {
                self.world.kill_app(app, kill == 0);
                return self.add_app();
            }
            2 => Fault::Pause { host, suspend: false },
            _ => self.cut(host, self.world.nodes().map(Host::Node)),
        };
        self.strike(fault, lasting);
    }
}
