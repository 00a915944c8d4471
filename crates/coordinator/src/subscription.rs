//! What a consumer of the change feed tells the meta group, which keeps history for it.
//!
//! Invariant: a bookmark is never past a commit that the application has yet to handle.
//!
//! A named consumer always has a bookmark. Another has one only while it is behind, so a current one costs nothing.

use crate::ops::refusal;
use crate::{Cursor, Error, Feed, MS, Micros, within};
use leasehold_proto::*;

/// A consumer that starts from an old cursor gets this long to reach the present before it asks for history to be kept.
const HEAD_START: Micros = 50 * MS;
/// A named consumer's handled commits are reported, and a failed call is repeated, this soon.
const SOON: Micros = 250 * MS;

pub struct Subscription {
    who: Subscriber,
    cluster: u64,
    bookmark: Bookmark,
    began: FeedPlace,
    /// It knows nothing of the commits between its bookmark and this: it began here, or another run has stepped back.
    skipped_to: Option<FeedPlace>,
    /// Where it began, if that is past its bookmark.
    ahead_since: Option<FeedPlace>,
    /// The bookmark once all that the application has been given is acknowledged.
    given: Option<Bookmark>,
    /// What the meta group last confirmed.
    confirmed: Option<Bookmark>,
    confirmed_at: Timestamp,
    /// It then hears of no later run of its name, whose replay it could undo.
    pub is_closed: bool,
    /// A quarter of the history window, or less.
    period: Micros,
    called_at: Option<Micros>,
    has_failed: bool,
    /// When the consumer will count as behind, unless it reaches the present again.
    behind_at: Micros,
    was_behind: bool,
    /// The name is no longer its own, so it must not go on.
    ended: Option<Error>,
}

/// Watches share connections and requests, so one that the nodes would refuse must not begin.
fn check(map: &ClusterMap, who: &Subscriber) -> Result<(), Error> {
    within("a range's bound", longer_bound(&who.start, &who.end), limits::MAX_BOUND_BYTES)?;
    within("a consumer's name", who.name.len(), limits::MAX_NAME_BYTES)?;
    Feed::check_part(map, who.part)
}

fn opening(map: &ClusterMap, who: &Subscriber, opening: Opening, heard: Timestamp) -> Result<Request, Error> {
    check(map, who)?;
    let step = Subscribe::OpenUnlessStale(format::New((opening, heard)));
    Ok(Request::Subscribe(Box::new(who.clone()), step))
}

impl Subscription {
    pub fn new(map: &ClusterMap, who: Subscriber, cursor: Cursor, now: Micros) -> Result<Subscription, Error> {
        check(map, &who)?;
        let began = cursor.place_in(map.cluster)?;
        Ok(Subscription {
            who,
            cluster: map.cluster,
            bookmark: Bookmark::at(began),
            began,
            skipped_to: None,
            ahead_since: None,
            given: None,
            confirmed: None,
            confirmed_at: Timestamp::NONE,
            is_closed: false,
            period: (map.history_ms / 4).clamp(50, 10_000) * MS,
            called_at: None,
            has_failed: false,
            behind_at: now + HEAD_START,
            was_behind: false,
            ended: None,
        })
    }

    /// A named consumer's first call to [`META`]. If the answer is a [`Response::Timestamp`], the name has been opened
    /// since `heard`, and the call must be made again with that.
    pub fn open(map: &ClusterMap, who: &Subscriber, from: Option<Cursor>, heard: Timestamp) -> Result<Request, Error> {
        let from = from.map(|cursor| cursor.place_in(map.cluster)).transpose()?;
        opening(map, who, Opening::From(from), heard)
    }

    /// In its place, if `from` is a watch's cursor and not a snapshot's timestamp.
    pub fn open_at(map: &ClusterMap, who: &Subscriber, from: Cursor, heard: Timestamp) -> Result<Request, Error> {
        let from = from.place_in(map.cluster)?;
        opening(map, who, Opening::Cursor(format::New(from)), heard)
    }

    /// In its place, if it goes on past commits that are still to be handled.
    pub fn reopen(map: &ClusterMap, who: &Subscriber, handled: Cursor, heard: Timestamp) -> Result<Request, Error> {
        opening(map, who, Opening::Handled(handled.place_in(map.cluster)?), heard)
    }

    /// Takes the reply to either. One that goes on for a broken stream must then [say so](Subscription::going_on).
    pub fn opened(
        map: &ClusterMap,
        who: Subscriber,
        from: Option<Cursor>,
        response: Response,
        now: Micros,
    ) -> Result<Subscription, Error> {
        let Response::Bookmark(bookmark, confirmed_at, ahead) = response else { return Err(refusal(response)) };
        let new = Subscription::new(map, who, Cursor { cluster: map.cluster, place: bookmark.place }, now)?;
        // Only a stretch without commits may be passed, however far other runs of the name have come.
        let from = from.map(|from| from.place).filter(|&from| !bookmark.covers(from));
        let skipped_to = from.filter(|&from| from > bookmark.place);
        let ahead = ahead.0.filter(|ahead| from.is_some_and(|from| ahead.covers(from)));
        Ok(Subscription {
            began: ahead.map(|ahead| ahead.place).or(from).unwrap_or(bookmark.place),
            skipped_to,
            ahead_since: skipped_to,
            confirmed: Some(*bookmark),
            confirmed_at,
            called_at: Some(now),
            bookmark: *bookmark,
            ..new
        })
    }

