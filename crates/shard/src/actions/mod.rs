//! What a shard does with each request.
//!
//! Invariant: an action changes nothing. It looks at a [`Snapshot`], adds to [`Effects`], and gives an [`Outcome`].
//!
//! The leader applies the effects whatever the outcome, and runs the action again when a wait is over. So each action
//! is harmless when it is repeated, as it must be anyway for a request that arrives late or twice.
#![expect(clippy::result_large_err, reason = "an early outcome is as large as any other")]

mod absence;
mod attempts;
mod commit;
mod counter;
mod detach;
mod feed;
pub mod full_disk;
mod implicit_prepare;
pub mod inspect;
pub mod layout;
pub mod lock;
mod packed;
mod prelock;
mod prewrite;
pub mod publish;
mod read;
mod release;
pub mod replay;
pub mod resolve;
pub mod validate;
pub mod verdict;
mod verify;

use super::mvcc::overlay::View;
use super::oracle::Oracle;
use super::outbox::Outbox;
use super::status::Questions;
use super::table::budget::Charge;
use super::table::effect::Change;
use super::table::state::State;
use super::table::{Slot, TxnState};
use super::timestamps::Timestamps;
use super::waits::graph::Graph;
use super::waits::parked::Parked;
use super::waits::queues::WaitQueues;
use super::waits::{Call, Until};
use super::withdrawn::Withdrawn;
use leasehold_machine::contract::Context;
use leasehold_machine::rows::StoreError;
use leasehold_proto::shed::Priority;
use leasehold_proto::*;
use smallvec::SmallVec;

/// The shard as it will be once all of its leader's effects are applied. The leader has logged any expiry that is due
/// of the request's own transaction.
pub struct Snapshot<'a> {
    pub shard: GroupId,
    pub cx: &'a Context<'a>,
    pub state: &'a State,
    pub rows: View<'a>,
    pub queues: &'a WaitQueues,
    pub parked: &'a Parked,
    pub timestamps: &'a Timestamps,
    pub questions: &'a Questions,
    pub sharers: &'a super::sharers::Sharers,
    pub oracle: &'a Oracle,
    pub filled: &'a full_disk::Filled,
    pub withdrawn: &'a Withdrawn,
    pub early_renewals: &'a super::early_renewals::EarlyRenewals,
    pub out: &'a Outbox,
    pub charge: &'a Charge,
    /// The number of the leader's entry that has the last split, or zero.
    pub split_entry: u64,
    /// When the oldest debt arose, on the node's clock.
    pub owes_since: u64,
}

