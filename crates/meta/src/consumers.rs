//! The consumers of the change feed for which history is kept.
//!
//! Invariant: once a bookmark has been accepted, the safe point passes it only if the consumer is further behind than
//! it asked to be kept, an operator drops it, a disk is nearly full, or it has no name and has gone.
//!
//! A name belongs to the first program that claims it, until it is dropped. No other can move its bookmark.
//!
//! The history window is measured back from the oldest bookmark, not from now. That costs nothing while all consumers are
//! current, and lets each go on from a cursor that it saved a little before its bookmark.
//!
//! A run may begin past commits that it has not acknowledged. Its bookmark then stays, and may be lost. The quiet stretch from
//! where it began is kept like a second bookmark, but only for runs that say where they begin. The name
//! does not begin anew meanwhile, unless it has been told that it is lost.
//!
//! Once an unsafe recovery may have lost names, a new one cannot be told from one of those. Unless it says where it
//! begins, it counts as lost. A name that survives may have come further than its bookmark says, so all history that is
//! left is kept for it. It may also have stepped back, so it too must say where it is.
//!
//! A restore from another cluster, of however few rows, has lost all that cluster's names in the same way. One of them may have come
//! here before the restore did, and been taken for a new one. So a name that began at the present is lost too, unless only a part
//! is restored and it has handled commits of this cluster's. It may not have been told, and go on from a later cursor. Only a
//! timestamp, as of a new snapshot, begins it anew.

use super::shares::full_pool;
use super::timeline::Timeline;
use leasehold_proto::format::{New, Since};
use leasehold_proto::*;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

const MAX_NAMED: usize = 4_096;
const MAX_UNNAMED: usize = 16_384;
/// That of a folder's name, and so of one that `certs` gives.
const MAX_PROGRAM_BYTES: usize = 255;

/// A dropped consumer that still runs is not listened to for this long, by when the safe point has passed it.
const DROPPED_MS: u64 = 30_000;

/// While a disk is nearly full, the history that is kept for consumers is halved this often.
const BETWEEN_CUTS_MS: u64 = 10_000;

/// A name, and the index of a part.
type Id = (String, u32);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Consumer {
    named: bool,
    parts: u32,
    share: u64,
    owner: u64,
    keep_ms: u64,
    bookmark: Bookmark,
    /// Where the first part of its name began.
    began: FeedPlace,
    opened_at: Timestamp,
    /// An unsafe recovery may have lost its bookmark.
    forgotten: bool,
    /// The end of an unsafe recovery that may have lost a later bookmark, until the consumer has said where it is. Or none.
    doubted_at: Timestamp,
    /// A quiet stretch past the bookmark.
    ahead: Since<7, Option<Box<Bookmark>>>,
    origin: Since<8, Origin>,
    /// Empty until one has claimed it.
    program: Since<8, String>,
    /// The furthest place at which a run began before the part had handled a commit.
    skipped_to: Since<9, Option<FeedPlace>>,
}

impl Consumer {
    /// Where that was not recorded, no run can have begun past the time of the last opening.
    fn skipped_to(&self) -> FeedPlace {
        self.skipped_to.0.unwrap_or(FeedPlace::after(self.opened_at.last_step()))
    }

    /// A quiet stretch begins at a commit, or where a run did.
    fn has_handled_a_commit(&self) -> bool {
        self.bookmark.quiet_since > self.skipped_to()
    }
}

/// How a name came by its first place.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
enum Origin {
    #[default]
    Stated,
    /// It gave none, and was taken for a new one.
    Assumed,
    /// A restore has since shown that it may be another cluster's. Even a run that is open must begin anew.
    Disproved,
}

/// The replicated part.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Bookmarks {
    consumers: BTreeMap<Id, Consumer>,
    /// History below this may have gone.
    floor: Timestamp,
    /// After an unsafe recovery that may have lost names: those that have been dropped since. Only they are known to be new.
    vacant: Option<BTreeSet<String>>,
    /// When a restore from another cluster last began, or none.
    restored_at: Since<8, Timestamp>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Update {
    Consumer(Id, Option<Box<Consumer>>),
    Floor(Timestamp),
    /// The end of an unsafe recovery that may have lost names and bookmarks.
    #[serde(rename = "Repaired")]
    UnsafelyRecovered(Timestamp),
    Dropped(String),
    Restored(New<8, Timestamp>),
}

impl Bookmarks {
    pub fn apply(&mut self, update: Update) {
        match update {
            Update::Consumer(id, Some(consumer)) => _ = self.consumers.insert(id, *consumer),
            Update::Consumer(id, None) => _ = self.consumers.remove(&id),
            Update::Floor(floor) => self.floor = floor,
            Update::UnsafelyRecovered(at) => {
                self.vacant = Some(BTreeSet::new());
                for consumer in self.consumers.values_mut().filter(|it| it.named && !it.forgotten) {
                    if consumer.bookmark.place.complete_through().max(consumer.doubted_at) >= self.floor {
                        consumer.doubted_at = at;
                    }
                }
            }
            Update::Restored(New(at)) => {
                (self.vacant, self.restored_at) = (Some(BTreeSet::new()), Since(at));
                for consumer in self.consumers.values_mut() {
                    if consumer.origin.0 == Origin::Assumed {
                        (consumer.origin, consumer.forgotten) = (Since(Origin::Disproved), true);
                    }
                }
            }
            Update::Dropped(name) => {
                let Some(vacant) = &mut self.vacant else { return };
                if vacant.len() == MAX_NAMED {
                    vacant.pop_first();
                }
                vacant.insert(name);
            }
        }
    }
}

/// The leader's part.
pub struct Consumers {
    /// As its own log will leave them.
    bookmarks: Bookmarks,
    updates: Vec<Update>,
    window_ms: u64,
    /// Until then no skip is recorded.
    pub has_format_9: bool,
    /// Nobody counts as silent from before this. It was last known to be listening at the second.
    listening: (u64, u64),
    heard_at: BTreeMap<Id, u64>,
    dropped_until: BTreeMap<String, u64>,
    next_cut_at: u64,
}

