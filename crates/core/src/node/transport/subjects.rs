//! What a message is about, for whoever judges what its loss excuses.

use super::message::{Body, Part, PeerMessage, Work};
use leasehold_proto::{GroupId, Heartbeat, Request};

impl PeerMessage {
    /// The groups that it has something for, each with the coordinator's heartbeat if that is what it is.
    pub fn subjects(&self) -> impl Iterator<Item = (GroupId, Option<&Heartbeat>)> {
        self.parts.iter().filter_map(|part| match part {
            Part::Replica { group, body: Body::LeaseHeartbeat(noted), .. } => Some((*group, Some(&noted.beat))),
            Part::ForLeader { group, work: Work::Call(_, Request::Heartbeat(beat), _), .. } => {
                Some((*group, Some(beat)))
            }
            Part::Replica { group, .. } | Part::ForLeader { group, .. } => Some((*group, None)),
            _ => None,
        })
    }
}
