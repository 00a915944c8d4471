#![allow(unused)]
use crate::*;
use leasehold_proto::wire::Lane;
use leasehold_proto::*;
use std::sync::Arc;

pub struct Coordinator(Arc<ClusterMap>);

impl Coordinator {
    pub fn new(config: Config, map: Arc<ClusterMap>, now: Micros) -> Coordinator {
        Coordinator(map)
    }
    pub fn map(&self) -> &Arc<ClusterMap> {
        &self.0
    }
    pub fn stats(&self) -> Stats {
        Stats::default()
    }
    /// Sends nothing. Every handle must be given back with [`Coordinator::end`].
    pub fn begin(&mut self, options: Options) -> Result<Handle, Error> {
        Ok(Handle(0))
    }
    /// Buffers a write. `None` deletes.
    pub fn write(&mut self, handle: Handle, key: Key, value: Option<Value>) -> Result<(), Error> {
        Ok(())
    }
    /// Starts an operation, which ends with one [`Output::Done`] unless it is cancelled.
    pub fn submit(&mut self, now: Micros, handle: Handle, op: Op) {}
    /// Gives up the running operation. A lock call gives back what it got.
    pub fn cancel(&mut self, now: Micros, handle: Handle) {}
    /// Forgets the handle. A transaction without a verdict is rolled back.
    pub fn end(&mut self, now: Micros, handle: Handle) {}
    pub fn status(&self, now: Micros, handle: Handle) -> Option<Status> {
        None
    }
    pub fn receive(&mut self, now: Micros, from: NodeId, notice: Notice) {}
    /// The connection broke, or could not be made.
    pub fn disconnected(&mut self, now: Micros, node: NodeId, lane: Lane) {}
    pub fn tick(&mut self, now: Micros) {}
    pub fn next_tick(&self) -> Option<Micros> {
        None
    }
    pub fn poll(&mut self) -> Option<Output> {
        None
    }
    /// No ended transaction is still being rolled back.
    pub fn is_settled(&self) -> bool {
        true
    }
    /// Stops the transaction's messages and renewals, as if its coordinator were paused.
    pub fn freeze(&mut self, handle: Handle) {}
    pub fn thaw(&mut self, now: Micros, handle: Handle) {}
    /// Freezes the transaction when it next reaches `step`.
    pub fn stop_at(&mut self, handle: Handle, step: Step) {}
    /// Forgets the handle and sends nothing, as if its coordinator had died.
    pub fn abandon(&mut self, handle: Handle) {}
}
