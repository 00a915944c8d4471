//! Tables and JSON lines on standard output. A closed pipe is an error to return, not a panic.

use crate::spelling::{printable, spell, spell_into, spell_json_into};
use leasehold_proto::PackedRow;
use serde::Serialize;
use std::io::{self, Write};

pub fn line(text: impl std::fmt::Display) -> io::Result<()> {
    writeln!(io::stdout(), "{text}")
}

/// On standard error. Work goes on although that cannot be written, as on a full disk.
pub fn note(text: impl std::fmt::Display) {
    _ = writeln!(io::stderr(), "{text}");
}

pub fn json(report: &impl Serialize) -> io::Result<()> {
    line(json_text(report))
}

pub fn json_text(report: &impl Serialize) -> String {
    leasehold_flags::json::to_string(report).expect("a report is plain data")
}

/// Appends a row as `scan` and `watch` print it. A deleted one has no value.
pub fn row(out: &mut Vec<u8>, key: &[u8], value: Option<&[u8]>, json: bool) {
    if json {
        out.extend_from_slice(br#"{"key":"#);
        spell_json_into(out, key);
        out.extend_from_slice(br#","value":"#);
        match value {
            Some(value) => spell_json_into(out, value),
            None => out.extend_from_slice(b"null"),
        }
        out.push(b'}');
    } else {
        spell_into(out, key);
        if let Some(value) = value {
            out.push(b'\t');
            spell_into(out, value);
        }
    }
}

/// Appends a row as `import` reads it.
pub fn importable(out: &mut Vec<u8>, PackedRow { key, value, ttl }: PackedRow) {
    let start = out.len();
    row(out, key, value, true);
    // A quote has a single backslash, which is JSON's own.
    let has_escape = out[start..].contains(&b'\\') && out[start..].windows(2).any(|pair| pair == br"\\");
    out.pop();
    ttl.into_iter().for_each(|ttl| out.extend_from_slice(format!(r#","ttl":{ttl}"#).as_bytes()));
    out.extend_from_slice(if has_escape { br#","backslashes":"escapes"}"# } else { b"}" });
}

/// Whoever read the output has had enough, as after `| head`.
pub fn is_unread(error: &anyhow::Error) -> bool {
    let closed = |error: &io::Error| error.kind() == io::ErrorKind::BrokenPipe;
    error.chain().len() == 1 && error.downcast_ref().is_some_and(closed)
}

/// An error with its causes, on one line.
pub fn message(error: &anyhow::Error) -> String {
    printable(&format!("{error:#}"))
}

/// The JSON for a failure. `kind` is the client's name for the error, or `invalid` for bad input.
pub fn failure(error: &anyhow::Error) -> serde_json::Value {
    let cause = error.downcast_ref::<leasehold::Error>();
    let kind = cause.map_or("invalid", leasehold::Error::kind);
    let transient = cause.is_some_and(leasehold::Error::is_transient);
    let mut failure = serde_json::json!({ "ok": false, "error": message(error), "kind": kind, "transient": transient });
    if let Some(leasehold::Error::Unknown { token }) = cause {
        failure["token"] = token.to_string().into();
    }
    if let Some(leasehold::Error::Insufficient { key } | leasehold::Error::StaleWrite { key }) = cause {
        failure["key"] = spell(key).into();
    }
    if let Some(leasehold::Error::Locked { key, holder } | leasehold::Error::LockTimeout { key, holder }) = cause {
        failure["key"] = spell(key).into();
        failure["holder"] = holder.as_ref().map(|holder| holder.txn.to_string()).into();
        failure["name"] = holder.as_ref().and_then(|holder| holder.name.as_ref()).map(spell).into();
    }
    failure
}

pub fn table<const N: usize>(header: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> io::Result<()> {
    /// One very long key does not widen every line.
    const WIDEST: usize = 60;
    let rows: Vec<[String; N]> = [header.map(str::to_owned)].into_iter().chain(rows).collect();
    let widths: [usize; N] = std::array::from_fn(|column| {
        rows.iter().map(|row| row[column].chars().count().min(WIDEST)).max().unwrap_or_default()
    });
    let mut out = io::BufWriter::new(io::stdout().lock());
    for row in &rows {
        let text: String = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        writeln!(out, "{}", text.trim_end())?;
    }
    out.flush()
}

/// "1 shard", "2 shards".
pub fn count(number: usize, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

/// "12.3 MB", "4.0 GB".
pub fn size(bytes: u64) -> String {
    let (unit, name) = if bytes < 1_000_000_000 { (1e6, "MB") } else { (1e9, "GB") };
    format!("{:.1} {name}", bytes as f64 / unit)
}
