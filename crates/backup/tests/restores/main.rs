//! A restore's steps against simulated nodes. Each test makes something happen at every step in turn.

#[allow(dead_code)]
#[path = "../../../sim/tests/raft_nodes/cluster.rs"]
mod cluster;
mod empty;
mod shard;
mod world;
