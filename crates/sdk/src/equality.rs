//! Spares `==` on empty strings and slices its call to the C library.
//!
//! An empty `String` points to no memory. glibc's comparison for AVX-512 makes a masked load from it all
//! the same, which the processor takes hundreds of cycles to suppress. Every commit compares its state
//! with what is read back, so one empty field took a twentieth of a worker's time. As in
//! [`math`](crate::math), this symbol comes before the C library's.

#![allow(unsafe_code, reason = "only an exported symbol can take the C library's place")]

use std::ffi::{c_int, c_void};

/// The compiler calls this in place of `memcmp` where only equality matters.
#[unsafe(no_mangle)]
unsafe extern "C" fn bcmp(first: *const c_void, second: *const c_void, bytes: usize) -> c_int {
    // SAFETY: `bcmp` asks the same of its callers as `memcmp` does.
    if bytes == 0 { 0 } else { unsafe { libc::memcmp(first, second, bytes) } }
}
