//! Turns one line of input into a statement.

use crate::spelling::{self, spell};
use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use std::time::Duration;

pub const HELP: &str = r#"begin [pinned]     start a transaction, which reads the state as of now
begin serializable the same, and its commit fails if anything that it has read has changed
lock KEY...        lock the keys, wait in line if need be, and show their values
lock-first KEY... | KEY...
                   lock the first of these groups whose keys are all unlocked and absent
unlock KEY...      free the keys, and drop their writes
get KEY            show a value
put KEY VALUE      write a value
put KEY VALUE ttl TIME
                   the same, and have the row deleted after TIME
delete KEY         delete a row
add KEY N          add N to a number at the commit, without a lock; an absent row is 0
take KEY N         reserve N of a number now, unless it could fall below 0; the commit subtracts it
available KEY      show how much of a number another could take now
scan START [END]   show the rows from START up to, but not including, END
rscan START [END]  the same rows, highest key first
held START [END]   show which keys of that range are locked, by anybody
detach TIME        keep the transaction for TIME without this shell, and show its handle
detach TIME publish KEY VALUE...
                   the same, and everybody sees these rows for as long as it has their keys
find-hold KEY      show the value, the time left and the handle of the hold that publishes KEY
resume HANDLE      take over a detached transaction
extend HANDLE TIME keep a detached transaction for at least TIME from now
commit             commit the transaction
rollback           undo the transaction and free its locks
help               show this
exit               leave, rolling back an open transaction or giving back a resumed one

Outside a transaction, put, delete, add and take commit at once.
Locking a key that a later commit has held moves a transaction forward in time,
unless it is pinned or a row that it read has changed.
Quote a word that has spaces or is empty. Write any byte as \xNN, and a backslash as \\."#;

/// `start` is none of the shell's, but SQL's.
const OPENING_VERBS: [&str; 3] = ["begin", "start", "resume"];
const OTHER_VERBS: [&str; 18] = [
    "lock",
    "lock-first",
    "unlock",
    "get",
    "put",
    "delete",
    "add",
    "take",
    "available",
    "scan",
    "rscan",
    "held",
    "detach",
    "find-hold",
    "extend",
    "commit",
    "rollback",
    "help",
];
/// An editor may show these as the end of a line.
const OTHER_BREAKS: [char; 5] = ['\u{b}', '\u{c}', '\u{85}', '\u{2028}', '\u{2029}'];

#[derive(Clone, Debug, PartialEq)]
pub enum Statement {
    Begin {
        pinned: bool,
        serializable: bool,
    },
    Lock(Vec<Bytes>),
    LockFirst(Vec<Vec<Bytes>>),
    Unlock(Vec<Bytes>),
    Get(Bytes),
    Put(Bytes, Bytes),
    PutWithTtl(Bytes, Bytes, Duration),
    Delete(Bytes),
    Add(Bytes, i64),
    Take(Bytes, u64),
    Available(Bytes),
    Scan(Bytes, Option<Bytes>),
    ReverseScan(Bytes, Option<Bytes>),
    Held(Bytes, Option<Bytes>),
    /// With the rows to publish.
    Detach(Duration, Vec<(Bytes, Bytes)>),
    FindHold(Bytes),
    /// Whatever follows the verb. A bad handle must fail as a resume, or the lines after it would commit one by one.
    Resume(String),
    Extend(String, Duration),
    Commit,
    Rollback,
    Help,
    Exit,
}

impl Statement {
    pub fn writes(&self) -> bool {
        matches!(
            self,
            Statement::Put(..)
                | Statement::PutWithTtl(..)
                | Statement::Delete(_)
                | Statement::Add(..)
                | Statement::Take(..)
        )
    }
}

/// Whether a line that [`parse`] refused was probably meant to open a transaction, as `BEGIN;`, `start transaction` or
/// `put a 1; begin`.
pub fn resembles_begin(line: &str) -> bool {
    line.split(';').filter_map(|part| letter_words(part).next()).any(is_like_begin)
}

fn letter_words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|character: char| !character.is_alphabetic()).filter(|word| !word.is_empty())
}

