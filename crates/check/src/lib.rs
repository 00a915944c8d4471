//! Checks Leasehold's promises from outside.
//!
//! [`history`] is the record of what clients sent and got back. [`checker`] judges such a record and
//! uses nothing else: it shares no logic with the store, so one mistake cannot hide in both.
//! [`chaos`] makes such records, on real processes under faults.

pub mod chaos;
pub mod checker;
pub mod command;
pub mod history;
