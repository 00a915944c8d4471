//! Small histories, each bad in one way, and their innocent twins.

use std::fmt::Write;

use leasehold_check::checker::{Kind, Report, check};
use serde_json::{Value, json};

/// A history of three nodes in the making. Times are in milliseconds, and each step takes one.
/// Every transaction has a client of its own name and a lease of 5 s.
struct Story {
    text: String,
    ms: u64,
    begun: Vec<String>,
}

impl Story {
    fn new() -> Self {
        let story = Self { text: String::new(), ms: 1_000, begun: Vec::new() };
        story.line(json!({"type": "history", "version": 1})).line(json!({"type": "cluster", "nodes": ["a", "b", "c"]}))
    }

    fn line(mut self, event: Value) -> Self {
        writeln!(self.text, "{event}").unwrap();
        self
    }

    fn at(self, ms: u64) -> Self {
        Self { ms, ..self }
    }

    fn step(mut self, txn: &str, mut event: Value) -> Self {
        self.ms += 1;
        let t = self.ms * 1000;
        if !self.begun.iter().any(|name| name == txn) {
            self.begun.push(txn.to_owned());
            self = self.line(json!({"type": "begin", "t": t, "txn": txn, "client": txn, "lease_ms": 5000}));
        }
        if event["type"] != "write" && event["type"] != "add" {
            event["t"] = t.into();
        }
        event["txn"] = txn.into();
        self.line(event)
    }

    /// An empty value is an absent row.
    fn rows(self, txn: &str, ts: u64, rows: &[(&str, &str)]) -> Self {
        let rows: Vec<_> = rows.iter().map(|(key, value)| json!([key, (!value.is_empty()).then_some(value)])).collect();
        self.step(txn, json!({"type": "rows", "start_ts": ts, "rows": rows}))
    }

    fn get(self, txn: &str, ts: u64, key: &str, value: &str) -> Self {
        self.step(txn, json!({"type": "get", "keys": [key]})).rows(txn, ts, &[(key, value)])
    }

    fn scan(self, txn: &str, ts: u64, limit: u32, rows: &[(&str, &str)]) -> Self {
        self.step(txn, json!({"type": "scan", "from": "a", "to": "zz", "limit": limit})).rows(txn, ts, rows)
    }

    fn ask(self, txn: &str, key: &str, wait_ms: u32) -> Self {
        self.step(txn, json!({"type": "lock", "keys": [key], "wait_ms": wait_ms}))
    }

    fn lock(self, txn: &str, ts: u64, key: &str, value: &str) -> Self {
        self.ask(txn, key, 30_000).rows(txn, ts, &[(key, value)])
    }

    fn failed(self, txn: &str, error: &str) -> Self {
        self.step(txn, json!({"type": "failed", "error": error}))
    }

    /// Writes the transaction's name.
    fn put(self, txn: &str, key: &str) -> Self {
        self.step(txn, json!({"type": "write", "key": key, "value": txn}))
    }

    fn delete(self, txn: &str, key: &str) -> Self {
        self.step(txn, json!({"type": "write", "key": key, "value": null}))
    }

    fn told(self, txn: &str, outcome: &str) -> Self {
        self.step(txn, json!({"type": "outcome", "outcome": outcome}))
    }

    fn commit_is(self, txn: &str, outcome: &str) -> Self {
        self.step(txn, json!({"type": "commit"})).told(txn, outcome)
    }

    fn committed(self, txn: &str, ts: u64) -> Self {
        self.step(txn, json!({"type": "outcome", "outcome": "committed", "commit_ts": ts}))
    }

    fn commit(self, txn: &str, ts: u64) -> Self {
        self.step(txn, json!({"type": "commit"})).committed(txn, ts)
    }

    fn rollback(self, txn: &str) -> Self {
        self.step(txn, json!({"type": "rollback"}))
    }

    fn detach(self, txn: &str, ttl_ms: u32) -> Self {
        self.step(txn, json!({"type": "detach", "ttl_ms": ttl_ms})).step(txn, json!({"type": "detached"}))
    }

    fn try_resume(mut self, txn: &str, of: &str) -> Self {
        self.begun.push(txn.to_owned());
        self.step(txn, json!({"type": "resume", "client": txn, "of": of}))
    }

    fn resume(self, txn: &str, of: &str) -> Self {
        self.try_resume(txn, of).step(txn, json!({"type": "resumed"}))
    }

    fn serializable(mut self, txn: &str) -> Self {
        self.begun.push(txn.into());
        self.step(txn, json!({"type": "begin", "client": txn, "lease_ms": 5000, "serializable": true}))
    }

    fn fault(self, kind: &str, target: &str, peers: &[&str], ms: std::ops::Range<u64>) -> Self {
        let (from, to) = (ms.start * 1000, ms.end * 1000);
        self.line(json!({"type": "fault", "kind": kind, "target": target, "peers": peers, "from": from, "until": to}))
    }

    #[track_caller]
    fn shows(self, kinds: &[Kind]) -> Report {
        let report = check_text(&self.text).unwrap();
        assert_eq!(report.by_kind.keys().copied().collect::<Vec<_>>(), kinds, "{report}");
        assert!(report.examples.iter().all(|example| (1..=12).contains(&example.evidence.len())), "{report}");
        report
    }

    #[track_caller]
    fn passes(self) -> Report {
        self.shows(&[])
    }
}

fn check_text(text: &str) -> anyhow::Result<Report> {
    let dir = tempfile::tempdir()?;
    std::fs::write(dir.path().join("story.jsonl"), text)?;
    check(&[dir.path().to_owned()])
}

/// Ann has written `x` and `y` at timestamp 10.
fn sold() -> Story {
    Story::new().put("ann", "x").put("ann", "y").commit("ann", 10)
}

/// Ann holds `x` since second 1.
fn held() -> Story {
    Story::new().lock("ann", 1, "x", "").put("ann", "x")
}

