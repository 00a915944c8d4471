//! All that another gateway needs to go on with a watch. The application keeps it, and does not look inside.
//!
//! Invariant: an acknowledgement passes only what the application has handled, and stretches that are known to have no commit.
//!
//! Ann's watch has been sent a commit at 10 and has come to 50. Once she has handled that commit, her name moves to 50, and
//! the cursor 10 stays good. Then a commit comes at 60. While she works on it, the stretch from 10 to 50 is still what counts.

use super::cursor;
use super::stalls::Carried;
use crate::api::{Commits, Subscription};
use leasehold::{Cursor, Error, Result, Timestamp};
use prost::Message;
use prost::bytes::Bytes;

const MOST_STALE_CALLS: u32 = 100;

/// Gateways of two releases read each other's, so a field never changes its number or its meaning.
#[derive(Clone, PartialEq, Message)]
pub struct Resume {
    /// The last message's. It is empty until the watch has begun.
    #[prost(string, tag = "1")]
    pub cursor: String,
    /// The first message's, until a commit has been sent whole. From then on it is that of the last such commit.
    #[prost(string, tag = "2")]
    quiet_since: String,
    /// Those two as they were before the last message that had a whole commit, if one has.
    #[prost(string, tag = "3")]
    was_quiet_since: String,
    #[prost(string, tag = "4")]
    was_quiet_until: String,
    /// The first message's.
    #[prost(string, tag = "5")]
    pub began: String,
    /// When the meta group last answered about its name.
    #[prost(uint64, tag = "6")]
    pub heard: u64,
    /// How many calls in a row have been stale.
    #[prost(uint32, tag = "7")]
    stale_calls: u32,
    /// Stands for the name of a watch that has none.
    #[prost(fixed64, tag = "8")]
    pub id: u64,
    #[prost(message, optional, tag = "9")]
    pub stalls: Option<Carried>,
}

/// How far an application is.
#[derive(Debug, PartialEq)]
pub struct Done {
    pub through: Cursor,
    /// There is no commit between this and `through`.
    pub quiet_since: Cursor,
    /// It has been sent later commits.
    pub owes: bool,
}

impl Resume {
    pub fn read(token: &[u8]) -> Result<Resume> {
        if token.is_empty() {
            return Ok(Resume { id: rand::random(), ..Resume::default() });
        }
        Resume::decode(token).map_err(|_| Error::Invalid("that is not the `resume` of a watch".into()))
    }

    pub fn write(&self) -> Bytes {
        self.encode_to_vec().into()
    }

    pub fn has_begun(&self) -> bool {
        !self.cursor.is_empty()
    }

    /// For a call that was stale at `now`.
    pub fn ask_again(&mut self, now: Timestamp) -> Result<Bytes> {
        if self.stale_calls >= MOST_STALE_CALLS {
            return Err(Error::Unavailable("other watches keep opening under this name".into()));
        }
        (self.heard, self.stale_calls) = (self.heard.max(now.0), self.stale_calls + 1);
        Ok(self.write())
    }

    /// Takes a message that is about to be sent, and returns whether that is progress.
    pub fn follow(&mut self, message: &Commits, heard: Timestamp) -> bool {
        if !self.has_begun() {
            (self.began, self.quiet_since) = (message.cursor.clone(), message.cursor.clone());
        }
        let before = std::mem::replace(&mut self.cursor, message.cursor.clone());
        let has_moved = before != self.cursor || !message.commits.is_empty();
        if let Some(last) = message.commits.iter().rfind(|commit| !commit.more) {
            self.was_quiet_since = std::mem::replace(&mut self.quiet_since, last.cursor.clone());
            self.was_quiet_until = before;
        }
        (self.heard, self.stale_calls) = (self.heard.max(heard.0), 0);
        has_moved
    }

    /// Where it began, if it has had no commit.
    pub fn quiet_since(&self) -> Result<Option<Cursor>> {
        self.was_quiet_until.is_empty().then(|| cursor(&self.began)).transpose()
    }