fn is_like_begin(word: &str) -> bool {
    let is_like = |verb| strsim::osa_distance(&word.to_lowercase(), verb) <= 1;
    word.chars().nth(8).is_none() && OPENING_VERBS.into_iter().any(is_like)
}

/// Whether a line that [`parse`] refused is sure to have been meant as one statement, and none of those.
pub fn is_other_than_begin(line: &str) -> bool {
    let verb = line.split_ascii_whitespace().next().unwrap_or_default().to_ascii_lowercase();
    OTHER_VERBS.contains(&verb.as_str()) && !line.contains(';') && !letter_words(line).any(is_like_begin)
}

/// `None` for a blank line or a comment.
pub fn parse(line: &str) -> Result<Option<Statement>> {
    let line = line.trim_start_matches('\u{feff}').trim_ascii();
    if line.starts_with('#') {
        ensure!(
            !line.contains(OTHER_BREAKS),
            "the comment holds a line break other than LF or CR, so it may hide statements"
        );
        return Ok(None);
    }
    let words = split(line)?;
    let Some((verb, arguments)) = words.split_first() else { return Ok(None) };
    let verb = spell(verb.to_ascii_lowercase());
    let rest = || arguments.iter().map(spell).collect::<Vec<_>>().join(" ");
    Ok(Some(match (verb.as_str(), arguments) {
        ("begin", []) => Statement::Begin { pinned: false, serializable: false },
        ("begin", [option]) if option.eq_ignore_ascii_case(b"pinned") => {
            Statement::Begin { pinned: true, serializable: false }
        }
        ("begin", [option]) if option.eq_ignore_ascii_case(b"serializable") => {
            Statement::Begin { pinned: false, serializable: true }
        }
        ("lock" | "lock-first" | "unlock", _) if line.split_ascii_whitespace().any(|word| word == "#") => {
            bail!("a comment needs a line of its own (write the key # as \\x23)")
        }
        ("lock" | "lock-first" | "unlock", _) if line.contains(OTHER_BREAKS) => {
            bail!(
                "the line holds a line break other than LF or CR, so it may hide statements (write its bytes as \\xNN)"
            )
        }
        ("lock", [_, ..]) => Statement::Lock(arguments.to_vec()),
        ("lock-first", _) if arguments.split(|word| word == "|").all(|group| !group.is_empty()) => {
            // Otherwise `lock-first a b|c d` would lock three keys.
            let is_glued = line.split_ascii_whitespace().any(|word| word.len() > 1 && word.contains('|'));
            ensure!(!is_glued, "a | needs a space on each side (write one inside a key as \\x7c)");
            Statement::LockFirst(arguments.split(|word| word == "|").map(<[_]>::to_vec).collect())
        }
        ("unlock", [_, ..]) => Statement::Unlock(arguments.to_vec()),
        ("get", [key]) => Statement::Get(key.clone()),
        ("put", [key, value]) => Statement::Put(key.clone(), value.clone()),
        ("put", [key, value, word, ttl @ ..]) if word.eq_ignore_ascii_case(b"ttl") && !ttl.is_empty() => {
            let ttl = leasehold_flags::duration(&Vec::from_iter(ttl.iter().map(spell)).join(" "));
            Statement::PutWithTtl(key.clone(), value.clone(), ttl.map_err(anyhow::Error::msg)?)
        }
        ("delete", [key]) => Statement::Delete(key.clone()),
        ("add", [key, amount]) => Statement::Add(key.clone(), number(amount, "a whole number of 64 bits")?),
        ("take", [key, amount]) => Statement::Take(key.clone(), number(amount, "a whole number from 0 up")?),
        ("available", [key]) => Statement::Available(key.clone()),
        ("scan", [start]) => Statement::Scan(start.clone(), None),
        ("scan", [start, end]) => Statement::Scan(start.clone(), Some(end.clone())),
        ("rscan", [start]) => Statement::ReverseScan(start.clone(), None),
        ("rscan", [start, end]) => Statement::ReverseScan(start.clone(), Some(end.clone())),
        ("held", [start]) => Statement::Held(start.clone(), None),
        ("held", [start, end]) => Statement::Held(start.clone(), Some(end.clone())),
        ("detach", [_, ..]) => detach(arguments)?,
        ("find-hold", [key]) => Statement::FindHold(key.clone()),
        ("extend", [_, _, ..]) => {
            let rest = rest();
            let (handle, ttl) = rest.split_once(' ').unwrap_or_default();
            Statement::Extend(handle.into(), leasehold_flags::duration(ttl).map_err(anyhow::Error::msg)?)
        }
        ("resume", _) => Statement::Resume(rest()),
        ("commit", []) => Statement::Commit,
        ("rollback", []) => Statement::Rollback,
        ("help" | "?", [] | [_]) => Statement::Help,
        ("exit" | "quit", []) => Statement::Exit,
        ("begin", _) => bail!("usage: begin [pinned | serializable]"),
        ("commit" | "rollback" | "exit" | "quit", _) => bail!("{verb} takes no arguments"),
        ("help" | "?", _) => bail!("usage: help"),
        ("lock" | "unlock", _) => bail!("usage: {verb} KEY..."),
        ("lock-first", _) => bail!("usage: lock-first KEY... | KEY..."),
        ("get" | "delete" | "available" | "find-hold", _) => bail!("usage: {verb} KEY"),
        ("put", _) => bail!("usage: put KEY VALUE [ttl TIME] (quote a value that has spaces)"),
        ("add" | "take", _) => bail!("usage: {verb} KEY N"),
        ("scan" | "rscan" | "held", _) => bail!("usage: {verb} START [END]"),
        ("extend", _) => bail!("usage: extend HANDLE TIME"),
        ("detach", _) => bail!("usage: detach TIME, such as detach 30s"),
        _ => bail!("unknown statement \"{verb:.40}\": try help"),
    }))
}

