//! Tells the leader's other parts of a commit of [packed rows](crate::actions).

use super::Leader;
use leasehold_proto::*;

impl Leader {
    /// After it has been logged.
    pub(super) fn loaded(&mut self, txn: TxnId, at: Timestamp, rows: &[u8]) {
        self.counters.commits += 1;
        self.timestamps.raise(at);
        self.answers.decided(txn, Verdict::Committed(at));
        if self.queues.waiting() == 0 {
            return;
        }
        // A waiter stands in line at all its keys, also those that are free.
        for row in PackedRow::all_in(rows) {
            let answers = self.queues.turn_away(row.key, row.value, at, usize::MAX);
            answers.into_iter().for_each(|(to, answer)| self.out.reply(to, answer));
            self.queues.released(row.key);
        }
    }
}
