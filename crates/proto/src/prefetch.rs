//! Asks for memory before it is needed.
//!
//! A checkout is a second old when it is next touched, and has left every cache. Reaching its locks then takes four reads
//! of main memory, each of which says where the next is. So a shard takes transactions in batches, and starts each of those
//! reads for the whole batch before it needs any. A coordinator does the same for the answers of one packet.

/// So many transactions fit in the first cache.
pub const BATCH: usize = 32;

const CACHE_LINE: usize = 64;

/// Of a large value, the processor finds the rest by itself.
pub const MOST_BYTES: usize = 1 << 10;

#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    let skew = if size_of_val(value) <= align_of_val(value) { 0 } else { start.addr() % CACHE_LINE };
    for line in 0..(skew + size_of_val(value).min(MOST_BYTES)).div_ceil(CACHE_LINE) {
        let _address = start.wrapping_add(line * CACHE_LINE);
        // SAFETY: every x86-64 has the instruction, which is a hint and does not fault.
        #[cfg(target_arch = "x86_64")]
        #[allow(unsafe_code)]
        unsafe {
            std::arch::x86_64::_mm_prefetch(_address, std::arch::x86_64::_MM_HINT_T0);
        }
    }
}
