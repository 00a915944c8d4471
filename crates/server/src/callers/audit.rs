//! Follows one connection for the audit trail.
//!
//! Invariant: each call of an audited caller that [is an act](super::acts) gets one line, whether or not it is answered.
//!
//! Any other caller pays two branches for a call and its reply, and gets a line only when it is refused.

use super::acts::{self, Answer};
use leasehold_net::{Credential, Shown};
use leasehold_proto::{Call, Response};
use leasehold_service::audit::{self, Act, Entry, Rows, Who};
use rustc_hash::FxHashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

/// A call that has had no answer for so long is written as unanswered, as are those past the most that may be open.
const PATIENCE_MICROS: u64 = 10_000_000;
const MAX_OPEN: usize = 4_096;
/// A watch asks again and again. Its successes get one line in this time.
const WATCH_MICROS: u64 = 60_000_000;

#[derive(Default)]
pub enum Audit {
    /// Without TLS, or for a connection that this node has dialled.
    #[default]
    Off,
    Stranger(Shown),
    Refusals(Arc<Who>),
    All(Arc<Who>, Box<Open>),
}

#[derive(Default)]
pub struct Open {
    /// By their ids, with their arrivals.
    calls: FxHashMap<u64, (Entry, u64)>,
    /// When each watched range last had a line.
    watched: FxHashMap<Rows, u64>,
}

impl Audit {
    /// For a connection that has been let in.
    pub fn of(credential: Option<&Credential>, from: SocketAddr, program: &str) -> Audit {
        match credential.map(|credential| Who::certified(credential, from, program)) {
            None => Audit::Off,
            Some(who) if who.is_audited() => Audit::All(who, Box::default()),
            Some(who) => Audit::Refusals(who),
        }
    }

    /// For a call that goes on to a reactor.
    #[inline]
    pub fn call(&mut self, call: &Call, now: u64) {
        if let Audit::All(who, open) = self {
            open.call(who, call, now);
        }
    }

    #[inline]
    pub fn reply(&mut self, id: u64, response: &Response, now: u64) {
        if let Audit::All(_, open) = self
            && let Some((entry, _)) = open.calls.remove(&id)
        {
            open.reply(id, entry, response, now);
        } else if let Some(reason) = acts::refusal(response) {
            self.begin(Act::new(acts::OTHER)).into_iter().for_each(|entry| entry.refuse(reason));
        }
    }

    /// For a call that the server answers by itself.
    pub fn screened(&self, call: &Call, response: &Response) {
        if let Some(reason) = acts::refusal(response) {
            let act = acts::of(call).unwrap_or_else(|| Act::new(acts::OTHER));
            self.begin(act).into_iter().for_each(|entry| entry.refuse(reason));
        }
    }

    /// Its worker says what it is, and how it has ended.
    pub fn job(&self, call: &Call) -> Option<Entry> {
        self.begin(acts::of(call)?)
    }

    fn begin(&self, act: Act) -> Option<Entry> {
        match self {
            Audit::Off | Audit::Stranger(_) => None,
            Audit::Refusals(who) | Audit::All(who, _) => Some(act.begin(who)),
        }
    }

    pub fn sweep(&mut self, now: u64) {
        if let Audit::All(_, open) = self {
            open.calls.retain(|_, (_, since)| now < *since + PATIENCE_MICROS);
            open.watched.retain(|_, since| now < *since + WATCH_MICROS);
        }
    }

    /// The node has closed the connection, or found it closed.
    pub fn closed(&self, from: SocketAddr, error: &io::Error, is_withdrawn: bool) {
        match self {
            Audit::Stranger(shown) => audit::turned_away(shown, from, error),
            Audit::Refusals(who) | Audit::All(who, _) if is_withdrawn => audit::shut_out(who),
            _ => {}
        }
    }
}

impl Open {
    fn call(&mut self, who: &Arc<Who>, call: &Call, now: u64) {
        let Some(act) = acts::of(call) else { return };
        if act.name == acts::WATCH && self.watched.contains_key(&act.rows) {
            return;
        }
        let entry = act.begin(who);
        if call.id != 0 && self.calls.len() < MAX_OPEN {
            self.calls.insert(call.id, (entry, now));
        }
    }

    fn reply(&mut self, id: u64, mut entry: Entry, response: &Response, now: u64) {
        match acts::answer(response) {
            Answer::Later => _ = self.calls.insert(id, (entry, now)),
            Answer::Refused(reason) => entry.refuse(reason),
            Answer::Result(result) => {
                if (entry.act().name, result) == (acts::WATCH, acts::OK) && self.watched.len() < MAX_OPEN {
                    self.watched.insert(entry.act().rows.clone(), now);
                }
                entry.end(result);
            }
        }
    }
}
