//! `get`, `put`, `delete`, `scan` and `shell` against a real cluster.

mod cli_support;

use cli_support::{BINARY, Site, Talk, eventually, run};
use serde_json::json;
use std::time::Duration;

#[test]
fn rows_go_in_and_come_out_in_key_order() {
    let site = Site::start(1, 4);
    for key in ["b/2", "a", "b/1", "c", "b/3"] {
        site.ok(&["put", key, "-5"]);
    }
    site.ok(&["delete", "b/3"]);
    assert_eq!(site.ok(&["get", "a"]), "-5\n");
    assert_eq!(site.run(&["get", "b/3"]).code, 3);
    assert_eq!(site.report(&["get", "b/3"]), json!({ "ok": true, "value": null }));
    assert_eq!(site.ok(&["scan", "a", "c"]), "a\t-5\nb/1\t-5\nb/2\t-5\n");
    assert_eq!(site.ok(&["scan", "--prefix", "b/", "--limit", "1", "--json"]), "{\"key\":\"b/1\",\"value\":\"-5\"}\n");
    assert_eq!(site.ok(&["scan", "c", "a"]), "");
}

#[test]
fn every_byte_survives_and_none_reaches_the_terminal() {
    let site = Site::start(1, 2);
    let bytes: Vec<u8> = (0..=255).collect();
    std::fs::write(site.folder.path().join("value"), &bytes).unwrap();
    site.ok(&["put", r"\x1b[2J\xff", "--file", "value"]);

    let row = site.ok(&["scan"]);
    let (key, value) = row.strip_suffix('\n').unwrap().split_once('\t').unwrap();
    assert_eq!(key, r"\x1b[2J\xff");
    assert!(!value.contains(char::is_control));
    site.ok(&["put", "copy", value]);
    assert_eq!(site.run(&["get", "copy", "--raw"]).bytes, bytes);
}

#[test]
fn bad_input_is_refused_and_writes_nothing() {
    let site = Site::start(1, 2);
    std::fs::write(site.folder.path().join("big"), vec![0; (1 << 20) + 1]).unwrap();
    assert!(site.refused(&["put", "k", "--file", "big"]).contains("limit"));
    assert!(site.refused(&["put", "k", r"C:\dir"]).contains("backslash"));
    assert_eq!(site.report(&["put", &"k".repeat(4_097), "v"])["kind"], "invalid");
    assert_eq!(site.report(&["put", "", "v"])["kind"], "invalid");
    assert!(site.refused(&["shell", "--lease", "1s"]).contains("lease"));
    assert_eq!(site.ok(&["scan"]), "");
}

#[test]
fn a_missing_cluster_is_named() {
    let address = format!("127.0.0.1:{}", leasehold_local::free_ports(1).unwrap()[0]);
    for args in [&["get", "k"][..], &["shell"], &["status"], &["locks"]] {
        let mut command = std::process::Command::new(BINARY);
        command.args(args).args(["--endpoints", &address]);
        let ran = run(command, b"");
        assert!(ran.code == 1 && ran.err.contains(&address) && ran.err.contains("leasehold up"), "{ran:?}");
    }
}

#[test]
fn a_script_from_windows_runs() {
    let site = Site::start(1, 4);
    let ran = site.script("\u{feff}begin\r\n\r\nput a 'two words'\r\nput b \"\"\r\nlock b c\r\ncommit\r\nscan a z");
    let answers = ran.lines();
    assert_eq!((ran.code, answers.len()), (0, 6), "{ran:?}");
    assert_eq!(answers[3]["values"], json!(["", null]));
    assert_eq!(answers[5], json!({ "ok": true, "keys": ["a", "b"], "values": ["two words", ""] }));
}

