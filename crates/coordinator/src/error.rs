//! Why an operation failed, and what is safe to do next.

use crate::Token;
use leasehold_proto::{AbortReason, GroupId, Holder, Key, Overload, Timestamp};
use std::cell::RefCell;
use std::fmt::{self, Debug};

thread_local! {
    /// While [`Error::print_and_find`] runs: those that have been printed.
    static FOUND: RefCell<Option<Vec<Error>>> = const { RefCell::new(None) };
}

/// Do a transaction's work again only if [`Error::is_retry_safe`].
///
/// A failed read or lock call takes no lock and leaves the transaction usable, unless the error is
/// [`Error::RolledBack`]. A failed commit ends it.
#[derive(Clone, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The request breaks a limit or makes no sense.
    #[error("{0}")]
    Invalid(String),
    /// A call that would not wait met another transaction's lock.
    #[error("\"{}\" is locked by {}", .key.escape_ascii(), name(.holder))]
    Locked { key: Key, holder: Option<Box<Holder>> },
    /// `holder` is who was in the way at the end. It is `None` if the row's shard did not say in time.
    #[error("the wait for \"{}\" timed out: it is locked by {}", .key.escape_ascii(), name(.holder))]
    LockTimeout { key: Key, holder: Option<Box<Holder>> },
    /// The row is not what `lock_if` expected.
    #[error("\"{}\" does not have the expected value", .key.escape_ascii())]
    Unexpected { key: Key },
    /// A `take` could bring the counter below zero, or a negative `add` below what others have reserved.
    #[error("\"{}\" does not have enough left", .key.escape_ascii())]
    Insufficient { key: Key },
    /// A row changed after a start timestamp that cannot move, because it is pinned or something that was read has
    /// changed too. Or a serializable transaction has read it. `keys` has that row among others that may have changed, unless
    /// it is empty.
    #[error("write conflict: a row changed after the transaction's start timestamp")]
    Conflict { keys: Vec<Key> },
    /// A resumer has written, without reading or locking it, a row that an earlier owner had read and that has changed since.
    /// The same work would fail again.
    #[error(
        "write conflict: \"{}\" has changed since it was read before the detach, so lock or read it before you write it",
        .key.escape_ascii()
    )]
    StaleWrite { key: Key },
    /// The lock call was part of a cycle. The transaction keeps its earlier locks.
    #[error("deadlock: the lock call was part of a cycle of waiting transactions")]
    Deadlock,
    /// The transaction has lost its locks and can never commit.
    #[error("the transaction was rolled back: {}", explain(*.0))]
    RolledBack(AbortReason),
    /// New work was refused, and changed nothing. `shard` is the one that it was for, if the cause has one.
    #[error("the store is overloaded and refuses new work{}: {cause}", for_shard(*.shard))]
    Overloaded { cause: Overload, shard: Option<GroupId> },
    /// Most of a shard's disks are full. Reads, deletions and the transactions that had begun go on.
    #[error(
        "the disks of shard {shard} are full, so it refuses new writes until it has room again; see `leasehold status`"
    )]
    DiskFull { shard: GroupId },
    #[error("unavailable: {0}")]
    Unavailable(String),
    /// Also for the handle of another cluster, from whose backup this one may have been restored.
    #[error(
        "the timestamp or outcome is older than the history that the store keeps, or is of another cluster. A restored cluster \
         takes no bare timestamp: pass a cursor, or the timestamp together with its `cluster`"
    )]
    TooOld,
    /// The row is damaged on every replica that answers, or awaits a restore.
    /// With no key, that is a verdict or a record of the change feed.
    #[error("{} is damaged on every replica of shard {shard} that answers, or awaits a restore; see `leasehold status`", lost(.key))]
    Damaged { shard: GroupId, key: Option<Key> },
    /// The commit may or may not have happened. Ask for the token's outcome before doing the work again.
    #[error("the commit's outcome is unknown{}; ask for the outcome of {token}", .token.doubt)]
    Unknown { token: Token },
    /// The transaction has been detached, and is no longer this owner's.
    #[error("the transaction has been detached, and only its handle can resume it")]
    Detached,
    /// Another has resumed the hold, and may yet commit it or give it back. Try again later.
    #[error("the hold has been resumed by another, which may yet commit it or give it back: try again later")]
    AlreadyResumed,
    /// The hold's latest detach gave it another handle.
    #[error(
        "this handle has been replaced, or its detach never happened: only the handle of the hold's latest detach works"
    )]
    HandleReplaced,
    /// The call came after the transaction's commit, which took effect.
    #[error("the transaction has already committed")]
    Committed { at: Timestamp },
    /// This cluster cannot say what became of the transaction. One that was restored from a backup may hold its rows.
    #[error("the token {token} is not known to be from this cluster, so its transaction may have committed")]
    ForeignToken { token: Token },
    /// The certificate does not allow the call, or is not accepted at all.
    #[error("forbidden: {0}")]
    Forbidden(String),
    /// The nodes belong to another cluster than the one that this client connected to, speak another version of the
    /// protocol, or differ in their use of TLS.
    #[error("incompatible: {0}")]
    Incompatible(String),
}

