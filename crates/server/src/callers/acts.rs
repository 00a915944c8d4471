//! What the audit trail says of each request and reply.
//!
//! The matches list every variant, so that a new one does not compile until it has been judged. An act must take no
//! value, secret or saved state from its request.

use leasehold_proto::format::New;
use leasehold_proto::*;
use leasehold_service::audit::{Act, is_anothers_name};

pub const WATCH: &str = "watch";
pub const OK: &str = "ok";
/// For the refusal of a call that is no act, or whose request is no longer at hand.
pub const OTHER: &str = "call";

/// `None` if it neither shows nor changes rows or the cluster, or only carries on what an earlier act began.
pub fn of(call: &Call) -> Option<Act> {
    let act = of_request(&call.request)?;
    let is_for_any_group = matches!(&call.request, Request::Command(it) if matches!(**it, Command::Init(_)));
    Some(if call.group == META || is_for_any_group { act } else { act.shard(call.group) })
}

fn of_request(request: &Request) -> Option<Act> {
    let about = |name, txn: TxnId| Act::new(name).target(format_args!("transaction {txn}"));
    let watch = |ranges: &Ranges| ranges.0.iter().fold(Act::new(WATCH), |act, it| act.range(&it.0, it.1.as_deref()));
    let get = |get: &Get| Act::new("get").keys(&get.keys);
    let scan = |scan: &Scan| Act::new("scan").range(&scan.start, scan.end.as_deref());
    let lock = |lock: &Lock| {
        (!lock.keys.is_empty()).then(|| about("lock", lock.txn.id).keys(lock.keys.iter().map(|(key, _)| key)))
    };
    Some(match request {
        Request::Command(command) => of_command(command),
        Request::Abort { txn } => about("abort", *txn),

        // `status` reads this, which is no application's row.
        Request::Get(it) if it.keys == [RESTORE_MARKER] => return None,
        Request::Get(it) => get(it),
        Request::Scan(it) => scan(it),
        Request::Available(New(key)) => Act::new("available").keys([key]),
        Request::Locks { prefix, .. } => Act::new("locks").range(prefix, prefix_end(prefix).as_deref()),
        Request::Held { start, end, .. } => Act::new("locks").range(start, end.as_deref()),
        Request::ListCommits(ListCommits { ranges, .. }) | Request::ListWrites(ListWrites { ranges, .. }) => {
            watch(ranges)
        }
        Request::Subscribe(who, _) => Act::new(WATCH).range(&who.start, who.end.as_deref()),

        Request::Lock(it) => lock(it)?,
        Request::Prewrite(it) => about("prewrite", it.txn.id).keys(it.writes.iter().map(|write| &write.key)),
        Request::Commit(it) => {
            let writes = it.writes.iter().chain(it.carried.iter().flat_map(|(_, writes)| writes));
            let packed = it.packed.iter().flat_map(|packed| packed.rows.keys());
            about("commit", it.txn.id).keys(writes.map(|write| &write.key[..]).chain(packed))
        }
        Request::Rollback { txn, .. } => about("rollback", *txn),
        Request::EndHold(turn) => about("rollback", turn.hold),
        Request::Prepare(it) => {
            let published = it.published().iter().map(|(key, _)| key);
            about("detach", it.txn.id).keys(it.rows.iter().map(|row| &row.key).chain(published))
        }
        Request::Detach(it) => about("detach", it.txn.id).keys(it.published.0.iter().map(|(key, _)| key)),
        Request::Resume(it) => about("resume", it.hold),
        Request::ExtendHold(it) => about("extend", it.hold),
        Request::Publisher(New(key)) => Act::new("find_hold").keys([key]),
        Request::FindHold(New(it)) => about("find_hold", it.hold).keys([&it.key]),
        Request::Snapshot(_, call) => match &**call {
            SnapshotCall::Keep { name, .. } | SnapshotCall::Change(New(NameChange { name, keep_ms: Some(_), .. })) => {
                Act::new("keep_snapshot").target(name)
            }
            SnapshotCall::Drop { name, .. } | SnapshotCall::Change(New(NameChange { name, keep_ms: None, .. })) => {
                Act::new("drop_snapshot").target(name)
            }
            SnapshotCall::Find(_) | SnapshotCall::List | SnapshotCall::Vouch(_) => return None,
        },

        Request::Restoring(New(lookup)) => match &**lookup {
            Lookup::Get(it) => get(it),
            Lookup::Scan(it) => scan(it),
            Lookup::Lock(it) => lock(it)?,
            Lookup::Verify(_) => return None,
        },
        Request::SkipPast(_) | Request::Replay(_) | Request::Lost(_) | Request::Restores(New(Some(_))) => {
            Act::new("restore")
        }
        Request::Refused(_) => Act::new("reported"),
        Request::Reopen(_) => Act::new("reopen"),
        #[cfg(feature = "next-format")]
        Request::Mark(_) => Act::new("mark"),

        // The upkeep of connections, clocks and transactions.
        Request::Map | Request::Timestamp | Request::OracleClock | Request::Probe | Request::Echo(_) => return None,
        Request::Check { .. } | Request::Reserve { .. } | Request::Unreserve { .. } | Request::Pin(_) => return None,
        Request::Heartbeat(_) | Request::Release(_) | Request::Resolve { .. } | Request::Verify(_) => return None,
        // What one shard has a caller take to another.
        Request::Question { .. } | Request::Answer(_) | Request::Sealed(_) => return None,
        Request::Stamp(_) | Request::Stamped(..) | Request::CancelBond(_) | Request::BondCancelled(_) => return None,
        // These show no row.
        Request::Status | Request::Activity | Request::Leases { .. } | Request::Outcome { .. } => return None,
        Request::Undated(_) | Request::Restores(New(None)) => return None,
    })
}