    /// `None` if it acknowledges by hand and has yet to: an earlier run may have left commits before `since` unhandled.
    pub fn done(&self, request: &Subscription, handled: &str) -> Result<Option<Done>> {
        if handled.is_empty() && request.manual_ack && !request.name.is_empty() && request.since.is_some() {
            return Ok(None);
        }
        let handled = cursor(if handled.is_empty() { &self.began } else { handled })?;
        let stretch = |since: &str, until: &str, owes| {
            let (quiet_since, through) = (cursor(since)?, cursor(until)?);
            let covers = (quiet_since.place()..=through.place()).contains(&handled.place());
            Ok::<_, Error>((covers && handled.cluster == through.cluster).then_some(Done {
                through,
                quiet_since,
                owes,
            }))
        };
        let mut done = stretch(&self.quiet_since, &self.cursor, false)?;
        if done.is_none() && !self.was_quiet_until.is_empty() {
            done = stretch(&self.was_quiet_since, &self.was_quiet_until, true)?;
        }
        let owes = handled.place() < cursor(&self.cursor)?.place();
        Ok(done.or(Some(Done { through: handled, quiet_since: handled, owes })))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::{Commit, subscription::Since};

    fn at(tick: u64) -> Cursor {
        Cursor::after(1, Timestamp(tick))
    }

    /// Each message has these commits, of which one at zero goes on in the next, and ends at that cursor.
    fn after(messages: &[(&[u64], u64)]) -> Resume {
        messages.iter().fold(Resume::read(&[]).unwrap(), |mut resume, &(commits, end)| {
            let commit = |&tick: &u64| Commit { cursor: at(tick).to_string(), more: tick == 0, ..Commit::default() };
            let (commits, cursor) = (commits.iter().map(commit).collect(), at(end).to_string());
            resume.follow(&Commits { commits, cursor, ..Commits::default() }, Timestamp::NONE);
            Resume::read(&resume.write()).unwrap()
        })
    }

    fn done(resume: &Resume, handled: Option<u64>) -> (u64, u64, bool) {
        let handled = handled.map_or(String::new(), |tick| at(tick).to_string());
        let Done { quiet_since, through, owes } = resume.done(&Subscription::default(), &handled).unwrap().unwrap();
        (quiet_since.complete_through().0, through.complete_through().0, owes)
    }

    #[test]
    fn an_acknowledgement_passes_quiet_stretches_and_no_commit() {
        let messages: &[(&[u64], u64)] = &[(&[], 5), (&[], 8), (&[10], 20), (&[0], 50), (&[60, 70, 0], 70)];
        assert_eq!(done(&after(&messages[..2]), None), (5, 8, false));
        assert_eq!(done(&after(&messages[..3]), None), (5, 8, true));
        assert_eq!(done(&after(&messages[..4]), Some(10)), (10, 50, false));
        let handled = [None, Some(10), Some(60), Some(70), Some(90)].map(|handled| done(&after(messages), handled));
        assert_eq!(handled, [(5, 5, true), (10, 50, true), (60, 60, true), (70, 70, false), (90, 90, false)]);
    }

    #[test]
    fn since_acknowledges_nothing_by_hand() {
        let since = Some(Since::After(5));
        let request = Subscription { name: "outbox".into(), manual_ack: true, since, ..Subscription::default() };
        assert_eq!(after(&[(&[], 5), (&[], 8)]).done(&request, ""), Ok(None));
    }

    #[test]
    fn a_cursor_of_another_cluster_is_passed_on_to_be_refused() {
        let foreign = Cursor::after(2, Timestamp(6));
        let done = after(&[(&[], 5), (&[], 8)]).done(&Subscription::default(), &foreign.to_string());
        assert_eq!(done.unwrap().unwrap().through, foreign);
    }

    #[test]
    fn stale_calls_come_to_an_end() {
        let mut resume = Resume::default();
        assert_eq!((1..).take_while(|&now| resume.ask_again(Timestamp(now)).is_ok()).count(), 100);
    }
}