#[test]
fn an_acknowledged_commit_is_lost() {
    assert_eq!(sold().get("bob", 10, "x", "ann").passes().judged.p1_durable_writes, 1);
    let report = sold().get("bob", 10, "x", "").shows(&[Kind::LostCommit]);
    assert_eq!(report.examples[0].evidence.iter().map(|cited| cited.line).collect::<Vec<_>>(), [4, 7, 9, 10]);
    assert!(report.examples[0].evidence[1].text.contains("\"commit_ts\":10"));
}

#[test]
fn a_commit_is_undone() {
    sold().get("bob", 11, "x", "ann").scan("cy", 12, 9, &[]).shows(&[Kind::LostCommit]);
    sold().delete("bob", "x").commit("bob", 11).get("cy", 12, "x", "ann").shows(&[Kind::LostCommit]);
}

#[test]
fn two_outcomes() {
    sold().told("ann", "unknown").committed("ann", 10).passes();
    sold().told("ann", "rolled_back").shows(&[Kind::TwoOutcomes]);
    sold().committed("ann", 11).shows(&[Kind::TwoOutcomes]);
    held().rollback("ann").committed("ann", 5).shows(&[Kind::TwoOutcomes]);
    held().commit_is("ann", "rolled_back").get("bob", 9, "x", "ann").shows(&[Kind::TwoOutcomes]);
    held().get("bob", 9, "x", "ann").shows(&[Kind::TwoOutcomes]);
}

#[test]
fn an_unknown_commit_may_go_either_way_but_only_one() {
    let unknown = || held().put("ann", "y").commit_is("ann", "unknown");
    assert_eq!(unknown().scan("bob", 9, 9, &[]).passes().unknown, 1);
    unknown().get("bob", 8, "y", "").get("cy", 9, "x", "ann").get("di", 9, "y", "ann").passes();
    unknown().scan("bob", 9, 9, &[("x", "ann")]).shows(&[Kind::TornSnapshot]);
    unknown().get("bob", 8, "x", "ann").get("cy", 9, "y", "").shows(&[Kind::StaleSnapshot]);
    let deleted = || sold().lock("bob", 10, "x", "ann").delete("bob", "x").commit_is("bob", "unknown");
    deleted().get("cy", 12, "x", "").passes();
    deleted().put("cy", "x").commit("cy", 20).get("di", 21, "x", "").shows(&[Kind::LostCommit]);
}

#[test]
fn a_snapshot_is_torn_even_if_its_reader_rolls_back() {
    sold().get("bob", 10, "x", "ann").get("bob", 10, "y", "").rollback("bob").shows(&[Kind::TornSnapshot]);
    sold().at(0).get("bob", 9, "x", "ann").shows(&[Kind::TornSnapshot]);
}

#[test]
fn a_snapshot_is_stale() {
    sold().at(0).get("bob", 9, "x", "").passes();
    sold().get("bob", 9, "x", "").shows(&[Kind::StaleSnapshot]);
    let begun_early = |start_now: bool| {
        let begin =
            json!({"type": "begin", "t": 0, "txn": "bob", "client": "bob", "lease_ms": 5000, "start_now": start_now});
        Story { begun: vec!["bob".into()], ..sold().line(begin) }.get("bob", 9, "x", "")
    };
    begun_early(true).passes();
    begun_early(false).shows(&[Kind::StaleSnapshot]);
    sold().get("bob", 10, "x", "").get("cy", 10, "x", "ann").shows(&[Kind::StaleSnapshot]);
}

#[test]
fn a_time_of_day_shows_a_later_commit() {
    let as_of = |ms: u64| {
        let begin = json!({"type": "begin", "t": 2_000_000, "txn": "bob", "client": "bob", "as_of_time": ms * 1000});
        Story { begun: vec!["bob".into()], ..sold().at(2_000).line(begin) }
    };
    as_of(500).get("bob", 9, "x", "").passes();
    as_of(1_500).get("bob", 10, "x", "ann").passes();
    as_of(500).get("bob", 10, "x", "ann").shows(&[Kind::WrongAnswer]);
}

#[test]
fn clock_error_excuses_only_what_it_can_explain() {
    let skewed = || sold().line(json!({"type": "history", "version": 1, "clock_error_us": 50_000}));
    skewed().get("bob", 9, "x", "").passes();
    skewed().at(1_100).get("bob", 9, "x", "").shows(&[Kind::StaleSnapshot]);
}

#[test]
fn a_start_timestamp_moves_only_while_all_that_was_read_is_unchanged() {
    let early = || sold().at(0);
    let holding = Story::new().lock("bob", 5, "z", "").get("bob", 5, "z", "").put("ann", "x").commit("ann", 10);
    holding.lock("bob", 11, "x", "ann").passes();
    let then_locks = |story: Story| story.at(2_000).lock("bob", 11, "x", "ann");
    then_locks(early().get("bob", 5, "z", "")).passes();
    then_locks(early().get("bob", 5, "y", "")).shows(&[Kind::TornSnapshot]);
    then_locks(early().scan("bob", 5, 9, &[])).shows(&[Kind::TornSnapshot]);
    let pinned = json!({"type": "begin", "t": 0, "txn": "bob", "client": "bob", "lease_ms": 5000, "pinned": true});
    let pinned = Story { begun: vec!["bob".into()], ..early().line(pinned) };
    then_locks(pinned.get("bob", 5, "z", "")).shows(&[Kind::TornSnapshot]);
    early().lock("bob", 5, "y", "").at(2_000).lock("bob", 11, "x", "ann").shows(&[Kind::TornSnapshot]);
}

#[test]
fn answers_fit_their_requests() {
    sold().scan("bob", 10, 1, &[("x", "ann")]).passes();
    sold().scan("bob", 10, 1, &[("y", "ann")]).shows(&[Kind::TornSnapshot]);
    sold().scan("bob", 10, 9, &[("y", "ann"), ("x", "ann")]).shows(&[Kind::WrongAnswer]);
    sold().get("bob", 10, "x", "garbage").shows(&[Kind::WrongAnswer]);
    sold().put("bob", "x").get("bob", 10, "x", "bob").passes();
    sold().put("bob", "x").get("bob", 10, "x", "ann").shows(&[Kind::WrongAnswer]);
}

