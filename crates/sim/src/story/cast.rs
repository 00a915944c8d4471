//! What a character can do. `ann: COMMAND` acts in Ann's transaction, and begins one if she has none.
//! `50 fans: COMMAND` acts in fifty new transactions of one coordinator, with `#` for each one's number.
//!
//! | Command | Does |
//! |---|---|
//! | `begin [pinned] [serializable] [lease:2s] [hold:9s] [attempt:1] [run:8] [as of bob]` | Drops the last transaction, and begins another. Attempts are of one run unless they name another |
//! | `begin remotely` | Likewise, behind a gateway that hears a sign of life in each interval |
//! | `lock KEY[=VALUE\|=free].. [wait:3s]` | Waits a minute unless told otherwise |
//! | `prelock KEY..`, `insist on KEY..` | Take weak prelocks, or firm ones, as a later attempt does |
//! | `take N of KEY..` | Skips locked rows |
//! | `first of KEY.. or KEY..`, `unlock KEY..` | The first locks the first free group |
//! | `add N to KEY`, `take N from KEY` | Change a counter |
//! | `available KEY` | Asks what another could take |
//! | `get KEY..`, `scan [SHARD]`, `put KEY VALUE [ttl:5s]`, `delete KEY` | The value `a page` has 2,000 bytes, and `N bytes` so many |
//! | `reverse [SHARD] [limit:2]` | Scans from the highest key down |
//! | `load KEY[=VALUE].. [within:3s]` | Commits them as packed rows. A key with no value is deleted. The deadline counts from the last verdict |
//! | `keep NAME [for:1m]`, `drop NAME`, `open NAME` | The first two are about her snapshot. `open` begins anew |
//! | `commit`, `rollback`, `give back`, `cancel`, `forget`, `token` | `cancel` gives up the running call. `forget` tells no shard |
//! | `cancel at answer` | Gives up the next call when it has just ended |
//! | `outcome bob`, `settle bob` | Asks with the last token that Bob got |
//! | `detach 30s`, `resume bob [attempt:2]`, `guess bob` | The last two begin anew, with Bob's last handle or with a wrong secret. Attempts share a nonce |
//! | `detach 30s KEY=VALUE..`, `find KEY` | The first publishes those rows. What she finds becomes her last handle |
//! | `extend bob 5m` | With his last handle |
//! | `abort bob`, `announce bob to SHARD`, `held SHARD` | `announce` tells a shard of his verdict |
//! | `date on SHARD` | Asks whether her snapshot shows later commits of that primary |
//! | `follow [from bob] [part 2 of 4] [page 500] [as NAME]` | Consumes the change feed from the beginning, or from Bob's first snapshot |
//! | `stop at STEP`, `go on` | `STEP` is a [`Step`] |

use super::Story;
use super::words::{self, Words, key, plain};
use crate::history::TxnRecord;
use crate::time::{MS, SECOND};
use crate::world::{Habits, TxnIndex, World};
use leasehold_coordinator::{
    Answer, Committed, Error, FEED_PAUSE, HoldHandle, Op, Options, Outcome, Step, Strength, Token,
};
use leasehold_proto::limits::heartbeat_interval_ms;
use leasehold_proto::{
    AbortReason, Expect, Key, META, Nonce, Order, Past, Request, Response, SnapshotCall, Timestamp, TxnId, Value,
    Verdict,
};
use rustc_hash::FxHashMap;

pub(super) struct Character {
    pub name: String,
    txn: Option<TxnIndex>,
    running: FxHashMap<TxnIndex, Op>,
    token: Option<Token>,
    handle: Option<HoldHandle>,
}

fn expectation(word: &&str) -> (Key, Expect) {
    match word.split_once('=') {
        None => (key(word), Expect::Any),
        Some((name, "free")) => (key(name), Expect::Absent),
        Some((name, value)) => (key(name), Expect::Equals(value.to_owned().into())),
    }
}

