//! Follows one transaction's stream for the audit trail.
//!
//! Invariant: each read or lock of an audited caller gets one line, and its writes are in the line of their commit or detach.
//!
//! The match lists every call, so that a new one does not compile until it has been judged.

use crate::api::response::Kind;
use crate::api::{Request, Response, ScanMark, request::Call};
use crate::audit::{self, Answered};
use crate::locked;
use leasehold_service::audit::{Act, Entry, Rows, Who};
use std::collections::HashMap;
use std::sync::{Arc, Mutex};

#[derive(Clone, Default)]
pub struct StreamAudit {
    who: Option<Arc<Who>>,
    /// Only an audited caller has them.
    acts: Option<Arc<Mutex<Acts>>>,
}

#[derive(Default)]
struct Acts {
    call: Option<Entry>,
    written: Rows,
    scans: HashMap<u32, Act>,
    /// The stream's commit is also that of the writes which this hold has saved.
    handle: String,
}

impl StreamAudit {
    pub fn of(who: Option<&Arc<Who>>) -> StreamAudit {
        StreamAudit { who: who.cloned(), acts: who.is_some_and(|who| who.is_audited()).then(Arc::default) }
    }

    /// Takes a request whose turn has come.
    pub fn begin(&self, request: &Request) {
        if let Some((who, acts)) = self.who.as_ref().zip(self.acts.as_ref()) {
            locked(acts).begin(who, request);
        }
    }

    /// A stream's first call, which does not wait for a turn.
    pub fn resume(&self, handle: &str) {
        if self.acts.is_some() {
            self.begin(&Request { call: Some(Call::Resume(handle.into())), ..Request::default() });
        }
    }

    /// Takes the last message of a call's answer, or of the stream.
    pub fn answer(&self, response: &Response) {
        let entry = self.acts.as_ref().and_then(|acts| locked(acts).call.take());
        let (result, message) = match (response.error(), &response.kind) {
            (Some(error), _) => (&*error.kind, &*error.message),
            (None, Some(Kind::Committed(_))) => ("committed", ""),
            (None, _) => ("ok", ""),
        };
        audit::end(self.who.as_ref(), entry, "transaction", result, message);
    }
}

impl Acts {
    fn begin(&mut self, who: &Arc<Who>, request: &Request) {
        for write in &request.writes {
            match write.scan.as_deref() {
                Some(ScanMark { id, open: Some(scan) }) => {
                    self.scans.insert(*id, Act::new("scan").range(&scan.start, scan.end.as_deref()));
                }
                Some(ScanMark { id, open: None }) => _ = self.scans.remove(id),
                None => self.written.add_keys([&write.key[..]]),
            }
        }
        let Some(act) = request.call.as_ref().and_then(|call| self.act(call)) else { return };
        match self.call.as_mut().map(Entry::act) {
            // The keys of one lock call may come in several messages.
            Some(open) if open.name == act.name => open.rows.add(&act.rows),
            _ => self.call = Some(act.begin(who)),
        }
    }

    fn act(&mut self, call: &Call) -> Option<Act> {
        let ending = |name| {
            let mut act = audit::about_hold(Act::new(name), &self.handle);
            act.rows.add(&self.written);
            act
        };
        Some(match call {
            Call::Get(get) => Act::new("get").keys(&get.keys),
            Call::Scan(scan) => Act::new("scan").range(&scan.start, scan.end.as_deref()),
            Call::NextPage(id) => self.scans.get(id)?.clone(),
            Call::Held(held) => Act::new("locks").range(&held.start, held.end.as_deref()),
            Call::Lock(lock) => Act::new("lock").keys(lock.keys.iter().map(|it| &it.key)),
            Call::Take(take) => {
                self.written.add_keys([&take.key[..]]);
                Act::new("lock").keys([&take.key])
            }
            Call::Commit(_) => ending("commit"),
            Call::Rollback(_) => audit::about_hold(Act::new("rollback"), &self.handle),
            Call::Detach(detach) => ending("detach").keys(detach.publish.iter().map(|row| &row.key)),
            Call::Resume(handle) => {
                self.handle.clone_from(handle);
                audit::about_hold(Act::new("resume"), handle)
            }
            Call::Keep(keep) => Act::new("keep_snapshot").target(&keep.name),
            // These show and change no row.
            Call::StartTs(_) | Call::Token(_) | Call::Snapshot(_) | Call::Rerun(_) => return None,
            Call::Unlock(_) | Call::GiveBack(_) => return None,
        })
    }
}