#[derive(Default)]
pub struct Effects<'a> {
    /// For the log, in order.
    pub changes: SmallVec<[(TxnId, Change<'a>); 2]>,
    /// Later commits land above this.
    pub read_at: Timestamp,
    /// It gives up its place in line.
    pub leaves: Option<TxnId>,
    pub given: Option<Given>,
    /// A weak request that is granted, and a release that may end prelocks.
    pub prelocks: Option<&'a Lock>,
    pub releases: Option<&'a Release>,
    /// Its caller is told when one of its rows is written.
    pub listens: Option<&'a Lock>,
    /// Their verdicts are wanted.
    pub in_the_way: SmallVec<[TxnId; 2]>,
    /// A counter that refused the request, and one that has many deltas waiting to be folded.
    pub short_of: Option<&'a Key>,
    pub unfolded: Option<&'a Key>,
    /// These writes are true even if their entry never commits.
    pub certain: &'a [Mutation],
    /// The changes are wrong if this leader is deposed, so no read may rest on them until it has shown that it is not.
    pub holds_reads_back: bool,
    /// Its primary has promised to commit it above this.
    pub promised: Option<(TxnId, Timestamp)>,
    /// The oracle has answered this ticket.
    pub stamped: Option<(u64, Timestamp)>,
    /// A commit below this, whose verdict is lost, may have held any key.
    pub unknown_holder: Option<Timestamp>,
    pub replay: Option<Replay>,
    pub restoring: Option<Loss>,
    pub withdraws_all: bool,
    /// It commits here, without a recent timestamp.
    pub undated: Option<Timestamp>,
}

/// A transaction that has been given rows or shares.
#[derive(Clone, Copy)]
pub struct Given {
    pub txn: Txn,
    pub terms: Terms,
    /// Its call would give them back to whoever stands in line.
    pub yields: bool,
}

/// What a read has found so far, and where it goes on.
pub enum Unfinished {
    Get(Vec<Option<Value>>),
    Scan(read::ScanPage),
    Commits(feed::CommitsPage),
    Writes(feed::WritesPage),
    Locks(inspect::Listing),
}

impl Unfinished {
    /// Or else what the call has waited for.
    fn of(waited: Option<Until>) -> Result<Unfinished, Option<Until>> {
        if let Some(Until::NextSlice(unfinished)) = waited { Ok(*unfinished) } else { Err(waited) }
    }
}

impl From<Unfinished> for Outcome {
    fn from(unfinished: Unfinished) -> Outcome {
        Until::NextSlice(Box::new(unfinished)).into()
    }
}

pub enum Outcome {
    /// Sent once all that has been decided so far is durable.
    Answer(Response),
    /// Sent once the entry of this number has committed, even if another replica leads by then.
    AnswerAfter(u64, Response),
    /// Sent at once. It would be harmless from a deposed leader.
    Advice(Response),
    /// Sent once the ceiling covers this timestamp, and the writes that the action looked at are durable.
    Read(Timestamp, Response),
    Wait(Until),
    /// The effects make way for the request, which is then served afresh.
    Again,
    /// The request is admitted, and each of its transactions is an action of its own.
    Batch,
    /// A later request has overtaken it, or it will be sent again.
    Ignore,
    Failed(StoreError),
}

/// An error is an outcome that ends the action early.
pub type Act<T = Outcome> = Result<T, Outcome>;

const OVERLOADED: Outcome = Outcome::Advice(Response::Overloaded);
const NO_MEMORY: Outcome = Outcome::Advice(Response::LockMemoryFull);

impl From<Response> for Outcome {
    fn from(response: Response) -> Outcome {
        Outcome::Answer(response)
    }
}

impl From<Until> for Outcome {
    fn from(until: Until) -> Outcome {
        Outcome::Wait(until)
    }
}

impl From<StoreError> for Outcome {
    fn from(error: StoreError) -> Outcome {
        Outcome::Failed(error)
    }
}

fn invalid(problem: impl Into<String>) -> Outcome {
    Response::Invalid(problem.into()).into()
}

pub fn run<'a>(s: &Snapshot, call: &'a Call, waited: Option<Until>, fx: &mut Effects<'a>) -> Act {
    layout::check(s, call)?;
    let slot = admit(s, call, fx)?;
    replay::admit(s, call)?;
    let outcome = match &call.request {
        Request::Lock(lock) => match waited {
            Some(Until::StartTimestamp { granted, entry, oldest }) => {
                lock::stamp(s, call, lock, slot, (granted, entry, oldest), fx)
            }
            _ => absence::of_lock(s, lock, call.restores).and_then(|()| lock::lock(s, call, lock, slot, fx)),
        },
        Request::Release(release) => release::release(s, release, slot, fx),
        Request::Prewrite(prewrite) => prewrite::prewrite(s, prewrite, slot, fx),
        Request::Commit(commit) if call.layout < s.state.lineage.layout => layout::stale_commit(s, commit, fx),
        Request::Commit(commit) => commit::commit(s, call, commit, waited, slot, fx),
        Request::Resolve { txn, verdict, carried } => resolve::request(s, *txn, *verdict, carried.as_deref(), fx),
        Request::Replay(replay) => {
            fx.replay = Some(replay.0);
            Ok(Response::Done.into())
        }
        Request::Lost(begun) => absence::lost(s, begun.0, fx),
        &Request::Stamped(ticket, at) => {
            fx.stamped = s.oracle.awaits(ticket).then_some((ticket.number, at));
            Ok(Outcome::Advice(Response::Done))
        }
        Request::Question { shard, txns, .. } => verdict::admit_question(s, *shard, txns),
        Request::Answer(_) => Ok(Outcome::Batch),
        &Request::Rollback { txn, start_ts } => verdict::rollback(s, txn, start_ts, fx),
        &Request::Outcome { txn, unopened } => verdict::outcome(s, txn, unopened),
        &Request::Abort { txn } => verdict::abort(s, txn, fx),
        Request::Prepare(prepare) => detach::prepare(s, call, prepare, waited, slot, fx),
        Request::Detach(detach) => detach::detach(s, detach, fx),
        Request::Resume(resume) => detach::resume(s, call, resume, fx),
        Request::ExtendHold(extend) => detach::extend(s, extend, fx),
        &Request::EndHold(turn) => detach::end_hold(s, turn, fx),
        Request::Publisher(key) => publish::publisher(s, &key.0),
        Request::FindHold(find) => publish::find(s, &find.0),
        Request::Get(get) => read::get(s, call, get, waited, fx),
        Request::Scan(scan) => read::scan(s, call, scan, waited, fx),
        Request::Available(key) => counter::available(s, call, &key.0, fx),
        Request::Verify(verify) => verify::verify(s, call, verify, fx),
        Request::ListCommits(list) => feed::list_commits(s, call, list, waited, fx),
        Request::ListWrites(list) => feed::list_writes(s, list, waited, fx),
        Request::Held { start, end, limit } => inspect::held(s, call, start, end.as_deref(), *limit, waited),
        Request::Locks { prefix, limit } => inspect::locks(s, prefix, *limit, waited),
        Request::Undated(at) => {
            fx.read_at = at.0;
            let stretches = s.state.header.undated.0.through(at.0).ok_or(Until::Timestamp)?;
            Ok(Response::Undated(format::New(stretches)).into())
        }
        Request::Leases { txns } => Ok(Response::Leases(inspect::leases(s, txns)).into()),
        _ => Ok(invalid("a shard does not take this request")),
    };
    validate::terms_of(&call.request).into_iter().for_each(|(txn, terms)| attempts::name(s, txn.id, terms, fx));
    outcome
}

