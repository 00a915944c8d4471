//! Times a handoff, and says why one was late.
//!
//! A rival stands in line for the rows. Once they are due, their shards are also asked who holds them, which frees nothing.

use super::inspect::POLL;
use super::{FREED_WITHIN, LEASE, LONGEST_HANDOFF, Leader};
use crate::clock::{self, Micros, in_ms};
use anyhow::Result;
use futures_util::future::join_all;
use leasehold::{Error, Key};
use leasehold_proto::{GroupId, Request, Response, Txn};
use parking_lot::Mutex;
use serde::Serialize;
use std::collections::BTreeMap;

pub struct Handoff {
    pub began: Micros,
    pub took: Micros,
    pub late: Option<Late>,
}

#[derive(Serialize)]
pub struct Late {
    why: &'static str,
    holder: String,
    primary: GroupId,
    rows: Vec<Row>,
    /// Since the lease can have ended, by cause and shard.
    rival_refused: BTreeMap<String, u64>,
}

/// Times count from the cut.
#[derive(Default, Serialize)]
struct Row {
    shard: GroupId,
    first_answer_ms: Option<f64>,
    /// When the last question left whose answer still listed the holder.
    held_at_ms: Option<f64>,
    gone_by_ms: Option<f64>,
}

impl Leader {
    /// `holder` had the keys, and was cut at `began`.
    pub async fn trace_handoff(&self, what: &str, holder: Txn, keys: &[Key], began: Micros) -> Result<Handoff> {
        let refused = Mutex::new(BTreeMap::new());
        let failed = |error: &Error| match *error {
            Error::Overloaded { cause, shard } if self.clock.now() > began + LEASE => {
                *refused.lock().entry(super::tally::name(cause.name(), shard)).or_default() += 1;
            }
            _ => {}
        };
        let mut rows = Vec::from_iter(keys.iter().map(|_| Row::default()));
        let watch = async {
            self.clock.sleep_until(began + FREED_WITHIN).await;
            join_all(keys.iter().zip(&mut rows).map(|(key, row)| self.watch_row(holder, key, began, row))).await;
            std::future::pending().await
        };
        let granted = tokio::select! {
            granted = self.stand_in_line(keys, began + LONGEST_HANDOFF, failed) => granted?,
            never = watch => never,
        };
        let (took, rival_refused) = (self.judge_handoff(what, began, granted), refused.into_inner());
        let late = (took > FREED_WITHIN).then(|| {
            let why = why_late(&rows, !rival_refused.is_empty());
            Late { why, holder: holder.id.to_string(), primary: holder.primary, rows, rival_refused }
        });
        late.iter().for_each(|late| self.say(format!("{what}: that was late, for {}", late.why)));
        Ok(Handoff { began, took, late })
    }

    async fn watch_row(&self, holder: Txn, key: &Key, began: Micros, row: &mut Row) {
        let since_cut = || Some(in_ms(self.clock.now() - began));
        while row.gone_by_ms.is_none() {
            let (map, asked) = (self.db.map(), since_cut());
            row.shard = map.shard_of(key);
            let reply = self.db.call_planned(row.shard, map.layout, Request::Locks { prefix: key.clone(), limit: 1 });
            if let Ok(Response::Locks(locks)) = reply.await.map(|reply| reply.response) {
                row.first_answer_ms = row.first_answer_ms.or(since_cut());
                if locks.iter().any(|lock| lock.holder == holder.id) {
                    row.held_at_ms = asked;
                } else {
                    row.gone_by_ms = since_cut();
                }
            }
            clock::sleep(4 * POLL).await;
        }
    }
}

fn why_late(rows: &[Row], was_refused: bool) -> &'static str {
    if rows.iter().any(|row| row.held_at_ms.is_some()) {
        "lock_stayed"
    } else if was_refused {
        "rival_refused"
    } else {
        "rival_unanswered"
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_lock_that_stayed_outweighs_whatever_happened_to_the_rival() {
        let gone = || Row { gone_by_ms: Some(7_100.0), ..Row::default() };
        let held = Row { held_at_ms: Some(7_000.0), ..gone() };
        assert_eq!(why_late(&[gone(), held], true), "lock_stayed");
        assert_eq!(why_late(&[gone(), gone()], true), "rival_refused");
        assert_eq!(why_late(&[gone(), Row::default()], false), "rival_unanswered");
    }
}
