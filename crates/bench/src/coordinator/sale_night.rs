//! One coordinator's part of the sale night: open-loop arrivals, and buyers at the hot sale.

use super::Coordinator;
use super::transact::Attempt;
use crate::clock::{Micros, SECOND, duration, from_secs};
use crate::messages::{End, HotAttempt, Kind, Sample, Steering, Window};
use crate::plan::{self, Arrival, Night, Plan};
use crate::rows::{self, Seats, Ticket};
use anyhow::{Result, ensure};
use leasehold::{Key, Value};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rand_distr::Exp1;
use std::sync::Arc;
use tokio::time::timeout;

/// Longer than any one holder keeps a lock.
const WAIT: Micros = 20 * SECOND;
const HOT_WAIT: Micros = 3 * SECOND;
const HOT_THINK_SECS: f64 = 0.5;
/// Arrivals past this many open transactions are refused, so that a stalled store cannot fill the memory.
const MAX_OPEN: usize = 200_000;

pub fn start(coordinator: &Arc<Coordinator>, rate: f64, accounts: u64, hot_buyers: u32, window: Window) {
    let night = Arc::new(Night::new(rate, accounts));
    coordinator.tasks.spawn(arrivals(coordinator.clone(), night.clone(), window));
    for _ in 0..hot_buyers {
        coordinator.tasks.spawn(hot_buyer(coordinator.clone(), night.clone(), window));
    }
}

/// A late arrival keeps its intended start, so a slow store or a slow driver cannot hide.
async fn arrivals(coordinator: Arc<Coordinator>, night: Arc<Night>, window: Window) {
    let (mut rng, mut steering) = (coordinator.fork_rng(), coordinator.steering.subscribe());
    let mut due = window.opens.max(coordinator.clock.now());
    loop {
        let Steering { rate, absent, extra_maps, .. } = *steering.borrow_and_update();
        if rate <= 0.0 {
            if timeout(duration(window.to - coordinator.clock.now()), steering.changed()).await.is_err() {
                return;
            }
            due = due.max(coordinator.clock.now());
            continue;
        }
        due += from_secs(rng.sample::<f64, _>(Exp1) / (rate * (1.0 + extra_maps)));
        if due >= window.to {
            return;
        }
        coordinator.clock.sleep_until(due).await;
        if absent > 0.0 && rng.random_bool(absent) {
            continue;
        }
        coordinator.tick.lock().arrivals += u64::from(window.contains(due));
        let arrival = if extra_maps > 0.0 && rng.random_bool(extra_maps / (1.0 + extra_maps)) {
            night.seat_map(due - window.opens, &mut rng)
        } else {
            night.arrival(due - window.opens, &mut rng)
        };
        if coordinator.tasks.len() < MAX_OPEN {
            coordinator.tasks.spawn(serve(coordinator.clone(), arrival, due, rng.random()));
        } else {
            coordinator.tick.lock().refusals.note("too many open transactions");
            coordinator.note(Sample::plain(Kind::Main, End::Refused, due, due), false);
        }
    }
}

async fn serve(coordinator: Arc<Coordinator>, arrival: Arrival, due: Micros, seed: u64) {
    let (kind, mut plan) = match arrival {
        Arrival::Checkout(plan) => (Kind::Main, plan),
        Arrival::Payment(plan) => (Kind::Payment, plan),
        Arrival::SeatMap(seats) => {
            let result = coordinator.seat_map(seats).await;
            let failed = |error| coordinator.note_failure(due, error, [coordinator.run.seat_range(seats).start]);
            let end = result.map_err(failed).map_or(End::Refused, |()| End::Committed);
            return coordinator.note(Sample::plain(Kind::SeatMap, end, due, coordinator.clock.now()), false);
        }
    };
    let (mut rng, mut met_holder) = (SmallRng::seed_from_u64(seed), false);
    let began = coordinator.clock.now();
    loop {
        let attempt = Attempt { began, ..coordinator.attempt(&plan, WAIT).await };
        met_holder |= attempt.met_holder;
        match &mut plan.writes.seats {
            Some(seats) if attempt.end == End::SoldOut => *seats = plan::anywhere(seats.show, seats.count, &mut rng),
            _ => return coordinator.note(attempt.sample(kind, &plan, due, coordinator.clock.now()), met_holder),
        }
    }
}

