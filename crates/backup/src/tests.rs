use crate::*;
use anyhow::Result;
use leasehold_coordinator::Cursor;
use leasehold_proto::{Key, Timestamp, slot};
use std::collections::BTreeMap;
use std::fs;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use tempfile::{TempDir, tempdir};

fn secret(text: &str) -> Result<Secret> {
    let file = tempfile::NamedTempFile::new()?;
    fs::write(&file, text)?;
    Secret::read(file.path())
}

fn stores() -> [(TempDir, Store); 2] {
    let [folder, shared] = [(); 2].map(|()| tempdir().unwrap());
    let stores = (Store::Folder(folder.path().into()), Store::bucket(&format!("file://{}", shared.path().display())));
    [(folder, stores.0), (shared, stores.1.unwrap())]
}

fn files(path: &Path) -> Vec<PathBuf> {
    path.read_dir().map_or(vec![path.into()], |entries| entries.flat_map(|it| files(&it.unwrap().path())).collect())
}

fn number(at: u64) -> Key {
    format!("secret {at}").into()
}

/// Two rows, which both hold the timestamp.
async fn write_base(archive: &Archive, generation: Generation, at: u64) -> Result<Kept> {
    let (mut end, at, value) = (Position::default(), Timestamp(at), number(at));
    let journal = Journal::open(archive, &generation.base(), end)?;
    let begun = Begun { cluster: 1, at, skipped: vec![], parts: vec![], unread: vec![], slots: None };
    end = journal.append(end, journal.entry(end, &BaseEntry::Begin(begun))?).await?;
    for key in ["a", "b"] {
        let mut rows = Rows::default();
        rows.push(key.as_bytes(), &value, None);
        let part = journal.put(vec![rows.seal(archive.seal).await?]).await?.remove(0);
        let saved = BaseEntry::Saved { parts: vec![rows.stored(part, (0, 1))], unread: vec![] };
        end = journal.append(end, journal.entry(end, &saved)?).await?;
    }
    end = journal.append(end, journal.entry(end, &BaseEntry::End { slots: BTreeMap::new() })?).await?;
    Ok(Kept { generation, summary: Summary { timestamp: at, rows: 2, bytes: 0 }, end, micros: 0 })
}

/// Bases at 10 and 13, and a commit at each of 11 to 14. The second generation begins after 12.
async fn follow(archive: &Archive) -> Result<()> {
    follow_with(archive, &[(1, 10, 11..=12), (2, 13, 13..=14)]).await
}

/// Each generation has a number, a base and commits. The one that reaches 12 ends there.
async fn follow_with(archive: &Archive, generations: &[(u32, u64, RangeInclusive<u64>)]) -> Result<()> {
    let mut manifest = Manifest::default();
    for (generation, base, commits) in generations.iter().cloned() {
        let generation = Generation(generation);
        manifest.bases.push(write_base(archive, generation, base).await?);
        let mut end = Position::default();
        let journal = Journal::open(archive, &generation.changes(), end)?;
        for at in commits {
            let (mut segment, cursor) = (Segment::after(Timestamp(at - 1)), Cursor::after(1, Timestamp(at)));
            ["a", "b"].into_iter().for_each(|key| segment.push(Timestamp(at), &key.into(), Some(&number(at)), None));
            let stored = journal.put(segment.seal(archive).await?).await?;
            let synced = Synced {
                parts: segment.stored(stored),
                readings: vec![],
                cursor,
                is_last: at == 12,
                undated: Default::default(),
            };
            end = journal.append(end, journal.entry(end, &synced)?).await?;
            manifest.followed = Some(Followed { generation, end, cursor });
        }
    }
    manifest.publish(archive).await
}

async fn checked(store: &Store, secret: Option<&Secret>) -> Result<Contents> {
    let mut contents = Contents::read(store.clone(), secret).await?;
    contents.check(2, drop).await.map(|()| contents)
}

async fn refusal(store: &Store, secret: Option<&Secret>) -> String {
    format!("{:#}", checked(store, secret).await.and_then(|it| it.expect_whole()).unwrap_err())
}

