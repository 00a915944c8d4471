//! What a backslash means in a string of an imported file, once JSON's own escapes are undone.
//!
//! Invariant: nothing is guessed. A string with a backslash is read as its line or the user says, or is refused.
//!
//! `scan --json` [spells](spelling) bytes, and other programs do not. `C:\temp` is both a path, and the spelling of `C:`, a tab
//! and `emp`. So a scan [marks](crate::output::importable) each line that has an escape.

use crate::spelling;
use anyhow::{Result, bail};
use bytes::Bytes;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Backslashes {
    /// Itself, as in a file from a JSON library
    Literal,
    /// The start of an escape such as \n or \x00, as in a file from `scan --json`
    Escapes,
}

/// `mark` is what its line says.
pub fn read(text: &str, mark: Option<Backslashes>, flag: Option<Backslashes>) -> Result<Bytes> {
    match mark.or(flag).filter(|_| text.contains('\\')) {
        Some(meaning) if flag.is_some_and(|flag| flag != meaning) => {
            bail!(r#"the line's "backslashes" contradicts --backslashes: leave out the one that is wrong"#)
        }
        Some(Backslashes::Escapes) => Ok(spelling::parse(text)?),
        None if text.contains('\\') => bail!(
            "a backslash may be meant literally or as an escape: give --backslashes literal to store each string as it is, \
             or --backslashes escapes if the file is from `scan --json` of 0.5.0 or earlier"
        ),
        _ => Ok(Bytes::copy_from_slice(text.as_bytes())),
    }
}
