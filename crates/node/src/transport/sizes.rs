//! A property of every message: the largest that a sender may build is taken, directly and through another node.
//!
//! Messages are drawn through their `Deserialize`, so a new kind or field is covered as soon as it exists.

use super::links::Stamps;
use super::message::{Part, PeerMessage, RelayHeader, Work};
use leasehold_machine::contract::{Caller, ReplyTo};
use leasehold_proto::frames::{self, Size};
use leasehold_proto::limits::{CHUNK_BYTES, MAX_ITEMS, MAX_KEY_BYTES};
use leasehold_proto::*;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use serde::de::value::{Error, U32Deserializer};
use serde::de::{DeserializeOwned, DeserializeSeed, EnumAccess, SeqAccess, VariantAccess, Visitor};
use serde::{Deserializer, Serialize};

/// Draws a value with the widest numbers, in which one list takes all the items that are left.
struct Largest {
    rng: SmallRng,
    items: usize,
    bytes: usize,
}

fn largest<T: DeserializeOwned>(seed: u64) -> T {
    let mut largest = Largest { rng: SmallRng::seed_from_u64(seed), items: MAX_ITEMS, bytes: 8 * CHUNK_BYTES };
    format::within(format::NEWEST, || T::deserialize(&mut largest)).unwrap()
}

impl Largest {
    fn text(&mut self) -> String {
        let length = self.bytes.min(MAX_KEY_BYTES);
        self.bytes -= length;
        "k".repeat(length)
    }
}

macro_rules! draw {
    ($($method:ident($($kind:ty),*) => |$this:pat_param, $visitor:ident| $value:expr;)*) => {$(
        fn $method<V: Visitor<'de>>(self, $(_: $kind,)* $visitor: V) -> Result<V::Value, Error> {
            let $this = self;
            $value
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Largest {
    type Error = Error;

    draw! {
        deserialize_any() => |_, _visitor| panic!("a message has a new kind of field");
        deserialize_unit() => |_, visitor| visitor.visit_unit();
        deserialize_bool() => |_, visitor| visitor.visit_bool(true);
        deserialize_u8() => |_, visitor| visitor.visit_u8(u8::MAX);
        deserialize_u16() => |_, visitor| visitor.visit_u16(u16::MAX);
        deserialize_u32() => |_, visitor| visitor.visit_u32(u32::MAX);
        deserialize_u64() => |_, visitor| visitor.visit_u64(u64::MAX);
        deserialize_u128() => |_, visitor| visitor.visit_u128(u128::MAX);
        deserialize_i64() => |_, visitor| visitor.visit_i64(i64::MIN);
        deserialize_string() => |this, visitor| visitor.visit_string(this.text());
        deserialize_byte_buf() => |this, visitor| visitor.visit_byte_buf(this.text().into());
        deserialize_option() => |this, visitor| visitor.visit_some(this);
        deserialize_newtype_struct(&'static str) => |this, visitor| visitor.visit_newtype_struct(this);
        deserialize_seq() => |this, visitor| {
            let count = if this.rng.random() { this.items } else { this.items.min(1) };
            this.items -= count;
            visitor.visit_seq(Fields(this, count))
        };
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Fields(self, count))
    }

    fn deserialize_struct<V: Visitor<'de>>(self, _: &str, fields: &[&str], visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(fields.len(), visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(self, _: &str, variants: &[&str], visitor: V) -> Result<V::Value, Error> {
        // Most kinds of part and of notice are small, and one of each holds dozens of kinds of its own.
        let rich = variants.iter().position(|name| ["Reply", "Message", "ForLeader"].contains(name));
        let variant = rich.filter(|_| self.rng.random()).unwrap_or_else(|| self.rng.random_range(0..variants.len()));
        visitor.visit_enum(Fields(self, variant))
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    serde::forward_to_deserialize_any! {
        i8 i16 i32 i128 f32 f64 char str bytes unit_struct tuple_struct map identifier ignored_any
    }
}

/// With how many are left, or for an enum with its variant.
struct Fields<'a>(&'a mut Largest, usize);

impl<'de> SeqAccess<'de> for Fields<'_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>, Error> {
        let Some(left) = self.1.checked_sub(1) else { return Ok(None) };
        self.1 = left;
        seed.deserialize(&mut *self.0).map(Some)
    }
}

