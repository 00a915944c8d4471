//! Tells the reactors how much processor time the machine's host takes.
//!
//! It has a thread of its own, since the kernel adds up every core's interrupts for each read.

use crate::mailbox::Letter;
use crate::shared::Shared;
use std::sync::Arc;
use std::time::Duration;

pub fn watch(shared: Arc<Shared>) -> std::io::Result<()> {
    let watch = move || {
        report(&shared);
        tracing::warn!("cannot read steal time from /proc/stat, so no leader will move for it");
    };
    std::thread::Builder::new().name("steal".to_owned()).spawn(watch).map(drop)
}

/// Returns only if it cannot go on.
fn report(shared: &Shared) -> Option<()> {
    let read = || ticks(&std::fs::read_to_string("/proc/stat").ok()?);
    let (tick_micros, mut last) = (1_000_000 / rustix::param::clock_ticks_per_second(), read()?);
    loop {
        std::thread::sleep(Duration::from_millis(250));
        let before = std::mem::replace(&mut last, read()?);
        let [stolen, ran] = [0, 1].map(|at| last[at].saturating_sub(before[at]) * tick_micros);
        for mailbox in &shared.mailboxes {
            mailbox.post(&mut vec![Letter::Visit(Box::new(move |node| node.sample_steal(stolen, ran)))]);
        }
    }
}

/// Those that were stolen from all cores, and those in which they ran. User time includes that of the machine's own guests.
fn ticks(stat: &str) -> Option<[u64; 2]> {
    let fields = stat.lines().next()?.strip_prefix("cpu ")?.split_whitespace();
    let fields: Vec<u64> = fields.map(|it| it.parse().ok()).collect::<Option<_>>()?;
    let [user, nice, system, _idle, _iowait, irq, softirq, steal] = *fields.first_chunk()?;
    Some([steal, user + nice + system + irq + softirq])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_time_is_neither_stolen_nor_run() {
        assert_eq!(ticks("cpu  1 2 4 8 16 32 64 128 256 512\ncpu0 1 1 1 1 1 1 1 1 1 1\n"), Some([128, 103]));
        assert_eq!(["", "cpu  1 2 4 8", "cpu  1 2 4 8 16 32 64 x"].map(ticks), [None; 3]);
        assert!(ticks(&std::fs::read_to_string("/proc/stat").unwrap()).is_some());
    }
}
