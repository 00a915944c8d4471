//! Seeing, ending and handing on holds, from the shell and the command line.

mod cli_support;

use cli_support::{Site, eventually};
use serde_json::{Value, json};

#[test]
fn a_detached_hold_outlives_its_shell_and_has_one_resumer() {
    let site = Site::start(1, 4);
    let mut ann = site.shell(&["--lease", "2s", "--name", "ann"]);
    let detached = ann.ok(&["begin", "lock seat a b c", "put seat ann", "put order 7", "detach 5m"]);
    let resume = format!("resume {}", detached["handle"].as_str().unwrap());
    assert_eq!(ann.ask("commit")["ok"], false);
    ann.process.kill();

    let mut bob = site.shell(&["--lock-wait", "3s"]);
    bob.ok(&["begin"]);
    let refusal = bob.ask("lock seat");
    let lock = &site.report(&["locks", "seat"])["locks"][0];
    assert_eq!(
        (&refusal["key"], &refusal["holder"], &refusal["name"]),
        (&json!("seat"), &lock["holder"], &json!("ann"))
    );
    assert!(lock["detached"] == true && lock["age_ms"].as_u64().unwrap() >= 3_000, "{lock}");
    assert_eq!(bob.ok(&["held b z"])["keys"], json!(["b", "c", "order", "seat"]));

    let extend = resume.replace("resume", "extend");
    assert_eq!([&extend, &format!("{extend} 25h")].map(|line| bob.ask(line)["kind"].clone()), ["invalid"; 2]);
    assert!(bob.ok(&[&format!("{extend} 2h")])["left_ms"].as_u64().unwrap() > 7_000_000);

    let guessed = format!("{}{}", &resume[..resume.len() - 32], "0".repeat(32));
    for line in [&guessed, "resume", "resume $handle"] {
        let ran = site.script(format!("{line}\nput seat thief\ncommit\n"));
        assert!(ran.lines().iter().all(|answer| answer["ok"] == false), "{ran:?}");
    }
    assert_eq!(site.shell(&[]).ask(&guessed)["kind"], "invalid");
    // Neither a script that stops short nor one with a bad line loses the hold.
    site.script(format!("{resume}\nput seat thief\n"));
    site.script(format!("{resume}\nput\ncommit\n"));
    let mut rivals = [(); 4].map(|()| site.shell(&[]));
    rivals.iter_mut().for_each(|rival| rival.send(&resume));
    let answers = rivals.each_mut().map(|rival| rival.answer());
    assert_eq!(answers.iter().filter(|answer| answer["kind"] == "already_resumed").count(), 3, "{answers:?}");
    let winner = &mut rivals[answers.iter().position(|answer| answer["ok"] == true).unwrap()];
    assert_eq!(winner.ok(&["get order"])["value"], "7");
    winner.ok(&["put a paid", "commit"]);
    assert_eq!(site.ok(&["scan"]), "a\tpaid\norder\t7\nseat\tann\n");
    assert_eq!(winner.ask(&resume)["kind"], "committed");
}

#[test]
fn an_operator_aborts_by_key_or_by_transaction() {
    let site = Site::start(1, 4);
    let mut ann = site.shell(&["--lease", "10m"]);
    for by_key in [true, false] {
        ann.ok(&["begin", "lock seat a b c", "put seat ann", "put a ann", "put b ann"]);
        let lock = site.report(&["locks", "seat"])["locks"][0].clone();
        assert!(lock["address"].as_str().unwrap().starts_with("127.0.0.1:"), "{lock}");
        assert!(site.refused(&["abort", "sea"]).contains("nobody holds"));
        let aborted = site.report(&["abort", if by_key { "seat" } else { lock["holder"].as_str().unwrap() }]);
        let silent = aborted["unavailable_shards"].as_array().unwrap();
        assert_eq!(
            aborted,
            json!({ "ok": true, "transaction": lock["holder"], "aborted": true, "unavailable_shards": silent })
        );
        eventually(|| site.report(&["locks"]), |report| report["locks"] == json!([]));
        assert!(ann.ask("commit")["error"].as_str().unwrap().contains("an operator aborted it"));
        let log = || std::fs::read_to_string(&site.cluster.node(0).log).unwrap();
        let names_it =
            |line: &str| line.contains("aborted by an operator") && line.contains(lock["holder"].as_str().unwrap());
        eventually(log, |log| log.lines().any(names_it));
    }
    assert!(site.refused(&["abort", "00000000000000ab-1"]).contains("no shard has a record"));
    assert_eq!(site.ok(&["scan"]), "");
}

#[test]
fn abort_does_not_call_locks_free_on_a_shard_that_did_not_answer() {
    let mut site = Site::start(6, 6);
    let mut ann = site.shell(&["--lease", "10m"]);
    ann.ok(&["begin", "lock seat"]);
    let lock = site.report(&["locks", "seat"])["locks"][0].clone();
    let shards = site.report(&["status"])["shards"].as_array().unwrap().clone();
    let homes = |shard: &Value| -> Vec<Value> {
        shard["replicas"].as_array().unwrap().iter().map(|replica| replica["address"].clone()).collect()
    };
    let spared = homes(&shards[lock["primary"].as_u64().unwrap() as usize]);
    for (node, address) in site.cluster.endpoints().into_iter().enumerate() {
        if !spared.contains(&json!(address)) {
            site.cluster.kill(node);
        }
    }
    let is_down = |shard: &&Value| homes(shard).iter().filter(|home| spared.contains(home)).count() < 2;
    let down = &shards.iter().find(is_down).unwrap()["id"];

    let holder = lock["holder"].as_str().unwrap();
    let said = site.ok(&["abort", holder]);
    assert!(said.starts_with("Aborted") && said.contains("did not answer"), "{said}");
    let report = site.report(&["abort", holder]);
    assert!(report["unavailable_shards"].as_array().unwrap().contains(down), "{report}");
}