impl Consumers {
    pub fn new(bookmarks: Bookmarks, window_ms: u64, now_ms: u64) -> Consumers {
        let (updates, heard_at, dropped_until, next_cut_at) = Default::default();
        let listening = (now_ms, now_ms);
        Consumers { bookmarks, updates, window_ms, has_format_9: true, listening, heard_at, dropped_until, next_cut_at }
    }

    /// To be logged before any answer leaves.
    pub fn take_updates(&mut self) -> Vec<Update> {
        std::mem::take(&mut self.updates)
    }

    /// The timeline's latest timestamp is a new one.
    pub fn subscribe(&mut self, who: Subscriber, step: Subscribe, time: &Timeline, now_ms: u64) -> Response {
        let latest = time.latest();
        let restored_at = self.bookmarks.restored_at.0;
        let (step, stretch) = match step {
            Subscribe::FromElsewhere(_) if restored_at == Timestamp::NONE => return Response::Done,
            Subscribe::FromElsewhere(_) => return Response::TooOld,
            Subscribe::AdvanceAhead(New((done, heard, stretch))) => (Subscribe::Advance(done, heard), Some(stretch)),
            step => (step, None),
        };
        let (id, share) = ((who.name.clone(), who.part.0), who.share());
        if who.name.is_empty() || who.name.len() > limits::MAX_NAME_BYTES {
            return Response::Invalid(format!("a consumer's name has 1 to {} bytes", limits::MAX_NAME_BYTES));
        } else if who.program.0.len() > MAX_PROGRAM_BYTES {
            return Response::Invalid(format!("a consumer's certificate has a name of over {MAX_PROGRAM_BYTES} bytes"));
        } else if who.part.0 >= who.part.1 {
            return Response::Invalid("there is no such part".into());
        } else if who.keep_ms > MAX_KEEP_MS {
            return Response::Invalid(format!("history is kept for at most {} days", MAX_KEEP_MS / DEFAULT_KEEP_MS));
        }
        let known = self.bookmarks.consumers.get(&id);
        let any_part = self.parts_of(&who.name).next().map(|(_, part)| part);
        if any_part.is_some_and(|part| part.share != share) {
            let name = who.name;
            return Response::Invalid(format!(
                "the consumer {name:?} has another range or number of parts, or a certificate with other limits: \
                 choose another name, or drop it"
            ));
        }
        let claimed = self.parts_of(&who.name).map(|(_, part)| &part.program.0).find(|program| !program.is_empty());
        if let Some(program) = claimed.filter(|&program| *program != who.program.0) {
            return Response::OtherOwner(New(format!(
                "the consumer {:?} belongs to the certificate {program:?}: choose another name. If this is the same \
                 program, issue its certificate with `leasehold certs --renews {program}`",
                who.name
            )));
        }
        let (began, is_kept) = (any_part.map(|part| part.began), known.is_some_and(|known| !self.is_lost(known, time)));
        let last_opened_at = known.map_or(Timestamp::NONE, |known| known.opened_at);
        let is_disproved = known.is_some_and(|known| known.origin.0 == Origin::Disproved);
        let opened_at = match step {
            Subscribe::OpenUnlessStale(New((Opening::Cursor(_), _))) if is_disproved => return Response::TooOld,
            Subscribe::OpenUnlessStale(New((_, heard))) if heard < last_opened_at => {
                return Response::Timestamp(latest);
            }
            Subscribe::OpenUnlessStale(New((opening, _))) => {
                let mut response = self.subscribe(who, opening.into(), time, now_ms);
                if let Response::Bookmark(.., ahead) = &mut response {
                    ahead.clone_from(&self.bookmarks.consumers[&id].ahead);
                }
                return response;
            }
            Subscribe::Open(_) | Subscribe::Reopen(_) => latest,
            _ => last_opened_at,
        };
        let has_no_place = who.named && known.is_none_or(|known| known.forgotten);
        let origin = match (step, known.map(|known| known.origin.0)) {
            (Subscribe::Open(Some(_)), Some(Origin::Disproved)) => Origin::Stated,
            (Subscribe::Advance(..), Some(Origin::Disproved)) => return Response::Replaced,
            (_, Some(Origin::Disproved)) => return Response::TooOld,
            (_, Some(origin)) if !has_no_place => origin,
            (Subscribe::Open(None), _) if who.named => Origin::Assumed,
            _ => Origin::Stated,
        };
        let ahead = match (known.and_then(|known| known.ahead.0.as_deref().copied()), stretch, step) {
            (old, Some(new), Subscribe::Advance(_, heard)) if heard >= opened_at => {
                old.and_then(|old| old.joined_to(new)).or(Some(new))
            }
            (old, ..) => old,
        };
        let has_history = |it: &Bookmark| self.has_history(it, who.keep_ms.max(self.window_ms), time);
        let ahead = ahead.filter(has_history);
        let runs_ahead = ahead.is_some_and(|ahead| match step {
            Subscribe::Open(Some(from)) | Subscribe::Reopen(from) => {
                ahead.covers(from) || has_history(&Bookmark::at(from))
            }
            _ => matches!(step, Subscribe::Advance(..)),
        });
        let may_be_forgotten = self.bookmarks.vacant.as_ref().is_some_and(|vacant| !vacant.contains(&who.name));
        let forgotten = step == Subscribe::Open(None) && known.map_or(may_be_forgotten, |known| known.forgotten);
        let doubted = known.filter(|known| known.doubted_at != Timestamp::NONE);
        let is_doubted = doubted.is_some();
        match (step, doubted) {
            (Subscribe::Open(None), Some(known)) => {
                self.update(id, Some(Consumer { forgotten: true, ..known.clone() }));
                return Response::TooOld;
            }
            // An earlier run knows nothing of where the name is.
            (Subscribe::Advance(_, heard), Some(known)) if heard < opened_at => {
                return Response::Bookmark(Box::new(known.bookmark), heard, Since(None));
            }
            _ => {}
        }
        let skipped_to = known.map(|known| match step {
            Subscribe::Open(Some(from)) | Subscribe::Reopen(from) if !known.has_handled_a_commit() => {
                known.skipped_to().max(known.ahead.0.as_ref().map_or(from, |ahead| ahead.place.max(from)))
            }
            _ => known.skipped_to(),
        });
        let known = known.map(|known| known.bookmark);
        let bookmark = match (step, known) {
            _ if forgotten => Bookmark::at(FeedPlace::after(Timestamp::NONE)),
            (Subscribe::Open(None), known) => known.unwrap_or(Bookmark::at(began.unwrap_or(FeedPlace::after(latest)))),
            (Subscribe::Reopen(_), Some(known)) if is_kept && !is_doubted => known,
            (Subscribe::Open(Some(from)) | Subscribe::Reopen(from), known) => match known {
                Some(known) if known.covers(from) => known,
                // It may have been given commits that it has yet to handle.
                Some(known) if (is_kept || runs_ahead) && from > known.place => known,
                _ => Bookmark::at(from),
            },
            (Subscribe::Advance(..), None) if self.dropped_until.get(&who.name).is_some_and(|&end| now_ms < end) => {
                return Response::TooOld;
            }
            (Subscribe::Advance(new, _), Some(known)) if is_doubted && new.place < known.quiet_since => new,
            (Subscribe::Advance(new, heard), Some(known)) if new.place <= known.place || heard < opened_at => known,
            (Subscribe::Advance(new, _), Some(known)) if new.quiet_since <= known.place => {
                Bookmark { quiet_since: new.quiet_since.min(known.quiet_since), ..new }
            }
            (Subscribe::Advance(new, _), _) => new,
            (Subscribe::OpenUnlessStale(_) | Subscribe::AdvanceAhead(_) | Subscribe::FromElsewhere(_), _) => {
                unreachable!("it has been unwrapped or answered")
            }
        };
        let bookmark = ahead.and_then(|ahead| bookmark.joined_to(ahead)).unwrap_or(bookmark);
        let ahead = ahead.filter(|ahead| ahead.place > bookmark.place);
        let (furthest, ahead) = (ahead.unwrap_or(bookmark).place, Since(ahead.map(Box::new)));
        let (named, parts, owner, keep_ms) = (who.named, who.part.1, who.owner, who.keep_ms.max(self.window_ms));
        let (origin, program) = (Since(origin), who.program);
        let (began, doubted_at) = (began.unwrap_or(bookmark.place), Timestamp::NONE);
        let skipped_to = Since(self.has_format_9.then(|| skipped_to.unwrap_or(bookmark.place)));
        let consumer = Consumer {
            named,
            parts,
            share,
            owner,
            keep_ms,
            bookmark,
            began,
            opened_at,
            forgotten,
            doubted_at,
            ahead,
            origin,
            program,
            skipped_to,
        };
        if furthest.complete_through() > latest.last_step() {
            return Response::Invalid("this cluster never issued that timestamp".into());
        } else if self.is_lost(&consumer, time) && !runs_ahead {
            // So that operators see it, and can drop it. A caller that is refused claims nothing.
            if forgotten && known.is_none() && self.make_room(&consumer, time) {
                self.heard_at.insert(id.clone(), now_ms);
                self.update(id, Some(Consumer { program: Since::default(), ..consumer }));
            } else if let (Subscribe::Open(None), Some(known)) = (step, self.bookmarks.consumers.get(&id)) {
                self.update(id, Some(Consumer { ahead: Since(None), ..known.clone() }));
            }
            return Response::TooOld;
        } else if known.is_none() && !self.make_room(&consumer, time) {
            return Response::Invalid("the cluster, or this certificate, has too many consumers: drop some".into());
        }
        self.heard_at.insert(id.clone(), now_ms);
        self.update(id, Some(consumer));
        Response::Bookmark(Box::new(bookmark), latest, Since(None))
    }