impl Story {
    /// A character's place in the cast is also its application's.
    pub(super) fn character(&mut self, name: &str) -> usize {
        self.cast.iter().position(|it| it.name == name).unwrap_or_else(|| {
            self.cast.push(Character {
                name: name.into(),
                txn: None,
                running: FxHashMap::default(),
                token: None,
                handle: None,
            });
            self.world.add_app(SECOND, false)
        })
    }

    pub(super) fn act(&mut self, who: &str, command: &str) {
        if let Some((count, name)) = who.split_once(' ') {
            let app = self.character(name);
            for number in 0..count.parse().expect("a number of characters") {
                self.cast[app].txn = None;
                self.act(name, &command.replace('#', &format!("{number}")));
            }
            return;
        }
        let (app, words) = (self.character(who), &Words::new(command));
        if let ["follow", ref rest @ ..] = words.plain[..] {
            return self.follow(app, rest);
        }
        let txn = match self.cast[app].txn {
            Some(txn) if !["begin", "resume", "guess", "open"].contains(&words.plain[0]) => txn,
            _ => self.begin(app, words),
        };
        let wait = words.duration("wait").unwrap_or(60 * SECOND);
        let op = match words.plain[..] {
            ["begin", ..] => return,
            ["lock", ref keys @ ..] => Op::Lock { keys: keys.iter().map(expectation).collect(), wait },
            ["prelock", ref keys @ ..] | ["insist", "on", ref keys @ ..] => {
                let strength = if words.plain[0] == "prelock" { Strength::Weak } else { Strength::Firm };
                Op::Prelock { keys: keys.iter().map(|word| key(word)).collect(), strength, wait }
            }
            ["take", limit, "of", ref keys @ ..] => {
                Op::SkipLocked { keys: keys.iter().map(expectation).collect(), limit: limit.parse().expect("a number") }
            }
            ["first", "of", ref keys @ ..] => {
                Op::LockFirst(Box::new(keys.split(|word| *word == "or").map(|it| it.iter().map(expectation)).collect()))
            }
            ["unlock", ref keys @ ..] => Op::Unlock(keys.iter().map(|word| key(word)).collect()),
            ["take", amount, "from", name] => {
                Op::Take { key: key(name), amount: amount.parse().expect("a number"), wait }
            }
            ["add", amount, "to", name] => return self.world.add(txn, key(name), amount.parse().expect("a number")),
            ["get", ref keys @ ..] => Op::Get(keys.iter().map(|word| key(word)).collect()),
            [verb @ ("scan" | "reverse"), ref shard @ ..] => {
                let bound = |rest| shard.first().map(|shard| key(&format!("{shard}/{rest}")));
                let (limit, order) = (words.number("limit").unwrap_or(100), Order::reversed_if(verb == "reverse"));
                Op::Scan { start: bound("").unwrap_or_default(), end: bound("~"), limit: limit as usize, order }
            }
            ["put", name, length, "bytes"] => {
                return self.world.write(txn, key(name), Some(vec![b'.'; length.parse().expect("a number")].into()));
            }
            ["put", name, "a", "page"] => return self.world.write(txn, key(name), Some(vec![b'.'; 2_000].into())),
            ["put", name, value] => {
                return self.world.write_for(
                    txn,
                    key(name),
                    Some(Value::from(value.to_owned())),
                    words.duration("ttl"),
                );
            }
            ["delete", name] => return self.world.write(txn, key(name), None),
            ["load", ref rows @ ..] => {
                let row = |word: &&str| match word.split_once('=') {
                    Some((name, value)) => (key(name), Some(Value::from(value.to_owned()))),
                    None => (key(word), None),
                };
                let last = self.world.history.verdicts.values().map(|(it, _)| it.timestamp().tick()).max();
                let deadline = words.duration("within").map(|it| Timestamp::from_tick(last.expect("a verdict") + it));
                self.world.load(txn, rows.iter().map(row).collect(), deadline);
                Op::Commit { wait }
            }
            ["commit"] => Op::Commit { wait },
            ["rollback"] => Op::Rollback,
            ["give", "back"] => Op::GiveBack,
            ["cancel"] => return self.world.cancel(txn),
            ["cancel", "at", "answer"] => return self.world.cancel_at_answer(txn),
            ["forget"] => return self.world.abandon(txn),
            ["token"] => Op::Token,
            [ask @ ("outcome" | "settle"), other] => {
                let other = self.character(other);
                let token = self.cast[other].token.expect("a token");
                if ask == "settle" { Op::Settle(token) } else { Op::Outcome(token) }
            }
            ["detach", ttl, ref rows @ ..] => {
                let rows = rows.iter().map(|row| row.split_once('=').expect("a key and a value"));
                let publish = rows.map(|(name, value)| (key(name), Value::from(value.to_owned()))).collect();
                Op::Detach { ttl: words::duration(ttl), secret: 1 + txn as u128, wait, publish }
            }
            ["find", name] => Op::FindHold(key(name)),
            [verb @ ("resume" | "guess"), other, ..] => {
                let other = self.character(other);
                let handle = self.cast[other].handle.expect("a handle");
                Op::Resume(if verb == "guess" { handle.with_secret(0) } else { handle })
            }
            ["available", name] => Op::Available(key(name)),
            ["extend", other, ttl] => {
                let other = self.character(other);
                Op::Extend { handle: self.cast[other].handle.expect("a handle"), ttl: words::duration(ttl) }
            }
            ["abort", other] => {
                let other = self.character(other);
                let status = self.cast[other].txn.and_then(|txn| self.world.txn_status(txn));
                let open = status.and_then(|status| status.identity).map(|txn| (txn.id, txn.primary));
                let (txn, group) =
                    open.or(self.cast[other].handle.map(|it| (it.txn, it.primary))).expect("a transaction");
                Op::Raw { group, layout: 0, request: Request::Abort { txn } }
            }
            ["announce", other, "to", shard] => {
                let other = self.character(other);
                let status = self.cast[other].txn.and_then(|txn| self.world.txn_status(txn));
                let txn = status.and_then(|status| status.identity).expect("a transaction").id;
                let request = Request::Resolve { txn, verdict: self.world.history.verdicts[&txn].0, carried: None };
                Op::Raw { group: self.group(shard).expect("a shard"), layout: self.world.newest_map().layout, request }
            }
            ["open", name] => Op::StartAt(Past::Name(name.into())),
            [verb @ ("keep" | "drop"), name] => {
                let (name, at) = (name.into(), self.world.txn_status(txn).expect("a transaction").start_ts);
                let keep_ms = words.duration("for").unwrap_or(3_600 * SECOND) / MS;
                let call = if verb == "keep" {
                    SnapshotCall::Keep { name, at, keep_ms }
                } else {
                    SnapshotCall::Drop { name, at }
                };
                Op::Raw { group: META, layout: 0, request: Request::Snapshot(0, call.into()) }
            }
            ["held", shard] => {
                let request = Request::Held { start: Key::new(), end: None, limit: 100 };
                Op::Raw { group: self.group(shard).expect("a shard"), layout: self.world.newest_map().layout, request }
            }
            ["date", "on", shard] => {
                let request = Request::Undated(leasehold_proto::format::New(
                    self.world.txn_status(txn).expect("a transaction").start_ts,
                ));
                Op::Raw { group: self.group(shard).expect("a shard"), layout: self.world.newest_map().layout, request }
            }
            ["stop", "at", step] => {
                let step = Step::ALL.into_iter().find(|it| format!("{it:?}") == step).expect("a step");
                return self.world.stop_at(txn, step);
            }
            ["go", "on"] => return self.world.thaw(txn),
            _ => panic!("{who} cannot {:?}", words.plain),
        };
        self.cast[app].running.insert(txn, op.clone());
        self.world.submit(txn, op);
    }

