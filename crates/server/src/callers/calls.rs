//! Turns clients' frames into calls for the reactors, and their notices into frames.
//!
//! Invariant: a call reaches a reactor only if its certificate allows it, and in its connection's order.
//!
//! No call is dropped. A connection is not read while it has too much in a reactor's queue. While a reactor does not take its
//! calls at all, no connection for work is read, but those for heartbeats go on.

use super::connection::{Class, Connection};
use super::connections::Reader;
use super::pairs::Pairs;
use super::sealed_messages::{self, Opened, Opener};
use crate::frames::Limit;
use crate::jobs::Jobs;
use crate::mailbox::{Letter, Mailbox};
use crate::shared::Shared;
use crate::stopwatch::Stopwatch;
use leasehold_node::{Arrival, NodeInfo, reactor_for};
use leasehold_proto::format::New;
use leasehold_proto::{Call, Command, Notice, Reply, Request, Response};
use leasehold_store::EarlyLookups;
use rustc_hash::FxHashSet;
use std::io;
use std::sync::Arc;

/// A client is not read from while this much waits to be sent to it.
const PAUSE_BYTES: usize = 4 << 20;
/// Past this, its reads are refused instead of answered.
const REFUSE_BYTES: usize = 32 << 20;

/// With this much in a mailbox, no work is read.
const CROWDED_BYTES: usize = 16 << 20;

pub struct Calls {
    shared: Arc<Shared>,
    /// As of this round.
    pub node: NodeInfo,
    node_changes: usize,
    /// For each reactor.
    letters: Vec<Vec<Letter>>,
    /// The calls in the fullest mailbox, with those that are still here.
    mailed_bytes: usize,
    backed_up: FxHashSet<u64>,
    stopwatch: Stopwatch,
    pairs: Pairs,
    jobs: Jobs,
    /// Once the node has started.
    pub lookups: Option<EarlyLookups>,
}

impl Calls {
    pub fn new(shared: Arc<Shared>, jobs: Jobs) -> Calls {
        Calls {
            node_changes: shared.node_changes.get(),
            node: shared.node(),
            letters: shared.mailboxes.iter().map(|_| Vec::new()).collect(),
            mailed_bytes: 0,
            backed_up: FxHashSet::default(),
            stopwatch: Stopwatch::new(shared.histograms.clone()),
            pairs: Pairs::default(),
            jobs,
            lookups: None,
            shared,
        }
    }

    pub fn refresh_node(&mut self) {
        let changes = self.shared.node_changes.get();
        if std::mem::replace(&mut self.node_changes, changes) != changes {
            self.node = self.shared.node();
        }
    }

    /// Hands the reactors the calls so far.
    pub fn post(&mut self) {
        let mailboxes = &self.shared.mailboxes;
        mailboxes.iter().zip(&mut self.letters).for_each(|(to, letters)| to.post(letters));
        self.mailed_bytes = mailboxes.iter().map(Mailbox::call_bytes).max().unwrap_or(0);
        self.backed_up.clear();
        mailboxes.iter().for_each(|mailbox| mailbox.backed_up(&mut self.backed_up));
    }

    pub fn closed(&mut self, id: u64) {
        self.pairs.forget(id);
        self.jobs.cancel(id);
        self.letters.iter_mut().for_each(|letters| letters.push(Letter::ClientClosed(id)));
    }

    /// `is_crowded`: half the room for buffers is taken.
    pub fn notify(&mut self, id: u64, connection: &mut Connection, now: u64, is_crowded: bool, mut notice: Notice) {
        let (link, cluster) = (&mut connection.link, self.node.cluster());
        if let Notice::Reply(Reply { id: call, issued, response, .. }) = &mut notice {
            self.stopwatch.stop(id, *call, response, now);
            connection.audit.reply(*call, response, now);
            connection.issued = connection.issued.max(*issued);
            *issued = link.sealed(*issued);
            if let Response::Status(status) = response {
                status.commit_latency = self.stopwatch.commit_latency();
                status.old_clients = self.shared.old_clients.list(now);
                let tls = self.shared.settings.tls.as_ref().filter(|_| self.node.map().is_some_and(|map| map.has(9)));
                status.expiring.0 = tls.map(leasehold_service::security::expiring_callers).unwrap_or_default();
            }
            link.access().redact(response);
            if link.unsent() > if is_crowded { PAUSE_BYTES } else { REFUSE_BYTES }
                && matches!(response, Response::Values { .. } | Response::Rows { .. })
            {
                *response = Response::Overloaded;
            }
        }
        if let Some(tls) = link.sealer() {
            sealed_messages::seal(tls, &mut self.pairs, id, cluster, connection.issued, &mut notice);
        }
        link.push(&notice);
    }

