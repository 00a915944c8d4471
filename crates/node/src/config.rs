//! What a node is told when it starts, and the timings that it keeps.

use leasehold_shard::TableTuning;

#[derive(Clone, Debug)]
pub struct Config {
    /// `host:port`, as others dial it. Only reported: the map decides where a node is dialled.
    pub address: String,
    pub zone: String,
    /// The one that it may join if it is empty.
    pub cluster: super::Expected,
    /// All the node's randomness. It must differ at every start.
    pub seed: u64,
    /// How many parts to divide its groups into, from 1 to [`leasehold_proto::wire::MAX_REACTORS`].
    pub reactors: usize,
    pub tuning: Tuning,
}

/// Sizes and delays that no promise depends on. Tests shrink them to reach rare paths sooner.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// A replica takes a checkpoint after applying about this much log, which a restart replays.
    pub checkpoint_bytes: u64,
    /// It also takes one this long after the last, if it has applied anything.
    pub checkpoint_ms: u64,
    /// The least log that a replica keeps so that a peer that was away needs no snapshot.
    pub retained_bytes: u64,
    /// With room, it keeps up to this many times its store's size. Log costs its sender far less than a snapshot does.
    pub log_for_store: u64,
    /// A node's shards then keep no more than about this many entries in all.
    pub retained_entries: u64,
    /// How much applied log a replica keeps in memory, at most.
    pub cached_bytes: usize,
    /// For all the node's log in memory, and the writes that overflow its memtables.
    pub budget_bytes: usize,
    /// A round serves no more calls than this as they come. The others go through the queue, of whose
    /// ranks it takes no more unless the driver has time.
    pub calls_in_order: usize,
    pub lock_table: TableTuning,
    pub snapshot_chunk_bytes: usize,
    /// For all the snapshots that a node sends, and for what followers that were away gain on its log.
    pub snapshot_bytes_per_sec: u64,
    /// How long a node may be silent before its replicas are rebuilt elsewhere.
    pub dead_after_ms: u64,
    /// If more nodes lead shards, some of them ask the oracle for the rest.
    pub oracle_askers: usize,
    /// Up to this many nodes can afford to be all connected to each other, and a new map for each move.
    pub mesh_nodes: usize,
    /// How many messages for other shards a reactor of such a cluster may send to all their replicas in a second.
    pub broadcasts_per_sec: u64,
    /// Leaders send coordinators to followers at random, as well as when they are busy. It costs time, and is for tests.
    pub shuffles_coordinators: bool,
    /// Without it no snapshot can be found by its time of day.
    pub wall_clock: Option<leasehold_meta::calendar::WallClock>,
    /// The simulator lowers it, to stand in for the build before.
    pub newest_format: leasehold_machine::format::Format,
}

impl Default for Tuning {
    fn default() -> Tuning {
        Tuning {
            checkpoint_bytes: 64 << 20,
            checkpoint_ms: 300_000,
            retained_bytes: 128 << 20,
            log_for_store: 2,
            retained_entries: 1 << 20,
            cached_bytes: 1 << 20,
            budget_bytes: 256 << 20,
            calls_in_order: usize::MAX,
            lock_table: TableTuning::default(),
            snapshot_chunk_bytes: 128 << 10,
            snapshot_bytes_per_sec: 48 << 20,
            dead_after_ms: 300_000,
            oracle_askers: 256,
            mesh_nodes: 200,
            broadcasts_per_sec: 100,
            shuffles_coordinators: false,
            wall_clock: None,
            newest_format: leasehold_machine::format::NEWEST,
        }
    }
}
