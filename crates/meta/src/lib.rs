//! The meta group: timestamps, the cluster map and the GC safe point.
//!
//! Only the map, the oracle's bound, the timeline, the coordinators' pins, the shards' absences, the consumers' bookmarks, the
//! named snapshots, the calendar, the record of restores and the fate of receipts are replicated. The rest is
//! rebuilt by each leader from what the shards keep telling it.

pub mod calendar;
mod calm;
mod consumers;
mod foreign;
mod last_follower;
mod leaders;
mod named;
mod oracle;
mod past;
mod pins;
pub mod placement;
mod planner;
mod receipts;
mod restores;
mod safe_point;
mod shares;
pub mod split;
mod timeline;
mod unsafe_recovery;
pub mod usage;

pub use calm::Delays;
pub use last_follower::LastFollower;
pub use planner::Health;

use calendar::{Calendar, WallClock};
use consumers::{Bookmarks, Consumers};
use leasehold_machine::contract::*;
use leasehold_machine::format::{self, Stored};
use leasehold_machine::old_map::MapV2;
use leasehold_machine::receipts::{Answer, Question};
use leasehold_machine::retention::Retention;
use leasehold_machine::rows::StoreError;
use leasehold_machine::write_batch::WriteBatch;
use leasehold_proto::format::{New, Since};
use leasehold_proto::restore::Restores;
use leasehold_proto::*;
use named::Named;
use oracle::Oracle;
use pins::AllPinned;
use receipts::Witness;
use safe_point::{Absences, SafePoint};
use serde::{Deserialize, Serialize};
use split::{Splits, Step};
use timeline::{Mark, Marks, Timeline};
use unsafe_recovery::UnsafeRecovery;

/// Half of all ticks, which leaves 71 years.
const FURTHEST_SKIP: Timestamp = Timestamp(u64::MAX / 2);

/// Sizes and loads change all the time, so they are looked at only this often.
const REPLAN_MICROS: u64 = 10_000_000;

fn too_high(at: Timestamp) -> Response {
    Response::Invalid(format!("{at} is too high a timestamp"))
}

type Result<T = ()> = std::result::Result<T, StoreError>;

#[derive(Serialize)]
#[cfg_attr(test, derive(Deserialize))]
struct MetaState {
    map: ClusterMap,
    /// No tick at or above this has been issued.
    bound: u64,
    clock: LeaseTime,
    /// The term of the last unsafe recovery that `bound` has made up for.
    #[serde(rename = "repaired")]
    recovered: u64,
    bookmarks: Bookmarks,
    marks: Marks,
    pinned: AllPinned,
    absences: Absences,
    witness: Witness,
    named: Named,
    calendar: Calendar,
    restores: Since<8, Restores>,
}

#[derive(Serialize, Deserialize)]
enum Effect<Map = ClusterMap> {
    Bound(u64),
    Map(Box<Map>),
    #[serde(rename = "Repaired")]
    UnsafelyRecovered(u64),
    Consumer(consumers::Update),
    Mark(Mark),
    Pins(pins::Update),
    Absences(Absences),
    Receipts(receipts::Update),
    Named(named::Update),
    /// With the timestamp below which no history is left.
    Calendar(calendar::Reading, Timestamp),
    Restores(New<8, Box<Restores>>),
}

impl MetaState {
    fn apply<Map: Into<ClusterMap>>(&mut self, (clock, effects): (LeaseTime, Vec<Effect<Map>>)) -> Result {
        self.clock = self.clock.max(clock);
        for effect in effects {
            match effect {
                Effect::Bound(bound) => self.bound = self.bound.max(bound),
                Effect::Map(map) => {
                    let map = Some((*map).into()).filter(ClusterMap::is_valid);
                    self.map = map.ok_or_else(|| format::malformed("the cluster map is not valid"))?;
                }
                Effect::UnsafelyRecovered(term) => self.recovered = term,
                Effect::Consumer(update) => self.bookmarks.apply(update),
                Effect::Mark(mark) => self.marks.add(mark),
                Effect::Pins(update) => self.pinned.apply(update),
                Effect::Absences(absences) => self.absences = absences,
                Effect::Receipts(update) => self.witness.apply(update),
                Effect::Named(update) => self.named.apply(update),
                Effect::Calendar(reading, floor) => self.calendar.add(reading, floor),
                Effect::Restores(restores) => self.restores = Since(*restores.0),
            }
        }
        Ok(())
    }
}

