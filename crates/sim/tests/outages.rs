//! Live leases while two replicas are down, and the third is briefly away too.

use leasehold_proto::limits::heartbeat_interval_ms;

const PAUSE: [&str; 2] = ["pause", "resume"];
const KILL: [&str; 2] = ["kill", "restart"];
const BOOT: [&str; 2] = ["power off", "restart"];
const CUT: [&str; 2] = ["cut", "heal"];

/// The holders' heartbeats are spread over an interval, and so are the ages of their signs of life. The third replica is away
/// for nearly as long as is promised: the lease less one interval.
fn all_are_kept(begin: &str, lease_ms: u32, faults: [[&str; 2]; 3]) {
    let (interval, [first, second, third]) = (heartbeat_interval_ms(lease_ms), faults);
    let each = |command: &str, gap| {
        let act = |who| format!("fan{who}: {} &\nadvance {gap}ms\n", command.replace('#', &format!("{who}")));
        String::from_iter(('a'..='l').map(act))
    };
    let script = [
        each(&format!("{begin} lease:{lease_ms}ms"), interval * 7 / 16),
        each("lock seat/#", interval / 12),
        format!("advance 1s\n{} seat1\n{} seat2\nadvance {}ms\n", first[0], second[0], 4 * interval),
        format!("{} seat3 &\nadvance {}ms\n{} seat3\n", third[0], 4 * interval - interval / 5, third[1]),
        format!("advance 1s\n{} seat2\n{} seat1\nadvance 4s\nlocks\n---\n", second[1], first[1]),
    ];
    let told = leasehold_sim::story::tell(&script.concat(), false);
    assert_eq!(told.script.matches("held by").count(), 12, "{}", told.script);
    assert!(told.violations.is_empty(), "{:?}", told.violations);
}

fn in_each_outage(begin: &str, third: [&str; 2]) {
    for [first, second] in [[KILL, KILL], [PAUSE, KILL], [BOOT, PAUSE], [CUT, BOOT]] {
        [2_000, 5_000].into_iter().for_each(|lease_ms| all_are_kept(begin, lease_ms, [first, second, third]));
    }
}

#[test]
fn a_lease_behind_a_gateway_outlasts_a_pause_of_the_only_replica() {
    in_each_outage("begin remotely", PAUSE);
}

#[test]
fn a_lease_outlasts_a_restart_of_the_only_replica() {
    in_each_outage("begin", KILL);
}

#[test]
fn a_lease_behind_a_gateway_outlasts_a_restart_of_the_only_replica() {
    in_each_outage("begin remotely", KILL);
}

/// Her heartbeats take more than a packet.
#[test]
fn leases_are_kept_through_a_follower_whose_lane_of_snapshots_is_stuck() {
    let script = "700 ann: lock seat/A# &\nadvance 2s\nhold snapshots to seat1\ncut ann from seat1 seat2\nadvance 8s\n\
        deliver\nadvance 1s\n---\n";
    let told = leasehold_sim::story::tell(script, false).script;
    assert!(told.matches("ann: holds").count() == 700 && !told.contains("lease expired"), "{told}");
}

#[test]
fn a_dead_holders_lock_is_freed_beside_an_only_follower_that_keeps_restarting() {
    let script = "own machines\nann: lock seat/A1\nbob: lock seat/A1 wait:100s\npower off seat3\nadvance 3s\npause ann\n\
        6 times: kill seat2 &; advance 1200ms; restart seat2 &; advance 1200ms\n---\n";
    let told = leasehold_sim::story::tell(script, false).script;
    assert!(told.contains("bob: holds"), "{told}");
}
