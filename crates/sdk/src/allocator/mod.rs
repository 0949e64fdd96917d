//! mimalloc, behind a cache of the small blocks that each thread freed last.
//!
//! Once a burst has filled a page, mimalloc hands out every free block of that page before it comes
//! back to one that was just freed. Most allocations then miss the processor's cache, which took a
//! sixth of a worker's time. The block that was freed last is the likeliest to be there still.

#![allow(unsafe_code, reason = "an allocator cannot be written without it")]

mod counted;

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

use libmimalloc_sys::{
    mi_option_purge_delay, mi_option_set_default, mi_theap_get_default, mi_theap_quiescent_abandon,
};

pub(crate) use self::counted::Allocated;
use self::counted::Counted;

/// The alignment of cached blocks, and the step between their sizes.
const GRAIN: usize = 16;
const CLASSES: usize = 64;
/// What a thread keeps of each size, so at most 8 MiB in all.
const KEPT_BYTES: usize = 128 << 10;

/// The allocator that Twinrun's processes are tuned for.
///
/// ```
/// #[global_allocator]
/// static ALLOCATOR: twinrun_sdk::Allocator = twinrun_sdk::Allocator;
/// # fn main() {}
/// ```
pub struct Allocator;

impl Allocator {
    /// Keeps freed memory for reuse, where mimalloc would give it back after a few seconds.
    ///
    /// Both giving it back and touching it again stall whichever thread does it, in a virtual
    /// machine for several milliseconds. `MIMALLOC_PURGE_DELAY` overrides this.
    pub fn keep_freed_memory() {
        // SAFETY: this stores one integer, which mimalloc reads afresh each time.
        unsafe { mi_option_set_default(mi_option_purge_delay, -1) };
    }

    /// Starts a thread that touches the heap's next 100 MiB or so once the process is at work.
    pub fn keep_headroom() -> std::io::Result<()> {
        Self::keep_freed_memory();
        std::thread::Builder::new().name("headroom".into()).spawn(crate::headroom::keep).map(drop)
    }

    /// Lets other threads have the free memory that this one holds, and whatever is freed later among
    /// the blocks that it has allocated. Only the owner of a page can reuse that, and only while it runs.
    pub(crate) fn leave_memory_to_other_threads() {
        CACHE.with(Cache::empty);
        // SAFETY: these pages are the calling thread's own. Their live blocks stay where they are.
        unsafe { mi_theap_quiescent_abandon(mi_theap_get_default()) };
    }
}

/// One size of small block. Every layout in a class is served by a block of the class's own layout.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Class(usize);

impl Class {
    #[inline]
    fn of(layout: Layout) -> Option<Self> {
        let index = layout.size().wrapping_sub(1) / GRAIN;
        (index < CLASSES && layout.align() <= GRAIN).then_some(Self(index))
    }

    #[inline]
    fn layout(self) -> Layout {
        Layout::from_size_align((self.0 + 1) * GRAIN, GRAIN).expect("the size is small")
    }
}

/// Free blocks of one class, which it owns. Each starts with the address of the next, or null.
struct Stack {
    top: Cell<*mut u8>,
    bytes: Cell<usize>,
}

struct Cache([Stack; CLASSES]);

thread_local! {
    static CACHE: Cache = const {
        Cache([const { Stack { top: Cell::new(ptr::null_mut()), bytes: Cell::new(0) } }; CLASSES])
    };
}

impl Cache {
    #[inline]
    fn take(&self, class: Class) -> Option<*mut u8> {
        let Stack { top, bytes } = &self.0[class.0];
        let block = ptr::NonNull::new(top.get())?.as_ptr();
        // SAFETY: `keep` wrote this address, and nothing else has had the block since.
        top.set(unsafe { block.cast::<*mut u8>().read() });
        if !top.get().is_null() {
            twinrun_proto::prefetch_at(top.get(), class.layout().size());
        }
        bytes.set(bytes.get() - class.layout().size());
        Some(block)
    }

    /// Takes the block over, if there is room.
    ///
    /// # Safety
    /// The caller owns the block, and mimalloc allocated it with the class's layout.
    #[inline]
    unsafe fn keep(&self, class: Class, block: *mut u8) -> bool {
        let Stack { top, bytes } = &self.0[class.0];
        let total = bytes.get() + class.layout().size();
        if total > KEPT_BYTES {
            return false;
        }
        // SAFETY: every class has the size and the alignment for an address.
        unsafe { block.cast::<*mut u8>().write(top.replace(block)) };
        bytes.set(total);
        true
    }

    fn empty(&self) {
        for class in (0..CLASSES).map(Class) {
            while let Some(block) = self.take(class) {
                // SAFETY: `keep` takes only mimalloc's blocks of this layout.
                unsafe { Counted.dealloc(block, class.layout()) };
            }
        }
    }
}

impl Drop for Cache {
    fn drop(&mut self) {
        self.empty();
    }
}

// SAFETY: every block comes from mimalloc, with the caller's layout or with that of its class, which
// is at least as large and as aligned. Callers give a block back with the layout that they asked
// for, and so to the same class. A block is on one stack at most, and leaves it before it is handed
// out. `thread_local!` never calls the global allocator, and a thread whose cache has been dropped
// goes straight to mimalloc.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(class) = Class::of(layout) else { return unsafe { Counted.alloc(layout) } };
        let cached = CACHE.try_with(|cache| cache.take(class)).ok().flatten();
        cached.unwrap_or_else(|| unsafe { Counted.alloc(class.layout()) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { Counted.alloc_zeroed(Class::of(layout).map_or(layout, Class::layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let Some(class) = Class::of(layout) else {
            return unsafe { Counted.dealloc(block, layout) };
        };
        if CACHE.try_with(|cache| unsafe { cache.keep(class, block) }) != Ok(true) {
            unsafe { Counted.dealloc(block, class.layout()) };
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, old: Layout, size: usize) -> *mut u8 {
        let new = unsafe { Layout::from_size_align_unchecked(size, old.align()) };
        match (Class::of(old), Class::of(new)) {
            (None, None) => unsafe { Counted.realloc(block, old, size) },
            (from, to) if from == to => block,
            _ => unsafe {
                let moved = self.alloc(new);
                if !moved.is_null() {
                    ptr::copy_nonoverlapping(block, moved, old.size().min(size));
                    self.dealloc(block, old);
                }
                moved
            },
        }
    }
}

#[cfg(test)]
pub(crate) mod probe {
    use libmimalloc_sys::mi_thread_id_of;

    use super::*;

    /// How many bytes the calling thread's cache holds after `rest`, and how many of its pages it still
    /// owns. Before that, it has a page with a live and a freed block for each of many sizes.
    pub fn held_after(rest: impl FnOnce()) -> (usize, usize) {
        let layouts = (4..16).map(|bits| Layout::from_size_align(1 << bits, GRAIN).unwrap());
        // SAFETY: each block is freed once, with its own layout, and is asked about only before that.
        unsafe {
            let owner = |block: *mut u8| mi_thread_id_of(block.cast());
            let live = Vec::from_iter(layouts.map(|layout| {
                let [live, freed] = [(); 2].map(|()| Allocator.alloc(layout));
                Allocator.dealloc(freed, layout);
                (live, layout, owner(live))
            }));
            rest();
            let cached = CACHE.with(|cache| cache.0.iter().map(|stack| stack.bytes.get()).sum());
            let pages = live.iter().filter(|(block, _, was)| owner(*block) == *was).count();
            live.into_iter().for_each(|(block, layout, _)| Allocator.dealloc(block, layout));
            (cached, pages)
        }
    }
}
