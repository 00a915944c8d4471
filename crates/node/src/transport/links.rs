//! The table of whom this node can reach.
//!
//! Invariant: a link counts as working only while what is sent on it gets through.
//!
//! Every message carries the time at which it left, and echoes the last such time that came from its receiver on each
//! way. A node that has nothing to say sends an empty message for the sake of those echoes.
//!
//! Heartbeats are small and have a connection of their own, so they cross a link that loses only large packets. When work
//! is overdue they are therefore padded to a large packet's size, until one has got through. A link that is only slow
//! passes that test. The other kind falls silent, as after a clean cut. The same test follows when work passes an overdue
//! heartbeat, or a leader could stay in office by small answers, and expire the leases that its followers have renewed.
//!
//! Padding and relaying both add traffic, which a congested link cannot take. Its round trips grow before it loses
//! anything, so it is given that much longer. Only a group's small heartbeats go round it sooner, since leases depend on them.
//! A distance does not grow, and counts once.

use crate::health::Delay;
use leasehold_machine::timing::{ELECTION_TIMEOUT, HEARTBEAT, LINK_TIMEOUT, MS, TICK};
use leasehold_proto::NodeId;
use leasehold_proto::wire::Lane;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};

/// How long an echo waits for a message to ride on. A leader's next heartbeat comes sooner.
const ECHO_DELAY: u64 = HEARTBEAT + TICK;

/// A link whose round trips have lately been long gets up to this much more time before it is doubted.
const MAX_ALLOWANCE: u64 = 1_000 * MS;

/// The least time between two tests with padding, which a narrow link pays for.
pub const TEST_INTERVAL: u64 = 500 * MS;

/// A heartbeat that work has passed gets so much longer. A leader first tries to transfer its group, which padding would stop.
const FOR_A_TRANSFER: u64 = ELECTION_TIMEOUT + LINK_TIMEOUT;

/// A link that has become longer is known to be so after two such spans.
const SPAN: u64 = 250 * MS;

/// How long a helper is remembered that has relayed a peer's message. A waiter repeats its call every second.
const WAY_BACK: u64 = 3_000 * MS;

/// A link that loses large packets works for a moment now and then. It is steady once it has for this long.
const STEADY: u64 = 1_000 * MS;

/// Times on the clock of the node that issued them, plus a number that it draws at each start. Zero is none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stamps {
    sent: u64,
    echoes: Echoes,
    /// The echo that came last, and how long it has waited for this message.
    latest: (u64, u64),
    /// Of the sender.
    delay: Delay,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Echoes {
    work: u64,
    other: u64,
    /// By any way, to any reactor. It shows only how old a message can be.
    any: u64,
}

/// When the messages of one lane left that have had no echo, oldest first and to within a tick.
#[derive(Default)]
struct Unechoed(VecDeque<u64>);

impl Unechoed {
    /// Some seconds' worth.
    const MOST: usize = 256;

    fn sent(&mut self, now: u64) {
        if self.0.back().is_none_or(|last| now >= last + TICK) && self.0.len() < Unechoed::MOST {
            self.0.push_back(now);
        }
    }

    fn echoed(&mut self, through: u64) {
        while self.0.pop_front_if(|at| *at <= through).is_some() {}
    }

    fn age(&self, now: u64) -> u64 {
        self.0.front().map_or(0, |at| now - at)
    }
}

#[derive(Default)]
struct Link {
    /// The peer's last stamps.
    heard: Echoes,
    /// The last of them that came directly, and when.
    latest: (u64, u64),
    delay: Delay,
    /// Since when it has waited for an echo of them.
    owed_since: Option<u64>,
    /// The newest of this node's stamps that have come back directly.
    echoed: Echoes,
    unechoed_work: Unechoed,
    unechoed_other: Unechoed,
    /// The quickest round trip of this span and of the last, and when this one ends.
    quickest: [Option<u64>; 2],
    span_ends_at: u64,
    last_round_trip: u64,
    answered_at: Option<u64>,
    /// When the first message since then left.
    asked_at: Option<u64>,
    /// When the first work left since any was last echoed.
    work_sent_at: Option<u64>,
    padded_since: Option<u64>,
    work_padded_at: u64,
    next_test_at: u64,
    /// Beyond the usual patience, as of `answered_at`.
    allowance: u64,
    helper: Option<(NodeId, u64)>,
    steady_from: u64,
    /// Until when it counts as having just come back.
    back_until: u64,
}

