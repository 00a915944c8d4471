//! What a command costs. `measure under 20 ann: commit` tells its round trips, the messages to and from her coordinator,
//! and whether fewer than 20 went between nodes. Messages that follow her answer count too. Heartbeats and the oracle's
//! messages, which many transactions share, do not.
//!
//! The story must begin with `instant disks`, so that all the time is spent on links.

use super::Story;
use crate::net::Host;
use crate::time::{MS, Micros};
use crate::world::{Filter, Message, Packet, Setup};
use leasehold_proto::wire::Lane;
use std::collections::BTreeSet;

impl Story {
    pub(super) fn measure(&mut self, limit: usize, who: &str, command: &str) {
        // Between two of Raft's heartbeats.
        self.advance(self.world.now.next_multiple_of(100 * MS) + 12 * MS - self.world.now);
        let oracle: Vec<_> = self.world.map.meta.iter().copied().map(Host::Node).collect();
        let counts = move |it: &Packet| it.lane == Lane::Work && !oracle.contains(&it.from) && !oracle.contains(&it.to);
        let (hop, began) = (Setup::default().latency.0, self.world.now);
        self.world.catch(Filter { picks: Box::new(counts), copies: true });
        self.act(who, command);
        while self.is_busy(who) {
            self.advance(hop / 10);
        }
        let round_trips = ((self.world.now - began) / hop) as f64 / 2.0;
        self.advance(5 * MS);
        self.world.stop_catching();
        let packets = self.world.take_caught();
        let between = packets.iter().filter(|it| matches!((it.from, it.to), (Host::Node(_), Host::Node(_)))).count();
        let (own, between) =
            (packets.len() - between, if between < limit { format!("under {limit}") } else { between.to_string() });
        self.output.push(format!("{round_trips} round trips, {own} messages, and {between} between nodes"));
    }

    pub(super) fn watch_questions(&mut self, time: Micros) {
        let is_one = |it: &Packet| matches!(&it.message, Message::Peer(message) if message.kind() == "question");
        self.world.catch(Filter { picks: Box::new(is_one), copies: true });
        self.advance(time);
        self.world.stop_catching();
        let nodes = BTreeSet::from_iter(self.world.take_caught().iter().flat_map(|it| [it.from, it.to]));
        self.output.push(format!("{} nodes took part", nodes.len()));
    }
}
