//! What a backslash means in a string of an imported file, once JSON's own escapes are undone.
//!
//! Invariant: unless the user says otherwise, a string is stored as it is, or as `scan --json` meant it, or is refused.
//!
//! `scan --json` [spells](spelling) bytes, and other programs do not. So a backslash is an escape only where the text shows no
//! sign of another program.

use crate::spelling;
use anyhow::{Result, bail};
use bytes::Bytes;
use serde::de::IgnoredAny;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Backslashes {
    /// Itself, as in a file from a JSON library
    Literal,
    /// The start of an escape such as \n or \x00, as in a file from `scan --json`
    Escapes,
}

/// Reads the strings of one line.
pub struct Reader {
    meaning: Option<Backslashes>,
    begins_as_scanned: bool,
    /// A string was taken for a spelling, and another program could well have written the same.
    pub has_doubted: bool,
}

impl Reader {
    pub fn new(meaning: Option<Backslashes>, line: &[u8]) -> Reader {
        Reader { meaning, begins_as_scanned: line.trim_ascii_start().starts_with(br#"{"key":""#), has_doubted: false }
    }

    pub fn bytes(&mut self, text: &str) -> Result<Bytes> {
        match self.meaning {
            Some(Backslashes::Escapes) => Ok(spelling::parse(text)?),
            None if text.contains('\\') => self.scanned(text),
            _ => Ok(Bytes::copy_from_slice(text.as_bytes())),
        }
    }

    fn scanned(&mut self, text: &str) -> Result<Bytes> {
        let is_json = |bytes: &[u8]| serde_json::from_slice::<IgnoredAny>(bytes).is_ok();
        match spelling::parse(text).ok().filter(|bytes| self.begins_as_scanned && spelling::spell(bytes) == text) {
            // A Windows path, a regular expression and a JSON document have the same escapes.
            Some(bytes) if is_json(&bytes) || !is_json(text.as_bytes()) => {
                self.has_doubted = true;
                Ok(bytes)
            }
            _ => bail!(
                "a backslash may be meant literally or as an escape: give --backslashes literal to store each string \
                 as it is, or --backslashes escapes if the file is spelled as by `scan --json`"
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const COMPACT: &[u8] = br#"{"key":"a","value":"#;
    const SPACED: &[u8] = br#"{"key": "a", "value": "#;

    #[test]
    fn what_another_program_has_written_is_refused_until_the_user_says_what_it_means() {
        let documents = [r#"{"show":"The \"Ring\""}"#, r#"{"note":"two\nlines"}"#, r#"["caf\u00e9"]"#];
        let others = [r"it\'s", r"C:\dir", r"\x4869", "a\\\\b\nc"];
        let cases = documents.into_iter().chain(others).map(|text| (COMPACT, text));
        for (line, text) in
            cases.chain([(SPACED, r"C:\temp\new"), (SPACED, r"[\x00-\x1f]"), (SPACED, r#"{"path":"C:\\dir"}"#)])
        {
            assert!(Reader::new(None, line).bytes(text).is_err(), "{text}");
            assert_eq!(Reader::new(Some(Backslashes::Literal), line).bytes(text).unwrap(), text);
        }
        assert_eq!(Reader::new(Some(Backslashes::Escapes), SPACED).bytes(r"it\'s\x41").unwrap(), "it'sA");
    }

    #[test]
    fn what_a_scan_has_printed_comes_back() {
        let documents = [&br#"{"show":"The \"Ring\""}"#[..], br#"{"note":"two\nlines"}"#, b"{\n\t\"a\": 1\n}\n"];
        for bytes in documents.into_iter().chain([&b"two\nlines"[..], br"C:\xa", b"\x01\xff\n", "a\u{200b}".as_bytes()])
        {
            assert_eq!(Reader::new(None, COMPACT).bytes(&spelling::spell(bytes)).unwrap(), bytes);
        }
    }
}
