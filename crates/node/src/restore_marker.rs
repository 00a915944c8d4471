//! Finds out whether 0.4.0 has left a restore unfinished.
//!
//! Invariant: until a cluster that may have run 0.4.0 has format 8, no shard here serves programs unless a read has found no marker.
//!
//! That release closed no shard. It left only a row, which one shard has. So each node reads that row, as a client would, and logs
//! nothing. Once it is gone it does not matter again, since a later restore closes the shards itself. Format 7 is not enough, since
//! 0.4.1's `finalize` went ahead while the row's shard was down.

use super::io::Io;
use super::oracle_client::Asker;
use super::transport::message::Work;
use leasehold_machine::contract::{Caller, OldRestore, ReplyTo};
use leasehold_proto::{ClusterMap, Format, Get, RESTORE_MARKER, Request, Response, Timestamp};
use std::sync::{Arc, Mutex};

/// From this one on a restore closes the shards itself.
const CLOSES_SHARDS: Format = 7;

/// What the reads have shown. A node's reactors share it.
#[derive(Clone, Default)]
pub(super) struct RestoreMarker(Arc<Mutex<OldRestore>>);

impl RestoreMarker {
    pub fn old_restore(&self, map: &ClusterMap) -> OldRestore {
        // `has` says what the nodes may write, and this is about what an earlier release may have left.
        if map.format >= 8 { OldRestore::None } else { *self.0.lock().unwrap() }
    }

    pub fn hear_of_founding(&self, first: &ClusterMap) {
        if first.format >= CLOSES_SHARDS {
            *self.0.lock().unwrap() = OldRestore::None;
        }
    }

    pub fn hear(&self, response: &Response) {
        let found = match response {
            Response::Values { values, .. } if values == &[None] => OldRestore::None,
            // A row that is lost may have been there.
            Response::Values { .. } | Response::Damaged { .. } => OldRestore::Unfinished,
            _ => return,
        };
        let mut known = self.0.lock().unwrap();
        *known = found.max(*known);
    }
}

impl Io {
    /// At every heartbeat, so that it also notices when an operator deletes the row.
    pub fn read_restore_marker(&mut self) {
        if self.id == 0 || !self.place.is_first() || self.restore_marker.old_restore(&self.map) == OldRestore::None {
            return;
        }
        let caller = Caller { node: self.id, connection: Asker { witnessed: false }.connection() };
        let get = Request::Get(Get { at: Timestamp::NONE, keys: vec![RESTORE_MARKER.into()] });
        let shard = self.map.shard_of(RESTORE_MARKER);
        self.unrouted.push((shard, shard, Work::Call(ReplyTo { caller, id: self.now + 1 }, get, self.map.layout)));
    }
}