    pub fn drop_unless_stale(&mut self, name: &str, heard: Timestamp, now_ms: u64) -> Response {
        if self.parts_of(name).any(|(_, part)| part.opened_at > heard) {
            return Response::Invalid(format!(
                "the consumer {name:?} has started since this command did: see `leasehold status` before you repeat it"
            ));
        }
        self.drop_all_parts(name.into(), now_ms);
        Response::Done
    }

    pub fn drop_all_parts(&mut self, name: String, now_ms: u64) {
        let ids: Vec<_> = self.parts_of(&name).map(|(id, _)| id.clone()).collect();
        self.dropped_until.retain(|_, end| now_ms < *end);
        if !ids.is_empty() {
            self.dropped_until.insert(name.clone(), now_ms + DROPPED_MS);
            self.log(Update::Dropped(name));
        }
        ids.into_iter().for_each(|id| self.update(id, None));
    }

    /// An unsafe recovery that may have given up entries has ended at this timestamp.
    pub fn recovered(&mut self, at: Timestamp) {
        self.log(Update::UnsafelyRecovered(at));
    }

    /// A restore that begins at this timestamp puts this cluster in another's place.
    pub fn replaced(&mut self, at: Timestamp) {
        self.log(Update::Restored(New(at)));
    }

    /// The map's last restore began at this timestamp. If that is news, it was only of a part.
    pub fn notice_restore(&mut self, at: Timestamp) {
        if at > self.bookmarks.restored_at.0 {
            let has_had_commits = |name| self.parts_of(name).any(|(_, part)| part.has_handled_a_commit());
            let assumed = self.bookmarks.consumers.iter().filter(|(_, it)| it.origin.0 == Origin::Assumed);
            let own = assumed.filter(|((name, _), _)| has_had_commits(name)).map(|(id, it)| (id.clone(), it.clone()));
            let own = Vec::from_iter(own);
            self.replaced(at);
            own.into_iter().for_each(|(id, consumer)| self.update(id, Some(consumer)));
        }
    }

    /// History below this may have gone.
    pub fn floor(&self) -> Timestamp {
        self.bookmarks.floor
    }

    /// Some shard has, or will be given, this safe point.
    pub fn collected_below(&mut self, safe_point: Timestamp) {
        if safe_point > self.bookmarks.floor {
            self.log(Update::Floor(safe_point));
        }
    }

    /// Gives up the consumers that are furthest behind. The history window is never cut.
    pub fn disk_nearly_full(&mut self, time: &Timeline, now_ms: u64) {
        if let Some(oldest) = self.oldest(time).filter(|_| now_ms >= self.next_cut_at) {
            self.next_cut_at = now_ms + BETWEEN_CUTS_MS;
            self.collected_below(time.before(time.latest(), self.window_ms.max(time.age_ms(oldest) / 2)));
        }
    }