fn detach(arguments: &[Bytes]) -> Result<Statement> {
    let mut parts = arguments.splitn(2, |word| word.eq_ignore_ascii_case(b"publish"));
    let (ttl, rows) = (parts.next().unwrap_or_default(), parts.next());
    let are_pairs = rows.is_none_or(|words| !words.is_empty() && words.len().is_multiple_of(2));
    ensure!(are_pairs && !ttl.is_empty(), "usage: detach TIME [publish KEY VALUE...] (quote a value that has spaces)");
    let ttl =
        leasehold_flags::duration(&Vec::from_iter(ttl.iter().map(spell)).join(" ")).map_err(anyhow::Error::msg)?;
    Ok(Statement::Detach(ttl, rows.unwrap_or_default().chunks(2).map(|row| (row[0].clone(), row[1].clone())).collect()))
}

/// Whether a word has a verb right behind a semicolon, which may have ended the word before.
fn hides_statement(word: &str, follows_semicolon: bool) -> bool {
    let verbs = || OPENING_VERBS.iter().chain(&OTHER_VERBS).chain(&["exit", "quit"]);
    word.split(';').skip(usize::from(!follows_semicolon)).any(|part| verbs().any(|it| it.eq_ignore_ascii_case(part)))
}

fn number<T: std::str::FromStr>(word: &[u8], what: &str) -> Result<T> {
    let text = spell(word);
    text.parse().ok().with_context(|| format!("\"{text:.40}\" is not {what}"))
}

/// A quote counts only at the start of a word, so `{"a":1}` and `o'clock` need none.
fn split(mut line: &str) -> Result<Vec<Bytes>> {
    let (mut words, mut follows_semicolon) = (Vec::new(), false);
    while let Some(first) = line.bytes().next() {
        let (word, rest) = if first == b'"' || first == b'\'' {
            let mut escaped = false;
            let closing = line.bytes().skip(1).position(|byte| {
                let closes = byte == first && !escaped;
                escaped = byte == b'\\' && !escaped;
                closes
            });
            let Some(length) = closing else { bail!("a quote is not closed") };
            let rest = &line[length + 2..];
            ensure!(rest.bytes().next().is_none_or(|byte| byte.is_ascii_whitespace()), "a space must follow a quote");
            follows_semicolon = false;
            (&line[1..=length], rest)
        } else {
            let (word, rest) = line.split_once(|character: char| character.is_ascii_whitespace()).unwrap_or((line, ""));
            // Otherwise `lock a; put b 1` would lock four keys, and the transaction would commit without its write.
            ensure!(
                !hides_statement(word, follows_semicolon),
                "each statement needs a line of its own (quote a word that has a verb behind a semicolon)"
            );
            follows_semicolon = word.ends_with(';');
            (word, rest)
        };
        words.push(spelling::parse(word)?);
        line = rest.trim_ascii_start();
    }
    Ok(words)
}