/// What is checked of every request. Returns what its transaction has here.
fn admit<'s>(s: &Snapshot<'s>, call: &Call, fx: &mut Effects) -> Act<Option<&'s Slot>> {
    let (request, table) = (&call.request, &s.state.table);
    let txn = validate::txn_of(request);
    let slot = txn.and_then(|txn| table.slot(txn.id));
    if let (Some(txn), Some(Slot { state: holder, .. })) = (txn, slot) {
        if holder.txn != txn {
            return Err(invalid("a transaction cannot change its primary or lease"));
        }
        if let Some(verdict) = holder.verdict {
            return Err(if txn.primary == s.shard { Response::Decided(verdict) } else { Response::LockLost }.into());
        }
        if holder.has_no_owner() && !matches!(request, Request::Detach(_)) {
            return Err(invalid("the transaction is detached"));
        }
    }
    if slot.is_none() && s.withdrawn.covers(request) || s.withdrawn.has_refused(request) {
        // A primary says why, since that decides whether the work is tried again.
        let own = txn.filter(|txn| txn.primary == s.shard);
        let verdict = own.map(|txn| s.rows.verdict(txn.id)).transpose()?.flatten();
        return Err(verdict.map_or(Response::LockLost, Response::Decided).into());
    }
    if let Request::Lock(Lock { txn, start_ts, open: Some(_), .. }) | Request::Commit(Commit { txn, start_ts, .. }) =
        request
        && s.state.unsafe_recoveries.outdate(*start_ts)
        && !matches!(request, Request::Commit(commit) if commit::is_told_by_verdict(s, commit))
        && matches!(verdict::status_of(s, txn.id, slot)?, verdict::TxnStatus::Unknown)
    {
        return Err(Response::TooOld.into());
    }
    if full_disk::refuses(s, request, slot) {
        return Err(Outcome::Advice(Response::DiskFull { shard: s.shard }));
    }
    let needs_no_index = matches!(
        request,
        Request::Rollback { .. }
            | Request::Resolve { .. }
            | Request::Question { .. }
            | Request::Answer(_)
            | Request::Stamped(..)
    );
    if !table.is_indexed() && !needs_no_index {
        return Err(Until::Indexed.into());
    }
    resolve::await_large_commit(s, request)?;
    if !s.timestamps.is_issued(s.cx, validate::highest_timestamp(request)) {
        let never_issued = |_| invalid("this cluster never issued that timestamp");
        return Err(call.fresh.map_or(Until::Timestamp.into(), never_issued));
    }
    if let Some((txn, Terms { resumes: Some(turn), .. })) = validate::terms_of(request) {
        detach::follow_turn(s, txn, turn, fx)?;
    }
    attempts::end_earlier(s, request, slot, fx)?;
    publish::await_debts(s, call)?;
    prelock::hold_deltas_back(s, call, fx)?;
    txn.map_or(Ok(()), |txn| counter::await_credits(s, call, txn.id))?;
    txn.map_or(Ok(()), |txn| counter::await_shrinkers(s, call, txn.id))?;
    txn.map_or(Ok(()), |txn| counter::await_couriers(s, call, txn.id))?;
    Ok(slot)
}