    /// Where the history window ends: at the oldest bookmark, or else now. It forgets the unnamed consumers that
    /// have been away for a whole window.
    pub fn window_end(&mut self, time: &Timeline, now_ms: u64) -> Timestamp {
        let latest = time.latest();
        // Shards report more often than this, so after such a gap it is this leader that was away.
        self.listening = (if now_ms > self.listening.1 + PIN_MS { now_ms } else { self.listening.0 }, now_ms);
        let has_gone = |id| self.silent_ms(id, now_ms) > self.window_ms.max(PIN_MS);
        let gone = self.bookmarks.consumers.iter().filter(|(id, consumer)| !consumer.named && has_gone(id));
        Vec::from_iter(gone.map(|(id, _)| id.clone())).into_iter().for_each(|id| self.update(id, None));
        self.oldest(time).map_or(latest, |oldest| oldest.min(latest))
    }

    /// The named ones, and the others while they are behind.
    pub fn list(&self, time: &Timeline, now_ms: u64) -> Vec<ConsumerInfo> {
        let info = |(id @ (name, index), consumer): (&Id, &Consumer)| {
            // Commits that were never acknowledged are behind, or lost, however far it has run ahead.
            let consumer = &Consumer { ahead: Since(None), ..consumer.clone() };
            let lag_ms = time.age_ms(consumer.bookmark.place.complete_through());
            let (lost, silent_ms, keep_ms) =
                (self.kept_from(consumer, time).is_none(), self.silent_ms(id, now_ms), consumer.keep_ms);
            let (part, needs_place) = ((*index, consumer.parts), consumer.forgotten);
            let is_shown = consumer.named || (!lost && lag_ms > self.window_ms);
            is_shown.then(|| ConsumerInfo { name: name.clone(), part, lag_ms, keep_ms, silent_ms, lost, needs_place })
        };
        self.bookmarks.consumers.iter().filter_map(info).take(2 * MAX_NAMED).collect()
    }

