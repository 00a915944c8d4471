//! Works out from the faults when the conditions of P4, P5 and P6 certainly held.
//!
//! The history does not say where a shard lives, so a condition counts only if it holds for every
//! three nodes. Faults are taken at their widest to decide that something worked, and at their
//! narrowest to decide that a client was silent.

use rustc_hash::FxHashMap;

use super::model::{History, Line, NEVER, Txn};
use crate::history::{Fault, FaultKind, Micros, SECOND};

/// What P4 allows beyond the lease.
pub const HANDOFF: Micros = 2 * SECOND;
/// How much longer a lease or a ttl may be: 0.4 s at a replica that has just booted, and the error of the lease clocks.
pub const OVERRUN: Micros = SECOND / 2;
/// How long a process or a link gets to be of use again after a fault.
const REJOIN: Micros = 2 * SECOND;
/// How long a node with a lost disk gets to catch up, with no other node's fault in the way.
const CATCH_UP: Micros = 5 * SECOND;

pub fn heartbeat_interval(lease: Micros) -> Micros {
    (lease / 5).min(SECOND)
}

/// Disjoint spans of time, in order.
#[derive(Default)]
struct Spans(Vec<(Micros, Micros)>);

impl Spans {
    /// The times at which the faults then in effect are `bad`.
    fn when(faults: &[&Effect], bad: impl Fn(&[&Effect]) -> bool) -> Self {
        let mut edges: Vec<Micros> = faults.iter().flat_map(|effect| [effect.from, effect.until]).collect();
        edges.sort_unstable();
        edges.dedup();
        let is_bad = |t: Micros| {
            bad(&faults.iter().copied().filter(|effect| (effect.from..effect.until).contains(&t)).collect::<Vec<_>>())
        };
        let parts = Vec::from_iter(edges.windows(2).filter(|part| is_bad(part[0])));
        Self(parts.chunk_by(|one, next| one[1] == next[0]).map(|run| (run[0][0], run[run.len() - 1][1])).collect())
    }

    /// Of those that touch this time.
    fn lengths(&self, from: Micros, until: Micros) -> impl Iterator<Item = Micros> {
        let later = &self.0[self.0.partition_point(|span| span.1 <= from)..];
        later.iter().take_while(move |span| span.0 <= until).map(|span| span.1 - span.0)
    }

    fn overlap(&self, from: Micros, until: Micros) -> bool {
        self.lengths(from, until).next().is_some()
    }
}

/// A fault at its widest.
struct Effect<'a> {
    fault: &'a Fault,
    line: Line,
    from: Micros,
    until: Micros,
}

impl Effect<'_> {
    fn stops(&self, name: &str) -> bool {
        self.fault.target == name && (!is_cut(self.fault) || self.fault.peers.is_empty())
    }

    fn separates(&self, a: &str, b: &str) -> bool {
        let cuts = |from: &str, to: &str| self.fault.target == from && self.fault.peers.iter().any(|peer| peer == to);
        self.stops(a) || self.stops(b) || cuts(a, b) || cuts(b, a)
    }
}

/// A process that has only stood still has kept its memory and its connections.
fn without_stalls<'a>(effects: &[&'a Effect<'a>]) -> Vec<&'a Effect<'a>> {
    effects.iter().copied().filter(|it| !matches!(it.fault.kind, FaultKind::Slow | FaultKind::Pause)).collect()
}

fn is_cut(fault: &Fault) -> bool {
    matches!(fault.kind, FaultKind::Cut | FaultKind::CutSends | FaultKind::CutReplies)
}

/// Whether every three nodes include one that `usable` accepts and that has a link to another of the three.
fn every_shard(nodes: &[String], active: &[&Effect], usable: impl Fn(&str) -> bool) -> bool {
    let is_touched = |node: &&String| active.iter().any(|e| e.fault.target == **node || e.fault.peers.contains(node));
    let (mut some, untouched): (Vec<_>, Vec<_>) = nodes.iter().partition(is_touched);
    some.extend(untouched.into_iter().take(3));
    let linked = |a: &str, b: &str| !active.iter().any(|effect| effect.separates(a, b));
    let serves = |a: &str, b: &str, c: &str| usable(a) && (linked(a, b) || linked(a, c));
    if some.len() < 3 {
        return active.is_empty();
    }
    (0..some.len()).all(|i| {
        (0..i).all(|j| {
            (0..j).all(|k| {
                let (a, b, c) = (some[i], some[j], some[k]);
                serves(a, b, c) || serves(b, a, c) || serves(c, a, b)
            })
        })
    })
}

