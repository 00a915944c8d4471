//! Draws a cluster's history, backups of it and restores of those, and compares each outcome with a model.
//!
//! A seed fixes what is done, but not how the processes interleave. `RESTORE_SEEDS=10..40` runs other seeds.

mod backup_support;
mod cli_support;

use backup_support::{bases, local, shared, start_held};
use cli_support::{Site, Talk, eventually, timestamp};
use rand::prelude::*;
use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::Duration;

const KEYS: u32 = 90;
const RESTORES: usize = 6;
const SEEDS_AT_ONCE: usize = 4;

/// Each value says when it was written. The flag says whether the row has a ttl.
type Rows = BTreeMap<String, (String, bool)>;
type Writes = BTreeMap<String, Option<(String, bool)>>;

fn draw_writes(rng: &mut SmallRng, count: usize, label: &str) -> Writes {
    let write = |_| {
        let key = rng.random_range(0..KEYS);
        // Long enough that a paced restore needs several batches.
        let row = rng.random_ratio(4, 5).then(|| (format!("{label:.<600}"), rng.random_ratio(1, 5)));
        (format!("{}/{key}", ["order", "price", "seat"][key as usize % 3]), row)
    };
    (0..count).map(write).collect()
}

fn apply(rows: &mut Rows, writes: &Writes) {
    for (key, row) in writes.clone() {
        _ = if let Some(row) = row { rows.insert(key, row) } else { rows.remove(&key) };
    }
}

fn commit(site: &Site, writes: &Writes) -> u64 {
    let mut shell = site.shell(&[]);
    shell.ok(&[
        "begin",
        &format!("lock nothing {}", Vec::from_iter(writes.keys().cloned()).join(" ")),
        "delete nothing",
    ]);
    for (key, row) in writes {
        shell.ok(&[&match row {
            Some((value, has_ttl)) => format!("put {key} {value}{}", if *has_ttl { " ttl 1h" } else { "" }),
            None => format!("delete {key}"),
        }]);
    }
    timestamp(&shell.ok(&["commit"])["commit_ts"])
}

#[track_caller]
fn assert_rows(site: &Site, expected: &Rows, what: &str) {
    let text = |field: &serde_json::Value| field.as_str().unwrap().to_owned();
    let lines = site.run(&["scan", "--json"]).lines();
    let found = Rows::from_iter(lines.iter().map(|it| (text(&it["key"]), (text(&it["value"]), it["ttl"] == 3600))));
    if let Some(key) = found.keys().chain(expected.keys()).find(|&key| found.get(key) != expected.get(key)) {
        let [found, expected] = [&found, expected].map(|it| it.get(key).map(|(it, ttl)| (it.trim_matches('.'), ttl)));
        panic!("{what}: {key} is {found:?}, and not {expected:?}");
    }
}

fn succeeds(mut command: Talk) -> bool {
    command.process.wait(Duration::from_secs(120)).expect("it hangs").success()
}

/// In the order of the names, as rsync does. A file that is renamed meanwhile is left out.
fn copy(from: &Path, to: &Path) {
    let Ok(entries) = from.read_dir() else { return drop(fs::copy(from, to)) };
    fs::create_dir_all(to).unwrap();
    let names = std::collections::BTreeSet::from_iter(entries.map(|it| it.unwrap().file_name()));
    names.iter().for_each(|name| copy(&from.join(name), &to.join(name)));
}

/// A cluster, all that it has ever held, and its backups.
struct Source {
    site: Site,
    history: BTreeMap<u64, Rows>,
    plain: Vec<String>,
    /// The last is being followed. Each is a copy of the one before.
    continuous: Vec<String>,
    followers: Vec<Talk>,
}

impl Source {
    fn draw(rng: &mut SmallRng) -> Source {
        let (site, history) = (Site::start(1, rng.random_range(1..4)), [(0, Rows::new())].into());
        let continuous = vec![[local, shared].choose(rng).unwrap()(&site, "live")];
        let mut source = Source { site, history, plain: Vec::new(), continuous, followers: Vec::new() };
        source.write(rng);
        source.follow();
        source.followers[0].line();
        for _ in 0..7 {
            source.write(rng);
            match rng.random_range(0..6) {
                0 => source.save(rng),
                1 => source.wait_for_a_base(),
                2 => source.follow_a_copy(rng),
                3 => source.follow(),
                4 => {
                    source.stop();
                    source.write(rng);
                    source.follow();
                }
                _ => {}
            }
            assert!(source.catch_up(rng), "no follower is left: {}", source.said());
        }
        source.stop();
        source
    }

    fn at(&self, moment: u64) -> &Rows {
        self.history.range(..=moment).next_back().unwrap().1
    }

    fn write(&mut self, rng: &mut SmallRng) -> u64 {
        let (writes, mut rows) = (draw_writes(rng, 40, &format!("v{}", self.history.len())), self.at(u64::MAX).clone());
        apply(&mut rows, &writes);
        let at = commit(&self.site, &writes);
        self.history.insert(at, rows);
        at
    }

