//! How a story spells things.

use crate::time::Micros;
use leasehold_proto::{AbortReason, ClusterMap, GroupId, Key, META, NodeId, Value, slot};

pub const SHARDS: [&str; 3] = ["seat", "account", "order"];

/// Further first words of keys, each with a slot of its own on one of those shards until it is split off.
pub const WINGS: [(&str, GroupId); 4] = [("box", 0), ("balcony", 0), ("wallet", 1), ("voucher", 1)];

/// A command's words, and apart from them its options, such as `wait:3s`.
pub struct Words<'a> {
    pub plain: Vec<&'a str>,
    options: Vec<(&'a str, &'a str)>,
}

impl<'a> Words<'a> {
    pub fn new(command: &'a str) -> Words<'a> {
        let words = command.split_whitespace();
        let options = words.clone().filter_map(|word| word.split_once(':')).collect();
        Words { plain: words.filter(|word| !word.contains(':')).collect(), options }
    }

    pub fn number(&self, option: &str) -> Option<u32> {
        self.options.iter().find(|(name, _)| *name == option).map(|(_, text)| text.parse().expect("a number"))
    }

    pub fn duration(&self, option: &str) -> Option<Micros> {
        self.options.iter().find(|(name, _)| *name == option).map(|(_, text)| duration(text))
    }
}

pub fn duration(text: &str) -> Micros {
    humantime::parse_duration(text).unwrap_or_else(|error| panic!("{text:?}: {error}")).as_micros() as Micros
}

/// In the order of their shards.
pub fn first_words() -> impl Iterator<Item = (&'static str, GroupId)> {
    SHARDS.into_iter().zip(0..).chain(WINGS)
}

/// The shard that has the keys with this first word, once a planned split is done.
pub fn group(map: &ClusterMap, name: &str) -> Option<GroupId> {
    let shard = first_words().find(|&(word, _)| word == name).map(|_| map.slots[slot(name.as_bytes())]);
    shard.or((name == "meta").then_some(META))
}

pub fn node_name(node: NodeId) -> String {
    let groups = SHARDS.iter().chain(&["meta", "spare"]);
    format!("{}{}", groups.copied().nth((node as usize - 1) / 3).expect("at most three spares"), (node - 1) % 3 + 1)
}

/// `seat/A1` is the key `{seat}/A1`. `account.ann` has no tag, and a suffix that puts it on its shard all the same.
pub fn key(word: &str) -> Key {
    let (shard, rest) = word
        .split_once(['/', '.'])
        .filter(|(shard, _)| first_words().any(|(word, _)| word == *shard))
        .expect("a key on a shard");
    if word.contains('/') {
        return format!("{{{shard}}}/{rest}").into();
    }
    let mut keys = (0..).map(|suffix| Key::from(format!("{word}~{suffix}")));
    keys.find(|key| slot(key) == slot(shard.as_bytes())).expect("some suffix fits")
}

/// Undoes [`key`].
pub fn plain(text: &[u8]) -> String {
    String::from_utf8_lossy(text).split('~').next().unwrap_or_default().replace(['{', '}'], "")
}

pub fn rows<'a>(rows: impl IntoIterator<Item = (&'a Key, Option<&'a Value>)>) -> String {
    let row = |(key, value): (&Key, Option<&Value>)| {
        format!("{}={}", plain(key), value.map_or("free".into(), |it| plain(it)))
    };
    let text = rows.into_iter().map(row).collect::<Vec<_>>().join(" ");
    if text.is_empty() { "nothing".into() } else { text }
}

pub fn rolled_back(reason: AbortReason) -> String {
    let why = match reason {
        AbortReason::Requested | AbortReason::HoldRolledBack => "on request",
        AbortReason::Expired | AbortReason::HoldExpired => "lease expired",
        AbortReason::Rebooted(_) => "every replica rebooted",
        AbortReason::NeverOpened => "it had no record",
        AbortReason::Conflict => "write conflict",
        AbortReason::Aborted => "aborted",
        AbortReason::MaxHold => "held too long",
        AbortReason::Detached => "detached again",
        AbortReason::Blocked => "a row was locked",
    };
    format!("rolled back ({why})")
}

/// Writes a run of equal lines once, with their number.
pub fn collapse(lines: impl Iterator<Item = String>) -> impl Iterator<Item = String> {
    let mut lines = lines.peekable();
    std::iter::from_fn(move || {
        let line = lines.next()?;
        let repeats = std::iter::from_fn(|| lines.next_if_eq(&line)).count();
        Some(if repeats == 0 { line } else { format!("{line} [{} times]", repeats + 1) })
    })
}