/// A span in which a client certainly completed no round trip with any node.
#[derive(Clone, Copy)]
pub struct Silence {
    pub from: Micros,
    pub until: Micros,
    pub line: Line,
    replies_only: bool,
}

impl Silence {
    /// The time from which a lease is counted: for lost replies, the first heartbeat's.
    pub fn start(&self, lease: Micros) -> Micros {
        self.from + if self.replies_only { heartbeat_interval(lease) } else { 0 }
    }
}

/// A fault's widest span, and its line.
type Cited = (Micros, Micros, Line);

#[derive(Default)]
struct Client {
    faulty: Spans,
    out_of_touch: Spans,
    /// The same, from faults other than stalls.
    cut_off: Spans,
    silences: Vec<Silence>,
    lines: Vec<Cited>,
}

pub struct Conditions {
    complete: bool,
    /// When each node, or a link of its, suffered a fault.
    touched: Vec<Spans>,
    lost_disks: Spans,
    node_faults: Spans,
    no_majority: Spans,
    /// The same, from faults other than stalls.
    outages: Spans,
    clients: Vec<Client>,
    lines: Vec<Cited>,
}

impl Conditions {
    pub fn new(history: &History) -> Self {
        let nodes = history.nodes.as_deref().unwrap_or_default();
        let mut effects = widest(history);
        effects.sort_by_key(|effect| effect.from);
        extend_catch_up(&mut effects, nodes);
        let of_nodes: Vec<&Effect> = effects.iter().filter(|effect| nodes.contains(&effect.fault.target)).collect();
        let mut by_target = FxHashMap::<&str, Vec<&Effect>>::default();
        effects.iter().for_each(|effect| by_target.entry(&effect.fault.target).or_default().push(effect));
        let cited =
            |effects: &[&Effect]| effects.iter().map(|effect| (effect.from, effect.until, effect.line)).collect();
        let client = |name: &str| {
            let Some(own) = by_target.get(name) else { return Client::default() };
            let reaches = |active: &[&Effect], node: &str| !active.iter().any(|effect| effect.separates(name, node));
            let lost = |active: &[&Effect]| !every_shard(nodes, active, |node| reaches(active, node));
            Client {
                faulty: Spans::when(own, |active| !active.is_empty()),
                out_of_touch: Spans::when(&[&of_nodes[..], own].concat(), lost),
                cut_off: Spans::when(&without_stalls(&[&of_nodes[..], own].concat()), lost),
                silences: silences(history, name),
                lines: cited(own),
            }
        };
        let touched = |node: &String| {
            Spans::when(&of_nodes, |active| {
                active.iter().any(|e| e.fault.target == *node || e.fault.peers.contains(node))
            })
        };
        Self {
            complete: history.nodes.is_some(),
            lost_disks: Spans::when(&of_nodes, |active| active.iter().any(|e| e.fault.kind == FaultKind::Disk)),
            touched: nodes.iter().map(touched).collect(),
            node_faults: Spans::when(&of_nodes, |active| !active.is_empty()),
            no_majority: Spans::when(&of_nodes, |active| !every_shard(nodes, active, |_| true)),
            outages: Spans::when(&without_stalls(&of_nodes), |active| !every_shard(nodes, active, |_| true)),
            clients: history.clients.iter().map(|name| client(name)).collect(),
            lines: cited(&of_nodes),
        }
    }

    /// Whether every shard had a majority throughout.
    pub fn majority(&self, from: Micros, until: Micros) -> bool {
        self.complete && !self.no_majority.overlap(from, until)
    }

    /// Whether the transaction's client could, throughout, reach a replica of every shard that was in
    /// touch with its majority.
    pub fn in_touch(&self, txn: &Txn, from: Micros, until: Micros) -> bool {
        self.majority(from, until) && !self.client(txn).out_of_touch.overlap(from, until)
    }

