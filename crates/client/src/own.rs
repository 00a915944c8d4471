//! Tells this cluster's timestamps from those of another.
//!
//! Invariant: a cluster that has restored another's backup takes a timestamp only together with its cluster.
//!
//! Ann's consumer saves 700, and her cluster is restored from a backup. The new one may come to issue 700 too, and a watch from
//! there would skip all its commits before. So the bare number is refused. If she has a snapshot at 700 open, then this client
//! knows where the number is from.

use crate::{Client, Error, Result, Timestamp};
use leasehold_proto::format::New;
use leasehold_proto::{ClusterName, Response, SnapshotCall};
use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;
use std::sync::Mutex;

/// A timestamp that says which cluster has issued it. Its text is `TIMESTAMP@CLUSTER`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ClusterTimestamp {
    at: Timestamp,
    cluster: u64,
}

impl ClusterTimestamp {
    /// The cluster's name is as `leasehold status` prints it. Any that it has had will do.
    pub fn new(at: Timestamp, cluster: &str) -> Result<ClusterTimestamp> {
        let name = cluster.parse::<ClusterName>().map_err(|why| Error::Invalid(why.to_string()))?;
        Ok(ClusterTimestamp { at, cluster: name.id })
    }

    pub fn timestamp(self) -> Timestamp {
        self.at
    }

    pub fn cluster(self) -> String {
        ClusterName { id: self.cluster, recovery: 0 }.to_string()
    }
}

impl fmt::Display for ClusterTimestamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}@{}", self.at, self.cluster())
    }
}

impl FromStr for ClusterTimestamp {
    type Err = Error;

    fn from_str(text: &str) -> Result<ClusterTimestamp> {
        let parts = text.trim().split_once('@').and_then(|(at, cluster)| Some((at.parse().ok()?, cluster)));
        let (at, cluster) = parts.ok_or_else(|| Error::Invalid(format!("{text:?} is not TIMESTAMP@CLUSTER")))?;
        ClusterTimestamp::new(Timestamp(at), cluster)
    }
}

/// How many of a client's snapshots are open at each timestamp.
#[derive(Default)]
pub(crate) struct OpenSnapshots(Mutex<BTreeMap<Timestamp, usize>>);

impl OpenSnapshots {
    pub fn opened(&self, at: Timestamp) {
        *self.0.lock().unwrap().entry(at).or_default() += 1;
    }

    pub fn closed(&self, at: Timestamp) {
        let mut all = self.0.lock().unwrap();
        if let Some(count @ 2..) = all.remove(&at) {
            all.insert(at, count - 1);
        }
    }

    fn has(&self, at: Timestamp) -> bool {
        self.0.lock().unwrap().contains_key(&at)
    }
}

impl Client {
    /// For a timestamp that this client has just been given, such as a commit's. Save the result, and not the bare number.
    pub fn with_cluster(&self, at: Timestamp) -> ClusterTimestamp {
        ClusterTimestamp { at, cluster: self.map().cluster }
    }

    /// Fails if it may be another cluster's.
    pub(crate) async fn expect_own_bare(&self, at: Timestamp) -> Result<Timestamp> {
        if !self.open_snapshots().is_some_and(|open| open.has(at)) {
            self.expect_never_restored().await?;
        }
        Ok(at)
    }

    pub(crate) async fn expect_own(&self, given: ClusterTimestamp) -> Result<Timestamp> {
        if given.cluster == self.map().cluster {
            return Ok(given.at);
        }
        self.expect_never_restored().await?;
        Err(Error::Invalid(format!("the timestamp {given} is from another cluster")))
    }

    /// After a restore, what is from another cluster is no mistake: its history has gone. The map cannot say, since an idle
    /// client's is old. A leader of 0.5.0 may vouch for any timestamp since its restore, so this asks about one from before.
    pub(crate) async fn expect_never_restored(&self) -> Result<()> {
        match self.snapshot_call(SnapshotCall::Vouch(New(Timestamp::NONE))).await? {
            Response::Done => Ok(()),
            refusal => Err(refusal.into()),
        }
    }
}

#[test]
fn a_timestamp_with_its_cluster_reads_back_under_any_of_its_names_and_no_beginning_of_one_does() {
    let (given, text) = (ClusterTimestamp { at: Timestamp(700), cluster: 0xc0ffee }, "700@0000000000c0ffee");
    assert_eq!(given.to_string(), text);
    assert!(["\r\n", "-1d6a"].iter().all(|end| format!("{text}{end}").parse() == Ok(given)));
    assert!((0..text.len()).all(|length| text[..length].parse::<ClusterTimestamp>().is_err()));
}
