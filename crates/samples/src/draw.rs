//! Makes up values through their `Deserialize`, so that a new variant or field has a sample as soon as it exists.
//!
//! Options are present, lists have one item, and each number is too large for the next narrower type.

use leasehold_proto::format::TOO_NEW;
use serde::de::value::{Error, U32Deserializer};
use serde::de::{DeserializeSeed, EnumAccess, MapAccess, SeqAccess, VariantAccess, Visitor};
use serde::{Deserialize, Deserializer};
use std::any::type_name;
use std::collections::{BTreeSet, VecDeque};

type Names = &'static [&'static str];

/// Types, each with the number of a variant. That of a struct is zero.
pub type Seen = BTreeSet<(&'static str, usize)>;

/// Each value comes with the names that are new in it. A variant that the current format lacks is left out.
pub fn all<T: Deserialize<'static>>(seen: &mut Seen, string: Option<&'static str>) -> Vec<(String, T)> {
    let (mut values, mut wanted) = (Vec::new(), VecDeque::from([Vec::new()]));
    while let Some(choices) = wanted.pop_front() {
        let mut draw = Draw { string, choices, enums: 0, parts: Vec::new(), count: 0 };
        let value = match T::deserialize(&mut draw) {
            Err(error) if error.to_string() == TOO_NEW => continue,
            value => value.unwrap_or_else(|error| panic!("cannot make up a {}: {error}", type_name::<T>())),
        };
        let mut names = Vec::new();
        for part in draw.parts.iter().filter(|part| seen.insert(part.id)) {
            names.push(match &part.fields[..] {
                [] => part.name.clone(),
                fields => format!("{}({})", part.name, fields.join(" ")),
            });
            if let ((_, 0), Some((place, variants))) = (part.id, part.choice) {
                wanted.extend((1..variants).map(|variant| [&draw.choices[..place], &[variant]].concat()));
            }
        }
        values.push((names.join(" "), value));
    }
    values
}

struct Draw {
    string: Option<&'static str>,
    /// The variant of each enum in turn. Later ones get their first.
    choices: Vec<usize>,
    enums: usize,
    parts: Vec<Part>,
    /// Of all that has been drawn and takes bytes.
    count: usize,
}

/// A struct or a variant.
struct Part {
    id: (&'static str, usize),
    name: String,
    /// Those that take bytes.
    fields: Vec<&'static str>,
    /// An enum's place in the choices, and its number of variants.
    choice: Option<(usize, usize)>,
}

impl Draw {
    fn small(&mut self) -> u8 {
        self.count += 1;
        (self.count % 100) as u8 + 1
    }

    fn text(&mut self) -> &'static str {
        &"abcdefghijklmnopqrstuvwxyz"[usize::from(self.small() % 20)..][..2]
    }

    fn items(&mut self, left: usize) -> Items<'_> {
        Items { draw: self, left, part: 0, names: &[] }
    }

    /// Of the part that was begun last.
    fn fields(&mut self, names: Names) -> Items<'_> {
        Items { left: names.len(), part: self.parts.len() - 1, names, draw: self }
    }

    /// For what begins with a length or a tag.
    fn tagged(&mut self) -> &mut Draw {
        self.count += 1;
        self
    }
}

macro_rules! draw {
    ($($method:ident($($argument:tt: $kind:ty),*) => |$this:pat_param, $visitor:ident| $value:expr;)*) => {$(
        fn $method<V: Visitor<'static>>(self, $($argument: $kind,)* $visitor: V) -> Result<V::Value, Error> {
            let $this = self;
            $value
        }
    )*};
}

