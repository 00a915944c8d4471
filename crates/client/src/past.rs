//! Snapshots of the past, and those that the cluster keeps under a name.

use crate::{Client, ClusterTimestamp, Error, NamedSnapshot, Result, Snapshot, Timestamp};
use leasehold_coordinator::Op;
use leasehold_proto::format::New;
use leasehold_proto::limits::MAX_NAME_BYTES;
use leasehold_proto::{DEFAULT_KEEP_MS, META, NameChange, Past, Request, Response, SnapshotCall, Undated};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

/// Each further try of a `keep` takes an election, or a drop of the same name.
const MOST_TRIES: usize = 16;

/// Which snapshot to read. Also made from a [`Timestamp`], a [`ClusterTimestamp`] or a [`SystemTime`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum At {
    /// A restored cluster takes it only while this client has a snapshot open there.
    Timestamp(Timestamp),
    ClusterTimestamp(ClusterTimestamp),
    /// By the clock of the node that led the meta group then.
    Time(SystemTime),
    /// As given to [`Snapshot::keep`].
    Name(String),
}

impl From<Timestamp> for At {
    fn from(at: Timestamp) -> At {
        At::Timestamp(at)
    }
}

impl From<ClusterTimestamp> for At {
    fn from(at: ClusterTimestamp) -> At {
        At::ClusterTimestamp(at)
    }
}

impl From<SystemTime> for At {
    fn from(time: SystemTime) -> At {
        At::Time(time)
    }
}

impl Client {
    /// The committed state as it was. It fails with [`Error::TooOld`] if that is no longer kept, or may be
    /// of a cluster whose backup was restored here. It fails with [`Error::Invalid`]
    /// for the future, an unknown name, or a time around which commits were made without the meta group.
    pub async fn snapshot_at(&self, at: impl Into<At>) -> Result<Snapshot> {
        let past = match at.into() {
            At::Timestamp(at) => Past::Timestamp(self.expect_own_bare(at).await?),
            At::ClusterTimestamp(at) => Past::Timestamp(self.expect_own(at).await?),
            At::Time(time) => Past::Timestamp(self.timestamp_of(time).await?),
            At::Name(name) => Past::Name(name),
        };
        Snapshot::take(self, Op::StartAt(past)).await
    }

    async fn timestamp_of(&self, time: SystemTime) -> Result<Timestamp> {
        let micros = time.duration_since(UNIX_EPOCH).map_or(0, |it| it.as_micros().try_into().unwrap_or(u64::MAX));
        let at = match self.snapshot_call(SnapshotCall::Find(Past::Time(micros))).await? {
            Response::Readable(at) => return Ok(at),
            Response::MayBeUndated(New(at)) => at,
            refusal => return Err(refusal.into()),
        };
        match self.undated(at).await.map(|all| Undated::around(&all, at)) {
            Ok(None) => Ok(at),
            Ok(Some(stretch)) => Err(Error::Invalid(format!("that time cannot be placed: {stretch}"))),
            Err(Error::Unavailable(why)) => Err(Error::Unavailable(format!(
                "{why}. Every shard must confirm that the timestamp {at} has no commit from after that time"
            ))),
            Err(error) => Err(error),
        }
    }

    /// Every shard's stretches that begin by `at`, as far as their history is kept. No more can come.
    #[doc(hidden)]
    pub async fn undated(&self, at: Timestamp) -> Result<Vec<Undated>> {
        let mut all = Vec::new();
        for answer in self.call_portions(self.portions(), Request::Undated(New(at))).await? {
            let Response::Undated(New(stretches)) = answer else { return Err(answer.into()) };
            all.extend(stretches);
        }
        Ok(all)
    }

    /// By name. A certificate with prefixes sees only those that were named under the same prefixes.
    pub async fn snapshots(&self) -> Result<Vec<NamedSnapshot>> {
        match self.snapshot_call(SnapshotCall::List).await? {
            Response::Snapshots(all) => Ok(all),
            refusal => Err(refusal.into()),
        }
    }

    /// Frees a name that [`Client::snapshots`] lists, and says whether there was one. Whoever has it open can read on.
    pub async fn drop_snapshot(&self, name: &str) -> Result<bool> {
        let found = self.snapshots().await?.into_iter().find(|snapshot| snapshot.name == name);
        let Some(NamedSnapshot { name, at, .. }) = found else { return Ok(false) };
        self.drop_snapshot_at(name, at, self.timestamp().await?).await.map(|()| true)
    }

    /// Frees the name only if it has this snapshot, and has not been kept since `heard`. So a call that comes late does no harm.
    #[doc(hidden)]
    pub async fn drop_snapshot_at(&self, name: String, at: Timestamp, heard: Timestamp) -> Result<()> {
        self.change_name(NameChange { name, at, keep_ms: None, heard }).await
    }

    async fn change_name(&self, mut change: NameChange) -> Result<()> {
        for _ in 0..MOST_TRIES {
            match self.snapshot_call(SnapshotCall::Change(New(change.clone()))).await? {
                Response::Done => return Ok(()),
                Response::Timestamp(heard) => change.heard = heard,
                refusal => return Err(refusal.into()),
            }
        }
        Err(Error::Unavailable("others keep dropping that name".into()))
    }

    pub(crate) async fn snapshot_call(&self, call: SnapshotCall) -> Result<Response> {
        let owner = self.permissions.as_ref().map_or(0, |permissions| permissions.owner());
        Ok(self.call_leader(META, Request::Snapshot(owner, Box::new(call))).await?.response)
    }
}

impl Snapshot {
    /// Has the cluster keep this under a name, for a day unless told otherwise, and for at most 30. Call it again for more
    /// time. A name that another snapshot has is refused.
    pub async fn keep(&self, name: &str, keep: Option<Duration>) -> Result<()> {
        if name.len() > MAX_NAME_BYTES {
            return Err(Error::Invalid(format!("a snapshot's name has 1 to {MAX_NAME_BYTES} bytes")));
        }
        let keep_ms = keep.map_or(DEFAULT_KEEP_MS, |keep| keep.as_millis().try_into().unwrap_or(u64::MAX));
        let (db, at) = (self.client(), self.timestamp());
        db.change_name(NameChange { name: name.into(), at, keep_ms: Some(keep_ms), heard: db.timestamp().await? }).await
    }
}