fn of_command(command: &Command) -> Act {
    let of_node = |name, node| Act::new(name).target(format_args!("node {node}"));
    match command {
        Command::Init(_) => Act::new("init"),
        Command::AcceptRisk(risk) => {
            let act = Act::new(if risk.intact { "accept_risk_intact" } else { "accept_risk" });
            match risk.group {
                None => act,
                Some(META) => act.target("the meta group"),
                Some(shard) => act.shard(shard),
            }
        }
        Command::AddNode { address, .. } => Act::new("add_node").target(address),
        Command::Admit(New(cluster)) => Act::new("admit").target(cluster),
        Command::Drain { node } => of_node("drain", node),
        Command::RemoveNode { node } => of_node("remove_node", node),
        Command::DropConsumer { name } | Command::DropConsumerUnlessStale(New((name, _))) => {
            Act::new("drop_consumer").target(name)
        }
        Command::Split(Cut::To(shards)) => Act::new("split").target(format_args!("to {shards} shards")),
        Command::Split(Cut::Slot(slot)) => Act::new("split").target(format_args!("slot {slot}")),
        Command::Scrub => Act::new("scrub"),
        Command::GiveUp(range) => Act::new("abandon_range").range(&range.start, range.end.as_deref()),
        Command::AbandonShard { .. } => Act::new("abandon_shard"),
        Command::Finalize(format) => Act::new("finalize").target(format_args!("format {format}")),
        Command::Restored(_) => Act::new("restore"),
        Command::LeadFrom(New(zones)) => Act::new("lead_from").target(zones.join(",")),
        Command::TrustTimestamps(_) => Act::new("trust_timestamps"),
        Command::Job(_) => Act::new("job"),
    }
}

pub enum Answer<'a> {
    Result(&'static str),
    Refused(&'a str),
    /// Another reply follows.
    Later,
}

/// Why access was refused, if it was.
#[inline]
pub fn refusal(response: &Response) -> Option<&str> {
    if let Answer::Refused(reason) = answer(response) { Some(reason) } else { None }
}

#[inline]
pub fn answer(response: &Response) -> Answer<'_> {
    use Response::*;
    Answer::Result(match response {
        Forbidden(New(reason)) => return Answer::Refused(reason),
        BeyondPrefixes => return Answer::Refused("the certificate does not cover all the keys of that hold"),
        OtherOwner(_) => return Answer::Refused("the consumer belongs to another certificate"),
        Invalid(why) if is_anothers_name(why) => return Answer::Refused(why),
        Queued { .. } | Noted => return Answer::Later,

        Decided(Verdict::Committed(_)) => "committed",
        Decided(Verdict::RolledBack { reason: AbortReason::Detached, .. }) => OK,
        Decided(Verdict::RolledBack { .. }) | LockLost => "rolled_back",
        Undecided => "undecided",
        NotLeader { .. } | Moved { .. } | NoRoom { .. } | Stale | Demoted => "retry",
        Invalid(_) => "invalid",
        Overloaded | LockMemoryFull => "overloaded",
        TooOld => "too_old",
        Damaged { .. } => "damaged",
        DiskFull { .. } => "disk_full",
        Blocked { .. } => "locked",
        Unexpected { .. } => "unexpected",
        Insufficient { .. } => "insufficient",
        Conflict { .. } => "conflict",
        Deadlock => "deadlock",
        NotDetached => "already_resumed",
        Replaced => "replaced",

        Done | Leader { .. } | Map(_) | Timestamp(_) | OracleClock { .. } | Echo(_) | Missing { .. } | Reserved => OK,
        Granted(_) | Free(_) | Prewritten { .. } | Errand(_) | Resumed(_) | Extended { .. } | Renewed { .. } => OK,
        Values { .. } | Rows { .. } | Verified { .. } | Held { .. } | Commits(_) | Writes(_) | Bookmark(..) => OK,
        Readable(_) | Snapshots(_) | Locks(_) | Leases(_) | Activity(_) | Status(_) | JobDone(_) => OK,
        MayBeUndated(_) | Undated(_) | Restores(_) | Lost(_) | Publisher(_) | Found(_) | Available(_) => OK,
        Published(_) => OK,
    })
}
