//! Asks the processor for memory ahead of its use.
//!
//! Between two stages of an invocation, a busy thread goes through more memory than its cache holds.
//! A stage that follows pointers one invocation at a time therefore waits for each miss in turn. One
//! that first prefetches for its whole batch waits for many misses at once.

const LINE_BYTES: usize = 64;
/// The processor follows a longer stretch by itself, once it is being read.
const MOST_BYTES: usize = 8 * LINE_BYTES;

/// Starts loading a value into the cache. It has no other effect.
#[inline(always)]
pub fn prefetch<T: ?Sized>(value: &T) {
    prefetch_at(std::ptr::from_ref(value).cast(), size_of_val(value));
}

/// The same for the first bytes of a shared value, and for its counts, which lie before them.
#[inline(always)]
pub fn prefetch_shared<T>(value: &std::sync::Arc<T>, bytes: usize) {
    let counts = size_of::<[usize; 2]>();
    prefetch_at(std::sync::Arc::as_ptr(value).cast::<u8>().wrapping_sub(counts), counts + bytes);
}

/// The same for any address, valid or not.
#[inline(always)]
pub fn prefetch_at(start: *const u8, bytes: usize) {
    let last = bytes.min(MOST_BYTES).saturating_sub(1);
    let mut offset = 0;
    while offset < last {
        prefetch_line(start.wrapping_add(offset));
        offset += LINE_BYTES;
    }
    prefetch_line(start.wrapping_add(last));
}

#[inline(always)]
#[allow(unsafe_code, unused_variables, reason = "stable Rust has no portable prefetch")]
fn prefetch_line(address: *const u8) {
    // SAFETY: every x86-64 processor has this instruction, and it never faults.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch(address.cast(), std::arch::x86_64::_MM_HINT_T0);
    }
    // SAFETY: the instruction is a hint, which never faults and changes no register.
    #[cfg(target_arch = "aarch64")]
    unsafe {
        std::arch::asm!(
            "prfm pldl1keep, [{}]", in(reg) address, options(nostack, readonly, preserves_flags)
        );
    }
}