    pub(super) fn is_busy(&mut self, who: &str) -> bool {
        let app = self.character(who);
        !self.cast[app].running.is_empty()
    }

    fn begin(&mut self, app: usize, words: &Words) -> TxnIndex {
        let mut options = Options {
            pinned: words.plain.contains(&"pinned"),
            serializable: words.plain.contains(&"serializable"),
            ..Options::default()
        };
        options.lease_ms = words.duration("lease").map_or(options.lease_ms, |lease| (lease / MS) as u32);
        options.max_hold_ms = words.duration("hold").map(|hold| hold / MS);
        let attempt = words.number("attempt");
        options.nonce = attempt.map(|attempt| Nonce { random: words.number("run").map_or(7, u64::from), attempt });
        if let [.., "as", "of", other] = words.plain[..] {
            options.start_ts = self.first_read_of(other);
        }
        let txn = self.world.begin(app, options);
        self.cast[app].txn.replace(txn).into_iter().for_each(|last| self.world.end(last));
        if words.plain.contains(&"remotely") {
            self.give_sign(txn);
        }
        txn
    }

    pub(super) fn give_sign(&mut self, txn: TxnIndex) {
        let &TxnRecord { app, lease_ms, ended: None, .. } = &self.world.history.txns[txn] else { return };
        if self.world.is_alive(app) && !self.world.is_paused(app) {
            self.world.vouch(txn, 0);
        }
        self.signs.insert((self.world.now + heartbeat_interval_ms(lease_ms) * MS, txn));
    }