/// The moments that it offers, each of which must come out right.
async fn moments(contents: &Contents) -> Vec<u64> {
    let mut moments = Vec::new();
    for plan in (9..=15).filter_map(|at| contents.plan(Timestamp(at)).ok()) {
        let mut found = BTreeMap::new();
        for part in &plan.base.parts {
            let body = contents.archive.read(&part.part).await.unwrap();
            found.extend(rows(&body).map(Result::unwrap).map(|(key, value, _)| (key.to_vec(), value.to_vec())));
        }
        for part in &plan.changes {
            let body = contents.archive.read(&part.part).await.unwrap();
            let wanted = writes(&body).map(Result::unwrap).filter(|(at, ..)| *at <= plan.until);
            found.extend(wanted.map(|(_, key, value, _)| (key.to_vec(), value.unwrap().to_vec())));
        }
        assert_eq!(Vec::from_iter(found.into_values()), vec![number(plan.until.0); 2]);
        moments.push(plan.until.0);
    }
    moments
}

#[tokio::test]
async fn every_flipped_byte_and_every_cut_of_a_file_is_refused() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let store = Store::file(file.reopen().unwrap());
    assert!(Archive::find(store.clone(), None).await.unwrap().is_none());
    write_base(&Archive::new(store.clone(), None), Generation::FIRST, 10).await.unwrap();
    assert_eq!(moments(&checked(&store, None).await.unwrap()).await, [10]);
    let whole = fs::read(&file).unwrap();
    for index in 0..whole.len() {
        let mut flipped = whole.clone();
        flipped[index] ^= 1 << (index % 8);
        for bytes in [flipped, whole[..index].into(), whole[index + 1..].into(), [&whole, &whole[..=index]].concat()] {
            std::os::unix::fs::FileExt::write_all_at(file.as_file(), &bytes, 0).unwrap();
            file.as_file().set_len(bytes.len() as u64).unwrap();
            assert!(checked(&store, None).await.is_err(), "byte {index}");
        }
    }
}

#[tokio::test]
async fn a_missing_damaged_or_foreign_file_is_named_and_costs_only_the_moments_that_need_it() {
    for ((folder, store), (other_folder, other)) in stores().into_iter().zip(stores()) {
        follow(&Archive::new(store.clone(), None)).await.unwrap();
        follow(&Archive::new(other, None)).await.unwrap();
        assert_eq!(moments(&checked(&store, None).await.unwrap()).await, [10, 11, 12, 13, 14]);
        let all = files(folder.path());
        for (path, sibling) in all.iter().zip(all.iter().cycle().skip(1)) {
            let name = path.strip_prefix(&folder).unwrap().to_str().unwrap();
            let (whole, journal) = (fs::read(path).unwrap(), name.split('/').next().unwrap());
            let mut flipped = whole.clone();
            flipped[whole.len() / 2] ^= 1;
            let foreign = fs::read(&files(&other_folder.path().join(journal))[0]).ok();
            for bytes in [None, Some(vec![]), Some(whole[..60].into()), Some(flipped), foreign, fs::read(sibling).ok()]
            {
                let is_foreign_manifest = name == MANIFEST && bytes.as_ref().is_some_and(|it| it.len() > 60);
                bytes.map_or_else(|| fs::remove_file(path), |bytes| fs::write(path, bytes)).unwrap();
                let refusal = refusal(&store, None).await;
                if is_foreign_manifest && refusal.contains("another backup") {
                    continue;
                }
                assert!(refusal.contains(if name.contains("parts") { name } else { journal }), "{name}: {refusal}");
                let left = moments(&checked(&store, None).await.unwrap()).await;
                let kept: &[u64] = match journal {
                    "base" => &[13, 14],
                    "changes" => &[10, 13, 14],
                    "changes.2" => &[10, 11, 12, 13],
                    _ => &[10, 11, 12, 13, 14],
                };
                assert!(kept.iter().all(|at| left.contains(at)), "{name}: {left:?}");
            }
            fs::write(path, whole).unwrap();
        }
    }
}

