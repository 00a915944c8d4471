//! The sales that only [`super::Shape::Selling`] draws, in which counters, holds, guard keys and reverse scans meet.
//!
//! Each show has a few keys of its own, and is on sale for a moment. So the checks know nearly all that has happened to a key.

use super::Run;
use super::mix::pick;
use super::plan::{Action, Planner};
use crate::time::{MS, Micros, SECOND};
use crate::world::{Filter, Message, Packet};
use leasehold_coordinator::{Op, Options};
use leasehold_proto::{Expect, Key, Order, Request};
use rand::Rng;
use std::ops::Range;

pub const ON_SALE: Micros = 500 * MS;
pub const KEYS_OF_A_SHOW: usize = 16;

/// Where those are among a show's keys.
const SOLD: usize = 0;
const LEFT: Range<usize> = 1..6;
const ORDERS: Range<usize> = 6..10;
const SEATS: Range<usize> = 10..15;
const GUARD: usize = 15;

const WAIT: Micros = SECOND;

/// Those of each show in turn. The guard is its lowest.
pub fn keys(length: Micros) -> Vec<Key> {
    let name = |key| match key {
        SOLD => "sold".into(),
        GUARD => "guard".into(),
        _ if LEFT.contains(&key) => format!("left{key}"),
        _ if ORDERS.contains(&key) => format!("order{key}"),
        _ => format!("seat{{{key}}}"),
    };
    let of_show = |show| (0..KEYS_OF_A_SHOW).map(move |key| format!("show{show:03}/{}", name(key)).into());
    (0..length / ON_SALE).flat_map(of_show).collect()
}

fn lock(key: &Key) -> Action {
    Action::Run(Op::Lock { keys: vec![(key.clone(), Expect::Any)], wait: WAIT })
}

impl Run {
    /// Until the faults stop, the other shards of most transactions have to ask for their verdicts.
    pub(super) fn lose_verdicts(&mut self) {
        let is_lost = |packet: &Packet| {
            let Message::Call(_, call) = &packet.message else { return false };
            matches!(call.request, Request::Resolve { txn, .. } if txn.number % 5 < 3)
        };
        self.world.catch(Filter { picks: Box::new(is_lost), copies: false });
    }
}

impl Planner<'_> {
    pub(super) fn sale(&mut self, options: &mut Options) -> Vec<Action> {
        let role = self.rng.random_range(0..3);
        options.serializable = role == 0;
        match role {
            0 => self.counted_ticket(),
            1 => self.changed_basket(),
            _ => self.latecomer(),
        }
    }

    /// Reads the count, writes a ticket and adds one, at the same moment as others.
    fn counted_ticket(&mut self) -> Vec<Action> {
        let (sold, ticket) = (&self.keys[SOLD], pick(self.rng, &self.mix.keys));
        let (read, add) = (Action::Run(Op::Get(vec![sold.clone()])), Action::Add(sold.clone(), 1));
        let delay = Action::Sleep(self.rng.random_range(0..4 * (self.mix.setup.latency.1 + self.mix.setup.sync.1)));
        vec![Action::Meet(ON_SALE), read, lock(&ticket), Action::Write(ticket), add, delay, self.finish()]
    }

    /// Stocks the show, fills a basket, swaps its seat for the guard key, and buys fewer tickets than it took. After the last
    /// two steps another buyer asks for what they have freed.
    fn changed_basket(&mut self) -> Vec<Action> {
        use Action::*;
        let (left, guard, commit) =
            (pick(self.rng, &self.keys[LEFT]), &self.keys[GUARD], Run(Op::Commit { wait: WAIT }));
        let (order, seat) = (pick(self.rng, &self.keys[ORDERS]), pick(self.rng, &self.keys[SEATS]));
        let take = |amount| Run(Op::Take { key: left.clone(), amount, wait: WAIT });
        let [first, second] = self
            .rng
            .random::<[_; 2]>()
            .map(|secret| Run(Op::Detach { ttl: SECOND, secret, wait: WAIT, publish: Default::default() }));
        let offer = vec![(seat.clone(), Expect::Any)];
        let next_buyer = match self.rng.random_range(0..6) {
            0 => vec![Begin, Run(Op::SkipLocked { keys: offer, limit: 1 })],
            1 => vec![Begin, Run(Op::LockFirst(Box::new([offer].into_iter().collect())))],
            2 => vec![Begin, Run(Op::Lock { keys: offer, wait: 0 })],
            _ => Vec::new(),
        };
        let (returned, last_buyer) = if self.rng.random() { (2, take(2)) } else { (0, Add(left.clone(), -1)) };
        [
            vec![Add(left.clone(), 4), commit.clone()],
            vec![Begin, lock(&order), lock(&seat), take(4), first],
            vec![Resume, lock(guard), Run(Op::Unlock(vec![seat])), second],
            next_buyer,
            vec![Resume, Add(left.clone(), returned), Write(order), commit.clone()],
            vec![Begin, last_buyer, commit],
        ]
        .concat()
    }

    /// Stocks the show, takes tickets, and changes their number with each detach. After each step somebody looks at what is left.
    pub(super) fn resizing(&mut self, options: &mut Options) -> Vec<Action> {
        use Action::*;
        options.serializable = false;
        let (left, order) = (pick(self.rng, &self.keys[LEFT]), pick(self.rng, &self.keys[ORDERS]));
        let (commit, count) = (Run(Op::Commit { wait: WAIT }), Run(Op::Available(left.clone())));
        let take = |amount| Run(Op::Take { key: left.clone(), amount, wait: WAIT });
        if self.rng.random_ratio(1, 3) {
            let more = if self.rng.random() { take(self.rng.random_range(1..9)) } else { Add(left.clone(), -4) };
            return [vec![count; 8], vec![self.nap(), more, self.finish()]].concat();
        }
        let mut steps = vec![Add(left.clone(), 10), commit.clone(), Begin, count.clone(), lock(&order), take(8)];
        for _ in 0..self.rng.random_range(1..5) {
            for _ in 0..self.rng.random_range(0..3) {
                let more =
                    if self.rng.random_ratio(3, 4) { take(self.rng.random_range(1..4)) } else { Add(left.clone(), -1) };
                steps.push(if self.rng.random() { more } else { Add(left.clone(), self.rng.random_range(1..7)) });
            }
            steps.extend([
                Run(Op::Detach { ttl: SECOND, secret: self.rng.random(), wait: WAIT, publish: [].into() }),
                Begin,
            ]);
            if self.rng.random_ratio(1, 2) {
                steps.extend([take(self.rng.random_range(3..11)), commit.clone(), Begin]);
            }
            steps.extend([count.clone(), Resume]);
        }
        let last = if self.rng.random() {
            take(self.rng.random_range(1..7))
        } else {
            Add(left.clone(), self.rng.random_range(0..3))
        };
        steps.extend([last, if self.rng.random_ratio(1, 4) { Run(Op::GiveBack) } else { commit }, Begin, count]);
        steps
    }

    /// Lists the last rows of earlier shows, and after a while wants a key of this one.
    fn latecomer(&mut self) -> Vec<Action> {
        let (end, limit) = (Some(self.keys[GUARD].clone()), pick(self.rng, &[2, 3, 100]));
        let list = Op::Scan { start: Key::new(), end, limit, order: Order::reversed_if(self.rng.random()) };
        let key = if self.rng.random() { self.keys[GUARD].clone() } else { pick(self.rng, self.keys) };
        vec![
            Action::Run(list),
            Action::Sleep(self.rng.random_range(0..ON_SALE)),
            lock(&key),
            self.read(),
            self.finish(),
        ]
    }
}