    fn follow(&mut self, app: usize, words: &[&str]) {
        let after = match words {
            ["from", other, ..] => self.first_read_of(other),
            _ => Timestamp::NONE,
        };
        let name = if let [.., "as", name] = *words { Some(name.to_owned()) } else { None };
        let number = |word: &str| word.parse::<usize>().expect("a number");
        let part = words.windows(4).find(|it| it[0] == "part").map_or((0, 1), |it| (number(it[1]) - 1, number(it[3])));
        let page = words.windows(2).find(|it| it[0] == "page").map_or(usize::MAX, |it| number(it[1]));
        let range = (Key::new(), None);
        self.world
            .subscribe(Habits { range, part, name, app: Some(app), pause: FEED_PAUSE, page, restless_until: 0 }, after);
    }

    fn first_read_of(&mut self, who: &str) -> Timestamp {
        let app = self.character(who);
        let read = self.world.history.txns.iter().filter(|txn| txn.app == app).find_map(|txn| txn.start_ts());
        read.expect("a character who has read")
    }

    pub(super) fn fed(&mut self, app: usize, fed: Result<Committed, Error>) {
        let heard = match fed {
            Ok(it) => format!("is fed {}", words::rows(it.writes.iter().map(|(key, value)| (key, value.as_ref())))),
            Err(error) => format!("fails ({})", error.kind().replace('_', " ")),
        };
        self.output.push(format!("{}: {heard}", self.cast[app].name));
    }

    pub(super) fn say(&mut self, txn: TxnIndex, what: String) {
        self.output.push(format!("{}: {what}", self.cast[self.world.history.txns[txn].app].name));
    }

