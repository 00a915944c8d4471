//! Runs many seeds, and prints each that breaks a promise.
//!
//! `cargo run --profile sim -p leasehold-sim --example seeds -- --seeds 10000`

use clap::Parser;
use leasehold_sim::swarm::{self, Shape};
use leasehold_sim::tally::Tally;
use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

#[derive(Parser)]
struct Args {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many seeds to run
    #[arg(long, default_value_t = 1)]
    seeds: u64,
    /// Threads
    #[arg(long, default_value_t = 2)]
    jobs: usize,
    /// Print every message, fault and operation
    #[arg(long)]
    trace: bool,
    /// The kind of cluster and faults
    #[arg(long, value_enum, default_value_t = Shape::Small)]
    shape: Shape,
    /// Stop after this many seeds have failed
    #[arg(long, default_value_t = 20)]
    failures: u64,
}

#[derive(Default)]
struct Totals {
    seeds: u64,
    failed: u64,
    events: u64,
    simulated: Duration,
    tally: Tally,
}

fn main() -> ExitCode {
    let args = Args::parse();
    let (started, next, totals) = (Instant::now(), AtomicU64::new(args.from), Mutex::new(Totals::default()));
    let work = || {
        while let Some(seed) = Some(next.fetch_add(1, Relaxed)).filter(|seed| seed - args.from < args.seeds) {
            let report = swarm::run(seed, args.shape, args.trace);
            let mut totals = totals.lock().expect("no thread panics while it counts");
            print!("{}", report.trace);
            report.findings.violations.iter().take(3).for_each(|violation| println!("seed {seed}: {violation:.400}"));
            totals.seeds += 1;
            totals.failed += u64::from(!report.findings.violations.is_empty());
            totals.events += report.events;
            totals.simulated += report.simulated;
            totals.tally.add(&report.findings.tally);
            if totals.seeds.is_multiple_of(10_000) {
                eprintln!("{} seeds, {} failed", totals.seeds, totals.failed);
            }
            if totals.failed >= args.failures {
                break;
            }
        }
    };
    std::thread::scope(|scope| (0..args.jobs).for_each(|_| drop(scope.spawn(work))));
    let Totals { seeds, failed, events, simulated, tally } = totals.into_inner().expect("the threads have ended");
    tally.0.iter().for_each(|(what, count)| println!("{count:>12} {what}"));
    let (simulated, took) = (simulated.as_secs(), started.elapsed().as_secs_f64());
    println!("{seeds} seeds, {failed} failed; {events} events and {simulated} simulated seconds in {took:.1} s");
    if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
