//! `leasehold bench`: workloads that run through the public client and check every answer.
//!
//! The *leader* of a run steers it and reports. A *worker* on each machine starts that machine's
//! *coordinator* processes, cuts them, and does its share of loading and auditing. A run on one
//! machine has its one worker inside the leader.

mod books;
mod clock;
pub mod command;
mod coordinator;
mod journal;
mod latency;
mod leader;
mod link;
mod messages;
mod plan;
mod retry;
mod rows;
mod steps;
mod worker;
mod workloads;