struct Leader {
    /// As its own log will leave it.
    map: ClusterMap,
    /// The epoch and health that moves were last planned for.
    planned: (u64, Health),
    /// How many disks it knew of then, and which period of [`REPLAN_MICROS`] that was.
    planned_with: (usize, u64),
    /// Complete, but still in the map until the next plan.
    moved: Vec<Move>,
    /// The moves that only wait to delete the old replica's store.
    arrived: Vec<Move>,
    last_follower: last_follower::Watch,
    calm: calm::Calm,
    oracle: Oracle,
    /// While there is one, the oracle is silent and the map stands still.
    unsafe_recovery: Option<UnsafeRecovery>,
    recovered: u64,
    /// Somebody has a timestamp from after an unsafe recovery that this log lacks. The oracle is silent then too.
    is_outdated: bool,
    /// The highest such timestamp in a shard's log. To go on from it would be to go below other shards' commits.
    leapt_to: Timestamp,
    timeline: Timeline,
    calendar: Calendar,
    wall_offset: calendar::Offset,
    dated: past::Dated,
    wall_clock: Option<WallClock>,
    safe_point: SafePoint,
    consumers: Consumers,
    splits: Splits,
    restores: Restores,
    witness: Witness,
    effects: Vec<Effect>,
    batch: Batch,
}

pub struct Meta {
    applied: MetaState,
    leader: Option<Leader>,
    wall_clock: Option<WallClock>,
}

impl Meta {
    pub fn new(map: ClusterMap, wall_clock: Option<WallClock>) -> Meta {
        let (bookmarks, marks, pinned, absences, witness, named, calendar) = Default::default();
        Meta {
            applied: MetaState {
                map,
                bound: 1,
                clock: 0,
                recovered: 0,
                bookmarks,
                marks,
                pinned,
                absences,
                witness,
                named,
                calendar,
                restores: Since::default(),
            },
            leader: None,
            wall_clock,
        }
    }

    pub fn map(&self) -> &ClusterMap {
        &self.applied.map
    }

    /// Whether every later leader will go on above `at`.
    pub fn has_reserved(&self, at: Timestamp) -> bool {
        at.tick() < self.applied.bound
    }

    /// For the leader: a group's members have completed this move.
    pub fn moved(&mut self, done: Move) {
        if let Some(leader) = self.leader.as_mut().filter(|leader| leader.unsafe_recovery.is_none()) {
            leader.change_map(|map| placement::moved(map, done));
        }
    }

    /// The same, for a large cluster. Every node logs each map whole and every coordinator fetches it, so the moves of a second share one.
    pub fn moved_among_many(&mut self, done: Move) {
        if let Some(leader) =
            self.leader.as_mut().filter(|leader| leader.unsafe_recovery.is_none() && !leader.moved.contains(&done))
        {
            leader.moved.push(done);
        }
    }

    pub fn arrived(&mut self, held: Move) {
        if let Some(leader) = self.leader.as_mut().filter(|leader| !leader.arrived.contains(&held)) {
            leader.arrived.push(held);
            leader.arrived.retain(|it| leader.map.moves.contains(it));
        }
    }

    /// For the leader: some node is short of disk.
    pub fn disk_nearly_full(&mut self, micros: u64) {
        let Some(leader) = &mut self.leader else { return };
        leader.consumers.disk_nearly_full(&leader.timeline, micros / 1000);
        leader.safe_point.named.disk_nearly_full(&leader.timeline, leader.map.history_ms);
    }

