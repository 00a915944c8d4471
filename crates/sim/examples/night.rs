//! Plays sale nights beside slow nodes and lost zones, and prints each second of them.
//!
//! `cargo run --profile sim -p leasehold-sim --example night -- calm slow zone both 17`

use clap::Parser;
use leasehold_sim::night::{self, Mishap, Night, Sickness};

#[derive(Parser)]
struct Args {
    /// calm, slow, zone, both, hot, transfers, fleet, fleet-zone, wide, large, large-restart, large-both, swamped, cut, cut-swamped, or a seed of the shape `straggling`
    #[arg(required = true)]
    scenes: Vec<String>,
    /// For the named scenes
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Transactions a second, in place of the scene's
    #[arg(long)]
    rate: Option<u64>,
    /// In place of the scene's
    #[arg(long)]
    shards: Option<u32>,
    /// The percent that the usual host takes, in the scenes from `fleet` on
    #[arg(long, default_value_t = 18)]
    steal: u64,
    /// Print every message, fault and operation
    #[arg(long)]
    trace: bool,
}

fn main() -> Result<(), String> {
    let args = Args::parse();
    for scene in &args.scenes {
        let (night, seed) = match (scene.as_str(), scene.parse()) {
            (_, Ok(seed)) => (night::draw(seed), seed),
            ("calm", _) => (Night::calm(), args.seed),
            ("slow", _) => (Night::calm().with_slow_node(), args.seed),
            ("zone", _) => (Night::calm().with_lost_zone(), args.seed),
            ("both", _) => (Night::calm().with_slow_node().with_lost_zone(), args.seed),
            ("hot", _) => (Night { hot_percent: 40, ..Night::calm() }, args.seed),
            ("transfers", _) => (Night::dense().with_retirement(args.seed % 6 + 1), args.seed),
            ("fleet", _) => (Night::small_fleet().with_busy_hosts(args.seed, args.steal), args.seed),
            ("fleet-zone", _) => {
                let night = Night { rate: 54_000, scale: 90, secs: 30, ..Night::small_fleet() };
                (night.with_busy_hosts(args.seed, args.steal).with_zone_lost(10_000..22_000), args.seed)
            }
            ("wide", _) => {
                let night = Night { nodes: 30, shards: 60, rate: 75_000, ..Night::small_fleet() };
                (night.with_busy_hosts(args.seed, args.steal), args.seed)
            }
            ("large", _) => (Night::large_fleet(), args.seed),
            ("large-restart", _) => (Night::large_fleet().with_restart(), args.seed),
            ("large-both", _) => {
                let mut night = Night { rate: 58_000, ..Night::large_fleet() }.with_zone_lost(4_000..18_000);
                night.mishaps.push((4_000..9_000, Mishap::Sick(4, Sickness::Speed(20))));
                (night, args.seed)
            }
            ("swamped", _) => {
                let night = Night { nodes: 24, shards: 48, rate: 96_000, scale: 160, secs: 22, ..Night::calm() };
                (
                    night.with_swamped_node(10).with_busy_hosts(args.seed, args.steal).with_zone_lost(6_000..16_000),
                    args.seed,
                )
            }
            ("cut", _) => (Night::cut_fleet(args.seed), args.seed),
            ("cut-swamped", _) => (Night::cut_fleet(args.seed).with_swamped_node(8 + args.seed % 3), args.seed),
            _ => return Err(format!("there is no scene {scene}")),
        };
        let night =
            Night { rate: args.rate.unwrap_or(night.rate), shards: args.shards.unwrap_or(night.shards), ..night };
        let figures = night.play(seed, args.trace);
        print!("{}{scene}: {night:?}\n{figures}", figures.report.trace);
        let [p50, p99] = [50, 99].map(|percent| figures.percentile(percent, 5..));
        println!("from second 5 on: {p50} / {p99} ms");
        figures.report.findings.violations.iter().take(3).for_each(|violation| println!("{violation:.400}"));
    }
    Ok(())
}
