//! Simulated nodes as a restore sees them, with a test's hands between any two of its calls.

use crate::cluster::Cluster as Nodes;
use anyhow::{Result, bail, ensure};
use futures_util::FutureExt;
use leasehold_backup::restore::Cluster;
use leasehold_machine::rows::{Hole, Part};
use leasehold_proto::restore::{Moment, Restores};
use leasehold_proto::*;
use leasehold_sim::disk::Rot;
use std::cell::{Cell, RefCell};
use std::sync::Arc;

pub const STOPPED: &str = "the command has stopped";

pub struct World {
    pub nodes: RefCell<Nodes>,
    count: NodeId,
}

impl World {
    pub fn new(count: NodeId, shards: u32, history_ms: u64) -> World {
        World { nodes: Nodes::with_history(1, count, shards, history_ms).into(), count }
    }

    pub fn map(&self) -> ClusterMap {
        let nodes = &mut *self.nodes.borrow_mut();
        let maps = (1..=self.count).filter_map(|id| nodes.host(id).node.as_ref()?.map().cloned());
        maps.max_by_key(|map| map.epoch).unwrap()
    }

    /// Until it is answered.
    pub fn ask(&self, Portion { shard, layout }: Portion, request: &Request) -> Response {
        let nodes = &mut *self.nodes.borrow_mut();
        for _ in 0..300 {
            nodes.wait_for(30_000, |nodes| nodes.leader(shard).is_some());
            nodes.layout = layout;
            match nodes.call(nodes.leader(shard).unwrap(), shard, request.clone()) {
                None | Some(Response::Leader { .. } | Response::Overloaded) => nodes.pass(10),
                Some(response) => return response,
            }
        }
        panic!("group {shard} does not answer {request:?}");
    }

    pub fn ask_group(&self, shard: GroupId, request: &Request) -> Response {
        self.ask(Portion { shard, layout: self.map().layout }, request)
    }

    fn ask_about(&self, key: &[u8], request: &Request) -> Response {
        self.ask_group(self.map().shard_of(key), request)
    }

    pub fn now(&self) -> Timestamp {
        let Response::Timestamp(at) = self.ask_group(META, &Request::Timestamp) else { panic!("no timestamp") };
        at
    }

    /// `None` if it is refused.
    pub fn read(&self, key: &[u8], restores: bool) -> Option<Option<Value>> {
        let get = Request::Get(Get { at: Timestamp::NONE, keys: vec![Key::copy_from_slice(key)] });
        match self.ask_about(key, &if restores { get.for_a_restore() } else { get }) {
            Response::Values { mut values, .. } => values.pop(),
            _ => None,
        }
    }

    /// As an application reads it.
    #[track_caller]
    pub fn row(&self, key: &str) -> Option<String> {
        let row = self.read(key.as_bytes(), false).unwrap_or_else(|| panic!("{key} is refused"));
        row.map(|value| String::from_utf8(value.into()).unwrap())
    }

    /// Whether a write without a lock was confirmed. It conflicts with any commit after `start_ts`.
    pub fn write(&self, start_ts: Timestamp, key: &[u8], value: Option<&[u8]>) -> bool {
        let (copy, value) = (Key::copy_from_slice(key), value.map(Value::copy_from_slice));
        let writes = vec![Mutation { key: copy, value, delta: None, held: false, ttl: None }];
        self.commit(key, |commit| Commit { start_ts, writes, ..commit })
    }

    pub fn put(&self, key: &str, value: Option<&str>) -> bool {
        self.write(self.now(), key.as_bytes(), value.map(str::as_bytes))
    }

    /// As a restore's task writes it.
    pub fn load(&self, key: &str, value: &str, deadline: Timestamp, owner: Timestamp) -> bool {
        self.pack(PackedRow::new(key.as_bytes(), Some(value.as_bytes())), Some(deadline), Some(owner))
    }

    pub fn import(&self, key: &str, value: &str) -> bool {
        self.pack(PackedRow::new(key.as_bytes(), Some(value.as_bytes())), None, None)
    }