#[tokio::test]
async fn a_base_and_commits_that_do_not_join_are_named_and_offer_no_moment_across_the_gap() {
    let early_base = "base.2: the commits from its timestamp 11 to 12 are not in changes.2";
    let apart = "changes.2: it does not begin where changes ends";
    for (generations, named, left) in [
        (&[(1, 10, 11..=12), (2, 11, 13..=14)][..], early_base, &[10, 11, 12, 13, 14][..]),
        (&[(2, 11, 13..=14)], early_base, &[]),
        (&[(1, 10, 11..=12), (2, 15, 14..=15)], apart, &[10, 11, 12, 15]),
        (&[(1, 10, 11..=12), (2, 11, 11..=11)], apart, &[10, 11, 12]),
    ] {
        for (_folder, store) in stores() {
            follow_with(&Archive::new(store.clone(), None), generations).await.unwrap();
            let refusal = refusal(&store, None).await;
            assert!(refusal.contains(named), "{refusal}");
            let offered =
                if let Ok(contents) = checked(&store, None).await { moments(&contents).await } else { vec![] };
            assert_eq!(offered, left);
        }
    }
}

/// As 0.4.0 leaves a backup once `--retain` has deleted the generation before. That one's commits ended with one at `begins`, and
/// the next entry has none. The times are in milliseconds, and the base is at 1,000. Gives the doubts at the base and at the end.
async fn doubts_after_retain(begins: u64, first_entry: u64) -> [Option<u64>; 2] {
    let [(_folder, store), _] = stores();
    let (archive, generation, start) = (Archive::new(store.clone(), None), Generation(2), Position::default());
    let [base, begins, first] = [1_000, begins, first_entry].map(|millis| Timestamp::from_tick(millis * 1_000));
    follow_with(&archive, &[(1, begins.0 - 1, begins.0..=begins.0)]).await.unwrap();
    let bases = vec![write_base(&archive, generation, base.0).await.unwrap()];
    let (journal, cursor) = (Journal::open(&archive, "changes.2", start).unwrap(), Cursor::after(1, first));
    let quiet = journal
        .entry(start, &Synced { parts: vec![], readings: vec![], cursor, is_last: false, undated: Default::default() });
    let end = journal.append(start, quiet.unwrap()).await.unwrap();
    Manifest { bases, followed: Some(Followed { generation, end, cursor }) }.publish(&archive).await.unwrap();
    for name in ["base", "changes"] {
        store.remove(name).await.unwrap();
    }
    let contents = checked(&store, None).await.unwrap();
    assert_eq!(contents.doubted(), (first > base).then_some(generation));
    [base, contents.through()].map(|until| Some(contents.plan(until).unwrap().in_doubt_until?.tick() / 1_000))
}

#[tokio::test]
async fn commits_whose_start_is_not_stored_are_in_doubt_if_their_first_entry_ends_after_the_base() {
    assert_eq!(doubts_after_retain(800, 900).await, [None, None]);
    assert_eq!(doubts_after_retain(990, 1_000).await, [None, None]);
    assert_eq!(doubts_after_retain(990, 1_400).await, [None, Some(1_400)]);
    assert_eq!(doubts_after_retain(4_800, 5_000).await, [None, Some(5_000)]);
}

/// What is left is just what a sound backup above leaves.
#[tokio::test]
async fn a_gap_of_under_two_seconds_is_in_doubt_too() {
    assert_eq!(doubts_after_retain(1_200, 1_400).await, [None, Some(1_400)], "the gap has escaped");
}

#[tokio::test]
async fn a_generation_is_begun_by_its_first_entry_and_not_by_a_part() {
    for (_folder, store) in stores() {
        let (archive, mut rows) = (Archive::new(store, None), Rows::default());
        follow(&archive).await.unwrap();
        let next = Journal::open(&archive, "changes.3", Position::default()).unwrap();
        next.put(vec![rows.seal(archive.seal).await.unwrap()]).await.unwrap();
        assert_eq!(archive.generations_after(Generation::FIRST).await.unwrap(), [Generation(2)].into());
    }
}