#[test]
fn no_script_is_skipped_in_silence() {
    let site = Site::start(1, 1);
    assert_eq!(site.script("# saved with CR alone\rput a 1\rhelp\rput b 2\r").lines().len(), 3);
    assert!(site.script("# nothing\n").err.contains("no statement"));

    // A terminal gives a paste as one entry if it brackets it, and otherwise as keys typed ahead.
    let mut terminal = std::process::Command::new("script");
    terminal.args(["-qec", "\"$BINARY\" shell", "/dev/null"]).env("BINARY", BINARY).env("TERM", "xterm");
    terminal.env("LEASEHOLD_ENDPOINTS", site.cluster.endpoints().join(","));
    let mut terminal = Talk::start(terminal);
    while !terminal.line().contains("Type help") {}
    terminal.send("help");
    while !terminal.line().contains("Quote a word") {}
    terminal.send("\x1b[200~# pasted\nput c 3\x1b[201~\nput d 4\nput e 5");
    eventually(|| site.ok(&["scan"]), |rows| rows == "a\t1\nb\t2\nc\t3\nd\t4\ne\t5\n");
}

#[test]
fn a_script_never_commits_part_of_a_transaction() {
    let site = Site::start(1, 4);
    let too_long = [b"put b ", &vec![b'x'; 9 << 20][..]].concat();
    for bad in [&b"ptu b 1"[..], b"put b two words", b"put b \xff", b"put '' 1", &too_long] {
        let ran = site.script([b"begin\nput a 1\n", bad, b"\ncommit\nget a\n"].concat());
        let oks: Vec<_> = ran.lines().iter().map(|answer| answer["ok"] == true).collect();
        assert_eq!((ran.code, oks), (1, vec![true, true, false, false, true]));
    }
    let unfinished = site.script("begin\nlock a\nput a 1\n");
    assert!(unfinished.code == 1 && unfinished.err.contains("rolled back"), "{unfinished:?}");
    assert_eq!(site.ok(&["scan"]), "");
    assert_eq!(site.report(&["locks"])["locks"], json!([]));
}

#[test]
fn a_script_commits_without_a_take_or_a_lock_only_if_it_is_told_to() {
    let site = Site::start(1, 4);
    let mut holder = site.shell(&[]);
    holder.ok(&["begin", "lock guard"]);
    for (line, kind) in [("take ann 100", "insufficient"), ("lock guard", "lock_timeout")] {
        let mut shell = site.shell(&["--lock-wait", "1ms"]);
        shell.ok(&["begin", "add bob 100"]);
        assert_eq!(shell.ask(line)["kind"], kind);
        assert_eq!([&shell.ask("detach 1m")["ok"], &shell.ask("commit")["ok"]], [false; 2]);
    }
    assert_eq!(site.ok(&["scan"]), "");

    let mut program = site.shell(&["--commit-despite-errors"]);
    program.ok(&["begin"]);
    assert_eq!(program.ask("take ann 100")["kind"], "insufficient");
    program.ok(&["put bob waits", "commit"]);
}

#[test]
fn the_writes_after_a_mistyped_begin_do_not_commit_one_by_one() {
    let site = Site::start(1, 1);
    for begin in
        ["BEGIN;", "begin transaction", "begin # prices", "start transaction", "begni", "resum x", "being", "tx"]
    {
        let ran = site.script(format!("{begin}\nput a 1\nadd b 1\ncommit\n"));
        assert!(ran.lines().iter().all(|answer| answer["ok"] == false), "{ran:?}");
    }
    assert_eq!(site.script(b"begin # caf\xe9\nput a 1\ncommit\n").lines()[1]["ok"], false);
    assert_eq!(site.ok(&["scan"]), "");

    assert_eq!(site.script("put a\nput b 2\n").lines()[1]["ok"], true);
    let mut program = site.shell(&["--commit-despite-errors"]);
    assert_eq!(program.ask("ptu a 1")["ok"], false);
    program.ok(&["put b 2"]);
    assert_eq!(site.script("resume x\n").err, "", "nothing was open, so nothing was rolled back");
}

