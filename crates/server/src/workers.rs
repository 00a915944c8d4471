//! The threads that run a node's jobs. The node bounds how many it hands out.
//!
//! A shard stays with the thread that it first came to, where its memory is warm. Followers' jobs are long, so they
//! have a thread of their own.

use crate::doorbell::{Doorbell, Spin};
use leasehold_core::node::Job;
use leasehold_proto::GroupId;
use rustc_hash::FxHashMap;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

pub struct Workers {
    followers: Sender<Job>,
    leaders: Vec<Sender<Job>>,
    places: FxHashMap<GroupId, usize>,
}

impl Workers {
    pub fn start(for_leaders: usize, spin: Duration, doorbell: &Arc<Doorbell>) -> io::Result<Workers> {
        let leader = |_| {
            let (doorbell, mut spin) = (doorbell.clone(), Spin::new(spin));
            spawn("shards", move |jobs| {
                while let Some(job) = spin.receive(&jobs) {
                    job.run();
                    doorbell.ring();
                    leasehold_store::count_disk_reads();
                }
            })
        };
        Ok(Workers {
            followers: spawn("apply", |jobs| jobs.iter().for_each(Job::run))?,
            leaders: (0..for_leaders).map(leader).collect::<io::Result<_>>()?,
            places: FxHashMap::default(),
        })
    }

    pub fn run(&mut self, job: Job) {
        let next = self.places.len();
        let thread = match job.leader_of {
            Some(group) => &self.leaders[*self.places.entry(group).or_insert(next) % self.leaders.len()],
            None => &self.followers,
        };
        thread.send(job).expect("the threads run as long as the loop");
    }
}

fn spawn(name: &str, work: impl FnOnce(Receiver<Job>) + Send + 'static) -> io::Result<Sender<Job>> {
    let (sender, jobs) = channel();
    std::thread::Builder::new().name(name.to_owned()).spawn(move || work(jobs))?;
    Ok(sender)
}