    pub fn pack(&self, row: PackedRow, deadline: Option<Timestamp>, owner: Option<Timestamp>) -> bool {
        let rows = PackedRows::from_iter([row]);
        let writes = PackedWrites { rows, deadline, closed_by: format::Since(owner) };
        let (start_ts, packed) = (self.now(), Some(writes.into()));
        self.commit(row.key, |commit| Commit { start_ts, writes: Vec::new(), packed, ..commit })
    }

    fn commit(&self, key: &[u8], fill: impl FnOnce(Commit) -> Commit) -> bool {
        let Request::Commit(mut commit) = self.nodes.borrow_mut().writing("") else { unreachable!() };
        commit.txn.primary = self.map().shard_of(key);
        matches!(self.ask_about(key, &Request::Commit(fill(commit))), Response::Decided(Verdict::Committed(_)))
    }

    pub fn snapshots(&self) -> Vec<NamedSnapshot> {
        let list = self.ask_group(META, &Request::Snapshot(0, SnapshotCall::List.into()));
        let Response::Snapshots(names) = list else { panic!("{list:?}") };
        names
    }

    pub fn drop_snapshots(&self) {
        for NamedSnapshot { name, at, .. } in self.snapshots() {
            let drop = Request::Snapshot(0, SnapshotCall::Drop { name, at }.into());
            assert_eq!(self.ask_group(META, &drop), Response::Done);
        }
    }

    /// As an unsafe recovery of the meta group can leave it.
    pub fn set_record(&self, record: Restores) {
        let version = block_on(leasehold_backup::restore::record(&Run::new(self))).unwrap().version;
        let swap = Request::Restores(format::New(Some(Restores { version, ..record }.into())));
        assert_eq!(self.ask_group(META, &swap), Response::Done);
    }

    pub fn pass(&self, ms: u64) {
        self.nodes.borrow_mut().pass(ms);
    }

    pub fn split(&self) {
        let (layout, nodes) = (self.map().layout + 1, &mut *self.nodes.borrow_mut());
        nodes.pass(1_200);
        nodes.send(1, META, Request::Command(Command::Split(Cut::To(layout)).into()));
        nodes.wait_for(15_000, |nodes| (1..=self.count).all(|id| nodes.node(id).map().unwrap().layout == layout));
    }

    /// Every node is killed, and starts again.
    pub fn crash(&self) {
        let nodes = &mut *self.nodes.borrow_mut();
        (1..=self.count).for_each(|id| nodes.kill(id));
        (1..=self.count).for_each(|id| nodes.start(id));
    }

    /// Every replica of shard 0 loses these rows, and the operator gives them up.
    pub fn give_up(&self, start: &'static str, end: &'static str) {
        self.give_up_range(Hole { part: Part::Plain, start: start.into(), end: end.into() });
    }

    pub fn give_up_range(&self, range: Hole) {
        self.pass(100);
        let nodes = &mut *self.nodes.borrow_mut();
        for id in 1..=3 {
            nodes.host(id).disk.medium().damage_range(0, Rot { range: range.clone(), spared: 0, found_at: u64::MAX });
            assert_eq!(nodes.call(id, 0, Request::Command(Command::Scrub.into())), Some(Response::Done));
        }
        let integrity = |nodes: &Nodes, id| nodes.replica(id, 0).unwrap().integrity;
        let leader = nodes.leader(0).unwrap();
        nodes.wait_for(10_000, |nodes| integrity(nodes, leader).lost > 0);
        nodes.pass(1_000);
        let lost = integrity(nodes, leader).lost_ranges.remove(0);
        assert_eq!(nodes.call(leader, 0, Request::Command(Command::GiveUp(lost).into())), Some(Response::Done));
        nodes.wait_for(2_000, |nodes| (1..=3).all(|id| integrity(nodes, id).holes == 0));
    }

    /// The `lost` disks are gone. A group that had both goes on from its third, which may be `behind`, and down until now.
    pub fn recover(&self, behind: NodeId, lost: [NodeId; 2]) {
        let (groups, nodes) = (Vec::from_iter(self.map().groups()), &mut *self.nodes.borrow_mut());
        lost.into_iter().for_each(|id| nodes.kill(id));
        lost.into_iter().for_each(|id| nodes.wipe(id));
        nodes.start(behind);
        for _ in 0..10 {
            nodes.pass(2_000);
            if groups.iter().all(|&group| nodes.leader(group).is_some()) {
                return;
            }
            let unix_micros = 1_800_000_000_000_000 + nodes.now_ms * 1_000;
            lost.into_iter()
                .for_each(|id| _ = nodes.command(id, Command::AcceptRisk(Risk { unix_micros, ..Risk::default() })));
        }
        panic!("the cluster does not recover");
    }
}