pub struct Links {
    /// Of this node.
    pub delay: Delay,
    /// What this start of the node adds to its times.
    base: u64,
    links: BTreeMap<NodeId, Link>,
}

impl Links {
    pub fn new(base: u64) -> Links {
        Links { delay: Delay::default(), base, links: BTreeMap::new() }
    }

    pub fn retain(&mut self, keep: impl Fn(NodeId) -> bool) {
        self.links.retain(|id, _| keep(*id));
    }

    pub fn is_down(&self, now: u64, peer: NodeId) -> bool {
        self.links.get(&peer).is_some_and(|link| link.is_overdue(now, LINK_TIMEOUT))
    }

    /// Whether it has brought no answer for an election timeout, however congested it is.
    pub fn may_be_down(&self, now: u64, peer: NodeId) -> bool {
        self.links.get(&peer).and_then(|link| link.asked_at).is_some_and(|at| now >= at + ELECTION_TIMEOUT)
    }

    pub fn is_steady(&self, now: u64, peer: NodeId) -> bool {
        !self.is_down(now, peer) && self.links.get(&peer).is_none_or(|link| now >= link.steady_from)
    }

    pub fn answered_at(&self, peer: NodeId) -> Option<u64> {
        self.links.get(&peer)?.answered_at
    }

    /// Whether a round trip has just ended, and no other is even slightly late.
    pub fn is_sure(&self, now: u64, peer: NodeId) -> bool {
        let answered = |link: &Link| link.answered_at.is_some_and(|at| now < at + LINK_TIMEOUT);
        self.links.get(&peer).is_some_and(|link| answered(link) && !link.is_overdue(now, 2 * TICK))
    }

    /// The node through which the peer has lately gone round the link, unless the link has been seen to work since.
    pub fn way_back(&self, now: u64, peer: NodeId) -> Option<NodeId> {
        let link = self.links.get(&peer)?;
        let (helper, at) = link.helper.filter(|&(_, at)| link.echoed.work <= at)?;
        (now < at + LINK_TIMEOUT || now < at + WAY_BACK && !self.is_sure(now, peer)).then_some(helper)
    }

    /// What the peer sent with these stamps has reached this reactor, perhaps through another.
    pub fn delivered(&mut self, now: u64, peer: NodeId, stamps: Stamps, helper: Option<NodeId>) {
        let link = self.links.entry(peer).or_default();
        (link.heard.any, link.delay) = (stamps.sent, stamps.delay);
        link.helper = helper.map(|helper| (helper, now)).or(link.helper);
    }

    pub fn delay_of(&self, now: u64, peer: NodeId) -> Delay {
        let of = |link: &Link| if link.is_overdue(now, LINK_TIMEOUT) { Delay::MAX } else { link.delay };
        self.links.get(&peer).map(of).unwrap_or_default()
    }

    /// Whether it has been down for longer than one large call would explain. A peer that has just come back has old
    /// messages to read before it can echo a new one.
    pub fn is_silent(&self, now: u64, peer: NodeId) -> bool {
        self.links.get(&peer).is_some_and(|link| link.is_overdue(now, ELECTION_TIMEOUT) && now >= link.back_until)
    }

    /// Of its recent round trips with the peer.
    pub fn quickest(&self, peer: NodeId) -> u64 {
        self.links.get(&peer).and_then(|link| link.quickest.into_iter().flatten().min()).unwrap_or(0)
    }

    pub fn last_round_trip(&self, peer: NodeId) -> u64 {
        self.links.get(&peer).map_or(0, |link| link.last_round_trip)
    }

    /// When the newest work left that the peer has echoed.
    pub fn echoed_work(&self, peer: NodeId) -> u64 {
        self.links.get(&peer).map_or(0, |link| link.echoed.work)
    }