    /// Whether it was [in touch](Self::in_touch) but for stalls, each over within the lease less a heartbeat interval.
    pub fn only_stalled(&self, txn: &Txn, lease: Micros, from: Micros, until: Micros) -> bool {
        let client = self.client(txn);
        let is_brief = |spans: &Spans| spans.lengths(from, until).all(|it| it <= lease - heartbeat_interval(lease));
        self.complete
            && [&self.outages, &self.lost_disks, &client.cut_off].iter().all(|spans| !spans.overlap(from, until))
            && [&self.no_majority, &client.out_of_touch].into_iter().all(is_brief)
    }

    /// Whether nothing was done to the transaction's client, nor to one replica of every shard, whatever became of the others.
    /// On more nodes than three, that one may have been joining its shard, or may have left it. And the recovery from
    /// a lost disk may end every lease.
    pub fn reached_one(&self, txn: &Txn, from: Micros, until: Micros) -> bool {
        let is_spared = |faults: &Spans| !faults.overlap(from, until);
        self.touched.len() == 3
            && self.touched.iter().any(is_spared)
            && [&self.client(txn).faulty, &self.lost_disks].into_iter().all(is_spared)
    }

    /// Whether every shard had a majority, and nothing at all was done to the transaction's client.
    pub fn undisturbed(&self, txn: &Txn, from: Micros, until: Micros) -> bool {
        self.majority(from, until) && !self.client(txn).faulty.overlap(from, until)
    }

    /// Whether any node, or the transaction's client, suffered a fault.
    pub fn any_fault(&self, txn: &Txn, from: Micros, until: Micros) -> bool {
        self.node_faults.overlap(from, until) || self.client(txn).faulty.overlap(from, until)
    }

    pub fn silences(&self, txn: &Txn) -> &[Silence] {
        &self.client(txn).silences
    }

    /// The last few faults of the nodes and of the transaction's client that touch this span, to be cited.
    pub fn faults_during(&self, txn: &Txn, from: Micros, until: Micros) -> impl Iterator<Item = Line> {
        let all = self.lines.iter().chain(&self.client(txn).lines);
        all.rev().filter(move |span| span.0 <= until && from <= span.1).map(|span| span.2).take(6)
    }

    fn client(&self, txn: &Txn) -> &Client {
        &self.clients[txn.client as usize]
    }
}

fn widest(history: &History) -> Vec<Effect<'_>> {
    let effects = history.faults.iter().map(|(fault, line)| Effect {
        fault,
        line: *line,
        from: fault.from.saturating_sub(history.clock_error),
        until: fault.until.map_or(NEVER, |until| until + history.clock_error + REJOIN),
    });
    effects.collect()
}

/// A node that lost its disk is part of no majority until it has heard from both peers and caught up.
fn extend_catch_up(effects: &mut [Effect], nodes: &[String]) {
    let of_nodes = effects.iter().filter(|effect| nodes.contains(&effect.fault.target));
    let others: Vec<(Micros, Micros)> = of_nodes.map(|effect| (effect.from, effect.until)).collect();
    for effect in effects.iter_mut().filter(|effect| effect.fault.kind == FaultKind::Disk) {
        let needed = CATCH_UP - REJOIN;
        for &(from, until) in &others {
            if from < effect.until + needed {
                effect.until = effect.until.max(until);
            }
        }
        effect.until += needed;
    }
}

fn silences(history: &History, client: &str) -> Vec<Silence> {
    let silence = |(fault, line): &(Fault, Line)| {
        let from_all = fault.peers.is_empty()
            || history.nodes.as_ref().is_some_and(|nodes| nodes.iter().all(|node| fault.peers.contains(node)));
        let blur = fault.blur_us + history.clock_error;
        (fault.target == client && fault.kind != FaultKind::Slow && from_all).then(|| Silence {
            from: fault.from + blur,
            until: fault.until.map_or(NEVER, |until| until.saturating_sub(blur)),
            line: *line,
            replies_only: fault.kind == FaultKind::CutReplies,
        })
    };
    let mut silences: Vec<_> = history.faults.iter().filter_map(silence).collect();
    silences.sort_by_key(|silence| silence.from);
    silences
}