/// The bytes as a word that [`parse`] reads back, and that cannot be taken for a remark in brackets.
pub fn word(bytes: &[u8]) -> String {
    let text = spell(bytes);
    if text.is_empty() || text.contains(' ') || hides_statement(&text, false) || text.starts_with(['"', '\'', '(']) {
        quoted(&text)
    } else {
        text
    }
}

/// Two words that [`parse`] reads back side by side.
pub fn row(key: &[u8], value: &str) -> String {
    let key = word(key);
    let is_unclear = key.ends_with(';') && hides_statement(value, true);
    format!("{} {value}", if is_unclear { quoted(&key) } else { key })
}

fn quoted(text: &str) -> String {
    format!("\"{}\"", text.replace('"', "\\\""))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn put(key: &'static [u8], value: &'static [u8]) -> Option<Statement> {
        Some(Statement::Put(Bytes::from_static(key), Bytes::from_static(value)))
    }

    #[test]
    fn quotes_escapes_and_files_from_windows() {
        assert_eq!(parse("\u{feff}PUT  k\t'two words'\r\n").unwrap(), put(b"k", b"two words"));
        assert_eq!(parse(r#"put "" {"a":"o'clock"}"#).unwrap(), put(b"", br#"{"a":"o'clock"}"#));
        assert_eq!(parse(r#"put \x00\xff "say \"hi\" \\""#).unwrap(), put(b"\x00\xff", br#"say "hi" \"#));
        assert_eq!(parse(" \r\n").unwrap(), None);
        assert_eq!(parse("# it's a comment").unwrap(), None);
    }

    #[test]
    fn a_line_that_could_mean_two_things_is_refused() {
        for line in [
            "put k two words",
            "put k \"open",
            "put k 'a'b",
            r"put k C:\dir",
            "commit now",
            "lock",
            "frob",
            "unlock",
            "lock-first",
            "lock-first a |",
            "lock-first a b|c d",
            "add k 1,000",
            "take k -1",
        ] {
            assert!(parse(line).is_err(), "{line}");
        }
    }

    #[test]
    fn no_statement_hides_in_a_comment_nor_a_comment_in_a_statement() {
        for line in ["# load\u{2028}put k v", "# load\u{85}put k v", "help\u{c}put k v", "lock seat # the best"] {
            assert!(parse(line).is_err(), "{line}");
        }
        for end in OTHER_BREAKS {
            assert!(parse(&format!("lock a{end}put b 1")).is_err());
            let key = Bytes::from(format!("a{end}put"));
            assert_eq!(parse(&format!("lock {}", word(&key))).unwrap(), Some(Statement::Lock(vec![key])));
        }
        assert_eq!(parse("put k 'a;begin'").unwrap(), put(b"k", b"a;begin"));
        assert_eq!(parse("put k; 'begin'").unwrap(), put(b"k;", b"begin"));
        assert_eq!(parse("put begin; a;beginner").unwrap(), put(b"begin;", b"a;beginner"));
        assert_eq!(parse("put colour #fff").unwrap(), put(b"colour", b"#fff"));
    }

    #[test]
    fn a_printed_row_reads_back() {
        for key in [&b"k"[..], b"k;", b"\"k;", b"k\";", b"a;get;", b";"] {
            for value in [&b"v"[..], b"put", b"Begin;x", b"a;put", b""] {
                assert_eq!(parse(&format!("put {}", row(key, &word(value)))).unwrap(), put(key, value));
            }
        }
        assert_eq!(row(b"k;", "v;"), "k; v;");
    }

    #[test]
    fn a_printed_word_reads_back() {
        for bytes in
            [&b""[..], b"a b", b"\"a\"", b"'", b"(absent)", b"a;begin", b"\\ \"", b"\xff\n", "é\u{a0}".as_bytes()]
        {
            assert_eq!(parse(&format!("put k {}", word(bytes))).unwrap(), put(b"k", bytes));
        }
    }
}
