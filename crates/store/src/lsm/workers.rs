//! Threads that all of a node's stores share.
//!
//! A pool begins with one thread, and keeps one spare, up to its size. Its own threads start the others, which so get their
//! priority and cost no reactor any time.

use crate::os;
use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex};
use std::thread::{self, JoinHandle};

/// Does one bounded piece of work, and returns whether more is left.
type Task = Box<dyn FnMut() -> bool + Send>;

#[derive(Default)]
struct State {
    tasks: VecDeque<Task>,
    threads: Vec<JoinHandle<()>>,
    /// How many threads there are or are about to be, and how many have a task.
    started: usize,
    busy: usize,
    has_stopped: bool,
}

pub struct Queue {
    state: Mutex<State>,
    changed: Condvar,
    name: &'static str,
    most_threads: usize,
}

impl Queue {
    /// Tasks take turns until each is done.
    pub fn push(&self, task: Task) {
        let mut state = self.state.lock().unwrap();
        if !state.has_stopped {
            state.tasks.push_back(task);
            // The thread that wakes may take this one's core.
            drop(state);
            self.changed.notify_one();
        }
    }

    /// The priority is relative to the caller's.
    fn spawn(self: &Arc<Queue>, priority: Priority) -> std::io::Result<JoinHandle<()>> {
        let queue = self.clone();
        thread::Builder::new().name(self.name.into()).spawn(move || queue.work(priority))
    }

    /// If the system has no thread to give, tasks wait for those that run.
    fn add_spare(self: &Arc<Queue>) {
        let spare = self.spawn(Priority::Normal);
        let mut state = self.state.lock().unwrap();
        state.started -= usize::from(spare.is_err());
        state.threads.extend(spare);
    }

    fn work(self: Arc<Queue>, priority: Priority) {
        if priority == Priority::Low {
            os::lower_thread_priority();
        }
        let mut state = self.state.lock().unwrap();
        loop {
            state = self.changed.wait_while(state, |state| state.tasks.is_empty() && !state.has_stopped).unwrap();
            let is_running = !state.has_stopped;
            let Some(mut task) = state.tasks.pop_front_if(|_| is_running) else { return };
            state.busy += 1;
            let needs_spare = state.busy == state.started && state.started < self.most_threads;
            state.started += usize::from(needs_spare);
            drop(state);
            if needs_spare {
                self.add_spare();
            }
            let unfinished = task().then_some(task);
            state = self.state.lock().unwrap();
            state.busy -= 1;
            state.tasks.extend(unfinished);
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Priority {
    Normal,
    Low,
}

pub struct Workers {
    pub queue: Arc<Queue>,
}

impl Workers {
    pub fn start(name: &'static str, most_threads: usize, priority: Priority) -> std::io::Result<Workers> {
        let state = Mutex::new(State { started: 1, ..State::default() });
        let queue = Arc::new(Queue { state, changed: Condvar::new(), name, most_threads });
        let first = queue.spawn(priority)?;
        queue.state.lock().unwrap().threads.push(first);
        Ok(Workers { queue })
    }
}

impl Drop for Workers {
    /// Abandons the waiting tasks, and waits for the running pieces.
    fn drop(&mut self) {
        let state = || self.queue.state.lock().unwrap();
        state().has_stopped = true;
        self.queue.changed.notify_all();
        // A thread that panicked has said so already.
        std::iter::from_fn(|| state().threads.pop()).for_each(|thread| _ = thread.join());
        // A task may hold the queue.
        let _abandoned = std::mem::take(&mut state().tasks);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::{Barrier, mpsc};

    #[test]
    fn a_pool_keeps_one_spare_thread_up_to_its_size() {
        let workers = Workers::start("test", 4, Priority::Normal).unwrap();
        let (gate, (begins, begun)) = (Arc::new(Barrier::new(5)), mpsc::channel());
        let threads = [(); 4].map(|()| {
            let (gate, begins) = (gate.clone(), begins.clone());
            let before = workers.queue.state.lock().unwrap().threads.len();
            workers.queue.push(Box::new(move || {
                begins.send(()).unwrap();
                gate.wait();
                false
            }));
            begun.recv().unwrap();
            (before, workers.queue.state.lock().unwrap().threads.len())
        });
        gate.wait();
        assert_eq!(threads, [(1, 2), (2, 3), (3, 4), (4, 4)]);
    }
}