#[tokio::test]
async fn a_damaged_manifest_costs_no_later_moment_although_the_oldest_generation_is_half_deleted() {
    for deleted in ["base/journal/0000000001", "changes/journal/0000000001"] {
        let [_, (folder, store)] = stores();
        follow(&Archive::new(store.clone(), None)).await.unwrap();
        fs::remove_file(folder.path().join(deleted)).unwrap();
        fs::write(folder.path().join(MANIFEST), "garbage").unwrap();
        assert!(moments(&checked(&store, None).await.unwrap()).await.ends_with(&[13, 14]), "{deleted}");
    }
}

#[tokio::test]
async fn of_two_runs_in_one_journal_the_one_with_the_manifest_counts_and_the_other_fails() {
    let [_, (_folder, store)] = stores();
    let archive = Archive::new(store.clone(), None);
    let first = write_base(&archive, Generation::FIRST, 10).await.unwrap();
    let (journal, slots) = (Journal::open(&archive, "base", first.end).unwrap(), Some(BTreeMap::new()));
    let anew = Begun { cluster: 1, at: Timestamp(14), skipped: vec![], parts: vec![], unread: vec![], slots };
    let end = journal.append(first.end, journal.entry(first.end, &BaseEntry::Begin(anew)).unwrap()).await.unwrap();
    for (base, wins) in [(first, true), (Kept { end, ..first }, false), (Kept { micros: 7, ..first }, true)] {
        assert_eq!(Manifest { bases: vec![base], followed: None }.create(&archive).await.is_ok(), wins);
    }
    assert_eq!(moments(&checked(&store, None).await.unwrap()).await, [10]);
}

#[tokio::test]
async fn an_encrypted_backup_shows_no_row_and_opens_only_with_its_key() {
    let [key, same, other] = ["k".repeat(32), "k".repeat(32) + "\r\n", "o".repeat(32)].map(|it| secret(&it).unwrap());
    assert!(secret("short").is_err());
    for ((folder, store), (plain_folder, plain)) in stores().into_iter().zip(stores()) {
        follow(&Archive::new(store.clone(), Some(&key))).await.unwrap();
        follow(&Archive::new(plain.clone(), None)).await.unwrap();
        let shows = |file: &PathBuf| fs::read(file).unwrap().windows(6).any(|it| it == b"secret");
        assert_eq!([&folder, &plain_folder].map(|it| files(it.path()).iter().any(shows)), [false, true]);
        assert_eq!(moments(&checked(&store, Some(&same)).await.unwrap()).await.len(), 5);
        assert!(refusal(&store, None).await.contains("give its --key-file"));
        assert!(refusal(&store, Some(&other)).await.contains("another key"));
        assert!(refusal(&plain, Some(&key)).await.contains("not encrypted"));
    }
}

#[tokio::test]
async fn a_folder_that_is_taken_for_a_bucket_or_the_reverse_is_not_called_damaged() {
    let [(folder, plain), (shared, bucket)] = stores();
    for store in [plain, bucket] {
        follow(&Archive::new(store, None)).await.unwrap();
    }
    assert!(refusal(&Store::Folder(shared.path().into()), None).await.contains("give file:///"));
    let url = format!("file://{}", folder.path().display());
    assert!(refusal(&Store::bucket(&url).unwrap(), None).await.contains("give its plain path"));
}

#[tokio::test]
async fn only_one_writer_gets_a_buckets_manifest_or_next_entry_and_may_repeat_it() {
    let [_, (_folder, store)] = stores();
    let (start, archive) = (Position::default(), Archive::new(store.clone(), None));
    for (writer, is_first) in [(&archive, true), (&Archive::new(store, None), false), (&archive, true)] {
        assert_eq!(Manifest::default().create(writer).await.is_ok(), is_first);
    }
    let journal = Journal::open(&archive, "changes", start).unwrap();
    let [ours, theirs] = [(); 2].map(|()| journal.entry(start, &7).unwrap());
    assert_eq!(journal.append(start, ours.clone()).await.unwrap(), journal.append(start, ours).await.unwrap());
    assert!(journal.append(start, theirs).await.unwrap_err().to_string().contains("another backup"));
}