impl From<leasehold_proto::Forbidden> for Error {
    fn from(forbidden: leasehold_proto::Forbidden) -> Error {
        Error::Forbidden(forbidden.to_string())
    }
}

/// As derived, but it reports to [`Error::print_and_find`].
impl Debug for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        _ = FOUND.try_with(|found| found.borrow_mut().iter_mut().for_each(|found| found.push(self.clone())));
        match self {
            Error::Invalid(why) => f.debug_tuple("Invalid").field(why).finish(),
            Error::Locked { key, holder } => {
                f.debug_struct("Locked").field("key", key).field("holder", holder).finish()
            }
            Error::LockTimeout { key, holder } => {
                f.debug_struct("LockTimeout").field("key", key).field("holder", holder).finish()
            }
            Error::Unexpected { key } => f.debug_struct("Unexpected").field("key", key).finish(),
            Error::Insufficient { key } => f.debug_struct("Insufficient").field("key", key).finish(),
            Error::Conflict { keys } => f.debug_struct("Conflict").field("keys", keys).finish(),
            Error::StaleWrite { key } => f.debug_struct("StaleWrite").field("key", key).finish(),
            Error::Deadlock => f.write_str("Deadlock"),
            Error::RolledBack(reason) => f.debug_tuple("RolledBack").field(reason).finish(),
            Error::Overloaded { cause, shard } => {
                f.debug_struct("Overloaded").field("cause", cause).field("shard", shard).finish()
            }
            Error::DiskFull { shard } => f.debug_struct("DiskFull").field("shard", shard).finish(),
            Error::Unavailable(why) => f.debug_tuple("Unavailable").field(why).finish(),
            Error::TooOld => f.write_str("TooOld"),
            Error::Damaged { shard, key } => f.debug_struct("Damaged").field("shard", shard).field("key", key).finish(),
            Error::Unknown { token } => f.debug_struct("Unknown").field("token", token).finish(),
            Error::Detached => f.write_str("Detached"),
            Error::AlreadyResumed => f.write_str("AlreadyResumed"),
            Error::HandleReplaced => f.write_str("HandleReplaced"),
            Error::Committed { at } => f.debug_struct("Committed").field("at", at).finish(),
            Error::ForeignToken { token } => f.debug_struct("ForeignToken").field("token", token).finish(),
            Error::Forbidden(why) => f.debug_tuple("Forbidden").field(why).finish(),
            Error::Incompatible(why) => f.debug_tuple("Incompatible").field(why).finish(),
        }
    }
}

impl From<Overload> for Error {
    fn from(cause: Overload) -> Error {
        Error::Overloaded { cause, shard: None }
    }
}

impl Error {
    pub fn is_overloaded(&self) -> bool {
        matches!(self, Error::Overloaded { .. })
    }

    pub(crate) fn overloaded((shard, cause): (GroupId, Overload)) -> Error {
        Error::Overloaded { cause, shard: Some(shard).filter(|&shard| shard != leasehold_proto::META) }
    }

    /// The `Debug` text of an application's error, and the values of this type that it holds.
    ///
    /// An arbitrary type cannot be downcast, but a derived `Debug` visits every field, and the alternate one of `anyhow` every cause.
    #[doc(hidden)]
    pub fn print_and_find(outer: &dyn Debug) -> (String, Vec<Error>) {
        FOUND.set(Some(Vec::new()));
        (format!("{outer:#?}"), FOUND.take().unwrap_or_default())
    }

    /// The transaction has not committed, so running it again cannot do its work twice.
    pub fn is_retry_safe(&self) -> bool {
        // A question about a token can be refused, and that says nothing of its transaction.
        let unanswered =
            matches!(self, Error::ForeignToken { .. } | Error::TooOld | Error::Forbidden(_) | Error::Incompatible(_));
        let is_unreadable = matches!(self, Error::Damaged { key: None, .. });
        !unanswered
            && !is_unreadable
            && !matches!(self, Error::Unknown { .. } | Error::Committed { .. })
            // The hold's latest handle may commit it, or have done so.
            && !matches!(self, Error::Detached | Error::HandleReplaced)
    }

