//! What the threads that cause faults share: the history, the time left, and a list of incidents.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Result;
use leasehold_local::Flow;
use rand::Rng;

use crate::history::{Event, Fault, FaultKind, Recorder};

pub struct Stage {
    pub recorder: Arc<Recorder>,
    start: Instant,
    length: Duration,
    aborted: AtomicBool,
    /// The run goes on past its length.
    held: AtomicBool,
    incidents: Mutex<Vec<String>>,
}

impl Stage {
    pub fn new(recorder: Arc<Recorder>, length: Duration) -> Self {
        Self {
            recorder,
            start: Instant::now(),
            length,
            aborted: AtomicBool::new(false),
            held: AtomicBool::new(false),
            incidents: Mutex::default(),
        }
    }

    pub fn time_left(&self) -> Duration {
        let least = Duration::from_millis(self.held.load(Ordering::Relaxed).into());
        if self.is_aborted() { Duration::ZERO } else { self.length.saturating_sub(self.start.elapsed()).max(least) }
    }

    /// How much of its length has passed.
    pub fn progress(&self) -> f64 {
        self.start.elapsed().div_duration_f64(self.length)
    }

    pub fn hold(&self, held: bool) {
        self.held.store(held, Ordering::Relaxed);
    }

    pub fn abort(&self) {
        self.aborted.store(true, Ordering::Relaxed);
    }

    pub fn is_aborted(&self) -> bool {
        self.aborted.load(Ordering::Relaxed)
    }

    /// Sleeps for a random number of milliseconds, but not past the end. Returns whether time is left.
    pub fn sleep(&self, rng: &mut impl Rng, millis: Range<u64>) -> bool {
        let until = Instant::now() + Duration::from_millis(rng.random_range(millis));
        while Instant::now() < until && !self.time_left().is_zero() {
            std::thread::sleep(until.saturating_duration_since(Instant::now()).min(Duration::from_millis(50)));
        }
        !self.time_left().is_zero()
    }

    pub fn say(&self, what: &str) {
        eprintln!("{:6.1} s  {what}", self.start.elapsed().as_secs_f64());
    }

    pub fn record(&self, fault: Fault) -> Result<()> {
        self.recorder.record(&Event::Fault(fault))
    }

    /// Notes something wrong that the history does not show, such as a process that ended unasked.
    pub fn incident(&self, what: String) {
        self.say(&what);
        self.incidents.lock().expect("no holder panics").push(what);
    }

    pub fn incidents(&self) -> Vec<String> {
        self.incidents.lock().expect("no holder panics").clone()
    }
}

/// As the node's folder and log are named.
pub fn node_name(node: usize) -> String {
    format!("node{}", node + 1)
}

pub fn node_names(nodes: &[usize]) -> Vec<String> {
    nodes.iter().copied().map(node_name).collect()
}

/// What a cut does to what its target sends, and to what it hears.
pub fn random_cut(rng: &mut impl Rng) -> (FaultKind, Flow, Flow) {
    let flow = if rng.random_bool(0.5) { Flow::Hold } else { Flow::Drop };
    match rng.random_range(0..4) {
        0 => (FaultKind::CutSends, flow, Flow::Pass),
        1 => (FaultKind::CutReplies, Flow::Pass, flow),
        _ => (FaultKind::Cut, flow, flow),
    }
}
