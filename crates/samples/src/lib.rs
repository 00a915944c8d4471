//! Compares the bytes of messages and files with the samples in `formats/`.
//!
//! Invariant: a change to a sampled type alters its samples in a format, unless it is gated by a later one.
//!
//! A sample is a line with the names of the structs, variants and fields that it is the first to have, and then its bytes.
//! The names show what bytes cannot, such as two fields of one type that have changed places.

mod draw;

use leasehold_proto::format::{self, Format, NEXT, OLDEST};
use serde::{Deserialize, Serialize};
use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::str::FromStr;

/// Those of one format.
pub struct Samples {
    format: Format,
    lines: Vec<String>,
    seen: draw::Seen,
    string: Option<&'static str>,
}

impl Samples {
    fn of(format: Format, fill: impl Fn(&mut Samples) -> &mut Samples) -> Vec<String> {
        let mut samples = Samples { format, lines: Vec::new(), seen: Default::default(), string: None };
        fill(&mut samples);
        samples.lines
    }

    /// For types that parse their strings. All later ones are this.
    pub fn with_string(&mut self, string: &'static str) -> &mut Samples {
        self.string = Some(string);
        self
    }

    /// Enough values to have each struct and variant within `T` that no earlier sample has.
    pub fn add<T: Serialize + Deserialize<'static>>(&mut self) -> &mut Samples {
        let format = self.format;
        let encode =
            |value: &T| format::within(format, || postcard::to_stdvec(value)).expect("it was drawn in this format");
        self.add_with(|value| {
            let bytes = encode(value);
            let read = format::within(format, || postcard::from_bytes(bytes.clone().leak()));
            assert_eq!(
                read.as_ref().map(encode).as_ref(),
                Ok(&bytes),
                "a {} does not read back",
                std::any::type_name::<T>()
            );
            bytes
        })
    }

    /// The same for a type with an encoding of its own.
    pub fn add_with<T: Deserialize<'static>>(&mut self, encode: impl Fn(&T) -> Vec<u8>) -> &mut Samples {
        for (names, value) in format::within(self.format, || draw::all(&mut self.seen, self.string)) {
            self.add_bytes(&names, &encode(&value));
        }
        self
    }

    pub fn add_bytes(&mut self, name: &str, bytes: &[u8]) -> &mut Samples {
        let hex = String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")));
        self.add_text(name, &hex)
    }

    /// For what users keep as text.
    pub fn add_word<T: Display + FromStr + PartialEq>(&mut self, name: &str, value: T) -> &mut Samples {
        let text = value.to_string();
        assert!(text.parse().ok() == Some(value), "{text} does not read back");
        self.add_text(name, &text)
    }

    pub fn add_text(&mut self, name: &str, text: &str) -> &mut Samples {
        self.lines.push(format!("{name} = {text}").trim().into());
        self
    }
}

/// Where a format's samples are.
pub fn folder(format: Format) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../formats/{format}"))
}

/// Panics unless `fill` gives the recorded samples, in each format that this release writes.
pub fn check(name: &str, fill: impl Fn(&mut Samples) -> &mut Samples) {
    for format in OLDEST..NEXT {
        let (lines, path) = (Samples::of(format, &fill), folder(format).join(name).with_extension("txt"));
        let is_released = folder(format).join("released").exists();
        if !is_released && std::env::var_os("LEASEHOLD_REWRITE_SAMPLES").is_some() {
            std::fs::create_dir_all(folder(format)).unwrap();
            std::fs::write(&path, lines.join("\n") + "\n").unwrap();
        }
        let recorded = Vec::from_iter(std::fs::read_to_string(&path).unwrap_or_default().lines().map(String::from));
        let first_alone = |these: &[String], those: &[String]| these.iter().find(|it| !those.contains(it)).cloned();
        assert!(
            lines == recorded,
            "formats/{format}/{name}.txt no longer holds. {}\n- {}\n+ {}",
            if is_released {
                "That format is released, so the change needs a gate: see formats/README.md."
            } else {
                "If the change is meant, run formats/rewrite."
            },
            first_alone(&recorded, &lines).unwrap_or_default(),
            first_alone(&lines, &recorded).unwrap_or_default(),
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use leasehold_proto::format::{New, Since};

    macro_rules! samples {
        ($format:expr, Seat $fields:tt, Step $variants:tt) => {{
            #[derive(Serialize, Deserialize)]
            struct Seat $fields
            #[derive(Serialize, Deserialize)]
            enum Step $variants
            Samples::of($format, Samples::add::<Vec<Result<u8, Option<Step>>>>)
        }};
    }

    #[test]
    fn a_change_alters_the_samples_unless_it_has_a_gate() {
        let released = samples!(OLDEST, Seat { row: u32, place: u32 }, Step { Pay, Leave, Take(Seat) });
        for changed in [
            samples!(OLDEST, Seat { row: u32, place: u32, price: u32 }, Step { Pay, Leave, Take(Seat) }),
            samples!(OLDEST, Seat { place: u32, row: u32 }, Step { Pay, Leave, Take(Seat) }),
            samples!(OLDEST, Seat { row: u32, place: u64 }, Step { Pay, Leave, Take(Seat) }),
            samples!(OLDEST, Seat { row: u32, place: u32 }, Step { Leave, Pay, Take(Seat) }),
            samples!(OLDEST, Seat { row: u32, place: u32 }, Step { Pay, Leave, Take(Seat), Refund }),
        ] {
            assert_ne!(changed, released);
        }
        let gated = |format| samples!(format, Seat { row: u32, price: Since<NEXT, u32>, place: u32 }, Step { Pay, Leave, Take(Seat), Refund(New<NEXT>) });
        assert_eq!(gated(OLDEST), released);
        assert_eq!(gated(NEXT).len(), released.len() + 1);
    }
}