#[test]
fn lock_if_grants_and_refuses_truthfully() {
    let if_free = |key: &str| json!({"type": "lock", "keys": [key], "wait_ms": 0, "expect": {key: null}});
    sold().step("bob", if_free("x")).failed("bob", "condition").passes();
    sold().step("bob", if_free("x")).rows("bob", 10, &[("x", "ann")]).shows(&[Kind::WrongAnswer]);
    sold().step("bob", if_free("z")).failed("bob", "condition").shows(&[Kind::WrongAnswer]);
}

#[test]
fn an_update_is_lost() {
    let overtaken = || Story::new().get("bob", 5, "x", "").put("ann", "x").commit("ann", 10);
    overtaken().put("bob", "y").commit("bob", 10).passes();
    overtaken().put("bob", "x").commit("bob", 11).shows(&[Kind::LostUpdate]);
    overtaken().put("bob", "x").commit_is("bob", "unknown").passes();
    overtaken().put("bob", "x").commit_is("bob", "unknown").get("cy", 12, "x", "bob").shows(&[Kind::LostUpdate]);
    sold().put("bob", "x").commit("bob", 10).shows(&[Kind::LostUpdate]);
    let moved_after_reading = |key| {
        let story = Story::new().get("bob", 5, key, "").put("ann", "x").commit("ann", 10).put("bob", "x");
        story.step("bob", json!({"type": "get", "keys": []})).rows("bob", 10, &[]).commit("bob", 11)
    };
    moved_after_reading("y").passes();
    moved_after_reading("x").shows(&[Kind::StaleSnapshot]);
}

#[test]
fn two_hold_one_lock() {
    held().lock("bob", 2, "x", "").rollback("bob").commit("ann", 5).shows(&[Kind::TwoHolders]);
    held().delete("bob", "x").commit("bob", 4).commit("ann", 5).shows(&[Kind::LostUpdate, Kind::TwoHolders]);
    // Bob was granted the row first, lost it while paused, and only then heard of his grant.
    let paused = Story::new().ask("bob", "x", 0).fault("pause", "bob", &[], 1_001..9_000).at(8_000);
    paused.lock("ann", 2, "x", "").at(9_000).rows("bob", 1, &[("x", "")]).put("ann", "x").commit("ann", 5).passes();
}

#[test]
fn a_handoff_is_late() {
    let waiting = |kind| held().fault(kind, "ann", &[], 2_000..60_000).at(2_100).ask("bob", "x", 30_000);
    let granted = |story: Story, ms| story.at(ms).rows("bob", 2, &[("x", "")]);
    let report = granted(waiting("kill"), 8_899).passes();
    assert_eq!((report.judged.p4_handoffs, report.worst_handoff_after_lease_ms), (1, 1_900));
    granted(waiting("kill"), 9_100).shows(&[Kind::LateHandoff]);
    granted(waiting("cut").fault("kill", "a", &[], 6_000..20_000), 9_100).shows(&[Kind::LateHandoff]);
    waiting("pause").at(32_200).failed("bob", "busy").shows(&[Kind::LateHandoff]);
    granted(waiting("cut_replies"), 9_900).passes();
    granted(waiting("cut_replies"), 10_100).shows(&[Kind::LateHandoff]);
    let no_majority = waiting("kill").fault("kill", "a", &[], 6_000..7_000).fault("cut", "b", &["c"], 6_000..7_000);
    assert_eq!(granted(no_majority, 9_100).passes().judged.p4_handoffs, 0);
    granted(waiting("kill").at(2_050).ask("cy", "x", 30_000), 9_100).passes();
}

#[test]
fn a_lock_is_left_behind() {
    held().rollback("ann").at(3_000).ask("bob", "x", 0).failed("bob", "busy").passes();
    held().rollback("ann").at(9_000).ask("bob", "x", 0).failed("bob", "busy").shows(&[Kind::LateHandoff]);
    held().at(90_000).ask("bob", "x", 0).failed("bob", "busy").passes();
}

#[test]
fn a_live_lock_is_lost() {
    let expired = |story: Story| story.at(20_000).commit_is("ann", "expired");
    let one_follower = || held().fault("cut", "ann", &["a", "b"], 2_000..19_000);
    let then_b_dies = |kind| held().fault(kind, "a", &[], 2_000..4_000).fault("kill", "b", &[], 7_000..9_000);
    expired(held()).shows(&[Kind::LostLiveLock]);
    expired(then_b_dies("kill")).shows(&[Kind::LostLiveLock]);
    expired(then_b_dies("disk")).passes();
    let two_down = || held().fault("kill", "a", &[], 2_000..9_000).fault("pause", "b", &[], 3_000..12_000);
    expired(two_down()).shows(&[Kind::LostLiveLock]);
    expired(two_down().fault("kill", "c", &[], 3_000..9_000)).passes();
    expired(one_follower().fault("cut", "c", &["a"], 2_000..19_000)).shows(&[Kind::LostLiveLock]);
    expired(one_follower().fault("cut", "c", &["a", "b"], 2_000..19_000)).passes();
    expired(held().fault("slow", "ann", &[], 2_000..9_000)).passes();
    held().lock("bob", 2, "x", "").rollback("ann").shows(&[Kind::LostLiveLock]);
    let judged = one_follower().at(20_000).commit("ann", 5).passes().judged;
    assert_eq!((judged.p5_live_holders, judged.p5_beyond_lease, judged.p5_through_faults), (1, 1, 1));
}

#[test]
fn a_lease_ends_in_a_stall_that_it_covers() {
    let expired = |story: Story| story.at(20_000).commit_is("ann", "expired");
    for (kind, stalled) in [("slow", &["ann"][..]), ("slow", &["a", "b", "c", "ann"]), ("pause", &["a", "b", "c"])] {
        let stall = |story, ms: std::ops::Range<u64>| {
            stalled.iter().fold(story, |story: Story, target| story.fault(kind, target, &[], ms.clone()))
        };
        expired(stall(held(), 2_000..4_000)).shows(&[Kind::LostLiveLock]);
        expired(stall(held(), 2_000..4_100)).passes();
        expired(stall(stall(held(), 2_000..3_000), 4_500..5_000)).passes();
        expired(stall(held(), 2_000..3_000).fault("cut", "ann", &[], 9_000..9_100)).passes();
    }
    expired(["a", "b", "c"].iter().fold(held(), |story, node| story.fault("kill", node, &[], 2_000..2_100))).passes();
}