    pub fn lag_of(&self, now: u64, peer: NodeId) -> u64 {
        self.links.get(&peer).map_or(0, |link| link.unechoed_work.age(now).max(link.unechoed_other.age(now)))
    }

    /// For a message that has come directly: its own time on the way, and that of the last one in the other direction.
    pub fn round_trip(&self, now: u64, from: NodeId, Stamps { latest: (echo, waited), .. }: Stamps) -> Option<u64> {
        let echoed = self.links.get(&from)?.echoed;
        let sent_at = self.own(now, echo).filter(|&at| at > echoed.work.max(echoed.other))?;
        Some((now - sent_at).saturating_sub(waited))
    }

    /// The peers whose echoes can wait no longer.
    pub fn owed(&self, now: u64) -> impl Iterator<Item = NodeId> {
        self.links
            .iter()
            .filter(move |(_, link)| link.owed_since.is_some_and(|at| now >= at + ECHO_DELAY))
            .map(|(id, _)| *id)
    }

    pub fn stamps(&self, now: u64, to: NodeId) -> Stamps {
        let (echoes, (echo, at)) = self.links.get(&to).map(|link| (link.heard, link.latest)).unwrap_or_default();
        Stamps { sent: self.base + now, echoes, latest: (echo, now - at), delay: self.delay }
    }

    /// A message leaves directly. Returns whether to pad it.
    pub fn sending(&mut self, now: u64, to: NodeId, lane: Lane, wants_echo: bool) -> bool {
        let link = self.links.entry(to).or_default();
        link.owed_since = None;
        if wants_echo {
            link.asked_at.get_or_insert(now);
            (if lane == Lane::Work { &mut link.unechoed_work } else { &mut link.unechoed_other }).sent(now);
        }
        if lane == Lane::Work {
            link.work_sent_at.get_or_insert(now);
        } else if link
            .in_doubt_since()
            .is_some_and(|at| now >= link.next_test_at.max(at + LINK_TIMEOUT + link.allowance))
        {
            link.padded_since.get_or_insert(now);
        }
        // Work is padded too, or small entries could keep a leader in office. Now and then is enough to jam its connection.
        let pad = link.padded_since.is_some() && (lane != Lane::Work || now >= link.work_padded_at + HEARTBEAT);
        if pad && lane == Lane::Work {
            link.work_padded_at = now;
        }
        pad
    }

    /// A message has come directly.
    pub fn received(&mut self, now: u64, from: NodeId, lane: Lane, stamps: Stamps, wants_echo: bool, distance: u64) {
        let (Stamps { sent, echoes, .. }, round_trip) = (stamps, self.round_trip(now, from, stamps));
        let [work, other] = [echoes.work, echoes.other].map(|echo| self.own(now, echo).unwrap_or(0));
        let link = self.links.entry(from).or_default();
        *(if lane == Lane::Work { &mut link.heard.work } else { &mut link.heard.other }) = sent;
        if now > link.latest.1 + ELECTION_TIMEOUT && now > link.back_until + WAY_BACK {
            link.back_until = now + MAX_ALLOWANCE;
        }
        link.latest = (sent, now);
        if let Some(took) = round_trip {
            if now >= link.span_ends_at {
                (link.quickest, link.span_ends_at) = ([None, link.quickest[0]], now + SPAN);
            }
            link.quickest[0] = Some(link.quickest[0].map_or(took, |least| least.min(took)));
            link.last_round_trip = took;
        }
        if wants_echo {
            link.owed_since.get_or_insert(now);
        }
        link.echoed(now, work, other, round_trip.unwrap_or(0).saturating_sub(distance), distance);
    }

    /// A message with these stamps left after the one that it echoes.
    pub fn age(&self, now: u64, Stamps { echoes, .. }: Stamps) -> Option<u64> {
        [echoes.work, echoes.other, echoes.any].into_iter().filter_map(|echo| Some(now - self.own(now, echo)?)).min()
    }

    /// An echo of an earlier start of this node is all but certain to fall outside this range.
    fn own(&self, now: u64, echo: u64) -> Option<u64> {
        echo.checked_sub(self.base).filter(|&at| at <= now)
    }
}