    fn parts_of(&self, name: &str) -> impl Iterator<Item = (&Id, &Consumer)> + use<'_> {
        self.bookmarks.consumers.range((name.to_owned(), 0)..=(name.to_owned(), u32::MAX))
    }

    fn oldest(&self, time: &Timeline) -> Option<Timestamp> {
        self.bookmarks.consumers.values().filter_map(|consumer| self.kept_from(consumer, time)).min()
    }

    fn kept_from(&self, consumer: &Consumer, time: &Timeline) -> Option<Timestamp> {
        let (floor, doubted_at) = (self.bookmarks.floor, consumer.doubted_at);
        let may_be_further = floor < doubted_at && time.age_ms(doubted_at) <= consumer.keep_ms;
        let kept = may_be_further.then_some(consumer.bookmark).or(self.first_kept(consumer, time));
        kept.map(|kept| kept.place.complete_through().max(floor))
    }

    fn first_kept(&self, consumer: &Consumer, time: &Timeline) -> Option<Bookmark> {
        let mut both = [consumer.bookmark].into_iter().chain(consumer.ahead.0.as_deref().copied());
        both.find(|it| !consumer.forgotten && self.has_history(it, consumer.keep_ms, time))
    }

    fn is_lost(&self, consumer: &Consumer, time: &Timeline) -> bool {
        consumer.forgotten || !self.has_history(&consumer.bookmark, consumer.keep_ms, time)
    }

    fn has_history(&self, bookmark: &Bookmark, keep_ms: u64, time: &Timeline) -> bool {
        let through = bookmark.place.complete_through();
        through >= self.bookmarks.floor && time.age_ms(through) <= keep_ms
    }

    fn silent_ms(&self, id: &Id, now_ms: u64) -> u64 {
        now_ms.saturating_sub(self.heard_at.get(id).copied().unwrap_or(0).max(self.listening.0))
    }

    /// A lost consumer is remembered, so that it is told when it returns. Only one without a name may give up its place:
    /// it brings its cursor, where a forgotten name would begin at the present.
    fn make_room(&mut self, new: &Consumer, time: &Timeline) -> bool {
        let all = if new.named { MAX_NAMED } else { MAX_UNNAMED };
        let alike = || self.bookmarks.consumers.iter().filter(|(_, it)| it.named == new.named);
        let Some(full) = full_pool(all, new.owner, alike().map(|(_, it)| it.owner)) else { return true };
        let lost = alike().find(|(_, it)| !new.named && full.has(it.owner) && self.kept_from(it, time).is_none());
        lost.map(|(id, _)| id.clone()).map(|id| self.update(id, None)).is_some()
    }

    fn update(&mut self, id: Id, consumer: Option<Consumer>) {
        if consumer.is_none() {
            self.heard_at.remove(&id);
        }
        if self.bookmarks.consumers.get(&id) != consumer.as_ref() {
            self.log(Update::Consumer(id, consumer.map(Box::new)));
        }
    }

    fn log(&mut self, update: Update) {
        self.bookmarks.apply(update.clone());
        self.updates.push(update);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: u64 = 3_600_000;

    fn at(ms: u64) -> Timestamp {
        Timestamp::from_tick(ms * 1000)
    }

    fn time(ms: u64) -> Timeline {
        let mut timeline = Timeline::new(Default::default(), 0);
        timeline.advance(0, at(ms));
        timeline
    }

    fn place(ms: u64) -> FeedPlace {
        FeedPlace::after(at(ms))
    }

    fn who(name: &str) -> Subscriber {
        let (start, keep_ms) = (Key::new(), DEFAULT_KEEP_MS);
        Subscriber {
            name: name.into(),
            named: true,
            part: (0, 1),
            start,
            end: None,
            keep_ms,
            owner: 0,
            program: Since::default(),
        }
    }

    /// With a window of ten minutes, and these consumers at these times.
    fn with(opened: &[(&str, u64)]) -> Consumers {
        let mut consumers = Consumers::new(Bookmarks::default(), 600_000, 0);
        for &(name, ms) in opened {
            assert_eq!(open(&mut consumers, name, None, ms), Some(place(ms)));
        }
        consumers
    }

    fn open(consumers: &mut Consumers, name: &str, from: Option<u64>, ms: u64) -> Option<FeedPlace> {
        match consumers.subscribe(who(name), Subscribe::Open(from.map(place)), &time(ms), ms) {
            Response::Bookmark(bookmark, ..) => Some(bookmark.place),
            Response::TooOld => None,
            other => panic!("{other:?}"),
        }
    }

    /// From a run that last heard the meta group at `heard`.
    fn advance(consumers: &mut Consumers, name: &str, to: u64, heard: u64) {
        let step = Subscribe::Advance(Bookmark::at(place(to)), at(heard));
        consumers.subscribe(who(name), step, &time(heard.max(to)), heard);
    }

    #[test]
    fn an_unsafe_recovery_that_may_have_lost_a_step_back_lets_no_name_go_on_from_its_old_bookmark() {
        let mut consumers = with(&[("runs", 3 * HOUR), ("stopped", 3 * HOUR)]);
        // In the lost entries both have stepped back by two hours.
        consumers.recovered(at(4 * HOUR));
        advance(&mut consumers, "runs", HOUR, 4 * HOUR);
        assert_eq!(open(&mut consumers, "runs", None, 5 * HOUR), Some(place(HOUR)));

        advance(&mut consumers, "stopped", 2 * HOUR, 2 * HOUR);
        for _ in 0..2 {
            assert_eq!(open(&mut consumers, "stopped", None, 5 * HOUR), None);
        }
        let listed = consumers.list(&time(5 * HOUR), 5 * HOUR).into_iter().map(|it| (it.lost, it.needs_place));
        assert_eq!(Vec::from_iter(listed), [(false, false), (false, true)]);
        assert_eq!(open(&mut consumers, "stopped", Some(HOUR), 5 * HOUR), Some(place(HOUR)));
        assert_eq!(open(&mut consumers, "stopped", None, 5 * HOUR), Some(place(HOUR)));
    }

    /// It has acknowledged nothing since the first hour, began again at the second, and has had no commit by the thirtieth.
    fn ahead_of_its_bookmark() -> Consumers {
        let mut consumers = with(&[("outbox", HOUR)]);
        assert_eq!(open(&mut consumers, "outbox", Some(2 * HOUR), 2 * HOUR), Some(place(HOUR)));
        for (since, now) in [(2 * HOUR, 20 * HOUR), (20 * HOUR, 30 * HOUR)] {
            let stretch = Bookmark { quiet_since: place(since), place: place(now) };
            let step = Subscribe::AdvanceAhead(New((Bookmark::at(place(HOUR)), at(now), stretch)));
            assert!(matches!(consumers.subscribe(who("outbox"), step, &time(now), now), Response::Bookmark(..)));
        }
        consumers
    }

    #[test]
    fn a_quiet_stretch_ahead_keeps_its_cursor_good_and_acknowledges_nothing() {
        let (mut consumers, now) = (ahead_of_its_bookmark(), 40 * HOUR);
        assert_eq!(consumers.window_end(&time(now), now), at(30 * HOUR));
        for opening in [Opening::From(Some(place(2 * HOUR))), Opening::Handled(place(2 * HOUR))] {
            let step = Subscribe::OpenUnlessStale(New((opening, at(now))));
            let answer = consumers.subscribe(who("outbox"), step, &time(now), now);
            assert!(matches!(answer, Response::Bookmark(.., Since(Some(it))) if it.place == place(30 * HOUR)));
        }
        assert_eq!(open(&mut consumers, "outbox", Some(2 * HOUR - 1), now), None);
        assert_eq!(open(&mut consumers, "outbox", Some(2 * HOUR), 55 * HOUR), None);
        assert_eq!(open(&mut consumers, "outbox", None, now), None);
    }

    #[test]
    fn a_name_that_runs_ahead_is_listed_as_lost_and_begins_anew_only_once_it_has_been_told() {
        let (mut consumers, now) = (ahead_of_its_bookmark(), 40 * HOUR);
        assert_eq!(open(&mut consumers, "outbox", Some(now), now), Some(place(HOUR)));
        assert!(consumers.list(&time(now), now)[0].lost);
        assert_eq!(open(&mut consumers, "outbox", None, now), None);
        assert_eq!([Some(now), None].map(|from| open(&mut consumers, "outbox", from, now)), [Some(place(now)); 2]);
    }

    #[test]
    fn an_acknowledgement_past_the_stretch_ahead_keeps_its_cursor_good() {
        let (mut consumers, now) = (ahead_of_its_bookmark(), 40 * HOUR);
        let step = Subscribe::Advance(Bookmark { quiet_since: place(30 * HOUR), place: place(now) }, at(now));
        consumers.subscribe(who("outbox"), step, &time(now), now);
        assert_eq!(open(&mut consumers, "outbox", Some(2 * HOUR), now), Some(place(now)));
    }

    #[test]
    fn a_late_acknowledgement_joins_the_stretch_ahead() {
        let mut consumers = ahead_of_its_bookmark();
        advance(&mut consumers, "outbox", 2 * HOUR, 40 * HOUR);
        assert_eq!(open(&mut consumers, "outbox", None, 40 * HOUR), Some(place(30 * HOUR)));
    }

    #[test]
    fn a_name_is_kept_for_a_day_and_then_told_that_it_is_lost() {
        let mut consumers = with(&[("outbox", HOUR)]);
        assert_eq!(consumers.window_end(&time(25 * HOUR), 25 * HOUR), at(HOUR));
        assert_eq!(consumers.window_end(&time(26 * HOUR), 26 * HOUR), at(26 * HOUR));
        assert!(consumers.list(&time(26 * HOUR), 26 * HOUR)[0].lost);
        assert_eq!(open(&mut consumers, "outbox", None, 26 * HOUR), None);
        assert_eq!(open(&mut consumers, "outbox", Some(26 * HOUR), 26 * HOUR), Some(place(26 * HOUR)));
    }

    #[test]
    fn a_stream_that_reopens_does_not_move_a_lost_name_past_what_it_never_acknowledged() {
        let mut consumers = with(&[("outbox", HOUR)]);
        let mut reopen = |ms| consumers.subscribe(who("outbox"), Subscribe::Reopen(place(HOUR - 1)), &time(ms), ms);
        assert!(matches!(reopen(2 * HOUR), Response::Bookmark(kept, ..) if kept.place == place(HOUR)));
        assert_eq!(reopen(26 * HOUR), Response::TooOld);
        assert_eq!(open(&mut consumers, "outbox", None, 26 * HOUR), None);
    }

    #[test]
    fn a_stream_that_reopens_after_an_unsafe_recovery_takes_a_lost_step_back_again() {
        let mut consumers = with(&[("outbox", 3 * HOUR)]);
        consumers.recovered(at(4 * HOUR));
        for name in ["outbox", "forgotten"] {
            consumers.subscribe(who(name), Subscribe::Reopen(place(HOUR)), &time(4 * HOUR), 4 * HOUR);
            assert_eq!(open(&mut consumers, name, None, 5 * HOUR), Some(place(HOUR)));
        }
    }

    #[test]
    fn a_lost_name_is_not_forgotten_to_make_room() {
        let (mut consumers, now) = (with(&[("outbox", HOUR)]), 26 * HOUR);
        (1..MAX_NAMED).for_each(|name| assert!(open(&mut consumers, &name.to_string(), None, now).is_some()));
        let one_more = consumers.subscribe(who("new"), Subscribe::Open(None), &time(now), now);
        assert!(matches!(one_more, Response::Invalid(why) if why.contains("drop some")));
        assert_eq!(open(&mut consumers, "outbox", None, now), None);
    }

    #[test]
    fn limited_certificates_leave_room_for_others() {
        for (named, most) in [(true, MAX_NAMED), (false, MAX_UNNAMED)] {
            let (mut consumers, mut names) = (with(&[]), 0..);
            let mut fill = |owner, tries| {
                let subscribers = names.by_ref().map(|name: u32| Subscriber { named, owner, ..who(&name.to_string()) });
                let answers = subscribers.map(|who| consumers.subscribe(who, Subscribe::Open(None), &time(HOUR), HOUR));
                answers.take(tries).take_while(|answer| matches!(answer, Response::Bookmark(..))).count()
            };
            assert_eq!([fill(1, most), fill(2, most), fill(3, most), fill(0, 9)], [most / 4, most / 4, most / 256, 9]);
            assert_eq!([fill(0, most), fill(4, most)], [most / 2 - 9, most / 256]);
        }
    }

    #[test]
    fn the_last_commits_cursor_stays_good_through_a_quiet_night_and_an_earlier_one_harms_nothing() {
        let mut consumers = with(&[("outbox", HOUR)]);
        for (quiet_since, ms) in [(2 * HOUR, 5 * HOUR), (5 * HOUR, 9 * HOUR), (HOUR, 2 * HOUR)] {
            let bookmark = Bookmark { place: place(ms), quiet_since: place(quiet_since) };
            consumers.subscribe(who("outbox"), Subscribe::Advance(bookmark, at(HOUR)), &time(9 * HOUR), 9 * HOUR);
        }
        consumers.collected_below(at(8 * HOUR));
        assert_eq!(open(&mut consumers, "outbox", Some(2 * HOUR - 1), 9 * HOUR), None);
        assert_eq!(open(&mut consumers, "outbox", Some(2 * HOUR), 9 * HOUR), Some(place(9 * HOUR)));
    }

    #[test]
    fn a_full_disk_costs_the_consumer_furthest_behind_first_and_never_the_window() {
        let (mut consumers, now) = (with(&[("a", HOUR), ("b", 8 * HOUR), ("c", 9 * HOUR - 500_000)]), 9 * HOUR);
        let oldest_after_cut = |cut| {
            consumers.disk_nearly_full(&time(now), now + cut * BETWEEN_CUTS_MS / 2);
            consumers.window_end(&time(now), now)
        };
        let kept = [8 * HOUR, 8 * HOUR, now - 500_000, now - 500_000, now - 500_000];
        assert_eq!([0, 1, 2, 4, 6].map(oldest_after_cut), kept.map(at));
    }

    #[test]
    fn a_late_acknowledgement_does_not_undo_a_step_back() {
        let mut consumers = with(&[("outbox", 2 * HOUR)]);
        assert_eq!(open(&mut consumers, "outbox", Some(HOUR), 4 * HOUR), Some(place(HOUR)));
        // Each opening is a step back from what the last run has handled.
        for (heard, expected) in [(2 * HOUR, HOUR), (4 * HOUR, HOUR), (5 * HOUR, 3 * HOUR)] {
            let late = Subscribe::Advance(Bookmark::at(place(3 * HOUR)), at(heard));
            consumers.subscribe(who("outbox"), late, &time(5 * HOUR), 5 * HOUR);
            assert_eq!(open(&mut consumers, "outbox", None, 5 * HOUR), Some(place(expected)));
        }
    }

    #[test]
    fn a_late_opening_neither_steps_back_nor_fences_a_later_run() {
        for opening in [Opening::From(Some(place(HOUR))), Opening::From(None), Opening::Handled(place(HOUR))] {
            let mut consumers = with(&[("outbox", 2 * HOUR)]);
            let late = Subscribe::OpenUnlessStale(New((opening, at(HOUR))));
            let answer = consumers.subscribe(who("outbox"), late, &time(3 * HOUR), 3 * HOUR);
            assert_eq!(answer, Response::Timestamp(at(3 * HOUR)));
            assert_eq!(consumers.window_end(&time(3 * HOUR), 3 * HOUR), at(2 * HOUR));
            advance(&mut consumers, "outbox", 3 * HOUR, 2 * HOUR);
            assert_eq!(consumers.window_end(&time(4 * HOUR), 4 * HOUR), at(3 * HOUR));

            let again = Subscribe::OpenUnlessStale(New((opening, at(3 * HOUR))));
            let answer = consumers.subscribe(who("outbox"), again, &time(4 * HOUR), 4 * HOUR);
            assert!(matches!(answer, Response::Bookmark(..)));
        }
    }

    #[test]
    fn a_new_leader_promises_no_history_that_the_last_has_let_go() {
        let (mut old, mut logged) = (with(&[]), Bookmarks::default());
        old.collected_below(at(2 * HOUR));
        old.take_updates().into_iter().for_each(|update| logged.apply(update));
        assert_eq!(open(&mut Consumers::new(logged, 600_000, 0), "outbox", Some(HOUR), 3 * HOUR), None);
    }

    #[test]
    fn after_an_unsafe_recovery_an_unknown_name_is_lost_until_it_says_where_it_begins_or_is_dropped() {
        let mut old = with(&[("kept", HOUR)]);
        old.recovered(at(HOUR));
        advance(&mut old, "kept", HOUR, HOUR);
        let mut logged = Bookmarks::default();
        old.take_updates().into_iter().for_each(|update| logged.apply(update));
        let mut consumers = Consumers::new(logged, 600_000, 0);
        assert_eq!(open(&mut consumers, "kept", None, 2 * HOUR), Some(place(HOUR)));
        for name in ["saved", "dropped", "saved", "dropped"] {
            assert_eq!(open(&mut consumers, name, None, 2 * HOUR), None);
        }
        let listed = consumers.list(&time(2 * HOUR), 2 * HOUR).into_iter().filter(|it| it.lost).map(|it| it.name);
        assert_eq!(Vec::from_iter(listed), ["dropped", "saved"]);
        assert_eq!(consumers.window_end(&time(2 * HOUR), 2 * HOUR), at(HOUR));

        assert_eq!(open(&mut consumers, "saved", Some(HOUR), 2 * HOUR), Some(place(HOUR)));
        assert_eq!(open(&mut consumers, "saved", None, 2 * HOUR), Some(place(HOUR)));
        consumers.drop_all_parts("dropped".into(), 2 * HOUR);
        assert_eq!(open(&mut consumers, "dropped", None, 3 * HOUR), Some(place(3 * HOUR)));

        // The next unsafe recovery may have lost an opening that came after the drop.
        consumers.drop_all_parts("dropped".into(), 3 * HOUR);
        consumers.recovered(at(3 * HOUR));
        assert_eq!(open(&mut consumers, "dropped", None, 4 * HOUR), None);
    }

    #[test]
    fn after_a_restore_an_unknown_name_is_lost_until_it_gives_a_place() {
        let (mut old, mut logged) = (with(&[]), Bookmarks::default());
        let elsewhere =
            |it: &mut Consumers| it.subscribe(who("outbox"), Subscribe::FromElsewhere(New(())), &time(HOUR), HOUR);
        assert_eq!(elsewhere(&mut old), Response::Done);
        old.replaced(at(2 * HOUR));
        old.take_updates().into_iter().for_each(|update| logged.apply(update));
        let mut consumers = Consumers::new(logged, 600_000, 0);
        assert_eq!(elsewhere(&mut consumers), Response::TooOld);
        assert_eq!([(); 2].map(|()| open(&mut consumers, "outbox", None, 3 * HOUR)), [None; 2]);
        for from in [Some(2 * HOUR), None] {
            assert_eq!(open(&mut consumers, "outbox", from, 3 * HOUR), Some(place(2 * HOUR)));
        }
        // As when an interrupted restore is repeated.
        consumers.replaced(at(3 * HOUR));
        assert_eq!(open(&mut consumers, "outbox", None, 4 * HOUR), Some(place(2 * HOUR)));
    }

    /// 0.5.0 noted such a restore only in the map.
    #[test]
    fn a_restore_of_a_part_loses_the_names_that_have_had_no_commit_here() {
        let (mut old, mut logged) = (with(&[("own", HOUR), ("early", HOUR)]), Bookmarks::default());
        advance(&mut old, "own", 2 * HOUR, 2 * HOUR);
        old.notice_restore(at(2 * HOUR));
        assert_eq!(open(&mut old, "dropped", None, 2 * HOUR), None);
        old.drop_all_parts("dropped".into(), 2 * HOUR);
        old.take_updates().into_iter().for_each(|update| logged.apply(update));
        let mut consumers = Consumers::new(logged, 600_000, 0);
        consumers.notice_restore(at(2 * HOUR));
        let begins = ["own", "early", "outbox", "dropped"].map(|name| open(&mut consumers, name, None, 3 * HOUR));
        assert_eq!(begins, [Some(place(2 * HOUR)), None, None, Some(place(3 * HOUR))]);
    }

    /// An open bug.
    #[test]
    #[should_panic(expected = "they pass for its commits")]
    fn a_name_that_has_handled_only_the_rows_of_a_restore_by_0_5_0_is_lost() {
        let mut consumers = with(&[("early", HOUR)]);
        advance(&mut consumers, "early", 3 * HOUR, 3 * HOUR);
        consumers.notice_restore(at(2 * HOUR));
        assert_eq!(open(&mut consumers, "early", None, 4 * HOUR), None, "they pass for its commits");
    }

    #[test]
    fn a_run_that_begins_past_its_bookmark_shows_no_commit_and_hides_none() {
        for has_format_9 in [true, false] {
            let mut consumers = Consumers { has_format_9, ..with(&[]) };
            for name in ["early", "own", "quiet"] {
                open(&mut consumers, name, None, HOUR);
            }
            advance(&mut consumers, "quiet", 2 * HOUR, 2 * HOUR);
            for name in ["early", "own", "quiet"] {
                open(&mut consumers, name, Some(3 * HOUR), 3 * HOUR);
                advance(&mut consumers, name, 3 * HOUR, 3 * HOUR);
            }
            advance(&mut consumers, "own", 4 * HOUR, 4 * HOUR);
            consumers.notice_restore(at(5 * HOUR));
            let go_on = ["early", "own", "quiet"].map(|name| open(&mut consumers, name, None, 5 * HOUR).is_some());
            assert_eq!(go_on, [false, true, has_format_9]);
        }
    }

    #[test]
    fn a_restore_ends_the_names_that_began_at_the_present() {
        let mut consumers = with(&[("early", HOUR), ("busy", HOUR)]);
        assert_eq!(open(&mut consumers, "backup", Some(HOUR), HOUR), Some(place(HOUR)));
        // Its stream has broken once.
        assert_eq!(open(&mut consumers, "early", Some(HOUR), HOUR), Some(place(HOUR)));
        advance(&mut consumers, "busy", 2 * HOUR, 2 * HOUR);
        consumers.replaced(at(3 * HOUR));
        for (name, kept) in [("early", None), ("busy", None), ("backup", Some(HOUR))] {
            assert_eq!(open(&mut consumers, name, None, 4 * HOUR), kept.map(place), "{name}");
        }
        let mut ask = |step| consumers.subscribe(who("early"), step, &time(4 * HOUR), 4 * HOUR);
        assert_eq!(ask(Subscribe::Advance(Bookmark::at(place(4 * HOUR)), at(4 * HOUR))), Response::Replaced);
        assert_eq!(ask(Subscribe::Reopen(place(4 * HOUR))), Response::TooOld);
        let going_on = Subscribe::OpenUnlessStale(New((Opening::Cursor(New(place(4 * HOUR))), at(4 * HOUR))));
        assert_eq!(ask(going_on), Response::TooOld);
        for from in [Some(4 * HOUR), None] {
            assert_eq!(open(&mut consumers, "early", from, 4 * HOUR), Some(place(4 * HOUR)));
        }
    }

    #[test]
    fn a_bookmark_that_an_unsafe_recovery_set_back_keeps_what_is_left_for_a_day_and_skips_nothing() {
        let mut consumers = with(&[("back", HOUR), ("gone", HOUR)]);
        consumers.recovered(at(3 * HOUR));
        consumers.collected_below(at(2 * HOUR));
        assert_eq!(open(&mut consumers, "back", None, 4 * HOUR), None);
        assert_eq!(consumers.window_end(&time(27 * HOUR), 27 * HOUR), at(2 * HOUR));
        assert_eq!(open(&mut consumers, "back", Some(5 * HOUR), 27 * HOUR), Some(place(5 * HOUR)));
        assert_eq!(consumers.window_end(&time(28 * HOUR), 28 * HOUR), at(5 * HOUR));
    }

    #[test]
    fn a_second_unsafe_recovery_keeps_a_doubted_name_for_another_day_and_revives_no_lost_one() {
        let mut consumers = with(&[("lost", HOUR), ("doubted", 3 * HOUR)]);
        consumers.collected_below(at(2 * HOUR));
        consumers.recovered(at(5 * HOUR));
        consumers.collected_below(at(4 * HOUR));
        consumers.recovered(at(20 * HOUR));
        let listed = consumers.list(&time(40 * HOUR), 40 * HOUR).into_iter().map(|it| (it.name, it.lost));
        assert_eq!(Vec::from_iter(listed), [("doubted".into(), false), ("lost".into(), true)]);
    }

    #[test]
    fn a_part_that_starts_late_begins_where_its_name_did_or_is_told_that_it_cannot() {
        let mut consumers = with(&[]);
        let open = |consumers: &mut Consumers, index, from: Option<u64>, ms| {
            let (who, step) = (Subscriber { part: (index, 3), ..who("outbox") }, Subscribe::Open(from.map(place)));
            match consumers.subscribe(who, step, &time(ms), ms) {
                Response::Bookmark(bookmark, ..) => Some(bookmark.place),
                Response::TooOld => None,
                other => panic!("{other:?}"),
            }
        };
        assert_eq!(open(&mut consumers, 1, None, HOUR), Some(place(HOUR)));
        let (part, handled) = (Subscriber { part: (1, 3), ..who("outbox") }, Bookmark::at(place(2 * HOUR)));
        consumers.subscribe(part, Subscribe::Advance(handled, at(HOUR)), &time(2 * HOUR), 2 * HOUR);
        assert_eq!(open(&mut consumers, 0, None, 2 * HOUR), Some(place(HOUR)));
        consumers.collected_below(at(2 * HOUR));
        assert_eq!(open(&mut consumers, 2, None, 3 * HOUR), None);
        assert_eq!(open(&mut consumers, 2, Some(3 * HOUR), 3 * HOUR), Some(place(3 * HOUR)));
    }

    #[test]
    fn a_part_that_has_not_started_belongs_to_the_range_and_the_owner_of_its_name() {
        let mut consumers = with(&[]);
        let mut open = |who| consumers.subscribe(who, Subscribe::Open(None), &time(HOUR), HOUR);
        let part = |index| Subscriber { part: (index, 2), ..who("outbox") };
        assert!(matches!(open(part(0)), Response::Bookmark(..)));
        for other in [Subscriber { start: "b".into(), ..part(1) }, Subscriber { owner: 7, ..part(1) }] {
            assert!(matches!(open(other), Response::Invalid(_)));
        }
        assert!(matches!(open(part(1)), Response::Bookmark(..)));
    }

    #[test]
    fn every_part_of_a_name_belongs_to_the_first_program_that_claims_one() {
        let mut consumers = with(&[]);
        let mut ask = |program: &str, index, step| {
            let who = Subscriber { part: (index, 3), program: Since(program.into()), ..who("outbox") };
            match consumers.subscribe(who, step, &time(2 * HOUR), 2 * HOUR) {
                Response::Bookmark(bookmark, ..) => Some(bookmark.place),
                Response::OtherOwner(why) if why.0.contains("--renews mailer") => None,
                other => panic!("{other:?}"),
            }
        };
        // As before an upgrade.
        assert_eq!(ask("", 0, Subscribe::Open(Some(place(HOUR)))), Some(place(HOUR)));
        assert_eq!(ask("mailer", 1, Subscribe::Open(None)), Some(place(HOUR)));
        let advance = Subscribe::Advance(Bookmark::at(place(2 * HOUR)), at(2 * HOUR));
        for step in [Subscribe::Open(None), Subscribe::Reopen(place(HOUR)), advance] {
            assert_eq!([0, 1, 2].map(|index| ["other", ""].map(|it| ask(it, index, step))), [[None; 2]; 3]);
        }
        assert_eq!([0, 1, 2].map(|index| ask("mailer", index, Subscribe::Open(None))), [Some(place(HOUR)); 3]);
    }

    #[test]
    fn a_name_cannot_move_to_another_range_or_split() {
        let mut consumers = with(&[("outbox", HOUR)]);
        for other in [Subscriber { start: "b".into(), ..who("outbox") }, Subscriber { part: (1, 2), ..who("outbox") }] {
            assert!(matches!(
                consumers.subscribe(other, Subscribe::Open(None), &time(HOUR), HOUR),
                Response::Invalid(_)
            ));
        }
    }
}
