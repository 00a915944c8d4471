//! The lines that wait to be written.
//!
//! Invariant: every act is counted in exactly one line, which has its certificate, its name, its result and its rows.
//!
//! Acts that agree in the first three are of one *kind*. Past a kind's rate, past the whole trail's, or while the output is
//! blocked, they are added to their kind's *summary*. So a flood costs only its own detail. Kinds are few whatever callers
//! send, since only a certificate that the authority has signed makes one.

use super::line::Line;
use leasehold_net::CertificateName;
use std::collections::{BTreeMap, btree_map::Entry};
use std::sync::Arc;
use std::time::{Duration, Instant};

const OF_A_KIND: Rate = Rate { at_once: 500, per_second: 20 };
/// With the summaries, it stays under journald's default limit of 10,000 lines in 30 s.
const IN_ALL: Rate = Rate { at_once: 2_000, per_second: 200 };

type Kind = (Option<Arc<CertificateName>>, &'static str, String);

struct Rate {
    at_once: u32,
    per_second: u32,
}

impl Rate {
    /// When the lines so far and one more will have had their time, unless that is too far ahead.
    fn after_one_more(&self, spent_until: Option<Instant>, now: Instant) -> Option<Instant> {
        let each = Duration::from_secs(1) / self.per_second;
        Some(spent_until.map_or(now, |until| until.max(now)) + each).filter(|&until| until <= now + each * self.at_once)
    }
}

#[derive(Default)]
pub struct Backlog {
    lines: Vec<Line>,
    summaries: BTreeMap<Kind, Line>,
    spent_until: BTreeMap<Kind, Instant>,
    all_spent_until: Option<Instant>,
}

impl Backlog {
    /// Says whether it has a line of its own.
    pub fn add(&mut self, line: Line, now: Instant) -> bool {
        let kind = (line.role.and(line.certificate.clone()), line.act.name, line.result.clone());
        if self.lines.len() < IN_ALL.at_once as usize
            && let Some(own) = OF_A_KIND.after_one_more(self.spent_until.get(&kind).copied(), now)
            && let Some(all) = IN_ALL.after_one_more(self.all_spent_until, now)
        {
            self.all_spent_until = Some(all);
            self.spent_until.insert(kind, own);
            self.lines.push(line);
            return true;
        }
        match self.summaries.entry(kind) {
            Entry::Vacant(first) => _ = first.insert(line),
            Entry::Occupied(summary) => summary.into_mut().absorb(line),
        }
        false
    }

    pub fn has_lines(&self) -> bool {
        !self.lines.is_empty()
    }

    pub fn take_lines(&mut self) -> Vec<Line> {
        std::mem::take(&mut self.lines)
    }

    pub fn take_summaries(&mut self, now: Instant) -> impl Iterator<Item = Line> + use<> {
        self.spent_until.retain(|_, until| *until > now);
        std::mem::take(&mut self.summaries).into_values()
    }
}

#[cfg(test)]
mod tests {
    use super::super::{Act, Rows, Who};
    use super::*;
    use leasehold_net::Role;

    fn line(name: &str, role: Option<Role>, act: Act) -> Line {
        let certificate = Some(Arc::new(CertificateName { name: name.into(), serial: "01".into() }));
        Line::new(Who { certificate, role, address: ([127, 0, 0, 1], 9).into(), program: String::new() }.into(), act)
    }

    fn get(name: &str, number: u32) -> Line {
        line(name, Some(Role::Operator), Act::new("get").keys([&format!("row/{number:06}")]))
    }

    #[test]
    fn a_flood_is_counted_with_the_range_that_it_spans_and_leaves_other_acts_their_lines() {
        let (mut backlog, now) = (Backlog::default(), Instant::now());
        assert_eq!((0..100_000).filter(|&number| backlog.add(get("ann", number), now)).count(), 500);
        assert!(backlog.add(get("bob", 0), now));
        assert!(backlog.add(line("ann", Some(Role::Operator), Act::new("abort")), now));
        let [summary] = &Vec::from_iter(backlog.take_summaries(now))[..] else { panic!() };
        assert_eq!(summary.count, 99_500);
        assert_eq!(summary.act.rows, Rows::Range("row/000500".into(), Some("row/099999\0".into())));
        let later = now + Duration::from_secs(1);
        assert_eq!((0..100).filter(|&number| backlog.add(get("ann", number), later)).count(), 20);
    }

    #[test]
    fn strangers_share_one_kind_whatever_names_they_claim() {
        let (mut backlog, now) = (Backlog::default(), Instant::now());
        let connects = (0..5_000).map(|number| line(&format!("name-{number}"), None, Act::new("connect")));
        assert_eq!(connects.map(|line| backlog.add(line, now)).filter(|&is_own| is_own).count(), 500);
        let summaries = backlog.take_summaries(now).map(|line| (line.count, line.certificate));
        assert_eq!(Vec::from_iter(summaries), [(4_500, None)]);
    }

    #[test]
    fn while_the_output_is_blocked_memory_is_bounded_and_a_rare_act_keeps_its_detail() {
        let (mut backlog, start) = (Backlog::default(), Instant::now());
        let at = |second| start + Duration::from_secs(u64::from(second));
        (0..10_000).for_each(|second| _ = backlog.add(get("ann", second), at(second)));
        assert!(!backlog.add(line("ann", Some(Role::Operator), Act::new("drain").target("node 3")), at(10_000)));
        assert_eq!(backlog.take_lines().len(), 2_000);
        let summaries = backlog.take_summaries(at(10_000)).map(|line| (line.act.name, line.act.target, line.count));
        assert_eq!(Vec::from_iter(summaries), [("drain", Some("node 3".into()), 1), ("get", None, 8_000)]);
    }

    #[test]
    fn many_certificates_together_keep_to_the_rate_of_the_whole_trail() {
        let (mut backlog, now) = (Backlog::default(), Instant::now());
        let mut own = 0;
        for number in 0..10_000 {
            backlog.add(get(&format!("shop-{}", number % 100), number), now);
            own += backlog.take_lines().len();
        }
        assert_eq!((own, backlog.take_summaries(now).map(|line| line.count).sum::<u64>()), (2_000, 8_000));
    }
}