    /// Takes over from a broken stream. If that has had no commit yet, it began at `quiet_since`.
    pub fn going_on(mut self, quiet_since: Option<Cursor>) -> Result<Subscription, Error> {
        let quiet_since = quiet_since.map(|cursor| cursor.place_in(self.cluster)).transpose()?;
        self.skipped_to = self.skipped_to.min(quiet_since.or(self.skipped_to)).filter(|&to| to > self.bookmark.place);
        self.ahead_since = self.ahead_since.and(quiet_since).and(self.skipped_to);
        Ok(self)
    }

    /// Stands in for a consumer that runs elsewhere, whose last answer had this timestamp.
    pub fn having_heard(self, confirmed_at: Timestamp) -> Subscription {
        Subscription { confirmed_at, ..self }
    }

    /// The timestamp of the last answer.
    pub fn heard(&self) -> Timestamp {
        self.confirmed_at
    }

    pub fn subscriber(&self) -> &Subscriber {
        &self.who
    }

    /// Where the feed begins.
    pub fn cursor(&self) -> Cursor {
        Cursor { cluster: self.cluster, place: self.began }
    }

    /// Whether this may be where its name begins, and so where the name's other parts will.
    pub fn may_begin_other_parts(&self) -> bool {
        self.who.named && self.who.part.1 > 1 && self.bookmark == Bookmark::at(self.began)
    }

    /// The application is done with everything up to `cursor`. If it has had commits since the last call, the
    /// last of them is at or before `last_commit`.
    pub fn handled(&mut self, cursor: Cursor, last_commit: Option<Cursor>) -> Result<(), Error> {
        self.bookmark = self.moved_to(cursor, last_commit)?;
        Ok(())
    }

    /// The same for an application that acknowledges by hand, and may not be done. Once it has acknowledged its last
    /// commit, the bookmark follows `cursor`. Or it would fall behind, and be given up, just because nothing commits.
    pub fn given(&mut self, cursor: Cursor, last_commit: Option<Cursor>) -> Result<(), Error> {
        self.given = Some(self.moved_to(cursor, last_commit)?);
        Ok(())
    }

    /// How often a consumer must be heard while history is kept for it.
    pub fn period(&self) -> Micros {
        self.period
    }

    fn moved_to(&self, cursor: Cursor, last_commit: Option<Cursor>) -> Result<Bookmark, Error> {
        self.ended.clone().map_or(Ok(()), Err)?;
        let place = cursor.place_in(self.cluster)?.max(self.bookmark.place);
        let last_commit = last_commit.map(|cursor| cursor.place_in(self.cluster)).transpose()?;
        let quiet_since =
            last_commit.into_iter().chain(self.skipped_to).fold(self.bookmark.quiet_since, Ord::max).min(place);
        Ok(Bookmark { place, quiet_since })
    }

    pub fn reached_present(&mut self, now: Micros) {
        self.behind_at = now + self.period;
    }

    /// The name's next run would get commits again that this one has handled.
    pub fn has_news(&self) -> bool {
        self.who.named && self.confirmed.is_none_or(|it| it.place < self.bookmark.quiet_since)
    }

    /// When [`Subscription::call`] may next have one.
    pub fn next_call_at(&self) -> Micros {
        let pause = if self.has_news() || self.has_failed { SOON.min(self.period) } else { self.period };
        let earliest = self.called_at.map_or(0, |at| at + pause);
        if self.who.named || self.was_behind { earliest } else { earliest.max(self.behind_at) }
    }

    /// For [`META`], if one is due. An unnamed consumer also says when it has caught up.
    pub fn call(&mut self, now: Micros) -> Option<Request> {
        (now >= self.next_call_at()).then(|| {
            (self.called_at, self.has_failed, self.was_behind) = (Some(now), true, now >= self.behind_at);
            self.advance()
        })
    }

    pub fn advance(&self) -> Request {
        // Others may have acknowledged for it, as at a gateway. After an unsafe recovery this is all that is known of that.
        let done = self.confirmed.filter(|it| it.place > self.bookmark.place).unwrap_or(self.bookmark);
        let step = match self.given.filter(|given| given.place > done.place) {
            Some(given) if given.quiet_since <= done.place => Subscribe::Advance(given, self.confirmed_at),
            Some(given) if Some(given.quiet_since) == self.ahead_since => {
                Subscribe::AdvanceAhead(format::New((done, self.confirmed_at, given)))
            }
            _ => Subscribe::Advance(done, self.confirmed_at),
        };
        Request::Subscribe(Box::new(self.who.clone()), step)
    }