#[test]
fn max_hold_ends_a_holder_that_is_alive() {
    let site = Site::start(1, 4);
    let (mut ann, mut bob) = (site.shell(&["--max-hold", "3s", "--lease", "10m"]), site.shell(&[]));
    ann.ok(&["begin", "lock seat a b c", "put seat ann"]);
    bob.ok(&["begin", "lock seat a b c", "put seat bob", "commit"]);
    assert!(ann.ask("commit")["error"].as_str().unwrap().contains("max_hold"));
}

#[test]
fn a_resumer_whose_detach_gets_no_answer_is_told_the_other_handle() {
    let mut site = Site::start(1, 1);
    let mut shell = site.shell(&[]);
    let handle = shell.ok(&["begin", "lock seat", "detach 5m"])["handle"].as_str().unwrap().to_owned();
    shell.ok(&[&format!("resume {handle}")]);
    site.cluster.pause(0);
    shell.send("detach 5m");
    let answer = shell.answer();
    assert!(answer["error"].as_str().unwrap().contains("its handle is"), "{answer}");
}

#[test]
fn a_shell_takes_the_first_free_seats_and_gives_one_up() {
    let site = Site::start(1, 4);
    site.ok(&["put", "a", "sold"]);
    let (mut ann, mut bob) = (site.shell(&[]), site.shell(&[]));
    let taken = ann.ok(&["begin", "lock-first a b | b c | d e"]);
    assert_eq!((&taken["group"], &taken["keys"]), (&json!(1), &json!(["b", "c"])));
    // A script cannot see that it has got nothing.
    assert_eq!(bob.ok(&["begin", "lock-first a | c"])["group"], Value::Null);
    bob.ok(&["put z bob"]);
    assert_eq!(bob.ask("commit")["ok"], false);
    ann.ok(&["put b ann", "put c ann", "unlock c"]);
    assert_eq!(bob.ok(&["begin", "lock-first a | c"])["group"], 1);
    ann.ok(&["commit"]);
    assert_eq!((&ann.ok(&["get b"])["value"], &ann.ok(&["get c"])["value"]), (&json!("ann"), &Value::Null));
}

#[test]
fn abort_does_not_call_locks_free_that_a_resumer_has_left_to_its_hold() {
    let site = Site::start(1, 4);
    let mut ann = site.shell(&[]);
    let detached = ann.ok(&["begin", "lock a", "detach 5m"]);
    ann.ok(&[&format!("resume {}", detached["handle"].as_str().unwrap()), "lock b c d e"]);
    let resumer = site.report(&["locks", "b"])["locks"][0]["holder"].clone();
    ann.ok(&["detach 5m"]);
    assert!(site.refused(&["abort", resumer.as_str().unwrap()]).contains("its hold has its locks"));
    site.ok(&["abort", "a"]);
    eventually(|| site.report(&["locks"]), |report| report["locks"] == json!([]));
}

#[test]
fn a_scripts_rollback_ends_no_hold_that_it_was_not_meant_for() {
    let site = Site::start(1, 1);
    site.ok(&["put", "sold", "cat"]);
    let [ann, bob] = ["lock ann", "lock bob"]
        .map(|lock| site.shell(&[]).ok(&["begin", lock, "detach 5m"])["handle"].as_str().unwrap().to_owned());
    for (end, next) in [("lock-first sold\ndetach 5m", "resume"), ("detach soon", "resume"), ("detach", "continue")] {
        let ran = site.script(format!("resume {ann}\n{end}\n{next} {bob}\nrollback\n"));
        assert_eq!(ran.lines().last().unwrap()["ok"], false, "{ran:?}");
    }
    let mut shell = site.shell(&[]);
    shell.ok(&[&format!("resume {ann}"), "lock-first sold", "rollback"]);
    assert_eq!(shell.ask(&format!("resume {ann}"))["kind"], "rolled_back");
}

#[test]
fn a_shell_shrinks_a_reservation_and_sees_what_is_available() {
    let site = Site::start(1, 2);
    let mut shell = site.shell(&[]);
    let handle = shell.ok(&["add left 10", "begin", "take left 8", "detach 5m"])["handle"].as_str().unwrap().to_owned();
    assert_eq!(shell.ok(&[&format!("resume {handle}"), "add left 6", "available left"])["available"], 2);
    assert_eq!(shell.ok(&["detach 5m", "available left"])["available"], 8);
    assert_eq!(shell.ask("available")["error"], "usage: available KEY");
}

#[test]
fn a_shell_publishes_a_basket_and_another_finds_and_buys_it() {
    let site = Site::start(1, 2);
    let (mut ann, mut hook) = (site.shell(&[]), site.shell(&[]));
    for line in ["detach 5m publish", "detach 5m publish seat", "detach publish seat held"] {
        assert!(ann.ask(line)["error"].as_str().unwrap().starts_with("usage: detach"), "{line}");
    }
    ann.ok(&["begin", "put seat sold", "detach 4m 60s PUBLISH seat held basket 'one seat'"]);
    assert_eq!(site.ok(&["scan"]), "basket\tone seat\nseat\theld\n");
    let found = hook.ok(&["find-hold basket"]);
    assert!(found["value"] == "one seat" && found["left_ms"].as_u64().unwrap() > 240_000, "{found}");
    hook.ok(&[&format!("resume {}", found["handle"].as_str().unwrap()), "commit"]);
    assert_eq!(hook.ok(&["find-hold basket"]), json!({ "ok": true, "value": null }));
    assert_eq!(site.ok(&["scan"]), "seat\tsold\n");
}