impl<'a> Snapshot<'a> {
    fn graph(&self) -> Graph<'a> {
        Graph { state: self.state, queues: self.queues }
    }

    /// Whether a read has done as much as it may in one step.
    fn is_slice_spent(&self) -> bool {
        self.rows.work() >= slice_rows(self.state)
    }

    /// For a transaction that is new here.
    fn turns_away(&self, txn: TxnId) -> bool {
        self.cx.shed.refuses(Priority::of(txn)) || self.parked.is_crowded(false)
    }

    /// Whether a transaction that has `held` bytes here may take `more`. One that `begins` is refused a little sooner.
    fn has_room(&self, txn: TxnId, held: usize, more: usize, begins: bool) -> bool {
        let [table, carried] = self.state.memory();
        let needs = |share| share + held + 2 * more + if begins { share / 4 } else { 0 };
        self.charge.admits(&[table, carried, self.queues.memory()], self.cx.followers_free, txn, needs)
    }

    fn blocked(&self, key: &Key, blocker: TxnId) -> Response {
        Response::Blocked { key: key.clone(), holder: self.graph().describe(blocker) }
    }
}

/// One step of a read, in rows of a scan. By default it takes about a fifth of a millisecond.
pub fn slice_rows(state: &State) -> usize {
    state.table.step_bytes().div_ceil(2_048)
}

/// What the feed's calls may read in a round beyond their usual slices, after so many bytes were logged. That is
/// about three times what it takes to read those commits, so consumers keep up however long the rounds are.
pub fn earned_by_log(state: &State, bytes: usize) -> usize {
    const BYTES_FOR_A_ROW: usize = 12;
    const MOST_SLICES: usize = 64;
    (bytes / BYTES_FOR_A_ROW).min(MOST_SLICES * slice_rows(state))
}

fn holder(slot: Option<&Slot>) -> Option<&TxnState> {
    slot.map(|slot| &*slot.state)
}

impl<'a> Effects<'a> {
    pub fn change(&mut self, txn: TxnId, change: Change<'a>) {
        self.changes.push((txn, change));
    }

    /// Makes room for another primary's transaction, which is not here yet. Returns what history it holds back.
    fn enter(&mut self, s: &Snapshot, Txn { id, primary, lease_ms }: Txn, since: LeaseTime) -> Timestamp {
        let oldest = s.timestamps.max_read_ts().max(self.read_at);
        self.change(id, Change::Enter { primary, lease_ms, since, oldest, record: None });
        oldest
    }
}
