//! Counts what a handler allocates, so that a worker over its limit can tell which one took the memory.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;
use std::sync::atomic::{AtomicIsize, Ordering::Relaxed};

use mimalloc::MiMalloc;

thread_local! {
    /// Null unless this thread is being counted.
    static COUNT: Cell<*const Allocated> = const { Cell::new(ptr::null()) };
}

/// The bytes that some code has allocated, less those that it has freed. Any thread may read it.
#[derive(Default)]
pub(crate) struct Allocated(AtomicIsize);

impl Allocated {
    /// Counts from zero, on this thread, while `code` runs.
    pub fn count<T>(&self, code: impl FnOnce() -> T) -> T {
        struct Restore(*const Allocated);

        impl Drop for Restore {
            fn drop(&mut self) {
                COUNT.set(self.0);
            }
        }

        self.0.store(0, Relaxed);
        let _restore = Restore(COUNT.replace(self));
        code()
    }

    /// Puts the count of this thread back to zero, if it has one.
    pub fn count_afresh() {
        with_count(|bytes| bytes.store(0, Relaxed));
    }

    pub fn bytes(&self) -> usize {
        self.0.load(Relaxed).try_into().unwrap_or(0)
    }
}

#[inline]
fn with_count(change: impl FnOnce(&AtomicIsize)) {
    // SAFETY: `count` borrows the counter for as long as the pointer is set.
    if let Some(Allocated(bytes)) = unsafe { COUNT.get().as_ref() } {
        change(bytes);
    }
}

#[inline]
fn note(allocated: usize, freed: usize) {
    with_count(|bytes| {
        // Only this thread writes, so it needs no atomic addition.
        let total =
            bytes.load(Relaxed).wrapping_add_unsigned(allocated).wrapping_sub_unsigned(freed);
        bytes.store(total, Relaxed);
    });
}

/// mimalloc, with each call counted.
pub(super) struct Counted;

// SAFETY: each method passes its arguments to mimalloc's, and gives its result.
unsafe impl GlobalAlloc for Counted {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        note(layout.size(), 0);
        unsafe { MiMalloc.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        note(layout.size(), 0);
        unsafe { MiMalloc.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        note(0, layout.size());
        unsafe { MiMalloc.dealloc(block, layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, old: Layout, size: usize) -> *mut u8 {
        note(size, old.size());
        unsafe { MiMalloc.realloc(block, old, size) }
    }
}
