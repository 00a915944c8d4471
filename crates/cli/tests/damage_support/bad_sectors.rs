//! A library to preload, under which reads fail with `EIO` if they touch one of the places in `BAD_SECTORS`.
//!
//! That is a list such as `INODE:OFFSET,INODE:OFFSET`. The tests compile this file by themselves.

use std::ffi::{c_char, c_int, c_void};
use std::fs::File;
use std::mem::{ManuallyDrop, transmute};
use std::os::fd::FromRawFd;
use std::os::unix::fs::MetadataExt;
use std::sync::LazyLock;

const EIO: c_int = 5;
const SEEK_CUR: c_int = 1;
const RTLD_NEXT: *mut c_void = usize::MAX as _;

unsafe extern "C" {
    fn dlsym(handle: *mut c_void, name: *const c_char) -> *mut c_void;
    fn lseek64(file: c_int, offset: i64, whence: c_int) -> i64;
    fn __errno_location() -> *mut c_int;
}

static PLACES: LazyLock<Vec<(u64, u64)>> = LazyLock::new(|| {
    let list = std::env::var("BAD_SECTORS").unwrap();
    let places = list.split(',').map(|place| place.split_once(':').unwrap());
    places.map(|(inode, offset)| (inode.parse().unwrap(), offset.parse().unwrap())).collect()
});

unsafe fn fails(file: c_int, offset: i64, count: usize) -> bool {
    let Ok(start) = u64::try_from(offset) else { return false };
    let Ok(found) = ManuallyDrop::new(unsafe { File::from_raw_fd(file) }).metadata() else { return false };
    let end = found.len().min(start + count as u64);
    let fails = PLACES.iter().any(|&(inode, bad)| inode == found.ino() && (start..end).contains(&bad));
    if fails {
        unsafe { *__errno_location() = EIO };
    }
    fails
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pread64(file: c_int, into: *mut c_void, count: usize, offset: i64) -> isize {
    unsafe {
        let real: unsafe extern "C" fn(c_int, *mut c_void, usize, i64) -> isize =
            transmute(dlsym(RTLD_NEXT, c"pread64".as_ptr()));
        if fails(file, offset, count) { -1 } else { real(file, into, count, offset) }
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn read(file: c_int, into: *mut c_void, count: usize) -> isize {
    unsafe {
        let real: unsafe extern "C" fn(c_int, *mut c_void, usize) -> isize = transmute(dlsym(RTLD_NEXT, c"read".as_ptr()));
        if fails(file, lseek64(file, 0, SEEK_CUR), count) { -1 } else { real(file, into, count) }
    }
}