/// One run of the command. Each of its calls is a step.
pub struct Run<'a> {
    pub world: &'a World,
    steps: Cell<usize>,
    /// What happens before a step. If that gives false, the step is carried out, and the command never hears of it.
    meddle: Box<dyn Fn(usize) -> bool + 'a>,
    has_stopped: Cell<bool>,
    /// The first answer to each call is lost, so it is carried out twice.
    pub stutters: bool,
    sent: RefCell<Vec<(Portion, Request)>>,
}

impl<'a> Run<'a> {
    pub fn new(world: &'a World) -> Run<'a> {
        Run::meddling(world, |_| true)
    }

    pub fn meddling(world: &'a World, meddle: impl Fn(usize) -> bool + 'a) -> Run<'a> {
        let (steps, has_stopped, stutters, sent) = Default::default();
        Run { world, steps, meddle: Box::new(meddle), has_stopped, stutters, sent }
    }

    pub fn stopping_at(world: &'a World, last: usize) -> Run<'a> {
        Run::meddling(world, move |step| step != last)
    }

    pub fn steps(&self) -> usize {
        self.steps.get()
    }

    pub fn step<T>(&self, work: impl FnOnce() -> T) -> Result<T> {
        ensure!(!self.has_stopped.get(), STOPPED);
        self.has_stopped.set(!(self.meddle)(self.steps.replace(self.steps.get() + 1)));
        let outcome = work();
        if self.has_stopped.get() { bail!(STOPPED) } else { Ok(outcome) }
    }

    /// A late copy of each call arrives.
    pub fn echo(&self) {
        self.sent.borrow().iter().for_each(|(portion, request)| _ = self.world.ask(*portion, request));
    }

    fn send(&self, portion: Portion, request: &Request) -> Result<Response> {
        self.step(|| {
            self.sent.borrow_mut().push((portion, request.clone()));
            if self.stutters {
                self.world.ask(portion, request);
            }
            self.world.ask(portion, request)
        })
    }
}

/// No call of a [`Run`] ever waits.
pub fn block_on<T>(work: impl Future<Output = T>) -> T {
    work.now_or_never().unwrap()
}

impl Cluster for Run<'_> {
    fn map(&self) -> Arc<ClusterMap> {
        self.world.map().into()
    }

    async fn call(&self, shard: GroupId, request: Request) -> Result<Response> {
        self.send(Portion { shard, layout: 0 }, &request)
    }

    async fn call_portions(&self, portions: &[Portion], request: Request) -> Result<Vec<Response>> {
        let (mut unasked, mut answers) = (portions.to_vec(), Vec::new());
        while let Some(portion) = unasked.pop() {
            match self.send(portion, &request)? {
                Response::Moved { layout } => {
                    let heirs = Vec::from_iter(self.map().heirs(portion.shard, portion.layout..layout));
                    unasked.extend(heirs.into_iter().chain([portion.shard]).map(|shard| Portion { shard, layout }));
                }
                answer => answers.push(answer),
            }
        }
        Ok(answers)
    }

    async fn marker(&self) -> Result<Option<Moment>> {
        Ok(self.step(|| self.world.read(RESTORE_MARKER, true))?.flatten().map(|row| format::decode(&row).unwrap()))
    }

    async fn set_marker(&self, marker: Option<Moment>, is_allowed: impl AsyncFn() -> Result<()>) -> Result<()> {
        is_allowed().await?;
        // In place of the lock, nothing is let in between.
        let row = marker.as_ref().map(format::encode);
        assert!(self.world.write(self.world.now(), RESTORE_MARKER, row.as_deref()));
        self.step(|| ())
    }

    fn see_missing_rows_as_absent(&self) {}

    fn note(&self, _: &str) {}
}