    /// For the leader.
    pub fn hear_of_split(&mut self, micros: u64, step: Step) {
        if let Some(leader) = self.leader.as_mut().filter(|leader| leader.unsafe_recovery.is_none()) {
            let (mut splits, health) = (std::mem::take(&mut leader.splits), leader.planned.1.clone());
            leader.change_map(|map| splits.hear(map, &health, micros, step));
            leader.splits = splits;
        }
    }

    /// For the leader: see [`Splits::next_step`].
    pub fn next_step_of_split(&mut self, is_known: bool, micros: u64) -> Option<(GroupId, Step)> {
        self.leader.as_mut()?.splits.next_step(&self.applied.map, is_known, micros)
    }

    /// For the leader, every second: starts the moves that are due. Returns those that leave a slow follower.
    pub fn plan(
        &mut self,
        micros: u64,
        health: &Health,
        usage: &usage::Usage,
        last: &[LastFollower],
        delays: &Delays,
    ) -> Vec<Move> {
        let Some(leader) = self.leader.as_mut().filter(|leader| leader.unsafe_recovery.is_none()) else {
            return Vec::new();
        };
        let is_calm = leader.calm.review(micros, &leader.map, health, delays);
        let mut watch = std::mem::take(&mut leader.last_follower);
        health.stuck.iter().for_each(|&(_, node)| watch.shun(micros, node));
        watch.note_starved(micros, &delays.starved);
        let begun = leader.change_map(|map| {
            let mut begun = watch.review(micros, map, usage, last);
            begun.extend(is_calm.then(|| watch.forestall(micros, map, usage, delays)).flatten());
            begun
        });
        leader.last_follower = watch;
        if let moved @ [_, ..] = &std::mem::take(&mut leader.moved)[..] {
            leader.change_map(|map| moved.iter().for_each(|&done| placement::moved(map, done)));
        }
        let is_busy = leader.map.born().any(|shard| usage.may_be_busy(shard));
        let is_settling = leader.calm.is_settling(micros, &leader.map, health) && is_busy;
        let health = Health { slow: leader.last_follower.lately_left(micros), is_calm, is_settling, ..health.clone() };
        let (inputs, with) = ((leader.map.epoch, health.clone()), (usage.disks_known(), micros / REPLAN_MICROS));
        if leader.planned != inputs || leader.planned_with != with {
            // Who is starved changes at every look, and is no reason for a pass.
            let (health, arrived) = (Health { starved: delays.starved.clone(), ..health }, leader.arrived.clone());
            leader.change_map(|map| planner::plan(map, &health, usage, &arrived));
            (leader.planned, leader.planned_with) = (inputs, with);
        }
        begun
    }
}

impl Leader {
    fn change_map<T>(&mut self, change: impl FnOnce(&mut ClusterMap) -> T) -> T {
        let before = self.map.clone();
        let outcome = change(&mut self.map);
        if self.map != before {
            self.map.epoch += 1;
            self.effects.retain(|effect| !matches!(effect, Effect::Map(_)));
            self.effects.push(Effect::Map(Box::new(self.map.clone())));
        }
        outcome
    }

    fn timestamp(&mut self, cx: &Context) -> Option<Timestamp> {
        self.notice_unsafe_recovery(cx);
        if self.is_outdated {
            return None;
        }
        let at = self.unsafe_recovery.is_none().then(|| self.issue(cx.micros))?;
        self.timeline.advance(cx.micros / 1000, at);
        Some(at)
    }

    /// With whom the answer is for. An unsafe recovery waits for every shard's leader, so it must take cancellations meanwhile.
    fn answer_as_witness(&mut self, cx: &Context, question: Question) -> Option<(NodeId, Answer)> {
        self.notice_unsafe_recovery(cx);
        // The asker may know of an unsafe recovery that has given this leader up.
        if question.epoch > self.map.epoch {
            return None;
        }
        let giver = question.giver;
        let (answer, updates) = self.witness.answer(question, self.unsafe_recovery.is_some());
        self.effects.extend(updates.into_iter().map(Effect::Receipts));
        Some((giver, answer))
    }

    fn issue(&mut self, micros: u64) -> Timestamp {
        let (at, bound) = self.oracle.issue(micros);
        self.effects.extend(bound.map(Effect::Bound));
        at
    }

