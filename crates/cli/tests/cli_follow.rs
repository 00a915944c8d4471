//! A continuous backup that goes on from an awkward state.

mod backup_support;
mod cli_support;

use backup_support::{bases, follow, kept, local};
use cli_support::{Site, Talk, eventually};
use leasehold::{Cursor, Timestamp};
use leasehold_backup::{Archive, Followed, Generation, Journal, Manifest, Position, Store, Synced};

/// Leaves its last base, and a first entry without commits that ends just after that, as 0.4.0 did with `--retain`.
async fn hide_start(folder: &str) -> anyhow::Result<()> {
    let archive = Archive::find(Store::Folder(folder.into()), None).await?.unwrap();
    let Manifest { mut bases, followed } = Manifest::read(&archive).await?.unwrap();
    let (base, start) = (bases.pop().unwrap(), Position::default());
    for name in archive.store.names().await? {
        if Generation::of(&name).is_some_and(|it| it != base.generation) {
            archive.store.remove(&name).await?;
        }
    }
    let cursor = Cursor::after(followed.unwrap().cursor.cluster, Timestamp(base.summary.timestamp.0 + 1));
    let journal = Journal::open(&archive, &base.generation.changes(), start)?;
    let first = Synced { parts: Vec::new(), readings: Vec::new(), cursor, is_last: false, undated: Default::default() };
    let end = journal.append(start, journal.entry(start, &first)?).await?;
    let followed = Some(Followed { generation: base.generation, end, cursor });
    Manifest { bases: vec![base], followed }.publish(&archive).await
}

#[test]
fn a_backup_that_cannot_show_its_start_is_doubted_and_gets_a_new_base_at_once() {
    let site = Site::start(1, 1);
    let (folder, runtime) = (&local(&site, "live"), tokio::runtime::Runtime::new().unwrap());
    site.ok(&["put", "seat", "ann"]);
    let mut first = Talk::start(site.command(&["backup", "--follow", folder, "--base-every", "1s"]));
    first.line();
    eventually(|| bases(folder).len(), |&count| count > 1);
    first.process.kill();
    // The cluster must still have what follows the base.
    let consumer = std::fs::read_to_string(format!("{folder}/consumer")).unwrap();
    site.ok(&["drop-consumer", consumer.trim()]);
    runtime.block_on(hide_start(folder)).unwrap();
    assert!(site.refused(&["restore", folder, "--check"]).contains("--incomplete"));

    let _second = follow(&site, folder);
    eventually(|| bases(folder).len(), |&count| count == 2);
    eventually(|| site.run(&["restore", folder, "--check"]), |ran| ran.code == 0);
}

#[test]
fn a_base_that_a_wrong_clock_has_dated_ahead_is_replaced_and_dropped_in_time() {
    let site = Site::start(1, 1);
    let (folder, runtime) = (&local(&site, "live"), tokio::runtime::Runtime::new().unwrap());
    let mut first = Talk::start(site.command(&["backup", "--follow", folder, "--base-every", "1s"]));
    first.line();
    eventually(|| bases(folder).len(), |&count| count > 1);
    first.process.kill();
    let date_ahead = async {
        let archive = Archive::find(Store::Folder(folder.into()), None).await?.unwrap();
        let mut manifest = Manifest::read(&archive).await?.unwrap();
        manifest.bases.iter_mut().for_each(|base| base.micros += 30 * 86_400_000_000);
        manifest.publish(&archive).await
    };
    runtime.block_on(date_ahead).unwrap();

    let last = *bases(folder).last().unwrap();
    let _second = Talk::start(site.command(&["backup", "--follow", folder, "--retain", "1s"]));
    eventually(|| bases(folder)[0], |&oldest| oldest > last);
}

#[cfg(target_os = "linux")]
#[test]
fn a_shorter_retention_frees_a_target_that_has_no_byte_left() {
    prune_a_full_target(|first, _| first.process.kill());
}

/// journal/bugs/full-target-cannot-be-pruned.md. 0.5.0 kept no reserve.
#[cfg(target_os = "linux")]
#[test]
#[should_panic(expected = "nothing is pruned")]
fn a_shorter_retention_frees_a_target_that_an_earlier_release_has_filled() {
    prune_a_full_target(|first, folder| {
        // A kill could leave a journal's tail, which would be room.
        first.process.terminate();
        eventually(|| first.process.exit_status(), Option::is_some);
        std::fs::remove_file(format!("{folder}/reserve")).unwrap();
    });
}

#[cfg(target_os = "linux")]
fn prune_a_full_target(stop: fn(&mut Talk, &str)) {
    let site = Site::start(1, 1);
    let mut mount = std::process::Command::new("unshare");
    let script = r#"mkdir -p "$0/live" && mount -t tmpfs -o size=16m tmpfs "$0" && echo "/proc/$$/root$0" && exec cat"#;
    mount.args(["-rm", "sh", "-c", script, &local(&site, "disk")]);
    let mut mount = Talk::start(mount);
    let disk = mount.line();
    let folder = &format!("{disk}/live");
    let mut first = Talk::start(site.command(&["backup", "--follow", folder, "--base-every", "1s"]));
    first.line();
    eventually(|| bases(folder).len(), |&count| count > 3);
    stop(&mut first, folder);
    let (before, mut filler) = (bases(folder), std::fs::File::create(format!("{disk}/filler")).unwrap());
    // What the kill has left would be room.
    _ = std::fs::remove_file(format!("{folder}/manifest.next"));
    std::io::copy(&mut std::io::repeat(1), &mut filler).unwrap_err();

    let mut second = Talk::start(site.command(&["backup", "--follow", folder, "--retain=1s", "--base-every=1h"]));
    let is_pruned = || !bases(folder).contains(&before[0]);
    eventually(|| second.process.exit_status().is_some() || is_pruned(), |&is_over| is_over);
    assert!(is_pruned(), "nothing is pruned");
    assert!(second.line().starts_with("Following"));
    kept(&site, folder, "seat");
}

#[test]
fn a_backup_that_is_cut_off_says_so_and_says_when_it_has_caught_up() {
    let mut site = Site::start(1, 1);
    let log = site.folder.path().join("log");
    let mut command = site.command(&["backup", "--follow", &local(&site, "live")]);
    command.stderr(std::fs::File::create(&log).unwrap());
    let mut backup = Talk::start(command);
    backup.line();
    site.cluster.pause(0);
    let says = |words| eventually(|| std::fs::read_to_string(&log).unwrap(), |said| said.contains(words));
    says("s behind the cluster");
    site.cluster.resume(0);
    says("It has caught up.");
}