#[test]
fn a_begin_that_shares_its_line_or_is_missing_lets_no_write_commit_alone() {
    let site = Site::start(1, 1);
    let shared = ["put a 1; begin", "put a 1;begin", "put a 1 begin", "add a 1; tx", "get a;BEGIN;", "scan a; begin"];
    let like_reads = ["scan a;begin transaction", "scan a; start", "get a;begin;lock", "get a;resume", "held ; begin"];
    for line in shared.into_iter().chain(like_reads).chain(["rollback; resume x", "lock a; begin", "lock a"]) {
        let ran = site.script(format!("{line}\nput a 1\nadd b 1\ncommit\n"));
        assert!(ran.lines().iter().all(|answer| answer["ok"] == false), "{line}: {ran:?}");
    }
    let mut program = site.shell(&["--commit-despite-errors"]);
    assert_eq!(["put a 1; begin", "put b 2"].map(|line| program.ask(line)["ok"] == false), [true; 2]);
    assert_eq!(site.ok(&["scan"]), "");
}

#[test]
fn a_transaction_does_not_commit_without_a_statement_that_shared_a_line() {
    let site = Site::start(1, 1);
    for line in ["lock a; put b 1", "lock a ;take b 1", "scan a;delete b", "put a 1;rollback"] {
        let ran = site.script(format!("begin\n{line}\nput c 1\ncommit\n"));
        assert_eq!(ran.lines()[3]["ok"], false, "{line}: {ran:?}");
    }
    assert_eq!(site.ok(&["scan"]), "");
}

#[test]
fn begin_fixes_what_the_transaction_reads() {
    let site = Site::start(1, 4);
    site.ok(&["put", "k", "old"]);
    let mut shell = site.shell(&[]);
    shell.ok(&["begin"]);
    site.ok(&["put", "k", "new"]);
    assert_eq!(shell.ok(&["get k"])["value"], "old");
    shell.ok(&["put k mine"]);
    assert_eq!(shell.ask("commit")["kind"], "conflict");
}

#[test]
fn a_lock_moves_a_transaction_past_a_harmless_read_unless_it_is_pinned() {
    let site = Site::start(1, 4);
    let mut shell = site.shell(&[]);
    for (begin, moves) in [("begin", true), ("begin pinned", false)] {
        shell.ok(&[begin, "get price"]);
        site.ok(&["put", "sold", begin]);
        let answer = shell.ask("lock sold");
        assert_eq!((answer["values"][0] == begin, answer["kind"] == "conflict"), (moves, !moves), "{answer}");
        shell.ok(&["rollback"]);
    }
}

#[test]
fn an_idle_shell_keeps_its_lock_and_a_frozen_one_loses_it() {
    let site = Site::start(1, 4);
    let (mut ann, mut bob) = (site.shell(&["--lease", "2s"]), site.shell(&["--lock-wait", "4s"]));
    ann.ok(&["begin", "lock seat", "put seat ann"]);
    bob.ok(&["begin"]);
    assert_eq!(bob.ask("lock seat")["kind"], "lock_timeout");

    ann.process.pause();
    bob.ok(&["lock seat", "put seat bob", "commit"]);
    ann.process.resume();
    assert_eq!(ann.ask("commit")["kind"], "expired");
    assert_eq!(site.ok(&["get", "seat"]), "bob\n");
}

#[test]
fn a_shell_that_is_told_to_stop_frees_its_locks_first() {
    let site = Site::start(1, 4);
    let mut ann = site.shell(&["--lease", "10m"]);
    ann.ok(&["begin", "lock a b c d"]);
    ann.process.terminate();
    assert_eq!(ann.process.wait(Duration::from_secs(10)).unwrap().code(), Some(143));
    eventually(|| site.report(&["locks"]), |report| report["locks"] == json!([]));
}

#[test]
fn an_interrupted_commit_is_unknown_and_not_a_refusal() {
    let mut site = Site::start(1, 1);
    let mut shell = site.shell(&[]);
    shell.ok(&["begin", "lock seat", "put seat ann"]);
    site.cluster.pause(0);
    shell.send("commit");
    std::thread::sleep(Duration::from_secs(1));
    shell.process.terminate();
    let answer = shell.answer();
    assert!(answer["kind"] == "unknown" && answer["token"].is_string(), "{answer}");
}