async fn hot_buyer(coordinator: Arc<Coordinator>, night: Arc<Night>, window: Window) {
    let mut rng = coordinator.fork_rng();
    loop {
        let due = window.opens.max(coordinator.clock.now()) + from_secs(rng.sample::<f64, _>(Exp1) * HOT_THINK_SECS);
        if due >= window.to {
            return;
        }
        coordinator.clock.sleep_until(due).await;
        if !coordinator.was_cut_since(coordinator.clock.now()) {
            let block = coordinator.steering.borrow().hot_block;
            coordinator.buy_hot(night.hot_checkout(block, &mut rng)).await;
        }
    }
}

impl Coordinator {
    fn note(&self, sample: Sample, met_holder: bool) {
        let apart = met_holder || self.was_cut_since(sample.began);
        self.tick.lock().samples.push(Sample { apart, ..sample });
    }

    async fn buy_hot(&self, plan: Plan) {
        let asked = self.clock.now();
        let attempt = self.attempt(&plan, HOT_WAIT).await;
        self.note(attempt.sample(Kind::Hot, &plan, asked, self.clock.now()), attempt.met_holder);
        let took_part = attempt.released.is_some() || (attempt.met_holder && attempt.end == End::SoldOut);
        if let Some(seats) = plan.writes.seats.filter(|_| took_part && !self.was_cut_since(asked)) {
            let (end, answered, released) = (attempt.end, attempt.answered, attempt.released);
            self.tick.lock().hot.push(HotAttempt { seats, end, asked, answered, released });
        }
    }

    async fn seat_map(&self, seats: Seats) -> Result<()> {
        // A transaction that only reads takes its snapshot at the shard, in the same round trip.
        let rows = self.db.begin().await?.scan(self.run.seat_range(seats), seats.count as usize).await?;
        check_seat_map(seats, &rows)
    }
}

/// A snapshot shows all of an order's seats or none.
fn check_seat_map(asked: Seats, rows: &[(Key, Value)]) -> Result<()> {
    let (mut next_free, mut party) = (asked.first, None::<Ticket>);
    let whole = |party: Option<Ticket>, next_free| {
        party.is_none_or(|ticket| next_free == (ticket.first + ticket.count).min(asked.numbers().end))
    };
    for (key, value) in rows {
        let (seat, ticket) = (rows::row_number(key)? as u32, Ticket::decode(value)?);
        ensure!(seat >= next_free && asked.numbers().contains(&seat), "a seat map is out of order or out of range");
        let follows = if party == Some(ticket) {
            seat == next_free
        } else {
            whole(party, next_free) && seat == ticket.first.max(asked.first)
        };
        ensure!(follows, "a seat map shows part of an order, at {}", key.escape_ascii());
        (next_free, party) = (seat + 1, Some(ticket));
    }
    ensure!(whole(party, next_free), "a seat map shows part of its last order");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rows::Run;

    #[test]
    fn a_seat_map_with_any_seat_of_a_party_missing_is_wrong() {
        let asked = Seats { show: 1, first: 10, count: 10 };
        let parties = [(8, 4), (12, 3), (18, 4)];
        let rows: Vec<_> = parties
            .into_iter()
            .flat_map(|(first, count)| {
                (first..first + count).map(move |seat| (seat, Ticket { order: 1, first, count }))
            })
            .filter(|(seat, _)| asked.numbers().contains(seat))
            .map(|(seat, ticket)| (Run(1).seat(1, seat), ticket.encode()))
            .collect();
        check_seat_map(asked, &rows).unwrap();
        for missing in 0..rows.len() {
            let mut torn = rows.clone();
            torn.remove(missing);
            assert!(check_seat_map(asked, &torn).is_err(), "without row {missing}");
        }
    }
}
