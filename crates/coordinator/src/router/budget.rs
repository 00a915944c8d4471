//! What a coordinator may send for one group beside first tries.
//!
//! Invariant: however slow or silent a group is, it gets no more than five such messages a second from a coordinator,
//! after a short burst for each leader.
//!
//! A call is repeated only for a new leader, or on the answer to one of these messages, so this bounds repeats too.

use crate::{MS, Micros};

/// Each message is paid off in this time.
const PRICE: Micros = 200 * MS;
/// Enough for a check, and for three searches of three replicas.
const BURST: Micros = 10;

#[derive(Clone, Copy, Default)]
pub(super) struct Budget {
    paid_off_at: Micros,
    has_moved: bool,
}

impl Budget {
    pub fn spend(&mut self, now: Micros, messages: usize) -> bool {
        self.spend_within(now, messages, BURST)
    }

    /// For what can wait. It leaves enough to find a leader that fails next.
    pub fn spend_spare(&mut self, now: Micros, messages: usize) -> bool {
        self.spend_within(now, messages, BURST / 2)
    }

    /// The first under each leader is free. Checks of its backlog would otherwise keep the move from relieving it.
    pub fn spend_on_move(&mut self, now: Micros) -> bool {
        !std::mem::replace(&mut self.has_moved, true) || self.spend_spare(now, 1)
    }

    fn spend_within(&mut self, now: Micros, messages: usize, burst: Micros) -> bool {
        let paid_off_at = self.paid_off_at.max(now) + messages as Micros * PRICE;
        let affordable = paid_off_at <= now + burst * PRICE;
        if affordable {
            self.paid_off_at = paid_off_at;
        }
        affordable
    }
}