    /// Running the transaction again, from its begin or its resume, is safe and may well succeed.
    //
    // Every interface takes this from here. It names each error, so that a new one does not compile until it is judged.
    pub fn is_transient(&self) -> bool {
        use AbortReason::*;
        match self {
            Error::Conflict { .. } | Error::Deadlock | Error::AlreadyResumed => true,
            Error::Overloaded { .. } | Error::Unavailable(_) => true,
            Error::RolledBack(Requested | Expired | NeverOpened | Conflict | Blocked) => true,
            // Somebody wanted it to end.
            Error::RolledBack(Aborted | MaxHold) => false,
            // The hold is gone, or is no longer this caller's.
            Error::RolledBack(HoldExpired | HoldRolledBack | Rebooted(_) | Detached) => false,
            Error::HandleReplaced | Error::Detached => false,
            // The application has asked for this answer, and decides what follows.
            Error::Locked { .. } | Error::LockTimeout { .. } => false,
            Error::Unexpected { .. } | Error::Insufficient { .. } => false,
            // The same call would fail in the same way.
            Error::Invalid(_) | Error::StaleWrite { .. } | Error::Forbidden(_) | Error::Incompatible(_) => false,
            // It takes a replica's return, or an operator.
            Error::Damaged { .. } => false,
            // It takes minutes, or an operator.
            Error::DiskFull { .. } => false,
            // It has committed, or may have.
            Error::Committed { .. } | Error::Unknown { .. } | Error::ForeignToken { .. } | Error::TooOld => false,
        }
    }

    /// What a resume is told of a hold that was rolled back for this reason. No repeat brings that back.
    pub(crate) fn hold_ended(reason: AbortReason) -> Error {
        Error::RolledBack(match reason {
            AbortReason::Expired => AbortReason::HoldExpired,
            _ if Error::RolledBack(reason).is_transient() => AbortReason::HoldRolledBack,
            _ => reason,
        })
    }

    /// What a resumer is told when it has ended and its hold may not have.
    pub fn given_back() -> Error {
        Error::Unavailable(
            "this resume has ended without a commit, but the hold may still be there: resume it again".into(),
        )
    }

    /// What a resumer is told in place of [`Error::TooOld`], which would say that its hold ended long ago.
    pub fn resumer_too_old() -> Error {
        Error::Unavailable(
            "a shard has dropped this resume's snapshot, but the hold may still be there: resume it again".into(),
        )
    }

    /// Who was in the way of a lock, if that is known.
    pub fn holder(&self) -> Option<&Holder> {
        match self {
            Error::Locked { holder, .. } | Error::LockTimeout { holder, .. } => holder.as_deref(),
            _ => None,
        }
    }

    /// Somebody wanted the transaction to end, so it must not take its locks again by itself.
    pub(crate) fn is_deliberate(&self) -> bool {
        matches!(self, Error::RolledBack(AbortReason::Aborted | AbortReason::MaxHold))
    }

    /// A stable name for reports and scripts.
    pub fn kind(&self) -> &'static str {
        match self {
            Error::Invalid(_) => "invalid",
            Error::Locked { .. } => "locked",
            Error::LockTimeout { .. } => "lock_timeout",
            Error::Unexpected { .. } => "unexpected",
            Error::Insufficient { .. } => "insufficient",
            Error::Conflict { .. } | Error::StaleWrite { .. } => "conflict",
            Error::Deadlock => "deadlock",
            Error::RolledBack(AbortReason::Expired | AbortReason::MaxHold | AbortReason::HoldExpired) => "expired",
            Error::RolledBack(AbortReason::Rebooted(_)) => "expired",
            Error::RolledBack(_) => "rolled_back",
            Error::Overloaded { .. } => "overloaded",
            Error::DiskFull { .. } => "disk_full",
            Error::Unavailable(_) => "unavailable",
            Error::TooOld | Error::ForeignToken { .. } => "too_old",
            Error::Damaged { .. } => "damaged",
            Error::Unknown { .. } => "unknown",
            Error::Detached => "detached",
            Error::AlreadyResumed => "already_resumed",
            Error::HandleReplaced => "replaced",
            Error::Committed { .. } => "committed",
            Error::Forbidden(_) => "forbidden",
            Error::Incompatible(_) => "incompatible",
        }
    }
}

fn name(holder: &Option<Box<Holder>>) -> String {
    holder.as_ref().map_or("another transaction".into(), ToString::to_string)
}

fn for_shard(shard: Option<GroupId>) -> String {
    shard.map_or(String::new(), |shard| format!(" for shard {shard}"))
}

fn lost(key: &Option<Key>) -> String {
    key.as_ref().map_or("a verdict or change record".into(), |key| format!("\"{}\"", key.escape_ascii()))
}

fn explain(reason: AbortReason) -> &'static str {
    match reason {
        AbortReason::Requested => "a rollback was requested",
        AbortReason::Expired => "its lease expired",
        AbortReason::NeverOpened => "its primary had no record of it",
        AbortReason::Conflict => "a row that it wrote had changed",
        AbortReason::Aborted => "an operator aborted it",
        AbortReason::MaxHold => "it was open for longer than its max_hold",
        AbortReason::Detached => "it was detached again",
        AbortReason::Blocked => "a row that it wrote was locked",
        AbortReason::HoldExpired => "the hold's lease expired, since nobody resumed it within its ttl",
        AbortReason::Rebooted(_) => {
            "the hold ended when all of its primary's machines or containers restarted together"
        }
        AbortReason::HoldRolledBack => "a rollback of the hold was requested",
    }
}
