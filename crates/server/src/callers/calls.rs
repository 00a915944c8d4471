//! Turns clients' frames into calls for the reactors, and their notices into frames.
//!
//! Invariant: a call reaches a reactor only if its certificate allows it, and in its connection's order.
//!
//! No call is dropped. While a reactor is far behind, first the connections that send much are not read, then all that
//! bring work, and only long after that those that bring heartbeats.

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
use std::io;
use std::sync::Arc;

/// A client is not read from while this much waits to be sent to it.
const PAUSE_BYTES: usize = 4 << 20;
/// Past this, its reads are refused instead of answered.
const REFUSE_BYTES: usize = 32 << 20;

/// The backlogs at which those three kinds of connection are held back. Small calls are refused long before.
const BACKLOG_BYTES: [usize; 3] = [16 << 20, 64 << 20, 128 << 20];
/// A connection sends much if one read has brought more than this.
const LITTLE_BYTES: usize = 4 << 10;

pub struct Calls {
    shared: Arc<Shared>,
    /// As of this round.
    pub node: NodeInfo,
    /// For each reactor.
    letters: Vec<Vec<Letter>>,
    /// The longest of the reactors', with the letters that are still here.
    backlog: usize,
    stopwatch: Stopwatch,
    pairs: Pairs,
    jobs: Jobs,
    lookups: EarlyLookups,
}

impl Calls {
    pub fn new(shared: Arc<Shared>, jobs: Jobs, lookups: EarlyLookups) -> Calls {
        Calls {
            node: shared.node(),
            letters: shared.mailboxes.iter().map(|_| Vec::new()).collect(),
            backlog: 0,
            stopwatch: Stopwatch::new(shared.histograms.clone()),
            pairs: Pairs::default(),
            jobs,
            lookups,
            shared,
        }
    }

    /// Hands the reactors the calls so far.
    pub fn post(&mut self) {
        let mailboxes = &self.shared.mailboxes;
        mailboxes.iter().zip(&mut self.letters).for_each(|(to, letters)| to.post(letters));
        self.backlog = mailboxes.iter().map(Mailbox::backlog).max().unwrap_or(0);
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
            connection.issued = connection.issued.max(*issued);
            *issued = link.sealed(*issued);
            if let Response::Status(status) = response {
                status.commit_latency = self.stopwatch.commit_latency();
                status.old_clients = self.shared.old_clients.list(now);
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
            self.jobs.start(id, call.id, job.clone());
            return Ok(true);
        }
        self.stopwatch.start(id, &call, now);
        let reactor = reactor_for(&call, self.letters.len());
        let mut arrival = Arrival::new(connection.arrived, id, call, bytes);
        // A call that is to be relayed is for another node's store.
        if self.shared.uses_io_threads() && !arrival.call.relay {
            arrival.rows = self.lookups.look_up(now, arrival.call.group, &arrival.call.request);
        }
        self.backlog += arrival.bytes;
        self.letters[reactor].push(Letter::Call(arrival));
        Ok(true)
    }

    fn holds_back(&self, connection: &Connection) -> bool {
        let [much, work, heartbeats] = BACKLOG_BYTES;
        let limit = match connection.class {
            Class::ClientPulse => heartbeats,
            _ if connection.last_read > LITTLE_BYTES => much,
            _ => work,
        };
        self.backlog > limit || connection.link.unsent() > PAUSE_BYTES
    }
}
