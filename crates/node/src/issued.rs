//! The highest timestamp that this node knows the oracle to have issued.
//!
//! Invariant: it never passes the oracle, whatever timestamps callers send.
//!
//! A shard that read at a made-up timestamp would commit above it, where the oracle's next timestamps see nothing.
//! Asking the oracle about each would cost a round trip, and make commits need the meta group. So every reply carries
//! this node's knowledge with a checksum, and coordinators send back the highest that they have heard. The checksum
//! stops mistakes, such as a typed number or another cluster's. It is no defence against a client that forges it, so
//! the word of one with a limited certificate gets here only if it bears the nodes' seal.

use leasehold_proto::{Issued, Timestamp};
use xxhash_rust::xxh3::xxh3_64_with_seed;

#[derive(Default)]
pub(super) struct KnownIssued(Issued);

fn checksum(cluster: u64, tick: u64) -> [u8; 4] {
    (xxh3_64_with_seed(&tick.to_le_bytes(), cluster) as u32).to_le_bytes()
}

impl KnownIssued {
    pub fn timestamp(&self) -> Timestamp {
        Timestamp::from_tick(self.0.tick)
    }

    pub fn proof(&self) -> Issued {
        self.0
    }

    /// For a timestamp that the oracle gave this node.
    pub fn raise(&mut self, cluster: u64, to: Timestamp) {
        if to.tick() > self.0.tick {
            self.0 = Issued { tick: to.tick(), checksum: checksum(cluster, to.tick()), seal: None };
        }
    }

    /// For what a caller or a peer says.
    pub fn hear(&mut self, cluster: u64, issued: Issued) {
        if issued.tick > self.0.tick && issued.checksum == checksum(cluster, issued.tick) {
            self.0 = Issued { seal: None, ..issued };
        }
    }
}

/// Every build must compute the same.
#[test]
fn the_format_samples_hold() {
    use leasehold_proto::{Permissions, Subscriber, slot};
    let slots = ["seat", "{show}/seat", "seat/{show}", "{}/seat", "{a}{b}", ""].map(|key| slot(key.as_bytes()));
    let scoped = Permissions::new(true, vec!["b".into(), "a".into()]);
    leasehold_samples::check("hashes", |samples| {
        samples
            .add_bytes("an issued tick", &checksum(1, 2))
            .add_text("slots", &format!("{slots:?}"))
            .add_text("a scope and its owner", &format!("{} {}", scoped.scope(), scoped.owner()))
            .add_with(|subscriber: &Subscriber| subscriber.share().to_be_bytes().into())
    });
}
