//! Two builds in one cluster.
//!
//! Both run this code, so the old one would understand more than it should. The checks make up for that: before the
//! operator finalizes, no message may need the new format, and no folder may be given it.

use super::World;
use super::links::Message;
use crate::time::Micros;
use leasehold_proto::NodeId;
use leasehold_proto::format::{self, Format, NEWEST, OLDEST};
use rand::Rng;
use serde::{Serialize, de::DeserializeOwned};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Upgrade {
    /// The cluster is founded with the newest format.
    None,
    /// A node starts with the old build.
    Planned,
    /// A node starts with either build.
    Trying,
    /// A node starts with the new build.
    Rolling,
    /// The command's checks have passed. Its request may be late or lost.
    Finalizing,
}

impl Upgrade {
    /// The newest that may be in use.
    pub(super) fn format(self) -> Format {
        if matches!(self, Upgrade::None | Upgrade::Finalizing) { NEWEST } else { OLDEST }
    }
}

/// Checks that a message reads back, and gives the format that it is written in. Bytes are compared, since prefetched rows
/// stay on their node.
fn format_of<T: Serialize + DeserializeOwned>(message: &T) -> Format {
    let bytes = format::encode(message);
    assert_eq!(format::decode::<T>(&bytes).map(|read| format::encode(&read)).as_ref(), Ok(&bytes));
    bytes[0]
}

impl World {
    pub fn upgrade(&mut self) -> &mut Upgrade {
        &mut self.setup.upgrade
    }

    /// Until then the node starts with the old build, unless that would refuse its folder.
    pub fn go_back(&mut self, node: NodeId, until: Micros) {
        self.server(node).is_old_until = until;
    }

    /// The newest format of a node that starts now.
    pub(super) fn draw_build(&mut self, node: NodeId) -> Format {
        let goes_back = self.now < self.server(node).is_old_until && self.medium(node).folder.format <= OLDEST;
        match self.setup.upgrade {
            Upgrade::Trying => self.rng.random_range(OLDEST..=NEWEST),
            Upgrade::Planned => OLDEST,
            _ if goes_back => OLDEST,
            _ => NEWEST,
        }
    }

    /// It is, or is about to be. Until its restart it counts as down.
    pub fn is_shut_out(&self, node: NodeId) -> bool {
        self.setup.upgrade == Upgrade::Finalizing && self.status(node).is_some_and(|it| it.build.format < NEWEST)
    }

    pub(super) fn check_format(&self, message: &Message) {
        let needed = match message {
            _ if self.setup.upgrade == Upgrade::None => return,
            Message::Peer(message) => {
                assert!(format_of(message) <= message.format, "a message needs a later format than it says");
                message.format
            }
            Message::Call(_, call) => format_of(call),
            Message::Notice(_, notice) => format_of(notice),
            Message::PeerClosed(_) | Message::Closed(_) => return,
        };
        assert!(needed <= self.setup.upgrade.format(), "a message has format {needed} before the cluster has");
    }
}
