//! The one way that bytes are written as text, in arguments, output, JSON and the web page.
//!
//! Invariant: `parse(spell(bytes)) == bytes`, and a spelling holds no character that a terminal acts
//! on or hides. Printable UTF-8 stands for itself, and a backslash starts an escape.

use bytes::Bytes;
use std::sync::LazyLock;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(r#"a backslash must start \\, \n, \r, \t, \", \' or \x and two hex digits"#)]
pub struct BadEscape;

/// Text is looked at in blocks of this size, and one without an escape is copied whole.
const BLOCK: usize = 32;

/// For each byte, its spelling and in the last place that spelling's length. Binary data thus takes no branch that a
/// processor would guess wrong.
type Spellings = [[u8; 8]; 256];

static PLAIN: LazyLock<Spellings> = LazyLock::new(|| spellings(|text| text));
static IN_JSON: LazyLock<Spellings> =
    LazyLock::new(|| spellings(|text| text.replace('\\', r"\\").replace('"', r#"\""#)));

fn spellings(escape: fn(String) -> String) -> Spellings {
    std::array::from_fn(|byte| {
        let text = escape(match byte as u8 {
            quote @ (b'"' | b'\'') => char::from(quote).into(),
            byte => byte.escape_ascii().to_string(),
        });
        let mut entry = [text.len() as u8; 8];
        entry[..text.len()].copy_from_slice(text.as_bytes());
        entry
    })
}

pub fn spell(bytes: impl AsRef<[u8]>) -> String {
    let mut text = Vec::with_capacity(bytes.as_ref().len());
    spell_into(&mut text, bytes.as_ref());
    String::from_utf8(text).expect("only whole characters stand for themselves")
}

/// Appends the spelling.
pub fn spell_into(out: &mut Vec<u8>, bytes: &[u8]) {
    append(out, bytes, &PLAIN);
}

/// Appends the spelling as a JSON string, with its quotes.
pub fn spell_json_into(out: &mut Vec<u8>, bytes: &[u8]) {
    out.push(b'"');
    append(out, bytes, &IN_JSON);
    out.push(b'"');
}

fn append(out: &mut Vec<u8>, mut bytes: &[u8], spellings: &Spellings) {
    let mut text = [0; 256 + 8];
    while !bytes.is_empty() {
        bytes = copy_blocks(out, bytes, |byte| matches!(byte, b' '..=b'~') & (byte != b'\\') & (byte != b'"'));
        let (mut read, mut written) = (0, 0u8);
        while read < BLOCK.min(bytes.len()) {
            let (byte, next) = (bytes[read], bytes.get(read + 1).copied().unwrap_or(0));
            let may_begin_character = u16::from_le_bytes([byte, next]) & 0xc0c0 == 0x80c0;
            let character = if may_begin_character { seen_character(&bytes[read..]) } else { None };
            let entry = character.unwrap_or(spellings[usize::from(byte)]);
            text[written.into()..][..8].copy_from_slice(&entry);
            written += entry[7];
            read += character.map_or(1, |entry| entry[7].into());
        }
        out.extend_from_slice(&text[..written.into()]);
        bytes = &bytes[read..];
    }
}

/// Copies the first blocks, as long as all their bytes stand for themselves. Returns the rest.
fn copy_blocks<'a>(out: &mut Vec<u8>, mut bytes: &'a [u8], is_plain: impl Fn(u8) -> bool) -> &'a [u8] {
    while let Some((block, rest)) = bytes.split_first_chunk::<BLOCK>()
        && block.iter().fold(true, |all, &byte| all & is_plain(byte))
    {
        out.extend_from_slice(block);
        bytes = rest;
    }
    bytes
}

/// The character of several bytes that these begin with, if it stands for itself, as an entry of [`Spellings`].
#[cold]
fn seen_character(bytes: &[u8]) -> Option<[u8; 8]> {
    let bytes = bytes.get(..bytes[0].leading_ones() as usize)?;
    let character = bytes.utf8_chunks().next()?.valid().chars().next().filter(|&it| !is_unseen(it))?;
    let mut entry = [bytes.len() as u8; 8];
    character.encode_utf8(&mut entry);
    Some(entry)
}

pub fn parse(text: &str) -> Result<Bytes, BadEscape> {
    let (mut bytes, mut rest) = (Vec::with_capacity(text.len()), text.as_bytes());
    while !rest.is_empty() {
        rest = copy_blocks(&mut bytes, rest, |byte| byte != b'\\');
        let mut read = 0;
        while read < rest.len().min(4 * BLOCK) {
            let padded = || std::array::from_fn(|place| rest.get(read + place).copied().unwrap_or(0));
            let (byte, length) = first_byte(rest[read..].first_chunk().copied().unwrap_or_else(padded))?;
            bytes.push(byte);
            read += length;
        }
        rest = &rest[read..];
    }
    Ok(bytes.into())
}

/// With the length of its spelling. In binary data, plain bytes and `\x` alternate at random, so no branch chooses.
fn first_byte([first, second, high, low]: [u8; 4]) -> Result<(u8, usize), BadEscape> {
    let is_hex = u16::from_le_bytes([first, second]) == u16::from_le_bytes(*br"\x");
    let hex = HEX_DIGITS[usize::from(high)] << 4 | HEX_DIGITS[usize::from(low)];
    let plain = u16::from(first) | u16::from(first == b'\\') << 8;
    match (u8::try_from(plain ^ ((plain ^ hex) & u16::from(is_hex).wrapping_neg())), second) {
        (Ok(byte), _) => Ok((byte, 1 + 3 * usize::from(is_hex))),
        (_, b'n') => Ok((b'\n', 2)),
        (_, b'r') => Ok((b'\r', 2)),
        (_, b't') => Ok((b'\t', 2)),
        (_, b'\\' | b'"' | b'\'') => Ok((second, 2)),
        _ => Err(BadEscape),
    }
}

/// Each byte's value as a digit, or else one that no byte can hold.
const HEX_DIGITS: [u16; 256] = {
    let (mut digits, mut byte) = ([0x100; 256], 0);
    while byte < digits.len() {
        if let Some(digit) = (byte as u8 as char).to_digit(16) {
            digits[byte] = digit as u16;
        }
        byte += 1;
    }
    digits
};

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

    /// The rule, a character at a time.
    fn spell_slowly(bytes: &[u8]) -> String {
        let escaped = |bytes: &[u8]| bytes.escape_ascii().to_string();
        let one = |it: char| if it == '\\' || is_unseen(it) { escaped(it.to_string().as_bytes()) } else { it.into() };
        bytes.utf8_chunks().flat_map(|chunk| chunk.valid().chars().map(one).chain([escaped(chunk.invalid())])).collect()
    }

    /// Stretches of binary data, of any characters and of plain text.
    fn mixed() -> impl Strategy<Value = Vec<u8>> {
        let text = prop_oneof![".*", "[ -~]{0,80}", "[a-z]{0,80}", "[\u{80}-\u{ff}\u{2000}-\u{2070}]{0,40}"];
        let stretch = prop_oneof![any::<Vec<u8>>(), text.prop_map(String::into_bytes)];
        prop::collection::vec(stretch, 0..6).prop_map(|stretches| stretches.concat())
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]
        #[test]
        fn blocks_are_spelled_as_their_characters_are_and_json_as_a_library_would(bytes in mixed()) {
            let (text, mut json) = (spell_slowly(&bytes), Vec::new());
            spell_json_into(&mut json, &bytes);
            prop_assert_eq!(&spell(&bytes), &text);
            prop_assert_eq!(json, serde_json::to_vec(&text).unwrap());
            prop_assert_eq!(parse(&text).unwrap(), bytes);
        }

        #[test]
        fn any_bytes_come_back(bytes in prop_oneof![any::<Vec<u8>>(), any::<String>().prop_map(String::into_bytes)]) {
            let text = spell(&bytes);
            prop_assert!(!text.chars().any(char::is_control));
            prop_assert_eq!(parse(&text).unwrap(), bytes);
        }
    }
}
