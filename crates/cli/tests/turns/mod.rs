//! Limits how many tests run a loaded cluster at once: one for every eight cores.

use std::sync::{Condvar, Mutex};

static RUNNING: Mutex<usize> = Mutex::new(0);
static ENDED: Condvar = Condvar::new();

pub struct Turn;

pub fn wait() -> Turn {
    let most = std::thread::available_parallelism().unwrap().get().div_ceil(8);
    *ENDED.wait_while(RUNNING.lock().unwrap(), |running| *running >= most).unwrap() += 1;
    Turn
}

impl Drop for Turn {
    fn drop(&mut self) {
        *RUNNING.lock().unwrap() -= 1;
        ENDED.notify_one();
    }
}