#[test]
fn a_live_snapshot_is_collected() {
    let refused = || held().step("ann", json!({"type": "get", "keys": ["y"]})).failed("ann", "too_old");
    refused().shows(&[Kind::LostSnapshot]);
    refused().fault("pause", "ann", &[], 0..1_000).passes();
}

#[test]
fn a_zombie_commits() {
    let paused = |until| held().fault("pause", "ann", &[], 2_000..until).at(until);
    assert_eq!(paused(15_000).commit_is("ann", "expired").passes().judged.p6_zombies, 1);
    paused(15_000).commit("ann", 5).shows(&[Kind::ZombieCommit]);
    paused(15_000).commit_is("ann", "unknown").get("bob", 9, "x", "ann").shows(&[Kind::ZombieCommit]);
    paused(8_500).commit("ann", 5).shows(&[Kind::ZombieCommit]);
    paused(8_400).commit("ann", 5).passes();
    let outage = |story: Story| story.fault("kill", "a", &[], 3_000..8_000).fault("kill", "b", &[], 3_000..8_000);
    outage(paused(8_400)).commit("ann", 5).passes();
    outage(paused(8_500)).commit("ann", 5).shows(&[Kind::ZombieCommit]);
    let without_a_lock = Story::new().get("ann", 1, "x", "").fault("pause", "ann", &[], 2_000..20_000);
    without_a_lock.at(20_000).put("ann", "x").commit("ann", 5).passes();
}

#[test]
fn the_store_does_not_recover() {
    let calm = || Story::new().line(json!({"type": "calm", "t": 0}));
    calm().shows(&[Kind::NoRecovery]);
    calm().put("ann", "x").commit("ann", 5).scan("bob", 5, 9, &[("x", "ann")]).passes();
    calm().put("ann", "x").commit("ann", 5).at(40_000).scan("bob", 5, 9, &[("x", "ann")]).shows(&[Kind::NoRecovery]);
}

#[test]
fn an_empty_check_says_so() {
    assert_eq!(Story::new().passes().to_string().matches("NOT JUDGED").count(), 21);
    let text = held().at(20_000).commit_is("ann", "expired").text;
    let unvouched: String = text.split_inclusive('\n').filter(|line| !line.contains("cluster")).collect();
    let report = check_text(&unvouched).unwrap();
    assert!(report.violations == 0 && report.notes[0].contains("P4 and P5 were not judged"), "{report}");
}

#[test]
fn bad_files_get_clear_errors() {
    let refused = |text: &str, wanted: &str| {
        let error = format!("{:#}", check_text(text).unwrap_err());
        assert!(error.contains(wanted), "{error}");
    };
    refused("", "story.jsonl: the file is empty");
    refused("{\"type\":\"calm\",\"t\":1}\n", "story.jsonl:1: a history file starts with");
    refused("{\"type\":\"history\",\"version\":2}\n", "only version 1");
    refused(&(sold().text + "{\"type\":\n"), "story.jsonl:8: not a history event");
    refused(&sold().text.replace("commit_ts", "commitTs"), "unknown field `commitTs`");
    refused(&sold().text.repeat(2), "begins twice");
    refused(&sold().rows("bob", 1, &[]).text, "no call under way");
    refused(&sold().put("ann", "z").text, "goes on after its commit");
    refused(&sold().put("bob", "x").text.replace("\"value\":\"bob\"", "\"value\":\"ann\""), "tell writers apart");
    refused(&sold().fault("cut", "a", &["d"], 0..1).text, "\"d\" is not one of the cluster's nodes");
    let torn = check_text(&(sold().text + "{\"type\":\"beg")).unwrap();
    assert!(torn.notes[0].contains("story.jsonl:8: ignored a last line"), "{torn}");
}

#[test]
fn a_detached_transaction_has_one_resumer_who_commits_all_of_it() {
    let resumed =
        || held().detach("ann", 30_000).fault("kill", "ann", &[], 2_000..99_000).at(20_000).resume("bob", "ann");
    let bought = || resumed().put("bob", "y").commit("bob", 10);
    let whole = bought().try_resume("cat", "ann").failed("cat", "resumed").get("dee", 11, "x", "ann");
    assert_eq!(whole.passes().judged.resumes, 1);
    bought().get("dee", 11, "x", "").shows(&[Kind::LostCommit]);
    resumed().resume("cat", "ann").shows(&[Kind::TwoHolders]);
    resumed().lock("cat", 2, "x", "").rollback("cat").commit("bob", 10).shows(&[Kind::TwoHolders]);
    resumed().at(30_000).commit_is("bob", "expired").shows(&[Kind::LostLiveLock]);
}

#[test]
fn a_resumer_that_fails_leaves_the_hold_as_it_was_detached() {
    let resumed = || held().detach("ann", 30_000).resume("bob", "ann").put("bob", "y");
    let dropped = || resumed().step("bob", json!({"type": "rollback", "keeps_hold": true})).at(20_000);
    let bought = || dropped().resume("cat", "ann").commit("cat", 10);
    bought().get("dee", 11, "x", "ann").passes();
    bought().get("dee", 11, "y", "bob").shows(&[Kind::TwoOutcomes]);
    bought().resume("dee", "ann").shows(&[Kind::TwoHolders]);
    dropped().try_resume("cat", "ann").failed("cat", "lapsed").shows(&[Kind::LostLiveLock]);
    dropped().lock("cat", 2, "x", "").shows(&[Kind::LostLiveLock]);
    dropped().resume("cat", "ann").commit_is("cat", "rolled_back").shows(&[Kind::LostLiveLock]);
    resumed().rollback("bob").try_resume("cat", "ann").failed("cat", "lapsed").passes();
}

