//! Tells the node's driver what the disk has done.
//!
//! Invariant: after a failure no sync is reported. A failed sync may have lost earlier writes too,
//! and trying again would hide that.

use crate::error::Result;
use leasehold_machine::rows::StoreError;
use std::sync::Mutex;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// Every WAL write up to this sequence number is durable.
    Synced(u64),
    /// The node must stop, with this message. Nothing more will be synced.
    Failed(String),
}

pub(crate) struct Reporter {
    /// Held while notifying, so that the events are in order.
    failed: Mutex<bool>,
    notify: Box<dyn Fn(Event) + Send + Sync>,
}

impl Reporter {
    pub fn new(notify: impl Fn(Event) + Send + Sync + 'static) -> Reporter {
        Reporter { failed: Mutex::new(false), notify: Box::new(notify) }
    }

    pub fn has_failed(&self) -> bool {
        *self.failed.lock().unwrap()
    }

    pub fn synced(&self, sequence: u64) {
        let failed = self.failed.lock().unwrap();
        if !*failed {
            (self.notify)(Event::Synced(sequence));
        }
    }

    pub fn fail(&self, fault: &StoreError) {
        let mut failed = self.failed.lock().unwrap();
        if !std::mem::replace(&mut *failed, true) {
            (self.notify)(Event::Failed(fault.to_string()));
        }
    }

    /// Stops the node at a fatal error, wherever that is met.
    pub fn check<T>(&self, result: Result<T>) -> Result<T> {
        if let Err(fault @ StoreError::Fatal(_)) = &result {
            self.fail(fault);
        }
        result
    }
}