    /// Moves the oracle's clock forward, durably.
    fn skip_past(&mut self, cx: &Context, past: Timestamp) {
        // An earlier release logged no mark, and before the first one only ticks tell the time.
        self.timeline.advance(cx.micros / 1000, self.oracle.reading(cx.micros));
        self.effects.extend(self.timeline.mark().map(Effect::Mark));
        self.oracle.set_forward(past, cx.micros);
        self.issue(cx.micros);
    }

    fn notice_unsafe_recovery(&mut self, cx: &Context) {
        // Timestamps must not go back even if an operator has wrongly vouched for the disks, and only the term shows
        // that unsafe recovery.
        let last = self.unsafe_recovery.as_ref().map_or(self.recovered, UnsafeRecovery::term);
        if cx.risked > last || is_leap(last, cx.term) {
            self.unsafe_recovery = Some(UnsafeRecovery::new(cx.term.max(cx.risked), self.map.layout));
        }
        self.is_outdated = unsafe_recovery::has_leapt(self.oracle.reading(cx.micros), cx.issued.max(self.leapt_to));
        // A map from the lost entries, which nodes would prefer to any that this leader makes.
        if cx.map.epoch > self.map.epoch || !self.map.descends_from(cx.map) {
            self.map = cx.map.clone();
            self.effects.push(Effect::Map(Box::new(cx.map.clone())));
        }
    }
}

impl Machine for Meta {
    fn apply(&mut self, entry: &[u8], _: &mut WriteBatch) -> Result {
        match format::stored(entry)? {
            Stored::V1(mut body) | Stored::V2(mut body) => self.applied.apply::<MapV2>(format::take(&mut body)?),
            Stored::Current(mut body) => self.applied.apply::<ClusterMap>(body.take()?),
        }
    }

    fn checkpoint(&self) -> Checkpoint {
        format::encode(&self.applied).into()
    }

    fn restore(&mut self, checkpoint: &[u8]) -> Result {
        let (map, mut body) = format::upgraded::<MapV2, _>(checkpoint)?;
        *self = Meta::new(map, self.wall_clock);
        (self.applied.bound, self.applied.clock) = body.take()?;
        // One from disk format 1 or 2 ends here, one from format 3 after the next field, and one from format 4 before the last three.
        if !body.rest.is_empty() {
            self.applied.recovered = body.take()?;
        }
        if !body.rest.is_empty() {
            let MetaState { bookmarks, marks, pinned, absences, .. } = &mut self.applied;
            (*bookmarks, *marks, *pinned, *absences) = body.take()?;
        }
        if !body.rest.is_empty() {
            (self.applied.witness, self.applied.named, self.applied.calendar) = body.take()?;
            self.applied.restores = body.take()?;
        }
        Ok(())
    }

    fn logged_clock(&self) -> LeaseTime {
        self.applied.clock
    }

    fn retention(&self) -> Option<&Retention> {
        None
    }

    fn activity(&self, now: LeaseTime) -> Activity {
        let Some(leader) = &self.leader else { return Activity::default() };
        let (oldest_snapshot, consumers) =
            (leader.safe_point.oldest.clone(), leader.consumers.list(&leader.timeline, now));
        let snapshots = leader.safe_point.named.list(0, &leader.timeline);
        Activity {
            oldest_snapshot,
            consumers,
            snapshots,
            splitting_ms: leader.splits.under_way_ms,
            ..Activity::default()
        }
    }

    fn waiting(&self) -> Option<String> {
        let leader = self.leader.as_ref()?;
        let outdated = || {
            "a client or node has far later timestamps, so a recovery has gone on from another disk; it issues none"
                .into()
        };
        leader.unsafe_recovery.as_ref().map(UnsafeRecovery::waiting).or_else(|| leader.is_outdated.then(outdated))
    }