#[test]
fn a_resumer_has_a_snapshot_of_its_own_and_overwrites_nothing_that_was_read() {
    let basket = || held().get("ann", 1, "y", "").detach("ann", 30_000);
    let resumed = |changed| basket().put("cat", changed).commit("cat", 5).resume("bob", "ann");
    resumed("y").get("bob", 1, "y", "").shows(&[Kind::StaleSnapshot]);
    resumed("y").get("bob", 6, "y", "cat").put("bob", "y").commit("bob", 10).passes();
    resumed("y").put("bob", "y").commit("bob", 10).shows(&[Kind::LostUpdate]);
    resumed("y").get("bob", 6, "z", "").put("bob", "y").commit("bob", 10).shows(&[Kind::LostUpdate]);
    resumed("z").put("bob", "y").put("bob", "z").commit("bob", 10).passes();
    let scanned = held().scan("ann", 1, 9, &[("x", "ann")]).detach("ann", 30_000).put("cat", "y").commit("cat", 5);
    scanned.resume("bob", "ann").put("bob", "y").commit("bob", 10).shows(&[Kind::LostUpdate]);
}

#[test]
fn a_detached_hold_lasts_for_its_time_and_no_longer() {
    let detached = || held().detach("ann", 30_000);
    detached().at(20_000).try_resume("bob", "ann").failed("bob", "lapsed").shows(&[Kind::LostLiveLock]);
    detached().at(20_000).lock("bob", 2, "x", "").shows(&[Kind::LostLiveLock]);
    detached().at(32_000).try_resume("bob", "ann").failed("bob", "lapsed").passes();
    detached().at(31_400).resume("bob", "ann").passes();
    detached().at(31_600).resume("bob", "ann").shows(&[Kind::ZombieCommit]);
    let waits_until = |ms| detached().at(20_000).ask("bob", "x", 30_000).at(ms).rows("bob", 2, &[("x", "")]);
    assert_eq!(waits_until(32_000).passes().judged.p4_handoffs, 1);
    waits_until(34_000).shows(&[Kind::LateHandoff]);
    held().fault("pause", "ann", &[], 2_000..15_000).at(15_000).detach("ann", 9_000).shows(&[Kind::ZombieCommit]);
}

#[test]
fn an_extended_hold_lasts_for_its_new_time() {
    let asked = || held().detach("ann", 30_000).at(19_999).step("ann", json!({"type": "extend", "ttl_ms": 60_000}));
    let extended = |ok| asked().step("ann", json!({"type": "extended", "asked": 20_000_000, "ok": ok}));
    let lapsed_at = |story: Story, ms| story.at(ms).try_resume("bob", "ann").failed("bob", "lapsed");
    lapsed_at(extended(true), 70_000).shows(&[Kind::LostLiveLock]);
    extended(true).at(70_000).lock("bob", 2, "x", "").shows(&[Kind::LostLiveLock]);
    extended(true).at(79_000).resume("bob", "ann").passes();
    extended(true).at(84_000).resume("bob", "ann").shows(&[Kind::ZombieCommit]);
    let detached_again = || extended(true).resume("bob", "ann").detach("bob", 1_000).at(70_000);
    detached_again().resume("cat", "bob").passes();
    detached_again().try_resume("cat", "bob").failed("cat", "lapsed").shows(&[Kind::LostLiveLock]);
    // One that has failed, or has no answer, may or may not count.
    for is_answered in [true, false] {
        let story = || if is_answered { extended(false) } else { asked() };
        lapsed_at(story(), 40_000).passes();
        story().at(70_000).resume("bob", "ann").passes();
    }
}

#[test]
fn only_an_operator_or_its_own_limit_ends_a_live_holder() {
    let aborted = || held().step("ann", json!({"type": "abort"})).told("ann", "aborted");
    assert_eq!(aborted().lock("bob", 2, "x", "").commit_is("ann", "aborted").passes().judged.aborts, 1);
    aborted().commit("ann", 10).shows(&[Kind::TwoOutcomes]);
    held().commit_is("ann", "aborted").shows(&[Kind::LostLiveLock]);

    let limited = |ms| {
        let begin = json!({"type": "begin", "t": 1_000_000, "txn": "ann", "client": "ann", "lease_ms": 5000, "max_hold_ms": 9000});
        Story { begun: vec!["ann".into()], ..Story::new().line(begin) }.lock("ann", 1, "x", "").put("ann", "x").at(ms)
    };
    limited(10_000).commit_is("ann", "aborted").passes();
    limited(5_000).commit_is("ann", "aborted").shows(&[Kind::LostLiveLock]);
    limited(13_000).commit("ann", 10).shows(&[Kind::ZombieCommit]);
}

impl Story {
    fn add(self, txn: &str, amount: i64) -> Self {
        self.step(txn, json!({"type": "add", "key": "left", "amount": amount}))
    }

    fn take(self, txn: &str, amount: u64) -> Self {
        self.step(txn, json!({"type": "take", "key": "left", "amount": amount})).step(txn, json!({"type": "taken"}))
    }

    fn stocked() -> Self {
        Story::new().add("boss", 5).commit("boss", 10)
    }
}

#[test]
fn a_counter_is_the_sum_of_the_deltas_committed_by_then() {
    let sold = || Story::stocked().take("ann", 2).take("bob", 1).commit("ann", 20).commit("bob", 20);
    sold().add("cat", 7).get("cat", 30, "left", "9").shows(&[]);
    sold().get("cat", 30, "left", "0").shows(&[Kind::WrongCount]);
    sold().scan("cat", 30, 9, &[]).shows(&[Kind::WrongCount]);
    for (seen, kinds) in [("2", &[][..]), ("6", &[]), ("10", &[Kind::WrongCount])] {
        sold().add("dan", 4).commit_is("dan", "unknown").get("cat", 30, "left", seen).shows(kinds);
    }
}

#[test]
fn nothing_is_taken_twice_or_before_its_credit() {
    Story::stocked().take("ann", 3).take("bob", 3).commit("ann", 20).rollback("bob").shows(&[]);
    Story::stocked().take("ann", 3).take("bob", 3).commit("ann", 20).commit("bob", 30).shows(&[Kind::Oversold]);
    Story::stocked().add("cat", 1).commit("cat", 25).take("ann", 6).commit("ann", 20).shows(&[Kind::Oversold]);
    Story::stocked().add("cat", -9).commit("cat", 20).shows(&[]);
}

