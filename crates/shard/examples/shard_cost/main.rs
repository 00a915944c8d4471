//! What a sale night costs the shards themselves: each leader's logic and the three applies, with no Raft, network or store.
//!
//! It runs on one thread and a simulated clock, so every run does the same work. For instructions and copies, run it under
//! `valgrind --tool=callgrind --toggle-collect='*meter::measured*'`.

mod meter;
mod night;

use clap::Parser;
use leasehold_machine::contract::*;
use leasehold_machine::rows::{HEADER_BYTES, Rows, Space, StoreError};
use leasehold_machine::write_batch::WriteBatch;
use leasehold_proto::shed::Shed;
use leasehold_proto::*;
use leasehold_shard::{LockBudget, Shard, TableTuning};
use meter::Meter;
use night::{ACCOUNT_BYTES, Night, timestamp};

/// Each shard logs an entry this often, and applies it one round later.
const ROUND_MS: u64 = 2;

#[derive(Parser)]
struct Args {
    /// Arrivals a second, on all shards together
    #[arg(long, default_value_t = 75_000)]
    rate: u64,
    #[arg(long, default_value_t = 12)]
    shards: u32,
    /// Simulated seconds before measuring begins
    #[arg(long, default_value_t = 6)]
    warm_up: u64,
    /// Simulated seconds to measure
    #[arg(long, default_value_t = 5)]
    secs: u64,
    /// Holds to detach first
    #[arg(long, default_value_t = 0)]
    holds: u64,
}

/// A store that has every account and merchant, and keeps nothing.
struct Accounts {
    applied: u64,
}

impl Rows for Accounts {
    fn get(&self, _: Space, key: &[u8], _: Timestamp) -> Result<Option<Bytes>, StoreError> {
        static ROW: [u8; HEADER_BYTES + ACCOUNT_BYTES] = {
            let mut row = [0; _];
            row[HEADER_BYTES - 1] = 1;
            row
        };
        Ok((key.starts_with(b"bench/a") || key.starts_with(b"bench/m")).then(|| Bytes::from_static(&ROW)))
    }

    fn scan(
        &self,
        _: Space,
        _: &[u8],
        _: Option<&[u8]>,
        _: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<(), StoreError> {
        Ok(())
    }

    fn visible(&self) -> u64 {
        self.applied
    }
}

struct Group {
    /// The first leads.
    replicas: [Shard; 3],
    rows: Accounts,
    unapplied: Option<Vec<u8>>,
    ticket: Option<u64>,
    messages: Vec<GroupMessage>,
}

fn context<'a>(now: LeaseTime, rows: &'a Accounts, map: &'a ClusterMap) -> Context<'a> {
    Context {
        now,
        collected: 0,
        follows_outage: false,
        has_unread_notes: false,
        first_unread: None,
        micros: now * 1_000,
        next_index: rows.applied + 1,
        rows,
        map,
        shed: Shed::NONE,
        page_bytes: limits::CHUNK_BYTES,
        followers_free: usize::MAX,
        fullness: Default::default(),
        issued: timestamp(now),
        term: 1,
        risked: 0,
        lagging: &[],
        old_restore: OldRestore::None,
    }
}

fn main() -> Result<(), StoreError> {
    let Args { rate, shards, warm_up, secs, holds } = Args::parse();
    let map = ClusterMap::new(1, vec![("a:1".into(), String::new())], shards as _, 1, 600_000).expect("it is valid");
    let (start, each_ms) = (1_000_000, rate.div_ceil(1_000));
    let opens = start + 200 + holds / each_ms;
    let measured = opens + warm_up * 1_000..opens + (warm_up + secs) * 1_000;
    let tuning = TableTuning { budget: LockBudget::new(1 << 40), ..TableTuning::default() };
    let mut groups = Vec::from_iter((0..shards).map(|id| {
        let (mut replicas, rows) = ([(); 3].map(|()| Shard::new(id, tuning.clone())), Accounts { applied: 0 });
        replicas[0].lead(&context(start, &rows, &map));
        Group { replicas, rows, unapplied: None, ticket: None, messages: Vec::new() }
    }));
    let (mut night, mut puts, mut logged) = (Night::new(map.clone()), WriteBatch::default(), 0);
    let [mut leading, mut applying] = [Meter::default(); 2];
    for now in start..measured.end {
        [leading.is_on, applying.is_on] = [measured.contains(&now); 2];
        for _ in 0..if now < start + 200 { 0 } else { each_ms } {
            if now < opens { night.hold(now) } else { night.arrive(now) }
        }
        night.go_on(now);
        for id in (0..groups.len()).filter(|&id| (now + id as u64).is_multiple_of(ROUND_MS)) {
            let Group { replicas, rows, unapplied, ticket, messages } = &mut groups[id];
            if let Some(entry) = unapplied.take() {
                for replica in &mut *replicas {
                    applying.run(|| replica.apply(&entry, &mut puts).map(|()| puts.clear()))?;
                }
                rows.applied += 1;
                logged += if leading.is_on { entry.len() } else { 0 };
            }
            let decode = |(id, bytes): (u64, Vec<u8>)| (id, postcard::from_bytes(&bytes).expect("it was encoded"));
            let mut calls: Vec<(u64, Request)> = night.calls[id].drain(..).map(decode).collect();
            let (leader, cx) = (&mut replicas[0], &context(now, rows, &map));
            let batch = leading.run(|| {
                ticket.take().map_or(Ok(()), |ticket| leader.oracle_answered(cx, ticket, timestamp(now)))?;
                messages.drain(..).try_for_each(|message| leader.message(cx, message))?;
                for (id, request) in calls.drain(..) {
                    leader.request(
                        cx,
                        ReplyTo { caller: Caller { node: 1, connection: 1 }, id },
                        request,
                        map.layout,
                    )?;
                }
                if now % TICK_MS < ROUND_MS {
                    leader.tick(cx)?;
                }
                leader.flush(cx)
            })?;
            (*unapplied, *ticket) = (batch.entry, batch.oracle_ticket);
            for output in batch.immediate.into_iter().chain(batch.after_commit) {
                match output {
                    Output::Reply(to, response) => night.answered(to.id, &response),
                    Output::Group(to, _, message) if to != META => groups[to as usize].messages.push(message),
                    _ => {}
                }
            }
        }
    }
    let each = |total: u128| total as f64 / (each_ms * secs * 1_000) as f64;
    let checkpoints: usize = groups.iter().flat_map(|it| it.replicas[1].checkpoint().0).map(|piece| piece.len()).sum();
    println!(
        "For each arrival: leader {:.2} µs and {:.1} allocations, three applies {:.2} µs and {:.1} allocations, {:.0} bytes \
         of log. A checkpoint of every shard: {} MiB",
        each(leading.time.as_micros()),
        each(leading.allocations.into()),
        each(applying.time.as_micros()),
        each(applying.allocations.into()),
        each(logged as u128),
        checkpoints >> 20,
    );
    Ok(())
}
