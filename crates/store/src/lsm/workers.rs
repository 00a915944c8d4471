//! Threads that all of a node's stores share.

use crate::os;
use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex};
use std::thread::{self, JoinHandle};

/// Does one bounded piece of work, and returns whether more is left.
type Task = Box<dyn FnMut() -> bool + Send>;

#[derive(Default)]
pub struct Queue {
    /// The tasks, and whether the threads are to stop.
    state: Mutex<(VecDeque<Task>, bool)>,
    changed: Condvar,
}

impl Queue {
    /// Tasks take turns until each is done.
    pub fn push(&self, task: Task) {
        let mut state = self.state.lock().unwrap();
        if !state.1 {
            state.0.push_back(task);
            // The thread that wakes may take this one's core.
            drop(state);
            self.changed.notify_one();
        }
    }

    fn pop(&self) -> Option<Task> {
        let state = self.state.lock().unwrap();
        self.changed.wait_while(state, |(tasks, stop)| tasks.is_empty() && !*stop).unwrap().0.pop_front()
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Priority {
    Normal,
    Low,
}

pub struct Workers {
    pub queue: Arc<Queue>,
    threads: Vec<JoinHandle<()>>,
}

impl Workers {
    pub fn start(name: &str, count: usize, priority: Priority) -> std::io::Result<Workers> {
        let mut workers = Workers { queue: Arc::default(), threads: Vec::new() };
        for _ in 0..count {
            let queue = workers.queue.clone();
            workers.threads.push(thread::Builder::new().name(name.into()).spawn(move || {
                if priority == Priority::Low {
                    os::lower_thread_priority();
                }
                while let Some(mut task) = queue.pop() {
                    if task() {
                        queue.push(task);
                    }
                }
            })?);
        }
        Ok(workers)
    }
}

impl Drop for Workers {
    /// Abandons the waiting tasks, and waits for the running pieces.
    fn drop(&mut self) {
        *self.queue.state.lock().unwrap() = (VecDeque::new(), true);
        self.queue.changed.notify_all();
        for thread in self.threads.drain(..) {
            // A thread that panicked has said so already.
            let _ = thread.join();
        }
    }
}