#[test]
fn a_lock_and_a_reservation_exclude_each_other() {
    let ann = || Story::stocked().take("ann", 1);
    ann().lock("bob", 15, "left", "5").rollback("bob").commit("ann", 20).shows(&[Kind::TwoHolders]);
    ann().ask("bob", "left", 30_000).commit("ann", 20).rows("bob", 20, &[("left", "4")]).shows(&[]);
    assert!(check_text(&ann().put("bob", "left").text).unwrap_err().to_string().contains("counter"));
}

#[test]
fn a_consumer_gets_each_commit_once_whole_and_in_order() {
    let consumed = |story: Story, commits: &[(u64, Value)]| {
        let watch = story.line(json!({"type": "watch", "consumer": "c", "from": "a", "to": "z", "after": 5}));
        let fed = |story: Story, (ts, writes): &(u64, Value)| {
            story.line(json!({"type": "fed", "t": 9_000_000, "consumer": "c", "commit_ts": ts, "writes": writes}))
        };
        commits.iter().fold(watch, fed).line(json!({"type": "fed_through", "consumer": "c", "through": 20}))
    };
    let sale = || {
        let bob = sold().delete("bob", "x").step("bob", json!({"type": "add", "key": "n", "amount": 3}));
        bob.put("bob", "z").commit("bob", 20).put("cy", "w").commit("cy", 21)
    };
    let ann = || (10, json!([["x", "ann"], ["y", "ann"]]));
    let bob = |sum: &str| (20, json!([["n", sum], ["x", null]]));
    assert_eq!(consumed(sale(), &[ann(), bob("3")]).passes().judged.fed, 2);
    let (torn, dan) = ((10, json!([["x", "ann"]])), || (15, json!([["v", "dan"]])));
    for wrong in [&[ann()][..], &[ann(), ann(), bob("3")], &[bob("3"), ann()], &[torn, bob("3")], &[ann(), bob("4")]] {
        consumed(sale(), wrong).shows(&[Kind::WrongFeed]);
    }
    let with_dan = |outcome| consumed(sale().put("dan", "v").commit_is("dan", outcome), &[ann(), dan(), bob("3")]);
    with_dan("unknown").passes();
    with_dan("rolled_back").shows(&[Kind::WrongFeed]);
}

#[test]
fn a_restored_backup_is_the_state_at_its_timestamp() {
    let restored = |at: u64, rows: Value| {
        sold().line(json!({"type": "restored", "t": 9_000_000, "at": at, "from": "a", "to": "z", "rows": rows}))
    };
    assert_eq!(restored(9, json!([])).passes().judged.restores, 1);
    restored(10, json!([["x", "ann"], ["y", "ann"]])).passes();
    restored(9, json!([["x", "ann"], ["y", "ann"]])).shows(&[Kind::TornSnapshot]);
    restored(10, json!([])).shows(&[Kind::LostCommit]);
}

#[test]
fn timestamps_are_written_as_strings_and_read_as_either() {
    let line = |at: Value| json!({"type": "outcome", "t": 1, "txn": "ann", "outcome": "committed", "commit_ts": at});
    let read = |at| serde_json::from_value::<leasehold_check::history::Event>(line(at)).unwrap();
    let large = (1u64 << 53) + 1;
    assert_eq!(read(json!(large)), read(json!(large.to_string())));
    assert_eq!(json!(read(json!(large))), line(json!(large.to_string())));
}

#[test]
fn a_grant_misses_the_commit_of_a_holder_that_did_not_write_the_key() {
    let guarded = || Story::new().lock("ann", 1, "guard", "").put("ann", "x");
    let next = |ts| {
        guarded().step("bob", json!({"type": "lock", "keys": ["guard"], "wait_ms": 900})).commit("ann", 10).rows(
            "bob",
            ts,
            &[("guard", "")],
        )
    };
    assert_eq!(next(10).passes().judged.grants, 1);
    next(9).shows(&[Kind::StaleSnapshot]);
    // He asked first, and heard so late that he may have had it before her.
    let late = || Story::new().ask("bob", "guard", 900).lock("ann", 5, "guard", "").put("ann", "x").commit("ann", 10);
    late().rows("bob", 2, &[("guard", "")]).passes();
    late().rows("bob", 2, &[("guard", "")]).put("bob", "y").commit("bob", 20).shows(&[Kind::StaleSnapshot]);
}

#[test]
fn an_unlock_ends_a_lock_and_drops_its_write() {
    let unlock = |story: Story, txn| story.step(txn, json!({"type": "unlock", "keys": ["x"]}));
    let unlocked = || unlock(held().get("ann", 1, "x", "ann").put("ann", "y"), "ann");
    let resold = || unlocked().lock("bob", 2, "x", "").put("bob", "x").commit("bob", 5);
    resold().get("ann", 1, "x", "").commit("ann", 10).get("cat", 11, "x", "bob").passes();
    unlocked().commit("ann", 10).get("cat", 11, "x", "ann").shows(&[Kind::WrongAnswer]);
    unlock(held().lock("bob", 2, "x", "").rollback("bob"), "ann")
        .put("ann", "y")
        .commit("ann", 10)
        .shows(&[Kind::TwoHolders]);
    // What she has read under the lock must stay true.
    let read = unlock(Story::new().lock("ann", 1, "x", ""), "ann").put("bob", "x").commit("bob", 5);
    read.lock("ann", 6, "y", "").shows(&[Kind::StaleSnapshot]);
    let resumed = || unlock(held().put("ann", "y").detach("ann", 30_000).resume("bob", "ann"), "bob");
    resumed().commit("bob", 10).get("cat", 11, "x", "").get("cat", 11, "y", "ann").passes();
    resumed().detach("bob", 30_000).lock("cat", 2, "x", "").passes();
    let given_back = resumed().step("bob", json!({"type": "rollback", "keeps_hold": true}));
    given_back.lock("cat", 2, "x", "").shows(&[Kind::LostLiveLock]);
}