impl Link {
    fn is_overdue(&self, now: u64, patience: u64) -> bool {
        self.asked_at.is_some_and(|at| now >= at + patience + self.allowance)
    }

    /// From when a message may have been too large: work without an echo, or another that work has passed.
    fn in_doubt_since(&self) -> Option<u64> {
        let passed = self.unechoed_other.0.front().copied().filter(|&at| at < self.echoed.work);
        self.work_sent_at.into_iter().chain(passed.map(|at| at + FOR_A_TRANSFER)).min()
    }

    /// `queued`: the round trip, without the distance.
    fn echoed(&mut self, now: u64, work: u64, other: u64, queued: u64, distance: u64) {
        if work <= self.echoed.work && other <= self.echoed.other {
            return;
        }
        if self.is_overdue(now, LINK_TIMEOUT) {
            self.steady_from = now + STEADY;
        }
        let faded = self.allowance.saturating_sub(now - self.answered_at.unwrap_or(now));
        self.allowance = faded.max(((4 * queued).saturating_sub(LINK_TIMEOUT) + distance).min(MAX_ALLOWANCE));
        (self.answered_at, self.asked_at) = (Some(now), None);
        if work > self.echoed.work {
            self.work_sent_at = None;
        }
        (self.echoed.work, self.echoed.other) = (work.max(self.echoed.work), other.max(self.echoed.other));
        self.unechoed_work.echoed(work);
        self.unechoed_other.echoed(other);
        if let Some(since) = self.padded_since.take_if(|since| other > *since) {
            // Work that anybody waits for is repeated. So this was lost, and no echo will ever say so.
            if self.unechoed_work.0.back().is_some_and(|last| last + LINK_TIMEOUT <= since) {
                self.unechoed_work.0.clear();
            }
            (self.work_sent_at, self.next_test_at) = (None, now + TEST_INTERVAL);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long work goes unanswered before the link is down, and before it is padded, after a round trip of `took`.
    fn patience_after(took: u64, distance: u64) -> [u64; 2] {
        let (mut here, mut there, began) = (Links::new(1 << 40), Links::new(1 << 41), 1_000 * MS);
        here.sending(began, 2, Lane::Work, true);
        there.received(began, 1, Lane::Work, here.stamps(began, 2), true, distance);
        let now = began + took;
        here.received(now, 2, Lane::Work, there.stamps(began, 1), true, distance);
        here.sending(now, 2, Lane::Work, true);
        let down = (0..).find(|ms| here.is_down(now + ms * MS, 2));
        [down, (0..).find(|ms| here.sending(now + ms * MS, 2, Lane::Pulse, true))].map(Option::unwrap)
    }

    #[test]
    fn a_link_that_has_become_longer_is_soon_known_to_be() {
        let (mut here, mut there) = (Links::new(1 << 40), Links::new(1 << 41));
        let quickest = [1, 60, 60, 60, 60, 60, 60].into_iter().zip(10..).map(|(took, step)| {
            let began = step * 100 * MS;
            here.sending(began, 2, Lane::Pulse, true);
            there.received(began, 1, Lane::Pulse, here.stamps(began, 2), true, 0);
            here.received(began + took * MS, 2, Lane::Pulse, there.stamps(began, 1), true, 0);
            here.quickest(2) / MS
        });
        assert_eq!(Vec::from_iter(quickest), [1, 1, 1, 1, 1, 60, 60]);
    }

    #[test]
    fn a_congested_link_gets_more_time_before_anything_is_added_to_it() {
        assert_eq!(
            [1, 30, 200, 5_000].map(|ms| patience_after(ms * MS, 0)),
            [[150; 2], [150; 2], [800; 2], [1_150; 2]]
        );
    }

    #[test]
    fn a_distance_counts_once_and_a_queue_on_a_long_link_as_on_any() {
        assert_eq!([70, 100, 270].map(|ms| patience_after(ms * MS, 70 * MS)), [[220; 2], [220; 2], [870; 2]]);
    }
}
