//! The threads that run a node's jobs. The node bounds how many it hands out.
//!
//! Followers' jobs are long, so they have a thread of their own.

use crate::crew::Crew;
use crate::doorbell::Doorbell;
use crate::threads::Threads;
use leasehold_core::node::Job;
use std::io;
use std::sync::Arc;
use std::time::Duration;

/// How many shifts may wait for each worker that is awake.
const SHARE: usize = 1;

pub struct Workers {
    followers: Crew<Job>,
    leaders: Crew<Job>,
}

impl Workers {
    pub fn start(threads: Threads, doorbell: Arc<Doorbell>) -> io::Result<Workers> {
        let shift = move |job: Job| {
            job.run();
            doorbell.ring();
        };
        Ok(Workers {
            followers: Crew::start("apply", 1, 0, Duration::ZERO, Job::run)?,
            leaders: Crew::start("shards", threads.shards, SHARE, threads.spin, shift)?,
        })
    }

    pub fn run(&self, job: Job) {
        if job.for_shift { &self.leaders } else { &self.followers }.give([job]);
    }
}