    fn lead(&mut self, cx: &Context) {
        let timeline = Timeline::new(self.applied.marks.clone(), cx.micros / 1000);
        let mut safe_point =
            SafePoint::new(self.applied.pinned.clone(), self.applied.absences.clone(), timeline.now_ms());
        safe_point.named.clone_from(&self.applied.named);
        self.leader = Some(Leader {
            map: self.applied.map.clone(),
            oracle: Oracle::new(self.applied.bound, cx.micros),
            planned: Default::default(),
            planned_with: Default::default(),
            moved: Vec::new(),
            arrived: Vec::new(),
            last_follower: Default::default(),
            calm: Default::default(),
            unsafe_recovery: None,
            is_outdated: false,
            leapt_to: Timestamp::NONE,
            recovered: self.applied.recovered,
            safe_point,
            calendar: self.applied.calendar.clone(),
            wall_offset: Default::default(),
            dated: Default::default(),
            wall_clock: self.wall_clock,
            timeline,
            consumers: Consumers::new(self.applied.bookmarks.clone(), self.applied.map.history_ms, cx.now),
            splits: Splits::default(),
            restores: self.applied.restores.0.clone(),
            witness: self.applied.witness.clone(),
            effects: Vec::new(),
            batch: Batch::default(),
        });
        self.leader.iter_mut().for_each(|leader| leader.notice_unsafe_recovery(cx));
        self.leader.as_mut().and_then(|leader| leader.read_wall_clock(cx));
    }

    fn follow(&mut self) {
        self.leader = None;
    }

    fn request(&mut self, cx: &Context, from: ReplyTo, request: Request, _: Layout) -> Result {
        let Some(leader) = &mut self.leader else { return Ok(()) };
        leader.consumers.notice_restore(leader.map.restored.0.at);
        let response = match request {
            Request::Timestamp => match leader.timestamp(cx) {
                Some(at) => Response::Timestamp(at),
                None => return Ok(()),
            },
            Request::Stamp(ticket) => match leader.timestamp(cx) {
                Some(at) => Response::Errand(Errand::new(META, ticket.shard, Request::Stamped(ticket, at))),
                None => return Ok(()),
            },
            Request::CancelBond(New(bytes)) => match Question::carried(&bytes) {
                Some(question) => match leader.answer_as_witness(cx, question) {
                    Some((giver, answer)) => Response::Errand(answer.errand(giver)),
                    None => return Ok(()),
                },
                None => Response::Invalid("that is no cancellation of a bond".into()),
            },
            Request::OracleClock => match leader.timestamp(cx) {
                Some(at) => Response::OracleClock { at, steady_after: leader.oracle.steady_after() },
                None => return Ok(()),
            },
            Request::SkipPast(past) if past > FURTHEST_SKIP => too_high(past),
            Request::SkipPast(past) => {
                leader.skip_past(cx, past);
                Response::Done
            }
            Request::Pin(pins) => leader.pin(pins),
            Request::Snapshot(owner, call) => match leader.timestamp(cx) {
                Some(_) => leader.snapshot_call(cx, owner, *call),
                None => return Ok(()),
            },
            Request::Restores(next) => match leader.timestamp(cx) {
                Some(_) => leader.restores_call(next.0),
                None => return Ok(()),
            },
            Request::Subscribe(who, step) => match leader.timestamp(cx) {
                Some(_) => {
                    leader.consumers.has_format_9 = self.applied.map.has(9);
                    leader.consumers.subscribe(*who, step, &leader.timeline, cx.now)
                }
                None => return Ok(()),
            },
            Request::Command(ref command) if let Command::Restored(New(backup)) = **command => {
                let Some(_) = leader.timestamp(cx) else { return Ok(()) };
                leader.restore_foreign(cx, backup)
            }
            Request::Command(ref command) if let Command::DropConsumer { name } = &**command => {
                leader.consumers.drop_all_parts(name.clone(), cx.now);
                Response::Done
            }
            Request::Command(ref command) if let Command::DropConsumerUnlessStale(New((name, heard))) = &**command => {
                leader.consumers.drop_unless_stale(name, *heard, cx.now)
            }
            Request::Command(_) if leader.unsafe_recovery.is_some() => return Ok(()),
            Request::Command(ref command) if let Command::Split(cut) = **command => {
                leader.splits.command(&leader.map, cx.micros, from, cut);
                return Ok(());
            }
            Request::Command(command) => leader
                .change_map(|map| placement::command(map, *command))
                .map_or_else(Response::Invalid, |()| Response::Done),
            _ => Response::Invalid("the meta group does not take this request".into()),
        };
        if from.id != 0 {
            leader.batch.after_commit.push(Output::Reply(from, response));
        }
        Ok(())
    }