#[test]
fn shells_share_a_counter_and_an_operator_sees_what_each_has_reserved() {
    let site = Site::start(1, 2);
    let [mut ann, mut bob] = [(); 2].map(|()| Talk::start(site.command(&["shell", "--json"])));
    assert!(ann.ask("add left 5")["commit_ts"].is_string());
    for (shell, line) in [(&mut ann, "take left 3"), (&mut bob, "take left 2")] {
        assert_eq!([&shell.ask("begin")["ok"], &shell.ask(line)["ok"]], [true; 2]);
    }
    assert_eq!(bob.ask("take left 1")["kind"], "insufficient");
    let locks = site.report(&["locks"]);
    assert_eq!(locks["locks"].as_array().unwrap().iter().filter_map(|lock| lock["reserved"].as_u64()).sum::<u64>(), 5);
    assert!(site.refused(&["abort", "left"]).contains("several"));
    assert_eq!([&ann.ask("commit")["ok"], &bob.ask("rollback")["ok"]], [true; 2]);
    assert_eq!(site.ok(&["get", "left"]), "2\n");
}

#[test]
fn the_past_is_read_by_timestamp_time_and_name_also_after_an_outage() {
    let mut site = Site::start(1, 2);
    site.ok(&["put", "order/1", "paid"]);
    let at = site.report(&["put", "order/2", "paid"])["commit_ts"].as_str().unwrap().to_owned();
    // Well apart from the commits on both sides, since a new cluster's elections push its oracle ahead.
    let midnight = jiff::Timestamp::now() + Duration::from_millis(600);
    eventually(jiff::Timestamp::now, |&now| now > midnight + Duration::from_millis(200));
    site.ok(&["delete", "order/1"]);
    assert_eq!(site.ok(&["snapshot", "end of day", "--at", &at]).trim(), at);
    site.cluster.kill(0);
    site.cluster.restart(0).unwrap();
    site.ok(&["put", "order/3", "paid"]);
    for then in [["--at", &at], ["--at", &midnight.to_string()], ["--snapshot", "end of day"]] {
        assert_eq!(
            site.ok(&[&["scan", "--reverse"], &then[..]].concat()),
            "order/2\tpaid\norder/1\tpaid\n",
            "{then:?}"
        );
        assert_eq!(site.ok(&[&["get", "order/1"], &then[..]].concat()), "paid\n");
    }

    for (time, kind) in [("2001-01-01 00:00", "too_old"), ("0", "too_old"), ("2999-01-01T00:00Z", "invalid")] {
        assert_eq!(site.report(&["get", "order/1", "--at", time])["kind"], kind, "{time}");
    }
    assert!(site.refused(&["scan", "--at", &u64::MAX.to_string()]).contains("in the future"));
    assert!(site.refused(&["snapshot", "end of day"]).contains("drop it"));
    assert!(site.refused(&["snapshot", "long", "--keep", "31d"]).contains("30 days"));
    assert_eq!(site.report(&["snapshots"])["at"], at);
    assert!(site.run(&["status"]).out.contains("end of day"));
    site.ok(&["drop-snapshot", "end of day"]);
    assert!(site.refused(&["get", "order/1", "--snapshot", "end of day"]).contains("no snapshot named"));
}

#[test]
fn a_row_with_a_ttl_goes_by_itself_also_after_a_restart() {
    let mut site = Site::start(1, 2);
    let ran = site.script("begin\nput again 1 ttl 1s\nput key paid ttl 1s\nput later 1 ttl 1h\nput own 1 ttl 1s\nput own 2\ncommit\nput again 2");
    let at = ran.lines()[6]["commit_ts"].as_str().unwrap().to_owned();
    for ttl in ["0s", "3651d"] {
        assert!(site.refused(&["put", "refused", "1", "--ttl", ttl]).contains("3650 days"));
    }
    site.cluster.kill(0);
    site.cluster.restart(0).unwrap();
    assert_eq!(site.report(&["scan", "--prefix", "later"]), json!({ "key": "later", "value": "1", "ttl": 3600 }));
    eventually(|| site.ok(&["scan"]), |rows| rows == "again\t2\nlater\t1\nown\t2\n");
    assert_eq!(site.ok(&["get", "key", "--at", &at]), "paid\n");
}
