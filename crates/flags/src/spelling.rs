//! The one way that bytes are written as text, in arguments, output, JSON and the web page.
//!
//! Invariant: `parse(spell(bytes)) == bytes`, and a spelling holds no character that a terminal acts
//! on or hides. Printable UTF-8 stands for itself, and a backslash starts an escape.

use bytes::Bytes;
use std::fmt::Write;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(r#"a backslash must start \\, \n, \r, \t, \", \' or \x and two hex digits"#)]
pub struct BadEscape;

pub fn spell(bytes: impl AsRef<[u8]>) -> String {
    let mut text = String::with_capacity(bytes.as_ref().len());
    for chunk in bytes.as_ref().utf8_chunks() {
        for character in chunk.valid().chars() {
            match character {
                '\\' => text.push_str(r"\\"),
                '\n' => text.push_str(r"\n"),
                '\r' => text.push_str(r"\r"),
                '\t' => text.push_str(r"\t"),
                _ if is_unseen(character) => push_hex(&mut text, character.encode_utf8(&mut [0; 4]).as_bytes()),
                _ => text.push(character),
            }
        }
        push_hex(&mut text, chunk.invalid());
    }
    text
}

pub fn parse(text: &str) -> Result<Bytes, BadEscape> {
    let mut bytes = Vec::with_capacity(text.len());
    let mut rest = text.bytes();
    while let Some(byte) = rest.next() {
        if byte != b'\\' {
            bytes.push(byte);
            continue;
        }
        bytes.push(match rest.next().ok_or(BadEscape)? {
            b'n' => b'\n',
            b'r' => b'\r',
            b't' => b'\t',
            b'x' => hex_digit(rest.next())? << 4 | hex_digit(rest.next())?,
            itself @ (b'\\' | b'"' | b'\'') => itself,
            _ => return Err(BadEscape),
        });
    }
    Ok(bytes.into())
}

/// A message made safe to print. Unlike [`spell`] it leaves backslashes alone, so spellings inside it stay as they are.
pub fn printable(message: &str) -> String {
    let shown = |character: char| if is_unseen(character) { spell(character.to_string()) } else { character.into() };
    message.chars().map(shown).collect()
}

/// Control characters, and those that have no width or change the direction of the text.
fn is_unseen(character: char) -> bool {
    character.is_control()
        || matches!(character, '\u{ad}' | '\u{61c}' | '\u{200b}'..='\u{200f}' | '\u{2028}'..='\u{202e}')
        || matches!(character, '\u{2060}'..='\u{2069}' | '\u{feff}')
}

fn push_hex(text: &mut String, bytes: &[u8]) {
    for byte in bytes {
        write!(text, r"\x{byte:02x}").expect("writing to memory cannot fail");
    }
}

fn hex_digit(byte: Option<u8>) -> Result<u8, BadEscape> {
    byte.and_then(|byte| char::from(byte).to_digit(16)).map(|digit| digit as u8).ok_or(BadEscape)
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    #[test]
    fn text_stays_text_and_the_rest_is_escaped() {
        assert_eq!(spell("seat/{show42}/A-17 café"), "seat/{show42}/A-17 café");
        assert_eq!(spell(b"\x1b[2J\xff\\\n"), r"\x1b[2J\xff\\\n");
        assert_eq!(spell("a\u{202e}b\u{9b}"), r"a\xe2\x80\xaeb\xc2\x9b");
    }

    #[test]
    fn an_unknown_or_unfinished_escape_is_refused() {
        for text in [r"C:\dir", r"end\", r"\x4", r"\x+4", r"\xé"] {
            assert_eq!(parse(text), Err(BadEscape), "{text}");
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]
        #[test]
        fn any_bytes_come_back(bytes in prop_oneof![any::<Vec<u8>>(), any::<String>().prop_map(String::into_bytes)]) {
            let text = spell(&bytes);
            prop_assert!(!text.chars().any(char::is_control));
            prop_assert_eq!(parse(&text).unwrap(), bytes);
        }
    }
}
