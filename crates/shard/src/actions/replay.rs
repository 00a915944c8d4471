//! Keeps applications from the rows that a restore [has yet to write or replace](crate::table::superseded).

use super::{Act, Snapshot};
use crate::waits::Call;
use leasehold_machine::contract::{Context, OldRestore};
use leasehold_machine::rows::NEWEST;
use leasehold_proto::*;

/// For a call that tells of rows. The restore's own marker is not hidden, since `status` reads it.
pub(super) fn admit(s: &Snapshot, call: &Call) -> Act<()> {
    let at = match call.request {
        Request::Get(Get { at, .. }) | Request::Scan(Scan { at, .. }) if at != Timestamp::NONE => at,
        Request::Get(_) | Request::Scan(_) => call.fresh.unwrap_or(NEWEST),
        _ => NEWEST,
    };
    let key = match &call.request {
        Request::Lock(lock) => return admit_lock(s, lock, call.restores),
        _ if !may_lack_rows(s, at) || call.restores => None,
        Request::Get(get) if is_left_unfinished(s) || s.state.missing.superseded.has_old_versions(at) => {
            get.keys.iter().find(is_hidden)
        }
        Request::Scan(Scan { start, end, .. }) => {
            (is_hidden(&start) || end.is_none() || *end > prefix_end(RESTORE_MARKER)).then_some(start)
        }
        _ => None,
    };
    refuse(s, key)
}

/// Also a commit's lock that tells nothing, since the restore would replace what that commit writes.
pub(super) fn admit_lock(s: &Snapshot, lock: &Lock, restores: bool) -> Act<()> {
    if restores { Ok(()) } else { admit_keys(s, lock.keys.iter().map(|(key, _)| key), NEWEST) }
}

/// For keys that are absent, or whose rows are to be changed: the restore may write those again.
pub(super) fn admit_keys(s: &Snapshot, mut keys: impl Iterator<Item: AsRef<[u8]>>, at: Timestamp) -> Act<()> {
    if may_lack_rows(s, at) { refuse(s, keys.find(is_hidden)) } else { Ok(()) }
}

/// Whether it would be refused, if the node's read of the marker should find one.
pub fn awaits_marker(cx: &Context, request: &Request) -> bool {
    cx.old_restore == OldRestore::Unknown
        && match request {
            Request::Get(get) => get.keys.iter().any(|key| is_hidden(&key)),
            Request::Scan(_) | Request::Lock(_) | Request::Prewrite(_) | Request::Commit(_) => true,
            _ => false,
        }
}

/// By 0.4.0. Nothing says which of its rows are old, or which snapshots lack them.
fn is_left_unfinished(s: &Snapshot) -> bool {
    s.cx.old_restore != OldRestore::None
}

fn may_lack_rows(s: &Snapshot, at: Timestamp) -> bool {
    is_left_unfinished(s) || s.state.missing.superseded.affects(at)
}

fn is_hidden(key: &impl AsRef<[u8]>) -> bool {
    !key.as_ref().starts_with(RESTORE_MARKER)
}

fn refuse(s: &Snapshot, key: Option<impl AsRef<[u8]>>) -> Act<()> {
    match key.map(|key| Key::copy_from_slice(key.as_ref())) {
        None => Ok(()),
        key if is_left_unfinished(s) || s.state.missing.superseded.is_replaying() => {
            Err(Response::Damaged { shard: s.shard, key }.into())
        }
        _ => Err(Response::TooOld.into()),
    }
}
