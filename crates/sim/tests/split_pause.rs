//! How long a split holds up a key that it moves. A link takes 0.5 ms, and a sync 1 ms.

use leasehold_sim::story::tell;

const STEP_US: usize = 500;
const OPENING: &str = "bob: lock box/B2\nbob: put box/B2 bob\n---\n\n";

/// The time from the plan to the first birth.
fn birth_us() -> usize {
    time_until("is born of a split")
}

fn time_until(text: &str) -> usize {
    let trace = tell(&format!("{OPENING}plan box &\nadvance 3s\n---\n"), true).trace;
    let at = |text: &str| {
        let line = trace.lines().find(|line| line.contains(text)).expect(text);
        line.split_whitespace().next().unwrap().replace('.', "").parse::<usize>().unwrap()
    };
    at(text) - at("> advance 3s")
}

/// How long `command` takes, in µs, if Bob sends it `after_us` after `event`.
fn latency_us(event: &str, after_us: usize, command: &str) -> usize {
    let steps = format!("advance {STEP_US}us\n---\n\n").repeat(200);
    let told = tell(&format!("{OPENING}{event}\nadvance {after_us}us\nbob: {command} &\n{steps}"), false);
    assert_eq!(told.violations, []);
    let (_, rest) = told.script.split_once(&format!("bob: {command} &")).unwrap();
    let (waiting, answer) = rest.split_once("bob: ").expect("an answer");
    assert!(answer.starts_with("holds") || answer.starts_with("committed"), "{answer}");
    waiting.matches("advance").count() * STEP_US
}

#[test]
fn a_coordinator_has_the_plan_well_before_the_birth() {
    assert!(time_until("response: Map(") + 100_000 < birth_us());
}

#[test]
fn a_moved_key_pauses_for_a_few_round_trips() {
    let birth = birth_us();
    for command in ["lock box/B1", "commit"] {
        let plain = latency_us("", birth, command);
        let around = (birth - 8_000..birth + 8_000).step_by(STEP_US);
        let each = Vec::from_iter(around.map(|after| latency_us("plan box &", after, command)));
        let worst = *each.iter().max().unwrap();
        assert!(worst > plain + 1_000, "no {command} met the split");
        assert!(worst < plain + 10_000, "{command} takes {plain} µs, and up to {worst} µs during a split");
    }
}