impl<'de> EnumAccess<'de> for Fields<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<(T::Value, Self), Error> {
        Ok((seed.deserialize(U32Deserializer::new(self.1 as u32))?, self))
    }
}

impl<'de> VariantAccess<'de> for Fields<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self.0)
    }

    fn tuple_variant<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        self.0.deserialize_tuple(count, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: &[&str], visitor: V) -> Result<V::Value, Error> {
        self.0.deserialize_tuple(fields.len(), visitor)
    }
}

fn assert_taken<T: Serialize + DeserializeOwned + PartialEq>(seed: u64, message: &T, limit: Size) {
    let mut frame = Vec::new();
    wire::encode(message, &mut frame);
    match frames::decode::<T>(&frame, limit) {
        Ok(taken) => assert!(taken.is_some_and(|(taken, _)| taken == *message), "seed {seed}"),
        Err(error) => panic!("seed {seed}: {error}"),
    }
}

fn between_nodes(part: Part) -> PeerMessage {
    let (from, to, stamps) = (u64::MAX, u64::MAX, largest::<Stamps>(0));
    let relay = Some(RelayHeader { from, to, doubted: true, stamps });
    let empty = PeerMessage::with_map(from, to, &ClusterMap::default());
    PeerMessage { cluster: u64::MAX, epoch: u64::MAX, stamps, issued: largest(0), relay, parts: vec![part], ..empty }
}

/// A node has far fewer replicas than a list may have items, so its status is drawn by itself.
fn is_status(notice: &Notice) -> bool {
    matches!(notice, Notice::Reply(Reply { response: Response::Status(_), .. }))
}

#[test]
fn the_largest_calls_are_taken() {
    for seed in 0..300 {
        let call: Call = largest(seed);
        assert_taken(seed, &call, Size::CALL);
        let from = ReplyTo { caller: Caller { node: u64::MAX, connection: u64::MAX }, id: call.id };
        let relayed = Part::ForLeader { group: call.group, hops: 1, work: Work::Call(from, call.request, call.layout) };
        assert_taken(seed, &between_nodes(relayed), Size::PEER);
    }
}

#[test]
fn the_largest_replies_are_taken() {
    for (seed, notice) in (0..600).map(|seed| (seed, largest::<Notice>(seed))).filter(|(_, it)| !is_status(it)) {
        assert_taken(seed, &notice, Size::NOTICE);
        assert_taken(seed, &between_nodes(Part::Notice { connection: u64::MAX, notice }), Size::PEER);
    }
}

#[test]
fn the_largest_messages_between_nodes_are_taken() {
    for seed in 0..1_000 {
        let part: Part = largest(seed);
        if !matches!(&part, Part::Notice { notice, .. } if is_status(notice)) {
            assert_taken(seed, &between_nodes(part), Size::PEER);
        }
    }
}

#[test]
fn the_status_of_a_node_with_every_shard_and_the_longest_keys_is_taken() {
    fn small<T: DeserializeOwned>() -> T {
        T::deserialize(&mut Largest { rng: SmallRng::seed_from_u64(0), items: 0, bytes: MAX_KEY_BYTES }).unwrap()
    }
    let activity = Activity {
        hottest: vec![small(); 10],
        oldest: vec![small(); 10],
        handoffs: vec![small(); 10],
        ..Activity::default()
    };
    let replica = ReplicaStatus { activity, waiting: None, damage: None, ..small() };
    let mut status = NodeStatus { replicas: vec![replica; MAX_SHARDS as usize], ..small() };
    status.fit_in_reply();
    assert_taken(0, &status, Size::NOTICE);
}
