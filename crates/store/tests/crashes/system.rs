//! Stands between this program and the system's read, write and sync calls, by defining them itself.
//!
//! It can fail or stall a call, and it can remember what syncs have covered: a file's contents as of its last
//! sync, and a folder's names as of its last. That much is all that a power cut has to leave.
#![allow(unsafe_code)]

use libc::{c_int, c_void};
use std::collections::HashMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

#[derive(Clone, Copy, PartialEq)]
pub enum Call {
    Read,
    Write,
    Sync,
}

#[derive(Clone, Default)]
pub struct Durable {
    /// By inode. Files are held open, here and below, so that their inodes are not used again.
    contents: HashMap<u64, Arc<(Vec<u8>, File)>>,
    names: HashMap<PathBuf, Vec<(OsString, Arc<File>)>>,
}

impl Durable {
    pub fn restore(&self, folder: &Path, to: &Path) {
        fs::create_dir_all(to).unwrap();
        for (name, file) in self.names.get(folder).into_iter().flatten() {
            match file.metadata().unwrap() {
                about if about.is_dir() => self.restore(&folder.join(name), &to.join(name)),
                about => fs::write(to.join(name), self.contents.get(&about.ino()).map_or(&[][..], |synced| &synced.0))
                    .unwrap(),
            }
        }
    }

    /// What is left if the disk happened to write all contents, and still no name that was not synced.
    pub fn with_all_writes(mut self) -> Durable {
        for (_, file) in self.names.values().flatten().filter(|(_, file)| file.metadata().unwrap().is_file()) {
            let contents = fs::read(format!("/proc/self/fd/{}", file.as_raw_fd())).unwrap();
            self.contents.insert(file.metadata().unwrap().ino(), Arc::new((contents, file.try_clone().unwrap())));
        }
        self
    }

    fn sync(&mut self, descriptor: c_int) {
        let link = PathBuf::from(format!("/proc/self/fd/{descriptor}"));
        if link.is_dir() {
            let open = |entry: fs::DirEntry| Some((entry.file_name(), Arc::new(File::open(entry.path()).ok()?)));
            // An entry that goes while the folder is being listed may have come back under another name.
            let list = || fs::read_dir(&link).unwrap().map(|entry| open(entry.unwrap())).collect::<Option<Vec<_>>>();
            self.names.insert(fs::read_link(&link).unwrap(), std::iter::repeat_with(list).flatten().next().unwrap());
        } else {
            self.contents.insert(
                link.metadata().unwrap().ino(),
                Arc::new((fs::read(&link).unwrap(), File::open(&link).unwrap())),
            );
        }
    }
}

/// Which call fails, after how many more like it, and with what error.
static FAILURE: Mutex<Option<(Call, u32, c_int)>> = Mutex::new(None);
/// The name of the threads that a failure or a stall is for. Empty for all.
static THREAD: Mutex<&str> = Mutex::new("");
static STALL: Mutex<()> = Mutex::new(());
static STALLED: AtomicBool = AtomicBool::new(false);
static FAILED: AtomicBool = AtomicBool::new(false);
static DURABLE: Mutex<Option<Durable>> = Mutex::new(None);

/// One test at a time has it.
pub struct System(#[expect(dead_code, reason = "it is here to be held")] MutexGuard<'static, ()>);

impl System {
    pub fn take() -> System {
        static TURN: Mutex<()> = Mutex::new(());
        let system = System(TURN.lock().unwrap_or_else(PoisonError::into_inner));
        system.reset();
        system
    }

    pub fn reset(&self) {
        *FAILURE.lock().unwrap() = None;
        *DURABLE.lock().unwrap() = None;
        *THREAD.lock().unwrap() = "";
        FAILED.store(false, SeqCst);
        STALLED.store(false, SeqCst);
    }

    pub fn fail_once(&self, call: Call, after: u32, error: c_int) {
        *FAILURE.lock().unwrap() = Some((call, after, error));
    }

    pub fn fail_once_on(&self, thread: &'static str, call: Call, after: u32, error: c_int) {
        *THREAD.lock().unwrap() = thread;
        self.fail_once(call, after, error);
    }

    /// Until the guard is dropped.
    pub fn stall_reads_on(&self, thread: &'static str) -> MutexGuard<'static, ()> {
        *THREAD.lock().unwrap() = thread;
        STALL.lock().unwrap()
    }

    pub fn has_stalled() -> bool {
        STALLED.load(SeqCst)
    }

    pub fn has_failed() -> bool {
        FAILED.load(SeqCst)
    }

    pub fn watch_syncs(&self) {
        *DURABLE.lock().unwrap() = Some(Durable::default());
    }

    pub fn durable_state(&self) -> Durable {
        DURABLE.lock().unwrap().clone().unwrap()
    }
}

fn fails(call: Call) -> bool {
    let thread = *THREAD.lock().unwrap();
    if !thread.is_empty() && std::thread::current().name() != Some(thread) {
        return false;
    } else if !thread.is_empty() && call == Call::Read && STALL.try_lock().is_err() {
        STALLED.store(true, SeqCst);
        drop(STALL.lock());
    }
    let mut failure = FAILURE.lock().unwrap();
    match &mut *failure {
        Some((wanted, 0, error)) if *wanted == call => {
            let error = *error;
            *failure = None;
            drop(failure);
            FAILED.store(true, SeqCst);
            // SAFETY: the location is this thread's own.
            unsafe { *libc::__errno_location() = error };
            true
        }
        Some((wanted, after, _)) if *wanted == call => {
            *after -= 1;
            false
        }
        _ => false,
    }
}

/// Syncs nothing for real, since no test here depends on that.
#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    if fails(Call::Sync) {
        return -1;
    }
    DURABLE.lock().unwrap().iter_mut().for_each(|durable| durable.sync(descriptor));
    0
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    fsync(descriptor)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn write(descriptor: c_int, bytes: *const c_void, count: usize) -> isize {
    if descriptor > libc::STDERR_FILENO && fails(Call::Write) {
        return -1;
    }
    // SAFETY: the arguments are the caller's, for the same call.
    unsafe { libc::syscall(libc::SYS_write, descriptor, bytes, count) as isize }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite64(descriptor: c_int, bytes: *const c_void, count: usize, offset: i64) -> isize {
    if fails(Call::Write) {
        return -1;
    }
    // SAFETY: the arguments are the caller's, for the same call.
    unsafe { libc::syscall(libc::SYS_pwrite64, descriptor, bytes, count, offset) as isize }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn read(descriptor: c_int, bytes: *mut c_void, count: usize) -> isize {
    if fails(Call::Read) {
        return -1;
    }
    // SAFETY: the arguments are the caller's, for the same call.
    unsafe { libc::syscall(libc::SYS_read, descriptor, bytes, count) as isize }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pread64(descriptor: c_int, bytes: *mut c_void, count: usize, offset: i64) -> isize {
    if fails(Call::Read) {
        return -1;
    }
    // SAFETY: the arguments are the caller's, for the same call.
    unsafe { libc::syscall(libc::SYS_pread64, descriptor, bytes, count, offset) as isize }
}

/// As in sandboxes that lack it. Every test here thus shows that a node does without.
#[unsafe(no_mangle)]
extern "C" fn sync_file_range(_: c_int, _: i64, _: i64, _: u32) -> c_int {
    // SAFETY: the location is this thread's own.
    unsafe { *libc::__errno_location() = libc::ENOSYS };
    -1
}
