//! Threads that share one line of jobs, and of which only as many are awake as the line needs.
//!
//! Invariant: while a job is in the line, a thread is awake.
//!
//! Waking a thread costs the loop more than most jobs take, and the thread starts with a cold cache. So those that are
//! awake get the work, and the last to fall asleep is the first to be woken.

use crate::doorbell::Spin;
use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, Thread};
use std::time::Duration;

struct Line<T> {
    jobs: VecDeque<T>,
    asleep: Vec<Thread>,
}

struct Shared<T> {
    line: Mutex<Line<T>>,
    /// For threads that poll.
    has_jobs: AtomicBool,
}

pub struct Crew<T> {
    shared: Arc<Shared<T>>,
    threads: usize,
    share: usize,
}

impl<T: Send + 'static> Crew<T> {
    /// Another thread is woken once more than `share` jobs wait for each that is awake.
    pub fn start(
        name: &str,
        threads: usize,
        share: usize,
        spin: Duration,
        run: impl Fn(T) + Clone + Send + 'static,
    ) -> io::Result<Crew<T>> {
        let line = Mutex::new(Line { jobs: VecDeque::new(), asleep: Vec::new() });
        let shared = Arc::new(Shared { line, has_jobs: false.into() });
        for _ in 0..threads {
            let (shared, run, mut spin) = (shared.clone(), run.clone(), Spin::new(spin));
            thread::Builder::new().name(name.to_owned()).spawn(move || {
                loop {
                    run(spin.wait(|| shared.try_take(), || shared.take()));
                }
            })?;
        }
        Ok(Crew { shared, threads, share })
    }

    pub fn has_threads(&self) -> bool {
        self.threads > 0
    }

    pub fn is_asleep(&self) -> bool {
        self.shared.line().asleep.len() == self.threads
    }

    pub fn give(&self, jobs: impl IntoIterator<Item = T>) {
        let mut line = self.shared.line();
        line.jobs.extend(jobs);
        self.shared.has_jobs.store(!line.jobs.is_empty(), Relaxed);
        if line.jobs.len() > (self.threads - line.asleep.len()) * self.share
            && let Some(thread) = line.asleep.pop()
        {
            drop(line);
            thread.unpark();
        }
    }
}

impl<T> Shared<T> {
    fn line(&self) -> MutexGuard<'_, Line<T>> {
        self.line.lock().expect("nothing panics under this lock")
    }

    fn pop(&self, line: &mut Line<T>) -> Option<T> {
        self.has_jobs.store(line.jobs.len() > 1, Relaxed);
        line.jobs.pop_front()
    }

    fn try_take(&self) -> Option<T> {
        self.has_jobs.load(Relaxed).then(|| self.pop(&mut self.line()))?
    }

    fn take(&self) -> T {
        let me = thread::current();
        loop {
            let mut line = self.line();
            // A parked thread may also wake by itself.
            line.asleep.retain(|thread| thread.id() != me.id());
            if let Some(job) = self.pop(&mut line) {
                return job;
            }
            line.asleep.push(me.clone());
            drop(line);
            thread::park();
        }
    }
}