    pub(super) fn hear(&mut self, txn: TxnIndex, result: Result<Answer, Error>) {
        let character = &mut self.cast[self.world.history.txns[txn].app];
        let op = character.running.remove(&txn).expect("an operation under way");
        if let Ok(Answer::Token(token)) | Err(Error::Unknown { token }) = result {
            character.token = Some(token);
        }
        if matches!(op, Op::Commit { .. } | Op::Rollback | Op::GiveBack) {
            character.txn.take_if(|current| *current == txn);
            self.world.end(txn);
        }
        let heard = match (op, result) {
            (Op::Lock { keys, .. }, Ok(Answer::Values(values))) => {
                format!(
                    "holds {}",
                    words::rows(keys.iter().zip(&values).map(|((key, _), value)| (key, value.as_ref())))
                )
            }
            (Op::LockFirst(groups), Ok(Answer::Group(Some((index, values))))) => {
                let rows = groups.group(index).zip(&values).map(|((key, _), value)| (key, value.as_ref()));
                format!("holds group {index}: {}", words::rows(rows))
            }
            (_, Ok(Answer::Group(None))) => "finds no group free".into(),
            (Op::Prelock { .. }, Ok(_)) => "prelocked".into(),
            (Op::Prelock { .. }, Err(Error::Unexpected { key })) => format!("may not prelock {}", plain(&key)),
            (Op::Unlock(_), Ok(_)) => "unlocked".into(),
            (_, Ok(Answer::Taken(rows))) => format!("holds {}", words::rows(rows.iter().map(|(k, v)| (k, v.as_ref())))),
            (Op::Get(keys), Ok(Answer::Values(values))) => {
                format!("reads {}", words::rows(keys.iter().zip(values.iter().map(Option::as_ref))))
            }
            (_, Ok(Answer::Rows(rows))) => format!("reads {}", words::rows(rows.iter().map(|(k, v)| (k, Some(v))))),
            (Op::Commit { .. }, Ok(_)) => "committed".into(),
            (Op::Take { key, amount, .. }, Ok(_)) => format!("has {amount} from {}", plain(&key)),
            (Op::Rollback, Ok(_)) => "rolled back".into(),
            (Op::GiveBack, Ok(_)) => "gave it back".into(),
            (_, Err(error)) if error == Error::given_back() => "is told to resume again".into(),
            (_, Ok(Answer::Outcome(Outcome::Committed(_)))) => "learns that it committed".into(),
            (_, Ok(Answer::Outcome(Outcome::RolledBack(why)))) => format!("learns that it {}", words::rolled_back(why)),
            (_, Ok(Answer::Outcome(Outcome::Undecided))) => "learns that it is undecided".into(),
            (_, Ok(Answer::Detached((handle, _)))) => {
                self.cast[self.world.history.txns[txn].app].handle = Some(handle);
                "detached".into()
            }
            (_, Ok(Answer::Found(None))) => "finds no hold".into(),
            (_, Ok(Answer::Found(Some(found)))) => {
                self.cast[self.world.history.txns[txn].app].handle = Some(found.handle);
                format!("finds {}, {} s left", plain(&found.value), (found.left + SECOND / 2) / SECOND)
            }
            (_, Ok(Answer::Extended(left))) => format!("extended, {} s left", (left + SECOND / 2) / SECOND),
            (_, Ok(Answer::Available(left))) => format!("could take {left}"),
            (Op::Resume(_), Ok(_)) => "resumed".into(),
            (Op::Raw { request: Request::Undated(at), .. }, Ok(Answer::Reply(ref reply)))
                if let Response::Undated(all) = &reply.response =>
            {
                leasehold_proto::Undated::around(&all.0, at.0)
                    .map_or("has a time of day", |_| "has no time of day")
                    .into()
            }
            (_, Ok(Answer::Reply(reply))) => match reply.response {
                Response::Held { keys, .. } => {
                    format!("sees held: {:?}", Vec::from_iter(keys.iter().map(|key| plain(key))))
                }
                Response::Decided(Verdict::RolledBack { reason, .. }) => {
                    format!("learns that it {}", words::rolled_back(reason))
                }
                Response::Decided(Verdict::Committed(_)) => "learns that it committed".into(),
                other => format!("hears {other:?}"),
            },
            (_, Ok(_)) => return,
            (_, Err(Error::RolledBack(why))) => words::rolled_back(why),
            (_, Err(Error::StaleWrite { key })) => format!("may not write {} unseen", plain(&key)),
            (_, Err(Error::Locked { key, .. })) => format!("{} is locked", plain(&key)),
            (_, Err(Error::LockTimeout { key, holder: None })) => format!("gives up on {} unanswered", plain(&key)),
            (_, Err(Error::Unexpected { key })) => format!("{} is not as expected", plain(&key)),
            (_, Err(error)) => format!("fails ({})", error.kind().replace('_', " ")),
        };
        self.say(txn, heard);
    }

    pub(super) fn name_of(&self, id: TxnId) -> &str {
        &self.cast[World::app_of(id)].name
    }

    /// Tells of the verdicts that a primary reaches by itself.
    pub(super) fn announce(&mut self, id: TxnId, verdict: Verdict) {
        if let Verdict::RolledBack {
            reason:
                why @ (AbortReason::Expired | AbortReason::NeverOpened | AbortReason::MaxHold | AbortReason::Rebooted(_)),
            ..
        } = verdict
        {
            self.output.push(format!("verdict: {} {}", self.name_of(id), words::rolled_back(why)));
        }
    }
}