#[test]
fn lock_first_takes_a_whole_group_and_passes_no_free_one() {
    let call = json!({"type": "lock", "keys": ["x", "y", "z"], "wait_ms": 0, "groups": [[0, 1], [1, 2]]});
    let asked = |story: Story| story.step("bob", call.clone());
    assert_eq!(asked(held()).rows("bob", 2, &[("y", ""), ("z", "")]).passes().judged.groups, 1);
    asked(Story::new()).rows("bob", 2, &[("y", ""), ("z", "")]).shows(&[Kind::WrongAnswer]);
    asked(held()).failed("bob", "busy").shows(&[Kind::WrongAnswer]);
    asked(held().lock("ann", 1, "z", "")).rows("bob", 2, &[("y", "")]).shows(&[Kind::WrongAnswer]);
}

#[test]
fn a_row_may_go_only_once_its_own_ttl_has_passed() {
    let put = || {
        Story::new().step("ann", json!({"type": "write", "key": "k", "value": "ann", "ttl_ms": 5000})).commit("ann", 10)
    };
    put().at(5_000).get("bob", 20, "k", "").shows(&[Kind::LostCommit]);
    put().at(7_000).get("bob", 20, "k", "").shows(&[]);
    let fed = |story: Story, after: u64, ms: u64| {
        let deletion =
            json!({"type": "fed", "t": ms * 1000, "consumer": "c", "commit_ts": 30, "writes": [["k", null]]});
        story.line(json!({"type": "watch", "consumer": "c", "from": "a", "to": "z", "after": after})).line(deletion)
    };
    assert_eq!(fed(put(), 10, 7_000).shows(&[]).judged.expired, 1);
    fed(put(), 10, 5_000).shows(&[Kind::LostCommit]);
    fed(put().get("bob", 30, "k", ""), 10, 7_000).shows(&[Kind::LostCommit]);
    fed(put().put("bob", "k").commit("bob", 20), 20, 7_000).shows(&[Kind::LostCommit]);
    fed(put().lock("bob", 20, "k", "ann").put("bob", "_").commit("bob", 40), 10, 7_000).shows(&[Kind::LostUpdate]);
}

#[test]
fn write_skew_is_a_violation_only_between_serializable_transactions() {
    let begin = Story::serializable;
    let work = |story: Story| story.scan("ann", 5, 9, &[]).scan("bob", 5, 9, &[]).put("ann", "k1").put("bob", "k2");
    let at_once = |story| work(story).step("bob", json!({"type": "commit"})).commit("ann", 10).committed("bob", 11);
    at_once(begin(begin(Story::new(), "ann"), "bob")).shows(&[Kind::WriteSkew]);
    assert_eq!(at_once(begin(Story::new(), "bob")).shows(&[]).judged.serializable, 1);
    work(begin(Story::new(), "bob")).commit("ann", 10).commit("bob", 11).shows(&[Kind::WriteSkew]);
}

#[test]
fn two_serializable_buyers_commit_on_one_count() {
    let buyer = |story: Story, txn, ts, count| {
        story
            .serializable(txn)
            .get(txn, ts, "sold", count)
            .step(txn, json!({"type": "add", "key": "sold", "amount": 1}))
    };
    let both = || buyer(buyer(Story::new(), "ann", 5, ""), "bob", 5, "");
    both().step("bob", json!({"type": "commit"})).commit("ann", 10).committed("bob", 11).shows(&[Kind::WriteSkew]);
    both().commit("ann", 10).commit_is("bob", "rolled_back").passes();
    buyer(buyer(Story::new(), "ann", 5, "").commit("ann", 10), "bob", 10, "1").commit("bob", 11).passes();
}

#[test]
fn a_take_is_refused_what_a_webhook_has_given_back() {
    let add = |amount: i64| json!({"type": "add", "key": "left", "amount": amount});
    let take = |amount: u64| json!({"type": "take", "key": "left", "amount": amount});
    let resumed = || {
        let basket = Story::new().step("dee", add(4)).commit("dee", 5).step("ann", take(4));
        basket.step("ann", json!({"type": "taken"})).detach("ann", 9_000).resume("bob", "ann").step("bob", add(2))
    };
    let refuse = |story: Story, amount| story.step("cat", take(amount)).failed("cat", "insufficient");
    refuse(resumed().commit("bob", 10), 2).shows(&[Kind::WrongAnswer]);
    refuse(resumed().commit("bob", 10), 3).passes();
    refuse(resumed(), 2).commit("bob", 10).passes();
}

#[test]
fn a_seat_is_passed_over_although_a_detach_has_freed_it() {
    let unlocked = || {
        let resumed = Story::new().lock("ann", 1, "x", "").detach("ann", 9_000).resume("bob", "ann");
        resumed.step("bob", json!({"type": "unlock", "keys": ["x"]}))
    };
    unlocked().detach("bob", 9_000).ask("cat", "x", 0).failed("cat", "busy").shows(&[Kind::WrongAnswer]);
    unlocked().detach("bob", 9_000).ask("cat", "x", 0).at(1_300).failed("cat", "busy").passes();
    unlocked().ask("cat", "x", 0).failed("cat", "busy").detach("bob", 9_000).passes();
}

#[test]
fn a_lock_conflicts_although_no_read_has_changed() {
    let conflict = |read| {
        let reader = sold().get("cat", 10, read, "ann");
        reader.put("bob", "y").commit("bob", 20).ask("cat", "y", 100).failed("cat", "conflict")
    };
    conflict("x").shows(&[Kind::WrongAnswer]);
    conflict("y").passes();
}

impl Story {
    fn timed(mut self, mut event: Value) -> Self {
        self.ms += 1;
        event["t"] = (self.ms * 1000).into();
        self.line(event)
    }

    fn basket(self, basket: &str, step: Value) -> Self {
        self.timed(json!({"type": "basket", "basket": basket, "step": step}))
    }

    fn publish(self, basket: &str, rows: Value) -> Self {
        self.basket(basket, json!({"publish": {"rows": rows, "ttl_ms": 9_000}})).basket(basket, "published".into())
    }

    fn look(self, search: bool, key: &str, value: Option<&str>) -> Self {
        let asked = self.ms * 1000 + 1;
        self.timed(json!({"type": "look", "asked": asked, "key": key, "value": value, "search": search}))
    }

