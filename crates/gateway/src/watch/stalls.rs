//! When a watch that makes no progress goes to another gateway, and when its application hears of that.
//!
//! Invariant: a watch leaves any gateway at which it stalls, and yet an answer that is only slow arrives in the end.
//!
//! A client with one address is sent away too, since that may be a balancer's. But a new stream asks for the same data again.
//! So each move from a gateway that was still getting data doubles the stay at the next.

use crate::api::Subscription;
use leasehold::Stall;
use prost::Message;
use std::time::Duration;

const DEFAULT_TIMEOUT_MS: u64 = 10_000;

/// A gateway that is not ready ends a stream for which the nodes have been silent this long. Readiness alone would not
/// do: the timestamp that proves it waits behind a large answer.
const GIVE_UP: Duration = Duration::from_secs(5);

/// What a watch takes to its next gateway.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct Carried {
    /// How long it has stalled since it last moved on, or was reported.
    #[prost(uint64, tag = "1")]
    unreported_ms: u64,
    /// How many timeouts it waits out while data is coming.
    #[prost(uint64, tag = "2")]
    stay: u64,
}

pub struct Stalls {
    timeout_ms: u64,
    gateways: u64,
    carried: Carried,
    /// How long this stream's stall had lasted at the last message.
    waited_ms: u64,
}

#[derive(Debug, Default, PartialEq)]
pub struct Verdict {
    pub moves: bool,
    pub reports: bool,
}

pub fn has_lost_cluster(stall: &Stall, is_ready: bool) -> bool {
    !is_ready && !stall.shards.is_empty() && stall.silent >= GIVE_UP
}

impl Stalls {
    pub fn new(request: &Subscription, carried: Carried) -> Stalls {
        let timeout_ms = if request.timeout_ms == 0 { DEFAULT_TIMEOUT_MS } else { request.timeout_ms };
        Stalls { timeout_ms, gateways: request.gateways.max(1).into(), carried, waited_ms: 0 }
    }

    pub fn carried(&self) -> Carried {
        self.carried
    }

    /// For each message.
    pub fn judge(&mut self, has_moved: bool, stall: Option<&Stall>, is_ready: bool) -> Verdict {
        let Carried { unreported_ms, stay } = &mut self.carried;
        let waited_ms = stall.map_or(0, |stall| stall.waited.as_millis() as u64);
        let before_ms = std::mem::replace(&mut self.waited_ms, waited_ms);
        // A stall that a shard's answer has ended counts no more.
        *unreported_ms = unreported_ms.saturating_add(waited_ms).saturating_sub(before_ms);
        if has_moved {
            (*unreported_ms, *stay) = (0, (*stay).min(2 * (before_ms / self.timeout_ms)));
        }
        let Some(stall) = stall else { return Verdict::default() };
        let is_silent = !stall.shards.is_empty() && stall.silent.as_millis() as u64 >= self.timeout_ms;
        let is_cut_off = is_silent || has_lost_cluster(stall, is_ready);
        let has_stayed = !is_cut_off && waited_ms / self.timeout_ms > *stay;
        let reports = *unreported_ms >= self.timeout_ms.saturating_mul(self.gateways);
        *stay = if has_stayed { 2 * *stay + 1 } else { *stay };
        *unreported_ms = if reports { 0 } else { *unreported_ms };
        Verdict { moves: is_cut_off || has_stayed, reports }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds at which a watch that never gets on moves, and those at which it is reported.
    fn story(timeout_s: u64, gateways: u32, is_silent: bool, is_ready: bool) -> [Vec<u64>; 2] {
        let request = Subscription { timeout_ms: 1_000 * timeout_s, gateways, ..Subscription::default() };
        let (mut stalls, mut opened_at, mut story) = (Stalls::new(&request, Carried::default()), 0, [vec![], vec![]]);
        for now in 1..=24 {
            let waited = Duration::from_secs(now - opened_at);
            let stall = Stall { waited, silent: waited * is_silent.into(), shards: vec![0] };
            let Verdict { moves, reports } = stalls.judge(false, Some(&stall), is_ready);
            story[0].extend(moves.then_some(now));
            story[1].extend(reports.then_some(now));
            if moves {
                (stalls, opened_at) = (Stalls::new(&request, stalls.carried()), now);
            }
        }
        story
    }

    #[test]
    fn a_watch_leaves_after_each_timeout_and_is_reported_after_each_round() {
        assert_eq!(story(8, 1, true, true), [vec![8, 16, 24], vec![8, 16, 24]]);
        assert_eq!(story(6, 2, true, true), [vec![6, 12, 18, 24], vec![12, 24]]);
    }

    #[test]
    fn a_gateway_that_has_lost_the_cluster_is_left_sooner_and_reported_no_sooner() {
        assert_eq!(story(12, 1, true, false), [vec![5, 10, 15, 20], vec![12, 24]]);
    }

    #[test]
    fn the_stay_doubles_while_data_is_coming() {
        assert_eq!(story(3, 1, false, false)[0], [3, 9, 21]);
    }
}
