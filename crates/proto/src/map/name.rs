//! What operators call a cluster.
//!
//! Invariant: a client works only under the cluster's latest name.
//!
//! Two disks of the meta group that an unsafe recovery gave up can serve as the whole cluster did, to a client that hears nobody
//! else. Only its settings can tell it of the recovery. So that gives the cluster a new name, which no client may do without.

use super::{ClusterMap, RecoveryKind};
use crate::META;
use std::fmt;
use std::str::FromStr;

pub const CLUSTER_VARIABLE: &str = "LEASEHOLD_CLUSTER";

/// Such as `5f0c2a9be41d7733`, or `5f0c2a9be41d7733-1d6a03c2b9e1` once an unsafe recovery of the meta group has renamed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub struct ClusterName {
    /// [`ClusterMap::cluster`].
    pub id: u64,
    /// The term of the recovery that gave it this name, or zero.
    pub recovery: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected a cluster's name as `leasehold status` prints it, such as 5f0c2a9be41d7733")]
pub struct NotAName;

/// Why a client must not use a node. "It" is that node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WrongName {
    #[error("it belongs to cluster {found}, and not to {wanted}: check --cluster or {CLUSTER_VARIABLE}")]
    OtherCluster { found: ClusterName, wanted: ClusterName },
    #[error("it has missed the recovery that named the cluster {0}, so its data may be old")]
    Missed(ClusterName),
    #[error(
        "an unsafe recovery has given the cluster a new name. Restart this client or gateway with {CLUSTER_VARIABLE}={0} or \
         --cluster {0}, and keep that in its settings"
    )]
    Renamed(ClusterName),
}

impl fmt::Display for ClusterName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.recovery {
            0 => write!(f, "{:016x}", self.id),
            recovery => write!(f, "{:016x}-{recovery:x}", self.id),
        }
    }
}

impl FromStr for ClusterName {
    type Err = NotAName;

    fn from_str(text: &str) -> Result<ClusterName, NotAName> {
        let text = text.trim();
        let (id, recovery) = text.split_once('-').unwrap_or((text, "0"));
        let number = |digits| u64::from_str_radix(digits, 16).map_err(|_| NotAName);
        let name = ClusterName { id: number(id)?, recovery: number(recovery)? };
        (name.id != 0 && name.to_string().eq_ignore_ascii_case(text)).then_some(name).ok_or(NotAName)
    }
}

impl ClusterMap {
    pub fn name(&self) -> ClusterName {
        self.names().next_back().expect("it has its first")
    }

    fn names(&self) -> impl DoubleEndedIterator<Item = ClusterName> {
        let renaming = self.recoveries.0.of(META).filter(|it| it.kind == RecoveryKind::Renaming);
        [0].into_iter().chain(renaming.map(|it| it.term)).map(|recovery| ClusterName { id: self.cluster, recovery })
    }

    /// Whether the cluster is called so, or once was.
    pub fn has_had_name(&self, name: ClusterName) -> bool {
        self.names().any(|own| own == name)
    }

    /// Whether a client may use this map. One that was given no name suits any cluster that has its first.
    pub fn check_name(&self, given: Option<ClusterName>) -> Result<(), WrongName> {
        let (found, wanted) = (self.name(), given.unwrap_or(ClusterName { id: self.cluster, recovery: 0 }));
        match wanted {
            _ if found == wanted => Ok(()),
            _ if found.id != wanted.id => Err(WrongName::OtherCluster { found, wanted }),
            _ if self.has_had_name(wanted) => Err(WrongName::Renamed(found)),
            _ => Err(WrongName::Missed(wanted)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Recovered;

    #[test]
    fn a_client_needs_the_latest_name() {
        let mut map = ClusterMap::new(7, vec![("a:1".into(), String::new())], 1, 1, 0).unwrap();
        let [first, second] = [0, 30].map(|recovery| ClusterName { id: 7, recovery });
        for (term, kind) in [(10, RecoveryKind::Intact), (20, RecoveryKind::Unsafe)] {
            map.recoveries.0.push(Recovered { group: META, term, kind });
        }
        let verdicts = |map: &ClusterMap| [None, Some(first), Some(second)].map(|name| map.check_name(name));
        assert_eq!(verdicts(&map), [Ok(()), Ok(()), Err(WrongName::Missed(second))]);
        map.recoveries.0.push(Recovered { group: META, term: 30, kind: RecoveryKind::Renaming });
        assert_eq!(verdicts(&map), [Err(WrongName::Renamed(second)), Err(WrongName::Renamed(second)), Ok(())]);
        let wanted = ClusterName { id: 8, ..second };
        assert_eq!(map.check_name(Some(wanted)), Err(WrongName::OtherCluster { found: second, wanted }));
    }

    #[test]
    fn a_name_parses_only_as_it_is_printed() {
        for (text, id, recovery) in [("000000000000002a", 42, 0), ("000000000000002a-1f", 42, 31)] {
            let name = ClusterName { id, recovery };
            assert_eq!((name.to_string(), text.parse()), (text.to_owned(), Ok(name)));
            assert_eq!(format!(" {}\n", text.to_uppercase()).parse(), Ok(name));
        }
        for text in
            ["", "2a", "0000000000000000", "+00000000000002a", "000000000000002a-", "000000000000002a-0", "prod"]
        {
            assert_eq!(text.parse::<ClusterName>(), Err(NotAName), "{text}");
        }
    }
}
