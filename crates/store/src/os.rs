//! The system calls that the standard library lacks.
#![allow(unsafe_code)]

use leasehold_machine::rows::StoreError;
use std::fs::File;
use std::io;
use std::thread::{Builder, JoinHandle};

/// Gives this thread half the share of a core that the event loop and the WAL get. No less, since they wait for it whenever
/// it loses its core while it holds a lock, and the allocator and the kernel have locks that all threads share.
pub fn lower_thread_priority() {
    // SAFETY: takes no pointer. On Linux it affects the calling thread alone, and raising the value cannot fail.
    #[cfg(target_os = "linux")]
    unsafe {
        libc::nice(3)
    };
}

/// Asks for short turns on a core. Since Linux 6.12 such a thread runs sooner when it wakes, and its share stays the same.
pub fn prefer_short_turns() {
    // SAFETY: the structure is all integers, says its own size, and outlives both calls. Failure is harmless.
    #[cfg(target_os = "linux")]
    unsafe {
        let mut settings: libc::sched_attr = std::mem::zeroed();
        if libc::syscall(libc::SYS_sched_getattr, 0, &raw mut settings, size_of_val(&settings), 0) == 0 {
            settings.sched_runtime = 200_000;
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const settings, 0);
        }
    }
}

/// Starts a thread of low priority.
pub fn spawn_in_background<T: Send + 'static>(
    name: &str,
    run: impl FnOnce() -> T + Send + 'static,
) -> Result<JoinHandle<T>, StoreError> {
    let started = Builder::new().name(name.into()).spawn(|| {
        lower_thread_priority();
        run()
    });
    started.map_err(|error| StoreError::Fatal(format!("cannot start a thread: {error}")))
}

/// Waits for the writes started by the last call, and starts those made since. A file written this
/// way never has more than a little waiting for the disk, so a WAL write never queues behind much.
#[cfg(target_os = "linux")]
pub fn write_back(file: &File) -> io::Result<()> {
    use std::os::fd::AsRawFd;
    let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE;
    // SAFETY: takes no pointer, and the descriptor is open.
    let failed = unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, flags) } != 0;
    // It only paces writes, and some sandboxes and file systems lack it. An error of the disk is told only once, here.
    let is_lacking = |error: &io::Error| {
        matches!(error.raw_os_error(), Some(libc::ENOSYS | libc::EOPNOTSUPP | libc::EINVAL | libc::EPERM))
    };
    failed.then(io::Error::last_os_error).filter(|error| !is_lacking(error)).map_or(Ok(()), Err)
}

#[cfg(not(target_os = "linux"))]
pub fn write_back(_: &File) -> io::Result<()> {
    Ok(())
}

/// How many files this process may have open.
pub fn open_file_limit() -> usize {
    // SAFETY: takes no pointer.
    usize::try_from(unsafe { libc::sysconf(libc::_SC_OPEN_MAX) }).unwrap_or(usize::MAX)
}

pub fn user() -> u32 {
    // SAFETY: takes no argument, and cannot fail.
    unsafe { libc::geteuid() }
}

/// Drops the file's cached pages. A write past the cache would have to drop them one at a time.
#[cfg(target_os = "linux")]
pub fn uncache(file: &File) {
    use std::os::fd::AsRawFd;
    // SAFETY: takes no pointer, and the descriptor is open. It is only advice, so failure is harmless.
    unsafe { libc::posix_fadvise(file.as_raw_fd(), 0, 0, libc::POSIX_FADV_DONTNEED) };
}

#[cfg(not(target_os = "linux"))]
pub fn uncache(_: &File) {}

/// Starts reading these bytes into the page cache, and does not wait for them.
#[cfg(target_os = "linux")]
pub fn precache(file: &File, offset: u64, bytes: u64) {
    // It is only advice, so failure is harmless.
    let _ = rustix::fs::fadvise(file, offset, std::num::NonZero::new(bytes), rustix::fs::Advice::WillNeed);
}

#[cfg(not(target_os = "linux"))]
pub fn precache(_: &File, _: u64, _: u64) {}

/// For reads or writes past the page cache. A file system without those, which keeps its files in memory, gives ordinary ones.
pub fn open_direct(path: &std::path::Path, options: &std::fs::OpenOptions) -> io::Result<File> {
    #[cfg(target_os = "linux")]
    match std::os::unix::fs::OpenOptionsExt::custom_flags(&mut options.clone(), libc::O_DIRECT).open(path) {
        Err(error) if error.raw_os_error() == Some(libc::EINVAL) => {}
        opened => return opened,
    }
    options.open(path)
}

/// How much this thread has read from a disk, as opposed to the page cache.
#[cfg(target_os = "linux")]
pub fn bytes_read_by_thread() -> u64 {
    // SAFETY: the structure is all integers, so zeros are valid, and it outlives the call.
    let sectors = unsafe {
        let mut usage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_THREAD, &mut usage);
        usage.ru_inblock
    };
    sectors as u64 * 512
}

#[cfg(not(target_os = "linux"))]
pub fn bytes_read_by_thread() -> u64 {
    0
}