    fn heartbeat(&mut self, cx: &Context, from: ReplyTo, beat: Heartbeat, _: LeaseTime) -> Result {
        self.request(cx, from, Request::Heartbeat(beat), 0)
    }

    fn message(&mut self, cx: &Context, message: GroupMessage) -> Result {
        let Some(leader) = &mut self.leader else { return Ok(()) };
        let shards = self.applied.map.shards.len();
        match message {
            GroupMessage::Pins { from, pins, unresolved, unrenewed_ms, safe_point, undated_until }
                if (from as usize) < shards =>
            {
                leader.dated.insert(from, undated_until.0..=Timestamp(pins.sequence));
                leader.safe_point.report(from, pins, unresolved, unrenewed_ms.into(), leader.timeline.now_ms());
                let Some(_) = leader.timestamp(cx) else { return Ok(()) };
                leader.consumers.collected_below(safe_point);
                let window_end = leader.consumers.window_end(&leader.timeline, cx.now);
                if let Some(retention) = leader.safe_point.retention(&self.applied.map, &leader.timeline, window_end) {
                    leader.safe_point.note_sent(&retention, leader.consumers.floor());
                    leader.consumers.collected_below(retention.safe_point);
                    let retain = match leader.safe_point.unresolved(from) {
                        txns if txns.len() <= limits::MAX_ITEMS => GroupMessage::Retain(retention, txns),
                        // Too many to name, so all verdicts are kept.
                        _ => GroupMessage::Retain(Retention { verdicts: Timestamp::NONE, ..retention }, Vec::new()),
                    };
                    leader.batch.after_commit.push(Output::Group(from, Route::Leader, retain));
                }
            }
            GroupMessage::Recovered(New((recovered, last))) if leader.unsafe_recovery.is_none() => {
                leader.change_map(|map| unsafe_recovery::list(map, recovered, last))
            }
            GroupMessage::Unkept(New(snapshots)) => leader.safe_point.named.note_broken(&snapshots),
            GroupMessage::AdvanceOracle(past)
                if leader.unsafe_recovery.is_none()
                    && unsafe_recovery::has_leapt(leader.oracle.reading(cx.micros), past) =>
            {
                leader.leapt_to = leader.leapt_to.max(past);
            }
            GroupMessage::AdvanceOracle(past) => leader.oracle.advance(past),
            // A newer map is on its way from that shard's leader, who is then asked again.
            GroupMessage::Highest { from, unsafe_recovery, at, epoch, layout } if epoch <= leader.map.epoch => {
                let at = at.max(leader.map.restored.0.at);
                if let Some(past) =
                    leader.unsafe_recovery.as_mut().and_then(|it| it.answered(from, unsafe_recovery, at, layout))
                {
                    leader.skip_past(cx, past);
                    let kind = unsafe_recovery::kind(cx, leader.recovered);
                    leader.change_map(|map| unsafe_recovery::leap(map, unsafe_recovery, kind));
                    if cx.risked > leader.recovered {
                        leader.consumers.recovered(past);
                    }
                    let void = receipts::Update::VoidBefore(leader.map.epoch);
                    leader.witness.apply(void);
                    leader.effects.push(Effect::Receipts(void));
                    leader.effects.push(Effect::UnsafelyRecovered(unsafe_recovery));
                    (leader.unsafe_recovery, leader.recovered) = (None, unsafe_recovery);
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn witness(&mut self, cx: &Context, question: Question) -> Result {
        let Some(leader) = &mut self.leader else { return Ok(()) };
        if let Some((giver, answer)) = leader.answer_as_witness(cx, question) {
            leader.batch.after_commit.push(Output::Witnessed(giver, Box::new(answer)));
        }
        Ok(())
    }

    fn oracle_answered(&mut self, _: &Context, _: u64, _: Timestamp) -> Result {
        Ok(())
    }

    fn tick(&mut self, cx: &Context) -> Result {
        let Some(leader) = &mut self.leader else { return Ok(()) };
        leader.notice_unsafe_recovery(cx);
        match &mut leader.unsafe_recovery {
            Some(unsafe_recovery) => leader.batch.immediate.extend(unsafe_recovery.ask(cx.micros)),
            None => {
                leader.effects.extend(leader.oracle.reserve(cx.micros).map(Effect::Bound));
                leader.timeline.advance(cx.micros / 1000, leader.oracle.reading(cx.micros));
                leader.read_wall_clock(cx);
                leader.give_up_lapsed_restores();
                leader.safe_point.named.forget_lapsed(leader.timeline.now_ms());
                let absences = leader.safe_point.changed_absences(&leader.map, leader.timeline.now_ms());
                leader.effects.extend(absences.map(Effect::Absences));
            }
        }
        Ok(())
    }

    fn leader_changed(&mut self, _: GroupId) {}

    fn disconnected(&mut self, _: &Context, _: Caller) -> Result {
        Ok(())
    }

    fn flush(&mut self, cx: &Context) -> Result<Batch> {
        let Some(leader) = &mut self.leader else { return Ok(Batch::default()) };
        leader.oracle.end_round();
        leader.batch.after_commit.extend(leader.splits.replies.drain(..).map(|(to, reply)| Output::Reply(to, reply)));
        leader.effects.extend(leader.consumers.take_updates().into_iter().map(Effect::Consumer));
        leader.effects.extend(leader.safe_point.coordinators.take_updates().into_iter().map(Effect::Pins));
        leader.effects.extend(leader.safe_point.named.take_updates().into_iter().map(Effect::Named));
        // The oracle's bound makes an entry every half second.
        if !leader.effects.is_empty() && leader.unsafe_recovery.is_none() {
            // A skip must be logged with its readings.
            leader.read_wall_clock(cx);
            leader.timeline.advance(cx.micros / 1000, leader.oracle.reading(cx.micros));
            leader.effects.extend(leader.timeline.mark().map(Effect::Mark));
        }
        let effects = std::mem::take(&mut leader.effects);
        let entry = (!effects.is_empty()).then(|| format::encode(&(cx.now, effects)));
        Ok(Batch { entry, ..std::mem::take(&mut leader.batch) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use leasehold_machine::rows::{Rows, Space};
    use leasehold_proto::shed::Shed;

    struct NoRows;

    impl Rows for NoRows {
        fn get(&self, _: Space, _: &[u8], _: Timestamp) -> Result<Option<Bytes>> {
            Ok(None)
        }

        fn scan(&self, _: Space, _: &[u8], _: Option<&[u8]>, _: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result {
            Ok(())
        }

        fn visible(&self) -> u64 {
            0
        }
    }

    fn context(map: &ClusterMap, term: u64) -> Context<'_> {
        Context {
            now: 1,
            micros: 1_000,
            next_index: 1,
            rows: &NoRows,
            map,
            shed: Shed::NONE,
            page_bytes: 0,
            followers_free: 0,
            fullness: Default::default(),
            collected: 0,
            follows_outage: false,
            has_unread_notes: false,
            first_unread: None,
            issued: Timestamp::NONE,
            term,
            risked: 0,
            lagging: &[],
            old_restore: OldRestore::None,
        }
    }

    #[test]
    fn a_new_leader_gives_no_name_to_a_snapshot_that_was_pinned_too_late() {
        let map = ClusterMap::new(1, vec![("a:1".into(), String::new())], 1, 1, 600_000).unwrap();
        let (cx, mut meta) = (context(&map, 1), Meta::new(map.clone(), None));
        let [in_time, late, floor] = [10, 20, 30].map(Timestamp::from_tick);
        meta.applied.bound = 40;
        meta.lead(&cx);
        let old = meta.leader.as_mut().unwrap();
        old.pin(Pins { coordinator: 1, snapshots: vec![in_time], ..Pins::default() });
        old.consumers.collected_below(floor);
        old.pin(Pins { coordinator: 2, snapshots: vec![late], ..Pins::default() });
        // While a shard is away, what is let go stays pinned.
        old.pin(Pins { coordinator: 2, ..Pins::default() });
        let entry = meta.flush(&cx).unwrap().entry.unwrap();
        meta.applied.apply::<ClusterMap>(format::body(&entry).unwrap().take().unwrap()).unwrap();
        meta.restore(&format::encode(&meta.applied)).unwrap();

        meta.lead(&cx);
        let new = meta.leader.as_mut().unwrap();
        new.timestamp(&cx).unwrap();
        let keep = |at| new.snapshot_call(&cx, 0, SnapshotCall::Keep { name: format!("at {at}"), at, keep_ms: 1_000 });
        assert_eq!([in_time, late].map(keep), [Response::Done, Response::TooOld]);
    }

    #[test]
    fn a_snapshot_that_opens_as_the_window_leaves_it_is_kept_until_its_pin_can_have_come() {
        let map = ClusterMap::new(1, vec![("a:1".into(), String::new())], 1, 1, 1_000).unwrap();
        let mut meta = Meta::new(map.clone(), None);
        meta.lead(&context(&map, 1));
        // The shard reports, and somebody then asks for a snapshot, without ever pinning it.
        let mut report_and_find = |secs: u64, at: Option<Timestamp>| {
            let cx = Context { micros: secs * 1_000_000, ..context(&map, 1) };
            meta.tick(&cx).unwrap();
            let (pins, unresolved, safe_point, undated_until) = Default::default();
            let report = GroupMessage::Pins { from: 0, pins, unresolved, unrenewed_ms: 0, safe_point, undated_until };
            meta.message(&cx, report).unwrap();
            meta.flush(&cx).unwrap();
            let leader = meta.leader.as_mut().unwrap();
            let floor = leader.consumers.floor();
            let at = at.unwrap_or(floor);
            (floor, leader.unless_unreadable(at), leader.snapshot_call(&cx, 0, SnapshotCall::Find(Past::Timestamp(at))))
        };
        (1..10).for_each(|secs| _ = report_and_find(secs, Some(Timestamp::NONE)));
        let (edge, _, found) = report_and_find(10, None);
        assert_eq!(found, Response::Readable(edge));
        let (floor, kept, found) = report_and_find(11, Some(edge));
        assert!(floor > edge);
        // A second opening could not count on a whole round.
        assert_eq!((kept, found), (Response::Readable(edge), Response::TooOld));
        assert_eq!(report_and_find(12, Some(edge)).1, Response::TooOld);
    }

    #[test]
    fn an_unsafe_recovery_at_the_first_start_after_an_upgrade_does_not_age_the_history() {
        let map = ClusterMap::new(1, vec![("a:1".into(), String::new())], 1, 1, 600_000).unwrap();
        let cx = context(&map, LEAP);
        let (mut meta, last) = (Meta::new(map.clone(), None), Timestamp::from_tick(3_600_000_000));
        meta.applied.bound = last.tick();
        meta.lead(&cx);
        meta.message(
            &cx,
            GroupMessage::Highest { from: 0, unsafe_recovery: LEAP, at: last, epoch: map.epoch, layout: 0 },
        )
        .unwrap();
        meta.flush(&cx).unwrap();
        let Leader { timeline, unsafe_recovery, .. } = meta.leader.unwrap();
        assert!(unsafe_recovery.is_none() && timeline.before(timeline.latest(), 600_000) < last);
        assert!(timeline.age_ms(last) < 1_000);
    }
}

#[test]
fn the_format_samples_hold() {
    leasehold_samples::check("meta", |samples| samples.add::<(LeaseTime, Vec<Effect>)>().add::<MetaState>());
}
