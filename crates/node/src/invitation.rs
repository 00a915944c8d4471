//! Which cluster an empty node may join.
//!
//! Invariant: an empty node joins only a cluster that it has been told of.
//!
//! The machines of an earlier cluster may still dial its address, and nothing that they send tells them from the right ones.

use super::{Event, Node};
use leasehold_proto::{ClusterMap, ClusterName};
use std::collections::BTreeSet;

/// So many clusters that dial in vain are named in the log.
const MAX_LOGGED: usize = 16;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Expected {
    /// It waits for `init` or `add-node`.
    #[default]
    None,
    /// Its machine's last one. `init` and `add-node` may name another.
    Remembered(ClusterName),
    /// Its flags name this one, and would again after its folder was emptied. So it takes no other.
    Required(ClusterName),
}

#[derive(Default)]
pub(super) struct Invitation {
    expected: Expected,
    logged: BTreeSet<u64>,
}

impl Invitation {
    pub fn new(expected: Expected) -> Invitation {
        Invitation { expected, logged: BTreeSet::new() }
    }
}

impl Node {
    /// An operator has named its cluster. It joins when that dials it.
    pub(super) fn admit(&mut self, cluster: ClusterName) -> Result<(), String> {
        self.check_free_for(cluster.id)?;
        if self.io.id == 0 {
            self.invitation.expected = match self.invitation.expected {
                Expected::Required(_) => Expected::Required(cluster),
                _ => Expected::Remembered(cluster),
            };
            self.io.outputs.events.push(Event::Admitted { cluster });
        }
        Ok(())
    }

    /// Whether an operator's command may put it into this cluster.
    pub(super) fn check_free_for(&self, cluster: u64) -> Result<(), String> {
        match (self.identity(), self.invitation.expected) {
            (Some((own, _)), _) if own != cluster => Err(format!("this node already belongs to cluster {own:016x}")),
            (None, Expected::Required(own)) if own.id != cluster => {
                Err(format!("this node was started with --cluster {own}: start it without that"))
            }
            _ => Ok(()),
        }
    }

    /// Of a cluster that has dialled this empty node.
    pub(super) fn is_invited_by(&mut self, map: &ClusterMap) -> bool {
        let Invitation { expected, logged } = &mut self.invitation;
        let is_expected =
            matches!(*expected, Expected::Remembered(own) | Expected::Required(own) if map.has_had_name(own));
        if !is_expected && logged.len() < MAX_LOGGED && logged.insert(map.cluster) {
            self.io.outputs.events.push(Event::Uninvited { cluster: map.name() });
        }
        is_expected
    }
}
