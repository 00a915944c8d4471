//! Whoever is granted a key reads all that its earlier holders committed, whether or not they wrote it.

use super::{Findings, Promise, name};
use crate::history::{Grant, History, TxnRecord};
use crate::time::Micros;
use leasehold_proto::{Key, Timestamp};
use rustc_hash::FxHashMap;

pub fn check(history: &History, findings: &mut Findings) {
    let mut holders = FxHashMap::<&Key, Vec<(Micros, Timestamp, &TxnRecord)>>::default();
    for txn in history.txns.iter().filter(|txn| txn.changes_rows()) {
        let Some(at) = history.committed_at(txn) else { continue };
        txn.locks.iter().for_each(|(key, since)| holders.entry(key).or_default().push((*since, at, txn)));
    }
    for txn in &history.txns {
        for Grant { key, heard, start_ts } in &txn.grants {
            // One that hears of its grant after its verdict may have been the earlier of the two.
            let until = history.undecided_until(txn).min(*heard);
            let earlier = holders.get(key).into_iter().flatten();
            let earlier = earlier.filter(|(since, _, holder)| *since < until && holder.family() != txn.family());
            let Some(&(_, at, holder)) = earlier.max_by_key(|(_, at, _)| *at) else { continue };
            if !holder.writes.contains_key(key) {
                findings.tally.count("judged: grants after a holder that did not write");
            }
            if *start_ts < at && !history.is_before_unsafe_recovery(txn.began, *heard) {
                let (reader, holder) = (name(txn), name(holder));
                let evidence = format!("{reader} was granted {key:?} at {start_ts}, after {holder} committed at {at}");
                findings.broken(Promise::Snapshots, evidence);
            }
        }
    }
}