    pub fn is_confirmed(&self, cursor: Cursor) -> bool {
        self.confirmed.is_some_and(|confirmed| confirmed.place >= cursor.place)
    }

    pub fn answer(&mut self, response: Response) -> Result<(), Error> {
        let Response::Bookmark(bookmark, confirmed_at, _) = response else {
            // After any other refusal, the shards say whether its history has gone.
            return Err(match response {
                Response::Replaced => self.ended.insert(Error::TooOld).clone(),
                Response::OtherOwner(_) => self.ended.insert(refusal(response)).clone(),
                response => refusal(response),
            });
        };
        // Another run has stepped back. To repeat what this one has already reported would undo that.
        if bookmark.place < self.bookmark.place && self.confirmed.is_some_and(|it| it.place >= self.bookmark.place) {
            self.skipped_to = self.skipped_to.max(Some(self.bookmark.quiet_since));
            self.bookmark = *bookmark;
        }
        (self.confirmed, self.has_failed) = (Some(*bookmark), false);
        if !self.is_closed {
            self.confirmed_at = confirmed_at;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn place(tick: u64) -> FeedPlace {
        FeedPlace::after(Timestamp::from_tick(tick))
    }

    fn cursor(tick: u64) -> Cursor {
        Cursor { cluster: 1, place: place(tick) }
    }

    fn answer(quiet_since: u64, tick: u64) -> Response {
        let bookmark = Bookmark { place: place(tick), quiet_since: place(quiet_since) };
        Response::Bookmark(Box::new(bookmark), Timestamp::from_tick(100), format::Since(None))
    }

    fn opened(from: Option<u64>, answer: Response) -> Subscription {
        let map = ClusterMap::new(1, vec![("n:1".into(), String::new())], 1, 1, 60_000).unwrap();
        let (name, start) = ("outbox".into(), Key::new());
        let who = Subscriber {
            name,
            named: true,
            part: (0, 1),
            start,
            end: None,
            keep_ms: 0,
            owner: 0,
            program: Default::default(),
        };
        Subscription::opened(&map, who, from.map(cursor), answer, 0).unwrap()
    }

    fn reported(stream: &Subscription) -> Bookmark {
        let Request::Subscribe(_, Subscribe::Advance(bookmark, _)) = stream.advance() else { panic!() };
        bookmark
    }

    #[test]
    fn a_run_that_began_past_its_bookmark_reports_the_quiet_stretch_from_there_and_no_other() {
        let stretch = |mut stream: Subscription, last_commit: Option<u64>| {
            stream.given(cursor(50), last_commit.map(cursor)).unwrap();
            let Request::Subscribe(_, Subscribe::AdvanceAhead(step)) = stream.advance() else { return None };
            assert_eq!(step.0.0, Bookmark::at(place(10)));
            Some((step.0.2.quiet_since, step.0.2.place))
        };
        let (from, whole) = (|tick| opened(Some(tick), answer(10, 10)), Some((place(20), place(50))));
        assert_eq!([stretch(from(20), None), stretch(from(20), Some(30))], [whole, None]);
        assert_eq!(stretch(from(40).going_on(Some(cursor(20))).unwrap(), None), whole);
        assert_eq!(stretch(from(40).going_on(None).unwrap(), None), None);
    }

    #[test]
    fn a_consumer_reports_what_others_have_acknowledged_for_it() {
        let mut stream = opened(None, answer(10, 10));
        stream.answer(answer(20, 20)).unwrap();
        assert_eq!(reported(&stream), Bookmark::at(place(20)));
    }

    #[test]
    fn a_run_that_has_handled_nothing_more_does_not_undo_anothers_step_back() {
        let mut stream = opened(None, answer(10, 10));
        stream.answer(answer(20, 20)).unwrap();
        stream.answer(answer(5, 5)).unwrap();
        assert_eq!(reported(&stream), Bookmark::at(place(5)));
        // It has seen no commit since it began, which says nothing of those before.
        stream.given(cursor(30), None).unwrap();
        assert_eq!(reported(&stream), Bookmark::at(place(5)));
    }

    #[test]
    fn a_run_still_reports_what_it_has_newly_handled_after_anothers_step_back() {
        let mut stream = opened(None, answer(10, 10));
        stream.handled(cursor(30), Some(cursor(30))).unwrap();
        stream.answer(answer(5, 5)).unwrap();
        assert_eq!(reported(&stream), Bookmark::at(place(30)));
    }

    #[test]
    fn a_stream_that_reopens_behind_its_bookmark_passes_only_a_quiet_stretch() {
        for (from, begins) in [(5, 5), (10, 20), (15, 20), (25, 25)] {
            assert_eq!(opened(Some(from), answer(10, 20)).cursor(), cursor(begins));
        }
    }
}