    pub fn sweep(&mut self, now: u64, is_open: impl Fn(u64) -> bool) {
        self.stopwatch.sweep(now, is_open);
    }

    /// The answer, if the call is not for the node.
    fn screen(&mut self, id: u64, connection: &Connection, call: &mut Call, now: u64) -> Option<Response> {
        let link = &connection.link;
        if call.issued != link.sealed(call.issued) {
            // It may be made up. The node asks the oracle instead.
            call.issued = Default::default();
        }
        if let (Request::Sealed(bytes), Some(tls)) = (&call.request, link.sealer()) {
            let (pairs, cluster, issued) = (&mut self.pairs, self.node.cluster(), connection.issued);
            match (Opener { tls, pairs, caller: id, cluster, issued, now }).open(call.group, bytes) {
                Some(Opened::Request(request, issued)) => {
                    (call.request, call.issued) = (*request, issued.max(call.issued));
                    return None;
                }
                Some(Opened::Onward(message)) => return Some(Response::Errand(message.errand(call.group))),
                None if sealed_messages::is_for_one_node(bytes) => return Some(Response::Done),
                None => {}
            }
        }
        link.access().admit(&mut call.request).err().map(|why| Response::Forbidden(New(why)))
    }
}

impl Reader for Calls {
    fn take(&mut self, id: u64, connection: &mut Connection, now: u64) -> io::Result<bool> {
        let Some((mut call, bytes)) = connection.link.take::<Call>(Limit::CALL)? else { return Ok(false) };
        if let Some(response) = self.screen(id, connection, &mut call, now) {
            connection.audit.screened(&call, &response);
            let Call { id, group, recoveries, .. } = call;
            let reply =
                Reply { id, group, term: 0, clock: 0, issued: Default::default(), recoveries, ways: None, response };
            connection.link.push(&Notice::Reply(reply));
            return Ok(true);
        }
        call.request.sent_from(connection.from);
        if let Request::Command(command) = &call.request
            && let Command::Job(job) = &**command
        {
            self.jobs.start(id, call.id, job.clone(), connection.audit.job(&call));
            return Ok(true);
        }
        let reactor = reactor_for(&call, self.letters.len());
        if let Request::Heartbeat(_) = call.request
            && let Some(early) = &mut *self.shared.mailboxes[reactor].early_notes()
            && let Some(reply) = early.note(now, id, &call)
        {
            connection.link.push(&Notice::Reply(reply));
            return Ok(true);
        }
        connection.audit.call(&call, now);
        self.stopwatch.start(id, &call, now);
        let mut arrival = Arrival::new(connection.arrived, id, call, bytes);
        // A call that is to be relayed is for another node's store.
        if let Some(lookups) = self.lookups.as_mut().filter(|_| self.shared.uses_io_threads() && !arrival.call.relay) {
            arrival.rows = lookups.look_up(now, arrival.call.group, &arrival.call.request);
            arrival.bytes += arrival.rows.bytes();
        }
        self.mailed_bytes += arrival.bytes;
        self.letters[reactor].push(Letter::Call(arrival));
        Ok(true)
    }

    fn holds_back(&self, id: u64, connection: &Connection) -> bool {
        // Each set may add a whole frame before it notices, and heartbeats must have room after that.
        let spare_frames = if connection.class == Class::ClientPulse { self.shared.outboxes.len() + 2 } else { 0 };
        let limit = CROWDED_BYTES + spare_frames * Limit::CALL.bytes;
        self.mailed_bytes > limit || self.backed_up.contains(&id) || connection.link.unsent() > PAUSE_BYTES
    }
}