    fn shown(self, writes: Value) -> Self {
        self.timed(json!({"type": "shown", "consumer": "map", "writes": writes}))
    }
}

fn published() -> Story {
    Story::new().publish("ann", json!({"seat": "a", "id": "a"})).shown(json!([["id", "a"], ["seat", "a"]]))
}

#[test]
fn a_published_row_is_missed_or_outlives_its_hold() {
    for search in [false, true] {
        published().look(search, "seat", Some("a")).at(11_000).look(search, "seat", None).passes();
        published().look(search, "seat", None).shows(&[Kind::WrongBasket]);
        published().at(11_000).look(search, "seat", Some("b")).shows(&[Kind::WrongBasket]);
    }
    published().at(12_000).look(false, "seat", Some("a")).passes();
    published().at(12_600).look(false, "seat", Some("a")).shows(&[Kind::LateHandoff]);
    published().at(12_000).look(true, "seat", Some("a")).shows(&[Kind::WrongBasket]);

    let changed = || published().publish("ann", json!({"seat": "a", "id": "b"}));
    changed().look(false, "id", Some("a")).look(true, "id", Some("b")).look(true, "seat", Some("a")).passes();
    changed().look(true, "id", Some("a")).shows(&[Kind::WrongBasket]);
}

#[test]
fn a_restored_backup_has_the_published_rows_of_its_timestamp() {
    let restored = |at: u64, published: Value| {
        let shown = |ts: u64, writes| json!({"type": "shown", "consumer": "map", "commit_ts": ts, "writes": writes});
        Story::new()
            .line(json!({"type": "watch", "consumer": "map", "from": "a", "to": "z", "after": 1}))
            .publish("ann", json!({"seat": "a"}))
            .timed(shown(10, json!([["seat", "a"]])))
            .basket("ann", json!({"end": {"sale": "sold"}}))
            .timed(shown(20, json!([["seat", "sold"]])))
            .line(json!({"type": "fed_through", "consumer": "map", "through": 30}))
            .timed(json!({"type": "restored", "at": at, "from": "a", "to": "z", "rows": [], "published": published}))
    };
    let states = [(9, json!({})), (10, json!({"seat": "a"})), (20, json!({"seat": "sold"}))];
    for (at, right) in &states {
        restored(*at, right.clone()).passes();
        states
            .iter()
            .filter(|it| it.0 != *at)
            .for_each(|it| _ = restored(*at, it.1.clone()).shows(&[Kind::WrongBasket]));
    }
    restored(9, json!({"seat": "b"})).shows(&[Kind::WrongBasket]);
}

#[test]
fn a_basket_is_told_what_belongs_to_another() {
    let order = |before, after| json!({"order": {"shows_before": before, "shows_after": after}});
    let write = |was_read, conflicts| json!({"blind_write": {"was_read": was_read, "conflicts": conflicts}});
    let handle = |answer| json!({"unused_handle": {"answer": answer}});
    let seat = |conflicts| json!({"free_again": {"conflicts": conflicts}});
    let trial = |told| Story::new().timed(json!({"type": "trial", "asked": 1, "told": told}));
    for right in [order(false, true), write(true, true), write(false, false), handle("replaced"), seat(false)] {
        trial(right).passes();
    }
    let wrong = [order(true, true), order(false, false), write(true, false), write(false, true), seat(true)];
    for wrong in wrong.into_iter().chain(["committed", "expired", "invalid"].map(handle)) {
        trial(wrong).shows(&[Kind::WrongBasket]);
    }
}

#[test]
fn a_seat_map_shows_a_wrong_step() {
    let sale = || published().basket("ann", json!({"end": {"sale": "sold"}}));
    sale().shown(json!([["id", null], ["seat", "sold"]])).passes();
    sale().shown(json!([["id", null], ["seat", "sold"]])).shown(json!([["seat", null]])).shows(&[Kind::WrongBasket]);
    sale().shown(json!([["seat", "sold"]])).shows(&[Kind::WrongBasket]);
    sale().shown(json!([["seat", null]])).shown(json!([["id", null], ["seat", "sold"]])).shows(&[Kind::WrongBasket]);
    published().shown(json!([["seat", null]])).shows(&[Kind::WrongBasket]);

    let rival = || published().at(11_000).publish("bob", json!({"seat": "b"}));
    rival().shown(json!([["seat", null]])).shown(json!([["seat", "b"]])).passes();
    rival().shown(json!([["seat", "b"]])).shows(&[Kind::WrongBasket]);
}

impl Story {
    fn stock(self, step: Value) -> Self {
        self.timed(json!({"type": "stock", "key": "left", "step": step}))
    }

    fn reserve(self, most: u64, net: u64) -> Self {
        self.stock(json!({"reserve": {"basket": 0, "most": most, "net": net, "ttl_ms": 9_000}}))
    }

    fn reserved(self) -> Self {
        self.stock(json!({"reserved": {"basket": 0}}))
    }

    fn available(self, left: u64) -> Self {
        let asked = self.ms * 1000 + 1;
        self.stock(json!({"available": {"asked": asked, "left": left}}))
    }
}

#[test]
fn available_counts_more_or_less_than_a_basket_has() {
    let asked = || Story::new().stock(json!({"fill": {"amount": 10}})).reserve(8, 5);
    let held = || asked().reserved();
    let shrinking = || held().reserve(5, 2);
    let ended = |sale| held().stock(json!({"end": {"basket": 0, "sale": sale}})).stock(json!({"ended": {"basket": 0}}));
    let cases: [(&dyn Fn() -> Story, _); 8] = [
        (&asked, 2..=10),
        (&held, 5..=5),
        (&shrinking, 5..=8),
        (&|| shrinking().reserved(), 8..=8),
        (&|| held().at(10_000), 5..=10),
        (&|| held().at(13_000), 10..=10),
        (&|| ended(true).at(13_000), 5..=5),
        (&|| ended(false), 5..=10),
    ];
    for (story, right) in cases {
        story().available(*right.start()).available(*right.end()).passes();
        story().available(right.start() - 1).shows(&[Kind::WrongCount]);
        story().available(right.end() + 1).shows(&[Kind::WrongCount]);
    }
}