    /// With a rival run.
    fn save(&mut self, rng: &mut SmallRng) {
        let place = [local, shared].choose(rng).unwrap()(&self.site, &format!("night{}", self.plain.len()));
        let runs = [(); 2].map(|()| Talk::start(self.site.command(&["backup", &place])));
        if !runs.map(succeeds).contains(&true) {
            self.site.ok(&["backup", &place]);
        }
        self.plain.push(place);
    }

    fn followed(&self) -> &str {
        self.continuous.last().unwrap()
    }

    /// Beside those that run already.
    fn follow(&mut self) {
        let mut command = self.site.command(&["backup", "--follow", self.followed(), "--base-every=1s"]);
        command.stderr(fs::File::options().append(true).create(true).open(local(&self.site, "said")).unwrap());
        self.followers.push(Talk::start(command));
    }

    fn said(&self) -> String {
        fs::read_to_string(local(&self.site, "said")).unwrap()
    }

    fn stop(&mut self) {
        self.followers.drain(..).for_each(|mut it| it.process.kill());
    }

    /// Says whether the backup has got a new write. If not, every follower has ended.
    fn catch_up(&mut self, rng: &mut SmallRng) -> bool {
        let at = self.write(rng).to_string();
        let look = || {
            self.followers.retain_mut(|it| it.process.wait(Duration::ZERO).is_none());
            (self.site.run(&["restore", self.followed(), "--check", "--until", &at]), self.followers.is_empty())
        };
        eventually(look, |(check, has_ended)| check.code == 0 || *has_ended).0.code == 0
    }

    fn wait_for_a_base(&self) {
        let before = bases(self.followed());
        eventually(|| bases(self.followed()), |now| *now != before);
    }

    fn follow_a_copy(&mut self, rng: &mut SmallRng) {
        let (original, copied) = (self.followed().to_owned(), format!("{}-copy", self.followed()));
        let [from, to] = [&original, &copied].map(|it| Path::new(it.trim_start_matches("file://")));
        fs::create_dir(to).unwrap();
        for stem in ["manifest", "changes", "base"] {
            if rng.random() {
                self.wait_for_a_base();
            }
            let names = from.read_dir().unwrap().map(|it| it.unwrap().file_name().into_string().unwrap());
            names.filter(|name| name.starts_with(stem)).for_each(|name| copy(&from.join(&name), &to.join(&name)));
        }
        self.stop();
        self.write(rng);
        self.continuous.push(copied.clone());
        self.follow();
        if !self.catch_up(rng) {
            let said = self.said();
            for stray in said.lines().last().unwrap().split_once("move away ").expect(&said).1.split(", ") {
                _ = fs::remove_file(to.join(stray)).or_else(|_| fs::remove_dir_all(to.join(stray)));
            }
            self.follow();
        }
        self.wait_for_a_base();
    }

