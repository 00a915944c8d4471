//! A continuous backup that an earlier release began.

mod backup_support;
mod cli_support;

use backup_support::{bases, follow, local};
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