impl Deserializer<'static> for &mut Draw {
    type Error = Error;

    draw! {
        deserialize_any() => |_, _visitor| panic!("no sample has a {} yet", type_name::<V::Value>());
        deserialize_bool() => |this, visitor| visitor.visit_bool(this.small().is_multiple_of(2));
        deserialize_u8() => |this, visitor| visitor.visit_u8(this.small());
        deserialize_u16() => |this, visitor| visitor.visit_u16(1 << 8 | u16::from(this.small()));
        deserialize_u32() => |this, visitor| visitor.visit_u32(1 << 16 | u32::from(this.small()));
        deserialize_u64() => |this, visitor| visitor.visit_u64(1 << 32 | u64::from(this.small()));
        deserialize_u128() => |this, visitor| visitor.visit_u128(1 << 64 | u128::from(this.small()));
        deserialize_i64() => |this, visitor| visitor.visit_i64(-(1 << 32 | i64::from(this.small())));
        deserialize_i128() => |this, visitor| visitor.visit_i128(-(1 << 64 | i128::from(this.small())));
        deserialize_str() => |this, visitor| visitor.visit_borrowed_str(this.string.unwrap_or(this.text()));
        deserialize_string() => |this, visitor| this.deserialize_str(visitor);
        deserialize_bytes() => |this, visitor| visitor.visit_borrowed_bytes(this.text().as_bytes());
        deserialize_byte_buf() => |this, visitor| this.deserialize_bytes(visitor);
        deserialize_unit() => |_, visitor| visitor.visit_unit();
        deserialize_option() => |this, visitor| visitor.visit_some(this.tagged());
        deserialize_seq() => |this, visitor| visitor.visit_seq(this.tagged().items(1));
        deserialize_map() => |this, visitor| visitor.visit_map(this.tagged().items(1));
        deserialize_tuple(count: usize) => |this, visitor| visitor.visit_seq(this.items(count));
        deserialize_tuple_struct(_: &str, count: usize) => |this, visitor| visitor.visit_seq(this.items(count));
        deserialize_newtype_struct(_: &str) => |this, visitor| visitor.visit_newtype_struct(this);
        deserialize_struct(name: &str, fields: Names) => |this, visitor| {
            this.parts.push(Part { id: (type_name::<V::Value>(), 0), name: name.into(), fields: Vec::new(), choice: None });
            visitor.visit_seq(this.fields(fields))
        };
    }

    fn deserialize_enum<V: Visitor<'static>>(self, name: &str, variants: Names, visitor: V) -> Result<V::Value, Error> {
        let place = self.enums;
        self.enums += 1;
        self.choices.resize(self.choices.len().max(self.enums), 0);
        let variant = self.choices[place];
        let (id, name) = ((type_name::<V::Value>(), variant), format!("{name}::{}", variants[variant]));
        self.parts.push(Part { id, name, fields: Vec::new(), choice: Some((place, variants.len())) });
        visitor.visit_enum(self.tagged())
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    serde::forward_to_deserialize_any! {
        <V: Visitor<'static>> i8 i16 i32 f32 f64 char unit_struct identifier ignored_any
    }
}

struct Items<'a> {
    draw: &'a mut Draw,
    left: usize,
    /// If they are fields: whose, and the names of those that are left.
    part: usize,
    names: Names,
}

impl SeqAccess<'static> for Items<'_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'static>>(&mut self, seed: T) -> Result<Option<T::Value>, Error> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        let (before, item) = (self.draw.count, seed.deserialize(&mut *self.draw)?);
        let name = self.names.split_off_first().filter(|_| self.draw.count > before);
        name.into_iter().for_each(|name| self.draw.parts[self.part].fields.push(name));
        Ok(Some(item))
    }
}

impl MapAccess<'static> for Items<'_> {
    type Error = Error;

    fn next_key_seed<T: DeserializeSeed<'static>>(&mut self, seed: T) -> Result<Option<T::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<T: DeserializeSeed<'static>>(&mut self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(&mut *self.draw)
    }
}

impl EnumAccess<'static> for &mut Draw {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<T: DeserializeSeed<'static>>(self, seed: T) -> Result<(T::Value, Self), Error> {
        Ok((seed.deserialize(U32Deserializer::new(self.choices[self.enums - 1] as u32))?, self))
    }
}

impl VariantAccess<'static> for &mut Draw {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'static>>(self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self)
    }

    draw! {
        tuple_variant(count: usize) => |this, visitor| visitor.visit_seq(this.items(count));
        struct_variant(fields: Names) => |this, visitor| visitor.visit_seq(this.fields(fields));
    }
}
