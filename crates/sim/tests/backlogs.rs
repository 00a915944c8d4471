//! Backlogs that the cluster can work off, and one that it cannot.

use leasehold_sim::night::{Figures, Mishap, Night, Sickness};

/// Six nodes that are 70% busy.
fn play(mishaps: impl Iterator<Item = Mishap>) -> Figures {
    let mishaps = mishaps.map(|mishap| (3_000..5_000, mishap)).collect();
    let figures = Night { rate: 45_000, scale: 90, secs: 12, mishaps, ..Night::calm() }.play(0, false);
    assert_eq!(figures.report.findings.violations, []);
    figures
}

#[test]
fn a_stall_of_two_seconds_refuses_nobody() {
    let night = play((0..3).map(Mishap::SilentZone));
    assert!(night.refusals.is_empty() && night.failed == 0, "{night}");
}

#[test]
fn nor_do_two_seconds_at_a_fifth_of_the_speed() {
    let night = play((1..=6).map(|node| Mishap::Sick(node, Sickness::Speed(20))));
    assert!(night.refusals.is_empty() && night.failed == 0, "{night}");
}

#[test]
fn a_lasting_overload_keeps_the_nodes_busy_and_their_lines_short() {
    let night = Night { nodes: 3, shards: 6, rate: 75_000, secs: 14, ..Night::calm() }.play(0, false);
    assert_eq!((night.failed, &night.report.findings.violations[..]), (0, &[][..]), "{night}");
    let busy: u64 = night.busy_percent[10..].iter().map(|second| second.iter().max().unwrap()).sum();
    assert!(night.refusals.contains(&3) && night.percentile(50, 10..) < 800 && busy > 4 * 97, "{night}");
}