#[tokio::test]
async fn a_replaced_writer_cannot_put_its_manifest_back() {
    let [_, (_folder, store)] = stores();
    let archive = Archive::new(store, None);
    follow(&archive).await.unwrap();
    let old = Manifest::read(&archive).await.unwrap().unwrap();
    let new = Manifest { followed: old.followed.map(Followed::next), ..old.clone() };
    new.advance(&archive).await.unwrap();
    assert!(old.advance(&archive).await.is_err());
    assert_eq!(Manifest::read(&archive).await.unwrap(), Some(new));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn nor_can_one_that_is_paused_between_its_check_and_its_write() {
    let [_, (folder, Store::Bucket(bucket))] = stores() else { unreachable!() };
    bucket.put(MANIFEST, vec!["first".into()]).await.unwrap();
    let successor = bucket.swap(MANIFEST, |_| Ok(true), "successor's".into());
    let overtake = || tokio::runtime::Handle::current().block_on(successor);
    let pause = |_: &[u8]| tokio::task::block_in_place(overtake).map(|()| true);
    assert!(bucket.swap(MANIFEST, pause, "late".into()).await.unwrap_err().is::<Refused>());
    assert_eq!(bucket.get(MANIFEST, None).await.unwrap().unwrap(), "successor's");
    assert_eq!(files(folder.path()).len(), 1);
}

#[tokio::test]
async fn a_segment_has_more_parts_the_larger_it_is_and_each_write_is_in_that_of_its_slot() {
    let archive = Archive::new(Store::file(tempfile::tempfile().unwrap()), None);
    let (journal, value) = (Journal::open(&archive, "changes", Position::default()).unwrap(), vec![0; 2_000].into());
    for (count, expected) in [(0, 0), (3, 1), (1_200, 4), (20_000, LANES)] {
        let mut segment = Segment::after(Timestamp(0));
        (1..=count).for_each(|at| segment.push(Timestamp(at), &number(at), (at % 2 == 0).then_some(&value), None));
        let stored = journal.put(segment.seal(&archive).await.unwrap()).await.unwrap();
        let parts = segment.stored(stored);
        assert_eq!((parts.len(), parts.iter().map(|it| it.writes).sum()), (expected, count));
        for part in parts {
            let body = archive.read(&part.part).await.unwrap();
            let writes = Vec::from_iter(writes(&body).map(Result::unwrap));
            assert!(writes.is_sorted() && writes.iter().all(|(_, key, ..)| part.slots.contains(&slot(key))));
            let deletes = writes.iter().filter(|(.., value, _)| value.is_none()).count();
            assert_eq!((writes.len() as u64, deletes as u64), (part.writes, part.deletes));
        }
    }
}

#[test]
fn a_location_is_a_path_unless_it_has_a_scheme() {
    let parse = |text: &str| Location::parse(text.into()).ok();
    assert_eq!(parse("S3://bucket/a/b/"), Some(Location::Url("s3://bucket/a/b".into())));
    assert_eq!(parse("./s3://bucket"), Some(Location::Path("./s3://bucket".into())));
    assert_eq!(
        ["s3:/bucket", "s3://", "s3://id:secret@bucket/a", "file://relative", "gs://bucket"].map(parse),
        [const { None }; 5]
    );
}

#[tokio::test]
async fn an_entry_of_a_later_format_is_named_and_does_not_pass_for_a_torn_end() {
    let later = leasehold_proto::format::NEWEST + 1;
    for (_dir, store) in stores() {
        let archive = Archive::new(store.clone(), None);
        follow(&archive).await.unwrap();
        let Followed { generation, end, .. } = Manifest::read(&archive).await.unwrap().unwrap().followed.unwrap();
        let journal = Journal::open(&archive, &generation.changes(), end).unwrap();
        let body = [leasehold_proto::format::tagged(&end.link(&journal.name)), vec![0xfe, 0, later]].concat();
        journal.append(end, archive.seal.close(frame::Kind::Entry, &body).unwrap()).await.unwrap();
        let error = checked(&store, None).await.err().unwrap();
        assert!(format!("{error:#}").contains(&format!("it has format {later}")), "{error:#}");
    }
}
