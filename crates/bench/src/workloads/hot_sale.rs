//! Times the hot sale's handoffs from what its buyers saw.

use crate::latency::Latencies;
use crate::messages::{End, HotAttempt, Window};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Handoffs {
    /// From the last holder asking to roll back until a waiter has her seats.
    pub release_to_grant: Latencies,
    /// From a holder asking to commit until a waiter hears that the seat is gone.
    pub sale_to_refusal: Latencies,
}

pub fn handoffs(attempts: &[HotAttempt], window: Window) -> Handoffs {
    let mut holders: BTreeMap<u32, Vec<&HotAttempt>> = BTreeMap::new();
    for attempt in attempts.iter().filter(|attempt| attempt.released.is_some()) {
        holders.entry(attempt.seats.show).or_default().push(attempt);
    }
    let mut handoffs = Handoffs::default();
    for waiter in attempts.iter().filter(|attempt| window.contains(attempt.asked)) {
        let ahead = holders.get(&waiter.seats.show).into_iter().flatten();
        let ahead = ahead.filter(|holder| holder.seats.overlaps(waiter.seats));
        let releases = |end| ahead.clone().filter(move |holder| holder.end == end).filter_map(|holder| holder.released);
        let during_wait = |moment: &i64| (waiter.asked..waiter.answered).contains(moment);
        if waiter.released.is_some() {
            if let Some(release) = releases(End::Declined).filter(during_wait).max() {
                handoffs.release_to_grant.record(waiter.answered - release);
            }
        } else if waiter.end == End::SoldOut
            && let Some(sale) = releases(End::Committed).min().filter(during_wait)
        {
            handoffs.sale_to_refusal.record(waiter.answered - sale);
        }
    }
    handoffs
}

/// How many parties of one, two, three and four got their seats. Each size asks equally often.
pub fn orders_by_party(attempts: &[HotAttempt], window: Window) -> [usize; 4] {
    let sold = || attempts.iter().filter(|attempt| attempt.end == End::Committed && window.contains(attempt.asked));
    [1, 2, 3, 4].map(|party| sold().filter(|attempt| attempt.seats.count == party).count())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rows::Seats;

    #[test]
    fn a_handoff_is_timed_from_the_holder_of_an_overlapping_seat() {
        let attempt = |first, end, asked, answered, released| HotAttempt {
            seats: Seats { show: 0, first, count: 2 },
            end,
            asked,
            answered,
            released,
        };
        let attempts = [
            attempt(0, End::Declined, 0, 10, Some(1_000)),
            attempt(8, End::Declined, 0, 10, Some(1_200)),
            attempt(1, End::Committed, 20, 1_300, Some(2_000)),
            attempt(2, End::SoldOut, 1_500, 2_700, None),
        ];
        let handoffs = handoffs(&attempts, Window { opens: 0, from: 0, to: 10_000 });
        assert_eq!((handoffs.release_to_grant.count(), handoffs.release_to_grant.ms(1.0)), (1, Some(0.3)));
        assert_eq!((handoffs.sale_to_refusal.count(), handoffs.sale_to_refusal.ms(1.0)), (1, Some(0.7)));
        assert_eq!(orders_by_party(&attempts, Window { opens: 0, from: 0, to: 10_000 }), [0, 1, 0, 0]);
    }
}