    /// A backup, the flag that names a moment of it, and that moment.
    fn draw_moment(&self, rng: &mut SmallRng) -> (&str, Option<String>, u64) {
        let backup = self.plain.iter().chain(&self.continuous).choose(rng).unwrap();
        let end = timestamp(&self.site.report(&["restore", backup, "--check"])["timestamp"]);
        let (kind, pick) = (rng.random_range(0..3), rng.random::<u32>() as usize);
        if kind == 0 || self.plain.contains(backup) {
            return (backup, None, end);
        }
        let commits = Vec::from_iter(self.history.range(bases(backup)[0] + 1..=end).map(|(at, _)| *at));
        let at = commits[pick % commits.len()];
        if kind == 1 {
            (backup, Some(format!("--until={at}")), at)
        } else {
            (backup, Some(format!("--before={at}")), at - 1)
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mode {
    Empty,
    Overwrite,
    Shard,
    WholeShard,
    Prefix,
    DryRun,
}

impl Mode {
    fn flags(self) -> &'static [&'static str] {
        match self {
            Mode::Empty => &[],
            Mode::Overwrite => &["--overwrite"],
            Mode::Shard => &["--shard=0"],
            Mode::WholeShard => &["--shard=0", "--overwrite"],
            Mode::Prefix => &["--prefix=seat/"],
            Mode::DryRun => &["--prefix=seat/", "--dry-run"],
        }
    }

    /// The model: what a restore of `moment` may and must write to a cluster that has `rows`.
    fn writes(self, moment: &Rows, rows: &Rows, is_in_shard: impl Fn(&str) -> bool) -> Writes {
        let is_written = |key: &&String| match self {
            Mode::Empty | Mode::Overwrite => moment.contains_key(*key),
            Mode::Shard => is_in_shard(key) && !rows.contains_key(*key),
            Mode::WholeShard => is_in_shard(key) && moment.contains_key(*key),
            Mode::Prefix => key.starts_with("seat/") && moment.get(*key) != rows.get(*key),
            Mode::DryRun => false,
        };
        moment.keys().chain(rows.keys()).filter(is_written).map(|key| (key.clone(), moment.get(key).cloned())).collect()
    }
}

fn restore(rng: &mut SmallRng, source: &Source, mode: Mode) {
    let (target, runtime) = (Site::start(1, rng.random_range(1..4)), tokio::runtime::Runtime::new().unwrap());
    let db = runtime.block_on(leasehold::Client::connect(target.cluster.endpoints())).unwrap();
    let (backup, until, moment) = source.draw_moment(rng);
    let args = [&["restore", backup, "--rate-mib=1"], until.as_deref().as_slice(), mode.flags()].concat();
    let (what, mut rows) = (args.join(" "), Rows::new());
    let own = draw_writes(rng, if mode == Mode::Empty { 0 } else { 30 }, "own");
    let began = commit(&target, &own);
    apply(&mut rows, &own);
    let writes = mode.writes(source.at(moment), &rows, |key| db.map().shard_of(key.as_bytes()) == 0);
    apply(&mut rows, &writes);

    // A lock keeps the restore from ending while all the rest happens.
    let mut meanwhile = draw_writes(rng, if mode == Mode::Empty { 0 } else { 20 }, "meanwhile");
    meanwhile.retain(|key, _| match mode {
        Mode::Shard => true,
        Mode::Prefix => !key.starts_with("seat/"),
        _ => !writes.contains_key(key),
    });
    let [is_killed, has_rival, buys] = [(); 3].map(|()| rng.random());
    let mut runs = Vec::new();
    if let Some(key) = writes.keys().choose(rng) {
        let (first, [mut gate]) = start_held(&target, &args, [key]);
        runs.push(first);
        let wait_for_runs = |count: usize| {
            let is_awaited = |lock: &serde_json::Value| lock["key"] == **key && lock["waiting"] == count;
            eventually(|| target.report(&["locks"]), |it| it["locks"].as_array().unwrap().iter().any(is_awaited));
        };
        wait_for_runs(1);
        meanwhile.remove(key);
        if mode == Mode::Empty {
            assert_eq!(target.report(&["scan"])["kind"], "damaged", "{what}");
            for (key, (value, _)) in &rows {
                match runtime.block_on(async { db.snapshot().await?.get(key).await }) {
                    Err(leasehold::Error::Damaged { .. }) => {}
                    seen => assert!(seen == Ok(Some(value.clone().into())), "{what}: {key} is {seen:?} on the way"),
                }
            }
        } else {
            commit(&target, &meanwhile);
        }
        if is_killed {
            runs.remove(0).process.kill();
        }
        runs.extend((is_killed || has_rival).then(|| Talk::start(target.command(&args))));
        // One that began after the other's end would be a new restore, and bring the deleted rows back.
        if mode == Mode::Shard && runs.len() == 2 {
            wait_for_runs(2);
        }
        if mode == Mode::Shard && buys {
            gate.txn.put(key, "meanwhile");
            meanwhile.insert(key.clone(), Some(("meanwhile".into(), false)));
        }
        if mode == Mode::Shard && rng.random() {
            target.ok(&["split", "--to", "6"]);
        }
        gate.commit();
        apply(&mut rows, &meanwhile);
    } else {
        runs.push(Talk::start(target.command(&args)));
    }
    assert!(Vec::from_iter(runs.into_iter().map(succeeds)).contains(&true), "{what}: no run has succeeded");
    assert_rows(&target, &rows, &what);

    // Only the feed of a cluster whose marker says so may show other versions on the way.
    let ended = commit(&target, &Writes::new());
    let from = leasehold::Cursor::after(db.map().cluster, leasehold::Timestamp(began));
    let mut feed = runtime.block_on(db.watch_with(.., leasehold::WatchOptions::default().since(from))).unwrap();
    while mode != Mode::Empty && feed.cursor().complete_through().0 < ended {
        for (key, value) in runtime.block_on(feed.next_batch()).unwrap().into_iter().flat_map(|it| it.writes) {
            let key = str::from_utf8(&key).unwrap();
            let has_it =
                |it: &Writes| it.get(key).is_some_and(|row| row.as_ref().map(|it| it.0.as_bytes()) == value.as_deref());
            assert!(
                key == "nothing" || has_it(&writes) || has_it(&meanwhile),
                "{what}: {key} was {value:?} on the way"
            );
        }
    }
}

fn run(seed: u64) {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let source = Source::draw(rng);
    for _ in 0..RESTORES {
        use Mode::*;
        let mode = *[Empty, Overwrite, Shard, Shard, WholeShard, Prefix, DryRun].choose(rng).unwrap();
        restore(rng, &source, mode);
    }
}

#[test]
fn whatever_befalls_a_backup_and_its_restore_the_rows_are_the_models() {
    let seeds = std::env::var("RESTORE_SEEDS").unwrap_or("0..4".into());
    let (first, end) = seeds.split_once("..").unwrap();
    for seeds in Vec::from_iter(first.parse::<u64>().unwrap()..end.parse().unwrap()).chunks(SEEDS_AT_ONCE) {
        std::thread::scope(|scope| {
            for &seed in seeds {
                std::thread::Builder::new()
                    .name(format!("seed {seed}"))
                    .spawn_scoped(scope, move || run(seed))
                    .unwrap();
            }
        });
    }
}
