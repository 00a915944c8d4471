//! What operators call a cluster.
//!
//! Invariant: a name is written in one way, and that text parses back to it.

use super::ClusterMap;
use std::fmt;
use std::str::FromStr;

pub const CLUSTER_VARIABLE: &str = "LEASEHOLD_CLUSTER";

/// Such as `5f0c2a9be41d7733`, or `5f0c2a9be41d7733-1d6a03c2b9e1` once an unsafe recovery of the meta group has renamed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct ClusterName {
    /// [`ClusterMap::cluster`].
    pub id: u64,
    /// The term of the recovery that gave it this name, or zero.
    pub recovery: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected a cluster's name as `leasehold status` prints it, such as 5f0c2a9be41d7733")]
pub struct NotAName;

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
        ClusterName { id: self.cluster, recovery: 0 }
    }

    /// Whether the cluster is called so, or once was.
    pub fn has_had_name(&self, name: ClusterName) -> bool {
        name == self.name()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
