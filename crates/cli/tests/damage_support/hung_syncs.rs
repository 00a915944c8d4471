//! A library to preload, under which `fdatasync` waits while the file that `HANG` names exists.
//!
//! The tests compile this file by themselves.

use std::ffi::{c_char, c_int, c_void};

const RTLD_NEXT: *mut c_void = usize::MAX as _;

unsafe extern "C" {
    fn dlsym(handle: *mut c_void, name: *const c_char) -> *mut c_void;
}

#[unsafe(no_mangle)]
unsafe extern "C" fn fdatasync(file: c_int) -> c_int {
    while std::fs::exists(std::env::var_os("HANG").unwrap()).unwrap() {
        std::thread::sleep(std::time::Duration::from_millis(20));
    }
    unsafe {
        let real: unsafe extern "C" fn(c_int) -> c_int = std::mem::transmute(dlsym(RTLD_NEXT, c"fdatasync".as_ptr()));
        real(file)
    }
}
